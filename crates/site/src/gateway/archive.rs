//! Moves a retired scan's rows from the site's copy of the ledger to the site's own archive.
//!
//! The site cannot see the archives that an approver names, and a coordinator can show it an old signature.
//! So neither's word deletes anything: the site deletes a body only just after it has read that body from
//! a folder that its own operator has named. `journal/retirement.md` has the other designs.

use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use cofit_archive::ArchivedScan;
use cofit_core::{Digest, LogEntry};
use cofit_protocol::Signed;
use cofit_protocol::keeping::KeeperReply;
use cofit_protocol::retirement::{BodyList, Retirement};
use parking_lot::Mutex;

use super::GatewayState;
use crate::ledger_copy::CopyError;

/// Held while an archive's file is read and replaced, since two coordinators may ask at once.
static MOVING: Mutex<()> = Mutex::new(());

/// What a coordinator asks the site to do with a scan's rows.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Step {
    /// Write all of them to the archive.
    Write,
    /// Delete the next few, and write them first if the archive lacks them.
    Delete,
}

/// Takes a `step`, if an approver has signed exactly these `bodies` and the log names them as the scan's.
pub(super) fn take(
    step: Step,
    site: &GatewayState,
    retirement: &Signed<Retirement>,
    bodies: BodyList,
) -> Result<KeeperReply, CopyError> {
    let (Retirement { scan, root, .. }, rows) = (&retirement.body, &site.settings.ledger_copy.rows);
    if let Err(reason) = retirement.check(site.charter()) {
        tracing::warn!("keeps the rows of a scan that is to be retired: {reason}");
        return Ok(KeeperReply::Refused);
    }
    if Retirement::root_of(scan, &bodies) != *root || !is_in_log(site, &scan.0, &bodies)? {
        // The site's log may only be behind.
        return Ok(match step {
            Step::Write => KeeperReply::Archived(bodies.iter().map(|it| it.1).collect()),
            Step::Delete => KeeperReply::Refused,
        });
    }
    let _moving = MOVING.lock();
    let next = rows.next_to_delete(bodies.iter().map(|&(_, digest)| digest))?;
    if step == Step::Delete && next.is_empty() {
        rows.delete_retired(&scan.0, &[])?;
        tracing::info!(%scan, approver = %retirement.signer, "keeps a retired scan only in its archive");
        return Ok(KeeperReply::Done);
    }
    let wanted = bodies.iter().filter(|(_, digest)| step == Step::Write || next.contains(digest));
    let wanted = BodyList::from_iter(wanted.copied());
    let kept = |digest| rows.bodies(&[digest], 0).ok()?.pop()?;
    let archived = ArchivedScan::open(scan.clone(), bodies, &[]);
    match own_folder(site).and_then(|folder| archived.fill(&folder, &wanted, kept)) {
        Err(error) => {
            tracing::warn!(%scan, "keeps the rows of a scan that is to be retired, since it cannot write them to its `archive_dir`: {error}");
            Ok(KeeperReply::Refused)
        }
        Ok(lacking) if step == Step::Write => Ok(KeeperReply::Archived(lacking)),
        Ok(lacking) if lacking.is_empty() => {
            rows.delete_retired(&scan.0, &next).map(|()| KeeperReply::Unfinished)
        }
        Ok(_) => Ok(KeeperReply::Refused),
    }
}

/// Returns whether these are entries of `scan`, in order. A file with another scan's name or other
/// sequence numbers would hide its rows from every reader.
fn is_in_log(site: &GatewayState, scan: &str, bodies: &[(u64, Digest)]) -> Result<bool, CopyError> {
    for &(sequence, digest) in bodies {
        let piece = site.settings.ledger_copy.log.piece(sequence.saturating_sub(1), sequence)?;
        match piece.as_ref().and_then(|piece| piece.entries.first()) {
            Some(LogEntry::Batch { scan: id, body, .. }) if id == scan && *body == digest => {}
            _ => return Ok(false),
        }
    }
    Ok(!bodies.is_empty() && bodies.is_sorted_by(|a, b| a.0 < b.0))
}

/// Returns the site's folder in `archive_dir`. Sites that share a disk so still have a file each.
fn own_folder(site: &GatewayState) -> io::Result<PathBuf> {
    let archive = site.settings.archive_dir.as_ref();
    let archive = archive.ok_or_else(|| io::Error::other("the setting is missing"))?;
    let name = site.charter().site_using(&site.identity().public());
    let folder = archive.join(name.ok_or_else(|| io::Error::other("it has left"))?.to_string());
    match DirBuilder::new().mode(0o750).create(&folder) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => File::open(archive)?.sync_all().map(|()| folder),
    }
}
