//! Collects the tests that a site's files fail, so that an import can report all of them at once.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use serde::Serialize;

use crate::ImportTest;

/// Says why a file fails the test `filled-calls`, and what to do.
pub const FILLED_CALLS: &str = "calls may be made up. The header records that bcftools filled in \
    absent or missing calls (`merge -0`, `+setGT`, `+missing2ref`), which gives false hits at the \
    variants that only some batches have. Use the files as they were before that step, unless \
    everybody was sequenced and an absent call does mean the reference";

/// A test that one file failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TestFailure {
    /// The file.
    pub file: PathBuf,
    /// The test.
    pub test: ImportTest,
    /// What was found, its likely cause, and the remedy.
    pub problem: String,
}

impl fmt::Display for TestFailure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { file, test, problem } = self;
        write!(
            f,
            "{}: fails the test `{test}`: {problem}. To go on regardless, declare `accept = \
             [\"{test}\"]`, which every scan will report",
            file.display()
        )
    }
}

/// A fault in one record that fails a test of its whole file. The step that caused it has usually
/// damaged other records too, which show nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RecordFault {
    FarFromCalls,
    UncalledZero,
    CopiedDosages,
    Uncheckable,
    FilledCalls,
    OtherField,
    HaploidGpOnAutosome,
    DiscordantDuplicates,
}

impl RecordFault {
    pub(super) fn test(self) -> ImportTest {
        match self {
            Self::FarFromCalls | Self::UncalledZero | Self::CopiedDosages | Self::Uncheckable => {
                ImportTest::Calls
            }
            Self::FilledCalls => ImportTest::FilledCalls,
            Self::OtherField => ImportTest::Fields,
            Self::HaploidGpOnAutosome => ImportTest::HaploidGp,
            Self::DiscordantDuplicates => ImportTest::Duplicates,
        }
    }

    fn explanation(self) -> &'static str {
        match self {
            Self::FarFromCalls => {
                "dosages are a whole copy from their calls. bcftools can change alleles and calls \
                 and leave DS, HDS and GP as they were, as with `norm`, `view -a`, `merge -0`, \
                 `+fixref`, `+fixploidy` and `+setGT`. Import the file as it was before that step"
            }
            Self::UncalledZero => {
                "a DS of 0 stands beside a missing call. bcftools turns an empty DS from plink2's \
                 BCF into 0, and a merge gives such cells to a batch without GT. Import the files \
                 as they were before that step"
            }
            Self::CopiedDosages => {
                "another record at the position has the same dosages for another ALT, as after \
                 `bcftools norm -m-` on one DS for several alleles. Import the records as they were \
                 before they were joined, and merge batches only with `bcftools merge -m none`"
            }
            Self::Uncheckable => {
                "nothing shows whether the dosages are those of ALT. The header records that \
                 bcftools exchanged alleles (`+fixref`, `norm -c s`), or joined records (`merge`, \
                 `norm -m+`) and then split or trimmed them (`norm -m-`, `norm -a`, `view -a`). It \
                 leaves the dosages as they were, and plink2's `dosage=` makes its calls from them. \
                 Import the files as they were before that step"
            }
            Self::FilledCalls => FILLED_CALLS,
            Self::OtherField => {
                "some people lack the record's dosage field and have another of DS, HDS and GP, as \
                 in merged batches or plink2's BCF with HDS. Import each batch's own file, or have \
                 plink2 export a VCF"
            }
            Self::HaploidGpOnAutosome => {
                "GP has too few values for a diploid sample. Import the records as they were before \
                 they were joined, or export DS"
            }
            Self::DiscordantDuplicates => {
                "an earlier record of the same variant has other dosages for over a quarter of the \
                 carriers. If imputed chunks overlap, cut each to its core, as with `bcftools view \
                 -t`. Otherwise remove the wrong record or name it in `exclude`, or check that the \
                 files mean the same people by the same ids"
            }
        }
    }
}

/// The number of records with each fault in each file, and the first of their listed variants.
#[derive(Default)]
pub(super) struct RecordFaults(BTreeMap<(u32, RecordFault), (u64, u32)>);

impl RecordFaults {
    pub(super) fn add(&mut self, file: u32, fault: RecordFault, variant: u32) {
        let (count, first) = self.0.entry((file, fault)).or_insert((0, variant));
        (*count, *first) = (*count + 1, variant.min(*first));
    }

    pub(super) fn failures(&self, import: &super::Import) -> impl Iterator<Item = TestFailure> {
        self.0.iter().map(|(&(file, fault), &(count, first))| TestFailure {
            file: import.files[file as usize].clone(),
            test: fault.test(),
            problem: format!(
                "in {count} of its records, such as {}, {}",
                import.list.get(first),
                fault.explanation()
            ),
        })
    }
}
