//! Writes files atomically, so that a power cut leaves either the old contents or the new.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

/// Replaces the file at `path` with `bytes`, and returns once they are on the disk.
///
/// The bytes go to a temporary file, which is synced and then renamed. Missing parent directories
/// are created. If `path` [is a stream](is_stream), the bytes are simply appended to it.
///
/// # Errors
///
/// Returns the first I/O error. The file then has either its old contents or its new ones.
pub fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    if is_stream(path) {
        return File::options().append(true).open(path)?.write_all(bytes);
    }
    let directory = folder_of(path);
    fs::create_dir_all(directory)?;
    let partial = path.with_added_extension("partial");
    let mut file = File::create(&partial)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(&partial, path)?;
    File::open(directory)?.sync_all()
}

/// Returns the directory that holds `path`, which is `.` for a bare file name.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Returns whether `path` is something other than a regular file, such as a pipe or a device, which
/// must be written to in place and never replaced.
pub fn is_stream(path: &Path) -> bool {
    path == Path::new("/dev/stdout")
        || path.starts_with("/dev/fd")
        || fs::metadata(path).is_ok_and(|file| !file.is_file())
}

/// Returns whether the system failed a call for a reason that may pass, such as `EIO` or `ESTALE`.
/// Such an error does not show that a file is missing, forbidden or malformed.
pub fn is_disk_fault(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidFilename, IsADirectory, NotADirectory, NotFound, PermissionDenied};
    error.raw_os_error().is_some()
        && !matches!(
            error.kind(),
            NotFound | NotADirectory | IsADirectory | InvalidFilename | PermissionDenied
        )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_that_differ_in_extension_share_no_temporary_name() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name| folder.path().join(name);
        // A directory in the place of its temporary file is the only thing that stops a write.
        fs::create_dir(path("x.key.partial")).unwrap();
        assert!(write(&path("x.key"), b"").is_err());
        assert!(write(&path("x.toml"), b"").is_ok());
    }
}
