//! Judges whether a site's text labels are other words for the usual ones, or other levels.
//!
//! `Y` in place of `Yes` and `SAS` in place of `AFR` look alike: a site lacks one label and has another. So the
//! answer depends on the words, on the column's name, and on whether the scan picks people by the lacking label.

use std::collections::BTreeSet;

use super::role::Role;

/// The usual abbreviations of genetic ancestries.
const ANCESTRIES: [&str; 10] =
    ["afr", "amr", "csa", "eas", "eur", "fin", "mid", "nfe", "oce", "sas"];
/// What questionnaires write for a missing answer, in lower case and without spaces.
const WORDS_FOR_UNKNOWN: &str = "unknown unk missing dk dontknow donotknow refused prefernottoanswer prefernottosay notreported";

/// Returns whether a site's `own` labels contradict the `usual` ones among those of `all` sites.
pub(super) fn has_other_labels(
    own: &BTreeSet<String>,
    usual: &BTreeSet<String>,
    all: &[&BTreeSet<String>],
    role: &Role,
) -> bool {
    let (lacking, further) = (usual - own, own - usual);
    if further.iter().any(|label| usual.iter().any(|it| letters(it) == letters(label))) {
        return true;
    }
    // A label is no other word for one beside which some site has it.
    let is_level =
        |label: &String| all.iter().any(|it| it.contains(label) && !it.is_disjoint(&lacking));
    let strange = Vec::from_iter(further.iter().filter(|it| !is_level(it)));
    let is_abbreviated = |label: &String| strange.iter().any(|it| abbreviates(it, label));
    let mut needed = lacking.intersection(&role.selected);
    if role.names_origins || own.iter().chain(usual).any(|it| ANCESTRIES.contains(&&*letters(it))) {
        let is_recoded = |label: &&String| label.parse::<f64>().is_ok();
        return needed.any(|it| is_abbreviated(it) || strange.iter().any(is_recoded));
    }
    let is_unknown = |label: &String| WORDS_FOR_UNKNOWN.split(' ').any(|it| it == letters(label));
    if role.keeps_others && further.iter().any(|it| is_unknown(it) && !role.selected.contains(it)) {
        return true;
    }
    // Where no two sites have the same labels, there are no usual ones to have replaced.
    let is_shared = all.len() == 2 || all.iter().filter(|it| **it == usual).count() > 1;
    let replaced = lacking.len().min(strange.iter().filter(|it| !is_unknown(it)).count());
    lacking.iter().any(is_abbreviated)
        || replaced > 1 && (is_shared || own.is_disjoint(usual))
        || replaced > 0 && is_shared && needed.next().is_some()
}

/// Returns a label in lower case, without the spaces and hyphens between its words.
fn letters(label: &str) -> String {
    let is_gap = |&(at, letter): &(usize, char)| {
        " _-'.".contains(letter)
            && label[..at].ends_with(char::is_alphabetic)
            && label[at + 1..].starts_with(char::is_alphabetic)
    };
    label.char_indices().filter(|it| !is_gap(it)).flat_map(|it| it.1.to_lowercase()).collect()
}

/// Returns whether either label is the other with further letters, as `Yes` is `Y`.
fn abbreviates(one: &str, other: &str) -> bool {
    let (one, other) = (letters(one), letters(other));
    let rest = one.strip_prefix(&other).or(other.strip_prefix(&one));
    rest.is_some_and(|rest| rest.chars().all(char::is_alphabetic))
}
