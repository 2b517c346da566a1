//! Measures the linkage of neighbouring variants at one site, from packed calls of a sample of its people.

use cofit_core::{CHUNK_VARIANTS, VariantIndex};
use cofit_genotypes::{Chunk, Dosages, StoreError};
use cofit_regression::linalg::vectorised;
use serde::{Deserialize, Serialize};

/// A variant is paired with this many of those that follow it. Twice as many caught few more reversals.
pub(super) const NEIGHBOURS: usize = 8;
/// The most people in the sample. Derived: a correlation's standard error is then about 0.02.
const MAX_PEOPLE: usize = 2048;
/// A pair's linkage is 0 if either variant has no more carriers than this, and is shrunk towards 0 above
/// that. So no vote tells of a few people's haplotype, and one more carrier changes it by little.
const FEW_CARRIERS: f64 = 4.0;

/// The correlation of two variants' rounded dosages, shrunk towards 0 if few people carry one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Linkage(i8);

impl Linkage {
    /// Returns the value, from -1 to 1.
    pub(super) fn value(self) -> f64 {
        f64::from(self.0) / f64::from(i8::MAX)
    }

    /// Measures each of the [`neighbour_pairs`] of these `variants`, whose records `chunk` must have.
    ///
    /// # Errors
    ///
    /// Fails if a record was not read, or is damaged.
    pub fn of_chunk(chunk: &Chunk, variants: &[VariantIndex]) -> Result<Vec<Self>, StoreError> {
        let people = chunk.sample_count() as usize;
        let count = people.min(MAX_PEOPLE);
        let sample = Vec::from_iter((0..count).map(|at| at * people / count));
        let (mut dosages, mut rows) = (Dosages::default(), Vec::new());
        for &variant in variants {
            chunk.decode(variant, &mut dosages)?;
            rows.push(PackedCalls::of_sample(&dosages, &sample));
        }
        let mut pairs = Vec::with_capacity(NEIGHBOURS * variants.len());
        vectorised(
            #[inline(always)]
            || {
                for [a, b] in neighbour_pairs(variants) {
                    pairs.push(rows[a].linkage(&rows[b]));
                }
            },
        );
        Ok(pairs)
    }
}

/// Lists the pairs of ascending `variants` whose linkage is measured, by their places. No pair spans two
/// chunks, since those may be on different workers.
pub fn neighbour_pairs(variants: &[VariantIndex]) -> impl Iterator<Item = [usize; 2]> + Send {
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

    /// Returns the linkage among the people who have both calls.
    #[inline(always)]
    pub(super) fn linkage(&self, other: &Self) -> Linkage {
        let mut counts = [0; 6];
        for (&[called_a, a1, a2], &[called_b, b1, b2]) in self.0.iter().zip(&other.0) {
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
        let shrinkage = (carriers - FEW_CARRIERS).max(0.0) / (carriers + FEW_CARRIERS);
        Linkage((correlation * shrinkage * f64::from(i8::MAX)).round() as i8)
    }
}
