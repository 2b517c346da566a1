//! Packs numbers of any width into the 64-bit words that secure aggregation adds.
//!
//! A word is the sum of its fields, each shifted to its place. Adding words therefore adds the
//! fields, as long as each total fits its width. Widths and units must come from pooled totals, so
//! that all sites choose the same.

use cofit_core::{Digest, SecureSum, VariantIndex};

use crate::BatchError;

/// The bits of a word that hold fields. The last is left for the sign.
const WORD_BITS: u32 = 63;
/// The number of dither bytes that are generated at a time.
const DITHER_BLOCK_BYTES: usize = 1024;

/// The width and the unit of one number.
#[derive(Clone, Copy)]
pub(super) struct Field {
    unit: f64,
    bits: u32,
}

impl Field {
    /// Returns the narrowest field whose unit is at most `max_unit`, for numbers whose absolute
    /// values add up to at most `range`. If no word is wide enough, the unit is larger.
    pub(super) fn real(range: f64, max_unit: f64, site_count: usize) -> Self {
        // Each site may round away from zero, by up to one unit.
        let spare = site_count as u64 + 1;
        let steps = ((range / max_unit) as u64).clamp(spare, 1 << 50);
        let bits = (steps + spare).ilog2() + 2;
        Self { unit: range / ((1u64 << (bits - 1)) - spare) as f64, bits }
    }

    /// Removes this field from the bottom of a word, and returns its value.
    fn take_from(self, word: &mut i64) -> f64 {
        let unused = 64 - self.bits;
        let steps = *word << unused >> unused;
        // A negative field has borrowed from those above it, and this gives that back.
        *word = word.wrapping_sub(steps) >> self.bits;
        steps as f64 * self.unit
    }

    /// Returns the value of the last bit.
    pub(super) fn unit(self) -> f64 {
        self.unit
    }
}

/// A site's secret stream of random thresholds, with which it rounds without bias.
pub(super) struct Dither {
    stream: blake3::OutputReader,
    /// The bytes just before the stream's position, unless that is 0.
    block: [u8; DITHER_BLOCK_BYTES],
    used: usize,
}

impl Dither {
    pub(super) fn new(seed: Digest) -> Self {
        let stream = blake3::Hasher::new_keyed(&seed.0).finalize_xof();
        Self { stream, block: [0; DITHER_BLOCK_BYTES], used: DITHER_BLOCK_BYTES }
    }

    /// Continues with the threshold that has this index. It generates nothing if the block holds it.
    fn seek(&mut self, index: u64) {
        let before_end = self.stream.position().wrapping_sub(2 * index);
        if before_end <= DITHER_BLOCK_BYTES as u64 {
            self.used = DITHER_BLOCK_BYTES - before_end as usize;
        } else {
            self.stream.set_position(2 * index);
            self.stream.fill(&mut self.block);
            self.used = 0;
        }
    }

    fn next(&mut self) -> u16 {
        if self.used == DITHER_BLOCK_BYTES {
            self.stream.fill(&mut self.block);
            self.used = 0;
        }
        let random = u16::from_le_bytes([self.block[self.used], self.block[self.used + 1]]);
        self.used += 2;
        random
    }

    /// Rounds up with a probability that equals the fractional part, and otherwise down.
    fn round(&mut self, value: f64) -> i64 {
        let random = self.next();
        let truncated = value as i64;
        let below = truncated.saturating_sub(i64::from(value < truncated as f64));
        below.saturating_add(i64::from((f64::from(random) + 0.5) / 65536.0 < value - below as f64))
    }
}

/// Gives each field the first of two open words that has room. The reader repeats the writer's
/// choices.
#[derive(Default)]
struct Placement {
    words: usize,
    /// Each open word's index and its number of free bits.
    open: [(usize, u32); 2],
}

impl Placement {
    /// Returns the field's word, and the number of bits below it.
    fn next(&mut self, bits: u32) -> (usize, u32) {
        let [older, newer] = self.open;
        if older.1 < bits && newer.1 < bits {
            self.open = [if older.1 > newer.1 { older } else { newer }, (self.words, WORD_BITS)];
            self.words += 1;
        }
        let (word, free) = &mut self.open[usize::from(older.1 < bits)];
        *free -= bits;
        (*word, WORD_BITS - *free - bits)
    }
}

/// This site's numbers for one round.
pub(super) struct Upload<'a> {
    dither: &'a mut Dither,
    words: Vec<i64>,
    placement: Placement,
}

impl<'a> Upload<'a> {
    pub(super) fn new(dither: &'a mut Dither) -> Self {
        Self { dither, words: Vec::new(), placement: Placement::default() }
    }

