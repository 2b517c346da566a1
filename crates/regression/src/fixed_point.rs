//! The fixed-point encoding of per-variant sums, which secure aggregation adds as 64-bit integers.
//!
//! For each number, all sites know beforehand a proved bound on the sum of their absolute values.
//! The number gets every fraction bit that this bound leaves.

use std::ops::Range;

/// The number of 64-bit words that encode one number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WordCount {
    /// One word holds the number.
    One,
    /// A second word holds the rounding error of the first.
    Two,
}

/// The number of units of the second word in one unit of the first.
///
/// A site's second word is at most half of this, so the sum over 4,096 sites cannot overflow.
const SECOND_WORD_SCALE: f64 = (1u64 << 51) as f64;

/// The scale and the size of each number that is sent for one variant in one round.
pub(crate) struct FixedPointLayout {
    /// The value of one unit of each number's first word: a power of two.
    units: Vec<f64>,
    word_count: WordCount,
    /// These numbers take 32 bits each, so that two share a word.
    short_fields: Range<usize>,
}

impl FixedPointLayout {
    /// Returns a layout with one number for each of the `bounds`.
    pub(crate) fn new(bounds: impl IntoIterator<Item = f64>, word_count: WordCount) -> Self {
        // The spare bit absorbs the rounding in the bound itself.
        let unit = |bound: f64| power_of_two_below(bound.max(1e-100)) / (1u64 << 61) as f64;
        Self { units: bounds.into_iter().map(unit).collect(), word_count, short_fields: 0..0 }
    }

    /// Packs the given numbers two to a word, which leaves each 30 bits of precision. The layout
    /// must use [`WordCount::One`].
    pub(crate) fn with_32_bit_fields(mut self, short_fields: Range<usize>) -> Self {
        self.units[short_fields.clone()].iter_mut().for_each(|unit| *unit *= (1u64 << 32) as f64);
        Self { short_fields, ..self }
    }

    /// Returns how many words the encoded numbers take.
    pub(crate) fn words(&self) -> usize {
        self.units.len() * if self.word_count == WordCount::Two { 2 } else { 1 }
            - self.short_fields.len() / 2
    }

    /// Returns the largest rounding error in the total of number `index` over `site_count` sites.
    pub(crate) fn error(&self, index: usize, site_count: usize) -> f64 {
        let unit = self.units[index]
            / if self.word_count == WordCount::Two { SECOND_WORD_SCALE } else { 1.0 };
        0.5 * unit * site_count as f64
    }

    /// Returns whether there are as many numbers as the layout has, and each is within its bound.
    /// Encoding never clips a number, so callers check this first.
    pub(crate) fn holds(&self, numbers: &[f64]) -> bool {
        let fits = |(index, (number, unit)): (usize, (&f64, &f64))| {
            let bits = if self.short_fields.contains(&index) { 30 } else { 62 };
            number.abs() < 1.5 * (1u64 << bits) as f64 * unit
        };
        numbers.len() == self.units.len() && numbers.iter().zip(&self.units).enumerate().all(fits)
    }

    /// Returns whether number `index` shares the word of the number before it.
    fn is_upper_half(&self, index: usize) -> bool {
        self.short_fields.contains(&index) && (index - self.short_fields.start) % 2 == 1
    }

    /// Appends the encoded `numbers` to `words`.
    pub(crate) fn encode(&self, numbers: &[f64], words: &mut Vec<i64>) {
        for (index, (number, unit)) in numbers.iter().zip(&self.units).enumerate() {
            let scaled = number / unit;
            let first = nearest(scaled);
            match words.last_mut() {
                // A negative lower half borrows from this one, which decoding gives back.
                Some(word) if self.is_upper_half(index) => *word += (first as i64) << 32,
                _ => words.push(first as i64),
            }
            if self.word_count == WordCount::Two {
                words.push(nearest((scaled - first) * SECOND_WORD_SCALE) as i64);
            }
        }
    }

    /// Decodes one site's words, or their sum over the sites.
    pub(crate) fn decode(&self, words: &[i64]) -> Vec<f64> {
        let (mut words, mut word) = (words.iter().copied(), 0i64);
        let number = |(index, unit): (usize, &f64)| {
            if self.is_upper_half(index) {
                return (word.wrapping_sub((word as i32).into()) >> 32) as f64 * unit;
            }
            word = words.next().unwrap_or(0);
            let scaled = match self.word_count {
                WordCount::Two => {
                    word as f64 + words.next().unwrap_or(0) as f64 / SECOND_WORD_SCALE
                }
                WordCount::One if self.short_fields.contains(&index) => f64::from(word as i32),
                WordCount::One => word as f64,
            };
            scaled * unit
        };
        self.units.iter().enumerate().map(number).collect()
    }
}

/// Returns the greatest power of two that is at most `number`, which must be positive.
pub(crate) fn power_of_two_below(number: f64) -> f64 {
    f64::from_bits(number.to_bits() >> 52 << 52)
}

/// Rounds to the nearest integer, with ties to even, without the function call that `rint` costs on
/// baseline x86-64. From 2⁵² on, every float is already an integer.
fn nearest(number: f64) -> f64 {
    const WHOLE: f64 = (1u64 << 52) as f64;
    let shift = if number.abs() < WHOLE { WHOLE.copysign(number) } else { 0.0 };
    number + shift - shift
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_round_to_the_nearest_even() {
        for size in [0.0, 0.5, 1.5, 2.5, 2.51, 4_503_599_627_370_495.5, 4.6e15 + 1.0, 4e18] {
            assert_eq!([size, -size].map(nearest), [size, -size].map(libm::rint));
        }
    }

    #[test]
    fn a_second_word_keeps_what_the_first_loses() {
        for (word_count, tolerance) in [(WordCount::One, 2e-10), (WordCount::Two, 1e-25)] {
            let layout = FixedPointLayout::new([1e9, 1e9], word_count);
            let mut words = Vec::new();
            layout.encode(&[-1e9, 1.234e-11], &mut words);
            let numbers = layout.decode(&words);
            assert_eq!((words.len(), numbers[0]), (layout.words(), -1e9));
            assert!((numbers[1] - 1.234e-11).abs() <= layout.error(1, 1));
            assert!(layout.error(1, 1) < tolerance);
        }
    }

    #[test]
    fn fields_of_32_bits_add_up_whatever_their_signs() {
        let layout = FixedPointLayout::new([8.0; 4], WordCount::One).with_32_bit_fields(0..3);
        let (mut first, mut second) = (Vec::new(), Vec::new());
        layout.encode(&[1.0, -3.0, 2.5, -7.0], &mut first);
        layout.encode(&[0.5, 1.0, -4.0, 7.25], &mut second);
        let total: Vec<i64> = first.iter().zip(second).map(|(a, b)| a + b).collect();
        assert_eq!((total.len(), layout.decode(&total)), (3, vec![1.5, -2.0, -1.5, 0.25]));
    }

    #[test]
    fn numbers_beyond_their_bounds_are_noticed() {
        let layout = FixedPointLayout::new([4.0], WordCount::One);
        assert!(layout.holds(&[-4.0]));
        assert!(!layout.holds(&[16.0]) && !layout.holds(&[f64::NAN]) && !layout.holds(&[]));
    }
}
