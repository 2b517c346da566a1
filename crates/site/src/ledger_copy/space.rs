//! Works out how much room a site has for rows.

use std::path::Path;
use std::{fs, io};

use cofit_protocol::keeping::Space;

/// The default quota. Derived: 1,000 genome-wide scans take 70 to 170 GB at each of 14 sites.
pub const DEFAULT_QUOTA_BYTES: u64 = 200_000_000_000;

/// Returns the size of the copy under `history_dir`, and the room that its quota and its disk leave.
/// Files that were set aside do not count towards the quota.
///
/// # Errors
///
/// Fails if the folder cannot be read.
pub fn space_in(history_dir: &Path, quota_bytes: u64) -> io::Result<Space> {
    let mut used_bytes = 0;
    let folder = history_dir.join(super::FOLDER);
    if folder.exists() {
        let files = fs::read_dir(&folder)?.filter_map(|file| file.ok()?.metadata().ok());
        used_bytes = files.filter(fs::Metadata::is_file).map(|file| file.len()).sum();
    }
    let existing = folder.ancestors().find(|folder| folder.exists());
    let disk = rustix::fs::statvfs(existing.unwrap_or(Path::new(".")))?;
    let on_disk = cofit_core::disk_room::spare_bytes(&disk);
    Ok(Space { used_bytes, free_bytes: quota_bytes.saturating_sub(used_bytes).min(on_disk) })
}
