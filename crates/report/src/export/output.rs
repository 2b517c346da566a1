//! Writes output files whole or not at all, also where several files belong together.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use cofit_core::durable::{folder_of, follow_links, is_stream, keep_access};
use tempfile::NamedTempFile;

/// The suffixes of the files that may accompany an export.
pub(super) const INDEX_SUFFIX: &str = ".tbi";
pub(super) const METADATA_SUFFIX: &str = "-meta.yaml";
pub(super) const SIDECAR_SUFFIX: &str = ".provenance.json";

/// How long an export waits for another's renames. The value is a choice.
const MAX_LOCK_WAIT: Duration = Duration::from_secs(5);

/// Writes a temporary file and renames it to `path`, because a truncated file could be mistaken
/// for a partial scan.
///
/// A pipe or a device is written directly.
pub(crate) fn write_atomically(
    path: &Path,
    write: impl FnOnce(&mut BufWriter<&File>) -> io::Result<()>,
) -> io::Result<()> {
    let mut files = OutputFiles::new(path);
    files.write(write)?;
    // An earlier export's sidecar would pass for the description of this file.
    if !is_stream(path) && files.places(SIDECAR_SUFFIX)?.iter().any(|old| old.is_file()) {
        return files.commit();
    }
    let Some(Draft { file, path }) = files.drafts.pop() else { return Ok(()) };
    let placed = file.persist(&path).map_err(|failure| failure.error);
    placed.and_then(|_| sync_folder_of(&path)).map_err(cannot_write(&path))
}

/// A file and its companions. Nothing that exists is touched until all of them are on the disk.
pub(super) struct OutputFiles<'a> {
    path: &'a Path,
    /// The main file comes first.
    drafts: Vec<Draft>,
}

struct Draft {
    file: NamedTempFile,
    path: PathBuf,
}

impl<'a> OutputFiles<'a> {
    pub(super) fn new(path: &'a Path) -> Self {
        Self { path, drafts: Vec::new() }
    }

    pub(super) fn path(&self) -> &'a Path {
        self.path
    }

    /// Writes a draft of the main file. A pipe or a device is written at once.
    pub(super) fn write<T>(
        &mut self,
        write: impl FnOnce(&mut BufWriter<&File>) -> io::Result<T>,
    ) -> io::Result<T> {
        self.draft(self.path, write)
    }

    /// Writes a draft with the owner and permissions of the file that it will replace, and no more
    /// open than the main file.
    fn draft<T>(
        &mut self,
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
                return fill(&File::options().append(true).open(follow_links(path)?)?);
            }
            let modes = [self.path, path].into_iter().filter_map(|path| fs::metadata(path).ok());
            let mode = modes.map(|old| old.permissions().mode() & 0o777).reduce(|a, b| a & b);
            let path = resolve(path)?;
            let file = tempfile::Builder::new()
                .prefix(".cofit-")
                .permissions(Permissions::from_mode(mode.unwrap_or(0o666)))
                .tempfile_in(folder_of(&path))?;
            if let Some(mode) = mode {
                let old = if path.exists() { path.clone() } else { resolve(self.path)? };
                keep_access(file.as_file(), &old);
                // This undoes the umask. Some file systems have no permissions to set.
                file.as_file().set_permissions(Permissions::from_mode(mode)).ok();
            }
            let written = fill(file.as_file())?;
            file.as_file().sync_all()?;
            self.drafts.push(Draft { file, path });
            Ok(written)
        };
        attempt().map_err(cannot_write(path))
    }

    /// Writes a draft of a companion, unless the main file is a pipe or a device.
    pub(super) fn write_companion(&mut self, suffix: &str, bytes: &[u8]) -> io::Result<()> {
        self.stream_companion(suffix, |file| file.write_all(bytes))
    }

    /// Does what [`Self::write_companion`] does, with the bytes that `write` gives each time.
    pub(super) fn stream_companion(
        &mut self,
        suffix: &str,
        write: impl Fn(&mut BufWriter<&File>) -> io::Result<()>,
    ) -> io::Result<()> {
        if is_stream(self.path) {
            return Ok(());
        }
        let places = self.places(suffix)?;
        places.iter().try_for_each(|path| self.draft(path, &write))
    }

    /// Returns where the file with this suffix belongs. If the main file is a symbolic link, readers
    /// may open either name, so its companions belong beside both.
    fn places(&self, suffix: &str) -> io::Result<Vec<PathBuf>> {
        let beside = |name: &Path| resolve(&with_suffix(name, suffix));
        let mut places = vec![beside(self.path)?, beside(&resolve(self.path)?)?];
        places.dedup();
        Ok(places)
    }

    /// Puts the drafts in the place of an earlier export, and returns once that is on the disk.
    ///
    /// Several renames cannot be atomic. So the earlier files first move aside, to names that start
    /// with `replaced-`. The main file goes first and comes last, and is therefore never beside
    /// another export's companions. A crash in between leaves the earlier files under those names.
    pub(super) fn commit(self) -> io::Result<()> {
        let Some(main) = self.drafts.first() else { return Ok(()) };
        let _lock = lock_briefly(folder_of(&main.path));
        let tag = main.file.path().file_name().unwrap_or_default().to_string_lossy();
        let prefix = format!("replaced-{}-", tag.trim_start_matches(".cofit-"));
        let (mut renames, mut replaced) = (Vec::new(), Vec::new());
        for suffix in ["", INDEX_SUFFIX, METADATA_SUFFIX, SIDECAR_SUFFIX] {
            for old in self.places(suffix)?.into_iter().filter(|old| old.is_file()) {
                replaced.push(with_prefix(&prefix, &old));
                renames.push((old.clone(), with_prefix(&prefix, &old)));
            }
        }
        let new = self.drafts.iter().rev();
        renames.extend(new.map(|draft| (draft.file.path().into(), draft.path.clone())));
        rename_all(&renames).map_err(cannot_write(self.path))?;
        replaced.iter().try_for_each(|old| fs::remove_file(old).map_err(cannot_write(old)))
    }
}

