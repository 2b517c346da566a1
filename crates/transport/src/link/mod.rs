//! One link: two handles for the node, and a task that pumps bytes between them and the stream.

mod allowance;
mod pump;
mod queues;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cofit_masking::PublicKey;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::frame::{self, Frame, PREFIX_BYTES};
pub use allowance::{MemoryBudget, Reservation};
use queues::Queues;

pub const HEARTBEAT: Duration = Duration::from_secs(1);
/// A link is dead once we have listened for this long and not one byte has come.
pub const DEAD_AFTER: Duration = Duration::from_secs(10);
/// A message may take this much more than its link's frame limit, once decoded.
const DECODING_SLACK_BYTES: usize = 64 << 10;

/// Why a link ended. Every one of these is final.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    #[error("the link was closed")]
    Closed,
    #[error("the peer has sent nothing for {} seconds", DEAD_AFTER.as_secs())]
    TimedOut,
    #[error("the link broke: {0}")]
    Broken(String),
    #[error("the peer has stopped reading what we send")]
    Backlog,
    #[error("the peer began a message of {bytes} bytes, where the limit is {limit}")]
    TooLarge { bytes: usize, limit: usize },
    #[error("the peer sent a message that would take over {limit} bytes of memory")]
    DecodedTooLarge { limit: usize },
    #[error(
        "the peer asked for more than the {} MB that it may have this node hold; \
         if its work needs that, raise `peer_memory_mb`", limit / 1_000_000
    )]
    OverAllowance { limit: usize },
    #[error("the peer sent a malformed message ({0}); check that both run the same version")]
    Malformed(String),
}

pub struct Link {
    pub peer: PublicKey,
    pub sender: Sender,
    pub receiver: Receiver,
}

impl Link {
    /// The caller vouches that `peer` is who holds the stream's other end.
    pub fn over(stream: impl AsyncRead + AsyncWrite + Send + 'static, peer: PublicKey) -> Self {
        let queues = Arc::new(Queues::new());
        // Not tied to a handle, so that the last words get out: it ends soon after the receiver.
        tokio::spawn(pump::run(stream, queues.clone()));
        let receiver = Receiver { queues: queues.clone(), last_frame_bytes: 0, last: None };
        Self { peer, sender: Sender { queues }, receiver }
    }

    /// From now on the link ends if the peer's links together hold more than this. Call it once.
    pub fn set_budget(&self, allowance: &MemoryBudget) {
        self.sender.queues.account.set_budget(allowance);
        drop(self.sender.reserve(0));
    }
}

#[derive(Clone)]
pub struct Sender {
    queues: Arc<Queues>,
}

impl Sender {
    /// Never blocks and never fails: it is the receiver that learns when the link has ended.
    pub fn send<T: Serialize + ?Sized>(&self, message: &T) {
        self.queues.push_outgoing(Frame::of(message));
    }

    pub fn send_frame(&self, frame: &Frame) {
        self.queues.push_outgoing(frame.clone());
    }

    /// Counts memory that the node keeps for this peer. If it is too much, the link ends.
    pub fn reserve(&self, bytes: usize) -> Reservation {
        self.queues.reserve(bytes)
    }

    /// Ends the link. What was sent before still gets a short while to leave.
    pub fn close(&self) {
        self.queues.abandon(LinkError::Closed);
    }

    pub fn is_closed(&self) -> bool {
        self.queues.has_ended()
    }

    /// How long we have listened in vain, in whole heartbeats. Our own pauses do not count.
    pub fn silent_for(&self) -> Duration {
        HEARTBEAT * self.queues.silent_ticks.load(Relaxed).saturating_sub(1)
    }

    /// What has been sent and not yet handed to the stream.
    pub fn backlog_bytes(&self) -> usize {
        self.queues.backlog_bytes.load(Relaxed)
    }
}

/// Dropping it closes the link.
pub struct Receiver {
    queues: Arc<Queues>,
    last_frame_bytes: usize,
    /// For the last message, until the next is asked for.
    last: Option<Reservation>,
}

impl Receiver {
    /// Cancel-safe. All that the peer sent before it went away comes before the error.
    pub async fn recv<T: DeserializeOwned>(&mut self) -> Result<T, LinkError> {
        tokio::task::coop::consume_budget().await;
        self.last = None;
        let message = self.queues.pop_incoming().await.and_then(|(bytes, held)| {
            self.last_frame_bytes = PREFIX_BYTES + bytes.len();
            let limit = self.queues.frame_limit().saturating_add(DECODING_SLACK_BYTES);
            let (message, memory_bytes) = frame::decode(&bytes, limit)?;
            drop(held);
            self.last = Some(self.queues.reserve(size_of::<T>() + memory_bytes));
            Ok(message)
        });
        message.inspect_err(|error| self.queues.abandon(error.clone()))
    }

    /// The size on the wire of the message that `recv` last gave.
    pub fn last_frame_bytes(&self) -> usize {
        self.last_frame_bytes
    }

    /// Goes on counting the message that `recv` last gave, for a node that keeps it.
    pub fn keep_last(&mut self) -> Reservation {
        self.last.take().unwrap_or_else(|| self.queues.reserve(0))
    }

    /// For a message on the wire, and again once decoded. It holds from the next `recv` on, however
    /// far the peer has run ahead. The default is 256 MiB.
    pub fn set_frame_limit(&mut self, bytes: usize) {
        self.queues.set_frame_limit(bytes);
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.queues.abandon(LinkError::Closed);
    }
}
