//! A site in virtual time, with the real scheduler and workers that only wait for as long as a task says.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cofit_core::{CHUNK_VARIANTS, Columns, Digest, Family};
use cofit_genotypes::{ChunkPiece, IMPORTER_VERSION, Inventory};
use cofit_masking::Identity;
use cofit_protocol::room::Room;
use cofit_regression::{GroupWorkers, Partials, SampleGroup, SiteModel, Task, Work, fit_null};
use cofit_transport::{Frame, Link};
use futures::StreamExt;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep};

use crate::worker_pool::ModelChoice;
use crate::worker_pool::parts::SharedPart;
use crate::worker_pool::scheduler::{PoolEvent, Scheduler};
use crate::worker_pool::{SharedModel, WorkerPool};
use cofit_importer::worker_link::WorkerId;
use cofit_worker::memory_needs::{ModelSize, WorkerMemory};
use cofit_worker::messages::{
    ChunkQuery, FitTask, ModelPart, Numbers, TaskOutput, ToWorker, Urgency, WorkerHello,
    WorkerResponse,
};

const SCANS: usize = 30;
const CHUNKS_PER_JOB: u32 = 4;
/// About that site's size. The scheduler expects a small store's tasks to be short, and queues more of them.
const PEOPLE: u32 = 200_000;

/// What a job costs, in milliseconds of a worker at its usual speed.
pub(super) struct Costs {
    /// A job's visits to each of its chunks: how many scans take part, and the time.
    visits: &'static [(usize, u32)],
    /// How many of those are a chunk's first visits, which count.
    counting_visits: u32,
    /// Whether the workers have read the first visits ahead.
    has_stock: bool,
    /// The size of a chunk. A visit has only four rows for each scan, and this is in proportion.
    chunk_bytes: u64,
    /// What a copy of a chunk takes of its lender's core, and of its borrower's.
    copy_ms: [u32; 2],
    /// The further time that a copy takes.
    copy_delay: Duration,
    /// A worker's core goes to each of its duties in turn, for this long.
    slice_ms: u32,
    /// The time that the rounds after each visit take.
    rounds: Duration,
}

impl Costs {
    /// Workers with a spare core for their network. The visits resemble the counts, two reads and three Newton steps.
    pub(super) const FREE_COPIES: Self = Self {
        visits: &[(30, 200), (30, 950), (20, 550), (2, 50), (2, 50), (2, 50)],
        counting_visits: 2,
        has_stock: false,
        chunk_bytes: 0,
        copy_ms: [0; 2],
        copy_delay: Duration::from_millis(250),
        slice_ms: 50,
        rounds: Duration::from_millis(700),
    };
    /// The slow site of `docs/scale.md`, whose workers have one core each.
    pub(super) const ONE_CORE: Self = Self {
        visits: &[(30, 800), (20, 200), (2, 10), (2, 10), (2, 10), (2, 10)],
        counting_visits: 1,
        has_stock: false,
        chunk_bytes: 300_000,
        copy_ms: [230, 180],
        copy_delay: Duration::ZERO,
        slice_ms: 10,
        rounds: Duration::from_millis(700),
    };
    /// The same after another site's outage.
    pub(super) const STOCKED: Self = Self {
        visits: &[(30, 10), (20, 200), (2, 10), (2, 10), (2, 10), (2, 10)],
        has_stock: true,
        ..Self::ONE_CORE
    };

    /// Returns the time that one worker at its usual speed needs for a job.
    pub(super) fn of_job(&self) -> Duration {
        self.visits.iter().map(|&(_, ms)| Duration::from_millis((CHUNKS_PER_JOB * ms).into())).sum()
    }
}

/// Gives the share of its usual speed at which the worker with some index runs, after some time.
pub(super) type Speeds = fn(u32, Duration) -> f64;

/// A gateway's pool of one-thread workers, each with a shard of its own.
pub(super) struct ModelSite {
    pub pool: WorkerPool,
    models: Vec<Arc<SharedModel>>,
    jobs: u32,
    costs: &'static Costs,
}

impl ModelSite {
    /// Starts a site that has the chunks for this many jobs.
    pub(super) async fn start(workers: u32, jobs: u32, speeds: Speeds) -> Self {
        Self::with_costs(&Costs::FREE_COPIES, workers, jobs, speeds).await
    }

