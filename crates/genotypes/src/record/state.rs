//! The state of an incremental decoder, which the scalar and the vectorised code both advance.

use crate::input::ByteCursor;

/// A read position in one bitmap.
#[derive(Clone, Copy, Default)]
pub(super) struct BitmapCursor<'a> {
    /// The code that a clear bit stands for.
    pub fill: u16,
    /// The bitmap and all bytes after it, so that wide loads can run past its end.
    pub bits: &'a [u8],
    /// The index of the next bit.
    pub position: usize,
}

/// The values that no bitmap removed.
#[derive(Clone, Copy)]
pub(super) enum Literals<'a> {
    /// All literals have this code, and none is stored.
    Uniform(u16),
    /// The literals' [form](super::literal_form), and the bytes of those not yet decoded.
    Stored(u8, &'a [u8]),
}

/// The read positions in all parts of one record.
#[derive(Clone)]
pub(super) struct DecoderState<'a> {
    pub bitmaps: [BitmapCursor<'a>; 4],
    /// The number of bitmaps that the record has.
    pub depth: usize,
    pub literals: Literals<'a>,
    /// The number of values not yet decoded.
    pub remaining: usize,
}

impl<'a> DecoderState<'a> {
    /// Locates the bitmaps and literals in a record's body. `written` and `literals` are the
    /// header's `bitmaps` and `literals` bytes.
    pub(super) fn start(
        mut body: ByteCursor<'a>,
        written: u8,
        literals: u8,
        fills: [u16; 4],
        sample_count: usize,
    ) -> Option<Self> {
        let (mut bitmaps, mut depth, mut values) = ([BitmapCursor::default(); 4], 0, sample_count);
        for index in (0..4).filter(|index| written >> index & 1 == 1) {
            let kept = body.u32().ok()? as usize;
            bitmaps[depth] = BitmapCursor { fill: fills[index], bits: body.0, position: 0 };
            body.bits(values).ok()?;
            (depth, values) = (depth + 1, kept);
        }
        let literals = fills
            .get(usize::from(literals))
            .map_or(Literals::Stored(literals, body.0), |&fill| Literals::Uniform(fill));
        Some(Self { bitmaps, depth, literals, remaining: sample_count })
    }
}
