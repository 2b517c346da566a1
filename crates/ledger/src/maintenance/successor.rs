//! Finds the published positions that a database must pass on when it is set aside.
//!
//! Its successor is created with them as marks, and is not served until it has them or an approver has
//! given them up. A read that fails for any cause but damage is an error, so that nothing is forgotten.

use cofit_core::LedgerPosition;

use super::set_aside::newest_sound;
use super::{LedgerCopy, RestoreMark, lacks_hash};
use crate::error::unless_damaged;
use crate::{Ledger, LedgerError, Result};

/// Opens `ledger` for reading, unless there is nothing to read.
async fn open(ledger: &dyn Ledger) -> Result<Option<LedgerCopy>> {
    let Some(location) = ledger.location() else { return Ok(None) };
    match LedgerCopy::open_at(location).await {
        Err(LedgerError::Absent(_)) => Ok(None),
        opened => unless_damaged(opened),
    }
}

/// Returns the marks of `ledger` that the sites' log, which ends at `best`, may not settle. It is too short
/// for them, or they name an entry that `ledger` has not yet got.
///
/// # Errors
///
/// Fails if the database cannot be reached.
pub async fn marks_beyond(ledger: &dyn Ledger, best: LedgerPosition) -> Result<Vec<RestoreMark>> {
    let Some(copy) = open(ledger).await? else { return Ok(Vec::new()) };
    let mut marks = Vec::new();
    for mark in RestoreMark::all_in(&copy).await? {
        let position = mark.published();
        let is_settled = position.sequence <= best.sequence
            && (lacks_hash(position)
                || unless_damaged(copy.contains(position).await)? == Some(true));
        if !is_settled {
            marks.push(mark);
        }
    }
    Ok(marks)
}

/// Returns the marks that the successor of a damaged `ledger` needs, if the sites' log ends at `best`.
///
/// Besides the [earlier ones](marks_beyond), they name the published end, if that can neither be read nor
/// is in the sites' log, and the newest published entry that can be read. Without the latter, any other
/// history that is long enough would pass for this one, and a tail that the sites lack would be forgotten
/// whenever a read of the old database fails.
///
/// # Errors
///
/// Fails if the database cannot be reached.
pub async fn marks_for_successor(
    ledger: &dyn Ledger,
    best: LedgerPosition,
) -> Result<Vec<RestoreMark>> {
    let mut marks = marks_beyond(ledger, best).await?;
    let Some(copy) = open(ledger).await? else { return Ok(marks) };
    let agrees = copy.agrees_with_sites(best).await;
    if !agrees {
        let end = unless_damaged(copy.lost_end().await)?.flatten();
        marks.extend(end.filter(|end| end.sequence > best.sequence).map(RestoreMark::ending_at));
    }
    let published = match unless_damaged(copy.0.witnessed().await)? {
        None => unless_damaged(copy.published_end().await)?.flatten().map(|end| end.sequence),
        watermark => watermark,
    };
    if let Some(published) = published {
        let newest = newest_readable(&copy, published).await?;
        let newest = newest.filter(|newest| !agrees || newest.sequence > best.sequence);
        marks.extend(newest.map(RestoreMark::passing));
    }
    Ok(marks)
}

/// Returns the position of the newest entry of `ledger` up to `upto` that can be read and matches its hash.
///
/// # Errors
///
/// Fails if the database cannot be reached.
pub async fn newest_sound_position(
    ledger: &dyn Ledger,
    upto: u64,
) -> Result<Option<LedgerPosition>> {
    let Some(copy) = open(ledger).await? else { return Ok(None) };
    newest_readable(&copy, upto).await
}

async fn newest_readable(copy: &LedgerCopy, upto: u64) -> Result<Option<LedgerPosition>> {
    let length = unless_damaged(copy.0.head().await)?.map_or(upto, |head| head.sequence);
    let newest = unless_damaged(newest_sound(copy, upto.min(length)).await)?;
    Ok(newest.filter(|position| position.sequence > 0))
}
