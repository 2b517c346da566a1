//! The slow site of a week in virtual time. Its workers have one core, read ahead while they have no request, and
//! keep a chunk's first read from its count.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cofit_core::{CHUNK_VARIANTS, Digest};
use cofit_genotypes::ChunkPiece;
use cofit_regression::{Expansions, GroupWorkers, Partials, SampleGroup, Task, Work};
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep};

use super::model_site::{Speeds, join, register_models, shard, start_pool};
use crate::worker_pool::scheduler::PoolEvent;
use crate::worker_pool::{SharedModel, WorkerPool};
use cofit_importer::worker_link::WorkerId;
use cofit_worker::messages::{ChunkQuery, FitTask, TaskOutput, ToWorker, Urgency, WorkerResponse};

const WORKERS: u32 = 9;
const JOBS: u32 = 250;
const WINDOW: usize = 20;
const CHUNKS_PER_JOB: u32 = 4;
const ROUND: Duration = Duration::from_millis(300);
/// A core goes to each of its duties in turn, for this long.
const SLICE_MS: f64 = 40.0;
/// What a copy costs its lender. Its borrower pays the same.
const COPY_NS_PER_BYTE: f64 = 3.0;

/// What a chunk costs on average, in milliseconds of a worker that runs for a third of the time.
struct Week {
    scans: u32,
    chunk_bytes: u64,
    first_read_ms: f64,
    /// The rows and the time of each later visit.
    later_visits: &'static [(u32, f64)],
}

impl Week {
    /// The cohort `diverse` with hard traits.
    const DIVERSE: Self = Self {
        scans: 30,
        chunk_bytes: 50_000_000,
        first_read_ms: 1700.0,
        later_visits: &[(1075, 1900.0), (150, 500.0), (50, 250.0), (20, 100.0), (4, 20.0)],
    };
    /// One scan of that cohort.
    const LONE_SCAN: Self =
        Self { scans: 1, first_read_ms: 120.0, later_visits: &[(36, 60.0)], ..Self::DIVERSE };

    fn chunk_ms(&self) -> f64 {
        self.first_read_ms + self.later_visits.iter().map(|visit| visit.1).sum::<f64>()
    }

    /// Runs all jobs.
    async fn run(&'static self, speeds: Speeds) -> Outcome {
        let (pool, copied, start) = (start_pool(), Arc::default(), Instant::now());
        for index in 0..WORKERS {
            let ([thread, core], (state, idle)) = ([1, 1].map(Semaphore::new), Default::default());
            let copied = Arc::clone(&copied);
            let worker =
                Worker { index, week: self, speeds, start, copied, thread, core, state, idle };
            tokio::spawn(Arc::new(worker).serve(pool.clone()));
        }
        let models = register_models(&pool).await;
        let jobs = futures::stream::iter(0..JOBS).map(|job| self.run_job(job, &pool, &models));
        jobs.buffer_unordered(WINDOW).count().await;
        let seconds = (0..start.elapsed().as_secs()).map(Duration::from_secs);
        let capacity: f64 =
            seconds.flat_map(|time| (0..WORKERS).map(move |it| speeds(it, time))).sum();
        let (chunks, copied) = (f64::from(JOBS * CHUNKS_PER_JOB), *copied.lock());
        Outcome { efficiency: chunks * self.chunk_ms() / 1e3 / capacity, lent: copied / chunks }
    }

