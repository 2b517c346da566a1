//! Assigns the gateway's tasks to its workers.
//!
//! Tasks on the same chunk are sent as one request, so that the chunk is read once, as far as the
//! worker has memory for the request and its reply. If a worker disconnects or a request fails, the
//! tasks are queued again. If a request is overdue, a second worker gets a copy (speculative
//! execution), and the first response is used. A worker that runs out of work borrows a chunk from a busy one.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use cofit_core::Digest;
use cofit_protocol::room::Room;
use cofit_protocol::site::MissingChunks;
use cofit_regression::Work;
use cofit_transport::Sender;
use tokio::sync::{broadcast, mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::loans::{ChunkWork, Loans};
use super::manifest::{ManifestTest, SiteManifest};
use super::model_registry::ModelRegistry;
use super::partial_sum_cache::PartialSumCache;
use super::queue::{Lane, TaskGroup, TaskId, TaskQueue};
use super::stand_ins::StandIns;
use super::task::{PendingTask, TaskKind, next_request};
use super::worker_state::{InFlightRequest, WorkerState, compare_speeds, share_stores};
use super::{SharedModel, WORKERS_DISAGREE};
use cofit_importer::worker_link::WorkerId;
use cofit_importer::{StoreIdentity, StoreImporter};
use cofit_transport::blocking::run_blocking;
use cofit_worker::memory_needs::WorkerMemory;
use cofit_worker::messages::{
    self, PinnedChunk, RequestId, TaskOutput, ToWorker, Urgency, WorkerHello, WorkerResponse,
};

/// How often the scheduler checks for overdue requests.
const OVERDUE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A request is overdue after this time, plus three times the fastest worker's mean latency.
const GRACE_PERIOD: Duration = Duration::from_secs(2);
/// The number of scans that one grace period covers, since a request for many takes longer.
const SCANS_PER_GRACE_PERIOD: usize = 4;
/// How often the scheduler looks for chunks to lend, which takes a look at the whole queue for each idle worker.
const LOAN_INTERVAL: Duration = Duration::from_millis(20);
/// For this long, a chunk's first reads go only to the worker that has counted it. The rounds in between take
/// seconds, unless a site is away.
const MAX_TIME_SINCE_COUNT: Duration = Duration::from_secs(15 * 60);
/// How long the tasks of a failed request wait before they are sent again.
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How long a request waits while its worker's link is full of designs.
const DESIGN_PAUSE: Duration = Duration::from_millis(50);
/// How often every worker that has a chunk must fail on it, with repairs in between, before the jobs
/// that need it are declined.
const MAX_CHUNK_FAILURES: u32 = 4;

/// Receives what one worker finds wrong with its store, if anything.
type StoreVerdict = oneshot::Receiver<Result<(), String>>;

/// An input to the scheduler.
pub(super) enum PoolEvent {
    /// A job has submitted tasks.
    Tasks(Vec<PendingTask>),
    /// Tasks will soon need this model at every worker.
    SendAhead(Weak<SharedModel>),
    /// A worker has connected, and can be reached through this sender.
    Joined(WorkerId, Sender, Box<WorkerHello>),
    /// A worker has answered a request.
    Responded(WorkerId, WorkerResponse),
    /// A worker's link has ended.
    Left(WorkerId),
    /// The site has read who has withdrawn, and this is a digest of them.
    Withdrawals(Digest),
    /// A job wants the genotypes that pass this test, if the workers can read all of them.
    Prefer(ManifestTest, oneshot::Sender<Option<Arc<SiteManifest>>>),
    /// A freeze wants every worker to compare its store with its inputs, and gets a receiver of each answer.
    /// It also learns whether any worker stands in for an absent one.
    CheckStores(oneshot::Sender<(Vec<StoreVerdict>, bool)>),
}

/// Owns the task queue and the state of every connected worker.
pub(super) struct Scheduler {
    workers: BTreeMap<WorkerId, WorkerState>,
    pending: BTreeMap<TaskId, PendingTask>,
    queue: TaskQueue,
    loans: Loans,
    stand_ins: StandIns,
    /// The site's models. When one is dropped, the workers are told to forget its design.
    models: Arc<Mutex<ModelRegistry>>,
    /// The number of the latest task or request.
    last_id: u64,
    /// Results for unfinished batches, reused when a batch restarts in a new epoch.
    cache: Arc<Mutex<PartialSumCache>>,
    manifest: watch::Sender<Option<Arc<SiteManifest>>>,
    capacity: watch::Sender<u32>,
    workers_room: watch::Sender<Option<Room>>,
    workers_memory: watch::Sender<Vec<WorkerMemory>>,
    /// Whether two connected workers hold different versions of the genotypes.
    has_disagreement: watch::Sender<bool>,
    slow_workers: watch::Sender<Vec<String>>,
    /// When a worker last answered.
    last_answer: Instant,
    silence: watch::Sender<bool>,
    /// Announces the number of a chunk each time that it fails beyond repair.
    unreadable: broadcast::Sender<u32>,
    missing: watch::Sender<MissingChunks>,
    awaited: watch::Sender<Vec<u32>>,
    /// Repairs damaged chunks. It is `None` if the gateway does not maintain the store.
    importer: Option<Arc<StoreImporter>>,
    /// The repair in progress, if there is one.
    repair: JoinSet<()>,
    /// The last digest of who has withdrawn.
    withdrawals: Option<Digest>,
}

impl Scheduler {
    /// Creates a scheduler with no workers and no tasks. It keeps its shards' manifest at
    /// `manifest_path`.
    pub(super) fn new(
        importer: Option<Arc<StoreImporter>>,
        manifest_path: PathBuf,
        peer_memory_bytes: usize,
    ) -> Self {
        Self {
            workers: BTreeMap::new(),
            pending: BTreeMap::new(),
            queue: TaskQueue::default(),
            loans: Loans::default(),
            stand_ins: StandIns::new(manifest_path),
            slow_workers: watch::Sender::default(),
            last_answer: Instant::now(),
            silence: watch::Sender::new(false),
            models: Arc::default(),
            last_id: 0,
            cache: Arc::new(PartialSumCache::new(peer_memory_bytes).into()),
            manifest: watch::Sender::new(None),
            capacity: watch::Sender::new(0),
            workers_room: watch::Sender::default(),
            workers_memory: watch::Sender::default(),
            has_disagreement: watch::Sender::new(false),
            unreadable: broadcast::Sender::new(64),
            missing: watch::Sender::default(),
            awaited: watch::Sender::default(),
            importer,
            repair: JoinSet::new(),
            withdrawals: None,
        }
    }

    /// Returns a handle on this scheduler. `events` must lead to the inbox that [`Self::run`] gets.
    pub(super) fn pool(&self, events: mpsc::UnboundedSender<PoolEvent>) -> super::WorkerPool {
        super::WorkerPool {
            events,
            manifest: self.manifest.subscribe(),
            capacity: self.capacity.subscribe(),
            workers_room: self.workers_room.subscribe(),
            workers_memory: self.workers_memory.subscribe(),
            has_disagreement: self.has_disagreement.subscribe(),
            slow_workers: self.slow_workers.subscribe(),
            silence: self.silence.subscribe(),
            unreadable: self.unreadable.clone(),
            missing: self.missing.subscribe(),
            awaited: self.awaited.subscribe(),
            cache: self.cache.clone(),
            models: self.models.clone(),
            serial: Arc::default(),
            joining: Arc::default(),
        }
    }

    /// Handles events and sends requests, until every sender of `inbox` is dropped.
    pub(super) async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<PoolEvent>) {
        let mut events = Vec::new();
        let (mut next_check, mut next_loans) = (Instant::now(), Instant::now());
        loop {
            let now = Instant::now();
            if now >= next_check {
                self.requeue_overdue(now);
                self.publish_silence(now);
                self.review_stand_ins(now);
                self.publish_awaited();
                self.slow_workers.send_replace(compare_speeds(&mut self.workers));
                next_check = now + OVERDUE_CHECK_INTERVAL;
            }
            self.loans.forward(&mut self.workers, now);
            self.dispatch(now);
            let mut wake = next_check;
            for worker in self.workers.values_mut() {
                if !worker.send_models_ahead() {
                    wake = wake.min(now + DESIGN_PAUSE);
                }
            }
            if now >= next_loans {
                self.lend_to_idle_workers(now);
                next_loans = now + LOAN_INTERVAL;
            } else if self.workers.len() > 1 {
                wake = wake.min(next_loans);
            }
            let wake = self.queue.next_ready_time(now).map_or(wake, |ready| ready.min(wake));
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
            PoolEvent::SendAhead(model) => {
                self.workers.values_mut().for_each(|it| it.models_ahead.push_back(model.clone()));
            }
            PoolEvent::Joined(worker, sender, hello) => {
                let WorkerHello { name, threads, store: StoreIdentity { inventory, .. }, .. } =
                    &*hello;
                inventory.warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
                tracing::info!(
                    worker = worker.0,
                    name,
                    threads,
                    chunks = inventory.chunks.len(),
                    "a worker joined"
                );
                self.withdrawals.inspect(|&digest| sender.send(&ToWorker::Withdrawals(digest)));
                self.workers.insert(worker, WorkerState::new(sender, *hello, now));
                share_stores(&mut self.workers);
                self.refresh_manifest(now);
            }
            PoolEvent::Responded(worker, response) => {
                self.last_answer = now;
                self.publish_silence(now);
                self.handle_response(worker, response, now);
            }
            PoolEvent::Left(worker) => {
                let Some(state) = self.workers.remove(&worker) else { return };
                state.publish_speed(f64::NAN);
                share_stores(&mut self.workers);
                for InFlightRequest { group, .. } in state.requests.into_values() {
                    for &id in &group.tasks {
                        self.pending.entry(id).and_modify(|task| task.losses.add());
                    }
                    self.queue.push(group, now);
                }
                self.refresh_manifest(now);
            }
            PoolEvent::Withdrawals(digest) => {
                self.withdrawals = Some(digest);
                self.workers.values().for_each(|it| it.sender.send(&ToWorker::Withdrawals(digest)));
            }
            PoolEvent::Prefer(is_wanted, reply) => {
                let inventories = Vec::from_iter(self.workers.values().map(|state| &state.store));
                let found = SiteManifest::versions(&inventories).find(&is_wanted).map(Arc::new);
                if found.is_some() {
                    self.manifest.send_replace(found.clone());
                }
                drop(reply.send(found));
            }
            PoolEvent::CheckStores(reply) => {
                self.last_id += 1;
                let request = RequestId(self.last_id);
                let answers = self.workers.values_mut().map(|it| it.check_store(request)).collect();
                let has_stand_ins = self.workers.values().any(WorkerState::is_stand_in);
                drop(reply.send((answers, has_stand_ins)));
            }
        }
    }

    /// Answers a task from the cache if it can, and queues it otherwise.
    fn enqueue(&mut self, task: PendingTask, now: Instant) {
        if let TaskKind::Fit { key, .. } = &task.kind
            && let Some(output) = self.cache.lock().expect("no holder panicked").get(key)
        {
            return drop(task.reply.send(output));
        }
        self.last_id += 1;
        let id = TaskId(self.last_id);
        let group = TaskGroup::new(task.priority, task.chunk, task.kind.lane(), id);
        self.queue.push(group, now);
        self.pending.insert(id, task);
    }

    /// Publishes the site's manifest and capacity after a worker has joined or left.
    ///
    /// The manifest is always that of the workers' stores, if those cover every chunk. Among several
    /// versions it stays the same, unless a job prefers another. The capacity is zero while the workers
    /// cannot read all of it.
    fn refresh_manifest(&mut self, now: Instant) {
        let inventories: Vec<_> = self.workers.values().map(|state| &state.store).collect();
        let differs =
            |at: usize| inventories[..at].iter().any(|other| !inventories[at].agrees_with(other));
        let has_disagreement = (0..inventories.len()).any(differs);
        if !self.has_disagreement.send_replace(has_disagreement) && has_disagreement {
            tracing::warn!("{WORKERS_DISAGREE}");
        }
        let known = self.manifest.borrow().clone();
        let same_version = known.as_ref().filter(|_| has_disagreement).and_then(|known| {
            let identity = known.identity();
            SiteManifest::versions(&inventories).find(|it| it.identity().agrees_with(&identity))
        });
        if let Some(manifest) = same_version.or_else(|| SiteManifest::assemble(&inventories))
            && known.as_deref() != Some(&manifest)
        {
            let manifest = Arc::new(manifest);
            if inventories.iter().any(|it| it.inventory.chunks.len() < manifest.chunks().len()) {
                self.stand_ins.remember(&manifest);
            }
            self.manifest.send_replace(Some(manifest));
        }
        if !self.review_stand_ins(now) {
            self.publish_capacity();
        }
    }

    /// Has others stand in for absent workers. Returns whether their shares have changed, in which
    /// case it has published the capacity.
    fn review_stand_ins(&mut self, now: Instant) -> bool {
        let known = self.manifest.borrow().clone();
        self.last_id += 1;
        let has_changed =
            self.stand_ins.review(&mut self.workers, known, RequestId(self.last_id), now);
        if has_changed {
            self.publish_stand_ins();
        }
        has_changed
    }

    /// Publishes the capacity after the stand-ins have changed, and their manifest if it is the first.
    ///
    /// That one is remembered from before a restart. It may still lack chunks, as it did then, unless the workers'
    /// stores disagree.
    fn publish_stand_ins(&self) {
        let shared = self.stand_ins.shared.clone().filter(|_| self.manifest.borrow().is_none());
        let is_usable = |manifest: &Arc<SiteManifest>| match self.unread_chunks(manifest).len() {
            0 => true,
            unread => unread < manifest.chunks().len() && !*self.has_disagreement.borrow(),
        };
        if let Some(manifest) = shared.filter(is_usable) {
            self.manifest.send_replace(Some(manifest));
        }
        self.publish_capacity();
    }

    /// Returns the numbers of the chunks that no worker with this version of the genotypes can read.
    fn unread_chunks(&self, manifest: &SiteManifest) -> Vec<u32> {
        let identity = manifest.identity();
        let own =
            Vec::from_iter(self.workers.values().filter(|it| it.store.agrees_with(&identity)));
        let chunks = manifest.chunks().iter();
        chunks
            .filter(|&&chunk| !own.iter().any(|it| it.can_read(chunk)))
            .map(|it| it.number)
            .collect()
    }

    /// Publishes the missing chunks for which fits wait, and that no worker has borrowed.
    fn publish_awaited(&self) {
        let missing = &self.missing.borrow().chunks;
        let queued = self.queue.fits().map(|(group, _)| group.chunk).filter(|&chunk| {
            missing.binary_search(&chunk.number).is_ok()
                && !self.workers.values().any(|it| it.can_fit(chunk))
        });
        let awaited = Vec::from_iter(queued.map(|chunk| chunk.number));
        self.awaited.send_if_modified(|known| std::mem::replace(known, awaited) != *known);
    }

    /// Publishes whether an overdue task has still not been done by anybody, while no worker answers.
    fn publish_silence(&self, now: Instant) {
        let requests = self.workers.values().flat_map(|state| state.requests.values());
        let mut overdue =
            requests.filter(|it| it.overdue_since.is_some()).flat_map(|it| &it.group.tasks);
        let is_silent = now - self.last_answer > GRACE_PERIOD
            && overdue.any(|id| self.pending.contains_key(id));
        self.silence.send_if_modified(|known| std::mem::replace(known, is_silent) != is_silent);
    }

    fn publish_capacity(&self) {
        let present = self.workers.values().map(|it| it.threads).sum();
        let (mut threads, mut missing) = (0, MissingChunks::default());
        if let Some(manifest) = &*self.manifest.borrow() {
            match self.unread_chunks(manifest) {
                chunks if chunks.is_empty() => threads = present,
                chunks if chunks.len() == manifest.chunks().len() => {}
                chunks => missing = MissingChunks { chunks, threads: present },
            }
        }
        self.missing.send_if_modified(|known| std::mem::replace(known, missing) != *known);
        self.publish_awaited();
        metrics::gauge!("cofit_workers").set(self.workers.len() as f64);
        metrics::gauge!("cofit_worker_threads").set(threads);
        self.workers_memory.send_replace(self.workers.values().map(|it| it.memory).collect());
        self.workers_room.send_replace(self.workers.values().map(|it| it.room).min());
        self.capacity.send_replace(threads);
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

    /// Asks busy workers for copies of their chunks, on behalf of those that have run out of work.
    fn lend_to_idle_workers(&mut self, now: Instant) {
        let mut loans = std::mem::take(&mut self.loans);
        let work_left = |group: &TaskGroup| {
            let fits = group.tasks.iter().filter_map(|id| self.pending.get(id)?.kind.fit());
            let is_undone = self.counter_of(group).is_none() && self.reader_ahead(group).is_none();
            is_undone.then(|| ChunkWork::of(fits.map(|fit| &fit.task)))
        };
        let copies = loans.arrange(&self.workers, &self.queue, work_left, now);
        self.loans = loans;
        if !copies.is_empty() {
            copies.into_iter().for_each(|copy| self.enqueue(copy, now));
            self.dispatch(now);
        }
    }

    /// Takes the next group that `worker` can run from the queue, and sends the tasks in it that
    /// are still wanted. Returns `false` if there is no such group, or no free slot.
    fn send_request(&mut self, worker: WorkerId, now: Instant) -> bool {
        // A chunk that this worker has failed on goes to one that has failed less, if there is one.
        let failures = self.workers[&worker].failures.iter();
        let avoided: BTreeSet<_> = failures
            .filter(|&(&chunk, &count)| self.has_better_reader(chunk, count, now))
            .map(|(&chunk, _)| chunk)
            .collect();
        let state = &self.workers[&worker];
        let holds_already = |group: &TaskGroup| {
            state.requests.values().any(|request| request.group.overlaps(group))
        };
        let is_eligible = |group: &TaskGroup| {
            state.suits(group)
                && !holds_already(group)
                && !avoided.contains(&group.chunk)
                && match self.counter_of(group) {
                    Some(counter) => counter == worker,
                    None => {
                        state.borrowed.contains(group.chunk)
                            || self.reader_ahead(group).is_none_or(|it| it == worker)
                    }
                }
        };
        let mut lanes = Lane::ALL.into_iter().filter(|&lane| state.has_free_slot(lane, now));
        let place = lanes.find_map(|lane| self.queue.find(now, lane, is_eligible));
        let Some(mut group) = place.map(|place| self.queue.remove(place)) else { return false };
        group.tasks.retain(|id| self.pending.get(id).is_some_and(|task| !task.reply.is_closed()));
        if group.tasks.is_empty() {
            return true;
        }

        let state = self.workers.get_mut(&worker).expect("a listed worker");
        let (count, bytes) = next_request(group.tasks.iter().map(|id| &self.pending[id]), state);
        if let Some(rest) = group.split_off(count) {
            self.queue.push(rest, now);
        }
        let fits = || group.tasks.iter().filter_map(|id| self.pending[id].kind.fit());
        if !fits().all(|task| state.provide(&task.design)) {
            self.queue.push(group, now + DESIGN_PAUSE);
            return false;
        }
        if group.lane == Lane::Fits(Urgency::Bulk) {
            fits().for_each(|task| state.announce(&task.design));
        }
        self.last_id += 1;
        let request_id = RequestId(self.last_id);
        let tasks = Vec::from_iter(fits().map(|task| task.map(|model| model.id)));
        let variants = tasks.iter().map(|task| task.variants().len()).sum();
        let work = tasks.first().map(|one| (std::mem::discriminant(one.task.work()), variants));
        let scans = tasks.len().max(state.scans_ahead_of(group.lane)).max(1);
        let samples = state.store.inventory.sample_ids.len();
        let first = &self.pending[&group.tasks[0]];
        let slots = match tasks.is_empty() {
            true => first.kind.share_of_slot(samples),
            false => messages::share_of_slot(variants, samples),
        };
        state.sender.send(&match &first.kind {
            TaskKind::Describe(query) => ToWorker::Describe(request_id, group.chunk, query.clone()),
            &TaskKind::Fit { urgency, .. } => {
                ToWorker::Fit(request_id, group.chunk, urgency, tasks)
            }
        });
        let request = InFlightRequest {
            group,
            slots,
            bytes,
            is_suspect: first.losses.is_suspect(),
            scans,
            work,
            sent: now,
            overdue_since: None,
        };
        state.start(request_id, request);
        true
    }

    /// Returns the work of the group's first task, if it is a long scan's fit.
    fn bulk_work(&self, group: &TaskGroup) -> Option<&Work> {
        group.tasks.iter().find_map(|id| self.pending.get(id))?.kind.bulk_work()
    }

    /// Notes that `worker` holds a chunk's first reads once it has counted it, until it has handed them over.
    fn note_counter(&mut self, worker: WorkerId, group: &TaskGroup, now: Instant) {
        let work = self.bulk_work(group);
        let has_counted = matches!(work, Some(Work::Count { .. }));
        if has_counted || matches!(work, Some(Work::Expand(_))) && !self.queue.has_fits(group) {
            self.workers.values_mut().for_each(|it| _ = it.counted.remove(&group.chunk.number));
        }
        if let Some(state) = self.workers.get_mut(&worker).filter(|_| has_counted) {
            state.counted.insert(group.chunk.number, now);
        }
    }

    /// Returns the worker that has done a group's first reads together with its counts, if there is one.
    fn counter_of(&self, group: &TaskGroup) -> Option<WorkerId> {
        self.bulk_work(group).filter(|work| matches!(work, Work::Expand(_)))?;
        self.workers.iter().find(|(_, state)| state.has_counted(group.chunk)).map(|(&id, _)| id)
    }

    /// Returns the worker that has done most of a group's work ahead, if there is one.
    fn reader_ahead(&self, group: &TaskGroup) -> Option<WorkerId> {
        self.bulk_work(group)
            .filter(|work| matches!(work, Work::Count { .. } | Work::Expand(_)))?;
        self.workers.iter().find(|(_, state)| state.has_read_ahead(group.chunk)).map(|(&id, _)| id)
    }

    /// Delivers a response's outputs. If the request failed, this starts a repair and queues it
    /// again.
    fn handle_response(&mut self, worker: WorkerId, response: WorkerResponse, now: Instant) {
        let Some(state) = self.workers.get_mut(&worker) else { return };
        if let Some(reply) = state.store_checks.remove(&response.request) {
            return drop(reply.send(response.outputs.map(drop).inspect_err(|problem| {
                tracing::warn!("the site declines a freeze: worker {} {problem}", state.name);
            })));
        }
        if let Some((_, chunks)) = state.preparing_for.take_if(|it| it.0 == response.request) {
            match response.outputs {
                Ok(_) => state.stands_in_for = chunks,
                Err(error) => {
                    tracing::warn!(worker = worker.0, "a request to a worker failed: {error}");
                    state.pause_standing_in(now);
                }
            }
            return self.publish_stand_ins();
        }
        let Some(group) = state.finish(&response, now) else { return };
        let outputs = response.outputs.and_then(|outputs| self.check(&group, outputs));
        let is_stand_in = self.workers[&worker].stands_in_for.contains(&group.chunk);
        if !is_stand_in {
            self.count_outcome(worker, group.chunk, outputs.is_ok());
        }
        if outputs.is_ok() {
            self.note_counter(worker, &group, now);
        }
        match outputs {
            Ok(outputs) => group.tasks.iter().zip(outputs).for_each(|(id, o)| self.deliver(id, o)),
            Err(error) => {
                tracing::warn!(
                    worker = worker.0,
                    chunk = group.chunk.number,
                    "a request to a worker failed: {error}"
                );
                let state = self.workers.get_mut(&worker).expect("a listed worker");
                if is_stand_in {
                    state.pause_standing_in(now);
                } else if !state.borrowed.release(&state.sender, group.chunk) {
                    self.start_repair(group.chunk.number);
                }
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

    /// Returns whether a worker that answers can read `chunk`, and has had fewer `failures` on it.
    fn has_better_reader(&self, chunk: PinnedChunk, failures: u32, now: Instant) -> bool {
        let mut readers = self.workers.values().filter(|it| it.can_read(chunk) && !it.is_hung(now));
        readers.any(|it| it.failures.get(&chunk).is_none_or(|&count| count < failures))
    }

    /// Returns the fewest failures on `chunk` among the workers that have it.
    fn fewest_failures(&self, chunk: PinnedChunk) -> u32 {
        let holders = self.workers.values().filter(|state| state.stores(chunk));
        holders.map(|state| state.failures.get(&chunk).copied().unwrap_or(0)).min().unwrap_or(0)
    }

    /// Checks that there is one output for each task, of the kind and size that the task asks for.
    fn check(
        &self,
        group: &TaskGroup,
        outputs: Vec<TaskOutput>,
    ) -> Result<Vec<TaskOutput>, String> {
        let manifest = self.manifest.borrow();
        let is_valid = |(id, output)| {
            self.pending.get(id).is_none_or(|task| task.kind.accepts(output, manifest.as_deref()))
        };
        if outputs.len() == group.tasks.len() && group.tasks.iter().zip(&outputs).all(is_valid) {
            return Ok(outputs);
        }
        Err("the response does not match the request".into())
    }

    /// Completes a task. A second response to the same task finds it gone, and is ignored.
    fn deliver(&mut self, id: &TaskId, output: TaskOutput) {
        let Some(task) = self.pending.remove(id) else { return };
        if let TaskKind::Fit { key, .. } = &task.kind {
            self.cache.lock().expect("no holder panicked").insert(*key, &output);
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
            let grace = GRACE_PERIOD * request.scans.div_ceil(SCANS_PER_GRACE_PERIOD) as u32;
            if request.overdue_since.is_none() && now - request.sent > grace + 3 * lowest_latency {
                request.overdue_since = Some(now);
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

        let in_use = self.models.lock().expect("no holder panicked").parts_in_use(now);
        for state in self.workers.values_mut() {
            state.counted.retain(|_, &mut counted| now - counted < MAX_TIME_SINCE_COUNT);
            state.borrowed.release_unused(&state.sender, now);
            for id in state.parts.extract_if(.., |id| !in_use.contains(id)) {
                state.expected.remove(&id);
                state.sender.send(&ToWorker::Forget(id));
            }
        }
    }
}
