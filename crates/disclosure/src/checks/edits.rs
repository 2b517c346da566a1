//! Tells a rebuild which columns have been edited, and which consents that makes void.
//!
//! A site that agreed to a difference of many people has not agreed to one of a few, nor to one of other few.

use std::collections::BTreeMap;

use cofit_core::Analysis;

use super::column::Role;
use super::column_difference::differing_people;
use super::digest::ColumnDigest;
use super::distance::MIN_DIFFERING_PEOPLE;
use super::evaluate::Evaluator;
use super::history::{Consent, Edit, Event, Known, View};

/// What a rebuild records for each entry.
#[derive(Default)]
pub(crate) struct Edits {
    /// The digest of its values from now on.
    pub(crate) now: Vec<Option<ColumnDigest>>,
    /// That of the people who were scanned, less the withdrawn. It is the same for other columns.
    pub(crate) scanned: Vec<Option<ColumnDigest>>,
    pub(crate) edits: Vec<Edit>,
}

/// Compares the entries with the digests that were `recomputed`.
///
/// If the files no longer yield a scan, its people are kept. Its other columns are kept only while the
/// files have their values, since what a site has erased must not stay in its history.
///
/// People whom the disk has lost too keep their digest, and so stay lost, unless their scan is `given_up`.
pub(crate) fn find_edits(
    view: &View,
    evaluator: &Evaluator,
    recomputed: Vec<Option<ColumnDigest>>,
    given_up: &[String],
) -> Edits {
    let (mut unedited, Edits { mut now, mut scanned, mut edits }) = (Vec::new(), Edits::default());
    let mut found = BTreeMap::new();
    for (index, (known, digest)) in view.entries.iter().zip(recomputed).enumerate() {
        let spec = &known.entry.spec;
        let mut without_withdrawn = |earlier: Option<ColumnDigest>| match earlier == digest {
            true => digest,
            false => *found
                .entry(earlier)
                .or_insert_with(|| evaluator.without_withdrawn(spec.role, earlier?)),
        };
        let kept = without_withdrawn(known.current);
        let may_keep =
            || kept.is_some_and(|it| spec.is_analysed_people() || evaluator.is_in_files(spec, it));
        let is_reranked = || {
            has_ranks(known, evaluator)
                && view.people_of(index).and_then(|at| edits.get(at)) != Some(&Edit::Any)
                && may_differ_in_few(known, evaluator, digest, kept)
        };
        let may_stay_lost =
            spec.is_analysed_people() && known.scan().is_some_and(|it| !given_up.contains(&it.id));
        let lost =
            known.current.filter(|&it| may_stay_lost && kept.is_none() && it != ColumnDigest::ZERO);
        let (digest, edit) = match digest {
            None if lost.is_some() => (lost, Edit::None),
            Some(ColumnDigest::ZERO) if lost.is_some_and(|it| it != known.stand_in()) => {
                (lost, Edit::Emptied)
            }
            _ if known.last_edit == Some(Edit::Reranked) => (digest, Edit::Reranked),
            _ if kept.is_some() && known.last_edit == Some(Edit::Pinned) => (kept, Edit::Pinned),
            _ if digest == kept => (kept, Edit::None),
            None => (kept.filter(|_| may_keep()), Edit::None),
            Some(ColumnDigest::ZERO) if may_keep() => (kept, Edit::Emptied),
            Some(_)
                if is_of_earlier_release(view, known)
                    && spec.is_analysed_people()
                    && few_differing(evaluator, digest, kept).is_some() =>
            {
                (kept, Edit::Pinned)
            }
            Some(_) if is_of_earlier_release(view, known) && is_reranked() => {
                (digest, Edit::Reranked)
            }
            Some(_) => (digest, Edit::Any),
        };
        unedited.push(kept);
        now.push(digest);
        // A site that has joined agrees by its rebuild to count as a part of the earlier scans.
        let people =
            known.scanned.filter(|&it| spec.is_analysed_people() && it != ColumnDigest::ZERO);
        let lost = || people.filter(|&it| may_stay_lost && it != known.stand_in());
        scanned.push(without_withdrawn(people).or_else(lost).or(digest));
        edits.push(edit);
    }
    for &Consent { approved, other } in &view.consents {
        let differing = |[ours, theirs]: [&Vec<Option<ColumnDigest>>; 2]| {
            let other = other.map_or(Some(ColumnDigest::ZERO), |entry| theirs[entry]);
            few_differing(evaluator, ours[approved], other)
        };
        let are_other_few = |people| differing([&unedited; 2]) != Some(people);
        let versions = [[&now, &now], [&now, &scanned], [&scanned, &now]];
        let edited = Vec::from_iter(
            other.into_iter().chain([approved]).filter(|&at| unedited[at] != now[at]),
        );
        if !edited.is_empty() && versions.into_iter().filter_map(differing).any(are_other_few) {
            edited.into_iter().for_each(|entry| edits[entry] = Edit::VoidsConsents);
        }
    }
    Edits { now, scanned, edits }
}

/// Returns whether an earlier release admitted this column, and no rebuild has run since the upgrade.
fn is_of_earlier_release(view: &View, known: &Known) -> bool {
    known.body.event == Event::Admission && known.extent.is_none() && !view.has_reread_sets
}

/// Returns whether a column depends on which values are tied.
fn has_ranks(known: &Known, evaluator: &Evaluator) -> bool {
    let analysis = || evaluator.analysis(known.scan()?);
    let ranks_trait = |it: Analysis| it.is_cox() || it.options.rint_residuals;
    known.entry.spec.has_rint()
        || known.entry.spec.role == Role::Outcome && analysis().is_some_and(ranks_trait)
}

/// Returns whether a column that was `kept` may `now` differ in only a few people, withdrawals aside.
fn may_differ_in_few(
    known: &Known,
    evaluator: &Evaluator,
    now: Option<ColumnDigest>,
    kept: Option<ColumnDigest>,
) -> bool {
    if kept.is_some() {
        return few_differing(evaluator, now, kept).is_some();
    }
    let unedited = [known.current, known.original.map(|it| it.baseline)];
    !unedited.contains(&evaluator.recompute(&[known], false)[0])
}

/// Returns the people in whom two stored columns differ, if they are known to be few.
fn few_differing(
    evaluator: &Evaluator,
    one: Option<ColumnDigest>,
    other: Option<ColumnDigest>,
) -> Option<Vec<usize>> {
    let (one, other) = (evaluator.stored(one?)?, evaluator.stored(other?)?);
    let people = Vec::from_iter(differing_people(&one, &other).take(MIN_DIFFERING_PEOPLE));
    (1..MIN_DIFFERING_PEOPLE).contains(&people.len()).then_some(people)
}
