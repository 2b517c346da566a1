//! Rounds a row to the digits that are published, and stores those digits as small integers.
//!
//! Digits beyond the promised accuracy help only someone who wants to subtract one scan from
//! another. Each number is kept as a decimal, so it prints short and reads back exactly.

use cofit_core::{
    CallStats, Estimate, ExtraColumn, Method, Outcome, Precision, RowCounts, WithholdingRule,
};
use cofit_regression::{normal_log10p, student_log10p};
use serde::{Deserialize, Serialize};

/// `BETA` and `SE` are multiples of ten to this power, or of a smaller power.
const MAX_ESTIMATE_EXPONENT: i16 = -7;
/// The fewest significant digits of `SE`, which makes the rounding step at most 1e-4 of it.
const MIN_SE_DIGITS: i16 = 5;
const CHISQ_DIGITS: i16 = 6;
/// A credible set's odds are exponential in the chi-square, so a large one keeps hundredths.
const MAX_CHISQ_EXPONENT: i16 = -2;
/// That takes at most this many digits, which is enough for ten million people.
const MAX_CHISQ_DIGITS: i16 = 9;
/// `ALT_FREQ` and `INFO` are multiples of ten to this power.
const FRACTION_EXPONENT: i16 = -6;
/// The largest power of ten that a double holds exactly.
const MAX_EXACT_EXPONENT: u16 = 22;
/// The largest integer up to which a double holds every integer.
const MAX_EXACT_MANTISSA: u64 = 1 << 53;

