//! The part of the pair check that examines the difference of two versions of a column.
//!
//! Two traits are *versions* of one if some site finds them [alike](are_alike). Most people then cancel
//! when the scans are subtracted. So the others must be at least [`MIN_DIFFERING_PEOPLE`], and must pass
//! the [share check](super::share) among themselves.
//!
//! The first of those rules also applies to a covariate that has been edited, and to the carriers of a
//! variant on which scans of different people condition, or which a covariate repeats.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::SecureSum;
use rayon::prelude::*;

use super::approval::Check;
use super::column::Role;
use super::column_difference::{are_alike, differing_people, weighted_count};
use super::coverage::repeated_entries;
use super::digest::ColumnDigest;
use super::distance::MIN_DIFFERING_PEOPLE;
use super::evaluate::Evaluator;
use super::history::Vector;
use super::job::{CheckJob, Target};
use super::pair::{Comparer, Pairs};
use super::share::are_dominated;
use super::shared_people::{self, Isolates};
use crate::MIN_SITES;
use crate::counts::count_sites;

/// A column of the job, and one before it.
pub(crate) type Pair = (usize, Target);

/// The pairs of a column and a version of it that pass only by consent.
#[derive(Default)]
pub(crate) struct IsolatingVersions {
    /// Those whose difference is nearly one or two sites' own.
    pub(crate) few_sites: Vec<Pair>,
    /// Those of them that fail only by their cases or controls.
    pub(crate) of_controls: BTreeSet<Pair>,
    /// Those that differ in too few people, for all that the sites can tell.
    pub(crate) few_people: BTreeSet<Pair>,
    /// Those that fail only among the people who have calls. The distance check holds these, so they need no consent.
    pub(crate) among_called: BTreeSet<Pair>,
}

/// What one site finds when it compares two columns.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Likeness {
    Unrelated,
    Alike,
    /// The values of the earlier column are lost.
    Unknown,
}

/// Tests the sorted `columns` against their versions. It takes one round, and up to four more if there are any.
pub(crate) async fn isolating(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    columns: &[usize],
    approved_distances: &BTreeSet<usize>,
    evaluator: &Evaluator<'_>,
    sum: &mut impl SecureSum,
) -> IsolatingVersions {
    let all = columns.iter().flat_map(|&at| job.targets(at).map(move |target| (at, target)));
    let applies = |&pair: &Pair| {
        is_candidate(job, pairs, pair) || shared_people::is_candidate(job, pairs, pair)
    };
    let candidates = Vec::from_iter(all.filter(applies));
    let is_repeat = |&column: &usize| repeated_entries(job, pairs, column).next().is_some();
    let repeats = columns.iter().copied().filter(is_repeat).collect();
    let versions = find(job, candidates, &repeats, evaluator, sum).await;
    let mut found = IsolatingVersions::default();
    if versions.is_empty() {
        return found;
    }
    let count = |&Version { pair, is_evident, .. }: &Version| {
        let whole = is_candidate(job, pairs, pair).then(|| measure(job, evaluator, pair));
        let has_shared = is_evident && shared_people::is_candidate(job, pairs, pair);
        let shared = has_shared.then(|| shared_people::count(job, evaluator, pair)).flatten();
        (whole.unwrap_or_default(), shared.unwrap_or_default())
    };
    let measured: Vec<_> = versions.par_iter().map(count).collect();
    let counts = versions.iter().zip(&measured).flat_map(|(version, (whole, shared))| {
        let approved = approved_people(job, evaluator, approved_distances, version.pair);
        [approved].into_iter().chain(whole.counts()).chain(*shared).map(|it| it as i64)
    });
    let totals = sum.sum_i64(counts.collect()).await;
    let totals = Vec::from_iter(totals.into_iter().map(|it| it as usize));
    let (mut weighed, mut mine) = (Vec::new(), Vec::new());
    let all = versions.iter().zip(measured).zip(totals.as_chunks::<10>().0);
    for ((version, (Measured { weight, .. }, _)), &totals) in all {
        let [approved, people, weighted, with_large, shared @ ..] = totals;
        let is_evident = version.is_evident && is_candidate(job, pairs, version.pair);
        let shared = shared_people::judge(shared);
        if (1..MIN_DIFFERING_PEOPLE).contains(&approved) {
            continue;
        } else if are_few_people([people, weighted, with_large])
            || is_evident && version.is_lost
            || shared == Some(Isolates::FewPeople)
        {
            found.few_people.insert(version.pair);
        } else if shared == Some(Isolates::FewSites) {
            found.few_sites.push(version.pair);
        } else if is_evident && job.columns[version.pair.0].spec.role == Role::Outcome {
            weighed.push(version.pair);
            mine.push(weight);
        }
    }
    if !weighed.is_empty() {
        let dominated =
            weighed.into_iter().zip(are_dominated(&mine, job.view.blur_secret, sum).await);
        found.few_sites.extend(dominated.filter(|it| it.1).map(|it| it.0));
    }
    found
}

