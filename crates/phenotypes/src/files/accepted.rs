//! Describes the phenotype files that a site last accepted, so that its other gateway can compare with them.
//!
//! The description has no id and no value. It has keyed digests, and one bit for each genotyped sample.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use cofit_core::Digest;
use cofit_core::format::Stored;
use flate2::read::DeflateDecoder;
use flate2::write::DeflateEncoder;
use serde::{Deserialize, Serialize};

use super::seen_record::SeenRecord;
use super::whole::Seen;
use super::{GenotypedSamples, is_there, remembered};
use crate::{PhenotypeTable, TableError};

/// Whether a site has two gateways, and which of them reads the files.
#[derive(Clone, Copy, PartialEq)]
pub enum Reader {
    /// The site has no other gateway.
    Only,
    /// The first of two gateways.
    Primary,
    /// The second, which cannot know what the files should be like until the first has told it.
    Standby,
}

/// The files that either of a site's gateways last accepted.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct AcceptedFiles {
    /// Their [`Seen::keyed_digest`].
    digest: Digest,
    /// A keyed digest of the genotyped samples, if they were known.
    cohort: Option<Digest>,
    /// For each file, a deflated byte for each of those samples, which is 1 if it had a line.
    pub listed: Vec<Vec<u8>>,
    /// Keyed digests of what later files must still have, and of what they alone may have.
    pub marks: FileMarks,
}

/// What a comparison needs of the files, apart from whom they list. Each item is a keyed digest.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct FileMarks {
    /// `recode.txt` itself, and each of its replacements.
    pub required: BTreeSet<Digest>,
    /// The marks of each last cell without a line break, and each column that only `recode.txt` has.
    pub tolerated: BTreeSet<Digest>,
}

impl Stored for AcceptedFiles {
    const NAME: &'static str = "the description of the accepted phenotype files";
    const FORMAT: u8 = 1;
}

/// The files as they are now.
#[derive(Clone, Copy)]
pub(super) struct PresentFiles<'a> {
    pub table: &'a PhenotypeTable,
    pub seen: &'a Seen,
    pub cohort: GenotypedSamples<'a>,
    pub withdrawn: &'a [bool],
}

/// The result of comparing the files with those that the site last accepted.
pub(super) enum Comparison {
    /// This gateway's own record is the latest, and decides.
    OwnRecord,
    /// They have all that the other gateway last accepted.
    Whole,
    /// They may lack something, for this reason.
    Doubt(&'static str),
}

/// The file with a site's [`AcceptedFiles`], which its gateways keep alike.
pub(super) struct AcceptedRecord {
    path: PathBuf,
    key: Digest,
    reader: Reader,
}

impl AcceptedRecord {
    pub(super) fn new(memory_dir: &Path, key: Digest, reader: Reader) -> Self {
        Self { path: memory_dir.join("accepted-files"), key, reader }
    }

    /// Compares the `present` files with the accepted ones, unless those are this gateway's `own`.
    pub(super) fn compare(&self, present: PresentFiles, own: Option<&Seen>) -> Comparison {
        let accepted = match remembered::load::<AcceptedFiles>(&self.path) {
            Ok(Some(accepted)) => accepted,
            Ok(None) if self.reader != Reader::Standby => return Comparison::OwnRecord,
            Ok(None) => {
                return Comparison::Doubt(
                    "the site's primary gateway has not told its standby which files it accepted. \
                     Start the primary, or check that the files are whole",
                );
            }
            Err(_) => {
                return Comparison::Doubt(
                    "the site cannot read its record of the files that it accepted. Check that \
                     the files are whole",
                );
            }
        };
        let is_accepted = |seen: &Seen| seen.keyed_digest(&self.key) == accepted.digest;
        if own.is_some_and(is_accepted) {
            Comparison::OwnRecord
        } else if is_accepted(present.seen) || self.has_all_of(&accepted, present) {
            Comparison::Whole
        } else {
            Comparison::Doubt(
                "the files may lack a row, a code or the end of a line that the site last accepted, \
                 as if they were half copied. Put the whole files back",
            )
        }
    }

    fn has_all_of(&self, accepted: &AcceptedFiles, present: PresentFiles) -> bool {
        let (marks, samples) = (present.seen.marks(&self.key), present.cohort.samples);
        let matches = present.table.matches(samples);
        let has_rows = |(deflated, file): (&Vec<u8>, &cofit_core::people::Matches)| {
            let mut listed = Vec::new();
            let is_kept = |(at, &was): (usize, &u8)| {
                was == 0 || file.lines[at].is_some() || present.withdrawn.get(at) == Some(&true)
            };
            DeflateDecoder::new(&deflated[..]).read_to_end(&mut listed).ok() == Some(samples.len())
                && listed.iter().enumerate().all(is_kept)
        };
        accepted.cohort == self.cohort_digest(present.cohort)
            && accepted.marks.required.is_subset(&marks.required)
            && present.seen.is_tolerated(present.table, &self.key, accepted)
            && accepted.listed.len() <= matches.by_file.len()
            && accepted.listed.iter().zip(&matches.by_file).all(has_rows)
    }

    /// Records that the site accepts the `present` files. A site that never had two gateways needs no record.
    pub(super) fn save(&self, present: PresentFiles) -> Result<(), TableError> {
        let before = remembered::load::<AcceptedFiles>(&self.path);
        if self.reader == Reader::Only && matches!(before, Ok(None)) {
            return Ok(());
        }
        let (digest, cohort) =
            (present.seen.keyed_digest(&self.key), self.cohort_digest(present.cohort));
        if before.is_ok_and(|it| it.is_some_and(|it| (it.digest, it.cohort) == (digest, cohort))) {
            return Ok(());
        }
        let matches = present.table.matches(present.cohort.samples);
        let listed = matches.by_file.iter().map(|file| deflated_flags(&file.lines)).collect();
        let marks = present.seen.marks(&self.key);
        remembered::save(&self.path, &AcceptedFiles { digest, cohort, listed, marks })
    }

    /// Describes the files in a primary's own `record`, unless there is a description. That needs no workers, and
    /// lets the standby accept files that have not changed since.
    pub(super) fn begin(&self, record: &SeenRecord) -> Result<(), TableError> {
        if self.reader != Reader::Primary || is_there(&self.path) {
            return Ok(());
        }
        let Some(seen) = record.load().ok().filter(|seen| **seen != Seen::default()) else {
            return Ok(());
        };
        let (digest, marks) = (seen.keyed_digest(&self.key), seen.marks(&self.key));
        remembered::save(
            &self.path,
            &AcceptedFiles { digest, cohort: None, listed: Vec::new(), marks },
        )
    }

    fn cohort_digest(&self, cohort: GenotypedSamples) -> Option<Digest> {
        Some(Digest::of("cofit accepted cohort", &(self.key, cohort.samples, cohort.families)))
    }
}

fn deflated_flags(lines: &[Option<usize>]) -> Vec<u8> {
    let flags = Vec::from_iter(lines.iter().map(|line| u8::from(line.is_some())));
    let mut encoder = DeflateEncoder::new(Vec::new(), flate2::Compression::default());
    encoder.write_all(&flags).and_then(|()| encoder.finish()).expect("a vector takes any bytes")
}
