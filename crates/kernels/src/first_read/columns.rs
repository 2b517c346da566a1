//! Stores the columns that planes are multiplied by, and rounds them.
//!
//! A rounded column has one step for each block of samples. Its rounding is stochastic: a dither makes
//! the errors independent and unbiased, so by Hoeffding's lemma each has tails like those of a normal
//! variable with a standard deviation of half a step.

use std::ops::Range;

use bytemuck::{NoUninit, cast_slice, cast_slice_mut};
use cofit_core::Digest;

use crate::simd::register::Aligned;

/// The number of samples that share a column's step. A block's sum of products fits in an `i32`.
pub(super) const BLOCK: usize = 256;
/// The number of samples in a *run*. Their residuals are computed together, which hides the latency of a sum.
pub(super) const RUN: usize = 8;
/// The number of runs in a block.
pub(super) const RUNS: usize = BLOCK / RUN;
/// The most steps in a byte, which leaves room for the dither.
const MAX_BYTE_STEPS: f64 = 126.0;
/// The most steps in a word, which leaves room for the dither and for subtracting a plane's word.
const MAX_WORD_STEPS: f64 = 16382.0;
/// Adding this to a small float64 rounds it to an integer, which is left in the lowest bits.
const ROUNDER: f64 = 1.5 * (1u64 << 52) as f64;

/// The type of a plane's or a column's values, in the order of their size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Precision {
    /// A column's bytes are signed, and a plane's are not.
    Byte,
    /// Signed 16-bit integers.
    Word,
    /// Float32, in which only a few products are added at a time.
    Single,
    /// A plane of float32 that is multiplied in float64. No column is stored like this.
    Double,
}

impl Precision {
    /// Returns the size of one block of a column.
    pub(super) const fn block_bytes(self) -> usize {
        match self {
            Self::Byte => BLOCK,
            Self::Word => 2 * BLOCK,
            Self::Single => 4 * BLOCK,
            Self::Double => 8 * BLOCK,
        }
    }

    pub(super) const fn is_byte(self) -> bool {
        matches!(self, Self::Byte)
    }
}

/// A stream of secret random numbers, which depends only on its key.
pub(super) struct Dither(blake3::OutputReader);

impl Dither {
    pub(super) fn new(key: &Digest, purpose: &str) -> Self {
        Self(blake3::Hasher::new_keyed(&key.0).update(purpose.as_bytes()).finalize_xof())
    }

    /// Returns the next numbers, which are uniform between -½ and ½.
    #[inline(always)]
    pub(super) fn next_block(&mut self) -> [f32; BLOCK] {
        let mut words = [[0; 2]; BLOCK];
        self.0.fill(words.as_flattened_mut());
        let mut numbers = [0.0; BLOCK];
        for (number, &word) in numbers.iter_mut().zip(&words) {
            *number = (f32::from(i16::from_le_bytes(word)) + 0.5) / 65536.0;
        }
        numbers
    }
}

/// Some columns, with a value for every sample in the store.
///
/// A block's steps and values lie together, so that a read goes through the memory once, in order.
pub(super) struct Columns {
    /// Each column's precision, and where its values start in a block.
    pub layout: Vec<(Precision, usize)>,
    /// The size of a block, which starts with each column's step in float64.
    pub stride: usize,
    pub blocks: Aligned,
}

impl Columns {
    pub(super) fn zeros(
        precisions: impl ExactSizeIterator<Item = Precision>,
        samples: usize,
    ) -> Self {
        let mut stride = (precisions.len() * size_of::<f64>()).next_multiple_of(64);
        let layout = Vec::from_iter(precisions.map(|precision| {
            stride += precision.block_bytes();
            (precision, stride - precision.block_bytes())
        }));
        Self { layout, stride, blocks: Aligned::zeros::<u8>(stride * samples.div_ceil(BLOCK)) }
    }

