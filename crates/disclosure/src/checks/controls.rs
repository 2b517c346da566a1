//! The part of the pair check for a binary trait's cases and controls.
//!
//! A row gives the allele count of its people and of their cases, and so of their controls. Both are thus
//! sets of people like those whom a scan analyses. Each must differ from every other such set in nobody, or
//! in [`MIN_DIFFERING_PEOPLE`] at three sites.

use std::collections::BTreeMap;

use cofit_core::SecureSum;
use rayon::prelude::*;

use super::column::Role;
use super::column_difference::count_people;
use super::coverage::repeated_entries;
use super::distance::MIN_DIFFERING_PEOPLE;
use super::evaluate::Evaluator;
use super::history::pack;
use super::job::{CheckJob, Target};
use super::pair::Pairs;
use super::versions::{self, IsolatingVersions, Likeness, Pair};
use crate::MIN_SITES;

/// Adds to `found` the pairs of `columns` that fail. It takes two rounds, and one more if any two sets are close.
pub(crate) async fn add_isolating(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    columns: &[usize],
    evaluator: &Evaluator<'_>,
    found: &mut IsolatingVersions,
    sum: &mut impl SecureSum,
) {
    let all = columns.iter().flat_map(|&at| job.targets(at).map(move |target| (at, target)));
    let candidates = Vec::from_iter(all.filter(|&pair| is_candidate(job, pairs, pair)));
    let is_repeat = |&column: &usize| repeated_entries(job, pairs, column).next().is_some();
    let repeats = columns.iter().copied().filter(is_repeat).collect();

    let (mut sets, remaining) = (BTreeMap::new(), pack(evaluator.withdrawn().iter().map(|is| !is)));
    for target in candidates.iter().flat_map(|&(column, target)| [Target::Column(column), target]) {
        sets.entry(target).or_insert_with(|| Sets::of(job, target, &remaining, evaluator));
    }
    let compare = |&(column, target): &Pair| {
        Some(sets[&Target::Column(column)].as_ref()?.compare(sets[&target].as_ref()?))
    };
    let likeness = |pair: &Pair| match compare(pair) {
        Some(Difference { is_evident: true, .. }) => Likeness::Alike,
        _ => Likeness::Unrelated,
    };
    let close =
        versions::find_by(candidates, &repeats, |all| all.par_iter().map(likeness).collect(), sum)
            .await;
    if close.is_empty() {
        return;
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
    fn of(job: &CheckJob, target: Target, remaining: &[u8], evaluator: &Evaluator) -> Option<Self> {
        let read = |target| {
            let bits = evaluator.values.as_ref()?.read_bits(job.stored_digest(target)?)?;
            Some(Vec::from_iter(bits.iter().zip(remaining).map(|(a, b)| a & b)))
        };
        let own = read(target)?;
        if job.spec_of(target)?.role == Role::Analysed {
            return Some(Self { analysed: own.clone(), parts: [own.clone(), own] });
        }
        let analysed = read(job.people_in(target)?)?;
        let controls = analysed.iter().zip(&own).map(|(all, cases)| all & !cases).collect();
        Some(Self { analysed, parts: [own, controls] })
    }

    fn compare(&self, other: &Self) -> Difference {
        let differing =
            |one: &[u8], other: &[u8]| count_people(one.iter().zip(other).map(|(a, b)| a ^ b));
        let of_analysed = differing(&self.analysed, &other.analysed);
        let of_parts: [usize; 4] =
            std::array::from_fn(|at| differing(&self.parts[at / 2], &other.parts[at % 2]));
        let is_large = |set: &[u8]| count_people(set.iter().copied()) == MIN_DIFFERING_PEOPLE;
        let is_evident =
            (0..4).any(|at| of_parts[at] < of_analysed && is_large(&self.parts[at / 2]));
        Difference { of_analysed, of_parts, is_evident }
    }
}
