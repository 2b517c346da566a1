//! The errors of every back end, classified by what the caller should do next.

use cofit_core::LedgerPosition;
use serde::{Deserialize, Serialize};

/// The result of a ledger operation.
pub type Result<T, E = LedgerError> = std::result::Result<T, E>;

/// The reason that a ledger operation failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum LedgerError {
    /// The write's lease was released or taken by another holder. Nothing was written.
    #[error("another coordinator has taken the lease")]
    Fenced,
    /// A batch has a variant that its scan has already published. Nothing was written.
    #[error("a variant of this batch is already published in its scan")]
    AlreadyPublished,
    /// The database has no space to write. The text is the back end's own description.
    #[error("the ledger's disk is full ({0}); free disk space there, and work will continue")]
    DiskFull(String),
    /// The database could not be used, and a retry may succeed. A write that fails in this way may
    /// or may not have happened.
    #[error("the ledger is unavailable: {0}")]
    Unavailable(String),
    /// The directory or database that is named has no ledger in it.
    #[error("{0} holds no ledger")]
    Absent(String),
    /// The ledger is damaged or was rolled back. A retry will not help.
    #[error("the ledger cannot be trusted: {0}")]
    Corrupt(String),
    /// The place that was named cannot be used, as when a later release has written its ledger.
    #[error("{0}")]
    Unsuitable(String),
}

/// Turns a failure that damage has caused into `None`, for a caller that has another way to try.
pub(crate) fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(LedgerError::Corrupt(_)) => Ok(None),
        result => result.map(Some),
    }
}

impl LedgerError {
    pub(crate) fn rolled_back(acknowledged: LedgerPosition) -> Self {
        Self::Corrupt(format!(
            "it was rolled back and lacks entry {}, which it had acknowledged",
            acknowledged.sequence
        ))
    }

    pub(crate) fn behind_witnesses(witnessed: u64) -> Self {
        Self::Corrupt(format!(
            "it was rolled back and lacks entry {witnessed}, which the sites remember"
        ))
    }

    /// A database stores its version twice, so that damage cannot pass for a later release.
    pub(crate) fn unknown_version(found: i64, repeated: Option<i64>, ours: i64) -> Self {
        if repeated != Some(found) {
            return Self::damaged(format!("its schema's version, {found}, is damaged"));
        }
        Self::Unsuitable(format!(
            "its schema is version {found} and this program knows version {ours}; run the release \
             of cofit that wrote it"
        ))
    }

    pub(crate) fn damaged_entry(sequence: u64) -> Self {
        Self::damaged(format!("entry {sequence} does not match its hash"))
    }

    pub(crate) fn damaged(what: impl std::fmt::Display) -> Self {
        Self::Corrupt(what.to_string())
    }
}
