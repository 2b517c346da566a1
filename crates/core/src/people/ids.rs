//! Compares people's ids, which different programs write in different ways.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};

/// The significant digits to which spreadsheets and `printf` round a long number.
const ROUNDED_DIGITS: usize = 6;
/// The most digits of a whole number that R writes exactly.
const MAX_EXACT_DIGITS: usize = 15;
/// The number of another file's families that an FID must span to be a batch. Marriage can make two.
const MIN_FAMILIES_OF_BATCH: usize = 3;

/// A person's FID, which is empty if there is none, and IID.
pub type PersonId<'a> = (&'a str, &'a str);

/// Splits a sample's id into its FID and IID. `family` is its FID if the id has none.
pub fn split_id<'a>(id: &'a str, family: Option<&'a String>) -> PersonId<'a> {
    id.split_once('\t').unwrap_or((family.map_or("", String::as_str), id))
}

/// Returns a numeric id as a spreadsheet would save it, or `None` for any other id.
pub fn as_number(id: &str) -> Option<&str> {
    let digits = id.strip_suffix(".0").unwrap_or(id);
    let is_number = !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
    is_number.then(|| digits.trim_start_matches('0'))
}

/// Returns the significant digits of an id such as `1.2e+07`, and its number of digits in full.
fn scientific(id: &str) -> Option<(String, usize)> {
    let (mantissa, exponent) = id.split_once('+')?;
    let mantissa = mantissa.strip_suffix(['e', 'E'])?;
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let (digits, length) =
        (format!("{whole}{fraction}"), exponent.parse::<u8>().ok()? as usize + 1);
    let is_whole_number = matches!(whole.as_bytes(), [b'1'..=b'9'])
        && digits.bytes().all(|byte| byte.is_ascii_digit())
        && digits.len() <= length;
    is_whole_number.then(|| (digits.trim_end_matches('0').into(), length))
}

/// Returns whether an id has probably lost digits, as `1.23457E+11` has.
pub(super) fn is_rounded(id: &str) -> bool {
    scientific(id).is_some_and(|(digits, length)| {
        length > MAX_EXACT_DIGITS || (digits.len() == ROUNDED_DIGITS && length > ROUNDED_DIGITS)
    })
}

/// Returns one spelling for all ways to write a whole number, and any other id as it is. Scientific
/// notation, as in R's `1e+05`, counts only if it `is_exact`.
pub(super) fn plain_number(id: &str, is_exact: bool) -> Cow<'_, str> {
    match (as_number(id), scientific(id)) {
        (Some(""), _) => "0".into(),
        (Some(digits), _) => digits.into(),
        (_, Some((digits, length))) if is_exact => format!("{digits:0<length$}").into(),
        _ => id.into(),
    }
}

/// Returns the family of each person in one file, or `None` for those whose FID names none.
///
/// PLINK writes 0, or the IID again, for somebody who is in no family. Such an IID does name a family
/// if others are in it too.
pub fn families<'a>(ids: &[PersonId<'a>]) -> Vec<Option<Cow<'a, str>>> {
    let with_relatives = ids.iter().filter(|(family, id)| family != id).map(|&(family, _)| family);
    let with_relatives: HashSet<_> = with_relatives.collect();
    let named = |&(family, _): &PersonId<'a>| {
        let name = Some(family).filter(|family| with_relatives.contains(family))?;
        Some(plain_number(name, true)).filter(|name| !matches!(&**name, "" | "0" | "NA" | "."))
    };
    ids.iter().map(named).collect()
}

/// Returns how many of `ids` share their IID with another.
pub(super) fn repeated_count(ids: &[PersonId]) -> usize {
    let mut counts = HashMap::<_, usize>::with_capacity(ids.len());
    ids.iter().for_each(|&(_, id)| *counts.entry(id).or_default() += 1);
    counts.into_values().filter(|&count| count > 1).sum()
}

/// Returns whether two files name the families alike, so that two FIDs mean two people.
///
/// `are_same` says, for each IID that both files put in a family, whether it is the same family.
/// `repeated` people have an IID that identifies nobody without its FID. Where differences outnumber
/// both, the FIDs mean something else in one file, such as a plate, and the IID alone decides.
pub(super) fn do_families_decide(are_same: impl Iterator<Item = bool>, repeated: usize) -> bool {
    let lead: isize = are_same.map(|is_same| if is_same { 1 } else { -1 }).sum();
    lead + repeated as isize >= 0
}

/// The FIDs that one of two files gives to a plate or a batch, although its other FIDs name families.
pub(super) struct Batches<'a>([HashSet<&'a str>; 2]);

impl<'a> Batches<'a> {
    /// Finds them among the two `families` of each IID that occurs once in each file. Such an FID is
    /// never the other file's, and its people are in several of that file's families.
    pub(super) fn find(families: &[[&'a str; 2]]) -> Self {
        Self([0, 1].map(|file| {
            let mut others = HashMap::<_, HashSet<_>>::new();
            for pair in families {
                others.entry(pair[file]).or_default().insert(pair[1 - file]);
            }
            others.retain(|own, all| all.len() >= MIN_FAMILIES_OF_BATCH && !all.contains(own));
            others.into_keys().collect()
        }))
    }

    /// Returns whether two FIDs, one from each file, name two families.
    pub(super) fn differ(&self, [one, other]: [&str; 2]) -> bool {
        one != other && !self.0[0].contains(one) && !self.0[1].contains(other)
    }
}
