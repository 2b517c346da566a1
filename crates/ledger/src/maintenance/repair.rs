//! Replaces a ledger's damaged entries with sound ones from another copy.

use super::{CheckReport, Corrections, LedgerCopy, check};
use crate::{LedgerError, Location, Result, postgres, sqlite};

/// Repairs the ledger at `url`, which may be in use, from `source`. Returns how many entries were
/// replaced, and a fresh check of the ledger.
///
/// An entry is taken only if it has the hash that the ledger's own chain expects there, so no
/// source can change what was published.
///
/// # Errors
///
/// Fails if either database cannot be reached, or the ledger cannot be written. An entry that the
/// source cannot supply stays in the report as damaged.
pub async fn repair(url: &str, source: &LedgerCopy) -> Result<(usize, CheckReport)> {
    let ledger = LedgerCopy::open(url).await?;
    let found = check(&ledger).await?;
    let mut entries = Vec::<crate::LedgerRecord>::new();
    // Going backwards, the next entry is sound or already replaced, and names this one's hash.
    for &sequence in found.damaged_entries.iter().rev() {
        let Some(candidate) = source.entry(sequence).await?.filter(|e| e.is_sound()) else {
            continue;
        };
        let next = match entries.last().filter(|next| next.position.sequence == sequence + 1) {
            Some(next) => Some(next.clone()),
            None => ledger.entry(sequence + 1).await?,
        };
        let is_expected = next.is_some_and(|next| next.previous == candidate.position.hash)
            || ledger.entry(sequence).await?.is_some_and(|stored| {
                stored.position == candidate.position
                    || (stored.previous, stored.content.digest())
                        == (candidate.previous, candidate.content.digest())
            });
        if is_expected {
            entries.push(candidate);
        }
    }

    // A directory that no process had open is read without locks, and would not show the changes.
    drop(ledger);
    let replaced = entries.len();
    apply(url, Corrections { entries, ..Corrections::default() }).await?;
    // The counts and the claims follow from the entries, so they can be judged only now.
    let report = check(&LedgerCopy::open(url).await?).await?;
    if !report.damaged_entries.is_empty() || report.problems().is_empty() {
        return Ok((replaced, report));
    }
    let (counts, claims) = (report.wrong_counts, report.wrong_claims);
    apply(url, Corrections { entries: Vec::new(), counts, claims }).await?;
    Ok((replaced, check(&LedgerCopy::open(url).await?).await?))
}

async fn apply(url: &str, corrections: Corrections) -> Result<(), LedgerError> {
    match Location::parse(url)? {
        Location::Directory(directory) => sqlite::correct(directory, &corrections),
        Location::Postgres(url) => postgres::correct(url, &corrections).await,
    }
}
