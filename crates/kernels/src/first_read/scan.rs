//! Prepares one scan's columns for the first read. They depend on no other scan.

use std::array::from_fn;
use std::sync::Arc;

use cofit_core::Family;
use cofit_regression::linalg::{PackedTriangle, dot, total};
use cofit_regression::{BasisSummary, Design, SiteBasis};

use super::ancestry::PreparedAncestry;
use super::columns::{BLOCK, Columns, Dither, Precision};
use super::planes::{Plane, ROUNDED_PLANES};
use super::recipe::{LINEAR, LOGISTIC, Sum, Term, mean_derivatives};
use crate::simd::register::{OnRegisters, Register};
use crate::tiled::BasisRows;

/// Everything that the first read needs of one scan.
pub(crate) struct ScanColumns {
    pub(super) family: Family,
    pub(super) ancestry: Arc<PreparedAncestry>,
    /// The terms of the scan's recipe, in its order.
    pub(super) terms: Vec<TermColumns>,
    pub(super) summary: BasisSummary,
    /// Each ancestry column's coefficients on the scan's basis.
    pub(super) ancestry_coordinates: Vec<Vec<f64>>,
    /// The share of the pooled mean dosage that centres the genotype column.
    pub(super) centring: f64,
    /// Each sample's values without rounding to integers.
    pub(crate) rows: BasisRows,
}

/// The work of rounding a design's columns. The design must be whole, and the basis must be its own and
/// have a column.
pub(crate) struct Preparation<'a>(pub &'a Design, pub &'a SiteBasis);

impl OnRegisters for Preparation<'_> {
    type Output = ScanColumns;

    fn run<V: Register>(self) -> ScanColumns {
        ScanColumns::new::<V>(self.0, self.1)
    }
}

/// The columns of one sum, and the sizes that its rounding errors are proportional to.
pub(super) struct TermColumns {
    pub term: Term,
    /// The digits of each of the sum's entries in turn.
    pub columns: Columns,
    /// The sum of each entry's rounded column.
    pub totals: Vec<f64>,
    /// A bound on the sum of squares of any unit combination of the rounded columns.
    pub squares: f64,
    /// For each block, the square of the largest step of a last digit.
    pub squared_steps: Vec<f64>,
}

impl ScanColumns {
    fn new<V: Register>(design: &Design, basis: &SiteBasis) -> Self {
        let ancestry = PreparedAncestry::shared(&design.ancestry);
        let recipe = if design.family == Family::Linear { &LINEAR[..] } else { &LOGISTIC };
        let mut terms =
            Vec::from_iter(recipe.iter().map(|&term| TermBuilder::new(term, design, basis)));
        let (mut dither, mut next) = (Dither::new(&design.dither_key, "columns"), 0);
        let mut block = BasisBlock::new(basis.columns.len());
        for (number, analysed) in design.analysed.chunks(BLOCK).enumerate() {
            let halved = design.ancestry.halved.as_ref().map(|halved| &halved[number * BLOCK..]);
            V::enabled(
                #[inline(always)]
                || {
                    next = block.gather(basis, next, analysed, halved);
                    for term in terms.iter_mut().filter(|term| !term.is_indicator) {
                        term.add_block(number, &block, &mut dither);
                    }
                },
            );
        }
        let coordinates = |column: &Vec<f64>| {
            let values =
                column.iter().zip(&design.analysed).filter(|(_, is_analysed)| **is_analysed);
            basis.coordinates(&Vec::from_iter(values.map(|(&value, _)| value)))
        };
        Self {
            rows: BasisRows::new(design, basis),
            family: design.family,
            ancestry,
            terms: terms.into_iter().map(TermBuilder::finish).collect(),
            summary: basis.summary.clone(),
            ancestry_coordinates: design.ancestry.columns.iter().map(coordinates).collect(),
            centring: 1.0 - 0.5 * design.males.as_ref().map_or(0.0, |males| males.share),
        }
    }

    /// Returns the memory that the scan takes, with its share of what it has in common with others.
    pub(crate) fn memory_bytes(&self) -> usize {
        let own: usize = self.terms.iter().map(|term| term.columns.memory_bytes()).sum();
        own + self.rows.memory_bytes()
            + self.ancestry.memory_bytes() / Arc::strong_count(&self.ancestry)
    }
}

/// One block of a [`SiteBasis`], with zeros for the samples that are not analysed.
struct BasisBlock {
    /// The residuals, halved where the dosage is.
    residuals: [f64; BLOCK],
    derivatives: [[f64; BLOCK]; 4],
    leverages: [f64; BLOCK],
    columns: Vec<[f64; BLOCK]>,
}

impl BasisBlock {
    fn new(columns: usize) -> Self {
        let zeros = [0.0; BLOCK];
        Self {
            residuals: zeros,
            derivatives: [zeros; 4],
            leverages: zeros,
            columns: vec![zeros; columns],
        }
    }

