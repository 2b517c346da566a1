//! Lets one job at a time use the history of scans, without a deadlock between sites.

use std::time::Duration;

use cofit_core::{SecureSum, SiteSet};
use cofit_disclosure::Consortium;
use cofit_disclosure::checks::History;
use cofit_protocol::site::Reply;
use tokio::sync::{Mutex, MutexGuard, broadcast, watch};

use super::rounds::{JobHandle, PendingTotal};

/// How long a job waits for the history before it asks the holder to give way.
const PATIENCE: Duration = Duration::from_secs(15);
/// How often a waiting job looks at whether the holder is waiting for other sites.
const HOLDER_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// This site's history, behind a lock that the sites of a job take together.
pub(super) struct HistoryLock {
    history: Mutex<History>,
    /// Shows whether the job that last took the lock is waiting for a total.
    holder: watch::Sender<PendingTotal>,
    /// Carries the site set of each job that has run out of patience.
    impatient: broadcast::Sender<SiteSet>,
}

impl HistoryLock {
    pub(super) fn new(history: History) -> Self {
        let (holder, impatient) = (watch::Sender::default(), broadcast::Sender::new(16));
        Self { history: Mutex::new(history), holder, impatient }
    }

    /// Takes the lock, together with the other sites of the job.
    ///
    /// Two jobs may reach two sites in opposite orders. So the first site of each privacy group
    /// takes its lock in the charter's order of groups, with one round for each, and the other sites
    /// follow. A site set is a union of groups, so this is lock ordering across the consortium.
    pub(super) async fn lock(
        &self,
        consortium: &Consortium<'_>,
        job: &JobHandle,
        sum: &mut impl SecureSum,
    ) -> MutexGuard<'_, History> {
        let mut guard = None;
        for group in consortium.groups.iter().filter(|group| group.is_subset(consortium.sites)) {
            if group.iter().next() == Some(consortium.me) {
                guard = Some(self.lock_here(consortium.sites, job).await);
            }
            sum.sum_i64(vec![0]).await;
        }
        match guard {
            Some(guard) => guard,
            None => self.lock_here(consortium.sites, job).await,
        }
    }

    /// Takes this site's lock. The coordinator is told while the holder waits for other sites, so
    /// that their delay is not blamed on this one.
    async fn lock_here(&self, sites: &SiteSet, job: &JobHandle) -> MutexGuard<'_, History> {
        let complain = async {
            loop {
                tokio::time::sleep(PATIENCE).await;
                self.impatient.send(sites.clone()).ok();
            }
        };
        let mut reported = false;
        let mut report = |awaits_others| {
            if std::mem::replace(&mut reported, awaits_others) != awaits_others {
                job.sender.reply(job.id, Reply::AwaitsOthers(awaits_others));
            }
        };
        let watch_holder = async {
            loop {
                tokio::time::sleep(HOLDER_POLL_INTERVAL).await;
                let awaits_others = self.holder.borrow().is_awaited();
                report(awaits_others);
            }
        };
        let guard = tokio::select! {
            biased;
            guard = self.history.lock() => guard,
            never = complain => never,
            never = watch_holder => never,
        };
        report(false);
        self.holder.send_replace(job.pending_total.clone());
        guard
    }

    /// Returns once a job that leaves out some of `sites` has waited too long. A job on `sites` should
    /// then give way, since it may be stuck on a site that the other does not need.
    pub(super) async fn is_wanted_without(&self, sites: &SiteSet) {
        let mut impatient = self.impatient.subscribe();
        while !impatient.recv().await.is_ok_and(|theirs| !sites.is_subset(&theirs)) {}
    }
}
