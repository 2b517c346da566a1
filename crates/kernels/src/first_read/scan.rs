//! Prepares one logistic scan's columns for the first read. They depend on no other scan.

use std::ops::Range;
use std::sync::Arc;

use cofit_core::Digest;
use cofit_regression::linalg::PackedTriangle;
use cofit_regression::{BasisSummary, Design, SiteBasis};

use super::ancestry::{PreparedAncestry, SampleBlock};
use super::columns::{BLOCK, Columns, Dither, RUN, RUNS, block_dot, sizes};
use super::compact::{CompactColumns, choose_compact, is_worth_compacting};
use super::places::Places;
use super::planes::Plane;
use super::recipe::{Sum, Term, mean_derivatives, recipe};
use super::sketch::Sketch;
use crate::simd::register::Register;
use crate::small_matrix::SmallMatrix;
use crate::tiled::DesignRows;

/// A draw of one in eight numbers has tails like those of a normal variable with this many times its variance.
/// Derived: for a given variance, its moment generating function is greatest if the numbers take only two values, and
/// then this is the constant of Kearns and Saul (1998), 24 / (7 ln 7).
const DRAW_VARIANCES: f64 = 1.762;
const _: () = assert!(RUN == 8);

/// Everything that the first read needs of one logistic scan.
pub(crate) struct ScanColumns {
    pub(super) ancestry: Arc<PreparedAncestry>,
    /// The columns of the [`Layout::Plain`] terms, and those of the [`Layout::Sampled`] ones.
    pub(super) columns: [Columns; 2],
    pub(super) compact: CompactColumns,
    /// The terms of the scan's recipe, in its order.
    pub(super) terms: Vec<TermColumns>,
    pub(super) summary: BasisSummary,
    /// Σ r f without rounding, for the factors f that dosages are multiplied by.
    pub(super) residual_total: f64,
    /// Has each ancestry column's coefficients on the scan's basis.
    pub(super) ancestry_coordinates: SmallMatrix,
    /// Each sample's values without rounding to integers.
    pub(super) rows: Arc<DesignRows>,
}

/// The samples for which a term's columns have values.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Layout {
    /// All of the store's.
    Plain,
    /// Those that are drawn for a sampled plane.
    Sampled,
    /// Only the analysed ones.
    Compact,
}

/// The columns of one sum, and the sizes that its rounding errors are proportional to.
pub(super) struct TermColumns {
    pub term: Term,
    pub layout: Layout,
    /// The numbers of its columns among those with that layout, one for each of the sum's entries or digits.
    pub columns: Range<usize>,
    /// The sum of each entry's rounded column.
    pub totals: Vec<f64>,
    /// Its product with the plane's dither and offset.
    pub with_dither: Vec<f64>,
    /// A bound on the sum of squares of any unit combination of the rounded columns.
    pub squares: f64,
    /// For each block, the square of the largest step. Of several digits, only the last counts. A sum
    /// without columns has the block's greatest weight instead.
    pub squared_steps: Vec<f64>,
    /// The greatest of those.
    pub max_squared_step: f64,
}

