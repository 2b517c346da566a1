//! Carries on after the ledger has lost entries for good, and records that it has.
//!
//! The lost entries may have held published rows, which analysts may have exported. A scan that
//! continued could publish other values for the same variants, so no unfinished scan continues.
//! They may also have held withdrawals, so each site waits until its operator has confirmed its list.

use std::time::Duration;

use cofit_core::{LedgerPosition, SiteSet};
use cofit_ledger::Entry;
use cofit_masking::PublicKey;
use cofit_protocol::analyst::{Reply, RequestError, Response, ScanState};
use cofit_protocol::{CharterChain, LossAcceptance, LossDecision, Signed};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::Coordinator;
use crate::api::rejected;
use crate::ledger_view::{LedgerEvent, LedgerStatus, ScanRegistry, TerminalStatus};
use crate::replication::{Decision, Summary};

const MAX_REASON_BYTES: usize = 1000;
/// How long the approver's command waits for the coordinator to serve again.
const RECOVERY_WAIT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The ledger's record of a loss that was accepted with a release up to 0.3.0.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AcceptedLoss {
    acceptance: Signed<LossAcceptance>,
    /// The newest missing entry that the coordinator knew of.
    lost_upto: u64,
}

/// The ledger's record of an approver's decision.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DecidedLoss {
    pub decision: Signed<LossDecision>,
    /// The newest missing entry that the coordinator knew of.
    pub lost_upto: u64,
    /// The end of the sites' log, if that is what is lost.
    pub given_up: Option<LedgerPosition>,
    /// The sites' time, in milliseconds since 1970. What is published later is not given up.
    pub time_ms: u64,
}

impl DecidedLoss {
    pub(crate) fn entry(self) -> Entry {
        let key = format!("loss/{}", self.decision.body.acceptance.generation.0);
        LedgerEvent::LossDecided(Box::new(self)).entry(Some(key))
    }
}

/// The ledger's record that entries may be lost, where nobody can tell whether they are.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum PossibleLoss {
    /// The ledger lacks a position that this revoked key signed. Releases before 0.3.0 wrote this.
    RevokedKey { key: PublicKey, lost_upto: u64 },
    /// A coordinator started without these sites' reports, because of `skip_witnesses`.
    SkippedWitnesses(SiteSet),
}

impl LedgerEvent {
    /// Returns whether this records that entries are lost, or may be.
    pub(crate) fn is_loss(&self) -> bool {
        matches!(self, Self::LossAccepted(_) | Self::LossDecided(_) | Self::PossibleLoss(_))
    }
}

/// Fails unless an approver of `charter` has signed `decision`.
pub(crate) fn require_approver(
    decision: &Signed<LossDecision>,
    charter: &CharterChain,
) -> Result<(), RequestError> {
    match decision.analyst(charter) {
        Ok(name) if charter.is_approver(name) => Ok(()),
        _ => Err(rejected("only an approver can accept a loss; use an approver's --profile")),
    }
}

/// Has an approver's acceptance recorded in a ledger that was found to be rolled back, or that too few
/// sites are left to confirm.
pub(crate) async fn accept(coordinator: &Coordinator, signed: Signed<LossDecision>) -> Response {
    let Coordinator { view, replication, .. } = coordinator;
    require_approver(&signed, &coordinator.charter())?;
    let LossAcceptance { generation, reason } = &signed.body.acceptance;
    if reason.is_empty() || reason.len() > MAX_REASON_BYTES || reason.contains(char::is_control) {
        return Err(rejected(format!("--reason takes one line of up to {MAX_REASON_BYTES} bytes")));
    }
    let (generation, deadline) = (*generation, Instant::now() + RECOVERY_WAIT);
    let is_recorded = || view.registry.borrow().generation == generation;
    if !replication.renew_decision(generation)? && !is_recorded() {
        replication.propose(decision(coordinator, signed)?);
        crate::pause::point("decision", generation.0).await;
    }
    while !is_recorded() || *view.status.borrow() != LedgerStatus::Verified {
        replication.renew_decision(generation)?;
        if Instant::now() >= deadline {
            let obstacle = replication.obstacle();
            return Err(RequestError::Unavailable(format!("the coordinator {obstacle}")));
        }
        sleep(POLL_INTERVAL).await;
    }
    let confirmed = coordinator.confirm_request().await;
    // Without most sites, nothing can be published until an amendment has removed them. A record that
    // all the others have stored is found by every later election without them.
    let Summary { skipped, voters, holders, .. } = replication.summary();
    let is_with_all = 2 * skipped.len() > voters.len()
        && voters.difference(&skipped).all(|site| holders.contains(site));
    match confirmed {
        Err(RequestError::Unpublished(_)) if is_with_all => Ok(Reply::Done),
        confirmed => confirmed.map(|()| Reply::Done),
    }
}

