//! What a gateway and its operator's commands tell each other about the ledger's copy of the site's
//! withdrawals.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use cofit_core::Digest;
use cofit_core::format::Stored;
use serde::{Deserialize, Serialize};

use super::remembered;
use crate::TableError;
use crate::table::TableErrorKind;

/// The files that say what the ledger's copy has, and why it may lack something.
///
/// A file that is lost or damaged counts as empty. The gateway writes its own again, and asks again for
/// the operator's.
pub struct CopyStatus {
    /// The gateway's note of the entries that the copy has.
    published_entries: PathBuf,
    /// The gateway's note of the parts that it cannot read.
    unreadable_parts: PathBuf,
    /// The gateway's note of the losses that the ledger has recorded.
    ledger_losses: PathBuf,
    /// The operator's note of those parts and losses despite which the list is complete.
    abandoned_parts: PathBuf,
}

/// The digests of some entries, parts of the copy or losses.
#[derive(Default, Serialize, Deserialize)]
struct CopyDigests(BTreeSet<Digest>);

impl Stored for CopyDigests {
    const NAME: &'static str = "a note on the ledger's copy of the withdrawals";
    const FORMAT: u8 = 1;
}

impl CopyStatus {
    pub(super) fn new(history_dir: &Path) -> Self {
        let path = |name| remembered::folder(history_dir).join(name);
        Self {
            published_entries: path("published-entries"),
            unreadable_parts: path("unreadable-parts"),
            ledger_losses: path("ledger-losses"),
            abandoned_parts: path("abandoned-parts"),
        }
    }

    /// Notes the digests of the `parts` that the gateway cannot read.
    ///
    /// # Errors
    ///
    /// Fails if the note cannot be saved, and otherwise as [`Self::check`] does.
    pub fn note_unreadable(&self, parts: &BTreeSet<Digest>) -> Result<(), TableError> {
        replace(&self.unreadable_parts, parts)?;
        self.require_abandoned(parts)
    }

    /// Notes the `losses` that one coordinator's ledger has recorded. A coordinator that knows of fewer
    /// does not end the wait for the operator.
    ///
    /// # Errors
    ///
    /// Fails if the note cannot be saved, and otherwise as [`Self::check`] does.
    pub fn note_losses(&self, losses: &BTreeSet<Digest>) -> Result<(), TableError> {
        if !self.is_abandoned(losses) && !losses.is_subset(&load(&self.ledger_losses)) {
            replace(&self.ledger_losses, losses)?;
        }
        self.require_confirmed(losses).and(self.require_confirmed(&load(&self.ledger_losses)))
    }

    /// Checks that the site does without every part that its gateway could not read, and without
    /// whatever the ledger has lost.
    ///
    /// # Errors
    ///
    /// Fails until the operator has confirmed the list, since such a part may name somebody whom the
    /// list lacks.
    pub fn check(&self) -> Result<(), TableError> {
        self.check_readable().and(self.require_confirmed(&load(&self.ledger_losses)))
    }

    /// Does what [`Self::check`] does, for the unreadable parts alone.
    pub(super) fn check_readable(&self) -> Result<(), TableError> {
        self.require_abandoned(&load(&self.unreadable_parts))
    }

    fn is_abandoned(&self, digests: &BTreeSet<Digest>) -> bool {
        digests.is_empty() || digests.is_subset(&load(&self.abandoned_parts))
    }

    fn require_confirmed(&self, losses: &BTreeSet<Digest>) -> Result<(), TableError> {
        match self.is_abandoned(losses) {
            true => Ok(()),
            false => Err(TableError::new(&self.ledger_losses, TableErrorKind::LedgerLoss)),
        }
    }

    fn require_abandoned(&self, parts: &BTreeSet<Digest>) -> Result<(), TableError> {
        match self.is_abandoned(parts) {
            true => Ok(()),
            false => Err(TableError::new(&self.unreadable_parts, TableErrorKind::UnreadableCopy)),
        }
    }

    /// Has the site do without the parts that are known to be unreadable or lost now, and no others.
    pub(super) fn abandon_missing(&self) -> Result<(), TableError> {
        let mut parts = load(&self.abandoned_parts);
        parts.extend(load(&self.unreadable_parts));
        parts.extend(load(&self.ledger_losses));
        remembered::save_decision(&self.abandoned_parts, &CopyDigests(parts))
    }

    /// Notes that the ledger has published these entries.
    pub(super) fn note_published<'a>(
        &self,
        entries: impl Iterator<Item = &'a String>,
    ) -> Result<(), TableError> {
        replace(&self.published_entries, &entries.map(|entry| entry_digest(entry)).collect())
    }

    /// Returns those of `entries` that the ledger is not known to have published.
    pub(super) fn unpublished<'a>(&self, entries: impl Iterator<Item = &'a String>) -> Vec<String> {
        let published = load(&self.published_entries);
        entries.filter(|entry| !published.contains(&entry_digest(entry))).cloned().collect()
    }
}

fn entry_digest(entry: &str) -> Digest {
    Digest::of_bytes("cofit withdrawal entry", entry.as_bytes())
}

fn load(path: &Path) -> BTreeSet<Digest> {
    remembered::load::<CopyDigests>(path).ok().flatten().unwrap_or_default().0
}

/// Saves `digests`, unless the file has them already.
fn replace(path: &Path, digests: &BTreeSet<Digest>) -> Result<(), TableError> {
    if load(path) == *digests {
        return Ok(());
    }
    remembered::save(path, &CopyDigests(digests.clone()))
}
