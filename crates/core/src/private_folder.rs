//! Keeps the folders that hold people's data or the ledger closed to the machine's other users.
//!
//! The rule is that only its owner may enter such a folder. It protects every file below, whichever
//! release or command wrote it. The one exception is a store that the gateway's `worker_group` may read.
//!
//! A umask does not keep that rule, since the kernel ignores it below a default access control list (ACL). So
//! [`PrivateFolder::close`] creates every such folder, and a node makes all its folders through [`create_dir_all`].
//! See `journal/private-folders.md`.

use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock};

use rustix::fs::{Mode, OFlags, fremovexattr, getxattr};
use rustix::io::Errno;
use rustix::process::umask;

use crate::durable::{ACL_ATTRIBUTE, folder_of};
use crate::pinned_path::{MissingFolders, PinnedPath};

const DEFAULT_ACL_ATTRIBUTE: &str = "system.posix_acl_default";

const OWNER_ONLY: u32 = 0o700;
const GROUP_AND_OTHERS: u32 = 0o077;
const GROUP_READS: u32 = 0o040;
const GROUP_READS_AND_ENTERS: u32 = 0o050;
const SET_GROUP_ID: u32 = 0o2000;
const STICKY: u32 = 0o1000;

/// The folders of this process, once it has called [`keep_private`].
static OWN_FOLDERS: OnceLock<Vec<PrivateFolder>> = OnceLock::new();

/// A folder that other users must not enter.
#[derive(Clone)]
pub struct PrivateFolder {
    /// The setting or the option that names it.
    pub setting: &'static str,
    /// Where it is, or will be.
    pub path: PathBuf,
    /// The id of the group that may read it.
    pub readers: Option<u32>,
}

impl PrivateFolder {
    /// Returns whether a user whom the rule shuts out may be able to enter or list the folder.
    pub fn is_exposed(&self) -> bool {
        self.path.is_dir() && is_open_to_others(&self.path, self.readers)
    }

    /// Makes the folder by the rule, unless it exists.
    ///
    /// # Errors
    ///
    /// Fails, and leaves no folder, if it cannot be made, would be exposed, or would shut its readers out.
    pub fn create_if_missing(&self) -> io::Result<()> {
        if self.path.exists() {
            return Ok(());
        }
        let outcome = self.close(true);
        // A file system without modes will do below a folder that is closed.
        if self.path.exists() && !self.is_exposed() && (outcome.is_ok() || self.readers.is_none()) {
            return Ok(());
        }
        fs::remove_dir(&self.path).ok();
        outcome?;
        Err(io::Error::other(format!("other users could read {}", self.path.display())))
    }

    /// Applies the rule, and removes the folder's ACLs. If it is missing, it is made only if `may_create`.
    ///
    /// # Errors
    ///
    /// Fails if the folder cannot be made or changed, or if other users keep their own files in it.
    pub fn close(&self, may_create: bool) -> io::Result<()> {
        if may_create && !self.path.exists() {
            let pinned = PinnedPath::with_mode(&self.path, MissingFolders::Create, 0o777)?;
            DirBuilder::new().recursive(true).mode(OWNER_ONLY).create(&*pinned)?;
        }
        // Pinning a name in the folder checks every link on the way, the last one included.
        let pinned = PinnedPath::new(&self.path.join("entry"), MissingFolders::Refuse)?;
        let path = folder_of(&pinned);
        let folder = open(path, OFlags::DIRECTORY)?;
        let now = folder.metadata()?;
        if is_shared(path, &now) {
            return Err(io::Error::other("other users keep their own files there"));
        }
        let closed = now.mode() & !GROUP_AND_OTHERS;
        // Without its ACL, the folder would give its present group whatever the ACL's mask allowed.
        if self.readers.is_none() || has_acl(path) {
            set_mode_and_group(&folder, closed, now.gid())?;
        }
        remove_acl(&folder, ACL_ATTRIBUTE)?;
        remove_acl(&folder, DEFAULT_ACL_ATTRIBUTE)?;
        let Some(group) = self.readers else { return Ok(()) };
        set_mode_and_group(&folder, closed | GROUP_READS_AND_ENTERS | SET_GROUP_ID, group)?;
        for entry in fs::read_dir(path)?.flatten() {
            // A link could lead root's changes elsewhere, and an import may be removing a file.
            if let Ok(file) = open(&entry.path(), OFlags::NOFOLLOW | OFlags::NONBLOCK) {
                if has_acl(&entry.path()) {
                    let now = file.metadata()?;
                    set_mode_and_group(&file, now.mode() & !GROUP_AND_OTHERS, group)?;
                    remove_acl(&file, ACL_ATTRIBUTE)?;
                }
                set_mode_and_group(&file, file.metadata()?.mode() | GROUP_READS, group)?;
            }
        }
        Ok(())
    }
}

