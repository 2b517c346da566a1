//! Stores a scan's basis and null fit with one row for each sample, so that a variant's carriers are
//! cheap to fetch.
//!
//! The logistic likelihood stays the same if a sample's outcome is flipped and its row is negated. Every
//! sample whose null probability exceeds ½ is stored that way, so that no kernel needs a second case
//! to keep a probability near 1 from cancelling. A sample's *sign* is -1 if it is flipped, 0 if it is
//! not analysed, and 1 otherwise.

use bytemuck::{cast_slice, cast_slice_mut};
use cofit_core::Family;
use cofit_regression::{BasisSummary, Design, SiteBasis};
use memmap2::MmapMut;

use super::exact_columns::ExactColumns;
use super::expansion::Moments;
use super::rows::zeros;
use crate::simd::{MAX_LANES, Real, SimdVector, prefetch};

// These are the indices within a row. After the basis comes the number of copies of the chromosome,
// as a share of two, if the males' dosages are halved.
/// A logistic model's probability, which is negated for a control. A linear model's residual.
pub(super) const NULL_FIT: usize = 0;
/// What float32 leaves of the entry before.
pub(super) const NULL_FIT_REST: usize = 1;
/// The sample's sign times |z|². The rest of z follows, also times the sign.
pub(super) const LEVERAGE: usize = 2;

/// The smallest stored probability. It keeps the outcome in its sign.
const MIN_PROBABILITY: f64 = 1e-30;
/// Float32 is used only if the weights add up to at least this, and no sample's |z| exceeds its
/// reciprocal. Derived: then neither [`MIN_PROBABILITY`] nor the range of a float32 matters.
const MIN_SINGLE_WEIGHT: f64 = 1e-6;

/// Some samples' values at the null fit, one in each lane. The sign, the residual and the weight are zero
/// for a sample that is not analysed.
pub(crate) struct NullSamples<D> {
    pub sign: D,
    pub residual: D,
    pub weight: D,
    /// The probability of being a control, less that of being a case. A linear model has none.
    pub q_less_p: D,
    /// The sample's |z|², without the first column.
    pub leverage: D,
}

/// A scan's basis z and null fit, in float32 rows and in float64 columns.
pub(crate) struct BasisRows {
    pub(super) family: Family,
    /// The number of columns in the basis.
    pub(super) columns: usize,
    /// The value of the basis's first column.
    pub(super) constant: f64,
    pub(super) summary: BasisSummary,
    /// The pooled share of males, if their dosages are halved.
    pub(super) male_share: Option<f64>,
    pub(super) samples: usize,
    /// The distance between rows. With up to 14 columns, a row lies in one cache line.
    stride: usize,
    /// One row for each sample in the store, and one more of zeros for unused lanes.
    rows: MmapMut,
    pub(super) exact: ExactColumns,
    pub(super) moments: Moments,
}

impl BasisRows {
    /// Where a row would hold the first column of z. The others follow, times the sample's sign.
    pub(crate) const FIRST_COLUMN: usize = LEVERAGE;

    /// Transposes `basis`, which must be that of `design` and have at least one column.
    pub(crate) fn new(design: &Design, basis: &SiteBasis) -> Self {
        let (columns, samples) = (basis.columns.len(), design.analysed.len());
        let stride = (LEVERAGE + columns + usize::from(design.males.is_some())).next_multiple_of(8);
        // A vector that starts in the last row may end beyond it.
        let mut rows = zeros((samples + 1) * stride + MAX_LANES);
        let all = cast_slice_mut::<_, f32>(&mut rows).chunks_exact_mut(stride);
        let analysed = all.zip(&design.analysed).filter_map(|(row, &is)| is.then_some(row));
        let constant = basis.columns[0][0];
        for (index, row) in analysed.enumerate() {
            let [p, q] = basis.probabilities.each_ref().map(|column| column[index]);
            let (sign, residual) = (if p > q { -1.0 } else { 1.0 }, basis.residuals[index]);
            let null_fit = match design.family {
                Family::Logistic => p.min(q).max(MIN_PROBABILITY).copysign(sign * residual),
                Family::Linear => residual,
            };
            row[NULL_FIT] = null_fit as f32;
            row[NULL_FIT_REST] = (null_fit - f64::from(row[NULL_FIT])) as f32;
            let leverage = (basis.leverages[index] + constant * constant).min(f32::MAX.into());
            row[LEVERAGE] = (sign * leverage) as f32;
            for (slot, column) in row[LEVERAGE + 1..].iter_mut().zip(&basis.columns[1..]) {
                *slot = (sign * column[index]) as f32;
            }
            if let Some(males) = &design.males {
                row[LEVERAGE + columns] = 1.0 - 0.5 * males.indicator[index] as f32;
            }
        }
        Self {
            family: design.family,
            columns,
            constant,
            summary: basis.summary.clone(),
            male_share: design.males.as_ref().map(|males| males.share),
            samples,
            stride,
            rows,
            exact: ExactColumns::new(design, basis),
            moments: Moments::default(),
        }
    }

