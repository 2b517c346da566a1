//! Fits the logistic null model by Newton-Raphson with step halving.
//!
//! Site intercepts are profiled out at each site, so they are never pooled.

use cofit_core::SecureSum;

use super::basis::is_well_conditioned;
use super::{AnalysedData, NullModel, add};
use crate::linalg::{PackedTriangle, add_scaled, dot, total};
use crate::logistic::LogisticTerms;

/// A fit that has not converged after this many rounds is reported as separation.
const MAX_ROUNDS: usize = 200;
/// The squared Newton decrement at which the fit has converged.
const CONVERGED_SQUARED_DECREMENT: f64 = 1e-18;
/// From this squared decrement, Newton-Raphson reaches an existing maximum in two steps. Under
/// separation the decrement only shrinks by a constant factor per step. See
/// `journal/fit-numerics.md`.
const NEARLY_CONVERGED_SQUARED_DECREMENT: f64 = 1e-9;
/// A fit that stays nearly converged for more rounds than this is reported as separation.
const MAX_NEARLY_CONVERGED_ROUNDS: usize = 4;

/// Fits `null.coefficients`, and whitens `null.basis` by the information matrix. The error holds
/// the indices of the covariates that separate cases from controls.
pub(super) async fn fit_logistic(
    null: &mut NullModel,
    data: &AnalysedData,
    mut shared: Vec<Vec<f64>>,
    sum: &mut impl SecureSum,
) -> Result<(), Vec<usize>> {
    let rate = null.outcome_scale.centre;
    let mut local_intercept = libm::log(rate / (1.0 - rate));
    if !null.site_intercepts {
        null.coefficients[0] = local_intercept * f64::from(null.samples).sqrt();
    }
    null.loss = f64::INFINITY;
    let mut step = vec![0.0; shared.len()];
    let mut nearly_converged_rounds = 0;
    for _ in 0..MAX_ROUNDS {
        let mut trial = null.coefficients.clone();
        add_scaled(&mut trial, 1.0, &step);
        let predictor = data.logistic_predictor(&shared, &trial, &mut local_intercept);
        let mut totals = add(sum, contribution(data, &shared, &predictor)).await;
        let information =
            PackedTriangle::try_from(totals.split_off(1 + shared.len())).unwrap_or_default();
        let (loss, score) = (totals[0], &totals[1..]);
        let improved = loss <= null.loss * (1.0 + 1e-11) + 1e-9;
        let Some(factor) = information.cholesky().filter(|_| improved) else {
            step.iter_mut().for_each(|part| *part *= 0.5);
            continue;
        };
        let whitener = factor.inverse();
        (null.coefficients, null.loss, step) = (trial, loss, whitener.squared_times(score));
        let decrement = dot(&step, score);
        nearly_converged_rounds = if decrement < NEARLY_CONVERGED_SQUARED_DECREMENT {
            nearly_converged_rounds + 1
        } else {
            0
        };
        if nearly_converged_rounds > MAX_NEARLY_CONVERGED_ROUNDS {
            break;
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
            shared = null.basis.columns(data);
        }
    }
    Err(null.basis.covariates_along(&step))
}

/// Returns this site's loss, score and information, with its own intercept eliminated.
fn contribution(data: &AnalysedData, shared: &[Vec<f64>], predictor: &[f64]) -> Vec<f64> {
    let terms = predictor.iter().zip(&data.outcome).map(|(&p, &y)| LogisticTerms::at(p, y));
    let (losses, (residuals, weights)): (Vec<f64>, (Vec<f64>, Vec<f64>)) =
        terms.map(|terms| (terms.loss(), (terms.residual, terms.weight))).unzip();
    let mut score: Vec<f64> = shared.iter().map(|column| dot(column, &residuals)).collect();
    let mut information = PackedTriangle::gram(shared, &weights);
    let weight = total(&weights);
    if data.site_intercepts && weight > 0.0 {
        let means: Vec<f64> = shared.iter().map(|column| dot(column, &weights) / weight).collect();
        add_scaled(&mut score, -total(&residuals), &means);
        information = PackedTriangle::from_fn(shared.len(), |i, j| {
            information[(i, j)] - weight * means[i] * means[j]
        });
    }
    // A step with such a large loss is rejected anyway, so the cap only keeps the sum in range.
    [&[total(&losses).min(1e30)], &score[..], information.packed()].concat()
}
