//! The gateway's pool of workers, through which jobs read the site's genotypes.
//!
//! Jobs submit tasks through a [`WorkerPool`]. The `scheduler` answers them from the
//! `partial_sum_cache`, or puts them in the `queue` until a worker is free. The `manifest`
//! says which genotypes the workers hold between them. Where they hold shards, `loans` moves
//! chunks to the idle ones, and `stand_ins` shares out those of an absent one.

pub mod crashes;
pub mod dosage_matrix;
mod fresh_genotypes;
mod loans;
mod manifest;
mod model_registry;
mod partial_sum_cache;
mod parts;
mod queries;
mod queue;
mod scheduler;
mod speed;
mod stand_ins;
mod task;
mod worker_links;
mod worker_state;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use cofit_core::{CHUNK_VARIANTS, Digest};
use cofit_protocol::Selection;
use cofit_protocol::room::Room;
use cofit_protocol::site::MissingChunks;
use cofit_regression::{Ancestry, GroupWorkers, Partials, SiteModel, Task, Work};
use cofit_transport::{Frame, Link};
use tokio::sync::{Notify, broadcast, mpsc, oneshot, watch};

pub use manifest::SiteManifest;
use model_registry::ModelRegistry;
pub use model_registry::{ModelChoice, ModelKey};
use partial_sum_cache::PartialSumCache;
pub use parts::SharedPart;
use scheduler::{PoolEvent, Scheduler};
use task::{PendingTask, TaskKind};
use worker_state::MAX_TASK_BYTES;

use crate::row_memory::ROWS_PER_ROW_LEFT;
use cofit_importer::StoreImporter;
use cofit_worker::memory_needs::{ModelSize, WorkerMemory};
use cofit_worker::messages::{
    FitTask, ModelPart, Numbers, PartId, PinnedChunk, TaskOutput, ToWorker, Urgency,
};
use cofit_worker::model_inputs::{AncestryInputs, ModelInputs};

/// What a site says while its workers' stores are not all from the same files.
const WORKERS_DISAGREE: &str = "the site's workers hold different versions of its \
    genotypes; give every machine the same files, and restart its workers, or stop those that have old ones";

/// What a site says of a model that [a worker cannot fit](WorkerPool::holds). Any number would show its size.
pub const MODEL_EXCEEDS_WORKER: &str = "the model does not fit in a worker's memory; use fewer \
    covariates or levels, or ask the site's operator to raise the workers' `memory_mb`";

/// What a gateway reserves for a usual model, for each sample. Its covariates are shared with other models.
const MODEL_BYTES_PER_SAMPLE: usize = 32;
/// What a model keeps for each sample apart from its parts and its ancestry, at most about.
const OWN_MODEL_BYTES_PER_SAMPLE: usize = 8;
/// Models may take one part in this many of a gateway's budget. Null fits and jobs take the rest.
const BUDGET_PARTS: usize = 4;

/// A handle on all of a site's workers.
///
/// Its methods never fail: a task waits until some worker has done it, however many leave or fail
/// first. Dropping a method's future cancels its tasks, which a job does once
/// [`Self::unreadable_chunk`] returns.
#[derive(Clone)]
pub struct WorkerPool {
    events: mpsc::UnboundedSender<PoolEvent>,
    manifest: watch::Receiver<Option<Arc<SiteManifest>>>,
    capacity: watch::Receiver<u32>,
    /// The least room of any connected worker.
    workers_room: watch::Receiver<Option<Room>>,
    /// The memory of each connected worker.
    workers_memory: watch::Receiver<Vec<WorkerMemory>>,
    has_disagreement: watch::Receiver<bool>,
    silence: watch::Receiver<bool>,
    /// Describes each worker that is much slower than the others.
    slow_workers: watch::Receiver<Vec<String>>,
    unreadable: broadcast::Sender<u32>,
    missing: watch::Receiver<MissingChunks>,
    /// The missing chunks for which tasks wait.
    awaited: watch::Receiver<Vec<u32>>,
    cache: Arc<Mutex<PartialSumCache>>,
    models: Arc<Mutex<ModelRegistry>>,
    /// The source of priorities, so that earlier work has the lower value.
    serial: Arc<AtomicU64>,
    joining: Arc<JoinSignals>,
}

