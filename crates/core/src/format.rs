//! Gives every stored or signed value a format version, so that it outlives the release that wrote
//! it.
//!
//! Stored bytes are a two-byte mark, the version, and the value in postcard. Release 0.1.0 wrote
//! neither mark nor version, so bytes without the mark are in format 1.
//!
//! # Example
//!
//! ```
//! use cofit_core::format::{FormatError, Stored};
//!
//! #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
//! struct Count(u64);
//!
//! impl Stored for Count {
//!     const NAME: &'static str = "a count";
//!     const FORMAT: u8 = 1;
//! }
//!
//! assert_eq!(Count::from_stored(&Count(7).to_stored()), Ok(Count(7)));
//! assert_eq!(Count::from_stored(&[]), Err(FormatError::Damaged("a count")));
//! ```

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::decode::decode_first;

/// Starts every versioned value. It is an overlong varint, which postcard never writes, so no value
/// in format 1 that starts with a number, a length or an enum starts like this.
const MARK: [u8; 2] = [0x80, 0x00];

/// The most memory that a value from a peer may take, which equals a link's default frame limit.
const MAX_VALUE_BYTES: usize = 256 << 20;
/// The further memory that each byte of a node's own file may take. Derived: the worst case among the
/// stored types is an empty string or list, which is one byte in a file and counts as 40 in memory.
const MAX_BYTES_PER_STORED_BYTE: usize = 64;