impl ScanColumns {
    pub(super) fn new<V: Register>(
        design: &Design,
        basis: &SiteBasis,
        rows: Arc<DesignRows>,
    ) -> Self {
        let ancestry = PreparedAncestry::shared(&design.ancestry);
        let (mut terms, mut precisions) = (Vec::new(), <[Vec<_>; 3]>::default());
        let (compacts, mut compact_planes) = (is_worth_compacting(&design.analysed), Vec::new());
        for alike in Vec::from_iter(recipe(design)).chunk_by(|a, b| a.plane == b.plane) {
            let (plane, first) = (alike[0].plane, precisions[Layout::Compact as usize].len());
            let sizes = Vec::from_iter(alike.iter().map(|it| it.sum.entries(basis.columns.len())));
            for (&term, is_chosen) in alike.iter().zip(choose_compact(&sizes)) {
                let layout = match plane {
                    _ if plane.is_sampled() => Layout::Sampled,
                    Plane::Rounded(_) if compacts && is_chosen => Layout::Compact,
                    _ => Layout::Plain,
                };
                let precisions = &mut precisions[layout as usize];
                let builder =
                    TermBuilder::new(term, (layout, precisions.len()), basis.columns.len());
                precisions.resize(builder.result.columns.end, plane.slot().precision);
                terms.push(builder);
            }
            let added = first..precisions[Layout::Compact as usize].len();
            compact_planes.extend((!added.is_empty()).then_some((plane.slot(), added)));
        }
        let samples = design.analysed.len();
        let mut columns = [Layout::Plain, Layout::Sampled, Layout::Compact].map(|layout| {
            let length = if layout == Layout::Sampled { samples.div_ceil(RUN) } else { samples };
            Columns::zeros(precisions[layout as usize].iter().copied(), length)
        });
        let mut ancestry_coordinates = vec![vec![0.0; basis.columns.len()]; ancestry.columns()];
        let (mut dither, mut places) = (Dither::new(&design.dither_key, "columns"), Places::new());
        let (mut block, mut residual_total) = (BasisBlock::new(basis, &design.dither_key), 0.0);
        for (number, analysed) in design.analysed.chunks(BLOCK).enumerate() {
            V::enabled(
                #[inline(always)]
                || {
                    places.advance(analysed);
                    block.gather(basis, &places, &ancestry.blocks[number].factors);
                    residual_total += block_dot(&block.residuals, &[1.0; BLOCK]);
                    let samples_block = &ancestry.blocks[number];
                    for term in &mut terms {
                        let columns = &mut columns[term.result.layout as usize];
                        if term.result.layout != Layout::Sampled {
                            term.take(&block, samples_block);
                            term.round((number, 1), columns, &mut dither);
                            continue;
                        }
                        term.draw((number, &block), samples_block);
                        if (number + 1).is_multiple_of(RUN) || (number + 1) * BLOCK >= samples {
                            term.round((number / RUN, number % RUN + 1), columns, &mut dither);
                        }
                    }
                    for (column, sums) in
                        design.ancestry.columns.iter().zip(&mut ancestry_coordinates)
                    {
                        block.add_coordinates(&column[number * BLOCK..], sums);
                    }
                },
            );
        }
        let ([plain, sampled, compact], planes) = (columns, compact_planes.into_iter());
        Self {
            compact: CompactColumns::new(&compact, &design.analysed, planes, V::MULTIPLIES_BYTES),
            rows,
            ancestry,
            terms: terms.into_iter().map(TermBuilder::finish).collect(),
            summary: basis.summary.clone(),
            residual_total,
            ancestry_coordinates: SmallMatrix::from_fn(
                [basis.columns.len(), ancestry_coordinates.len()],
                |column, source| ancestry_coordinates[source][column],
            ),
            columns: [plain, sampled],
        }
    }
}

/// One block of a [`SiteBasis`], with zeros for the samples that are not analysed.
struct BasisBlock {
    /// The residuals, times what the dosages are multiplied by.
    residuals: [f64; BLOCK],
    derivatives: [[f64; BLOCK]; 4],
    leverages: [f64; BLOCK],
    columns: Vec<[f64; BLOCK]>,
    sketch: Sketch,
}

impl BasisBlock {
    fn new(basis: &SiteBasis, key: &Digest) -> Self {
        let zeros = [0.0; BLOCK];
        let columns = vec![zeros; basis.columns.len()];
        let sketch = Sketch::new(key, columns.len().saturating_sub(1));
        Self { residuals: zeros, derivatives: [zeros; 4], leverages: zeros, columns, sketch }
    }

    /// Takes the samples at these places.
    #[inline(always)]
    fn gather(&mut self, basis: &SiteBasis, places: &Places, factors: &[f32; BLOCK]) {
        basis
            .columns
            .iter()
            .zip(&mut self.columns)
            .for_each(|(all, block)| places.spread(all, block));
        places.spread(&basis.residuals, &mut self.residuals);
        places.spread(&basis.leverages, &mut self.leverages);
        let [c1, c2, c3, c4] = &mut self.derivatives;
        places.spread(&basis.weights, c1);
        places.spread(&basis.probabilities[0], c2);
        places.spread(&basis.probabilities[1], c3);
        for i in 0..BLOCK {
            self.residuals[i] *= f64::from(factors[i]);
            [c1[i], c2[i], c3[i], c4[i]] = mean_derivatives(c1[i], c3[i] - c2[i], |number| number);
        }
    }

