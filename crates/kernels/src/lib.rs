//! A site's plain partial sums over its genotypes: all the work that grows with people × variants.

mod reference;

use cofit_genotypes::{Chunk, Dosages, StoreError};
use cofit_regression::{Design, Partials, Task, Work};

/// A scan's design, ready to be shared by a worker's threads.
pub struct Prepared {
    design: Design,
    whole: bool,
}

impl Prepared {
    pub fn new(design: Design) -> Self {
        Self { whole: design.is_whole(), design }
    }
}

/// One thread's buffers.
#[derive(Default)]
pub struct Scratch {
    decoded: Dosages,
    dosages: Vec<f64>,
}

#[derive(Debug, thiserror::Error)]
pub enum KernelError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(
        "the scan has {design} people but this worker's store has {store}: \
         point the worker at the store that the site was frozen with"
    )]
    OtherPeople { design: usize, store: usize },
    #[error("the gateway sent a malformed task: run the same version of cofit on both")]
    Malformed,
}

impl KernelError {
    pub fn is_corrupt(&self) -> bool {
        matches!(self, Self::Store(error) if error.is_corrupt())
    }
}

/// Answers several scans' tasks on one chunk, in order.
pub fn run(
    chunk: &Chunk,
    work: &[(&Prepared, &Task)],
    scratch: &mut Scratch,
) -> Result<Vec<Partials>, KernelError> {
    work.iter().map(|(prepared, task)| answer(chunk, prepared, task, scratch)).collect()
}

fn answer(
    chunk: &Chunk,
    prepared: &Prepared,
    task: &Task,
    scratch: &mut Scratch,
) -> Result<Partials, KernelError> {
    let design = &prepared.design;
    if !prepared.whole || !task.suits(design.columns.len()) {
        return Err(KernelError::Malformed);
    }
    let (people, store) = (design.analysed.len(), chunk.people() as usize);
    if people != store {
        return Err(KernelError::OtherPeople { design: people, store });
    }
    let mut variants = Variants { chunk, design, task, scratch };
    Ok(match task.work() {
        Work::Count => Partials::Counts(variants.map(|_, dosages| reference::count(dosages))?),
        Work::Multiply(genotypes) => Partials::Products(
            variants.map(|at, dosages| reference::multiply(design, &genotypes[at], dosages))?,
        ),
        Work::Evaluate(points) => Partials::Evaluations(
            variants.map(|at, dosages| reference::evaluate(design, &points[at], dosages))?,
        ),
    })
}

struct Variants<'a> {
    chunk: &'a Chunk,
    design: &'a Design,
    task: &'a Task,
    scratch: &'a mut Scratch,
}

impl Variants<'_> {
    /// Calls `kernel` with each variant's place in the task and its analysed people's dosages.
    fn map<T>(&mut self, kernel: impl Fn(usize, &mut [f64]) -> T) -> Result<Vec<T>, StoreError> {
        let Scratch { decoded, dosages } = self.scratch;
        let one = |(at, &variant)| {
            self.chunk.decode(variant, decoded)?;
            decoded.to_f64(dosages);
            let mut analysed = self.design.analysed.iter();
            dosages.retain(|_| analysed.next() == Some(&true));
            Ok(kernel(at, dosages))
        };
        self.task.variants().iter().enumerate().map(one).collect()
    }
}
