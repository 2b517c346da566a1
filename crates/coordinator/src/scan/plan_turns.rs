//! Makes scans take turns at their null fits, each of which holds its columns at every gateway.
//!
//! A gateway that restarts computes its running fits again, and shares its cores among them. So fewer run while
//! all are interrupted without gaining a round (additive increase, multiplicative decrease).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use cofit_core::SiteSet;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, timeout, timeout_at};

use crate::lock;

/// The most null fits that run at once on one site set.
const MAX_PLANS_AT_ONCE: usize = 32;
/// The most of a long scan's that are younger than [`YOUNG_PLAN_AGE`]. Derived: these keep the four cores of
/// the largest gateway busy. Thirty at once would all end together, while the workers could have been
/// preparing the first ones' designs.
const MAX_YOUNG_PLANS: usize = 10;
/// A plan that takes longer than this waits for something else than a gateway's cores.
const YOUNG_PLAN_AGE: Duration = Duration::from_secs(8);

/// Says which scans of a site set pass through a queue.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Queue {
    OfAnalyst { is_look_up: bool, analyst: String },
    OfAll { is_look_up: bool },
    Young,
}

/// The queues for null fits. Site sets share none, so a site that hangs delays only its own scans.
#[derive(Default)]
pub(crate) struct PlanTurns {
    queues: Mutex<BTreeMap<(SiteSet, Queue), Arc<Semaphore>>>,
    windows: Mutex<BTreeMap<SiteSet, Weak<watch::Sender<Window>>>>,
}

/// The fits of one site set that have passed their queues, of which the oldest few may run.
struct Window {
    /// The fits' numbers, which ascend with the time at which they came.
    fits: BTreeSet<u64>,
    next_number: u64,
    size: usize,
    /// When the window last grew because a fit had waited for long.
    grown_at: Instant,
    /// Whether any fit has gained a round since the oldest was last interrupted.
    has_advanced: bool,
}

impl Window {
    fn may_run(&self, fit: u64) -> bool {
        self.fits.range(..fit).count() < self.size
    }
}

/// One null fit's right to make attempts.
pub(super) struct PlanTurn {
    _permits: [OwnedSemaphorePermit; 2],
    young: Option<OwnedSemaphorePermit>,
    window: Arc<watch::Sender<Window>>,
    number: u64,
    /// When the fit stops being young, once it has begun.
    old_at: Option<Instant>,
}

impl PlanTurn {
    /// Runs one `attempt` at the fit, once the window allows it.
    pub(super) async fn run<T>(&mut self, attempt: impl Future<Output = T>) -> T {
        let mut window = self.window.subscribe();
        while timeout(YOUNG_PLAN_AGE, window.wait_for(|it| it.may_run(self.number))).await.is_err()
        {
            self.window.send_if_modified(|window| {
                let is_due = window.grown_at.elapsed() >= YOUNG_PLAN_AGE;
                if is_due {
                    (window.size, window.grown_at) =
                        (window.size.saturating_add(1), Instant::now());
                }
                is_due
            });
        }
        let old_at = *self.old_at.get_or_insert_with(|| Instant::now() + YOUNG_PLAN_AGE);
        let mut attempt = std::pin::pin!(attempt);
        if let Ok(outcome) = timeout_at(old_at, &mut attempt).await {
            return outcome;
        }
        self.young = None;
        attempt.await
    }

    /// Notes that an attempt was interrupted, and whether it took the fit further than any before.
    pub(super) fn note_interruption(&self, has_advanced: bool) {
        self.window.send_if_modified(|window| {
            window.has_advanced |= has_advanced;
            let is_oldest = window.fits.first() == Some(&self.number);
            if is_oldest && !std::mem::take(&mut window.has_advanced) {
                window.size = window.size.min(window.fits.len()).div_ceil(2);
            }
            false
        });
    }
}

impl Drop for PlanTurn {
    fn drop(&mut self) {
        self.window.send_modify(|window| {
            window.fits.remove(&self.number);
            window.size = window.size.saturating_add(1);
        });
    }
}

