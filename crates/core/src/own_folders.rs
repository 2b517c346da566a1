//! Checks the folders in which root is about to open files by their paths.
//!
//! A [pinned path](crate::pinned_path) protects one write. A node or a database opens many files, so
//! their folders are checked as a whole. For any user but root, the system's own checks are enough.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::durable::{follow_links, is_root};

/// Checks the links on the way to `top` and below it, as [`follow_links`] does.
///
/// # Errors
///
/// Fails for root if another user's link leads to a place that this user may not change.
pub fn check_links(top: &Path) -> io::Result<()> {
    other_users_folder(top).map(drop)
}

/// Does what [`check_links`] does, for a process that will keep writing there.
///
/// # Errors
///
/// Also fails for root if `top` or a folder below it belongs to another user, who could plant a link later.
pub fn require(top: &Path) -> io::Result<()> {
    let Some((folder, owner)) = other_users_folder(top)? else { return Ok(()) };
    let problem = format!(
        "{} belongs to user {owner}, who could lead root's writes elsewhere; run this as that user, \
         or give the folder to root with `chown -R`",
        folder.display()
    );
    Err(io::Error::new(io::ErrorKind::PermissionDenied, problem))
}

/// Checks every link, and returns the first folder that is not root's, with its owner. What cannot be
/// read is left for its user to report.
fn other_users_folder(top: &Path) -> io::Result<Option<(PathBuf, u32)>> {
    if !is_root() {
        return Ok(None);
    }
    // A final slash would hide that `top` is a link.
    let (mut waiting, mut seen, mut found) = (vec![PathBuf::from_iter(top)], BTreeSet::new(), None);
    while let Some(path) = waiting.pop() {
        match follow_links(&path) {
            Err(error) if error.raw_os_error().is_none() => return Err(error),
            _ => {}
        }
        let Ok(folder) = fs::metadata(&path) else { continue };
        if folder.is_dir() && seen.insert((folder.dev(), folder.ino())) {
            let entries = fs::read_dir(&path).into_iter().flatten().map_while(Result::ok);
            let leads_on = |entry: &fs::DirEntry| entry.file_type().is_ok_and(|it| !it.is_file());
            waiting.extend(entries.filter(leads_on).map(|entry| entry.path()));
            found = found.or((folder.uid() != 0).then_some((path, folder.uid())));
        }
    }
    Ok(found)
}
