//! Compares the direction in which a trait goes with each other column.
//!
//! A balanced trait, a standardised one and a yes-or-no covariate have the same profile once they are reversed.
//! But the trait then falls with age or with the covariate, where it rises at the other sites. Each site tells
//! only the direction, and only where that is clear.

use super::profile::{Profile, ProfiledValues, Scale};

/// A trend is clear from this many standard errors.
const MIN_Z: f64 = 5.0;
/// It also needs this correlation, since weaker ones have either sign in sound cohorts.
const MIN_CORRELATION: f64 = 0.08;
/// Each half of each column needs this many people, so that no trend tells of a few.
const MIN_PEOPLE: f64 = 20.0;
/// A larger site takes a sample of about this many, since scans are admitted on one thread.
const MAX_PEOPLE: usize = 20_000;
/// A site is outvoted by this many others for each that has its own direction, itself included.
pub(super) const MIN_MAJORITY: usize = 2;
/// The codes of a trend's profile.
pub(super) const DIRECTIONS: [&str; 2] = ["falling", "rising"];

/// Returns the name under which the trend of a trait with another column is voted on and confirmed.
pub(super) fn name(outcome: &str, column: &str) -> String {
    format!("the trend of {outcome} with {column}")
}

/// Returns whether a column's values have an order. Those of several codes may be mere labels.
pub(super) fn is_ordered(profile: &Profile) -> bool {
    !matches!(&profile.values, ProfiledValues::Codes { common, .. } if common.len() != 2)
}

/// Returns whether the other comparisons would pass a column that is reversed.
pub(super) fn is_reversible(profile: &Profile, is_trait: bool) -> bool {
    match profile.values {
        ProfiledValues::Codes { is_mostly_one, .. } => {
            let has_known_sexes = profile.sexes.as_ref().is_some_and(|it| it.names_a_sex());
            !(has_known_sexes || is_trait && is_mostly_one == Some(false))
        }
        ProfiledValues::Quantity(Scale { low, high, .. }) => 2.0 * (low + high).abs() < high - low,
    }
}

/// Returns the direction of a clear trend, as a profile with one code. Both columns are cut at their medians, so
/// that no extreme value decides it.
pub(super) fn measure(outcome: &[f64], column: &[f64]) -> Option<Profile> {
    let both = outcome.iter().zip(column).map(|(&a, &b)| [a, b]).filter(|[a, b]| !(a + b).is_nan());
    let sample = Vec::from_iter(both.step_by(outcome.len().div_ceil(MAX_PEOPLE).max(1)));
    let both = || sample.iter().copied();
    let least_of_upper_half = |at: usize| {
        let mut values = Vec::from_iter(both().map(|it| it[at]));
        let middle = values.len().checked_sub(1)? / 2;
        let (_, &mut median, above) = values.select_nth_unstable_by(middle, f64::total_cmp);
        Some(above.iter().copied().filter(|&it| it > median).reduce(f64::min).unwrap_or(median))
    };
    let (cuts, mut counts) = ([least_of_upper_half(0)?, least_of_upper_half(1)?], [[0.0; 2]; 2]);
    both().for_each(|[a, b]| counts[usize::from(a >= cuts[0])][usize::from(b >= cuts[1])] += 1.0);
    let [[a, b], [c, d]]: [[f64; 2]; 2] = counts;
    let halves = [a + b, c + d, a + c, b + d];
    let correlation = (a * d - b * c) / halves.iter().product::<f64>().sqrt();
    let least = MIN_CORRELATION.max(MIN_Z / (a + b + c + d).sqrt());
    (halves.iter().all(|&it| it >= MIN_PEOPLE) && correlation.abs() >= least)
        .then(|| Profile::of_answer(DIRECTIONS[usize::from(correlation > 0.0)]))
}

/// Returns whether a site's `own` trend is outvoted among `all` that are clear.
pub(super) fn is_outvoted(own: &Profile, all: &[&Profile]) -> bool {
    let alike = all.iter().filter(|&&it| it == own).count();
    all.len() - alike >= MIN_MAJORITY * alike
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trend_is_told_only_if_many_people_make_it_clear() {
        let column = |value: fn(u32) -> f64| Vec::from_iter((0..1000).map(value));
        let (age, older) = (column(f64::from), column(|it| f64::from(it > 700)));
        let [rising, falling] =
            [&older, &column(|it| f64::from(it <= 700))].map(|it| measure(it, &age).unwrap());
        assert_ne!(rising, falling);
        assert_eq!(measure(&column(|it| f64::from(it % 2)), &age), None);
        let few = column(|it| f64::from(it < 19));
        assert_eq!(measure(&few, &few), None);
        assert_eq!(measure(&column(|_| f64::NAN), &age), None);

        assert!(is_outvoted(&falling, &[&rising, &falling, &rising]));
        assert!(!is_outvoted(&rising, &[&rising, &falling, &rising]));
        assert!(!is_outvoted(&falling, &[&rising, &falling]));
    }
}
