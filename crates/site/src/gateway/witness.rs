//! Lets the site act as a witness of the ledger, which is how a rollback is detected.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use cofit_core::durable;
use cofit_core::format::Stored;
use cofit_protocol::site::WitnessState;
use cofit_protocol::{CharterChain, Signed, WitnessedPosition};
use tokio::sync::{Mutex, watch};

use crate::blocking::run_blocking;

/// Keeps, on disk, the newest ledger position that this site has been shown.
///
/// A ledger that lacks this position was rolled back, for example by restoring a backup. Nothing in
/// the ledger itself could show that.
pub(super) struct LedgerWitness {
    path: PathBuf,
    state: Arc<Mutex<WitnessState>>,
    changes: watch::Sender<()>,
}

impl LedgerWitness {
    /// Reads the position from `path`.
    ///
    /// If the file is missing or unreadable, or no coordinator of any edition of the charter signed
    /// it, the site has no position. That is safe, because a site that has just started does not
    /// count towards a majority until a coordinator has shown it the ledger.
    pub(super) fn open(path: PathBuf, charter: &CharterChain) -> Self {
        let read = match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error.to_string()),
            Ok(bytes) => Signed::from_stored(&bytes).map(Some).map_err(|error| error.to_string()),
        };
        let position = read.unwrap_or_else(|error| {
            let path = path.display();
            tracing::error!(
                "cannot read {path}: {error}; the site learns the ledger's position again"
            );
            None
        });
        let position = position.filter(|position| position.past_coordinator(charter).is_some());
        let state = Mutex::new(WitnessState { position, has_caught_up: false });
        Self { path, state: Arc::new(state), changes: watch::Sender::new(()) }
    }

    /// Returns a receiver that is notified whenever a newer position has been saved.
    pub(super) fn changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Returns what the site reports to a coordinator.
    pub(super) async fn state(&self) -> WitnessState {
        self.state.lock().await.clone()
    }

    /// Saves `position` durably if it is newer than the saved one or that one's key is revoked, and
    /// marks the site as caught up. It returns whether the site now holds `position`. The caller
    /// must have verified its signature.
    ///
    /// The saved position may be the last evidence of a rollback. So it is replaced only if it is
    /// among `checked`, which are those that the coordinator has compared with its ledger.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be written, and then changes nothing in memory.
    pub(super) async fn remember(
        &self,
        position: &Signed<WitnessedPosition>,
        checked: &[Option<WitnessedPosition>],
        charter: &CharterChain,
    ) -> io::Result<bool> {
        let mut state = Arc::clone(&self.state).lock_owned().await;
        let supersedes = |old: &Signed<WitnessedPosition>| {
            position.body.is_after(&old.body)
                || (position.body != old.body
                    && charter.revoked_coordinator_keys().any(|key| key == old.signer))
        };
        if state.position.as_ref().is_none_or(supersedes) {
            if state.position.as_ref().is_some_and(|old| !checked.contains(&Some(old.body))) {
                return Ok(false);
            }
            let bytes = position.to_stored();
            let path = self.path.clone();
            // The write goes on if its link ends, so it keeps the lock. Otherwise it could replace
            // a newer position that another link has saved meanwhile.
            state = run_blocking(move || durable::write(&path, &bytes).map(|()| state)).await?;
            state.position = Some(position.clone());
            self.changes.send_replace(());
        }
        state.has_caught_up = true;
        Ok(state.position.as_ref().is_some_and(|held| held.body == position.body))
    }
}
