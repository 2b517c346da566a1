//! One sample's terms of the logistic likelihood, computed without cancellation or overflow.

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
}

/// Returns the shift of all linear predictors that makes the residuals sum to zero.
///
/// This is Newton-Raphson safeguarded by bisection. `outcomes` must have a case and a control.
pub(crate) fn solve_intercept(predictors: &[f64], outcomes: &[f64], start: f64) -> f64 {
    let (mut low, mut high) = (f64::NEG_INFINITY, f64::INFINITY);
    let (mut shift, mut max_step) = (start, 2.0);
    for _ in 0..200 {
        let (mut score, mut information) = (0.0, f64::MIN_POSITIVE);
        for (predictor, &outcome) in predictors.iter().zip(outcomes) {
            let terms = LogisticTerms::at(predictor + shift, outcome);
            score += terms.residual;
            information += terms.weight;
        }
        let step = score / information;
        // Newton's error after a step is below half its square.
        if step.abs() < 1e-7 {
            return shift + step;
        }
        (low, high) = if score > 0.0 { (shift, high) } else { (low, shift) };
        let next = shift + step.clamp(-max_step, max_step);
        shift = if low < next && next < high { next } else { 0.5 * (low + high) };
        max_step *= 2.0;
    }
    shift
}
