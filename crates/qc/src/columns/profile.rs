//! Describes one column of one site so coarsely that the other sites may see it.

use std::collections::{BTreeMap, BTreeSet};

use cofit_phenotypes::{PhenotypeTable, label_counts};
use serde::{Deserialize, Serialize};

use crate::sex::SexCoding;

/// The most codes that a coded column has. With more, numbers are a quantity, and text is not compared.
const MAX_CODES: usize = 12;
/// The fewest people who have a code that is named, or who lie at or beyond an end of a range.
pub(super) const MIN_PEOPLE_OF_VALUE: usize = 5;
/// One in this many people lie beyond each end of a range, and at least as many have each named code.
const TAIL_DIVISOR: usize = 100;
/// The fewest values from which a site describes a quantity, or says which of 0 and 1 is usual.
const MIN_PEOPLE: usize = 50;
/// The share of a site's people who have a binary column's usual value.
const MIN_USUAL_SHARE: f64 = 0.75;
/// A spread is rounded to this many steps for each factor of two, which is to within 5%.
const STEPS_PER_DOUBLING: f64 = 8.0;
/// A confirmation lasts while the spread stays within this factor. The nearest common units, such as
/// mmol/L and g/dL of haemoglobin, differ by 1.6.
const MAX_DRIFT_OF_SPREAD: f64 = 1.4;
/// It also lasts only while each end of the range moves by at most this share of the range.
const MAX_DRIFT_OF_ENDS: f64 = 0.3;

/// What a site tells the others about one column.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Profile {
    pub values: ProfiledValues,
    /// The sex that goes with each label, if the column may record sex.
    pub sexes: Option<SexCoding>,
}

/// A column's codes or its scale.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum ProfiledValues {
    /// A few codes make up the column.
    Codes {
        /// The codes, without the rare ones.
        common: BTreeSet<String>,
        /// Whether most people have 1, if the codes are 0 and 1 and one of them is usual.
        is_mostly_one: Option<bool>,
    },
    Quantity(Scale),
}

/// Where a quantity's values lie.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Scale {
    /// The rounded 1st percentile.
    pub low: f64,
    /// The rounded 99th percentile.
    pub high: f64,
    /// The rounded mean absolute deviation of the values between those. It is zero for a constant.
    pub spread: f64,
}

impl Profile {
    /// Describes the named column of `samples`. It is `None` if the column is absent or unreadable, has too
    /// few values, or has many labels.
    pub(super) fn of(
        table: &PhenotypeTable,
        samples: &[String],
        name: &str,
        sexes: Option<SexCoding>,
    ) -> Option<Self> {
        let values = match table.numbers(&[name], samples) {
            Ok(mut columns) => ProfiledValues::of_numbers(columns.pop()?),
            Err(_) => {
                let counts = label_counts(table, samples, name).ok()?;
                let people = counts.values().sum();
                let common = common_codes(counts.into_iter(), people)?;
                Some(ProfiledValues::Codes { common, is_mostly_one: None })
            }
        };
        Some(Self { values: values?, sexes })
    }

    /// Returns a profile with one code, such as the direction of a trend, which is confirmed as a column is.
    pub(super) fn of_answer(answer: &str) -> Self {
        let common = BTreeSet::from([answer.into()]);
        Self { values: ProfiledValues::Codes { common, is_mostly_one: None }, sexes: None }
    }

    /// Returns the common codes, if a few make up the column.
    pub(super) fn codes(&self) -> Option<&BTreeSet<String>> {
        match &self.values {
            ProfiledValues::Codes { common, .. } => Some(common),
            ProfiledValues::Quantity(_) => None,
        }
    }

    /// Returns whether the column still has the codes or the scale that it had in an `earlier` profile.
    /// New people and corrections leave it so.
    pub(super) fn resembles(&self, earlier: &Self) -> bool {
        use ProfiledValues::{Codes, Quantity};
        let has_same_sexes = match (&self.sexes, &earlier.sexes) {
            (Some(now), Some(then)) => !now.contradicts(then),
            _ => true,
        };
        has_same_sexes
            && match (&self.values, &earlier.values) {
                (Codes { common, is_mostly_one }, Codes { common: then, is_mostly_one: was }) => {
                    common.is_subset(then) && is_mostly_one.is_none_or(|is| *was == Some(is))
                }
                (Quantity(now), Quantity(then)) => {
                    let drift = MAX_DRIFT_OF_ENDS * (then.high - then.low);
                    now.has_spread_of(then, MAX_DRIFT_OF_SPREAD)
                        && (now.low - then.low).abs() <= drift
                        && (now.high - then.high).abs() <= drift
                }
                _ => false,
            }
    }
}

