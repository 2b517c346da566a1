use crate::error::Problem;

/// Takes little-endian fields from the front of a record.
pub(crate) struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    pub fn bytes(&mut self, count: usize) -> Result<&'a [u8], Problem> {
        self.0.split_off(..count).ok_or_else(|| Problem::damaged("the record ends too soon"))
    }

    /// The bytes that hold so many bits.
    pub fn bits(&mut self, count: usize) -> Result<&'a [u8], Problem> {
        self.bytes(count.div_ceil(8))
    }

    /// An integer of at most eight bytes.
    pub fn unsigned(&mut self, width: usize) -> Result<u64, Problem> {
        Ok(self.bytes(width)?.iter().rev().fold(0, |value, &byte| value << 8 | u64::from(byte)))
    }

    pub fn u8(&mut self) -> Result<u8, Problem> {
        Ok(self.unsigned(1)? as u8)
    }

    pub fn u16(&mut self) -> Result<u16, Problem> {
        Ok(self.unsigned(2)? as u16)
    }

    pub fn u32(&mut self) -> Result<u32, Problem> {
        Ok(self.unsigned(4)? as u32)
    }

    /// A base-128 integer of at most five bytes.
    #[inline]
    pub fn varint(&mut self) -> Result<u64, Problem> {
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
        Err(Problem::damaged("a number is too long"))
    }
}

/// Element `index` of an array of `width`-bit integers, lowest bit first. `width` is at most 32.
#[inline]
pub(crate) fn packed(bytes: &[u8], width: usize, index: usize) -> u64 {
    let rest = &bytes[index * width / 8..];
    let word = match rest.first_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    };
    word >> (index * width % 8) & ((1 << width) - 1)
}
