//! Exchanges the first frames on a link, to check that both ends have the same protocol version and
//! belong to the same consortium. That is known by the digest of its charter's first edition.

use std::time::Duration;

use cofit_core::{Digest, PROTOCOL_VERSION};
use serde::de::DeserializeOwned;

use crate::{Link, LinkError};

/// How long to wait for each of the peer's frames.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);

/// The reason why a handshake failed.
#[derive(Debug, thiserror::Error)]
pub enum HandshakeError {
    /// The peer uses this other protocol version.
    #[error(
        "the peer speaks protocol version {0} and this node version {PROTOCOL_VERSION}; \
         install the same cofit release on both"
    )]
    Version(u32),
    /// The peer's charter has another first edition.
    #[error(
        "the peer's charter descends from {theirs:?} and this node's from {ours:?}; \
         give both the same file, and compare them with `cofit charter check`"
    )]
    Charter {
        /// The digest of this node's charter, or zeros if it has none.
        ours: Digest,
        /// The digest of the peer's charter.
        theirs: Digest,
    },
    /// The peer sent no charter digest, although this node expects one.
    #[error("the peer pins no charter, so it is a worker or `cofit doctor`")]
    Unpinned,
    /// The peer's frame did not arrive in time.
    #[error("the peer did not answer")]
    TimedOut,
    /// The link ended during the handshake.
    #[error(transparent)]
    Link(#[from] LinkError),
}

/// Sends this node's protocol version and charter digest, and compares them with the peer's.
///
/// This is the first frame in each direction on every link. Its format never changes, so that any
/// two releases can at least report that they differ. Workers have no charter, so both ends of a
/// worker's link pass `None`.
///
/// # Errors
///
/// Fails if the versions or charters differ, the peer does not answer, or the link ends.
///
/// # Cancel safety
///
/// This is not cancel safe. Drop the link if the future is dropped.
pub async fn handshake(link: &mut Link, charter: Option<Digest>) -> Result<(), HandshakeError> {
    compare(charter, exchange(link, charter).await?)
}

/// Asks a coordinator for its health report, which is of type `T`.
///
/// It sends a handshake without a charter digest, to which a coordinator responds with one report.
///
/// # Errors
///
/// Fails like [`handshake`], including when the coordinator's charter is not `charter`.
///
/// # Cancel safety
///
/// This is not cancel safe. Drop the link if the future is dropped.
pub async fn request_health<T: DeserializeOwned>(
    link: &mut Link,
    charter: Digest,
) -> Result<T, HandshakeError> {
    compare(Some(charter), exchange(link, None).await?)?;
    recv_with_timeout(link).await
}

async fn exchange(link: &mut Link, ours: Option<Digest>) -> Result<Option<Digest>, HandshakeError> {
    link.sender.send(&(PROTOCOL_VERSION, ours));
    let (version, theirs): (u32, Option<Digest>) = recv_with_timeout(link).await?;
    if version == PROTOCOL_VERSION { Ok(theirs) } else { Err(HandshakeError::Version(version)) }
}

async fn recv_with_timeout<T: DeserializeOwned>(link: &mut Link) -> Result<T, HandshakeError> {
    let answer = tokio::time::timeout(RESPONSE_TIMEOUT, link.receiver.recv()).await;
    Ok(answer.map_err(|_| HandshakeError::TimedOut)??)
}

fn compare(ours: Option<Digest>, theirs: Option<Digest>) -> Result<(), HandshakeError> {
    match theirs {
        _ if theirs == ours => Ok(()),
        None => Err(HandshakeError::Unpinned),
        Some(theirs) => Err(HandshakeError::Charter { ours: ours.unwrap_or_default(), theirs }),
    }
}
