//! A site's plain partial sums over its genotypes: all the work that grows with people × variants.
//!
//! `reference` computes each sum as it is defined. `tiled` computes the same with vector
//! instructions, and is what runs unless `COFIT_SIMD=reference` says otherwise.

mod reference;
mod simd;
mod tiled;

use cofit_core::Family;
use cofit_genotypes::{Chunk, Dosages, SimdLevel, StoreError};
use cofit_regression::{Design, Partials, Task, Work};

use self::tiled::{Slab, Table};

/// Which kernels run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Engine {
    Reference,
    /// At most at this level, and at most at the CPU's.
    Tiled(SimdLevel),
}

impl Engine {
    /// The fastest, unless `COFIT_SIMD` is `avx2`, `portable` or `reference`.
    pub fn chosen() -> Self {
        match std::env::var("COFIT_SIMD").as_deref() {
            Ok("reference") => Self::Reference,
            _ => Self::Tiled(SimdLevel::from_env().min(simd::detected_level())),
        }
    }
}

/// A scan's design, ready to be shared by a worker's threads.
pub struct PreparedDesign {
    family: Family,
    people: usize,
    columns: usize,
    halves_males: bool,
    form: Form,
}

enum Form {
    Malformed,
    Reference(Design),
    Tiled(Box<Table>, SimdLevel),
}

impl PreparedDesign {
    pub fn new(design: Design) -> Self {
        Self::with(Engine::chosen(), design)
    }

    pub fn with(engine: Engine, design: Design) -> Self {
        let (family, people, columns) =
            (design.family, design.analysed.len(), design.columns.len());
        let halves_males = design.males.is_some();
        let form = match engine {
            _ if !design.is_whole() => Form::Malformed,
            Engine::Reference => Form::Reference(design),
            Engine::Tiled(level) => Form::Tiled(Box::new(Table::new(&design)), level),
        };
        Self { family, people, columns, halves_males, form }
    }

    fn level(&self) -> Option<SimdLevel> {
        if let Form::Tiled(_, level) = self.form { Some(level) } else { None }
    }

    /// Roughly.
    pub fn memory_bytes(&self) -> usize {
        self.people * (self.columns + 3) * size_of::<f64>()
    }
}

/// One thread's buffers.
#[derive(Default)]
pub struct Scratch {
    slabs: Vec<Slab>,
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

/// One scan's task on one chunk.
#[derive(Clone, Copy)]
pub struct ChunkTask<'a> {
    pub chunk: &'a Chunk,
    pub design: &'a PreparedDesign,
    pub task: &'a Task,
}

/// Answers several scans' tasks on one chunk, in order.
pub fn run(
    chunk: &Chunk,
    work: &[(&PreparedDesign, &Task)],
    scratch: &mut Scratch,
) -> Result<Vec<Partials>, KernelError> {
    let jobs: Vec<ChunkTask> =
        work.iter().map(|&(design, task)| ChunkTask { chunk, design, task }).collect();
    run_fused(&jobs, scratch)
}

/// Answers jobs on one store, in order. Those on one chunk share its decoding, and those of one
/// scan share the reading of its design. Each answer has the bits that it would have alone.
pub fn run_fused(jobs: &[ChunkTask], scratch: &mut Scratch) -> Result<Vec<Partials>, KernelError> {
    let mut answers = Vec::with_capacity(jobs.len());
    let alike = |a: &ChunkTask, b: &ChunkTask| {
        a.design.level() == b.design.level() && a.design.people == b.design.people
    };
    for jobs in jobs.chunk_by(alike) {
        let mut tiled = Vec::with_capacity(jobs.len());
        for job @ &ChunkTask { chunk, design, task } in jobs {
            job.check()?;
            match &design.form {
                Form::Malformed => return Err(KernelError::Malformed),
                Form::Reference(design) => answers.push(reference::answer(chunk, design, task)?),
                Form::Tiled(table, _) => tiled.push(tiled::TiledTask { chunk, table, task }),
            }
        }
        if let Some(level) = jobs[0].design.level() {
            let tiled = tiled::answer(level, &tiled, &mut scratch.slabs);
            answers.extend(tiled.ok_or_else(|| damage(jobs))?);
        }
    }
    Ok(answers)
}

impl ChunkTask<'_> {
    fn check(&self) -> Result<(), KernelError> {
        let PreparedDesign { family, people, columns, halves_males, .. } = *self.design;
        let suits = match self.task.work() {
            Work::Count | Work::CrossProducts(_) => true,
            Work::CountMales => halves_males,
            Work::NullStats { .. } => !halves_males,
            Work::DerivativesAtNull(_) | Work::DerivativesAt(_) | Work::Evaluate(_) => {
                family == Family::Logistic
            }
        };
        let store = self.chunk.sample_count() as usize;
        if !(suits && self.task.suits(columns)) {
            Err(KernelError::Malformed)
        } else if people != store {
            Err(KernelError::OtherPeople { design: people, store })
        } else {
            Ok(())
        }
    }
}

/// The store's own account of the record that a kernel could not read.
fn damage(jobs: &[ChunkTask]) -> KernelError {
    let mut decoded = Dosages::default();
    let error = jobs.iter().find_map(|ChunkTask { chunk, task, .. }| {
        task.variants().iter().find_map(|&variant| chunk.decode(variant, &mut decoded).err())
    });
    error.map_or(KernelError::Malformed, KernelError::Store)
}
