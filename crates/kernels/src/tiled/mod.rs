//! Implements the fast kernels, with SIMD and cache blocking.
//!
//! A scan's *design* holds its trait and covariates for each of the site's samples.
//! A *tile* is a few hundred samples, whose design columns fit the L1 cache. All common variants
//! are processed for one tile before the next is loaded. In a *fused run* the tasks of several
//! scans and chunks share that loop, so each design is read once and each variant is decoded once.
//! For a rare variant only the carriers are visited, and [`non_carriers`] accounts for the other
//! samples.
//!
//! A variant's sums are the same, bit for bit, whatever else is in its fused run.
//!
//! Each kind of [`Work`] has a module with a `plan` function and a [`tile_loop::Kernel`].
//! Throughout, a result of `None` means that a record did not decode, unless a comment says
//! otherwise.

mod basis_rows;
mod basis_tile;
mod counts;
mod cross_products;
mod decoder;
mod derivative_terms;
mod derivatives;
mod design;
mod dosage_slice;
mod evaluate;
mod exact_columns;
mod expansion;
mod genotype_group;
mod moments;
mod non_carriers;
mod null_derivatives;
mod null_stats;
mod products;
mod rows;
mod tile;
mod tile_loop;
mod visits;

use std::collections::BTreeMap;
use std::iter::repeat;

use cofit_core::Family;
use cofit_genotypes::{Chunk, SimdLevel};
use cofit_regression::{
    CrossProducts, Derivatives, DosageCounts, Evaluation, GenotypeCoding, NewtonPoint, NullStats,
    Partials, ProfilePoint, SampleGroup, Task, Work,
};

pub(crate) use self::basis_rows::{BasisRows, NullSamples};
pub(crate) use self::decoder::SampleBlock;
use self::decoder::{BLOCK_SAMPLES, DosageSource, SharedDecoder, VariantSlot};
pub(crate) use self::design::RowMajorDesign;
pub(crate) use self::expansion::{ExpansionTask, complete_expansions};
use self::tile_loop::BlockVisitor;
use crate::simd::{SimdVector, Vectorised, dispatch};

/// The approximate limit on the accumulators of one fused run. Further variants go into the next
/// run.
const MAX_ACCUMULATOR_BYTES: usize = 16 << 20;

/// A task that has been checked against its design and its chunk.
#[derive(Clone, Copy)]
pub(crate) struct TiledTask<'a> {
    pub chunk: &'a Chunk,
    pub design: &'a RowMajorDesign,
    pub task: &'a Task,
}

/// Answers the tasks in order. Their chunks must all have the same samples. Returns `None` if a
/// record does not decode.
pub(crate) fn answer(
    level: SimdLevel,
    tasks: &[TiledTask],
    blocks: &mut Vec<SampleBlock>,
) -> Option<Vec<Partials>> {
    let results = dispatch(level, TiledTasks { tasks, blocks })?;
    let mut results = results.into_iter().map(|answer| answer.expect("every variant is answered"));
    Some(tasks.iter().map(|chunk_task| pack(chunk_task.task, &mut results)).collect())
}

/// The sums of one variant in one task.
enum VariantResult {
    DosageCounts(DosageCounts),
    NullStats(NullStats),
    CrossProducts(CrossProducts),
    Derivatives(Derivatives),
    Evaluation(Evaluation),
}

/// The results for each task's variants in turn. An entry is `None` until a kernel fills it in.
type VariantResults = Vec<Option<VariantResult>>;

/// Takes the next results, one for each variant of `task`, and collects them into its reply.
fn pack(task: &Task, results: impl Iterator<Item = VariantResult>) -> Partials {
    let results = results.take(task.variants().len());
    macro_rules! all {
        ($kind:ident) => {
            results
                .filter_map(|one| if let VariantResult::$kind(it) = one { Some(it) } else { None })
                .collect()
        };
    }
    match task.work() {
        Work::Count { .. } => Partials::Counts(all!(DosageCounts)),
        Work::NullStats { .. } => Partials::NullStats(all!(NullStats)),
        Work::CrossProducts(_) => Partials::CrossProducts(all!(CrossProducts)),
        Work::DerivativesAtNull(_) | Work::DerivativesAt(_) => {
            Partials::Derivatives(all!(Derivatives))
        }
        Work::Evaluate(_) => Partials::Evaluations(all!(Evaluation)),
        Work::Expand(_) | Work::ExpandAt(_) => unreachable!("other kernels give the expansions"),
    }
}

/// What one task asks about one variant.
struct VariantRequest<'a, T> {
    /// The index of its entry in the results.
    id: usize,
    slot: VariantSlot,
    parameters: &'a T,
}

impl<T> VariantRequest<'_, T> {
    /// Returns the same request for the dosages in another slot.
    fn with_slot(&self, slot: VariantSlot) -> Self {
        Self { slot, ..*self }
    }
}

/// All the requests of one scan in a fused run, grouped by the kernel that answers them.
#[derive(Default)]
struct RequestsByKind<'a> {
    /// The requests for each [`SampleGroup`], in the order of its declaration.
    counts: [Vec<VariantRequest<'a, u32>>; 3],
    null_stats: Vec<VariantRequest<'a, u32>>,
    products: Vec<VariantRequest<'a, GenotypeCoding>>,
    null_derivatives: Vec<VariantRequest<'a, GenotypeCoding>>,
    profile_points: Vec<VariantRequest<'a, ProfilePoint>>,
    newton_points: Vec<VariantRequest<'a, NewtonPoint>>,
}

