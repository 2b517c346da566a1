//! Compares the databases that were set aside with the ledger that took their place.
//!
//! Such a database stays a part of the ledger until the new one has all that it had published. Until
//! then a check fails, a repair copies from it, and nothing deletes it or advises deleting it.

use cofit_core::LedgerPosition;

use super::LedgerCopy;
use super::fill::find_body;
use super::marks::unfinished_restore;
use crate::error::unless_damaged;
use crate::{Ledger, LedgerError, LedgerRecord, MissingBody, Result};

/// How many entries the search for a sound one tries in turn, before it takes longer steps. The value is
/// a choice: it exceeds the entries of a few damaged pages.
const MAX_SINGLE_STEPS: u64 = 256;

/// A database that was set aside.
pub struct SetAside {
    /// Its folder or schema.
    pub name: String,
    /// How much of it the present ledger has.
    pub coverage: Coverage,
    pub(super) copy: Option<LedgerCopy>,
}

/// How much a ledger's log has of the published entries of a database that was set aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coverage {
    /// It has them all.
    Whole,
    /// It has only their beginning. They end at this position.
    Unfinished(LedgerPosition),
    /// It has other entries in the place of some.
    Forked,
    /// The database is too damaged to tell.
    Unknown,
}

impl SetAside {
    /// Says what the ledger lacks, if this database is known to have more.
    pub fn problem(&self) -> Option<String> {
        let remedy = match self.coverage {
            Coverage::Whole | Coverage::Unknown => return None,
            Coverage::Unfinished(_) => "keep that until a repair or a refill has finished",
            Coverage::Forked => "if their loss was accepted, move that to an archive",
        };
        Some(format!("it lacks published entries of the database in {} ({remedy})", self.name))
    }
}

/// Compares `ledger` with each database that was set aside in its place, newest first.
///
/// # Errors
///
/// Fails if the ledger cannot be reached.
pub async fn set_aside_databases(ledger: &LedgerCopy) -> Result<Vec<SetAside>> {
    let mut databases = Vec::new();
    for (name, copy) in open_all(ledger).await? {
        let coverage = match &copy {
            Some(copy) => coverage(ledger, copy).await.unwrap_or(Coverage::Unknown),
            None => Coverage::Unknown,
        };
        databases.push(SetAside { name, coverage, copy });
    }
    Ok(databases)
}

pub(super) async fn open_all(ledger: &LedgerCopy) -> Result<Vec<(String, Option<LedgerCopy>)>> {
    let mut copies = Vec::new();
    for name in ledger.set_aside_names().await? {
        let copy = ledger.0.open_set_aside(&name).await.ok();
        copies.push((name, copy.map(LedgerCopy)));
    }
    Ok(copies)
}

/// Returns how much `ledger` has of what `old` has published.
pub(super) async fn coverage(ledger: &LedgerCopy, old: &LedgerCopy) -> Result<Coverage> {
    let Some(published) = old.published_end().await?.map(|end| end.sequence) else {
        return Ok(Coverage::Unknown);
    };
    let newest = match unless_damaged(newest_sound(old, published).await)? {
        Some(newest) => newest,
        None => newest_sound(old, published.min(old.0.head().await?.sequence)).await?,
    };
    let head = ledger.0.head().await?;
    let shared = newest_sound(old, newest.sequence.min(head.sequence)).await?;
    let in_its_place = newest_sound(ledger, shared.sequence).await?;
    Ok(if in_its_place.sequence != shared.sequence {
        Coverage::Unknown
    } else if in_its_place != shared {
        Coverage::Forked
    } else if head.sequence < newest.sequence {
        Coverage::Unfinished(newest)
    } else if head.sequence < published {
        Coverage::Unknown
    } else {
        Coverage::Whole
    })
}

