//! Decides whether a row's errors are small enough to publish it.
//!
//! The public errors, from the uploads' rounding and from floating point, leave a budget. Each site tests
//! its own errors against its share of that, and only the number of sites that fail is opened.

use super::fit::Block;
use super::lanes::{Each, LANES, Lanes, at, from_fn};
use super::maximum::Maximum;
use super::scan::Scan;
use super::units::fineness;

/// A random error counts as this many standard deviations.
pub(super) const SIGMAS: f64 = 6.0;
/// Covers the bounds' own use of the estimated information in place of the true one.
const SAFETY_FACTOR: f64 = 1.02;
/// The public errors that an aim expects of the series, as a bound and a deviation in tolerances. Tuned so
/// that a site which keeps its first read seldom objects.
const EXPECTED_WIRE_ERRORS: [f64; 2] = [0.1, 0.045];
/// Allowances for the relative error of float32 in the first read and in a read at a point. They are
/// measured, and not proved.
const FLOAT32_ALLOWANCES: [f64; 2] = [1.5e-7, 3e-7];
/// No row is published if float64 may have changed its information by this share. Such a variant is
/// nearly collinear, and the exact projection decides.
const MAX_FLOAT64_ERROR: f64 = 2e-6;
/// A column whose information is above this share of its squared length is certainly not collinear.
/// Derived: a weight is at most 1, and the definition's share is ten times smaller.
const MIN_RELATIVE_INFORMATION: f64 = 1e-9;

/// The error of one quantity: a bound on one part, and the variance of the random rest.
#[derive(Clone, Copy, Default)]
pub(super) struct Errors {
    pub bound: Lanes,
    pub variance: Lanes,
}

/// Returns the most error that the gain of a row with this |Z| may have. Derived: LOG10P is then within
/// 8e-5 (1 + LOG10P), because -ln p exceeds z² / 2 and its slope is below z + 0.8.
#[inline(always)]
pub(super) fn gain_tolerance(z: Lanes) -> Lanes {
    8e-5 * (std::f64::consts::LN_10 + 0.5 * z.squared()) * z / (z + 0.8)
}

/// Returns the |Z| below which Wald's statistic stands in for the likelihood ratio. Derived: their roots
/// then differ by under 2e-5, if the information's logarithm changes by at most `slope` for each unit of β.
#[inline(always)]
pub(super) fn min_z_from_gain(se: Lanes, slope: Lanes) -> Lanes {
    (6e-5 / (se * slope)).sqrt()
}

/// What the public errors leave to the sites, for each row of a block.
pub(super) struct Budget {
    /// Whether the row can be published if no site objects.
    pub is_candidate: [bool; LANES],
    /// Whether the variant is too nearly collinear for the pass.
    pub is_ill_conditioned: [bool; LANES],
    pub chisq: Lanes,
    /// The factors that turn errors into shares of the tolerance: the score's through β, the
    /// information's through SE, the score's through SE, and the gain's.
    factors: [Lanes; 4],
    /// The limits of the sites' tests of β and SE together, and of the gain. An aim has those that it
    /// expects for the series.
    limits: [Lanes; 2],
}

