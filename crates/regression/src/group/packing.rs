//! Packs numbers of any width into the 64-bit words that secure aggregation adds.
//!
//! A word is the sum of its fields, each shifted to its place. Adding words therefore adds the
//! fields, as long as each total fits its width. Widths and units must come from pooled totals, so
//! that all sites choose the same.

use cofit_core::{Digest, SecureSum, VariantIndex};

use crate::BatchError;

/// The bits of a word that hold fields. The last is left for the sign.
const WORD_BITS: u32 = 63;
/// Fields that are wider than this are placed one by one. Derived: two would not fit a word.
const MAX_RUN_BITS: u32 = WORD_BITS / 2;
/// The number of dither bytes that are generated at a time.
const DITHER_BLOCK_BYTES: usize = 1024;

/// The width and the unit of one number.
#[derive(Clone, Copy)]
pub(crate) struct Field {
    unit: f64,
    bits: u32,
    is_signed: bool,
}

impl Field {
    /// Returns a field for whole numbers that are not negative, and whose total is at most `limit`.
    pub(crate) fn count(limit: u64) -> Self {
        Self { unit: 1.0, bits: limit.max(1).ilog2() + 1, is_signed: false }
    }

    /// Returns a field of that width for numbers that are not negative, and whose total is at most
    /// `limit`. Its unit is a power of two, so that binary fractions are added exactly.
    pub(crate) fn binary_fraction(limit: f64, bits: u32) -> Self {
        let exponent = libm::ilogb(limit * 1.001) + 1 - bits as i32;
        Self { unit: libm::ldexp(1.0, exponent), bits, is_signed: false }
    }

    /// Returns the narrowest field whose unit is at most `max_unit`, for numbers whose absolute
    /// values add up to at most `range`. If no word is wide enough, the unit is larger.
    pub(crate) fn real(range: f64, max_unit: f64, site_count: usize) -> Self {
        // Each site may round away from zero, by up to one unit.
        let spare = site_count as u64 + 1;
        let steps = ((range / max_unit) as u64).clamp(spare, 1 << 50);
        let bits = (steps + spare).ilog2() + 2;
        Self { unit: range / ((1u64 << (bits - 1)) - spare) as f64, bits, is_signed: true }
    }

    /// Removes this field from the bottom of a word, and returns its value.
    fn take_from(self, word: &mut i64) -> f64 {
        let unused = 64 - self.bits;
        let steps = match self.is_signed {
            true => *word << unused >> unused,
            false => ((*word as u64) << unused >> unused) as i64,
        };
        // A negative field has borrowed from those above it, and this gives that back.
        *word = word.wrapping_sub(steps) >> self.bits;
        steps as f64 * self.unit
    }

    /// Returns the value of the last bit.
    pub(crate) fn unit(self) -> f64 {
        self.unit
    }

    /// Returns the variance of one site's rounding, in the sense of Hoeffding's lemma.
    pub(crate) fn variance(self) -> f64 {
        0.25 * self.unit * self.unit
    }
}

/// A field for an upper bound that has no proved range, so each site rounds it up and caps it.
///
/// A total below the cap shows that no site reached the cap, and so bounds the sum of the values.
#[derive(Clone, Copy)]
pub(crate) struct CappedField {
    levels: u64,
    field: Field,
}

impl CappedField {
    /// Returns a field in which all sites' rounding adds at most 1 / `resolution` of the cap.
    pub(crate) fn new(resolution: u64, site_count: usize) -> Self {
        let levels = resolution * site_count as u64;
        Self { levels, field: Field::count(levels * site_count as u64) }
    }
}

/// A site's secret stream of random thresholds, with which it rounds without bias.
pub(crate) struct Dither {
    stream: blake3::OutputReader,
    /// The bytes just before the stream's position, unless that is 0.
    block: [u8; DITHER_BLOCK_BYTES],
    used: usize,
}

