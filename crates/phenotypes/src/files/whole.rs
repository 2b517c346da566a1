//! Notices that a site's phenotype files have lost lines, as a half-copied file has.

use std::path::Path;

use cofit_core::Digest;
use cofit_core::format::Stored;
use serde::{Deserialize, Serialize};

use super::{ROLES, remembered};
use crate::table::TableErrorKind;
use crate::{PhenotypeTable, TableError};

const SEEN_FILE: &str = "listed";
const CONFIRMATION_FILE: &str = "confirmed";

/// Which files a site has, and which of its genotyped samples each one lists.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Seen {
    /// The digest of the sample ids, to which the flags in `listed` refer by position.
    samples: Digest,
    listed: Vec<Vec<bool>>,
    has_recode: bool,
}

impl Stored for Seen {
    const NAME: &'static str = "the record of who is in the phenotype files";
    const FORMAT: u8 = 1;
}

/// The digest of files that the operator has declared whole.
#[derive(PartialEq, Serialize, Deserialize)]
struct Confirmation(Digest);

impl Stored for Confirmation {
    const NAME: &'static str = "the confirmation of the phenotype files";
    const FORMAT: u8 = 1;
}

impl Seen {
    pub(super) fn new(table: &PhenotypeTable, samples: &[String], has_recode: bool) -> Self {
        let matches = table.matches(samples);
        let listed =
            matches.by_file.iter().map(|file| file.lines.iter().map(Option::is_some).collect());
        Self { samples: Digest::of("cofit samples", samples), listed: listed.collect(), has_recode }
    }

    /// Says what `now` has lost since `self`, apart from the lines of those who have `withdrawn`.
    fn loss(&self, now: &Self, withdrawn: &[bool]) -> Option<String> {
        if self.listed.len() > now.listed.len() {
            return Some("the covariate file beside it has gone".into());
        } else if self.has_recode && !now.has_recode {
            return Some("the recode.txt beside it has gone".into());
        }
        let has_lost_lines = |(before, now): (&Vec<bool>, &Vec<bool>)| {
            let mut samples = before.iter().zip(now).zip(withdrawn);
            samples.any(|((&was, &is), &has_withdrawn)| was && !is && !has_withdrawn)
        };
        let file = self.listed.iter().zip(&now.listed).position(has_lost_lines);
        let file = file.filter(|_| self.samples == now.samples)?;
        Some(format!("the {} has lost rows, as if it were half copied", ROLES[file]))
    }
}

/// Fails if the files, which have this `digest` and hold `now`, have lost something and are not
/// confirmed. Otherwise it returns whether there is anything new to [`remember`].
pub(super) fn check(
    phenotypes: &Path,
    memory_dir: &Path,
    digest: Digest,
    now: &Seen,
    withdrawn: &[bool],
) -> Result<bool, TableError> {
    if remembered::load(&memory_dir.join(CONFIRMATION_FILE)) == Ok(Some(Confirmation(digest))) {
        return Ok(true);
    }
    let lost = |loss| TableError::new(phenotypes, TableErrorKind::Lost(loss));
    let before = remembered::load::<Seen>(&memory_dir.join(SEEN_FILE))
        .map_err(|_| lost("the site cannot read its record of the rows that it had".into()))?;
    match before.as_ref().and_then(|before| before.loss(now, withdrawn)) {
        Some(loss) => Err(lost(loss)),
        None => Ok(before.as_ref() != Some(now)),
    }
}

/// Makes `seen` the state that later ones are compared with, which uses up any confirmation.
pub(super) fn remember(memory_dir: &Path, seen: &Seen) -> Result<(), TableError> {
    remembered::save(&memory_dir.join(SEEN_FILE), seen)?;
    // A confirmation that cannot be removed can only confirm the same bytes again.
    let _ = std::fs::remove_file(memory_dir.join(CONFIRMATION_FILE));
    Ok(())
}

/// Records that the files with this `digest` are whole.
pub(super) fn confirm(memory_dir: &Path, digest: Digest) -> Result<(), TableError> {
    remembered::save(&memory_dir.join(CONFIRMATION_FILE), &Confirmation(digest))
}
