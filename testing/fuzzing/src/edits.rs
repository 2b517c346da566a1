//! Interprets a fuzzer's input as edits to a valid message, so that the corpus stays useful when
//! formats change.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Applies edits of four bytes each: a 16-bit position, an action, and a value.
pub(crate) fn apply(mut bytes: Vec<u8>, edits: &[u8]) -> Vec<u8> {
    for &[low, high, action, value] in edits.as_chunks().0 {
        let Some(at) = usize::from(u16::from_le_bytes([low, high])).checked_rem(bytes.len()) else {
            break;
        };
        match action % 8 {
            0 => bytes.insert(at, value),
            1 => drop(bytes.drain(at..bytes.len().min(at + 1 + usize::from(value)))),
            // These two actions write extreme values: a 32-bit varint of either sign, and a float's
            // exponent.
            2 => drop(bytes.splice(at..=at, [0xff ^ value >> 7, 0xff, 0xff, 0xff, value & 0x0f])),
            3 => bytes[at..].iter_mut().zip([value | 0xe0, 0x7f]).for_each(|(to, byte)| *to = byte),
            4 => bytes[at] ^= value,
            _ => bytes[at] = value,
        }
    }
    bytes
}

/// Serialises a value, applies the edits, and returns the result if it still deserialises.
pub(crate) fn edited<T: Serialize + DeserializeOwned>(valid: &T, edits: &[u8]) -> Option<T> {
    postcard::from_bytes(&apply(postcard::to_stdvec(valid).expect("it serialises"), edits)).ok()
}

/// Applies edits that move no bytes, for files that contain absolute offsets.
///
/// Positions count only the bytes in or next to non-zero data, because most of a database's page is
/// empty.
pub(crate) fn overwrite(mut bytes: Vec<u8>, edits: &[u8]) -> Vec<u8> {
    let is_used = |&at: &usize| bytes[at..].iter().take(2).any(|&byte| byte != 0);
    let places: Vec<usize> = (0..bytes.len()).filter(is_used).collect();
    for &[low, high, action, value] in edits.as_chunks().0 {
        let at = places[usize::from(u16::from_le_bytes([low, high])) % places.len()];
        let new: &[u8] = match action % 4 {
            0 => &[0xfe, 0xff, 0xff, 0xff, value & 0x0f],
            1 => &[bytes[at] ^ value],
            _ => &[value],
        };
        bytes[at..].iter_mut().zip(new).for_each(|(to, byte)| *to = *byte);
    }
    bytes
}
