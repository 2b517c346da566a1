//! Finds the earlier approvals that cover a new column's outliers, or its distance.
//!
//! Who is an outlier depends on every value of the column and on who is analysed. An approval
//! therefore covers only the same values, of the same people, in the same role. Being a repeat for
//! the pair check is not enough: a rebuild makes changed values count as one, and a registered
//! covariate is one whoever is analysed.
//!
//! An approval also covers only the variants that its own scan tested, as rows or as conditioning variants, and
//! that scan's [scores](super::TestedScores).
//!
//! People may only leave. An approval outlasts their withdrawal if every site keeps its smallest and
//! its largest value, since otherwise somebody else could take an outlier's place.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::SecureSum;

use super::column::Role;
use super::digest::ColumnDigest;
use super::evaluate::Evaluator;
use super::history::{Consent, Known, View};
use super::job::{CheckJob, Submission, Target};
use super::pair::Pairs;
use super::tested_variants::{Extent, TestedVariants};
use super::versions::Pair;
use crate::counts::count_sites;

/// Returns the entries of the history whose approval covers a column if [`has_changed`] is false at
/// every site. All sites reach the same list.
pub(crate) fn candidates(job: &CheckJob, pairs: &Pairs, column: usize) -> Vec<usize> {
    let Some(own) = job.scan_of(column).map(|scan| &scan.submission.scan) else {
        return Vec::new();
    };
    let spec = &job.columns[column].spec;
    let is_candidate = |&index: &usize| {
        let known = &job.view.entries[index];
        let Some(earlier) = known.scan() else {
            return false;
        };
        let is_repeat = earlier.sites == own.sites
            && known.entry.spec.role == spec.role
            && pairs.pair(column, Target::Entry(index)).differs == 0;
        // A rerun on fewer sites repeats no column, but keeps what was approved for the whole scan.
        let is_rerun = earlier.id == own.id
            && own.sites.is_subset(&earlier.sites)
            && known.entry.spec == *spec;
        is_repeat || is_rerun
    };
    job.view.with_approved_outliers.iter().copied().filter(is_candidate).collect()
}

/// Returns whether this site's values of a column, its analysed people or its variants are not those that
/// the approval of `entry` covers.
pub(crate) fn has_changed(job: &CheckJob, column: usize, entry: usize) -> bool {
    let is_same = |column: usize, entry: usize| {
        job.view.entries[entry].approved == Some(job.columns[column].summary.digests.used)
    };
    let is_analysed_here = job
        .scan_of(column)
        .is_some_and(|scan| scan.submission.scan.sites.contains(job.consortium.me));
    let has_same_people =
        job.view.people_of(entry).is_some_and(|people| is_same(job.people_of(column), people));
    let is_covered = is_same(column, entry) && has_same_people;
    is_analysed_here && !(is_covered && covers_variants(job, column, entry))
}

/// Returns whether this site knows that the scan of `entry` tested every variant that the scan of
/// `column` tests.
pub(crate) fn covers_variants(job: &CheckJob, column: usize, entry: usize) -> bool {
    let known = &job.view.entries[entry];
    let Some((own, earlier)) = job.scan_of(column).map(|it| it.submission).zip(known.scan()) else {
        return false;
    };
    let is_approved = |tested: &TestedVariants| {
        known.variants.is_some_and(|all| {
            all.includes(tested)
                || job
                    .analysis(earlier)
                    .is_some_and(|it| all.includes_with_conditioning(&it, tested))
        })
    };
    earlier.id == own.scan.id || job.variants_beside(own, Some(earlier)).all(is_approved)
}

/// Returns the digests from which this site has agreed that a column may differ.
///
/// A consent covers the approved scan's column only at its variants, and in the role that it had there:
/// a site that lets its own values be a covariate has not agreed to their being the trait. The other
/// column of the pair may have any role, but must not [widen their overlap](keeps_overlap).
pub(crate) fn consented_against(job: &CheckJob, column: usize) -> BTreeSet<ColumnDigest> {
    let (own, entries) = (&job.columns[column], &job.view.entries);
    let versions = |entry: Option<usize>| {
        let zero = entry.is_none().then_some(ColumnDigest::ZERO);
        entry.into_iter().flat_map(|at| entries[at].consent_digests()).chain(zero)
    };
    let is_own = |entry| versions(entry).any(|digest| digest == own.summary.digests.used);
    let mut digests = BTreeSet::new();
    for &consent @ Consent { approved, other } in &job.view.consents {
        let has_role = entries[approved].entry.spec.role == own.spec.role;
        if has_role && is_own(Some(approved)) && covers_variants(job, column, approved) {
            digests.extend(versions(other));
        }
        if is_own(other) && keeps_overlap(job, column, consent) {
            digests.extend(versions(Some(approved)));
        }
    }
    digests
}

