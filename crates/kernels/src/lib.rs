//! A site's plain partial sums over its genotypes: all the work that grows with people × variants.
//!
//! `reference` computes each sum as it is defined. `tiled` computes the same with vector
//! instructions, and is what runs unless `COFIT_SIMD=reference` says otherwise.

mod reference;
mod simd;
mod tiled;

use cofit_genotypes::{Chunk, Dosages, StoreError};
use cofit_regression::{Design, Partials, Task, Work};
use cofit_study::Family;

pub use self::simd::Level;
use self::tiled::Table;

/// Which kernels run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Engine {
    Reference,
    /// At most at this level, and at most at the CPU's.
    Tiled(Level),
}

impl Engine {
    /// The fastest, unless `COFIT_SIMD` is `avx2`, `portable` or `reference`.
    pub fn chosen() -> Self {
        match std::env::var("COFIT_SIMD").as_deref() {
            Ok("reference") => Self::Reference,
            Ok("portable") => Self::Tiled(Level::Portable),
            Ok("avx2") => Self::Tiled(Level::Avx2.min(Level::best())),
            _ => Self::Tiled(Level::best()),
        }
    }
}

/// A scan's design, ready to be shared by a worker's threads.
pub struct Prepared {
    family: Family,
    people: usize,
    columns: usize,
    form: Form,
}

enum Form {
    Malformed,
    Reference(Design),
    Tiled(Box<Table>, Level),
}

impl Prepared {
    pub fn new(design: Design) -> Self {
        Self::with(Engine::chosen(), design)
    }

    pub fn with(engine: Engine, design: Design) -> Self {
        let (family, people, columns) =
            (design.family, design.analysed.len(), design.columns.len());
        let form = match engine {
            _ if !design.is_whole() => Form::Malformed,
            _ if design.males.is_some() => Form::Reference(design),
            Engine::Reference => Form::Reference(design),
            Engine::Tiled(level) => Form::Tiled(Box::new(Table::new(&design)), level),
        };
        Self { family, people, columns, form }
    }

    /// Roughly.
    pub fn memory_bytes(&self) -> usize {
        self.people * (self.columns + 3) * size_of::<f64>()
    }
}

/// One thread's buffers.
#[derive(Default)]
pub struct Scratch {
    decoded: Vec<Dosages>,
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
    let is_logistic = matches!(task.work(), Work::Expand(_) | Work::Probe(_) | Work::Evaluate(_));
    if !task.suits(prepared.columns) || (is_logistic && prepared.family != Family::Logistic) {
        return Err(KernelError::Malformed);
    }
    let (people, store) = (prepared.people, chunk.people() as usize);
    if people != store {
        return Err(KernelError::OtherPeople { design: people, store });
    }
    match &prepared.form {
        Form::Malformed => Err(KernelError::Malformed),
        Form::Reference(design) => Ok(reference::answer(chunk, design, task)?),
        Form::Tiled(table, level) => {
            tiled::answer(chunk, table, *level, task, &mut scratch.decoded)
        }
    }
}
