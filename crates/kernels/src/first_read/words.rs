//! Cuts one block of dosages into the exact planes that counts and linear scans multiply.

use bytemuck::cast_slice_mut;

use super::columns::{BLOCK, Precision};
use super::product::PlaneSlot;
use super::records::{DecodedSpan, DenseRecord};
use super::sample_list::NOBODY;
use crate::simd::register::Register;

const fn slot(number: usize, precision: Precision) -> PlaneSlot {
    PlaneSlot { offset: number * (BLOCK / 2 + 1), precision, has_short_words: false }
}

/// The code less the denominator, or 0 if it is missing.
pub(super) const CENTRED: PlaneSlot =
    PlaneSlot { has_short_words: true, ..slot(0, Precision::Word) };
/// Is -1 for a missing dosage, and otherwise 0.
pub(super) const UNCALLED: PlaneSlot = slot(1, Precision::Word);
/// Are -1 for a dosage of at least 0.5, and for one of at most 1.5.
pub(super) const CARRIES: [PlaneSlot; 2] = [slot(2, Precision::Word), slot(3, Precision::Word)];
/// What a float dosage has beyond its code, in two parts.
pub(super) const FRACTIONS: [PlaneSlot; 2] =
    [slot(4, Precision::Double), slot(6, Precision::Double)];
/// The number of registers that hold all planes of one register of variants.
pub(super) const PLANE_REGISTERS: usize = FRACTIONS[1].offset + BLOCK + 1;

/// Says which planes to cut besides [`CENTRED`] and [`UNCALLED`].
#[derive(Clone, Copy)]
pub(super) struct Wanted {
    pub carries: bool,
    pub fractions: bool,
}

/// What one register of variants' codes are compared with, in both words of each lane.
pub(super) struct WordCutter<V> {
    denominator: V,
    /// The greatest centred code of a dosage below 0.5.
    low: V,
    /// The least centred code of a dosage above 1.5.
    high: V,
    has_missing: bool,
}

impl<V: Register> WordCutter<V> {
    pub(super) fn new(records: &[DenseRecord]) -> Self {
        let each = |value: fn(i16) -> i16| {
            let mut register = [V::zeroed()];
            let lanes = cast_slice_mut::<_, [i16; 2]>(&mut register).iter_mut().zip(records);
            lanes.for_each(|(lane, record)| *lane = [value(record.denominator as i16); 2]);
            register[0]
        };
        Self {
            denominator: each(|one| one),
            low: each(|one| -(one / 2) - 1),
            high: each(|one| one / 2 + 1),
            has_missing: records.iter().any(|record| record.has_missing),
        }
    }

    /// Writes [`CENTRED`], [`UNCALLED`] if a record lacks a call, and the other planes that are `wanted`.
    pub(super) fn cut(
        &self,
        (span, register, block): (&DecodedSpan, usize, usize),
        wanted: Wanted,
        buffer: &mut [V],
    ) {
        V::enabled(
            #[inline(always)]
            || {
                let (buffer, missing) = (&mut buffer[..PLANE_REGISTERS], V::splat(u32::MAX));
                span.code_pairs(register, block, buffer);
                for step in 0..if wanted.carries { BLOCK / 2 } else { 0 } {
                    let (is_missing, centred) =
                        (buffer[step].equals_i16(missing), buffer[step].sub_i16(self.denominator));
                    buffer[CARRIES[0].offset + step] =
                        is_missing.clear_in(centred.exceeds_i16(self.low));
                    buffer[CARRIES[1].offset + step] =
                        is_missing.clear_in(self.high.exceeds_i16(centred));
                }
                if self.has_missing {
                    for step in 0..BLOCK / 2 {
                        let is_missing = buffer[step].equals_i16(missing);
                        buffer[step] = is_missing.clear_in(buffer[step].sub_i16(self.denominator));
                        buffer[UNCALLED.offset + step] = is_missing;
                    }
                    buffer[UNCALLED.offset + NOBODY] = V::zeroed();
                } else {
                    for code in &mut buffer[..BLOCK / 2] {
                        *code = code.sub_i16(self.denominator);
                    }
                }
                buffer[CENTRED.offset + NOBODY] = V::zeroed();
                if wanted.fractions {
                    span.fractions(register, block, &mut buffer[FRACTIONS[0].offset..]);
                    span.remainders(register, block, &mut buffer[FRACTIONS[1].offset..]);
                }
            },
        );
    }
}
