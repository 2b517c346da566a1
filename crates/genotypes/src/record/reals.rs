//! Decodes dosages that are on no grid. Their layers are those of hard calls, so the vector code
//! for those serves, and only the tail's values are put in place one by one.

use super::simd::{Level, widely};
use super::walk::{Tail, Walk, read_reals};
use crate::MISSING;

/// So many people are decoded together, within the first-level cache.
const PIECE: usize = 1024;
/// The code that stands for a value of the tail.
const IN_TAIL: u16 = 3;

/// A [`CodeWalk`](super::CodeWalk) for reals.
#[derive(Clone)]
pub struct RealWalk<'a> {
    calls: Walk<'a, u16>,
    form: u8,
    tail: &'a [u8],
}

impl<'a> RealWalk<'a> {
    /// `calls` has the layers of a grid whose denominator is 1.
    pub(super) fn new(mut calls: Walk<'a, u16>) -> Self {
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
    pub fn next_reals(&mut self, values: &mut [f64]) -> Option<()> {
        let (mut codes, mut listed) = ([0; PIECE], [0; PIECE]);
        for values in values.chunks_mut(PIECE) {
            let codes = &mut codes[..values.len()];
            self.calls.next_codes(Level::best(), codes)?;
            widely(|| {
                for (value, &code) in values.iter_mut().zip(&*codes) {
                    *value = f64::from(if code == MISSING { f32::NAN } else { code.into() });
                }
            });
            let mut in_layers = [u64::MAX; PIECE / 64];
            let mask = &mut bytemuck::cast_slice_mut(&mut in_layers)[..values.len().div_ceil(8)];
            let listed = &mut listed[..values.len() - Level::best().peel(codes, IN_TAIL, mask)];
            widely(|| read_reals(self.form, &mut self.tail, listed))?;
            let places = set_bits(in_layers.into_iter().map(|word| !word));
            for (&bits, place) in listed.iter().zip(places) {
                values[place] = f64::from_bits(bits);
            }
        }
        Some(())
    }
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