/// Returns whether this site has agreed to a pair of columns that equal these at every site.
///
/// [`consented_against`] goes by this site's own values, which cannot tell pairs apart where both are zero.
pub(crate) fn has_consented_to_same(job: &CheckJob, pairs: &Pairs, (column, target): Pair) -> bool {
    let is_same = |one: Target, entry: usize| match one {
        Target::Column(at) => {
            job.columns[at].spec.role == job.view.entries[entry].entry.spec.role
                && pairs.pair(at, Target::Entry(entry)).differs == 0
        }
        _ => one == Target::Entry(entry),
    };
    job.view.consents.iter().any(|&consent @ Consent { approved, other }| {
        let Some(other) = other else { return false };
        let is_pair = |one, two| is_same(Target::Column(column), one) && is_same(target, two);
        let is_covered = |column| covers_variants(job, column, approved);
        is_pair(approved, other) && is_covered(column)
            || is_pair(other, approved)
                && keeps_overlap(job, column, consent)
                && !matches!(target, Target::Column(at) if !is_covered(at))
    })
}

/// Returns the pairs of sets of people whose difference this site has agreed to show, at all of a column's variants.
pub(crate) fn consented_sets(job: &CheckJob, column: usize) -> Vec<[Target; 2]> {
    let is_set = |at: usize| job.view.entries[at].entry.spec.role == Role::Analysed;
    let pair = |&consent: &Consent| {
        let pair = [consent.approved, consent.other?];
        let applies = pair.into_iter().all(is_set)
            && covers_variants(job, column, consent.approved)
            && keeps_overlap(job, column, consent);
        applies.then(|| pair.map(Target::Entry))
    };
    job.view.consents.iter().filter_map(pair).collect()
}

/// Returns whether a column that repeats the other one of a consent can be subtracted from the approved
/// one only at the variants at which that could. Zero and everyone count as scanned at all variants.
fn keeps_overlap(job: &CheckJob, column: usize, Consent { approved, other }: Consent) -> bool {
    let other = other.map(|at| &job.view.entries[at]);
    let (Some(own), Some(earlier)) = (job.scan_of(column), other.and_then(Known::scan)) else {
        return true;
    };
    let own = own.submission;
    let approved = approved_variants(job, own, &job.view.entries[approved]);
    let has_overlap = |extent: &Extent| {
        job.variants_beside(own, Some(earlier)).all(|it| extent.includes_overlap(it, approved))
    };
    earlier.id == own.scan.id || other.and_then(|it| it.extent).is_some_and(has_overlap)
}

/// Returns the entries that a column repeats in the same role, on no further variants. An entry without an
/// extent has all variants, unless it was approved for some.
pub(crate) fn repeated_entries(
    job: &CheckJob,
    pairs: &Pairs,
    column: usize,
) -> impl Iterator<Item = Target> {
    pairs.notable_targets(column).filter(move |&target| {
        let Target::Entry(index) = target else { return false };
        let known = &job.view.entries[index];
        let has_all = known.extent.is_none() && known.variants.is_none();
        known.entry.spec.role == job.columns[column].spec.role
            && pairs.pair(column, target).differs == 0
            && (has_all
                || job.is_within(column, known.extent)
                || covers_variants(job, column, index))
    })
}

/// Returns whether the scan of a `repeated` entry had the scores of the scan of `column`, or all their variants.
pub(crate) fn covers_scores(job: &CheckJob, column: usize, repeated: Target) -> bool {
    let (Some(own), Target::Entry(entry)) = (job.scan_of(column), repeated) else { return false };
    let known = &job.view.entries[entry];
    let beyond = own.submission.scores.beyond(|| job.analysis(known.scan()?));
    beyond.zip(known.extent).is_none_or(|(variants, extent)| extent.includes(variants))
}

/// Returns the variants at which `own` can be subtracted from an `approved` scan, or `None` if that may be at any.
/// The history does not list the variants of a score.
pub(crate) fn approved_variants<'a>(
    job: &CheckJob,
    own: &Submission,
    approved: &Known<'a>,
) -> Option<&'a TestedVariants> {
    approved.variants.filter(|_| !own.scores.is_any_in(|| job.analysis(approved.scan()?)))
}