    /// Writes the exact column of one of a sum's entries.
    #[inline(always)]
    fn column(&self, sum: Sum, entry: usize, to: &mut [f64; BLOCK]) {
        let c1 = &self.derivatives[0];
        let (weights, others) = match sum {
            Sum::Score => (&self.residuals, &[1.0; BLOCK]),
            Sum::Phi(j) => (&self.derivatives[j - 2], &[1.0; BLOCK]),
            Sum::Intercept(j) => (&self.derivatives[j - 1], &self.columns[0]),
            Sum::Covariates(j) => (&self.derivatives[j - 1], &self.columns[1 + entry]),
            Sum::Pairs => {
                let first = ((8 * entry + 1).isqrt() - 1) / 2;
                let second = entry - first * (first + 1) / 2;
                let factor = if first == second { 1.0 } else { std::f64::consts::SQRT_2 };
                let [a, b] = [&self.columns[1 + first], &self.columns[1 + second]];
                (&self.derivatives[1], &std::array::from_fn(|i| factor * a[i] * b[i]))
            }
            Sum::SketchedPairs => {
                (&self.derivatives[1], &self.sketch.column(entry, &self.columns[1..]))
            }
            Sum::SixthMoment | Sum::SixthMomentBound => (c1, &[1.0; BLOCK]),
            Sum::WeightedSquares | Sum::ExcessSquares => (c1, &self.leverages),
        };
        for i in 0..BLOCK {
            to[i] = weights[i] * others[i];
        }
    }

    /// Adds this block's part of Σ w z x to `sums`, for the column x that starts with `values`.
    #[inline(always)]
    fn add_coordinates(&self, values: &[f64], sums: &mut [f64]) {
        let mut weighted = self.derivatives[0];
        weighted.iter_mut().zip(values).for_each(|(weight, value)| *weight *= value);
        for (sum, z) in sums.iter_mut().zip(&self.columns) {
            *sum += block_dot(&weighted, z);
        }
    }
}

/// A term whose columns are being rounded.
struct TermBuilder {
    result: TermColumns,
    /// The Gram matrix of the rounded columns so far.
    gram: PackedTriangle,
    /// The current block of each entry's rounded column.
    rounded: Vec<[f64; BLOCK]>,
    /// The plane's dither and offset in that block.
    plane_dither: [f64; BLOCK],
}

impl TermBuilder {
    /// Starts a term whose columns are numbered from `first`, for a basis with this many columns.
    fn new(term: Term, (layout, first): (Layout, usize), basis_columns: usize) -> Self {
        let entries = term.sum.entries(basis_columns);
        Self {
            result: TermColumns {
                term,
                layout,
                columns: first..first + entries,
                totals: vec![0.0; entries],
                with_dither: vec![0.0; entries],
                squares: 0.0,
                squared_steps: Vec::new(),
                max_squared_step: 0.0,
            },
            plane_dither: [0.0; BLOCK],
            gram: PackedTriangle::zeros(entries),
            rounded: vec![[0.0; BLOCK]; entries],
        }
    }

    /// Takes the exact columns of the next block.
    #[inline(always)]
    fn take(&mut self, block: &BasisBlock, samples: &SampleBlock) {
        for (entry, values) in self.rounded.iter_mut().enumerate() {
            block.column(self.result.term.sum, entry, values);
        }
        self.take_dither(samples, 0..BLOCK);
        let is_bound = self.result.term.sum == Sum::SixthMomentBound;
        self.result.squared_steps.push(if is_bound { sizes(&block.derivatives[0]).0 } else { 0.0 });
    }

