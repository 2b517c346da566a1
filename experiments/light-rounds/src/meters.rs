//! A site's workers and its seat at the sum, with meters on both.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::time::{Duration, Instant};

use cofit_genotypes::Store;
use cofit_kernels::{Job, Prepared, Scratch};
use cofit_regression::{Partials, Task, Work, Workers};
use cofit_study::SecureSum;
use cofit_study::sum::LocalSum;

#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub time: Duration,
    pub variants: usize,
}

pub struct Worker {
    pub store: Store,
    pub prepared: Prepared,
    pub scratch: Scratch,
    /// The most variants of several chunks that go through the people together.
    pub together: usize,
    pub costs: BTreeMap<&'static str, Cost>,
}

impl Worker {
    fn charge(&mut self, kind: &'static str, since: Instant, tasks: &[Task]) {
        let cost = self.costs.entry(kind).or_default();
        cost.time += since.elapsed();
        cost.variants += tasks.iter().map(|task| task.variants().len()).sum::<usize>();
    }

    /// Tasks of one kind. A worker would also run a chunk's series and probes in one sitting.
    fn answer(&mut self, tasks: &[Task]) -> Vec<Partials> {
        let started = Instant::now();
        let read = |task: &Task| self.store.read(task.chunk(), task.variants());
        let chunks: Vec<_> =
            tasks.iter().map(read).collect::<Result<_, _>>().expect("a sound store");
        self.charge("read", started, tasks);
        let (started, design) = (Instant::now(), &self.prepared);
        let jobs: Vec<_> =
            chunks.iter().zip(tasks).map(|(chunk, task)| Job { chunk, design, task }).collect();
        let answers = cofit_kernels::run_together(&jobs, &mut self.scratch);
        let kind = match tasks[0].work() {
            Work::Count | Work::CountMales => "count",
            Work::Survey { .. } => "survey",
            Work::Multiply(_) => "multiply",
            Work::Expand(_) => "series",
            Work::Probe(_) => "probe",
            Work::Evaluate(_) => "full",
        };
        self.charge(kind, started, tasks);
        answers.expect("the task is sound")
    }
}

impl Workers for Worker {
    async fn run(&mut self, tasks: Vec<Task>) -> Vec<Partials> {
        let (mut answers, mut left) = (Vec::new(), &tasks[..]);
        while !left.is_empty() {
            let mut variants = 0;
            let fits = |task: &&Task| {
                variants += task.variants().len();
                variants <= self.together
                    && discriminant(task.work()) == discriminant(left[0].work())
            };
            let sitting;
            (sitting, left) = left.split_at(left.iter().take_while(fits).count().max(1));
            answers.extend(self.answer(sitting));
        }
        answers
    }
}

pub struct Seat {
    pub sum: LocalSum,
    pub words: usize,
}

impl SecureSum for Seat {
    fn seats(&self) -> usize {
        self.sum.seats()
    }

    fn seat(&self) -> usize {
        self.sum.seat()
    }

    async fn words(&mut self, mine: Vec<i64>) -> Vec<i64> {
        self.words += mine.len();
        self.sum.words(mine).await
    }

    async fn reals(&mut self, mine: Vec<f64>) -> Vec<f64> {
        self.sum.reals(mine).await
    }
}
