//! Parses the entries of a withdrawal list, and finds the samples that each one names.

use std::collections::HashMap;

use super::GenotypedSamples;
use crate::table::matching::{as_number, split_id};

/// Returns the lines that are not blank, comments or a header, with their numbers. Returns `None` if
/// there are control characters, as in a damaged file.
pub(super) fn entries(text: &str) -> Option<Vec<(usize, String)>> {
    let is_header =
        |line: &str| matches!(&fields(&line.to_uppercase())[..], ["IID"] | ["FID", "IID", ..]);
    let lines = (1..).zip(text.lines().map(str::trim));
    let lines =
        lines.filter(|(_, line)| !(line.is_empty() || line.starts_with('#') || is_header(line)));
    let is_text = !text.contains(|c: char| c.is_ascii_control() && !c.is_ascii_whitespace());
    is_text.then(|| lines.map(|(number, line)| (number, line.to_owned())).collect())
}

fn fields(entry: &str) -> Vec<&str> {
    let fields = entry.split(|c: char| c.is_whitespace() || ",;\"".contains(c));
    fields.filter(|field| !field.is_empty()).take_while(|field| !field.starts_with('#')).collect()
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
            for alias in id.match_indices('_').map(|(at, _)| &id[at + 1..]).chain(as_number(id)) {
                index.by_alias.entry(alias).or_default().push(sample);
            }
        }
        index
    }

    pub(super) fn named_by(&self, entry: &str) -> Vec<usize> {
        let exact = |id: &str| self.by_id.get(id).cloned();
        let loose = |id: &str| {
            let alias = |id| self.by_alias.get(id).cloned();
            exact(id).or_else(|| alias(id)).or_else(|| alias(as_number(id)?))
        };
        let is_note = |field: &str| {
            field.contains(|c: char| !c.is_ascii_alphanumeric() && !"_-.".contains(c))
        };
        let found = exact(entry).or_else(|| match fields(entry)[..] {
            [] => None,
            [id] => loose(id),
            [family, id, ..] => exact(&format!("{family}_{id}"))
                .or_else(|| Some(self.of_family(loose(id)?, family)))
                .or_else(|| loose(family).filter(|_| is_note(id))),
        });
        found.unwrap_or_default()
    }

    /// Returns those of the `namesakes` that are in `family`. A unique IID needs no FID, so it is
    /// returned whatever its family.
    fn of_family(&self, namesakes: Vec<usize>, family: &str) -> Vec<usize> {
        let GenotypedSamples { samples, families, .. } = self.cohort;
        let is_member =
            |&sample: &usize| split_id(&samples[sample], families.get(sample)).0 == family;
        let members: Vec<_> = namesakes.iter().copied().filter(is_member).collect();
        if namesakes.len() == 1 { namesakes } else { members }
    }
}
