//! One sample's terms of the logistic likelihood, computed without cancellation or overflow.

use crate::linalg::{BLOCK, vectorised};

/// The outcome of a sample that is half a case and half a control, and so can never be separated. Only null
/// fits take it.
pub(crate) const BOTH_CLASSES: f64 = 0.5;

/// One sample's residual, weight and loss, for an outcome y with fitted probability p.
#[derive(Clone, Copy)]
pub struct LogisticTerms {
    /// The residual y - p.
    pub residual: f64,
    /// The weight p(1 - p).
    pub weight: f64,
    /// The odds of the less likely outcome.
    odds: f64,
    /// The linear predictor, with its sign chosen so that a positive value agrees with the outcome.
    margin: f64,
}

impl LogisticTerms {
    /// Computes the terms for a linear predictor (the log odds) and an outcome of 0 or 1.
    #[inline]
    pub fn at(predictor: f64, outcome: f64) -> Self {
        Self::with_odds(predictor, outcome, libm::exp(-predictor.abs()))
    }

    /// Does the same, given the `odds` of the less likely outcome.
    #[inline(always)]
    fn with_odds(predictor: f64, outcome: f64, odds: f64) -> Self {
        let sign = 2.0 * outcome - 1.0;
        let margin = sign * predictor;
        let likelier = 1.0 / (1.0 + odds);
        let miss = if margin > 0.0 { odds * likelier } else { likelier };
        Self { residual: sign * miss, weight: odds * likelier * likelier, odds, margin }
    }

    /// Is like [`Self::at`], but also takes an outcome of [`BOTH_CLASSES`]. It has no branch.
    #[inline(always)]
    fn at_any(predictor: f64, outcome: f64) -> Self {
        let is_both = outcome == BOTH_CLASSES;
        let plain =
            Self::with_odds(predictor, if is_both { 0.0 } else { outcome }, lesser_odds(predictor));
        Self {
            residual: if is_both { outcome + plain.residual } else { plain.residual },
            margin: if is_both { -outcome * predictor.abs() } else { plain.margin },
            ..plain
        }
    }

    /// Returns the sample's negative log-likelihood.
    #[inline]
    pub fn loss(&self) -> f64 {
        libm::log1p(self.odds) + (-self.margin).max(0.0)
    }

    /// Returns the samples' total loss, and their residuals and weights.
    pub(crate) fn of_all(predictors: &[f64], outcomes: &[f64]) -> (f64, Vec<f64>, Vec<f64>) {
        let (mut residuals, mut weights) =
            (vec![0.0; predictors.len()], vec![0.0; predictors.len()]);
        let inputs = predictors.chunks(BLOCK).zip(outcomes.chunks(BLOCK));
        let outputs = residuals.chunks_mut(BLOCK).zip(weights.chunks_mut(BLOCK));
        let (mut loss, [mut odds, mut misses]) = (0.0, [[0.0; BLOCK]; 2]);
        vectorised(
            #[inline(always)]
            || {
                for ((predictors, outcomes), (residuals, weights)) in inputs.zip(outputs) {
                    let count = predictors.len().min(outcomes.len());
                    let (residuals, weights) = (&mut residuals[..count], &mut weights[..count]);
                    for i in 0..count.min(BLOCK) {
                        let terms = Self::at_any(predictors[i], outcomes[i]);
                        (residuals[i], weights[i]) = (terms.residual, terms.weight);
                        odds[i] = terms.odds;
                        misses[i] = if terms.margin < 0.0 { -terms.margin } else { 0.0 };
                    }
                    odds[count..].fill(0.0);
                    misses[count..].fill(0.0);
                    // A block needs one logarithm, that of the product of 1 + odds. The product is at most
                    // 2^BLOCK, and is kept without its leading 1, so that tiny odds keep their digits.
                    let excess = fold_block(&odds, |excess, odds| excess + odds * (1.0 + excess));
                    loss += libm::log1p(excess) + fold_block(&misses, |sum, miss| sum + miss);
                }
            },
        );
        (loss, residuals, weights)
    }
}

/// Combines a block's values in lanes, by an operation that is associative and commutative, and leaves zero neutral.
#[inline(always)]
fn fold_block(values: &[f64; BLOCK], combine: impl Fn(f64, f64) -> f64) -> f64 {
    let mut lanes = [0.0; 16];
    for run in values.as_chunks::<16>().0 {
        (0..16).for_each(|lane| lanes[lane] = combine(lanes[lane], run[lane]));
    }
    lanes.into_iter().fold(0.0, combine)
}

/// Returns exp(-|`predictor`|) to within two units in the last place. Unlike `libm`'s it has no branch, so a
/// loop over it can be vectorised, and it too has the same bits on every processor.
///
/// This is the range reduction of Cody and Waite, followed by a Taylor series.
#[inline(always)]
pub(crate) fn lesser_odds(predictor: f64) -> f64 {
    /// The logarithm of 2 in two parts, of which the first has only 32 bits.
    const LN_2: [f64; 2] = [0.693_147_180_369_123_8, 1.908_214_929_270_587_7e-10];
    /// Adding this to a small number rounds it to an integer, which is left in the lowest bits.
    const ROUNDER: f64 = 1.5 * (1u64 << 52) as f64;
    /// The result is computed this many powers of two too large, so that only its last product can underflow.
    const HEADROOM: u64 = 128;
    /// The reciprocals of the factorials, from that of 2.
    const SERIES: [f64; 12] = {
        let (mut series, mut factorial, mut place) = ([0.0; 12], 1.0, 0);
        while place < series.len() {
            factorial *= (place + 2) as f64;
            series[place] = 1.0 / factorial;
            place += 1;
        }
        series
    };
    let exponent = if predictor.abs() > 750.0 { -750.0 } else { -predictor.abs() };
    let rounded = exponent * std::f64::consts::LOG2_E + ROUNDER;
    let rest = (exponent - (rounded - ROUNDER) * LN_2[0]) - (rounded - ROUNDER) * LN_2[1];
    let higher = SERIES.iter().rev().fold(0.0, |sum, term| sum * rest + term);
    let power = f64::from_bits(rounded.to_bits().wrapping_add(1023 + HEADROOM) << 52);
    (1.0 + (rest + rest * rest * higher)) * power * f64::from_bits((1023 - HEADROOM) << 52)
}

#[cfg(test)]
mod tests {
    use super::{LogisticTerms, lesser_odds};

    #[test]
    fn the_odds_are_those_of_libm_down_to_underflow() {
        let steps = (-400_000..400_000).map(|step| f64::from(step) * 0.002_003);
        for predictor in steps.chain([1e-300, 1e300, f64::INFINITY]) {
            let (ours, theirs) = (lesser_odds(predictor), libm::exp(-predictor.abs()));
            assert!(ours.to_bits().abs_diff(theirs.to_bits()) <= 2, "at {predictor}");
        }
        assert!(lesser_odds(0.0) == 1.0 && lesser_odds(f64::NAN).is_nan());
    }

    #[test]
    fn the_total_loss_keeps_its_digits_for_even_odds_and_under_separation() {
        for (centre, spread) in [(0.0, 0.0), (0.0, 5.0), (60.0, 1.0), (-800.0, 1.0)] {
            let predictors: Vec<f64> =
                (0..1000).map(|i| centre + spread * libm::sin(i.into())).collect();
            let each: f64 = predictors.iter().map(|&p| LogisticTerms::at(p, 1.0).loss()).sum();
            let all = LogisticTerms::of_all(&predictors, &[1.0; 1000]).0;
            assert!((all / each - 1.0).abs() < 1e-13, "{all} is not {each}");
        }
    }
}
