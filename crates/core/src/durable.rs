//! Writes files atomically, so that a power cut leaves either the old contents or the new.

use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::{Condvar, Mutex, PoisonError};

use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};

use crate::pinned_path::{MissingFolders, PinnedPath, may_change};

/// The most symbolic links that are followed in a row, which is Linux's own limit.
pub(crate) const MAX_LINKS: usize = 40;
/// The extended attribute that holds a file's POSIX access control list.
pub(crate) const ACL_ATTRIBUTE: &str = "system.posix_acl_access";
/// Linux's limit on the size of an extended attribute.
const MAX_ATTRIBUTE_BYTES: usize = 1 << 16;

/// The files that this process is replacing.
static BEING_REPLACED: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
/// Is notified when a file leaves [`BEING_REPLACED`].
static REPLACED: Condvar = Condvar::new();

/// One thread's turn to replace a file. Two at once would share its temporary file.
struct Turn<'a>(&'a Path);

impl<'a> Turn<'a> {
    fn wait_for(path: &'a Path) -> Self {
        let files = BEING_REPLACED.lock().unwrap_or_else(PoisonError::into_inner);
        drop(REPLACED.wait_while(files, |files| !files.insert(path.to_owned())));
        Self(path)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        BEING_REPLACED.lock().unwrap_or_else(PoisonError::into_inner).remove(self.0);
        REPLACED.notify_all();
    }
}

/// Replaces the file at `path` with `bytes`, and returns once they are on the disk.
///
/// The bytes go to a temporary file, which is synced and then renamed. Missing parent directories
/// are created. If `path` [is a stream](is_stream), the bytes are simply appended to it. Threads
/// that replace the same `path` take turns.
///
/// The file [keeps its owner and permissions](keep_access). A symbolic link is replaced itself, so
/// pass a name that a user has chosen through [`follow_links`] first.
///
/// # Errors
///
/// Returns the first I/O error. The file then has either its old contents or its new ones.
pub fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    append_or_replace(path, bytes, |file, path| {
        keep_access(file, path);
    })
}

/// Like [`write()`], for a file without secrets whose readers must not be locked out. It becomes
/// readable by all if the owner or the permissions of the old file cannot be kept.
///
/// # Errors
///
/// As for [`write()`].
pub fn write_public(path: &Path, bytes: &[u8]) -> io::Result<()> {
    append_or_replace(path, bytes, |file, path| {
        if !keep_access(file, path)
            && fs::symlink_metadata(path).is_ok()
            && let Ok(new) = file.metadata()
        {
            file.set_permissions(Permissions::from_mode(new.mode() & 0o777 | 0o444)).ok();
        }
    })
}

/// Like [`write()`], for a record that an operator's command leaves in a node's directory. What root
/// creates there belongs to that directory's owner, so that the node can use it. A node must not
/// write its own records with this.
///
/// # Errors
///
/// As for [`write()`].
pub fn write_for_node(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let pinned = PinnedPath::new(path, MissingFolders::CreateForOwner)?;
    let _turn = Turn::wait_for(path);
    replace(&pinned, bytes, |file, path| {
        if let Ok(folder) = fs::metadata(folder_of(path))
            && is_root()
            && folder.uid() != 0
        {
            fchown(file, Some(folder.uid()), Some(folder.gid())).ok();
        }
        keep_access(file, path);
    })
}

fn append_or_replace(
    path: &Path,
    bytes: &[u8],
    set_access: impl FnOnce(&File, &Path),
) -> io::Result<()> {
    if is_stream(path) {
        return File::options().append(true).open(follow_links(path)?)?.write_all(bytes);
    }
    let pinned = PinnedPath::new(path, MissingFolders::Create)?;
    let _turn = Turn::wait_for(path);
    replace(&pinned, bytes, set_access)
}

fn replace(path: &Path, bytes: &[u8], set_access: impl FnOnce(&File, &Path)) -> io::Result<()> {
    let partial = path.with_added_extension("partial");
    let mut file = create_afresh(&partial)?;
    set_access(&file, path);
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(&partial, path)?;
    File::open(folder_of(path))?.sync_all()
}

