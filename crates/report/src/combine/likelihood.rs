//! Combines estimates by adding up their log likelihoods, as a fit of all their people together does.
//!
//! Weighting by inverse variances takes each log likelihood for a parabola. Where few cases carry an allele it
//! is skewed, and that gives false positives. Each input therefore gives a skewed [`Curve`].

use cofit_core::Coding;
use cofit_regression::normal_log10p;

use super::curve::{Curve, Design, MAX_EFFECT, increasing_root, log_f_penalty};
use super::{Effect, Estimator, FixedEffects, InputRow, Sample};

/// The weighted mean of k estimates is biased by up to (k − 1) SE / 2 of its standard error, and by SE / 2 more for
/// each of Firth's. It is given while that share is within this, so that ordinary rows have METAL's estimate. The
/// value is a choice.
const MAX_BIAS: f64 = 0.25;
/// With less information, which is about the number of cases that carry the allele, the sum gets the penalty that a
/// scan gives a separated variant. The value lies between no case and one.
const MIN_UNPENALISED_INFORMATION: f64 = 0.75;

/// The one effect that best explains all inputs, and the test that it is zero.
#[derive(Clone, Copy, Debug)]
pub(super) struct CommonEffect {
    pub effect: Effect,
    pub log10p: f64,
}

impl CommonEffect {
    /// Combines the estimates of linear regressions. Returns `None` if no row has one.
    pub(super) fn of_linear(rows: &[InputRow]) -> Option<Self> {
        FixedEffects::of(rows).map(|it| Self { effect: it.effect, log10p: it.effect.log10p() })
    }

    /// Combines the log odds or hazard ratios of `rows`, which come from these `samples`.
    pub(super) fn of_ratios(rows: &[InputRow], samples: &[Sample], coding: Coding) -> Option<Self> {
        let FixedEffects { effect: mean, count, .. } = FixedEffects::of(rows)?;
        let only = rows.iter().find(|row| count == 1 && row.effect().is_some());
        if let Some(row) = only.filter(|row| row.has_own_test()) {
            return Some(Self { effect: mean, log10p: normal_log10p(row.chisq.sqrt()) });
        }
        let listed = rows.iter().map(|row| row.frequency).find(|it| !it.is_nan());
        let fit = |end: usize| {
            let curves = rows.iter().zip(samples).filter_map(|(row, sample)| {
                let frequency = Some(row.frequency).filter(|it| !it.is_nan()).or(listed);
                let design = Design {
                    rarity: frequency.map_or(0.0, |it| 1.0 - 2.0 * share_with_effect(it, coding)),
                    case_share: sample.case_shares[end],
                    null_information: sample.unit_information
                        * row.size(frequency.unwrap_or(f64::NAN)),
                };
                Curve::of(row, design)
            });
            Self::of_curves(&Vec::from_iter(curves), mean)
        };
        // Where a share of cases is known only within a range, the weaker result counts.
        let is_uncertain = samples.iter().any(|it| it.case_shares[0] != it.case_shares[1]);
        let fits = (0..=usize::from(is_uncertain)).map(fit);
        let Self { effect, log10p } = fits.min_by(|a, b| a.log10p.total_cmp(&b.log10p))?;
        let firths = rows.iter().filter(|row| row.estimator == Estimator::Firth).count() as u32;
        let is_unbiased = count == 1 || 0.5 * f64::from(count - 1 + firths) * mean.se <= MAX_BIAS;
        let log10p = if only.is_some() { log10p.min(mean.log10p()) } else { log10p };
        Some(Self { effect: if is_unbiased { mean } else { effect }, log10p })
    }

    /// Maximises the sum of `curves`, starting from the weighted `mean`, and tests by the likelihood ratio.
    fn of_curves(curves: &[Curve], mean: Effect) -> Self {
        let fit = |penalty: fn(f64) -> [f64; 3]| {
            let add = |a: [f64; 3], b: [f64; 3]| [a[0] + b[0], a[1] + b[1], a[2] + b[2]];
            let sum = |beta| curves.iter().map(|it| it.at(beta)).fold(penalty(beta), add);
            let descent = |beta| {
                let [_, slope, information] = sum(beta);
                [-slope, information]
            };
            let beta =
                increasing_root(descent, [-MAX_EFFECT, MAX_EFFECT], mean.beta, mean.se.min(1.0));
            let [rise, _, information] = sum(beta);
            let effect = Effect { beta, se: information.sqrt().recip() };
            Self { effect, log10p: normal_log10p((2.0 * rise).max(0.0).sqrt()) }
        };
        Some(fit(|_| [0.0; 3]))
            .filter(|it| it.effect.weight() >= MIN_UNPENALISED_INFORMATION)
            .unwrap_or_else(|| fit(log_f_penalty))
    }
}

/// Returns the share of the alleles, or else of the people, that have the effect of an allele of this frequency.
fn share_with_effect(frequency: f64, coding: Coding) -> f64 {
    match coding {
        Coding::Additive => frequency,
        Coding::Dominant => frequency * (2.0 - frequency),
        Coding::Recessive => frequency * frequency,
    }
}

#[cfg(test)]
mod tests {
    use libm::{exp, log};

    use super::*;

