//! Finds the sites that are outvoted on one column.
//!
//! Each site has one vote, since one large site would set a pooled mean. Both sides of a tie lose. The
//! limits are judgements, and `journal/comparing-columns.md` has what they catch and what they cost.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::labels::has_other_labels;
use super::profile::{Profile, ProfiledValues, Scale, numbers_of};
use super::role::Role;
use crate::sex::SexCoding;

/// The factor between a site's spread and the median site's that means another unit. Pounds for
/// kilograms give 2.2.
const MAX_SPREAD_RATIO: f64 = 1.9;
/// The share of the median site's range by which a site's may reach below it.
const MAX_REACH_BELOW: f64 = 0.5;
/// The same above it, where laboratory values have their long tails.
const MAX_REACH_ABOVE: f64 = 0.9;

/// The most codes of which some site must have all that are in use. A column with more may be a count, whose
/// rarer values come and go.
const MAX_FEW_CODES: usize = 5;

/// The way in which a site's column differs from the others'.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Difference {
    Codes,
    ExtraCode,
    ExchangedSexes,
    ExchangedCases,
    Spread,
    Range,
    Trend,
    TimeOrigin,
}

impl std::fmt::Display for Difference {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Codes => "has other codes",
            Self::ExtraCode => "has a code that most sites lack, as for an unknown value,",
            Self::TimeOrigin => {
                "differs, as that of dates or ages does from the start of follow-up,"
            }
            Self::ExchangedSexes => "codes the sexes of the genotypes the other way round",
            Self::ExchangedCases => "seems to have its cases and controls exchanged",
            Self::Trend => "is the opposite of most sites', as if one of the two were reversed,",
            Self::Spread => "has another spread, as with another unit,",
            Self::Range => {
                "has another range, as with another origin or a code for missing values,"
            }
        })
    }
}

/// Returns how each site's column differs, if that site is outvoted.
pub(super) fn differences(profiles: &[&Profile], role: &Role) -> Vec<Option<Difference>> {
    let codes = Vec::from_iter(profiles.iter().filter_map(|it| it.codes()));
    let commonest = commonest_codes(&codes);
    let is_count =
        |codes: &&BTreeSet<_>| codes.len() > MAX_FEW_CODES && numbers_of(codes).is_some();
    let is_coded = codes.len() == profiles.len() && !codes.iter().any(is_count);
    // Levels have no scale, but a filter can also pick one value of a measurement.
    let is_measured = codes.is_empty() && !role.selected.is_empty() && !role.names_origins;
    let medians = if role.is_levels && !is_measured { Vec::new() } else { median_scales(profiles) };
    let codings = profiles.iter().filter_map(|it| it.sexes.as_ref());
    let records_sex = role.is_sex || SexCoding::part_the_sexes(codings.clone());
    let sexes = SexCoding::tally(codings.filter(|_| records_sex));
    let sites_where_mostly = |one: bool| {
        let has = |it: &&&Profile| matches!(it.values, ProfiledValues::Codes { is_mostly_one, .. } if is_mostly_one == Some(one));
        profiles.iter().filter(has).count()
    };
    let difference = |profile: &&Profile| {
        if let Some(found) = profile
            .sexes
            .as_ref()
            .filter(|_| records_sex)
            .and_then(|it| it.difference(&sexes, role.is_sex))
        {
            return Some(if found.is_exchanged {
                Difference::ExchangedSexes
            } else {
                Difference::Codes
            });
        }
        match &profile.values {
            ProfiledValues::Codes { common, is_mostly_one } if is_coded => {
                let is_outvoted = |one: bool| sites_where_mostly(!one) >= sites_where_mostly(one);
                let is_exchanged = role.is_trait && is_mostly_one.is_some_and(is_outvoted);
                has_other_codes(common, &codes, &commonest, role)
                    .then_some(Difference::Codes)
                    .or(is_exchanged.then_some(Difference::ExchangedCases))
            }
            ProfiledValues::Codes { common, .. }
                if 2 * codes.len() > profiles.len()
                    && commonest.iter().any(|it| is_renumbered(common, it, &codes, role)) =>
            {
                Some(Difference::Codes)
            }
            ProfiledValues::Codes { common, .. } if numbers_of(common).is_none() => {
                has_other_codes(common, &codes, &commonest, role).then_some(Difference::Codes)
            }
            values => {
                let own = values.scale()?;
                medians.iter().find_map(|median| difference_of_scales(&own, median))
            }
        }
    };
    profiles.iter().map(difference).collect()
}