    /// Copies the start of the plane's dither for some `samples` to these `places`.
    #[inline(always)]
    fn take_dither(&mut self, samples: &SampleBlock, places: Range<usize>) {
        if let Plane::Rounded(plane) = self.result.term.plane {
            let to = self.plane_dither[places].iter_mut();
            to.zip(&samples.dithers[plane]).for_each(|(to, &dither)| *to = dither.into());
        }
    }

    /// Takes only the samples that are drawn from the block with this `number`.
    #[inline(always)]
    fn draw(&mut self, (number, block): (usize, &BasisBlock), samples: &SampleBlock) {
        let [mut values, mut squares] = [[0.0; BLOCK]; 2];
        for (entry, draws) in self.rounded.iter_mut().enumerate() {
            block.column(self.result.term.sum, entry, &mut values);
            squares.iter_mut().zip(&values).for_each(|(sum, value)| *sum += value * value);
            let draws = &mut draws[number % RUN * RUNS..];
            draws.fill(0.0);
            for (run, &drawn) in samples.drawn.iter().enumerate() {
                draws[run] = RUN as f64 * values[run * RUN + usize::from(drawn)];
            }
        }
        self.take_dither(samples, number % RUN * RUNS..(number % RUN + 1) * RUNS);
        // A draw's variance is at most `RUN` times the sum of the run's squared products, and a step stands for two
        // standard deviations.
        self.result.squared_steps.push(4.0 * DRAW_VARIANCES * RUN as f64 * sizes(&squares).0);
    }

    /// Rounds what has been taken from the last so many `blocks` of samples, into block `number` of the columns.
    #[inline(always)]
    fn round(&mut self, (number, blocks): (usize, usize), all: &mut Columns, dither: &mut Dither) {
        let TermColumns { term, columns, totals, with_dither, squared_steps, .. } =
            &mut self.result;
        let (has_digits, mut largest_step) = (term.sum == Sum::Score, 0.0f64);
        for (entry, sum) in totals.iter_mut().enumerate() {
            let (earlier, later) = self.rounded.split_at_mut(entry);
            let rounded = &mut later[0];
            for digit in earlier.iter().filter(|_| has_digits) {
                rounded.iter_mut().zip(digit).for_each(|(rest, done)| *rest -= done);
            }
            let step = all.set((number, columns.start + entry), rounded, term.plane.top(), dither);
            largest_step = if has_digits { step } else { largest_step.max(step) };
            *sum += block_dot(rounded, &[1.0; BLOCK]);
            with_dither[entry] += block_dot(rounded, &self.plane_dither);
            for other in 0..=entry {
                self.gram[(entry, other)] += block_dot(&self.rounded[entry], &self.rounded[other]);
            }
        }
        for square in squared_steps.iter_mut().rev().take(blocks) {
            *square += largest_step * largest_step;
        }
    }

    fn finish(self) -> TermColumns {
        let max_squared_step = self.result.squared_steps.iter().copied().fold(0.0, f64::max);
        TermColumns { squares: self.gram.norm_bound(), max_squared_step, ..self.result }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_draws_tails_are_within_the_stated_variance_and_one_outlier_needs_it_all() {
        let (mut rng, mut worst) = (fastrand::Rng::with_seed(1), 0.0f64);
        for trial in 0..200_000 {
            let (size, spread) = (8.0 * rng.f64(), [0.0, 0.1, 1.0, 10.0][trial % 4]);
            let values: [f64; RUN] =
                std::array::from_fn(|i| size * (f64::from(i == 0) + spread * (rng.f64() - 0.5)));
            let mean = |of: &dyn Fn(f64) -> f64| values.map(of).iter().sum::<f64>() / RUN as f64;
            let centre = mean(&|it| it);
            let (variance, moment) =
                (mean(&|it| (it - centre).powi(2)), mean(&|it| libm::exp(it - centre)));
            worst = worst.max(2.0 * libm::log(moment) / (variance + 1e-9));
        }
        assert!((0.999 * DRAW_VARIANCES..DRAW_VARIANCES).contains(&worst), "{worst}");
    }
}
