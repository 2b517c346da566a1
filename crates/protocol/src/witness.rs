//! The ledger positions that sites witness, and the statement that accepts the loss of some.

use cofit_core::LedgerPosition;
use cofit_core::format::{FormatError, Stored};
use cofit_masking::PublicKey;
use serde::{Deserialize, Serialize};

use crate::{Charter, CharterChain, Signable};

/// Identifies the ledger's history since the last accepted loss.
///
/// It is zero until a loss is accepted, and then the time of that acceptance in seconds since 1970.
/// A count would not do, because a second rollback could undo it and cause a number to be reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LedgerGeneration(pub u64);

/// A ledger position that a coordinator asks the sites to remember.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessedPosition {
    /// A position of an earlier generation is void, since its loss has been accepted.
    pub generation: LedgerGeneration,
    /// The entry and its hash.
    pub position: LedgerPosition,
}

impl WitnessedPosition {
    /// Returns whether this position supersedes `other`.
    pub fn is_after(&self, other: &Self) -> bool {
        (self.generation, self.position.sequence) > (other.generation, other.position.sequence)
    }
}

impl Stored for WitnessedPosition {
    const NAME: &'static str = "a ledger position";
    const FORMAT: u8 = 2;

    fn from_earlier(_format: u8, body: &[u8]) -> Result<Self, FormatError> {
        let (sequence, hash) = cofit_core::format::decode(Self::NAME, body)?;
        let position = LedgerPosition { sequence, hash: cofit_core::Digest(hash) };
        Ok(Self { generation: LedgerGeneration::default(), position })
    }
}

impl Signable for WitnessedPosition {
    const DOMAIN: &'static str = "cofit ledger position";
}

impl CharterChain {
    /// Iterates over the keys that were taken from a coordinator which stayed in the charter.
    /// Removing a coordinator says nothing against its keys, so it revokes none.
    pub fn revoked_coordinator_keys(&self) -> impl Iterator<Item = PublicKey> {
        let taken = self.editions().windows(2).flat_map(|pair| {
            let (before, after) = (&pair[0].charter, &pair[1].charter);
            let stayed = before.coordinators.iter();
            let stayed = stayed.filter(|old| after.coordinators.iter().any(|c| c.name == old.name));
            stayed.flat_map(|old| old.keys()).filter(|key| !after.lists_coordinator_key(key))
        });
        taken.filter(|key| !self.lists_coordinator_key(key)).copied()
    }
}

impl Charter {
    /// Returns whether `key` is a current or former key of one of the coordinators.
    pub fn lists_coordinator_key(&self, key: &PublicKey) -> bool {
        self.coordinators.iter().any(|coordinator| coordinator.keys().any(|held| held == key))
    }
}

/// An approver's decision to carry on with a ledger that lacks entries which the sites witnessed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LossAcceptance {
    /// The generation that begins with this decision.
    pub generation: LedgerGeneration,
    /// Why no newer copy of the ledger can be had.
    pub reason: String,
}

impl Stored for LossAcceptance {
    const NAME: &'static str = "the acceptance of a loss";
    const FORMAT: u8 = 2;
}

impl Signable for LossAcceptance {
    const DOMAIN: &'static str = "cofit loss acceptance";
}
