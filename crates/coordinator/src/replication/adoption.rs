//! Makes the database contain the log that an election has chosen.
//!
//! An empty or old database gets the entries that it lacks. It first drops an unpublished tail that the
//! sites have replaced. A damaged one is set aside, and a fork among published entries waits for an approver's decision.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use cofit_core::{LedgerPosition, SiteSet};
use cofit_ledger::LedgerError;
use cofit_ledger::maintenance::{
    RestoreMark, lacks_hash, marks_for_successor, missing_end, newest_sound_position,
    restored_positions, unfinished_replacement,
};
use cofit_protocol::log::MAX_PIECE_BYTES;
use cofit_protocol::{LedgerGeneration, WitnessedPosition};
use cofit_replication::Status;
use tokio::time::{Instant, sleep};

use super::decision::Fork;
use super::evidence::Publication;
use super::refilling::{FETCH_LIMITS, Refill};
use super::sharing::Sharers;
use super::sources::Sources;
use super::{POLL_INTERVAL, Replicator};
use crate::ledger_view::LedgerStatus;
use crate::lock;

/// A database counts as damaged if it fails twice within this time, without having been replaced.
const FAULT_MEMORY: Duration = Duration::from_secs(60);

/// What is known about damage to the database.
#[derive(Default)]
pub(super) struct Damage {
    last_fault: Option<Instant>,
    /// The error that shows the damage, until the database has been set aside or repaired.
    error: Option<String>,
}

impl Damage {
    pub(super) fn is_found(&self) -> bool {
        self.error.is_some()
    }

    pub(super) fn record(&mut self, damage: Option<LedgerError>) {
        self.error = damage.map(|damage| damage.to_string());
    }
}