/// The reason why stored bytes cannot be read. Each variant holds the [`Stored::NAME`] of the type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    /// The bytes are not a value in the format that they claim.
    #[error("{0} is damaged, and cannot be decoded")]
    Damaged(&'static str),
    /// The value is in this format, which only a later release can read.
    #[error("{0} is in format {1}, which a newer release of cofit wrote; install that release")]
    Newer(&'static str, u8),
    /// The value is in this earlier format, which cannot be converted to the current one.
    #[error("{0} is in format {1}, which an earlier release of cofit wrote")]
    Retired(&'static str, u8),
}

/// A value that is written to a disk or signed.
///
/// Once a format has been released, a change to the type or to any type inside it must raise
/// [`Stored::FORMAT`], and [`Stored::from_earlier`] must go on reading the old bytes.
pub trait Stored: Serialize + DeserializeOwned {
    /// What messages call a value of this type, such as "a scan's plan".
    const NAME: &'static str;
    /// The version of the format that this release writes, counted from 1.
    const FORMAT: u8;

    /// Converts the postcard encoding of a value in an earlier format.
    ///
    /// # Errors
    ///
    /// Fails if the bytes are damaged. By default, every earlier format is
    /// [`FormatError::Retired`].
    fn from_earlier(format: u8, _body: &[u8]) -> Result<Self, FormatError> {
        Err(FormatError::Retired(Self::NAME, format))
    }

    /// Decodes the postcard encoding of a value that is known to be in `format`. It may come from a
    /// peer, so its memory has a fixed limit.
    ///
    /// # Errors
    ///
    /// Fails if the bytes are damaged, or if this release cannot read the format.
    fn from_format(format: u8, body: &[u8]) -> Result<Self, FormatError> {
        match format {
            0 => Err(FormatError::Damaged(Self::NAME)),
            _ if format == Self::FORMAT => decode(Self::NAME, body),
            _ if format < Self::FORMAT => Self::from_earlier(format, body),
            _ => Err(FormatError::Newer(Self::NAME, format)),
        }
    }

    /// Decodes what [`Stored::to_stored`] wrote, in this release or an earlier one.
    ///
    /// A node must be able to read whatever it has written, so the limit on memory grows with the
    /// length of `bytes`. Use [`Stored::from_format`] for bytes that a peer has chosen.
    ///
    /// # Errors
    ///
    /// Fails as [`Stored::from_format`] does.
    fn from_stored(bytes: &[u8]) -> Result<Self, FormatError> {
        match split(bytes) {
            (format, body) if format == Self::FORMAT => decode_own(Self::NAME, body),
            (format, body) => Self::from_format(format, body),
        }
    }

    /// Encodes the value together with its format version.
    fn to_stored(&self) -> Vec<u8> {
        encode(Self::FORMAT, self)
    }
}

/// Returns the bytes that precede a value in `format`.
pub fn header(format: u8) -> [u8; 3] {
    [MARK[0], MARK[1], format]
}

/// Encodes `value` in postcard, after the header of `format`.
///
/// # Panics
///
/// Panics if postcard cannot serialise `value`.
pub fn encode<T: Serialize + ?Sized>(format: u8, value: &T) -> Vec<u8> {
    postcard::to_io(value, header(format).to_vec()).expect("our own types serialise")
}

/// Splits stored bytes into their format version and the encoded value.
pub fn split(bytes: &[u8]) -> (u8, &[u8]) {
    match bytes.strip_prefix(&MARK) {
        Some([format, body @ ..]) => (*format, body),
        _ => (1, bytes),
    }
}

/// Decodes one postcard value that fills `body`, within a fixed limit on memory.
///
/// # Errors
///
/// Returns [`FormatError::Damaged`] with `name` if that is not what `body` holds.
pub fn decode<T: DeserializeOwned>(name: &'static str, body: &[u8]) -> Result<T, FormatError> {
    decode_whole(name, body, MAX_VALUE_BYTES)
}

/// Does what [`decode`] does for a node's own file, whose length sets the limit.
///
/// # Errors
///
/// Fails as [`decode`] does.
pub fn decode_own<T: DeserializeOwned>(name: &'static str, body: &[u8]) -> Result<T, FormatError> {
    decode_whole(name, body, MAX_VALUE_BYTES + MAX_BYTES_PER_STORED_BYTE * body.len())
}

fn decode_whole<T: DeserializeOwned>(
    name: &'static str,
    body: &[u8],
    limit_bytes: usize,
) -> Result<T, FormatError> {
    let decoded = decode_first(body, limit_bytes).ok();
    let whole = decoded.filter(|decoded| decoded.rest.is_empty());
    whole.map(|decoded| decoded.value).ok_or(FormatError::Damaged(name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
    struct Count(u64, bool);

    impl Stored for Count {
        const NAME: &'static str = "a count";
        const FORMAT: u8 = 3;

        fn from_earlier(format: u8, body: &[u8]) -> Result<Self, FormatError> {
            match format {
                1 => Ok(Self(decode(Self::NAME, body)?, false)),
                _ => Err(FormatError::Retired(Self::NAME, format)),
            }
        }
    }

    #[test]
    fn unmarked_bytes_are_in_format_1_whatever_number_they_start_with() {
        for number in (0..70_000).chain([u64::MAX]) {
            let bytes = postcard::to_stdvec(&number).unwrap();
            assert_eq!(Count::from_stored(&bytes), Ok(Count(number, false)));
        }
    }

    #[derive(Serialize, serde::Deserialize)]
    struct Names(Vec<String>);

    impl Stored for Names {
        const NAME: &'static str = "names";
        const FORMAT: u8 = 1;
    }

    #[test]
    fn a_node_reads_its_own_value_of_any_size_but_not_a_peers() {
        let count = 2 * MAX_VALUE_BYTES / size_of::<String>();
        let mut stored = encode(Names::FORMAT, &count);
        stored.resize(stored.len() + count, 0);
        assert_eq!(Names::from_stored(&stored).map(|names| names.0.len()), Ok(count));
        assert!(Names::from_format(Names::FORMAT, split(&stored).1).is_err());
    }

    #[test]
    fn each_cause_of_failure_has_its_own_error() {
        let count = Count(5, true);
        assert_eq!(Count::from_stored(&encode(4, &count)), Err(FormatError::Newer("a count", 4)));
        assert_eq!(Count::from_stored(&encode(2, &count)), Err(FormatError::Retired("a count", 2)));
        let longer = [count.to_stored(), vec![0]].concat();
        assert_eq!(Count::from_stored(&longer), Err(FormatError::Damaged("a count")));
    }
}
