//! Keeps an approval of the pair check to the sites that its hold singled out.
//!
//! A hold names one pair. If the approved scan is also near another scan, and differs from it at a
//! further site, it is held again for that pair. Each such approval adds a site, so the holds end.

use std::collections::BTreeSet;

use cofit_core::SecureSum;

use super::approval::Check;
use super::column::Role;
use super::job::{CheckJob, Scan, Target};
use super::pair::{Comparer, Pairs};
use super::verdict::Earlier;
use crate::counts::count_sites;

/// Returns the near pairs of approved scans with other scans that single out a site which no approval
/// concerns. It takes one round, or none if no approved scan is near another.
pub(crate) async fn unnamed_pairs(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    sum: &mut impl SecureSum,
) -> BTreeSet<(usize, Target)> {
    let concerns_me = Vec::from_iter(job.scans.iter().map(|scan| concerns_me(job, pairs, scan)));
    let is_named = |column: usize| job.columns[column].scan.is_some_and(|scan| concerns_me[scan]);
    let (mut candidates, mut flags) = (Vec::new(), Vec::new());
    for scan in &job.scans {
        if !scan.is_exempt_from(Check::Pair, None) || scan.is_exempt_from(Check::Size, None) {
            continue;
        }
        for column in scan.columns.clone() {
            let [values, people] = [column, job.people_of(column)].map(|it| Comparer::new(job, it));
            // The other scan may leave out people here by an approval of its own.
            let is_explained = |target| {
                matches!(target, Target::Column(other) if is_named(other))
                    || people_of(job, target)
                        .is_some_and(|theirs| matches!(people.compare(theirs), [true, _, false]))
            };
            for target in near_targets(pairs, column) {
                if matches!(job.earlier(scan, target), Earlier::Scan { .. }) {
                    let [_, _, objects] = values.compare(target);
                    candidates.push((column, target));
                    flags.push(objects && !is_named(column) && !is_explained(target));
                }
            }
        }
    }
    let sites = count_sites(flags, sum).await;
    candidates.into_iter().zip(sites).filter(|it| it.1 > 0).map(|it| it.0).collect()
}

fn near_targets(pairs: &Pairs, column: usize) -> impl Iterator<Item = Target> {
    pairs.notable_targets(column).filter(move |&target| pairs.pair(column, target).is_near())
}

/// Returns whether a pair that a scan's approved holds named differs at this site.
fn concerns_me(job: &CheckJob, pairs: &Pairs, scan: &Scan) -> bool {
    let approval = scan.submission.approval.as_ref();
    let Some(approval) = approval.filter(|_| scan.is_exempt_from(Check::Pair, None)) else {
        return false;
    };
    scan.columns.clone().any(|column| {
        approval.paired_with(&job.columns[column].spec).any(|named| {
            let comparer = Comparer::new(job, column);
            let differs = |target| comparer.compare(target)[0];
            let is_named = |&target: &Target| job.earlier(scan, target) == *named;
            let near = near_targets(pairs, column);
            if job.targets(column).any(|target| is_named(&target)) {
                near.filter(is_named).any(differs)
            } else {
                // A duplicate has no entry of its own, and any of these may be its original.
                near.map(differs).min() == Some(true)
            }
        })
    })
}

/// Returns the column that says who is analysed in `target`.
fn people_of(job: &CheckJob, target: Target) -> Option<Target> {
    match target {
        Target::Zero => None,
        Target::Column(index) => Some(Target::Column(job.people_of(index))),
        Target::Entry(index) => {
            let analysis =
                |at: usize| job.view.entries[at].scan().map(|it| (&it.recipe, &it.sites));
            let is_people = |&at: &usize| {
                job.view.entries[at].entry.spec.role == Role::Analysed
                    && analysis(at) == analysis(index)
            };
            (0..=index).rfind(is_people).map(Target::Entry)
        }
    }
}
