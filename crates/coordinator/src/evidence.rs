//! Judges the evidence that the ledger was rolled back: the positions that somebody has seen in it.
//!
//! A position is settled only if the ledger has it, or records its loss. `journal/witnesses.md`
//! states the rule in full.

use cofit_ledger::LedgerError;
use cofit_ledger::maintenance::{SeenPosition, note_rollback, noted_positions};
use cofit_masking::PublicKey;
use cofit_protocol::analyst::Reply;
use cofit_protocol::{CharterChain, Signed, WitnessedPosition};

use crate::ledger_view::{LedgerStatus, LedgerView};

/// What a position that somebody has seen says about the ledger.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Finding {
    /// The ledger has the position.
    Present,
    /// The ledger records that the position was given up.
    GivenUp,
    /// The ledger lacks the position, and this key, which signed it, has been revoked.
    Revoked(PublicKey),
    /// The ledger lacks the position, so it was rolled back.
    Missing,
    /// The position lies among damaged entries, after which the sites have witnessed sound ones.
    /// Only a repair can show whether the ledger has it.
    Unreadable,
}

impl Finding {
    /// Returns the reply to the analyst who showed the position, unless it is missing.
    fn reply(self) -> Option<Reply> {
        match self {
            Self::Present | Self::GivenUp | Self::Revoked(_) => Some(Reply::Done),
            Self::Unreadable => Some(Reply::Unreadable),
            Self::Missing => None,
        }
    }
}

/// Returns `position` as evidence, with the key that signed it, if any did.
pub(crate) fn seen(position: WitnessedPosition, signer: Option<PublicKey>) -> SeenPosition {
    let signer = signer.map(|key| key.to_string()).unwrap_or_default();
    SeenPosition { position: position.position, generation: position.generation.0, signer }
}

impl LedgerView {
    /// Compares a position with the ledger.
    pub(crate) async fn judge(
        &self,
        seen: &SeenPosition,
        charter: &CharterChain,
    ) -> Result<Finding, LedgerError> {
        if seen.generation < self.registry.borrow().generation.0 {
            return Ok(Finding::GivenUp);
        }
        let found = self.find(seen.position).await?;
        if found == Finding::Present {
            return Ok(found);
        }
        let is_signer = |key: &PublicKey| key.to_string() == seen.signer;
        if self.registry.borrow().dropped_keys.iter().any(is_signer) {
            return Ok(Finding::GivenUp);
        }
        let revoked = charter.revoked_coordinator_keys().find(is_signer);
        Ok(revoked.map_or(found, Finding::Revoked))
    }

    /// Checks the position at which `analyst` last read rows, and marks the ledger as invalid if it
    /// was rolled back. That is no error here, so that an approver can go on to accept the loss.
    ///
    /// A position that no coordinator signed, or whose key is revoked, has no effect. Otherwise any
    /// analyst could stop the ledger.
    pub(crate) async fn check_remembered(
        &self,
        signed: &Signed<WitnessedPosition>,
        analyst: &str,
        charter: &CharterChain,
    ) -> Result<Reply, LedgerError> {
        let Some(by) = signed.past_coordinator(charter) else { return Ok(Reply::Done) };
        let seen = seen(signed.body, Some(signed.signer));
        let is_invalid = || matches!(*self.status.borrow(), LedgerStatus::Invalid(_));
        let check = async {
            if let Some(reply) = self.judge(&seen, charter).await?.reply() {
                return Ok(reply);
            }
            if is_invalid() {
                self.require(seen.clone());
                return Ok(Reply::Done);
            }
            // The view may not have read an acceptance of the loss yet.
            self.confirm(0).await?;
            if let Some(reply) = self.judge(&seen, charter).await?.reply() {
                return Ok(reply);
            }
            let key = signed.signer;
            let witness = format!("analyst {analyst}, with the signature of {by} (key {key}),");
            self.require_position(seen.clone(), &witness).await.map(|()| Reply::Done)
        };
        let checked = check.await.map_err(|error| self.invalidate_if_corrupt(error));
        if is_invalid() { checked.or(Ok(Reply::Done)) } else { checked }
    }

    /// Judges the positions in the ledger's note together with `more`, and leaves in the note those
    /// that are not settled. It returns them, each with its finding.
    pub(crate) async fn update_note(
        &self,
        more: Vec<SeenPosition>,
        charter: &CharterChain,
    ) -> Result<Vec<(SeenPosition, Finding)>, LedgerError> {
        let mut positions = noted_positions(&*self.ledger).await?;
        positions.extend(more);
        let mut unsettled = Vec::new();
        for seen in &positions {
            match self.judge(seen, charter).await? {
                Finding::Present | Finding::GivenUp => {}
                // Damage does not settle a position that was once found missing.
                Finding::Unreadable => unsettled.push((seen.clone(), Finding::Missing)),
                finding => unsettled.push((seen.clone(), finding)),
            }
        }
        if !positions.is_empty() {
            let missing: Vec<_> = unsettled.iter().map(|(seen, _)| seen.clone()).collect();
            note_rollback(&*self.ledger, &missing).await?;
        }
        Ok(unsettled)
    }
}
