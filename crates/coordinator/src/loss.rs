//! Carries on after the ledger has lost entries for good, once an approver has accepted that.
//!
//! The lost entries may have held published rows, which analysts may have exported. A scan that
//! continued could publish other values for the same variants, so no unfinished scan continues.

use std::time::Duration;

use cofit_protocol::analyst::{Reply, Response, ScanState};
use cofit_protocol::{CharterChain, LossAcceptance, Signed};
use serde::{Deserialize, Serialize};

use crate::api::{rejected, request_error};
use crate::ledger_view::{LedgerEvent, LedgerStatus, ScanRegistry, TerminalStatus};
use crate::{Coordinator, lock};

const MAX_REASON_BYTES: usize = 1000;
/// How long the approver's command waits for the coordinator to serve again.
const RECOVERY_WAIT: Duration = Duration::from_secs(5);

/// The ledger's record of an accepted loss.
#[derive(Serialize, Deserialize)]
pub(crate) struct AcceptedLoss {
    acceptance: Signed<LossAcceptance>,
    /// The newest missing entry that the coordinator knew of.
    lost_upto: u64,
}

/// Records an approver's acceptance in a ledger that was found to be rolled back.
pub(crate) async fn accept(coordinator: &Coordinator, signed: Signed<LossAcceptance>) -> Response {
    let (view, charter) = (&coordinator.view, coordinator.charter());
    if !signed.analyst(&charter).is_ok_and(|name| charter.is_approver(name)) {
        return Err(rejected("only an approver can accept a loss; use an approver's --profile"));
    }
    let LossAcceptance { generation, reason } = &signed.body;
    if reason.is_empty() || reason.len() > MAX_REASON_BYTES || reason.contains(char::is_control) {
        return Err(rejected(format!("--reason takes one line of up to {MAX_REASON_BYTES} bytes")));
    }
    if view.registry.borrow().generation == *generation {
        return Ok(Reply::Done);
    }
    let Some(missing) = *lock(&view.confirmed_loss) else {
        return Err(match *view.status.borrow() {
            LedgerStatus::Verified => rejected("the ledger lacks nothing that the sites remember"),
            _ => cofit_protocol::analyst::RequestError::Unavailable(
                "the coordinator has not found yet that the ledger was rolled back".into(),
            ),
        });
    };
    if *generation <= missing.generation.max(view.registry.borrow().generation) {
        return Err(rejected("your clock is behind the last accepted loss; set it, and try again"));
    }

    let key = format!("loss/{}", generation.0);
    let loss = AcceptedLoss { lost_upto: missing.position.sequence, acceptance: signed };
    let entry = LedgerEvent::LossAccepted(Box::new(loss)).entry(Some(key));
    view.ledger.append(None, vec![entry]).await.map_err(request_error)?;
    let mut status = view.status.subscribe();
    let is_served = async { drop(status.wait_for(|now| *now == LedgerStatus::Verified).await) };
    tokio::time::timeout(RECOVERY_WAIT, is_served).await.ok();
    Ok(Reply::Done)
}

impl ScanRegistry {
    /// Applies the acceptance in entry `sequence`, which ends every scan that is not complete.
    pub(crate) fn apply_loss(
        &mut self,
        sequence: u64,
        loss: &AcceptedLoss,
        charter: &CharterChain,
    ) {
        let AcceptedLoss { acceptance, lost_upto } = loss;
        self.generation = acceptance.body.generation;
        let description = format!(
            "{} accepted the loss of ledger entries {sequence} to {lost_upto} or later: {}",
            acceptance.past_analyst(charter).unwrap_or("an approver"),
            acceptance.body.reason
        );
        for scan in self.scans.values_mut().filter(|scan| !scan.is_closed_by_loss) {
            let state = match scan.state() {
                ScanState::Complete | ScanState::Refused | ScanState::Failed => continue,
                state @ (ScanState::Incomplete | ScanState::Cancelled) => state,
                _ => ScanState::Failed,
            };
            let reason = format!("{description}. The scan keeps its rows; submit it again");
            scan.terminal_status = Some(TerminalStatus { state, reason: Some(reason) });
            scan.is_closed_by_loss = true;
        }
        self.accepted_losses.push(description);
    }
}
