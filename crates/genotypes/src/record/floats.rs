//! Decodes dosages that are stored as floats.
//!
//! Their bitmaps have the same fill values as hard calls, so the decoder for codes runs first. The
//! float literals are then merged into its output.

use super::bitmap::count;
use super::portable::LITERAL_CODE;
use super::quantised::read_floats;
use super::simd::{InstructionSet, with_avx2};
use super::state::{DecoderState, Literals};

/// The number of samples that are decoded together, chosen to fit in the L1 cache.
const BLOCK_SAMPLES: usize = 1024;
/// Decodes a variant's float dosages incrementally, as
/// [`QuantisedDecoder`](super::QuantisedDecoder) does for codes.
#[derive(Clone)]
pub struct FloatDecoder<'a> {
    calls: DecoderState<'a>,
    form: u8,
    literals: &'a [u8],
}

impl<'a> FloatDecoder<'a> {
    /// Wraps the state of a decoder whose fill values are codes with a denominator of 1.
    pub(super) fn new(mut calls: DecoderState<'a>) -> Self {
        let Literals::Stored(form, literals) = calls.literals else {
            return Self { calls, form: super::literal_form::DOUBLES, literals: &[] };
        };
        calls.literals = Literals::Uniform(LITERAL_CODE);
        Self { calls, form, literals }
    }

    /// Fills `values` with the next samples' dosages, NaN where they are missing.
    ///
    /// Returns `None` if too few samples remain or the record is malformed.
    #[must_use]
    pub fn next_floats(&mut self, values: &mut [f64]) -> Option<()> {
        let mut calls = [0; BLOCK_SAMPLES];
        for values in values.chunks_mut(BLOCK_SAMPLES) {
            let calls = &mut calls[..values.len()];
            self.calls.next_codes(InstructionSet::best(), calls)?;
            let literal_count = count(calls, |call| call == LITERAL_CODE);
            let bits = bytemuck::cast_slice_mut(&mut values[..literal_count]);
            with_avx2(|| read_floats(self.form, &mut self.literals, bits))?;
            InstructionSet::best().merge(values, literal_count, calls);
        }
        Some(())
    }
}
