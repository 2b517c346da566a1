//! Makes scans take turns at their null fits, each of which holds its columns at every gateway.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_core::SiteSet;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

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
pub(crate) struct PlanTurns(Mutex<BTreeMap<(SiteSet, Queue), Arc<Semaphore>>>);

impl PlanTurns {
    /// Runs a scan's null `fit` in its turn. A scan passes its analyst's queue first, so that one analyst's
    /// thousand scans are not all ahead of another's.
    pub(super) async fn run<T>(
        &self,
        sites: &SiteSet,
        is_look_up: bool,
        analyst: &str,
        fit: impl Future<Output = T>,
    ) -> T {
        let _own = self.pass(sites, Queue::OfAnalyst { is_look_up, analyst: analyst.into() }).await;
        let _common = self.pass(sites, Queue::OfAll { is_look_up }).await;
        let mut fit = std::pin::pin!(fit);
        if !is_look_up {
            let _young = self.pass(sites, Queue::Young).await;
            if let Ok(plan) = tokio::time::timeout(YOUNG_PLAN_AGE, &mut fit).await {
                return plan;
            }
        }
        fit.await
    }

    async fn pass(&self, sites: &SiteSet, queue: Queue) -> OwnedSemaphorePermit {
        let permits = if queue == Queue::Young { MAX_YOUNG_PLANS } else { MAX_PLANS_AT_ONCE };
        let queue = {
            let mut queues = lock(&self.0);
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
        let ends = join_all((0..30).map(|_| turns.run(&sites, is_look_up, "analyst", fit()))).await;
        [ends[0], ends[29]]
    }

    #[tokio::test(start_paused = true)]
    async fn a_weeks_null_fits_end_in_waves_unless_they_are_long() {
        assert_eq!(ends(false, 5).await, [5, 15]);
        assert_eq!(ends(false, 600).await, [600, 616]);
        assert_eq!(ends(true, 5).await, [5, 5]);
    }
}
