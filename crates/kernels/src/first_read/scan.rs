//! Prepares one scan's columns for the first read. They depend on no other scan.

use std::ops::Range;
use std::sync::Arc;

use cofit_core::Family;
use cofit_regression::linalg::PackedTriangle;
use cofit_regression::{BasisSummary, Design, Expansion, ExpansionVectors, SiteBasis};

use super::ancestry::PreparedAncestry;
use super::columns::{BLOCK, Columns, Dither, Format, Precision};
use super::planes::{Plane, ROUNDED_PLANES};
use super::recipe::{LINEAR, LOGISTIC, Sum, Term, mean_derivatives};
use crate::simd::register::{OnRegisters, Register};
use crate::small_matrix::SmallMatrix;
use crate::tiled::DesignRows;

/// Everything that the first read needs of one scan.
pub(crate) struct ScanColumns {
    pub(super) family: Family,
    pub(super) ancestry: Arc<PreparedAncestry>,
    /// The columns of all terms.
    pub(super) columns: Columns,
    /// The terms of the scan's recipe, in its order.
    pub(super) terms: Vec<TermColumns>,
    pub(super) summary: BasisSummary,
    /// Has each ancestry column's coefficients on the scan's basis.
    pub(super) ancestry_coordinates: SmallMatrix,
    pub centring: Centring,
    /// Each sample's values without rounding to integers.
    pub(super) rows: Arc<DesignRows>,
}

/// What the pooled mean dosage, which centres the genotype column, changes in an expansion.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct Centring {
    /// What a mean of 1 adds to the tangent's first entry.
    tangent: f64,
    /// The null score of the basis's first column.
    null_score: f64,
}

impl Centring {
    /// Turns an expansion for a mean of zero into that for `mean`.
    pub(crate) fn apply(
        self,
        mean: f64,
        (expansion, vectors): (&mut Expansion, ExpansionVectors<&mut [f64]>),
    ) {
        vectors.tangent[0] += mean * self.tangent;
        expansion.score -= mean * self.tangent * self.null_score;
    }
}

/// The work of rounding a design's columns. The design must be whole, and the basis must be its own and
/// have a column.
pub(crate) struct Preparation<'a>(pub &'a Design, pub &'a SiteBasis, pub Arc<DesignRows>);

impl OnRegisters for Preparation<'_> {
    type Output = ScanColumns;

    fn run<V: Register>(self) -> ScanColumns {
        ScanColumns::new::<V>(self.0, self.1, self.2)
    }
}

/// The columns of one sum, and the sizes that its rounding errors are proportional to.
pub(super) struct TermColumns {
    pub term: Term,
    /// The numbers of its columns, which are the digits of each of the sum's entries in turn.
    pub columns: Range<usize>,
    /// The sum of each entry's rounded column.
    pub totals: Vec<f64>,
    /// A bound on the sum of squares of any unit combination of the rounded columns.
    pub squares: f64,
    /// For each block, the square of the largest step of a last digit.
    pub squared_steps: Vec<f64>,
}

