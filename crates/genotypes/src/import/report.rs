use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Variant;

const MAX_EXAMPLES: usize = 5;

/// How a site's files compare with the whole variant list, whichever shard was imported.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportReport {
    pub people: u32,
    /// People whom some of the files lack. They have no dosages at those files' variants.
    pub people_in_some_files: u32,
    /// The list's variants that the files have with the same REF and ALT.
    pub matched: u64,
    /// Those that the files have with REF and ALT the other way round.
    pub swapped: u64,
    /// Those that the files lack.
    pub absent: u64,
    /// The files' variants that are not on the list.
    pub unplaced: u64,
    /// The files' variants that were left out because another record gives the same one.
    pub duplicates: u64,
    pub absent_examples: Vec<String>,
    pub unplaced_examples: Vec<String>,
    pub duplicate_examples: Vec<String>,
}

impl ImportReport {
    pub(super) fn note_unplaced(&mut self, variant: Variant) {
        self.unplaced += 1;
        keep_example(&mut self.unplaced_examples, || variant);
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
        let Self { people, matched, swapped, .. } = self;
        write!(f, "{people} people; {matched} variants matched, {swapped} swapped")?;
        for (count, what, examples) in [
            (self.absent, "absent from the files", &self.absent_examples),
            (self.unplaced, "not on the list", &self.unplaced_examples),
            (self.duplicates, "left out as duplicates", &self.duplicate_examples),
        ] {
            if let Some(example) = examples.first() {
                write!(f, ", {count} {what} (such as {example})")?;
            }
        }
        if self.people_in_some_files > 0 {
            write!(f, "; {} people are in only some of the files", self.people_in_some_files)?;
        }
        Ok(())
    }
}