/// Counts the people here whom only one scan of a pair analyses, if the distance of either set has been
/// approved, and otherwise returns enough. If those are few in all, the approver has seen that already.
fn approved_people(
    job: &CheckJob,
    evaluator: &Evaluator,
    approved_distances: &BTreeSet<usize>,
    (column, target): Pair,
) -> usize {
    let is_approved = |&set: &Target| match set {
        Target::Zero => false,
        Target::Entry(at) => job.view.entries[at].entry.standing.voters.is_none(),
        Target::Column(at) => {
            approved_distances.contains(&at)
                || job
                    .scan_of(at)
                    .is_some_and(|it| it.is_exempt_from(Check::Distance, job.spec_of(set)))
        }
    };
    let count = || {
        let sets = [Target::Column(job.people_of(column)), job.people_in(target)?];
        let sets = sets.iter().any(is_approved).then_some(sets)?;
        let [ours, theirs] = sets.map(|set| evaluator.stored(job.stored_digest(set)?));
        Some(differing_people(&ours?, &theirs?).take(MIN_DIFFERING_PEOPLE).count())
    };
    count().unwrap_or(MIN_DIFFERING_PEOPLE)
}

/// A pair of columns that may be versions of one.
pub(crate) struct Version {
    pub(crate) pair: Pair,
    /// Whether some site finds them alike.
    is_evident: bool,
    /// Whether some site has lost the earlier one.
    is_lost: bool,
}

/// Returns those of the `candidates` that may be versions. It takes up to two rounds.
///
/// A column shows nothing new, and has no versions, if some site has it among its `repeats`.
pub(crate) async fn find(
    job: &CheckJob<'_>,
    candidates: Vec<Pair>,
    repeats: &BTreeSet<usize>,
    evaluator: &Evaluator<'_>,
    sum: &mut impl SecureSum,
) -> Vec<Version> {
    let are_alike = |_, own: &_, other: &_| are_alike(own, other, evaluator.withdrawn().len());
    find_by(candidates, repeats, |pairs| compare(job, evaluator, pairs, are_alike), sum).await
}

/// Returns those of the `candidates` whose values are equal at some site, or `are_alike` there. That function is
/// given the new column's index and both columns' values. It takes up to two rounds.
pub(crate) async fn evident(
    job: &CheckJob<'_>,
    candidates: Vec<Pair>,
    are_alike: impl Fn(usize, &Vector, &Vector) -> bool + Sync,
    evaluator: &Evaluator<'_>,
    sum: &mut impl SecureSum,
) -> Vec<Pair> {
    let compare = |pairs: &[Pair]| compare(job, evaluator, pairs, are_alike);
    let found = find_by(candidates, &BTreeSet::new(), compare, sum).await;
    found.into_iter().filter(|it| it.is_evident).map(|it| it.pair).collect()
}

