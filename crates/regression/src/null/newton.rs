//! Fits the logistic null model by Newton-Raphson with step halving.
//!
//! Each site profiles out its own columns, so their coefficients are never pooled.

use cofit_core::SecureSum;

use super::basis::is_well_conditioned;
use super::own_columns::OwnRegression;
use super::separation::NEARLY_CONVERGED_SQUARED_DECREMENT;
use super::{AnalysedData, NullModel, add};
use crate::linalg::{PackedTriangle, add_scaled, dot};
use crate::logistic::LogisticTerms;

/// A fit that has not converged after this many rounds is reported as separation.
const MAX_ROUNDS: usize = 200;
/// The squared Newton decrement at which the fit has converged.
const CONVERGED_SQUARED_DECREMENT: f64 = 1e-18;
/// A fit that stays nearly converged for more rounds than this is reported as separation.
const MAX_NEARLY_CONVERGED_ROUNDS: usize = 4;

/// A fit that has not converged. Its last point is in the null model's coefficients.
pub(super) struct Diverged {
    /// The step that would have come next.
    pub step: Vec<f64>,
    /// Whether the likelihood is at its supremum, so that only separated samples still move.
    pub is_at_supremum: bool,
}

/// Fits `null.coefficients`, and whitens `null.basis` by the information matrix.
pub(super) async fn fit_logistic(
    null: &mut NullModel,
    data: &AnalysedData<'_>,
    sum: &mut impl SecureSum,
) -> Result<(), Diverged> {
    let rate = null.outcome_scale.centre;
    if !null.site_intercepts {
        null.coefficients[0] = libm::log(rate / (1.0 - rate)) * f64::from(null.samples).sqrt();
    }
    null.loss = f64::INFINITY;
    let mut step = vec![0.0; null.coefficients.len()];
    // The best predictor so far, and the regression on the own columns under its weights.
    let mut best: Option<(Vec<f64>, OwnRegression)> = None;
    let mut nearly_converged_rounds = 0;
    for _ in 0..MAX_ROUNDS {
        // The columns are not kept between rounds, because a gateway fits many models at once.
        let shared = null.basis.columns(data);
        let predictor = match &best {
            None => data.logistic_predictor(data.combine(&shared, &null.coefficients)),
            Some((best, regression)) => {
                let mut predictor = data.combine(&shared, &step);
                regression.residualise(&mut predictor);
                add_scaled(&mut predictor, 1.0, best);
                data.fit_own_columns(&mut predictor);
                predictor
            }
        };
        let (regression, mine) = contribution(data, shared, &predictor);
        let mut totals = add(sum, mine).await;
        let information =
            PackedTriangle::try_from(totals.split_off(1 + step.len())).unwrap_or_default();
        let (loss, score) = (totals[0], &totals[1..]);
        let improved = loss <= null.loss * (1.0 + 1e-11) + 1e-9;
        let Some(factor) = information.cholesky().filter(|_| improved) else {
            step.iter_mut().for_each(|part| *part *= 0.5);
            continue;
        };
        let whitener = factor.inverse();
        add_scaled(&mut null.coefficients, 1.0, &step);
        best = Some((predictor, regression));
        (null.loss, step) = (loss, whitener.squared_times(score));
        let decrement = dot(&step, score);
        nearly_converged_rounds = if decrement < NEARLY_CONVERGED_SQUARED_DECREMENT {
            nearly_converged_rounds + 1
        } else {
            0
        };
        if nearly_converged_rounds > MAX_NEARLY_CONVERGED_ROUNDS {
            return Err(Diverged { step, is_at_supremum: true });
        }
        if decrement < CONVERGED_SQUARED_DECREMENT || !is_well_conditioned(&information, &factor) {
            null.basis.remix(&whitener);
            null.to_orthonormal = null.to_orthonormal.compose(&factor);
            null.coefficients = factor.transposed_times(&null.coefficients);
            step = factor.transposed_times(&step);
            if decrement < CONVERGED_SQUARED_DECREMENT {
                add_scaled(&mut null.coefficients, 1.0, &step);
                return Ok(());
            }
        }
    }
    Err(Diverged { step, is_at_supremum: false })
}

/// Returns the weighted regression on the own columns, and the loss, score and
/// information that this site sends.
///
/// The information is a Schur complement. Under separation it is tiny, and computing it from
/// residuals avoids a cancellation.
fn contribution<'a>(
    data: &'a AnalysedData,
    mut shared: Vec<Vec<f64>>,
    predictor: &[f64],
) -> (OwnRegression<'a>, Vec<f64>) {
    let (loss, residuals, weights) = LogisticTerms::of_all(predictor, &data.outcome);
    let regression = data.own.weighted(weights);
    shared.iter_mut().for_each(|column| regression.residualise(column));
    let score: Vec<f64> = shared.iter().map(|column| dot(column, &residuals)).collect();
    let information = PackedTriangle::gram(&shared, regression.weights());
    // If the loss is beyond the range of a secure sum, every total is NaN and the step is halved.
    (regression, [&[loss], &score[..], information.packed()].concat())
}
