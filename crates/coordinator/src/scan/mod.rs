//! Runs one scan, from its request in the ledger to its published rows.
//!
//! [`driver`] chooses the site set, with the help of [`observation`] and [`failure_detector`].
//! [`plan`] has those sites admit the scan and fit its null model. [`batch_runner`] then hands its
//! batches to [`group`], which runs and publishes them together with those of other scans. Last,
//! [`heterogeneity`] has the sites test the leads on request, and [`quality`] has them check their data against the rows.

mod batch_runner;
mod driver;
mod failure_detector;
mod freeze_cache;
mod group;
mod heterogeneity;
mod observation;
mod plan;
mod plan_turns;
mod quality;
mod stored_plans;
mod throughput;
mod upgrade;
mod waits;

pub(crate) use driver::{RunError, drive};
pub(crate) use freeze_cache::FreezeCache;
pub(crate) use group::BatchSchedulers;
pub(crate) use heterogeneity::MAX_HETEROGENEITY_JOBS;
pub(crate) use plan_turns::PlanTurns;
pub(crate) use quality::QualityPermits;
pub(crate) use throughput::{ProgressStats, PublicationTimes};
pub(crate) use waits::{LiveWaits, SiteWait, WaitCause, WaitGrowth, duplicate_gateway_notice};