/// Returns the position of the newest entry up to `upto` that matches its hash.
///
/// A long stretch of damage is crossed by exponential search, which can miss a sound entry inside it.
pub(super) async fn newest_sound(copy: &LedgerCopy, upto: u64) -> Result<LedgerPosition> {
    if upto == 0 {
        return Ok(LedgerPosition::default());
    }
    let sound = async |sequence| {
        let record = copy.record(sequence).await?.filter(LedgerRecord::is_sound_without_body);
        Ok::<_, LedgerError>(record.map(|record| record.position))
    };
    let (mut low, mut high) = (upto, upto);
    let mut newest = loop {
        match sound(low).await? {
            Some(position) => break position,
            None if low == 1 => return Err(LedgerError::damaged_entry(upto)),
            None => high = low,
        }
        // The step shrinks again near the start, whose first entry may be damaged too.
        let step = (upto - low).saturating_sub(MAX_SINGLE_STEPS);
        low -= step.min(low / 2).max(1);
    };
    while high - low > 1 {
        let middle = low.midpoint(high);
        match sound(middle).await? {
            Some(position) => (newest, low) = (position, middle),
            None => high = middle,
        }
    }
    Ok(newest)
}

/// Returns a database whose replacement by `ledger` was interrupted, with its newest published entry.
///
/// # Errors
///
/// Fails if the ledger cannot be reached.
pub async fn unfinished_replacement(
    ledger: &dyn Ledger,
) -> Result<Option<(String, LedgerPosition)>> {
    let Some(location) = ledger.location() else { return Ok(None) };
    let databases = set_aside_databases(&LedgerCopy::open_at(location).await?).await?;
    Ok(databases.into_iter().find_map(|database| match database.coverage {
        Coverage::Unfinished(published) => Some((database.name, published)),
        _ => None,
    }))
}

/// Fails if `ledger` has only the beginning of a database that it was to replace, or of a backup.
pub(super) async fn require_finished(ledger: &LedgerCopy) -> Result<()> {
    let databases = unless_damaged(set_aside_databases(ledger).await)?.unwrap_or_default();
    let unfinished = databases.iter().find(|old| matches!(old.coverage, Coverage::Unfinished(_)));
    unfinished
        .and_then(SetAside::problem)
        .or(unfinished_restore(ledger).await?)
        .map_or(Ok(()), |problem| Err(LedgerError::Corrupt(problem)))
}

/// Deletes the databases that `ledger` has replaced wholly, except for the newest, which shows what
/// went wrong. `ledger` must just have been found sound, with all of its rows. `names` are those
/// from before that check, which show whether the ledger itself has been set aside since.
///
/// A database stays while it has one of the `retired` bodies that `ledger` lacks, since it may be their last copy.
pub(super) async fn delete_replaced(
    ledger: &LedgerCopy,
    names: &[String],
    retired: &[MissingBody],
) -> Result<()> {
    let databases = set_aside_databases(ledger).await?;
    if ledger.set_aside_names().await? != names {
        return Ok(());
    }
    for SetAside { name, coverage, copy } in databases.into_iter().skip(1) {
        if let (Coverage::Whole, Some(copy)) = (coverage, copy)
            && !has_any_body(copy, retired).await
        {
            ledger.0.delete_set_aside(&name).await?;
            tracing::info!("deleted {name}, since the ledger has all that it had published");
        }
    }
    Ok(())
}

/// Returns whether `copy` has one of the `bodies`, and closes it.
async fn has_any_body(copy: LedgerCopy, bodies: &[MissingBody]) -> bool {
    for wanted in bodies {
        if find_body(&[&copy], wanted).await.is_some() {
            return true;
        }
    }
    false
}

/// Looks for each of the `missing` bodies in the databases that `ledger` has set aside. Those may
/// have rows that the sites had not received yet, and are quicker to read.
pub async fn salvage(ledger: &dyn Ledger, missing: &[MissingBody]) -> Vec<Option<Vec<u8>>> {
    let opened =
        async { open_all(&LedgerCopy::open_at(ledger.location()?).await.ok()?).await.ok() };
    let opened = opened.await.unwrap_or_default();
    let copies = Vec::from_iter(opened.iter().filter_map(|(_, copy)| copy.as_ref()));
    let mut bodies = Vec::new();
    for wanted in missing {
        bodies.push(find_body(&copies, wanted).await);
    }
    bodies
}
