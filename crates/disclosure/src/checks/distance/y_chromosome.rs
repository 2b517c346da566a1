//! Applies the check of [who is analysed](super::people) again, to the people who have calls on Y.
//!
//! Two scans that differ in all women and one man differ on Y in that man alone. Only scans that may
//! test a variant on Y are compared, under either policy.

use std::collections::BTreeMap;

use cofit_core::SecureSum;

use super::people::{self, Comparison};
use super::{Distance, has_other_people};
use crate::checks::column::{CalledOnY, Role};
use crate::checks::evaluate::Evaluator;
use crate::checks::history::{HistoryError, Values, pack};
use crate::checks::job::{CheckJob, Target};
use crate::checks::pair::Pairs;
use crate::counts::count_sites;

/// Returns the results of those `sets` of the job that have not passed on Y before.
pub(super) async fn sum(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    sets: &[usize],
    y: &CalledOnY,
    evaluator: &Evaluator<'_>,
    values: &Values<'_>,
    sum: &mut impl SecureSum,
) -> Result<BTreeMap<usize, Distance>, HistoryError> {
    let variants = |column| job.scan_of(column).map(|scan| &scan.submission.variants);
    let has_y = |&column: &usize| variants(column).is_none_or(|it| it.end() > y.start);
    let columns = Vec::from_iter(sets.iter().copied().filter(has_y));
    let Some(list) = columns.iter().find_map(|&column| variants(column)) else {
        return Ok(BTreeMap::new());
    };
    let entries = &job.view.entries;
    let had_y = |entry: usize| entries[entry].extent?.reaches(y.start, list);
    let has_passed = |&column: &usize| {
        let vouches = |target| {
            let Target::Entry(at) = target else { return false };
            pairs.pair(column, target).differs == 0
                && had_y(at) == Some(true)
                && entries[at].entry.spec.role == Role::Analysed
                && entries[at].voters().is_some()
                && !has_other_people(job, pairs, column, target)
        };
        variants(column).is_none() || pairs.notable_targets(column).any(vouches)
    };
    let passed = count_sites(columns.iter().map(has_passed).collect(), sum).await;
    let tested = columns.iter().zip(passed).filter(|it| it.1 == 0).map(|it| *it.0);
    let tested = Vec::from_iter(tested);
    let comparison = Comparison {
        among: Some(pack(y.people.iter().copied()).into()),
        unrelated: (0..entries.len()).filter(|&entry| had_y(entry) == Some(false)).collect(),
        ..Comparison::new(&columns, &tested)
    };
    let results = people::sum(job, pairs, comparison, evaluator, values, sum).await?;
    Ok(tested.into_iter().zip(results).collect())
}
