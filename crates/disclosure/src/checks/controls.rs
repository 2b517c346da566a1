//! The part of the pair check for a binary trait's cases and controls.
//!
//! A row gives the allele count of its people and of their cases, and so of their controls. Both are thus
//! sets of people like those whom a scan analyses. Each must differ from every other such set in nobody, or
//! in [`MIN_DIFFERING_PEOPLE`] at three sites. That also applies among the people who have calls at each
//! [class of variants](Classes). Where some people have [no weight](super::weightless), it applies both with and without them.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{SecureSum, in_lockstep, side_by_side};
use rayon::prelude::*;

use super::column::{ColumnSpec, Role};
use super::column_difference::count_people;
use super::coverage::repeated_entries;
use super::distance::{Class, Classes, MIN_DIFFERING_PEOPLE};
use super::evaluate::Evaluator;
use super::history::pack;
use super::job::{CheckJob, Target};
use super::pair::Pairs;
use super::versions::{self, IsolatingVersions, Likeness, Pair};
use super::versions_among_called;
use crate::MIN_SITES;

/// Adds to `found` the pairs of `columns` that fail, and those whose [values](versions_among_called) fail in a class.
/// It takes two rounds, and one more if any two are close.
pub(crate) async fn add_isolating<'a>(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    columns: &[usize],
    classes: &'a Classes,
    evaluator: &Evaluator<'_>,
    found: &mut IsolatingVersions,
    sum: &mut impl SecureSum,
) {
    let all = columns.iter().flat_map(|&at| job.targets(at).map(move |target| (at, target)));
    let candidates = Vec::from_iter(all.filter(|&pair| is_candidate(job, pairs, pair)));
    let is_repeat = |&column: &usize| repeated_entries(job, pairs, column).next().is_some();
    let repeats = &columns.iter().copied().filter(is_repeat).collect();

    let (mut sets, remaining) = (BTreeMap::new(), pack(evaluator.withdrawn().iter().map(|is| !is)));
    for target in candidates.iter().flat_map(|&(column, target)| [Target::Column(column), target]) {
        sets.entry(target).or_insert_with(|| {
            [false, true].map(|counts_all| Sets::of(job, target, counts_all, &remaining, evaluator))
        });
    }
    let is_weighted = |spec: &ColumnSpec| spec.is_weighted_people();
    let has_weightless = job.columns.iter().map(|it| &it.spec).any(is_weighted)
        || job.view.entries.iter().map(|it| &it.entry.spec).any(is_weighted);
    let (sets, candidates, remaining) = (&sets, &candidates, &remaining);
    let views = 1 + usize::from(has_weightless);
    let scopes = [None].into_iter().chain(classes.all.iter().map(Some));
    let scopes = Vec::from_iter(scopes.flat_map(|class| (0..views).map(move |view| (class, view))));
    let in_scope = |(class, view): (Option<&'a Class>, usize), mut sum| async move {
        let has_rows = |column| class.is_none_or(|it| it.has_rows(job, column));
        let has_rows = Vec::from_iter((0..job.columns.len()).map(has_rows));
        let applies = |&(column, target): &Pair| {
            has_rows[column]
                && !matches!(target, Target::Column(at) if !has_rows[at])
                && (class.is_none() || classes.new_columns.contains(&column))
        };
        let unrelated = class.map(|it| it.unrelated_entries(job)).unwrap_or_default();
        let people = class.map_or(&remaining[..], |it| &it.called).iter().copied();
        let among = Vec::from_iter(people.enumerate().filter(|it| it.1 != 0));
        let compare = |&(column, target): &Pair| match target {
            Target::Entry(at) if unrelated.contains(&at) => None,
            _ => Some(
                sets[&Target::Column(column)][view]
                    .as_ref()?
                    .compare(sets[&target][view].as_ref()?, &among),
            ),
        };
        let candidates = candidates.iter().copied().filter(applies).collect();
        isolating(candidates, repeats, compare, &mut sum).await
    };
    let (results, of_values) = side_by_side(
        sum,
        |mut sum| async move { in_lockstep(scopes, &mut sum, in_scope).await },
        |mut sum| async move {
            versions_among_called::isolating(job, pairs, columns, classes, evaluator, &mut sum)
                .await
        },
    )
    .await;
    let mut results = results.into_iter();
    for among_everyone in results.by_ref().take(views) {
        found.few_people.extend(among_everyone.few_people);
        let few_sites = among_everyone.few_sites.into_iter();
        found.of_controls.extend(few_sites.filter(|it| !found.few_sites.contains(it)));
    }
    found.few_sites.extend(&found.of_controls);
    let among_called = results.flat_map(|it| it.few_people.into_iter().chain(it.few_sites));
    found.among_called = among_called
        .chain(of_values)
        .filter(|pair| !found.few_people.contains(pair) && !found.few_sites.contains(pair))
        .collect();
}