    async fn run_job(&self, job: u32, pool: &WorkerPool, models: &[Arc<SharedModel>]) {
        let mut session = pool.start_batch(Urgency::Bulk);
        let first = [Work::Count { group: SampleGroup::All, enough: 0 }, Work::Expand(Vec::new())];
        let later = (0..).zip(self.later_visits).map(|(visit, &(rows, _))| {
            (rows, Work::CountParts { parts: Vec::new(), enough: visit })
        });
        for (rows, work) in
            first.map(|it| (self.scans * CHUNK_VARIANTS, it)).into_iter().chain(later)
        {
            let scans = rows.div_ceil(CHUNK_VARIANTS);
            let tasks = (job * CHUNKS_PER_JOB..(job + 1) * CHUNKS_PER_JOB).flat_map(|chunk| {
                let variants = (chunk * CHUNK_VARIANTS..).take(rows.div_ceil(scans) as usize);
                let task = Task::new(variants.collect(), work.clone());
                (0..scans as usize).map(move |scan| (scan, task.clone()))
            });
            session.workers(models).run(tasks.collect()).await;
            sleep(ROUND).await;
        }
        session.finish();
    }
}

#[derive(Debug)]
struct Outcome {
    /// The share of the workers' capacity that became rows.
    efficiency: f64,
    /// The share of the chunks that were lent.
    lent: f64,
}

/// Returns a factor from 0.5 to 1.5 that depends only on the chunk and the visit.
fn spread(chunk: u32, visit: Option<u32>) -> f64 {
    0.5 + f64::from(Digest::of("cost", &(chunk, visit)).0[0]) / 255.0
}

struct Worker {
    index: u32,
    week: &'static Week,
    speeds: Speeds,
    start: Instant,
    /// How many chunks all workers have copied.
    copied: Arc<Mutex<f64>>,
    thread: Semaphore,
    core: Semaphore,
    state: Mutex<State>,
    idle: Notify,
}

#[derive(Default)]
struct State {
    requests: usize,
    /// The chunks whose first read it has.
    first_reads: BTreeSet<u32>,
    /// The chunks that it has read ahead or has begun to, until they are asked for.
    stock: BTreeSet<u32>,
    /// The last chunk that it has counted or begun to read ahead.
    position: Option<u32>,
    /// The chunk that it is reading ahead, and the time that this still needs.
    reading: Option<(u32, f64)>,
}

impl Worker {
    async fn serve(self: Arc<Self>, pool: WorkerPool) {
        let inventory = shard(self.index, WORKERS, JOBS * CHUNKS_PER_JOB);
        let [_near, mut far] = join(&pool, self.index.into(), inventory, false);
        tokio::spawn(self.clone().read_ahead());
        let mut borrowed = BTreeSet::new();
        while let Ok(message) = far.receiver.recv().await {
            let (request, chunk, tasks) = match message {
                ToWorker::Fit(request, chunk, _, tasks) => (request, chunk.number, Ok(tasks)),
                ToWorker::Describe(request, chunk, ChunkQuery::Copy(variants)) => {
                    (request, chunk.number, Err(variants))
                }
                ToWorker::Lend(chunk, _) if borrowed.insert(chunk) => {
                    self.spend(self.copy_ms()).await;
                    continue;
                }
                _ => continue,
            };
            let (this, events) = (self.clone(), pool.events.clone());
            self.state.lock().requests += 1;
            tokio::spawn(async move {
                let stock = this.state.lock().stock.clone();
                let outputs = Ok(match tasks {
                    Ok(tasks) => this.fit(chunk, &tasks).await,
                    Err(variants) => this.copy(chunk, variants).await,
                });
                this.state.lock().requests -= 1;
                this.idle.notify_one();
                let read_ahead =
                    stock.first().zip(stock.last()).map(|(&first, last)| first..last + 1);
                let shows_speed = !stock.contains(&chunk);
                let response = WorkerResponse { request, outputs, read_ahead, shows_speed };
                drop(events.send(PoolEvent::Responded(WorkerId(this.index.into()), response)));
            });
        }
    }

    async fn read_ahead(self: Arc<Self>) {
        loop {
            match self.begin_slice_ahead() {
                Some(()) => self.spend(SLICE_MS).await,
                None => self.idle.notified().await,
            }
        }
    }

