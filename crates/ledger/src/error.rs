use cofit_core::LedgerPosition;
use serde::{Deserialize, Serialize};

pub type Result<T, E = LedgerError> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum LedgerError {
    #[error("another coordinator has taken the lease")]
    Fenced,
    #[error("a variant of this batch is already published in its scan")]
    AlreadyPublished,
    #[error("the ledger's disk is full ({0}); free some space there, and work will go on")]
    DiskFull(String),
    /// A write that ends this way may or may not have happened.
    #[error("the ledger is unavailable: {0}")]
    Unavailable(String),
    /// Damaged or gone back in time. Trying again will not help.
    #[error("the ledger cannot be trusted: {0}")]
    Corrupt(String),
}

impl LedgerError {
    pub(crate) fn gone_back(acknowledged: LedgerPosition) -> Self {
        Self::Corrupt(format!(
            "it has gone back in time and lacks entry {}, which it had acknowledged; put the \
             current ledger back",
            acknowledged.sequence
        ))
    }

    pub(crate) fn behind_witnesses(witnessed: u64) -> Self {
        Self::Corrupt(format!(
            "it has gone back in time and lacks entry {witnessed}, which the sites remember; put \
             the current ledger back"
        ))
    }

    pub(crate) fn other_version(found: i64, ours: i64) -> Self {
        Self::Corrupt(format!(
            "its schema is version {found} and this program knows version {ours}; run the release \
             of cofit that wrote it"
        ))
    }

    pub(crate) fn damaged(what: impl std::fmt::Display) -> Self {
        Self::Corrupt(format!("{what}; restore a backup with `cofit ledger restore`"))
    }
}