/// Does what [`find`] does with another way to `compare` pairs.
pub(crate) async fn find_by(
    mut candidates: Vec<Pair>,
    repeats: &BTreeSet<usize>,
    compare: impl FnOnce(&[Pair]) -> Vec<Likeness>,
    sum: &mut impl SecureSum,
) -> Vec<Version> {
    // In this order, each earlier column is read once.
    candidates.sort_by_key(|&(column, target)| (target, column));
    let new = Vec::from_iter(candidates.iter().copied().filter(|it| !repeats.contains(&it.0)));
    let found = new.iter().copied().zip(compare(&new));
    let found = BTreeMap::from_iter(found.filter(|it| it.1 != Likeness::Unrelated));

    // The first round has a flag for each column, so that the second needs few for pairs.
    let columns = BTreeSet::from_iter(candidates.iter().map(|pair| pair.0));
    let targets = BTreeSet::from_iter(candidates.iter().map(|pair| pair.1));
    let notable = BTreeSet::from_iter(found.keys().map(|pair| pair.1));
    let flags = columns.iter().map(|column| repeats.contains(column));
    let flags = flags.chain(targets.iter().map(|target| notable.contains(target)));
    let mut totals = count_sites(flags.collect(), sum).await.into_iter();
    let columns = BTreeSet::from_iter(columns.into_iter().filter(|_| totals.next() == Some(0)));
    let targets = BTreeSet::from_iter(targets.into_iter().filter(|_| totals.next() > Some(0)));
    candidates.retain(|(column, target)| columns.contains(column) && targets.contains(target));

    let flags = |pair| [Likeness::Alike, Likeness::Unknown].map(|it| found.get(pair) == Some(&it));
    let totals = count_sites(candidates.iter().flat_map(flags).collect(), sum).await;
    let all = candidates.into_iter().zip(totals.chunks(2));
    let all = all.map(|(pair, it)| Version { pair, is_evident: it[0] > 0, is_lost: it[1] > 0 });
    all.filter(|it| it.is_evident || it.is_lost).collect()
}

/// Returns whether the rules for versions apply to a pair, if it is one.
pub(crate) fn is_candidate(job: &CheckJob, pairs: &Pairs, (column, target): Pair) -> bool {
    let (own, Some(other)) = (&job.columns[column].spec, job.spec_of(target)) else { return false };
    let has_same_people = || {
        let ours = job.people_of(column);
        let is_same =
            |theirs| theirs < Target::Column(ours) && pairs.pair(ours, theirs).differs == 0;
        job.people_in(target).is_some_and(is_same)
    };
    let is_comparable = match own.role {
        Role::Analysed => false,
        Role::Outcome => other.role == Role::Outcome,
        Role::Covariate
            if other.role == Role::Covariate && own.is_variant() != other.is_variant() =>
        {
            has_same_people()
        }
        _ => own == other && (own.registered || own.is_variant() || has_same_people()),
    };
    is_comparable && differs_only_in_job(pairs, (column, target))
}

/// Returns whether a pair differs at enough sites, and those can be asked. Sites outside the job are whole
/// groups, which have their own rule.
pub(crate) fn differs_only_in_job(pairs: &Pairs, (column, target): Pair) -> bool {
    pairs.pair(column, target).counts >= MIN_SITES && pairs.counting_outside_job(target) < MIN_SITES
}

/// Compares the `pairs`, which are sorted by their targets.
fn compare(
    job: &CheckJob,
    evaluator: &Evaluator,
    pairs: &[Pair],
    are_alike: impl Fn(usize, &Vector, &Vector) -> bool + Sync,
) -> Vec<Likeness> {
    let by_target = Vec::from_iter(pairs.chunk_by(|a, b| a.1 == b.1));
    evaluator.restore(by_target.iter().filter_map(|pairs| match pairs[0].1 {
        Target::Entry(index) => Some(&job.view.entries[index]),
        _ => None,
    }));
    let prepare = |at| (at, (Comparer::new(job, at), values(job, evaluator, Target::Column(at))));
    let columns = BTreeSet::from_iter(pairs.iter().map(|pair| pair.0));
    let columns = BTreeMap::from_iter(columns.into_iter().map(prepare));
    let compare_all = |pairs: &[Pair]| {
        let theirs = values(job, evaluator, pairs[0].1);
        let likeness = |&(column, target): &Pair| {
            let (comparer, own) = &columns[&column];
            let is_alike = match own.as_ref().zip(theirs.as_ref()) {
                _ if !comparer.compare(target)[1] => {
                    job.columns[column].summary.digests.used != ColumnDigest::ZERO
                }
                Some((own, theirs)) => are_alike(column, own, theirs),
                None if job.stored_digest(target).is_some() => return Likeness::Unknown,
                None => false,
            };
            if is_alike { Likeness::Alike } else { Likeness::Unrelated }
        };
        Vec::from_iter(pairs.iter().map(likeness))
    };
    by_target.into_par_iter().flat_map_iter(compare_all).collect()
}

