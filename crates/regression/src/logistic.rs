//! One person's terms of the logistic likelihood, accurate far into both tails.

#[derive(Clone, Copy)]
pub struct LogisticTerms {
    /// y - p.
    pub residual: f64,
    /// p(1 - p).
    pub weight: f64,
    /// The odds of the less likely outcome.
    odds: f64,
    /// The predictor, signed so that positive agrees with the outcome.
    margin: f64,
}

impl LogisticTerms {
    #[inline]
    pub fn at(predictor: f64, outcome: f64) -> Self {
        let sign = 2.0 * outcome - 1.0;
        let margin = sign * predictor;
        let odds = libm::exp(-predictor.abs());
        let likelier = 1.0 / (1.0 + odds);
        let miss = if margin > 0.0 { odds * likelier } else { likelier };
        Self { residual: sign * miss, weight: odds * likelier * likelier, odds, margin }
    }

    /// Minus the log likelihood.
    #[inline]
    pub fn loss(&self) -> f64 {
        libm::log1p(self.odds) + (-self.margin).max(0.0)
    }
}

/// The shift of all predictors that makes the residuals sum to zero. Needs a case and a control.
pub(crate) fn solve_intercept(predictors: &[f64], outcomes: &[f64], start: f64) -> f64 {
    let (mut low, mut high) = (f64::NEG_INFINITY, f64::INFINITY);
    let (mut shift, mut reach) = (start, 2.0);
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
        let next = shift + step.clamp(-reach, reach);
        shift = if low < next && next < high { next } else { 0.5 * (low + high) };
        reach *= 2.0;
    }
    shift
}
