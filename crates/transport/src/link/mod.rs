//! Implements a link: a sender and a receiver for the node, and a background task that moves bytes
//! between them and the stream.

mod budget;
mod driver;
mod queues;
mod striped;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cofit_masking::PublicKey;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};

pub(crate) use self::driver::BUFFER_BYTES;
use crate::frame::{self, Frame, PREFIX_BYTES};
use crate::{HEARTBEAT_INTERVAL, LinkError};
pub use budget::{MemoryBudget, MemoryPool, Reservation, SharedCharge};
use queues::LinkQueues;
pub use striped::PacketLoss;
pub(crate) use striped::{
    Connection, CountPackets, MAX_CONNECTIONS, MoreConnections, PacketCounts,
};

/// A decoded message may take this much more memory than its link's frame limit.
const DECODING_SLACK_BYTES: usize = 64 << 10;

/// A two-way stream of messages to one authenticated peer. It keeps their order, unless they have another
/// [`Precedence`](crate::Precedence).
pub struct Link {
    /// The key that the peer has proved to hold.
    pub peer: PublicKey,
    /// The half that sends messages.
    pub sender: Sender,
    /// The half that receives messages. Dropping it closes the link.
    pub receiver: Receiver,
}

impl Link {
    /// Starts a link over `stream`. The caller must have checked that `peer` is at its other end.
    ///
    /// # Panics
    ///
    /// Panics if it is called outside a Tokio runtime.
    pub fn over(stream: impl AsyncRead + AsyncWrite + Send + 'static, peer: PublicKey) -> Self {
        Self::driven_by(|queues| driver::run(stream, queues), peer)
    }

    /// Starts a striped link.
    pub(crate) fn striped(first: Connection, more: MoreConnections, peer: PublicKey) -> Self {
        Self::driven_by(|queues| striped::run(first, more, queues), peer)
    }

    fn driven_by<F: Future<Output = ()> + Send + 'static>(
        driver: impl FnOnce(Arc<LinkQueues>) -> F,
        peer: PublicKey,
    ) -> Self {
        let queues = Arc::new(LinkQueues::new());
        // The task is detached so that it can flush queued messages. It ends soon after the link.
        tokio::spawn(driver(queues.clone()));
        let receiver = Receiver { queues: queues.clone(), last_frame_bytes: 0, last: None };
        Self { peer, sender: Sender { queues }, receiver }
    }

    /// Charges this link's memory to `budget`. The link ends if it takes the budget over its limit.
    ///
    /// # Panics
    ///
    /// Panics if the link already has a budget.
    pub fn set_budget(&self, budget: &MemoryBudget) {
        self.sender.queues.usage.set_budget(budget);
        drop(self.sender.reserve(0));
    }
}

/// The sending half of a [`Link`]. Clones send on the same link.
#[derive(Clone)]
pub struct Sender {
    queues: Arc<LinkQueues>,
}

impl Sender {
    /// Queues a message to be sent.
    ///
    /// This never blocks and reports no error. If the link has ended, the message is dropped, and
    /// the [`Receiver`] reports why.
    pub fn send<T: Serialize + ?Sized>(&self, message: &T) {
        self.queues.push_outgoing(Frame::of(message));
    }

    /// Queues a message that is already encoded, as [`Sender::send`] does.
    pub fn send_frame(&self, frame: &Frame) {
        self.queues.push_outgoing(frame.clone());
    }

    /// Has both ends slow their messages that [give way](crate::Precedence::GivesWay), so that the others do not
    /// wait behind them. That begins with the next message, and lasts for a few seconds.
    pub fn make_way(&self) {
        self.queues.must_make_way.store(true, Relaxed);
    }

    /// Describes the link's loss of packets, if that has lately held it back.
    pub fn packet_loss(&self) -> Option<PacketLoss> {
        self.queues.packet_loss()
    }

    /// Counts memory that the node keeps for this peer. The link ends if that exceeds its budget.
    pub fn reserve(&self, bytes: usize) -> Reservation {
        self.queues.reserve(bytes)
    }

    /// Like [`Sender::reserve`], for memory that other links may count too, with the same `charge`.
    pub fn reserve_shared(&self, bytes: usize, charge: &SharedCharge) -> Reservation {
        self.queues.reserve_shared(bytes, charge)
    }

    /// Ends the link. Messages that were already queued get a short time to be sent.
    pub fn close(&self) {
        self.queues.abandon(LinkError::Closed);
    }

    /// Returns whether the link has ended, for any reason.
    pub fn is_closed(&self) -> bool {
        self.queues.has_ended()
    }

    /// Returns how long the peer has sent nothing, in whole heartbeat intervals. Time for which
    /// this process was paused does not count.
    pub fn silent_for(&self) -> Duration {
        HEARTBEAT_INTERVAL * self.queues.silent_ticks.load(Relaxed).saturating_sub(1)
    }

    /// Returns the number of queued bytes that have not yet been written to the stream.
    pub fn backlog_bytes(&self) -> usize {
        self.queues.backlog_bytes.load(Relaxed)
    }
}

/// The receiving half of a [`Link`]. Dropping it closes the link.
pub struct Receiver {
    queues: Arc<LinkQueues>,
    last_frame_bytes: usize,
    /// The memory of the last message, which is counted until the next one is requested.
    last: Option<Reservation>,
}

impl Receiver {
    /// Waits for the next message, and decodes it as a `T`.
    ///
    /// # Errors
    ///
    /// Returns the reason why the link ended. If the peer went away, all that it sent is delivered
    /// first. A message that is too large or malformed ends the link.
    ///
    /// # Cancel safety
    ///
    /// This is cancel safe: no message is lost if the future is dropped.
    pub async fn recv<T: DeserializeOwned>(&mut self) -> Result<T, LinkError> {
        tokio::task::coop::consume_budget().await;
        self.last = None;
        let message = self.queues.pop_incoming().await.and_then(|(bytes, reservation)| {
            self.last_frame_bytes = PREFIX_BYTES + bytes.len();
            let limit = self.queues.frame_limit().saturating_add(DECODING_SLACK_BYTES);
            let (message, memory_bytes) = frame::decode(&bytes, limit)?;
            drop(reservation);
            self.last = Some(self.queues.reserve(size_of::<T>() + memory_bytes));
            Ok(message)
        });
        message.inspect_err(|error| self.queues.abandon(error.clone()))
    }

    /// Returns the size on the wire of the last message received.
    pub fn last_frame_bytes(&self) -> usize {
        self.last_frame_bytes
    }

    /// Returns the reservation for the last message received, so that a node that keeps the message
    /// goes on counting it against the peer's budget.
    pub fn keep_last(&mut self) -> Reservation {
        self.last.take().unwrap_or_else(|| self.queues.reserve(0))
    }

    /// Limits the size of a message, both on the wire and once decoded. The default is 256 MiB.
    ///
    /// The limit applies from the next [`recv`](Self::recv) on, even to messages that have already
    /// arrived.
    pub fn set_frame_limit(&mut self, bytes: usize) {
        self.queues.set_frame_limit(bytes);
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.queues.abandon(LinkError::Closed);
    }
}
