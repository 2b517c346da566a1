//! Chooses how many bytes each of a member's sums gets, and prepares its columns.

use cofit_core::Family;
use cofit_regression::linalg::total;
use cofit_regression::{Design, NullTerms, series};

use super::columns::{ByteColumns, ColumnSource, Dither, Precision};
use super::explained::PrefixBasis;
use crate::simd::bytes::ByteKernel;

/// A rare binary trait's cross information gets a second byte at a site with at most this many
/// analysed samples. Rounding noise makes the vector's squared length too large, by a share that falls
/// with the site's size. The limit affects only speed.
const MAX_SAMPLES_FOR_FINE_CROSS: usize = 30_000;

/// One of the sums of a power of h times some columns.
pub(super) struct SeriesSum {
    pub exponent: i32,
    /// The number of bytes to which the power is rounded.
    pub bytes: usize,
    /// The index in [`TiledMember::columns`].
    pub columns: usize,
    /// The position of the first value among the member's numbers in the reply.
    pub place: usize,
    /// The position of the variance.
    pub variance_place: usize,
}

/// One member's columns as bytes.
pub(super) struct TiledMember {
    /// The indicator of the analysed samples, and then the columns of [`Self::sums`].
    pub columns: Vec<ByteColumns>,
    pub sums: Vec<SeriesSum>,
    pub residuals: ByteColumns,
    /// The sum of the residuals before they were rounded.
    pub residual_total: f64,
    pub analysed: f64,
    /// This is `None` for a member without site covariates.
    pub prefix: Option<PrefixBasis>,
}

impl TiledMember {
    /// The index of the indicator of the analysed samples in [`Self::columns`].
    const ANALYSED: usize = 0;

    pub(super) fn new<K: ByteKernel>(design: &Design, prefix_samples: usize) -> Self {
        let terms = design.null_terms();
        let ([weights, slopes, curvatures], whitened) = (&terms.weights, whitened(design, &terms));
        let round = |purpose, weights: &[f64], factors: &[_], precision| {
            let source = ColumnSource { analysed: &design.analysed, weights, factors };
            ByteColumns::new::<K::Singles>(
                source,
                precision,
                Dither::new(&design.dither_key, purpose),
            )
        };
        let bytes = |count: usize| match K::PREFERS_SMALL && count > 1 {
            true => Precision::SmallDigits(count * 3 / 2),
            false => Precision::Bytes(count),
        };
        let is_noisy =
            design.family == Family::Linear || weights.len() <= MAX_SAMPLES_FOR_FINE_CROSS;
        let cross_bytes = 1 + usize::from(design.needs_fine_cross && is_noisy);
        let cross_precision =
            if design.needs_fine_cross { bytes(cross_bytes) } else { coarsest::<K>() };
        let mut columns = vec![
            round("analysed", &vec![1.0; weights.len()], &[], Precision::Indicator),
            round("cross", weights, &whitened, cross_precision),
        ];
        let scalar = |exponent, bytes, columns, place| SeriesSum {
            exponent,
            bytes,
            columns,
            place,
            variance_place: place + series::VARIANCE,
        };
        let (place, variance_place) = (series::VECTORS, series::CROSS_VARIANCE);
        let cross = SeriesSum { exponent: 1, bytes: 1, columns: 1, place, variance_place };
        let sums = match design.family {
            Family::Linear => {
                vec![
                    SeriesSum { bytes: cross_bytes, ..cross },
                    scalar(2, 3, Self::ANALYSED, series::SECOND),
                ]
            }
            Family::Logistic => {
                let mut keep = |rounded| {
                    columns.push(rounded);
                    columns.len() - 1
                };
                let slope = SeriesSum {
                    exponent: 2,
                    bytes: 1,
                    columns: keep(round("slope", slopes, &whitened, coarsest::<K>())),
                    place: series::VECTORS + whitened.len(),
                    variance_place: series::SLOPE_VARIANCE,
                };
                vec![
                    cross,
                    slope,
                    scalar(2, 2, keep(round("second", weights, &[], bytes(2))), series::SECOND),
                    scalar(3, 2, keep(round("third", slopes, &[], coarsest::<K>())), series::THIRD),
                    scalar(
                        4,
                        1,
                        keep(round("fourth", curvatures, &[], coarsest::<K>())),
                        series::FOURTH,
                    ),
                    scalar(
                        6,
                        1,
                        keep(round("sixth", weights, &[], coarsest::<K>())),
                        series::SIXTH,
                    ),
                ]
            }
        };
        Self {
            columns,
            sums,
            residuals: round("score", &terms.residuals, &[], bytes(4)),
            residual_total: total(&terms.residuals),
            analysed: weights.len() as f64,
            prefix: (design.site_covariate_count > 0)
                .then(|| PrefixBasis::new::<K::Singles>(design, prefix_samples)),
        }
    }

    pub(super) fn is_analysed(&self) -> &ByteColumns {
        &self.columns[Self::ANALYSED]
    }

    pub(super) fn memory_bytes(&self) -> usize {
        let others = self.prefix.iter().map(|basis| &basis.columns).chain([&self.residuals]);
        self.columns.iter().chain(others).map(ByteColumns::memory_bytes).sum()
    }
}

/// Returns the leader's columns w z from which the direction is chosen. They have their own dither,
/// so that h does not depend on the rounding of any column that multiplies it.
pub(super) fn leader_columns<K: ByteKernel>(leader: &Design) -> ByteColumns {
    let terms = leader.null_terms();
    let factors = &whitened(leader, &terms);
    let source = ColumnSource { analysed: &leader.analysed, weights: &terms.weights[0], factors };
    ByteColumns::new::<K::Singles>(
        source,
        coarsest::<K>(),
        Dither::new(&leader.dither_key, "direction"),
    )
}

/// Returns the precision that is multiplied fastest.
fn coarsest<K: ByteKernel>() -> Precision {
    if K::PREFERS_SMALL { Precision::Small } else { Precision::Bytes(1) }
}

/// Returns each design column with the constant that whitens it.
fn whitened<'a>(design: &'a Design, terms: &NullTerms) -> Vec<(f64, &'a [f64])> {
    let mut columns: Vec<_> = design.columns.iter().map(|column| (1.0, &column[..])).collect();
    columns[0].0 = terms.first_column_scale;
    columns
}
