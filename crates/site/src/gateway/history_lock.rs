//! Lets one job at a time use the history of scans, without a deadlock between sites.

use std::convert::Infallible;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cofit_core::{SecureSum, SiteSet};
use cofit_disclosure::Consortium;
use cofit_disclosure::checks::History;
use cofit_fitting::job_stage::JobStage;
use cofit_protocol::site::Reply;
use tokio::sync::{Mutex, MutexGuard, broadcast, watch};

use super::rounds::{JobHandle, PendingTotal};

/// How long a job waits for the history before it asks the holder to give way. The holder does so
/// only if it has itself waited that long for one total.
const PATIENCE: Duration = Duration::from_secs(15);
/// How often the waiting job asks again.
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// The most times that the holder's wait is doubled, which makes it about an hour.
const MAX_DOUBLINGS: u32 = 8;
/// How often a waiting job looks at whether the holder is waiting for other sites.
const HOLDER_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// How long a job that is replaying its rounds waits for the history. It is far longer than an attempt
/// that has just been ended needs to let go.
const REPLAY_PATIENCE: Duration = Duration::from_secs(5);

/// This site's history, behind a lock that the sites of a job take together.
pub(super) struct HistoryLock {
    history: Mutex<History>,
    /// The job that last took the lock, and whether it is waiting for a total.
    holder: watch::Sender<Option<(JobStage, PendingTotal)>>,
    pub turns: Turns,
}

/// Decides when a job gives way to another.
pub(super) struct Turns {
    /// Carries the site set of each job that has run out of patience.
    impatient: broadcast::Sender<SiteSet>,
    /// How many jobs have given way since one last finished.
    given_way: AtomicU32,
}

impl HistoryLock {
    pub(super) fn new(history: History) -> Self {
        Self { history: Mutex::new(history), holder: watch::Sender::default(), turns: Turns::new() }
    }

    /// Takes this site's lock for work that is no job, unless a job has it.
    pub(super) fn lock_if_idle(&self) -> Option<MutexGuard<'_, History>> {
        self.history.try_lock().ok()
    }

    /// Takes this site's lock if it is free. The job must release it unless its next round shows that
    /// all sites have theirs.
    pub(super) async fn try_lock(
        &self,
        sites: &SiteSet,
        job: &JobHandle,
    ) -> Option<MutexGuard<'_, History>> {
        // The attempt whose rounds are replayed may not have let go yet.
        if job.is_replaying.load(Relaxed) {
            return Some(self.lock_here(sites, job).await);
        }
        let guard = self.history.try_lock().ok()?;
        self.note_holder(job);
        Some(guard)
    }

    fn note_holder(&self, job: &JobHandle) {
        self.holder.send_replace(Some((job.link.stage.clone(), job.pending_total.clone())));
    }

    /// Waits for the lock, together with the other sites of the job.
    ///
    /// Two jobs may reach two sites in opposite orders. So the first site of each privacy group takes
    /// its lock, in the charter's order of groups and with one round for each, and the other sites
    /// follow. A site set is a union of groups, so this is lock ordering across the consortium.
    pub(super) async fn lock(
        &self,
        consortium: &Consortium<'_>,
        job: &JobHandle,
        sum: &mut impl SecureSum,
    ) -> MutexGuard<'_, History> {
        let groups = consortium.groups.iter().filter(|group| group.is_subset(consortium.sites));
        let leads = Vec::from_iter(groups.map(|group| group.iter().next() == Some(consortium.me)));
        let mut guard = None;
        for is_leader in leads {
            if is_leader {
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
        let mut reported = false;
        let mut report = |awaits_others| {
            if std::mem::replace(&mut reported, awaits_others) != awaits_others {
                job.reply(Reply::AwaitsOthers(awaits_others));
            }
        };
        let watch_holder = async {
            loop {
                tokio::time::sleep(HOLDER_POLL_INTERVAL).await;
                let Some((stage, total)) = self.holder.borrow().clone() else { continue };
                // A suspended holder may be waiting for a site that this job does not need.
                stage.abandon_if_suspended();
                report(total.is_awaited());
            }
        };
        // Replayed rounds do not order the sites' locks, so such a job must not wait for another.
        let is_replaying = job.is_replaying.load(Relaxed);
        let guard = tokio::select! {
            biased;
            guard = self.history.lock() => guard,
            () = tokio::time::sleep(REPLAY_PATIENCE), if is_replaying => job.cannot_resume().await,
            never = self.turns.keep_asking(sites) => match never {},
            never = watch_holder => never,
        };
        report(false);
        self.note_holder(job);
        guard
    }
}

impl Turns {
    fn new() -> Self {
        Self { impatient: broadcast::Sender::new(16), given_way: AtomicU32::default() }
    }

    /// Asks other jobs to give way to one on `sites`, once that has waited too long.
    async fn keep_asking(&self, sites: &SiteSet) -> Infallible {
        tokio::time::sleep(PATIENCE).await;
        loop {
            self.impatient.send(sites.clone()).ok();
            tokio::time::sleep(REQUEST_INTERVAL).await;
        }
    }

    /// Runs the work of a job on `sites`, or returns `None` if it gives way.
    ///
    /// It gives way if it gets no total while a job waits that leaves out some of `sites`, since it
    /// may be stuck on a site that the other does not need. The wait doubles until some job finishes,
    /// so that two jobs with very slow rounds do not take turns at giving way for ever.
    pub(super) async fn run<T>(
        &self,
        sites: &SiteSet,
        total: &PendingTotal,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let is_stuck = || {
            let limit = PATIENCE * (1 << self.given_way.load(Relaxed).min(MAX_DOUBLINGS));
            total.awaited_for() >= Some(limit)
        };
        let mut impatient = self.impatient.subscribe();
        let is_in_the_way = async {
            while !impatient
                .recv()
                .await
                .is_ok_and(|theirs| !sites.is_subset(&theirs) && is_stuck())
            {}
        };
        tokio::select! {
            biased;
            output = work => {
                self.given_way.store(0, Relaxed);
                Some(output)
            }
            () = is_in_the_way => {
                self.given_way.fetch_add(1, Relaxed);
                None
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use cofit_core::SiteName;

    use super::*;

    /// Returns whether a job with ten rounds of this length finishes while one on other sites waits.
    async fn finishes(turns: &Turns, round_seconds: u64) -> bool {
        let sites = |names: [&str; 2]| names.into_iter().map(SiteName::from).collect::<SiteSet>();
        let (own, other, total) = (sites(["a", "b"]), sites(["a", "c"]), PendingTotal::default());
        let work = async {
            for round in 0..10 {
                let _total = total.expect(round);
                tokio::time::sleep(Duration::from_secs(round_seconds)).await;
            }
        };
        tokio::select! {
            biased;
            output = turns.run(&own, &total, work) => output.is_some(),
            never = turns.keep_asking(&other) => match never {},
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_job_keeps_the_history_and_a_stuck_one_gives_way() {
        let turns = Turns::new();
        assert!(finishes(&turns, 10).await);
        let began = tokio::time::Instant::now();
        assert!(!finishes(&turns, 100_000).await);
        assert!(began.elapsed() <= PATIENCE + REQUEST_INTERVAL);
    }

    #[tokio::test(start_paused = true)]
    async fn jobs_with_very_slow_rounds_do_not_give_way_for_ever() {
        let (turns, mut outcomes) = (Turns::new(), Vec::new());
        for _ in 0..4 {
            outcomes.push(finishes(&turns, 40).await);
        }
        assert_eq!(outcomes, [false, false, true, false]);
    }
}
