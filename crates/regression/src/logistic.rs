//! One sample's terms of the logistic likelihood, computed without cancellation or overflow.

use crate::linalg::total;

/// One sample's residual, weight and loss, for an outcome y with fitted probability p.
#[derive(Clone, Copy)]
pub struct LogisticTerms {
    /// The residual y - p.
    pub residual: f64,
    /// The weight p(1 - p).
    pub weight: f64,
    /// The odds of the less likely outcome.
    odds: f64,
    /// The linear predictor, with its sign chosen so that a positive value agrees with the outcome.
    margin: f64,
}

impl LogisticTerms {
    /// Computes the terms for a linear predictor (the log odds) and an outcome of 0 or 1.
    #[inline]
    pub fn at(predictor: f64, outcome: f64) -> Self {
        let sign = 2.0 * outcome - 1.0;
        let margin = sign * predictor;
        let odds = libm::exp(-predictor.abs());
        let likelier = 1.0 / (1.0 + odds);
        let miss = if margin > 0.0 { odds * likelier } else { likelier };
        Self { residual: sign * miss, weight: odds * likelier * likelier, odds, margin }
    }

    /// Returns the sample's negative log-likelihood.
    #[inline]
    pub fn loss(&self) -> f64 {
        libm::log1p(self.odds) + (-self.margin).max(0.0)
    }

    /// Returns the samples' total loss, and their residuals and weights.
    pub(crate) fn of_all(predictors: &[f64], outcomes: &[f64]) -> (f64, Vec<f64>, Vec<f64>) {
        let terms = predictors.iter().zip(outcomes).map(|(&p, &y)| Self::at(p, y));
        let (losses, residuals, weights): (Vec<f64>, _, _) =
            terms.map(|terms| (terms.loss(), terms.residual, terms.weight)).collect();
        (total(&losses), residuals, weights)
    }
}