/// Creates a temporary file under a fixed name. What has that name is removed first, since it may be
/// another user's link, or a file with another owner or mode that a crash has left.
///
/// # Errors
///
/// Fails if the file cannot be created.
pub fn create_afresh(path: &Path) -> io::Result<File> {
    fs::remove_file(path).ok();
    let mode = crate::private_folder::file_mode();
    File::options().read(true).write(true).create_new(true).mode(mode).open(path)
}

pub(crate) fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

/// Returns the name that must be replaced to change the file at `path`, which need not exist. That
/// is `path` itself, unless it is a symbolic link to something other than [a stream](is_stream).
///
/// # Errors
///
/// Fails if the links form a loop, or the system does not let this user follow them. For root it
/// also fails if any link on the way belongs to another user who has no right to its target.
pub fn follow_links(path: &Path) -> io::Result<PathBuf> {
    let (mut target, mut links) = (path.to_owned(), Vec::new());
    if is_descriptor(path) {
        return Ok(target);
    }
    for _ in 0..MAX_LINKS {
        let Some(next) = fs::read_link(&target).ok().filter(|_| !is_descriptor(&target)) else {
            break;
        };
        links.push(fs::symlink_metadata(&target)?);
        match fs::metadata(&target) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => target = folder_of(&target).join(next),
        }
    }
    let is_trusted = |link: &fs::Metadata| {
        link.uid() == 0
            || fs::metadata(&target).is_ok_and(|file| may_change(link, &file))
            || fs::metadata(folder_of(&target)).is_ok_and(|folder| folder.uid() == link.uid())
    };
    if is_root() && !links.iter().all(is_trusted) {
        let problem = format!(
            "{} leads through another user's link to {}, which is not that user's; name that file \
             itself if it is meant",
            path.display(),
            target.display()
        );
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, problem));
    }
    match PinnedPath::new(&target, MissingFolders::Refuse) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Err(error),
        _ => Ok(if is_stream(path) { path.into() } else { target }),
    }
}

/// Gives `file` the owner, group, mode and POSIX access control list of the regular file at `path`,
/// as far as this user and the file system allow. Returns whether it could, which is false if there
/// is no such file.
///
/// Where it could not, the old mode might lock somebody out. The file then also keeps the
/// permissions that it was created with.
pub fn keep_access(file: &File, path: &Path) -> bool {
    let old = fs::symlink_metadata(path).ok().filter(fs::Metadata::is_file);
    let (Some(old), Ok(new)) = (old, file.metadata()) else { return false };
    let mut is_kept = (old.uid(), old.gid()) == (new.uid(), new.gid())
        || fchown(file, Some(old.uid()), Some(old.gid())).is_ok();
    if !is_kept {
        fchown(file, None, Some(old.gid())).ok();
    }
    let mut acl = vec![0; MAX_ATTRIBUTE_BYTES];
    match getxattr(path, ACL_ATTRIBUTE, &mut acl[..]) {
        // Under another owner, the list could shut the former one out whatever the mode says.
        Ok(size) if is_kept => {
            is_kept = fsetxattr(file, ACL_ATTRIBUTE, &acl[..size], XattrFlags::empty()).is_ok();
        }
        // The new file may have inherited a list that the old one did not have.
        Err(rustix::io::Errno::NODATA) if is_kept => _ = fremovexattr(file, ACL_ATTRIBUTE),
        _ => {}
    }
    let mode = if is_kept { old.mode() } else { old.mode() | new.mode() };
    if file.metadata().is_ok_and(|now| (mode ^ now.mode()) & 0o777 != 0) {
        file.set_permissions(Permissions::from_mode(mode & 0o777)).ok();
    }
    is_kept
}

/// Returns the directory that holds `path`, which is `.` for a bare file name.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Returns whether `path` is something other than a regular file, such as a pipe or a device, which
/// must be written to in place and never replaced.
pub fn is_stream(path: &Path) -> bool {
    is_descriptor(path) || fs::metadata(path).is_ok_and(|file| !file.is_file())
}

