//! Carries on after the ledger has lost entries for good, and records that it has.
//!
//! The lost entries may have held published rows, which analysts may have exported. A scan that
//! continued could publish other values for the same variants, so no unfinished scan continues.

use std::time::Duration;

use cofit_core::SiteSet;
use cofit_ledger::LedgerError;
use cofit_masking::PublicKey;
use cofit_protocol::analyst::{Reply, RequestError, Response, ScanState};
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

/// The ledger's record that entries may be lost, where nobody can tell whether they are.
#[derive(Serialize, Deserialize)]
pub(crate) enum PossibleLoss {
    /// The ledger lacks a position that this revoked key signed, which its thief may have invented.
    RevokedKey { key: PublicKey, lost_upto: u64 },
    /// A coordinator started without these sites' reports, because of `skip_witnesses`.
    SkippedWitnesses(SiteSet),
}

/// Records an approver's acceptance in a ledger that was found to be rolled back, or that too few
/// sites are left to confirm.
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
    // Reads fail until the coordinator has looked at a rolled-back ledger afresh, so the client retries.
    let unread = |error: LedgerError| RequestError::Unavailable(error.to_string());
    if let Some(sequence) = view.repairable_head().await.map_err(unread)? {
        return Err(rejected(format!(
            "entry {sequence} is damaged, and not lost; have the coordinator's operator run `cofit \
             ledger repair`, which needs no backup for this"
        )));
    }
    let confirmed = lock(&view.confirmed_loss).clone();
    let confirmed = confirmed.map(|seen| (seen.generation, seen.position.sequence));
    let is_unconfirmable = confirmed.is_none()
        && *view.status.borrow() == LedgerStatus::Unverified
        && coordinator.witnesses.needs_approver();
    let possible = is_unconfirmable.then(|| (0, view.head.borrow().sequence + 1));
    let Some((lost_generation, lost_upto)) = confirmed.or(possible) else {
        return Err(match *view.status.borrow() {
            LedgerStatus::Verified => rejected("the ledger lacks nothing that the sites remember"),
            _ => RequestError::Unavailable(format!(
                "the coordinator has not found yet that the ledger was rolled back, and {}",
                coordinator.witnesses.obstacle()
            )),
        });
    };
    if let Some(doubt) = view.doubt_of_charter(&charter) {
        return Err(rejected(doubt));
    }
    if generation.0 <= lost_generation.max(view.registry.borrow().generation.0) {
        return Err(rejected("your clock is behind the last accepted loss; set it, and try again"));
    }

    let key = format!("loss/{}", generation.0);
    let loss = AcceptedLoss { lost_upto, acceptance: signed };
    let entry = LedgerEvent::LossAccepted(Box::new(loss)).entry(Some(key));
    view.ledger.append(None, vec![entry]).await.map_err(request_error)?;
    if is_unconfirmable {
        coordinator.witnesses.record_approval();
    }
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
        self.record_loss(description);
    }

    /// Applies the possible loss in entry `sequence`, which also ends those scans.
    pub(crate) fn apply_possible_loss(&mut self, sequence: u64, loss: PossibleLoss) {
        let description = match loss {
            PossibleLoss::RevokedKey { key, lost_upto } => {
                self.dropped_keys.push(key);
                format!(
                    "ledger entries {sequence} to {lost_upto} or later may be lost: the ledger \
                     lacks them, and the key that vouched for them, {key}, was revoked"
                )
            }
            PossibleLoss::SkippedWitnesses(sites) => format!(
                "ledger entries from {sequence} on may be lost: a coordinator started without \
                 hearing from {sites}, because of `skip_witnesses`"
            ),
        };
        self.record_loss(description);
    }

    fn record_loss(&mut self, description: String) {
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