impl<'a> RequestsByKind<'a> {
    #[inline(always)]
    fn add(&mut self, id: usize, slot: VariantSlot, work: &'a Work, index: usize) {
        match work {
            Work::Count { group, enough } => {
                self.counts[*group as usize].push(VariantRequest { id, slot, parameters: enough })
            }
            Work::NullStats { enough } => {
                self.null_stats.push(VariantRequest { id, slot, parameters: enough })
            }
            Work::CrossProducts(all) => {
                self.products.push(VariantRequest { id, slot, parameters: &all[index] })
            }
            Work::DerivativesAtNull(all) => {
                self.null_derivatives.push(VariantRequest { id, slot, parameters: &all[index] })
            }
            Work::DerivativesAt(all) => {
                self.profile_points.push(VariantRequest { id, slot, parameters: &all[index] })
            }
            Work::Expand(_) | Work::ExpandAt(_) => {
                unreachable!("other kernels give the expansions")
            }
            Work::Evaluate(all) => {
                self.newton_points.push(VariantRequest { id, slot, parameters: &all[index] })
            }
        }
    }

    /// Answers the requests on rare variants at once, and adds visitors to `fused` for the others.
    fn plan<V: SimdVector>(
        self,
        design: &'a RowMajorDesign,
        fused: &mut FusedRun<'a, '_>,
    ) -> Option<()> {
        fn each<'a, 'b, T>(
            kernel: fn(
                &'a RowMajorDesign,
                Vec<VariantRequest<'a, T>>,
                &mut FusedRun<'a, 'b>,
            ) -> Option<()>,
            design: &'a RowMajorDesign,
            requests: Vec<VariantRequest<'a, T>>,
            fused: &mut FusedRun<'a, 'b>,
        ) -> Option<()> {
            if requests.is_empty() { Some(()) } else { kernel(design, requests, fused) }
        }
        let plan_null_stats = match design.family {
            Family::Logistic => null_stats::plan::<V>,
            Family::Linear => null_stats::plan::<V::Wide>,
        };
        let needs_f64 = |point: &ProfilePoint| point.precise || design.cancels_in_f32(point);
        let (doubles, singles) =
            self.profile_points.into_iter().partition(|request| needs_f64(request.parameters));
        let groups = [SampleGroup::All, SampleGroup::Males, SampleGroup::Females];
        for (group, requests) in groups.into_iter().zip(self.counts) {
            if !requests.is_empty() {
                counts::plan::<V>(design, group, requests, fused);
            }
        }
        each(plan_null_stats, design, self.null_stats, fused)?;
        each(cross_products::plan::<V::Wide>, design, self.products, fused)?;
        each(null_derivatives::plan::<V>, design, self.null_derivatives, fused)?;
        each(derivatives::plan::<V>, design, singles, fused)?;
        each(derivatives::plan::<V::Wide>, design, doubles, fused)?;
        each(evaluate::plan::<V::Wide>, design, self.newton_points, fused)
    }
}

/// The variants and scans that share one pass over the samples.
struct FusedRun<'a, 'b> {
    decoder: SharedDecoder<'b>,
    visitors: Vec<Box<dyn BlockVisitor + 'a>>,
    results: &'b mut VariantResults,
}

struct TiledTasks<'a> {
    tasks: &'a [TiledTask<'a>],
    blocks: &'a mut Vec<SampleBlock>,
}

impl Vectorised for TiledTasks<'_> {
    type Output = Option<VariantResults>;

    fn run<V: SimdVector<Real = f32>>(self) -> Option<VariantResults> {
        let indices = self
            .tasks
            .iter()
            .flat_map(|chunk_task| repeat(chunk_task).zip(0..chunk_task.task.variants().len()));
        let mut waiting = indices.peekable();
        let mut results = Vec::new();
        while let Some(samples) = waiting.peek().map(|(chunk_task, _)| chunk_task.design.samples())
        {
            let (mut decoder, mut requests_by_scan) =
                (SharedDecoder::new(samples, self.blocks), BTreeMap::new());
            let mut bytes = 0;
            while bytes < MAX_ACCUMULATOR_BYTES
                && let Some((&TiledTask { chunk, design, task }, index)) = waiting.next()
            {
                let key = std::ptr::from_ref(design);
                let (_, requests) =
                    requests_by_scan.entry(key).or_insert((design, RequestsByKind::default()));
                let slot = decoder.slot(chunk, task.variants()[index])?;
                requests.add(results.len(), slot, task.work(), index);
                results.push(None);
                bytes += size_of::<V>() * estimate_accumulators(task.work(), design.columns);
            }
            let mut fused = FusedRun { decoder, visitors: Vec::new(), results: &mut results };
            for (design, requests) in requests_by_scan.into_values() {
                requests.plan::<V>(design, &mut fused)?;
            }
            fused.run(samples)?;
        }
        Some(results)
    }
}

/// Estimates the number of accumulators that one variant needs.
fn estimate_accumulators(work: &Work, columns: usize) -> usize {
    if let Work::Evaluate(_) = work { (columns + 4).pow(2) / 2 } else { 3 * (columns + 3) }
}

impl FusedRun<'_, '_> {
    /// Passes each block of samples to every visitor, and then collects their results.
    fn run(mut self, samples: usize) -> Option<()> {
        for start in (0..samples).step_by(BLOCK_SAMPLES) {
            for visitor in &mut self.visitors {
                visitor.visit(
                    start..samples.min(start + BLOCK_SAMPLES),
                    &mut DosageSource::AllSamples(&mut self.decoder),
                )?;
            }
        }
        self.visitors.into_iter().for_each(|visitor| visitor.finish(self.results));
        Some(())
    }
}
