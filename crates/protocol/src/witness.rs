//! The published positions of the ledger, and the statement that accepts the loss of some.

use cofit_core::LedgerPosition;
use cofit_core::format::{FormatError, Stored};
use cofit_masking::{Identity, PublicKey, Signature};
use serde::{Deserialize, Serialize};

use crate::log::{Claim, Proof};
use crate::{Charter, CharterChain, Signable, Signed};

/// Identifies the ledger's history since the last accepted loss.
///
/// It is zero until a loss is accepted, and then the time of that acceptance in seconds since 1970.
/// A count would not do, because a second rollback could undo it and cause a number to be reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LedgerGeneration(pub u64);

/// A position up to which the ledger is published. Sites and analysts remember it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessedPosition {
    /// A position of an earlier generation is void, unless it was published after the acceptance.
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

/// A published position as an analyst keeps it. Its date shows which accepted losses can cover it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DatedPosition {
    /// The position, with a coordinator's signature.
    pub signed: Signed<WitnessedPosition>,
    /// The time of a [`Claim::PublishedAt`], with the same key's signature. Format 2 had none.
    date: Option<(u64, Signature)>,
}

impl DatedPosition {
    /// Signs that the sites had `position` as published at `time_ms`, in milliseconds since 1970.
    pub fn new(
        position: WitnessedPosition,
        time_ms: u64,
        identity: &Identity,
        charter: &CharterChain,
    ) -> Self {
        let signature = Claim::PublishedAt(position, time_ms).prove(identity, charter).signature;
        let signed = Signed::published(position, identity, charter);
        Self { signed, date: Some((time_ms, signature)) }
    }

    /// Returns the date in milliseconds since 1970, if the position's coordinator has signed one.
    pub fn time_ms(&self, charter: &CharterChain) -> Option<u64> {
        let (time_ms, signature) = self.date?;
        let claim = Claim::PublishedAt(self.signed.body, time_ms);
        let proof = Proof { claim: claim.digest(), signer: self.signed.signer, signature };
        claim.proof_in(&[proof], charter).map(|_| time_ms)
    }
}

impl Stored for DatedPosition {
    const NAME: &'static str = "an analyst's ledger position";
    const FORMAT: u8 = 3;

    fn from_earlier(format: u8, body: &[u8]) -> Result<Self, FormatError> {
        Ok(Self { signed: Signed::from_format(format, body)?, date: None })
    }
}

impl CharterChain {
    /// Returns the name of the coordinator that has had `key`, under any edition of the charter.
    pub fn past_coordinator(&self, key: &PublicKey) -> Option<&str> {
        let editions = self.editions().iter().rev();
        let mut coordinators = editions.flat_map(|edition| &edition.charter.coordinators);
        Some(&coordinators.find(|coordinator| coordinator.keys().any(|held| held == key))?.name)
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

/// An acceptance with the approver's choice of a history. Releases up to 0.3.0 signed only the first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LossDecision {
    /// The acceptance of the loss.
    pub acceptance: LossAcceptance,
    /// The hash, as the coordinator showed it, of a history to keep in place of the sites' log.
    pub keep: Option<String>,
}

impl Stored for LossDecision {
    const NAME: &'static str = "the decision on a loss";
    const FORMAT: u8 = 2;
}

impl Signable for LossDecision {
    const DOMAIN: &'static str = "cofit loss decision";
}
