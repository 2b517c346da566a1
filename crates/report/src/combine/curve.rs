//! Rebuilds one input's unpenalised log likelihood from its row.
//!
//! A curve has the shape of a Poisson count's log likelihood, with a free skewness. Schuemie et al. (2022, Stat
//! Methods Med Res 31:438) combine such curves too. A row's penalty is taken out, because Firth's adds half a case
//! to the carriers, and the sum of many inputs would have many such cases.

use libm::{exp, expm1, log, log1p, tanh};

use super::{Effect, Estimator, InputRow};

/// Derived: the third derivative of a logistic or Cox log likelihood is at most the range of the dosages times
/// the second.
const MAX_SKEWNESS: f64 = 2.0;
/// Nearer to zero, the rounding of a likelihood ratio would decide the skewness. It is a choice.
const MIN_FITTED_EFFECT: f64 = 0.05;
/// No log odds ratio is beyond this. Within it, no curve overflows.
pub(super) const MAX_EFFECT: f64 = 40.0;
/// Below this, a series replaces a difference that would lose its digits.
const MAX_SERIES_ARGUMENT: f64 = 0.01;
/// A search ends at a step of this share of its starting scale.
const TOLERANCE: f64 = 1e-10;
const MAX_STEPS: usize = 500;

/// What the numbers of carriers and cases say about a variant's log likelihood, whoever of them is a case.
#[derive(Clone, Copy)]
pub(super) struct Design {
    /// One less twice the frequency of the allele, or of the genotypes that have its effect.
    pub rarity: f64,
    /// The share of cases, which is zero for a Cox model.
    pub case_share: f64,
    /// The information at an effect of zero, or NaN.
    pub null_information: f64,
}

impl Design {
    /// Returns the ratio of the third derivative to the second at `beta`.
    fn skewness(&self, beta: f64) -> f64 {
        let odds = self.case_share * exp(self.rarity * beta) / (1.0 - self.case_share);
        self.rarity * (2.0 / (1.0 + odds) - 1.0)
    }

    /// Returns the logarithm of the information at `beta` over that at zero.
    fn growth(&self, beta: f64) -> f64 {
        let shift = self.rarity * beta;
        shift - 2.0 * log1p(self.case_share * expm1(shift))
    }
}

/// A log likelihood, as a function of the effect.
pub(super) struct Curve {
    /// The effect at which it has this `slope`, and minus this second derivative.
    at: f64,
    slope: f64,
    information: f64,
    /// The ratio of its third derivative to its second.
    skewness: f64,
}

impl Curve {
    /// Returns the curve of a row that has an estimate.
    pub(super) fn of(row: &InputRow, design: Design) -> Option<Self> {
        let effect @ Effect { beta, .. } = row.effect()?;
        let estimator = match row.estimator {
            Estimator::Unstated if is_firths(row, design) => Estimator::Firth,
            estimator => estimator,
        };
        let (weight, is_wild) = (effect.weight(), beta.abs() > MAX_EFFECT);
        let curve = match estimator {
            Estimator::Unstated => Self::of_unstated(effect, design),
            _ if is_wild => Self { at: beta, slope: 0.0, information: weight, skewness: 0.0 },
            Estimator::MaximumLikelihood => Self::of_fit(row, design, [0.0; 3]),
            Estimator::LogF => Self::of_fit(row, design, log_f_penalty(beta)),
            // Firth's standard errors come from the unpenalised information.
            Estimator::Firth => {
                let penalty = [0.5 * design.growth(beta), 0.5 * design.skewness(beta), 0.0];
                Self::of_fit(row, design, penalty)
            }
        };
        // A greater skewness would stand for a negative number of cases.
        let excess = (-curve.skewness * curve.slope / curve.information).max(1.0);
        Some(Self { skewness: curve.skewness / excess, ..curve })
    }

