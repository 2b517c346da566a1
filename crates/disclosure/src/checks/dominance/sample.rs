//! A site's genotypes at the fixed sample of variants on which scans are compared.

use cofit_core::VariantIndex;
use serde::{Deserialize, Serialize};

use super::traits::SketchCache;
use crate::VariantEligibility;

/// The most variants in the sample. With this many, a share of 1% is found to within a third of itself.
const MAX_SAMPLED_VARIANTS: usize = 1024;

/// The least sum of squares with which each carrier must come, to count. A rare allele gives one.
const MIN_SQUARES_PER_CARRIER: f64 = 0.75;

/// A set of a site's people, with one bit for each.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct People(Vec<u64>);

impl People {
    /// Takes a set that has eight people to a byte.
    pub(super) fn from_bytes(bytes: &[u8]) -> Self {
        let word = |eight: &[u8]| eight.iter().rev().fold(0, |word, &it| word << 8 | u64::from(it));
        Self(bytes.chunks(8).map(word).collect())
    }

    pub(super) fn from_flags(flags: impl Iterator<Item = bool>) -> Self {
        Self::from_bytes(&crate::checks::history::pack(flags))
    }

    pub(super) fn contains(&self, person: usize) -> bool {
        self.0[person / 64] >> (person % 64) & 1 == 1
    }

    pub(super) fn count(&self) -> u32 {
        self.count_shared(self)
    }

    /// Counts the people who are in both sets.
    pub(super) fn count_shared(&self, other: &Self) -> u32 {
        self.0.iter().zip(&other.0).map(|(a, b)| (a & b).count_ones()).sum()
    }

    /// Applies a bitwise `operation` to the two sets.
    pub(super) fn combine(&self, other: &Self, operation: fn(u64, u64) -> u64) -> Self {
        Self(self.0.iter().zip(&other.0).map(|(&a, &b)| operation(a, b)).collect())
    }
}

/// How much one variant varies among some people.
#[derive(Clone, Copy)]
pub(super) struct GenotypeSpread {
    /// The number of those who carry the allele that is rarer among them.
    pub carriers: u32,
    /// The sum of squares about the mean, of having one ALT allele or more plus that of having two. For a
    /// rare variant it is about the number of carriers.
    pub squares: f64,
}

impl GenotypeSpread {
    /// Returns whether the people have this many `carriers`, and vary accordingly. A site that has imputed one dosage
    /// for everybody has many carriers, and would dominate wherever the noise is negative.
    pub(super) fn reaches(&self, carriers: u32) -> bool {
        self.carriers >= carriers && self.squares >= MIN_SQUARES_PER_CARRIER * f64::from(carriers)
    }
}

/// A site's hard calls at the sampled variants. They are participant records, and never leave the site.
#[derive(Default, Serialize, Deserialize)]
pub struct VariantSample {
    /// For each variant, the people who have at least one ALT allele, and those who have two.
    genotypes: Vec<[People; 2]>,
    /// For each variant, the people who lack a call, unless nobody or everybody does.
    missing: Vec<Option<People>>,
    /// Sketches are of the same people as the genotypes, so they are kept for just as long.
    #[serde(skip)]
    pub(super) sketches: SketchCache,
}

impl VariantSample {
    /// Returns the variants of the sample, which are evenly spaced among those that can have a row. They
    /// depend only on the `census`, so every site has the same and nobody chooses them.
    pub fn variants(census: &VariantEligibility) -> Vec<VariantIndex> {
        census.evenly_spaced(0..census.variants(), MAX_SAMPLED_VARIANTS)
    }

    /// Adds the next variant, from each person's dosage. A missing one, which is NaN, gets the commonest call.
    pub fn push(&mut self, dosages: &[f64]) {
        let call = |dosage: f64| usize::from(dosage >= 0.5) + usize::from(dosage > 1.5);
        let mut counts = [0usize; 3];
        dosages.iter().filter(|it| !it.is_nan()).for_each(|&it| counts[call(it)] += 1);
        let commonest = (0..3).rev().max_by_key(|&call| counts[call]).unwrap_or(0);
        let calls = || dosages.iter().map(|&it| if it.is_nan() { commonest } else { call(it) });
        self.genotypes.push([1, 2].map(|least| People::from_flags(calls().map(|it| it >= least))));
        let has_gaps = (1..dosages.len()).contains(&counts.iter().sum());
        self.missing
            .push(has_gaps.then(|| People::from_flags(dosages.iter().map(|it| it.is_nan()))));
    }

    pub(super) fn len(&self) -> usize {
        self.genotypes.len()
    }

    /// Returns whether some people lack a call of a variant that others have.
    pub(super) fn has_gaps(&self) -> bool {
        self.missing.iter().any(Option::is_some)
    }

    /// Returns each variant's spread among these `people`.
    pub(super) fn spreads(&self, people: &People) -> Vec<GenotypeSpread> {
        let count = people.count();
        let squares =
            |with: u32| f64::from(with) * f64::from(count - with) / f64::from(count.max(1));
        let spread = |planes: &[People; 2]| {
            let [any, both] = planes.each_ref().map(|it| it.count_shared(people));
            GenotypeSpread {
                carriers: any.min(count - both),
                squares: squares(any) + squares(both),
            }
        };
        self.genotypes.iter().map(spread).collect()
    }

    /// Returns the same of the dosages that take these people's own mean. Each counts as one carrier of a rare allele.
    pub(super) fn fills(&self, people: &People) -> Vec<GenotypeSpread> {
        let count = people.count();
        let fills = |missing: &Option<People>| {
            let missing = missing.as_ref().map(|it| it.count_shared(people));
            let carriers = missing.filter(|&it| it < count).unwrap_or(0);
            GenotypeSpread { carriers, squares: carriers.into() }
        };
        self.missing.iter().map(fills).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_spread_is_the_same_for_either_allele_and_missing_calls_add_none() {
        let mut sample = VariantSample::default();
        let dosage = |person: usize| if person < 50 { f64::from(person < 10) } else { f64::NAN };
        sample.push(&Vec::from_iter((0..100).map(dosage)));
        sample.push(&Vec::from_iter((0..100).map(|person| 2.0 - dosage(person))));
        let among = |people: std::ops::Range<usize>| {
            let spreads =
                sample.spreads(&People::from_flags((0..100).map(|it| people.contains(&it))));
            Vec::from_iter(spreads.iter().map(|it| (it.carriers, it.squares)))
        };
        assert_eq!([among(0..20), among(40..100)], [[(10, 5.0); 2], [(0, 0.0); 2]]);
    }
}
