//! Has the sites check scans against their history, and carries approvals and rebuilds to them.
//!
//! [`state`] is what the ledger's events say about admission. [`job`] runs one job on the history,
//! [`decide`] chooses the scans that are checked together, and [`requests`] serves approvers and
//! sites' operators.

mod decide;
mod job;
mod requests;
mod state;

pub(crate) use decide::{AdmissionQueues, Applicant};
pub(crate) use state::{AdmissionEvent, HistoryIndex, ScanAdmission};
