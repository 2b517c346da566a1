//! Admission, in which the sites apply the disclosure checks to scans before those may run.
//!
//! The checks compare each scan with the *history* of admitted scans. A scan that fails them is
//! held until an approver releases it. A *rebuild* updates the history after sites have corrected
//! their data or participants have withdrawn.
//!
//! [`state`] is what the ledger's events say about admission. [`job`] runs one job on the history,
//! [`decide`] chooses the scans that are checked together, [`turns`] orders those jobs, and [`requests`] serves approvers and
//! sites' operators.

mod decide;
mod earlier_holds;
mod job;
mod requests;
mod state;
mod turns;

pub(crate) use decide::{AdmissionQueues, Applicant};
pub(crate) use earlier_holds::check_earlier_holds;
pub(crate) use state::{AdmissionEvent, HistoryIndex, ScanAdmission};
