//! Keeps the files that hold a site's decisions alike at its two gateways, through the ledger.
//!
//! Each change of a file gets the next number, and so does its removal, as when a consent is used up. A gateway
//! first takes in whatever has a higher number than it knows, even over a change of its own. So an old disk or
//! an idle standby never brings back a spent consent, and at worst the operator is asked again.
//!
//! `state_files` says which files those are. `ledger_withdrawals` encrypts and sends the changes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, PoisonError};
use std::{fs, io};

use cofit_core::format::Stored;
use cofit_core::{Digest, durable};
use serde::{Deserialize, Serialize};

use super::state_files;

/// The file within `history_dir` that has the [`KnownDecisions`].
pub(super) const KNOWN_FILE: &str = "known-decisions";

/// One state of a decision's file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct FileVersion {
    number: u64,
    /// The file's contents, or `None` once it has been removed.
    bytes: Option<Vec<u8>>,
}

impl FileVersion {
    /// Orders the versions. If two gateways have used one number, a removal is the later.
    fn rank(&self) -> impl Ord {
        (self.number, Reverse(&self.bytes))
    }
}

/// The latest version of each of some decisions, by its path within `history_dir`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct DecisionVersions(BTreeMap<String, FileVersion>);

impl Stored for DecisionVersions {
    const NAME: &'static str = "a copy of a site's decisions";
    const FORMAT: u8 = 1;
}

impl DecisionVersions {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds another part of the ledger's copy. The order of the parts does not matter.
    pub(super) fn merge(&mut self, other: Self) {
        for (name, theirs) in other.0 {
            if self.0.get(&name).is_none_or(|ours| ours.rank() < theirs.rank()) {
                self.0.insert(name, theirs);
            }
        }
    }
}

/// The versions that a gateway's files had when it last looked. Without them, it takes all of the ledger's.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct KnownDecisions {
    versions: DecisionVersions,
    /// The files whose version this gateway has made, and no ledger has yet shown.
    unpublished: BTreeSet<String>,
}

/// [`KnownDecisions`] and their digest.
#[derive(Serialize, Deserialize)]
struct CheckedDecisions(KnownDecisions, Digest);

impl Stored for CheckedDecisions {
    const NAME: &'static str = "the record of a gateway's known decisions";
    const FORMAT: u8 = 1;
}

impl KnownDecisions {
    fn digest(&self) -> Digest {
        Digest::of("cofit known decisions", self)
    }
}

/// One gateway's files of decisions.
pub(super) struct DecisionFiles {
    /// The lock is held while the files are compared with a ledger's copy.
    history_dir: Mutex<PathBuf>,
    are_shared: AtomicBool,
}

impl DecisionFiles {
    pub(super) fn new(history_dir: &Path, is_paired: bool) -> Self {
        Self { history_dir: history_dir.to_owned().into(), are_shared: is_paired.into() }
    }

    /// Returns whether the site keeps its decisions in the ledger, as it does once it has had two gateways.
    pub(super) fn are_shared(&self) -> bool {
        self.are_shared.load(Ordering::SeqCst)
    }

    /// Takes in what is new in the ledger's `copy`, and returns what that lacks. This blocks the thread.
    pub(super) fn exchange(&self, copy: &DecisionVersions) -> io::Result<DecisionVersions> {
        self.are_shared.fetch_or(!copy.is_empty(), Ordering::SeqCst);
        if !self.are_shared() {
            return Ok(DecisionVersions::default());
        }
        let folder = self.history_dir.lock().unwrap_or_else(PoisonError::into_inner);
        let saved = read(&folder.join(KNOWN_FILE))?;
        let saved = saved.and_then(|bytes| CheckedDecisions::from_stored(&bytes).ok());
        let before = saved.filter(|it| it.0.digest() == it.1).map(|it| it.0).unwrap_or_default();
        let mut known = before.clone();
        known.take_in(&folder, copy)?;
        known.note_changes(&folder)?;
        if known != before {
            let checked = CheckedDecisions(known.clone(), known.digest());
            durable::write(&folder.join(KNOWN_FILE), &checked.to_stored())?;
        }
        known.versions.0.retain(|name, ours| copy.0.get(name) != Some(ours));
        Ok(known.versions)
    }
}

