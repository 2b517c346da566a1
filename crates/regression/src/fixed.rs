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
}

impl Format {
    pub fn new(bounds: impl IntoIterator<Item = f64>, width: Width) -> Self {
        // The spare bit absorbs the rounding in the bound itself.
        let unit = |bound: f64| libm::ldexp(1.0, libm::frexp(bound.max(1e-100)).1 - 62);
        Self { units: bounds.into_iter().map(unit).collect(), width }
    }

    pub fn words(&self) -> usize {
        self.units.len() * if self.width == Width::Wide { 2 } else { 1 }
    }

    /// The most that rounding can put into the total of number `index`.
    pub fn error(&self, index: usize, seats: usize) -> f64 {
        let unit = self.units[index] / if self.width == Width::Wide { SECOND_WORD } else { 1.0 };
        0.5 * unit * seats as f64
    }

    /// Whether these numbers keep to their bounds. None is ever clipped.
    pub fn holds(&self, numbers: &[f64]) -> bool {
        let fits = |(number, unit): (&f64, &f64)| (number / unit).abs() < 1.5 * (1u64 << 62) as f64;
        numbers.len() == self.units.len() && numbers.iter().zip(&self.units).all(fits)
    }

    pub fn encode(&self, numbers: &[f64], words: &mut Vec<i64>) {
        for (number, unit) in numbers.iter().zip(&self.units) {
            let scaled = number / unit;
            let first = libm::rint(scaled);
            words.push(first as i64);
            if self.width == Width::Wide {
                words.push(libm::rint((scaled - first) * SECOND_WORD) as i64);
            }
        }
    }

    pub fn decode(&self, words: &[i64]) -> Vec<f64> {
        let number = |(words, unit): (&[i64], &f64)| {
            (words[0] as f64 + words.get(1).map_or(0.0, |&rest| rest as f64 / SECOND_WORD)) * unit
        };
        let each = if self.width == Width::Wide { 2 } else { 1 };
        words.chunks(each).zip(&self.units).map(number).collect()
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
    fn numbers_beyond_their_bounds_are_noticed() {
        let format = Format::new([4.0], Width::Narrow);
        assert!(format.holds(&[-4.0]));
        assert!(!format.holds(&[16.0]) && !format.holds(&[f64::NAN]) && !format.holds(&[]));
    }
}
