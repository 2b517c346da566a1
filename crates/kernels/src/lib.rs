//! Computes one site's unmasked partial sums over its genotypes. This is all the work of a scan
//! that grows with samples × variants.
//!
//! A worker turns a scan's [`Design`] into a [`PreparedDesign`] once, and then answers each
//! [`Task`] with [`run`] or [`run_fused`]. There are two implementations. The module `reference`
//! computes each sum directly from its definition. The module `tiled` computes the same sums with
//! vector instructions and cache blocking, and is used unless `COFIT_SIMD=reference` is set.
//!
//! # Example
//!
//! Tasks come from [`cofit_regression::fit_batch`], which calls its [`cofit_regression::Workers`]
//! in each round. This one answers them in the same process.
//!
//! ```
//! use cofit_genotypes::Store;
//! use cofit_kernels::{PreparedDesign, Scratch};
//! use cofit_regression::{Partials, Task, Workers};
//!
//! struct LocalWorker(Store, PreparedDesign, Scratch);
//!
//! impl Workers for LocalWorker {
//!     async fn run(&mut self, tasks: Vec<Task>) -> Vec<Partials> {
//!         let Self(store, design, scratch) = self;
//!         let answer = |task: &Task| {
//!             let chunk = store.read(task.chunk(), task.variants()).unwrap();
//!             cofit_kernels::run(&chunk, &[(design, task)], scratch).unwrap()
//!         };
//!         tasks.iter().flat_map(answer).collect()
//!     }
//! }
//! ```

mod carriers;
mod code_sums;
mod cox;
mod dosage_rows;
mod early_read;
mod first_read;
mod non_carriers;
mod parts;
mod pause;
mod recoded;
mod reference;
mod simd;
mod small_matrix;
mod tiled;
mod vectorised;
mod weightless;

use std::num::NonZeroU16;
use std::sync::{Arc, Mutex, Weak};

use cofit_core::{Family, WeightlessSample};
use cofit_genotypes::{Chunk, Dosages, SimdLevel, StoreError};
use cofit_regression::{
    Design, DesignShape, DosageRegression, Partials, SampleGroup, ScanOptions, Task, Work,
};

use self::carriers::CarrierLimits;
pub use self::carriers::limit_carriers;
use self::cox::CoxRows;
pub use self::dosage_rows::{DosageRows, STEPS_PER_ALLELE, SampleVectors};
pub use self::early_read::{EarlyRead, run_reading_early};
pub use self::non_carriers::NonCarriers;
use self::parts::PartSets;
pub use self::pause::with_pauses;
pub use self::vectorised::Scratch;
use self::vectorised::VectorLayouts;

/// The implementation of the kernels that a [`PreparedDesign`] uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Engine {
    /// The slow float64 code that follows the definitions. It exists to check the tiled kernels.
    Reference,
    /// The vectorised kernels, at this level or at the CPU's widest if that is lower.
    Tiled(SimdLevel),
}

impl Engine {
    /// Returns the fastest engine, unless `COFIT_SIMD` is `avx2`, `portable` or `reference`.
    pub fn from_env() -> Self {
        match std::env::var("COFIT_SIMD").as_deref() {
            Ok("reference") => Self::Reference,
            _ => Self::Tiled(SimdLevel::from_env()),
        }
    }
}

/// A scan's design, in the memory layout that its engine reads.
///
/// Preparing takes a pass over all samples, so a worker does it once per scan and shares the result
/// among its threads.
pub struct PreparedDesign {
    family: Family,
    samples: usize,
    shape: DesignShape,
    halves_males: bool,
    /// Whether a missing dosage takes this site's mean, and not the pooled one.
    fills_with_own_mean: bool,
    layout: DesignLayout,
    /// This is `None` only for a malformed design.
    carrier_limits: Option<CarrierLimits>,
    options: ScanOptions,
    part_sets: PartSets,
    weightless: Vec<WeightlessSample>,
    cox: Option<CoxRows>,
}

enum DesignLayout {
    /// The design's vectors disagree in length. Every task on it fails.
    Malformed,
    Reference(Box<Design>, Vec<DosageRegression>),
    Tiled(Box<VectorLayouts>, SimdLevel),
}

impl PreparedDesign {
    /// Prepares `design` for the engine that [`Engine::from_env`] returns.
    pub fn new(design: Design) -> Self {
        Self::with_engine(Engine::from_env(), design)
    }

