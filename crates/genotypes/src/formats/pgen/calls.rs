//! Decodes a PGEN record's main track of hard calls.
//!
//! It has two bits for each sample: 0, 1 or 2 copies of ALT, or 3 for missing.

use super::header::RecordType;
use super::{ONE_COPY, difflist};
use crate::MISSING;
use crate::error::ParseError;
use crate::input::ByteCursor;

/// Multiplying a call by this gives a byte that has the call for all four of its samples.
const REPEAT_CALL: u8 = 0b0101_0101;

/// Decompresses the main track into `calls`. For an LD-compressed record, `calls` must hold the
/// base variant's calls already.
pub(super) fn read(
    record: &mut ByteCursor,
    kind: RecordType,
    sample_count: usize,
    calls: &mut Vec<u8>,
) -> Result<(), ParseError> {
    if !kind.is_ld_compressed() {
        calls.clear();
    }
    match kind.compression() {
        0 => {
            calls.extend_from_slice(record.bits(2 * sample_count)?);
            return Ok(());
        }
        1 => read_one_bit(record, sample_count, calls)?,
        2 | 3 => {}
        5 => return Err(ParseError::damaged("the record's type is unknown")),
        common => calls.resize(sample_count.div_ceil(4), (common - 4) * REPEAT_CALL),
    }
    difflist::read_calls(record, sample_count, |sample, call| {
        let (byte, shift) = (&mut calls[sample / 4], sample % 4 * 2);
        *byte = *byte & !(3 << shift) | call << shift;
    })?;
    if kind.compression() == 3 {
        // Swaps 0 and 2: flips the high bit of each call whose low bit is clear.
        calls.iter_mut().for_each(|byte| *byte ^= (!*byte & REPEAT_CALL) << 1);
    }
    Ok(())
}

/// Decodes the form in which one bit for each sample chooses between the two most common calls.
fn read_one_bit(
    record: &mut ByteCursor,
    sample_count: usize,
    calls: &mut Vec<u8>,
) -> Result<(), ParseError> {
    let pair = record.u8()?;
    let (lower, step) = (pair >> 2, pair & 3);
    if step == 0 || lower + step > 3 {
        return Err(ParseError::damaged("the record's two most common calls are unknown"));
    }
    let spread = |bits: u8| (bits & 1) | (bits & 2) << 1 | (bits & 4) << 2 | (bits & 8) << 3;
    let four_calls = |bits: u8| lower * REPEAT_CALL + step * spread(bits);
    calls.extend(
        record
            .bits(sample_count)?
            .iter()
            .flat_map(|&byte| [four_calls(byte), four_calls(byte >> 4)]),
    );
    calls.truncate(sample_count.div_ceil(4));
    Ok(())
}

/// Converts two-bit calls to dosage codes.
pub(super) fn unpack(calls: &[u8], sample_count: usize, codes: &mut Vec<u16>) {
    static TABLE: [[u16; 4]; 256] = table([0, ONE_COPY, 2 * ONE_COPY, MISSING]);
    look_up(&TABLE, calls, sample_count, codes);
}

/// Converts the two-bit calls of a `.bed`, which PLINK 1 numbers differently, to dosage codes.
pub(super) fn unpack_bed(calls: &[u8], sample_count: usize, codes: &mut Vec<u16>) {
    static TABLE: [[u16; 4]; 256] = table([2 * ONE_COPY, MISSING, ONE_COPY, 0]);
    look_up(&TABLE, calls, sample_count, codes);
}

fn look_up(table: &[[u16; 4]; 256], calls: &[u8], sample_count: usize, codes: &mut Vec<u16>) {
    codes.resize(4 * calls.len(), 0);
    for (four, &byte) in codes.as_chunks_mut().0.iter_mut().zip(calls) {
        *four = table[usize::from(byte)];
    }
    codes.truncate(sample_count);
}

const fn table(codes: [u16; 4]) -> [[u16; 4]; 256] {
    let mut table = [[0; 4]; 256];
    let mut byte = 0;
    while byte < 256 {
        table[byte] =
            [codes[byte & 3], codes[byte >> 2 & 3], codes[byte >> 4 & 3], codes[byte >> 6]];
        byte += 1;
    }
    table
}
