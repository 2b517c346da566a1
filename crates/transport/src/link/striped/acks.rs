//! Keeps track of what one connection has brought, and when the peer must be told.
//!
//! An acknowledgement names its connection and counts all of its pieces so far. So it can go by any connection, and
//! more than once. On its own connection it would wait behind each lost packet of the other direction.

use tokio::time::Instant;

use super::wire::{ConnectionId, PIECE_BYTES, PieceId, Record};

/// A lone connection acknowledges less than this only when it writes anyway, so a short round costs no extra packet.
const MAX_UNACKED_BYTES: usize = 4 * PIECE_BYTES;
/// A link with several connections sends each acknowledgement by this many of them in turn.
const COPIES: u32 = 3;

#[derive(Default)]
pub(super) struct Received {
    /// The peer's id for the connection, once it has said it.
    pub name: Option<ConnectionId>,
    pieces: u64,
    last_at: Option<Instant>,
    unacked_bytes: usize,
    copies_left: u32,
}

impl Received {
    pub(super) fn note(&mut self, piece: PieceId, now: Instant) {
        self.pieces += 1;
        self.last_at = Some(now);
        // The peer holds a whole message until its last piece is acknowledged.
        let (range, length) = (piece.range(), piece.message_bytes as usize);
        self.unacked_bytes += if range.end == length { length } else { range.len() };
        self.copies_left = COPIES;
    }

    /// Has the count sent once more, in case all its copies were lost with their connections.
    pub(super) fn repeat(&mut self) {
        self.copies_left = self.copies_left.max(self.pieces.min(1) as u32);
    }

    pub(super) fn is_due(&self) -> bool {
        self.copies_left > 0
    }

    /// Returns whether even a lone connection should acknowledge at once.
    pub(super) fn is_urgent(&self) -> bool {
        self.unacked_bytes >= MAX_UNACKED_BYTES
    }

    /// Returns the acknowledgement that is due, if one is.
    pub(super) fn take_ack(&mut self, is_alone: bool, now: Instant) -> Option<Record> {
        let (connection, last_at) = self.name.zip(self.last_at).filter(|_| self.is_due())?;
        self.copies_left = if is_alone { 0 } else { self.copies_left - 1 };
        self.unacked_bytes = 0;
        let held_micros = (now - last_at).as_micros().try_into().unwrap_or(u32::MAX);
        Some(Record::Ack { connection, pieces: self.pieces, held_micros })
    }
}
