//! Keeps notes of the charter outside the ledger's chain, so that damage hides no revocation.
//!
//! Like the note of a rollback, each is a lease that never expires. Its name ends in an edition's
//! fingerprint. One kind shows that the chain has that edition, even if its entry is unreadable. The
//! other holds a whole charter, which a damaged event keeps out of the chain until the repair.

use cofit_ledger::LedgerError;
use cofit_ledger::maintenance::CENTURY;
use cofit_protocol::CharterChain;

use crate::charter::logged;
use crate::ledger_view::LedgerView;
use crate::{Coordinator, lock};

const RECORDED: &str = "charter/recorded/";
const UNRECORDED: &str = "charter/unrecorded/";

fn has_edition(charter: &CharterChain, fingerprint: &str) -> bool {
    charter.editions().iter().any(|edition| edition.digest.to_string() == fingerprint)
}

impl LedgerView {
    /// Returns whether a note shows that the chain has an edition which `charter` lacks.
    pub(crate) fn has_note_ahead_of(&self, charter: &CharterChain) -> bool {
        let notes = lock(&self.charter_notes);
        let mut recorded = notes.iter().filter_map(|(name, _)| name.strip_prefix(RECORDED));
        recorded.any(|fingerprint| !has_edition(charter, fingerprint))
    }
}

impl Coordinator {
    /// Takes in the notes among the ledger's leases. Of a charter on another branch, only the
    /// revocations are taken.
    pub(crate) fn read_charter_notes(&self, mut leases: Vec<(String, String)>) {
        leases.retain(|(name, _)| name.starts_with(RECORDED) || name.starts_with(UNRECORDED));
        for (name, text) in &leases {
            // No hash of the ledger covers a lease, so the fingerprint must.
            if let Some(fingerprint) = name.strip_prefix(UNRECORDED)
                && !has_edition(&self.charter(), fingerprint)
                && let Ok(noted) = CharterChain::from_toml(text)
                && noted.fingerprint().to_string() == fingerprint
                && noted.root() == self.charter().root()
            {
                self.charter.update(|own| {
                    let merged = own.merged_with(&noted);
                    logged(&merged, merged.with_revocations_of(&noted))
                });
            }
        }
        *lock(&self.view.charter_notes) = leases;
    }

    /// Writes the note of this coordinator's newest amendment, if the ledger lacks it.
    pub(crate) async fn write_charter_notes(&self) -> Result<(), LedgerError> {
        let view = &self.view;
        // The charter is read second, so that it includes what these notes say.
        let notes = lock(&view.charter_notes).clone();
        let charter = self.charter();
        let is_recorded = lock(&view.recorded_charter).fingerprint == Some(charter.fingerprint());
        if charter.editions().len() == 1 || (!is_recorded && lock(&view.damaged_event).is_none()) {
            return Ok(());
        }
        let kind = if is_recorded { RECORDED } else { UNRECORDED };
        let name = format!("{kind}{}", charter.fingerprint());
        if notes.iter().all(|(noted, _)| *noted != name) {
            let holder = if is_recorded { "the chain".into() } else { charter.to_toml() };
            view.ledger.lease(&name, &holder, CENTURY).await?;
            lock(&view.charter_notes).push((name, holder));
        }
        for (name, text) in
            notes.iter().filter(|note| is_recorded && note.0.starts_with(UNRECORDED))
        {
            if let Some(lease) = view.ledger.lease(name, text, CENTURY).await? {
                view.ledger.release(&lease).await?;
            }
            lock(&view.charter_notes).retain(|(noted, _)| noted != name);
        }
        Ok(())
    }
}