/// What the tasks that accept workers share with the rest of the gateway.
#[derive(Default)]
struct JoinSignals {
    /// Whether the last job that wanted a freeze's genotypes found none of them at the workers.
    lacks_frozen: AtomicBool,
    /// Whether a worker has joined that does not read the gateway's store.
    has_own_stores: AtomicBool,
    /// The workers with other samples or another list, which the scheduler never sees.
    turned_away: fresh_genotypes::TurnedAway,
    /// Is notified when a worker's link ends before the worker has described its store.
    failed: Notify,
    other_protocol: cofit_transport::OtherProtocol,
    /// Changes when the gateway has replaced the store.
    store_replaced: watch::Sender<()>,
}

/// A scan's model at this site, in a form that batch jobs and the scheduler can share.
pub struct SharedModel {
    /// The model, without the design's values, which only the workers need.
    pub model: SiteModel,
    /// The genotypes that the model's samples belong to.
    pub manifest: Arc<SiteManifest>,
    /// It stays the same across links and epochs, so it is part of each cache key.
    key: ModelKey,
    /// What decides its memory at a worker.
    pub size: ModelSize,
    /// The id of its last part.
    id: PartId,
    /// All that a worker needs to compute the design, in the order in which it must be sent.
    parts: Vec<Arc<SharedPart>>,
    /// The message that names the variants which its scan fits with it.
    expected: Frame,
    /// Makes it count once, however many coordinators run its scan's jobs.
    pub charge: cofit_transport::SharedCharge,
}

impl SharedModel {
    /// Returns roughly how much memory the model takes. A part that it shares counts in proportion.
    pub fn size_bytes(&self) -> usize {
        let share = |part: &Arc<SharedPart>| part.frame.size_bytes() / Arc::strong_count(part);
        let (ancestry, samples) = (&self.model.design().ancestry, self.manifest.samples.len());
        let decoded =
            size_of::<f64>() * samples * ancestry.columns.len() / Arc::strong_count(ancestry);
        let own = OWN_MODEL_BYTES_PER_SAMPLE * samples + self.expected.size_bytes();
        own + decoded + self.parts.iter().map(share).sum::<usize>()
    }
}

impl WorkerPool {
    /// Creates a pool of the workers whose links arrive on `links`. Returns the handle, and the
    /// future that must be running for any task to be done.
    pub fn new(
        links: mpsc::Receiver<Link>,
        importer: Option<Arc<StoreImporter>>,
        manifest_path: std::path::PathBuf,
        peer_memory_bytes: usize,
    ) -> (Self, impl Future<Output = ()>) {
        let (events, inbox) = mpsc::unbounded_channel();
        let scheduler = Scheduler::new(importer.clone(), manifest_path, peer_memory_bytes);
        let pool = scheduler.pool(events);
        let accepting = worker_links::accept(links, pool.clone(), importer);
        (pool, async move {
            tokio::join!(biased; scheduler.run(inbox), accepting);
        })
    }

    /// Returns a receiver of the workers' total number of threads, which is zero while they cannot
    /// read all of the site's genotypes.
    pub fn capacity(&self) -> watch::Receiver<u32> {
        self.capacity.clone()
    }

    /// Returns how many scans fit both in every worker, and in a gateway with `budget_bytes`. It is
    /// unknown while there is no worker or no manifest.
    pub fn room(&self, budget_bytes: usize) -> Option<Room> {
        let (workers, manifest) = ((*self.workers_room.borrow())?, self.known_manifest()?);
        // Quality control keeps a bit for each variant.
        let observer_bytes = manifest.chunks().len() * CHUNK_VARIANTS as usize / 8;
        let scan_bytes = MODEL_BYTES_PER_SAMPLE * manifest.samples.len() + observer_bytes;
        Some(workers.min(Room::of(budget_bytes / BUDGET_PARTS, scan_bytes)))
    }

    /// Returns whether every connected worker can fit a model of this `size`.
    pub fn holds(&self, size: ModelSize) -> bool {
        self.workers_memory.borrow().iter().all(|worker| worker.holds(size))
    }

