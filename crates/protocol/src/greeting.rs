use std::time::Duration;

use cofit_study::Digest;
use cofit_transport::{Link, LinkError};

/// Raise this with any change to a message, a record, or the arithmetic that sites share.
pub const PROTOCOL_VERSION: u32 = 1;

const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum GreetingError {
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
    #[error("the peer did not answer")]
    Silent,
    #[error(transparent)]
    Link(#[from] LinkError),
}

/// The first frame each way on every link. Its form never changes, so that any two releases can
/// at least tell each other that they differ. Workers pin no charter.
pub async fn greet(link: &mut Link, charter: Option<Digest>) -> Result<(), GreetingError> {
    link.sender.send(&(PROTOCOL_VERSION, charter));
    let answer = tokio::time::timeout(PATIENCE, link.receiver.recv()).await;
    let (version, theirs): (u32, Option<Digest>) = answer.map_err(|_| GreetingError::Silent)??;
    if version != PROTOCOL_VERSION {
        return Err(GreetingError::Version(version));
    }
    if theirs != charter {
        let (ours, theirs) = (charter.unwrap_or_default(), theirs.unwrap_or_default());
        return Err(GreetingError::Charter { ours, theirs });
    }
    Ok(())
}
