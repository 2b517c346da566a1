use std::fs::{self, File};
use std::path::Path;

use super::index::{DATA_PREFIX, PROGRESS, data_path};
use crate::StoreError;

pub(super) fn open_for_writing(path: &Path) -> Result<File, StoreError> {
    File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .open(path)
        .map_err(StoreError::io(path))
}

/// Lets one writer at a time into the folder. The lock goes with the file, or with the process.
pub(super) fn lock(dir: &Path) -> Result<File, StoreError> {
    fs::create_dir_all(dir).map_err(StoreError::io(dir))?;
    let file = open_for_writing(&dir.join("lock"))?;
    file.lock().map_err(StoreError::io(dir))?;
    Ok(file)
}

/// Removes the checkpoint and every data file but one generation's.
pub(super) fn remove_all_but(dir: &Path, generation: Option<u64>) -> Result<(), StoreError> {
    let keep = generation.map(|generation| data_path(dir, generation));
    for entry in fs::read_dir(dir).map_err(StoreError::io(dir))? {
        let path = entry.map_err(StoreError::io(dir))?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if name == PROGRESS || (name.starts_with(DATA_PREFIX) && Some(&path) != keep.as_ref()) {
            fs::remove_file(&path).map_err(StoreError::io(&path))?;
        }
    }
    Ok(())
}
