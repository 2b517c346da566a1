//! Fixed point for the per-variant sums.
//!
//! Each number travels with a proved bound on the sum of the sites' absolute values, known to all
//! sites beforehand, and gets every fraction bit that the bound leaves.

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
    /// The numbers from this one on take half a word each.
    first_half: usize,
}

/// The unit that leaves `bound` so many bits. A spare one absorbs the rounding in the bound itself.
fn unit(bound: f64, bits: i32) -> f64 {
    libm::ldexp(1.0, libm::frexp(bound.max(1e-100)).1 - bits)
}

impl Format {
    pub fn new(bounds: impl IntoIterator<Item = f64>, width: Width) -> Self {
        let units: Vec<f64> = bounds.into_iter().map(|bound| unit(bound, 62)).collect();
        Self { first_half: units.len(), units, width }
    }

    /// Narrow numbers, and then some for which 30 bits will do.
    pub fn with_halves(
        wholes: impl IntoIterator<Item = f64>,
        halves: impl IntoIterator<Item = f64>,
    ) -> Self {
        let mut format = Self::new(wholes, Width::Narrow);
        format.units.extend(halves.into_iter().map(|bound| unit(bound, 30)));
        format
    }

    pub fn numbers(&self) -> usize {
        self.units.len()
    }

    fn words_each(&self) -> usize {
        if self.width == Width::Wide { 2 } else { 1 }
    }

    pub fn words(&self) -> usize {
        self.first_half * self.words_each() + (self.units.len() - self.first_half).div_ceil(2)
    }

    /// The most that rounding can put into the total of number `index`.
    pub fn error(&self, index: usize, seats: usize) -> f64 {
        let unit = self.units[index] / if self.width == Width::Wide { SECOND_WORD } else { 1.0 };
        0.5 * unit * seats as f64
    }

    /// Whether these numbers keep to their bounds. None is ever clipped.
    pub fn holds(&self, numbers: &[f64]) -> bool {
        let fits = |(index, (number, unit)): (usize, (&f64, &f64))| {
            let bits = if index < self.first_half { 62 } else { 30 };
            number.abs() < 1.5 * (1u64 << bits) as f64 * unit
        };
        numbers.len() == self.units.len() && numbers.iter().zip(&self.units).enumerate().all(fits)
    }

    pub fn encode(&self, numbers: &[f64], words: &mut Vec<i64>) {
        for (index, (number, unit)) in numbers.iter().zip(&self.units).enumerate() {
            let scaled = number / unit;
            let first = libm::rint(scaled);
            match (index.checked_sub(self.first_half), words.last_mut()) {
                // The lower half may borrow from this one, which decoding gives back.
                (Some(half), Some(word)) if half % 2 == 1 => *word += (first as i64) << 32,
                _ => words.push(first as i64),
            }
            if self.width == Width::Wide {
                words.push(libm::rint((scaled - first) * SECOND_WORD) as i64);
            }
        }
    }

    pub fn decode(&self, words: &[i64]) -> Vec<f64> {
        let whole = |words: &[i64]| {
            words[0] as f64 + words.get(1).map_or(0.0, |&rest| rest as f64 / SECOND_WORD)
        };
        let halves = |&word: &i64| {
            let lower = word as i32;
            [f64::from(lower), (word.wrapping_sub(lower.into()) >> 32) as f64]
        };
        let (wholes, shared) = words.split_at(self.first_half * self.words_each());
        let scaled =
            wholes.chunks(self.words_each()).map(whole).chain(shared.iter().flat_map(halves));
        let mut numbers = Vec::with_capacity(self.units.len());
        numbers.extend(scaled.zip(&self.units).map(|(scaled, unit)| scaled * unit));
        numbers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
        let format = Format::with_halves([8.0], [8.0; 3]);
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
