//! Stores a scan's null fit and its own [`Sources`], with one row for each sample.
//!
//! The logistic likelihood stays the same if a sample's outcome is flipped and its columns are negated.
//! The kernels do that to every sample whose null probability exceeds ½, so that they need no second case
//! to keep a probability near 1 from cancelling. A sample's *sign* is -1 if it is flipped, 0 if it is
//! not analysed, and 1 otherwise.

use std::sync::{Arc, OnceLock};

use bytemuck::{cast, cast_slice, pod_read_unaligned};
use cofit_core::Family;
use cofit_regression::linalg::lanes::Lanes;
use cofit_regression::{BasisSummary, CovariateRows, Design, SiteBasis};

use super::analysed::AnalysedSamples;
use super::expansion::Moments;
use super::newton::NonCarrierExpansion;
use super::row_matrix::RowMatrix;
use super::sources::Sources;
use crate::simd::{Real, SimdVector, reals};

// These are the indices within a row. If the males' dosages are halved, the own sources are followed by
// each dosage's factor. A row of float32 ends in what that type leaves of `NULL_FIT`.
/// A linear model's residual. In a logistic model its sign gives the flipped outcome, and its size is the
/// smaller probability in float32, and the size of the linear predictor in float64.
pub(super) const NULL_FIT: usize = 0;
/// The sample's sign times |z|².
pub(super) const LEVERAGE: usize = 1;
pub(super) const OWN_SOURCES: usize = 2;

/// The smallest probability in float32. It keeps the outcome in its sign.
const MIN_PROBABILITY: f64 = 1e-30;
/// Float32 is used only if the weights add up to at least this, and no sample's |z| exceeds its
/// reciprocal. Derived: then neither [`MIN_PROBABILITY`] nor the range of a float32 matters.
const MIN_SINGLE_WEIGHT: f64 = 1e-6;

/// The number of lanes in a float64 vector.
const BATCH: usize = 8;

/// Returns the samples' signs, given their rows' [`LEVERAGE`].
#[inline(always)]
pub(super) fn sign_of<V: SimdVector>(signed: V) -> V {
    (signed * V::of(1e30)).max(V::of(-1.0)).min(V::of(1.0))
}

/// Some samples' values at the null fit, one in each lane. The sign, the residual and the weight are zero
/// for a sample that is not analysed.
pub(crate) struct NullSamples<D> {
    pub sign: D,
    pub residual: D,
    pub weight: D,
    /// The probability of being a control, less that of being a case.
    pub q_less_p: D,
    /// The sample's |z|², without the first column.
    pub leverage: D,
}

/// A scan's design in the layout that the tiled kernels read.
pub(crate) struct DesignRows {
    pub(super) family: Family,
    /// The number of samples in the store, analysed or not.
    pub(super) samples: usize,
    /// The analysed ones, if many are not.
    pub(super) analysed: Option<AnalysedSamples>,
    pub(super) design_columns: usize,
    /// The value of the design's first column.
    pub(super) design_constant: f64,
    /// The value of the basis's first column.
    pub(super) constant: f64,
    pub(crate) summary: BasisSummary,
    /// This site's share of the scan's analysed samples. It affects only the speed.
    pub(crate) sample_share: f64,
    /// The pooled share of males, if their dosages are halved.
    pub(crate) male_share: Option<f64>,
    /// The conditioning variants' dosages, with a zero for each sample that is not analysed.
    pub(super) conditioning: Vec<Vec<f64>>,
    pub(super) sources: Sources,
    /// These rows are empty unless the scan is logistic and has a basis.
    singles: RowMatrix,
    doubles: RowMatrix,
    pub(super) moments: Moments,
    /// This is computed when a rare variant's Newton-Raphson round first needs it.
    pub(super) non_carriers: OnceLock<NonCarrierExpansion>,
}

