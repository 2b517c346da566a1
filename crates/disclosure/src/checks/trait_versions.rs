//! The part of the pair check that weighs the sites at which two versions of a trait differ.
//!
//! Two traits are *versions* of one if they are equal, and not zero, at some site. Such sites cancel when
//! the scans are subtracted, so the others must pass the [share check](super::share) among themselves.
//! Versions of equally many people at every site must also differ in [`MIN_DIFFERING_PEOPLE`].

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{SecureSum, side_by_side};

use super::column::{ColumnSource, Role};
use super::digest::{ColumnDigest, analysed_of};
use super::distance::MIN_DIFFERING_PEOPLE;
use super::history::Known;
use super::job::{CheckJob, Target};
use super::outlier::Spread;
use super::pair::{Comparer, Pairs};
use super::share::are_dominated;
use crate::MIN_SITES;

/// Returns the pairs of traits that may be versions, each with whether this site shows that they are.
pub(crate) fn candidates(job: &CheckJob) -> Vec<((usize, Target), bool)> {
    let is_lost = |target| match target {
        Target::Entry(index) => job.view.entries[index].versions().next().is_none(),
        _ => false,
    };
    let mut candidates = Vec::new();
    for column in (0..job.columns.len()).filter(|&column| is_trait(job, Target::Column(column))) {
        let comparer = Comparer::new(job, column);
        let is_here = job.columns[column].summary.digests.used != ColumnDigest::ZERO;
        let traits = job.similar_targets(column).filter(|&target| is_trait(job, target));
        let agrees = |target| is_here && !is_lost(target) && !comparer.compare(target)[1];
        candidates.extend(traits.map(|target| ((column, target), agrees(target))));
    }
    candidates
}

/// The pairs of a column and a version of it that pass only by consent.
#[derive(Default)]
pub(crate) struct IsolatingVersions {
    /// Those whose difference is nearly one or two sites' own.
    pub(crate) few_sites: Vec<(usize, Target)>,
    /// Those that differ in too few people.
    pub(crate) few_people: BTreeSet<(usize, Target)>,
}

/// Tests the sorted `columns` against their versions. It takes no round if there is no new difference
/// to weigh.
pub(crate) async fn isolating(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    columns: &[usize],
    source: &impl ColumnSource,
    sum: &mut impl SecureSum,
) -> IsolatingVersions {
    let mut versions = pairs.versions.clone();
    let repeats = versions.iter().filter(|&&(column, target)| {
        matches!(target, Target::Entry(_)) && pairs.pair(column, target).differs == 0
    });
    let repeats = BTreeSet::from_iter(repeats.map(|&(column, _)| column));
    // Sites outside the job cannot be weighed. They are whole groups, which have their own rule.
    versions.retain(|&(column, target)| {
        columns.binary_search(&column).is_ok()
            && !repeats.contains(&column)
            && pairs.pair(column, target).counts >= MIN_SITES
            && pairs.counting_outside_job(target) < MIN_SITES
    });
    if versions.is_empty() {
        return IsolatingVersions::default();
    }
    let mut recomputed = BTreeMap::new();
    let weigh = |&(column, target): &(usize, Target)| {
        if !Comparer::new(job, column).compare(target)[1] {
            return (0.0, 0);
        }
        let other = match target {
            Target::Zero => Spread::default(),
            Target::Column(index) => job.columns[index].summary.spread,
            Target::Entry(index) => *recomputed
                .entry(index)
                .or_insert_with(|| spread_of(&job.view.entries[index], source).unwrap_or_default()),
        };
        let own = job.columns[column].summary.spread;
        // An edit of the same people's values leaves no trace of how many it changed.
        let if_unknown = || {
            let theirs = job.people_in(target);
            let comparer = Comparer::new(job, job.people_of(column));
            if theirs.is_some_and(|it| comparer.compare(it)[1]) { MIN_DIFFERING_PEOPLE } else { 1 }
        };
        let people = match own.people == other.people {
            true => differing_people(job, column, target, source).unwrap_or_else(if_unknown),
            false => MIN_DIFFERING_PEOPLE,
        };
        (weight_of_difference(own, other), people as i64)
    };
    let (weights, people): (Vec<_>, _) = versions.iter().map(weigh).unzip();
    let (dominated, people) = side_by_side(
        sum,
        |mut sum| async move { are_dominated(&weights, &mut sum).await },
        |mut sum| async move { sum.sum_i64(people).await },
    )
    .await;
    let few_people = versions.iter().zip(people).filter(|it| it.1 < MIN_DIFFERING_PEOPLE as i64);
    IsolatingVersions {
        few_people: few_people.map(|it| *it.0).collect(),
        few_sites: versions.into_iter().zip(dominated).filter(|it| it.1).map(|it| it.0).collect(),
    }
}

/// Counts this site's people in whom two columns differ, up to the number that is enough. Returns `None`
/// if today's files no longer yield the earlier one.
fn differing_people(
    job: &CheckJob,
    column: usize,
    target: Target,
    source: &impl ColumnSource,
) -> Option<usize> {
    let values = |target| {
        let (scan, spec) = match target {
            Target::Zero => return Some(vec![0.0; source.people().len()]),
            Target::Column(at) => {
                (job.scan_of(at).map(|it| &it.submission.scan), &job.columns[at].spec)
            }
            Target::Entry(at) => (job.view.entries[at].scan(), &job.view.entries[at].entry.spec),
        };
        let Some(scan) = scan else {
            return Some(source.withdrawn().iter().map(|&is_out| f64::from(!is_out)).collect());
        };
        let columns = source.scan(&scan.recipe, source.withdrawn()).ok()?;
        Some(columns.into_iter().find(|it| it.spec() == *spec)?.values)
    };
    let pairs = values(Target::Column(column))?.into_iter().zip(values(target)?);
    // The digests differ, so equal values mean that the earlier version has been overwritten.
    Some(pairs.filter(|(a, b)| a != b).take(MIN_DIFFERING_PEOPLE).count())
        .filter(|&count| count > 0)
}

fn is_trait(job: &CheckJob, target: Target) -> bool {
    match target {
        Target::Zero => false,
        Target::Entry(index) => job.view.entries[index].entry.spec.role == Role::Outcome,
        Target::Column(index) => job.columns[index].spec.role == Role::Outcome,
    }
}

/// Returns an entry's spread in today's files, unless it was zero here or they no longer yield it.
fn spread_of(known: &Known, source: &impl ColumnSource) -> Option<Spread> {
    known.versions().find(|&version| version != ColumnDigest::ZERO)?;
    let columns = source.scan(&known.scan()?.recipe, source.withdrawn()).ok()?;
    let mut with_people = columns.iter().zip(analysed_of(&columns));
    let (column, analysed) = with_people.find(|(column, _)| column.spec() == known.entry.spec)?;
    Some(Spread::of(column.role, &column.values, analysed))
}

/// Estimates the sum of squares of the people whom the smaller version leaves out. A quantitative
/// trait's is the expected one, so that a verdict does not turn on those people's own values.
fn weight_of_difference(one: Spread, other: Spread) -> f64 {
    let (small, large) = if one.people < other.people { (one, other) } else { (other, one) };
    let squares = |spread: Spread| spread.people as f64 * spread.deviation.powi(2);
    match large.people - small.people {
        0 => 0.0,
        left_out if large.has_three_values => left_out as f64 * large.deviation.powi(2),
        _ => (squares(large) - squares(small)).abs(),
    }
}
