//! Finds the pairs that a hold by the pair check lists, and keeps its approval to them.
//!
//! At one site, a pair's *difference* is the two columns' digests there. An approval covers the
//! differences of the pairs that its holds listed, and no others. Many scans share a column, so a hold
//! lists one pair for each difference, and a later duplicate of either column needs no further approval.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::SecureSum;

use super::approval::Check;
use super::column_difference::differing_people;
use super::digest::ColumnDigest;
use super::distance::MIN_DIFFERING_PEOPLE;
use super::evaluate::Evaluator;
use super::job::{CheckJob, Target};
use super::pair::{Comparer, Pairs};
use crate::counts::count_sites;

/// The pairs that only an approval of their own can pass, each with whether it may differ in only a few
/// people at some site.
pub(crate) type ListedPairs = BTreeMap<(usize, Target), bool>;

/// Lists the pairs with a difference that no consent, approval or other listed pair covers. It takes one
/// round, or none if every pair passes without an approval.
pub(crate) async fn list_pairs(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    evaluator: &Evaluator<'_>,
    sum: &mut impl SecureSum,
) -> ListedPairs {
    let approved = Vec::from_iter(
        (0..job.columns.len()).map(|it| approved_against(job, pairs, evaluator, it)),
    );
    let (mut candidates, mut flags) = (Vec::new(), Vec::new());
    for scan in &job.scans {
        // The totals of an approved scan lack the objections of the sites that have consented to it.
        let is_approved = scan.is_exempt_from(Check::Pair, None);
        for column in scan.columns.clone() {
            let (comparer, mut covered) = (Comparer::new(job, column), approved[column].clone());
            let own = job.columns[column].summary.digests.used;
            for target in pairs.notable_targets(column) {
                let totals = pairs.pair(column, target);
                if !totals.needs_consent() || totals.passes() && !is_approved {
                    continue;
                }
                let digests = digests_of(job, target);
                let people = pair_of_people(job, pairs, column, target);
                let is_new = pairs.is_objected_to_here(&comparer, target)
                    && !digests.iter().any(|digest| covered.contains(digest))
                    && !matches!(target, Target::Column(other) if approved[other].contains(&own))
                    && !people
                        .is_some_and(|(ours, theirs)| Comparer::new(job, ours).compare(theirs)[0]);
                // Sites outside the job cannot say which of their differences are the same.
                let is_new_outside =
                    !is_approved && people.is_none() && pairs.involves_absent_site(target);
                // Another scan of the job may yet be held, and its pair is then not shown.
                if is_new && job.is_admitted(target) {
                    covered.extend(digests);
                }
                let is_few = is_new && may_be_few(job, pairs, evaluator, column, target);
                candidates.push((column, target));
                flags.extend([is_new || is_new_outside, is_few]);
            }
        }
    }
    let totals = count_sites(flags, sum).await;
    let listed = candidates.into_iter().zip(totals.chunks(2)).filter(|(_, sites)| sites[0] > 0);
    listed.map(|(pair, sites)| (pair, sites[1] > 0)).collect()
}

/// Returns this site's digests of the columns that approved holds have listed beside `column`. A pair
/// that may now differ in a few people must have been listed as such.
fn approved_against(
    job: &CheckJob,
    pairs: &Pairs,
    evaluator: &Evaluator,
    column: usize,
) -> BTreeSet<ColumnDigest> {
    let scan = job.scan_of(column).filter(|scan| scan.is_exempt_from(Check::Pair, None));
    let Some((scan, approval)) = scan.and_then(|it| Some((it, it.submission.approval.as_ref()?)))
    else {
        return BTreeSet::new();
    };
    let was_listed = |&target: &Target| {
        let mut listings = approval.listings(&job.columns[column].spec, job.earlier(scan, target));
        listings
            .any(|it| it.few_people.is_some() || !may_be_few(job, pairs, evaluator, column, target))
    };
    pairs.notable_targets(column).filter(was_listed).flat_map(|it| digests_of(job, it)).collect()
}

fn digests_of(job: &CheckJob, target: Target) -> Vec<ColumnDigest> {
    match target {
        Target::Zero => vec![ColumnDigest::ZERO],
        Target::Entry(index) => job.view.entries[index].consent_digests().collect(),
        Target::Column(index) => vec![job.columns[index].summary.digests.used],
    }
}

/// Returns the columns that say who is analysed in a pair, if those need consent too. Wherever they
/// differ, the pair differs as a matter of course.
fn pair_of_people(
    job: &CheckJob,
    pairs: &Pairs,
    column: usize,
    target: Target,
) -> Option<(usize, Target)> {
    let (ours, theirs) = (job.people_of(column), job.people_in(target)?);
    let follows = ours != column && !job.columns[column].spec.registered;
    (follows && theirs < Target::Column(ours) && pairs.pair(ours, theirs).needs_consent())
        .then_some((ours, theirs))
}

/// Returns whether a pair that needs consent is not known to differ in enough people here.
fn may_be_few(
    job: &CheckJob,
    pairs: &Pairs,
    evaluator: &Evaluator,
    column: usize,
    target: Target,
) -> bool {
    let [own, other] = [Target::Column(column), target].map(|it| job.stored_digest(it));
    let count = || {
        if let Target::Entry(index) = target {
            // The values that were scanned before an edit are gone.
            evaluator.restore([Some(&job.view.entries[index]).filter(|it| !it.is_edited)?]);
        }
        let (own, other) = (evaluator.stored(own?)?, evaluator.stored(other?)?);
        Some(differing_people(&own, &other).take(MIN_DIFFERING_PEOPLE).count())
    };
    let is_few = |people| (1..MIN_DIFFERING_PEOPLE).contains(&people);
    pairs.close_versions.contains(&(column, target))
        || pairs.pair(column, target).is_near()
            && count().map_or(own != Some(ColumnDigest::ZERO), is_few)
}