/// Returns the sets of several codes that most sites have exactly.
pub(super) fn commonest_codes<'a>(all: &[&'a BTreeSet<String>]) -> BTreeSet<&'a BTreeSet<String>> {
    let sites_with = |codes: &BTreeSet<String>| all.iter().filter(|it| **it == codes).count();
    let sets = all.iter().copied().filter(|codes| codes.len() > 1);
    let most = sets.clone().map(sites_with).max();
    sets.filter(|codes| Some(sites_with(codes)) == most).collect()
}

/// Returns whether a site's `own` codes contradict the `commonest` among `all`.
///
/// A site may lack codes, as a cohort of women does, and may have further ones. So numbers and sexes agree
/// if some site has both sets, unless one set is the other shifted. The levels of origins, such as numbered
/// batches, need not meet at any site, and [text](has_other_labels) has rules of its own.
fn has_other_codes(
    own: &BTreeSet<String>,
    all: &[&BTreeSet<String>],
    commonest: &BTreeSet<&BTreeSet<String>>,
    role: &Role,
) -> bool {
    // Labels that no two of several sites share, such as their centres' numbers, are meant to differ.
    let labels = BTreeSet::from_iter(all.iter().copied().flatten());
    if all.len() > 2 && !role.is_sex && labels.len() == all.iter().map(|it| it.len()).sum::<usize>()
    {
        return false;
    }
    commonest.iter().any(|&usual| {
        let is_apart = !are_together(own, usual, all);
        match (numbers_of(own), numbers_of(usual)) {
            (Some(_), Some(_)) => {
                is_apart && !(role.is_levels && role.names_origins)
                    || is_renumbered(own, usual, all, role)
            }
            (None, None) if !role.is_sex => has_other_labels(own, usual, all, role),
            _ => is_apart,
        }
    })
}

/// Returns whether one of `all` sites has both sets of codes.
fn are_together(
    one: &BTreeSet<String>,
    other: &BTreeSet<String>,
    all: &[&BTreeSet<String>],
) -> bool {
    all.iter().any(|it| one.is_subset(it) && other.is_subset(it))
}

/// Returns whether a site's `own` codes seem to be the `usual` ones, counted from another number. Levels may
/// instead be another part of a longer series.
fn is_renumbered(
    own: &BTreeSet<String>,
    usual: &BTreeSet<String>,
    all: &[&BTreeSet<String>],
    role: &Role,
) -> bool {
    let signs_of_series =
        [role.names_origins, own.is_disjoint(usual), are_together(own, usual, all)];
    let is_other_part = role.is_levels && signs_of_series.into_iter().filter(|&it| it).count() > 1;
    is_shifted(own, usual) && !is_other_part
}

fn is_shifted(own: &BTreeSet<String>, usual: &BTreeSet<String>) -> bool {
    let Some((own, usual)) = numbers_of(own).zip(numbers_of(usual)) else { return false };
    let shift = own.first().zip(usual.first()).map_or(0.0, |(a, b)| a - b);
    shift != 0.0 && own.len() == usual.len() && own.iter().zip(&usual).all(|(a, b)| a - b == shift)
}

/// Returns the lower and the upper median of the sites' scales. They differ much only in a tie.
fn median_scales(profiles: &[&Profile]) -> Vec<Scale> {
    let scales = profiles.iter().filter_map(|it| it.values.scale());
    let scales = Vec::from_iter(scales.filter(|it| it.spread > 0.0));
    let median = |at: usize| {
        let of = |part: fn(&Scale) -> f64| {
            let mut values = Vec::from_iter(scales.iter().map(part));
            *values.select_nth_unstable_by(at, f64::total_cmp).1
        };
        Scale { low: of(|it| it.low), high: of(|it| it.high), spread: of(|it| it.spread) }
    };
    match scales.len() {
        0 | 1 => Vec::new(),
        count => vec![median((count - 1) / 2), median(count / 2)],
    }
}

