//! Keeps the result of a long computation in a file, whose loss or damage costs only time.

use std::path::Path;
use std::{fs, io};

use cofit_core::{Digest, PROTOCOL_VERSION, durable};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Saves `value` at `path`, whose name must identify all that it was computed from. This blocks the thread.
pub(super) fn write(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let mut bytes = postcard::to_stdvec(value).expect("our own types serialise");
    bytes.extend(checksum(path, &bytes).0);
    durable::write(path, &bytes)
}

/// Returns the value that was saved at `path`, if it is sound. This blocks the thread.
pub(super) fn read<T: DeserializeOwned>(path: &Path) -> Option<T> {
    let bytes = fs::read(path).ok()?;
    let (body, stated) = bytes.split_last_chunk()?;
    (checksum(path, body).0 == *stated).then(|| postcard::from_bytes(body).ok())?
}

/// Ties a value to its file's name, and to the protocol that defines it.
fn checksum(path: &Path, body: &[u8]) -> Digest {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    Digest::of(
        "cofit cache file",
        &(PROTOCOL_VERSION, name, Digest::of_bytes("cofit cached value", body)),
    )
}
