//! What a custodian must keep: its record of the models that it has released.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use cofit_core::durable;
use cofit_masking::Identity;

use super::overlap::{Overlap, Sketch};
use crate::Error;

const RELEASE_EXTENSION: &str = "release";

/// A private folder, since the record holds some of the panel's genotypes. It is locked while open, so that two
/// builds cannot each be the first.
pub struct ReleaseLog {
    folder: PathBuf,
    _lock: File,
}

impl ReleaseLog {
    pub fn open(folder: &Path) -> Result<Self, Error> {
        DirBuilder::new().recursive(true).mode(0o700).create(folder).map_err(Error::io(folder))?;
        let lock = File::create(folder.join("lock")).map_err(Error::io(folder))?;
        lock.lock().map_err(Error::io(folder))?;
        Ok(Self { folder: folder.into(), _lock: lock })
    }

    /// The signing key kept in the folder, which is made on first use.
    pub fn identity(&self) -> Result<Identity, Error> {
        let path = self.folder.join("custodian.key");
        if !path.exists() {
            Identity::generate().save(&path)?;
        }
        Ok(Identity::load(&path)?)
    }

    pub(super) fn releases(&self) -> Result<Vec<Sketch>, Error> {
        let mut sketches: Vec<Sketch> = Vec::new();
        for entry in fs::read_dir(&self.folder).map_err(Error::io(&self.folder))? {
            let path = entry.map_err(Error::io(&self.folder))?.path();
            if path.extension().is_some_and(|extension| extension == RELEASE_EXTENSION) {
                let bytes = fs::read(&path).map_err(Error::io(&path))?;
                let sketch = postcard::from_bytes(&bytes).ok().filter(Sketch::is_whole);
                let problem = "this record of a release is damaged; restore it from a backup";
                sketches.push(sketch.ok_or_else(|| Error::input(&path, problem))?);
            }
        }
        sketches.sort_by_key(|sketch| sketch.model);
        Ok(sketches)
    }

    /// Comes before the model is written, so that no crash leaves a release unrecorded.
    pub(super) fn record(&self, sketch: &Sketch) -> Result<(), Error> {
        let path = self.folder.join(format!("{}.{RELEASE_EXTENSION}", sketch.model));
        let bytes = postcard::to_stdvec(sketch).expect("our own types serialise");
        durable::write(&path, &bytes).map_err(Error::io(&path))
    }

    pub(super) fn refusal(&self, Overlap { model, chromosome, people }: &Overlap) -> String {
        format!(
            "refusing a second release: this panel overlaps that of model {model:.12} in {people} people on \
             chromosome {chromosome} (recorded in {}). The difference between two releases can show single \
             people's haplotypes. Give out the earlier model instead; or, if nobody can come to hold both, pass \
             --allow-second-release",
            self.folder.display()
        )
    }
}
