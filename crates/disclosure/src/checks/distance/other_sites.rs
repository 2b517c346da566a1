//! Compares a set of people with an earlier one on other sites, if a third scan has the sites of only one.
//!
//! A scan on all sites less the same on one privacy group is a scan on the other, although no site could propose
//! that combination. So the two sets must differ, at the sites that both have, in nobody or in enough people at
//! three sites. Without the third scan they may be close, as the people of unrelated traits often are in one group.

use std::collections::BTreeSet;

use cofit_core::{SecureSum, SiteSet};

use super::MIN_DIFFERING_PEOPLE;
use crate::MIN_SITES;
use crate::checks::column::Role;
use crate::checks::column_difference::count_people;
use crate::checks::history::Values;
use crate::checks::job::{CheckJob, Target};
use crate::checks::pair::{Comparer, Pairs};
use crate::checks::site_sets::sites_of;
use crate::checks::versions::Pair;

/// Returns those of the `tested` columns that are such sets and fail. Besides the history, the job's `columns`
/// count as scanned. It takes one round, if there are any such three scans.
pub(super) async fn isolating(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    columns: &[usize],
    tested: &[usize],
    values: &Values<'_>,
    sum: &mut impl SecureSum,
) -> BTreeSet<usize> {
    let everyone: SiteSet =
        job.consortium.groups.iter().flat_map(|it| it.iter().cloned()).collect();
    let candidates = candidates(job, pairs, &everyone, columns, tested);
    if candidates.is_empty() {
        return BTreeSet::new();
    }
    let differing = |&(column, target): &Pair| {
        let both = [Target::Column(column), target];
        let is_shared =
            both.iter().all(|&it| sites_of(job, &everyone, it).contains(job.consortium.me));
        let [_, _, objects] = Comparer::new(job, column).compare(target);
        let [ours, theirs] = both.map(|it| values.read_bits(job.stored_digest(it)?));
        match ours.zip(theirs) {
            _ if !is_shared || !objects => 0,
            Some((a, b)) => count_people(a.iter().zip(&b[..]).map(|(a, b)| a ^ b)),
            // A set that is lost counts as one person, until a rebuild gives it up.
            None => job.stored_digest(target).is_some().into(),
        }
    };
    let counts = candidates.iter().map(differing).flat_map(|it| [it as i64, (it > 0).into()]);
    let totals = sum.sum_i64(counts.collect()).await;
    let fails = |&[people, sites]: &[i64; 2]| {
        people > 0 && (people < MIN_DIFFERING_PEOPLE as i64 || sites < MIN_SITES as i64)
    };
    let all = candidates.into_iter().zip(totals.as_chunks().0);
    all.filter(|it| fails(it.1)).map(|it| it.0.0).collect()
}

/// Pairs each `tested` set with the earlier ones on more or fewer sites, if the larger has also been scanned on the
/// sites that the smaller lacks. Those sites may be absent, so an earlier scan is known to have by its recipe.
fn candidates(
    job: &CheckJob,
    pairs: &Pairs,
    everyone: &SiteSet,
    columns: &[usize],
    tested: &[usize],
) -> Vec<Pair> {
    let sites = |target| sites_of(job, everyone, target);
    let analysis = |target| {
        let spec = job.spec_of(target).filter(|it| it.role == Role::Analysed)?;
        Some((&job.definition_in(target)?.recipe, spec))
    };
    let sets = Vec::from_iter(job.entries_and(columns).filter(|&it| analysis(it).is_some()));
    let parts = Vec::from_iter(sets.iter().copied().filter(|&it| sites(it) != everyone));
    let is_sum = |whole, one, other| {
        let [whole, one, other]: [&SiteSet; 3] = [whole, one, other].map(sites);
        one.len() + other.len() == whole.len()
            && one.is_disjoint(other)
            && one.is_subset(whole)
            && other.is_subset(whole)
    };
    let mut found = BTreeSet::new();
    for &column in tested.iter().filter(|&&it| analysis(Target::Column(it)).is_some()) {
        let own = Target::Column(column);
        for &rest in parts.iter().filter(|&&it| it < own) {
            let earlier = sets.iter().copied().filter(|&it| it < own);
            if sites(rest).is_disjoint(sites(own)) {
                let is_whole =
                    |&it: &Target| analysis(it) == analysis(rest) && is_sum(it, own, rest);
                found.extend(earlier.filter(is_whole).map(|it| (column, it)));
            } else if pairs.site_sets.equal_where_shared.contains(&(column, rest)) {
                found.extend(earlier.filter(|&it| is_sum(own, it, rest)).map(|it| (column, it)));
            }
        }
    }
    found.into_iter().collect()
}
