//! Backs up and restores a ledger by copying its entries.
//!
//! The hash chain depends only on the entries, so appending one ledger's entries to another gives
//! the same positions, whichever back ends the two use.

use cofit_core::LedgerPosition;
use std::path::Path;

use crate::{Ledger, LedgerError, LedgerRecord, RecordFilter, Result, SqliteLedger};

/// The most bytes of entry bodies that one step of a copy holds in memory.
const MAX_PAGE_BYTES: usize = 16 << 20;

/// Copies a live ledger into a SQLite ledger in `directory`, and returns the copy's head.
///
/// Every hash is verified. If the directory holds an earlier backup, only new entries are copied.
///
/// # Errors
///
/// Returns [`LedgerError::Corrupt`] if the source's chain is broken, or if the destination has
/// entries that the source lacks. Errors of either back end are passed on.
pub async fn backup(ledger: &dyn Ledger, directory: &Path) -> Result<LedgerPosition> {
    copy(ledger, &SqliteLedger::open(directory).await?).await
}

/// Copies the backup in `directory` into `ledger`, and returns the new head.
///
/// The ledger must be empty, or an older state of the one that was backed up.
///
/// # Errors
///
/// Fails as [`backup`] does, and if `directory` holds no ledger.
pub async fn restore(directory: &Path, ledger: &dyn Ledger) -> Result<LedgerPosition> {
    copy(&SqliteLedger::open_existing(directory).await?, ledger).await
}

async fn copy(source: &dyn Ledger, target: &dyn Ledger) -> Result<LedgerPosition> {
    let confirmed = match source.confirm(0).await {
        // A ledger on a full disk cannot confirm, but it must still be possible to move it
        // elsewhere. Its reads show only what it has stored.
        Err(LedgerError::DiskFull(_)) => {
            let witnessed = source.witnessed().await?;
            crate::Confirmed { witnessed, head: source.head().await? }
        }
        confirmed => confirmed?,
    };
    let mut reached = target.head().await?;
    if !source.contains(reached).await? {
        return Err(LedgerError::Corrupt(
            "the destination holds entries that the source lacks, and nothing is ever overwritten; \
             copy into an empty directory or database"
                .into(),
        ));
    }
    while reached.sequence < confirmed.head.sequence {
        let (after, upto) = (reached.sequence, confirmed.head.sequence);
        let page = source.records(RecordFilter::Everything, after, upto, MAX_PAGE_BYTES).await?;
        let end = verify_chain(reached, &page)?;
        reached =
            target.append(None, page.into_iter().map(LedgerRecord::into_entry).collect()).await?;
        if reached != end {
            return Err(LedgerError::Corrupt(
                "something else wrote to the destination during the copy; stop its coordinators \
                 and copy into an empty directory or database"
                    .into(),
            ));
        }
    }
    Ok(target.confirm(confirmed.witnessed).await?.head)
}

/// Checks that `page` is not empty and continues the chain from `start`, and returns its end.
fn verify_chain(start: LedgerPosition, page: &[LedgerRecord]) -> Result<LedgerPosition> {
    let mut end = start;
    for record in page {
        if record.previous != end.hash || record.position.sequence != end.sequence + 1 {
            break;
        }
        end = record.position;
    }
    if page.last().is_none_or(|last| last.position != end) {
        return Err(LedgerError::damaged(format!("the chain breaks after entry {}", end.sequence)));
    }
    Ok(end)
}