impl ScanColumns {
    fn new<V: Register>(design: &Design, basis: &SiteBasis, rows: Arc<DesignRows>) -> Self {
        let ancestry = PreparedAncestry::shared(&design.ancestry);
        let recipe = if design.family == Family::Linear { &LINEAR[..] } else { &LOGISTIC };
        let (mut terms, mut formats) = (Vec::new(), Vec::new());
        for &term in recipe {
            let builder = TermBuilder::new(term, formats.len(), basis.columns.len(), design.family);
            formats.resize(builder.result.columns.end, term.format);
            terms.push(builder);
        }
        let mut columns = Columns::zeros(formats.into_iter(), design.analysed.len());
        let mut ancestry_coordinates = vec![vec![0.0; basis.columns.len()]; ancestry.columns()];
        let (mut dither, mut next) = (Dither::new(&design.dither_key, "columns"), 0);
        let mut block = BasisBlock::new(basis);
        for (number, analysed) in design.analysed.chunks(BLOCK).enumerate() {
            V::enabled(
                #[inline(always)]
                || {
                    next = block.gather(basis, next, analysed);
                    for term in &mut terms {
                        term.add_block((number, &block, analysed), &mut columns, &mut dither);
                    }
                    for (column, sums) in
                        design.ancestry.columns.iter().zip(&mut ancestry_coordinates)
                    {
                        block.add_coordinates(&column[number * BLOCK..], sums);
                    }
                },
            );
        }
        let share = 1.0 - 0.5 * design.males.as_ref().map_or(0.0, |males| males.share);
        let BasisSummary { weight, null_score, .. } = &basis.summary;
        Self {
            rows,
            family: design.family,
            ancestry,
            terms: terms.into_iter().map(TermBuilder::finish).collect(),
            summary: basis.summary.clone(),
            ancestry_coordinates: SmallMatrix::from_fn(
                [basis.columns.len(), ancestry_coordinates.len()],
                |column, source| ancestry_coordinates[source][column],
            ),
            columns,
            centring: Centring { tangent: share * weight.sqrt(), null_score: null_score[0] },
        }
    }

    /// Returns the memory that the scan takes, with its share of what it has in common with others.
    pub(crate) fn memory_bytes(&self) -> usize {
        let own = self.columns.blocks.len();
        own + self.ancestry.memory_bytes() / Arc::strong_count(&self.ancestry)
    }
}

/// One block of a [`SiteBasis`], with zeros for the samples that are not analysed.
struct BasisBlock {
    /// The value of the first column for an analysed sample.
    constant: f64,
    residuals: [f64; BLOCK],
    derivatives: [[f64; BLOCK]; 4],
    leverages: [f64; BLOCK],
    columns: Vec<[f64; BLOCK]>,
}

impl BasisBlock {
    fn new(basis: &SiteBasis) -> Self {
        let zeros = [0.0; BLOCK];
        let (constant, columns) = (basis.columns[0][0], vec![zeros; basis.columns.len()]);
        Self { constant, residuals: zeros, derivatives: [zeros; 4], leverages: zeros, columns }
    }

    /// Takes the samples from analysed sample number `first` on, and returns the number of the next.
    #[inline(always)]
    fn gather(&mut self, basis: &SiteBasis, first: usize, analysed: &[bool]) -> usize {
        let places = Vec::from_iter((0..analysed.len()).filter(|&place| analysed[place]));
        let spread = |values: &[f64], block: &mut [f64; BLOCK]| {
            block.fill(0.0);
            places
                .iter()
                .zip(&values[first..])
                .for_each(|(&place, &value)| block[place % BLOCK] = value);
        };
        basis.columns.iter().zip(&mut self.columns).for_each(|(all, block)| spread(all, block));
        spread(&basis.residuals, &mut self.residuals);
        spread(&basis.leverages, &mut self.leverages);
        let [c1, c2, c3, c4] = &mut self.derivatives;
        spread(&basis.weights, c1);
        spread(&basis.probabilities[0], c2);
        spread(&basis.probabilities[1], c3);
        for i in 0..BLOCK {
            [c1[i], c2[i], c3[i], c4[i]] = mean_derivatives(c1[i], c3[i] - c2[i], |number| number);
        }
        first + places.len()
    }

