//! Keeps a published position that a coordinator has found to be missing from the ledger.
//!
//! Whoever knew it may not connect again, so the site shows it to every coordinator. That includes one
//! that has restarted, has a new disk or takes over. The position need never be deleted: a ledger
//! either has it, or records that its loss was accepted.

use std::path::PathBuf;
use std::sync::Arc;

use cofit_core::durable;
use cofit_core::format::Stored;
use cofit_protocol::{Signed, WitnessedPosition};
use tokio::sync::watch;

use crate::blocking::run_blocking;
use crate::gateway::GatewayState;

type Position = Signed<WitnessedPosition>;

/// The position that a coordinator last left with this site.
#[derive(Default)]
pub(super) struct LostPosition(watch::Sender<Option<Position>>);

/// Follows a [`LostPosition`] for one link.
pub(super) struct Subscription {
    kept: watch::Receiver<Option<Position>>,
    shown: Option<WitnessedPosition>,
}

fn path(site: &GatewayState) -> PathBuf {
    site.settings.history_dir.join("ledger/lost-position")
}

impl LostPosition {
    /// Saves `position` if a coordinator has signed it. This blocks the thread.
    pub(super) fn keep(&self, site: &GatewayState, position: Position) {
        if position.proof(site.charter()).is_none() {
            return;
        }
        if let Err(error) = durable::write(&path(site), &position.to_stored()) {
            tracing::warn!("cannot save the position that the ledger has lost: {error}");
        }
        self.0.send_replace(Some(position));
    }

    /// Reads the position from the disk, unless it is known.
    pub(super) async fn subscribe(&self, site: &Arc<GatewayState>) -> Subscription {
        let path = path(site);
        let saved = run_blocking(move || Position::from_stored(&std::fs::read(path).ok()?).ok());
        let saved = saved.await;
        self.0.send_modify(|kept| *kept = kept.take().or(saved));
        Subscription { kept: self.0.subscribe(), shown: None }
    }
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
