//! Tells a rebuild which columns have been edited, and which consents that makes void.
//!
//! A site that agreed to a difference of many people has not agreed to one of a few, nor to one of other few.

use std::collections::BTreeMap;

use super::column::Role;
use super::column_difference::differing_people;
use super::digest::ColumnDigest;
use super::distance::MIN_DIFFERING_PEOPLE;
use super::evaluate::Evaluator;
use super::history::{Consent, Edit, Event, Known, View};

/// Returns the digest that a rebuild records for each entry, and how the entry has been edited, given the
/// digests that were `recomputed`. An entry that the files no longer yield keeps its stored values.
pub(crate) fn find_edits(
    view: &View,
    evaluator: &Evaluator,
    recomputed: Vec<Option<ColumnDigest>>,
) -> (Vec<Option<ColumnDigest>>, Vec<Edit>) {
    let (mut unedited, mut now, mut edits) = (Vec::new(), Vec::new(), Vec::new());
    let mut without_withdrawn = BTreeMap::new();
    for (known, digest) in view.entries.iter().zip(recomputed) {
        let kept = match digest == known.current {
            true => digest,
            false => *without_withdrawn
                .entry(known.current)
                .or_insert_with(|| evaluator.without_withdrawn(known)),
        };
        let (digest, edit) = match digest {
            _ if kept.is_some() && known.last_edit == Some(Edit::Pinned) => (kept, Edit::Pinned),
            _ if digest == kept => (kept, Edit::None),
            None => (kept, Edit::None),
            Some(ColumnDigest::ZERO) if kept.is_some() => (kept, Edit::Emptied),
            Some(_)
                if is_set_of_earlier_release(view, known)
                    && few_differing(evaluator, digest, kept).is_some() =>
            {
                (kept, Edit::Pinned)
            }
            Some(_) => (digest, Edit::Any),
        };
        unedited.push(kept);
        now.push(digest);
        edits.push(edit);
    }
    for &Consent { approved, other } in &view.consents {
        let differing = |digests: &[Option<ColumnDigest>]| {
            let other = other.map_or(Some(ColumnDigest::ZERO), |entry| digests[entry]);
            few_differing(evaluator, digests[approved], other)
        };
        let are_other_few = |people| differing(&unedited) != Some(people);
        let edited = Vec::from_iter(
            other.into_iter().chain([approved]).filter(|&at| unedited[at] != now[at]),
        );
        if !edited.is_empty() && differing(&now).is_some_and(are_other_few) {
            edited.into_iter().for_each(|entry| edits[entry] = Edit::VoidsConsents);
        }
    }
    (now, edits)
}

/// Returns whether an earlier release admitted this set of people, and no rebuild has run since the upgrade.
fn is_set_of_earlier_release(view: &View, known: &Known) -> bool {
    known.entry.spec.role == Role::Analysed
        && known.body.event == Event::Admission
        && known.scan().is_some()
        && known.extent.is_none()
        && !view.has_reread_sets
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
