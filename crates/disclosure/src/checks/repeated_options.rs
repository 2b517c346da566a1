//! The part of the pair check for options that publish counts of small groups.
//!
//! Each scan withholds such a count if it rests on a few carriers or on one site, but nobody counts the
//! carriers by whom two scans differ. So such an option may not be used on two [versions](super::versions)
//! of a trait. Men and women have nobody in common, and are not versions.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::SecureSum;

use super::column::Role;
use super::coverage::repeated_entries;
use super::evaluate::Evaluator;
use super::job::{CheckJob, Target};
use super::pair::Pairs;
use super::versions;

/// Returns the pairs of `columns` and their versions that have such an option in common, with its name.
/// It takes one round, if any two traits have one.
pub(crate) async fn isolating(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    columns: &[usize],
    evaluator: &Evaluator<'_>,
    sum: &mut impl SecureSum,
) -> BTreeMap<(usize, Target), &'static str> {
    let mut known = BTreeMap::new();
    let mut options = |target| {
        let is_trait = job
            .spec_of(target)
            .is_some_and(|spec| spec.role == Role::Outcome && !spec.is_among_males());
        let Some(scan) = job.definition_in(target).filter(|_| is_trait) else { return Vec::new() };
        known.entry(target).or_insert_with(|| evaluator.counting_options(&scan.recipe)).clone()
    };
    // The rules for privacy groups cover a difference of whole groups.
    let differs = |&(column, target): &(usize, Target)| {
        pairs.differing_in_job(column, target) > 0
            && !pairs.site_sets.equal_where_shared.contains(&(column, target))
    };
    let (mut shared, mut repeats) = (BTreeMap::new(), BTreeSet::new());
    for &column in columns {
        let own = options(Target::Column(column));
        for &option in &own {
            let earlier = job.targets(column).filter(|&target| options(target).contains(&option));
            shared.extend(
                earlier.map(|target| (column, target)).filter(differs).map(|it| (it, option)),
            );
        }
        let mut repeated = repeated_entries(job, pairs, column);
        if repeated.any(|entry| own.iter().all(|option| options(entry).contains(option))) {
            repeats.insert(column);
        }
    }
    let versions =
        versions::find(job, shared.keys().copied().collect(), &repeats, evaluator, sum).await;
    versions.into_iter().map(|version| (version.pair, shared[&version.pair])).collect()
}
