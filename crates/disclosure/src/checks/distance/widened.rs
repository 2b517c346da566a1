//! Tests [who is analysed](super::people) again, if a repeat has more variants than the scan that passed.
//!
//! A set that is close to a look-up may have been approved since. That exposed their difference only at
//! the variants which both had tested.

use std::collections::BTreeMap;

use cofit_core::SecureSum;

use super::Distance;
use super::people::{self, Comparison};
use crate::checks::column::Role;
use crate::checks::coverage::approved_variants;
use crate::checks::evaluate::Evaluator;
use crate::checks::history::{HistoryError, Known, Values};
use crate::checks::job::{CheckJob, Target};
use crate::checks::pair::Pairs;
use crate::counts::count_sites;

/// Returns the results of those `sets` of the job that are such repeats. It takes no round unless the
/// history has an approved set.
pub(super) async fn sum(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    sets: &[usize],
    evaluator: &Evaluator<'_>,
    values: &Values<'_>,
    sum: &mut impl SecureSum,
) -> Result<BTreeMap<usize, Distance>, HistoryError> {
    let is_set = |known: &&Known| known.entry.spec.role == Role::Analysed;
    let is_approved =
        |known: &&Known| known.entry.standing.has_approved_distance(&known.entry.spec);
    let approved = Vec::from_iter(job.view.entries.iter().filter(is_set).filter(is_approved));
    let (mut repeats, mut are_covered) = (Vec::new(), Vec::new());
    for &column in sets.iter().filter(|_| !approved.is_empty()) {
        let Some(own) = job.scan_of(column).map(|scan| scan.submission) else { continue };
        let mut repeated = pairs
            .notable_targets(column)
            .filter_map(|target| match target {
                Target::Entry(at) if pairs.pair(column, target).differs == 0 => {
                    Some(&job.view.entries[at]).filter(is_set)
                }
                _ => None,
            })
            .peekable();
        let theirs = Vec::from_iter(approved.iter().map(|it| approved_variants(job, own, it)));
        let covers = |known: &Known| {
            known.extent.is_none_or(|all| {
                job.variants_beside(own, known.scan())
                    .all(|own| theirs.iter().all(|&it| all.includes_overlap(own, it)))
            })
        };
        if repeated.peek().is_some() {
            repeats.push(column);
            are_covered.push(repeated.any(covers));
        }
    }
    let covered = repeats.into_iter().zip(count_sites(are_covered, sum).await);
    let tested = Vec::from_iter(covered.filter(|it| it.1 == 0).map(|it| it.0));
    let results =
        people::sum(job, pairs, Comparison::new(sets, &tested), evaluator, values, sum).await?;
    Ok(tested.into_iter().zip(results).collect())
}
