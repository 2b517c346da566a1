//! Communicates with the sites.
//!
//! [`connections`] holds each site's link, [`exchange`] collects the replies to one request, and
//! [`epoch`] uses both to run a job's rounds of secure aggregation. [`debts`] lists the replies that
//! are still awaited.

mod census;
mod connections;
mod debts;
mod epoch;
mod exchange;
mod job_context;
mod job_progress;
mod look_ups;
mod overruns;
mod pairs;
mod steadiness;

pub(crate) use self::job_progress::JobProgress;
pub(crate) use census::{Census, SiteState, TICK};
pub(crate) use connections::{MAX_SILENCE, SiteConnections};
pub(crate) use debts::{Queue, Receipt};
pub(crate) use epoch::{
    AttemptHistory, CertifiedOutput, EpochManager, JobAttempts, JobFailure, UploadedBytes,
};
pub(crate) use exchange::Callback;
pub(crate) use job_context::SharedJobContext;
