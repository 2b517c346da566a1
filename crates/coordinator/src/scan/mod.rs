//! Runs one scan, from its request in the ledger to its published rows.
//!
//! [`driver`] chooses the site set, while [`own_watch`] or [`pass_watch`] gives each [`observation`] of the sites to a
//! [`failure_detector`].
//! [`plan`] has those sites admit the scan and fit its null model. [`batch_runner`] then hands its
//! batches to [`group`], which runs and publishes them together with those of other scans. Last,
//! [`heterogeneity`] has the sites test the leads on request, and [`quality`] has them check their data against the rows.

mod batch_runner;
mod driver;
mod failure_detector;
mod freeze_cache;
mod group;
mod heterogeneity;
mod masks;
mod observation;
mod own_watch;
mod pass_watch;
mod plan;
mod plan_turns;
mod quality;
mod stored_plans;
mod throughput;
mod upgrade;
mod waits;

use crate::completions::Completions;
use crate::slots::Slots;
pub(crate) use driver::{RunError, drive};
pub(crate) use freeze_cache::FreezeCache;
pub(crate) use stored_plans::StoredPlans;
pub(crate) use throughput::ProgressStats;
pub(crate) use waits::{LiveWaits, SiteWait, WaitCause, WaitGrowth, duplicate_gateway_notice};

/// What the scans that one coordinator drives share with each other.
#[derive(Default)]
pub(crate) struct SharedByScans {
    pub slots: Slots,
    plan_turns: plan_turns::PlanTurns,
    pub schedulers: group::BatchSchedulers,
    watches: pass_watch::PassWatches,
    pub publications: throughput::PublicationTimes,
    heterogeneity_permits: heterogeneity::HeterogeneityPermits,
    quality_permits: quality::QualityPermits,
    pub completions: Completions,
}