impl ProfiledValues {
    pub(super) fn of_numbers(mut values: Vec<f64>) -> Option<Self> {
        values.retain(|value| !value.is_nan());
        values.sort_unstable_by(f64::total_cmp);
        let people = values.len();
        let runs = values.chunk_by(|a, b| a == b).map(|run| (run[0] + 0.0, run.len()));
        let Some(codes) = common_codes(runs.map(|(value, count)| (value.to_bits(), count)), people)
        else {
            return (people >= MIN_PEOPLE).then(|| Self::Quantity(Scale::of_sorted(&values)));
        };
        let mut common =
            BTreeSet::from_iter(codes.iter().map(|&it| f64::from_bits(it).to_string()));
        let mut is_mostly_one = None;
        if values.contains(&0.0) && common.iter().all(|code| code == "0" || code == "1") {
            // Otherwise the codes would show whether the site has five cases.
            common.extend(["0".into(), "1".into()]);
            let ones = values.iter().filter(|&&value| value == 1.0).count() as f64 / people as f64;
            let has_usual = people >= MIN_PEOPLE && ones.max(1.0 - ones) >= MIN_USUAL_SHARE;
            is_mostly_one = has_usual.then_some(ones > 0.5);
        }
        Some(Self::Codes { common, is_mostly_one })
    }

    /// Returns the scale of a quantity or of numeric codes.
    pub(super) fn scale(&self) -> Option<Scale> {
        match self {
            Self::Quantity(scale) => Some(*scale),
            Self::Codes { common, .. } => {
                let numbers = numbers_of(common)?;
                let (low, high) = (*numbers.first()?, *numbers.last()?);
                // Evenly spread values have this mean absolute deviation.
                Some(Scale { low, high, spread: (high - low) / 4.0 })
            }
        }
    }
}

/// Returns the `codes` as ascending numbers, unless any is text.
pub(super) fn numbers_of(codes: &BTreeSet<String>) -> Option<Vec<f64>> {
    let mut numbers: Vec<f64> = codes.iter().map(|it| it.parse().ok()).collect::<Option<_>>()?;
    numbers.sort_unstable_by(f64::total_cmp);
    Some(numbers)
}

/// Returns the common values, given the number of people with each value, if they are few and leave out
/// hardly any of the `people`.
fn common_codes<T: Ord>(
    counts: impl Iterator<Item = (T, usize)>,
    people: usize,
) -> Option<BTreeSet<T>> {
    let least = MIN_PEOPLE_OF_VALUE.max(people / TAIL_DIVISOR);
    let common = BTreeMap::from_iter(counts.filter(|it| it.1 >= least));
    let others = people - common.values().sum::<usize>();
    let are_codes = (1..=MAX_CODES).contains(&common.len()) && others <= 2 * least;
    are_codes.then(|| common.into_keys().collect())
}

impl Scale {
    fn of_sorted(values: &[f64]) -> Self {
        let tail = (values.len() / TAIL_DIVISOR).max(MIN_PEOPLE_OF_VALUE - 1);
        let inner = &values[tail..values.len() - tail];
        let mean = inner.iter().sum::<f64>() / inner.len() as f64;
        let spread = inner.iter().map(|it| (it - mean).abs()).sum::<f64>() / inner.len() as f64;
        let steps = (libm::log2(spread) * STEPS_PER_DOUBLING).round();
        let spread = libm::exp2(steps / STEPS_PER_DOUBLING);
        // People are sparse in a long tail, so an end is rounded more coarsely the farther out it lies.
        let round = |end: f64| {
            let step = libm::exp2(libm::log2((spread / 2.0).max((end - mean).abs() / 4.0)).floor());
            if step > 0.0 { (end / step).round() * step } else { end }
        };
        Self { low: round(inner[0]), high: round(inner[inner.len() - 1]), spread }
    }

    /// Returns whether the two spreads are within a `factor` of each other.
    pub(super) fn has_spread_of(&self, other: &Self, factor: f64) -> bool {
        self.spread <= factor * other.spread && other.spread <= factor * self.spread
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn profile(value: impl Fn(f64) -> f64) -> Profile {
        let values = (0..1000).map(|person| value(f64::from(person))).collect();
        Profile { values: ProfiledValues::of_numbers(values).unwrap(), sexes: None }
    }

    #[test]
    fn a_profile_shows_neither_a_few_cases_nor_an_extreme_persons_value() {
        let with_cases = |cases| profile(|person| f64::from(person < cases));
        assert_eq!(with_cases(0.0), with_cases(200.0));
        let with_oldest = |age| profile(|it| if it < 999.0 { 40.0 + it / 33.0 } else { age });
        assert_eq!(with_oldest(71.0), with_oldest(104.0));
        let with_label = |people| profile(|it| if it < people { 7.0 } else { 1.0 + it % 2.0 });
        assert_eq!(with_label(0.0), with_label(9.0));
    }

    #[test]
    fn a_confirmation_outlasts_new_people_but_no_other_unit_or_code() {
        let ages = profile(|person| 2.0 + person / 64.0);
        assert!(profile(|person| 2.5 + person / 60.0).resembles(&ages));
        assert!(!profile(|person| 1.6 * (2.0 + person / 64.0)).resembles(&ages));
        assert!(!profile(|person| 2010.0 - person / 64.0).resembles(&ages));
        let codes = profile(|person| 1.0 + person % 3.0);
        assert!(profile(|person| 1.0 + person % 2.0).resembles(&codes));
        assert!(!profile(|person| person % 3.0).resembles(&codes));
    }
}
