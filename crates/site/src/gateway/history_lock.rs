//! Lets one job at a time use the history of scans, without a deadlock between sites.

use std::time::Duration;

use cofit_core::{SecureSum, SiteSet};
use cofit_disclosure::Consortium;
use cofit_disclosure::checks::History;
use tokio::sync::{Mutex, MutexGuard, broadcast};

/// How long a job waits for the history before it asks the holder to give way.
const PATIENCE: Duration = Duration::from_secs(15);

/// This site's history, behind a lock that the sites of a job take together.
pub(super) struct HistoryLock {
    history: Mutex<History>,
    /// Carries the site set of each job that has run out of patience.
    impatient: broadcast::Sender<SiteSet>,
}

impl HistoryLock {
    pub(super) fn new(history: History) -> Self {
        Self { history: Mutex::new(history), impatient: broadcast::Sender::new(16) }
    }

    /// Takes the lock, together with the other sites of the job.
    ///
    /// Two jobs may reach two sites in opposite orders. So the first site of each privacy group
    /// takes its lock in the charter's order of groups, with one round for each, and the other sites
    /// follow. A site set is a union of groups, so this is lock ordering across the consortium.
    pub(super) async fn lock(
        &self,
        consortium: &Consortium<'_>,
        sum: &mut impl SecureSum,
    ) -> MutexGuard<'_, History> {
        let mut guard = None;
        for group in consortium.groups.iter().filter(|group| group.is_subset(consortium.sites)) {
            if group.iter().next() == Some(consortium.me) {
                guard = Some(self.lock_here(consortium.sites).await);
            }
            sum.sum_i64(vec![0]).await;
        }
        match guard {
            Some(guard) => guard,
            None => self.lock_here(consortium.sites).await,
        }
    }

    async fn lock_here(&self, sites: &SiteSet) -> MutexGuard<'_, History> {
        let complain = async {
            loop {
                tokio::time::sleep(PATIENCE).await;
                self.impatient.send(sites.clone()).ok();
            }
        };
        tokio::select! {
            biased;
            guard = self.history.lock() => guard,
            never = complain => never,
        }
    }

    /// Returns once a job that leaves out some of `sites` has waited too long. A job on `sites` should
    /// then give way, since it may be stuck on a site that the other does not need.
    pub(super) async fn is_wanted_without(&self, sites: &SiteSet) {
        let mut impatient = self.impatient.subscribe();
        while !impatient.recv().await.is_ok_and(|theirs| !sites.is_subset(&theirs)) {}
    }
}
