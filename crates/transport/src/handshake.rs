use std::time::Duration;

use cofit_core::{Digest, PROTOCOL_VERSION};
use serde::de::DeserializeOwned;

use crate::{Link, LinkError};

const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum HandshakeError {
    #[error(
        "the peer speaks protocol version {0} and this node version {PROTOCOL_VERSION}; \
         install the same cofit release on both"
    )]
    Version(u32),
    #[error(
        "the peer pins charter {theirs:?} and this node {ours:?}; \
         give both the same file, and compare them with `cofit charter check`"
    )]
    Charter { ours: Digest, theirs: Digest },
    #[error("the peer pins no charter, so it is a worker or `cofit doctor`")]
    Unpinned,
    #[error("the peer did not answer")]
    TimedOut,
    #[error(transparent)]
    Link(#[from] LinkError),
}

/// The first frame each way on every link. Its form never changes, so that any two releases can
/// at least tell each other that they differ. Workers pin no charter.
pub async fn handshake(link: &mut Link, charter: Option<Digest>) -> Result<(), HandshakeError> {
    compare(charter, exchange(link, charter).await?)
}

/// Asks a coordinator that should pin `charter` how things stand.
pub async fn request_health<T: DeserializeOwned>(
    link: &mut Link,
    charter: Digest,
) -> Result<T, HandshakeError> {
    compare(Some(charter), exchange(link, None).await?)?;
    hear(link).await
}

async fn exchange(link: &mut Link, ours: Option<Digest>) -> Result<Option<Digest>, HandshakeError> {
    link.sender.send(&(PROTOCOL_VERSION, ours));
    let (version, theirs): (u32, Option<Digest>) = hear(link).await?;
    if version == PROTOCOL_VERSION { Ok(theirs) } else { Err(HandshakeError::Version(version)) }
}

async fn hear<T: DeserializeOwned>(link: &mut Link) -> Result<T, HandshakeError> {
    let answer = tokio::time::timeout(PATIENCE, link.receiver.recv()).await;
    Ok(answer.map_err(|_| HandshakeError::TimedOut)??)
}

fn compare(ours: Option<Digest>, theirs: Option<Digest>) -> Result<(), HandshakeError> {
    match theirs {
        _ if theirs == ours => Ok(()),
        None => Err(HandshakeError::Unpinned),
        Some(theirs) => Err(HandshakeError::Charter { ours: ours.unwrap_or_default(), theirs }),
    }
}
