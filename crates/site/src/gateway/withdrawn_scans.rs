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
use super::inputs::WithdrawnSamples;
use super::kept_columns::KeptColumns;
use super::worker_pool::SiteManifest;
use super::{GatewayState, kept_columns, kept_tables, standby_erasure};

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
    /// A digest of the withdrawals with which they were compared.
    withdrawals: Digest,
    compared: BTreeSet<PathBuf>,
}

impl Sweeper {
    /// Replaces the files of each scan that analyses somebody who has withdrawn by a note. This blocks
    /// the thread.
    ///
    /// A gateway without workers, such as a standby, does not know the site's present samples. It looks up
    /// each file's own ids in the list.
    pub(super) fn sweep(&mut self, site: &GatewayState) {
        let is_idle = standby_erasure::is_idle_standby(site);
        let Some(manifest) = site.pool.known_manifest().filter(|_| !is_idle) else {
            self.sweep_by_list(site, is_idle);
            if is_idle {
                standby_erasure::erase_older_columns(site);
            }
            return;
        };
        let Ok(WithdrawnSamples(withdrawn)) = site.withdrawn_samples(&manifest) else { return };
        site.site_pcs.delete_outdated(&manifest, &withdrawn);
        site.scores.delete_outdated(&manifest);
        if !withdrawn.is_empty() {
            // Rows are matched by id, because the workers may now have other people than the scan's freeze.
            let ids = BTreeSet::from_iter(withdrawn.iter().map(|&at| &manifest.samples[at]));
            let flags = |samples: &[String]| samples.iter().map(|id| ids.contains(id)).collect();
            self.replace_files(site, Digest::of("cofit withdrawn ids", &ids), flags);
        }
    }

    /// A doubt stops this unless the gateway `is_idle` as a standby, where nobody would settle it.
    fn sweep_by_list(&mut self, site: &GatewayState, is_idle: bool) {
        let list = &site.input_files.withdrawals;
        if !list.has_entries() {
            return;
        }
        // It hears of no scan's end, and a table also has the people whom its scan does not analyse.
        if is_idle {
            kept_tables::discard_all(site);
        }
        let mut last = (Vec::new(), Vec::new());
        let withdrawals = Digest::of("cofit swept list", &(list.last_digest(), is_idle));
        self.replace_files(site, withdrawals, |samples| {
            if last.0 != samples {
                let (flags, has_doubt) = list.names(samples);
                last = (samples.to_vec(), if has_doubt && !is_idle { Vec::new() } else { flags });
            }
            last.1.clone()
        });
    }

    /// Does the work of [`Self::sweep`]. `has_withdrawn` gives a flag for each id, by these `withdrawals`.
    fn replace_files(
        &mut self,
        site: &GatewayState,
        withdrawals: Digest,
        mut has_withdrawn: impl FnMut(&[String]) -> Vec<bool>,
    ) {
        if self.withdrawals != withdrawals {
            *self = Self { withdrawals, compared: BTreeSet::new() };
        }
        let (before, mut stopped) = (std::mem::take(&mut self.compared), BTreeSet::new());
        for path in kept_columns::files(site) {
            let kept = (!before.contains(&path)).then(|| kept_columns::read(&path)).flatten();
            if let Some((kept, scan)) = kept.zip(kept_columns::scan_of(&path)) {
                let flags = has_withdrawn(kept.samples.as_deref().unwrap_or_default());
                let samples = withdrawn_rows(&kept, &flags);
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

/// Returns the analysed rows of `kept` whose people have `withdrawn`.
fn withdrawn_rows(kept: &KeptColumns, withdrawn: &[bool]) -> Vec<usize> {
    let analysed = kept.columns.counted();
    let rows = withdrawn.iter().zip(analysed.iter()).enumerate();
    rows.filter(|&(_, (&has_withdrawn, &is_analysed))| has_withdrawn && is_analysed)
        .map(|it| it.0)
        .collect()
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