impl Budget {
    /// `wire` has the errors of the gain, the score and the information that the uploads' rounding causes.
    #[inline(always)]
    pub(super) fn new(scan: &Scan, fits: &Block, maximum: &Maximum, wire: &[Errors; 3]) -> Self {
        let Maximum { t, se, information, ref gain, .. } = *maximum;
        let (size, z) = (maximum.beta.abs() + se, maximum.beta.abs() / se);
        // An outlier's |h| can exceed 3.
        let slope = (1.5 * at(gain, t, 3).abs() / information).max(3.0);
        let min_z = min_z_from_gain(se, slope);
        let is_wald: [bool; LANES] = from_fn(|lane| !scan.uses_gain || z.0[lane] < min_z.0[lane]);
        let in_beta = Lanes(from_fn(|lane| scan.beta_tolerance(se.0[lane], is_wald[lane])));
        let in_se = se.map(|se| scan.se_tolerance(se, !scan.uses_gain));
        // An error in β moves SE through the information, or through a linear model's residual variance.
        let through_beta = if scan.is_linear { z / scan.freedom } else { 0.5 * slope * se };
        let factors = [
            1.0 / (information * in_beta),
            0.5 * se / (information * in_se),
            through_beta / (information * in_se),
            Lanes::ZERO.where_else(is_wald, 1.0 / gain_tolerance(z)),
        ];

        let (null, squares) = (scan.null, Lanes::of(fits, |fit| fit.column.length).squared());
        let inflation =
            (null.weight() / f64::from(null.sample_count()) * squares / information).max(1.0);
        let float64 = scan.float64_error * inflation;
        // Any site may have read a binary trait's variant again.
        let float32 = Lanes::of(fits, |fit| match fit.is_exact {
            true => 0.0,
            false => FLOAT32_ALLOWANCES[usize::from(!scan.is_linear)],
        }) * (size + 0.05 * f64::from(!scan.is_linear));
        // The mean that fills missing dosages is rounded, and their residuals need not cancel.
        let missing = Lanes::of(fits, |fit| {
            null.sample_count().saturating_sub(fit.column.calls.samples).into()
        });
        let in_fill =
            8.0 * f64::EPSILON * null.max_residual_length() * missing.sqrt() / information;
        let floats = float32 + float64 * size + in_fill + scan.residual_error / information.sqrt();

        let is_ill_conditioned = from_fn(|lane| {
            !(float64.0[lane] < MAX_FLOAT64_ERROR
                && information.0[lane] > MIN_RELATIVE_INFORMATION * squares.0[lane])
        });
        let chisq = z.squared().where_else(is_wald, 2.0 * at(gain, t, 0));
        let mut budget = Self {
            is_candidate: [false; LANES],
            is_ill_conditioned,
            chisq,
            factors,
            limits: [Lanes::ZERO; 2],
        };
        let (is_aiming, [bound, sd]) = (
            fits.each(|fit| fit.is_aiming),
            EXPECTED_WIRE_ERRORS.each(|usual| usual * maximum.beta.map(fineness)),
        );
        let [estimate, gain] = budget.as_shares(wire).each(|errors| Errors {
            bound: bound.where_else(is_aiming, errors.bound),
            variance: sd.squared().where_else(is_aiming, errors.variance),
        });
        budget.limits = [
            limit((1.0 - floats / in_beta) / SAFETY_FACTOR, estimate),
            limit(Lanes::splat(1.0 / SAFETY_FACTOR), gain),
        ];
        // Beyond this, the errors in a linear model's residual variance would need a bound of their own.
        let max_chisq = if scan.is_linear {
            scan.freedom * (scan.freedom / 100.0).min(1.0) / 10.0
        } else {
            f64::INFINITY
        };
        budget.is_candidate = from_fn(|lane| {
            !fits[lane].is_aiming
                && maximum.is_root[lane]
                && !is_ill_conditioned[lane]
                && budget.limits.iter().all(|limit| limit.0[lane] > 0.0)
                && chisq.0[lane] < max_chisq
        });
        budget
    }

    /// Returns whether this site's errors are within its `share` of the budget.
    #[inline(always)]
    pub(super) fn allows(&self, errors: &[Errors; 3], share: Lanes) -> [bool; LANES] {
        let used =
            self.as_shares(errors).each(|one| one.bound + SIGMAS * (one.variance * share).sqrt());
        from_fn(|lane| (0..2).all(|i| used[i].0[lane] < self.limits[i].0[lane] * share.0[lane]))
    }

    /// Returns the errors of β or SE, whichever are worse, and of the gain, as shares of their tolerances.
    #[inline(always)]
    fn as_shares(&self, [gain, score, information]: &[Errors; 3]) -> [Errors; 2] {
        let [on_beta, on_se, through_beta, on_gain] = self.factors;
        let worse = |score: Lanes, information: Lanes| {
            (score * on_beta).max(information * on_se + score * through_beta)
        };
        let sd = worse(score.variance.sqrt(), information.variance.sqrt());
        [
            Errors { bound: worse(score.bound, information.bound), variance: sd.squared() },
            Errors { bound: gain.bound * on_gain, variance: gain.variance * on_gain.squared() },
        ]
    }
}

/// Returns the greatest L for which all errors together are within `room`, if each site with a share s has
/// bound + 6 √(variance s) < L s.
///
/// In the worst case, sites with a share f have only variance and the others only a bound. With W for six
/// deviations of the `public` errors, the sum is then L (1 - f) + √(L² f + W²). Its maximum over f is
/// 1.25 L + W² / L if W < L / 2, and otherwise L + W.
#[inline(always)]
fn limit(room: Lanes, public: Errors) -> Lanes {
    (room - public.bound).zip(SIGMAS * public.variance.sqrt(), |room, random| {
        let inner = (room + (room * room - 5.0 * random * random).sqrt()) / 2.5;
        if 3.0 * random < room { inner } else { room - random }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_is_the_greatest_that_no_split_of_the_errors_exceeds() {
        for random in [0.0, 0.1, 0.29, 0.31, 0.8] {
            let variance = Lanes::splat(random / SIGMAS).squared();
            let limit =
                limit(Lanes::splat(1.0), Errors { bound: Lanes::splat(0.1), variance }).0[0];
            let sum =
                |f: f64| 0.1 + limit * (1.0 - f) + (limit * limit * f + random * random).sqrt();
            let worst = (0..=1000).map(|f| sum(f64::from(f) / 1000.0)).fold(0.0, f64::max);
            assert!((worst - 1.0).abs() < 1e-5, "{worst} with {random}");
        }
    }
}
