//! Bounds the truncation error of one profile step, from pooled sums alone.
//!
//! The bound rests on three facts. No derivative of a logistic weight, up to the fourth, is larger
//! than the weight. A weight changes by at most a factor e^|δ| when its linear predictor changes by
//! δ. At the null fit, the covariates' information matrix A is the identity.
//! `docs/profile-rounds.md` derives each line.

use super::pooled::{CROSS_INFORMATION_SLOPE, ExpansionPoint, PooledDerivatives};
use crate::NullModel;

/// Multiplies the Taylor remainder in the error bound.
///
/// The bound on the remainder is nearly tight, while the other terms overestimate several times.
/// This factor gives every term a similar margin. Tuned, not derived: `bench/accuracy.py` checks
/// it.
const REMAINDER_SAFETY_FACTOR: f64 = 5.0;

/// Upper bounds that hold for every sample, and an allowance for rounding.
#[derive(Clone, Copy)]
pub(super) struct UniformBounds {
    /// Bounds the absolute value of the residualised genotype.
    pub residualised: f64,
    /// Bounds the change of the linear predictor from the null fit.
    pub predictor_change: f64,
    /// The rounding error of the vectors, apart from that of their fixed-point encoding.
    pub noise: f64,
}

/// Returns bounds on the errors of the profile score, the profile information and the gain in
/// log-likelihood after a step `t`, in the units of `derivatives`.
pub(super) fn errors(
    null: &NullModel,
    derivatives: &PooledDerivatives,
    scale: f64,
    bounds: UniformBounds,
    t: f64,
) -> [f64; 3] {
    let (step, noise) = (t.abs(), bounds.noise);
    let cross_information_slope = derivatives.length(CROSS_INFORMATION_SLOPE);
    let (cross_information_after, covariate_step) = (
        derivatives.length(PooledDerivatives::cross_information_after(t)),
        derivatives.length(PooledDerivatives::covariate_step(t)),
    );

    // These factors bound the growth of any weight during the step, and from the null fit to the
    // end of the step.
    let moved = step * bounds.residualised
        + 2.0 * covariate_step * scale.sqrt() * null.leverage.longest_row();
    let (growth, whole_growth) = (libm::exp(moved), libm::exp(bounds.predictor_change + moved));
    let remainder_bound = growth * derivatives.remainder_bound;
    // The next three values bound the derivative of A in β, its derivative along any other unit
    // step, and the derivative in β of the cross information's slope.
    let information_slope_bound =
        (growth * derivatives.information_slope_bound).min(whole_growth * bounds.residualised);
    let third_moment_bound =
        whole_growth * (f64::from(null.rank()) * null.leverage.kurtosis * scale).sqrt();
    let cross_curvature_bound = (remainder_bound
        * if derivatives.expansion_point == ExpansionPoint::Null {
            whole_growth
        } else {
            information_slope_bound
        })
    .sqrt();
    // These bound the norm of A - I, and then the norm of A⁻¹ - I.
    let information_change_bound = derivatives.information_change_bound
        + information_slope_bound * step
        + 2.0 * third_moment_bound * covariate_step;
    let inverse_error_bound = (whole_growth - 1.0).min(if information_change_bound < 1.0 {
        information_change_bound / (1.0 - information_change_bound)
    } else {
        f64::MAX
    });

    let cube = step * step * step;
    // At the null fit the covariates' score is exactly zero, so rounding enters their step only
    // through the terms in `t`.
    let step_noise = if derivatives.expansion_point == ExpansionPoint::Null {
        step.min(1.0) * noise
    } else {
        noise
    };
    let unmodelled_score = cross_curvature_bound * cube / 6.0 + step_noise;
    let gain = 0.5 * inverse_error_bound * covariate_step * covariate_step
        + (1.0 + inverse_error_bound)
            * unmodelled_score
            * (covariate_step + 0.5 * unmodelled_score);
    let covariate_step_error = inverse_error_bound * covariate_step
        + (1.0 + inverse_error_bound) * (cross_curvature_bound * cube / 6.0 + noise);
    let covariate_step = covariate_step + covariate_step_error;
    let cross_information_error = information_slope_bound * covariate_step
        + cross_curvature_bound * step * step / 2.0
        + noise;
    let max_cross_information = cross_information_after + cross_information_error;
    let [slope_remainder, information_remainder] = match derivatives.expansion_point {
        ExpansionPoint::Null => [cube * step * step / 120.0, cube * step / 24.0],
        ExpansionPoint::Current => [cube * step / 24.0, cube / 6.0],
    };
    let slope = cross_information_after * covariate_step_error
        + covariate_step
            * (0.5 * information_slope_bound * covariate_step
                + 0.5 * cross_curvature_bound * step * step
                + noise)
        + REMAINDER_SAFETY_FACTOR * remainder_bound * slope_remainder
        + 0.5 * step * step * noise;
    let information = cross_information_slope * covariate_step_error
        + covariate_step
            * (cross_curvature_bound * step
                + 0.5 * information_slope_bound * bounds.residualised * covariate_step
                + noise)
        + inverse_error_bound * max_cross_information * max_cross_information
        + (cross_information_after + max_cross_information) * cross_information_error
        + REMAINDER_SAFETY_FACTOR * remainder_bound * information_remainder
        + step * noise;
    let gain = gain
        + REMAINDER_SAFETY_FACTOR * remainder_bound * slope_remainder * step / 5.0
        + cube * noise / 6.0;
    [slope, information, gain]
}
