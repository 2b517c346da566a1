//! The custodian's durable record of the models that it has released.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use cofit_core::durable;
use cofit_masking::Identity;

use super::overlap::{Overlap, PanelFingerprint};
use crate::Error;

const RELEASE_EXTENSION: &str = "release";

/// A folder with a fingerprint of the panel of each released model.
///
/// Only its owner may read it, because the fingerprints hold some of the panel's genotypes. It is
/// locked while open, so that two concurrent builds cannot overlook each other.
pub struct ReleaseLog {
    folder: PathBuf,
    _lock: File,
}

impl ReleaseLog {
    /// Opens the log, creating its folder if necessary. Blocks while another build has it open.
    ///
    /// # Errors
    ///
    /// Fails if the folder cannot be created or locked.
    pub fn open(folder: &Path) -> Result<Self, Error> {
        let lock = durable::follow_links(&folder.join("lock")).map_err(Error::io(folder))?;
        DirBuilder::new().recursive(true).mode(0o700).create(folder).map_err(Error::io(folder))?;
        let lock = File::create(lock).map_err(Error::io(folder))?;
        lock.lock().map_err(Error::io(folder))?;
        Ok(Self { folder: folder.into(), _lock: lock })
    }

    /// Loads the signing key that is kept in the log's folder, and generates it on first use.
    ///
    /// # Errors
    ///
    /// Fails if the key cannot be read or saved.
    pub fn identity(&self) -> Result<Identity, Error> {
        let path = self.folder.join("custodian.key");
        if !path.exists() {
            Identity::generate().save(&path)?;
        }
        Ok(Identity::load(&path)?)
    }

    /// Reads the fingerprints of all earlier releases, in order of model digest.
    pub(super) fn releases(&self) -> Result<Vec<PanelFingerprint>, Error> {
        let mut fingerprints: Vec<PanelFingerprint> = Vec::new();
        for entry in fs::read_dir(&self.folder).map_err(Error::io(&self.folder))? {
            let path = entry.map_err(Error::io(&self.folder))?.path();
            if path.extension().is_some_and(|extension| extension == RELEASE_EXTENSION) {
                let bytes = fs::read(&path).map_err(Error::io(&path))?;
                let fingerprint =
                    postcard::from_bytes(&bytes).ok().filter(PanelFingerprint::is_consistent);
                let problem = "this record of a release is damaged; restore it from a backup";
                fingerprints.push(fingerprint.ok_or_else(|| Error::input(&path, problem))?);
            }
        }
        fingerprints.sort_by_key(|fingerprint| fingerprint.model);
        Ok(fingerprints)
    }

    /// Adds a release durably. Call it before the model is published, so that a crash cannot leave
    /// a release unrecorded.
    pub(super) fn record(&self, fingerprint: &PanelFingerprint) -> Result<(), Error> {
        let path = self.folder.join(format!("{}.{RELEASE_EXTENSION}", fingerprint.model));
        let bytes = postcard::to_stdvec(fingerprint).expect("our own types serialise");
        durable::write(&path, &bytes).map_err(Error::io(&path))
    }

    pub(super) fn overlap_message(
        &self,
        Overlap { model, chromosome, people }: &Overlap,
    ) -> String {
        let (finding, also) = match people {
            Some(people) => (format!("overlaps that of model {model:.12} in {people} people"), ""),
            None => (
                format!(
                    "shares too few variants with that of model {model:.12} to rule out an overlap"
                ),
                "you know that they have other people or other regions, or if ",
            ),
        };
        format!(
            "refusing a second release: this panel {finding} on \
             chromosome {chromosome} (recorded in {}). The difference between two releases can show single \
             people's haplotypes. Give out the earlier model instead; or, if {also}nobody can come to hold both, pass \
             --allow-second-release",
            self.folder.display()
        )
    }
}