    /// Prepares `design` for the given engine.
    ///
    /// A malformed design is accepted here, and each task on it then fails with
    /// [`KernelError::Malformed`].
    pub fn with_engine(engine: Engine, mut design: Design) -> Self {
        let cox =
            design.cox.take().filter(|_| design.is_whole()).map(|it| CoxRows::new(it, &design));
        let (family, samples, shape) = (design.family, design.analysed.len(), design.shape());
        let weightless = design.weightless.clone();
        let (halves_males, fills_with_own_mean) = (design.males.is_some(), design.site_intercepts);
        let (options, part_sets) = (design.options.clone(), PartSets::new(&design));
        let (carrier_limits, layout) = match engine {
            _ if !design.is_whole() => (None, DesignLayout::Malformed),
            Engine::Reference => {
                let limits = CarrierLimits::new(&design, None);
                let regressions = limits.regressions(&design);
                (Some(limits), DesignLayout::Reference(design.into(), regressions))
            }
            Engine::Tiled(level) => {
                let (layouts, limits) = VectorLayouts::new(level, &design);
                (Some(limits), DesignLayout::Tiled(layouts.into(), level))
            }
        };
        Self {
            family,
            samples,
            shape,
            halves_males,
            fills_with_own_mean,
            layout,
            carrier_limits,
            options,
            part_sets,
            weightless,
            cox,
        }
    }

    fn level(&self) -> Option<SimdLevel> {
        if let DesignLayout::Tiled(_, level) = self.layout { Some(level) } else { None }
    }
}

/// The reason why a task could not be answered.
#[derive(Debug, thiserror::Error)]
pub enum KernelError {
    /// A variant's record in the store could not be decoded.
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(
        "the scan has {design} samples but this worker's store has {store}: \
         point the worker at the store that the site was frozen with"
    )]
    /// The design and the store have different numbers of samples.
    SampleCountMismatch {
        /// The number of samples that the design covers, analysed or not.
        design: usize,
        /// The number of samples in the store.
        store: usize,
    },
    /// The design or the task is inconsistent, or the task does not apply to this design.
    #[error("the gateway sent a malformed task: run the same version of cofit on both")]
    Malformed,
}

impl KernelError {
    /// Returns whether the cause is damaged data in the store, which a repair may fix.
    pub fn is_corrupt(&self) -> bool {
        matches!(self, Self::Store(error) if error.is_corrupt())
    }
}

/// One scan's task, with the chunk and the design that it needs.
#[derive(Clone, Copy)]
pub struct ChunkTask<'a> {
    /// The genotypes, which must include the task's variants.
    pub chunk: &'a Chunk,
    /// The design of the scan that the task belongs to.
    pub design: &'a PreparedDesign,
    /// The variants, and the sums to compute for them.
    pub task: &'a Task,
}

/// Answers several scans' tasks on one chunk, and returns the results in the same order.
///
/// # Errors
///
/// Fails as [`run_fused`] does.
pub fn run(
    chunk: &Chunk,
    work: &[(&PreparedDesign, &Task)],
    scratch: &mut Scratch,
) -> Result<Vec<Partials>, KernelError> {
    let tasks: Vec<ChunkTask> =
        work.iter().map(|&(design, task)| ChunkTask { chunk, design, task }).collect();
    run_fused(&tasks, scratch)
}

/// Answers tasks on any chunks of one store, and returns the results in the same order.
///
/// The tasks' loops over the samples are fused: tasks on the same variant share its decoding, and
/// tasks of the same scan share the reading of its design. Each result is bit for bit what the task
/// would give alone, so it does not matter how a worker groups its tasks.
///
/// # Errors
///
/// Fails as a whole if any task does not fit its design, if a design does not fit the store, or if
/// a record cannot be decoded.
pub fn run_fused(tasks: &[ChunkTask], scratch: &mut Scratch) -> Result<Vec<Partials>, KernelError> {
    tasks.iter().try_for_each(ChunkTask::check)?;
    match tasks.iter().all(|one| one.design.options == ScanOptions::default()) {
        true => run_as_stored(tasks, scratch),
        false => recoded::run(tasks, scratch),
    }
}

