//! File operations that writing and repairing a store share.

use std::fs::{self, File};
use std::path::Path;

use super::index::{CHECKPOINT_FILE, DATA_PREFIX, data_path};
use crate::StoreError;

/// Opens or creates a file, and keeps its contents.
pub(super) fn open_for_writing(path: &Path) -> Result<File, StoreError> {
    File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .open(path)
        .map_err(StoreError::io(path))
}

/// Waits for the folder's writer lock, which is released when the returned file is closed or the
/// process ends.
pub(super) fn lock(dir: &Path) -> Result<File, StoreError> {
    fs::create_dir_all(dir).map_err(StoreError::io(dir))?;
    let file = open_for_writing(&dir.join("lock"))?;
    file.lock().map_err(StoreError::io(dir))?;
    Ok(file)
}

/// Removes the checkpoint, and every data file except that of `generation`.
pub(super) fn remove_all_but(dir: &Path, generation: Option<u64>) -> Result<(), StoreError> {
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
