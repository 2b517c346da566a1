//! Tells the retired rows that a backup has lost from those that it never had.
//!
//! Both are empty bodies once the backup has been copied or rebuilt. So the result gets a mark for each scan
//! that was damaged on the way, which is the name of a lease and stays until the rows are back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::marks::remove_mark;
use super::set_aside::open_all;
use super::{CheckReport, LedgerCopy};
use crate::error::unless_damaged;
use crate::{Ledger, LedgerRecord, MissingBody, Result};

const HOLDER: &str = "lost-rows";

/// Returns whether `copy` is a backup. Only a backup is relied on for the rows of retired scans.
pub(super) async fn is_backup(copy: &LedgerCopy) -> Result<bool> {
    Ok(unless_damaged(copy.0.recorded_head().await)?.is_none_or(|head| head.sequence > 0))
}

/// Returns the scans that have a mark in `copy`.
pub(super) async fn marked_scans(copy: &LedgerCopy) -> Result<BTreeSet<String>> {
    let names = unless_damaged(copy.lease_names(HOLDER).await)?.unwrap_or_default();
    Ok(names.iter().filter_map(|name| Some(name.split_once('/')?.1.to_owned())).collect())
}

/// Returns the scans of the `absent` bodies that `copy` has lost, if it is a backup.
pub(super) async fn lost_scans(
    copy: &LedgerCopy,
    absent: &[MissingBody],
) -> Result<BTreeSet<String>> {
    let mut lost = BTreeSet::new();
    if absent.is_empty() || !is_backup(copy).await? {
        return Ok(lost);
    }
    let mut scans = BTreeMap::<_, Vec<_>>::new();
    absent.iter().for_each(|body| scans.entry(&body.scan).or_default().push(body.sequence));
    let set_aside = Vec::from_iter(open_all(copy).await?.into_iter().filter_map(|it| it.1));
    for database in set_aside.iter().chain([copy]) {
        let marked = marked_scans(database).await?;
        let head = unless_damaged(database.0.head().await)?;
        let published = unless_damaged(database.published_end().await)?.flatten();
        let end = head.iter().chain(&published).map(|it| it.sequence).max().unwrap_or(u64::MAX);
        for (&scan, batches) in &scans {
            let batches = &batches[..batches.partition_point(|&it| it <= end)];
            if marked.contains(scan) || shows_loss(database, batches).await? {
                lost.insert(scan.clone());
            }
        }
    }
    Ok(lost)
}

/// Returns whether `database` has damaged rows in one scan's `batches`. An unreadable batch counts as such, unless
/// an empty one shows that the database never had the whole scan.
async fn shows_loss(database: &LedgerCopy, batches: &[u64]) -> Result<bool> {
    let (mut has_unreadable, mut has_empty) = (false, false);
    for &sequence in batches {
        match database.record(sequence).await?.filter(LedgerRecord::is_sound_without_body) {
            None => has_unreadable = true,
            Some(record) if record.content.body.is_empty() => has_empty = true,
            Some(record) if record.content.lacks_body() => return Ok(true),
            Some(_) => {}
        }
    }
    Ok(has_unreadable && !has_empty)
}

/// Adds to the `report` of `target` the scans that it or `source` has lost. A backup keeps their marks, and drops
/// those of the scans that it has again.
pub(super) async fn carry_over(
    source: &LedgerCopy,
    (target, copy): (&dyn Ledger, &LedgerCopy),
    report: &mut CheckReport,
) -> Result<()> {
    for holder in [source, copy] {
        report.lost_scans.extend(lost_scans(holder, &report.retired_bodies).await?);
    }
    if !is_backup(copy).await? {
        return Ok(());
    }
    let (marked, absent) = (marked_scans(copy).await?, report.absent_bodies());
    for scan in report.lost_scans.difference(&marked) {
        target.lease(&format!("{HOLDER}/{scan}"), HOLDER, Duration::ZERO).await?;
    }
    for scan in marked.iter().filter(|&scan| absent.iter().all(|body| body.scan != *scan)) {
        remove_mark(target, &format!("{HOLDER}/{scan}")).await?;
    }
    target.checkpoint().await
}
