//! Replaces a ledger's damaged entries with sound ones from another copy.

use super::{CheckReport, Corrections, LedgerCopy, StoredEntry, check};
use crate::error::unless_damaged;
use crate::{LedgerRecord, Location, Result, postgres, sqlite};

/// Repairs the ledger at `url`, which may be in use, from `source`. Returns how many entries were
/// replaced, and a fresh check of the ledger.
///
/// An entry is taken only if it has the hash that the ledger's own chain expects there, so no
/// source can change what was published.
///
/// # Errors
///
/// Fails if either database cannot be reached, or the ledger cannot be written. Damage that cannot
/// be mended stays in the report.
pub async fn repair(url: &str, source: &LedgerCopy) -> Result<(usize, CheckReport)> {
    let location = Location::parse(url)?;
    let ledger = LedgerCopy::open_at(location).await?;
    let mut found = check(&ledger).await?;
    if let Location::Postgres(url) = location
        && (found.has_unreadable_bodies || !found.structural_damage.is_empty())
    {
        postgres::rebuild_indices(url).await?;
        found = check(&ledger).await?;
    }
    let mut entries = Vec::<StoredEntry>::new();
    // Going backwards, the next entry is sound or already replaced, and names this one's hash.
    for &sequence in found.damaged_entries.iter().rev() {
        let next = match entries.last().filter(|e| e.record.position.sequence == sequence + 1) {
            Some(next) => next.record.clone(),
            None => ledger.entry(sequence + 1).await?.record,
        };
        entries.extend(replacement(&ledger, source, sequence, &next).await?);
    }

    // A directory that no process had open is read without locks, and would not show the changes.
    drop(ledger);
    let mut replaced = 0;
    if !entries.is_empty() || !found.structural_damage.is_empty() {
        let is_every_entry = entries.len() == found.damaged_entries.len();
        let last = Some(found.head.sequence).filter(|_| is_every_entry);
        replaced = apply(location, Corrections { entries, last, ..Corrections::default() }).await?;
    }
    Ok((replaced, correct_derived_values(location).await?))
}

/// Replaces those of a backup's `damaged` entries that a failed read has cut short, if `source` now
/// has them whole, and returns their number. Other damage stays, since the backup's disk may be failing.
pub(super) async fn complete_entries(
    location: Location<'_>,
    source: &LedgerCopy,
    damaged: Vec<u64>,
) -> Result<usize> {
    if damaged.is_empty() {
        return Ok(0);
    }
    let (backup, mut entries) = (LedgerCopy::open_at(location).await?, Vec::<StoredEntry>::new());
    for sequence in damaged.into_iter().rev() {
        let next = match entries.last().filter(|e| e.record.position.sequence == sequence + 1) {
            Some(next) => next.record.clone(),
            None => backup.entry(sequence + 1).await?.record,
        };
        let (held, offered) = (backup.entry(sequence).await?.record, source.entry(sequence).await?);
        let (part, whole) = (&held.content.body, &offered.record.content.body);
        let is_cut_short = part.len() < whole.len() && whole.starts_with(part);
        if is_cut_short && belongs(&offered.record, &held, &next) {
            entries.push(offered);
        }
    }
    drop(backup);
    if entries.is_empty() {
        return Ok(0);
    }
    apply(location, Corrections { entries, ..Corrections::default() }).await
}

/// Returns whether `candidate` is sound, and is what the chain expects in the place of `stored`.
fn belongs(candidate: &LedgerRecord, stored: &LedgerRecord, next: &LedgerRecord) -> bool {
    let is_expected = next.previous == candidate.position.hash
        || stored.position == candidate.position
        || (stored.previous, stored.content.digest())
            == (candidate.previous, candidate.content.digest());
    candidate.is_sound() && is_expected
}

/// Finds the entry that belongs at `sequence`, in the source or in what is left of it in the ledger.
async fn replacement(
    ledger: &LedgerCopy,
    source: &LedgerCopy,
    sequence: u64,
    next: &LedgerRecord,
) -> Result<Option<StoredEntry>> {
    let (own, offered) = (ledger.entry(sequence).await?, source.entry(sequence).await?);
    if belongs(&offered.record, &own.record, next) {
        return Ok(Some(offered));
    }
    let Some(record) = own.record.corrected() else { return Ok(None) };
    let mut is_in_chain = next.previous == record.position.hash;
    if !is_in_chain && !next.is_sound() {
        let before = ledger.entry(sequence - 1).await?.record;
        let is_before = |before: &LedgerRecord| before.position.hash == record.previous;
        is_in_chain = is_before(&before) || before.corrected().as_ref().is_some_and(is_before);
    }
    Ok(is_in_chain.then_some(StoredEntry { record, published: own.published }))
}

/// Checks a ledger, corrects the counts and the claims as far as its entries prove them wrong, and
/// returns a check of the outcome.
pub(super) async fn correct_derived_values(location: Location<'_>) -> Result<CheckReport> {
    let report = check(&LedgerCopy::open_at(location).await?).await?;
    // The sound batches give only a lower limit while another entry may be a batch too.
    let is_whole = report.damaged_entries.is_empty() && !report.lacks_newest_entries;
    let counts = report.wrong_counts.iter().filter(|count| is_whole || count.is_too_low);
    let counts: Vec<_> = counts.map(|count| (count.sequence, count.right)).collect();
    let derives_claims = is_whole && report.has_wrong_claims;
    if counts.is_empty() && !derives_claims {
        return Ok(report);
    }
    apply(location, Corrections { counts, derives_claims, ..Corrections::default() }).await?;
    check(&LedgerCopy::open_at(location).await?).await
}

/// Returns how many entries were replaced. Damage that stops a correction changes nothing, and the
/// next check reports it.
async fn apply(location: Location<'_>, corrections: Corrections) -> Result<usize> {
    let replaced = match location {
        Location::Directory(directory) => {
            sqlite::correct(directory, &corrections).map(|()| corrections.entries.len())
        }
        Location::Postgres(url) => postgres::correct(url, &corrections).await,
    };
    Ok(unless_damaged(replaced)?.unwrap_or(0))
}
