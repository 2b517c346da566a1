//! Defines the hash by which requests, records and files are identified.

use std::{fmt, io};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// A 256-bit hash. The constructors compute it with BLAKE3 in key-derivation mode.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    Encode,
    Decode,
)]
#[cbor(transparent)]
pub struct Digest(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 32]);

impl Digest {
    /// Hashes the postcard encoding of `value`.
    ///
    /// The `domain` provides domain separation: equal bytes in different domains have unrelated
    /// hashes.
    ///
    /// # Panics
    ///
    /// Panics if postcard cannot serialise `value`.
    pub fn of<T: Serialize + ?Sized>(domain: &str, value: &T) -> Self {
        // A large value is never encoded whole. BLAKE3 is fastest on 16 KiB or more at a time.
        let mut hasher = blake3::Hasher::new_derive_key(domain);
        let buffered = io::BufWriter::with_capacity(16 << 10, &mut hasher);
        drop(postcard::to_io(value, buffered).expect("our own types serialise"));
        Self(hasher.finalize().into())
    }

    /// Hashes `bytes` in the given domain, as [`Digest::of`] does with an encoded value.
    pub fn of_bytes(domain: &str, bytes: &[u8]) -> Self {
        Self(blake3::derive_key(domain, bytes))
    }

    /// Hashes the bits of a long vector, several times faster than [`Digest::of`] does.
    pub fn of_numbers(numbers: &[f64]) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("cofit numbers");
        for block in numbers.chunks(4096) {
            hasher.update(Vec::from_iter(block.iter().map(|x| x.to_le_bytes())).as_flattened());
        }
        Self(hasher.finalize().into())
    }

    /// Returns what [`Digest::of_bytes`] would for all that `reader` gives, in constant memory.
    ///
    /// # Errors
    ///
    /// Fails if the reader does.
    pub fn of_reader(domain: &str, reader: impl io::Read) -> io::Result<Self> {
        Ok(Self(blake3::Hasher::new_derive_key(domain).update_reader(reader)?.finalize().into()))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&blake3::Hash::from_bytes(self.0).to_hex())
    }
}

impl std::str::FromStr for Digest {
    type Err = blake3::HexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        blake3::Hash::from_hex(text).map(|hash| Self(hash.into()))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self:.12}")
    }
}
