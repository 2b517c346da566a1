//! Serialises the lists in tasks and replies in few bytes, and loses nothing.
//!
//! A small site's worker spends more time on each byte that it sends or receives than on a byte's worth of sums.

use std::iter::repeat_n;
use std::num::NonZeroU16;

use cofit_core::{CHUNK_VARIANTS, VariantIndex};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::packed::Table;
use super::{DosageCounts, Evaluation};
use crate::Variation;

/// The most variants in a task that travels. Derived: no fit asks about a variant more than twice.
const MAX_TASK_VARIANTS: usize = 8 * CHUNK_VARIANTS as usize;

/// Serialises variants as runs of consecutive ones, each with its distance from the end of the last.
pub(super) mod runs {
    use super::*;

    pub(crate) fn serialize<S: Serializer>(all: &[VariantIndex], to: S) -> Result<S::Ok, S::Error> {
        let runs = all.chunk_by(|&a, &b| a.checked_add(1) == Some(b));
        let runs = runs.scan(0, |end: &mut VariantIndex, run| {
            let distance = run[0].wrapping_sub(*end).cast_signed();
            *end = run[0].wrapping_add(run.len() as u32);
            Some((distance, run.len() as u32 - 1))
        });
        Vec::from_iter(runs).serialize(to)
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
        from: D,
    ) -> Result<Vec<VariantIndex>, D::Error> {
        let runs = Vec::<(i32, u32)>::deserialize(from)?;
        let count: u64 = runs.iter().map(|&(_, more)| u64::from(more) + 1).sum();
        if count > MAX_TASK_VARIANTS as u64 {
            return Err(Error::custom("a task has too many variants"));
        }
        let (mut all, mut end) = (Vec::with_capacity(count as usize), 0u32);
        for (distance, more) in runs {
            let first = end.wrapping_add_signed(distance);
            all.extend((0..=more).map(|offset| first.wrapping_add(offset)));
            end = first.wrapping_add(more + 1);
        }
        Ok(all)
    }
}

/// A float that takes few bytes if few of its leading bits are set.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ShortFloat(u64);

impl From<f64> for ShortFloat {
    fn from(number: f64) -> Self {
        Self(number.to_bits().reverse_bits())
    }
}

impl From<ShortFloat> for f64 {
    fn from(ShortFloat(bits): ShortFloat) -> Self {
        Self::from_bits(bits.reverse_bits())
    }
}

/// Some vectors, each as integers times a power of two. They take few bytes if they have been rounded to one.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ScaledVectors {
    /// Each vector's biased exponent, or zero if its integers are the bits of its floats.
    exponents: Vec<u16>,
    integers: Vec<i64>,
}

impl ScaledVectors {
    /// Adds a vector.
    pub(super) fn push(&mut self, vector: &[f64]) {
        let vector = vector.iter().copied();
        let lowest_bit = |number: f64| {
            let bits = number.abs().to_bits();
            (bits >> 52).saturating_sub(52 - u64::from(bits.trailing_zeros().min(52)))
        };
        let exponents = vector.clone().filter(|&number| number != 0.0).map(lowest_bit);
        let exponent = exponents.min().unwrap_or(1).min(2046);
        let (unit, start) = (f64::from_bits(exponent << 52), self.integers.len());
        let per_unit = 1.0 / unit;
        self.integers.extend(vector.clone().map(|number| (number * per_unit) as i64));
        let restored = self.integers[start..].iter().map(|&integer| integer as f64 * unit);
        let is_exact =
            exponent > 0 && restored.map(f64::to_bits).eq(vector.clone().map(f64::to_bits));
        if !is_exact {
            self.integers.truncate(start);
            self.integers.extend(vector.map(|number| number.to_bits().cast_signed()));
        }
        self.exponents.push(if is_exact { exponent as u16 } else { 0 });
    }

    /// Returns a function that takes the next vector, given its length, if there is one.
    pub(super) fn reader<'a>(&'a self) -> impl FnMut(usize) -> Option<ScaledVector<'a>> {
        let (mut exponents, mut integers) = (self.exponents.iter(), &self.integers[..]);
        move |length| {
            let unit = f64::from_bits(u64::from(*exponents.next()?) << 52);
            Some(ScaledVector { unit, integers: integers.split_off(..length)? })
        }
    }

    /// Returns the number of entries in all vectors.
    pub(super) fn entries(&self) -> usize {
        self.integers.len()
    }
}