impl DesignRows {
    /// Transposes a design that is whole. Expansions need its `basis`, which must then have a column.
    pub(crate) fn new(design: &Design, basis: Option<&SiteBasis>) -> Self {
        let (sources, own) =
            basis.map_or_else(|| Sources::of_design(design), |it| Sources::of_basis(design, it));
        let (samples, width) = (design.analysed.len(), OWN_SOURCES + own.len());
        let width = width + usize::from(design.males.is_some());
        let probabilities = basis.filter(|_| design.family.is_binary()).map(|it| &it.probabilities);
        let mut singles = RowMatrix::zeros::<f32>(samples, probabilities.map_or(0, |_| width + 1));
        let mut doubles = RowMatrix::zeros::<f64>(samples, width);
        let constant = basis.map_or(1.0, |basis| basis.columns[0][0]);
        for (index, sample) in (0..samples).filter(|&sample| design.analysed[sample]).enumerate() {
            let (predictor, outcome) = (design.predictor[index], design.outcome[index]);
            let (sign, row) =
                (if predictor > 0.0 { -1.0 } else { 1.0 }, doubles.row_mut::<f64>(sample));
            row[NULL_FIT] = match design.family {
                Family::Logistic => predictor.copysign(sign * (outcome - 0.5)),
                Family::Linear => outcome,
            };
            row[LEVERAGE] =
                sign * (constant * constant + basis.map_or(0.0, |it| it.leverages[index]));
            row[OWN_SOURCES..].iter_mut().zip(&own).for_each(|(slot, own)| *slot = own[index]);
            if let Some(males) = &design.males {
                row[width - 1] = 1.0 - 0.5 * males.indicator[index];
            }

            let Some([p, q]) = probabilities else { continue };
            let null_fit = p[index].min(q[index]).max(MIN_PROBABILITY).copysign(row[NULL_FIT]);
            let short = singles.row_mut::<f32>(sample);
            let rounded = row.iter().map(|&value| (value as f32).clamp(f32::MIN, f32::MAX));
            short.iter_mut().zip(rounded).for_each(|(slot, value)| *slot = value);
            short[NULL_FIT] = null_fit as f32;
            short[width] = (null_fit - f64::from(short[NULL_FIT])) as f32;
        }
        let of_analysed = |all: &Vec<f64>| {
            all.iter().zip(&design.analysed).map(|(&it, &is)| if is { it } else { 0.0 }).collect()
        };
        Self {
            family: design.family,
            samples,
            analysed: AnalysedSamples::new(&design.analysed),
            design_columns: design.columns.len(),
            design_constant: design.constant(),
            constant,
            summary: basis.map(|basis| basis.summary.clone()).unwrap_or_default(),
            sample_share: design.outcome.len() as f64 / design.pooled.samples,
            male_share: design.males.as_ref().map(|males| males.share),
            conditioning: design.conditioning.iter().map(of_analysed).collect(),
            sources,
            singles,
            doubles,
            moments: Moments::default(),
            non_carriers: OnceLock::new(),
        }
    }

    /// Returns the number of columns in the basis, which is that of the sources.
    pub(crate) fn columns(&self) -> usize {
        self.sources.count
    }

    /// Returns the sources that can stand for the site covariates of `design`, if there are such.
    pub(crate) fn site_covariates(self: &Arc<Self>, design: &Design) -> Option<CovariateRows> {
        let (rows, count) = (self.clone(), self.sources.own_among(design.site_covariates().len())?);
        Some(Arc::new(move |terms, sums| {
            let ((own, shared), (first, later)) =
                (rows.matrices::<f64>(), sums.split_at_mut(count));
            own.add_rows(terms, OWN_SOURCES, first);
            shared.inspect(|shared| shared.add_rows(terms, 0, later));
        }))
    }

    /// Returns the number of sources that are the ancestry's columns. They come last.
    pub(crate) fn shared_sources(&self) -> usize {
        self.sources.count - 1 - self.sources.own
    }

    /// Returns an analysed sample's value of a source other than the constant.
    #[inline(always)]
    pub(crate) fn source(&self, source: usize, sample: usize) -> f64 {
        match (self.matrices::<f64>(), source.checked_sub(1 + self.sources.own)) {
            ((_, Some(shared)), Some(column)) => shared.row(sample)[column],
            ((own, _), _) => own.row(sample)[OWN_SOURCES + source - 1],
        }
    }

    /// Returns a weight for the error in a product with a source. The errors in the products with the basis
    /// are at most as long as the weighted ones.
    pub(crate) fn error_weight(&self, source: usize) -> f64 {
        self.sources.amplification / self.sources.squares[source].sqrt()
    }

    /// Returns whether the rows of float32 may be used for sums.
    pub(super) fn suits_singles(&self) -> bool {
        self.family.is_binary()
            && self.summary.weight >= MIN_SINGLE_WEIGHT
            && self.summary.longest * MIN_SINGLE_WEIGHT <= 1.0
    }

    /// Returns the scan's own rows of the type `T`, and any shared ones.
    #[inline(always)]
    pub(super) fn matrices<T: Real>(&self) -> (&RowMatrix, Option<&RowMatrix>) {
        let shared = self.sources.shared.as_deref();
        match T::IS_SINGLE {
            true => (&self.singles, shared.map(|rows| &rows.singles)),
            false => (&self.doubles, shared.map(|rows| &rows.doubles)),
        }
    }