    /// Does the same with other `costs`.
    pub(super) async fn with_costs(
        costs: &'static Costs,
        workers: u32,
        jobs: u32,
        speeds: Speeds,
    ) -> Self {
        let pool = start_pool();
        for index in 0..workers {
            let shard = shard(index, workers, jobs * CHUNKS_PER_JOB);
            tokio::spawn(serve(index, shard, (costs, speeds), pool.clone()));
        }
        let models = register_models(&pool).await;
        Self { pool, models, jobs, costs }
    }

    /// Runs all jobs, `window` at a time. Returns how long it was until each one ended, in ascending order.
    pub(super) async fn run(&self, window: usize) -> Vec<Duration> {
        let start = Instant::now();
        let jobs = futures::stream::iter(0..self.jobs).map(|job| self.run_job(job));
        jobs.buffer_unordered(window).map(|()| start.elapsed()).collect().await
    }

    /// Returns whether the gateway would tell the coordinator that its workers owe an answer.
    pub(super) fn is_silent(&self) -> bool {
        *self.pool.silence().borrow()
    }

    pub(super) async fn run_job(&self, job: u32) {
        self.visit(job * CHUNKS_PER_JOB..(job + 1) * CHUNKS_PER_JOB).await;
    }

    /// Runs a job of these `chunks`.
    pub(super) async fn visit(&self, chunks: std::ops::Range<u32>) {
        let mut session = self.pool.start_batch(Urgency::Bulk);
        for (visit, &(scans, enough)) in (0..).zip(self.costs.visits) {
            let work = match visit < self.costs.counting_visits {
                true => Work::Count { group: SampleGroup::All, enough },
                false => Work::CountParts { parts: Vec::new(), enough },
            };
            let tasks = chunks.clone().flat_map(|chunk| {
                let first = chunk * CHUNK_VARIANTS + visit;
                let task = Task::new((first..first + 4).collect(), work.clone());
                (0..scans).map(move |scan| (scan, task.clone()))
            });
            session.workers(&self.models).run(tasks.collect()).await;
            sleep(self.costs.rounds).await;
        }
        session.finish();
    }
}

/// Starts a pool without workers.
pub(super) fn start_pool() -> WorkerPool {
    start_pool_in(tempfile::tempdir().unwrap().into())
}

/// Does the same for a gateway that keeps its state in `folder`.
pub(super) fn start_pool_in(folder: Arc<tempfile::TempDir>) -> WorkerPool {
    let (events, inbox) = mpsc::unbounded_channel();
    let scheduler = Scheduler::new(None, folder.path().join("manifest"), usize::MAX);
    let pool = scheduler.pool(events);
    tokio::spawn(async move {
        let _folder = folder;
        scheduler.run(inbox).await;
    });
    pool
}

/// Adds a worker of one thread to the pool. Returns the gateway's end of its link, and then its own.
pub(super) fn join(pool: &WorkerPool, id: u64, inventory: Inventory, has_files: bool) -> [Link; 2] {
    let ends: [_; 2] = tokio::io::duplex(1 << 20).into();
    let ends = ends.map(|end| Link::over(end, Identity::generate().public()));
    let (name, room) = (id.to_string(), Room::of(1 << 30, 1));
    let store = cofit_importer::StoreIdentity::new(inventory, Default::default());
    let memory = WorkerMemory::UNLIMITED;
    let hello =
        WorkerHello { name, threads: 1, room, memory, lane_bytes: 32 << 20, store, has_files };
    drop(pool.events.send(PoolEvent::Joined(WorkerId(id), ends[0].sender.clone(), hello.into())));
    ends
}

pub(super) fn shard(index: u32, shards: u32, chunks: u32) -> Inventory {
    Inventory {
        list: Digest::default(),
        variants: chunks * CHUNK_VARIANTS,
        sample_ids: (0..PEOPLE).map(|it| it.to_string()).collect(),
        chunks: (index..chunks)
            .step_by(shards as usize)
            .map(|it| (it, Digest::of("chunk", &it)))
            .collect(),
        family_ids: Vec::new(),
        importer_version: IMPORTER_VERSION,
        warnings: Vec::new(),
        panel_models: Vec::new(),
    }
}

