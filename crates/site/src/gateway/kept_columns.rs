//! Keeps each admitted scan's columns on the site's disk until the scan ends, so that neither an edit
//! of the phenotype file nor a restart disturbs it.
//!
//! A file is named after the scan and the digest by which its plan pins the columns. Whoever loads it
//! checks that digest, and falls back on the phenotype file if it is damaged or gone.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use cofit_core::format::{self, Stored};
use cofit_core::{Columns, Digest, durable};
use cofit_protocol::ScanId;
use serde::{Deserialize, Serialize};

use super::GatewayState;
use super::decline::DeclineReason;
use super::withdrawn_scans::NOTE_PREFIX;

/// How long columns are kept at most. This removes those of a scan that stopped and was never resumed.
const MAX_AGE: Duration = Duration::from_secs(30 * 24 * 3600);

#[derive(Serialize, Deserialize)]
pub(super) struct KeptColumns {
    pub columns: Columns,
    /// The id of the sample in each row. Every readable file has them.
    pub samples: Option<Vec<String>>,
}

impl Stored for KeptColumns {
    const NAME: &'static str = "a scan's columns";
    const FORMAT: u8 = 3;
}

/// Returns the folder of all that is kept for running scans.
pub(super) fn folder(site: &GatewayState) -> PathBuf {
    site.settings.state_dir.join("columns")
}

/// Iterates over the files that are kept for any scan.
pub(super) fn files(site: &GatewayState) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(folder(site)).into_iter().flatten().flatten().map(|file| file.path())
}

/// Iterates over the files that are kept for `scan`.
pub(super) fn files_of(site: &GatewayState, scan: Digest) -> impl Iterator<Item = PathBuf> {
    let prefix = format!("{scan:.32}-");
    files(site).filter(move |path| name(path).starts_with(&prefix))
}

pub(super) fn name(path: &Path) -> &str {
    path.file_name().and_then(|name| name.to_str()).unwrap_or_default()
}

/// Returns the id of the scan for which the file at `path` is kept.
pub(super) fn scan_of(path: &Path) -> Option<ScanId> {
    Some(ScanId(name(path).trim_start_matches(NOTE_PREFIX).get(..ScanId::DIGITS)?.into()))
}

/// Returns the reason to decline when a file in [`folder`] cannot be written.
pub(super) fn cannot_save(error: io::Error) -> DeclineReason {
    format!("it cannot save the scan's columns: {error}; its disk is full or failing").into()
}

/// Returns the path of the columns of `scan` that have the digest `pinned`.
pub(super) fn path(site: &GatewayState, scan: Digest, pinned: Digest) -> PathBuf {
    folder(site).join(format!("{scan:.32}-{pinned:.32}"))
}

/// Saves the `columns` of `scan`, whose digest is `pinned` and whose rows are those of `samples`. This
/// blocks the thread.
pub(super) fn keep(
    site: &GatewayState,
    scan: Digest,
    pinned: Digest,
    columns: &Columns,
    samples: &[String],
) -> Result<(), DeclineReason> {
    // A buffer that grew would be mapped and copied several times.
    let ids: usize = samples.iter().map(|id| id.len() + 2).sum();
    let mut bytes = Vec::with_capacity(columns.size_bytes() + ids + (64 << 10));
    bytes.extend(format::header(KeptColumns::FORMAT));
    let bytes = postcard::to_io(&(columns, Some(samples)), bytes).expect("our own types serialise");
    durable::write(&path(site, scan, pinned), &bytes).map_err(cannot_save)
}

/// Returns the columns that were kept under these digests, if they can be read.
pub(super) fn load(site: &GatewayState, scan: Digest, pinned: Digest) -> Option<Columns> {
    let path = path(site, scan, pinned);
    let kept = KeptColumns::from_stored(&fs::read(&path).ok()?);
    let log =
        |error: &_| tracing::warn!("will read the phenotypes again: {}: {error}", path.display());
    kept.inspect_err(log).ok().map(|kept| kept.columns)
}

/// Returns the columns in the file at `path`, if it has any.
pub(super) fn read(path: &Path) -> Option<KeptColumns> {
    let has_columns = path.extension().is_none() && !name(path).starts_with(NOTE_PREFIX);
    KeptColumns::from_stored(&has_columns.then(|| fs::read(path).ok())??).ok()
}

/// Deletes what was kept for the scans that have `ended`.
pub(super) fn discard(site: &GatewayState, ended: &BTreeSet<ScanId>) {
    site.polygenic_fits.discard(ended);
    delete(site, |path| scan_of(path).is_some_and(|scan| ended.contains(&scan)));
}

/// Deletes all that is too old when scans end. It does not do so at a start, when the clock may not be set yet.
#[derive(Default)]
pub(super) struct Expiry {
    ends_to_skip: usize,
}

impl Expiry {
    /// Looks at every file's age, unless that was done a few ends ago and there are many files.
    pub(super) fn note_ended_scan(&mut self, site: &GatewayState) {
        const FILES_PER_END: usize = 32;
        if let Some(fewer) = self.ends_to_skip.checked_sub(1) {
            return self.ends_to_skip = fewer;
        }
        delete(site, |path| {
            let modified = path.metadata().and_then(|file| file.modified());
            modified.ok().and_then(|at| at.elapsed().ok()) > Some(MAX_AGE)
        });
        self.ends_to_skip = files(site).count() / FILES_PER_END;
    }
}

/// Deletes the kept files that `is_unwanted` chooses.
pub(super) fn delete(site: &GatewayState, is_unwanted: impl Fn(&PathBuf) -> bool) {
    for path in files(site).filter(is_unwanted) {
        if let Err(error) = fs::remove_file(&path) {
            tracing::debug!("cannot delete {}: {error}", path.display());
        }
    }
}
