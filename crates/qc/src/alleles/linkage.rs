//! Measures the linkage of neighbouring variants at one site, from packed calls of a sample of its people.

use std::ops::Range;

use cofit_core::{CHUNK_VARIANTS, VariantIndex};
use cofit_genotypes::{Chunk, Dosages, StoreError};
use cofit_regression::linalg::vectorised;
use serde::{Deserialize, Serialize};

use super::MIN_VOTE_CALLS;

/// A variant is paired with this many of those that follow it. Twice as many caught few more reversals.
pub(super) const NEIGHBOURS: usize = 8;
/// The most people in the sample. Derived: a correlation's standard error is then about 0.02.
const MAX_PEOPLE: usize = 2048;
/// The sample is also measured in up to this many slices, each of whole words of 64 people.
const MAX_SLICES: usize = 8;
/// A pair's linkage is 0 if either variant has no more carriers than this, and is shrunk towards 0 above
/// that. So no vote tells of a few people's haplotype, and one more carrier changes it by little.
const FEW_CARRIERS: f64 = 4.0;

/// The correlation of two variants' rounded dosages, shrunk towards 0 if few people carry one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Linkage(i8);

impl Linkage {
    /// Returns the value, from -1 to 1.
    pub(super) fn value(self) -> f64 {
        f64::from(self.0) / f64::from(i8::MAX)
    }
}

/// What a site has measured of some variants.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MeasuredLinkage {
    /// The linkage of each of their [`neighbour_pairs`].
    pub(super) pairs: Vec<Linkage>,
    pub(super) slices: Vec<Slice>,
}

/// The same in people who are next to each other in the store, as those of one batch are.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Slice {
    /// These are not yet shrunk.
    pub correlations: Vec<Linkage>,
    /// For each variant, the numbers of people who have a call, at least one ALT allele, and two.
    pub counts: Vec<[u16; 3]>,
}

impl MeasuredLinkage {
    /// Measures these `variants`, whose records `chunk` must have.
    ///
    /// # Errors
    ///
    /// Fails if a record was not read, or is damaged.
    pub fn of_chunk(chunk: &Chunk, variants: &[VariantIndex]) -> Result<Self, StoreError> {
        let people = chunk.sample_count() as usize;
        let count = people.min(MAX_PEOPLE);
        let sample = Vec::from_iter((0..count).map(|at| at * people / count));
        let (mut dosages, mut rows) = (Dosages::default(), Vec::new());
        for &variant in variants {
            chunk.decode(variant, &mut dosages)?;
            rows.push(PackedCalls::of_sample(&dosages, &sample));
        }
        Ok(Self::of_calls(&rows, variants))
    }

    pub(super) fn of_calls(rows: &[PackedCalls], variants: &[VariantIndex]) -> Self {
        let words = rows.first().map_or(0, |it| it.0.len());
        let measure = |words: Range<usize>, in_slice: Option<&[[u16; 3]]>| {
            let (mut pairs, calls) = (Vec::new(), |at: usize| &rows[at].0[words.clone()]);
            vectorised(
                #[inline(always)]
                || {
                    for [a, b] in neighbour_pairs(variants) {
                        let (correlation, joint) = correlation(calls(a), calls(b));
                        let value = match in_slice {
                            None => correlation * shrinkage(joint.carriers),
                            Some(counts) if joint.stands_for([counts[a], counts[b]]) => correlation,
                            Some(_) => 0.0,
                        };
                        pairs.push(Linkage((value * f64::from(i8::MAX)).round() as i8));
                    }
                },
            );
            pairs
        };
        let count = if words > 1 { words.min(MAX_SLICES) } else { 0 };
        let slices = (0..count).map(|at| {
            let words = at * words / count..(at + 1) * words / count;
            let counts = Vec::from_iter(rows.iter().map(|row| counts(&row.0[words.clone()])));
            Slice { correlations: measure(words, Some(&counts)), counts }
        });
        Self { slices: slices.collect(), pairs: measure(0..words, None) }
    }

    /// Returns whether this has the size of a measurement of these `variants`.
    pub fn fits(&self, variants: &[VariantIndex]) -> bool {
        let pairs = neighbour_pairs(variants).count();
        let fits = |it: &Slice| it.correlations.len() == pairs && it.counts.len() == variants.len();
        self.pairs.len() == pairs && self.slices.iter().all(fits)
    }
}

/// Joins the measurements of consecutive chunks.
impl FromIterator<Self> for MeasuredLinkage {
    fn from_iter<I: IntoIterator<Item = Self>>(chunks: I) -> Self {
        let join = |mut all: Self, next: Self| {
            all.pairs.extend(next.pairs);
            all.slices.truncate(next.slices.len());
            for (slice, next) in all.slices.iter_mut().zip(next.slices) {
                slice.correlations.extend(next.correlations);
                slice.counts.extend(next.counts);
            }
            all
        };
        chunks.into_iter().reduce(join).unwrap_or_default()
    }
}

/// Lists the pairs of ascending `variants` whose linkage is measured, by their places. No pair spans two
/// chunks, since those may be on different workers.
pub(super) fn neighbour_pairs(
    variants: &[VariantIndex],
) -> impl Iterator<Item = [usize; 2]> + Send {
    let chunk = |at: usize| variants[at] / CHUNK_VARIANTS;
    (0..variants.len()).flat_map(move |first| {
        let next = (first + 1..variants.len()).take(NEIGHBOURS);
        next.take_while(move |&at| chunk(at) == chunk(first)).map(move |second| [first, second])
    })
}