/// A site with a single value, as in a birth cohort, is judged only by where that lies.
fn difference_of_scales(own: &Scale, median: &Scale) -> Option<Difference> {
    let range = median.high - median.low;
    if own.spread > 0.0 && !own.has_spread_of(median, MAX_SPREAD_RATIO) {
        return Some(Difference::Spread);
    }
    let is_outside = own.low < median.low - MAX_REACH_BELOW * range
        || own.high > median.high + MAX_REACH_ABOVE * range;
    is_outside.then_some(Difference::Range)
}

#[cfg(test)]
mod tests {
    use super::*;

    type Column<'a> = &'a dyn Fn(f64) -> f64;

    /// Returns the outvoted sites. Each has 1,000 people, whose values follow from their rank in [0, 1).
    fn outvoted(sites: &[Column], role: &Role) -> Vec<(usize, Difference)> {
        let profiles = Vec::from_iter(sites.iter().map(|value| {
            let values = (0..1000).map(|person| value(f64::from(person) / 1000.0)).collect();
            Profile { values: ProfiledValues::of_numbers(values).unwrap(), sexes: None }
        }));
        let found = differences(&Vec::from_iter(&profiles), role);
        found.into_iter().enumerate().filter_map(|(at, it)| Some((at, it?))).collect()
    }

    fn codes(codes: &'static [f64]) -> impl Fn(f64) -> f64 {
        |rank| codes[(rank * codes.len() as f64) as usize]
    }

    fn labelled(sites: &[&str], role: &Role) -> Vec<bool> {
        let profiles = Vec::from_iter(sites.iter().map(|labels| {
            let common = labels.split(' ').map(String::from).collect();
            Profile { values: ProfiledValues::Codes { common, is_mostly_one: None }, sexes: None }
        }));
        differences(&Vec::from_iter(&profiles), role).iter().map(Option::is_some).collect()
    }

    #[test]
    fn another_unit_origin_or_code_for_missing_is_outvoted() {
        let age = |rank: f64| 40.0 + 30.0 * rank;
        let odd: [(Column, _); 5] = [
            (&|rank| 12.0 * age(rank), Difference::Spread),
            (&|rank| 2010.0 - age(rank), Difference::Range),
            (&|rank| age(rank) - 55.0, Difference::Range),
            (&|rank| if rank < 0.03 { 0.0 } else { age(rank) }, Difference::Range),
            (&|rank| f64::from(age(rank) > 55.0), Difference::Spread),
        ];
        for (column, difference) in odd {
            assert_eq!(outvoted(&[&age, column, &age, &age], &Role::default()), [(1, difference)]);
            let tied = outvoted(&[&age, column, &age, column], &Role::default());
            assert!(tied.contains(&(1, difference)) && tied.contains(&(3, difference)));
        }
        assert_eq!(outvoted(&[&age, odd[0].0, &age, odd[0].0], &Role::default()).len(), 4);
        let sound: [Column; 4] = [&age, &|it| 30.0 + 50.0 * it, &|it| 55.0 + 25.0 * it, &|_| 45.0];
        assert_eq!(outvoted(&sound, &Role::default()), []);
    }

    #[test]
    fn shifted_codes_are_outvoted_even_beside_a_site_that_has_them_all() {
        let (plink, biobank) = (codes(&[1.0, 2.0]), codes(&[0.0, 1.0]));
        let (women, with_unknown) = (codes(&[2.0]), codes(&[0.0, 1.0, 2.0]));
        let sites: [Column; 5] = [&plink, &biobank, &plink, &women, &with_unknown];
        assert_eq!(outvoted(&sites, &Role::default()), [(1, Difference::Codes)]);
        assert_eq!(outvoted(&[&plink, &biobank], &Role::default()).len(), 2);
        let levels = |first: f64, count: f64| move |rank: f64| first + (rank * count).floor();
        let sites = [(0.0, 7.0), (1.0, 7.0), (0.0, 7.0), (0.0, 8.0)].map(|it| levels(it.0, it.1));
        let sites = sites.each_ref().map(|it| it as Column);
        assert_eq!(outvoted(&sites, &Role::default()), [(1, Difference::Codes)]);
    }

    #[test]
    fn a_trait_with_mostly_cases_is_outvoted_but_not_a_covariate_or_a_cohort_of_cases() {
        let with_share = |share: f64| move |rank: f64| f64::from(rank < share);
        let shares = [0.1, 0.85, 0.2, 1.0, 0.6, 0.997, 0.003].map(with_share);
        let sites = shares.each_ref().map(|it| it as Column);
        let of_trait = &Role { is_trait: true, ..Role::default() };
        assert_eq!(outvoted(&sites, of_trait), [1, 5].map(|it| (it, Difference::ExchangedCases)));
        assert_eq!(outvoted(&sites, &Role::default()), []);
    }

