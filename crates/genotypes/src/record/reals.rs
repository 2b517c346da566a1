//! Decodes dosages that are on no grid. Their layers are those of hard calls, so the vector code
//! for those serves, and the tail's values are merged in afterwards.

use super::layers::count;
use super::simd::{InstructionSet, widely};
use super::walk::{Tail, Walk, read_reals};

/// So many people are decoded together, within the first-level cache.
const PIECE: usize = 1024;
/// The code that stands for a value of the tail.
pub(super) const IN_TAIL: u16 = 3;

/// A [`QuantisedDecoder`](super::QuantisedDecoder) for reals.
#[derive(Clone)]
pub struct FloatDecoder<'a> {
    calls: Walk<'a>,
    form: u8,
    tail: &'a [u8],
}

impl<'a> FloatDecoder<'a> {
    /// `calls` has the layers of a grid whose denominator is 1.
    pub(super) fn new(mut calls: Walk<'a>) -> Self {
        let Tail::Listed(form, tail) = calls.tail else {
            return Self { calls, form: super::tail::DOUBLES, tail: &[] };
        };
        calls.tail = Tail::Uniform(IN_TAIL);
        Self { calls, form, tail }
    }

    /// Fills `values` with the next people's, NaN where missing.
    ///
    /// Gives `None` past the last person, or if the record contradicts itself.
    #[must_use]
    pub fn next_floats(&mut self, values: &mut [f64]) -> Option<()> {
        let mut calls = [0; PIECE];
        for values in values.chunks_mut(PIECE) {
            let calls = &mut calls[..values.len()];
            self.calls.next_codes(InstructionSet::best(), calls)?;
            let listed = count(calls, |call| call == IN_TAIL);
            let bits = bytemuck::cast_slice_mut(&mut values[..listed]);
            widely(|| read_reals(self.form, &mut self.tail, bits))?;
            InstructionSet::best().merge(values, listed, calls);
        }
        Some(())
    }
}

/// Makes `values[start..]` from the back, out of the `calls` and the `listed` values at the front.
/// Gives how many of those are left.
pub(super) fn merge_down_to(
    start: usize,
    values: &mut [f64],
    mut listed: usize,
    calls: &[u16],
) -> usize {
    for place in (start..values.len()).rev() {
        listed -= usize::from(calls[place] == IN_TAIL);
        let choices = [0.0, 1.0, 2.0, values[listed], f64::NAN];
        values[place] = choices[usize::from(calls[place].min(IN_TAIL + 1))];
    }
    listed
}

/// The places of the bits that are set, in order.
pub(super) fn set_bits(mut words: impl Iterator<Item = u64>) -> impl Iterator<Item = usize> {
    let (mut word, mut end) = (0u64, 0);
    std::iter::from_fn(move || {
        while word == 0 {
            (word, end) = (words.next()?, end + 64);
        }
        let place = end - 64 + word.trailing_zeros() as usize;
        word &= word - 1;
        Some(place)
    })
}
