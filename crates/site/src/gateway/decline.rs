//! The reason that a site gives for declining a job.

pub(super) use cofit_protocol::site::DeclineReason;
