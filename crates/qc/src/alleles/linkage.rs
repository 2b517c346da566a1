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

/// The correlations of some pairs of variants' rounded dosages, in a byte each.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Linkages(#[serde(with = "serde_bytes")] pub Vec<u8>);

impl Linkages {
    #[inline(always)]
    fn encode(value: f64) -> u8 {
        ((value * f64::from(i8::MAX)).round() as i8).cast_unsigned()
    }

    fn decode(byte: u8) -> f64 {
        f64::from(byte.cast_signed()) / f64::from(i8::MAX)
    }

    /// Returns the value of the pair with this `number`, from -1 to 1.
    pub(super) fn value(&self, number: usize) -> f64 {
        Self::decode(self.0[number])
    }

    /// Iterates over all values.
    pub(super) fn values(&self) -> impl Iterator<Item = f64> {
        self.0.iter().map(|&byte| Self::decode(byte))
    }
}

/// What a site has measured of some variants.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MeasuredLinkage {
    /// The linkage of each of their [`neighbour_pairs`], shrunk towards 0 if few people carry one of the two.
    pub(super) pairs: Linkages,
    pub(super) slices: Vec<Slice>,
}

/// The same in people who are next to each other in the store, as those of one batch are.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Slice {
    /// These are not yet shrunk.
    pub correlations: Linkages,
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
        let count = words.clamp(1, MAX_SLICES);
        let ranges =
            Vec::from_iter((0..count).map(|at| at * words / count..(at + 1) * words / count));
        let mut sliced = Vec::with_capacity(rows.len());
        let mut all = Vec::with_capacity(NEIGHBOURS * rows.len());
        vectorised(
            #[inline(always)]
            || {
                for row in rows {
                    sliced.push(SlicedCalls::of(row, &ranges));
                }
                for [a, b] in neighbour_pairs(variants) {
                    all.push(sliced[a].linkages_with(&sliced[b]));
                }
            },
        );
        let slice = |at: usize| Slice {
            correlations: Linkages(all.iter().map(|it| it.1[at]).collect()),
            counts: sliced.iter().map(|row| row.counts.map(|kind| kind[at] as u16)).collect(),
        };
        let slices = (0..count).filter(|_| count > 1).map(slice).collect();
        Self { pairs: Linkages(all.iter().map(|it| it.0).collect()), slices }
    }

    /// Returns whether this has the size of a measurement of these `variants`.
    pub fn fits(&self, variants: &[VariantIndex]) -> bool {
        let pairs = neighbour_pairs(variants).count();
        let fits =
            |it: &Slice| it.correlations.0.len() == pairs && it.counts.len() == variants.len();
        self.pairs.0.len() == pairs && self.slices.iter().all(fits)
    }
}