    /// Waits until a worker is connected that cannot fit some of the `models`, and returns their places.
    pub async fn unfit_models(&self, models: &[Arc<SharedModel>]) -> Vec<usize> {
        let mut memory = self.workers_memory.clone();
        loop {
            memory.mark_unchanged();
            let unfit =
                Vec::from_iter((0..models.len()).filter(|&at| !self.holds(models[at].size)));
            if !unfit.is_empty() {
                return unfit;
            }
            or_pending(memory.changed().await.ok()).await;
        }
    }

    /// Returns the protocol version of the workers of another release that are trying to join, if any are.
    pub fn other_protocol(&self) -> Option<u32> {
        self.joining.other_protocol.get()
    }

    /// Returns a receiver of whether a task is overdue, while no worker answers.
    pub fn silence(&self) -> watch::Receiver<bool> {
        self.silence.clone()
    }

    /// Waits until a chunk for which `is_needed` holds has failed at every worker and resisted
    /// repair, and returns its number.
    pub async fn unreadable_chunk(&self, is_needed: impl Fn(u32) -> bool) -> u32 {
        let mut unreadable = self.unreadable.subscribe();
        loop {
            // A missed announcement is repeated with the chunk's next failure.
            if let Some(chunk) = unreadable.recv().await.ok().filter(|&chunk| is_needed(chunk)) {
                return chunk;
            }
        }
    }

    /// Returns a receiver of the chunks that no worker can read, while others can be read.
    pub fn missing_chunks(&self) -> watch::Receiver<MissingChunks> {
        self.missing.clone()
    }

    /// Waits until some task is held up by a missing chunk for which `is_needed` holds.
    pub async fn awaits_missing_chunk(&self, is_needed: impl Fn(u32) -> bool) {
        let mut awaited = self.awaited.clone();
        let found = awaited.wait_for(|chunks| chunks.iter().any(|&chunk| is_needed(chunk)));
        or_pending(found.await.map(drop).ok()).await
    }

    /// Returns the site's latest manifest. It first waits until the workers have covered every
    /// chunk once, which may have been before the gateway's restart.
    pub async fn manifest(&self) -> Arc<SiteManifest> {
        let mut manifest = self.manifest.clone();
        let known = manifest.wait_for(Option::is_some).await.ok().and_then(|c| c.clone());
        or_pending(known).await
    }

    /// Returns the manifest for which `is_frozen` holds. If that is not the latest, but the workers
    /// can read all of it, it becomes the latest.
    pub async fn frozen_manifest(
        &self,
        is_frozen: impl Fn(&SiteManifest) -> bool + Send + 'static,
    ) -> Option<Arc<SiteManifest>> {
        let mut found = Some(self.manifest().await).filter(|latest| is_frozen(latest));
        if found.is_none() {
            let (reply, answer) = oneshot::channel();
            drop(self.events.send(PoolEvent::Prefer(Box::new(is_frozen), reply)));
            found = or_pending(answer.await.ok()).await;
        }
        self.joining.lacks_frozen.store(found.is_none(), Ordering::Relaxed);
        found
    }

    /// Waits until a worker has connected and left without joining, as one does that cannot open the
    /// store. Such a worker tries again every second.
    pub async fn failed_join(&self) {
        self.joining.failed.notified().await;
    }

    /// Closes every worker's link, so that the workers open the store again.
    pub fn disconnect_workers(&self) {
        self.joining.store_replaced.send_replace(());
    }

    /// Returns whether a worker has joined that keeps a store of its own, such as a shard.
    pub fn has_own_stores(&self) -> bool {
        self.joining.has_own_stores.load(Ordering::Relaxed)
    }

    /// Returns the site's latest manifest, if there has been one.
    pub fn known_manifest(&self) -> Option<Arc<SiteManifest>> {
        self.manifest.borrow().clone()
    }

    /// Returns the part that holds a covariate with these `values`.
    pub fn share_covariate(&self, values: Vec<f64>) -> Arc<SharedPart> {
        let digest = Digest::of_numbers(&values);
        self.models()
            .parts
            .intern(digest, || SharedPart::new(digest, ModelPart::Covariate(Numbers::new(&values))))
    }

