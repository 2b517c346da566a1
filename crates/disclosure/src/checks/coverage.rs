//! Finds the earlier approvals that cover a new column's outliers.
//!
//! Who is an outlier depends on every value of the column and on who is analysed. An approval
//! therefore covers only the same values, of the same people, in the same role. Being a repeat for
//! the pair check is not enough: a rebuild makes changed values count as one, and a registered
//! covariate is one whoever is analysed.
//!
//! People may only leave. An approval outlasts their withdrawal if every site keeps its smallest and
//! its largest value, since otherwise somebody else could take an outlier's place.

use std::collections::{BTreeMap, BTreeSet};

use super::evaluate::Evaluator;
use super::history::{Known, View};
use super::job::{CheckJob, Target};
use super::pair::Pairs;

/// Returns the entries of the history whose approval covers a column if [`has_changed`] is false at
/// every site. All sites reach the same list.
pub(crate) fn candidates(job: &CheckJob, pairs: &Pairs, column: usize) -> Vec<usize> {
    let Some(own) = job.scan_of(column).map(|scan| &scan.submission.scan) else {
        return Vec::new();
    };
    let spec = &job.columns[column].spec;
    let is_candidate = |&index: &usize| {
        let known = &job.view.entries[index];
        let Some(earlier) = known.scan().filter(|_| known.entry.standing.outliers_approved) else {
            return false;
        };
        let is_repeat = earlier.sites == own.sites
            && known.entry.spec.role == spec.role
            && pairs.pair(column, Target::Entry(index)).differs == 0;
        // A rerun on fewer sites repeats no column, but keeps what was approved for the whole scan.
        let is_rerun = earlier.id == own.id
            && own.sites.is_subset(&earlier.sites)
            && known.entry.spec == *spec;
        is_repeat || is_rerun
    };
    (0..job.view.entries.len()).filter(is_candidate).collect()
}

/// Returns whether this site's values of a column, or its analysed people, are not those that
/// the approval of `entry` covers.
pub(crate) fn has_changed(job: &CheckJob, column: usize, entry: usize) -> bool {
    let is_same = |column: usize, entry: usize| {
        job.view.entries[entry].approved == Some(job.columns[column].summary.digests.used)
    };
    let is_analysed_here = job
        .scan_of(column)
        .is_some_and(|scan| scan.submission.scan.sites.contains(job.consortium.me));
    let has_same_people =
        job.view.people_of(entry).is_some_and(|people| is_same(job.people_of(column), people));
    is_analysed_here && !(is_same(column, entry) && has_same_people)
}

/// Returns whether an `earlier` column of the same job has the values, people and role of `column`.
pub(crate) fn is_same_in_job(job: &CheckJob, pairs: &Pairs, column: usize, earlier: usize) -> bool {
    let is_same = |a: usize, b: usize| a == b || pairs.pair(a, Target::Column(b)).differs == 0;
    job.columns[column].spec.role == job.columns[earlier].spec.role
        && is_same(column, earlier)
        && is_same(job.people_of(column), job.people_of(earlier))
}

/// Returns, for each entry of the history, whether its approval extends to the values that it has once
/// the pending withdrawals are applied.
pub(crate) fn outlasts_withdrawals(view: &View, evaluator: &Evaluator) -> Vec<bool> {
    let mut outlasts = vec![false; view.entries.len()];
    if !evaluator.has_pending_withdrawals() {
        return outlasts;
    }
    let approved =
        (0..outlasts.len()).filter(|&i| view.entries[i].entry.standing.outliers_approved);
    let indices: BTreeSet<usize> =
        approved.flat_map(|index| view.people_of(index).into_iter().chain([index])).collect();
    let entries: Vec<&Known> = indices.iter().map(|&index| &view.entries[index]).collect();
    let mut changed_ranges = BTreeMap::new();
    for (index, before) in indices.into_iter().zip(evaluator.recompute(&entries, false)) {
        let known = &view.entries[index];
        let (Some(scan), Some(original)) = (known.scan(), known.original) else { continue };
        // The baseline is the column without the withdrawals that were pending at its approval.
        let is_unedited =
            before.is_some_and(|d| Some(d) == known.approved || d == original.baseline);
        let changed = changed_ranges
            .entry(&scan.recipe)
            .or_insert_with(|| evaluator.ranges_changed_by_withdrawals(&scan.recipe));
        outlasts[index] =
            is_unedited && changed.as_ref().is_some_and(|specs| !specs.contains(&known.entry.spec));
    }
    outlasts
}
