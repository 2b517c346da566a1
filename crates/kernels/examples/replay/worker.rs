//! Answers tasks as a worker with one thread does, and counts the CPU time by kind of task.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{CHUNK_VARIANTS, Columns};
use cofit_genotypes::{Chunk, Store};
use cofit_kernels::{ChunkTask, EarlyRead, PreparedDesign, Scratch};
use cofit_regression::{GroupWorkers, NullModel, Partials, SiteModel, Task, Work};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// A worker fuses requests up to this many variants.
const MAX_RUN_VARIANTS: usize = 3 * CHUNK_VARIANTS as usize / 2;
/// A worker that counts for up to this many scans takes their first reads too.
const MAX_SCANS_READ_EARLY: usize = 4;

/// The tasks of one job, in their visits. Each comes with the index of its scan.
#[derive(Serialize, Deserialize)]
pub(crate) struct Job {
    rows: usize,
    visits: Vec<Vec<(usize, Task)>>,
}

/// What a worker has spent.
#[derive(Default)]
pub(crate) struct Costs {
    people: usize,
    rows: usize,
    seconds: BTreeMap<&'static str, f64>,
    /// The rows of the tasks of each kind.
    task_rows: BTreeMap<&'static str, usize>,
    /// The seconds for the designs and the first job.
    start: f64,
    design_bytes: usize,
    reply_bytes: usize,
    replies: blake3::Hasher,
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + 1e-9 * time.tv_nsec as f64
}

impl Costs {
    fn time<T>(&mut self, kind: &'static str, work: impl FnOnce() -> T) -> T {
        let (start, result) = (cpu_seconds(), work());
        *self.seconds.entry(kind).or_default() += cpu_seconds() - start;
        result
    }

    fn total(&self) -> f64 {
        self.seconds.values().sum()
    }
}

fn kind(task: &Task) -> &'static str {
    match task.work() {
        Work::Count { .. } => "counts",
        Work::Expand(_) => "first",
        Work::ExpandAt(_) => "later",
        Work::Evaluate(_) => "newton",
        _ => "other",
    }
}

/// One site's worker.
pub(crate) struct Worker<'a> {
    store: &'a Store,
    designs: Vec<PreparedDesign>,
    scratch: Scratch,
    chunks: BTreeMap<u32, Chunk>,
    early_reads: BTreeMap<(usize, u32), EarlyRead>,
    costs: Costs,
    pub jobs: Vec<Job>,
}

impl<'a> Worker<'a> {
    pub(crate) fn new(store: &'a Store) -> Self {
        let (designs, scratch, chunks, early_reads, costs, jobs) = Default::default();
        Self { store, designs, scratch, chunks, early_reads, costs, jobs }
    }

    /// Computes the next scan's design from the inputs that a gateway sends, and prepares it.
    pub(crate) fn prepare(&mut self, model: &SiteModel, null: &NullModel, columns: &Columns) {
        let (choices, ancestry) = (model.design_choices(), model.design().ancestry.clone());
        let prepare = || PreparedDesign::new(choices.design(null, columns, ancestry));
        self.designs.push(self.costs.time("start", prepare));
    }

    pub(crate) fn start_job(&mut self, rows: usize) {
        if self.jobs.len() == 1 {
            self.costs = Costs { start: self.costs.total(), ..Costs::default() };
        }
        self.costs.rows += rows;
        self.chunks.clear();
        self.early_reads.clear();
        self.jobs.push(Job { rows, visits: Vec::new() });
    }

    /// A profile shows the timed work under this name.
    #[inline(never)]
    pub(crate) fn replay(&mut self, jobs: &[Job]) {
        for job in jobs {
            self.start_job(job.rows);
            job.visits.iter().for_each(|tasks| drop(self.visit(tasks)));
        }
    }

    pub(crate) fn costs(self) -> Costs {
        let design_bytes = self.designs.iter().map(PreparedDesign::memory_bytes).sum();
        Costs { people: self.store.inventory().sample_ids.len(), design_bytes, ..self.costs }
    }