    /// Returns the site's one copy of the ancestry that [`Ancestry::new`] makes of these arguments, and the parts
    /// from which a worker makes it. The last of those names it.
    pub fn share_ancestry(
        &self,
        secret: Digest,
        members: Vec<bool>,
        columns: Vec<Vec<f64>>,
        halved: Option<Vec<bool>>,
    ) -> (Arc<Ancestry>, Vec<Arc<SharedPart>>) {
        let mut parts = Vec::from_iter(columns.iter().map(|it| self.share_covariate(it.clone())));
        let ids = Vec::from_iter(parts.iter().map(|part| part.id));
        let digest = Digest::of("cofit ancestry's inputs", &(secret, &members, &ids, &halved));
        let (inputs, mut models) =
            (AncestryInputs { secret, members, columns: ids, halved }, self.models());
        let ancestry = models.ancestries.intern(digest, || inputs.ancestry(columns));
        let make = || SharedPart::new(digest, ModelPart::Ancestry(inputs.into(), ancestry.key));
        parts.push(models.parts.intern(digest, make));
        (ancestry, parts)
    }

    /// Gives the workers a digest of who has withdrawn.
    pub fn note_withdrawals(&self, digest: Digest) {
        drop(self.events.send(PoolEvent::Withdrawals(digest)));
    }

    /// Prepares the model with this key for use by tasks. A worker is sent its `inputs`, and the
    /// `parts` that those name, with its first such task. It is told to forget them once the result
    /// has been dropped.
    pub fn register_model(
        &self,
        key: ModelKey,
        manifest: Arc<SiteManifest>,
        mut model: SiteModel,
        inputs: ModelInputs,
        mut parts: Vec<Arc<SharedPart>>,
        variants: Selection,
    ) -> Arc<SharedModel> {
        let (digest, size) = (Digest::of("cofit model inputs", &inputs), inputs.size);
        let last = SharedPart::new(digest, ModelPart::Inputs(Box::new(inputs)));
        let id = last.id;
        parts.push(last.into());
        model.drop_design_values();
        metrics::counter!("cofit_models_built_total").increment(1);
        let expected = Frame::of(&ToWorker::Expect(id, variants, manifest.hidden_variants()));
        let charge = Default::default();
        let model =
            Arc::new(SharedModel { model, manifest, key, size, id, parts, expected, charge });
        self.models().insert(&model);
        model
    }

    /// Sends `model` to the present workers before any task needs it.
    pub fn send_ahead(&self, model: &Arc<SharedModel>) {
        drop(self.events.send(PoolEvent::SendAhead(Arc::downgrade(model))));
    }

    /// Returns the model with this key, if it has been built for this link or for an earlier one.
    pub fn find_model(&self, key: ModelKey) -> Option<Arc<SharedModel>> {
        self.models().take(key)
    }

    /// Keeps up to `max_bytes` of the models of a link that is ending, for the link that replaces it.
    pub fn retain_models(&self, is_of_link: impl Fn(&Digest) -> bool, max_bytes: usize) {
        self.models().retain(is_of_link, max_bytes);
    }

    fn models(&self) -> MutexGuard<'_, ModelRegistry> {
        self.models.lock().expect("no holder panicked")
    }

    /// Starts the session of one batch job. Among those of one urgency, the earlier are served first.
    pub fn start_batch(&self, urgency: Urgency) -> BatchSession {
        BatchSession {
            pool: self.clone(),
            priority: self.next_serial(),
            urgency,
            most_rows: 0,
            cache_keys: Vec::new(),
        }
    }

    /// Sends tasks to the scheduler at once, and returns a future of their outputs in order.
    fn submit(
        &self,
        priority: u64,
        tasks: Vec<(PinnedChunk, TaskKind)>,
    ) -> impl Future<Output = Vec<TaskOutput>> + use<> {
        let (tasks, outputs) = pending_tasks(priority, tasks);
        drop(self.events.send(PoolEvent::Tasks(tasks)));
        outputs
    }

    fn next_serial(&self) -> u64 {
        self.serial.fetch_add(1, Ordering::Relaxed)
    }
}