/// Returns the stored values of a column. Those of a conditioning variant are whole numbers of this
/// site's minor allele, since neither the other allele nor the noise of imputation hides a carrier.
fn values(job: &CheckJob, evaluator: &Evaluator, target: Target) -> Option<Vector> {
    let digest = job.stored_digest(target)?;
    if !job.spec_of(target)?.is_variant() {
        return evaluator.values.as_ref()?.read(digest).ok();
    }
    let dosages = evaluator.stored(digest)?;
    let analysed = evaluator.stored(job.stored_digest(job.people_in(target)?)?)?;
    let is_major = dosages.iter().sum::<f64>() > analysed.iter().sum();
    let minor = |(x, is): (f64, f64)| if is_major { 2.0 * is - x } else { x }.round();
    Some(Vector::Reals(dosages.into_iter().zip(analysed).map(minor).collect()))
}

/// One site's part of the difference of two versions. People are counted up to the number that is enough.
#[derive(Default)]
pub(crate) struct Measured {
    people: usize,
    /// Their [`weighted_count`], which says how well they hide a large difference at another site.
    weighted: usize,
    has_large: bool,
    /// The sum of squares of their differences.
    weight: f64,
}

impl Measured {
    /// A lost column counts as one person.
    pub(crate) const LOST: Self = Self { people: 1, weighted: 1, has_large: false, weight: 0.0 };

    /// Measures the difference of two columns. The `withdrawn` people hide nothing.
    pub(crate) fn of(own: &[f64], other: &[f64], withdrawn: &[bool]) -> Self {
        // Somebody whom one version leaves out weighs what is expected, so that no total shows their value.
        let nonzero = || own.iter().chain(other).filter(|&&x| x != 0.0);
        let expected = nonzero().map(|x| x * x).sum::<f64>() / nonzero().count() as f64;
        let square = |at: usize| match own[at] == 0.0 || other[at] == 0.0 {
            true => expected,
            false => (own[at] - other[at]).powi(2),
        };
        let people = Vec::from_iter(differing_people(own, other).filter(|&at| !withdrawn[at]));
        let (weighted, has_large) = weighted_count(own, other, &people);
        let weight = people.iter().copied().map(square).sum();
        Self { people: people.len().min(MIN_DIFFERING_PEOPLE), weighted, has_large, weight }
    }

    /// Returns what the sites add up for [`are_few_people`].
    pub(crate) fn counts(&self) -> [usize; 3] {
        [self.people, self.weighted, self.has_large.into()]
    }
}

/// Returns whether a difference is that of too few people, given the totals of [`Measured::counts`].
pub(crate) fn are_few_people([people, weighted, with_large]: [usize; 3]) -> bool {
    let are_few = |people| (1..MIN_DIFFERING_PEOPLE).contains(&people);
    are_few(people) || with_large > 0 && are_few(weighted)
}

/// Measures the difference of a pair.
pub(crate) fn measure(job: &CheckJob, evaluator: &Evaluator, pair: Pair) -> Measured {
    if !Comparer::new(job, pair.0).compare(pair.1)[1] {
        return Measured::default();
    }
    differing_values(job, evaluator, pair)
        .map_or(Measured::LOST, |[own, other]| Measured::of(&own, &other, evaluator.withdrawn()))
}

/// Returns the values of a pair that differs here, unless those that were scanned are lost.
pub(crate) fn differing_values(
    job: &CheckJob,
    evaluator: &Evaluator,
    (column, target): Pair,
) -> Option<[Vec<f64>; 2]> {
    let read = |target| Some(values(job, evaluator, target)?.to_vec(evaluator.withdrawn().len()));
    // The two differ, so equal values are not those that were scanned.
    if job.stored_digest(target) == job.stored_digest(Target::Column(column)) {
        return None;
    }
    Some([read(Target::Column(column))?, read(target)?])
}