    /// Answers each kind of task by itself, in runs of a few chunks.
    fn visit(&mut self, tasks: &[(usize, Task)]) -> Vec<Partials> {
        let mut requests = BTreeMap::<_, Vec<usize>>::new();
        for (place, (_, task)) in tasks.iter().enumerate() {
            requests.entry((kind(task), task.chunk())).or_default().push(place);
            *self.costs.task_rows.entry(kind(task)).or_default() += task.variants().len();
        }
        let mut runs = Vec::<(&str, usize, Vec<usize>)>::new();
        for ((kind, chunk), places) in requests {
            let all = Vec::from_iter(self.store.inventory().variants_of(chunk));
            let read = || self.store.read(chunk, &all).expect("the store is sound");
            self.chunks.entry(chunk).or_insert_with(|| self.costs.time("store", read));
            let size =
                BTreeSet::from_iter(places.iter().flat_map(|&i| tasks[i].1.variants())).len();
            match runs.last_mut().filter(|run| run.0 == kind && run.1 + size <= MAX_RUN_VARIANTS) {
                Some(run) => (run.1, run.2) = (run.1 + size, [&run.2[..], &places].concat()),
                None => runs.push((kind, size, places)),
            }
        }
        let mut replies = BTreeMap::new();
        for (kind, _, places) in runs {
            let run = Vec::from_iter(places.iter().map(|&place| &tasks[place]));
            let start = cpu_seconds();
            let answers = self.compute(&run);
            *self.costs.seconds.entry(kind).or_default() += cpu_seconds() - start;
            let (answers, bytes) = self.costs.time("reply", || {
                let packed = answers.into_iter().zip(&run).map(|(it, (_, task))| it.packed(task));
                let packed = Vec::from_iter(packed);
                let bytes = postcard::to_stdvec(&packed).expect("replies serialise");
                (packed, bytes)
            });
            self.costs.reply_bytes += bytes.len();
            self.costs.replies.update(&bytes);
            replies.extend(places.into_iter().zip(answers));
        }
        replies.into_values().collect()
    }

    fn compute(&mut self, run: &[&(usize, Task)]) -> Vec<Partials> {
        let Self { designs, chunks, early_reads, scratch, .. } = self;
        let on_chunk = |scan: usize, chunk: u32, task| ChunkTask {
            chunk: &chunks[&chunk],
            design: &designs[scan],
            task,
        };
        // An early read leaves a rest of its task, and a count may have an early read beside it.
        let changes = Vec::from_iter(run.iter().map(|&&(scan, ref task)| {
            let rest = early_reads.get(&(scan, task.chunk())).and_then(|it| it.rest_of(task));
            let is_few = designs.len() <= MAX_SCANS_READ_EARLY;
            let counted = is_few.then(|| on_chunk(scan, task.chunk(), task));
            (rest, counted.and_then(|it| EarlyRead::task_beside(&it)))
        }));
        let mut tasks = Vec::new();
        for ((scan, task), (rest, beside)) in run.iter().zip(&changes) {
            let parts = [rest.as_ref().unwrap_or(task)].into_iter().chain(beside);
            tasks.extend(parts.map(|part| on_chunk(*scan, task.chunk(), part)));
        }
        let mut answers =
            cofit_kernels::run_fused(&tasks, scratch).expect("the tasks are sound").into_iter();
        let mut next = || answers.next().expect("each task has an answer");
        let finish =
            |(&&(scan, ref task), (rest, beside)): (&&(_, Task), &(Option<_>, Option<_>))| {
                let (key, mut answer) = ((scan, task.chunk()), next());
                if let Some(read) = rest.as_ref().and_then(|_| early_reads.remove(&key)) {
                    answer = read.complete(task, answer);
                }
                let read =
                    beside.as_ref().and_then(|it| EarlyRead::new(&designs[scan], it, next()));
                early_reads.extend(read.map(|read| (key, read)));
                answer
            };
        run.iter().zip(&changes).map(finish).collect()
    }
}

impl GroupWorkers for Worker<'_> {
    async fn run(&mut self, tasks: Vec<(usize, Task)>) -> Vec<Partials> {
        let replies = self.visit(&tasks);
        self.jobs.last_mut().expect("a job has started").visits.push(tasks);
        replies
    }
}

/// Prints a line for each site, or for each turn of one site.
pub(crate) fn print_table<'a>(lines: impl Iterator<Item = (&'a str, &'a Costs)>) {
    const KINDS: [&str; 7] = ["store", "counts", "first", "later", "newton", "other", "reply"];
    println!(
        "Microseconds a row by kind, and in all; ns a dosage; the percentage of rows read again;"
    );
    println!("bytes a row in replies; seconds for the designs and the first job; MB of designs.");
    let names = ["all", "ns", "again", "bytes", "start", "MB"];
    let header = String::from_iter(KINDS.iter().chain(&names).map(|name| format!("{name:>8}")));
    println!("site     people{header}  replies");
    for (name, costs) in lines {
        let (rows, people) = (costs.rows as f64, costs.people);
        let micros = |seconds: f64| format!("{:8.2}", 1e6 * seconds / rows);
        let kinds = KINDS.map(|kind| micros(costs.seconds.get(kind).copied().unwrap_or(0.0)));
        println!(
            "{name:8}{people:7}{}{}{:8.3}{:8.1}{:8.0}{:8.2}{:8}  {}",
            kinds.concat(),
            micros(costs.total()),
            1e9 * costs.total() / rows / people as f64,
            100.0 * costs.task_rows.get("later").copied().unwrap_or(0) as f64 / rows,
            costs.reply_bytes as f64 / rows,
            costs.start,
            costs.design_bytes / 1_000_000,
            &costs.replies.finalize().to_hex()[..8],
        );
    }
}
