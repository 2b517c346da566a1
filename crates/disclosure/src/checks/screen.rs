//! Finds the few entries of the history that the pair check must compare with each new column.
//!
//! Nearly every pair differs, counts and is objected to at every site. One round adds, for each entry,
//! how many of those bits are *not* set in its pairs with all of the job's columns. If that is zero,
//! all totals of those pairs are known. The number is a sum of the pair check's own totals, so it
//! reveals nothing more.

use std::collections::BTreeMap;

use cofit_core::SecureSum;

use super::digest::ColumnDigest;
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
    let mut by_digest = BTreeMap::<_, Vec<usize>>::new();
    for (column, comparer) in comparers.iter().enumerate() {
        let keys = comparer.digests().map(Some).chain([None]);
        keys.for_each(|key| by_digest.entry(key).or_default().push(column));
    }
    let consented = Vec::from_iter((0..comparers.len()).filter(|&at| comparers[at].has_consent));
    let (mut unset, mut alike) = (Counts::new(3 * comparers.len() * sum.site_count()), Vec::new());
    for (index, known) in entries.iter().enumerate() {
        // This only saves comparing the entry with each column in turn.
        alike.clone_from(&consented);
        alike.extend(likeness(known).filter_map(|key| by_digest.get(&key)).flatten());
        alike.sort();
        alike.dedup();
        let bits = alike.iter().flat_map(|&column| comparers[column].vote(Target::Entry(index)));
        unset.push(bits.filter(|bit| !bit).count());
    }
    let totals = unset.sum(sum).await;
    (0..entries.len()).filter(|&index| totals.get(index) > 0).collect()
}

/// Returns an entry's digests. Unless a column's scan has this site's consent, all bits of their pair are
/// set if none of them is among [`Comparer::digests`]. `None` says that the entry's digests are lost.
pub(super) fn likeness(known: &Known) -> impl Iterator<Item = Option<ColumnDigest>> {
    let baseline = known.original.filter(|it| it.baseline != it.used).map(|it| it.baseline);
    let is_lost = known.versions().next().is_none();
    known.versions().chain(baseline).map(Some).chain(is_lost.then_some(None))
}
