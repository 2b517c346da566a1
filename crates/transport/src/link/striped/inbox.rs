//! Puts the pieces of messages together, in whatever order and however often they arrive.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use super::wire::{PIECE_BYTES, PieceId};
use crate::link::driver::MAX_PREALLOCATED_BYTES;
use crate::link::queues::LinkQueues;
use crate::{LinkError, Reservation};

/// The memory that is charged for remembering a message, or a piece that has come early.
const ENTRY_BYTES: usize = 256;
/// The most that may be held here by a link that has no budget yet, or a large one.
const MAX_HELD_BYTES: usize = 1 << 30;

#[derive(Default)]
pub(super) struct Inbox {
    /// The messages that need not keep their order, and those that must.
    sequences: [Sequence; 2],
    held_bytes: usize,
}

#[derive(Default)]
struct Sequence {
    /// The number of the first message that has not been delivered.
    next: u64,
    /// The messages from that one on, of which something has come. They are `None` once they have been delivered.
    later: BTreeMap<u64, (Option<Arriving>, Reservation)>,
}

struct Arriving {
    length: usize,
    /// The message, up to its first missing piece.
    start: Vec<u8>,
    /// The pieces beyond that, by their offsets.
    early: BTreeMap<usize, (Vec<u8>, Reservation)>,
    reservation: Reservation,
}

impl Inbox {
    /// Adds a piece, and delivers the messages that were waiting for it. A message's first piece waits until the
    /// link has room for all of it.
    pub(super) async fn add(
        &mut self,
        id: PieceId,
        bytes: &[u8],
        queues: &LinkQueues,
    ) -> Result<(), LinkError> {
        if queues.has_ended() {
            // A link that exceeded its budget must not go on allocating while it closes.
            *self = Self::default();
            return Ok(());
        }
        let (sequence, length) =
            (&mut self.sequences[usize::from(id.is_ordered)], id.message_bytes as usize);
        if id.message < sequence.next {
            return Ok(());
        }
        let (slot, _) = match sequence.later.entry(id.message) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let Some(reservation) = queues.wait_for_room(length).await else { return Ok(()) };
                self.held_bytes += length + ENTRY_BYTES;
                if self.held_bytes > MAX_HELD_BYTES {
                    return Err(LinkError::Malformed("too many are unfinished".into()));
                }
                let start = Vec::with_capacity(length.min(MAX_PREALLOCATED_BYTES));
                let message = Arriving { length, start, early: BTreeMap::new(), reservation };
                new.insert((Some(message), queues.reserve(ENTRY_BYTES)))
            }
        };
        let Some(message) = slot else { return Ok(()) };
        if message.length != length {
            return Err(LinkError::Malformed("its pieces disagree about its length".into()));
        }
        message.add(id.index as usize * PIECE_BYTES, bytes, queues);

        let mut deliver = |slot: &mut Option<Arriving>| {
            if let Some(whole) = slot.take_if(|message| message.start.len() == message.length) {
                self.held_bytes -= whole.length;
                queues.push_incoming(whole.start, whole.reservation);
            }
            slot.is_none()
        };
        if !id.is_ordered {
            deliver(slot);
        }
        let first = sequence.next;
        while let Entry::Occupied(mut next) = sequence.later.entry(sequence.next)
            && deliver(&mut next.get_mut().0)
        {
            drop(next.remove());
            sequence.next += 1;
        }
        self.held_bytes -= ENTRY_BYTES * (sequence.next - first) as usize;
        Ok(())
    }
}

impl Arriving {
    fn add(&mut self, offset: usize, bytes: &[u8], queues: &LinkQueues) {
        if offset > self.start.len() {
            let early = self.early.entry(offset);
            early.or_insert_with(|| (bytes.into(), queues.reserve(bytes.len() + ENTRY_BYTES)));
        } else if offset == self.start.len() {
            self.start.extend_from_slice(bytes);
            while let Some((bytes, _)) = self.early.remove(&self.start.len()) {
                self.start.extend_from_slice(&bytes);
            }
        }
    }
}