/// Packs flags of 0 or 1, lowest first. The product moves eight bytes' flags into its top byte.
fn word(flags: [u8; 64]) -> u64 {
    let byte = |eight| u64::from_le_bytes(eight).wrapping_mul(0x0102_0408_1020_4080) >> 56;
    flags.as_chunks().0.iter().rev().fold(0, |word, &eight| word << 8 | byte(eight))
}

/// One variant's calls. Each triple of words has a bit for each of 64 people who has a call, at least one
/// ALT allele, and two.
#[cfg_attr(test, derive(Debug, PartialEq))]
pub(super) struct PackedCalls(Vec<[u64; 3]>);

impl PackedCalls {
    pub(super) fn new(dosages: impl ExactSizeIterator<Item = f64>) -> Self {
        let mut words = vec![[0; 3]; dosages.len().div_ceil(64)];
        for (person, dosage) in dosages.enumerate() {
            for (word, is_set) in
                words[person / 64].iter_mut().zip([0.0, 0.5, 1.5].map(|it| dosage >= it))
            {
                *word |= u64::from(is_set) << (person % 64);
            }
        }
        Self(words)
    }

    /// Packs the calls of the people in `sample`. Codes are compared as they are, which is ten times quicker.
    pub(super) fn of_sample(dosages: &Dosages, sample: &[usize]) -> Self {
        let Dosages::Dense { codes, denominator } = dosages else {
            return Self::new(sample.iter().map(|&person| dosages.get(person)));
        };
        let least = [0, 1, 3].map(|halves| (halves * u32::from(*denominator)).div_ceil(2) as u16);
        let words = |people: &[usize]| {
            let mut block = [Dosages::MISSING; 64];
            block.iter_mut().zip(people).for_each(|(code, &person)| *code = codes[person]);
            least.map(|least| word(block.map(|it| u8::from(it >= least && it != Dosages::MISSING))))
        };
        Self(sample.chunks(64).map(words).collect())
    }
}

/// The people who have a call at both variants of a pair.
struct JointCalls {
    people: f64,
    /// The fewest carriers of any allele among them.
    carriers: f64,
}

impl JointCalls {
    /// Returns whether they are enough for a slice with these `counts` of the two variants. Its correlation is later
    /// shrunk by those counts, which must not vouch for a few people's.
    #[inline(always)]
    fn stands_for(&self, counts: [[u16; 3]; 2]) -> bool {
        let [a, b] = counts.map(|[called, one, two]| one.min(called - two));
        self.people >= f64::from(MIN_VOTE_CALLS) && 2.0 * self.carriers >= f64::from(a.min(b))
    }
}

/// Returns the correlation among the people who have both calls.
#[inline(always)]
fn correlation(one: &[[u64; 3]], other: &[[u64; 3]]) -> (f64, JointCalls) {
    let mut counts = [0; 6];
    for (&[called_a, a1, a2], &[called_b, b1, b2]) in one.iter().zip(other) {
        let margins =
            [called_a & called_b, a1 & called_b, a2 & called_b, b1 & called_a, b2 & called_a];
        for (count, word) in counts.iter_mut().zip(margins) {
            *count += word.count_ones();
        }
        for word in [a1 & b1, a1 & b2, a2 & b1, a2 & b2] {
            counts[5] += word.count_ones();
        }
    }
    let [people, a1, a2, b1, b2, products] = counts.map(f64::from);
    let carriers = a1.min(people - a2).min(b1).min(people - b2);
    let variation = |one: f64, two: f64| people * (one + 3.0 * two) - (one + two) * (one + two);
    let covariation = people * products - (a1 + a2) * (b1 + b2);
    let correlation = covariation / (variation(a1, a2) * variation(b1, b2)).max(1.0).sqrt();
    (correlation, JointCalls { people, carriers })
}

/// Returns the factor by which a correlation is shrunk if so few `carriers` have one of its alleles.
pub(super) fn shrinkage(carriers: f64) -> f64 {
    (carriers - FEW_CARRIERS).max(0.0) / (carriers + FEW_CARRIERS)
}

fn counts(calls: &[[u64; 3]]) -> [u16; 3] {
    [0, 1, 2].map(|kind| calls.iter().map(|words| words[kind].count_ones() as u16).sum())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the last slice's correlation of two variants that `dosage` gives for each person.
    fn in_last_slice(people: usize, dosage: impl Fn(usize, usize) -> f64) -> f64 {
        let rows = [0, 1].map(|at| PackedCalls::new((0..people).map(|person| dosage(at, person))));
        MeasuredLinkage::of_calls(&rows, &[0, 1]).slices.last().unwrap().correlations[0].value()
    }

    #[test]
    fn a_slice_has_no_linkage_that_rests_on_few_people() {
        let equal = |_, person: usize| (person % 3) as f64;
        assert_eq!([83, 84].map(|people| in_last_slice(people, equal)), [0.0, 1.0]);

        // Only `joint` people of the slice have both calls, and one of them is a carrier.
        for joint in [2, 24] {
            let apart = |at: usize, person: usize| match person % 64 {
                0 => 2.0,
                place if place < joint => 0.0,
                place if place % 2 == at => (place % 3) as f64,
                _ => f64::NAN,
            };
            assert_eq!(in_last_slice(128, apart), 0.0);
        }
    }
}