impl PlanTurns {
    /// Waits for a scan's turn at its null fit. A scan passes its analyst's queue first, so that one analyst's
    /// thousand scans are not all ahead of another's.
    pub(super) async fn take(&self, sites: &SiteSet, is_look_up: bool, analyst: &str) -> PlanTurn {
        let own = self.pass(sites, Queue::OfAnalyst { is_look_up, analyst: analyst.into() }).await;
        let common = self.pass(sites, Queue::OfAll { is_look_up }).await;
        let young = if is_look_up { None } else { Some(self.pass(sites, Queue::Young).await) };
        let (window, mut number) = (self.window(sites), 0);
        window.send_modify(|window| {
            (number, window.next_number) = (window.next_number, window.next_number + 1);
            window.fits.insert(number);
        });
        PlanTurn { _permits: [own, common], young, window, number, old_at: None }
    }

    fn window(&self, sites: &SiteSet) -> Arc<watch::Sender<Window>> {
        let mut windows = lock(&self.windows);
        windows.retain(|_, window| window.strong_count() > 0);
        windows.get(sites).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (fits, grown_at) = (BTreeSet::new(), Instant::now());
            let window =
                Window { fits, next_number: 0, size: usize::MAX, grown_at, has_advanced: false };
            let window = Arc::new(watch::Sender::new(window));
            windows.insert(sites.clone(), Arc::downgrade(&window));
            window
        })
    }

    async fn pass(&self, sites: &SiteSet, queue: Queue) -> OwnedSemaphorePermit {
        let permits = if queue == Queue::Young { MAX_YOUNG_PLANS } else { MAX_PLANS_AT_ONCE };
        let queue = {
            let mut queues = lock(&self.queues);
            queues.retain(|_, queue| Arc::strong_count(queue) > 1);
            let new = || Semaphore::new(permits).into();
            queues.entry((sites.clone(), queue)).or_insert_with(new).clone()
        };
        queue.acquire_owned().await.expect("no queue is ever closed")
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Returns the seconds after which the first and the last of thirty null fits end.
    async fn ends(is_look_up: bool, seconds: u64) -> [u64; 2] {
        let (turns, sites, start) = (PlanTurns::default(), SiteSet::default(), Instant::now());
        let fit = || async {
            sleep(Duration::from_secs(seconds)).await;
            start.elapsed().as_secs()
        };
        let run = async || turns.take(&sites, is_look_up, "analyst").await.run(fit()).await;
        let ends = join_all((0..30).map(|_| run())).await;
        [ends[0], ends[29]]
    }

    #[tokio::test(start_paused = true)]
    async fn a_weeks_null_fits_end_in_waves_unless_they_are_long() {
        assert_eq!(ends(false, 5).await, [5, 15]);
        assert_eq!(ends(false, 600).await, [600, 616]);
        assert_eq!(ends(true, 5).await, [5, 5]);
    }

    /// Every epoch lasts 3 s, in which the gateway that has restarted can finish two fits, if it runs no others.
    #[tokio::test(start_paused = true)]
    async fn fits_that_together_outlast_every_epoch_all_finish() {
        let (turns, sites, start) = (PlanTurns::default(), SiteSet::default(), Instant::now());
        let running = Mutex::new(BTreeMap::<u64, u32>::new());
        let attempt = async || {
            let epoch = start.elapsed().as_secs() / 3;
            *lock(&running).entry(epoch).or_default() += 1;
            tokio::time::sleep_until(start + Duration::from_secs(3 * epoch + 3)).await;
            lock(&running)[&epoch] <= 2
        };
        let fit = async || {
            let mut turn = turns.take(&sites, false, "analyst").await;
            while !turn.run(attempt()).await {
                turn.note_interruption(false);
            }
        };
        let all = join_all((0..20).map(|_| fit()));
        timeout(Duration::from_secs(600), all).await.expect("some fits never finish");
    }
}
