//! Implements the kernels that work in floating point, one tile of samples at a time.
//!
//! A *tile* is a few hundred samples, whose columns fit the L1 cache. A kernel *visits* either everybody
//! or only a variant's carriers, and then accounts for the others by a Taylor series. [`visits`] has
//! those loops, which [`expansion`], [`newton`] and [`cross_products`] run in.
//!
//! A variant's sums have the same bits in any company and with any instruction set. Throughout, a result
//! of `None` means that a record did not decode, unless a comment says otherwise.

mod accumulators;
mod analysed;
mod cross_products;
mod decoder;
mod design_rows;
mod dosage_slice;
mod expansion;
mod newton;
mod prefetches;
mod products;
mod row_matrix;
mod sources;
mod spares;
mod tile;
mod visits;

use cofit_genotypes::{Chunk, SimdLevel};
use cofit_regression::{GenotypeCoding, Partials, Task, Work};

pub(crate) use self::design_rows::{DesignRows, NullSamples};
pub(crate) use self::expansion::{ExpansionTask, SparseTask, complete_expansions, expand_sparse};
pub(crate) use self::spares::Spares;
use self::visits::{Genotype, Visitor};
use crate::simd::{SimdVector, Vectorised, dispatch};

/// A task that has been checked against its design and its chunk.
#[derive(Clone, Copy)]
pub(crate) struct TiledTask<'a> {
    pub chunk: &'a Chunk,
    pub design: &'a DesignRows,
    pub task: &'a Task,
}

/// Answers tasks for cross products and for Newton-Raphson rounds, in order. Their chunks must all have
/// the same samples.
pub(crate) fn answer(
    level: SimdLevel,
    tasks: &[TiledTask],
    spares: &mut Spares,
) -> Option<Vec<Partials>> {
    dispatch(level, TiledTasks { tasks, spares })
}

struct TiledTasks<'a> {
    tasks: &'a [TiledTask<'a>],
    spares: &'a mut Spares,
}

impl Vectorised for TiledTasks<'_> {
    type Output = Option<Vec<Partials>>;

    fn run<V: SimdVector<Real = f32>>(self) -> Self::Output {
        let (mut products, mut points) = (Vec::new(), Vec::new());
        for &TiledTask { chunk, design, task } in self.tasks {
            let variants = task.variants().iter();
            let genotype = |variant, coding: &GenotypeCoding| {
                Genotype::new(design, chunk, variant, coding.fill)
            };
            match task.work() {
                Work::CrossProducts(all) => {
                    products.extend(variants.zip(all).map(|(&at, one)| (genotype(at, one), one)))
                }
                Work::Evaluate(all) => points
                    .extend(variants.zip(all).map(|(&at, one)| (genotype(at, &one.genotype), one))),
                _ => return None,
            }
        }
        let (mut singles, mut doubles) =
            (self.spares.take::<Visitor<V>>(), self.spares.take::<Visitor<V::Wide>>());
        let mut products = cross_products::compute(&mut doubles, &products)?.into_iter();
        let mut evaluations = newton::evaluate((&mut singles, &mut doubles), &points)?.into_iter();
        self.spares.put(singles);
        self.spares.put(doubles);
        let reply = |TiledTask { task, .. }: &TiledTask| match (task.work(), task.variants().len())
        {
            (Work::Evaluate(_), rows) => {
                Partials::Evaluations(evaluations.by_ref().take(rows).collect())
            }
            (_, rows) => Partials::CrossProducts(products.by_ref().take(rows).collect()),
        };
        Some(self.tasks.iter().map(reply).collect())
    }
}
