//! Decodes a record's quantised dosages from front to back, any number of samples at a time.

use super::literal_form;
use super::simd::{InstructionSet, prefetch, prefetch_after, with_avx2};
use super::state::{BitmapCursor, DecoderState, Literals};
use crate::MISSING;

/// The number of samples that are unpacked together, chosen to fit in the L1 cache.
const BLOCK_SAMPLES: usize = 4096;
/// The number of samples in one step of the fused decoder.
const FUSED_SAMPLES: usize = 64;

impl DecoderState<'_> {
    /// Decodes the next codes: as many as possible with the fused decoder, and the rest in stages.
    pub(super) fn next_codes(&mut self, level: InstructionSet, codes: &mut [u16]) -> Option<()> {
        if codes.len() > self.remaining {
            return None;
        }
        let done = level.decode_fused(self, codes);
        self.remaining -= done;
        let (rest, mut step) = (&mut codes[done..], [0; FUSED_SAMPLES]);
        if rest.is_empty() {
            return Some(());
        }
        // A record's last samples take a whole step, whose other codes come from whatever follows.
        let is_last = rest.len() == self.remaining && rest.len() < step.len();
        if is_last && level.decode_fused(self, &mut step) == step.len() {
            rest.copy_from_slice(&step[..rest.len()]);
            self.remaining = 0;
            return Some(());
        }
        self.next_in_stages(rest)
    }

    /// Decodes the next codes by unpacking one bitmap after another, starting with the last.
    fn next_in_stages(&mut self, values: &mut [u16]) -> Option<()> {
        self.remaining = self.remaining.checked_sub(values.len())?;
        for block in values.chunks_mut(BLOCK_SAMPLES) {
            self.unpack_from(0, block.len(), block)?;
        }
        Some(())
    }

    /// Decodes the next `count` values that bitmap `depth` covers, and may overwrite the rest of
    /// `values`.
    fn unpack_from(&mut self, depth: usize, count: usize, values: &mut [u16]) -> Option<()> {
        if depth == self.depth {
            match &mut self.literals {
                Literals::Uniform(fill) => values[..count].fill(*fill),
                Literals::Stored(form, bytes) => read_codes(*form, bytes, &mut values[..count])?,
            }
            return Some(());
        }
        let mut words = [0; BLOCK_SAMPLES / 64];
        let kept = self.bitmaps[depth].take(count, &mut words)?;
        self.unpack_from(depth + 1, kept, values)?;
        // Whole vectors are faster than a partial one, and the mask is clear beyond `count`.
        let rounded = values.len().min(count.next_multiple_of(32));
        InstructionSet::best().unpack(
            &mut values[..rounded],
            kept,
            self.bitmaps[depth].fill,
            bytemuck::cast_slice(&words),
        )
    }
}

impl BitmapCursor<'_> {
    /// Copies the next `count` bits to the start of `words`, and returns how many of them are set.
    fn take(&mut self, count: usize, words: &mut [u64]) -> Option<usize> {
        let (first, shift) = (self.position / 8, self.position % 8);
        self.position += count;
        let source = self.bits.get(first..self.position.div_ceil(8))?;
        prefetch_after(source);
        let mut unshifted = [0u64; BLOCK_SAMPLES / 64 + 1];
        bytemuck::cast_slice_mut(&mut unshifted)[..source.len()].copy_from_slice(source);
        let words = &mut words[..count.div_ceil(64)];
        for (word, pair) in words.iter_mut().zip(unshifted.windows(2)) {
            *word = pair[0] >> shift | pair[1] << 1 << (63 - shift);
        }
        if let Some(last) = words.last_mut() {
            *last &= u64::MAX >> (count.next_multiple_of(64) - count);
        }
        Some(with_avx2(|| words.iter().map(|word| word.count_ones() as usize).sum()))
    }
}

/// Decodes a dense variant's codes incrementally.
///
/// A kernel can hold one decoder for each variant of a chunk, and take a block of samples from each
/// in turn. The decoded codes then stay in the CPU's cache, as no variant is ever decoded whole.
#[derive(Clone)]
pub struct QuantisedDecoder<'a> {
    pub(super) state: DecoderState<'a>,
    pub(super) denominator: u16,
    /// How many bytes of literals the last call read.
    pub(super) last_literal_bytes: usize,
}

impl QuantisedDecoder<'_> {
    /// Returns the code of a dosage of 1.
    pub fn denominator(&self) -> u16 {
        self.denominator
    }

    /// Fills `codes` with the next samples' codes, which may be [`MISSING`].
    ///
    /// A multiple of 64 samples is fastest. Returns `None` if too few samples remain or the record
    /// is malformed.
    #[must_use]
    pub fn next_codes(&mut self, codes: &mut [u16]) -> Option<()> {
        let before = self.literals().len();
        self.state.next_codes(InstructionSet::best(), codes)?;
        self.last_literal_bytes = before - self.literals().len();
        Some(())
    }

    /// Prefetches about what decoding `samples` more will read, if the last call decoded as many.
    pub fn prefetch(&self, samples: usize) {
        for bitmap in &self.state.bitmaps[..self.state.depth] {
            prefetch(bitmap.bits.as_ptr().wrapping_add(bitmap.position / 8), samples / 8);
        }
        if self.last_literal_bytes > 0 {
            prefetch(self.literals().as_ptr(), self.last_literal_bytes + 64);
        }
    }

    fn literals(&self) -> &[u8] {
        if let Literals::Stored(_, bytes) = self.state.literals { bytes } else { &[] }
    }
}

fn read_codes(form: u8, bytes: &mut &[u8], codes: &mut [u16]) -> Option<()> {
    match form {
        literal_form::BYTES => {
            read(bytes, codes, |[byte]| if byte == u8::MAX { MISSING } else { byte.into() })
        }
        literal_form::WORDS => read(bytes, codes, u16::from_le_bytes),
        _ => None,
    }
}

/// Reads the next float literals, as the bits of `f64` values.
#[inline(always)]
pub(super) fn read_floats(form: u8, bytes: &mut &[u8], bits: &mut [u64]) -> Option<()> {
    let single = |bytes| f64::from(f32::from_le_bytes(bytes));
    match form {
        literal_form::SINGLES => read(bytes, bits, |bytes| single(bytes).to_bits()),
        literal_form::SWAPPED_SINGLES => read(bytes, bits, |bytes| (2.0 - single(bytes)).to_bits()),
        literal_form::DOUBLES => read(bytes, bits, u64::from_le_bytes),
        _ => None,
    }
}

#[inline(always)]
fn read<T, const WIDTH: usize>(
    bytes: &mut &[u8],
    values: &mut [T],
    convert: impl Fn([u8; WIDTH]) -> T,
) -> Option<()> {
    let source = bytes.split_off(..WIDTH * values.len())?;
    prefetch_after(source);
    for (value, &bytes) in values.iter_mut().zip(source.as_chunks().0) {
        *value = convert(bytes);
    }
    Some(())
}
