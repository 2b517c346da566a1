//! Makes scans take turns at their null fits, each of which holds its columns at every gateway.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use cofit_core::SiteSet;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::lock;

/// The most null fits that run at once on one site set. A week's thirty scans are planned together.
const MAX_PLANS_AT_ONCE: usize = 32;

/// A site set, whether the scans are look-ups, and their analyst unless the queue is everybody's.
type QueueKey = (SiteSet, bool, Option<String>);

/// The queues for null fits. Site sets share none, so a site that hangs delays only its own scans.
#[derive(Default)]
pub(crate) struct PlanTurns(Mutex<BTreeMap<QueueKey, Arc<Semaphore>>>);

impl PlanTurns {
    /// Waits for a turn, which lasts until the result is dropped. A scan passes its analyst's queue
    /// first, so that one analyst's thousand scans are not all ahead of another's.
    pub(super) async fn take(
        &self,
        sites: &SiteSet,
        is_look_up: bool,
        analyst: &str,
    ) -> [OwnedSemaphorePermit; 2] {
        let own = self.pass((sites.clone(), is_look_up, Some(analyst.into()))).await;
        [own, self.pass((sites.clone(), is_look_up, None)).await]
    }

    async fn pass(&self, key: QueueKey) -> OwnedSemaphorePermit {
        let queue = {
            let mut queues = lock(&self.0);
            queues.retain(|_, queue| Arc::strong_count(queue) > 1);
            queues.entry(key).or_insert_with(|| Semaphore::new(MAX_PLANS_AT_ONCE).into()).clone()
        };
        queue.acquire_owned().await.expect("no queue is ever closed")
    }
}
