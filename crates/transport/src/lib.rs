//! Links between nodes: length-prefixed postcard frames, with heartbeats, over any byte stream.
//!
//! Real nodes use mutual TLS 1.3 with pinned keys ([`listen`], [`TlsDialer`]). All timing is
//! `tokio::time`, so the same links run over in-memory pipes on a paused clock.

mod frame;
mod handshake;
mod link;
mod net;
mod task;
mod tls;

pub use frame::Frame;
pub use handshake::{HandshakeError, handshake, request_health};
pub use link::{
    DEAD_AFTER, HEARTBEAT, Link, LinkError, MemoryBudget, Receiver, Reservation, Sender,
};
pub use net::{Dial, Listener, TlsDialer, listen};
pub use task::{AbortOnDrop, spawn};
pub use tls::Allowed;
