//! Ascending people as the gaps between them, in one or two bytes each.
//!
//! The largest gap is a step that lands on nobody, so any distance can be covered, and decoding
//! needs no branch.

use crate::input::Cursor;

pub(super) fn write(at: &[u32], people: usize, out: &mut Vec<u8>) {
    let gaps =
        || at.iter().scan(0, |next, &person| Some(person - std::mem::replace(next, person + 1)));
    let width = width(at.len(), people);
    let stride = (1 << (8 * width)) - 1;
    out.extend((at.len() as u32).to_le_bytes());
    let start = out.len() + 4;
    out.resize(start, 0);
    for mut gap in gaps() {
        while gap >= stride {
            out.extend(std::iter::repeat_n(0xff, width));
            gap -= stride;
        }
        out.push(gap as u8);
        if width == 2 {
            out.push((gap >> 8) as u8);
        }
    }
    let length = (out.len() - start) as u32;
    out[start - 4..start].copy_from_slice(&length.to_le_bytes());
}

/// Gives `None` unless the bytes are ascending people below `people`.
pub(super) fn read(record: &mut Cursor, people: usize, at: &mut Vec<u32>) -> Option<()> {
    let (count, length) = (record.u32().ok()? as usize, record.u32().ok()? as usize);
    let bytes = record.bytes(length).ok()?;
    at.resize(length, 0);
    let (found, end) = match width(count, people) {
        1 => walk(bytes.iter().map(|&gap| gap.into()), 0xff, at),
        _ => {
            walk(bytes.as_chunks().0.iter().map(|&gap| u16::from_le_bytes(gap).into()), 0xffff, at)
        }
    };
    at.truncate(found);
    (found == count && end <= people).then_some(())
}

/// Gives the number of people, and one more than the last.
fn walk(gaps: impl Iterator<Item = usize>, stride: usize, at: &mut [u32]) -> (usize, usize) {
    let (mut found, mut next) = (0, 0);
    for gap in gaps {
        let lands = usize::from(gap != stride);
        at[found] = (next + gap) as u32;
        next += gap + lands;
        found += lands;
    }
    (found, next)
}

fn width(count: usize, people: usize) -> usize {
    if count * 255 >= people { 1 } else { 2 }
}