/// Returns whether a column was first admitted by an approval, and no approval of it has all the variants
/// that its scan now tests.
pub(crate) fn exceeds_approval(job: &CheckJob, pairs: &Pairs, column: usize) -> bool {
    let mut repeated = pairs.notable_targets(column).filter_map(|target| match target {
        Target::Entry(entry) if pairs.pair(column, target).differs == 0 => {
            job.view.entries[entry].scan().map(|_| entry)
        }
        _ => None,
    });
    repeated.clone().next().is_some_and(|first| job.view.entries[first].variants.is_some())
        && !repeated.any(|entry| covers_variants(job, column, entry))
}

/// Returns the columns that an earlier approval exempts from the distance check, because it was for
/// the same values in the same role. It takes one round, if any column repeats an approved one.
///
/// How close a column is to the others depends on all its values, so this does not outlast any change.
pub(crate) async fn approved_distances(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    sum: &mut impl SecureSum,
) -> BTreeSet<usize> {
    let mut candidates = Vec::new();
    for (index, known) in job.view.entries.iter().enumerate() {
        if known.entry.standing.has_approved_distance(&known.entry.spec) {
            let repeats = (0..job.columns.len()).filter(|&column| {
                job.columns[column].spec.role == known.entry.spec.role
                    && pairs.pair(column, Target::Entry(index)).differs == 0
            });
            candidates.extend(repeats.map(|column| (column, index)));
        }
    }
    if candidates.is_empty() {
        return BTreeSet::new();
    }
    let has_changed = |&(column, entry): &(usize, usize)| {
        let approved = job.view.entries[entry].original.map(|digests| digests.used);
        approved != Some(job.columns[column].summary.digests.used)
            || !covers_variants(job, column, entry)
    };
    let changes = count_sites(candidates.iter().map(has_changed).collect(), sum).await;
    let unchanged = candidates.into_iter().zip(changes).filter(|&(_, sites)| sites == 0);
    unchanged.map(|((column, _), _)| column).collect()
}

/// Returns whether an `earlier` column of the same job has the values, people and role of `column`,
/// and all its variants.
pub(crate) fn is_same_in_job(job: &CheckJob, pairs: &Pairs, column: usize, earlier: usize) -> bool {
    let is_same = |a: usize, b: usize| a == b || pairs.pair(a, Target::Column(b)).differs == 0;
    let submission = |column| job.scan_of(column).map(|scan| scan.submission);
    job.columns[column].spec.role == job.columns[earlier].spec.role
        && submission(earlier).zip(submission(column)).is_some_and(|(all, own)| {
            job.variants_beside(own, Some(&all.scan)).all(|it| all.variants.includes(it))
        })
        && is_same(column, earlier)
        && is_same(job.people_of(column), job.people_of(earlier))
}

/// Returns, for each entry of the history, whether its approval extends to the values that it has once
/// the pending withdrawals are applied.
pub(crate) fn outlasts_withdrawals(view: &View, evaluator: &Evaluator) -> Vec<bool> {
    let mut outlasts = vec![false; view.entries.len()];
    if !evaluator.has_pending_withdrawals() {
        return outlasts;
    }
    let approved =
        (0..outlasts.len()).filter(|&i| view.entries[i].entry.standing.outliers_approved);
    let indices: BTreeSet<usize> =
        approved.flat_map(|index| view.people_of(index).into_iter().chain([index])).collect();
    let entries: Vec<&Known> = indices.iter().map(|&index| &view.entries[index]).collect();
    let mut changed_ranges = BTreeMap::new();
    for (index, before) in indices.into_iter().zip(evaluator.recompute(&entries, false)) {
        let known = &view.entries[index];
        let (Some(scan), Some(original)) = (known.scan(), known.original) else { continue };
        // The baseline is the column without the withdrawals that were pending at its approval.
        let is_unedited =
            before.is_some_and(|d| Some(d) == known.approved || d == original.baseline);
        let changed = changed_ranges
            .entry(&scan.recipe)
            .or_insert_with(|| evaluator.ranges_changed_by_withdrawals(&scan.recipe));
        outlasts[index] =
            is_unedited && changed.as_ref().is_some_and(|specs| !specs.contains(&known.entry.spec));
    }
    outlasts
}
