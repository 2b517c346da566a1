//! Parses the entries of a withdrawal list, and finds the samples that each one names.

use std::collections::{BTreeSet, HashMap};

use super::GenotypedSamples;
use crate::table::ids::{as_number, split_id};

/// One line of a withdrawal list.
pub(super) struct ListEntry {
    pub line: usize,
    pub text: String,
    /// Whether a line break follows it.
    pub is_ended: bool,
}

/// Returns the lines that are not blank, comments or a header. Returns `None` if
/// there are control characters, as in a damaged file.
pub(super) fn entries(text: &str) -> Option<Vec<ListEntry>> {
    let is_header =
        |line: &str| matches!(&fields(&line.to_uppercase())[..], ["IID"] | ["FID", "IID", ..]);
    let lines = (1..).zip(text.lines().map(str::trim));
    let lines =
        lines.filter(|(_, line)| !(line.is_empty() || line.starts_with('#') || is_header(line)));
    let is_text = !text.contains(|c: char| c.is_ascii_control() && !c.is_ascii_whitespace());
    let ended = text.matches('\n').count();
    let entry = |(line, text): (usize, &str)| ListEntry {
        line,
        text: text.into(),
        is_ended: line <= ended,
    };
    is_text.then(|| lines.map(entry).collect())
}

fn fields(entry: &str) -> Vec<&str> {
    let fields = entry.split(|c: char| c.is_whitespace() || ",;\"".contains(c));
    fields.filter(|field| !field.is_empty()).take_while(|field| !field.starts_with('#')).collect()
}

/// The samples that an entry could mean.
#[derive(Default)]
pub(super) struct Named {
    pub samples: BTreeSet<usize>,
    /// Whether a part of the entry may be a mistyped id, and so mean somebody else.
    pub has_unknown_id: bool,
}

/// Finds the samples that an entry names. Where it is in doubt, it errs towards withdrawing.
pub(super) struct SampleIndex<'a> {
    cohort: GenotypedSamples<'a>,
    by_id: HashMap<&'a str, Vec<usize>>,
    /// The samples by the other forms of their IID: as a number, and without the FID of `FID_IID`.
    by_alias: HashMap<&'a str, Vec<usize>>,
}

impl<'a> SampleIndex<'a> {
    pub(super) fn new(cohort: GenotypedSamples<'a>) -> Self {
        let mut index = Self { cohort, by_id: HashMap::new(), by_alias: HashMap::new() };
        for (sample, id) in cohort.samples.iter().map(|id| split_id(id, None).1).enumerate() {
            index.by_id.entry(id).or_default().push(sample);
            // A lone 0 is PLINK's FID for no family, and never the IID in `FID_IID`.
            let ends = id.match_indices('_').map(|(at, _)| &id[at + 1..]).filter(|&end| end != "0");
            for alias in ends.chain(as_number(id)) {
                index.by_alias.entry(alias).or_default().push(sample);
            }
        }
        index
    }

    /// Reads an entry as `IID`, as `FID IID` with any notes after it, or else as several ids.
    pub(super) fn named_by(&self, entry: &str) -> Named {
        if let Some(samples) = self.by_id.get(entry) {
            return Named { samples: samples.iter().copied().collect(), has_unknown_id: false };
        }
        let (fields, mut named) = (fields(entry), Named::default());
        if let [family, id, ..] = fields[..] {
            named.samples.extend(self.with_family(family, id));
        }
        let is_pair = !named.samples.is_empty();
        let is_family_unchecked = named.samples.iter().any(|&one| self.family_of(one) != fields[0]);
        let others = &fields[if is_pair { 2 } else { 0 }..];
        let has_id = |field: &&str| {
            let mut pieces = field.split(|c: char| !c.is_alphanumeric() && !"_-.".contains(c));
            !self.with_id(field).is_empty() || pieces.any(|piece| !self.with_id(piece).is_empty())
        };
        // A line with two people's ids is a list of ids, of which any may be mistyped.
        let is_list = !is_pair || others.iter().any(has_id);
        let mut is_in_parentheses = false;
        for field in others {
            let samples = self.with_id(field);
            is_in_parentheses |= field.starts_with('(');
            let has_more = field.split_once(')').is_some_and(|(_, rest)| !rest.is_empty());
            let is_note = is_in_parentheses && !has_more && !has_id(field);
            is_in_parentheses &= !field.contains(')');
            named.has_unknown_id |= is_list && samples.is_empty() && !is_note;
            named.samples.extend(samples);
        }
        named.has_unknown_id |= named.samples.is_empty()
            || (is_list && is_in_parentheses)
            || (is_list && is_family_unchecked);
        named
    }

    /// Returns the samples that have exactly these IIDs.
    pub(super) fn with_exact_ids(&self, ids: &BTreeSet<String>) -> Vec<usize> {
        ids.iter().filter_map(|id| self.by_id.get(&**id)).flatten().copied().collect()
    }

    /// Returns the samples with this IID, in any of its forms, or with this `FID_IID`.
    fn with_id(&self, id: &str) -> Vec<usize> {
        let joined = || {
            let pairs = id.match_indices('_').map(|(at, _)| (&id[..at], &id[at + 1..]));
            pairs.flat_map(|(family, id)| self.with_family(family, id)).collect()
        };
        self.with_iid(id).map_or_else(joined, <[_]>::to_vec)
    }

    fn with_iid(&self, id: &str) -> Option<&[usize]> {
        let alias = |id| self.by_alias.get(id);
        self.by_id.get(id).or_else(|| alias(id)).or_else(|| alias(as_number(id)?)).map(|v| &v[..])
    }

    /// Returns the samples that this FID and IID name.
    ///
    /// A sample without an FID is in any family, unless that could be another sample's id.
    fn with_family(&self, family: &str, id: &str) -> Vec<usize> {
        if let Some(samples) = self.by_id.get(&*format!("{family}_{id}")) {
            return samples.clone();
        }
        let namesakes = self.with_iid(id).unwrap_or_default();
        let is_other_id = self.with_iid(family).is_some_and(|others| others != namesakes);
        let is_member = |&sample: &usize| match self.family_of(sample) {
            own if own == family => true,
            "" | "0" => !is_other_id,
            _ => (family == "0" || family == id) && namesakes.len() == 1 && !is_other_id,
        };
        namesakes.iter().copied().filter(is_member).collect()
    }

    fn family_of(&self, sample: usize) -> &str {
        split_id(&self.cohort.samples[sample], self.cohort.families.get(sample)).0
    }
}