pub(super) async fn register_models(pool: &WorkerPool) -> Vec<Arc<SharedModel>> {
    let (analysed, outcome) = (vec![true; 4], vec![1.0, 2.0, 4.0, 8.0]);
    let columns = Columns { family: Family::Linear, analysed, outcome, ..Columns::default() };
    let null = fit_null(&columns, &mut cofit_core::sum::local_sums(1)[0]).await.unwrap();
    let manifest = pool.manifest().await;
    let register = |scan| {
        let digest = Digest::of("scan", &scan);
        let part = Arc::new(SharedPart::new(digest, ModelPart::Covariate(Numbers::new(&[]))));
        let model = Arc::new(SharedModel {
            charge: Default::default(),
            model: SiteModel::new(&null, &columns),
            manifest: manifest.clone(),
            key: (digest, ModelChoice { segment: None, has_own_planes: false }),
            size: ModelSize::of(&columns, 0, cofit_core::Coding::Additive),
            id: part.id,
            expected: Frame::of(&ToWorker::Withdrawals(digest)),
            parts: vec![part],
        });
        pool.models().insert(&model);
        model
    };
    (0..SCANS).map(register).collect()
}

/// Joins the pool, and answers its requests.
async fn serve(
    index: u32,
    inventory: Inventory,
    (costs, speeds): (&'static Costs, Speeds),
    pool: WorkerPool,
) {
    let [_near, mut far] = join(&pool, index.into(), inventory, false);
    let [thread, core] = [1, 1].map(Semaphore::new);
    let worker =
        Arc::new(ModelWorker { index, costs, speeds, start: Instant::now(), thread, core });
    let mut arriving = BTreeSet::new();
    while let Ok(message) = far.receiver.recv().await {
        let (request, tasks) = match message {
            ToWorker::Fit(request, _, _, tasks) => (request, Ok(tasks)),
            ToWorker::Describe(request, _, ChunkQuery::Copy(piece)) => (request, Err(piece.start)),
            ToWorker::Lend(chunk, _) if arriving.insert(chunk) => {
                worker.spend(costs.copy_ms[1]).await;
                continue;
            }
            ToWorker::Release(chunk) => {
                arriving.remove(&chunk);
                continue;
            }
            _ => continue,
        };
        let (worker, events) = (worker.clone(), pool.events.clone());
        tokio::spawn(async move {
            let outputs = Ok(match tasks {
                Ok(tasks) => worker.compute(&tasks).await,
                Err(first_variant) => worker.copy(first_variant).await,
            });
            let read_ahead = costs.has_stock.then_some(0..u32::MAX);
            let response = WorkerResponse { request, outputs, read_ahead, shows_speed: true };
            drop(events.send(PoolEvent::Responded(WorkerId(index.into()), response)));
        });
    }
}

/// A worker with one thread for its tasks, and one core for all that it does.
struct ModelWorker {
    index: u32,
    costs: &'static Costs,
    speeds: Speeds,
    start: Instant,
    thread: Semaphore,
    core: Semaphore,
}

impl ModelWorker {
    /// Takes as many milliseconds at the usual speed as the tasks' `enough` says, and returns empty counts.
    async fn compute(&self, tasks: &[FitTask]) -> Vec<TaskOutput> {
        let (ms, counts) = match *tasks[0].task.work() {
            Work::Count { enough, .. } => (enough, tasks[0].variants().len()),
            Work::CountParts { enough, .. } => (enough, 0),
            _ => unreachable!("the jobs only count"),
        };
        let _permit = self.thread.acquire().await;
        self.spend(ms).await;
        let output = |_| TaskOutput::Partials(Partials::Counts(vec![Default::default(); counts]));
        tasks.iter().map(output).collect()
    }

    /// Returns a piece of a chunk. The first takes the whole chunk's time.
    async fn copy(&self, first_variant: u32) -> Vec<TaskOutput> {
        if first_variant.is_multiple_of(CHUNK_VARIANTS) {
            self.spend(self.costs.copy_ms[0]).await;
            sleep(self.costs.copy_delay).await;
        }
        vec![TaskOutput::Copy(ChunkPiece::empty(self.costs.chunk_bytes))]
    }

    /// Uses the core for this many milliseconds at the usual speed.
    async fn spend(&self, ms: u32) {
        let (mut left_ms, slice_ms) = (f64::from(ms), self.costs.slice_ms);
        while left_ms > 0.0 {
            let _permit = self.core.acquire().await;
            left_ms -= f64::from(slice_ms) * (self.speeds)(self.index, self.start.elapsed());
            sleep(Duration::from_millis(slice_ms.into())).await;
        }
    }
}
