//! Answers tasks as a worker with one thread does, and counts the CPU time by kind of task.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CString;

use cofit_core::allocation::allocated_bytes;
use cofit_core::{CHUNK_VARIANTS, Columns};
use cofit_genotypes::{Chunk, Store};
use cofit_kernels::{ChunkTask, EarlyRead, PreparedDesign, Scratch};
use cofit_regression::{GroupWorkers, NullModel, Partials, SiteModel, Task, Work};
use rustix::thread::set_name;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// A worker fuses requests up to this many variants.
const MAX_RUN_VARIANTS: usize = 3 * CHUNK_VARIANTS as usize / 2;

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
    /// The reads after a row's second, in all jobs. Most follow a failed verdict.
    thrice: usize,
    /// The bytes of the replies of each kind.
    reply_bytes: BTreeMap<&'static str, usize>,
    /// The same for the requests.
    request_bytes: BTreeMap<&'static str, usize>,
    replies: blake3::Hasher,
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + 1e-9 * time.tv_nsec as f64
}

impl Costs {
    fn time<T>(&mut self, kind: &'static str, work: impl FnOnce() -> T) -> T {
        let (start, result) = (self.begin(kind), work());
        self.end(kind, start);
        result
    }

    /// Names the thread after the `kind` of work, so that `perf report --comm later` has only the later reads.
    /// The designs and the first job are left out.
    fn begin(&self, kind: &str) -> f64 {
        let name = CString::new(if self.start > 0.0 { kind } else { "start" });
        set_name(&name.expect("it has no zero")).expect("the name is short");
        cpu_seconds()
    }

