//! Keeps a site's copy of the ledger in files, which faults can damage.

use std::path::{Path, PathBuf};

use cofit_core::durable;
use cofit_site::ledger_copy::{FOLDER, LedgerCopy};
use tempfile::TempDir;

use crate::dataset::scratch;
use crate::faults::copy_of;

/// The quota is less than the free space of any disk, which would otherwise decide who keeps rows.
const QUOTA_BYTES: u64 = 32 << 20;

/// The files of one run of a gateway.
pub(crate) struct CopyFiles(TempDir);

impl CopyFiles {
    pub(crate) fn empty() -> Self {
        Self(scratch())
    }

    /// Copies the files in `folder` as a kill would leave them. Closing them would tidy them up.
    pub(crate) fn duplicate(folder: &Path) -> Self {
        let duplicate = Self::empty();
        for (path, bytes) in copy_of(folder) {
            let name = path.strip_prefix(folder).expect("it was found there");
            durable::write(&duplicate.folder().join(name), &bytes).expect("scratch is writable");
        }
        duplicate
    }

    pub(crate) fn folder(&self) -> PathBuf {
        self.0.path().join(FOLDER)
    }

    pub(crate) fn open(&self) -> LedgerCopy {
        LedgerCopy::new(self.0.path(), QUOTA_BYTES)
    }
}
