//! Backs up and restores a ledger by copying its entries.
//!
//! The hash chain depends only on the entries, so one ledger's entries give the same positions in
//! another, whichever back ends the two use. A damaged entry is copied as it is, and one that cannot
//! be read leaves an empty one in its place, so that a repair can mend the copy later.

use std::collections::BTreeSet;
use std::path::Path;

use cofit_core::LedgerPosition;

use super::check::{describe_structural_damage, rolled_back};
use super::repair::{complete_entries, correct_derived_values};
use super::walk::Walk;
use super::{Extent, LedgerCopy, StoredEntry};
use crate::error::unless_damaged;
use crate::record::BATCH;
use crate::{Ledger, LedgerError, LedgerRecord, Location, Result, SqliteLedger, postgres, sqlite};

/// Copies a ledger into an embedded ledger in `directory`, reads the whole copy back, and returns
/// its head. If the directory holds an earlier backup, only new entries are copied, and those that
/// could then not be read to their end.
///
/// # Errors
///
/// Returns [`LedgerError::Corrupt`] if the backup has witnessed entries that the source lacks. It
/// also does so if either is damaged, or the source was rolled back, but only after it has copied
/// every entry: one damaged entry must not leave the later ones without a backup.
pub async fn backup(source: &LedgerCopy, directory: &Path) -> Result<LedgerPosition> {
    if !matches!(Location::parse(&directory.to_string_lossy()), Ok(Location::Directory(_))) {
        return Err(LedgerError::Unsuitable(
            "a backup is a directory, and not a URL. To fill a database, back up into a directory \
             and run `cofit ledger restore` with that"
                .into(),
        ));
    }
    let destination = Location::Directory(directory);
    require_another_place(source, destination)?;
    let mut extent = source.extent().await?;
    let target = SqliteLedger::open(directory).await?;
    let (held, shared) = compare(source, extent.last, destination, &target).await?;
    // Otherwise the source is merely shorter, as after damage to its newest entries.
    let has_other_entries = shared < held.min(extent.last);
    if shared < held {
        // A member that a failover left behind can have commits that were never acknowledged. They
        // give way only once the sites have witnessed other entries in their place.
        if !has_other_entries
            || shared < target.witnessed().await?.max(1)
            || extent.witnessed <= shared
        {
            return Err(not_in_source(shared + 1));
        }
        sqlite::set_aside(directory, shared)?;
        tracing::warn!(
            "the backup's entries {} to {held} were never witnessed, and the ledger has others in \
             their place; they are kept in the backup's table `set_aside`",
            shared + 1
        );
    }
    unless_damaged(source.clear_settled_note(&target).await)?;
    source.copy_note_to(&target).await?;
    copy_entries(source, shared, &mut extent, destination, &target).await?;

    let mut report = correct_derived_values(destination).await?;
    // The entries that were copied just now have had their chance.
    let earlier = report.damaged_entries.iter().copied().filter(|&sequence| sequence <= shared);
    let completed = complete_entries(destination, source, earlier.collect()).await?;
    if completed > 0 {
        tracing::warn!("{completed} entries that the backup had only in part were copied again");
        report = correct_derived_values(destination).await?;
    }
    let mut problems = Vec::new();
    if report.require_sound().is_err() {
        problems.push(format!(
            "the backup in {} is not sound: {}. It has every entry that could be read, and `cofit \
             ledger check` shows whether the ledger itself has the same damage",
            directory.display(),
            report.problems().join("; ")
        ));
    }
    problems.extend(source_damage("the ledger", &extent));
    if extent.damage.is_empty() {
        problems.extend(source.missing_position().await?.map(rolled_back));
    }
    outcome(report.head, problems)
}

/// Copies a backup into the ledger at `url`, reads that back, and returns its head.
///
/// The ledger must be empty, or an older state of the one that was backed up.
///
/// # Errors
///
/// Returns [`LedgerError::Corrupt`] if the ledger has entries that the backup lacks. It also does so
/// if either is damaged, but only after it has copied every entry.
pub async fn restore(backup: &LedgerCopy, url: &str) -> Result<LedgerPosition> {
    let destination = Location::parse(url)?;
    require_another_place(backup, destination)?;
    let mut extent = backup.extent().await?;
    let target = crate::open(url).await?;
    let (held, shared) = compare(backup, extent.last, destination, &*target).await?;
    if shared < held {
        return Err(not_in_source(shared + 1));
    }
    if let Location::Postgres(url) = destination
        && held < extent.last
    {
        // If a page was lost, the indices still point at the places that the new rows will take.
        postgres::rebuild_indices(url).await?;
    }
    backup.copy_note_to(&*target).await?;
    copy_entries(backup, held, &mut extent, destination, &*target).await?;

    let mut report = correct_derived_values(destination).await?;
    // Whether the ledger is new enough is for a coordinator and the sites to say.
    report.missing_position = None;
    let mut problems = Vec::new();
    if report.require_sound().is_err() {
        problems.push(format!(
            "the ledger has every entry of the backup that could be read, but is not sound: {}. A \
             coordinator serves the rest meanwhile; see \"Damage\" in docs/ledger.md",
            report.problems().join("; ")
        ));
    }
    problems.extend(source_damage("the backup", &extent));
    outcome(report.head, problems)
}

