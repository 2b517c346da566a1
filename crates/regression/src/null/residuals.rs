//! A null model's residuals and scores, in the unit of its offsets.

use cofit_core::{Columns, Estimate, Family};

use super::basis::ColumnScale;
use super::null_columns::NullColumns;
use super::{AnalysedData, NullModel};
use crate::linalg::{dot, total};
use crate::logistic::LogisticTerms;

/// What a null model leaves of the trait at one site. Each vector has an entry for each analysed sample.
pub struct SiteResiduals {
    /// The outcome less its fit. For a quantitative trait, their pooled variance is 1.
    pub residuals: Vec<f64>,
    /// Columns that span the intercept and all covariates at this site.
    pub covariates: Vec<Vec<f64>>,
    /// The mean of p(1 − p), or 1 for a quantitative trait.
    pub mean_weight: f64,
}

impl NullModel {
    /// Returns this site's residuals. `columns` must be the ones that the model was fitted to.
    pub fn site_residuals(&self, columns: &Columns) -> SiteResiduals {
        let NullColumns { outcome, predictor, weights, columns, .. } =
            NullColumns::new(self, &AnalysedData::of(columns, self.offset));
        let unit = self.residual_length() / self.offset_unit();
        let residuals = match self.family {
            Family::Logistic => LogisticTerms::of_all(&predictor, &outcome).1,
            Family::Linear => outcome.iter().map(|residual| residual * unit).collect(),
        };
        let mean_weight = total(&weights) / weights.len() as f64;
        SiteResiduals { residuals, covariates: columns, mean_weight }
    }

    /// Returns the pooled squares of the standardised trait about its mean. Those of a quantitative trait are
    /// taken after the sites' own columns.
    pub(super) fn standardised_squares(&self) -> f64 {
        let ColumnScale { centre, spread } = self.outcome_scale;
        match self.family {
            Family::Logistic => {
                f64::from(self.samples) * centre * (1.0 - centre) / (spread * spread)
            }
            Family::Linear => self.loss + dot(&self.coefficients, &self.coefficients),
        }
    }

    /// Returns the trait's pooled squares, in its own unit, for each square of the design's residuals.
    pub(crate) fn trait_squares_per_residual(&self) -> f64 {
        let (spread, is_linear) = (self.outcome_scale.spread, self.family.is_quantitative());
        spread * spread * self.standardised_squares() / if is_linear { 1.0 } else { self.weight() }
    }

    /// Returns the product of a variant's dosages with all sites' residuals, from its row alone. That is
    /// exact for least squares, and right to first order in a logistic model.
    pub fn score_of(&self, Estimate { beta, se, .. }: Estimate) -> f64 {
        let (freedom, score) = (f64::from(self.residual_freedom()), beta / (se * se));
        match self.family {
            Family::Logistic => score,
            Family::Linear => {
                score * self.offset_unit() * (freedom + 1.0) / (freedom + score * beta)
            }
        }
    }

    /// Returns the standard deviation of the score of a variant that has no effect and a variance of 1.
    pub fn score_spread(&self) -> f64 {
        self.weight().sqrt()
    }
}