    /// Returns one column, which is 1 for the `chosen` samples and 0 for the others.
    pub(super) fn indicator(chosen: &[bool]) -> Self {
        let mut column = Self::zeros([Precision::Byte].into_iter(), chosen.len());
        for (block, chosen) in chosen.chunks(BLOCK).enumerate() {
            column.store((block, 0), chosen, 1.0);
        }
        column
    }

    pub(super) fn count(&self) -> usize {
        self.layout.len()
    }

    /// Returns the columns with all their numbers.
    pub(super) fn all(&self) -> (&Self, Range<usize>) {
        (self, 0..self.count())
    }

    /// Returns one block of a column of words, and its step.
    pub(super) fn words(&self, (block, column): (usize, usize)) -> (&[i16], f64) {
        let block = &self.blocks[block * self.stride..][..self.stride];
        (&cast_slice(&block[self.layout[column].1..])[..BLOCK], cast_slice(block)[column])
    }

    /// Writes one block of a column of bytes or words, and returns its step.
    pub(super) fn copy_integers(&self, (block, column): (usize, usize), to: &mut [i16]) -> f64 {
        let (block, (precision, start)) =
            (&self.blocks[block * self.stride..], self.layout[column]);
        let bytes = &block[start..][..precision.block_bytes()];
        match precision {
            Precision::Byte => {
                to.iter_mut().zip(bytes).for_each(|(to, &it)| *to = (it as i8).into())
            }
            _ => to.copy_from_slice(cast_slice(bytes)),
        }
        cast_slice(block)[column]
    }

    /// Writes some samples' values in a column of words.
    #[inline(always)]
    pub(super) fn gather(&self, column: usize, samples: &[u32], to: &mut [f64]) {
        let words: &[i16] =
            cast_slice(self.blocks.get(self.layout[column].1..).unwrap_or_default());
        let steps: &[f64] = cast_slice(&self.blocks).get(column..).unwrap_or_default();
        let stride = self.stride / size_of::<f64>();
        for (value, &sample) in to.iter_mut().zip(samples) {
            let block = sample as usize / BLOCK * stride;
            *value = f64::from(words[4 * block + sample as usize % BLOCK]) * steps[block];
        }
    }

    /// Is like [`set`](Self::set), for one *digit* of an `exact` column. It rounds what the digits that are
    /// `done` have left over, and is added to those.
    #[inline(always)]
    pub(super) fn set_digit(
        &mut self,
        place: (usize, usize),
        (exact, done): (&[f64; BLOCK], &mut [f64; BLOCK]),
        plane_top: f64,
        dither: &mut Dither,
    ) -> f64 {
        let mut rest = *exact;
        rest.iter_mut().zip(&*done).for_each(|(rest, done)| *rest -= done);
        let step = self.set(place, &mut rest, plane_top, dither);
        done.iter_mut().zip(&rest).for_each(|(done, more)| *done += more);
        step
    }

    /// Sets one block of one column, and returns its step, or zero if nothing was rounded. `values` are
    /// replaced by what is stored.
    ///
    /// The column will multiply a plane whose integers are at most `plane_top` in size.
    #[inline(always)]
    pub(super) fn set(
        &mut self,
        place: (usize, usize),
        values: &mut [f64; BLOCK],
        plane_top: f64,
        dither: &mut Dither,
    ) -> f64 {
        let step = match self.layout[place.1].0 {
            Precision::Byte => sizes(values).0 / MAX_BYTE_STEPS,
            Precision::Word => word_step(values, plane_top),
            // Each block has its own step, so that equal weights and dosages do not all round the same way.
            Precision::Single | Precision::Double => {
                let (step, mut singles) = (1.5 + f64::from(dither.next_block()[0]), [0.0; BLOCK]);
                let scale = step.recip();
                singles
                    .iter_mut()
                    .zip(values)
                    .for_each(|(to, value)| *to = (*value * scale) as f32);
                self.store(place, &singles, step);
                return 0.0;
            }
        };
        self.round(place, values, step, dither)
    }

