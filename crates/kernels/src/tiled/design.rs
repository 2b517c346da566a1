//! Stores a scan's design with one row for each sample, so that a rare variant's carriers are cheap
//! to fetch.

use std::sync::OnceLock;

use cofit_core::Family;
use cofit_regression::linalg::{add_scaled, dot, total};
use cofit_regression::logistic::LogisticTerms;
use cofit_regression::{Design, ProfilePoint};

use super::non_carriers::NonCarrierExpansion;
use super::rows::SplitRows;

/// The smallest magnitude of a stored logistic residual. It keeps the residual's sign, which
/// encodes the outcome, in float32.
pub(super) const MIN_RESIDUAL: f64 = 1e-25;
/// A sample is poorly fitted if its logistic residual is larger than this. Derived: float32 gives
/// any other sample's likelihood to within ten times its own precision.
pub(super) const MIN_POORLY_FITTED_RESIDUAL: f64 = 0.9;
/// The largest change of a poorly fitted sample's log odds for which float32 is accurate enough.
/// Derived: the change multiplies the rounding error of the residual by up to its exponential.
const MAX_F32_PREDICTOR_CHANGE: f64 = 2.5;

// These are the indices within a row. The covariates come last, followed by an indicator of males
// if their dosages are halved.
/// The null fit's residual. For a logistic trait, its magnitude is the probability of the other
/// outcome.
pub(super) const RESIDUAL: usize = 0;
/// The null fit's linear predictor for a logistic trait. For a linear trait it is 1 for every
/// analysed sample.
pub(super) const PREDICTOR: usize = 1;
pub(super) const COVARIATES: usize = 2;

/// Returns the logistic weight p(1 - p) that goes with a residual y - p.
pub(super) fn weight_of(residual: f64) -> f64 {
    residual.abs() * (1.0 - residual.abs())
}

/// A scan's design and null fit in the layout that the tiled kernels read.
pub(crate) struct RowMajorDesign {
    pub(super) family: Family,
    /// The number of design columns, including the constant.
    pub(super) columns: usize,
    /// The value of the constant column, which the rows do not store.
    pub(super) constant: f64,
    /// The constant's part of a sample's leverage, which is its squared norm in the whitened
    /// columns.
    pub(super) constant_leverage: f64,
    /// One row for each sample in the store. The rows of samples that are not analysed are all
    /// zeros.
    pub(super) rows: SplitRows,
    /// The number of analysed samples.
    pub(super) analysed: u32,
    /// The pooled share of males, if their dosages are halved.
    pub(super) males: Option<f64>,
    /// The negative log-likelihood at the null fit.
    pub(super) null_loss: f64,
    /// The largest length of a poorly fitted sample's covariates, or zero if there is no such sample.
    longest_poorly_fitted: f64,
    /// The non-carrier expansion, which is computed when a rare variant first needs it.
    pub(super) non_carriers: OnceLock<NonCarrierExpansion>,
}

impl RowMajorDesign {
    /// Transposes `design`, whose vectors must have consistent lengths.
    pub(crate) fn new(design: &Design) -> Self {
        let (columns, samples) = (design.columns.len(), design.analysed.len());
        let (males, logistic) = (design.males.as_ref(), design.family == Family::Logistic);
        let width = columns + 1 + usize::from(males.is_some());
        let constant = design.constant();
        let (mut rows, mut row) = (SplitRows::zeros(samples, width), vec![0.0; width]);
        let mut weights = Vec::with_capacity(design.outcome.len());
        let (mut losses, mut longest_poorly_fitted) = (Vec::new(), 0.0);
        for (index, sample) in (0..samples).filter(|&sample| design.analysed[sample]).enumerate() {
            (row[RESIDUAL], row[PREDICTOR]) = (design.outcome[index], 1.0);
            if logistic {
                let terms = LogisticTerms::at(design.predictor[index], design.outcome[index]);
                row[RESIDUAL] = terms.residual.abs().max(MIN_RESIDUAL).copysign(terms.residual);
                row[PREDICTOR] = design.predictor[index];
                losses.push(terms.loss());
            }
            weights.push(if logistic { weight_of(row[RESIDUAL]) } else { 1.0 });
            let others = design.columns[1..].iter().chain(males.map(|males| &males.indicator));
            row[COVARIATES..]
                .iter_mut()
                .zip(others)
                .for_each(|(value, column)| *value = column[index]);
            rows.set(sample, &row);
            if logistic && row[RESIDUAL].abs() > MIN_POORLY_FITTED_RESIDUAL {
                let covariates = &row[COVARIATES..=columns];
                longest_poorly_fitted =
                    dot(covariates, covariates).sqrt().max(longest_poorly_fitted);
            }
        }
        Self {
            family: design.family,
            columns,
            constant,
            constant_leverage: design.constant_leverage(total(&weights)),
            rows,
            analysed: weights.len() as u32,
            males: males.map(|males| males.share),
            null_loss: total(&losses),
            longest_poorly_fitted,
            non_carriers: OnceLock::new(),
        }
    }

    /// Returns whether the derivatives at this point need float64 because of a poorly fitted sample.
    ///
    /// Such a sample's likelihood is one minus its residual, which float32 may round to zero. That
    /// is harmless unless the likelihood grows by much, as it can for an outlying covariate.
    pub(super) fn cancels_in_f32(&self, point: &ProfilePoint) -> bool {
        let mut change = vec![0.0; self.columns];
        add_scaled(&mut change, 1.0, &point.covariate_change);
        add_scaled(&mut change, -point.beta, &point.genotype.projection_coefficients);
        let from_covariates = dot(&change[1..], &change[1..]).sqrt() * self.longest_poorly_fitted;
        from_covariates + 2.0 * point.beta.abs() > MAX_F32_PREDICTOR_CHANGE
    }

    /// Returns the number of samples in the store, analysed or not.
    pub(crate) fn samples(&self) -> usize {
        self.rows.samples()
    }
}