    #[test]
    fn labels_may_differ_by_site_unless_they_respell_the_others() {
        let (other, sex) = (&Role::default(), &Role { is_sex: true, ..Role::default() });
        assert_eq!(labelled(&["AFR EUR", "EAS", "AFR EUR", "EUR SAS"], other), [false; 4]);
        assert_eq!(labelled(&["1 2", "3 4", "5 6"], other), [false; 3]);
        assert_eq!(labelled(&["no yes", "N Y", "no yes"], other), [false, true, false]);
        assert_eq!(labelled(&["ex now", "Now ex", "ex now"], other), [false, true, false]);
        assert_eq!(labelled(&["1 2", "F", "1 2"], other), [false, true, false]);
        assert_eq!(labelled(&["F M", "female", "F M"], sex), [false, true, false]);
    }

    /// Returns the role of the column `name` as a categorical covariate, or in a `filter` such as `!=Yes`.
    fn role(name: &str, filter: &str) -> Role {
        let mut analysis = cofit_core::Analysis::default();
        match format!("{name}{filter}").parse() {
            Ok(filter) => analysis.filters.push(filter),
            Err(_) => analysis.categorical.push(name.into()),
        }
        Role::of(name, &analysis)
    }

    #[test]
    fn a_shared_label_does_not_hide_a_sites_other_labels() {
        for (usual, own, filter) in [
            ("No Yes Unknown", "N Y Unknown", ""),
            ("No Yes Unknown", "N Y Unknown", "=No"),
            ("No Yes Unknown", "Ja Nein Unknown", ""),
            ("No Yes Unknown", "0 1 Unknown", "!=Yes"),
            ("No Yes", "No Yes Unknown", "!=Yes"),
            ("Never Former Current", "Never Ex Current", "!=Former"),
            ("Never Former Current", "Never Ex Current", "=Former"),
            ("never_smoked smoker", "never-smoked smoker", ""),
        ] {
            let found = labelled(&[usual, own, usual, own, usual], &role("answer", filter));
            assert_eq!(found, [false, true, false, true, false], "{own} {filter}");
        }
        let found = labelled(&["AFR EUR", "AFR European", "AFR EUR"], &role("ancestry", "=EUR"));
        assert_eq!(found, [false, true, false]);
    }

    #[test]
    fn a_site_may_lack_levels_and_have_others() {
        for (name, sites, filter) in [
            ("group", ["EUR SAS", "AFR EAS", "EUR SAS"], ""),
            ("group", ["AFR EUR", "EUR SAS", "AFR EUR"], "=AFR"),
            ("ethnicity", ["Black White", "Chinese Malay", "Black White"], "!=White"),
            ("ancestry", ["1 2", "3 4", "1 2"], ""),
            ("ancestry", ["1 2 3", "1 4", "1 2 3"], "=2"),
            ("scanner", ["GE Philips", "GE Siemens", "GE Philips"], ""),
            ("smoking", ["Never Former Current", "Never", "Never Former Current"], "!=Current"),
            ("smoking", ["Never Former", "Never Ex", "Never Former"], "=Never"),
            ("smoker", ["No Yes", "No Yes Unknown", "No Yes"], "=No"),
        ] {
            assert_eq!(labelled(&sites, &role(name, filter)), [false; 3], "{sites:?} {filter}");
        }
        let found = labelled(&["0 1 2", "1 2 3", "0 1 2"], &role("ancestry", ""));
        assert_eq!(found, [false, true, false]);
    }

    #[test]
    fn numbered_levels_have_no_scale() {
        let levels = |count: f64| move |rank: f64| 1.0 + (rank * count).floor();
        let sites = [16.0, 3.0, 3.0, 8.0, 3.0].map(levels);
        let sites = sites.each_ref().map(|it| it as Column);
        assert_ne!(outvoted(&sites, &Role::default()), []);
        for filter in ["", "=1", "!=2"] {
            assert_eq!(outvoted(&sites, &role("run", filter)), []);
        }
    }
}
