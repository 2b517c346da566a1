//! Combines estimates by adding up their log likelihoods, as a fit of all their people together does.
//!
//! Weighting by inverse variances takes each log likelihood for a parabola. Where few cases carry an allele it
//! is skewed, and that gives false positives. An input's `BETA`, `SE` and likelihood-ratio statistic fix the
//! peak, the curvature and the skewness of a curve that has the shape of a Poisson count's log likelihood.
//! Schuemie et al. (2022, Stat Methods Med Res 31:438) combine such curves too. An input that has only a Wald
//! test gets a parabola, so those inputs alone give METAL's result.

use cofit_regression::normal_log10p;
use libm::{exp, expm1};

use super::{Effect, InputRow};

/// Derived: the third derivative of a logistic or Cox log likelihood is at most the range of the dosages times
/// the second. Beyond that, rounding has decided the skewness of an effect near zero.
const MAX_SKEWNESS: f64 = 2.0;
/// Below this, a series replaces a difference that would lose its digits.
const MAX_SERIES_ARGUMENT: f64 = 0.01;
/// A search ends at a step of this share of its starting scale.
const TOLERANCE: f64 = 1e-10;
/// This many halvings suffice for the widest range of effects that a file may have.
const MAX_STEPS: usize = 500;

/// The one effect that best explains all inputs, and the likelihood-ratio test that it is zero.
#[derive(Clone, Copy, Debug)]
pub(super) struct CommonEffect {
    pub effect: Effect,
    pub log10p: f64,
}

impl CommonEffect {
    /// Combines the `rows` that have an estimate. Returns `None` if none has.
    pub(super) fn of(rows: &[InputRow], is_linear: bool) -> Option<Self> {
        let curves = Vec::from_iter(rows.iter().filter_map(|row| Curve::of(row, is_linear)));
        let first = curves.first()?.peak;
        let sum = |term: &dyn Fn(&Curve) -> f64| curves.iter().map(term).sum::<f64>();
        let information = |beta| sum(&|it| it.information(beta));
        let effect = if curves.len() == 1 {
            first
        } else {
            let peaks = || curves.iter().map(|it| it.peak.beta);
            let weight = sum(&|it| it.peak.weight());
            let beta = increasing_root(
                |beta| [sum(&|it| it.descent(beta)), information(beta)],
                [peaks().fold(first.beta, f64::min), peaks().fold(first.beta, f64::max)],
                sum(&|it| it.peak.weight() * it.peak.beta) / weight,
                weight.sqrt().recip(),
            );
            Effect { beta, se: information(beta).sqrt().recip() }
        };
        let chisq = if curves.iter().all(|it| it.skewness == 0.0) {
            (effect.beta / effect.se).powi(2)
        } else {
            sum(&|it| it.deviance(0.0) - it.deviance(effect.beta))
        };
        Some(Self { effect, log10p: normal_log10p(chisq.clamp(0.0, f64::INFINITY).sqrt()) })
    }
}

/// One input's log likelihood, as a function of the effect.
struct Curve {
    peak: Effect,
    /// The ratio of its third derivative to its second.
    skewness: f64,
}

impl Curve {
    fn of(row: &InputRow, is_linear: bool) -> Option<Self> {
        let peak = row.effect()?;
        let ratio = row.chisq / (peak.weight() * peak.beta * peak.beta);
        if is_linear || !ratio.is_finite() {
            return Some(Self { peak, skewness: 0.0 });
        }
        let mismatch = |at| {
            let [value, slope] = over_parabola(at);
            [value - ratio, slope]
        };
        let limit = MAX_SKEWNESS * peak.beta.abs();
        let at_zero = increasing_root(mismatch, [-limit, limit], 3.0 * (ratio - 1.0), 1.0);
        Some(Self { peak, skewness: -at_zero / peak.beta })
    }

    /// Returns twice the fall from the peak to `beta`.
    fn deviance(&self, beta: f64) -> f64 {
        let away = beta - self.peak.beta;
        self.peak.weight() * away * away * over_parabola(self.skewness * away)[0]
    }

