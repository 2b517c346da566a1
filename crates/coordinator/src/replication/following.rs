//! Keeps a standby's database close behind the published log, so that a takeover has little to fetch.
//!
//! A standby serves nothing from it. It takes no rows either, since a read fetches those when needed.

use std::time::Duration;

use cofit_core::LedgerPosition;
use cofit_ledger::LedgerError;
use tokio::time::Instant;

use super::Replicator;
use super::refilling::{FETCH_LIMITS, Refill};
use super::sources::Sources;

/// How often a standby fetches the new entries. The value is a choice.
const FOLLOW_INTERVAL: Duration = Duration::from_secs(2);
/// The pause after an attempt that has failed, which may have fetched the whole log.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);

impl Replicator<'_> {
    /// Imports the entries up to `published`, if that is due.
    pub(super) async fn follow_log(
        &mut self,
        published: LedgerPosition,
    ) -> Result<(), LedgerError> {
        let view = &self.coordinator.view;
        if Instant::now() < self.next_follow
            || view.has_position(published).await?
            || self.has_leaders_term().await?
        {
            return Ok(());
        }
        self.next_follow = Instant::now() + RETRY_INTERVAL;
        // Only an elected coordinator may give up a published entry.
        let keep = self.coordinator.replication.evidence.known_entries(view).await?;
        let sources =
            Sources::new(&self.links.holding(published), &self.links.alive(), FETCH_LIMITS[0]);
        if self.refill_from(&sources, published, keep).await? != Refill::Done {
            return Ok(());
        }
        self.next_follow = Instant::now() + FOLLOW_INTERVAL;
        // The database may be a new one.
        self.mark_as_behind().await?;
        view.catch_up().await?;
        view.require_position(published).await?;
        view.publish(published.sequence).await
    }

    /// Returns whether the sites' leader has begun its term in this database, or in one that it copies.
    pub(super) async fn has_leaders_term(&self) -> Result<bool, LedgerError> {
        let accepted = self.links.states().map(|state| state.accepted).max().unwrap_or_default();
        Ok(self.coordinator.view.ledger.term().await? >= accepted.number)
    }
}
