//! Parses binary fields from a byte slice, with bounds checks.

use crate::error::ParseError;

/// Reads little-endian fields from the front of a slice, which it shortens as it goes.
pub(crate) struct ByteCursor<'a>(pub &'a [u8]);

impl<'a> ByteCursor<'a> {
    pub(crate) fn bytes(&mut self, count: usize) -> Result<&'a [u8], ParseError> {
        self.0.split_off(..count).ok_or_else(|| ParseError::damaged("the record ends too soon"))
    }

    /// Takes the whole bytes that hold `count` bits.
    pub(crate) fn bits(&mut self, count: usize) -> Result<&'a [u8], ParseError> {
        self.bytes(count.div_ceil(8))
    }

    /// Reads an unsigned integer of `width` bytes, at most eight.
    pub(crate) fn unsigned(&mut self, width: usize) -> Result<u64, ParseError> {
        Ok(self.bytes(width)?.iter().rev().fold(0, |value, &byte| value << 8 | u64::from(byte)))
    }

    pub(crate) fn u8(&mut self) -> Result<u8, ParseError> {
        Ok(self.unsigned(1)? as u8)
    }

    pub(crate) fn u16(&mut self) -> Result<u16, ParseError> {
        Ok(self.unsigned(2)? as u16)
    }

    pub(crate) fn u32(&mut self) -> Result<u32, ParseError> {
        Ok(self.unsigned(4)? as u32)
    }

    /// Reads an unsigned LEB128 integer of at most five bytes.
    #[inline]
    pub(crate) fn varint(&mut self) -> Result<u64, ParseError> {
        if let [byte @ ..0x80, rest @ ..] = self.0 {
            self.0 = rest;
            return Ok(u64::from(*byte));
        }
        let mut value = 0;
        for shift in [0, 7, 14, 21, 28] {
            let byte = self.u8()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(ParseError::damaged("a number is too long"))
    }
}

/// Returns element `index` of an array of `width`-bit integers that starts at the lowest bit.
/// `width` is at most 32.
#[inline]
pub(crate) fn bit_field(bytes: &[u8], width: usize, index: usize) -> u64 {
    let rest = &bytes[index * width / 8..];
    let word = match rest.first_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    };
    word >> (index * width % 8) & ((1 << width) - 1)
}