/// An [`Outcome`] as a batch stores it.
#[derive(Serialize, Deserialize)]
pub(crate) enum RoundedOutcome {
    Fitted(RoundedCalls, RoundedEstimate),
    Withheld,
    Collinear(RoundedCalls),
    NoConvergence(RoundedCalls),
    WithheldBy(WithholdingRule),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RoundedCalls {
    /// The people without a dosage. That is usually none, which takes one byte.
    uncalled: u32,
    alt_frequency: u32,
    info: Option<i64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RoundedEstimate {
    method: Method,
    /// The power of ten by which `beta` and `se` are multiplied.
    exponent: i16,
    beta: i64,
    se: i64,
    chisq_exponent: i16,
    chisq: i64,
}

/// An extra column as a batch stores it.
#[derive(minicbor::Encode, minicbor::Decode)]
pub(crate) struct RoundedColumn {
    #[n(0)]
    column: ExtraColumn,
    /// Each row's mantissa, and the power of ten by which it is multiplied.
    #[n(1)]
    cells: Vec<Option<(i64, i16)>>,
}

impl RoundedColumn {
    /// Rounds each row's cell. One that has no decimal form is left empty.
    pub(crate) fn new(column: ExtraColumn, cells: impl Iterator<Item = Option<f64>>) -> Self {
        let round = |value| {
            let exponent = match column.precision() {
                Precision::DecimalPlaces(places) => -places,
                Precision::SignificantDigits(digits) => last_digit(libm::fabs(value), digits),
            };
            Some((mantissa(value, exponent)?, exponent))
        };
        Self { column, cells: cells.map(|cell| cell.and_then(round)).collect() }
    }

    /// Returns the column with its published cells.
    pub(crate) fn expand(&self) -> (ExtraColumn, Vec<Option<f64>>) {
        let expand = |&(mantissa, exponent): &_| decimal(mantissa, exponent);
        (self.column, self.cells.iter().map(|cell| cell.as_ref().map(expand)).collect())
    }
}

impl RoundedOutcome {
    /// Returns the test statistic of a fitted row.
    pub(crate) fn chisq(&self) -> Option<f64> {
        if let Self::Fitted(_, estimate) = self { Some(estimate.chisq()) } else { None }
    }

    pub(crate) fn is_withheld(&self) -> bool {
        matches!(self, Self::Withheld | Self::WithheldBy(_))
    }

    /// Rounds the outcome of a fit on so many people. An estimate that has no decimal form, such as
    /// an infinite one, counts as not converged.
    pub(crate) fn new(outcome: Outcome, people: u32) -> Self {
        let calls = |calls| RoundedCalls::new(calls, people);
        match outcome {
            Outcome::Fitted(stats, estimate) => match RoundedEstimate::new(estimate) {
                Some(estimate) => Self::Fitted(calls(stats), estimate),
                None => Self::NoConvergence(calls(stats)),
            },
            Outcome::Withheld(WithholdingRule::Unrecorded) => Self::Withheld,
            Outcome::Withheld(rule) => Self::WithheldBy(rule),
            Outcome::Collinear(stats) => Self::Collinear(calls(stats)),
            Outcome::NoConvergence(stats) => Self::NoConvergence(calls(stats)),
        }
    }

    /// Returns the published outcome. Its values must be the same in every later release.
    pub(crate) fn expand(&self, people: u32, freedom: u32) -> Outcome {
        match self {
            Self::Fitted(calls, estimate) => {
                Outcome::Fitted(calls.expand(people), estimate.expand(freedom))
            }
            Self::Withheld => Outcome::Withheld(WithholdingRule::Unrecorded),
            Self::WithheldBy(rule) => Outcome::Withheld(*rule),
            Self::Collinear(calls) => Outcome::Collinear(calls.expand(people)),
            Self::NoConvergence(calls) => Outcome::NoConvergence(calls.expand(people)),
        }
    }

    pub(crate) fn count(&self, people: u32, counts: &mut RowCounts) {
        match self {
            Self::Fitted(_, estimate) => counts.add_estimate(estimate.chisq(), people),
            Self::Withheld => counts.add_withheld(WithholdingRule::Unrecorded),
            Self::WithheldBy(rule) => counts.add_withheld(*rule),
            Self::Collinear(_) | Self::NoConvergence(_) => counts.unfitted += 1,
        }
    }
}

impl RoundedCalls {
    fn new(calls: CallStats, people: u32) -> Self {
        let frequency = mantissa(calls.alt_frequency.clamp(0.0, 1.0), FRACTION_EXPONENT);
        Self {
            uncalled: people.wrapping_sub(calls.samples),
            alt_frequency: frequency.unwrap_or(0) as u32,
            info: calls.info.and_then(|info| mantissa(info, FRACTION_EXPONENT)),
        }
    }

    fn expand(&self, people: u32) -> CallStats {
        let samples = people.wrapping_sub(self.uncalled);
        let frequency = decimal(self.alt_frequency.into(), FRACTION_EXPONENT);
        CallStats {
            samples,
            alt_frequency: if samples == 0 { f64::NAN } else { frequency },
            info: self.info.map(|info| decimal(info, FRACTION_EXPONENT)),
        }
    }
}

impl RoundedEstimate {
    pub(crate) fn new(Estimate { beta, se, chisq, method, .. }: Estimate) -> Option<Self> {
        let exponent = last_digit(se, MIN_SE_DIGITS).min(MAX_ESTIMATE_EXPONENT);
        let chisq_exponent = last_digit(chisq, CHISQ_DIGITS)
            .min(MAX_CHISQ_EXPONENT.max(last_digit(chisq, MAX_CHISQ_DIGITS)));
        Some(Self {
            method,
            exponent,
            beta: mantissa(beta, exponent)?,
            se: mantissa(se, exponent).filter(|&se| se > 0)?,
            chisq_exponent,
            chisq: mantissa(chisq, chisq_exponent)?.max(0),
        })
    }

    fn chisq(&self) -> f64 {
        decimal(self.chisq, self.chisq_exponent)
    }

    pub(crate) fn expand(&self, freedom: u32) -> Estimate {
        let (method, chisq) = (self.method, self.chisq());
        let log10p = match method {
            Method::LeastSquares => student_log10p(chisq.sqrt(), freedom.into()),
            Method::MaximumLikelihood | Method::LogF | Method::Firth => normal_log10p(chisq.sqrt()),
        };
        let [beta, se] = [self.beta, self.se].map(|mantissa| decimal(mantissa, self.exponent));
        Estimate { beta, se, chisq, log10p, method }
    }
}

/// Returns the `ALT_FREQ` of a row that has this frequency.
pub fn published_frequency(alt_frequency: f64) -> f64 {
    RoundedCalls::new(CallStats { samples: 1, alt_frequency, info: None }, 1)
        .expand(1)
        .alt_frequency
}

/// Rounds an estimate as a row's is. Returns `None` if it has no decimal form.
pub(crate) fn rounded_estimate(estimate: Estimate, freedom: u32) -> Option<Estimate> {
    Some(RoundedEstimate::new(estimate)?.expand(freedom))
}

/// Returns the power of ten of the last of so many significant digits of `value`. It stays within
/// the range of a double, even for zero.
fn last_digit(value: f64, digits: i16) -> i16 {
    libm::log10(value).floor().clamp(-300.0, 300.0) as i16 + 1 - digits
}

/// Returns the integer nearest to `value` / 10^`exponent`, or `None` if that is out of range.
fn mantissa(value: f64, exponent: i16) -> Option<i64> {
    let scaled = (value * decimal(1, -exponent)).round();
    (scaled.abs() < i64::MAX as f64).then_some(scaled as i64)
}

/// Returns the double nearest to `mantissa` × 10^`exponent`.
fn decimal(mantissa: i64, exponent: i16) -> f64 {
    if mantissa.unsigned_abs() > MAX_EXACT_MANTISSA || exponent.unsigned_abs() > MAX_EXACT_EXPONENT
    {
        return format!("{mantissa}e{exponent}").parse().expect("that is a number's syntax");
    }
    // Both operands are exact, so the result is correctly rounded (Clinger 1990).
    let power = (0..exponent.abs()).fold(1.0, |power, _| power * 10.0);
    if exponent < 0 { mantissa as f64 / power } else { mantissa as f64 * power }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEOPLE: u32 = 620_000;

    fn fitted(beta: f64, se: f64, chisq: f64) -> Outcome {
        let info = Some(0.987_654_321);
        let calls = CallStats { samples: PEOPLE, alt_frequency: 0.123_456_789, info };
        let estimate = Estimate { beta, se, chisq, log10p: 0.0, method: Method::MaximumLikelihood };
        Outcome::Fitted(calls, estimate)
    }

    fn published(outcome: Outcome) -> Outcome {
        RoundedOutcome::new(outcome, PEOPLE).expand(PEOPLE, PEOPLE - 13)
    }

    #[test]
    fn each_column_keeps_its_digits() {
        for (exact, rounded) in [
            ([-0.123_456_789, 0.012_345_678, 99.999_951], [-0.123_456_8, 0.012_345_7, 100.0]),
            ([1.234_567_8e-6, 9.876_543e-7, 1.562_499_7], [1.234_57e-6, 9.876_5e-7, 1.562_5]),
            (
                [3.333_333e-40, 1.111_111e-40, 1.234_567e-30],
                [3.333_3e-40, 1.111_1e-40, 1.234_57e-30],
            ),
            (
                [12_345.678_901_23, 7.000_000_06, 3_110_529.876],
                [12_345.678_901_2, 7.000_000_1, 3_110_529.88],
            ),
            ([1e-9, 0.5, 0.0], [0.0, 0.5, 0.0]),
        ] {
            let Outcome::Fitted(calls, found) = published(fitted(exact[0], exact[1], exact[2]))
            else {
                panic!("{exact:?} has an estimate");
            };
            assert_eq!([found.beta, found.se, found.chisq], rounded);
            assert_eq!(found.log10p, normal_log10p(found.chisq.sqrt()));
            assert_eq!((calls.alt_frequency, calls.info), (0.123_457, Some(0.987_654)));
        }
    }

    #[test]
    fn a_number_that_is_not_finite_is_never_published() {
        let (nan, infinite) = (f64::NAN, f64::INFINITY);
        for [beta, se, chisq] in [
            [nan, 1.0, 1.0],
            [1.0, nan, 1.0],
            [1.0, 0.0, 1.0],
            [1.0, infinite, 1.0],
            [1.0, 1.0, nan],
        ] {
            assert!(matches!(published(fitted(beta, se, chisq)), Outcome::NoConvergence(_)));
        }
    }

    #[test]
    fn a_typical_row_takes_under_20_bytes() {
        let Outcome::Fitted(calls, estimate) = fitted(-0.004_321, 0.006_543, 0.436) else {
            unreachable!()
        };
        let outcome = Outcome::Fitted(CallStats { info: None, ..calls }, estimate);
        assert!(postcard::to_stdvec(&RoundedOutcome::new(outcome, PEOPLE)).unwrap().len() < 20);
    }
}
