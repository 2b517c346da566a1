//! Divides a fit's tolerance among the sites that use the non-carriers' series beyond its radius.
//!
//! `docs/shared-pass.md` derives the limits.

use super::limits::MAX_SE_CHANGE_RATE;
use super::system::NewtonSystem;
use crate::linalg::{PackedTriangle, dot};
use crate::{Evaluation, SeriesLimits, SiteModel};

/// The error in β or SE that all those sites may cause in each of three ways: through β, through the covariates'
/// coefficients, and through the information. Tuned: it leaves most of the promised accuracy to the other errors.
const MAX_ERROR: f64 = 1e-7;
/// The relative error of the information in the approximate stage. Derived: it is a residue's change of a weight
/// at the largest β of a fit, and the series' own error at its radius.
const APPROXIMATE_INFORMATION_ERROR: f64 = 0.025;
/// A system gives no limits if the information on its step may differ from its own by more than this share.
const MAX_INFORMATION_CHANGE: f64 = 0.05;
/// The most that a negligible remainder changes a site's loss. Derived: that changes no |Z| by over 1e-6 or so.
const MAX_LOSS_ERROR: f64 = 1e-9;

/// What one round's system says about the points on its Newton step.
pub(super) struct NearbySystem {
    /// A bound on their SE.
    se: f64,
    /// This site's coefficients in the genotype's regression on the design.
    regression: Vec<f64>,
    /// See [`SeriesLimits::regression_error`].
    regression_error: f64,
}

impl NearbySystem {
    /// Returns `None` if the step is too long. Along one standard error, the logarithm of SE changes by at most `rate`.
    pub(super) fn new(system: &NewtonSystem, rate: f64) -> Option<Self> {
        let change =
            APPROXIMATE_INFORMATION_ERROR + system.rounding + 2.0 * rate * system.decrement();
        (change < MAX_INFORMATION_CHANGE).then(|| Self {
            se: system.se() * (1.0 + change),
            regression: system.projection_coefficients(),
            regression_error: change * (1.0 + change) / system.se(),
        })
    }

    /// Returns the errors that this site's series may have at those points.
    pub(super) fn limits(&self, model: &SiteModel, site_count: usize) -> SeriesLimits {
        let (se, sites, weight) = (self.se, site_count as f64, model.basis.weight);
        let allowed = MAX_ERROR * 0.5 * (1.0 / sites + weight / model.null.weight());
        // This is how far a step of one standard error moves somebody whose covariates have that length, as in `Settling`.
        let moved = |longest: f64| longest * (1.0 + longest);
        let here = moved(model.longest_row + 1.0 / weight.sqrt());
        let elsewhere = moved(model.null.leverage.longest + 1.0 / model.null.weight().sqrt());
        SeriesLimits {
            regression: self.regression.clone(),
            regression_error: self.regression_error,
            max_decrement: 2.0 * MAX_ERROR
                / (se.max(1.0) * (here + sites.sqrt() * elsewhere).max(1.0)),
            max_score_error: allowed / (se * se * (MAX_SE_CHANGE_RATE * se).max(1.0)),
            max_information_error: 2.0 * allowed / (se * se * se),
        }
    }
}

/// Returns whether a measured `remainder` of the series is within the `limits`, given the site's exact `information`.
pub(super) fn is_negligible(
    remainder: &Evaluation,
    information: &PackedTriangle,
    limits: &SeriesLimits,
) -> bool {
    let (columns, error) = (limits.regression.len(), limits.regression_error);
    // The pooled information is at least this site's, so its own makes every length at least as long.
    let entry = |i, j| information[(i, j)] + f64::from(i == j) * SeriesLimits::ALIASED_INFORMATION;
    let Some(factor) = PackedTriangle::from_fn(columns, entry).cholesky() else { return false };
    let inverse = factor.inverse();
    let squared_length = |vector: &[f64]| {
        let whitened = inverse.times(&vector[..columns]);
        dot(&whitened, &whitened)
    };
    let times = |vector: &[f64]| {
        let row = |i: usize| {
            let terms = vector.iter().enumerate();
            terms.map(|(j, part)| remainder.information[(i.max(j), i.min(j))] * part).sum::<f64>()
        };
        Vec::from_iter((0..=columns).map(row))
    };
    let h = Vec::from_iter(limits.regression.iter().map(|part| -part).chain([1.0]));
    let (with_h, decrement) = (times(&h), squared_length(&remainder.score).sqrt());
    let norm = (0..columns).map(|i| squared_length(&times(inverse.row(i)))).sum::<f64>().sqrt();
    let in_information =
        dot(&h, &with_h).abs() + error * (2.0 * squared_length(&with_h).sqrt() + error * norm);
    remainder.loss.abs() <= MAX_LOSS_ERROR
        && decrement <= limits.max_decrement
        && dot(&remainder.score, &h).abs() + error * decrement <= limits.max_score_error
        && in_information <= limits.max_information_error
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_remainder_is_negligible_only_if_it_keeps_the_limits_at_every_allowed_regression() {
        let (mut rng, mut worst) = (fastrand::Rng::with_seed(1), [0.0f64; 2]);
        let mut draw = |size: f64| size * (2.0 * rng.f64() - 1.0);
        for _ in 0..5000 {
            let columns = [(); 3].map(|()| Vec::from_iter((0..4).map(|_| draw(1.0))));
            let information = PackedTriangle::gram(&columns, &[100.0, 1.0, 1.0, 0.01]);
            let remainder = Evaluation {
                loss: 0.0,
                score: (0..3).map(|_| draw(1.0)).collect(),
                information: PackedTriangle::from_fn(3, |_, _| draw(1.0)),
            };
            let limits = SeriesLimits {
                regression: vec![draw(1.0), draw(1.0)],
                regression_error: draw(1.0).abs(),
                max_decrement: f64::INFINITY,
                max_score_error: 2.0,
                max_information_error: 2.0,
            };
            if !is_negligible(&remainder, &information, &limits) {
                continue;
            }
            let form = |matrix: &PackedTriangle, x: &[f64]| {
                let pairs = (0..x.len()).flat_map(|i| (0..x.len()).map(move |j| (i, j)));
                pairs.map(|(i, j)| matrix[(i.max(j), i.min(j))] * x[i] * x[j]).sum::<f64>()
            };
            for angle in (0..63).map(|step| 0.1 * f64::from(step)) {
                let miss = [libm::cos(angle), libm::sin(angle)];
                let scale = limits.regression_error / form(&information, &miss).sqrt();
                let [a, b] = [0, 1].map(|j| scale * miss[j] - limits.regression[j]);
                let h = [a, b, 1.0];
                let errors = [dot(&remainder.score, &h), form(&remainder.information, &h)];
                worst = [0, 1].map(|kind| worst[kind].max(errors[kind].abs()));
            }
        }
        assert!(worst.iter().all(|error| (1.8..=2.0).contains(error)), "{worst:?}");
    }
}
