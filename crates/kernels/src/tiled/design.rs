//! Stores a scan's design with one row for each sample, so that a rare variant's carriers are cheap
//! to fetch.

use std::sync::OnceLock;

use cofit_core::Family;
use cofit_regression::Design;
use cofit_regression::linalg::total;
use cofit_regression::logistic::LogisticTerms;

use super::non_carriers::NonCarrierExpansion;
use super::rows::SplitRows;

/// The smallest magnitude of a stored logistic residual. It keeps the residual's sign, which
/// encodes the outcome, in float32.
pub(super) const MIN_RESIDUAL: f64 = 1e-25;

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
        let mut losses = Vec::new();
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
            non_carriers: OnceLock::new(),
        }
    }

    /// Returns the number of samples in the store, analysed or not.
    pub(crate) fn samples(&self) -> usize {
        self.rows.samples()
    }
}
