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
    /// Takes in the notes among the ledger's leases. A note that was not taken in is left out of the
    /// view, so that this coordinator does not remove it.
    pub(crate) fn read_charter_notes(&self, leases: Vec<(String, String)>) {
        let (mut notes, others): (Vec<_>, _) =
            leases.into_iter().partition(|(name, _)| name.starts_with(RECORDED));
        // These decide whether one of the others is in doubt.
        lock(&self.view.charter_notes).extend(notes.clone());
        notes.extend(others.into_iter().filter(|(name, text)| {
            name.strip_prefix(UNRECORDED).is_some_and(|noted| self.take_in_charter(noted, text))
        }));
        *lock(&self.view.charter_notes) = notes;
    }

    /// Takes in a noted charter, or only its revocations if it is on another branch. Returns false
    /// if the note is damaged or must wait.
    fn take_in_charter(&self, fingerprint: &str, text: &str) -> bool {
        let Ok(noted) = CharterChain::from_toml(text) else { return false };
        let own = self.charter();
        // No hash of the ledger covers a lease, so the fingerprint must.
        if noted.fingerprint().to_string() != fingerprint || noted.root() != own.root() {
            return false;
        }
        if has_edition(&own, fingerprint) {
            return true;
        }
        // Nobody would be served under this charter, and it would keep the sites from teaching the
        // lost edition. Its revocations are taken once they have.
        if noted.extends(&own) && self.view.doubt_of_charter(&noted).is_some() {
            return false;
        }
        self.charter.update(|own| {
            let merged = own.merged_with(&noted);
            logged(&merged, merged.with_revocations_of(&noted))
        });
        true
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