/// Appends a sound copy's entries to an empty ledger of any kind, and returns the new head.
///
/// # Errors
///
/// Returns [`LedgerError::Corrupt`] at the first damaged entry, or if the ledger was not empty.
pub async fn replay(backup: &LedgerCopy, ledger: &dyn Ledger) -> Result<LedgerPosition> {
    let (witnessed, head) = (backup.0.witnessed().await?, backup.0.head().await?);
    let mut walk = Walk::new(backup, 0, head.sequence);
    while let Some(page) = walk.next_page().await? {
        if let Some(damaged) = page.iter().find(|entry| !entry.is_sound) {
            let sequence = damaged.stored.record.position.sequence;
            return Err(LedgerError::damaged(format!("entry {sequence} of the backup is damaged")));
        }
        let entries = page.into_iter().map(|entry| entry.stored.record.into_entry());
        ledger.append(None, entries.collect()).await?;
    }
    let reached = ledger.confirm(witnessed).await?.head;
    if reached == head { Ok(head) } else { Err(not_in_source(reached.sequence)) }
}

fn require_another_place(source: &LedgerCopy, destination: Location) -> Result<()> {
    if !source.0.is_at(destination) {
        return Ok(());
    }
    let reason = "the source and the destination are the same ledger; name another destination";
    Err(LedgerError::Unsuitable(reason.into()))
}

/// Returns how many entries the destination has, and how many of them the source has too. Where an
/// entry is damaged in either, the one before it decides.
async fn compare(
    source: &LedgerCopy,
    source_last: u64,
    destination: Location<'_>,
    target: &dyn Ledger,
) -> Result<(u64, u64)> {
    let (held, copy) = (target.head().await?.sequence, LedgerCopy::open_at(destination).await?);
    let mut shared = held.min(source_last);
    // Below the watermark it is enough to know that the two differ.
    let witnessed = target.witnessed().await?;
    for sequence in (1..=shared).rev() {
        let (ours, theirs) = (copy.entry(sequence).await?, source.entry(sequence).await?);
        if !ours.record.is_sound() || !theirs.record.is_sound() {
            continue;
        }
        if ours.record.position == theirs.record.position {
            break;
        }
        shared = sequence - 1;
        if shared < witnessed {
            break;
        }
    }
    Ok((held, shared))
}

/// Copies the entries after `after`, and adds the damage that it meets to `extent`.
async fn copy_entries(
    source: &LedgerCopy,
    after: u64,
    extent: &mut Extent,
    destination: Location<'_>,
    target: &dyn Ledger,
) -> Result<()> {
    let (mut walk, mut reached) = (Walk::new(source, after, extent.last), after);
    let mut names = BTreeSet::new();
    loop {
        let page = match walk.next_page().await {
            Ok(Some(page)) => page,
            Ok(None) => break,
            Err(LedgerError::Corrupt(damage)) => {
                extent.damage.push(damage);
                break;
            }
            Err(error) => return Err(error),
        };
        reached += page.len() as u64;
        let mut page: Vec<StoredEntry> = page.into_iter().map(|entry| entry.stored).collect();
        for StoredEntry { record, .. } in &mut page {
            disown_doubtful_batch(source, record, &mut names).await?;
        }
        match destination {
            Location::Directory(directory) => {
                sqlite::add_copies(directory, &page, extent.witnessed.min(reached))?
            }
            Location::Postgres(url) => postgres::add_copies(url, &page).await?,
        }
    }
    target.confirm(extent.witnessed.min(reached)).await.map(drop)
}

/// Turns a damaged batch into an entry of unknown kind, if its scan's id may be what is damaged. The
/// copy has no claims for it, so its true scan would otherwise publish those variants again.
///
/// `names` collects the parts of the sound entries' keys, among which are the scans' ids.
async fn disown_doubtful_batch(
    source: &LedgerCopy,
    record: &mut LedgerRecord,
    names: &mut BTreeSet<String>,
) -> Result<()> {
    let Some(name) = &record.content.name else { return Ok(()) };
    if record.is_sound() {
        names.extend(name.split('/').map(String::from));
    } else if record.content.kind == BATCH && !names.contains(name) {
        let claims = unless_damaged(source.0.claim_sums().await)?.unwrap_or_default().0;
        names.extend(claims.into_keys());
        if !names.contains(name) {
            (record.content.kind, record.content.name) = (String::new(), None);
        }
    }
    Ok(())
}

fn source_damage(source: &str, extent: &Extent) -> Option<String> {
    let damage = describe_structural_damage(extent.damage.first()?);
    Some(format!("all that could be read of {source} was copied, but {damage}"))
}

fn outcome(head: LedgerPosition, problems: Vec<String>) -> Result<LedgerPosition> {
    if problems.is_empty() { Ok(head) } else { Err(LedgerError::Corrupt(problems.join("; "))) }
}

fn not_in_source(sequence: u64) -> LedgerError {
    LedgerError::Corrupt(format!(
        "the destination's entry {sequence} is not in the source, so the source was rolled back, \
         or one of them is damaged or another consortium's. Nothing is ever overwritten: run \
         `cofit ledger check` on both. If the source has lost its newest entries, restore the \
         destination into an empty place; otherwise copy into an empty directory or database"
    ))
}