    /// Returns the curve of a fit whose penalty has this value, slope and information at its estimate.
    fn of_fit(row: &InputRow, design: Design, [value, slope, information]: [f64; 3]) -> Self {
        let (at, weight) = (row.beta, row.se.powi(-2));
        let slope = -slope.clamp(-MAX_SKEWNESS * weight, MAX_SKEWNESS * weight);
        let information = (weight - information).max(TOLERANCE * weight);
        let skewness = if at.abs() < MIN_FITTED_EFFECT {
            design.skewness(0.5 * at)
        } else if row.has_own_test() {
            let ratio = (row.chisq - 2.0 * (value + slope * at)) / (information * at * at);
            let mismatch = |t| {
                let [value, slope] = over_parabola(t);
                [value - ratio, slope]
            };
            let limit = MAX_SKEWNESS * at.abs();
            -increasing_root(mismatch, [-limit, limit], 3.0 * (ratio - 1.0), 1.0) / at
        } else {
            design.growth(at) / at
        };
        Self { at, slope, information, skewness }
    }

    /// Returns the curve of a row whose file does not name its method.
    ///
    /// A score test's `SE` comes from the information at zero, a fit's from that at its estimate, and SAIGE's from
    /// its p-value. The design's information at zero shows which it is, but counts only within what those allow.
    fn of_unstated(effect: Effect, design: Design) -> Self {
        let (beta, weight, skewness) = (effect.beta, effect.weight(), design.skewness(0.0));
        let towards = |limit: f64, it: f64| it.clamp(limit.min(0.0), limit.max(0.0));
        let growth = Some(log(weight / design.null_information)).filter(|it| it.is_finite());
        let (growth, excess) = (growth.unwrap_or(0.0), (skewness * beta).max(TOLERANCE - 1.0));
        let (growth, step) = if growth * excess > 0.0 {
            let of_fit = design.growth(beta.clamp(-MAX_EFFECT, MAX_EFFECT));
            // A fit whose `SE` comes from its p-value shows two thirds of the growth. Of the two readings, the
            // one with the shorter step counts.
            let passed = towards(of_fit, growth.min(1.5 * growth));
            (towards(of_fit, growth), beta * (1.0 + 0.5 * passed * over_parabola(passed)[0]))
        } else {
            // The limit is the ratio of a Poisson count's deviance to its score statistic.
            let peak = log1p(excess);
            let limit = log(over_parabola(-peak)[0]) + peak;
            let limit = limit - 2.0 * log1p(0.5 * peak * over_parabola(peak)[0]);
            (towards(limit, growth), beta)
        };
        let information = weight * exp(-growth);
        Self { at: 0.0, slope: information * step, information, skewness }
    }

    /// Returns the rise from an effect of zero to `beta`, the slope there, and minus the second derivative.
    pub(super) fn at(&self, beta: f64) -> [f64; 3] {
        let fall = |away: f64| 0.5 * away * away * over_parabola(self.skewness * away)[0];
        let away = beta - self.at;
        [
            self.slope * beta - self.information * (fall(away) - fall(-self.at)),
            self.slope - self.information * (away + self.skewness * fall(away)),
            self.information * exp(self.skewness * away),
        ]
    }
}

/// Returns whether a row of unstated method is taken for Firth's, as REGENIE's are if it corrects them: it has a
/// fit's `SE`, but no Wald test. For an excess of cases that is the cautious reading, and otherwise it is not.
fn is_firths(row: &InputRow, design: Design) -> bool {
    let growth = log(row.se.powi(-2) / design.null_information);
    let has_fits_error = (growth - design.growth(row.beta)).abs() < growth.abs();
    row.has_own_test() && design.skewness(0.0) * row.beta > 0.0 && has_fits_error
}

/// Returns the log-F(1,1) penalty at `beta`, its slope, and minus its second derivative.
pub(super) fn log_f_penalty(beta: f64) -> [f64; 3] {
    let slope = -0.5 * tanh(0.5 * beta);
    [-log(libm::cosh(0.5 * beta)), slope, 0.25 - slope * slope]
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
pub(super) fn increasing_root(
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
