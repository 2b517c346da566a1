//! A gateway's path for rows, from the workers' partial sums to the masked upload and back.
//!
//! - The [`worker_pool`] has the site's workers read the genotypes.
//! - [`ScanGroup::fit`] fits the variants of some scans, within the limits of [`row_memory`].
//! - [`rounds`] masks each sum, uploads it and checks its total. With [`saved_rounds`], an interrupted job
//!   goes on where it stopped.
//!
//! This crate decides nothing about what may be fitted. The gateway does that first, and is known here
//! only as a [`JobLink`](rounds::JobLink).

mod boxed_sum;
pub mod first_read_turns;
pub mod job_stage;
pub mod rounds;
pub mod row_memory;
pub mod saved_rounds;
mod scan_group;
pub mod worker_pool;

pub use boxed_sum::BoxedSum;
pub use scan_group::ScanGroup;

/// An error that is only ever logged or turned into a message.
type BoxError = Box<dyn std::error::Error + Send + Sync>;
