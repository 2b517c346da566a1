//! Holds the messages that wait to be sent, and decides whose piece goes next.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::wire::{PIECE_BYTES, PieceId};
use crate::frame::PREFIX_BYTES;
use crate::{Frame, Precedence, Reservation};

/// A message that gives way lets shorter ones pass for as long as it would take at this rate. So the last, small
/// rounds of a job pass every other job's large ones, and yet no message waits for ever.
const YIELDING_BYTES_PER_SECOND: f64 = 1e6;
/// An ordered message of up to this size is as urgent as a look-up's, since it may be the start of one.
const MAX_SHORT_BYTES: usize = 64 << 10;

/// A message whose memory counts until each of its pieces has been acknowledged.
struct Message {
    frame: Frame,
    queued: Instant,
    _reservation: Reservation,
}

#[derive(Clone)]
pub(super) struct Piece {
    pub id: PieceId,
    /// How many connections have been given it before.
    pub repeats: u32,
    message: Arc<Message>,
}

impl Piece {
    pub(super) fn bytes(&self) -> &[u8] {
        &self.message.frame.bytes()[PREFIX_BYTES..][self.id.range()]
    }

    /// Returns how long ago its message was queued.
    pub(super) fn age(&self, now: Instant) -> Duration {
        now - self.message.queued
    }

    pub(super) fn gives_way(&self) -> bool {
        self.message.frame.precedence == Precedence::GivesWay
    }

    /// Returns whether the piece is sent even if the link's window is full.
    pub(super) fn is_urgent(&self) -> bool {
        match self.message.frame.precedence {
            Precedence::Urgent => true,
            Precedence::InOrder => self.id.message_bytes as usize <= MAX_SHORT_BYTES,
            Precedence::GivesWay => false,
        }
    }

    /// Returns the piece's part of its frame's size.
    pub(super) fn frame_bytes(&self) -> usize {
        self.bytes().len() + if self.id.index == 0 { PREFIX_BYTES } else { 0 }
    }
}

/// Has a queue for each [`Precedence`]. They take turns, a piece at a time, so that none starves another.
#[derive(Default)]
pub(super) struct Outbox {
    /// Each message's next piece, by the time at which it is due and its number.
    queues: [BTreeMap<(Instant, u64), Piece>; 3],
    turn: usize,
    /// The next numbers of the messages that need not keep their order, and of those that must.
    numbers: [u64; 2],
    /// The pieces whose connection has stalled or ended. They go before all others.
    pub to_repeat: VecDeque<Piece>,
}

impl Outbox {
    pub(super) fn push(&mut self, frame: Frame, reservation: Reservation, now: Instant) {
        let (precedence, length) = (frame.precedence, frame.size_bytes() - PREFIX_BYTES);
        let is_ordered = precedence == Precedence::InOrder;
        let number = &mut self.numbers[usize::from(is_ordered)];
        let id = PieceId { is_ordered, message: *number, message_bytes: length as u32, index: 0 };
        *number += 1;
        let yielding = match precedence {
            Precedence::GivesWay => length as f64 / YIELDING_BYTES_PER_SECOND,
            _ => 0.0,
        };
        let message = Arc::new(Message { frame, queued: now, _reservation: reservation });
        let due = now + Duration::from_secs_f64(yielding);
        self.queues[precedence as usize]
            .insert((due, id.message), Piece { id, repeats: 0, message });
    }

    /// Takes the next piece that `may_go`.
    pub(super) fn pop(&mut self, mut may_go: impl FnMut(&Piece) -> bool) -> Option<Piece> {
        if self.to_repeat.front().is_some_and(&mut may_go) {
            let piece = self.to_repeat.pop_front()?;
            return Some(Piece { repeats: piece.repeats + 1, ..piece });
        }
        (0..self.queues.len()).find_map(|_| {
            self.turn = (self.turn + 1) % self.queues.len();
            let mut first = self.queues[self.turn].first_entry().filter(|it| may_go(it.get()))?;
            let PieceId { index, message_bytes, .. } = first.get().id;
            if (index as usize + 1) * PIECE_BYTES >= message_bytes as usize {
                return Some(first.remove());
            }
            let piece = first.get().clone();
            first.get_mut().id.index += 1;
            Some(piece)
        })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.to_repeat.is_empty() && !self.has_new()
    }

    /// Returns whether some piece has never been sent.
    pub(super) fn has_new(&self) -> bool {
        self.queues.iter().any(|queue| !queue.is_empty())
    }
}
