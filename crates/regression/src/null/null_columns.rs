//! Computes a site's outcome, weights and design columns at the pooled null fit.

use std::sync::Arc;

use cofit_core::{Columns, Digest, Family};

use super::{AnalysedData, NullModel};
use crate::Ancestry;
use crate::design::{Design, MaleSamples, PooledSize};
use crate::linalg::{PackedTriangle, add_scaled};
use crate::logistic::LogisticTerms;

/// The vectors of a [`Design`](crate::Design). The last rounds of the null fit need only these,
/// which cost much less than a whole [`SiteModel`](super::SiteModel).
pub(super) struct NullColumns {
    pub outcome: Vec<f64>,
    pub predictor: Vec<f64>,
    pub weights: Vec<f64>,
    /// The site's own columns, followed by the shared ones.
    pub columns: Vec<Vec<f64>>,
    /// The number of the site's own columns.
    pub own: usize,
}

impl NullColumns {
    /// Applies `null` to the `data` that it was fitted to.
    pub(super) fn new(null: &NullModel, data: &AnalysedData) -> Self {
        let samples = data.outcome.len();
        let mut shared = null.basis.columns(data);
        let (outcome, predictor, regression) = match null.family {
            Family::Logistic => {
                let predictor = data.logistic_predictor(data.combine(&shared, &null.coefficients));
                let regression =
                    data.own.weighted(LogisticTerms::of_all(&predictor, &data.outcome).2);
                regression.residualise_all(&mut shared);
                (data.observed(), predictor, regression)
            }
            Family::Linear => {
                let regression = data.own.unweighted();
                let mut residual = null.outcome_scale.apply(&data.outcome);
                regression.residualise(&mut residual);
                for (column, coefficient) in shared.iter().zip(&null.coefficients) {
                    add_scaled(&mut residual, -coefficient, column);
                }
                residual.iter_mut().for_each(|value| *value /= null.loss.sqrt());
                (residual, vec![0.0; samples], regression)
            }
        };
        let mut columns = Vec::from_iter(null.site_intercepts.then(|| vec![1.0; samples]));
        columns.extend(regression.whitened_covariates());
        let own = columns.len();
        columns.extend(shared);
        Self { outcome, predictor, weights: regression.weights().to_vec(), columns, own }
    }

    /// Returns the design of the `columns` that these were made from. It has no basis and no dither yet.
    pub(super) fn into_design(
        self,
        null: &NullModel,
        columns: &Columns,
        ancestry: Arc<Ancestry>,
    ) -> Design {
        let males = columns.male.as_ref().zip(null.male_share);
        let samples = f64::from(null.sample_count());
        // A linear design's outcome has a variance of about one over the samples.
        let information = null.weight() * if null.family.is_quantitative() { samples } else { 1.0 };
        Design {
            family: null.family,
            site_intercepts: null.site_intercepts,
            analysed: columns.analysed.clone(),
            weightless: columns.weightless.clone(),
            outcome: self.outcome,
            predictor: self.predictor,
            columns: self.columns,
            site_covariate_count: self.own.saturating_sub(1),
            conditioning: Vec::new(),
            males: males
                .map(|(male, share)| MaleSamples { indicator: columns.of_analysed(male), share }),
            basis_columns: 0,
            pooled: PooledSize { samples, unit_se: null.trait_unit() / information.sqrt() },
            ancestry,
            dither_key: Digest::default(),
            options: Default::default(),
            cox: None,
            basis: None,
        }
    }

    /// Returns the shared columns.
    pub(super) fn shared(&self) -> &[Vec<f64>] {
        &self.columns[self.own..]
    }

    /// Returns this site's part of the information on the shared columns. All sites' parts add up
    /// to the identity.
    pub(super) fn information_share(&self) -> PackedTriangle {
        PackedTriangle::gram(self.shared(), &self.weights)
    }
}