    /// Takes the samples from analysed sample number `first` on, and returns the number of the next.
    #[inline(always)]
    fn gather(
        &mut self,
        basis: &SiteBasis,
        first: usize,
        analysed: &[bool],
        halved: Option<&[bool]>,
    ) -> usize {
        let places = Vec::from_iter((0..analysed.len()).filter(|&place| analysed[place]));
        let spread = |values: &[f64]| {
            let mut block = [0.0; BLOCK];
            places
                .iter()
                .zip(&values[first..])
                .for_each(|(&place, &value)| block[place % BLOCK] = value);
            block
        };
        self.columns.iter_mut().zip(&basis.columns).for_each(|(block, all)| *block = spread(all));
        (self.residuals, self.leverages) = (spread(&basis.residuals), spread(&basis.leverages));
        for (residual, &is_halved) in self.residuals.iter_mut().zip(halved.unwrap_or_default()) {
            *residual *= if is_halved { 0.5 } else { 1.0 };
        }
        let [w, p, q] = [&basis.weights, &basis.probabilities[0], &basis.probabilities[1]]
            .map(|all| spread(all));
        for place in 0..BLOCK {
            for (j, value) in
                mean_derivatives(w[place], q[place] - p[place]).into_iter().enumerate()
            {
                self.derivatives[j][place] = value;
            }
        }
        first + places.len()
    }

    /// Returns the exact column of one of a sum's entries.
    #[inline(always)]
    fn column(&self, sum: Sum, entry: usize) -> [f64; BLOCK] {
        let times =
            |j: usize, other: &[f64; BLOCK]| from_fn(|i| self.derivatives[j - 1][i] * other[i]);
        match sum {
            Sum::Score => self.residuals,
            Sum::Phi(j) => self.derivatives[j - 2],
            Sum::Intercept(j) => times(j, &self.columns[0]),
            Sum::Covariates(j) => times(j, &self.columns[1 + entry]),
            Sum::SixthMoment => self.derivatives[0],
            Sum::SlopeSize => times(2, &self.leverages).map(f64::abs),
            Sum::SignedSlope => times(2, &self.leverages),
            Sum::WeightedSquares => times(1, &self.leverages),
        }
    }
}

/// A term whose columns are being rounded.
struct TermBuilder {
    result: TermColumns,
    /// Whether the column has one value for all analysed samples, and so was complete from the start.
    is_indicator: bool,
    /// The Gram matrix of the rounded columns so far.
    gram: PackedTriangle,
    /// The current block of each entry's rounded column.
    rounded: Vec<[f64; BLOCK]>,
}

impl TermBuilder {
    fn new(term: Term, design: &Design, basis: &SiteBasis) -> Self {
        let entries = if let Sum::Covariates(_) = term.sum { basis.columns.len() - 1 } else { 1 };
        let (samples, mut gram) = (design.analysed.len(), PackedTriangle::zeros(entries));
        let is_indicator = design.family == Family::Linear && term.precision == Precision::Byte;
        let columns = if is_indicator {
            let value = if term.sum == Sum::Phi(2) { 1.0 } else { basis.columns[0][0] };
            gram[(0, 0)] = value * value * basis.summary.weight;
            Columns::indicator(&design.analysed, value)
        } else {
            Columns::zeros(term.precision, entries * term.digits, samples)
        };
        let (totals, squared_steps) = (vec![0.0; entries], vec![0.0; samples.div_ceil(BLOCK)]);
        let result = TermColumns { term, columns, totals, squares: 0.0, squared_steps };
        Self { result, is_indicator, gram, rounded: vec![[0.0; BLOCK]; entries] }
    }

    #[inline(always)]
    fn add_block(&mut self, number: usize, block: &BasisBlock, dither: &mut Dither) {
        let TermColumns { term, columns, totals, squared_steps, .. } = &mut self.result;
        let top =
            if let Plane::Rounded(plane) = term.plane { ROUNDED_PLANES[plane].top() } else { 0.0 };
        for (entry, sum) in totals.iter_mut().enumerate() {
            let (exact, mut rounded, mut step) = (block.column(term.sum, entry), [0.0; BLOCK], 0.0);
            for digit in 0..term.digits {
                let mut rest = from_fn(|i| exact[i] - rounded[i]);
                step = columns.set((number, entry * term.digits + digit), &mut rest, top, dither);
                rounded = from_fn(|i| rounded[i] + rest[i]);
            }
            squared_steps[number] = squared_steps[number].max(step * step);
            *sum += total(&rounded);
            self.rounded[entry] = rounded;
            for other in 0..=entry {
                self.gram[(entry, other)] += dot(&self.rounded[entry], &self.rounded[other]);
            }
        }
    }

    fn finish(self) -> TermColumns {
        TermColumns { squares: self.gram.norm_bound(), ..self.result }
    }
}