impl Dither {
    pub(crate) fn new(seed: Digest) -> Self {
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

    /// Places as many of `count` equal fields as go into the next one's word, and returns their
    /// number too.
    fn next_run(&mut self, bits: u32, count: usize) -> (usize, u32, usize) {
        let (word, shift) = self.next(bits);
        let free = &mut self.open[usize::from(self.open[1].0 == word)].1;
        let more = (count - 1).min((*free / bits) as usize);
        *free -= more as u32 * bits;
        (word, shift, 1 + more)
    }
}

/// This site's numbers for one round.
pub(crate) struct Upload<'a> {
    /// One dither for each scan in the upload, and the index of the one in use.
    dithers: &'a mut [Dither],
    scan: usize,
    words: Vec<i64>,
    placement: Placement,
}

impl<'a> Upload<'a> {
    pub(crate) fn new(dither: &'a mut Dither) -> Self {
        Self::for_scans(std::slice::from_mut(dither))
    }

    /// Starts an upload in which each scan has its own dither.
    pub(crate) fn for_scans(dithers: &'a mut [Dither]) -> Self {
        Self { dithers, scan: 0, words: Vec::new(), placement: Placement::default() }
    }

    /// Continues with the part of that scan's dither that belongs to `variant`. Each of the scan's
    /// variants has `count` thresholds.
    ///
    /// A number's rounding must not depend on what else is in the upload, which a coordinator
    /// chooses. If the same numbers were rounded afresh many times, the distribution of their total
    /// would show each site's fractional part.
    pub(crate) fn seek_dither(&mut self, scan: usize, variant: VariantIndex, count: usize) {
        self.scan = scan;
        self.dithers[scan].seek(u64::from(variant) * count as u64);
    }

    /// Appends a number, rounded without bias.
    ///
    /// # Errors
    ///
    /// Fails if the number is not finite or does not fit. The upload must then be dropped.
    pub(crate) fn push(&mut self, field: Field, value: f64) -> Result<(), BatchError> {
        let steps = self.dithers[self.scan].round(value / field.unit);
        let fits = steps.unsigned_abs() >> (field.bits - u32::from(field.is_signed)) == 0;
        if !(fits && value.is_finite() && (field.is_signed || steps >= 0)) {
            return Err(BatchError::SumOutOfRange);
        }
        self.place(field, steps);
        Ok(())
    }

    /// Appends numbers that have the same signed field. [`Totals::take_all`] reads their totals.
    ///
    /// # Errors
    ///
    /// Fails as [`Self::push`] does.
    pub(crate) fn push_all(&mut self, field: Field, mut values: &[f64]) -> Result<(), BatchError> {
        if field.bits > MAX_RUN_BITS {
            return values.iter().try_for_each(|&value| self.push(field, value));
        }
        // In fixed point with 16 more bits, adding the dither and shifting rounds without bias.
        let (scale, limit) =
            (65536.0 / field.unit, (((1i64 << (field.bits - 1)) - 1) << 16) as f64);
        while !values.is_empty() {
            let (word, shift, count) = self.placement.next_run(field.bits, values.len());
            let (dither, mut run, mut fits) = (&mut self.dithers[self.scan], 0i64, true);
            // The thresholds are taken in order, so that they do not depend on where a word ends.
            for (place, value) in (0..).zip(values[..count].iter().map(|value| value * scale)) {
                fits &= value.abs() <= limit;
                let steps = (value as i64).wrapping_add(dither.next().into()) >> 16;
                run = run.wrapping_add(steps << (place * field.bits));
            }
            if !fits {
                return Err(BatchError::SumOutOfRange);
            }
            self.add_to_word(word, run << shift);
            values = &values[count..];
        }
        Ok(())
    }

    /// Appends a bound, given as a share of its cap. NaN counts as the cap.
    pub(crate) fn push_capped(&mut self, capped: CappedField, share: f64) {
        let below = if share < 1.0 { (share * capped.levels as f64) as u64 } else { u64::MAX };
        self.place(capped.field, below.saturating_add(1).min(capped.levels) as i64);
    }

    fn place(&mut self, field: Field, steps: i64) {
        let (word, shift) = self.placement.next(field.bits);
        self.add_to_word(word, steps << shift);
    }

