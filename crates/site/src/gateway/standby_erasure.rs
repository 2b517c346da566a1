//! Deletes what a standby gateway has kept about participants, once its primary serves again.
//!
//! A gateway that stands by hears of no rebuild and has no workers, so it cannot tell whose values must go.
//! It therefore keeps none that it could compute again, and is then like a standby that has never served.
//! A primary deletes the history's values once it learns that its standby has accepted a rebuild.

use std::path::Path;
use std::{fs, io};

use cofit_core::{Digest, durable};
use cofit_disclosure::checks::History;
use cofit_protocol::site::GatewayRole;

use super::decline::DeclineReason;
use super::withdrawn_scans::NOTE_PREFIX;
use super::{GatewayState, kept_columns, state_files};

/// The file within `history_dir` that has the id of the last rebuild that the site accepted after a withdrawal.
pub(super) const LAST_REBUILD_FILE: &str = "last-rebuild";
/// The file beside it that has the last such id after which this gateway has no outdated values.
pub(super) const FOLLOWED_REBUILD_FILE: &str = "followed-rebuild";

/// Tells the site's other gateway of the `record` of a rebuild that this one has accepted.
pub(super) fn note_rebuild(site: &GatewayState, record: Digest) -> Result<(), DeclineReason> {
    if !site.decisions.are_shared() || !site.input_files.withdrawals.has_entries() {
        return Ok(());
    }
    durable::write(&site.settings.history_dir.join(LAST_REBUILD_FILE), &record.0).map_err(|error| {
        format!("it cannot keep its decisions in its `history_dir`: {error}").into()
    })
}

/// Returns the site's last rebuild, unless [`follow_rebuild`] has dealt with it.
pub(super) fn new_rebuild(site: &GatewayState) -> Option<Digest> {
    let read = |name| fs::read(site.settings.history_dir.join(name)).ok()?.try_into().ok();
    read(LAST_REBUILD_FILE).filter(|&id| read(FOLLOWED_REBUILD_FILE) != Some(id)).map(Digest)
}

/// Deletes the values of `history` if it lacks a rebuild that the other gateway has noted. It does so only once,
/// since the record of a job that broke off may never arrive.
pub(super) fn follow_rebuild(site: &GatewayState, history: &History) {
    let Some(record) = new_rebuild(site) else { return };
    let path = site.settings.history_dir.join(FOLLOWED_REBUILD_FILE);
    if let Err(error) = history.delete_values_before(record) {
        tracing::error!("{error}");
    } else if let Err(error) = durable::write(&path, &record.0) {
        tracing::error!("cannot write {}: {error}", path.display());
    }
}

/// Returns whether this gateway is a standby that a coordinator has told to stand by, and that serves none.
pub(super) fn is_idle_standby(site: &GatewayState) -> bool {
    site.settings.role == Some(GatewayRole::Standby) && site.pairing.is_passive()
}

/// Deletes the caches of participants' data, unless a job still has the history. This blocks the thread.
pub(super) fn erase_caches(site: &GatewayState) {
    let Some(_history) = site.history.lock_if_idle() else { return };
    site.input_files.phenotypes.forget_people();
    for path in state_files::personal_caches(&site.settings) {
        match remove(&path) {
            Ok(()) => tracing::info!("deleted {}, since this gateway stands by", path.display()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => tracing::error!("cannot delete {}: {error}", path.display()),
        }
    }
}

/// Deletes what was kept for scans before the withdrawal list's last edit. An entry may have come and gone
/// unseen, and only a gateway that serves gets it from the ledger. This blocks the thread.
pub(super) fn erase_older_columns(site: &GatewayState) {
    kept_columns::delete(site, |path| {
        let kept_at = path.metadata().and_then(|file| file.modified());
        !kept_columns::name(path).starts_with(NOTE_PREFIX)
            && kept_at.is_ok_and(|at| site.input_files.withdrawals.has_changed_since(at))
    });
}

fn remove(path: &Path) -> io::Result<()> {
    if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }
}