/// One of the [`ScaledVectors`].
pub(super) struct ScaledVector<'a> {
    unit: f64,
    integers: &'a [i64],
}

impl ScaledVector<'_> {
    /// Yields its entries.
    pub(super) fn entries(&self) -> impl Iterator<Item = f64> {
        self.integers.iter().map(|&integer| match self.unit == 0.0 {
            true => f64::from_bits(integer.cast_unsigned()),
            false => integer as f64 * self.unit,
        })
    }
}

/// Serialises a vector that is mostly zeros.
pub(super) mod mostly_zeros {
    use super::*;

    pub(crate) fn serialize<S: Serializer>(numbers: &[f64], to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(numbers.iter().map(|&number| ShortFloat::from(number)))
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<f64>, D::Error> {
        Ok(Vec::<ShortFloat>::deserialize(from)?.into_iter().map(f64::from).collect())
    }
}

/// Serialises evaluations, and leaves out each second one that repeats the one before. A measured remainder
/// asks for two at one point, and a worker often has one method for both.
pub(super) mod repeats {
    use super::*;

    fn bits(one: &Evaluation) -> impl Iterator<Item = u64> {
        let numbers = [&one.loss].into_iter().chain(&one.score).chain(one.information.packed());
        numbers.map(|number| number.to_bits()).chain([one.score.len() as u64])
    }

    pub(crate) fn serialize<S: Serializer>(all: &[Evaluation], to: S) -> Result<S::Ok, S::Error> {
        let runs = all.chunk_by(|a, b| bits(a).eq(bits(b))).flat_map(|run| run.chunks(2));
        Vec::from_iter(runs.map(|run| (&run[0], run.len() > 1))).serialize(to)
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
        from: D,
    ) -> Result<Vec<Evaluation>, D::Error> {
        let runs = Vec::<(Evaluation, bool)>::deserialize(from)?.into_iter();
        Ok(runs.flat_map(|(one, is_twice)| repeat_n(one, 1 + usize::from(is_twice))).collect())
    }
}

/// Serialises [`DosageCounts`] as a [`Table`].
pub(super) mod counts {
    use super::*;

    /// The number of words in a row.
    const WORDS: usize = 9;

    /// Returns what the sum of the dosages is, but for its last bits, if that many `codes` make it up.
    fn from_codes(codes: u64, denominator: u64) -> u64 {
        (codes as i64 as f64 / denominator.max(1) as i64 as f64).to_bits()
    }

    fn to_words(counts: &DosageCounts) -> [u64; WORDS] {
        let denominator = counts.denominator.map_or(0, |it| it.get().into());
        let codes = (counts.dosage * denominator as i64 as f64 + 0.5) as i64 as u64;
        let rest = counts.dosage.to_bits().wrapping_sub(from_codes(codes, denominator));
        let Variation { adjusted, conditioned } = counts.variation;
        [
            counts.called.into(),
            counts.away_from_zero.into(),
            counts.away_from_two.into(),
            counts.counted_carriers.into(),
            adjusted.to_bits().into(),
            (adjusted.to_bits() ^ conditioned.to_bits()).into(),
            denominator,
            codes,
            // This is a zigzag code, since a word has a sign and a magnitude.
            rest << 1 ^ (rest.cast_signed() >> 63).cast_unsigned(),
        ]
    }

    fn from_words(words: [u64; WORDS]) -> DosageCounts {
        let [.., denominator, codes, rest] = words;
        let [called, away_from_zero, away_from_two, counted_carriers, adjusted, change, ..] =
            words.map(|word| word as u32);
        let rest = rest >> 1 ^ (rest & 1).wrapping_neg();
        let [adjusted, conditioned] = [adjusted, adjusted ^ change].map(f32::from_bits);
        DosageCounts {
            called,
            dosage: f64::from_bits(from_codes(codes, denominator).wrapping_add(rest)),
            away_from_zero,
            away_from_two,
            counted_carriers,
            variation: Variation { adjusted, conditioned },
            denominator: NonZeroU16::new(denominator as u16),
        }
    }

