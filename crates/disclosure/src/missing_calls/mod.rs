//! Finds the sets of people who lack the same variants, such as a batch on another array, or the women on Y.
//!
//! A variant's missing calls are those of such a set, and some by chance. So variants are grouped if they
//! lack nearly the same people, and a group keeps those whom all its variants lack.
//!
//! A set that is smaller than the gaps of chance is *faint*. It shows only in that two variants' gaps overlap
//! too much. That test would also join distinct batches that share a plate, so it has a list of its own, which
//! counts only for the variants that have no other pattern.

mod packed;

use cofit_core::VariantIndex;
use serde::{Deserialize, Serialize};

pub use self::packed::PackedMissingCalls;

/// The most patterns that each list keeps, which bounds the work for each variant.
const MAX_PATTERNS: usize = 32;
/// The fewest people of a pattern.
pub const MIN_PATTERN_PEOPLE: u32 = 2;
/// A pattern is taken for chance until this many missing calls have recurred in it. It was not tuned.
const MIN_RECURRING_CALLS: u64 = 10;
/// The largest share of its other calls that a variant may lack by chance. It is a usual limit for `--geno`.
const MAX_CHANCE_SHARE: f64 = 0.1;
/// A faint set gives this many times the overlap of chance. Samples of uneven quality give some excess too.
const MIN_OVERLAP_RATIO: f64 = 2.5;
/// Chance must also give such an overlap less often than this, by Chernoff's bound.
const MAX_OVERLAP_PROBABILITY: f64 = 1e-6;

/// Some people, and variants at which none of them has a call.
#[derive(Clone, Serialize, Deserialize)]
pub struct MissingPattern<People = Vec<u64>> {
    /// One bit for each person, lowest first, which is set if they lack the variants.
    missing: People,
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
        shared >= MIN_PATTERN_PEOPLE && self.missing_people.saturating_sub(shared) <= by_chance
    }

    fn shares_half(&self, other: &Self, shared: u32) -> bool {
        self.missing_people.max(other.missing_people) <= 2 * shared
    }

    fn overlaps_beyond_chance(&self, other: &Self, shared: u32) -> bool {
        let [ours, called, theirs, shared] =
            [self.missing_people, self.called_people, other.missing_people, shared].map(f64::from);
        let expected = ours * theirs / (ours + called);
        shared >= MIN_OVERLAP_RATIO * expected
            && shared - expected - shared * (shared / expected).ln() < MAX_OVERLAP_PROBABILITY.ln()
    }

    /// Joins the closest of `patterns` with which it `shares_enough` people, or else becomes one of them.
    /// If that test passes for some number of people, it must pass for any larger one.
    fn add_to(self, patterns: &mut Vec<Self>, shares_enough: fn(&Self, &Self, u32) -> bool) {
        let alike = patterns.iter_mut().filter_map(|known| {
            let is_alike = |shared| {
                known.may_shrink_to(shared)
                    && self.may_shrink_to(shared)
                    && shares_enough(known, &self, shared)
            };
            // Most pairs differ too much in size, and their people need not be compared.
            let shared = is_alike(known.missing_people.min(self.missing_people))
                .then(|| count_shared(&known.missing, &self.missing));
            shared.filter(|&shared| is_alike(shared)).map(|shared| (shared, known))
        });
        if let Some((shared, known)) = alike.max_by_key(|it| it.0) {
            known.missing.iter_mut().zip(self.missing).for_each(|(word, other)| *word &= other);
            known.called_people += known.missing_people.saturating_sub(shared);
            known.missing_people = shared;
            known.variants.extend(self.variants);
            return;
        }
        let is_full = patterns.len() >= MAX_PATTERNS;
        let lightest =
            patterns.iter_mut().min_by_key(|it| (it.recurring_calls(), it.missing_people));
        match lightest.filter(|_| is_full) {
            Some(lightest) => *lightest = self,
            None => patterns.push(self),
        }
    }

    fn recurs(&self) -> bool {
        self.recurring_calls() >= MIN_RECURRING_CALLS
    }

    fn has(&self, variant: VariantIndex) -> bool {
        self.variants.binary_search(&variant).is_ok()
    }
}

/// Counts the bits that are set in both lists. This is most of a large site's time for patterns.
fn count_shared(ours: &[u64], theirs: &[u64]) -> u32 {
    struct Count<'a>(&'a [u64], &'a [u64]);
    impl pulp::WithSimd for Count<'_> {
        type Output = u64;

        #[inline(always)]
        fn with_simd<S: pulp::Simd>(self, _: S) -> u64 {
            self.0.iter().zip(self.1).map(|(a, b)| u64::from((a & b).count_ones())).sum()
        }
    }
    pulp::Arch::new().dispatch(Count(ours, theirs)) as u32
}

/// The patterns of missing calls in one site's genotypes. Their people never leave the site.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct MissingCalls {
    patterns: Vec<MissingPattern>,
    faint: Vec<MissingPattern>,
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
        self.add_mask(variant, dosages.chunks(64).map(word).collect(), dosages.len() as u32);
    }

    /// Does the same, from a bit for each of the `people` that is set if their call is `missing`.
    pub fn add_mask(&mut self, variant: VariantIndex, missing: Vec<u64>, people: u32) {
        let missing_people = count_shared(&missing, &missing);
        let (called_people, variants) = (people - missing_people, vec![variant]);
        let new = MissingPattern { missing, missing_people, called_people, variants };
        // Chance cannot explain half of a wider gap, which would only crowd out the faint patterns.
        let may_be_faint = new.may_shrink_to(missing_people / 2);
        let faint = Vec::from_iter(may_be_faint.then(|| new.clone()));
        self.merge(Self { patterns: vec![new], faint, absent: Vec::new() });
    }

    /// Adds what has been found at other variants of the same people.
    pub fn merge(&mut self, other: Self) {
        self.absent.extend(other.absent);
        for pattern in other.patterns {
            pattern.add_to(&mut self.patterns, MissingPattern::shares_half);
        }
        for pattern in other.faint {
            pattern.add_to(&mut self.faint, MissingPattern::overlaps_beyond_chance);
        }
    }

    /// Puts each pattern's variants in order, and each variant in one pattern. Call it after the last [`Self::merge`].
    pub fn sort(&mut self) {
        self.patterns.iter_mut().chain(&mut self.faint).for_each(|it| it.variants.sort_unstable());
        for faint in &mut self.faint {
            faint.variants.retain(|&at| !self.patterns.iter().any(|it| it.recurs() && it.has(at)));
        }
        self.faint.retain(|it| !it.variants.is_empty());
    }

    /// Returns the place among [`Self::patterns`] of the one that has `variant`.
    pub fn pattern_of(&self, variant: VariantIndex) -> Option<usize> {
        self.patterns().position(|pattern| pattern.has(variant))
    }

    /// Iterates over the patterns that are not due to chance.
    pub fn patterns(&self) -> impl Iterator<Item = &MissingPattern> {
        self.patterns.iter().chain(&self.faint).filter(|it| it.recurs())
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
            all.merge(part.pack().unpack(PEOPLE));
        }
        all.sort();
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
    fn plates_that_are_smaller_than_the_gaps_of_chance_are_found() {
        finds(&[0..48, 100..148, 2000..4000], 0.03);
    }

    #[test]
    fn small_batches_that_share_a_plate_are_told_apart() {
        finds(&[0..300, 200..500], 0.0);
    }

    #[test]
    fn a_batch_within_another_is_found() {
        finds(&[0..1000, 0..2000, 0..3990], 0.0);
    }
}
