//! Lets the site act as a witness of the ledger, which is how a rollback is detected.

use std::io;
use std::path::PathBuf;

use cofit_core::format::Stored;
use cofit_core::{LedgerPosition, durable};
use cofit_protocol::site::WitnessState;
use cofit_protocol::{Charter, Signed};
use tokio::sync::Mutex;

use crate::blocking::run_blocking;

/// Keeps, on disk, the newest ledger position that this site has been shown.
///
/// A ledger that lacks this position was rolled back, for example by restoring a backup. Nothing in
/// the ledger itself could show that.
pub(super) struct LedgerWitness {
    path: PathBuf,
    state: Mutex<WitnessState>,
}

impl LedgerWitness {
    /// Reads the position from `path`. If the file is missing or damaged, or no coordinator of the
    /// charter signed it, the site reports that it has no position.
    pub(super) fn open(path: PathBuf, charter: &Charter) -> Self {
        let bytes = std::fs::read(&path).unwrap_or_default();
        let position = Signed::<LedgerPosition>::from_stored(&bytes).ok();
        let position = position.filter(|position| position.is_from_coordinator(charter));
        Self { path, state: Mutex::new(WitnessState { position, has_caught_up: false }) }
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
    pub(super) async fn remember(&self, position: Signed<LedgerPosition>) -> io::Result<()> {
        let mut state = self.state.lock().await;
        if state.position.as_ref().is_none_or(|old| old.body.sequence < position.body.sequence) {
            let bytes = position.to_stored();
            let path = self.path.clone();
            run_blocking(move || durable::write(&path, &bytes)).await?;
            state.position = Some(position);
        }
        state.has_caught_up = true;
        Ok(())
    }
}
