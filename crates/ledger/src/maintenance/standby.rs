//! Marks a standby's database, so that nobody takes a copy of it for a copy of the whole ledger.
//!
//! The mark is a lease that is named after the watermark. It lapses when the watermark rises, and
//! is not copied with the entries.

use std::time::Duration;

use super::LedgerCopy;
use crate::{Ledger, LedgerError, Result};

fn mark(witnessed: u64) -> String {
    format!("behind/{witnessed}")
}

/// Notes in a database that the sites have published entries which it lacks.
///
/// # Errors
///
/// Fails if the database cannot be written.
pub async fn mark_as_behind(ledger: &dyn Ledger) -> Result<()> {
    ledger.lease(&mark(ledger.witnessed().await?), "standby", Duration::ZERO).await.map(drop)
}

/// Requires that no coordinator has found `copy` to be behind the sites.
///
/// # Errors
///
/// Returns [`LedgerError::Unsuitable`] if one has.
pub async fn require_current(copy: &LedgerCopy) -> Result<()> {
    let witnessed = copy.0.witnessed().await?;
    if copy.0.has_lease(&mark(witnessed)).await? {
        return Err(LedgerError::Unsuitable(format!(
            "this is a standby's database, which lacks what was published after entry {witnessed}; \
             back up the database of the coordinator that leads"
        )));
    }
    Ok(())
}
