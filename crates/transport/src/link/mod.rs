//! One link: two handles for the node, and a task that pumps bytes between them and the stream.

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
use queues::Queues;

pub const HEARTBEAT: Duration = Duration::from_secs(1);
/// A link is dead once we have listened for this long and not one byte has come.
pub const DEAD_AFTER: Duration = Duration::from_secs(10);

/// Why a link ended. Every one of these is final.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    #[error("the link was closed")]
    Closed,
    #[error("the peer has sent nothing for {} seconds", DEAD_AFTER.as_secs())]
    Silent,
    #[error("the link broke: {0}")]
    Broken(String),
    #[error("the peer has stopped reading what we send")]
    Backlog,
    #[error("the peer began a message of {bytes} bytes, where the limit is {limit}")]
    TooLarge { bytes: usize, limit: usize },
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
        let receiver = Receiver { queues: queues.clone(), last_frame_bytes: 0 };
        Self { peer, sender: Sender { queues }, receiver }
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
}

impl Receiver {
    /// Cancel-safe. All that the peer sent before it went away comes before the error.
    pub async fn recv<T: DeserializeOwned>(&mut self) -> Result<T, LinkError> {
        tokio::task::coop::consume_budget().await;
        let message = self.queues.pop_incoming().await.and_then(|bytes| {
            self.last_frame_bytes = PREFIX_BYTES + bytes.len();
            frame::decode(&bytes)
        });
        message.inspect_err(|error| self.queues.abandon(error.clone()))
    }

    /// The size on the wire of the message that `recv` last gave.
    pub fn last_frame_bytes(&self) -> usize {
        self.last_frame_bytes
    }

    /// Holds from the next `recv` on, however far the peer has run ahead. The default is 256 MiB.
    pub fn set_frame_limit(&mut self, bytes: usize) {
        self.queues.set_frame_limit(bytes);
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.queues.abandon(LinkError::Closed);
    }
}
