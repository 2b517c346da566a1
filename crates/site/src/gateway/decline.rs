//! The reason that a site gives for declining a job.

/// Says why this site will not finish a job, and what its operator can do about it.
///
/// The text is sent to the coordinator, so it must not contain participant data.
#[derive(Clone)]
pub(super) struct DeclineReason(pub String);

impl<T: Into<String>> From<T> for DeclineReason {
    fn from(reason: T) -> Self {
        Self(reason.into())
    }
}