    /// Is like [`set`](Self::set) for the blocks of one span of a column of words, which all get the same step. A
    /// [list](super::sample_list) can then sum them together.
    #[inline(always)]
    pub(super) fn set_span(
        &mut self,
        (first_block, column): (usize, usize),
        blocks: &mut [[f64; BLOCK]],
        plane_top: f64,
        dither: &mut Dither,
    ) -> f64 {
        let mut step = f64::MIN_POSITIVE;
        for values in &*blocks {
            step = step.max(word_step(values, plane_top));
        }
        for (block, values) in (first_block..).zip(blocks) {
            self.round((block, column), values, step, dither);
        }
        step
    }

    /// Rounds one block of one column with about this `step`, and returns that.
    #[inline(always)]
    fn round(
        &mut self,
        place: (usize, usize),
        values: &mut [f64; BLOCK],
        step: f64,
        dither: &mut Dither,
    ) -> f64 {
        let (precision, step) = (self.layout[place.1].0, step.max(f64::MIN_POSITIVE));
        let (scale, dither, mut integers) = (1.0 / step, dither.next_block(), [0i16; BLOCK]);
        for sample in 0..BLOCK {
            let rounded = (values[sample] * scale + f64::from(dither[sample])) + ROUNDER;
            (integers[sample], values[sample]) =
                (rounded.to_bits() as i16, (rounded - ROUNDER) * step);
        }
        if precision == Precision::Byte {
            let mut bytes = [0; BLOCK];
            bytes.iter_mut().zip(&integers).for_each(|(byte, &integer)| *byte = integer as i8);
            self.store(place, &bytes, step);
        } else {
            self.store(place, &integers, step);
        }
        step
    }

    /// Sets one block of one column to `values` times `step`, without rounding.
    #[inline(always)]
    pub(super) fn store<T: NoUninit>(
        &mut self,
        (block, column): (usize, usize),
        values: &[T],
        step: f64,
    ) {
        let block = &mut self.blocks[block * self.stride..][..self.stride];
        block[self.layout[column].1..][..size_of_val(values)].copy_from_slice(cast_slice(values));
        cast_slice_mut(block)[column] = step;
    }
}

/// Returns the least step with which `values` fit in words, and their sum of products with a plane in an `i32`.
#[inline(always)]
fn word_step(values: &[f64; BLOCK], plane_top: f64) -> f64 {
    let (largest, total) = sizes(values);
    (largest / MAX_WORD_STEPS).max(total / (f64::from(i32::MAX) / plane_top - (BLOCK + 1) as f64))
}

/// Returns the greatest absolute value and the sum of them all, in a loop that can be vectorised.
#[inline(always)]
pub(super) fn sizes(values: &[f64; BLOCK]) -> (f64, f64) {
    let (mut largest, mut totals) = ([0.0; 8], [0.0; 8]);
    for eight in values.as_chunks::<8>().0 {
        for lane in 0..8 {
            let size = eight[lane].abs();
            largest[lane] = if size > largest[lane] { size } else { largest[lane] };
            totals[lane] += size;
        }
    }
    (largest.into_iter().fold(0.0, f64::max), totals.iter().sum())
}

/// Returns the inner product of two blocks. It has enough running sums for the widest registers, and the
/// same number with any other.
#[inline(always)]
pub(super) fn block_dot(a: &[f64; BLOCK], b: &[f64; BLOCK]) -> f64 {
    const SUMS: usize = 32;
    let mut sums = [0.0; SUMS];
    for (a, b) in a.as_chunks::<SUMS>().0.iter().zip(b.as_chunks::<SUMS>().0) {
        for i in 0..SUMS {
            sums[i] += a[i] * b[i];
        }
    }
    let mut eight = [0.0; 8];
    for i in 0..8 {
        eight[i] = (sums[i] + sums[i + 8]) + (sums[i + 16] + sums[i + 24]);
    }
    eight.iter().sum()
}