    /// Returns minus the first derivative.
    fn descent(&self, beta: f64) -> f64 {
        let (away, skewness) = (beta - self.peak.beta, self.skewness);
        self.peak.weight() * if skewness == 0.0 { away } else { expm1(skewness * away) / skewness }
    }

    /// Returns minus the second derivative.
    fn information(&self, beta: f64) -> f64 {
        self.peak.weight() * exp(self.skewness * (beta - self.peak.beta))
    }
}

/// Returns the ratio of `exp(t) - 1 - t` to its parabola `t² / 2`, and that ratio's derivative.
fn over_parabola(t: f64) -> [f64; 2] {
    if t.abs() < MAX_SERIES_ARGUMENT {
        let value = 1.0 + t / 3.0 * (1.0 + t / 4.0 * (1.0 + t / 5.0 * (1.0 + t / 6.0)));
        return [value, 1.0 / 3.0 + t / 6.0];
    }
    let rise = expm1(t) / t;
    let value = 2.0 * (rise - 1.0) / t;
    [value, 2.0 * (rise - value) / t]
}

/// Returns the point of a range that is nearest to the root of an increasing function, which also gives its
/// derivative. It takes Newton's steps from `start`, and bisects where those leave the range or stall.
fn increasing_root(
    function: impl Fn(f64) -> [f64; 2],
    [mut low, mut high]: [f64; 2],
    start: f64,
    scale: f64,
) -> f64 {
    let (mut at, mut last_step) = (start.clamp(low, high), f64::INFINITY);
    for _ in 0..MAX_STEPS {
        let [value, slope] = function(at);
        *(if value < 0.0 { &mut low } else { &mut high }) = at;
        let newton = at - value / slope;
        let is_useful = (low..=high).contains(&newton) && (newton - at).abs() <= 0.5 * last_step;
        let next = if is_useful { newton } else { f64::midpoint(low, high) };
        (last_step, at) = ((next - at).abs(), next);
        if last_step <= TOLERANCE * scale {
            break;
        }
    }
    at
}

#[cfg(test)]
mod tests {
    use libm::log;

    use super::*;

    /// The row of a Poisson count, whose curve is exact.
    fn counted(observed: f64, expected: f64) -> InputRow {
        let beta = log(observed / expected);
        let chisq = 2.0 * (observed * beta - observed + expected);
        InputRow { beta, se: observed.sqrt().recip(), chisq, ..InputRow::UNASKED }
    }

    #[test]
    fn counts_combine_to_the_fit_of_their_total_for_either_allele() {
        let pooled = counted(11.0, 5.8);
        for sign in [1.0, -1.0] {
            let rows = [counted(5.0, 0.3), counted(1.0, 2.5), counted(5.0, 3.0), InputRow::UNASKED];
            let rows = rows.map(|row| InputRow { beta: sign * row.beta, ..row });
            let found = CommonEffect::of(&rows, false).unwrap();
            assert!((found.effect.beta - sign * pooled.beta).abs() < 1e-8);
            assert!((found.effect.se - pooled.se).abs() < 1e-8);
            assert!((found.log10p - normal_log10p(pooled.chisq.sqrt())).abs() < 1e-8);
        }
    }

    #[test]
    fn one_input_keeps_its_own_test() {
        let row = counted(4.0, 0.1);
        let found = CommonEffect::of(&[row], false).unwrap();
        assert_eq!(Some(found.effect), row.effect());
        assert!((found.log10p - normal_log10p(row.chisq.sqrt())).abs() < 1e-8);
    }

    #[test]
    fn a_wild_estimate_without_weight_changes_nothing() {
        let row = counted(4.0, 0.5);
        for (beta, chisq) in [(1e30, f64::NAN), (-1e30, 0.0), (900.0, 1e-90), (0.0, 0.0)] {
            let wild = InputRow { beta, se: 1e45, chisq, ..row };
            let found = CommonEffect::of(&[row, wild], false).unwrap();
            assert!((found.effect.beta - row.beta).abs() < 1e-8, "{found:?} beside {beta}");
            assert!((found.log10p - normal_log10p(row.chisq.sqrt())).abs() < 1e-8);
        }
    }
}
