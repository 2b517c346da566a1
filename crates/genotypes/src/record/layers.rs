//! Peeling a value off a vector, and putting it back. Both work in place.

use super::simd;

pub(super) trait Value: Copy + PartialEq {
    /// Moves the values that differ from `fill` to the front, and sets their bits in `mask`, which
    /// has one bit per value. Gives their number.
    fn peel(values: &mut [Self], fill: Self, mask: &mut [u8]) -> usize {
        peel_from(0, 0, values, fill, mask)
    }
}

/// The bits of a real.
impl Value for u64 {}

impl Value for u16 {
    fn peel(values: &mut [u16], fill: u16, mask: &mut [u8]) -> usize {
        simd::InstructionSet::best().peel(values, fill, mask)
    }
}

/// Peels `values[start..]`, when `kept` values are at the front already. `start` is a multiple of 8.
pub(super) fn peel_from<T: Value>(
    start: usize,
    mut kept: usize,
    values: &mut [T],
    fill: T,
    mask: &mut [u8],
) -> usize {
    for first in (start..values.len()).step_by(8) {
        let mut bits = 0;
        for index in first..values.len().min(first + 8) {
            let value = values[index];
            values[kept] = value;
            kept += usize::from(value != fill);
            bits |= u8::from(value != fill) << (index - first);
        }
        mask[first / 8] = bits;
    }
    kept
}

/// Restores `values[start..]` from the back, and gives how many kept values are left before it.
pub(super) fn restore_down_to<T: Value>(
    start: usize,
    values: &mut [T],
    mut kept: usize,
    fill: T,
    mask: &[u8],
) -> Option<usize> {
    let whole = values.len() / 8 * 8;
    for index in (whole..values.len()).rev() {
        let differs = mask[index / 8] >> (index % 8) & 1 == 1;
        kept = kept.checked_sub(usize::from(differs))?;
        values[index] = if differs { *values.get(kept)? } else { fill };
    }
    for first in (start..whole).step_by(8).rev() {
        let (count, sources) = &SOURCES[usize::from(mask[first / 8])];
        kept = kept.checked_sub(usize::from(*count))?;
        let mut window = [fill; 16];
        window[..8].copy_from_slice(values.get(kept..kept + 8)?);
        values[first..first + 8]
            .copy_from_slice(&sources.map(|source| window[usize::from(source & 15)]));
    }
    Some(kept)
}

/// For each mask of eight values: how many are set, and each one's rank among those, or else 8.
static SOURCES: [(u8, [u8; 8]); 256] = {
    let mut table = [(0, [8; 8]); 256];
    let mut entry = 0;
    while entry < 256 * 8 {
        let (bits, lane) = (entry / 8, entry % 8);
        if bits >> lane & 1 == 1 {
            table[bits].1[lane] = table[bits].0;
            table[bits].0 += 1;
        }
        entry += 1;
    }
    table
};

pub(super) fn count<T: Copy>(values: &[T], test: impl Fn(T) -> bool) -> usize {
    // Narrow counters let the compiler use narrow lanes.
    let add = |sum: u16, &value: &T| sum.wrapping_add(u16::from(test(value)));
    values
        .chunks(1 << 15)
        .map(|block| usize::from(simd::widely(|| block.iter().fold(0, add))))
        .sum()
}
