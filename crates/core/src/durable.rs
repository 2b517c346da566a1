//! Writes files atomically, so that a power cut leaves either the old contents or the new.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown, lchown};
use std::path::{Path, PathBuf};

/// The most symbolic links that are followed in a row, which is Linux's own limit.
const MAX_LINKS: usize = 40;

/// Replaces the file at `path` with `bytes`, and returns once they are on the disk.
///
/// The bytes go to a temporary file, which is synced and then renamed. Missing parent directories
/// are created. If `path` [is a stream](is_stream), the bytes are simply appended to it.
///
/// A symbolic link stays, and its target is replaced. The file [keeps its owner and
/// mode](keep_access). What root creates in another user's directory becomes that user's, so that
/// an operator's command locks no node out of its own files.
///
/// # Errors
///
/// Returns the first I/O error. The file then has either its old contents or its new ones.
pub fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    if is_stream(path) {
        return File::options().append(true).open(path)?.write_all(bytes);
    }
    create_folder(folder_of(path))?;
    let path = follow_links(path)?;
    let partial = path.with_added_extension("partial");
    // A file that a crash has left may be another user's, or have another mode.
    fs::remove_file(&partial).ok();
    let mut file = File::create_new(&partial)?;
    hand_over_from_root(&partial);
    keep_access(&file, &path);
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(&partial, &path)?;
    File::open(folder_of(&path))?.sync_all()
}

/// Returns the name that must be replaced to change the file at `path`, which need not exist. That
/// is `path` itself, unless it is a symbolic link.
///
/// # Errors
///
/// Fails if the links form a loop, or the system does not let this user follow them.
pub fn follow_links(path: &Path) -> io::Result<PathBuf> {
    let mut path = path.to_owned();
    for _ in 0..MAX_LINKS {
        let Ok(target) = fs::read_link(&path) else { break };
        match fs::metadata(&path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => path = folder_of(&path).join(target),
        }
    }
    Ok(path)
}

/// Gives `file` the owner, group and mode of the file at `path`, if there is one, as far as this
/// user and the file system allow.
///
/// Where the owner or the group cannot be kept, the old mode could lock them out. The file then also
/// keeps the permissions that it was created with.
pub fn keep_access(file: &File, path: &Path) {
    let (Ok(old), Ok(new)) = (fs::metadata(path), file.metadata()) else { return };
    let is_kept = (old.uid(), old.gid()) == (new.uid(), new.gid())
        || fchown(file, Some(old.uid()), Some(old.gid())).is_ok();
    if !is_kept {
        fchown(file, None, Some(old.gid())).ok();
    }
    let mode = if is_kept { old.mode() } else { old.mode() | new.mode() };
    if (mode ^ new.mode()) & 0o777 != 0 {
        file.set_permissions(Permissions::from_mode(mode & 0o777)).ok();
    }
}

/// Creates a directory and its missing parents.
fn create_folder(folder: &Path) -> io::Result<()> {
    let is_missing = |folder: &&Path| !folder.as_os_str().is_empty() && !folder.exists();
    let missing: Vec<_> = folder.ancestors().take_while(is_missing).collect();
    fs::create_dir_all(folder)?;
    missing.into_iter().rev().for_each(hand_over_from_root);
    Ok(())
}

/// Gives what root has just created at `path` to the owner of its directory.
fn hand_over_from_root(path: &Path) {
    if let (Ok(new), Ok(folder)) = (fs::symlink_metadata(path), fs::metadata(folder_of(path)))
        && new.uid() == 0
        && folder.uid() != 0
    {
        lchown(path, Some(folder.uid()), Some(folder.gid())).ok();
    }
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

/// Checks that writing a command's output to `out` would destroy none of its `inputs`.
///
/// # Errors
///
/// Fails if `out` is one of those files, under any of its names.
pub fn require_not_input(out: &Path, inputs: &[impl AsRef<Path>]) -> io::Result<()> {
    use std::os::unix::fs::MetadataExt;
    let id = |path: &Path| {
        fs::metadata(path).ok().filter(fs::Metadata::is_file).map(|file| (file.dev(), file.ino()))
    };
    if id(out).is_some_and(|out| inputs.iter().any(|input| id(input.as_ref()) == Some(out))) {
        let problem = "it is also an input of this command; pass another file as --out";
        return Err(io::Error::new(io::ErrorKind::InvalidInput, problem));
    }
    Ok(())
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

    #[test]
    fn a_link_stays_and_its_target_is_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name| folder.path().join(name);
        fs::create_dir(path("other")).unwrap();
        for (link, target) in
            [("first", "other/second"), ("other/second", "../file"), ("loop", "loop")]
        {
            std::os::unix::fs::symlink(target, path(link)).unwrap();
        }
        for text in ["created", "replaced"] {
            write(&path("first"), text.as_bytes()).unwrap();
            assert_eq!(fs::read_to_string(path("file")).unwrap(), text);
        }
        assert!(path("first").is_symlink() && path("other/second").is_symlink());
        assert!(write(&path("loop"), b"").is_err());
    }

    #[test]
    fn a_replaced_file_keeps_its_owner_and_mode() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        let access = || fs::metadata(&path).map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
        fs::write(&path, "old").unwrap();
        // Only root can give a file away.
        lchown(&path, Some(1234), Some(5678)).ok();
        for mode in [0o600, 0o664, 0o444] {
            fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
            let before = access();
            write(&path, b"new").unwrap();
            assert_eq!(access(), before);
        }
    }

    #[test]
    fn what_is_created_belongs_to_the_owner_of_its_folder() {
        let folder = tempfile::tempdir().unwrap();
        let owner = |name| fs::metadata(folder.path().join(name)).unwrap().uid();
        // Only root can give a folder away.
        lchown(folder.path(), Some(1234), Some(5678)).ok();
        write(&folder.path().join("a/b/file"), b"").unwrap();
        assert_eq!(["a", "a/b", "a/b/file"].map(owner), [owner("."); 3]);
    }
}
