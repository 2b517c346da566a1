//! What the scheduler knows about one connected worker.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cofit_transport::Sender;
use tokio::time::Instant;

use super::SharedModel;
use super::manifest::WorkerInventory;
use super::queue::{Lane, TaskGroup};
use crate::worker::messages::{self, DesignId, PinnedChunk, RequestId, WorkerHello};

/// A worker's store, designs and unanswered requests.
pub(super) struct WorkerState {
    pub sender: Sender,
    pub threads: u32,
    pub store: WorkerInventory,
    /// The designs that the worker has been sent, and has not been told to forget.
    pub designs: BTreeSet<DesignId>,
    pub requests: BTreeMap<RequestId, InFlightRequest>,
    /// An exponential moving average of the time that the worker takes to answer a request for
    /// fits.
    pub mean_latency: Option<Duration>,
    /// How often in a row the worker has failed on each chunk.
    pub failures: BTreeMap<PinnedChunk, u32>,
}

/// A request that has been sent to a worker and not answered.
pub(super) struct InFlightRequest {
    pub group: TaskGroup,
    /// The fraction of one of the worker's slots that the request takes.
    pub slots: f64,
    /// The number of scans that its tasks serve, where a scan counts once for each task.
    pub scans: usize,
    pub sent: Instant,
    /// Whether its tasks have been queued again for another worker.
    pub is_overdue: bool,
}

impl WorkerState {
    pub(super) fn new(sender: Sender, hello: WorkerHello) -> Self {
        Self {
            sender,
            threads: hello.threads.clamp(1, 4096),
            store: WorkerInventory::new(hello.inventory),
            designs: BTreeSet::new(),
            requests: BTreeMap::new(),
            mean_latency: None,
            failures: BTreeMap::new(),
        }
    }

    /// Returns whether the worker may be sent another request in `lane`.
    ///
    /// A worker with an overdue request is limited to one request a thread, over all lanes.
    pub(super) fn has_free_slot(&self, lane: Lane) -> bool {
        if self.is_stuck() {
            return self.requests.len() < self.threads as usize;
        }
        self.slots_taken(lane) < messages::slots(self.threads) as f64
    }

    pub(super) fn is_stuck(&self) -> bool {
        self.requests.values().any(|request| request.is_overdue)
    }

    pub(super) fn slots_taken(&self, lane: Lane) -> f64 {
        let in_lane = self.requests.values().filter(|request| request.group.lane == lane);
        in_lane.map(|request| request.slots).sum()
    }

    /// Sends a model's design, unless the worker has it.
    pub(super) fn provide(&mut self, model: &SharedModel) {
        if self.designs.insert(model.id) {
            metrics::counter!("cofit_designs_sent_total").increment(1);
            self.sender.send_frame(&model.frame);
        }
    }
}
