//! Keeps each admitted scan's columns on the site's disk until the scan ends, so that neither an edit
//! of the phenotype file nor a restart disturbs it.
//!
//! A file is named after the scan and the digest by which its plan pins the columns. Whoever loads it
//! checks that digest, and falls back on the phenotype file if it is damaged or gone.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use cofit_core::format::Stored;
use cofit_core::{Columns, Digest, durable};
use serde::{Deserialize, Serialize};

use super::GatewayState;
use super::decline::DeclineReason;

/// How long columns are kept at most. This removes those of a scan that ended while the site was
/// away, or that stopped and was never resumed.
const MAX_AGE: Duration = Duration::from_secs(30 * 24 * 3600);

#[derive(Serialize, Deserialize)]
struct KeptColumns(Columns);

impl Stored for KeptColumns {
    const NAME: &'static str = "a scan's columns";
    const FORMAT: u8 = 1;
}

fn folder(site: &GatewayState) -> PathBuf {
    site.settings.state_dir.join("columns")
}

fn path(site: &GatewayState, scan: Digest, pinned: Digest) -> PathBuf {
    folder(site).join(format!("{scan:.32}-{pinned:.32}"))
}

/// Saves the `columns` of `scan`, whose digest is `pinned`. This blocks the thread.
pub(super) fn keep(
    site: &GatewayState,
    scan: Digest,
    pinned: Digest,
    columns: &Columns,
) -> Result<(), DeclineReason> {
    let bytes = KeptColumns(columns.clone()).to_stored();
    durable::write(&path(site, scan, pinned), &bytes).map_err(|error| {
        format!("it cannot save the scan's columns: {error}; its disk is full or failing").into()
    })
}

/// Returns the columns that were kept under these digests, if they can be read.
pub(super) fn load(site: &GatewayState, scan: Digest, pinned: Digest) -> Option<Columns> {
    let path = path(site, scan, pinned);
    let kept = KeptColumns::from_stored(&fs::read(&path).ok()?);
    let log =
        |error: &_| tracing::warn!("will read the phenotypes again: {}: {error}", path.display());
    kept.inspect_err(log).ok().map(|kept| kept.0)
}

/// Deletes the columns of a scan that has ended, and any that are too old.
pub(super) fn discard(site: &GatewayState, scan: Digest) {
    let prefix = format!("{scan:.32}-");
    for file in fs::read_dir(folder(site)).into_iter().flatten().flatten() {
        let age =
            file.metadata().and_then(|file| file.modified()).ok().and_then(|at| at.elapsed().ok());
        if (file.file_name().to_string_lossy().starts_with(&prefix) || age > Some(MAX_AGE))
            && let Err(error) = fs::remove_file(file.path())
        {
            tracing::debug!("cannot delete {}: {error}", file.path().display());
        }
    }
}
