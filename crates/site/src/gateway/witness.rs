//! Lets the site act as a witness of the ledger, which is how a rollback is detected.

use std::io;
use std::path::PathBuf;

use cofit_core::durable;
use cofit_core::format::Stored;
use cofit_protocol::site::WitnessState;
use cofit_protocol::{Charter, Signed, WitnessedPosition};
use tokio::sync::{Mutex, watch};

use crate::blocking::run_blocking;

/// Keeps, on disk, the newest ledger position that this site has been shown.
///
/// A ledger that lacks this position was rolled back, for example by restoring a backup. Nothing in
/// the ledger itself could show that.
pub(super) struct LedgerWitness {
    path: PathBuf,
    state: Mutex<WitnessState>,
    changes: watch::Sender<()>,
}

impl LedgerWitness {
    /// Reads the position from `path`.
    ///
    /// If the file is missing or unreadable, or no coordinator of the charter signed it, the site
    /// has no position. That is safe, because a site that has just started does not count towards a
    /// majority until a coordinator has shown it the ledger.
    pub(super) fn open(path: PathBuf, charter: &Charter) -> Self {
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
        let position = position.filter(|position| position.is_from_coordinator(charter));
        let state = Mutex::new(WitnessState { position, has_caught_up: false });
        Self { path, state, changes: watch::Sender::new(()) }
    }

    /// Returns a receiver that is notified whenever a newer position has been saved.
    pub(super) fn changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Returns what the site reports to a coordinator.
    pub(super) async fn state(&self) -> WitnessState {
        self.state.lock().await.clone()
    }

    /// Saves `position` durably if it is newer than the saved one, and marks the site as caught up.
    /// The caller must have verified its signature.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be written, and then changes nothing in memory.
    pub(super) async fn remember(&self, position: Signed<WitnessedPosition>) -> io::Result<()> {
        let mut state = self.state.lock().await;
        if state.position.as_ref().is_none_or(|old| position.body.is_after(&old.body)) {
            let bytes = position.to_stored();
            let path = self.path.clone();
            run_blocking(move || durable::write(&path, &bytes)).await?;
            state.position = Some(position);
            self.changes.send_replace(());
        }
        state.has_caught_up = true;
        Ok(())
    }
}