/// Has this process create nothing that other users can read, and close any of these `folders` that it has to make.
/// Only its first call counts.
pub fn keep_private(folders: Vec<PrivateFolder>) {
    set_umask(OWN_FOLDERS.get_or_init(|| folders));
}

/// Sets the umask under which a process writes in these `folders`. The files of one that has readers take its group,
/// which must be able to read them.
pub fn set_umask(folders: &[PrivateFolder]) {
    umask(Mode::from_raw_mode(denied_bits(folders) as _));
}

/// Creates a folder and those above it. After [`keep_private`], no other user can enter what it creates.
///
/// # Errors
///
/// Fails as [`fs::create_dir_all`] does, or if a private folder that was missing cannot be closed.
pub fn create_dir_all(path: impl AsRef<Path>) -> io::Result<()> {
    let path = path.as_ref();
    DirBuilder::new().recursive(true).mode(prepare(path, 0o777)?).create(path)
}

/// Makes any missing private folder at or above `path`. Returns the mode for a new entry there, which is at most `usual`.
pub(crate) fn prepare(path: &Path, usual: u32) -> io::Result<u32> {
    // No thread may write in a new folder before another has given it its group.
    static TURN: Mutex<()> = Mutex::new(());
    let Some(folders) = OWN_FOLDERS.get() else { return Ok(usual) };
    let _turn = TURN.lock();
    let mut mode = usual & OWNER_ONLY;
    for folder in folders.iter().filter(|it| path.starts_with(&it.path)) {
        folder.create_if_missing()?;
        mode = if folder.readers.is_some() { usual } else { mode };
    }
    Ok(mode)
}

/// Returns the mode that the umask of [`keep_private`] would give a new file, if the kernel always applied it.
pub(crate) fn file_mode() -> u32 {
    0o666 & !OWN_FOLDERS.get().map_or(0, |it| denied_bits(it))
}

fn denied_bits(folders: &[PrivateFolder]) -> u32 {
    let has_readers = folders.iter().any(|it| it.readers.is_some());
    GROUP_AND_OTHERS & !if has_readers { GROUP_READS_AND_ENTERS } else { 0 }
}

/// Returns whether anybody but its owner and the group of `readers` may have access to `path`.
pub fn is_open_to_others(path: &Path, readers: Option<u32>) -> bool {
    let Ok(path) = path.canonicalize() else { return false };
    let is_passable = |above: &Path| fs::metadata(above).is_ok_and(|it| it.mode() & 0o011 != 0);
    let is_open = |own: Metadata| {
        // With an ACL, the group's bits are the mask of all its named users and groups.
        let is_for_readers = readers == Some(own.gid()) && !has_acl(&path);
        let allowed = if is_for_readers { GROUP_READS_AND_ENTERS } else { 0 };
        own.mode() & GROUP_AND_OTHERS & !allowed != 0
    };
    fs::metadata(&path).is_ok_and(is_open) && path.ancestors().skip(1).all(is_passable)
}

/// Returns whether `path` may have a POSIX ACL.
fn has_acl(path: &Path) -> bool {
    !matches!(getxattr(path, ACL_ATTRIBUTE, &mut [0u8; 0][..]), Err(Errno::NODATA | Errno::NOTSUP))
}

fn remove_acl(file: &File, attribute: &str) -> io::Result<()> {
    // Asking first spares a folder that has none, on a read-only disk or of another owner.
    match rustix::fs::fgetxattr(file, attribute, &mut [0u8; 0][..]) {
        Err(Errno::NODATA | Errno::NOTSUP) => Ok(()),
        _ => Ok(fremovexattr(file, attribute)?),
    }
}

/// Returns whether a folder is one like /tmp or /home, whose other users must not be locked out.
fn is_shared(path: &Path, folder: &Metadata) -> bool {
    let is_foreign = |entry: Metadata| entry.is_dir() && ![0, folder.uid()].contains(&entry.uid());
    let mut entries = fs::read_dir(path).into_iter().flatten().flatten();
    folder.mode() & STICKY != 0 || entries.any(|entry| entry.metadata().is_ok_and(is_foreign))
}

fn open(path: &Path, flags: OFlags) -> io::Result<File> {
    let flags = flags | OFlags::RDONLY | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}

fn set_mode_and_group(file: &File, mode: u32, group: u32) -> io::Result<()> {
    let now = file.metadata()?;
    if now.gid() != group {
        fchown(file, None, Some(group))?;
    }
    if now.mode() != mode {
        file.set_permissions(Permissions::from_mode(mode))?;
    }
    Ok(())
}