/// Answers tasks whose chunks hold the columns to fit.
fn run_as_stored(tasks: &[ChunkTask], scratch: &mut Scratch) -> Result<Vec<Partials>, KernelError> {
    let mut results = Vec::with_capacity(tasks.len());
    let alike = |a: &ChunkTask, b: &ChunkTask| {
        a.design.level() == b.design.level()
            && a.design.samples == b.design.samples
            && a.cox_points().is_some() == b.cox_points().is_some()
            && a.sums_codes() == b.sums_codes()
            && a.counts_weightless() == b.counts_weightless()
    };
    for tasks in tasks.chunk_by(alike) {
        results.extend(answer_alike(tasks, scratch)?);
    }
    carriers::complete(tasks.iter().zip(&mut results).filter_map(|(one, reply)| {
        Some((one.chunk, one.design.carrier_limits.as_ref()?, one.task, reply))
    }))?;
    for (one, reply) in tasks.iter().zip(&mut results) {
        let Partials::Counts(all) = reply else { continue };
        for (counts, &variant) in all.iter_mut().zip(one.task.variants()) {
            counts.denominator = one.chunk.denominator(variant).and_then(NonZeroU16::new);
        }
    }
    Ok(results)
}

/// Answers tasks whose designs have the same engine and the same samples.
fn answer_alike(tasks: &[ChunkTask], scratch: &mut Scratch) -> Result<Vec<Partials>, KernelError> {
    if tasks[0].cox_points().is_some() {
        return tasks.iter().map(|task| cox::answer(task, &mut scratch.cox)).collect();
    } else if tasks[0].sums_codes() {
        return tasks.iter().map(code_sums::answer).collect();
    } else if tasks[0].counts_weightless() {
        return tasks.iter().map(weightless::answer).collect();
    }
    let (mut replies, mut vectorised) = (Vec::new(), Vec::new());
    for &ChunkTask { chunk, design, task } in tasks {
        match &design.layout {
            DesignLayout::Malformed => return Err(KernelError::Malformed),
            DesignLayout::Reference(design, regressions) => {
                replies.push(reference::answer(chunk, design, regressions, task)?)
            }
            DesignLayout::Tiled(layouts, _) => vectorised.push((chunk, &**layouts, task)),
        }
    }
    let Some(level) = tasks[0].design.level() else { return Ok(replies) };
    vectorised::answer(level, &vectorised, scratch).ok_or_else(|| find_decode_error(tasks))
}

impl ChunkTask<'_> {
    fn sums_codes(&self) -> bool {
        matches!(self.task.work(), Work::SumCodes(_))
    }

    fn counts_weightless(&self) -> bool {
        matches!(self.task.work(), Work::CountWeightless)
    }

    /// Checks that the task fits its design and that the design fits the chunk.
    fn check(&self) -> Result<(), KernelError> {
        let PreparedDesign { family, samples, shape, halves_males, .. } = *self.design;
        let suits = match self.task.work() {
            Work::Count { group: SampleGroup::All, .. } | Work::CrossProducts(_) => true,
            Work::Expand(_) | Work::ExpandAt(_) | Work::SumCodes(_) => true,
            Work::CountWeightless => true,
            Work::Count { .. } => halves_males,
            Work::CountParts { .. } => self.design.options != ScanOptions::default(),
            Work::Evaluate(_) => family.is_binary() && self.design.cox.is_none(),
            Work::EvaluateCox(_) => self.design.cox.is_some(),
        };
        let store = self.chunk.sample_count() as usize;
        if !(suits && self.task.suits(shape)) {
            Err(KernelError::Malformed)
        } else if samples != store {
            Err(KernelError::SampleCountMismatch { design: samples, store })
        } else {
            Ok(())
        }
    }
}

/// Returns the wanted one of the things that designs share, and makes it if no design holds it.
fn find_or_add<T>(
    in_use: &Mutex<Vec<Weak<T>>>,
    is_wanted: impl Fn(&Arc<T>) -> bool,
    make: impl FnOnce() -> T,
) -> Arc<T> {
    let mut in_use = in_use.lock().expect("no holder panicked");
    in_use.retain(|one| one.strong_count() > 0);
    let known = in_use.iter().filter_map(Weak::upgrade).find(is_wanted);
    known.unwrap_or_else(|| {
        let new = Arc::new(make());
        in_use.push(Arc::downgrade(&new));
        new
    })
}

/// Finds out why the tiled kernels failed. They report no cause, so this decodes each variant again
/// to get the store's own error.
fn find_decode_error(tasks: &[ChunkTask]) -> KernelError {
    let mut decoded = Dosages::default();
    let error = tasks.iter().find_map(|ChunkTask { chunk, task, .. }| {
        task.variants().iter().find_map(|&variant| chunk.decode(variant, &mut decoded).err())
    });
    error.map_or(KernelError::Malformed, KernelError::Store)
}
