//! Gives up published history, but only by an approver's decision.
//!
//! A decision takes two terms. The first finds the sites' best log, checks the decision against it and
//! appends the record. The second is in the generation that this record begins. So a coordinator that
//! is cut off, or whose database is stale, records nothing.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, SystemTime};

use cofit_core::{LedgerPosition, SiteSet};
use cofit_ledger::maintenance::{forget_restores, restored_positions};
use cofit_ledger::{Entry, LedgerError};
use cofit_protocol::analyst::RequestError;
use cofit_protocol::{LedgerGeneration, LossDecision, Signed, WitnessedPosition};
use cofit_replication::Term;
use tokio::time::Instant;

use super::evidence::Publication;
use super::refilling::Refill;
use super::{Replication, Replicator};
use crate::api::rejected;
use crate::ledger_view::LedgerEvent;
use crate::lock;
use crate::loss::{DecidedLoss, PossibleLoss, require_approver};

/// How long a decision waits for its election after the approver's command last asked. The value is a
/// choice: it is the time for which a client keeps trying.
const DECISION_LIFETIME: Duration = Duration::from_secs(60);
/// How far a generation may be ahead of the sites' clocks. It is half of what a site takes in a term.
const MAX_CLOCK_LEAD_S: u64 = 12 * 3600;

/// An approver's acceptance, with what was at stake when it came.
#[derive(Clone)]
pub(crate) struct Decision {
    pub signed: Signed<LossDecision>,
    /// The published position that the sites' log lacks.
    pub lost: Option<WitnessedPosition>,
    /// The sites to do without.
    pub waived: SiteSet,
    /// The history to go on with in place of the sites' log.
    pub keep: Option<LedgerPosition>,
}

impl Decision {
    fn generation(&self) -> LedgerGeneration {
        self.signed.body.acceptance.generation
    }
}

/// A decision, until its coordinator leads in the new generation.
pub(super) struct PendingDecision {
    decision: Decision,
    asked_at: Instant,
    has_election: bool,
    /// Why it is not carried out, until the approver has been told.
    refusal: Option<RequestError>,
}

/// Two histories, of which an approver must choose one.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Fork {
    /// The end of the sites' best log.
    pub elected: LedgerPosition,
    /// The database's newest published entry, which that log lacks.
    pub published: WitnessedPosition,
}

impl Replication {
    /// Has the next election carry out `decision`.
    pub(crate) fn propose(&self, decision: Decision) {
        let asked_at = Instant::now();
        *lock(&self.decision) =
            Some(PendingDecision { decision, asked_at, has_election: false, refusal: None });
        self.wake.notify_one();
    }

    /// Returns whether the decision for `generation` is pending, and keeps it so, or says why it was
    /// refused.
    pub(crate) fn renew_decision(
        &self,
        generation: LedgerGeneration,
    ) -> Result<bool, RequestError> {
        let mut slot = lock(&self.decision);
        let Some(pending) = slot.take_if(|it| it.decision.generation() == generation) else {
            return Ok(false);
        };
        if let Some(refusal) = pending.refusal {
            return Err(refusal);
        }
        *slot = Some(PendingDecision { asked_at: Instant::now(), ..pending });
        Ok(true)
    }
}

