use std::time::{Duration, SystemTime};

use cofit_core::Digest;
use cofit_transport::{Link, LinkError};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::analyst::{FreezeSummary, SiteHealth};

/// Raise this with any change to a message, a record, or the arithmetic that sites share.
pub const PROTOCOL_VERSION: u32 = 2;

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
    Silent,
    #[error(transparent)]
    Link(#[from] LinkError),
}

/// A coordinator's whole answer to a member that greets it without a charter. Such a link is never
/// taken for a site's, so it displaces no gateway.
#[derive(Serialize, Deserialize)]
pub struct HealthReport {
    pub clock: SystemTime,
    /// The site that asks, or all of them for an analyst or a coordinator.
    pub sites: Vec<SiteHealth>,
    pub freeze: Option<FreezeSummary>,
    /// Why the ledger is not being served or written, if it is not.
    pub ledger_trouble: Option<String>,
}

/// The first frame each way on every link. Its form never changes, so that any two releases can
/// at least tell each other that they differ. Workers pin no charter.
pub async fn greet(link: &mut Link, charter: Option<Digest>) -> Result<(), HandshakeError> {
    compare(charter, exchange(link, charter).await?)
}

/// Asks a coordinator that should pin `charter` how things stand.
pub async fn check_up(link: &mut Link, charter: Digest) -> Result<HealthReport, HandshakeError> {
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
    Ok(answer.map_err(|_| HandshakeError::Silent)??)
}

fn compare(ours: Option<Digest>, theirs: Option<Digest>) -> Result<(), HandshakeError> {
    match theirs {
        _ if theirs == ours => Ok(()),
        None => Err(HandshakeError::Unpinned),
        Some(theirs) => Err(HandshakeError::Charter { ours: ours.unwrap_or_default(), theirs }),
    }
}