/// Binds an acceptance to what the coordinator has found to be at stake.
fn decision(
    coordinator: &Coordinator,
    signed: Signed<LossDecision>,
) -> Result<Decision, RequestError> {
    let keep = signed.body.keep.clone();
    let Coordinator { view, replication, .. } = coordinator;
    let (lost, readable_end) = (replication.lost(), view.readable_end());
    let Summary { needs_approver, skipped, .. } = replication.summary();
    let has_effect = match readable_end {
        Some(_) => keep.is_some(),
        None => lost.is_some() || needs_approver,
    };
    if !has_effect {
        return Err(match &*view.status.borrow() {
            LedgerStatus::Verified => rejected("the ledger lacks nothing that the sites remember"),
            LedgerStatus::Invalid(reason) => rejected(reason),
            LedgerStatus::Unverified => RequestError::Unavailable(format!(
                "the coordinator has not found yet that the ledger was rolled back, and {}",
                replication.obstacle()
            )),
        });
    }
    let other = readable_end.or(lost.map(|lost| lost.position).filter(|at| at.sequence > 0));
    // Another coordinator may have shown the hash, so the client must go on to that one.
    let refusal =
        if coordinator.has_rivals() { RequestError::Unavailable } else { RequestError::Rejected };
    let named = |hash: String| {
        let reason = "--keep takes the hash that `cofit scan list` shows in its refusal";
        other.filter(|at| format!("{:.16}", at.hash) == hash).ok_or_else(|| refusal(reason.into()))
    };
    Ok(Decision { signed, lost, waived: skipped, keep: keep.map(named).transpose()? })
}

impl ScanRegistry {
    /// Says which scans this history has, so that an approver can tell it from another.
    pub(crate) fn describe_scans(&self) -> String {
        match self.scans.values().max_by_key(|scan| scan.submitted) {
            Some(newest) => format!("the scans up to {} ({} in all)", newest.id, self.scans.len()),
            None => "no scan".into(),
        }
    }

    /// Applies an earlier release's acceptance, which has only the approver's date.
    pub(crate) fn apply_accepted_loss(
        &mut self,
        sequence: u64,
        AcceptedLoss { acceptance, lost_upto }: &AcceptedLoss,
        charter: &CharterChain,
    ) {
        (self.decided_ms, self.given_up) =
            (acceptance.body.generation.0.saturating_mul(1000), None);
        self.apply_loss(
            [sequence, *lost_upto],
            &acceptance.body,
            acceptance.past_analyst(charter).ok(),
        );
    }

    /// Applies the decision in entry `sequence`.
    pub(crate) fn apply_decided_loss(
        &mut self,
        sequence: u64,
        DecidedLoss { decision, lost_upto, given_up, time_ms }: &DecidedLoss,
        charter: &CharterChain,
    ) {
        (self.decided_ms, self.given_up) = (*time_ms, *given_up);
        let approver = decision.past_analyst(charter).ok();
        self.apply_loss([sequence, *lost_upto], &decision.body.acceptance, approver);
    }

    /// Begins the acceptance's generation, which ends every scan that is not complete.
    fn apply_loss(
        &mut self,
        [sequence, lost_upto]: [u64; 2],
        LossAcceptance { generation, reason }: &LossAcceptance,
        approver: Option<&str>,
    ) {
        let what = match self.given_up {
            Some(_) => format!("another history of the ledger, which had {lost_upto} entries"),
            None => format!("ledger entries {sequence} to {} or later", sequence.max(lost_upto)),
        };
        (self.generation, self.generation_start) = (*generation, sequence);
        let approver = approver.unwrap_or("an approver");
        self.record_loss(format!("{approver} accepted the loss of {what}: {reason}"));
    }

    /// Applies the possible loss in entry `sequence`, which also ends those scans.
    pub(crate) fn apply_possible_loss(&mut self, sequence: u64, loss: PossibleLoss) {
        let description = match loss {
            PossibleLoss::RevokedKey { key, lost_upto } => {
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
