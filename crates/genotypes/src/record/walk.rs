//! Decodes a record's layers from front to back, any number of people at a time.

use super::simd::{InstructionSet, prefetch_after, widely};
use super::tail;
use crate::MISSING;
use crate::input::Cursor;

/// So many people's layers are restored together, within the first-level cache.
const PIECE: usize = 4096;

/// Where decoding has got to in one layer.
#[derive(Clone, Copy, Default)]
pub(super) struct Layer<'a> {
    pub fill: u16,
    /// The layer's bits and all of the record after them, so that wide loads seldom fall short.
    pub bits: &'a [u8],
    pub position: usize,
}

#[derive(Clone, Copy)]
pub(super) enum Tail<'a> {
    Uniform(u16),
    /// The values that are still to come, in one of the forms of [`tail`].
    Listed(u8, &'a [u8]),
}

#[derive(Clone)]
pub(super) struct Walk<'a> {
    pub layers: [Layer<'a>; 4],
    pub depth: usize,
    pub tail: Tail<'a>,
    pub remaining: usize,
}

impl<'a> Walk<'a> {
    pub fn start(
        mut body: Cursor<'a>,
        written: u8,
        tail: u8,
        fills: [u16; 4],
        people: usize,
    ) -> Option<Self> {
        let (mut layers, mut depth, mut values) = ([Layer::default(); 4], 0, people);
        for index in (0..4).filter(|index| written >> index & 1 == 1) {
            let kept = body.u32().ok()? as usize;
            layers[depth] = Layer { fill: fills[index], bits: body.0, position: 0 };
            body.bits(values).ok()?;
            (depth, values) = (depth + 1, kept);
        }
        let tail = fills
            .get(usize::from(tail))
            .map_or(Tail::Listed(tail, body.0), |&fill| Tail::Uniform(fill));
        Some(Self { layers, depth, tail, remaining: people })
    }

    /// Restores the layers one after another, from the tail outwards.
    fn next_in_stages(&mut self, values: &mut [u16]) -> Option<()> {
        self.remaining = self.remaining.checked_sub(values.len())?;
        for piece in values.chunks_mut(PIECE) {
            self.restore_from(0, piece.len(), piece)?;
        }
        Some(())
    }

    /// Restores the first `count` values, and may overwrite the others.
    fn restore_from(&mut self, depth: usize, count: usize, values: &mut [u16]) -> Option<()> {
        if depth == self.depth {
            match &mut self.tail {
                Tail::Uniform(fill) => values[..count].fill(*fill),
                Tail::Listed(form, bytes) => read_codes(*form, bytes, &mut values[..count])?,
            }
            return Some(());
        }
        let mut words = [0; PIECE / 64];
        let kept = self.layers[depth].take(count, &mut words)?;
        self.restore_from(depth + 1, kept, values)?;
        // Whole vectors are quicker than a ragged end, and the mask is clear beyond `count`.
        let rounded = values.len().min(count.next_multiple_of(32));
        InstructionSet::best().restore(
            &mut values[..rounded],
            kept,
            self.layers[depth].fill,
            bytemuck::cast_slice(&words),
        )
    }
}

impl Layer<'_> {
    /// Moves the next `count` bits to the start of `words`, and gives how many of them are set.
    fn take(&mut self, count: usize, words: &mut [u64]) -> Option<usize> {
        let (first, shift) = (self.position / 8, self.position % 8);
        self.position += count;
        let source = self.bits.get(first..self.position.div_ceil(8))?;
        prefetch_after(source);
        let mut unshifted = [0u64; PIECE / 64 + 1];
        bytemuck::cast_slice_mut(&mut unshifted)[..source.len()].copy_from_slice(source);
        let words = &mut words[..count.div_ceil(64)];
        for (word, pair) in words.iter_mut().zip(unshifted.windows(2)) {
            *word = pair[0] >> shift | pair[1] << 1 << (63 - shift);
        }
        if let Some(last) = words.last_mut() {
            *last &= u64::MAX >> (count.next_multiple_of(64) - count);
        }
        Some(widely(|| words.iter().map(|word| word.count_ones() as usize).sum()))
    }
}

impl Walk<'_> {
    pub fn next_codes(&mut self, level: InstructionSet, codes: &mut [u16]) -> Option<()> {
        if codes.len() > self.remaining {
            return None;
        }
        let done = level.walk(self, codes);
        self.remaining -= done;
        if done == codes.len() { Some(()) } else { self.next_in_stages(&mut codes[done..]) }
    }
}

/// A dense variant's codes, decoded as they are asked for.
///
/// A kernel can hold one for each variant of a chunk and take a thousand people from each in turn,
/// so that no variant is ever whole in memory.
#[derive(Clone)]
pub struct QuantisedDecoder<'a> {
    pub(super) walk: Walk<'a>,
    pub(super) denominator: u16,
}

impl QuantisedDecoder<'_> {
    pub fn denominator(&self) -> u16 {
        self.denominator
    }

    /// Fills `codes` with the next people's, [`MISSING`] among them. Multiples of 64 are quickest.
    ///
    /// Gives `None` past the last person, or if the record contradicts itself.
    #[must_use]
    pub fn next_codes(&mut self, codes: &mut [u16]) -> Option<()> {
        self.walk.next_codes(InstructionSet::best(), codes)
    }
}

fn read_codes(form: u8, bytes: &mut &[u8], codes: &mut [u16]) -> Option<()> {
    match form {
        tail::BYTES => {
            read(bytes, codes, |[byte]| if byte == u8::MAX { MISSING } else { byte.into() })
        }
        tail::WORDS => read(bytes, codes, u16::from_le_bytes),
        _ => None,
    }
}

#[inline(always)]
pub(super) fn read_reals(form: u8, bytes: &mut &[u8], bits: &mut [u64]) -> Option<()> {
    let single = |bytes| f64::from(f32::from_le_bytes(bytes));
    match form {
        tail::SINGLES => read(bytes, bits, |bytes| single(bytes).to_bits()),
        tail::SWAPPED_SINGLES => read(bytes, bits, |bytes| (2.0 - single(bytes)).to_bits()),
        tail::DOUBLES => read(bytes, bits, u64::from_le_bytes),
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
