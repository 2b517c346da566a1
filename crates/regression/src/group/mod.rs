//! Fits one batch of variants for all scans of a scan group, with one message in each round.
//!
//! Scans with similar covariates form a [`subgroup`], and take their [`first_visit`] together, which
//! fits most variants from one Taylor series. The fits that it leaves [`unfinished`], and the scans
//! that are in no subgroup, go through the stages of [`fit_batch`](crate::fit_batch). [`per_scan`]
//! runs those stages for all scans at once.

mod carrier_limits;
mod columns;
mod first_visit;
pub(crate) mod packing;
mod per_scan;
mod row_bytes;
mod subgroup;
mod task;
mod unfinished;
mod union;

use std::iter::zip;
use std::sync::Arc;

use cofit_core::{DisclosureThresholds, Row, SecureSum, VariantIndex};

pub use self::columns::DirectionColumns;
use self::subgroup::Subgroup;
pub use self::task::{
    GroupShape, SeriesRequest, SharedPartials, SharedTask, SharedWork, Tally, series,
};
pub use self::union::CovariateUnion;
use crate::batch::{BatchContext, Called, fit_called, pool_exact_means};
use crate::{BatchError, IterationBudget, Partials, SiteModel, Task};

/// One scan of a scan group, with its share of a batch.
#[derive(Clone, Copy)]
pub struct GroupMember<'a> {
    /// The scan's model at this site.
    pub model: &'a SiteModel,
    /// The variants to fit, in ascending order.
    pub variants: &'a [VariantIndex],
}

/// Computes sums over one site's genotypes, on behalf of [`fit_group`].
pub trait GroupWorkers: Send {
    /// Runs each task under the model of the member with that index, and returns one reply for each
    /// task, in order. Tasks on the same chunk should share its decoding.
    fn run(&mut self, tasks: Vec<(usize, Task)>) -> impl Future<Output = Vec<Partials>> + Send;

    /// Runs each task for the members with those indices, of which the first is the leader, and
    /// returns one reply for each task, in order.
    fn run_shared(
        &mut self,
        tasks: Vec<(Arc<[usize]>, SharedTask)>,
    ) -> impl Future<Output = Vec<SharedPartials>> + Send;
}

/// The reason why this site cannot finish a scan group's batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{cause}")]
pub struct GroupError {
    /// The index of the member without which the others could go on, if there is one.
    pub member: Option<usize>,
    /// What went wrong.
    pub cause: BatchError,
}

/// Fits each member's variants, and returns each member's rows in the order of its variants.
///
/// Every site calls this at once, with the same members in the same order, and gets the same rows.
///
/// # Errors
///
/// Fails as soon as one member does, before anything more is uploaded. The other sites do not know
/// of the failure, so this site could only go on by sending a placeholder for that member. The
/// caller runs the batch again without it.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites, so it must not be used again.
pub async fn fit_group(
    members: &[GroupMember<'_>],
    thresholds: &DisclosureThresholds,
    budget: IterationBudget,
    sum: &mut impl SecureSum,
    workers: &mut impl GroupWorkers,
) -> Result<Vec<Vec<Row>>, GroupError> {
    let seeds = first_visit::dither_seeds(members, sum.site_index());
    let subgroups = match budget {
        IterationBudget::FirstPass => Subgroup::divide(members),
        // These variants have failed a first pass, and each member has others.
        IterationBudget::UntilConverged => Vec::new(),
    };
    let visits = first_visit::run(subgroups, thresholds, &seeds, sum, workers).await?;
    let mut visited: Vec<Option<(Vec<Row>, Vec<Called>)>> = members.iter().map(|_| None).collect();
    for visit in visits {
        let unfinished = unfinished::collect(&visit);
        for (&member, both) in zip(&*visit.subgroup.indices, zip(visit.rows, unfinished)) {
            visited[member] = Some(both);
        }
    }
    per_scan::for_each_member(members.len(), sum, workers, |member, mut sum, mut workers| {
        let (GroupMember { model, variants }, visited) = (members[member], visited[member].take());
        async move {
            let (sum, workers) = (&mut sum, &mut workers);
            let Some((mut rows, mut unfinished)) = visited else {
                return crate::fit_batch(model, thresholds, variants, budget, sum, workers).await;
            };
            let mut context = BatchContext { model, sum, workers };
            pool_exact_means(&mut context, &mut unfinished).await?;
            fit_called(&mut context, unfinished, None, budget, &mut rows).await?;
            rows.sort_by_key(|row| row.variant);
            Ok(rows)
        }
    })
    .await
}
