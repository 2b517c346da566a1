//! The summary of an import that is shown to the site's administrator.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::Serialize;

use crate::{ChromosomeKey, Omission, Variant, chromosome_key};

/// The number of example variants that the report keeps of each kind.
const MAX_EXAMPLES: usize = 5;

/// A count of variants, with the first few as `CHROM:POS:REF:ALT`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub(super) struct VariantCount {
    pub count: u64,
    pub examples: Vec<String>,
    #[serde(skip)]
    pub chromosomes: BTreeSet<ChromosomeKey>,
}

/// The records that were left out, counted by reason.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub(super) struct OmittedRecords(BTreeMap<Omission, VariantCount>);

impl OmittedRecords {
    pub(super) fn add(&mut self, reason: Omission, variant: Variant) {
        let counted = self.0.entry(reason).or_default();
        counted.count += 1;
        keep_example(&mut counted.examples, || variant);
        if reason != Omission::NotListed {
            counted.chromosomes.insert(chromosome_key(variant.chromosome));
        }
    }

    pub(super) fn merge(&mut self, other: &Self) {
        for (&reason, theirs) in &other.0 {
            let ours = self.0.entry(reason).or_default();
            ours.count += theirs.count;
            ours.examples.extend_from_slice(&theirs.examples);
            ours.examples.truncate(MAX_EXAMPLES);
            ours.chromosomes.extend(theirs.chromosomes.iter().cloned());
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (Omission, &VariantCount)> {
        self.0.iter().map(|(&reason, counted)| (reason, counted))
    }

    fn get(&self, reason: Omission) -> Option<&VariantCount> {
        self.0.get(&reason)
    }
}

/// Says how a site's files compare with the whole variant list, whichever shard was imported.
///
/// Only the counts of odd and contradictory records are limited to the chunks that were read. Its
/// serialised field names are those of `cofit import`'s JSON output, and must not change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ImportReport {
    /// The number of samples in any of the files.
    #[serde(rename = "people")]
    pub sample_count: u32,
    /// The number of samples that some file lacks. Their dosages are missing at that file's
    /// variants, unless another file has those.
    #[serde(rename = "people_in_some_files")]
    pub samples_in_some_files: u32,
    /// The number of the list's variants that the files have with the same REF and ALT.
    pub matched: u64,
    /// The number of the list's variants that the files have with REF and ALT swapped.
    pub swapped: u64,
    /// The number of the list's variants that no record supplies.
    pub absent: u64,
    /// The number of unlisted variants that are in a pool.
    pub pooled: u64,
    /// The number of the files' variants that are not on the list.
    #[serde(rename = "unplaced")]
    pub unmatched: u64,
    /// The number of the files' variants that were left out because another record supplies the
    /// same one.
    pub duplicates: u64,
    /// The first few absent variants, as `CHROM:POS:REF:ALT`.
    pub absent_examples: Vec<String>,
    /// The first few unmatched variants.
    #[serde(rename = "unplaced_examples")]
    pub unmatched_examples: Vec<String>,
    /// The first few duplicated variants.
    pub duplicate_examples: Vec<String>,
    pub(super) left_out: OmittedRecords,
    /// All variants that fail the test `absent`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub showing_carriers: Vec<String>,
    /// The listed variants whose absence from a file fails the test `targets`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub doubted_absences: Vec<String>,
}

impl ImportReport {
    pub(super) fn note_absent<'a>(&mut self, variant: impl FnOnce() -> Variant<'a>) {
        self.absent += 1;
        keep_example(&mut self.absent_examples, variant);
    }

    /// Adds to the records that were left out.
    pub(super) fn note_left_out(&mut self, more: &OmittedRecords) {
        self.left_out.merge(more);
        let of = |reason| self.left_out.get(reason).cloned().unwrap_or_default();
        let (unmatched, duplicates) = (of(Omission::NotListed), of(Omission::Duplicate));
        (self.unmatched, self.unmatched_examples) = (unmatched.count, unmatched.examples);
        (self.duplicates, self.duplicate_examples) = (duplicates.count, duplicates.examples);
    }
}

fn keep_example<'a>(examples: &mut Vec<String>, variant: impl FnOnce() -> Variant<'a>) {
    if examples.len() < MAX_EXAMPLES {
        examples.push(variant().to_string());
    }
}

impl fmt::Display for ImportReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { sample_count, matched, swapped, absent, .. } = self;
        write!(f, "{sample_count} samples; {matched} variants matched, {swapped} swapped")?;
        if let Some(example) = self.absent_examples.first() {
            write!(f, ", {absent} absent from the files (such as {example})")?;
        }
        for (reason, VariantCount { count, examples, .. }) in &self.left_out.0 {
            write!(f, ", {count} {} (such as {})", reason.description(), examples[0])?;
        }
        if self.pooled > 0 {
            write!(f, "; {} unlisted variants are in pools", self.pooled)?;
        }
        if !self.doubted_absences.is_empty() {
            write!(f, "; these fail the test `targets`: {}", self.doubted_absences.join(" "))?;
        }
        if !self.showing_carriers.is_empty() {
            write!(f, "; these fail the test `absent`: {}", self.showing_carriers.join(" "))?;
        }
        if self.samples_in_some_files > 0 {
            write!(f, "; {} samples are in only some of the files", self.samples_in_some_files)?;
        }
        Ok(())
    }
}