    /// Writes the exact column of one of a sum's entries.
    #[inline(always)]
    fn column(&self, sum: Sum, entry: usize, to: &mut [f64; BLOCK]) {
        let [c1, c2, ..] = &self.derivatives;
        let (weights, others) = match sum {
            Sum::Score => (&self.residuals, &[1.0; BLOCK]),
            Sum::Phi(j) => (&self.derivatives[j - 2], &[1.0; BLOCK]),
            Sum::Intercept(j) => (&self.derivatives[j - 1], &self.columns[0]),
            Sum::Covariates(j) => (&self.derivatives[j - 1], &self.columns[1 + entry]),
            Sum::SixthMoment => (c1, &[1.0; BLOCK]),
            Sum::SlopeSize | Sum::SignedSlope => (c2, &self.leverages),
            Sum::WeightedSquares => (c1, &self.leverages),
        };
        for i in 0..BLOCK {
            let product = weights[i] * others[i];
            to[i] = if sum == Sum::SlopeSize { product.abs() } else { product };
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
    /// Whether the column has one value for all analysed samples, which needs no rounding.
    is_indicator: bool,
    /// The Gram matrix of the rounded columns so far.
    gram: PackedTriangle,
    /// The current block of each entry's rounded column.
    rounded: Vec<[f64; BLOCK]>,
}

impl TermBuilder {
    /// Starts a term whose columns are numbered from `first`, for a basis with this many columns.
    fn new(term: Term, first: usize, basis_columns: usize, family: Family) -> Self {
        let entries = if let Sum::Covariates(_) = term.sum { basis_columns - 1 } else { 1 };
        let (columns, totals) = (first..first + entries * term.digits, vec![0.0; entries]);
        Self {
            result: TermColumns { term, columns, totals, squares: 0.0, squared_steps: Vec::new() },
            is_indicator: family == Family::Linear
                && term.format == Format::Values(Precision::Byte),
            gram: PackedTriangle::zeros(entries),
            rounded: vec![[0.0; BLOCK]; entries],
        }
    }

    #[inline(always)]
    fn add_block(
        &mut self,
        (number, block, analysed): (usize, &BasisBlock, &[bool]),
        all: &mut Columns,
        dither: &mut Dither,
    ) {
        let TermColumns { term, columns, totals, squared_steps, .. } = &mut self.result;
        let top =
            if let Plane::Rounded(plane) = term.plane { ROUNDED_PLANES[plane].top() } else { 0.0 };
        let mut largest_step: f64 = 0.0;
        for (entry, sum) in totals.iter_mut().enumerate() {
            let (first, rounded) = (columns.start + entry * term.digits, &mut self.rounded[entry]);
            block.column(term.sum, entry, rounded);
            let mut step = 0.0;
            if self.is_indicator {
                let value = if term.sum == Sum::Phi(2) { 1.0 } else { block.constant };
                all.set_indicator((number, first), analysed, value);
            } else {
                let exact = std::mem::replace(rounded, [0.0; BLOCK]);
                for column in first..first + term.digits {
                    let mut rest = exact;
                    rest.iter_mut().zip(&*rounded).for_each(|(rest, done)| *rest -= done);
                    step = all.set((number, column), &mut rest, top, dither);
                    rounded.iter_mut().zip(&rest).for_each(|(done, more)| *done += more);
                }
            }
            largest_step = largest_step.max(step);
            *sum += block_dot(rounded, &[1.0; BLOCK]);
            for other in 0..=entry {
                self.gram[(entry, other)] += block_dot(&self.rounded[entry], &self.rounded[other]);
            }
        }
        squared_steps.push(largest_step * largest_step);
    }

    fn finish(self) -> TermColumns {
        TermColumns { squares: self.gram.norm_bound(), ..self.result }
    }
}

/// Returns the inner product of two blocks. It has enough running sums for the widest registers, and the
/// same number with any other.
#[inline(always)]
fn block_dot(a: &[f64; BLOCK], b: &[f64; BLOCK]) -> f64 {
    const SUMS: usize = 32;
    let mut sums = [0.0; SUMS];
    for (a, b) in a.as_chunks::<SUMS>().0.iter().zip(b.as_chunks::<SUMS>().0) {
        for i in 0..SUMS {
            sums[i] += a[i] * b[i];
        }
    }
    let mut eight = [0.0; 8];
    for i in 0..8 {
        eight[i] = (sums[i] + sums[i + 8]) + (sums[i + 16] + sums[i + 24]);
    }
    eight.iter().sum()
}