/// Returns the `candidates` that fail among the people whom `compare` counts.
async fn isolating(
    candidates: Vec<Pair>,
    repeats: &BTreeSet<usize>,
    compare: impl Fn(&Pair) -> Option<Difference> + Sync,
    sum: &mut impl SecureSum,
) -> IsolatingVersions {
    let mut found = IsolatingVersions::default();
    let likeness = |pair: &Pair| match compare(pair) {
        Some(Difference { is_evident: true, .. }) => Likeness::Alike,
        _ => Likeness::Unrelated,
    };
    let close =
        versions::find_by(candidates, repeats, |all| all.par_iter().map(likeness).collect(), sum)
            .await;
    if close.is_empty() {
        return found;
    }
    // A site that has lost a set counts nobody.
    let differences = close.iter().map(|it| compare(&it.pair).unwrap_or_default());
    let counts = differences.flat_map(|it| [it.of_analysed].into_iter().chain(it.of_parts));
    let totals = sum.sum_i64(counts.flat_map(|it| [it as i64, (it > 0).into()]).collect()).await;
    let has_few_people = |[people, _]: &[i64; 2]| (1..MIN_DIFFERING_PEOPLE as i64).contains(people);
    let has_few_sites = |[_, sites]: &[i64; 2]| (1..MIN_SITES as i64).contains(sites);
    for (it, [analysed, parts @ ..]) in close.iter().zip(totals.as_chunks().0.as_chunks::<5>().0) {
        // The other checks have then judged these people already.
        if has_few_people(analysed) || has_few_sites(analysed) {
            continue;
        } else if parts.iter().any(has_few_people) {
            found.few_people.insert(it.pair);
        } else if parts.iter().any(has_few_sites) {
            found.few_sites.push(it.pair);
        }
    }
    found
}

/// Returns whether a pair has a trait, and another or a set of people.
fn is_candidate(job: &CheckJob, pairs: &Pairs, (column, target): Pair) -> bool {
    let roles = (job.columns[column].spec.role, job.spec_of(target).map(|spec| spec.role));
    matches!(
        roles,
        (Role::Outcome, Some(Role::Outcome | Role::Analysed))
            | (Role::Analysed, Some(Role::Outcome))
    ) && versions::differs_only_in_job(pairs, (column, target))
}

/// The sets whose allele counts a column's rows give at this site, with one bit for each person.
struct Sets {
    analysed: Vec<u8>,
    /// The cases and the controls of a trait, or else the analysed people twice.
    parts: [Vec<u8>; 2],
}

/// In how many of this site's people two columns' sets differ, up to the number that is enough.
#[derive(Default)]
struct Difference {
    of_analysed: usize,
    /// That of each part of one from each of the other.
    of_parts: [usize; 4],
    /// Whether two parts that have many people are closer than the analysed people are.
    is_evident: bool,
}

impl Sets {
    /// Returns those of `target` among the `remaining` people, unless it is lost or has other values than 0 and 1.
    /// People without weight are among them if it `counts_all`.
    fn of(
        job: &CheckJob,
        target: Target,
        counts_all: bool,
        remaining: &[u8],
        evaluator: &Evaluator,
    ) -> Option<Self> {
        let read = |target| {
            let bits = evaluator.values.as_ref()?.read_bits(job.stored_digest(target)?)?;
            Some(Vec::from_iter(bits.iter().zip(remaining).map(|(a, b)| a & b)))
        };
        let (own, spec) = (read(target)?, job.spec_of(target)?);
        if spec.role == Role::Analysed {
            let is_other = if counts_all {
                spec.is_weighted_people() || !spec.is_analysed_people()
            } else {
                spec.is_counted_people()
            };
            return (!is_other).then(|| Self { analysed: own.clone(), parts: [own.clone(), own] });
        }
        let people = job.people_in(target)?;
        let analysed = read(if counts_all { job.counted_beside(people) } else { people })?;
        let controls = analysed.iter().zip(&own).map(|(all, cases)| all & !cases).collect();
        Some(Self { analysed, parts: [own, controls] })
    }

    /// Compares the people `among` these bytes, each of which is given with its position.
    fn compare(&self, other: &Self, among: &[(usize, u8)]) -> Difference {
        let differing = |one: &[u8], other: &[u8]| match one == other {
            true => 0,
            false => count_people(among.iter().map(|&(at, bits)| bits & (one[at] ^ other[at]))),
        };
        let of_analysed = differing(&self.analysed, &other.analysed);
        let of_parts: [usize; 4] =
            std::array::from_fn(|at| differing(&self.parts[at / 2], &other.parts[at % 2]));
        let is_large = |set: &[u8]| {
            count_people(among.iter().map(|&(at, bits)| bits & set[at])) == MIN_DIFFERING_PEOPLE
        };
        let is_evident =
            (0..4).any(|at| of_parts[at] < of_analysed && is_large(&self.parts[at / 2]));
        Difference { of_analysed, of_parts, is_evident }
    }
}
