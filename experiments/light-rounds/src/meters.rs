//! A site's workers and its seat at the sum, with meters on both.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use cofit_genotypes::Store;
use cofit_kernels::{Prepared, Scratch};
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
    pub costs: BTreeMap<&'static str, Cost>,
}

impl Worker {
    fn charge(&mut self, kind: &'static str, since: Instant, task: &Task) {
        let cost = self.costs.entry(kind).or_default();
        cost.time += since.elapsed();
        cost.variants += task.variants().len();
    }

    fn answer(&mut self, task: &Task) -> Vec<Partials> {
        let started = Instant::now();
        let chunk = self.store.read(task.chunk(), task.variants()).expect("the store is sound");
        self.charge("read", started, task);
        let started = Instant::now();
        let answers = cofit_kernels::run(&chunk, &[(&self.prepared, task)], &mut self.scratch);
        let kind = match task.work() {
            Work::Count | Work::CountMales => "count",
            Work::Survey { .. } => "survey",
            Work::Multiply(_) => "multiply",
            Work::Expand(_) => "series",
            Work::Probe(_) => "probe",
            Work::Evaluate(_) => "full",
        };
        self.charge(kind, started, task);
        answers.expect("the task is sound")
    }
}

impl Workers for Worker {
    async fn run(&mut self, tasks: Vec<Task>) -> Vec<Partials> {
        tasks.iter().flat_map(|task| self.answer(task)).collect()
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
