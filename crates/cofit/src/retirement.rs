//! `cofit ledger retire` and `cofit ledger recall`, which move complete scans to archives and back.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cofit_archive::has_two_disks;
use cofit_client::Analyst;
use cofit_core::disk_room::is_in_memory;
use cofit_protocol::ScanId;
use cofit_protocol::analyst::{ScanState, ScanStatus};
use serde_json::json;

use crate::output::Printer;

const WAITING_FOR_KEEPERS: &str =
    "the rows are being copied to their keepers, which must be connected and have room";

/// The scans that are to move.
#[derive(clap::Args)]
pub(crate) struct ScanChoice {
    /// The scans' ids or names
    #[arg(value_name = "SCAN", required_unless_present = "study", conflicts_with = "study")]
    scans: Vec<String>,
    /// All complete scans of this study
    #[arg(long, value_name = "NAME")]
    study: Option<String>,
}

impl ScanChoice {
    async fn ids(&self, approver: &mut Analyst) -> Result<Vec<ScanId>> {
        let Some(study) = &self.study else {
            return crate::scan::full_ids(approver, &self.scans).await;
        };
        let mut scans = approver.study(study).await?;
        let others =
            scans.extract_if(.., |it| it.state != ScanState::Complete || it.variants == 0).count();
        ensure!(!scans.is_empty(), "study {study} has no complete scan with rows");
        if others > 0 {
            eprintln!(
                "notice: {others} scans of the study are not complete or have no rows, and stay as they are"
            );
        }
        Ok(scans.into_iter().map(|scan| scan.id).collect())
    }
}

/// Retires the chosen scans, one after the other.
pub(crate) async fn retire(
    mut approver: Analyst,
    choice: ScanChoice,
    output: &Printer,
) -> Result<()> {
    approver.archives = separate_archives(&approver.archives)?;
    let (ids, mut written) = (choice.ids(&mut approver).await?, 0);
    let mut print = crate::waiting::print_once();
    for id in &ids {
        let report = |_| print(WAITING_FOR_KEEPERS);
        let retired = approver.retire(id, report).await;
        let retired = retired.with_context(|| format!("cannot retire scan {id}"))?;
        written += retired.files_written;
        if !retired.has_keepers_archives {
            eprintln!(
                "warning: only this profile's archives have scan {id}; have every site set `archive_dir`, and run this command again"
            );
        }
    }
    let text = format!(
        "scans that are retired: {}; files written: {written}. Every archive's files were verified",
        ids.len()
    );
    output.print(&text, &json!({ "retired": ids, "files_written": written }))
}

/// Brings the chosen scans back, one after the other.
pub(crate) async fn recall(
    mut approver: Analyst,
    choice: ScanChoice,
    output: &Printer,
) -> Result<()> {
    let (ids, mut print) = (choice.ids(&mut approver).await?, crate::waiting::print_once());
    for id in &ids {
        let report = |_| print(WAITING_FOR_KEEPERS);
        approver.recall(id, report).await.with_context(|| format!("cannot recall scan {id}"))?;
    }
    output.print(
        &format!("scans whose keepers have all rows: {}", ids.len()),
        &json!({ "recalled": ids }),
    )
}

/// Returns the whole paths of `archives`, if they are folders and one failure cannot take them all.
fn separate_archives(archives: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for archive in archives {
        ensure!(
            archive.is_dir(),
            "the archive {} is no folder; mount or create it",
            archive.display()
        );
        if is_in_memory(archive) {
            eprintln!(
                "warning: the archive {} is in memory, and a restart empties it",
                archive.display()
            );
        }
        paths.push(archive.canonicalize()?);
    }
    ensure!(
        has_two_disks(&paths).context("cannot compare the archives")?,
        "retiring needs two folders on different file systems, which share no disk; name them under `archives` in the profile"
    );
    Ok(paths)
}

fn is_retired(scan: &ScanStatus) -> bool {
    scan.rows_despite_checks() == cofit_protocol::ScanRows::Retired
}

/// Takes the retired scans out of those that a look-up will write to `out`, and says so.
pub(crate) fn leave_out_retired(scans: &mut Vec<ScanStatus>, out: &Path) -> Result<()> {
    let retired = Vec::from_iter(scans.extract_if(.., |scan| is_retired(scan)));
    let Some(example) = retired.first() else { return Ok(()) };
    let notice = format!(
        "{} scans, such as {}, are retired to archives, and so are not in {}; export them, or have an approver run `cofit ledger recall`",
        retired.len(),
        example.id,
        out.display()
    );
    ensure!(!scans.is_empty(), notice);
    eprintln!("notice: {notice}");
    Ok(())
}

/// Does the same for those of `ids` that have been retired since `scans` were listed, and returns whether any has.
pub(crate) async fn leave_out_newly_retired(
    analyst: &mut Analyst,
    scans: &mut Vec<ScanStatus>,
    ids: &mut Vec<ScanId>,
    out: &Path,
) -> Result<bool> {
    let retired = analyst.list().await?.into_iter().filter(is_retired);
    let mut retired = BTreeMap::from_iter(retired.map(|scan| (scan.id, scan.archives)));
    let left = BTreeSet::from_iter(ids.extract_if(.., |id| retired.contains_key(id)));
    for scan in scans.iter_mut().filter(|scan| left.contains(&scan.id)) {
        scan.archives = retired.remove(&scan.id).unwrap_or_default();
    }
    leave_out_retired(scans, out).map(|()| !left.is_empty())
}
