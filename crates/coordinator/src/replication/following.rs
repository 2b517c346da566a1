//! Keeps a standby's own database up to date, so that a takeover fetches only the last few entries.
//!
//! A standby takes only published entries, and gives up none that it knows to be published. One whose
//! database has another history is left as it is, since an approver may choose that history.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use cofit_core::{LedgerPosition, SiteSet};
use cofit_ledger::LedgerError;
use cofit_ledger::maintenance::missing_end;
use cofit_replication::Term;
use tokio::time::Instant;

use super::Replicator;
use super::refilling::{FETCH_LIMITS, Refill};
use super::sources::Sources;
use crate::ledger_view::LedgerStatus;

/// How long a standby is behind before it fetches. Derived: coordinators that share a database find that
/// out in a fifth of the time. Each fetch adds lines to a site's audit log.
const FOLLOW_INTERVAL: Duration = Duration::from_secs(2);

/// How a standby's attempts to follow the log have gone.
#[derive(Default)]
pub(super) struct Following {
    /// When to fetch, if the database is behind.
    due: Option<Instant>,
    /// The number of fetches so far, by which the sites take turns.
    turns: usize,
    /// How many of them in a row have failed.
    failures: usize,
}

impl Replicator<'_> {
    /// Gives the database the entries that another coordinator has published, if that is due.
    pub(super) async fn follow(&mut self) -> Result<(), LedgerError> {
        let view = &self.coordinator.view;
        let Some((term, target, holders)) = self.links.newest_published() else { return Ok(()) };
        if self.sharers.include_another()
            || self.coordinator.replication.lost().is_some()
            || *view.status.borrow() != LedgerStatus::Unverified
        {
            return Ok(());
        }
        if view.has_position(target).await? {
            self.following.due = None;
            view.set_following(target.sequence > 0);
            // It may have added those entries itself, just before it was replaced.
            let is_unmarked = *view.witnessed.borrow() < target.sequence;
            if is_unmarked && !view.has_false_watermark.load(SeqCst) {
                view.publish(target.sequence).await?;
            }
            return Ok(());
        }
        let due = *self.following.due.get_or_insert_with(|| Instant::now() + FOLLOW_INTERVAL);
        if Instant::now() < due {
            return Ok(());
        }
        self.following.due = None;
        if view.has_false_watermark.load(SeqCst) {
            return missing_end(&*view.ledger, target).await.map(|it| self.damage.record(it));
        }
        let problem = match self.fetch_published(term, target, &holders).await {
            Ok(Refill::Done) => {
                self.following.failures = 0;
                view.set_following(true);
                return Ok(());
            }
            Ok(Refill::Failed) => "no site has given them",
            Ok(Refill::Forked) => "its database has published other entries in their place",
            Err(LedgerError::DiskFull(_)) => "its database has no room for them",
            Err(error) => return Err(error),
        };
        self.following.failures += 1;
        if self.following.failures == 2 * holders.len() {
            tracing::warn!("this standby lacks the ledger's newest entries, since {problem}");
        }
        Ok(())
    }

    /// Makes one attempt to reach `target`, which the leader of `term` has published.
    async fn fetch_published(
        &mut self,
        term: Term,
        target: LedgerPosition,
        holders: &SiteSet,
    ) -> Result<Refill, LedgerError> {
        let (view, evidence) = (&self.coordinator.view, &self.coordinator.replication.evidence);
        // A fetch holds up a takeover, so the long limit is used only once every holder has failed.
        let limit = FETCH_LIMITS[usize::from(self.following.failures >= holders.len())];
        let mut sources = Sources::new(holders, &self.links.alive(), limit);
        (0..self.following.turns % holders.len().max(1)).for_each(|_| sources.rotate());
        self.following.turns += 1;
        let keep = evidence.known_entries(view).await?;
        let Some(base) = self.find_base(&sources, target, keep).await? else {
            return Ok(Refill::Failed);
        };
        if base.shared.sequence < keep {
            view.set_following(false);
            return Ok(Refill::Forked);
        }
        let log = match self.prepare_import(base, &sources, target, target).await? {
            Ok(log) => log,
            Err(outcome) => return Ok(outcome),
        };
        self.mark_as_behind().await?;
        // The term dates the entries, for an approver's later decision, and so must be stored before them.
        // The leader's own number would show that this is the leader's database.
        match view.ledger.begin_term(term.number.saturating_sub(1)).await {
            Ok(_) | Err(LedgerError::Fenced) => {}
            Err(error) => return Err(error),
        }
        let outcome = self.import(log, &sources).await?;
        if outcome == Refill::Done {
            view.publish(target.sequence).await?;
        }
        Ok(outcome)
    }
}
