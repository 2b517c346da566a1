//! Works out how much room a site has for rows.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::{fs, io};

use cofit_protocol::keeping::Space;

use super::files::PAGE_BYTES;

/// Where the header of a SQLite file counts its free pages.
const FREE_PAGES_OFFSET: u64 = 36;

/// The default quota. Derived: 1,000 genome-wide scans take 70 to 170 GB at each of 14 sites.
pub const DEFAULT_QUOTA_BYTES: u64 = 200_000_000_000;

/// Returns the size of the copy under `history_dir`, and the room that its quota and its disk leave.
/// Files that were set aside do not count towards the quota, nor does the room of deleted rows.
///
/// The gateway itself must not call this, since closing a file would release its locks.
///
/// # Errors
///
/// Fails if the folder cannot be read.
pub fn space_in(history_dir: &Path, quota_bytes: u64) -> io::Result<Space> {
    let mut free_pages = [0; 4];
    if let Ok(rows) = fs::File::open(history_dir.join(super::FOLDER).join(super::ROWS_FILE)) {
        rows.read_exact_at(&mut free_pages, FREE_PAGES_OFFSET).ok();
    }
    let reusable_bytes = u64::from(u32::from_be_bytes(free_pages)) * PAGE_BYTES as u64;
    space_with(history_dir, quota_bytes, reusable_bytes)
}

/// Does what [`space_in`] does, if the file of rows has `reusable_bytes` in free pages.
pub(super) fn space_with(
    history_dir: &Path,
    quota_bytes: u64,
    reusable_bytes: u64,
) -> io::Result<Space> {
    let mut used_bytes = 0_u64;
    let folder = history_dir.join(super::FOLDER);
    if folder.exists() {
        let files = fs::read_dir(&folder)?.filter_map(|file| file.ok()?.metadata().ok());
        used_bytes = files.filter(fs::Metadata::is_file).map(|file| file.len()).sum();
    }
    let existing = folder.ancestors().find(|folder| folder.exists());
    let disk = rustix::fs::statvfs(existing.unwrap_or(Path::new(".")))?;
    let reusable_bytes = reusable_bytes.min(used_bytes);
    let used_bytes = used_bytes - reusable_bytes;
    let on_disk = cofit_core::disk_room::spare_bytes(&disk) + reusable_bytes;
    Ok(Space { used_bytes, free_bytes: quota_bytes.saturating_sub(used_bytes).min(on_disk) })
}