    pub(crate) fn serialize<S: Serializer>(all: &[DosageCounts], to: S) -> Result<S::Ok, S::Error> {
        Table::new(all, to_words).serialize(to)
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
        from: D,
    ) -> Result<Vec<DosageCounts>, D::Error> {
        let counts = Table::deserialize(from)?.rows(MAX_TASK_VARIANTS * 8, from_words);
        counts.ok_or_else(|| Error::custom("the table of counts is malformed"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Partials, Task, Work};

    fn round_trip<T: Serialize + serde::de::DeserializeOwned>(value: &T) -> (T, usize) {
        let bytes = postcard::to_stdvec(value).unwrap();
        (postcard::from_bytes(&bytes).unwrap(), bytes.len())
    }

    #[test]
    fn any_list_of_variants_comes_back_and_a_whole_chunk_takes_few_bytes() {
        let task = |variants: &[u32]| Task::new(variants.into(), Work::CountWeightless);
        for variants in [&[][..], &[7, 7, 8, 3, u32::MAX, 0, 1], &[u32::MAX - 1, u32::MAX]] {
            assert_eq!(round_trip(&task(variants)).0.variants(), variants);
        }
        assert!(round_trip(&task(&Vec::from_iter(9_000_064..9_000_192))).1 < 16);
        let huge = postcard::to_stdvec(&task(&Vec::from_iter(0..5000))).unwrap();
        assert!(postcard::from_bytes::<Task>(&huge).is_err());
    }

    #[test]
    fn any_vector_comes_back_bit_for_bit() {
        let vectors: [&[f64]; 7] = [
            &[0.75, -1.5, 0.0, 96.0],
            &[0.1, 1e20],
            &[0.0, -0.0],
            &[f64::NAN, 1.0],
            &[f64::INFINITY],
            &[5e-324, 1e-308],
            &[],
        ];
        let mut all = ScaledVectors::default();
        vectors.iter().for_each(|vector| all.push(vector));
        assert_eq!(all.integers[..4], [3, -6, 0, 384]);
        let mut next = all.reader();
        for vector in vectors {
            let found = next(vector.len()).unwrap();
            assert!(found.entries().map(f64::to_bits).eq(vector.iter().map(|it| it.to_bits())));
        }
        assert!(next(0).is_none());
    }

    #[test]
    fn a_repeated_evaluation_takes_no_bytes_and_comes_back() {
        let evaluation = |last: f64| {
            let information = vec![1.0, 2.0, last].try_into().unwrap();
            Evaluation { loss: 0.5, score: vec![3.0, 4.0], information }
        };
        let reply =
            |lasts: &[f64]| Partials::Evaluations(lasts.iter().map(|&it| evaluation(it)).collect());
        let lasts = [0.0, 0.0, 0.0, -0.0, 7.0, 7.0];
        let (Partials::Evaluations(found), bytes) = round_trip(&reply(&lasts)) else {
            panic!("the kind has changed")
        };
        let found = found.iter().map(|one| one.information[(1, 1)].to_bits());
        assert!(found.eq(lasts.map(f64::to_bits)));
        assert_eq!(bytes, round_trip(&reply(&[1.0, 2.0, 3.0, 4.0])).1);
    }

    #[test]
    fn counts_come_back_bit_for_bit() {
        let rng = &mut fastrand::Rng::with_seed(1);
        for (rows, is_usual) in [(0, true), (1, false), (128, true), (131, false)] {
            let mut draw = |_| {
                let (dosage, adjusted) = (f64::from(rng.u32(..1 << 24)) * 1e-4, 1.0 + rng.f32());
                let variation = Variation { adjusted, conditioned: adjusted };
                let denominator = NonZeroU16::new(10_000);
                let usual = DosageCounts { dosage, variation, denominator, ..Default::default() };
                let wild = DosageCounts {
                    called: rng.u32(..),
                    dosage: f64::from_bits(rng.u64(..)),
                    away_from_zero: rng.u32(..),
                    away_from_two: rng.u32(..),
                    counted_carriers: rng.u32(..),
                    variation: Variation { adjusted, conditioned: -rng.f32() },
                    denominator: NonZeroU16::new(rng.u16(..3)),
                };
                if is_usual { usual } else { wild }
            };
            let all = Vec::from_iter((0..rows).map(&mut draw));
            let (Partials::Counts(found), bytes) = round_trip(&Partials::Counts(all.clone()))
            else {
                panic!("the kind has changed")
            };
            assert_eq!(postcard::to_stdvec(&found), postcard::to_stdvec(&all));
            assert!(!is_usual || bytes < 40 + 7 * rows);
        }
    }
}
