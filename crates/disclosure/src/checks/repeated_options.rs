//! The part of the pair check for options that publish counts of small groups.
//!
//! Each scan withholds such a count if it rests on a few carriers or on one site, but nobody counts the
//! carriers by whom two scans differ. So such an option may not be used on two [versions](super::versions)
//! of a trait. Men and women have nobody in common, and are not versions.
//!
//! The homozygotes that `--coding` counts do not depend on the trait. So that option may not be used on
//! [nested sets](super::nested_sets) of people.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{Analysis, Coding, SecureSum};

use super::column::Role;
use super::coverage::repeated_entries;
use super::evaluate::Evaluator;
use super::job::{CheckJob, Target};
use super::nested_sets::nested;
use super::pair::Pairs;
use super::versions;

/// The option that counts homozygotes.
const CODING_OPTION: &str = "--coding";

/// Lists those options of an analysis that publish more than sums over all its people: the alleles of
/// cases, the homozygotes, or a term for each site.
fn counting_options(Analysis { options, .. }: &Analysis) -> Vec<&'static str> {
    let all = [
        ("--case-freq", options.case_frequencies),
        (CODING_OPTION, options.coding != Coding::Additive),
        ("--heterogeneity", options.heterogeneity),
    ];
    all.into_iter().filter(|it| it.1).map(|it| it.0).collect()
}

/// Returns the pairs of `columns` and their versions that have such an option in common, with its name.
/// It takes up to four rounds, if any two scans have one.
pub(crate) async fn isolating(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    columns: &[usize],
    evaluator: &Evaluator<'_>,
    sum: &mut impl SecureSum,
) -> BTreeMap<(usize, Target), &'static str> {
    let mut known = BTreeMap::new();
    let mut options = |target, role| {
        let spec = job.spec_of(target).filter(|spec| spec.role == role && !spec.is_among_males());
        let applies = spec.is_some_and(|spec| role == Role::Outcome || spec.is_analysed_people());
        let Some(scan) = job.definition_in(target).filter(|_| applies) else { return Vec::new() };
        let all = known.entry(target).or_insert_with(|| {
            evaluator.analysis(scan).as_ref().map_or(Vec::new(), counting_options)
        });
        all.iter().copied().filter(|&it| role == Role::Outcome || it == CODING_OPTION).collect()
    };
    // The rules for privacy groups cover a difference of whole groups.
    let differs = |&(column, target): &(usize, Target)| {
        pairs.differing_in_job(column, target) > 0
            && !pairs.site_sets.equal_where_shared.contains(&(column, target))
    };
    let (mut shared, mut repeats) = (BTreeMap::new(), BTreeSet::new());
    for &column in columns {
        let mut options = |target| options(target, job.columns[column].spec.role);
        let own = options(Target::Column(column));
        for &option in &own {
            let earlier = job
                .targets(column)
                .filter(job.comparable_with(column))
                .filter(|&target| options(target).contains(&option));
            shared.extend(
                earlier.map(|target| (column, target)).filter(differs).map(|it| (it, option)),
            );
        }
        let mut repeated = repeated_entries(job, pairs, column);
        if repeated.any(|entry| own.iter().all(|option| options(entry).contains(option))) {
            repeats.insert(column);
        }
    }
    let (traits, sets) = shared.keys().partition(|it| job.columns[it.0].spec.role == Role::Outcome);
    let versions = versions::find(job, traits, &repeats, evaluator, sum).await;
    let read = |set| evaluator.values.as_ref()?.read_bits(job.stored_digest(set)?);
    let nested = nested(sets, &repeats, read, sum).await;
    versions.into_iter().map(|it| it.pair).chain(nested).map(|pair| (pair, shared[&pair])).collect()
}
