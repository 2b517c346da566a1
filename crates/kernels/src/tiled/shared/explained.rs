//! Bounds how much of a variant's sum of squares a member's site covariates explain.
//!
//! The carrier count is limited by a residual sum of squares (see [`CarrierLimit`]), and that of a
//! prefix of the samples is a lower bound. Products over one prefix show for nearly every variant that
//! the limit is not reached, so that only the others need the exact regression.
//!
//! Let the columns Q be an orthonormal basis of the centred site covariates, and let u be the centred
//! dosage, with 0 where it is missing. Leaving out the missing samples lowers no eigenvalue of Q'Q by
//! more than the sum L of their leverages. So the regression explains at most |Q'u|² / (1 - L).
//!
//! [`CarrierLimit`]: cofit_regression::CarrierLimit

use cofit_regression::Design;
use cofit_regression::linalg::{add_scaled, dot};

use super::columns::{ByteColumns, ColumnSource, Dither, Precision};
use super::product::{RowBlock, Term};
use crate::simd::SimdVector;
use crate::simd::bytes::TILE_SAMPLES;

/// The prefix is this share of the samples. Derived: each carrier of a hard call adds about 8 to the
/// limit, so an eighth is the least that can suffice.
const PREFIX_SHARE: f64 = 0.25;
/// The length of the shortest prefix, unless the site is smaller. Tuned for speed.
const MIN_PREFIX_SAMPLES: usize = 2 * TILE_SAMPLES;
/// With more site covariates than this, the prefix is the shortest, as its basis takes long to find.
const MAX_COVARIATES_FOR_LONG_PREFIX: usize = 32;
/// A covariate is left out if the earlier ones explain all but this share of its sum of squares, which
/// is then only rounding error.
const MIN_INDEPENDENT_SHARE: f64 = 1e-20;
/// The number of standard deviations of rounding noise that the bound covers.
const SIGMAS: f64 = 8.0;

/// Returns the number of leading samples whose regressions bound the members' limits.
pub(super) fn prefix_samples(designs: &[&Design]) -> usize {
    let samples = designs[0].analysed.len();
    let is_wide = designs.iter().any(|d| d.site_covariate_count > MAX_COVARIATES_FOR_LONG_PREFIX);
    let share = if is_wide { 0 } else { (PREFIX_SHARE * samples as f64) as usize };
    share.max(MIN_PREFIX_SAMPLES).next_multiple_of(TILE_SAMPLES).min(samples)
}

/// One member's site covariates over the prefix.
pub(super) struct PrefixBasis {
    /// The columns Q, followed by each sample's leverage with the intercept.
    pub columns: ByteColumns,
    /// The number of analysed samples in the prefix.
    pub analysed: f64,
    /// The variance of the coarsest rounding in the columns.
    variance: f64,
}

impl PrefixBasis {
    /// Orthonormalises the covariates by the modified Gram-Schmidt process.
    pub(super) fn new<V: SimdVector<Real = f32>>(design: &Design, prefix: usize) -> Self {
        let analysed = &design.analysed[..prefix];
        let count = analysed.iter().filter(|&&analysed| analysed).count();
        let mut basis = vec![vec![(count as f64).powf(-0.5); count]];
        for covariate in design.site_covariates() {
            let mut rest = covariate[..count].to_vec();
            let before = dot(&rest, &rest);
            for earlier in &basis {
                let part = dot(earlier, &rest);
                add_scaled(&mut rest, -part, earlier);
            }
            let after = dot(&rest, &rest);
            if after > MIN_INDEPENDENT_SHARE * before {
                rest.iter_mut().for_each(|value| *value /= after.sqrt());
                basis.push(rest);
            }
        }
        let mut leverages = vec![0.0; count];
        for column in &basis {
            leverages.iter_mut().zip(column).for_each(|(sum, value)| *sum += value * value);
        }
        let factors = Vec::from_iter(basis[1..].iter().chain([&leverages]).map(|c| (1.0, &c[..])));
        let source = ColumnSource { analysed, weights: &vec![1.0; count], factors: &factors };
        let dither = Dither::new(&design.dither_key, "carrier limit");
        let columns = ByteColumns::new::<V>(source, Precision::Bytes(1), dither);
        Self { variance: columns.largest_variance(), columns, analysed: count as f64 }
    }

    /// Bounds the explained sum of squares for the row `at`. The terms are the columns' products with
    /// the missing dosages and with the distances, and `mean` is the mean distance in allele copies.
    pub(super) fn most_explained(
        &self,
        block: &RowBlock,
        at: usize,
        [missing, distance]: [Term; 2],
        mean: f64,
    ) -> f64 {
        let (covariates, step) = (self.columns.count() - 1, 1.0 / block.rows[at].denominator());
        // The columns add up to zero, so centring the others is the same as filling in the missing.
        let product = |c| step * block.sum(distance, c, at) + mean * block.sum(missing, c, at);
        let length = (0..covariates).map(|c| product(c).powi(2)).sum::<f64>().sqrt();
        // No distance exceeds 2, which bounds the sum of their squares.
        let variance = self.variance * 2.0 * mean * self.analysed;
        let most = length + SIGMAS * (covariates as f64 * variance).sqrt();
        let lost = block.sum(missing, covariates, at) + SIGMAS * block.variance(missing, at).sqrt();
        if lost < 1.0 { most * most / (1.0 - lost) } else { f64::INFINITY }
    }
}
