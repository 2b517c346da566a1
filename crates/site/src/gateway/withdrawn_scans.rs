//! Deletes what is kept for a scan as soon as somebody whom it analyses withdraws, even if the scan
//! has no job then.
//!
//! A note of which samples those were takes the place of the scan's files. With it, the scan's next job
//! ends the scan although its columns are gone. A note names the columns that it replaces, and counts only
//! against a plan that pins those. Others were of an attempt at a plan that was abandoned.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use cofit_core::format::Stored;
use cofit_core::{Digest, durable};
use cofit_protocol::ScanId;
use cofit_protocol::site::StoppedScans;
use serde::{Deserialize, Serialize};

use super::decline::DeclineReason;
use super::kept_columns::KeptColumns;
use super::worker_pool::SiteManifest;
use super::{GatewayState, kept_columns};

/// What the name of a note has before the scan's id.
pub(super) const NOTE_PREFIX: &str = "stopped-";

/// The indices of the samples that a scan analyses and that have withdrawn.
#[derive(Serialize, Deserialize)]
struct StopNote(Vec<usize>);

impl Stored for StopNote {
    const NAME: &'static str = "the note of a scan that a withdrawal stopped";
    const FORMAT: u8 = 1;
}

/// Returns the path of the note that replaces the file of `columns`.
fn note_path(columns: &Path) -> PathBuf {
    columns.with_file_name(format!("{NOTE_PREFIX}{}", kept_columns::name(columns)))
}

/// Returns a flag for each of the manifest's samples, which says whether the note at `path` has it.
fn read_note(path: &Path, manifest: &SiteManifest) -> Option<Vec<bool>> {
    let StopNote(samples) = StopNote::from_stored(&fs::read(path).ok()?).ok()?;
    let samples = BTreeSet::from_iter(samples);
    Some((0..manifest.samples.len()).map(|sample| samples.contains(&sample)).collect())
}

/// Stops `scan` for good if any of its `pinned` columns were deleted for a withdrawal that still stands.
pub(super) fn check(
    site: &GatewayState,
    manifest: &SiteManifest,
    scan: Digest,
    pinned: &[Digest],
) -> Result<(), DeclineReason> {
    let note = |&pinned| read_note(&note_path(&kept_columns::path(site, scan, pinned)), manifest);
    pinned.iter().filter_map(note).try_for_each(|analysed| site.check_consent(manifest, &analysed))
}

/// Returns the scans that [`check`] would stop, or `None` while the site cannot tell.
pub(super) fn stopped(site: &GatewayState) -> Option<StoppedScans> {
    let manifest = site.pool.known_manifest()?;
    let withdrawn = site.withdrawn_samples(&manifest).ok()?;
    let is_stopped = |path: &PathBuf| {
        kept_columns::name(path).starts_with(NOTE_PREFIX)
            && read_note(path, &manifest).is_some_and(|it| withdrawn.check_consent(&it).is_err())
    };
    let mut scans = BTreeMap::<_, BTreeSet<_>>::new();
    for path in kept_columns::files(site).filter(is_stopped) {
        // An earlier release's note names no columns, and so holds for all.
        let columns = kept_columns::name(&path).split('-').nth(2).unwrap_or_default();
        if let Some(scan) = kept_columns::scan_of(&path) {
            scans.entry(scan).or_default().insert(columns.into());
        }
    }
    Some(StoppedScans { genotypes: manifest.fingerprints(site.identity()), scans })
}

/// Remembers which files have been compared with the present withdrawals, so that each is read once.
#[derive(Default)]
pub(super) struct Sweeper {
    /// The manifest's digest, and the samples that have withdrawn.
    withdrawn: (Digest, Vec<usize>),
    compared: BTreeSet<PathBuf>,
}

impl Sweeper {
    /// Replaces the files of each scan that analyses somebody who has withdrawn by a note. This blocks
    /// the thread.
    pub(super) fn sweep(&mut self, site: &GatewayState) {
        let Some(manifest) = site.pool.known_manifest() else { return };
        let Ok(withdrawn) = site.withdrawn_samples(&manifest) else { return };
        site.site_pcs.delete_outdated(&manifest, &withdrawn.0);
        site.scores.delete_outdated(&manifest);
        let now = (manifest.digest, withdrawn.0);
        if self.withdrawn != now {
            *self = Self { withdrawn: now, compared: BTreeSet::new() };
        }
        if self.withdrawn.1.is_empty() {
            return;
        }
        let (before, mut stopped) = (std::mem::take(&mut self.compared), BTreeSet::new());
        for path in kept_columns::files(site) {
            let kept = (!before.contains(&path)).then(|| kept_columns::read(&path)).flatten();
            if let Some((kept, scan)) = kept.zip(kept_columns::scan_of(&path)) {
                let samples = withdrawn_rows(&kept, &manifest.samples, &self.withdrawn.1);
                if !samples.is_empty() {
                    write_note(&path, samples);
                    stopped.insert(scan);
                    continue;
                }
            }
            self.compared.insert(path);
        }
        stopped.iter().for_each(|scan| delete_all_but_notes(site, scan));
    }
}

/// Returns the analysed rows of `kept` that belong to the `withdrawn` ones among the `present` samples.
///
/// Rows are matched by id, because the workers may now have other people than the scan's freeze.
fn withdrawn_rows(kept: &KeptColumns, present: &[String], withdrawn: &[usize]) -> Vec<usize> {
    let analysed = &kept.columns.counted();
    let samples = kept.samples.as_deref().unwrap_or_default();
    let withdrawn = BTreeSet::from_iter(withdrawn.iter().map(|&sample| &present[sample]));
    let rows = samples.iter().zip(analysed).enumerate();
    let rows = rows.filter(|&(_, (id, &is_analysed))| is_analysed && withdrawn.contains(id));
    rows.map(|(row, _)| row).collect()
}

fn write_note(columns: &Path, samples: Vec<usize>) {
    let note = note_path(columns);
    if let Err(error) = durable::write(&note, &StopNote(samples).to_stored()) {
        tracing::warn!("cannot write {}: {error}", note.display());
    }
}

fn delete_all_but_notes(site: &GatewayState, scan: &ScanId) {
    tracing::info!(%scan, "deleting the scan's columns, because somebody has withdrawn");
    kept_columns::delete(site, |path| {
        !kept_columns::name(path).starts_with(NOTE_PREFIX)
            && kept_columns::scan_of(path).as_ref() == Some(scan)
    });
}