/// Joins the measurements of consecutive chunks.
impl FromIterator<Self> for MeasuredLinkage {
    fn from_iter<I: IntoIterator<Item = Self>>(chunks: I) -> Self {
        let join = |mut all: Self, next: Self| {
            all.pairs.0.extend(next.pairs.0);
            all.slices.truncate(next.slices.len());
            for (slice, next) in all.slices.iter_mut().zip(next.slices) {
                slice.correlations.0.extend(next.correlations.0);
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

/// Packs one `bit` of each of 64 bytes, lowest first. The product moves eight bytes' bits into its top byte.
#[inline(always)]
fn word(flags: &[u8; 64], bit: usize) -> u64 {
    let mut word = 0;
    for (at, &eight) in flags.as_chunks().0.iter().enumerate() {
        let bits = u64::from_le_bytes(eight) >> bit & 0x0101_0101_0101_0101;
        word |= bits.wrapping_mul(0x0102_0408_1020_4080) >> 56 << (8 * at);
    }
    word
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
        let [one, two] = [1, 3].map(|halves| (halves * u32::from(*denominator)).div_ceil(2) as u16);
        let (codes, mut words) = (&codes[..], Vec::with_capacity(sample.len().div_ceil(64)));
        vectorised(
            #[inline(always)]
            || {
                for people in sample.chunks(64) {
                    let (mut block, mut flags) = ([Dosages::MISSING; 64], [0; 64]);
                    match <&[usize; 64]>::try_from(people) {
                        // A loop of known length is unrolled, which halves its time.
                        Ok(people) => (0..64).for_each(|at| block[at] = codes[people[at]]),
                        Err(_) => {
                            block.iter_mut().zip(people).for_each(|(code, &it)| *code = codes[it])
                        }
                    }
                    for (flags, &code) in flags.iter_mut().zip(&block) {
                        let of_call = 1 | u8::from(code >= one) << 1 | u8::from(code >= two) << 2;
                        *flags = if code == Dosages::MISSING { 0 } else { of_call };
                    }
                    words.push([word(&flags, 0), word(&flags, 1), word(&flags, 2)]);
                }
            },
        );
        Self(words)
    }
}

/// Has one entry for each slice, so that all slices are computed at once in vectors.
type OfSlices<T> = [T; MAX_SLICES];

/// One variant's [`PackedCalls`], by slice.
struct SlicedCalls {
    /// All slices' first words of each kind, then their second words, and so on. Those that a slice lacks are zero.
    words: Vec<[OfSlices<u64>; 3]>,
    /// The number of bits of each kind.
    counts: [OfSlices<u32>; 3],
}

/// Counts the bits of each kind in `words` that are also among the `called` ones.
#[inline(always)]
fn count_among(words: &[[OfSlices<u64>; 3]], called: &[[OfSlices<u64>; 3]]) -> [OfSlices<u32>; 3] {
    let mut counts = [[0; MAX_SLICES]; 3];
    for (kinds, [called, ..]) in words.iter().zip(called) {
        for (counts, words) in counts.iter_mut().zip(kinds) {
            for slice in 0..MAX_SLICES {
                counts[slice] += (words[slice] & called[slice]).count_ones();
            }
        }
    }
    counts
}

impl SlicedCalls {
    /// Divides `calls` into slices with these `ranges` of words.
    #[inline(always)]
    fn of(calls: &PackedCalls, ranges: &[Range<usize>]) -> Self {
        let mut words = vec![[[0; MAX_SLICES]; 3]; calls.0.len().div_ceil(ranges.len())];
        for (slice, range) in ranges.iter().enumerate() {
            for (words, kinds) in words.iter_mut().zip(&calls.0[range.clone()]) {
                (0..3).for_each(|kind| words[kind][slice] = kinds[kind]);
            }
        }
        Self { counts: count_among(&words, &words), words }
    }

    /// Counts the bits of each kind among the people who have a call at the `other` variant too.
    #[inline(always)]
    fn counts_beside(&self, other: &Self) -> [OfSlices<u32>; 3] {
        let mut lost = 0;
        for ([ours, ..], [theirs, ..]) in self.words.iter().zip(&other.words) {
            (0..MAX_SLICES).for_each(|slice| lost |= ours[slice] & !theirs[slice]);
        }
        if lost == 0 { self.counts } else { count_among(&self.words, &other.words) }
    }

    /// Returns the encoded linkage with `other`, and each slice's correlation.
    #[inline(always)]
    fn linkages_with(&self, other: &Self) -> (u8, OfSlices<u8>) {
        let ([people, a1, a2], [_, b1, b2]) =
            (self.counts_beside(other), other.counts_beside(self));
        let mut products = [0; MAX_SLICES];
        for ([_, a1, a2], [_, b1, b2]) in self.words.iter().zip(&other.words) {
            for at in 0..MAX_SLICES {
                let mixed = a1[at] & b2[at] | a2[at] & b1[at];
                products[at] += (a1[at] & b1[at]).count_ones()
                    + mixed.count_ones()
                    + 2 * (a2[at] & b2[at]).count_ones();
            }
        }
        let (mut of_slices, mut sums) = ([0; MAX_SLICES], [0; 6]);
        for (at, encoded) in of_slices.iter_mut().enumerate() {
            let counts = [people[at], a1[at], a2[at], b1[at], b2[at], products[at]];
            let (correlation, carriers) = correlation(counts);
            // The correlation is later shrunk by the slice's own counts, which must not vouch for a few people's.
            let vouched = self.carriers_in(at).min(other.carriers_in(at));
            let stands = (people[at] >= MIN_VOTE_CALLS) & (2 * carriers >= vouched);
            *encoded = Linkages::encode(if stands { correlation } else { 0.0 });
        }
        for (sum, counts) in sums.iter_mut().zip([people, a1, a2, b1, b2, products]) {
            *sum = counts.iter().sum();
        }
        let (correlation, carriers) = correlation(sums);
        (Linkages::encode(correlation * shrinkage(carriers.into())), of_slices)
    }

    /// Returns the fewer of the carriers of either allele in a `slice`.
    #[inline(always)]
    fn carriers_in(&self, slice: usize) -> u32 {
        self.counts[1][slice].min(self.counts[0][slice] - self.counts[2][slice])
    }
}

/// Returns the correlation among the people who have both calls, and the fewest carriers of any allele among them.
///
/// The counts are of those people, of those with one and with two ALT alleles at either variant, and the sum of products.
#[inline(always)]
fn correlation([people, a1, a2, b1, b2, products]: [u32; 6]) -> (f64, u32) {
    let carriers = a1.min(people - a2).min(b1).min(people - b2);
    let variation =
        |one: u32, two: u32| f64::from((people * (one + 3 * two) - (one + two).pow(2)) as i32);
    let covariation = f64::from((people * products) as i32 - ((a1 + a2) * (b1 + b2)) as i32);
    (covariation / (variation(a1, a2) * variation(b1, b2)).max(1.0).sqrt(), carriers)
}

/// Returns the factor by which a correlation is shrunk if so few `carriers` have one of its alleles.
#[inline(always)]
pub(super) fn shrinkage(carriers: f64) -> f64 {
    (carriers - FEW_CARRIERS).max(0.0) / (carriers + FEW_CARRIERS)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the last slice's correlation of two variants that `dosage` gives for each person.
    fn in_last_slice(people: usize, dosage: impl Fn(usize, usize) -> f64) -> f64 {
        let rows = [0, 1].map(|at| PackedCalls::new((0..people).map(|person| dosage(at, person))));
        MeasuredLinkage::of_calls(&rows, &[0, 1]).slices.last().unwrap().correlations.value(0)
    }

    /// Returns the correlation of two rows of calls, the fewest carriers of any allele, and the people with both calls.
    fn plain_correlation(rows: [&[f64]; 2]) -> (f64, f64, f64) {
        let both = rows[0].iter().zip(rows[1]).map(|(&a, &b)| [a, b]);
        let both = Vec::from_iter(both.filter(|it| !it[0].is_nan() && !it[1].is_nan()));
        let sum = |term: &dyn Fn(&[f64; 2]) -> f64| both.iter().map(term).sum::<f64>();
        let people = both.len() as f64;
        let moment = |i, j| people * sum(&|it| it[i] * it[j]) - sum(&|it| it[i]) * sum(&|it| it[j]);
        let carriers = [(0, 0.0), (0, 2.0), (1, 0.0), (1, 2.0)]
            .map(|(at, homozygote)| sum(&|it| f64::from(it[at] != homozygote)));
        let correlation = moment(0, 1) / (moment(0, 0) * moment(1, 1)).max(1.0).sqrt();
        (correlation, carriers.into_iter().fold(people, f64::min), people)
    }

    #[test]
    fn the_packed_measurement_equals_the_plain_one() {
        let variants = Vec::from_iter(0..12);
        for people in [30, 64, 200, 700, 1500, MAX_PEOPLE] {
            let row = |&variant: &u32| {
                let call = |person: usize| {
                    let [own, linked] = [variant, variant / 3]
                        .map(|it| cofit_core::Digest::of("test", &(it, person)).0);
                    let source = if own[2] < 60 { own } else { linked };
                    let allele = |at: usize| f64::from(u32::from(source[at]) < 5 + 22 * variant);
                    if u32::from(own[3]) < variant % 4 / 2 * 90 {
                        f64::NAN
                    } else {
                        allele(0) + allele(1)
                    }
                };
                Vec::from_iter((0..people).map(call))
            };
            let rows = Vec::from_iter(variants.iter().map(row));
            let packed = Vec::from_iter(rows.iter().map(|it| PackedCalls::new(it.iter().copied())));
            let MeasuredLinkage { pairs, slices } = MeasuredLinkage::of_calls(&packed, &variants);
            for (number, [a, b]) in neighbour_pairs(&variants).enumerate() {
                let (correlation, carriers, _) = plain_correlation([&rows[a], &rows[b]]);
                assert_eq!(pairs.0[number], Linkages::encode(correlation * shrinkage(carriers)));
                for (at, slice) in slices.iter().enumerate() {
                    let start = |at| people.min(64 * (at * people.div_ceil(64) / slices.len()));
                    let [a, b] = [a, b].map(|it| &rows[it][start(at)..start(at + 1)]);
                    let (correlation, carriers, called) = plain_correlation([a, b]);
                    let vouched = plain_correlation([a, a]).1.min(plain_correlation([b, b]).1);
                    let stands = called >= MIN_VOTE_CALLS.into() && 2.0 * carriers >= vouched;
                    assert_eq!(
                        slice.correlations.0[number],
                        Linkages::encode(correlation * f64::from(stands))
                    );
                }
            }
        }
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
