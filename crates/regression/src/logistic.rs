//! One sample's terms of the logistic likelihood, computed without cancellation or overflow.

use crate::linalg::BLOCK;

/// The outcome of a sample that is half a case and half a control, and so can never be separated. Only null
/// fits take it.
pub(crate) const BOTH_CLASSES: f64 = 0.5;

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

    /// Is like [`Self::at`], but also takes an outcome of [`BOTH_CLASSES`].
    fn at_any(predictor: f64, outcome: f64) -> Self {
        if outcome != BOTH_CLASSES {
            return Self::at(predictor, outcome);
        }
        let control = Self::at(predictor, 0.0);
        Self { residual: outcome + control.residual, margin: -outcome * predictor.abs(), ..control }
    }

    /// Returns the sample's negative log-likelihood.
    #[inline]
    pub fn loss(&self) -> f64 {
        libm::log1p(self.odds) + (-self.margin).max(0.0)
    }

    /// Returns the samples' total loss, and their residuals and weights.
    pub(crate) fn of_all(predictors: &[f64], outcomes: &[f64]) -> (f64, Vec<f64>, Vec<f64>) {
        let (mut residuals, mut weights) =
            (vec![0.0; predictors.len()], vec![0.0; predictors.len()]);
        let inputs = predictors.chunks(BLOCK).zip(outcomes.chunks(BLOCK));
        let outputs = residuals.chunks_mut(BLOCK).zip(weights.chunks_mut(BLOCK));
        let mut loss = 0.0;
        for ((predictors, outcomes), (residuals, weights)) in inputs.zip(outputs) {
            // A block needs one logarithm, that of the product of 1 + odds. The product is at most
            // 2^BLOCK, and is kept without its leading 1, so that tiny odds keep their digits.
            let (mut excess, mut misses) = (0.0, 0.0);
            for (i, (&predictor, &outcome)) in predictors.iter().zip(outcomes).enumerate() {
                let terms = Self::at_any(predictor, outcome);
                (residuals[i], weights[i]) = (terms.residual, terms.weight);
                excess += terms.odds * (1.0 + excess);
                misses += (-terms.margin).max(0.0);
            }
            loss += libm::log1p(excess) + misses;
        }
        (loss, residuals, weights)
    }
}

#[cfg(test)]
mod tests {
    use super::LogisticTerms;

    #[test]
    fn the_total_loss_keeps_its_digits_for_even_odds_and_under_separation() {
        for (centre, spread) in [(0.0, 0.0), (0.0, 5.0), (60.0, 1.0), (-800.0, 1.0)] {
            let predictors: Vec<f64> =
                (0..1000).map(|i| centre + spread * libm::sin(i.into())).collect();
            let each: f64 = predictors.iter().map(|&p| LogisticTerms::at(p, 1.0).loss()).sum();
            let all = LogisticTerms::of_all(&predictors, &[1.0; 1000]).0;
            assert!((all / each - 1.0).abs() < 1e-13, "{all} is not {each}");
        }
    }
}