    fn end(&mut self, kind: &'static str, start: f64) {
        *self.seconds.entry(kind).or_default() += cpu_seconds() - start;
        set_name(c"replay").expect("the name is short");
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
    /// Whether it takes each first read with its counts, as a worker with room for them does.
    reads_early: bool,
    /// The chunks that it counts in one run.
    joint_chunks: usize,
    costs: Costs,
    pub jobs: Vec<Job>,
}

impl<'a> Worker<'a> {
    pub(crate) fn new(store: &'a Store, options: &crate::Options) -> Self {
        let (reads_early, joint_chunks) = (!options.two_visits, options.joint_chunks);
        let (designs, scratch, chunks, early_reads, costs, jobs) = Default::default();
        Self {
            store,
            designs,
            scratch,
            chunks,
            early_reads,
            reads_early,
            joint_chunks,
            costs,
            jobs,
        }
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

    pub(crate) fn replay(&mut self, jobs: &[Job]) {
        for job in jobs {
            self.start_job(job.rows);
            job.visits.iter().for_each(|tasks| drop(self.visit(tasks)));
        }
    }

    pub(crate) fn costs(self) -> Costs {
        let mut thrice = 0;
        for job in &self.jobs {
            let later = job.visits.iter().flatten().filter(|(_, task)| kind(task) == "later");
            let rows =
                later.flat_map(|(scan, task)| task.variants().iter().map(move |it| (scan, it)));
            thrice += rows.clone().count() - BTreeSet::from_iter(rows).len();
        }
        let with_designs = allocated_bytes();
        drop(self.designs);
        let design_bytes = with_designs.saturating_sub(allocated_bytes());
        Costs {
            people: self.store.inventory().sample_ids.len(),
            design_bytes,
            thrice,
            ..self.costs
        }
    }

    /// Answers each kind of task by itself, in runs of a few chunks.
    fn visit(&mut self, tasks: &[(usize, Task)]) -> Vec<Partials> {
        let mut requests = BTreeMap::<_, Vec<usize>>::new();
        for (place, (_, task)) in tasks.iter().enumerate() {
            requests.entry((kind(task), task.chunk())).or_default().push(place);
            let bytes = postcard::to_stdvec(task).expect("tasks serialise");
            *self.costs.request_bytes.entry(kind(task)).or_default() += bytes.len();
            self.costs
                .time("request", || postcard::from_bytes::<Task>(&bytes).expect("it is sound"));
            *self.costs.task_rows.entry(kind(task)).or_default() += task.variants().len();
        }
        let mut runs = Vec::<(&str, usize, Vec<usize>)>::new();
        for ((kind, chunk), places) in requests {
            let all = Vec::from_iter(self.store.inventory().variants_of(chunk));
            let read = || self.store.read(chunk, &all).expect("the store is sound");
            self.chunks.entry(chunk).or_insert_with(|| self.costs.time("store", read));
            let asked = places.iter().flat_map(|&place| tasks[place].1.variants());
            let size =
                asked.fold(0u128, |all, it| all | 1 << (it % CHUNK_VARIANTS)).count_ones() as usize;
            let joint = if kind == "counts" { self.joint_chunks } else { 1 };
            let most = MAX_RUN_VARIANTS.max(joint * CHUNK_VARIANTS as usize);
            match runs.last_mut().filter(|run| run.0 == kind && run.1 + size <= most) {
                Some(run) => (run.1, run.2) = (run.1 + size, [&run.2[..], &places].concat()),
                None => runs.push((kind, size, places)),
            }
        }
        let mut replies = BTreeMap::new();
        for (kind, _, places) in runs {
            let run = Vec::from_iter(places.iter().map(|&place| &tasks[place]));
            let start = self.costs.begin(kind);
            let answers = self.compute(&run);
            self.costs.end(kind, start);
            let bytes = self.costs.time("reply", || {
                let packed = answers.into_iter().zip(&run).map(|(it, (_, task))| it.packed(task));
                postcard::to_stdvec(&Vec::from_iter(packed)).expect("replies serialise")
            });
            let answers: Vec<Partials> = postcard::from_bytes(&bytes).expect("replies are sound");
            *self.costs.reply_bytes.entry(kind).or_default() += bytes.len();
            self.costs.replies.update(&bytes);
            replies.extend(places.into_iter().zip(answers));
        }
        replies.into_values().collect()
    }

    fn compute(&mut self, run: &[&(usize, Task)]) -> Vec<Partials> {
        let Self { designs, chunks, early_reads, scratch, .. } = self;
        let early = Vec::from_iter(run.iter().map(|&&(scan, ref task)| {
            let rest = early_reads.get(&(scan, task.chunk()))?.rest_of(task)?;
            Some((early_reads.remove(&(scan, task.chunk()))?, rest))
        }));
        let tasks = Vec::from_iter(run.iter().zip(&early).map(|((scan, task), early)| {
            let (chunk, design) = (&chunks[&task.chunk()], &designs[*scan]);
            (
                ChunkTask { chunk, design, task: early.as_ref().map_or(task, |it| &it.1) },
                self.reads_early,
            )
        }));
        let results = cofit_kernels::run_reading_early(&tasks, scratch).expect("they are sound");
        let mut answers = Vec::new();
        for (((scan, task), early), (answer, read)) in run.iter().zip(early).zip(results) {
            early_reads.extend(read.map(|read| ((*scan, task.chunk()), read)));
            answers.push(match early {
                Some((early, _)) => early.complete(task, Some(&answer)).expect("it fits"),
                None => answer,
            });
        }
        answers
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
    const KINDS: [&str; 8] =
        ["store", "request", "counts", "first", "later", "newton", "other", "reply"];
    println!(
        "Microseconds a row by kind, and in all; ns a dosage; the percentage of rows read again;"
    );
    println!(
        "the number of further reads; bytes a row in replies; seconds for the designs and the first job; MB of designs."
    );
    let names = ["all", "ns", "again", "thrice", "bytes", "start", "MB"];
    let header = String::from_iter(KINDS.iter().chain(&names).map(|name| format!("{name:>8}")));
    println!("site     people{header}  replies");
    let mut bytes = [Vec::new(), Vec::new()];
    for (name, costs) in lines {
        bytes = [&costs.reply_bytes, &costs.request_bytes]
            .map(|all| all.iter().map(|(kind, all)| (kind, all / costs.rows)).collect());
        let (rows, people) = (costs.rows as f64, costs.people);
        let micros = |seconds: f64| format!("{:8.2}", 1e6 * seconds / rows);
        let kinds = KINDS.map(|kind| micros(costs.seconds.get(kind).copied().unwrap_or(0.0)));
        println!(
            "{name:8}{people:7}{}{}{:8.3}{:8.1}{:8}{:8.0}{:8.2}{:8}  {}",
            kinds.concat(),
            micros(costs.total()),
            1e9 * costs.total() / rows / people as f64,
            100.0 * costs.task_rows.get("later").copied().unwrap_or(0) as f64 / rows,
            costs.thrice,
            costs.reply_bytes.values().sum::<usize>() as f64 / rows,
            costs.start,
            costs.design_bytes / 1_000_000,
            &costs.replies.finalize().to_hex()[..8],
        );
    }
    println!("The last line's bytes by kind: {:?}, and in requests {:?}", bytes[0], bytes[1]);
}