impl Replicator<'_> {
    /// Ends the term and reads the database afresh, if anything has found it old or damaged.
    pub(super) async fn reread_after_fault(&mut self) {
        let view = &self.coordinator.view;
        let Some(error) = view.fault() else { return };
        self.stand_down();
        // Calls that are under way report the same fault, which must count only once.
        sleep(POLL_INTERVAL).await;
        let (head, is_lasting) = (*view.head.borrow(), view.is_fault_lasting.load(SeqCst));
        self.reset_view().await;
        self.sharers = Sharers::new(self.coordinator);
        if view.has_position(head).await == Ok(false) {
            self.damage = Damage::default();
        } else if (self.damage.last_fault.replace(Instant::now()))
            .is_some_and(|last| last.elapsed() < FAULT_MEMORY)
            || is_lasting
        {
            self.damage.error = Some(error);
        }
        self.restart();
    }

    /// Forgets what was read from the database, but not what it must contain.
    pub(super) async fn reset_view(&self) {
        let (view, evidence) = (&self.coordinator.view, &self.coordinator.replication.evidence);
        let (time_ms, head) =
            (self.coordinator.replication.term.load(SeqCst), Some(*view.head.borrow()));
        evidence.add(
            Publication { seen: view.reset().await, time_ms, head },
            "this coordinator".into(),
        );
        for state in self.links.states() {
            evidence.add(Publication::known_to(state), "a site".into());
        }
    }

    /// Does the work that can take long: healing damage, and fetching what the database lacks.
    pub(super) async fn adopt(&mut self) -> Result<(), LedgerError> {
        let lost = self.coordinator.replication.evidence.lost();
        match (self.leader.status(), lost) {
            (Status::Adopt { head, .. } | Status::Standby { best: Some(head), .. }, _)
                if self.damage.is_found() =>
            {
                self.heal(head).await
            }
            (Status::Adopt { head, holders }, _) => {
                self.adopt_log(self.links.in_newest_generation(head), &holders).await
            }
            (Status::Standby { .. }, _) if !self.awaits_new_database() => self.follow().await,
            (Status::Leading | Status::Behind { .. }, Some(lost)) => self.rescue(lost).await,
            _ => Ok(()),
        }
    }

    /// Sets a damaged database aside, unless it is the only copy of some published entries.
    async fn heal(&mut self, best: LedgerPosition) -> Result<(), LedgerError> {
        let (view, error) = (&self.coordinator.view, self.damage.error.clone().unwrap_or_default());
        let known =
            self.links.states().map(|state| (state.generation, state.published.sequence)).max();
        let has_copy = best.sequence > 0 || view.ledger.witnessed().await == Ok(0);
        if has_copy && best.sequence >= known.map_or(0, |(_, published)| published) {
            let marks = marks_for_successor(&*view.ledger, best).await?;
            return self.set_aside(&error, marks, best).await;
        }
        view.invalidate(format!(
            "{error}. The sites have no whole copy of it yet, so nothing is served until it is \
             repaired or restored"
        ));
        if self.is_recheck_due() && self.read_whole_log().await.is_ok() {
            self.damage = Damage::default();
        } else if std::mem::take(&mut self.links.has_news) {
            self.yield_lead();
        }
        Ok(())
    }

    /// Returns whether the sites have a decision that was made after anybody led with this database. That
    /// gave up whatever it alone has. Damage may hide the database's generation, so its term dates it.
    ///
    /// A database that has never led, such as a restored one, has no term. It counts as given up only if
    /// the sites' log, which ends at `best`, has another entry in the place of one that it can show.
    async fn predates_acceptance(&self, best: LedgerPosition) -> Result<bool, LedgerError> {
        let view = &self.coordinator.view;
        let Ok(last_led_ms) = view.ledger.term().await else { return Ok(false) };
        let own = view.registry.borrow().generation.0;
        // A generation is dated by the approver's clock, so the sites must have a later term too.
        let has_later_decision = self.links.states().map(|state| state.accepted).any(|term| {
            term.generation > own
                && term.generation >= last_led_ms / 1000
                && term.number > last_led_ms
        });
        if !has_later_decision || last_led_ms > 0 {
            return Ok(has_later_decision);
        }
        let Some(ours) = newest_sound_position(&*view.ledger, best.sequence).await? else {
            return Ok(false);
        };
        let sources = Sources::new(&SiteSet::default(), &self.links.alive(), FETCH_LIMITS[0]);
        let theirs = self.fetch_from_any(&sources, (ours.sequence, ours.sequence), &mut 0).await;
        Ok(theirs.is_some_and(|piece| piece.after != ours))
    }

    async fn read_whole_log(&self) -> Result<(), LedgerError> {
        let ledger = &self.coordinator.view.ledger;
        ledger.forget_position();
        let (mut after, upto) = (0, ledger.head().await?.sequence);
        while after < upto {
            after += ledger.log(after, upto, MAX_PIECE_BYTES).await?.len().max(1) as u64;
        }
        missing_end(&**ledger, LedgerPosition::default()).await?.map_or(Ok(()), Err)
    }

    /// Replaces the database with one that has only `marks`, or nothing if an approver has given those up.
    /// The sites' log ends at `best`.
    pub(super) async fn set_aside(
        &mut self,
        reason: &str,
        mut marks: Vec<RestoreMark>,
        best: LedgerPosition,
    ) -> Result<(), LedgerError> {
        let view = &self.coordinator.view;
        view.set_status(LedgerStatus::Unverified);
        if !marks.is_empty() && self.predates_acceptance(best).await? {
            marks.clear();
        }
        let place = view.ledger.set_aside(&marks).await?;
        crate::pause::point("set-aside", view.resets()).await;
        tracing::error!("{reason}. The database is set aside as {place}, and the sites refill it");
        self.reset_view().await;
        self.damage = Damage::default();
        Ok(())
    }

    /// Looks for a lost position at the sites that have come since the election.
    async fn rescue(&mut self, lost: WitnessedPosition) -> Result<(), LedgerError> {
        let (has_news, sites) = (std::mem::take(&mut self.links.has_news), self.links.alive());
        // Only entries that nobody has seen may give way to it. The approver has seen an acceptance.
        let view = &self.coordinator.view;
        let mut keep = self.coordinator.replication.evidence.known_entries(view).await?;
        if view.witnessed_form(lost.position) == lost {
            keep = keep.max(view.registry.borrow().generation_start);
        }
        for target in if has_news { self.ways_to(lost) } else { Vec::new() } {
            if self.refill(target, &sites, keep).await? == Refill::Done {
                self.restart();
                return Ok(());
            }
        }
        if self.has_rivals() {
            self.yield_lead();
        }
        Ok(())
    }

    /// Returns the positions to fetch for `lost`, best first. Without its hash, those are the ends of
    /// the sites' logs that are long enough, and then what the sites know to be published.
    fn ways_to(&self, lost: WitnessedPosition) -> Vec<LedgerPosition> {
        if !lacks_hash(lost.position) {
            return vec![lost.position];
        }
        let own = self.coordinator.view.head.borrow().sequence;
        let states = self.links.states().filter(|state| state.generation == lost.generation.0);
        let mut targets = Vec::from_iter(states.map(|state| {
            if state.head.sequence >= lost.position.sequence { state.head } else { state.published }
        }));
        targets.retain(|target| target.sequence > own);
        targets.sort_by_key(|target| std::cmp::Reverse(target.sequence));
        targets.dedup();
        targets
    }

    async fn adopt_log(
        &mut self,
        head: LedgerPosition,
        holders: &SiteSet,
    ) -> Result<(), LedgerError> {
        let view = &self.coordinator.view;
        view.set_following(false);
        if let Some(damage) = missing_end(&*view.ledger, head).await? {
            view.suspend();
            self.damage.record(Some(damage));
            return Ok(());
        }
        let is_given_up = view.registry.borrow().given_up == Some(head);
        if let Some(decision) = self.unrecorded_decision()
            && let Some(keep) = decision.keep
        {
            if self.refuse_if_invalid(&decision) {
                return Ok(());
            }
            return self.keep_history(decision, keep, head).await;
        }
        let head = if is_given_up { *view.head.borrow() } else { head };
        let is_behind = !view.has_position(head).await?;
        if is_behind {
            view.suspend();
        }
        // Another coordinator may need no refill. A new ledger is begun by the charter's first.
        let charter = self.coordinator.charter();
        let is_first =
            charter.coordinators.first().is_some_and(|it| it.name == self.coordinator.name);
        let last_led = self.links.states().map(|state| state.accepted).max().unwrap_or_default();
        // No other can offer an approver a history that only this database has.
        let has_lost_history = match self.links.shown_as_lost {
            Some(lost) => view.has_position(lost).await?,
            None => false,
        };
        if (is_behind || (!is_first && view.head.borrow().sequence == 0))
            && !has_lost_history
            && self.has_rivals()
            && self.yielded_after.replace(last_led) != Some(last_led)
        {
            self.yield_lead();
            return Ok(());
        }
        if is_behind && !self.take_elected_log(head, holders).await? {
            return Ok(());
        }
        lock(&self.coordinator.replication.summary).fork = None;
        if let Some((name, published)) = unfinished_replacement(&*view.ledger).await? {
            let witness = format!("the database that was set aside in {name}");
            self.coordinator.replication.evidence.add(view.witnessed_form(published), witness);
        }
        for published in restored_positions(&*view.ledger).await? {
            if !view.has_position(published).await? {
                let witness = "the backup or database whose restore has not finished".into();
                self.coordinator.replication.evidence.add(view.witnessed_form(published), witness);
            }
        }
        let term = self.leader.term().unwrap_or_default();
        if !self.record_loss(term).await? {
            self.restart();
            return Ok(());
        }
        view.catch_up().await?;
        // Leading in a generation voids what the sites know, so the ledger must record its loss.
        let generation = LedgerGeneration(term.generation);
        if generation > view.registry.borrow().generation {
            let seen = WitnessedPosition { generation, ..WitnessedPosition::default() };
            let evidence = &self.coordinator.replication.evidence;
            evidence.add(seen, "a site".into());
            evidence.declare_lost(view, seen, "a site");
            self.mark_as_behind().await?;
            self.yield_lead();
            return Ok(());
        }
        self.record_term(term.number).await?;
        let own = *view.head.borrow();
        if own.sequence >= head.sequence && view.has_position(head).await? {
            self.adopted = head.sequence;
            self.links.failed_refills.clear();
            self.finish_decision();
            self.leader.lead(own, self.wanted_voters());
            tracing::info!(term = term.number, entries = own.sequence, "leads the ledger");
            self.coordinator.replication.wake.notify_one();
        }
        Ok(())
    }

    /// Refills the database up to `elected`, and returns whether it did. Otherwise the term ends.
    async fn take_elected_log(
        &mut self,
        elected: LedgerPosition,
        holders: &SiteSet,
    ) -> Result<bool, LedgerError> {
        let (view, replication) = (&self.coordinator.view, &self.coordinator.replication);
        crate::pause::point("adoption", self.elections).await;
        let own = self.own_publication().await?;
        let published =
            if self.may_be_given_up(own) { WitnessedPosition::default() } else { own.seen };
        let fork = Fork { elected, published };
        let refilled = match self.unrecorded_decision().filter(|it| it.lost == Some(published)) {
            Some(decision) if self.refuse_if_invalid(&decision) => return Ok(false),
            Some(_) => self.refill(elected, holders, 0).await,
            None if replication.summary().fork == Some(fork) => Ok(Refill::Forked),
            None => self.refill(elected, holders, published.position.sequence).await,
        };
        replication.evidence.add(own, "this coordinator".into());
        // A client that hears of an invalid ledger tries no other coordinator.
        if let Err(full @ LedgerError::DiskFull(_)) = &refilled
            && !self.has_rivals()
        {
            view.invalidate(format!("the ledger must be refilled from the sites, but {full}"));
        }
        match refilled? {
            Refill::Done => return Ok(true),
            // A coordinator that shares the database may have refilled it meanwhile.
            Refill::Forked if !view.has_position(elected).await? => {
                self.stop_at_fork(fork, holders)
            }
            Refill::Forked | Refill::Failed => self.resign(),
        }
        Ok(false)
    }

    /// Fences off the leases of earlier terms, unless the disk is full.
    pub(super) async fn record_term(&self, number: u64) -> Result<(), LedgerError> {
        let ledger = &self.coordinator.view.ledger;
        // The database's term is the higher one if every site has lost its disk.
        let term = ledger.term().await?.max(number);
        self.coordinator.replication.term.store(term, SeqCst);
        match ledger.begin_term(term).await {
            Ok(_) | Err(LedgerError::DiskFull(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }
}
