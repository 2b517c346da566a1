//! The main track: two bits a person, for 0, 1 or 2 copies of ALT, or 3 for missing.

use super::header::RecordType;
use super::{ONE, difflist};
use crate::MISSING;
use crate::error::Problem;
use crate::input::Cursor;

/// Multiplied by a call, a byte with that call for all its four people.
const FOUR_TIMES: u8 = 0b0101_0101;

/// Decompresses the main track into `calls`, which for an LD-compressed record holds its base.
pub(super) fn read(
    record: &mut Cursor,
    kind: RecordType,
    people: usize,
    calls: &mut Vec<u8>,
) -> Result<(), Problem> {
    if !kind.is_ld_compressed() {
        calls.clear();
    }
    match kind.compression() {
        0 => {
            calls.extend_from_slice(record.bits(2 * people)?);
            return Ok(());
        }
        1 => read_one_bit(record, people, calls)?,
        2 | 3 => {}
        5 => return Err(Problem::damaged("the record's type is unknown")),
        common => calls.resize(people.div_ceil(4), (common - 4) * FOUR_TIMES),
    }
    difflist::read_calls(record, people, |person, call| {
        let (byte, shift) = (&mut calls[person / 4], person % 4 * 2);
        *byte = *byte & !(3 << shift) | call << shift;
    })?;
    if kind.compression() == 3 {
        // Swaps 0 and 2: flips the high bit of each call whose low bit is clear.
        calls.iter_mut().for_each(|byte| *byte ^= (!*byte & FOUR_TIMES) << 1);
    }
    Ok(())
}

/// One bit a person chooses between the two commonest calls.
fn read_one_bit(record: &mut Cursor, people: usize, calls: &mut Vec<u8>) -> Result<(), Problem> {
    let pair = record.u8()?;
    let (lower, step) = (pair >> 2, pair & 3);
    if step == 0 || lower + step > 3 {
        return Err(Problem::damaged("the record's two commonest calls are unknown"));
    }
    let spread = |bits: u8| (bits & 1) | (bits & 2) << 1 | (bits & 4) << 2 | (bits & 8) << 3;
    let four_calls = |bits: u8| lower * FOUR_TIMES + step * spread(bits);
    calls.extend(
        record.bits(people)?.iter().flat_map(|&byte| [four_calls(byte), four_calls(byte >> 4)]),
    );
    calls.truncate(people.div_ceil(4));
    Ok(())
}

pub(super) fn unpack(calls: &[u8], people: usize, codes: &mut Vec<u16>) {
    static TABLE: [[u16; 4]; 256] = table([0, ONE, 2 * ONE, MISSING]);
    look_up(&TABLE, calls, people, codes);
}

/// PLINK 1 numbers the calls differently.
pub(super) fn unpack_bed(calls: &[u8], people: usize, codes: &mut Vec<u16>) {
    static TABLE: [[u16; 4]; 256] = table([2 * ONE, MISSING, ONE, 0]);
    look_up(&TABLE, calls, people, codes);
}

fn look_up(table: &[[u16; 4]; 256], calls: &[u8], people: usize, codes: &mut Vec<u16>) {
    codes.resize(4 * calls.len(), 0);
    for (four, &byte) in codes.as_chunks_mut().0.iter_mut().zip(calls) {
        *four = table[usize::from(byte)];
    }
    codes.truncate(people);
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
