//! Reads a PGEN difflist, which is a sparse list of samples.
//!
//! The samples come in groups of 64. Each group's first index is stored in full, and the others as
//! differences.

use crate::error::ParseError;
use crate::input::{ByteCursor, bit_field};

const GROUP_SAMPLES: usize = 64;

/// Reads a difflist that holds only sample indices.
pub(super) fn read_samples(
    record: &mut ByteCursor,
    sample_count: usize,
) -> Result<Vec<u32>, ParseError> {
    let mut listed = Vec::new();
    read(record, sample_count, 0, |sample, _| listed.push(sample as u32))?;
    Ok(listed)
}

/// Visits each sample of a difflist that also holds hard calls.
pub(super) fn read_calls(
    record: &mut ByteCursor,
    sample_count: usize,
    visit: impl FnMut(usize, u8),
) -> Result<(), ParseError> {
    read(record, sample_count, 2, visit)
}

fn read(
    record: &mut ByteCursor,
    sample_count: usize,
    value_bits: usize,
    mut visit: impl FnMut(usize, u8),
) -> Result<(), ParseError> {
    let length = record.varint()? as usize;
    if length == 0 {
        return Ok(());
    }
    let groups = length.div_ceil(GROUP_SAMPLES);
    // An index is wide enough for the sample count itself, so 256 samples need two bytes.
    let width = sample_count.ilog2() as usize / 8 + 1;
    let mut firsts = ByteCursor(record.bytes(groups * width)?);
    record.bytes(groups - 1)?; // The groups' sizes, for readers that skip.
    let values = record.bits(length * value_bits)?;
    let mut previous = None;
    for entry in 0..length {
        let sample = match previous {
            Some(previous) if entry % GROUP_SAMPLES != 0 => previous + record.varint()? as usize,
            _ => firsts.unsigned(width)? as usize,
        };
        if sample >= sample_count || Some(sample) <= previous {
            return Err(ParseError::damaged("a list of samples is out of order"));
        }
        visit(sample, bit_field(values, value_bits, entry) as u8);
        previous = Some(sample);
    }
    Ok(())
}
