//! Writes output files atomically.

use std::fs::{self, File, Permissions};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use cofit_core::durable::is_stream;

/// Writes a temporary file and renames it to `path`, because a truncated export could be mistaken
/// for a partial scan.
///
/// A pipe or a device is written directly.
pub(crate) fn write_atomically<T>(
    path: &Path,
    write: impl FnOnce(&mut BufWriter<&File>) -> io::Result<T>,
) -> io::Result<T> {
    let fill = |file: &File| {
        let mut buffered = BufWriter::with_capacity(1 << 20, file);
        let written = write(&mut buffered)?;
        buffered.flush().map(|()| written)
    };
    let attempt = || {
        if is_stream(path) {
            return fill(&File::options().append(true).open(path)?);
        }
        let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
        let draft = tempfile::Builder::new()
            .prefix(".cofit-")
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(path.parent().unwrap_or(&path))?;
        let written = fill(draft.as_file())?;
        draft.as_file().sync_all()?;
        draft.persist(&path).map(|_| written).map_err(|failure| failure.error)
    };
    attempt().map_err(|e| io::Error::new(e.kind(), format!("cannot write {}: {e}", path.display())))
}

pub(super) fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}
