//! Packs a vector in place, by removing one fill value from it and noting the other values'
//! positions in a bitmap.

use super::portable::pack_from;
use super::simd::{self, with_avx2};

/// A type of value that a record's bitmaps can be made from.
pub(super) trait Packable: Copy + PartialEq {
    /// Moves the values that differ from `fill` to the front, and returns their number.
    ///
    /// `mask` has one bit for each value, which is set if the value differs.
    fn pack(values: &mut [Self], fill: Self, mask: &mut [u8]) -> usize {
        pack_from(0, 0, values, fill, mask)
    }
}

/// Floats are packed as their bits, so that NaN equals itself.
impl Packable for u64 {}

impl Packable for u16 {
    fn pack(values: &mut [u16], fill: u16, mask: &mut [u8]) -> usize {
        simd::InstructionSet::best().pack(values, fill, mask)
    }
}

/// Counts the values that pass `test`, in a loop that the compiler can vectorise.
pub(super) fn count<T: Copy>(values: &[T], test: impl Fn(T) -> bool) -> usize {
    // Narrow counters let the compiler use narrow lanes.
    let add = |sum: u16, &value: &T| sum.wrapping_add(u16::from(test(value)));
    values
        .chunks(1 << 15)
        .map(|block| usize::from(simd::with_avx2(|| block.iter().fold(0, add))))
        .sum()
}

/// Returns the positions of the set bits, in ascending order.
pub(super) fn set_bits(bitmap: &[u8]) -> Vec<u32> {
    let (whole, rest) = bitmap.as_chunks();
    let last = rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
    let words = || whole.iter().copied().map(u64::from_le_bytes).chain([last]);
    with_avx2(|| {
        let count = words().map(|word| word.count_ones() as usize).sum();
        let (mut positions, mut found) = (vec![0; count + 8], 0);
        for (first, mut word) in (0..).step_by(64).zip(words()) {
            let end = found + word.count_ones() as usize;
            // Writing eight at a time, needed or not, makes the loop's length predictable.
            while found < end {
                for position in &mut positions[found..][..8] {
                    *position = first + word.trailing_zeros();
                    word &= word.wrapping_sub(1);
                }
                found += 8;
            }
            found = end;
        }
        positions.truncate(count);
        positions
    })
}
