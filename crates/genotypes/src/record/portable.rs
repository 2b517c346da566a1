//! The scalar code for packing, unpacking and merging.
//!
//! It does all the work on CPUs without suitable vector instructions, and elsewhere handles the
//! values after the last whole vector.

/// The code that marks a sample whose dosage is a literal, while floats are being decoded.
pub(super) const LITERAL_CODE: u16 = 3;

/// Packs `values[start..]`, given that `kept` values are at the front already, and returns the new
/// number of those. `start` must be a multiple of 8.
pub(super) fn pack_from<T: Copy + PartialEq>(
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

/// Unpacks `values[start..]` from back to front, out of the `kept` packed values at the front.
///
/// Returns the number of packed values that remain, or `None` if the mask does not agree with
/// `kept`.
pub(super) fn unpack_down_to<T: Copy + PartialEq>(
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

/// For each mask of eight values, the number of set bits, and each value's rank among them (8 if
/// its bit is clear).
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

/// Fills `values[start..]` from back to front, out of the hard `calls` and the `literal_count`
/// literals at the front. Returns the number of literals that remain.
pub(super) fn merge_down_to(
    start: usize,
    values: &mut [f64],
    mut literal_count: usize,
    calls: &[u16],
) -> usize {
    for place in (start..values.len()).rev() {
        literal_count -= usize::from(calls[place] == LITERAL_CODE);
        let choices = [0.0, 1.0, 2.0, values[literal_count], f64::NAN];
        values[place] = choices[usize::from(calls[place].min(LITERAL_CODE + 1))];
    }
    literal_count
}
