//! Finds a code that only some sites have, such as 2 for unknown beside 0 and 1, where it would count as a value.
//!
//! The profiles cannot tell that from a count whose higher values are merely rare elsewhere, since they leave out
//! rare codes. So the sites are polled on whether anybody at all has a value beside the usual codes.

use std::collections::BTreeMap;
use std::sync::PoisonError;

use cofit_core::Analysis;

use super::poll::{Loss, Poll};
use super::profile::{MIN_PEOPLE_OF_VALUE, Profile, numbers_of};
use super::role::Role;
use super::vote::{Difference, commonest_codes};
use super::{Ballot, OwnColumns};

/// A site without further values votes with the greatest of these that its rarest usual code has of people.
const WEIGHTS: [usize; 6] = [0, 10, 30, 100, 300, 1000];
/// A code is extra if the sites that lack it would have at least this many people with it, were it as common there.
/// By chance they have none with a probability of under 1 in 2,900.
const MIN_EXPECTED_PEOPLE: f64 = 8.0;

/// The number of people with each value of a column, by the value's bits.
pub(super) type Counts = BTreeMap<u64, usize>;

/// Returns the numbers of people with each of `codes` in the named column, and the number with any other value.
fn count(own: &OwnColumns, name: &str, codes: &[f64]) -> (Vec<usize>, usize) {
    let mut cache = own.profiles.counts.lock().unwrap_or_else(PoisonError::into_inner);
    let counts = cache.entry(name.into()).or_insert_with(|| {
        let (columns, mut counts) = (own.table.numbers(&[name], own.samples), Counts::new());
        for value in columns.into_iter().flatten().flatten().filter(|it| !it.is_nan()) {
            *counts.entry((value + 0.0).to_bits()).or_default() += 1;
        }
        counts
    });
    let people = |code: &f64| counts.get(&code.to_bits()).copied().unwrap_or(0);
    let of_codes = Vec::from_iter(codes.iter().map(people));
    let others = counts.values().sum::<usize>() - of_codes.iter().sum::<usize>();
    (of_codes, others)
}

/// Returns whether a further number in a column would be used as a value, or kept by a filter. A filter is meant
/// to keep a site's own batches or ancestries.
fn would_use_extra(role: &Role) -> bool {
    !role.is_levels || role.keeps_others && !role.names_origins
}

/// Returns a profile's numeric codes, if it has several. A cohort of women says nothing about the codes for sex.
fn several_numbers(profile: &Profile) -> Option<Vec<f64>> {
    numbers_of(profile.codes()?).filter(|it| it.len() > 1)
}

/// Returns whether several of this site's people have codes that are too rare for their column's profile.
pub(super) fn has_unnamed(own: &OwnColumns, columns: &Ballot, analysis: &Analysis) -> bool {
    columns.iter().any(|(name, (profile, _))| {
        several_numbers(profile).is_some_and(|codes| {
            would_use_extra(&Role::of(name, analysis))
                && count(own, name, &codes).1 >= MIN_PEOPLE_OF_VALUE
        })
    })
}

/// Returns a column's usual codes, if some site's profile has another, or if some site `has_unnamed` ones.
pub(super) fn disputed(profiles: &[&Profile], role: &Role, has_unnamed: bool) -> Option<Vec<f64>> {
    let coded = profiles.iter().filter(|it| several_numbers(it).is_some());
    let all = Vec::from_iter(coded.filter_map(|it| it.codes()));
    let usual = commonest_codes(&all).into_iter().min_by_key(|it| it.len())?;
    let is_disputed = has_unnamed || all.iter().any(|it| !it.is_subset(usual));
    // Codes are numbered from 0 or 1. Other numbers, such as children's ages, are measurements.
    numbers_of(usual).filter(|codes| is_disputed && would_use_extra(role) && codes[0] <= 1.0)
}

/// The poll on one column's extra codes.
pub(super) struct ExtraCodes {
    name: String,
    /// This site's profile, and its numbers of people with the rarest usual code and with other values. A site
    /// without several codes abstains.
    own: Option<(Profile, usize, usize)>,
}

impl ExtraCodes {
    pub(super) fn new(
        own: &OwnColumns,
        name: &str,
        profile: Option<&Profile>,
        usual: &[f64],
    ) -> Self {
        let own = profile.filter(|it| several_numbers(it).is_some()).map(|profile| {
            let (of_codes, others) = count(own, name, usual);
            (profile.clone(), of_codes.into_iter().min().unwrap_or(0), others)
        });
        Self { name: name.into(), own }
    }
}

impl Poll for ExtraCodes {
    /// The votes are for no other value, for a few people with one and for several, and then the weight of a none.
    fn votes(&self) -> Vec<i64> {
        match self.own {
            None => vec![0; 4],
            Some((_, rarest, 0)) => {
                let weight = WEIGHTS.into_iter().rfind(|&it| it <= rarest).unwrap_or(0);
                vec![1, 0, 0, weight as i64]
            }
            Some((_, _, ..MIN_PEOPLE_OF_VALUE)) => vec![0, 1, 0, 0],
            Some(_) => vec![0, 0, 1, 0],
        }
    }

    /// A site with only a few other values suggests the tail of a count, and so counts twice.
    fn is_split(&self, totals: &[i64]) -> bool {
        let &[none, few, several, _] = totals else { return false };
        several > 0 && none >= several.saturating_add(few.saturating_mul(2))
    }

    fn losses(&self, totals: &[i64]) -> Vec<Loss> {
        let is_outvoted = |&&(_, rarest, others): &&(Profile, usize, usize)| {
            others >= MIN_PEOPLE_OF_VALUE
                && totals[3] as f64 * others as f64 >= MIN_EXPECTED_PEOPLE * rarest.max(1) as f64
        };
        Vec::from_iter(self.own.as_ref().filter(is_outvoted).map(|(profile, ..)| Loss {
            column: self.name.clone(),
            name: self.name.clone(),
            difference: Difference::ExtraCode,
            profile: profile.clone(),
        }))
    }
}
