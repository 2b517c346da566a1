//! Backup and restore. The chain depends on the entries alone, so appending one ledger's entries
//! to another gives the same positions, whichever back ends the two are.

use cofit_core::LedgerPosition;
use std::path::Path;

use crate::{Ledger, LedgerError, LedgerRecord, RecordFilter, Result, SqliteLedger};

const PAGE_BYTES: usize = 16 << 20;

/// Copies a live ledger into an embedded one in `directory`, checking every hash on the way.
/// If an earlier backup is there, only what is new is copied.
pub async fn backup(ledger: &dyn Ledger, directory: &Path) -> Result<LedgerPosition> {
    copy(ledger, &SqliteLedger::open(directory).await?).await
}

/// Copies the backup in `directory` into a ledger that is empty, or an older state of the same one.
pub async fn restore(directory: &Path, ledger: &dyn Ledger) -> Result<LedgerPosition> {
    copy(&SqliteLedger::open_existing(directory).await?, ledger).await
}

async fn copy(source: &dyn Ledger, target: &dyn Ledger) -> Result<LedgerPosition> {
    let confirmed = match source.confirm(0).await {
        // A full disk is just when one wants a copy, and what it shows is what it holds.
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
        let page = source.records(RecordFilter::Everything, after, upto, PAGE_BYTES).await?;
        let end = end_of_unbroken(reached, &page)?;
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

fn end_of_unbroken(start: LedgerPosition, page: &[LedgerRecord]) -> Result<LedgerPosition> {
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
