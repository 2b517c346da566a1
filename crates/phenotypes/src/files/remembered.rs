//! Saves and loads what a site remembers about its input files, with a checksum.

use std::io;
use std::path::{Path, PathBuf};

use cofit_core::format::{FormatError, Stored};
use cofit_core::{Digest, durable};

use crate::TableError;
use crate::table::TableErrorKind;

const CHECKSUM_DOMAIN: &str = "cofit remembered inputs";

/// Returns the folder for these records within one of a gateway's directories.
pub(super) fn folder(directory: &Path) -> PathBuf {
    directory.join("inputs")
}

/// Returns the value saved at `path`, or `None` if nothing was ever saved there.
pub(super) fn load<T: Stored>(path: &Path) -> Result<Option<T>, TableError> {
    let fail = |problem| TableError::new(path, TableErrorKind::RecordUnreadable(problem));
    let bytes = match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => bytes.map_err(|error| fail(error.to_string()))?,
    };
    let value = checked_body(&bytes).ok_or(FormatError::Damaged(T::NAME)).and_then(T::from_stored);
    value.map(Some).map_err(|error| fail(error.to_string()))
}

/// Returns a file's bytes without their checksum, if that is right.
fn checked_body(bytes: &[u8]) -> Option<&[u8]> {
    let (body, &sum) = bytes.split_last_chunk()?;
    (Digest::of_bytes(CHECKSUM_DOMAIN, body).0 == sum).then_some(body)
}

/// Renames the file at `path` if its checksum is wrong. If that fails, [`load`] reports the damage.
pub(super) fn set_aside_if_damaged(path: &Path) {
    if std::fs::read(path).is_ok_and(|bytes| checked_body(&bytes).is_none()) {
        std::fs::rename(path, path.with_extension("damaged")).ok();
    }
}

/// Replaces the value at `path`, and returns once it is on the disk.
pub(super) fn save<T: Stored>(path: &Path, value: &T) -> Result<(), TableError> {
    save_with(durable::write, path, value)
}

/// Like [`save`], for what an operator's command leaves for the gateway.
pub(super) fn save_decision<T: Stored>(path: &Path, value: &T) -> Result<(), TableError> {
    save_with(durable::write_for_node, path, value)
}

fn save_with<T: Stored>(
    write: fn(&Path, &[u8]) -> io::Result<()>,
    path: &Path,
    value: &T,
) -> Result<(), TableError> {
    let mut bytes = value.to_stored();
    bytes.extend(Digest::of_bytes(CHECKSUM_DOMAIN, &bytes).0);
    let unwritable = |error: io::Error| TableErrorKind::RecordUnwritable(error.to_string());
    write(path, &bytes).map_err(|error| TableError::new(path, unwritable(error)))
}