/// Returns whether `path` names a file that this process already has open.
fn is_descriptor(path: &Path) -> bool {
    path == Path::new("/dev/stdout") || path.starts_with("/dev/fd")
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

/// Checks that writing a command's output to `out` would replace at most an earlier one, which is
/// `kind` of file and passes `is_of_kind`.
///
/// # Errors
///
/// Fails if `out` is a file with any other contents.
pub fn require_earlier_output(
    out: &Path,
    kind: &str,
    is_of_kind: impl FnOnce(&Path) -> bool,
) -> io::Result<()> {
    if fs::metadata(out).is_ok_and(|file| file.is_file() && file.len() > 0) && !is_of_kind(out) {
        let problem = format!("it exists and is not {kind}; pass another file as --out");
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
    use std::os::unix::fs::{lchown, symlink};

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
    fn threads_that_write_one_file_take_turns() {
        let folder = tempfile::tempdir().unwrap();
        let path = &folder.path().join("file");
        std::thread::scope(|scope| {
            for writer in 0..8 {
                scope.spawn(move || {
                    for _ in 0..10 {
                        write(path, &[writer; 10_000]).unwrap();
                        let read = fs::read(path).unwrap();
                        assert_eq!(read, [read[0]; 10_000]);
                    }
                });
            }
        });
    }

    #[test]
    fn a_link_stays_and_its_target_is_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name| folder.path().join(name);
        fs::create_dir(path("other")).unwrap();
        for (link, target) in
            [("first", "other/second"), ("other/second", "../file"), ("loop", "loop")]
        {
            symlink(target, path(link)).unwrap();
        }
        for text in ["created", "replaced"] {
            write(&follow_links(&path("first")).unwrap(), text.as_bytes()).unwrap();
            assert_eq!(fs::read_to_string(path("file")).unwrap(), text);
        }
        assert!(path("first").is_symlink() && path("other/second").is_symlink());
        assert!(follow_links(&path("loop")).is_err());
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
        write_for_node(&folder.path().join("a/b/file"), b"").unwrap();
        assert_eq!(["a", "a/b", "a/b/file"].map(owner), [owner("."); 3]);
    }

    #[test]
    fn a_nodes_own_records_are_not_given_away() {
        let folder = tempfile::tempdir().unwrap();
        let owner = |name| fs::metadata(folder.path().join(name)).unwrap().uid();
        let user = owner(".");
        lchown(folder.path(), Some(1234), Some(5678)).ok();
        write(&folder.path().join("a/file"), b"").unwrap();
        assert_eq!(["a", "a/file"].map(owner), [user; 2]);
    }

    #[test]
    fn a_planted_link_does_not_lead_a_write_elsewhere() {
        let folder = tempfile::tempdir().unwrap();
        let (link, target) = (folder.path().join("link"), folder.path().join("target"));
        fs::write(&target, "precious").unwrap();
        for write in [write, write_public, write_for_node] {
            symlink(&target, &link).unwrap();
            if is_root() && lchown(&link, Some(1234), None).is_ok() {
                assert!(follow_links(&link).is_err());
            }
            write(&link, b"new").unwrap();
            assert_eq!(fs::read_to_string(&target).unwrap(), "precious");
            fs::remove_file(&link).unwrap();
        }
    }

    #[test]
    fn a_folder_that_is_swapped_for_a_link_does_not_move_a_pinned_path() {
        let top = tempfile::tempdir().unwrap();
        let [folder, aside, elsewhere] = ["a", "b", "c"].map(|name| top.path().join(name));
        // Only root can give a folder away, and only root needs the pin.
        if lchown(top.path(), Some(1234), None).is_ok() {
            let pinned = PinnedPath::new(&folder.join("file"), MissingFolders::Create).unwrap();
            fs::create_dir(&elsewhere).unwrap();
            fs::rename(&folder, &aside).and_then(|()| symlink(&elsewhere, &folder)).unwrap();
            fs::write(&*pinned, "").unwrap();
            assert!(aside.join("file").exists() && !elsewhere.join("file").exists());
        }
    }
}
