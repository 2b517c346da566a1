//! Fits the variants of a scan group with the site's workers.

use std::sync::Arc;

use cofit_core::{DisclosureThresholds, VariantIndex};
use cofit_regression::{FittedBatch, GroupError, GroupMember, IterationBudget, fit_group};
use futures::future::BoxFuture;

use crate::BoxedSum;
use crate::row_memory::{RowMemory, WorkersWithinMemory};
use crate::worker_pool::{BatchSession, SharedModel};

/// The members of a job that are fitted together. Each slice has one element for each of them.
pub struct ScanGroup<'a> {
    /// Each member's model.
    pub models: &'a [Arc<SharedModel>],
    /// Each member's variants, in ascending order. The disclosure rules must allow all of them.
    pub variants: &'a [&'a [VariantIndex]],
    /// Each member's index in the job.
    pub indices: &'a [usize],
    /// The number of the job's rows that are fitted after these, with other models.
    pub later_rows: usize,
}

impl<'a> ScanGroup<'a> {
    /// Does what [`fit_group`] does, and has the same errors and cancel safety.
    ///
    /// The future is boxed, and the function is not generic, so that the whole fit is compiled once, in
    /// this crate.
    #[inline(never)]
    pub fn fit(
        self,
        thresholds: &'a DisclosureThresholds,
        budget: IterationBudget,
        session: &'a mut BatchSession,
        memory: &'a mut RowMemory,
        mut sum: &'a mut dyn BoxedSum,
    ) -> BoxFuture<'a, Result<Vec<FittedBatch>, GroupError>> {
        let Self { models, variants, indices, later_rows } = self;
        let members = models.iter().zip(variants);
        let members: Vec<_> = members
            .map(|(shared, &variants)| GroupMember { model: &shared.model, variants })
            .collect();
        Box::pin(async move {
            let mut workers = WorkersWithinMemory {
                workers: session.workers(models),
                memory,
                models,
                indices,
                later_rows,
            };
            fit_group(&members, thresholds, budget, &mut sum, &mut workers).await
        })
    }
}
