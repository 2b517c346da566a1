//! Watches whether Firth's objective is clearly concave where a fit goes.
//!
//! While it is, steps of any length lead to the same maximum, and the fit may take long ones.
//! Otherwise it must follow the path of [`super::flow`]. The penalty can outweigh the likelihood's
//! curvature only where the variance of somebody's fitted log odds is above 2. That happens through
//! the covariates if they have a high leverage or lose their information, and through the genotype
//! if its carriers' dosages differ widely.

use super::system::NewtonSystem;
use crate::NullModel;
use crate::linalg::{add_scaled, dot};

/// The most that Σ w leverage² may be at the null fit. Derived: the penalty then takes at most half
/// of the covariates' curvature there.
const MAX_KURTOSIS: f64 = 1.0;
/// The longest that a row of the whitened design may be. Derived: at any weight, a person with such a
/// row takes at most 2/27 of its square from the curvature.
const MAX_ROW_LENGTH: f64 = 2.3;
/// If the covariates give nobody a higher leverage than this, they take at most half as much from the
/// curvature, and the kurtosis matters only for the sites' intercepts. Derived.
const MAX_SMALL_LEVERAGE: f64 = 0.5;
/// The most that the kurtosis may then be. Derived: every site's weights add up to at least its
/// inverse, which is twice the sum at which one case and one control give an intercept two maxima.
const MAX_KURTOSIS_OF_INTERCEPTS: f64 = 2.5;
/// The most that the log determinant of the covariates' information may fall. Tuned.
const MAX_LOG_INFORMATION_LOSS: f64 = 0.5;
/// The least curvature that a step may meet, as a share of the information. Tuned.
const MIN_CURVATURE: f64 = 0.6;
/// Shorter steps than this, in standard errors, measure the rounding instead of the curvature. Tuned.
const MIN_MEASURED_STEP_SE: f64 = 1e-7;
/// While the non-carriers' series is in use, a step must be this long, in standard errors or in β.
/// Tuned.
const MIN_MEASURED_SERIES_STEP: f64 = 0.02;

/// Returns whether the covariates alone leave Firth's objective clearly concave at the null fit.
pub(super) fn holds_at(null: &NullModel) -> bool {
    let bounds = &null.leverage;
    let leverage = bounds.longest * bounds.longest + bounds.longest_own * bounds.longest_own;
    let max_kurtosis =
        if leverage <= MAX_SMALL_LEVERAGE { MAX_KURTOSIS_OF_INTERCEPTS } else { MAX_KURTOSIS };
    bounds.kurtosis <= max_kurtosis && bounds.longest_row() <= MAX_ROW_LENGTH
}

/// What a fit's steps have shown of the objective's shape. It comes from pooled totals only.
pub(super) struct Concavity {
    /// The shared coefficients, the penalised score and the unpenalised system at the last point.
    last: Option<(Vec<f64>, Vec<f64>, NewtonSystem)>,
    /// The part of the last point's decrement that lay in the sites' own columns.
    local_decrement: f64,
    /// The greatest log determinant of the covariates' information so far.
    most_information: f64,
    has_lost_information: bool,
    /// The least curvature along any step, as a share of the information.
    pub least_curvature: f64,
}

impl Concavity {
    /// Starts with a `least_curvature` that is already known.
    pub(super) fn new(least_curvature: f64) -> Self {
        let (most_information, has_lost_information) = (f64::NEG_INFINITY, false);
        let (last, local_decrement) = (None, 0.0);
        Self { last, local_decrement, most_information, has_lost_information, least_curvature }
    }

    /// Returns whether the objective has been clearly concave so far.
    pub(super) fn holds(&self) -> bool {
        !self.has_lost_information && self.least_curvature >= MIN_CURVATURE
    }

    /// Measures nothing along the next step, because the coordinates or the objective have changed.
    pub(super) fn skip_next_step(&mut self) {
        self.last = None;
    }

    /// Records the systems at the shared coefficients `at`, without and with the penalty.
    pub(super) fn record(
        &mut self,
        at: &[f64],
        fisher: &NewtonSystem,
        penalised: &NewtonSystem,
        is_exact: bool,
    ) {
        let information = fisher.log_determinant + 2.0 * libm::log(fisher.se());
        self.most_information = self.most_information.max(information);
        self.has_lost_information |= information < self.most_information - MAX_LOG_INFORMATION_LOSS;
        let here = (at.to_vec(), penalised.score.clone(), fisher.clone());
        if let Some((before, mut score_drop, system)) = self.last.replace(here) {
            let step: Vec<f64> = at.iter().zip(before).map(|(now, then)| now - then).collect();
            add_scaled(&mut score_drop, -1.0, &penalised.score);
            let squared_length = system.length_of(&step) * fisher.length_of(&step);
            let (length, in_beta) = (squared_length.sqrt(), step[step.len() - 1].abs());
            let shortest = if is_exact { MIN_MEASURED_STEP_SE } else { MIN_MEASURED_SERIES_STEP };
            // A step of the sites' own coefficients changes the shared score too.
            if length > self.local_decrement
                && (length > shortest || in_beta > MIN_MEASURED_SERIES_STEP)
            {
                let curvature = dot(&step, &score_drop) / squared_length;
                self.least_curvature = self.least_curvature.min(curvature);
            }
        }
        self.local_decrement = penalised.local_decrement;
    }
}