    /// Returns the index in a row of what follows the own sources.
    #[inline(always)]
    pub(super) fn end_of_sources(&self) -> usize {
        OWN_SOURCES + self.sources.own
    }

    /// Brings the samples' own rows into the cache. It loads them, as a processor drops bursts of prefetches.
    pub(crate) fn fetch<'a>(&self, batches: impl Iterator<Item = &'a [u32; BATCH]>) {
        let (words, stride, mut bits) = (self.singles.words(), self.singles.stride, 0);
        for samples in batches {
            for &sample in samples {
                bits ^= words[(sample as usize).min(self.samples) * stride].to_bits();
            }
        }
        std::hint::black_box(bits);
    }

    /// Asks for what [`fetch`](Self::fetch) will load.
    #[inline(always)]
    pub(crate) fn prefetch_own(&self, samples: &[u32; BATCH]) {
        self.singles.prefetch(&samples.map(|sample| sample.min(self.singles.samples)));
    }

    /// Returns the samples' values at a logistic null fit. Those beyond the store count as not analysed.
    #[inline(always)]
    pub(crate) fn samples<D: SimdVector<Real = f64>>(
        &self,
        samples: &[u32; BATCH],
    ) -> NullSamples<D> {
        let (end, halves) = (self.end_of_sources(), self.male_share.is_some());
        let [rounded, signed, _, rest, ..] = D::from_rows(
            #[inline(always)]
            |lane| {
                let row = self.singles.row::<f32>((samples[lane] as usize).min(self.samples));
                cast(
                    [NULL_FIT, LEVERAGE, end, end + usize::from(halves)].map(|j| f64::from(row[j])),
                )
            },
        );
        let (null_fit, one) = (rounded + rest, D::of(1.0));
        let (p, sign) = (null_fit.abs(), (signed * D::of(f64::MAX)).max(D::of(-1.0)).min(one));
        let (residual, weight) = (sign * (null_fit.sign().max(D::zeroed()) - p), p * (one - p));
        let leverage = signed.abs() - D::of(self.constant * self.constant);
        NullSamples { sign, residual, weight, q_less_p: sign * (one - p - p), leverage }
    }

    /// Adds each sample's sources, apart from the constant, times each of its factors to one of the
    /// `sums`. The sources have the precision of a float32. The caller must enable its instruction set.
    #[inline(always)]
    pub(crate) fn add_products<'a, D: SimdVector<Real = f64>, const N: usize>(
        &self,
        batches: impl Iterator<Item = &'a [u32; BATCH]> + Clone,
        factors: &[[[f64; BATCH]; N]],
        sums: &mut [Vec<f64>],
    ) {
        let (own, shared) = self.matrices::<f32>();
        let (mut place, later) = (1, 0..self.shared_sources());
        for (matrix, wanted) in [(Some(own), OWN_SOURCES..self.end_of_sources()), (shared, later)] {
            let Some(matrix) = matrix else { continue };
            for first in (0..wanted.end).step_by(BATCH) {
                // Alternate samples have their own sums, so that one addition need not wait for the last.
                let (words, mut products) = (&matrix.words()[first..], [[D::zeroed(); 2]; N]);
                for (samples, factors) in batches.clone().zip(factors) {
                    for lane in 0..BATCH {
                        let start = (samples[lane] as usize).min(self.samples) * matrix.stride;
                        let row: [f32; BATCH] =
                            pod_read_unaligned(cast_slice(&words[start..start + BATCH]));
                        let values: D = cast(row.map(f64::from));
                        for (products, factors) in products.iter_mut().zip(factors) {
                            products[lane % 2] =
                                values.mul_add(D::of(factors[lane]), products[lane % 2]);
                        }
                    }
                }
                let lanes = wanted.start.saturating_sub(first)..(wanted.end - first).min(BATCH);
                for (sums, [even, odd]) in sums.iter_mut().zip(products) {
                    let products = [even + odd];
                    let terms = sums[place..].iter_mut().zip(&reals(&products)[lanes.clone()]);
                    terms.for_each(|(sum, product)| *sum += product);
                }
                place += lanes.len();
            }
        }
    }

    /// Turns sums of products with the sources into products with the basis.
    pub(crate) fn basis_products(&self, with_sources: &[f64]) -> Vec<f64> {
        self.sources.products(with_sources)
    }

    /// Does the same for several rows, and writes the products to the front of `to`.
    #[inline(always)]
    pub(crate) fn write_basis_products(&self, with_sources: &[Lanes], to: &mut [Lanes]) {
        self.sources.write_products(with_sources, to);
    }

    /// Does the same in place.
    #[inline]
    pub(crate) fn to_basis_products(&self, sums: &mut Vec<f64>) {
        self.sources.to_products(sums);
    }
}
