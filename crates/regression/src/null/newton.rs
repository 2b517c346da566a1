//! Newton's method for the logistic null model. Site intercepts are profiled out at each site.

use cofit_core::SecureSum;

use super::basis::is_well_conditioned;
use super::{NullModel, Sample, add};
use crate::linalg::{PackedTriangle, add_scaled, dot, total};
use crate::logistic::LogisticTerms;

const MAX_ROUNDS: usize = 200;
/// The squared Newton decrement at which the fit has converged.
const CONVERGED: f64 = 1e-18;
/// From this squared decrement, a maximum that exists is two steps away. Under separation the
/// decrement only shrinks by a constant factor, so lingering here gives it away.
const NEARLY_CONVERGED: f64 = 1e-9;
const MAX_LINGERING: usize = 4;

/// Fits `null.coefficients` and whitens `null.basis` by the information. The error holds the
/// places of the covariates that separate cases from controls.
pub(super) async fn fit_logistic(
    null: &mut NullModel,
    sample: &Sample,
    mut shared: Vec<Vec<f64>>,
    sum: &mut impl SecureSum,
) -> Result<(), Vec<usize>> {
    let rate = null.outcome_scale.centre;
    let mut own_intercept = libm::log(rate / (1.0 - rate));
    if !null.site_intercepts {
        null.coefficients[0] = own_intercept * f64::from(null.people).sqrt();
    }
    null.loss = f64::INFINITY;
    let mut step = vec![0.0; shared.len()];
    let mut lingering = 0;
    for _ in 0..MAX_ROUNDS {
        let mut trial = null.coefficients.clone();
        add_scaled(&mut trial, 1.0, &step);
        let predictor = sample.logistic_predictor(&shared, &trial, &mut own_intercept);
        let mut totals = add(sum, contribution(sample, &shared, &predictor)).await;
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
        lingering = if decrement < NEARLY_CONVERGED { lingering + 1 } else { 0 };
        if lingering > MAX_LINGERING {
            break;
        }
        if decrement < CONVERGED || !is_well_conditioned(&information, &factor) {
            null.basis.remix(&whitener);
            null.to_orthonormal = null.to_orthonormal.compose(&factor);
            null.coefficients = factor.transposed_times(&null.coefficients);
            step = factor.transposed_times(&step);
            if decrement < CONVERGED {
                add_scaled(&mut null.coefficients, 1.0, &step);
                return Ok(());
            }
            shared = null.basis.columns(sample);
        }
    }
    Err(null.basis.covariates_along(&step))
}

/// The loss, the score and the information, with a site's own intercept eliminated.
fn contribution(sample: &Sample, shared: &[Vec<f64>], predictor: &[f64]) -> Vec<f64> {
    let terms = predictor.iter().zip(&sample.outcome).map(|(&p, &y)| LogisticTerms::at(p, y));
    let (losses, (residuals, weights)): (Vec<f64>, (Vec<f64>, Vec<f64>)) =
        terms.map(|terms| (terms.loss(), (terms.residual, terms.weight))).unzip();
    let mut score: Vec<f64> = shared.iter().map(|column| dot(column, &residuals)).collect();
    let mut information = PackedTriangle::gram(shared, &weights);
    let weight = total(&weights);
    if sample.site_intercepts && weight > 0.0 {
        let means: Vec<f64> = shared.iter().map(|column| dot(column, &weights) / weight).collect();
        add_scaled(&mut score, -total(&residuals), &means);
        information = PackedTriangle::from_fn(shared.len(), |i, j| {
            information[(i, j)] - weight * means[i] * means[j]
        });
    }
    // A wild trial step is turned down whatever its loss, which only has to stay in range.
    [&[total(&losses).min(1e30)], &score[..], information.packed()].concat()
}
