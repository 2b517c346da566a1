//! The fixed-point encoding of per-variant sums, which secure aggregation adds as 64-bit integers.
//!
//! For each number, all sites know beforehand a proved bound on the sum of their absolute values.
//! The number gets every fraction bit that this bound leaves, unless a [`Guess`] asks for fewer.

use cofit_core::sum::{Fields, Forecast};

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

/// What all sites expect of one number's total.
#[derive(Clone, Copy)]
pub(crate) struct Guess {
    pub centre: f64,
    /// The likely distance from `centre`.
    pub spread: f64,
    /// The coarsest unit that would do.
    pub unit: f64,
    /// The same as in [`Forecast::Near`].
    pub kind: u8,
}

/// The scale and the size of each number that is sent for one variant in one round.
pub(crate) struct FixedPointLayout {
    /// The finest unit that each number's bound allows in one word: a power of two.
    finest_units: Vec<f64>,
    /// The value of one unit of each number's first word, which is a power of two as well.
    units: Vec<f64>,
    /// The forecast of each number's first word.
    forecasts: Vec<Forecast>,
    word_count: WordCount,
}

impl FixedPointLayout {
    /// Returns a layout with one number for each of the `bounds`.
    pub(crate) fn new(bounds: impl IntoIterator<Item = f64>, word_count: WordCount) -> Self {
        // The spare bit absorbs the rounding in the bound itself.
        let unit = |bound: f64| power_of_two_below(bound.max(1e-100)) / (1u64 << 61) as f64;
        let units = Vec::from_iter(bounds.into_iter().map(unit));
        let forecasts = vec![Forecast::Any; units.len()];
        Self { finest_units: units.clone(), units, forecasts, word_count }
    }

    /// Lets the numbers travel in narrow fields, given a guess for each.
    pub(crate) fn with_guesses(
        mut self,
        guesses: impl IntoIterator<Item = Guess>,
        site_count: usize,
    ) -> Self {
        let rounding = 0.5 * (site_count as f64).sqrt();
        let numbers = self.units.iter_mut().zip(&mut self.forecasts);
        for ((unit, forecast), Guess { centre, spread, unit: wanted, kind }) in numbers.zip(guesses)
        {
            if wanted.is_finite() && wanted > *unit {
                *unit = power_of_two_below(wanted);
            }
            let (centre, spread) = ((centre / *unit) as i64, (spread / *unit + rounding) as f32);
            *forecast = Forecast::Near { centre, spread, kind };
        }
        self
    }

    /// Returns how many words the encoded numbers take.
    pub(crate) fn words(&self) -> usize {
        self.units.len() * if self.word_count == WordCount::Two { 2 } else { 1 }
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
        let fits = |(number, unit): (&f64, &f64)| number.abs() < 1.5 * (1u64 << 62) as f64 * unit;
        numbers.len() == self.units.len() && numbers.iter().zip(&self.finest_units).all(fits)
    }

    /// Appends the encoded `numbers` to `fields`.
    pub(crate) fn encode(&self, numbers: &[f64], fields: &mut Fields) {
        for ((number, unit), &forecast) in numbers.iter().zip(&self.units).zip(&self.forecasts) {
            let scaled = number / unit;
            let first = nearest(scaled);
            fields.push(first as i64, forecast);
            if self.word_count == WordCount::Two {
                fields.push(nearest((scaled - first) * SECOND_WORD_SCALE) as i64, Forecast::Any);
            }
        }
    }

    /// Decodes one site's words, or their sum over the sites.
    pub(crate) fn decode(&self, words: &[i64]) -> Vec<f64> {
        let mut words = words.iter().copied();
        let mut next = || words.next().unwrap_or(0) as f64;
        let number = |unit: &f64| match self.word_count {
            WordCount::One => next() * unit,
            WordCount::Two => (next() + next() / SECOND_WORD_SCALE) * unit,
        };
        self.units.iter().map(number).collect()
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
            let mut words = Fields::default();
            layout.encode(&[-1e9, 1.234e-11], &mut words);
            let numbers = layout.decode(&words.clone().into_values());
            assert_eq!((words.len(), numbers[0]), (layout.words(), -1e9));
            assert!((numbers[1] - 1.234e-11).abs() <= layout.error(1, 1));
            assert!(layout.error(1, 1) < tolerance);
        }
    }

    #[test]
    fn a_guess_coarsens_a_unit_but_not_its_bound() {
        let guess = |unit| Guess { centre: 3.0, spread: 1.0, unit, kind: 0 };
        let layout = FixedPointLayout::new([8.0; 3], WordCount::One)
            .with_guesses([0.3, 0.0, f64::NAN].map(guess), 4);
        let mut fields = Fields::default();
        layout.encode(&[2.8; 3], &mut fields);
        assert_eq!(layout.decode(&fields.clone().into_values()), [2.75, 2.8, 2.8]);
        assert_eq!(
            fields.iter().next().unwrap().1,
            Forecast::Near { centre: 12, spread: 5.0, kind: 0 }
        );
        assert!(layout.error(0, 4) == 0.5 && !layout.holds(&[32.0, 0.0, 0.0]));
    }

    #[test]
    fn numbers_beyond_their_bounds_are_noticed() {
        let layout = FixedPointLayout::new([4.0], WordCount::One);
        assert!(layout.holds(&[-4.0]));
        assert!(!layout.holds(&[16.0]) && !layout.holds(&[f64::NAN]) && !layout.holds(&[]));
    }
}
