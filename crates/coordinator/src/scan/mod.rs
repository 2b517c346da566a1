//! Runs one scan, from its request in the ledger to its published rows.
//!
//! [`driver`] chooses the site set, with the help of [`failure_detector`]. [`plan`] has those sites
//! admit the scan. [`batch_runner`] then runs and publishes its batches, in the order that
//! [`batch_scheduler`] gives and as many at a time as [`window`] allows.

mod batch_runner;
mod batch_scheduler;
mod driver;
mod failure_detector;
mod freeze_cache;
mod plan;
mod quality;
mod throughput;
mod waits;
mod window;

pub(crate) use batch_scheduler::BatchSchedulers;
pub(crate) use driver::{RunError, drive};
pub(crate) use freeze_cache::FreezeCache;
pub(crate) use throughput::ProgressStats;
pub(crate) use waits::{SiteWait, WaitCause, duplicate_gateway_notice};
