//! Connects nodes by links, which carry length-prefixed postcard messages and heartbeats over any
//! byte stream.
//!
//! Real nodes use mutual TLS 1.3 with pinned keys, through [`listen`] and [`TlsDialer`]. A link between a
//! site and a coordinator is [striped](TlsDialer::striped), and so may have several connections. All timing
//! uses `tokio::time`, so tests can run the same links over in-memory pipes on a paused clock.
//!
//! # Example
//!
//! ```
//! use cofit_masking::Identity;
//! use cofit_transport::Link;
//!
//! # #[tokio::main(flavor = "current_thread")]
//! # async fn main() -> Result<(), cofit_transport::LinkError> {
//! let (near, far) = tokio::io::duplex(4096);
//! let client = Link::over(near, Identity::generate().public());
//! let mut server = Link::over(far, Identity::generate().public());
//!
//! client.sender.send("hello");
//! assert_eq!(server.receiver.recv::<String>().await?, "hello");
//! # Ok(())
//! # }
//! ```

pub mod backoff;
pub mod blocking;
mod connection_limit;
mod error;
mod exchange;
mod frame;
mod handshake;
mod heartbeat;
mod link;
mod live;
mod net;
mod other_protocol;
mod proxy;
mod socket;
mod striping;
mod task;
mod tls;

pub use connection_limit::{ConnectionLimit, ConnectionUse};
pub use error::LinkError;
pub use exchange::{CharterExchange, KeyStanding};
pub use frame::{Frame, Precedence};
pub use handshake::{HandshakeError, handshake, request_health};
pub use heartbeat::{HEARTBEAT_INTERVAL, SILENCE_TIMEOUT};
pub use link::{
    Link, MemoryBudget, MemoryPool, PacketLoss, Receiver, Reservation, Sender, SharedCharge,
};
pub use live::Live;
pub use net::{Dial, HandshakeObserver, Listener, TlsDialer, UnexpectedKey, listen};
pub use other_protocol::OtherProtocol;
pub use proxy::{ProxyError, ProxyRules};
pub use task::{AbortOnDrop, spawn};
pub use tls::{KeyFilter, is_refusal_of};
