//! The reason that a site gives for declining a job.

pub(super) use cofit_protocol::site::DeclineReason;

/// The reason that a gateway does not act on a coordinator's message.
#[derive(Debug, thiserror::Error)]
pub(super) enum Rejection {
    /// The site already runs as many jobs of this kind as it may.
    #[error("too many jobs")]
    Busy,
    /// The request that the message names has expired by this site's clock.
    #[error("{}", DeclineReason::Expired)]
    Expired,
    /// The message does not fit what the site knows.
    #[error("{0}")]
    Invalid(String),
}

impl<T: Into<String>> From<T> for Rejection {
    fn from(reason: T) -> Self {
        Self::Invalid(reason.into())
    }
}