impl KnownDecisions {
    /// Gives the files in `folder` those versions of `copy` that another gateway or disk has made since.
    fn take_in(&mut self, folder: &Path, copy: &DecisionVersions) -> io::Result<()> {
        for (name, theirs) in copy.0.iter().filter(|it| state_files::is_decision(it.0)) {
            let ours = self.versions.0.get(name);
            let is_news = ours.is_none_or(|ours| match self.unpublished.contains(name) {
                true => ours.number <= theirs.number && ours != theirs,
                false => ours.rank() < theirs.rank(),
            });
            if is_news || ours == Some(theirs) {
                self.unpublished.remove(name);
            }
            if is_news {
                match &theirs.bytes {
                    Some(bytes) => durable::write(&folder.join(name), bytes)?,
                    None => crate::consent::remove(&folder.join(name))?,
                }
                self.versions.0.insert(name.clone(), theirs.clone());
            }
        }
        Ok(())
    }

    /// Numbers the files that have changed. A second change waits until the first is published, so that the
    /// gateway never takes its own first one for news.
    fn note_changes(&mut self, folder: &Path) -> io::Result<()> {
        let mut names = BTreeSet::from_iter(state_files::decisions(folder)?);
        names.extend(self.versions.0.keys().cloned());
        for name in &names - &self.unpublished {
            let (bytes, ours) = (read(&folder.join(&name))?, self.versions.0.get(&name));
            if bytes.as_ref() != ours.and_then(|ours| ours.bytes.as_ref()) {
                let number = ours.map_or(0, |ours| ours.number) + 1;
                self.versions.0.insert(name.clone(), FileVersion { number, bytes });
                self.unpublished.insert(name);
            }
        }
        Ok(())
    }
}

fn read(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        bytes => bytes.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;
    use crate::Consents;

    const SUBJECT: Digest = Digest([7; 32]);

    struct Disk(TempDir);

    impl Disk {
        fn new() -> Self {
            Self(tempfile::tempdir().unwrap())
        }

        fn consents(&self) -> Consents {
            Consents::new(self.0.path())
        }

        fn lacking(&self, copy: &DecisionVersions) -> DecisionVersions {
            DecisionFiles::new(self.0.path(), true).exchange(copy).unwrap()
        }

        /// Exchanges decisions until the copy lacks none, and returns whether the site then consents.
        fn agree(&self, copy: &mut DecisionVersions) -> bool {
            (0..2).for_each(|_| copy.merge(self.lacking(copy)));
            assert!(self.lacking(copy).is_empty());
            self.consents().is_given(SUBJECT)
        }
    }

    #[test]
    fn a_consent_travels_and_never_returns_once_it_is_spent() {
        let ([primary, standby, idle, old], copy) =
            ([(); 4].map(|()| Disk::new()), &mut DecisionVersions::default());
        for disk in [&primary, &idle, &old] {
            disk.consents().give("changes", SUBJECT).unwrap();
        }
        assert!(!old.lacking(copy).is_empty());
        assert!(primary.agree(copy) && standby.agree(copy));
        standby.consents().use_up(SUBJECT).unwrap();
        for disk in [&standby, &primary, &idle, &old, &Disk::new()] {
            assert!(!disk.agree(copy));
        }
        primary.consents().give("changes", SUBJECT).unwrap();
        assert!(primary.agree(copy) && standby.agree(copy));
    }

    #[test]
    fn a_consent_that_is_spent_before_it_is_published_stays_spent() {
        let (disk, copy) = (Disk::new(), &mut DecisionVersions::default());
        disk.consents().give("freeze", SUBJECT).unwrap();
        let given = disk.lacking(copy);
        disk.consents().use_up(SUBJECT).unwrap();
        assert_eq!(disk.lacking(copy), given);
        copy.merge(given);
        assert!(!disk.agree(copy) && !Disk::new().agree(copy));
    }

    #[test]
    fn a_ledger_that_is_behind_gets_the_later_version_and_undoes_nothing() {
        let (disk, copy) = (Disk::new(), &mut DecisionVersions::default());
        disk.consents().give("freeze", SUBJECT).unwrap();
        disk.agree(copy);
        let behind = &mut copy.clone();
        disk.consents().use_up(SUBJECT).unwrap();
        assert!(!disk.agree(copy) && !disk.agree(behind));
        assert_eq!(behind, copy);
    }

    #[test]
    fn only_decisions_travel_and_only_at_a_site_that_has_had_a_standby() {
        let (disk, copy) = (Disk::new(), &mut DecisionVersions::default());
        for name in ["inputs/listed", "inputs/confirmed", "consent/freeze.request"] {
            durable::write(&disk.0.path().join(name), b"x").unwrap();
        }
        assert!(DecisionFiles::new(disk.0.path(), false).exchange(copy).unwrap().is_empty());
        disk.agree(copy);
        assert_eq!(Vec::from_iter(copy.0.keys()), ["inputs/confirmed"]);
    }
}
