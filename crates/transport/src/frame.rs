//! Encodes messages as length-prefixed postcard frames, and decodes them within a memory limit.

use std::sync::Arc;

use cofit_core::decode::{Decoded, LimitedDecodeError, decode_first};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::LinkError;
use crate::link::SharedCharge;

/// Each frame starts with its message's length, as a little-endian `u32`.
pub(crate) const PREFIX_BYTES: usize = 4;
/// The length prefix that marks a heartbeat. No message follows it.
pub(crate) const HEARTBEAT_PREFIX: [u8; PREFIX_BYTES] = [0xff; PREFIX_BYTES];
/// The prefix that asks the peer to [make way](crate::Sender::make_way). No message follows it either.
pub(crate) const MAKE_WAY_PREFIX: [u8; PREFIX_BYTES] = [0xfd, 0xff, 0xff, 0xff];
/// The prefix that marks a piece of a frame that gives way. The first piece goes on with that frame's own prefix.
/// Each then has the next [`PIECE_BYTES`] of the message, or what is left of it.
pub(crate) const PIECE_PREFIX: [u8; PREFIX_BYTES] = [0xfe, 0xff, 0xff, 0xff];
/// Derived: 100 Mbit/s carry this in under 3 ms.
pub(crate) const PIECE_BYTES: usize = 32 << 10;
/// A frame of up to this size never gives way. Derived: it delays others no more than two pieces do.
const MAX_SHORT_BYTES: usize = 2 * PIECE_BYTES;

/// An encoded message, which can be sent on any number of links. Clones share the bytes.
#[derive(Clone)]
pub struct Frame {
    encoded: Arc<Encoded>,
    pub(crate) gives_way: bool,
}

struct Encoded {
    bytes: Vec<u8>,
    charge: SharedCharge,
}

impl Frame {
    /// Encodes `message`.
    ///
    /// # Panics
    ///
    /// Panics if postcard cannot serialise `message`.
    pub fn of<T: Serialize + ?Sized>(message: &T) -> Self {
        let mut bytes = Vec::with_capacity(256);
        bytes.extend([0; PREFIX_BYTES]);
        let mut bytes = postcard::to_io(message, bytes).expect("our own types serialise");
        // A length that does not fit is far beyond the backlog limit, and so is never written.
        let length = (bytes.len() - PREFIX_BYTES) as u32;
        bytes[..PREFIX_BYTES].copy_from_slice(&length.to_le_bytes());
        Self::of_bytes(bytes)
    }

    pub(crate) fn of_bytes(bytes: Vec<u8>) -> Self {
        let encoded = Arc::new(Encoded { bytes, charge: SharedCharge::default() });
        Self { encoded, gives_way: false }
    }

    /// Lets later messages overtake this one if it is long, while its link [makes way](crate::Sender::make_way).
    #[must_use]
    pub fn giving_way(self) -> Self {
        Self { gives_way: self.size_bytes() > MAX_SHORT_BYTES, ..self }
    }

    /// Returns the frame's size on the wire, including its length prefix.
    pub fn size_bytes(&self) -> usize {
        self.encoded.bytes.len()
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        &self.encoded.bytes
    }

    pub(crate) fn charge(&self) -> &SharedCharge {
        &self.encoded.charge
    }
}

/// Decodes a whole frame's message, and returns it with the heap memory that it takes.
pub(crate) fn decode<T: DeserializeOwned>(
    bytes: &[u8],
    limit: usize,
) -> Result<(T, usize), LinkError> {
    match decode_first(bytes, limit) {
        Ok(Decoded { value, memory_bytes, rest: [] }) => Ok((value, memory_bytes)),
        Ok(Decoded { rest, .. }) => {
            Err(LinkError::Malformed(format!("{} bytes too long", rest.len())))
        }
        Err(LimitedDecodeError::Malformed(error)) => Err(LinkError::Malformed(error.to_string())),
        Err(LimitedDecodeError::OverLimit) => Err(LinkError::DecodedTooLarge { limit }),
    }
}
