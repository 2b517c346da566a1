//! The summary of an import that is shown to the site's administrator.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Variant;

/// The number of example variants that the report keeps of each kind.
const MAX_EXAMPLES: usize = 5;

/// Says how a site's files compare with the whole variant list, whichever shard was imported.
///
/// Its serialised field names are those of `cofit import`'s JSON output, and must not change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportReport {
    /// The number of samples in any of the files.
    #[serde(rename = "people")]
    pub sample_count: u32,
    /// The number of samples that some file lacks. Their dosages are missing at that file's
    /// variants.
    #[serde(rename = "people_in_some_files")]
    pub samples_in_some_files: u32,
    /// The number of the list's variants that the files have with the same REF and ALT.
    pub matched: u64,
    /// The number of the list's variants that the files have with REF and ALT swapped.
    pub swapped: u64,
    /// The number of the list's variants that the files lack.
    pub absent: u64,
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
}

impl ImportReport {
    pub(super) fn note_unmatched(&mut self, variant: Variant) {
        self.unmatched += 1;
        keep_example(&mut self.unmatched_examples, || variant);
    }

    pub(super) fn note_duplicate(&mut self, variant: Variant) {
        self.duplicates += 1;
        keep_example(&mut self.duplicate_examples, || variant);
    }

    pub(super) fn note_absent<'a>(&mut self, variant: impl FnOnce() -> Variant<'a>) {
        self.absent += 1;
        keep_example(&mut self.absent_examples, variant);
    }
}

fn keep_example<'a>(examples: &mut Vec<String>, variant: impl FnOnce() -> Variant<'a>) {
    if examples.len() < MAX_EXAMPLES {
        examples.push(variant().to_string());
    }
}

impl fmt::Display for ImportReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { sample_count, matched, swapped, .. } = self;
        write!(f, "{sample_count} samples; {matched} variants matched, {swapped} swapped")?;
        for (count, what, examples) in [
            (self.absent, "absent from the files", &self.absent_examples),
            (self.unmatched, "not on the list", &self.unmatched_examples),
            (self.duplicates, "left out as duplicates", &self.duplicate_examples),
        ] {
            if let Some(example) = examples.first() {
                write!(f, ", {count} {what} (such as {example})")?;
            }
        }
        if self.samples_in_some_files > 0 {
            write!(f, "; {} samples are in only some of the files", self.samples_in_some_files)?;
        }
        Ok(())
    }
}
