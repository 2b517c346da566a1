//! Stores the columns that planes are multiplied by, and rounds them.
//!
//! A rounded column has one step for each block of samples. Its rounding is stochastic: a dither makes
//! the errors independent and unbiased, so by Hoeffding's lemma each has tails like those of a normal
//! variable with a standard deviation of half a step.

use cofit_core::Digest;

use crate::simd::register::Aligned;

/// The number of samples that share a column's step. A block's sum of products fits in an `i32`.
pub(super) const BLOCK: usize = 256;
/// The most steps in a byte, which leaves room for the dither.
const MAX_BYTE_STEPS: f64 = 126.0;
/// The most steps in a word, which leaves room for the dither.
const MAX_WORD_STEPS: f64 = 32766.0;
/// Adding this to a small float64 rounds it to an integer, which is left in the lowest bits.
const ROUNDER: f64 = 1.5 * (1u64 << 52) as f64;

/// The type of a plane's or a column's values, in the order of their size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Precision {
    /// A column's bytes are signed, and a plane's are not.
    Byte,
    /// Signed 16-bit integers.
    Word,
    /// A column holds float64, and a plane float32. They are multiplied in float64.
    Double,
}

impl Precision {
    /// Returns the size of one of a column's values.
    pub(super) const fn bytes(self) -> usize {
        match self {
            Self::Byte => 1,
            Self::Word => 2,
            Self::Double => 8,
        }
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
        words.map(|word| (f32::from(i16::from_le_bytes(word)) + 0.5) / 65536.0)
    }
}

/// Some columns of one precision, with a value for every sample in the store.
pub(super) struct Columns {
    pub precision: Precision,
    pub count: usize,
    /// The values, by block, column and sample.
    pub values: Aligned,
    /// What a value of 1 stands for, by block and column.
    pub steps: Vec<f64>,
}

impl Columns {
    pub(super) fn zeros(precision: Precision, count: usize, samples: usize) -> Self {
        let pieces = samples.div_ceil(BLOCK) * count;
        let values = Aligned::zeros::<u8>(pieces * BLOCK * precision.bytes());
        Self { precision, count, values, steps: vec![1.0; pieces] }
    }

    /// Returns one column, which is exactly `value` for the `chosen` samples and 0 for the others.
    pub(super) fn indicator(chosen: &[bool], value: f64) -> Self {
        let mut column = Self::zeros(Precision::Byte, 1, chosen.len());
        let bytes = column.values.view_mut::<u8>().iter_mut();
        bytes.zip(chosen).for_each(|(byte, &is_chosen)| *byte = is_chosen.into());
        column.steps.fill(value);
        column
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.values.view::<u8>().len() + size_of_val(&self.steps[..])
    }

    /// Sets one block of one column, and returns its step, or zero if nothing was rounded. `values`
    /// are replaced by what is stored.
    ///
    /// The column will multiply a plane whose integers are at most `plane_top` in size.
    #[inline(always)]
    pub(super) fn set(
        &mut self,
        (block, column): (usize, usize),
        values: &mut [f64; BLOCK],
        plane_top: f64,
        dither: &mut Dither,
    ) -> f64 {
        let piece = block * self.count + column;
        if self.precision == Precision::Double {
            self.values.view_mut()[piece * BLOCK..][..BLOCK].copy_from_slice(values);
            return 0.0;
        }
        let (largest, total) = sizes(values);
        let step = match self.precision {
            Precision::Byte => largest / MAX_BYTE_STEPS,
            // The second limit keeps a block's sum of products within an `i32`.
            _ => (largest / MAX_WORD_STEPS)
                .max(total / (f64::from(i32::MAX) / plane_top - (BLOCK + 1) as f64)),
        }
        .max(f64::MIN_POSITIVE);
        let (scale, mut integers) = (1.0 / step, [0i16; BLOCK]);
        for ((value, integer), dither) in
            values.iter_mut().zip(&mut integers).zip(dither.next_block())
        {
            let rounded = (*value * scale + f64::from(dither)) + ROUNDER;
            (*integer, *value) = (rounded.to_bits() as i16, (rounded - ROUNDER) * step);
        }
        if self.precision == Precision::Byte {
            let bytes = integers.map(|integer| integer as i8);
            self.values.view_mut()[piece * BLOCK..][..BLOCK].copy_from_slice(&bytes);
        } else {
            self.values.view_mut()[piece * BLOCK..][..BLOCK].copy_from_slice(&integers);
        }
        self.steps[piece] = step;
        step
    }
}

/// Returns the greatest absolute value and the sum of them all, in a loop that can be vectorised.
#[inline(always)]
fn sizes(values: &[f64; BLOCK]) -> (f64, f64) {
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