impl Replicator<'_> {
    /// Starts an election if a decision has come, or has lapsed together with its waiver.
    pub(super) fn watch_decision(&mut self) {
        let mut slot = lock(&self.coordinator.replication.decision);
        if slot.take_if(|it| it.asked_at.elapsed() > DECISION_LIFETIME).is_some()
            || slot.as_mut().is_some_and(|it| !std::mem::replace(&mut it.has_election, true))
        {
            self.restart();
        }
    }

    /// Returns the decision for which this election was started. One that has come since must wait for
    /// its own, or only a part of it would be obeyed.
    pub(super) fn decision(&self) -> Option<Decision> {
        let slot = lock(&self.coordinator.replication.decision);
        slot.as_ref()
            .filter(|it| it.has_election && it.refusal.is_none())
            .map(|it| it.decision.clone())
    }

    pub(super) fn unrecorded_decision(&self) -> Option<Decision> {
        let generation = self.coordinator.view.registry.borrow().generation;
        self.decision().filter(|decision| decision.generation() != generation)
    }

    fn refuse(&mut self, decision: &Decision, refusal: RequestError) {
        if let Some(pending) = lock(&self.coordinator.replication.decision).as_mut()
            && pending.decision.generation() == decision.generation()
        {
            pending.refusal = Some(refusal);
        }
        self.restart();
    }

    /// Refuses a decision, and ends the term, unless its approver and its date are valid by all that
    /// has been heard. Returns whether it did.
    pub(super) fn refuse_if_invalid(&mut self, decision: &Decision) -> bool {
        self.validate(decision).map_err(|refusal| self.refuse(decision, refusal)).is_err()
    }

    fn validate(&self, decision: &Decision) -> Result<(), RequestError> {
        require_approver(&decision.signed, &self.coordinator.charter())?;
        let elected = LedgerGeneration(self.leader.term().unwrap_or_default().generation);
        let last = elected.max(decision.lost.unwrap_or_default().generation);
        if decision.generation() == last {
            let reason = "another coordinator has begun to record this; if it is gone, run the command again";
            return Err(RequestError::Unavailable(reason.into()));
        }
        if decision.generation() < last {
            return Err(rejected(
                "your clock is behind the last accepted loss; set it, and try again",
            ));
        }
        let own_clock = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let now = self.links.median_clock_ms().map_or_else(own_clock, |now| now / 1000);
        match decision.generation().0.saturating_sub(now) {
            ..=MAX_CLOCK_LEAD_S => Ok(()),
            lead => Err(rejected(format!(
                "your clock is {} hours ahead of the sites' clocks; set it, and try again. If theirs \
                 are wrong, set those and restart the coordinator",
                lead / 3600
            ))),
        }
    }

    /// Returns the database's newest published entry.
    pub(super) async fn own_publication(&self) -> Result<Publication, LedgerError> {
        let view = &self.coordinator.view;
        let known = self.coordinator.replication.evidence.known_entries(view).await?;
        let seen = view.witnessed_form(view.position_at(known).await?);
        // No term dates a backup's entries, so nothing shows that they are older than any decision.
        let is_restored = !restored_positions(&*view.ledger).await?.is_empty();
        let mut time_ms = match view.ledger.term().await? {
            term @ 1.. if !is_restored => term,
            _ => self.leader.term().unwrap_or_default().number,
        };
        for state in self.links.states().filter(|state| state.generation == seen.generation.0) {
            if view.has_position(state.published).await? {
                time_ms = time_ms.max(state.published_ms);
            }
        }
        Ok(Publication { seen, time_ms, head: Some(*view.head.borrow()) })
    }

    /// Returns whether a site's log has a decision that can be later than `own`. Only that log says
    /// whether it is, so `own` must be kept as evidence.
    pub(super) fn may_be_given_up(&self, own: Publication) -> bool {
        let mut terms = self.links.states().map(|state| state.accepted);
        terms.any(|term| term.generation > own.seen.generation.0 && term.number > own.time_ms)
    }

    /// Stops serving, and leaves the database as it is, until an approver has chosen a history.
    pub(super) fn stop_at_fork(&mut self, fork: Fork, holders: &SiteSet) {
        let LedgerPosition { sequence, hash } = fork.published.position;
        let reason = format!(
            "the ledger cannot be trusted: it was rolled back, and has two histories: the database has \
             published entry {sequence}, which is not among the {} entries at {holders}. Nothing is \
             served until an approver gives up one history. `cofit ledger accept-loss --keep \
             {hash:.16}` keeps the database's, which has {}. Without --keep, that one is given up",
            fork.elected.sequence,
            self.coordinator.view.registry.borrow().describe_scans()
        );
        lock(&self.coordinator.replication.summary).fork = Some(fork);
        if let Some(decision) = self.decision() {
            self.refuse(&decision, rejected(&reason));
        }
        self.coordinator.view.invalidate(reason);
        self.yield_lead();
    }

    /// Makes the database hold the history that leads to `keep`, and records that the log which ends
    /// at `elected` is given up. This ends the term.
    pub(super) async fn keep_history(
        &mut self,
        decision: Decision,
        keep: LedgerPosition,
        elected: LedgerPosition,
    ) -> Result<(), LedgerError> {
        let view = &self.coordinator.view;
        if (view.readable_end().is_some() || !view.has_position(keep).await?)
            && self.refill(keep, &self.links.alive(), 0).await? != Refill::Done
        {
            let reason = "neither the database nor any connected site has that history; restore a \
                          backup of it, or bring back a site that has it";
            self.refuse(&decision, RequestError::Unavailable(reason.into()));
            return Ok(());
        }
        if view.has_position(elected).await? {
            *lock(&self.coordinator.replication.decision) = None;
        } else if !self.refuse_if_invalid(&decision) {
            self.append_decision(decision, elected.sequence, Some(elected)).await?;
        }
        self.restart();
        Ok(())
    }

    /// Records what this term gives up, once the database has the sites' log. Returns whether the term
    /// may go on.
    pub(super) async fn record_loss(&mut self, term: Term) -> Result<bool, LedgerError> {
        let (view, replication) = (&self.coordinator.view, &self.coordinator.replication);
        if self.waived.is_none() && self.decision().is_none() {
            return Ok(true);
        }
        // A new generation voids the sites' positions, so the watermark must have them first.
        let missing = replication.evidence.newest_missing(view).await?;
        if let Some(decision) = self.unrecorded_decision() {
            if missing.is_none() && self.waived.is_none() {
                *lock(&replication.decision) = None;
                return Ok(true);
            }
            let meant = decision.lost.unwrap_or_default().position;
            if decision.keep.is_none() && meant.sequence > 0 && view.has_position(meant).await? {
                let reason = "the ledger now lacks other entries than when the command began, so nothing \
                              was given up; see `cofit scan list`, and decide again";
                self.refuse(&decision, rejected(reason));
            } else if decision.keep.is_none() && !self.refuse_if_invalid(&decision) {
                let lost_upto = missing.map_or(0, |(seen, _)| seen.position.sequence);
                self.append_decision(decision, lost_upto, None).await?;
            }
            return Ok(false);
        }
        if let Some(sites) = self.waived.clone().filter(|sites| !self.is_waiver_approved(sites)) {
            let key = format!("loss/skipped/{}/{}", term.number, term.nonce);
            let event = LedgerEvent::PossibleLoss(PossibleLoss::SkippedWitnesses(sites));
            self.append_loss(event.entry(Some(key))).await?;
        }
        Ok(true)
    }

    /// Forgets a decision that the ledger has, once it needs no further election.
    pub(super) fn finish_decision(&self) {
        let generation = self.coordinator.view.registry.borrow().generation;
        lock(&self.coordinator.replication.decision)
            .take_if(|it| it.decision.generation() == generation);
    }

    pub(super) fn is_waiver_approved(&self, sites: &SiteSet) -> bool {
        self.decision().is_some_and(|decision| sites.is_subset(&decision.waived))
    }

    async fn append_decision(
        &self,
        Decision { signed: decision, .. }: Decision,
        lost_upto: u64,
        given_up: Option<LedgerPosition>,
    ) -> Result<(), LedgerError> {
        let elected = self.leader.term().unwrap_or_default().number;
        // Clocks may have been ahead, and what is known now must not pass for later.
        let known = self.links.states().map(|state| state.published_ms).fold(elected, u64::max);
        let shown = self.coordinator.replication.evidence.latest_shown_ms.load(SeqCst);
        let time_ms = self.coordinator.view.ledger.term().await?.max(known).max(shown);
        self.append_loss(DecidedLoss { decision, lost_upto, given_up, time_ms }.entry()).await?;
        forget_restores(&*self.coordinator.view.ledger).await
    }

    async fn append_loss(&self, entry: Entry) -> Result<(), LedgerError> {
        let view = &self.coordinator.view;
        let entries = std::iter::once(entry).chain(view.dropped_withdrawals()).collect();
        view.ledger.append(None, entries).await?;
        view.catch_up().await?;
        view.registry.borrow().accepted_losses.last().inspect(|loss| tracing::error!("{loss}"));
        Ok(())
    }
}
