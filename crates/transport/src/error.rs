//! Defines the ways in which a link can end.

use crate::SILENCE_TIMEOUT;

/// The reason why a link ended. Every error is final, so the caller must open a new link.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    /// One of the two ends closed the link.
    #[error("the link was closed")]
    Closed,
    /// Nothing arrived for [`SILENCE_TIMEOUT`], not even a heartbeat.
    #[error("the peer has sent nothing for {} seconds", SILENCE_TIMEOUT.as_secs())]
    TimedOut,
    /// The underlying stream failed with this I/O error.
    #[error("the link broke: {0}")]
    Broken(String),
    /// Too many bytes were waiting to be sent.
    #[error("the peer has stopped reading what we send")]
    Backlog,
    /// A message's encoded size is above the link's frame limit.
    #[error("the peer began a message of {bytes} bytes, where the limit is {limit}")]
    TooLarge {
        /// The size that the peer announced.
        bytes: usize,
        /// The frame limit, in bytes.
        limit: usize,
    },
    /// A message would take too much memory once decoded.
    #[error("the peer sent a message that would take over {limit} bytes of memory")]
    DecodedTooLarge {
        /// The memory that it was allowed, in bytes.
        limit: usize,
    },
    /// The peer's links together exceeded their [`MemoryBudget`](crate::MemoryBudget).
    #[error(
        "the peer asked for more than the {} MB that it may have this node hold; \
         if its work needs that, raise `peer_memory_mb`", limit / 1_000_000
    )]
    OverBudget {
        /// The budget, in bytes.
        limit: usize,
    },
    /// A message is not a valid encoding of the expected type.
    #[error("the peer sent a malformed message ({0}); check that both run the same version")]
    Malformed(String),
}
