//! Compares two [versions](super::versions) of a trait among the people whom both scans analyse.
//!
//! A third scan, of the people whom only one has, leaves that difference. The distance check holds that scan, but
//! only if the sites that differ have people in it, and find their two versions related. A cohort of women has
//! none in a scan of men, nor has a privacy group in a scan of the other. So if such a site differs, the second scan
//! must already differ in enough of the shared people, at three sites.
//!
//! The strict policy's votes hold the third scan in any case.

use super::column::Role;
use super::column_difference::{among, are_alike};
use super::distance::MIN_DIFFERING_PEOPLE;
use super::evaluate::Evaluator;
use super::history::Vector;
use super::job::{CheckJob, Target};
use super::pair::{Comparer, Pairs};
use super::versions::{Measured, Pair, are_few_people, differing_values};
use crate::MIN_SITES;

/// What the sites add up for a pair: whether both scans share some of their people, whether a third scan would
/// miss their difference, whether they have one, and its [`Measured::counts`].
pub(crate) type Counted = [usize; 6];

/// Why a pair fails.
#[derive(PartialEq)]
pub(crate) enum Isolates {
    FewPeople,
    FewSites,
}

/// Returns whether a pair is of two traits of unlike people, which differ at some site that both scans have.
pub(crate) fn is_candidate(job: &CheckJob, pairs: &Pairs, pair @ (column, target): Pair) -> bool {
    let is_trait = |it| job.spec_of(it).is_some_and(|spec| spec.role == Role::Outcome);
    let has_other_people = |theirs| {
        let ours = job.people_of(column);
        theirs < Target::Column(ours) && pairs.pair(ours, theirs).differs > 0
    };
    !job.is_strict()
        && is_trait(Target::Column(column))
        && is_trait(target)
        && pairs.pair(column, target).counts >= MIN_SITES
        && !pairs.site_sets.equal_where_shared.contains(&pair)
        && job.people_in(target).is_some_and(has_other_people)
}

/// Returns this site's part, or `None` if it has lost the people of a scan.
pub(crate) fn count(
    job: &CheckJob,
    evaluator: &Evaluator,
    pair @ (column, target): Pair,
) -> Option<Counted> {
    let people = |it| evaluator.values.as_ref()?.read_bits(job.stored_digest(job.people_in(it)?)?);
    let (ours, theirs) = (people(Target::Column(column))?, people(target)?);
    let shared = Vec::from_iter(ours.iter().zip(&theirs[..]).map(|(a, b)| a & b));
    let has_shared = shared.iter().any(|&byte| byte != 0).into();
    // A difference to which this site has consented counts as none, and so does one with a lost trait.
    let objects = Comparer::new(job, column).compare(target) == [true; 3];
    let Some(both) = objects.then(|| differing_values(job, evaluator, pair)).flatten() else {
        return Some([has_shared, 0, 0, 0, 0, 0]);
    };
    let [own, other] = both.map(|it| among(&it, &shared));
    let [people, weighted, large] = Measured::of(&own, &other, evaluator.withdrawn()).counts();
    let is_unrelated = people == MIN_DIFFERING_PEOPLE
        && !are_alike(&Vector::Reals(own), &Vector::Reals(other), evaluator.withdrawn().len());
    let is_missed = people > 0 && ours == theirs || is_unrelated;
    Some([has_shared, is_missed.into(), people.min(1), people, weighted, large])
}

/// Judges a pair by its totals.
pub(crate) fn judge([sharing, missed, sites, values @ ..]: Counted) -> Option<Isolates> {
    match missed {
        0 => None,
        // The third scan would differ from the first only at those sites, so the pair check holds it.
        _ if sharing < MIN_SITES => None,
        _ if are_few_people(values) => Some(Isolates::FewPeople),
        _ => (sites < MIN_SITES).then_some(Isolates::FewSites),
    }
}
