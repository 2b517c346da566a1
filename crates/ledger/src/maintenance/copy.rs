//! Backs up and restores a ledger by copying its entries.
//!
//! The hash chain depends only on the entries, so one ledger's entries give the same positions in
//! another, whichever back ends the two use.

use std::path::Path;

use cofit_core::LedgerPosition;

use super::check::rolled_back;
use super::{LedgerCopy, MAX_PAGE_BYTES, check};
use crate::{Ledger, LedgerError, Result, SqliteLedger, sqlite};

/// Copies a ledger into an embedded ledger in `directory`, reads the whole copy back, and returns
/// its head. If the directory holds an earlier backup, only new entries are copied.
///
/// # Errors
///
/// Returns [`LedgerError::Corrupt`] if the backup has entries that the source lacks. It also does so
/// if the backup is damaged, or the source was rolled back, but only after it has copied every
/// entry: one damaged entry must not leave the later ones without a backup.
pub async fn backup(source: &LedgerCopy, directory: &Path) -> Result<LedgerPosition> {
    let (witnessed, head) = (source.0.witnessed().await?, source.0.head().await?);
    let target = SqliteLedger::open(directory).await?;
    let mut reached = require_prefix(&target, source).await?.sequence;
    source.clear_settled_note(&target).await?;
    source.copy_note_to(&target).await?;
    while reached < head.sequence {
        let page = source.0.page(reached, head.sequence, MAX_PAGE_BYTES).await?;
        let last = page.last().map(|last| last.record.position.sequence).filter(|&at| at > reached);
        reached = last.ok_or_else(|| LedgerError::damaged("its entries are out of order"))?;
        sqlite::insert_verbatim(directory, page)?;
    }
    target.confirm(witnessed.min(head.sequence)).await?;

    let report = check(&LedgerCopy::open_directory(directory)?).await?;
    let head = report.require_sound().map_err(|_| {
        LedgerError::Corrupt(format!(
            "the backup in {} is not sound: {}. `cofit ledger check` shows whether the ledger \
             itself has the same damage",
            directory.display(),
            report.problems().join("; ")
        ))
    })?;
    match source.missing_position().await? {
        Some(missing) => Err(LedgerError::Corrupt(rolled_back(missing))),
        None => Ok(head),
    }
}

/// Copies a backup into `ledger`, and returns the new head.
///
/// The ledger must be empty, or an older state of the one that was backed up.
///
/// # Errors
///
/// Returns [`LedgerError::Corrupt`] if the ledger has entries that the backup lacks, or if an entry
/// that is to be copied is damaged. Errors of either back end are passed on.
pub async fn restore(backup: &LedgerCopy, ledger: &dyn Ledger) -> Result<LedgerPosition> {
    let (witnessed, head) = (backup.0.witnessed().await?, backup.0.head().await?);
    let mut reached = require_prefix(ledger, backup).await?;
    backup.copy_note_to(ledger).await?;
    while reached.sequence < head.sequence {
        let (mut end, mut entries) = (reached, Vec::new());
        for stored in backup.0.page(reached.sequence, head.sequence, MAX_PAGE_BYTES).await? {
            if !stored.record.is_sound() || stored.record.previous != end.hash {
                break;
            }
            end = stored.record.position;
            entries.push(stored.record.into_entry());
        }
        if entries.is_empty() {
            let sequence = end.sequence + 1;
            return Err(LedgerError::damaged(format!("entry {sequence} of the backup is damaged")));
        }
        reached = ledger.append(None, entries).await?;
        if reached != end {
            return Err(LedgerError::Corrupt(
                "something else wrote to the destination during the copy; stop its coordinators \
                 and copy into an empty directory or database"
                    .into(),
            ));
        }
    }
    Ok(ledger.confirm(witnessed).await?.head)
}

/// Returns the head of `target`, provided that `source` has it too.
async fn require_prefix(target: &dyn Ledger, source: &LedgerCopy) -> Result<LedgerPosition> {
    let head = target.head().await?;
    if source.contains(head).await? {
        return Ok(head);
    }
    Err(LedgerError::Corrupt(format!(
        "the destination's entry {} is not in the source, so the source was rolled back, or one of \
         them is damaged or another consortium's. Nothing is ever overwritten: run \
         `cofit ledger check` on both, or copy into an empty directory or database",
        head.sequence
    )))
}
