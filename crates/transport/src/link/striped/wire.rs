//! Encodes the records that each connection of a striped link carries.
//!
//! A record is one byte with its header's length, the header in postcard, and then a piece's bytes if it has any.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};

use super::loss::Report;
use crate::LinkError;
use crate::link::driver::link_error;

/// The size of every piece but a message's last. Derived: with its headers it fills five packets of 1,500 bytes, so
/// TCP sends it in one round trip even just after a loss.
pub(super) const PIECE_BYTES: usize = 7 << 10;

/// Each end numbers a link's connections for itself.
pub(super) type ConnectionId = u64;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Record {
    Piece(PieceId),
    /// Gives the sender's id for this connection. It is the first record.
    Name(ConnectionId),
    /// Says how many pieces a connection has brought in all, and how long ago it brought the last.
    Ack {
        connection: ConnectionId,
        pieces: u64,
        held_micros: u32,
    },
    /// Has what the sender has seen, and whether it has opened or would open more connections.
    Heartbeat {
        seen: Report,
        wants_more_connections: bool,
    },
    /// Asks the peer to [make way](crate::Sender::make_way).
    MakeWay,
}

/// Says which part of which message a piece is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct PieceId {
    /// Whether the message is one of those that keep their order. The others are numbered apart.
    pub is_ordered: bool,
    pub message: u64,
    pub message_bytes: u32,
    pub index: u32,
}

impl PieceId {
    /// Returns the piece's place in its message.
    pub(super) fn range(&self) -> Range<usize> {
        let start = self.index as usize * PIECE_BYTES;
        start..(start + PIECE_BYTES).min(self.message_bytes as usize)
    }
}

impl Record {
    pub(super) fn write(&self, output: &mut Vec<u8>) {
        let mut header = [0; u8::MAX as usize];
        let header = postcard::to_slice(self, &mut header).expect("every header is short");
        output.push(header.len() as u8);
        output.extend_from_slice(header);
    }

    /// Reads the next record. If that is a piece, `buffer` then holds its bytes.
    pub(super) async fn read(
        input: &mut (impl AsyncRead + Unpin),
        buffer: &mut Vec<u8>,
    ) -> Result<Self, LinkError> {
        let mut header = [0; u8::MAX as usize];
        let header = &mut header[..input.read_u8().await.map_err(link_error)?.into()];
        input.read_exact(header).await.map_err(link_error)?;
        let record = postcard::from_bytes(header);
        let record = record.map_err(|error| LinkError::Malformed(error.to_string()))?;
        if let Self::Piece(id) = record {
            if id.index > 0 && id.range().is_empty() {
                return Err(LinkError::Malformed("a piece lies beyond its message".into()));
            }
            buffer.resize(id.range().len(), 0);
            input.read_exact(buffer).await.map_err(link_error)?;
        }
        Ok(record)
    }
}
