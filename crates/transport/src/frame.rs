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

/// Says which messages may overtake a frame, and which it may overtake. Only a [striped](crate::TlsDialer::striped)
/// link makes use of that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Precedence {
    /// It keeps its order among the frames of this kind.
    #[default]
    InOrder,
    /// It may arrive before or after any other, and waits for none that is not urgent too.
    Urgent,
    /// It may arrive before or after any other. It lets shorter ones pass, and is slowed while its link
    /// [makes way](crate::Sender::make_way).
    GivesWay,
}

/// An encoded message, which can be sent on any number of links. Clones share the bytes.
#[derive(Clone)]
pub struct Frame {
    encoded: Arc<Encoded>,
    pub(crate) precedence: Precedence,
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
        let encoded = Arc::new(Encoded { bytes, charge: SharedCharge::default() });
        Self { encoded, precedence: Precedence::InOrder }
    }

    /// Returns the frame with another precedence.
    #[must_use]
    pub fn with(self, precedence: Precedence) -> Self {
        Self { precedence, ..self }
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
