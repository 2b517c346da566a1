//! Cuts one block of dosages into the exact planes that counts and linear scans multiply.

use std::convert::identity;

use bytemuck::cast_slice_mut;

use super::columns::{BLOCK, Precision};
use super::product::PlaneSlot;
use super::records::{DecodedSpan, DenseRecord, SPAN};
use super::sample_list::NOBODY;
use crate::simd::register::Register;

const fn slot(offset: usize, precision: Precision) -> PlaneSlot {
    PlaneSlot { offset, precision, has_short_words: false, holds_span: false }
}

/// The numbers of registers that hold a span of words and a block of them, with one to spare.
const SPAN_WORDS: usize = SPAN / 2 + 1;
const WORDS: usize = BLOCK / 2 + 1;

/// The code less the denominator, or 0 if it is missing.
pub(super) const CENTRED: PlaneSlot = PlaneSlot { offset: 0, has_short_words: true, ..UNCALLED };
/// Is -1 for a missing dosage, and otherwise 0.
pub(super) const UNCALLED: PlaneSlot =
    PlaneSlot { holds_span: true, ..slot(SPAN_WORDS, Precision::Word) };
/// Are -1 for a dosage of at least 0.5, and for one of at most 1.5.
pub(super) const CARRIES: [PlaneSlot; 2] =
    [slot(2 * SPAN_WORDS, Precision::Word), slot(2 * SPAN_WORDS + WORDS, Precision::Word)];
/// What a float dosage has beyond its code, in two parts.
pub(super) const FRACTIONS: [PlaneSlot; 2] = [
    slot(2 * SPAN_WORDS + 2 * WORDS, Precision::Double),
    slot(2 * SPAN_WORDS + 4 * WORDS, Precision::Double),
];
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
                let (codes, uncalled) = (CENTRED.start(block), UNCALLED.start(block));
                let denominator = self.denominator;
                if !(wanted.carries || self.has_missing) {
                    span.code_pairs(
                        (register, block),
                        &mut buffer[codes..],
                        #[inline(always)]
                        |pair| pair.sub_i16(denominator),
                    );
                } else {
                    span.code_pairs((register, block), &mut buffer[codes..], identity);
                    for step in 0..BLOCK / 2 {
                        let pair = buffer[codes + step];
                        let (is_missing, centred) =
                            (pair.equals_i16(missing), pair.sub_i16(denominator));
                        buffer[codes + step] = is_missing.clear_in(centred);
                        buffer[uncalled + step] = is_missing;
                        if wanted.carries {
                            buffer[CARRIES[0].offset + step] =
                                is_missing.clear_in(centred.exceeds_i16(self.low));
                            buffer[CARRIES[1].offset + step] =
                                is_missing.clear_in(self.high.exceeds_i16(centred));
                        }
                    }
                }
                buffer[UNCALLED.offset + NOBODY] = V::zeroed();
                buffer[CENTRED.offset + NOBODY] = V::zeroed();
                if wanted.fractions {
                    span.fractions(register, block, &mut buffer[FRACTIONS[0].offset..]);
                    span.remainders(register, block, &mut buffer[FRACTIONS[1].offset..]);
                }
            },
        );
    }
}
