//! Encodes ascending sample indices as the gaps between them (delta encoding), in one or two bytes
//! each.
//!
//! The largest value, 0xff or 0xffff, skips that many samples without listing one. Any distance can
//! thus be covered, and decoding needs no branch.

use crate::input::ByteCursor;

/// Appends the number of indices, the length of the gaps in bytes, and the gaps.
pub(super) fn write(indices: &[u32], sample_count: usize, out: &mut Vec<u8>) {
    let gaps = || {
        indices.iter().scan(0, |next, &sample| Some(sample - std::mem::replace(next, sample + 1)))
    };
    let width = width(indices.len(), sample_count);
    let skip = (1 << (8 * width)) - 1;
    out.extend((indices.len() as u32).to_le_bytes());
    let start = out.len() + 4;
    out.resize(start, 0);
    for mut gap in gaps() {
        while gap >= skip {
            out.extend(std::iter::repeat_n(0xff, width));
            gap -= skip;
        }
        out.push(gap as u8);
        if width == 2 {
            out.push((gap >> 8) as u8);
        }
    }
    let length = (out.len() - start) as u32;
    out[start - 4..start].copy_from_slice(&length.to_le_bytes());
}

/// Decodes into `indices`. Returns `None` unless there are as many as stated, all below
/// `sample_count`.
pub(super) fn read(
    record: &mut ByteCursor,
    sample_count: usize,
    indices: &mut Vec<u32>,
) -> Option<()> {
    let (count, length) = (record.u32().ok()? as usize, record.u32().ok()? as usize);
    let bytes = record.bytes(length).ok()?;
    indices.resize(length, 0);
    let (found, end) = match width(count, sample_count) {
        1 => accumulate(bytes.iter().map(|&gap| gap.into()), 0xff, indices),
        _ => accumulate(
            bytes.as_chunks().0.iter().map(|&gap| u16::from_le_bytes(gap).into()),
            0xffff,
            indices,
        ),
    };
    indices.truncate(found);
    (found == count && end <= sample_count).then_some(())
}

/// Sums gaps into indices. Returns the number of indices, and the index after the last sample that
/// was listed or skipped.
fn accumulate(
    gaps: impl Iterator<Item = usize>,
    skip: usize,
    indices: &mut [u32],
) -> (usize, usize) {
    let (mut found, mut next) = (0, 0);
    for gap in gaps {
        let is_sample = usize::from(gap != skip);
        indices[found] = (next + gap) as u32;
        next += gap + is_sample;
        found += is_sample;
    }
    (found, next)
}

/// Returns the number of bytes in a gap: one if the mean gap fits in a byte.
fn width(count: usize, sample_count: usize) -> usize {
    if count * 255 >= sample_count { 1 } else { 2 }
}
