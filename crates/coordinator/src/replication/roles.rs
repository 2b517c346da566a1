//! Acts on the leader's status, and decides whether the ledger may be served.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use cofit_core::{Digest, LedgerPosition, SiteSet};
use cofit_ledger::LedgerError;
use cofit_ledger::maintenance::{
    LEADER_MARK_INTERVAL, forget_restores, mark_as_behind, mark_as_current, remove_leader_mark,
    renew_leader_mark,
};
use cofit_protocol::WitnessedPosition;
use cofit_replication::Status;
use futures::TryFutureExt;
use tokio::time::Instant;

use super::sharing::Sharers;
use super::{Replicator, Summary, WAITING, nonce};
use crate::ledger_view::LedgerStatus;
use crate::lock;

/// How long an election waits for skipped sites all the same, since going on without them ends the
/// unfinished scans. The value is a choice: it is half of the time for which a client keeps trying.
const SKIPPED_SITES_GRACE: Duration = Duration::from_secs(30);
/// The longest pause between two elections. It varies, so that two rivals do not keep colliding.
const MAX_ELECTION_PAUSE: Duration = Duration::from_secs(1);
/// How often a ledger that cannot be served is opened again, in case it has been restored.
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Replicator<'_> {
    pub(super) async fn act_on_status(&mut self) -> Result<(), LedgerError> {
        let status = self.leader.status();
        if !matches!(status, Status::Electing { .. }) {
            self.only_skipped_since = None;
            let mut summary = lock(&self.coordinator.replication.summary);
            (summary.needs_approver, summary.skipped) = (false, SiteSet::default());
        }
        lock(&self.coordinator.replication.summary).is_standby &=
            matches!(status, Status::Standby { .. } | Status::Electing { .. });
        match &status {
            Status::Electing { missing } => self.await_promises(missing),
            Status::Resigned => self.restart_when_due(),
            _ => {}
        }
        if self.awaits_new_database() {
            return Ok(());
        }
        match status {
            Status::Leading | Status::Behind { .. } => self.act_as_leader().await,
            Status::Standby { best, published } => {
                self.act_as_standby(best).await?;
                if !self.coordinator.view.has_position(published).await? {
                    self.mark_as_behind().await?;
                }
                Ok(())
            }
            Status::Adopt { .. } => Ok(()),
            Status::Electing { .. } | Status::Resigned => {
                self.settle_evidence(false).await.map(drop)
            }
        }
    }

    async fn act_as_leader(&mut self) -> Result<(), LedgerError> {
        let view = &self.coordinator.view;
        if !self.settle_evidence(true).await? {
            if self.coordinator.replication.evidence.lost().is_some() {
                self.mark_as_behind().await?;
            }
            return Ok(());
        }
        if self.leader.status() != Status::Leading {
            // The database has got what it lacked.
            self.restart();
            return Ok(());
        }
        // Coordinators that share the database tell so by its term, which a restore can take back.
        let term = self.leader.term().unwrap_or_default().number;
        if self.has_rivals() && self.is_recheck_due() && view.ledger.term().await? < term {
            self.record_term(term).await?;
        }
        self.mark_as_current().await?;
        self.mark_as_leading().await?;
        let published = self.leader.published();
        if std::mem::replace(&mut self.published, published) != published && published.is_some() {
            let now_ms = self.links.median_clock_ms().unwrap_or_default();
            self.coordinator.replication.confirmed_ms.fetch_max(now_ms, SeqCst);
        }
        view.publish(published.unwrap_or(0)).await?;
        // Such a database leads only until the sites have all of its entries, and can refill it.
        if view.has_false_watermark.load(SeqCst) && published >= Some(view.head.borrow().sequence) {
            view.report_damage(LedgerError::Corrupt("its watermark is beyond its end".into()));
            return Ok(());
        }
        // Any entry of the adopted log may have been served before.
        if *view.witnessed.borrow() >= self.adopted || self.waived.is_some() {
            self.start_serving();
        } else {
            let Summary { lagging, voters, .. } = self.coordinator.replication.summary();
            let is_awaited = |site: &&_| lagging.contains(*site) || self.leader.is_on_standby(site);
            let lagging = SiteSet::from_iter(voters.iter().filter(is_awaited).cloned());
            let mut obstacle = format!("{WAITING}; not ready: {lagging}");
            obstacle.extend(
                self.coordinator.advice_on_rejections(&lagging).map(|it| format!(". {it}")),
            );
            self.coordinator.replication.set_obstacle(obstacle);
        }
        Ok(())
    }

    /// Serves only from the database that the leader uses. `best` ends a log that has all that is
    /// published, if enough sites have reported to know one.
    async fn act_as_standby(&mut self, best: Option<LedgerPosition>) -> Result<(), LedgerError> {
        let view = &self.coordinator.view;
        let accepted = self.links.states().map(|state| state.accepted).max().unwrap_or_default();
        if self.sharers.include_another() && view.ledger.term().await? < accepted.number {
            // The leader may have moved to another database.
            self.sharers = Sharers::new(self.coordinator);
        }
        if !self.sharers.include_another() || !view.has_position(best.unwrap_or_default()).await? {
            lock(&self.coordinator.replication.summary).is_standby = true;
            let obstacle = "is a standby, and the sites follow another coordinator";
            self.coordinator.replication.set_obstacle(obstacle.to_owned());
            view.set_status(LedgerStatus::Unverified);
        } else if self.settle_evidence(best.is_some()).await?
            && best.is_some_and(|best| *view.witnessed.borrow() >= best.sequence)
        {
            self.start_serving();
        }
        Ok(())
    }

    /// Marks a database that lacks a published entry, so that a backup of it fails until somebody leads
    /// with it and misses nothing.
    pub(super) async fn mark_as_behind(&mut self) -> Result<(), LedgerError> {
        let view = &self.coordinator.view;
        let state = Some((view.resets(), view.ledger.term().await?));
        if self.marked_at != state {
            match mark_as_behind(&*view.ledger).await {
                Ok(()) => (self.marked_at, self.unmarked_in) = (state, None),
                Err(LedgerError::DiskFull(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    async fn mark_as_current(&mut self) -> Result<(), LedgerError> {
        if self.unmarked_in != self.leader.term() {
            let ledger = &*self.coordinator.view.ledger;
            match mark_as_current(ledger).and_then(|()| forget_restores(ledger)).await {
                Ok(()) | Err(LedgerError::DiskFull(_)) => {}
                Err(error) => return Err(error),
            }
            (self.marked_at, self.unmarked_in) = (None, self.leader.term());
        }
        Ok(())
    }

    /// Shows a backup that this database is still the leader's, while a standby with another one could take over.
    async fn mark_as_leading(&mut self) -> Result<(), LedgerError> {
        let (ledger, charter) = (&*self.coordinator.view.ledger, self.coordinator.charter());
        let (now, is_replaceable) = (Instant::now(), !self.sharers.include_all(&charter));
        let is_cut_off = lock(&self.coordinator.replication.summary).cut_off.is_some();
        let written = match self.next_leader_mark {
            Some(due) if now < due => return Ok(()),
            // A leader that too few sites hear may have been replaced without learning of it.
            _ if is_replaceable && is_cut_off && self.has_leader_mark => return Ok(()),
            None if !is_replaceable => return Ok(()),
            _ if is_replaceable => {
                let names = Vec::from_iter(charter.coordinators.iter().map(|it| it.name.as_str()));
                renew_leader_mark(ledger, &names).await
            }
            _ => remove_leader_mark(ledger).await,
        };
        self.has_leader_mark = is_replaceable && written.is_ok();
        self.next_leader_mark =
            (is_replaceable || written.is_err()).then(|| now + LEADER_MARK_INTERVAL);
        match written {
            Err(LedgerError::DiskFull(_)) => Ok(()),
            written => written,
        }
    }

    fn start_serving(&self) {
        let replication = &self.coordinator.replication;
        replication.set_obstacle(None);
        lock(&replication.summary).fork = None;
        lock(&replication.summary).is_standby = false;
        replication.evidence.verify_if_settled(&self.coordinator.view);
    }

    /// Returns whether the database has all that anybody knows to be published, and stops serving if
    /// not. If it has the sites' best log, the rest is lost.
    async fn settle_evidence(&mut self, has_best_log: bool) -> Result<bool, LedgerError> {
        let (view, evidence) = (&self.coordinator.view, &self.coordinator.replication.evidence);
        if evidence.lost().is_some() && self.is_recheck_due() {
            view.ledger.forget_position();
        }
        let Some((seen, witness)) = evidence.newest_missing(view).await? else {
            let is_forked = lock(&self.coordinator.replication.summary).fork.is_some();
            if !is_forked && matches!(*view.status.borrow(), LedgerStatus::Invalid(_)) {
                view.set_status(LedgerStatus::Unverified);
            }
            return Ok(true);
        };
        view.suspend();
        if has_best_log
            && (evidence.lost() == Some(seen) || self.is_current_since(seen).await?)
            && evidence.newest_missing(view).await?.is_some_and(|(still, _)| still == seen)
        {
            evidence.declare_lost(view, seen, &witness);
        }
        Ok(false)
    }

    /// Returns whether the sites have confirmed the database's log since `seen` was first missed.
    /// Until then, a coordinator that has replaced this one may have published that position.
    async fn is_current_since(&mut self, seen: WitnessedPosition) -> Result<bool, LedgerError> {
        let Some((_, round)) = self.doubt.filter(|&(doubted, _)| doubted == seen) else {
            self.doubt = Some((seen, self.leader.start_read()));
            self.coordinator.replication.wake.notify_one();
            return Ok(false);
        };
        let Some(position) = self.leader.read_position(round) else { return Ok(false) };
        self.coordinator.view.has_position(position).await
    }

    pub(super) fn is_recheck_due(&mut self) -> bool {
        let is_due = Instant::now() >= self.next_recheck;
        if is_due {
            self.next_recheck = Instant::now() + RECHECK_INTERVAL;
        }
        is_due
    }

    fn restart_when_due(&mut self) {
        let share =
            Digest::of("cofit election pause", &(&self.coordinator.name, self.elections)).0[0];
        let pause = || Instant::now() + MAX_ELECTION_PAUSE * u32::from(share) / 255;
        if Instant::now() >= *self.restart_at.get_or_insert_with(pause) {
            self.restart();
        }
    }

    /// Says which sites the election is waiting for, and goes on without them if that is allowed.
    fn await_promises(&mut self, missing: &SiteSet) {
        let replication = &self.coordinator.replication;
        // A standby asks its sites again whenever they have news, and they are missing meanwhile.
        let primaries = missing.iter().filter(|site| !self.leader.is_on_standby(site));
        let is_asking_again = replication.summary().is_standby
            && self.links.has_reported(&primaries.cloned().collect());
        let is_waived = self.waived.as_ref().is_some_and(|waived| missing.is_subset(waived));
        if missing.is_empty() || is_waived || is_asking_again {
            return;
        }
        lock(&replication.summary).is_standby = false;
        let is_skipped = missing.is_subset(&lock(&replication.skipped_sites));
        // Half of the sites can have the only copies of an entry, even if no disk was lost.
        let is_minority = 2 * missing.len() < self.leader.voters().sites.len();
        lock(&replication.summary).needs_approver = is_skipped && !is_minority;
        lock(&replication.summary).skipped =
            if is_skipped { missing.clone() } else { SiteSet::default() };
        if !(is_skipped && is_minority) {
            self.only_skipped_since = None;
        } else if self.only_skipped_since.is_none() {
            tracing::warn!("waiting for the skipped sites for {SKIPPED_SITES_GRACE:?}: {missing}");
            self.only_skipped_since = Some(Instant::now());
        }
        let is_approved = self.is_waiver_approved(missing);
        let has_waited =
            self.only_skipped_since.is_some_and(|at| at.elapsed() >= SKIPPED_SITES_GRACE);
        if has_waited || (is_skipped && is_approved) {
            self.restart();
            self.leader.restart_without(nonce(self.coordinator), missing.clone());
            (self.waived, self.only_skipped_since) = (Some(missing.clone()), None);
            return;
        }
        let doubted = self.links.doubted();
        let advice = if !doubted.is_empty() {
            format!(
                "The ledger at {doubted} is signed with a key that the coordinator's charter never \
                 listed. Put back the newest charter, and repeat in it any revocation that only \
                 the present one has"
            )
        } else if let Some(advice) =
            self.coordinator.advice_on_rejections(missing).filter(|_| !is_skipped)
        {
            advice
        } else if is_skipped && is_minority {
            format!(
                "They are in `skip_witnesses`, so it starts without them after {SKIPPED_SITES_GRACE:?}"
            )
        } else if is_skipped {
            "They are in `skip_witnesses`, but they alone may have the newest entries. Bring one \
             back, or have an approver run `cofit ledger accept-loss`"
                .into()
        } else {
            "Start their gateways. A site that is gone for good can be named in the coordinator's \
             `skip_witnesses`, which ends unfinished scans and records that rows may be lost"
                .into()
        };
        replication.set_obstacle(format!("{WAITING}; not ready: {missing}. {advice}"));
    }
}
