//! File operations that writing and repairing a store share.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use cofit_core::durable::follow_links;
use cofit_core::pinned_path::{MissingFolders, PinnedPath};

use super::index::{CHECKPOINT_FILE, DATA_PREFIX, data_path};
use crate::StoreError;

/// The file on which writers take turns. It is the first of a store to be made.
const LOCK_FILE: &str = "lock";

/// Opens or creates a file, and keeps its contents. What root adds to a store belongs to its owner, so
/// that the node can still use it.
pub(super) fn open_for_writing(path: &Path) -> Result<File, StoreError> {
    let open = || {
        let pinned = PinnedPath::new(&follow_links(path)?, MissingFolders::Create)?;
        match File::create_new(&*pinned) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => pinned.open_for_writing(),
            created => created.inspect(|file| {
                if let Ok(lock) = fs::symlink_metadata(pinned.with_file_name(LOCK_FILE)) {
                    fchown(file, Some(lock.uid()), Some(lock.gid())).ok();
                }
            }),
        }
    };
    open().map_err(StoreError::io(path))
}

/// Waits for the folder's writer lock, which is released when the returned file is closed or the
/// process ends.
pub(super) fn lock(dir: &Path) -> Result<File, StoreError> {
    let file = open_for_writing(&dir.join(LOCK_FILE))?;
    file.lock().map_err(StoreError::io(dir))?;
    Ok(file)
}

/// Removes the checkpoint, the rebuilt chunks of other shards, and every data file except that of `generation`.
pub(super) fn remove_all_but(dir: &Path, generation: Option<u64>) -> Result<(), StoreError> {
    fs::remove_dir_all(super::rebuilt::folder(dir)).ok();
    let keep = generation.map(|generation| data_path(dir, generation));
    for entry in fs::read_dir(dir).map_err(StoreError::io(dir))? {
        let path = entry.map_err(StoreError::io(dir))?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if name == CHECKPOINT_FILE
            || (name.starts_with(DATA_PREFIX) && Some(&path) != keep.as_ref())
        {
            fs::remove_file(&path).map_err(StoreError::io(&path))?;
        }
    }
    Ok(())
}
