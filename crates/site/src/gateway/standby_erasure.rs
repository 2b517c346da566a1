//! Deletes what a standby gateway has kept about participants, once its primary serves again.
//!
//! A gateway that stands by hears of no rebuild and has no workers, so it cannot tell whose values must go.
//! It therefore keeps none that it could compute again, and is then like a standby that has never served.

use std::path::Path;
use std::{fs, io};

use cofit_protocol::site::GatewayRole;

use super::{GatewayState, state_files};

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

fn remove(path: &Path) -> io::Result<()> {
    if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }
}
