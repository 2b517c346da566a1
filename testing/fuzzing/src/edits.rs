//! Reads an input as edits to a sound message, so that the corpus outlives changes of format.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Each edit is four bytes: a place, what to do there, and a value.
pub fn apply(mut bytes: Vec<u8>, edits: &[u8]) -> Vec<u8> {
    for &[low, high, action, value] in edits.as_chunks().0 {
        let Some(at) = usize::from(u16::from_le_bytes([low, high])).checked_rem(bytes.len()) else {
            break;
        };
        match action % 8 {
            0 => bytes.insert(at, value),
            1 => drop(bytes.drain(at..bytes.len().min(at + 1 + usize::from(value)))),
            // The largest varints of 32 bits, of either sign, and a float's exponent.
            2 => drop(bytes.splice(at..=at, [0xff ^ value >> 7, 0xff, 0xff, 0xff, value & 0x0f])),
            3 => bytes[at..].iter_mut().zip([value | 0xe0, 0x7f]).for_each(|(to, byte)| *to = byte),
            4 => bytes[at] ^= value,
            _ => bytes[at] = value,
        }
    }
    bytes
}

pub fn edited<T: Serialize + DeserializeOwned>(sound: &T, edits: &[u8]) -> Option<T> {
    postcard::from_bytes(&apply(postcard::to_stdvec(sound).expect("it serialises"), edits)).ok()
}

/// For files in which nothing may move. A place counts only the bytes in or beside data, since
/// most of a database's page is empty.
pub fn overwrite(mut bytes: Vec<u8>, edits: &[u8]) -> Vec<u8> {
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
