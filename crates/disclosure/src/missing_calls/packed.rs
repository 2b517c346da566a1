//! The form in which a worker sends a chunk's patterns to its gateway.
//!
//! Most patterns are one variant's gaps of chance. Only the gateway can tell, so all must travel, and as
//! bits they would be tens of gigabytes at a large site.

use cofit_core::VariantIndex;
use serde::{Deserialize, Serialize};

use super::{MissingCalls, MissingPattern};

/// A pattern's people are listed if they are at most one in this many. Each then takes about a byte.
const MIN_PEOPLE_PER_LISTED: u32 = 8;

/// The same as [`MissingCalls`], in fewer bytes.
#[derive(Serialize, Deserialize)]
pub struct PackedMissingCalls {
    patterns: Vec<MissingPattern<PackedPeople>>,
    faint: Vec<MissingPattern<PackedPeople>>,
    absent: Vec<VariantIndex>,
}

#[derive(Serialize, Deserialize)]
enum PackedPeople {
    Bits(Vec<u64>),
    /// Each person's distance from the one before, or from 0.
    Steps(Vec<u32>),
    /// A faint pattern has the people of the plain one at this place.
    AsPattern(usize),
}

impl<People> MissingPattern<People> {
    fn with_people<Other>(&self, missing: Other) -> MissingPattern<Other> {
        let Self { missing_people, called_people, ref variants, .. } = *self;
        MissingPattern { missing, missing_people, called_people, variants: variants.clone() }
    }
}

impl MissingPattern {
    /// Packs the pattern, for a reader who has the `known` ones.
    fn pack(&self, known: &[Self]) -> MissingPattern<PackedPeople> {
        if let Some(place) = known.iter().position(|it| it.missing == self.missing) {
            return self.with_people(PackedPeople::AsPattern(place));
        }
        if self.missing_people > self.called_people / MIN_PEOPLE_PER_LISTED {
            return self.with_people(PackedPeople::Bits(self.missing.clone()));
        }
        let (mut steps, mut last) = (Vec::with_capacity(self.missing_people as usize), 0);
        for (first, mut word) in (0..).step_by(64).zip(self.missing.iter().copied()) {
            while word != 0 {
                let person = first + word.trailing_zeros();
                steps.push(person - std::mem::replace(&mut last, person));
                word &= word - 1;
            }
        }
        self.with_people(PackedPeople::Steps(steps))
    }
}

impl MissingPattern<PackedPeople> {
    /// Reverses [`MissingPattern::pack`]. Anybody who is not among the `people` is left out.
    fn unpack(&self, known: &[MissingPattern], people: usize) -> MissingPattern {
        let mut words = match &self.missing {
            PackedPeople::Bits(words) => words.clone(),
            PackedPeople::AsPattern(place) => {
                known.get(*place).map(|it| it.missing.clone()).unwrap_or_default()
            }
            PackedPeople::Steps(steps) => {
                let (mut words, mut person) = (vec![0; people.div_ceil(64)], 0_u32);
                for &step in steps {
                    person = person.saturating_add(step);
                    if let Some(word) = words.get_mut(person as usize / 64) {
                        *word |= 1 << (person % 64);
                    }
                }
                words
            }
        };
        words.resize(people.div_ceil(64), 0);
        self.with_people(words)
    }
}

impl MissingCalls {
    /// Returns the form in which to send the patterns.
    pub fn pack(self) -> PackedMissingCalls {
        PackedMissingCalls {
            patterns: self.patterns.iter().map(|it| it.pack(&[])).collect(),
            faint: self.faint.iter().map(|it| it.pack(&self.patterns)).collect(),
            absent: self.absent,
        }
    }
}

impl PackedMissingCalls {
    /// Restores the patterns of a site with this many `people`.
    pub fn unpack(self, people: usize) -> MissingCalls {
        let patterns = self.patterns.iter().take(super::MAX_PATTERNS);
        let patterns = Vec::from_iter(patterns.map(|it| it.unpack(&[], people)));
        let faint = self.faint.iter().take(super::MAX_PATTERNS);
        let faint = faint.map(|it| it.unpack(&patterns, people)).collect();
        MissingCalls { patterns, faint, absent: self.absent }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the bytes of the patterns of variants that lack these `shares`, as they are and packed.
    fn sizes_after_round_trip(shares: &[f64]) -> [usize; 2] {
        let (mut rng, mut found) = (fastrand::Rng::with_seed(2), MissingCalls::default());
        found.add_absent(7);
        for (variant, &share) in (10..).zip(shares) {
            let dosage = |it| if it % 1000 == 0 || rng.f64() < share { f64::NAN } else { 1.0 };
            found.add_variant(variant, &Vec::from_iter((0..3001).map(dosage)));
        }
        let bytes = |it: &MissingCalls| postcard::to_stdvec(it).unwrap();
        let packed = postcard::to_stdvec(&found.clone().pack()).unwrap();
        let unpacked = postcard::from_bytes::<PackedMissingCalls>(&packed).unwrap().unpack(3001);
        assert_eq!(bytes(&unpacked), bytes(&found));
        [bytes(&found).len(), packed.len()]
    }

    #[test]
    fn packing_loses_nothing_and_shrinks_the_gaps_of_chance() {
        sizes_after_round_trip(&[0.002, 0.02, 0.02, 0.1, 0.5, 0.99]);
        let [plain, packed] = sizes_after_round_trip(&[0.002, 0.01, 0.02, 0.02]);
        assert!(4 * packed < plain);
    }
}
