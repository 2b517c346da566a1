//! Keeps the phenotypes and offsets with which a scan was first planned, if it may be rerun on other sites.
//!
//! A rerun is admitted and planned anew. Its levels, and the people whom separation leaves out, depend
//! on its sites, so the first plan's columns are not enough to make its own.
//!
//! A file is named after the scan and the digest of its contents. It lies among the scan's kept
//! columns, and is deleted with them. Scans of the same phenotypes share one file through hard links.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, PoisonError};
use std::time::SystemTime;

use cofit_core::format::Stored;
use cofit_core::{Analysis, Digest, durable};
use cofit_phenotypes::{OffsetsCopy, PhenotypeTable, TableCopy};

use super::GatewayState;
use super::decline::DeclineReason;
use super::kept_columns::{cannot_save, delete, files, files_of, folder};

const EXTENSION: &str = "table";
const OFFSETS_SUFFIX: &str = "kept.predictions";

fn suffix(bytes: &[u8]) -> String {
    format!("{:.32}.{EXTENSION}", Digest::of_bytes("cofit kept table", bytes))
}

fn ends_with(path: &Path, suffix: &str) -> bool {
    path.to_string_lossy().ends_with(suffix)
}

/// Returns where the offsets of `scan` are kept. The plan's pin shows any damage to them, and the site
/// then reads its files.
fn offsets_path(site: &GatewayState, scan: Digest) -> PathBuf {
    folder(site).join(format!("{scan:.32}-{OFFSETS_SUFFIX}"))
}

/// Saves `table` and the offsets of `samples` for `scan`, unless the scan has one already. This blocks the thread.
pub(super) fn keep(
    site: &GatewayState,
    scan: Digest,
    table: &PhenotypeTable,
    samples: &[String],
    analysis: &Analysis,
) -> Result<(), DeclineReason> {
    if files_of(site, scan).any(|path| ends_with(&path, EXTENSION)) {
        return Ok(());
    }
    // A site without the trait needs no offsets.
    if analysis.offsets.is_some()
        && let Ok(offsets) = OffsetsCopy::of(table, samples, analysis)
    {
        durable::write(&offsets_path(site, scan), &offsets.to_stored()).map_err(cannot_save)?;
    }
    // Scans that are planned together take turns, so that only the first writes the bytes.
    let _one_at_a_time = site.table_copy_lock.lock().unwrap_or_else(PoisonError::into_inner);
    let bytes = TableCopy::of(table).to_stored();
    let suffix = suffix(&bytes);
    let path = folder(site).join(format!("{scan:.32}-{suffix}"));
    match files(site).find(|other| ends_with(other, &suffix)) {
        Some(same) if link(&same, &path).is_ok() => Ok(()),
        _ => durable::write(&path, &bytes).map_err(cannot_save),
    }
}

/// Deletes the table of `scan`. One that a site has before its first plan is left from an attempt
/// that was never finished, and may be out of date.
pub(super) fn discard(site: &GatewayState, scan: Digest) -> Result<(), DeclineReason> {
    let _one_at_a_time = site.table_copy_lock.lock().unwrap_or_else(PoisonError::into_inner);
    for path in files_of(site, scan).filter(|path| ends_with(path, EXTENSION)) {
        match fs::remove_file(path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                return Err(cannot_save(error));
            }
            _ => {}
        }
    }
    Ok(())
}

/// Deletes the tables and offsets of all scans. A rerun then reads the site's present files.
pub(super) fn discard_all(site: &GatewayState) {
    delete(site, |path| ends_with(path, EXTENSION) || ends_with(path, OFFSETS_SUFFIX));
}

/// Gives the file at `same` a second name, and makes it count as new.
fn link(same: &Path, path: &Path) -> io::Result<()> {
    fs::hard_link(same, path)?;
    File::open(path)?.set_modified(SystemTime::now())?;
    File::open(durable::folder_of(path))?.sync_all()
}

/// Returns the table that was kept for `scan`, if there is one. A damaged copy is made again from
/// the `present` table, if that is still the same. This blocks the thread.
///
/// # Errors
///
/// Ends the scan if the copy is damaged and the files have been edited.
pub(super) fn load(
    site: &GatewayState,
    scan: Digest,
    present: impl FnOnce() -> Result<Arc<PhenotypeTable>, DeclineReason>,
) -> Result<Option<PhenotypeTable>, DeclineReason> {
    let Some(path) = files_of(site, scan).find(|path| ends_with(path, EXTENSION)) else {
        return Ok(None);
    };
    let mut bytes = fs::read(&path)
        .map_err(|error| format!("it cannot read its copy of the scan's phenotypes: {error}"))?;
    let damaged = || {
        let reason = "its copy of the scan's phenotypes is damaged, and its files have changed; \
                      submit the scan again";
        DeclineReason::Permanent(reason.into())
    };
    if !ends_with(&path, &suffix(&bytes)) {
        tracing::warn!("{} is damaged; reading the phenotypes again", path.display());
        bytes = TableCopy::of(&*present()?).to_stored();
        if !ends_with(&path, &suffix(&bytes)) {
            return Err(damaged());
        }
        let _one_at_a_time = site.table_copy_lock.lock().unwrap_or_else(PoisonError::into_inner);
        durable::write(&path, &bytes).map_err(cannot_save)?;
    }
    let offsets = fs::read(offsets_path(site, scan)).ok();
    let offsets = offsets.and_then(|bytes| OffsetsCopy::from_stored(&bytes).ok());
    let table = TableCopy::from_stored(&bytes).ok().and_then(|copy| copy.into_table(offsets).ok());
    table.map(Some).ok_or_else(damaged)
}
