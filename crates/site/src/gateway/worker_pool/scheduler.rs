//! Assigns the gateway's tasks to its workers.
//!
//! Tasks on the same chunk are sent as one request, so that the chunk is read once. If a worker
//! disconnects or a request fails, the tasks are queued again. If a request is overdue, a second
//! worker gets a copy (speculative execution), and the first response is used.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use cofit_core::Digest;
use cofit_regression::Task;
use cofit_transport::Sender;
use tokio::sync::{broadcast, mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::SharedModel;
use super::manifest::{SiteManifest, WorkerInventory};
use super::partial_sum_cache::PartialSumCache;
use super::queue::{TaskGroup, TaskId, TaskQueue};
use crate::StoreImporter;
use crate::blocking::run_blocking;
use crate::worker::messages::{
    self, ChunkQuery, DesignId, PinnedChunk, RequestId, TaskOutput, ToWorker, WorkerHello,
    WorkerResponse,
};
use crate::worker_link::WorkerId;

/// How often the scheduler checks for overdue requests.
const OVERDUE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A request is overdue after this time, plus three times the fastest worker's mean latency.
const GRACE_PERIOD: Duration = Duration::from_secs(2);
/// The number of tasks that one grace period covers, since a request for many scans takes longer.
const TASKS_PER_GRACE_PERIOD: usize = 4;
/// How long the tasks of a failed request wait before they are sent again.
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How often every worker that has a chunk must fail on it, with repairs in between, before the jobs
/// that need it are declined.
const MAX_CHUNK_FAILURES: u32 = 4;

/// An input to the scheduler.
pub(super) enum PoolEvent {
    /// A job has submitted tasks.
    Tasks(Vec<PendingTask>),
    /// A worker has connected, and can be reached through this sender.
    Joined(WorkerId, Sender, WorkerHello),
    /// A worker has answered a request.
    Responded(WorkerId, WorkerResponse),
    /// A worker's link has ended.
    Left(WorkerId),
}

/// A task that has been submitted and has no result yet.
pub(super) struct PendingTask {
    /// Lower values run first, so that batches in progress finish before new ones start.
    pub priority: u64,
    pub chunk: PinnedChunk,
    pub kind: TaskKind,
    /// Receives the result. Dropping the receiver cancels the task.
    pub reply: oneshot::Sender<TaskOutput>,
}

/// What a task computes.
pub(super) enum TaskKind {
    /// The answer to a query about the chunk.
    Describe(ChunkQuery),
    /// The partial sums of `task` under `model`, which are cached under `key`.
    Fit { model: Arc<SharedModel>, task: Task, key: Digest },
}

/// What the scheduler knows about one connected worker.
struct WorkerState {
    sender: Sender,
    threads: u32,
    store: WorkerInventory,
    /// The designs that the worker has been sent, and has not been told to forget.
    designs: BTreeSet<DesignId>,
    requests: BTreeMap<RequestId, InFlightRequest>,
    /// An exponential moving average of the time that the worker takes to answer a request for
    /// fits.
    mean_latency: Option<Duration>,
    /// How often in a row the worker has failed on each chunk.
    failures: BTreeMap<PinnedChunk, u32>,
}

impl WorkerState {
    /// Returns whether the worker may be sent another query, or another request for fits.
    ///
    /// Queries have slots of their own, because they are quick and all scans on a batch may be
    /// waiting for one. A worker with an overdue request is limited to one request a thread, of
    /// either kind.
    fn has_free_slot(&self, is_query: bool) -> bool {
        let is_stuck = self.requests.values().any(|request| request.is_overdue);
        let slots = if is_stuck { self.threads as usize } else { messages::slots(self.threads) };
        let competing =
            self.requests.values().filter(|request| is_stuck || request.group.is_query == is_query);
        let taken = |request: &InFlightRequest| if is_stuck { 1.0 } else { request.slots };
        competing.map(taken).sum::<f64>() < slots as f64
    }
}

/// A request that has been sent to a worker and not answered.
struct InFlightRequest {
    group: TaskGroup,
    /// The fraction of one of the worker's slots that the request takes.
    slots: f64,
    sent: Instant,
    /// Whether its tasks have been queued again for another worker.
    is_overdue: bool,
}

/// Owns the task queue and the state of every connected worker.
pub(super) struct Scheduler {
    workers: BTreeMap<WorkerId, WorkerState>,
    pending: BTreeMap<TaskId, PendingTask>,
    queue: TaskQueue,
    /// The models that tasks have used. When one is dropped, the workers are told to forget its
    /// design.
    models: BTreeMap<DesignId, Weak<SharedModel>>,
    /// The number of the latest task or request.
    last_id: u64,
    /// Results for unfinished batches, reused when a batch restarts in a new epoch.
    cache: Arc<Mutex<PartialSumCache>>,
    manifest: watch::Sender<Option<Arc<SiteManifest>>>,
    capacity: watch::Sender<u32>,
    /// Announces the number of a chunk each time that it fails beyond repair.
    unreadable: broadcast::Sender<u32>,
    /// Repairs damaged chunks. It is `None` if the gateway does not maintain the store.
    importer: Option<Arc<StoreImporter>>,
    /// The repair in progress, if there is one.
    repair: JoinSet<()>,
}

impl Scheduler {
    /// Creates a scheduler with no workers and no tasks.
    pub(super) fn new(importer: Option<Arc<StoreImporter>>) -> Self {
        Self {
            workers: BTreeMap::new(),
            pending: BTreeMap::new(),
            queue: TaskQueue::default(),
            models: BTreeMap::new(),
            last_id: 0,
            cache: Arc::default(),
            manifest: watch::Sender::new(None),
            capacity: watch::Sender::new(0),
            unreadable: broadcast::Sender::new(64),
            importer,
            repair: JoinSet::new(),
        }
    }

    /// Returns a handle on this scheduler. `events` must lead to the inbox that [`Self::run`] gets.
    pub(super) fn pool(&self, events: mpsc::UnboundedSender<PoolEvent>) -> super::WorkerPool {
        super::WorkerPool {
            events,
            manifest: self.manifest.subscribe(),
            capacity: self.capacity.subscribe(),
            unreadable: self.unreadable.clone(),
            cache: self.cache.clone(),
            serial: Arc::default(),
        }
    }

    /// Handles events and sends requests, until every sender of `inbox` is dropped.
    pub(super) async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<PoolEvent>) {
        let mut events = Vec::new();
        let mut next_check = Instant::now();
        loop {
            let now = Instant::now();
            if now >= next_check {
                self.requeue_overdue(now);
                next_check = now + OVERDUE_CHECK_INTERVAL;
            }
            self.dispatch(now);
            let wake =
                self.queue.next_ready_time(now).map_or(next_check, |ready| ready.min(next_check));
            tokio::select! {
                biased;
                count = inbox.recv_many(&mut events, 1024) => if count == 0 { return },
                () = sleep_until(wake) => {}
            }
            events.drain(..).for_each(|event| self.handle(event, Instant::now()));
        }
    }

    fn handle(&mut self, event: PoolEvent, now: Instant) {
        match event {
            PoolEvent::Tasks(tasks) => tasks.into_iter().for_each(|task| self.enqueue(task, now)),
            PoolEvent::Joined(worker, sender, WorkerHello { threads, inventory }) => {
                inventory.warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
                tracing::info!(
                    worker = worker.0,
                    threads,
                    chunks = inventory.chunks.len(),
                    "a worker joined"
                );
                let state = WorkerState {
                    sender,
                    threads: threads.clamp(1, 4096),
                    store: WorkerInventory::new(inventory),
                    designs: BTreeSet::new(),
                    requests: BTreeMap::new(),
                    mean_latency: None,
                    failures: BTreeMap::new(),
                };
                self.workers.insert(worker, state);
                self.refresh_manifest();
            }
            PoolEvent::Responded(worker, response) => self.handle_response(worker, response, now),
            PoolEvent::Left(worker) => {
                let Some(state) = self.workers.remove(&worker) else { return };
                state
                    .requests
                    .into_values()
                    .for_each(|request| self.queue.push(request.group, now));
                self.refresh_manifest();
            }
        }
    }

    /// Answers a task from the cache if it can, and queues it otherwise.
    fn enqueue(&mut self, task: PendingTask, now: Instant) {
        if let TaskKind::Fit { model, key, .. } = &task.kind {
            if let Some(partials) = self.cache.lock().expect("no holder panicked").get(key) {
                return drop(task.reply.send(TaskOutput::Partials(partials)));
            }
            self.models.entry(model.id).or_insert_with(|| Arc::downgrade(model));
        }
        self.last_id += 1;
        let id = TaskId(self.last_id);
        let is_query = matches!(task.kind, TaskKind::Describe(_));
        let group = TaskGroup::new(task.priority, task.chunk, is_query, id);
        self.queue.push(group, now);
        self.pending.insert(id, task);
    }

    /// Publishes the site's manifest and capacity after a worker has joined or left.
    ///
    /// The manifest is replaced only if the workers cannot read all of it and can read all of
    /// another. The capacity is zero while they can read no complete one.
    fn refresh_manifest(&mut self) {
        let inventories: Vec<_> = self.workers.values().map(|state| &state.store).collect();
        let mut is_readable =
            self.manifest.borrow().as_ref().is_some_and(|m| m.is_readable_from(&inventories));
        if !is_readable && let Some(manifest) = SiteManifest::assemble(&inventories) {
            self.manifest.send_replace(Some(Arc::new(manifest)));
            is_readable = true;
        }
        let threads = self.workers.values().map(|state| state.threads).sum();
        metrics::gauge!("cofit_workers").set(self.workers.len() as f64);
        metrics::gauge!("cofit_worker_threads").set(if is_readable { threads } else { 0 });
        self.capacity.send_replace(if is_readable { threads } else { 0 });
    }

    /// Sends one request to each worker in turn, least loaded first, until none has both a free
    /// slot and a task that it can run.
    fn dispatch(&mut self, now: Instant) {
        let mut idle: Vec<WorkerId> = self.workers.keys().copied().collect();
        idle.sort_by_key(|worker| self.workers[worker].requests.len());
        while !idle.is_empty() {
            idle.retain(|&worker| self.send_request(worker, now));
        }
    }

    /// Takes the next group that `worker` can run from the queue, and sends the tasks in it that
    /// are still wanted. Returns `false` if there is no such group, or no free slot.
    fn send_request(&mut self, worker: WorkerId, now: Instant) -> bool {
        // A chunk that this worker has failed on goes to one that has failed less, if there is one.
        let failures = self.workers[&worker].failures.iter();
        let avoided: BTreeSet<_> = failures
            .filter(|&(&chunk, &count)| count > self.fewest_failures(chunk))
            .map(|(&chunk, _)| chunk)
            .collect();
        let state = self.workers.get_mut(&worker).expect("a listed worker");
        let holds_already = |group: &TaskGroup| {
            state.requests.values().any(|request| request.group.overlaps(group))
        };
        let is_eligible = |group: &TaskGroup| {
            group.chunk.is_in(&state.store.inventory)
                && !holds_already(group)
                && !avoided.contains(&group.chunk)
        };
        let mut kinds = [true, false].into_iter().filter(|&is_query| state.has_free_slot(is_query));
        let group = kinds.find_map(|is_query| self.queue.pop(now, is_query, is_eligible));
        let Some(mut group) = group else { return false };
        group.tasks.retain(|id| self.pending.get(id).is_some_and(|task| !task.reply.is_closed()));
        if group.tasks.is_empty() {
            return true;
        }

        self.last_id += 1;
        let request_id = RequestId(self.last_id);
        let mut tasks = Vec::new();
        for id in &group.tasks {
            if let TaskKind::Fit { model, task, .. } = &self.pending[id].kind {
                if state.designs.insert(model.id) {
                    state.sender.send_frame(&model.frame);
                }
                tasks.push((model.id, task.clone()));
            }
        }
        let variants = tasks.iter().map(|(_, task)| task.variants().len()).sum();
        let slots = if group.is_query { 1.0 } else { messages::share_of_slot(variants) };
        state.sender.send::<ToWorker>(&match &self.pending[&group.tasks[0]].kind {
            TaskKind::Describe(query) => ToWorker::Describe(request_id, group.chunk, query.clone()),
            TaskKind::Fit { .. } => ToWorker::Fit(request_id, group.chunk, tasks),
        });
        state
            .requests
            .insert(request_id, InFlightRequest { group, slots, sent: now, is_overdue: false });
        true
    }

    /// Delivers a response's outputs. If the request failed, this starts a repair and queues it
    /// again.
    fn handle_response(&mut self, worker: WorkerId, response: WorkerResponse, now: Instant) {
        let Some(state) = self.workers.get_mut(&worker) else { return };
        let Some(InFlightRequest { group, sent, .. }) = state.requests.remove(&response.request)
        else {
            return;
        };
        let took = now - sent;
        if !group.is_query {
            state.mean_latency =
                Some(state.mean_latency.map_or(took, |mean| (7 * mean + took) / 8));
        }
        let outputs = response.outputs.and_then(|outputs| self.check(&group, outputs));
        self.count_outcome(worker, group.chunk, outputs.is_ok());
        match outputs {
            Ok(outputs) => group.tasks.iter().zip(outputs).for_each(|(id, o)| self.deliver(id, o)),
            Err(error) => {
                tracing::warn!(
                    worker = worker.0,
                    chunk = group.chunk.number,
                    "a request to a worker failed: {error}"
                );
                self.start_repair(group.chunk.number);
                self.queue.push(group, now + RETRY_PAUSE);
            }
        }
    }

    /// Counts a worker's failure on a chunk or forgets its earlier ones, and announces a chunk that
    /// no worker can read. A failure during a repair does not count.
    fn count_outcome(&mut self, worker: WorkerId, chunk: PinnedChunk, has_succeeded: bool) {
        while self.repair.try_join_next().is_some() {}
        let failures = &mut self.workers.get_mut(&worker).expect("a listed worker").failures;
        if has_succeeded {
            failures.remove(&chunk);
        } else if self.repair.is_empty() {
            *failures.entry(chunk).or_default() += 1;
            if self.fewest_failures(chunk) >= MAX_CHUNK_FAILURES {
                self.unreadable.send(chunk.number).ok();
            }
        }
    }

    /// Returns the fewest failures on `chunk` among the workers that have it.
    fn fewest_failures(&self, chunk: PinnedChunk) -> u32 {
        let holders = self.workers.values().filter(|state| chunk.is_in(&state.store.inventory));
        holders.map(|state| state.failures.get(&chunk).copied().unwrap_or(0)).min().unwrap_or(0)
    }

    /// Checks that there is one output for each task, of the kind and size that the task asks for.
    fn check(
        &self,
        group: &TaskGroup,
        outputs: Vec<TaskOutput>,
    ) -> Result<Vec<TaskOutput>, String> {
        let is_valid = |(id, output)| match (self.pending.get(id).map(|task| &task.kind), output) {
            (None, _)
            | (Some(TaskKind::Describe(ChunkQuery::Survey(_))), &TaskOutput::Survey(_))
            | (Some(TaskKind::Describe(ChunkQuery::Summary { .. })), &TaskOutput::Summary(_)) => {
                true
            }
            (Some(TaskKind::Describe(ChunkQuery::Dosages(_))), TaskOutput::Dosages(dosages)) => {
                dosages.iter().all(|dosage| dosage.is_nan() || (0.0..=2.0).contains(dosage))
                    && self
                        .manifest
                        .borrow()
                        .as_ref()
                        .is_some_and(|m| m.samples.len() == dosages.len())
            }
            (Some(TaskKind::Fit { model, task, .. }), TaskOutput::Partials(partials)) => {
                partials.answers(task, model.model.shape())
            }
            _ => false,
        };
        if outputs.len() == group.tasks.len() && group.tasks.iter().zip(&outputs).all(is_valid) {
            return Ok(outputs);
        }
        Err("the response does not match the request".into())
    }

    /// Completes a task. A second response to the same task finds it gone, and is ignored.
    fn deliver(&mut self, id: &TaskId, output: TaskOutput) {
        let Some(task) = self.pending.remove(id) else { return };
        if let (TaskKind::Fit { key, .. }, TaskOutput::Partials(partials)) = (&task.kind, &output) {
            self.cache.lock().expect("no holder panicked").insert(*key, partials);
        }
        drop(task.reply.send(output));
    }

    /// Starts to repair `chunk`, unless a repair is running. A chunk that is skipped fails again
    /// when its request is retried, and is repaired then.
    fn start_repair(&mut self, chunk: u32) {
        let Some(importer) = self.importer.clone().filter(|_| self.repair.is_empty()) else {
            return;
        };
        self.repair.spawn(async move {
            if let Err(error) = run_blocking(move || importer.repair(chunk)).await {
                tracing::error!(chunk, "cannot repair the store: {error}");
            }
        });
    }

    /// Queues overdue requests for a second worker, and drops cancelled tasks and unused designs.
    fn requeue_overdue(&mut self, now: Instant) {
        let lowest_latency =
            self.workers.values().filter_map(|state| state.mean_latency).min().unwrap_or_default();
        for request in self.workers.values_mut().flat_map(|state| state.requests.values_mut()) {
            let grace =
                GRACE_PERIOD * request.group.tasks.len().div_ceil(TASKS_PER_GRACE_PERIOD) as u32;
            if !request.is_overdue && now - request.sent > grace + 3 * lowest_latency {
                request.is_overdue = true;
                metrics::counter!("cofit_worker_requests_overdue_total").increment(1);
                self.queue.push(request.group.clone(), now);
            }
        }

        // A cancelled task is kept while it is in flight, so that its result still reaches the
        // cache.
        let requests = self.workers.values().flat_map(|state| state.requests.values());
        let in_flight: BTreeSet<_> = requests.flat_map(|request| &request.group.tasks).collect();
        self.pending.retain(|id, task| !task.reply.is_closed() || in_flight.contains(id));
        self.queue.retain(|id| self.pending.contains_key(id));

        metrics::gauge!("cofit_pending_tasks").set(self.pending.len() as f64);

        self.models.retain(|_, model| model.strong_count() > 0);
        for state in self.workers.values_mut() {
            for id in state.designs.extract_if(.., |id| !self.models.contains_key(id)) {
                state.sender.send::<ToWorker>(&ToWorker::Forget(id));
            }
        }
    }
}
