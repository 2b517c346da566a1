//! Fits the logistic null model by Newton-Raphson with step halving.
//!
//! Each site profiles out its own columns, so their coefficients are never pooled.

use cofit_core::SecureSum;

use super::basis::is_well_conditioned;
use super::own_columns::OwnRegression;
use super::{AnalysedData, NullModel, add, powers_of_two_above};
use crate::linalg::{PackedTriangle, add_scaled, dot};
use crate::logistic::LogisticTerms;

/// The squared Newton decrement at which the fit has converged.
const CONVERGED_SQUARED_DECREMENT: f64 = 1e-18;
/// Below this, a squared decrement that has stopped falling is taken for rounding error.
const MAX_STALLED_SQUARED_DECREMENT: f64 = 1e-14;
/// The most unweighted squared length that the whitened columns may have together, for the fit itself
/// to prove that it is at a maximum. Derived: rounding then changes a step's log odds by under 1e-3,
/// even if the covariates are as collinear as they may be.
pub(super) const MAX_SQUARED_LENGTH: f64 = 1e8;
/// A limited step may double the size of anybody's log odds, and add this much. Tuned: their weight
/// then keeps enough digits for the step back.
const MAX_GROWTH: f64 = 4.0;
/// With site intercepts, each site rounds its first loss up to a multiple of this.
const FIRST_LOSS_STEP: f64 = 0.125;

/// The way in which a fit steps.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Steps {
    /// It takes whole steps, and gives up at any sign of separation. This suits nearly all scans.
    Whole,
    /// It knows that a maximum exists, and limits each step, at the cost of one more round.
    Limited,
}

/// Fits `null.coefficients`, and whitens `null.basis` by the information matrix. Returns whether the
/// steps have ended, which does not prove that there is a maximum.
pub(super) async fn fit_logistic(
    null: &mut NullModel,
    data: &AnalysedData<'_>,
    steps: Steps,
    sum: &mut impl SecureSum,
) -> bool {
    let rate = null.outcome_scale.centre;
    if !null.site_intercepts {
        null.coefficients[0] = libm::log(rate / (1.0 - rate)) * f64::from(null.samples).sqrt();
    }
    null.loss = f64::INFINITY;
    let mut step = vec![0.0; null.coefficients.len()];
    // The best predictor so far, and the regression on the own columns under its weights.
    let mut best: Option<(Vec<f64>, OwnRegression)> = None;
    // A gateway fits many models at once, so columns are kept between rounds only beside more own ones.
    let unmixed = (step.len() < data.own.rank()).then(|| null.basis.unmixed(data));
    let mut last_decrement = f64::INFINITY;
    for _ in 0..if steps == Steps::Whole { 30 } else { 400 } {
        let shared = null.basis.mixed(unmixed.clone().unwrap_or_else(|| null.basis.unmixed(data)));
        let predictor = match &best {
            None => data.logistic_predictor(data.combine(&shared, &null.coefficients)),
            Some((best, regression)) => {
                let mut predictor = data.combine(&shared, &step);
                regression.residualise(&mut predictor);
                if steps == Steps::Limited {
                    let share = allowed_share(best, &predictor, sum).await;
                    step.iter_mut().chain(&mut predictor).for_each(|part| *part *= share);
                }
                add_scaled(&mut predictor, 1.0, best);
                data.fit_own_columns(&mut predictor);
                predictor
            }
        };
        let (regression, mut mine) = contribution(data, shared, &predictor);
        // Until the shared covariates have an effect, an exact loss could be solved for each site's number
        // of cases. It is needed only as a bound for the first step.
        let is_bound = best.is_none() && null.site_intercepts && !step.is_empty();
        if is_bound {
            mine[0] = (mine[0] / FIRST_LOSS_STEP).ceil() * FIRST_LOSS_STEP;
        }
        let mut totals = add(sum, mine).await;
        let information =
            PackedTriangle::try_from(totals.split_off(1 + step.len())).unwrap_or_default();
        let (loss, score) = (totals[0], &totals[1..]);
        let improved = loss <= null.loss * (1.0 + 1e-11) + 1e-9;
        let Some(factor) = information.cholesky().filter(|_| improved) else {
            if best.is_none() {
                return false;
            }
            step.iter_mut().for_each(|part| *part *= 0.5);
            continue;
        };
        let whitener = factor.inverse();
        add_scaled(&mut null.coefficients, 1.0, &step);
        best = Some((predictor, regression));
        (null.loss, step) = (loss, whitener.squared_times(score));
        let from_orthonormal = null.to_orthonormal.compose(&factor).inverse();
        let squared_length = dot(from_orthonormal.packed(), from_orthonormal.packed());
        if steps == Steps::Whole && squared_length > MAX_SQUARED_LENGTH {
            return false;
        }
        let decrement = dot(&step, score);
        let has_stalled = (last_decrement..MAX_STALLED_SQUARED_DECREMENT).contains(&decrement);
        let has_converged = !is_bound && (decrement < CONVERGED_SQUARED_DECREMENT || has_stalled);
        last_decrement = decrement;
        if has_converged || !is_well_conditioned(&information, &factor) {
            null.basis.remix(&whitener);
            null.to_orthonormal = null.to_orthonormal.compose(&factor);
            null.coefficients = factor.transposed_times(&null.coefficients);
            step = factor.transposed_times(&step);
            if has_converged {
                // Nothing checks the last step, and rounding can make it long for people without weight.
                let is_short = decrement * squared_length < 1.0;
                add_scaled(&mut null.coefficients, is_short.into(), &step);
                return true;
            }
        }
    }
    false
}

/// Returns the share of a step that keeps every site's log odds within [`MAX_GROWTH`].
async fn allowed_share(predictor: &[f64], change: &[f64], sum: &mut impl SecureSum) -> f64 {
    let excess = |(at, change): (&f64, &f64)| {
        change.abs() / (2.0 * at.abs() + MAX_GROWTH - change.signum() * at)
    };
    let excess = predictor.iter().zip(change).map(excess).fold(1.0, f64::max);
    powers_of_two_above([excess], sum).await[0].max(1.0).recip()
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
    regression.residualise_all(&mut shared);
    let score: Vec<f64> = shared.iter().map(|column| dot(column, &residuals)).collect();
    let information = PackedTriangle::gram(&shared, regression.weights());
    // If the loss is beyond the range of a secure sum, every total is NaN and the step is halved.
    (regression, [&[loss], &score[..], information.packed()].concat())
}