/// Gives each task a reply channel. Returns the tasks, and a future of their outputs in order.
fn pending_tasks(
    priority: u64,
    tasks: Vec<(PinnedChunk, TaskKind)>,
) -> (Vec<PendingTask>, impl Future<Output = Vec<TaskOutput>>) {
    let pending_task = |(chunk, kind)| {
        let (reply, output) = oneshot::channel();
        (PendingTask { priority, chunk, kind, reply, losses: crashes::Losses::of_job() }, output)
    };
    let (tasks, pending): (Vec<_>, Vec<_>) = tasks.into_iter().map(pending_task).unzip();
    (tasks, async {
        let mut outputs = Vec::with_capacity(pending.len());
        // The last task usually ends last, so the job is woken about once, and not once for each.
        for output in pending.into_iter().rev() {
            outputs.push(or_pending(output.await.ok()).await);
        }
        outputs.reverse();
        outputs
    })
}

/// Returns the value, or never returns if there is none.
///
/// A value is missing only if the scheduler has stopped. That happens when the gateway shuts down,
/// which also drops the caller.
async fn or_pending<T>(value: Option<T>) -> T {
    match value {
        Some(value) => value,
        None => std::future::pending().await,
    }
}

/// One batch job's use of the pool.
pub struct BatchSession {
    pool: WorkerPool,
    priority: u64,
    urgency: Urgency,
    /// The rows of the job's largest visit to the workers so far.
    most_rows: usize,
    /// The keys under which the results of this job's tasks are cached.
    cache_keys: Vec<Digest>,
}

/// A batch session with the model of each member, which is how the regression sees the workers.
struct GroupSession<'a>(&'a mut BatchSession, &'a [Arc<SharedModel>]);

impl BatchSession {
    /// Returns the workers that run this job's tasks under the members' `models`.
    pub fn workers<'a>(&'a mut self, models: &'a [Arc<SharedModel>]) -> impl GroupWorkers + 'a {
        GroupSession(self, models)
    }

    /// Returns the urgency of the job's next visit to the workers, which has these `tasks`.
    ///
    /// Counts and first reads stay in the bulk however few they are, since a worker may have read them ahead.
    fn urgency_of(&mut self, tasks: &[(usize, Task)]) -> Urgency {
        let rows = tasks.iter().map(|(_, task)| task.variants().len()).sum();
        self.most_rows = self.most_rows.max(rows);
        let is_few = rows * ROWS_PER_ROW_LEFT <= self.most_rows
            && !tasks
                .iter()
                .any(|(_, it)| matches!(it.work(), Work::Count { .. } | Work::Expand(_)));
        if is_few && self.urgency == Urgency::Bulk { Urgency::FewRows } else { self.urgency }
    }

    /// Ends a completed batch, and drops its cached partial sums. A session that is dropped instead
    /// leaves them in the cache for the batch's next attempt.
    pub fn finish(self) {
        let mut cache = self.pool.cache.lock().expect("no holder panicked");
        self.cache_keys.iter().for_each(|key| cache.remove(key));
    }
}

impl GroupWorkers for GroupSession<'_> {
    async fn run(&mut self, tasks: Vec<(usize, Task)>) -> Vec<Partials> {
        let Self(session, models) = self;
        let urgency = session.urgency_of(&tasks);
        let mut piece_counts = Vec::with_capacity(tasks.len());
        let pieces = tasks.into_iter().flat_map(|(member, task)| {
            let pieces = task.split(models[member].model.shape(), MAX_TASK_BYTES);
            piece_counts.push(pieces.len());
            pieces.into_iter().map(move |piece| (member, piece))
        });
        let tasks = pieces.map(|(member, task)| {
            let design = models[member].clone();
            let key = Digest::of("cofit task", &(design.key, &task));
            session.cache_keys.push(key);
            let (chunk, task) = (design.manifest.chunk(task.chunk()), FitTask { design, task });
            (chunk, TaskKind::Fit { task, urgency, key })
        });
        let tasks = tasks.collect();
        let partials = |output| match output {
            TaskOutput::Partials(partials) => partials,
            _ => unreachable!("the scheduler checks every output against its task"),
        };
        let mut replies =
            session.pool.submit(session.priority, tasks).await.into_iter().map(partials);
        let join = |count| Partials::join(replies.by_ref().take(count)).expect("checked replies");
        piece_counts.into_iter().map(join).collect()
    }
}

#[cfg(test)]
mod tests;
