//! Remembers that a peer is being turned away because it runs another release.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

use crate::HandshakeError;

/// How long after a peer's last attempt it is still reported. A node tries again every second.
const REPORT_TIME: Duration = Duration::from_secs(5);

/// The protocol version with which a peer has lately failed its handshake.
#[derive(Default)]
pub struct OtherProtocol(Mutex<Option<(u32, Instant)>>);

impl OtherProtocol {
    /// Takes note of `error`, if it says that the versions differ.
    pub fn note(&self, error: &HandshakeError) {
        if let HandshakeError::Version(version) = error {
            *self.0.lock().expect("no holder panicked") = Some((*version, Instant::now()));
        }
    }

    /// Returns the peer's version, unless it has stopped trying.
    pub fn get(&self) -> Option<u32> {
        let last = *self.0.lock().expect("no holder panicked");
        last.filter(|(_, at)| at.elapsed() < REPORT_TIME).map(|(version, _)| version)
    }
}
