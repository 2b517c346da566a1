//! Finds the sets of people who lack the same variants, such as a batch on another array, or the women on Y.
//!
//! A variant's missing calls are those of such a set, and some by chance. So variants are grouped if they
//! lack nearly the same people, and a group keeps those whom all its variants lack.

use cofit_core::VariantIndex;
use serde::{Deserialize, Serialize};

/// The most patterns that are kept, which bounds the work for each variant.
const MAX_PATTERNS: usize = 32;
/// The fewest people of a pattern.
pub const MIN_PATTERN_PEOPLE: u32 = 2;
/// A pattern is taken for chance until this many missing calls have recurred in it. It was not tuned.
const MIN_RECURRING_CALLS: u64 = 10;
/// The largest share of its other calls that a variant may lack by chance. It is a usual limit for `--geno`.
const MAX_CHANCE_SHARE: f64 = 0.1;

/// Some people, and variants at which none of them has a call.
#[derive(Clone, Serialize, Deserialize)]
pub struct MissingPattern {
    /// One bit for each person, lowest first, which is set if they lack the variants.
    missing: Vec<u64>,
    missing_people: u32,
    called_people: u32,
    pub(crate) variants: Vec<VariantIndex>,
}

impl MissingPattern {
    /// Returns whether somebody may have calls at the variants.
    pub fn is_called(&self, person: usize) -> bool {
        self.missing.get(person / 64).is_some_and(|word| word >> (person % 64) & 1 == 0)
    }

    fn recurring_calls(&self) -> u64 {
        u64::from(self.missing_people) * (self.variants.len() as u64).saturating_sub(1)
    }

    /// Returns whether chance explains all of its people but the `shared` ones. The more variants a pattern
    /// has, the fewer are in it by chance.
    fn may_shrink_to(&self, shared: u32) -> bool {
        let share = MAX_CHANCE_SHARE / (self.variants.len() as f64).powi(2);
        let by_chance = (share * f64::from(self.called_people)).ceil() as u32;
        shared >= MIN_PATTERN_PEOPLE
            && self.missing_people.saturating_sub(shared) <= by_chance.min(shared)
    }

    /// Returns how many people both patterns have, if they are one.
    fn shared_people(&self, other: &Self) -> Option<u32> {
        let words = self.missing.iter().zip(&other.missing);
        let shared = words.map(|(a, b)| (a & b).count_ones()).sum();
        (self.may_shrink_to(shared) && other.may_shrink_to(shared)).then_some(shared)
    }
}

/// The patterns of missing calls in one site's genotypes. Their people never leave the site.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct MissingCalls {
    patterns: Vec<MissingPattern>,
    /// The variants at which nobody has a call.
    pub(crate) absent: Vec<VariantIndex>,
}

impl MissingCalls {
    /// Takes note of a variant at which nobody has a call.
    pub fn add_absent(&mut self, variant: VariantIndex) {
        self.absent.push(variant);
    }

    /// Takes note of a variant's `dosages`, with NaN for a missing call.
    pub fn add_variant(&mut self, variant: VariantIndex, dosages: &[f64]) {
        let word =
            |it: &[f64]| it.iter().rev().fold(0, |word, x| word << 1 | u64::from(x.is_nan()));
        let missing = Vec::from_iter(dosages.chunks(64).map(word));
        let missing_people = missing.iter().map(|word| word.count_ones()).sum();
        let (called_people, variants) = (dosages.len() as u32 - missing_people, vec![variant]);
        self.add_pattern(MissingPattern { missing, missing_people, called_people, variants });
    }

    /// Adds what has been found at other variants of the same people.
    pub fn merge(&mut self, other: Self) {
        self.absent.extend(other.absent);
        other.patterns.into_iter().for_each(|pattern| self.add_pattern(pattern));
    }

    fn add_pattern(&mut self, new: MissingPattern) {
        let alike = self.patterns.iter_mut().filter_map(|it| Some((it.shared_people(&new)?, it)));
        if let Some((shared, known)) = alike.max_by_key(|it| it.0) {
            known.missing.iter_mut().zip(new.missing).for_each(|(word, other)| *word &= other);
            known.called_people += known.missing_people.saturating_sub(shared);
            known.missing_people = shared;
            known.variants.extend(new.variants);
            return;
        }
        let lightest = (0..self.patterns.len()).min_by_key(|&it| {
            (self.patterns[it].recurring_calls(), self.patterns[it].missing_people)
        });
        match lightest.filter(|_| self.patterns.len() >= MAX_PATTERNS) {
            Some(lightest) => self.patterns[lightest] = new,
            None => self.patterns.push(new),
        }
    }

    /// Puts each pattern's variants in order. Call it after the last [`Self::merge`].
    pub fn sort(&mut self) {
        self.patterns.iter_mut().for_each(|pattern| pattern.variants.sort_unstable());
    }

    /// Returns the place among [`Self::patterns`] of the one that has `variant`.
    pub fn pattern_of(&self, variant: VariantIndex) -> Option<usize> {
        self.patterns().position(|pattern| pattern.variants.binary_search(&variant).is_ok())
    }

    /// Iterates over the patterns that are not due to chance.
    pub fn patterns(&self) -> impl Iterator<Item = &MissingPattern> {
        self.patterns.iter().filter(|it| it.recurring_calls() >= MIN_RECURRING_CALLS)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const PEOPLE: usize = 4000;

    /// Checks that each of the `batches` is found, if it lacks one variant in 200.
    fn finds(batches: &[Range<usize>], chance: f64) {
        let (mut rng, mut all) = (fastrand::Rng::with_seed(1), MissingCalls::default());
        for chunk in 0..30 {
            let mut part = MissingCalls::default();
            for variant in 128 * chunk..128 * (chunk + 1) {
                let batch = batches.get(variant as usize % 200).unwrap_or(&(0..0));
                let dosage =
                    |it| if batch.contains(&it) || rng.f64() < chance { f64::NAN } else { 1.0 };
                part.add_variant(variant, &Vec::from_iter((0..PEOPLE).map(dosage)));
            }
            all.merge(part);
        }
        let people =
            |it: &MissingPattern| Vec::from_iter((0..PEOPLE).filter(|&p| !it.is_called(p)));
        let mut found = Vec::from_iter(all.patterns().map(|it| (people(it), it.variants.len())));
        found.sort();
        assert!(found.into_iter().eq(batches.iter().map(|it| (it.clone().collect(), 20))));
    }

    #[test]
    fn batches_of_equal_size_are_told_apart_despite_calls_that_are_missing_by_chance() {
        finds(&[0..2000, 100..300, 2000..4000], 0.02);
        finds(&[], 0.05);
    }

    #[test]
    fn a_batch_within_another_is_found() {
        finds(&[0..1000, 0..2000, 0..3990], 0.0);
    }
}