    /// Counts one slice towards the chunk that it reads ahead, if it has no request and there is such a chunk.
    fn begin_slice_ahead(&self) -> Option<()> {
        let state = &mut *self.state.lock();
        let position = state.position.filter(|_| state.requests == 0)?;
        let (chunk, left_ms) = state.reading.take().or_else(|| {
            let next =
                (position + 1..JOBS * CHUNKS_PER_JOB).find(|it| it % WORKERS == self.index)?;
            state.stock.insert(next);
            state.position = Some(next);
            Some((next, self.first_read_ms(next)))
        })?;
        match left_ms > 1.5 * SLICE_MS {
            true => state.reading = Some((chunk, left_ms - SLICE_MS)),
            false => drop(state.first_reads.insert(chunk)),
        }
        Some(())
    }

    fn first_read_ms(&self, chunk: u32) -> f64 {
        self.week.first_read_ms * (1.0 + spread(chunk, None)) / 2.0
    }

    /// Returns the time that is left of a chunk's first read, which the worker then has.
    fn take_first_read(&self, chunk: u32, is_handed_over: bool) -> f64 {
        let state = &mut *self.state.lock();
        state.position = state.position.max(Some(chunk));
        state.stock.retain(|&other| other != chunk || !is_handed_over);
        match (state.reading.take_if(|it| it.0 == chunk), state.first_reads.insert(chunk)) {
            (Some((_, left_ms)), _) => left_ms,
            (None, true) => self.first_read_ms(chunk),
            (None, false) => 0.0,
        }
    }

    async fn fit(&self, chunk: u32, tasks: &[FitTask]) -> Vec<TaskOutput> {
        let rows = tasks[0].variants().len();
        let (ms, output) = match *tasks[0].task.work() {
            Work::Count { .. } => (
                self.take_first_read(chunk, false),
                Partials::Counts(vec![Default::default(); rows]),
            ),
            Work::CountParts { enough: visit, .. } => {
                let ms = self.week.later_visits[visit as usize].1 * spread(chunk, Some(visit));
                (ms, Partials::Counts(Vec::new()))
            }
            _ => (
                self.take_first_read(chunk, true),
                Partials::Expansions(Expansions::zeros(rows, 1)),
            ),
        };
        if ms > 0.0 {
            let _permit = self.thread.acquire().await;
            self.spend(ms).await;
        }
        tasks.iter().map(|_| TaskOutput::Partials(output.clone())).collect()
    }

    fn copy_ms(&self) -> f64 {
        self.week.chunk_bytes as f64 * COPY_NS_PER_BYTE / 1e6
    }

    async fn copy(&self, chunk: u32, variants: Range<u32>) -> Vec<TaskOutput> {
        let count = variants.end.min((chunk + 1) * CHUNK_VARIANTS) - variants.start;
        let share = f64::from(count) / f64::from(CHUNK_VARIANTS);
        *self.copied.lock() += share;
        self.spend(share * self.copy_ms()).await;
        vec![TaskOutput::Copy(ChunkPiece::empty(self.week.chunk_bytes))]
    }

    /// Uses the core for this many milliseconds at the usual speed.
    async fn spend(&self, mut ms: f64) {
        while ms > 0.0 {
            let _permit = self.core.acquire().await;
            let speed = (self.speeds)(self.index, self.start.elapsed());
            let slice_ms = SLICE_MS.min(ms / speed);
            ms -= SLICE_MS * speed;
            sleep(Duration::from_millis(slice_ms.round() as u64)).await;
        }
    }
}

/// Two of the nine workers would have to lend 5% of all chunks, if copies were free.
#[tokio::test(start_paused = true)]
async fn slower_workers_lend_about_what_they_are_behind_by() {
    let outcome = Week::DIVERSE.run(|worker, _| if worker % 5 == 0 { 0.7 } else { 1.0 }).await;
    assert!(outcome.lent < 0.1 && outcome.efficiency > 0.95, "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn a_chunk_is_not_lent_for_less_work_than_its_copy() {
    let outcome = Week::LONE_SCAN.run(|worker, _| if worker == 0 { 0.5 } else { 1.0 }).await;
    assert!(outcome.lent < 0.01, "{outcome:?}");
}
