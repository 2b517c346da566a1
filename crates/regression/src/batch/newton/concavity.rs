//! Watches whether Firth's objective is clearly concave where a fit goes.
//!
//! While it is, steps of any length lead to the same maximum, and the fit may take long ones.
//! Otherwise it must follow the path of [`super::flow`]. The penalty can outweigh the likelihood's
//! curvature only where the variance of somebody's fitted log odds is above 2. That happens through
//! the covariates if they have a high leverage or lose their information, and through the genotype
//! if its carriers' dosages differ widely.

use cofit_core::SecureSum;

use super::system::NewtonSystem;
use crate::batch::context::{BatchContext, BatchError};
use crate::linalg::{add_scaled, dot};
use crate::{SiteModel, Workers};

/// The most that Σ w leverage² may be at the null fit. Derived: the penalty then takes at most half
/// of the covariates' curvature there.
const MAX_KURTOSIS: f64 = 1.0;
/// The longest that a row of the whitened covariates may be. Derived: at any weight, a person with such a
/// row takes at most 2/27 of its square from the curvature.
const MAX_ROW_LENGTH: f64 = 2.3;
/// The least that the weights of a site with its own intercept may add up to. Derived: it is twice the
/// sum at which one case and one control give that intercept two maxima.
const MIN_SITE_WEIGHT: f64 = 0.4;
/// The most that the log determinant of the covariates' information may fall. Tuned.
const MAX_LOG_INFORMATION_LOSS: f64 = 0.5;
/// The least curvature that a step may meet, as a share of the information. Tuned.
const MIN_CURVATURE: f64 = 0.6;
/// Shorter steps than this, in standard errors, measure the rounding instead of the curvature. Tuned.
const MIN_MEASURED_STEP_SE: f64 = 1e-7;
/// While the non-carriers' series is in use, a step must be this long, in standard errors or in β.
/// Tuned.
const MIN_MEASURED_SERIES_STEP: f64 = 0.02;

/// Returns whether the covariates alone leave Firth's objective clearly concave at the null fit. If the
/// pooled kurtosis does not settle that, one round counts the sites that are in doubt.
pub(super) async fn holds_at_null(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
) -> Result<bool, BatchError> {
    let bounds = &context.model.null.leverage;
    if bounds.longest_covariates() > MAX_ROW_LENGTH {
        return Ok(false);
    }
    let holds_here = holds_at_site(context.model, context.sum.site_count());
    Ok(bounds.kurtosis <= MAX_KURTOSIS || context.count_sites(vec![!holds_here]).await? == [0])
}

/// Returns whether this site's people take no more than their share from the curvature.
///
/// The penalty takes at most half of Σ w leverage x x'. Each site's part of that matrix may be half of
/// its own information, plus an equal share of half the pooled information. These allowances add up to
/// the pooled information, so half of the curvature is left in every direction.
fn holds_at_site(model: &SiteModel, site_count: usize) -> bool {
    let Some(mut margin) = model.curvature_margin.clone() else { return true };
    (model.own_columns()..margin.dimension())
        .for_each(|j| margin[(j, j)] += 0.5 / site_count as f64);
    let weight = model.basis.weight;
    margin.cholesky().is_some() && (weight >= MIN_SITE_WEIGHT || !model.null.site_intercepts)
}

/// What a fit's steps have shown of the objective's shape. It comes from pooled totals only.
pub(super) struct Concavity {
    /// The shared coefficients, the penalised score and the unpenalised system at the last point.
    last: Option<(Vec<f64>, Vec<f64>, NewtonSystem)>,
    /// The part of the last point's decrement that lay in the sites' own columns.
    local_decrement: f64,
    /// The log determinant of the covariates' information at the first point, and its greatest so far.
    information: Option<(f64, f64)>,
    has_lost_information: bool,
    /// The least curvature along any step, as a share of the information.
    pub least_curvature: f64,
}

impl Concavity {
    /// Starts with a `least_curvature` that is already known.
    pub(super) fn new(least_curvature: f64) -> Self {
        let (information, has_lost_information) = (None, false);
        let (last, local_decrement) = (None, 0.0);
        Self { last, local_decrement, information, has_lost_information, least_curvature }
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
        let (first, most) = self.information.get_or_insert((information, information));
        *most = most.max(information);
        // The first step overshoots in small sites' intercepts, so half of any gain may be lost again.
        self.has_lost_information |= information < first.midpoint(*most) - MAX_LOG_INFORMATION_LOSS;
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
