//! Fits one batch of variants for all scans of a scan group, with one message in each round.
//!
//! The scans share their rounds and their workers' reads of the genotypes, and no arithmetic.
//! [`per_scan`] runs [`fit_with_columns`] for each of them, which sees only its own model and its own totals.
//!
//! That must stay so. A coordinator chooses the groups, and can run a variant twice. If a scan's sums
//! depended on its group, a site could subtract the two totals, and the difference might be another
//! site's alone. `docs/shared-pass.md` has the argument.

mod per_scan;
mod row_bytes;

use cofit_core::{DisclosureThresholds, SecureSum, VariantIndex};

use crate::batch::fit_with_columns;
use crate::{BatchError, FittedBatch, IterationBudget, Partials, SiteModel, Task};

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

    /// Notes that only this many rows of all members are unfinished, a number that all sites share.
    fn note_rows_left(&mut self, _rows: usize) {}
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
) -> Result<Vec<FittedBatch>, GroupError> {
    let rows = members.iter().map(|member| member.variants.len()).collect();
    per_scan::for_each_member(rows, sum, workers, |member, mut sum, mut workers| {
        let GroupMember { model, variants } = members[member];
        async move {
            fit_with_columns(model, thresholds, variants, budget, &mut sum, &mut workers).await
        }
    })
    .await
}
