//! Keeps another user's symbolic links from leading root's writes into a folder that is closed to them.
//!
//! Root opens each folder on a path in turn, and then works in the last one through its descriptor.
//! A folder that is swapped for a link after the check therefore changes nothing.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Gid, Mode, OFlags, Uid, chownat, mkdirat, openat, readlinkat};
use rustix::io::Errno;

use crate::durable::{MAX_LINKS, folder_of, is_root};
use crate::private_folder::prepare;

/// What to do about a folder on the path that does not exist.
#[derive(Clone, Copy, PartialEq)]
pub enum MissingFolders {
    /// Fail.
    Refuse,
    /// Create it.
    Create,
    /// Create it closed to other users, and give it the owner of its parent.
    CreateForOwner,
}

/// A name for a file that stays within the folder that was checked. It dereferences to that name, which
/// is valid while this value lives.
pub struct PinnedPath {
    path: PathBuf,
    _folder: Option<File>,
}

impl PinnedPath {
    /// Checks the folders of `path`. For any user but root, the system's own checks are enough.
    ///
    /// # Errors
    ///
    /// Fails if a folder cannot be opened or created. For root it also fails if another user's link
    /// leads to a folder that this user may not change.
    pub fn new(path: &Path, missing: MissingFolders) -> io::Result<Self> {
        let mode = match missing {
            MissingFolders::Refuse => 0,
            MissingFolders::Create => prepare(folder_of(path), 0o777)?,
            MissingFolders::CreateForOwner => prepare(folder_of(path), 0o700)?,
        };
        Self::with_mode(path, missing, mode)
    }

    /// Does what [`Self::new`] does, and gives the folders that it creates this `mode`.
    pub(crate) fn with_mode(path: &Path, missing: MissingFolders, mode: u32) -> io::Result<Self> {
        let unchanged = Self { path: path.into(), _folder: None };
        let Some(name) = path.file_name().filter(|_| is_root()) else {
            if missing != MissingFolders::Refuse {
                fs::DirBuilder::new().recursive(true).mode(mode).create(folder_of(path))?;
            }
            return Ok(unchanged);
        };
        let folder = open_entry(CWD, Path::new(if path.is_absolute() { "/" } else { "." }))?;
        let mut walk = Walk { folder, mode, links: 0, is_exposed: false };
        if let Some(link) = walk.follow(folder_of(path), missing)?.first() {
            return Err(link.refusal());
        }
        let pinned = PathBuf::from(format!("/proc/self/fd/{}", walk.folder.as_raw_fd()));
        Ok(match walk.is_exposed && pinned.exists() {
            true => Self { path: pinned.join(name), _folder: Some(walk.folder) },
            false => unchanged,
        })
    }

    /// Opens the existing file for writing.
    ///
    /// # Errors
    ///
    /// Fails if it cannot be opened, or is a symbolic link.
    pub fn open_for_writing(&self) -> io::Result<File> {
        let flags = OFlags::WRONLY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Ok(openat(CWD, &self.path, flags, Mode::empty())?.into())
    }
}

impl std::ops::Deref for PinnedPath {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.path
    }
}

/// Root's way along a path.
struct Walk {
    folder: File,
    /// The mode of the folders that it creates.
    mode: u32,
    links: usize,
    /// Whether another user could have replaced any entry so far.
    is_exposed: bool,
}

/// Another user's link, since which the way has led through no folder that this user may change.
struct ForeignLink {
    name: PathBuf,
    metadata: Metadata,
}

impl ForeignLink {
    fn refusal(&self) -> io::Error {
        let problem = format!(
            "{} is another user's link to a folder that is not that user's; name that folder itself \
             if it is meant",
            self.name.display()
        );
        io::Error::new(io::ErrorKind::PermissionDenied, problem)
    }
}

impl Walk {
    /// Moves along `path`, and returns the links whose owners have no right to where it ends.
    fn follow(&mut self, path: &Path, missing: MissingFolders) -> io::Result<Vec<ForeignLink>> {
        let mut foreign = Vec::<ForeignLink>::new();
        for name in path.iter().map(Path::new) {
            let parent = self.folder.metadata()?;
            let entry = match (open_entry(&self.folder, name), foreign.first()) {
                (Err(Errno::NOENT), Some(link)) => return Err(link.refusal()),
                (Err(Errno::NOENT), None) if missing != MissingFolders::Refuse => {
                    self.create(name, missing, &parent)?
                }
                (entry, _) => entry?,
            };
            let metadata = entry.metadata()?;
            // In a sticky folder such as /tmp, only its owner can replace an entry.
            let is_protected = parent.mode() & 0o1000 != 0 && metadata.uid() == 0;
            self.is_exposed |= parent.uid() != 0 || (parent.mode() & 0o022 != 0 && !is_protected);
            if metadata.is_symlink() {
                self.links += 1;
                if self.links > MAX_LINKS {
                    return Err(Errno::LOOP.into());
                }
                let target = readlinkat(&entry, "", Vec::new())?.into_bytes();
                let target = PathBuf::from(std::ffi::OsString::from_vec(target));
                foreign.extend(self.follow(&target, MissingFolders::Refuse)?);
                if self.is_exposed && metadata.uid() != 0 {
                    foreign.push(ForeignLink { name: name.into(), metadata });
                }
            } else {
                self.folder = entry;
            }
            let reached = self.folder.metadata()?;
            foreign.retain(|link| !may_change(&link.metadata, &reached));
        }
        Ok(foreign)
    }

    fn create(&self, name: &Path, missing: MissingFolders, parent: &Metadata) -> io::Result<File> {
        let made = mkdirat(&self.folder, name, Mode::from_raw_mode(self.mode as _));
        made.or_else(|error| if error == Errno::EXIST { Ok(()) } else { Err(error) })?;
        if missing == MissingFolders::CreateForOwner && made.is_ok() && parent.uid() != 0 {
            let (user, group) = (Uid::from_raw(parent.uid()), Gid::from_raw(parent.gid()));
            chownat(&self.folder, name, Some(user), Some(group), AtFlags::SYMLINK_NOFOLLOW).ok();
        }
        Ok(open_entry(&self.folder, name)?)
    }
}

/// Returns whether the owner of `link` may change `target` without root's help.
pub(crate) fn may_change(link: &Metadata, target: &Metadata) -> bool {
    link.uid() == target.uid()
        || target.mode() & 0o002 != 0
        || (target.mode() & 0o020 != 0 && link.gid() == target.gid())
}

/// Opens a folder's entry itself, even if it is a link or may not be read.
fn open_entry(folder: impl std::os::fd::AsFd, name: &Path) -> Result<File, Errno> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    openat(folder, name, flags, Mode::empty()).map(File::from)
}