    /// A frequency so small that the carriers' cases are a Poisson count.
    const RARE: f64 = 1e-9;

    fn deviance(observed: f64, expected: f64) -> f64 {
        2.0 * (observed * log(observed.max(1e-300) / expected) - observed + expected)
    }

    /// Returns the row that a method gives for a Poisson count. One in 1,000 of its people is expected in it.
    fn counted(method: &str, observed: f64, expected: f64) -> InputRow {
        let (half, step) = (observed + 0.5, observed / expected - 1.0);
        let fit = |count: f64| (log(count / expected), count, deviance(count, expected));
        let (estimator, (beta, weight, chisq)) = match method {
            "ML" => (Estimator::MaximumLikelihood, fit(observed)),
            "Firth" => (Estimator::Firth, fit(half)),
            "plink2" => (Estimator::Firth, (fit(half).0, half, f64::NAN)),
            "Wald" => (Estimator::Unstated, (fit(observed).0, observed, f64::NAN)),
            "REGENIE" if step > 2.0 => (Estimator::Unstated, fit(half)),
            "REGENIE" => (Estimator::Unstated, (step, expected, f64::NAN)),
            "SAIGE" => {
                let weight = deviance(observed, expected) / (step * step);
                (Estimator::Unstated, (step, weight, f64::NAN))
            }
            _ => {
                let descent = |beta| {
                    let ([_, slope, information], mean) =
                        (log_f_penalty(beta), expected * exp(beta));
                    [mean - observed - slope, mean + information]
                };
                let beta = increasing_root(descent, [-9.0, 9.0], 0.0, 1.0);
                let rise = observed * beta - expected * (exp(beta) - 1.0) + log_f_penalty(beta)[0];
                (Estimator::LogF, (beta, descent(beta)[1], 2.0 * rise))
            }
        };
        let (se, people) = (weight.sqrt().recip(), 1e3 * expected);
        InputRow { beta, se, chisq, estimator, people, frequency: RARE, ..InputRow::UNASKED }
    }

    fn combined(rows: &[InputRow]) -> CommonEffect {
        let sample = Sample { case_shares: [0.0; 2], unit_information: 0.5e-3 / RARE };
        CommonEffect::of_ratios(rows, &vec![sample; rows.len()], Coding::Additive).unwrap()
    }

    fn assert_is_fit_of(found: CommonEffect, row: InputRow) {
        let errors = [found.effect.beta - row.beta, found.effect.se - row.se];
        assert!(errors.iter().all(|it| it.abs() < 1e-4), "{found:?} for {row:?}");
        assert!((found.log10p - normal_log10p(row.chisq.sqrt())).abs() < 1e-4);
    }

    #[test]
    fn counts_combine_to_the_fit_of_their_total_by_any_method_and_for_either_allele() {
        for method in ["ML", "Wald", "Firth", "plink2", "REGENIE", "SAIGE", "log-F"] {
            let none = if ["ML", "Wald"].contains(&method) { "log-F" } else { method };
            let counts = [(method, 5.0, 0.3), (method, 1.0, 2.5), (method, 5.0, 3.0)];
            let counts = counts.into_iter().chain([(none, 0.0, 0.2), (none, 0.0, 1.0)]);
            let mut rows = Vec::from_iter(counts.map(|it| counted(it.0, it.1, it.2)));
            rows.push(InputRow::UNASKED);
            let pooled = counted("ML", 11.0, 7.0);
            assert_is_fit_of(combined(&rows), pooled);
            let turn = |it: InputRow| InputRow { beta: -it.beta, frequency: 1.0 - RARE, ..it };
            assert_is_fit_of(combined(&Vec::from_iter(rows.into_iter().map(turn))), turn(pooled));
        }
    }

    #[test]
    fn a_penalty_counts_once() {
        for method in ["Firth", "plink2", "REGENIE", "SAIGE", "log-F"] {
            let found = combined(&[counted(method, 0.0, 0.06); 12]);
            assert_is_fit_of(found, counted("log-F", 0.0, 0.72));
        }
    }

    #[test]
    fn one_input_keeps_its_own_test_unless_that_is_a_bolder_wald_test() {
        let row = counted("Firth", 4.0, 0.1);
        assert_is_fit_of(combined(&[row]), row);
        assert_is_fit_of(combined(&[counted("Wald", 4.0, 0.1)]), counted("ML", 4.0, 0.1));
    }

    #[test]
    fn many_cases_give_the_weighted_mean() {
        let rows = [counted("ML", 50.0, 30.0), counted("ML", 20.0, 25.0)];
        assert_eq!(combined(&rows).effect, FixedEffects::of(&rows).unwrap().effect);
    }

    #[test]
    fn a_wild_estimate_without_weight_changes_nothing() {
        let row = counted("ML", 4.0, 0.5);
        for estimator in [Estimator::MaximumLikelihood, Estimator::Firth, Estimator::Unstated] {
            for (beta, chisq) in [(1e30, f64::NAN), (-1e30, 0.0), (900.0, 1e-90), (0.0, 0.0)] {
                let wild = InputRow { beta, se: 1e45, chisq, estimator, ..row };
                assert_is_fit_of(combined(&[row, wild]), row);
            }
        }
    }
}
