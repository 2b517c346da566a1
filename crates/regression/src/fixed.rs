//! Fixed point for the per-variant sums.
//!
//! Each number travels with a proved bound on the sum of the sites' absolute values, known to all
//! sites beforehand, and gets every fraction bit that the bound leaves.

use std::ops::Range;

/// How many 64-bit words a number takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Width {
    Narrow,
    /// A second word holds what the first rounded off.
    Wide,
}

/// A second word is at most half of this, so 4,096 sites can add theirs.
const SECOND_WORD: f64 = (1u64 << 51) as f64;

/// The layout of one variant's numbers in a round.
pub(crate) struct Format {
    /// The value of one unit of each number's first word: a power of two.
    units: Vec<f64>,
    width: Width,
    /// These numbers take half a word each.
    halves: Range<usize>,
}

impl Format {
    pub fn new(bounds: impl IntoIterator<Item = f64>, width: Width) -> Self {
        // The spare bit absorbs the rounding in the bound itself.
        let unit = |bound: f64| {
            let power_below = f64::from_bits(bound.max(1e-100).to_bits() >> 52 << 52);
            power_below / (1u64 << 61) as f64
        };
        Self { units: bounds.into_iter().map(unit).collect(), width, halves: 0..0 }
    }

    /// For a narrow format: these of its numbers can do with 30 bits.
    pub fn with_halves(mut self, halves: Range<usize>) -> Self {
        self.units[halves.clone()].iter_mut().for_each(|unit| *unit *= (1u64 << 32) as f64);
        Self { halves, ..self }
    }

    pub fn numbers(&self) -> usize {
        self.units.len()
    }

    pub fn words(&self) -> usize {
        self.units.len() * if self.width == Width::Wide { 2 } else { 1 } - self.halves.len() / 2
    }

    /// The most that rounding can put into the total of number `index`.
    pub fn error(&self, index: usize, site_count: usize) -> f64 {
        let unit = self.units[index] / if self.width == Width::Wide { SECOND_WORD } else { 1.0 };
        0.5 * unit * site_count as f64
    }

    /// Whether these numbers keep to their bounds. None is ever clipped.
    pub fn holds(&self, numbers: &[f64]) -> bool {
        let fits = |(index, (number, unit)): (usize, (&f64, &f64))| {
            let bits = if self.halves.contains(&index) { 30 } else { 62 };
            number.abs() < 1.5 * (1u64 << bits) as f64 * unit
        };
        numbers.len() == self.units.len() && numbers.iter().zip(&self.units).enumerate().all(fits)
    }

    /// Whether number `index` shares the word of the one before it.
    fn is_upper_half(&self, index: usize) -> bool {
        self.halves.contains(&index) && (index - self.halves.start) % 2 == 1
    }

    pub fn encode(&self, numbers: &[f64], words: &mut Vec<i64>) {
        for (index, (number, unit)) in numbers.iter().zip(&self.units).enumerate() {
            let scaled = number / unit;
            let first = nearest(scaled);
            match words.last_mut() {
                // A negative lower half borrows from this one, which decoding gives back.
                Some(word) if self.is_upper_half(index) => *word += (first as i64) << 32,
                _ => words.push(first as i64),
            }
            if self.width == Width::Wide {
                words.push(nearest((scaled - first) * SECOND_WORD) as i64);
            }
        }
    }

    pub fn decode(&self, words: &[i64]) -> Vec<f64> {
        let (mut words, mut word) = (words.iter().copied(), 0i64);
        let number = |(index, unit): (usize, &f64)| {
            if self.is_upper_half(index) {
                return (word.wrapping_sub((word as i32).into()) >> 32) as f64 * unit;
            }
            word = words.next().unwrap_or(0);
            let scaled = match self.width {
                Width::Wide => word as f64 + words.next().unwrap_or(0) as f64 / SECOND_WORD,
                Width::Narrow if self.halves.contains(&index) => f64::from(word as i32),
                Width::Narrow => word as f64,
            };
            scaled * unit
        };
        self.units.iter().enumerate().map(number).collect()
    }
}

/// As `rint`, which is a call on a plain x86-64. From 2⁵² on, every float is a whole number.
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
        for (width, tolerance) in [(Width::Narrow, 2e-10), (Width::Wide, 1e-25)] {
            let format = Format::new([1e9, 1e9], width);
            let mut words = Vec::new();
            format.encode(&[-1e9, 1.234e-11], &mut words);
            let numbers = format.decode(&words);
            assert_eq!((words.len(), numbers[0]), (format.words(), -1e9));
            assert!((numbers[1] - 1.234e-11).abs() <= format.error(1, 1));
            assert!(format.error(1, 1) < tolerance);
        }
    }

    #[test]
    fn half_words_add_up_whatever_their_signs() {
        let format = Format::new([8.0; 4], Width::Narrow).with_halves(0..3);
        let (mut first, mut second) = (Vec::new(), Vec::new());
        format.encode(&[1.0, -3.0, 2.5, -7.0], &mut first);
        format.encode(&[0.5, 1.0, -4.0, 7.25], &mut second);
        let total: Vec<i64> = first.iter().zip(second).map(|(a, b)| a + b).collect();
        assert_eq!((total.len(), format.decode(&total)), (3, vec![1.5, -2.0, -1.5, 0.25]));
    }

    #[test]
    fn numbers_beyond_their_bounds_are_noticed() {
        let format = Format::new([4.0], Width::Narrow);
        assert!(format.holds(&[-4.0]));
        assert!(!format.holds(&[16.0]) && !format.holds(&[f64::NAN]) && !format.holds(&[]));
    }
}
