//! The part of the pair check for a privacy group in which only one of two columns is zero.
//!
//! A filter or a missing trait can leave a group out just as `--sites` does, but its sites are then in
//! the job, and each says that the pair differs. The difference there is the other column alone, so the
//! group counts for no more sites than that column has in it: for one, if a site dominates it.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{SecureSum, SiteSet};

use super::job::{CheckJob, Target};
use super::pair::{Comparer, Pairs};
use super::site_sets::{counts_by_group, is_repeat, sites_among};
use crate::MIN_SITES;
use crate::counts::count_sites;

/// Returns the pairs that count at three sites only because such groups are counted in full. It takes
/// one round, if any pair has such a group.
pub(crate) async fn isolating(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    sum: &mut impl SecureSum,
) -> BTreeSet<(usize, Target)> {
    let (mut candidates, mut mine) = (Vec::new(), Vec::new());
    let mut entries_by_counts = BTreeMap::new();
    for column in (0..job.columns.len()).filter(|&column| !is_repeat(job, pairs, column)) {
        let own = counts_by_group(job, pairs, Target::Column(column));
        // Whether a pair has such a group depends only on the counts, which most columns share.
        let entries = entries_by_counts.entry(own.1.clone()).or_insert_with(|| {
            let has_such_group = |&index: &usize| {
                let other = counts_by_group(job, pairs, Target::Entry(index));
                thin_groups(job, &own, &other)
                    .chain(thin_groups(job, &other, &own))
                    .next()
                    .is_some()
            };
            Vec::from_iter((0..job.view.entries.len()).filter(has_such_group))
        });
        let targets = Target::before(column, entries.iter().copied());
        let comparer = Comparer::new(job, column);
        // The share check compares a column with zero.
        for target in targets.filter(|&target| target != Target::Zero) {
            let totals = pairs.pair(column, target);
            if totals.counts < MIN_SITES {
                continue;
            }
            let other = counts_by_group(job, pairs, target);
            let my_name_then = match target {
                Target::Entry(index) => job.view.entries[index].my_name,
                _ => job.consortium.me,
            };
            let (mut sites, mut is_member) = (0, false);
            for (one, empty, me) in
                [(&own, &other, job.consortium.me), (&other, &own, my_name_then)]
            {
                for (group, count) in thin_groups(job, one, empty) {
                    sites += count;
                    is_member |= group.contains(me);
                }
            }
            if (1..MIN_SITES).contains(&sites) {
                candidates.push(((column, target), totals.counts + sites));
                mine.push(is_member && comparer.compare(target)[1]);
            }
        }
    }
    let counted = candidates.into_iter().zip(count_sites(mine, sum).await);
    let too_few = counted.filter(|&((_, counts), in_groups)| counts < MIN_SITES + in_groups);
    too_few.map(|((pair, _), _)| pair).collect()
}

/// Returns the groups in the job at which `one` column has one or two sites and the `other` has none,
/// each with that number.
fn thin_groups<'a>(
    job: &CheckJob,
    one: &(&'a [SiteSet], Vec<usize>),
    other: &(&[SiteSet], Vec<usize>),
) -> impl Iterator<Item = (&'a SiteSet, usize)> {
    one.0.iter().zip(one.1.iter().copied()).filter(move |&(group, count)| {
        (1..MIN_SITES).contains(&count)
            && !group.is_disjoint(job.consortium.sites)
            && sites_among(other.0, &other.1, group) == [0, 0]
    })
}
