//! The tests between independent estimates, all of which weigh each by the inverse of its variance.

use std::f64::consts::LN_10;

use cofit_regression::normal_log10p;
use libm::{exp, lgamma, log};
use serde::Serialize;

use super::InputRow;

/// An estimate with its standard error.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Effect {
    /// The estimate.
    pub beta: f64,
    /// Its standard error.
    pub se: f64,
}

impl Effect {
    /// Returns -log10 p of the normal test that the effect is zero.
    pub fn log10p(&self) -> f64 {
        normal_log10p(self.beta / self.se)
    }

    pub(super) fn weight(&self) -> f64 {
        (self.se * self.se).recip()
    }
}

/// The fixed-effects combination of some estimates (Cochran 1954, Biometrics 10:101).
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct FixedEffects {
    /// Their weighted mean.
    pub effect: Effect,
    /// Cochran's Q, unless there is only one estimate.
    pub q: Option<f64>,
    /// The number of estimates.
    pub count: u32,
}

impl FixedEffects {
    /// Combines the `rows` that have an estimate. Returns `None` if none has.
    pub fn of(rows: &[InputRow]) -> Option<Self> {
        let effects = || rows.iter().filter_map(InputRow::effect);
        let (first, count) = (effects().next()?, effects().count() as u32);
        if count == 1 {
            return Some(Self { effect: first, q: None, count });
        }
        let weight: f64 = effects().map(|it| it.weight()).sum();
        let beta = effects().map(|it| it.weight() * it.beta).sum::<f64>() / weight;
        let q = effects().map(|it| it.weight() * (it.beta - beta).powi(2)).sum();
        Some(Self { effect: Effect { beta, se: weight.sqrt().recip() }, q: Some(q), count })
    }

    /// Returns -log10 p of the test that all the effects are equal.
    pub fn heterogeneity_log10p(&self) -> Option<f64> {
        Some(chi_square_log10p(self.q?, self.count - 1))
    }
}

/// The tests between one variant's rows in several strata.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct StrataTests {
    /// The slope of the strata's effects on their levels.
    pub interaction: Option<Effect>,
    /// Their combination, which has the test that they are equal.
    pub combined: Option<FixedEffects>,
    /// The sum of their test statistics, which has a degree of freedom for each.
    pub joint: Option<f64>,
    /// The number of strata that have an estimate.
    pub count: u32,
}

impl StrataTests {
    /// Tests `rows`, one for each stratum. The slope needs their `levels`, and an estimate in each. So do the
    /// other tests if the strata `are_ordered`, since a part of the order answers another question.
    pub fn of(rows: &[InputRow], levels: Option<&[f64]>, are_ordered: bool) -> Self {
        let combined = FixedEffects::of(rows);
        let count = combined.map_or(0, |it| it.count);
        let is_whole = count as usize == rows.len();
        if count == 0 || (are_ordered && !is_whole) {
            return Self { count, ..Self::default() };
        }
        let fitted = rows.iter().filter(|row| row.effect().is_some());
        let joint = Some(fitted.map(|row| row.chisq).sum());
        let interaction = levels.filter(|_| is_whole).map(|levels| slope(rows, levels));
        Self { interaction, combined, joint, count }
    }

    /// Returns -log10 p of the test that the variant has no effect in any stratum.
    pub fn joint_log10p(&self) -> Option<f64> {
        Some(chi_square_log10p(self.joint?, self.count))
    }

    /// Returns -log10 p of the test that the strata's effects are equal.
    pub fn heterogeneity_log10p(&self) -> Option<f64> {
        self.combined?.heterogeneity_log10p()
    }
}

/// Regresses the effects on their `levels`, with known variances.
fn slope(rows: &[InputRow], levels: &[f64]) -> Effect {
    let points = || rows.iter().filter_map(InputRow::effect).zip(levels);
    let sum = |term: &dyn Fn(f64, f64) -> f64| -> f64 {
        points().map(|(effect, &level)| effect.weight() * term(level, effect.beta)).sum()
    };
    let weight = sum(&|_, _| 1.0);
    let (mean_level, mean_beta) = (sum(&|x, _| x) / weight, sum(&|_, y| y) / weight);
    let information = sum(&|x, _| (x - mean_level).powi(2));
    let beta = sum(&|x, y| (x - mean_level) * (y - mean_beta)) / information;
    Effect { beta, se: information.sqrt().recip() }
}

/// Returns the median of the positive `values`, if there are at least `min_count`.
pub(super) fn median(values: impl Iterator<Item = f64>, min_count: usize) -> Option<f64> {
    let mut values = Vec::from_iter(values.filter(|it| *it > 0.0 && it.is_finite()));
    let middle = (values.len() >= min_count).then_some(values.len() / 2)?;
    Some(*values.select_nth_unstable_by(middle, f64::total_cmp).1)
}

/// Returns -log10 of the upper tail of a chi-square statistic. It sums the finite series of Abramowitz and
/// Stegun 26.4.4 and 26.4.5 in logarithms, so it is right far beyond where p underflows.
pub fn chi_square_log10p(statistic: f64, freedom: u32) -> f64 {
    let x = 0.5 * statistic;
    if x <= 0.0 {
        return 0.0;
    }
    let normal = (freedom % 2 == 1).then(|| -LN_10 * normal_log10p(statistic.sqrt()));
    let halves = (freedom % 2..freedom).step_by(2).map(|k| 0.5 * f64::from(k));
    let terms = normal.into_iter().chain(halves.map(|a| a * log(x) - x - lgamma(a + 1.0)));
    let add = |a: f64, b: f64| a.max(b) + libm::log1p(exp(-(a - b).abs()));
    terms.reduce(add).map_or(0.0, |log_p| log_p.min(0.0).abs() / LN_10)
}

#[cfg(test)]
mod tests {
    use super::*;

    // The expected values are from R's pchisq, with log.p = TRUE.
    #[test]
    fn the_chi_square_tail_is_right_far_beyond_underflow() {
        for (statistic, freedom, expected) in [
            (0.3, 1, 0.233674600065298),
            (3.0, 2, 0.651441722854878),
            (0.8, 5, 0.0100906146204946),
            (40.0, 4, 7.36367034333112),
            (95.0, 99, 0.225426175029248),
            (5000.0, 2, 1085.73620475813),
            (100000.0, 7, 21703.4982246453),
        ] {
            let log10p = chi_square_log10p(statistic, freedom);
            assert!((log10p / expected - 1.0).abs() < 1e-11, "{log10p} at {statistic}");
        }
        assert_eq!(chi_square_log10p(0.0, 3).to_bits(), 0);
    }

    #[test]
    fn only_unordered_strata_are_tested_while_one_lacks_an_estimate() {
        let row = |beta| InputRow { beta, se: 0.5, chisq: 4.0 * beta * beta, ..InputRow::UNASKED };
        let (rows, levels) = ([row(1.0), InputRow::UNASKED, row(3.0)], [0.0, 1.0, 2.0]);
        let ordered = StrataTests::of(&rows, Some(&levels), true);
        assert_eq!(ordered, StrataTests { count: 2, ..StrataTests::default() });
        let unordered = StrataTests::of(&rows, None, false);
        assert_eq!((unordered.joint, unordered.combined.unwrap().q), (Some(40.0), Some(8.0)));
        let whole = StrataTests::of(&[rows[0], rows[2]], Some(&levels[..2]), true);
        assert_eq!(whole.interaction.unwrap().beta, 2.0);
    }
}