    /// Returns the number of columns in the basis.
    pub(crate) fn columns(&self) -> usize {
        self.columns
    }

    /// Returns the memory that the rows and columns take, without what other scans share.
    pub(crate) fn memory_bytes(&self) -> usize {
        self.rows.len() + self.exact.memory_bytes()
    }

    /// Returns the value of the basis's first column.
    pub(crate) fn constant(&self) -> f64 {
        self.constant
    }

    /// Returns the values of the first `D::COUNT` of `samples` at the null fit.
    #[inline(always)]
    pub(crate) fn samples<D: SimdVector<Real = f64>>(&self, samples: &[u32]) -> NullSamples<D> {
        let mut entries = [D::zeroed(); MAX_LANES];
        for (entries, &sample) in entries.iter_mut().zip(&samples[..D::COUNT]) {
            *entries = D::from_split(self.row(sample as usize), &[0; MAX_LANES]);
        }
        D::transpose(&mut entries);
        let (null_fit, signed) = (entries[NULL_FIT] + entries[NULL_FIT_REST], entries[LEVERAGE]);
        let (one, p) = (D::of(1.0), null_fit.abs());
        let sign = (signed * D::of(f64::MAX)).max(D::of(-1.0)).min(one);
        let (residual, weight) = match self.family {
            Family::Linear => (null_fit, sign),
            Family::Logistic => (sign * (null_fit.sign().max(D::zeroed()) - p), p * (one - p)),
        };
        let leverage = signed.abs() - D::of(self.constant * self.constant);
        NullSamples { sign, residual, weight, q_less_p: sign * (one - p - p), leverage }
    }

    /// Returns whether the float32 rows may be used for sums.
    pub(super) fn suits_singles(&self) -> bool {
        self.summary.weight >= MIN_SINGLE_WEIGHT && self.summary.longest * MIN_SINGLE_WEIGHT <= 1.0
    }

    /// Returns the number of entries in a row.
    pub(super) fn width(&self) -> usize {
        LEVERAGE + self.columns + usize::from(self.male_share.is_some())
    }

    /// Returns a sample's row and all that follows it. Beyond the last sample, the row is zero.
    #[inline(always)]
    pub(crate) fn row(&self, sample: usize) -> &[f32] {
        &self.numbers()[sample.min(self.samples) * self.stride..]
    }

    #[inline(always)]
    fn numbers(&self) -> &[f32] {
        cast_slice(&self.rows)
    }

    /// Prefetches a sample's row.
    #[inline(always)]
    pub(crate) fn prefetch(&self, sample: usize) {
        prefetch(&self.rows, sample * self.stride);
        if self.stride > MAX_LANES {
            for entry in (MAX_LANES..self.stride).step_by(MAX_LANES) {
                prefetch(&self.rows, sample * self.stride + entry + 7);
            }
        }
    }

    /// Turns coefficients of z into those of the columns of a tile of `V`.
    pub(super) fn tile_coefficients<V: SimdVector>(&self, of_basis: &[f64]) -> Vec<f64> {
        if V::Real::IS_SINGLE {
            self.scale_first(of_basis)
        } else {
            self.exact.coefficients(of_basis)
        }
    }

    /// Turns products with the columns of a tile of `V` into products with z.
    pub(super) fn basis_products<V: SimdVector>(&self, of_tile: &[f64]) -> Vec<f64> {
        if V::Real::IS_SINGLE { self.scale_first(of_tile) } else { self.exact.products(of_tile) }
    }

    fn scale_first(&self, vector: &[f64]) -> Vec<f64> {
        let mut scaled = vector.to_vec();
        scaled[0] *= self.constant;
        scaled
    }
}

/// Returns the sign of the sample with this row.
#[inline(always)]
pub(super) fn sign_of(row: &[f32]) -> f64 {
    f64::from(i32::from(row[LEVERAGE] > 0.0) - i32::from(row[LEVERAGE] < 0.0))
}

/// Returns a row's [`NULL_FIT`], with its rest.
#[inline(always)]
pub(super) fn null_fit_of(row: &[f32]) -> f64 {
    f64::from(row[NULL_FIT]) + f64::from(row[NULL_FIT_REST])
}
