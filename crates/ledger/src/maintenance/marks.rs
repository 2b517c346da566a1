//! Marks a database that lacks its end, so that nobody takes it for the whole ledger.
//!
//! A mark is the name of a lease, and so is not copied with the entries. A standby's stays until it
//! leads. A restore's names the backup's length, and lapses when that is reached.

use std::time::Duration;

use super::LedgerCopy;
use crate::error::unless_damaged;
use crate::{Ledger, LedgerError, Result};

const RESTORE_PREFIX: &str = "restore/";
const STANDBY_MARK: &str = "behind";

/// Notes in a database that the sites have published entries which it lacks.
///
/// # Errors
///
/// Fails if the database cannot be written.
pub async fn mark_as_behind(ledger: &dyn Ledger) -> Result<()> {
    ledger.lease(STANDBY_MARK, "standby", Duration::ZERO).await.map(drop)
}

/// Undoes [`mark_as_behind`].
///
/// # Errors
///
/// Fails if the database cannot be written.
pub async fn mark_as_current(ledger: &dyn Ledger) -> Result<()> {
    // Under a standby's name, a backup would find the mark until it is released.
    match ledger.lease(STANDBY_MARK, "leader", Duration::ZERO).await? {
        Some(mark) => ledger.release(&mark).await,
        None => Ok(()),
    }
}

/// Requires that no coordinator has found `copy` to be behind the sites.
///
/// # Errors
///
/// Returns [`LedgerError::Unsuitable`] if one has.
pub async fn require_current(copy: &LedgerCopy) -> Result<()> {
    if copy.0.lease_names("standby").await?.iter().any(|name| name == STANDBY_MARK) {
        let reason = "this is a standby's database, which lacks published rows; use the database of \
                      the coordinator that leads";
        return Err(LedgerError::Unsuitable(reason.into()));
    }
    Ok(())
}

/// Notes in a database that a restore is to give it `length` entries.
pub(super) async fn mark_restore(ledger: &dyn Ledger, length: u64) -> Result<()> {
    ledger.lease(&format!("{RESTORE_PREFIX}{length}"), "restore", Duration::ZERO).await.map(drop)
}

/// Returns the most entries that any restore was to give `copy`.
pub(super) async fn restored_length(copy: &LedgerCopy) -> Result<u64> {
    let names = unless_damaged(copy.0.lease_names("restore").await)?.unwrap_or_default();
    let lengths = names.iter().filter_map(|name| name.strip_prefix(RESTORE_PREFIX)?.parse().ok());
    Ok(lengths.max().unwrap_or(0))
}

/// Says what `copy` lacks, if a restore into it has not finished.
pub(super) async fn unfinished_restore(copy: &LedgerCopy) -> Result<Option<String>> {
    let (length, head) = (restored_length(copy).await?, unless_damaged(copy.0.head().await)?);
    Ok(head.is_some_and(|head| head.sequence < length).then(|| {
        format!("a restore has not finished, so the backup's last entry, {length}, is missing (run it again)")
    }))
}
