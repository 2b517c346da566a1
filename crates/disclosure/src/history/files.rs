//! Files that are whole and checked, or an error.

use std::path::{Path, PathBuf};
use std::{fs, io};

use cofit_core::defence::Defence;
use cofit_core::{Digest, durable};
use serde::Serialize;
use serde::de::DeserializeOwned;

const FORMAT: &str = "cofit archive file 1";

pub(super) fn write<T: Serialize + ?Sized>(path: &Path, value: &T) -> io::Result<()> {
    let mut bytes = postcard::to_stdvec(value).expect("our own types serialise");
    bytes.extend(Digest::of_bytes(FORMAT, &bytes).0);
    durable::write(path, &bytes).map_err(|error| named(path, error))
}

pub(super) fn read<T: DeserializeOwned>(path: &Path) -> io::Result<T> {
    let bytes = fs::read(path).map_err(|error| named(path, error))?;
    let checked = bytes.split_last_chunk().filter(|(body, sum)| {
        Digest::of_bytes(FORMAT, body).0 == **sum || !Defence::RecordChecksums.is_enabled()
    });
    checked.and_then(|(body, _)| postcard::from_bytes(body).ok()).ok_or_else(|| damaged(path))
}

/// The finished files in a directory, which need not exist.
pub(super) fn list(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let mut paths: Vec<_> = entries.map(|e| e.path()).filter(|p| p.extension().is_none()).collect();
    paths.sort();
    paths
}

/// Makes a directory whose own name survives a power cut.
pub(super) fn make_directory(path: &Path) -> io::Result<()> {
    if path.is_dir() || path.as_os_str().is_empty() {
        return Ok(());
    }
    let parent = path.parent().filter(|p| !p.as_os_str().is_empty()).unwrap_or(Path::new("."));
    make_directory(parent)?;
    let made = fs::create_dir_all(path).and_then(|()| fs::File::open(parent)?.sync_all());
    made.map_err(|error| named(path, error))
}

pub(super) fn damaged(path: &Path) -> io::Error {
    named(path, io::Error::new(io::ErrorKind::InvalidData, "the file is damaged"))
}

fn named(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
