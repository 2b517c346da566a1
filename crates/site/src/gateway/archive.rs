//! Moves a retired scan's rows from the site's copy of the ledger to the site's own archive, and reads them there.
//!
//! The site cannot see the archives that an approver names, and a coordinator can show it an old signature.
//! So neither's word deletes anything: the site deletes a body only just after it has read that body from
//! a folder that its own operator has named. `journal/retirement.md` has the other designs.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::time::Duration;

use cofit_archive::ArchivedScan;
use cofit_core::disk_room::is_in_memory;
use cofit_core::{Digest, LogEntry};
use cofit_protocol::keeping::KeeperReply;
use cofit_protocol::retirement::{BodyList, MAX_RETIRING_READING_AGE, Retirement};
use cofit_protocol::{ScanId, Signed};
use parking_lot::Mutex;

use super::GatewayState;
use super::keeper::MAX_REPLY_BYTES;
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
    let delete = |digests: &[Digest]| {
        let is_deleted = rows.delete_retired(&scan.0, digests)?;
        if !is_deleted {
            tracing::info!(%scan, "keeps a retired scan's rows, since a coordinator needs them again");
        }
        Ok::<_, CopyError>(is_deleted)
    };
    let next = rows.next_to_delete(bodies.iter().map(|&(_, digest)| digest))?;
    if step == Step::Delete && next.is_empty() {
        if !delete(&[])? {
            return Ok(KeeperReply::Unfinished);
        }
        tracing::info!(%scan, approver = %retirement.signer, "keeps a retired scan only in its archive");
        return Ok(KeeperReply::Done);
    }
    let kept = |digest| rows.bodies(&[digest], 0).ok()?.pop()?;
    let archived = ArchivedScan::open(scan.clone(), bodies, &[]);
    let fill = |folder: PathBuf| {
        let wanted = BTreeSet::from_iter(match step {
            Step::Write => archived.lacking_in(&folder, MAX_RETIRING_READING_AGE),
            Step::Delete => next.clone(),
        });
        let listed = archived.bodies.iter().filter(|(_, digest)| wanted.contains(digest));
        archived.fill(&folder, &BodyList::from_iter(listed.copied()), kept)
    };
    match own_folder(site).and_then(fill) {
        Err(error) => {
            tracing::warn!(%scan, "keeps the rows of a scan that is to be retired, since it cannot write them to its `archive_dir`: {error}");
            Ok(KeeperReply::Refused)
        }
        Ok(lacking) if step == Step::Write => Ok(KeeperReply::Archived(lacking)),
        Ok(lacking) if lacking.is_empty() => delete(&next).map(|_| KeeperReply::Unfinished),
        Ok(_) => Ok(KeeperReply::Refused),
    }
}

/// Says which of a scan's `bodies` the site's archive lacks. A file that was read within `max_age` is trusted.
pub(super) fn verify(
    site: &GatewayState,
    scan: ScanId,
    bodies: BodyList,
    max_age: Duration,
) -> Result<KeeperReply, CopyError> {
    let Some(folders) = folders_to_read(site, &scan, &bodies)? else {
        return Ok(KeeperReply::Refused);
    };
    let archived = ArchivedScan::open(scan, bodies, &[]);
    let lacking = folders.iter().map(|folder| archived.lacking_in(folder, max_age));
    Ok(lacking.min_by_key(Vec::len).map_or(KeeperReply::Refused, KeeperReply::Archived))
}

/// Returns the first of the `wanted` among a scan's `bodies`, from the site's archive.
pub(super) fn fetch(
    site: &GatewayState,
    scan: ScanId,
    bodies: BodyList,
    wanted: &[Digest],
) -> Result<KeeperReply, CopyError> {
    let folders = folders_to_read(site, &scan, &bodies)?.unwrap_or_default();
    let sequences = BTreeMap::from_iter(bodies.iter().map(|&(at, digest)| (digest, at)));
    let (archived, mut page, mut bytes) =
        (ArchivedScan::open(scan, bodies, &folders), Vec::new(), 0);
    for digest in wanted {
        let body = sequences.get(digest).and_then(|&at| archived.body((at, *digest)));
        bytes += body.as_ref().map_or(0, Vec::len);
        page.push(body.map(Into::into));
        if bytes >= MAX_REPLY_BYTES {
            break;
        }
    }
    Ok(KeeperReply::Bodies(page))
}

/// Returns the site's folder under each name that it has had, unless it has no archive.
///
/// The scan's id becomes a part of a path, so the log must have it.
fn folders_to_read(
    site: &GatewayState,
    scan: &ScanId,
    bodies: &BodyList,
) -> Result<Option<Vec<PathBuf>>, CopyError> {
    let Some(archive) = &site.settings.archive_dir else { return Ok(None) };
    if !is_in_log(site, &scan.0, &bodies[..bodies.len().min(1)])? {
        return Err(CopyError::Unavailable("its log lacks the scan".into()));
    }
    let names = site.charter().names_of(&site.name);
    let names = BTreeSet::from_iter(names.iter().map(|(_, name)| name).chain([&site.name]));
    Ok(Some(names.iter().map(|name| archive.join(name.to_string())).collect()))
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
    if is_in_memory(archive) && !is_in_memory(&site.settings.history_dir) {
        return Err(io::Error::other("it is in memory, and a restart would empty it"));
    }
    let name = site.charter().site_using(&site.identity().public());
    let folder = archive.join(name.ok_or_else(|| io::Error::other("it has left"))?.to_string());
    match DirBuilder::new().mode(0o750).create(&folder) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => File::open(archive)?.sync_all().map(|()| folder),
    }
}