/// Locks a folder, to order simultaneous exports. It goes on without the lock if the file system has
/// none, or if the holder keeps it for longer than an export would, as `flock FOLDER cofit` does.
fn lock_briefly(folder: &Path) -> Option<File> {
    let (folder, began) = (File::open(folder).ok()?, Instant::now());
    while matches!(folder.try_lock(), Err(TryLockError::WouldBlock))
        && began.elapsed() < MAX_LOCK_WAIT
    {
        std::thread::sleep(Duration::from_millis(10));
    }
    Some(folder)
}

/// Makes each rename durable in turn. If one fails, the earlier ones are undone.
fn rename_all(renames: &[(PathBuf, PathBuf)]) -> io::Result<()> {
    let mut done = 0;
    let outcome = renames.iter().try_for_each(|(from, to)| {
        fs::rename(from, to)?;
        done += 1;
        sync_folder_of(to)
    });
    if outcome.is_err() {
        renames[..done].iter().rev().try_for_each(|(from, to)| fs::rename(to, from))?;
    }
    outcome
}

/// Follows symbolic links, so that a link's target is replaced and the link stays.
fn resolve(path: &Path) -> io::Result<PathBuf> {
    follow_links(path)?;
    let in_folder = |folder: PathBuf| folder.join(path.file_name().unwrap_or_default());
    fs::canonicalize(path).or_else(|_| fs::canonicalize(folder_of(path)).map(in_folder))
}

fn sync_folder_of(path: &Path) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, PermissionDenied, Unsupported};
    match File::open(folder_of(path)).and_then(|folder| folder.sync_all()) {
        // A folder may be writable and not readable, and some file systems cannot sync one.
        Err(error) if matches!(error.kind(), InvalidInput | PermissionDenied | Unsupported) => {
            Ok(())
        }
        synced => synced,
    }
}

fn cannot_write(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("cannot write {}: {error}", path.display()))
}

pub(super) fn with_prefix(prefix: &str, path: &Path) -> PathBuf {
    let mut name = std::ffi::OsString::from(prefix);
    name.push(path.file_name().unwrap_or_default());
    path.with_file_name(name)
}

pub(super) fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rename_that_fails_undoes_those_before_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name| folder.path().join(name);
        fs::write(path("old"), "rows").unwrap();
        let renames = [(path("old"), path("aside")), (path("missing"), path("old"))];
        assert!(rename_all(&renames).is_err());
        assert_eq!(fs::read_to_string(path("old")).unwrap(), "rows");
    }
}
