//! Leaves the lead to another coordinator while this one's database hangs or is full.

use std::time::Duration;

use cofit_ledger::LedgerError;
use cofit_replication::Status;
use tokio::time::Instant;

use super::Replicator;

/// How long a coordinator that cannot use its database leaves the lead to the others.
const YIELD_TIME: Duration = Duration::from_secs(5);
/// How long one of several coordinators usually waits for its database, before it gives up the lead.
const MIN_PATIENCE: Duration = Duration::from_secs(10);
/// How long a slow database is remembered. The value is a choice.
const PATIENCE_MEMORY: Duration = Duration::from_secs(600);
/// How often a leader with a full disk offers the lead. Each offer interrupts its reads.
const FULL_DISK_OFFER_INTERVAL: Duration = Duration::from_secs(60);

/// The time that a step may take. It doubles whenever it has cost a term, so that a database which is
/// slow for every coordinator still gives its largest entry to one of them.
#[derive(Default)]
pub(super) struct Patience(Option<(Duration, Instant)>);

impl Patience {
    pub(super) fn limit(&self) -> Duration {
        let recent = self.0.filter(|(_, raised_at)| raised_at.elapsed() < PATIENCE_MEMORY);
        recent.map_or(MIN_PATIENCE, |(limit, _)| limit)
    }
}

impl Replicator<'_> {
    pub(super) fn yield_lead(&mut self) {
        self.resign();
        self.restart_at = Some(Instant::now() + YIELD_TIME);
    }

    /// Ends the term after a step has taken too long. That frees the sites, so the new events may then
    /// take as long as they need.
    pub(super) async fn wait_for_database(&mut self) -> Result<(), LedgerError> {
        if self.leader.status() == Status::Leading {
            self.patience.0 = Some((2 * self.patience.limit(), Instant::now()));
        }
        self.stand_down();
        let error = LedgerError::Unavailable("the database does not answer in time".into());
        tracing::warn!("{error}");
        self.coordinator.replication.set_obstacle(format!("cannot start serving: {error}"));
        self.coordinator.view.catch_up().await
    }

    /// Offers the lead now and then if this disk is full, and a coordinator with another could be elected.
    pub(super) fn yield_if_full(&mut self) {
        let coordinator = self.coordinator;
        let has_other_disk = |name: &String| !self.sharers.include(name);
        let can_elect = || {
            let summary = coordinator.replication.summary();
            2 * summary.lagging.len() < summary.voters.len()
        };
        if coordinator.view.is_full()
            && self.leader.status() == Status::Leading
            && Instant::now() >= self.next_offer
            && coordinator.relays.connected().iter().any(has_other_disk)
            && can_elect()
        {
            tracing::warn!(
                "leaves the lead to another coordinator, since the ledger's disk is full"
            );
            self.next_offer = Instant::now() + FULL_DISK_OFFER_INTERVAL;
            self.yield_lead();
        }
    }
}