    fn add_to_word(&mut self, word: usize, shifted: i64) {
        match self.words.get_mut(word) {
            Some(word) => *word += shifted,
            None => self.words.push(shifted),
        }
    }

    /// Adds the numbers across the sites. It takes no round if there are none.
    pub(crate) async fn add(self, sum: &mut impl SecureSum) -> Result<Totals, BatchError> {
        let length = self.words.len();
        let words = if length == 0 { self.words } else { sum.sum_i64(self.words).await };
        let totals = Totals { words, placement: Placement::default() };
        if totals.words.len() == length { Ok(totals) } else { Err(BatchError::MalformedTotal) }
    }
}

/// The totals of one round. They must be taken with the same fields, in the same order, as the
/// numbers were pushed.
pub(crate) struct Totals {
    words: Vec<i64>,
    placement: Placement,
}

impl Totals {
    /// Returns the next total.
    pub(crate) fn take(&mut self, field: Field) -> f64 {
        field.take_from(&mut self.words[self.placement.next(field.bits).0])
    }

    /// Fills `totals` with those of one call of [`Upload::push_all`].
    pub(crate) fn take_all(&mut self, field: Field, mut totals: &mut [f64]) {
        while !totals.is_empty() {
            let (word, _, count) = self.placement.next_run(field.bits, totals.len());
            let (run, rest) = totals.split_at_mut(count);
            let word = &mut self.words[word];
            run.fill_with(|| field.take_from(word));
            totals = rest;
        }
    }

    /// Returns the next total as a share of its cap, or infinity if a site may have reached the cap.
    pub(crate) fn take_capped(&mut self, capped: CappedField) -> f64 {
        let share = self.take(capped.field) / capped.levels as f64;
        if share < 1.0 { share } else { f64::INFINITY }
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
                upload.push(Field::count(15), 5.0).unwrap();
                upload.push_all(field(i), &[value(i, site), -value(i, site)].repeat(6)).unwrap();
            }
        });
        for i in 0..500 {
            let error = totals.take(field(i)) - 6.0 * value(i, 0);
            assert!(error.abs() <= 3.5 * field(i).unit, "number {i} is off by {error}");
            assert_eq!(totals.take(Field::count(15)), 15.0);
            let mut run = [0.0; 12];
            totals.take_all(field(i), &mut run);
            for (total, sign) in run.into_iter().zip([6.0, -6.0].repeat(6)) {
                assert!((total - sign * value(i, 0)).abs() <= 3.5 * field(i).unit, "in run {i}");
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
            upload.push_all(field, &[-0.1; 10_000]).unwrap();
            (0..10_000).for_each(|_| upload.push(field, -0.1).unwrap());
        });
        let mut run = [0.0; 10_000];
        totals.take_all(field, &mut run);
        for all in [run, run.map(|_| totals.take(field))] {
            let mean = all.iter().sum::<f64>() / 10_000.0;
            assert!(field.unit > 0.5 && (mean + 0.3).abs() < 0.03, "the mean is {mean}");
        }
    }

    #[test]
    fn a_number_that_does_not_fit_is_refused_or_capped() {
        let (field, capped) = (Field::real(1.0, 0.01, 3), CappedField::new(16, 3));
        let mut totals = totals_of(|site, upload| {
            for value in [1.5, -1.5, f64::NAN, f64::NEG_INFINITY, 1e300] {
                assert_eq!(upload.push(field, value), Err(BatchError::SumOutOfRange));
                let in_run = Upload::for_scans(upload.dithers).push_all(field, &[0.0, value]);
                assert_eq!(in_run, Err(BatchError::SumOutOfRange));
            }
            for share in [0.1, f64::NAN, 7.0] {
                upload.push_capped(capped, if site == 1 { share } else { 0.0 });
            }
        });
        assert!((0.1..0.1 + 1.0 / 16.0).contains(&totals.take_capped(capped)));
        assert_eq!([(); 2].map(|_| totals.take_capped(capped)), [f64::INFINITY; 2]);
    }
}