    /// Continues with the part of the dither that belongs to `variant`. Each variant has `count`
    /// thresholds.
    ///
    /// A number's rounding must not depend on what else is in the upload, which a coordinator
    /// chooses. If the same numbers were rounded afresh many times, the distribution of their total
    /// would show each site's fractional part.
    pub(super) fn seek_dither(&mut self, variant: VariantIndex, count: usize) {
        self.dither.seek(u64::from(variant) * count as u64);
    }

    /// Appends a number, rounded without bias.
    ///
    /// # Errors
    ///
    /// Fails if the number is not finite or does not fit. The upload must then be dropped.
    pub(super) fn push(&mut self, field: Field, value: f64) -> Result<(), BatchError> {
        let steps = self.dither.round(value / field.unit);
        let fits = steps.unsigned_abs() >> (field.bits - 1) == 0;
        if !(fits && value.is_finite()) {
            return Err(BatchError::SumOutOfRange);
        }
        let (word, shift) = self.placement.next(field.bits);
        match self.words.get_mut(word) {
            Some(word) => *word += steps << shift,
            None => self.words.push(steps << shift),
        }
        Ok(())
    }

    /// Adds the numbers across the sites. It takes no round if there are none.
    pub(super) async fn add(self, sum: &mut impl SecureSum) -> Result<Totals, BatchError> {
        let length = self.words.len();
        let words = if length == 0 { self.words } else { sum.sum_i64(self.words).await };
        let totals = Totals { words, placement: Placement::default() };
        if totals.words.len() == length { Ok(totals) } else { Err(BatchError::MalformedTotal) }
    }
}

/// The totals of one round. They must be taken with the same fields, in the same order, as the
/// numbers were pushed.
pub(super) struct Totals {
    words: Vec<i64>,
    placement: Placement,
}

impl Totals {
    /// Returns the next total.
    pub(super) fn take(&mut self, field: Field) -> f64 {
        field.take_from(&mut self.words[self.placement.next(field.bits).0])
    }
}

#[cfg(test)]
mod tests {
    use cofit_core::sum::local_sums;
    use futures::executor::block_on;
    use futures::future::join_all;

    use super::*;

    /// Returns the totals of three sites, each of which writes its upload with `write`.
    fn totals_of(write: impl Fn(usize, &mut Upload)) -> Totals {
        let write = &write;
        let site = |(site, mut sum)| async move {
            let mut dither = Dither::new(Digest([site as u8; 32]));
            let mut upload = Upload::new(&mut dither);
            write(site, &mut upload);
            upload.add(&mut sum).await.unwrap()
        };
        block_on(join_all(local_sums(3).into_iter().enumerate().map(site))).remove(0)
    }

    #[test]
    fn fields_of_every_width_add_up_at_the_ends_of_their_ranges() {
        let field = |i: i32| Field::real(6.0, libm::ldexp(1.0, -(i * 7 % 55)), 3);
        let value = |i: i32, site: usize| f64::from(i % 3 - 1) * (site + 1) as f64;
        let mut totals = totals_of(|site, upload| {
            for i in 0..500 {
                upload.push(field(i), value(i, site)).unwrap();
                (0..12).for_each(|_| upload.push(field(i), -value(i, site)).unwrap());
            }
        });
        for i in 0..500 {
            let error = totals.take(field(i)) - 6.0 * value(i, 0);
            assert!(error.abs() <= 3.5 * field(i).unit, "number {i} is off by {error}");
            for _ in 0..12 {
                let error = totals.take(field(i)) + 6.0 * value(i, 0);
                assert!(error.abs() <= 3.5 * field(i).unit, "run {i} is off by {error}");
            }
        }
    }

    #[test]
    fn a_threshold_depends_only_on_its_index() {
        let mut dither = Dither::new(Digest([1; 32]));
        let in_order: Vec<u16> = (0..3000).map(|_| dither.next()).collect();
        let mut dither = Dither::new(Digest([1; 32]));
        for index in [0, 0, 511, 512, 5, 2000, 1999, 2510, 2511, 7, 519, 1031] {
            dither.seek(index as u64);
            assert_eq!([dither.next(), dither.next()], in_order[index..index + 2], "at {index}");
        }
    }

    #[test]
    fn rounding_has_no_bias() {
        let field = Field::real(8.0, 2.0, 3);
        let mut totals = totals_of(|_, upload| {
            (0..10_000).for_each(|_| upload.push(field, -0.1).unwrap());
        });
        let mean = (0..10_000).map(|_| totals.take(field)).sum::<f64>() / 10_000.0;
        assert!(field.unit > 0.5 && (mean + 0.3).abs() < 0.03, "the mean is {mean}");
    }

    #[test]
    fn a_number_that_does_not_fit_is_refused() {
        let field = Field::real(1.0, 0.01, 3);
        totals_of(|_, upload| {
            for value in [1.5, -1.5, f64::NAN, f64::NEG_INFINITY, 1e300] {
                assert_eq!(upload.push(field, value), Err(BatchError::SumOutOfRange));
            }
        });
    }
}
