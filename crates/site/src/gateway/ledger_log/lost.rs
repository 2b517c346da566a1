//! Keeps a published position that a coordinator has found to be missing from the ledger.
//!
//! Whoever knew it may not connect again, so the site shows it to every coordinator. That includes one
//! that has restarted, has a new disk or takes over. The position need never be deleted: a ledger
//! either has it, or records that its loss was accepted.

use std::io;

use cofit_core::durable;
use cofit_core::format::Stored;
use cofit_protocol::{CharterChain, Signed, WitnessedPosition};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::gateway::GatewayState;
use crate::ledger_copy::{CopyError, FOLDER};

type Position = Signed<WitnessedPosition>;

/// The newest position that a coordinator has left with this site.
#[derive(Default)]
pub(super) struct LostPosition {
    kept: watch::Sender<Option<Position>>,
    file_lock: Mutex<()>,
}

/// Follows a [`LostPosition`] for one link.
pub(super) struct Subscription {
    kept: watch::Receiver<Option<Position>>,
    shown: Option<WitnessedPosition>,
}

impl LostPosition {
    /// Keeps the newest of the positions on the disk, in memory and `offered`, in both places. An
    /// error counts as a fault of the log. This blocks the thread.
    pub(super) fn keep_newest(
        &self,
        site: &GatewayState,
        offered: Option<Position>,
    ) -> Result<(), CopyError> {
        let health = site.settings.ledger_copy.log.health();
        let saved = self.save_newest(site, offered).map_err(CopyError::from);
        saved.inspect_err(|error| health.record_fault(error))
    }

    fn save_newest(&self, site: &GatewayState, offered: Option<Position>) -> io::Result<()> {
        let (_only_writer, charter) = (self.file_lock.lock(), &site.ledger_charter());
        let path = site.settings.history_dir.join(FOLDER).join("lost-position");
        let saved = match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            bytes => bytes?,
        };
        let positions = [Position::from_stored(&saved).ok(), self.kept.borrow().clone(), offered];
        let signed = positions.into_iter().flatten().filter(|it| it.proof(charter).is_some());
        let newest =
            signed.reduce(|old, new| if outranks(&old, &new, charter) { old } else { new });
        let bytes = newest.as_ref().map(Position::to_stored);
        self.kept.send_replace(newest);
        bytes.filter(|bytes| *bytes != saved).map_or(Ok(()), |bytes| durable::write(&path, &bytes))
    }

    pub(super) fn subscribe(&self) -> Subscription {
        Subscription { kept: self.kept.subscribe(), shown: None }
    }
}

/// Returns whether `kept` stays in place of `other`. Coordinators ignore a later generation that only
/// a former key has signed, so that must not hide a position which they would heed.
fn outranks(kept: &Position, other: &Position, charter: &CharterChain) -> bool {
    let is_heeded = kept.body.generation == other.body.generation
        || charter.lists_coordinator_key(&kept.signer);
    kept.body.is_after(&other.body) && is_heeded
}

impl Subscription {
    /// Returns the position, unless the last call did.
    pub(super) fn unshown(&mut self) -> Option<Position> {
        let kept = self.kept.borrow_and_update().clone()?;
        (self.shown.replace(kept.body) != Some(kept.body)).then_some(kept)
    }

    /// Waits until there may be another position.
    pub(super) async fn changed(&mut self) {
        self.kept.changed().await.expect("the gateway outlives its links");
    }
}
