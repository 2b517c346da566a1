//! A sparse list of people, in groups of 64: each group's first in full, the others as gaps.

use crate::error::Problem;
use crate::input::{Cursor, packed};

const GROUP: usize = 64;

/// Reads a list of people.
pub(super) fn read_people(record: &mut Cursor, people: usize) -> Result<Vec<u32>, Problem> {
    let mut listed = Vec::new();
    read(record, people, 0, |person, _| listed.push(person as u32))?;
    Ok(listed)
}

/// Visits a list of people with a hard call each.
pub(super) fn read_calls(
    record: &mut Cursor,
    people: usize,
    visit: impl FnMut(usize, u8),
) -> Result<(), Problem> {
    read(record, people, 2, visit)
}

fn read(
    record: &mut Cursor,
    people: usize,
    value_bits: usize,
    mut visit: impl FnMut(usize, u8),
) -> Result<(), Problem> {
    let length = record.varint()? as usize;
    if length == 0 {
        return Ok(());
    }
    let groups = length.div_ceil(GROUP);
    // Wide enough for the number of people itself: 256 people take two bytes.
    let width = people.ilog2() as usize / 8 + 1;
    let mut firsts = Cursor(record.bytes(groups * width)?);
    record.bytes(groups - 1)?; // The groups' sizes, for readers that skip.
    let values = record.bits(length * value_bits)?;
    let mut previous = None;
    for entry in 0..length {
        let person = match previous {
            Some(previous) if entry % GROUP != 0 => previous + record.varint()? as usize,
            _ => firsts.unsigned(width)? as usize,
        };
        if person >= people || Some(person) <= previous {
            return Err(Problem::damaged("a list of people is out of order"));
        }
        visit(person, packed(values, value_bits, entry) as u8);
        previous = Some(person);
    }
    Ok(())
}
