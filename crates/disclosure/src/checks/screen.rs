//! Finds the few entries of the history that the pair check must compare with each new column.
//!
//! Nearly every pair differs, counts and is objected to at every site. One round adds, for each entry,
//! how many of those bits are *not* set in its pairs with all of the job's columns. If that is zero,
//! all totals of those pairs are known. The number is a sum of the pair check's own totals, so it
//! reveals nothing more.

use std::collections::BTreeSet;

use cofit_core::SecureSum;

use super::history::Known;
use super::job::{CheckJob, Target};
use super::pair::Comparer;
use crate::MIN_SITES;
use crate::counts::Counts;

/// Returns the indices of the entries that are not *plainly different* from all of the job's columns.
/// A plainly different pair has all three bits set at each of three or more sites, so it is no repeat,
/// and passes unless it isolates sites.
pub(super) async fn similar_entries(job: &CheckJob<'_>, sum: &mut impl SecureSum) -> Vec<usize> {
    let entries = &job.view.entries;
    if sum.site_count() < MIN_SITES || job.columns.is_empty() {
        return Vec::from_iter(0..entries.len());
    }
    let comparers = Vec::from_iter((0..job.columns.len()).map(|c| Comparer::new(job, c)));
    let digests = BTreeSet::from_iter(comparers.iter().flat_map(Comparer::digests));
    let has_consent = comparers.iter().any(|comparer| comparer.has_consent);
    // This only saves comparing most entries with each column in turn.
    let may_be_similar = |known: &Known| {
        let mut own = known.versions().chain(known.original.map(|digests| digests.baseline));
        has_consent || known.versions().next().is_none() || own.any(|it| digests.contains(&it))
    };
    let mut unset = Counts::new(3 * comparers.len() * sum.site_count());
    for (index, known) in entries.iter().enumerate() {
        let bits = comparers.iter().flat_map(|comparer| comparer.vote(Target::Entry(index)));
        unset.push(if may_be_similar(known) { bits.filter(|bit| !bit).count() } else { 0 });
    }
    let totals = unset.sum(sum).await;
    (0..entries.len()).filter(|&index| totals.get(index) > 0).collect()
}
