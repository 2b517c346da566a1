//! Backs up, restores and repairs a ledger by copying verified entries.
//!
//! The hash chain depends only on the entries, so one ledger's entries give the same positions in
//! another, whichever back ends the two use.

use std::path::Path;

use cofit_core::{LedgerPosition, LogEntry};

use super::check::check_database;
use super::fill::{Search, fill};
use super::lost_rows::{carry_over, is_backup};
use super::marks::{RestoreMark, mark_as_current, restored_length, unfinished_restore};
use super::mend::mend;
use super::read_back::ReadBack;
use super::set_aside::{coverage, require_finished};
use super::walk::{MAX_PAGE_BYTES, MAX_PAGE_ENTRIES, Walk};
use super::{
    CheckReport, Coverage, LedgerCopy, check_complete, lacks_hash, require_current,
    set_aside_databases,
};
use crate::error::unless_damaged;
use crate::record::BATCH;
use crate::sqlite::{finish_replacement, forget_head, record_head};
use crate::{ArchiveStep, Ledger, LedgerError, LedgerRecord, Location, Result};

/// Copies a ledger into an embedded ledger in `directory`, reads the copy back, and returns its head.
/// If the directory holds an earlier backup, only what that lacks is copied, and of a large one only a
/// part is read again.
///
/// # Errors
///
/// Returns [`LedgerError::Corrupt`] if the backup has published entries that the source lacks. It
/// also does so if an entry could not be copied, after it has copied all that it can verify. It
/// returns [`LedgerError::Unsuitable`] after copying a database that is empty, or is a standby's.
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
    let target = destination.open().await?;
    if let Some(shared) = end_before_dropped_tail(&*target, source).await? {
        forget_head(directory)?;
        record_head(directory, shared)?;
        target.drop_tail(target.head().await?, shared.sequence).await?;
        tracing::warn!(
            "the backup's entries after entry {} were never published, so they have moved to its table \
             `dropped_entries`",
            shared.sequence
        );
    }
    let head = loop {
        copy_news(source, &*target, directory).await?;
        match read_back(source, &*target, directory).await {
            // Rows that were deleted during the copy are explained by an entry that it did not reach.
            Err(LedgerError::Corrupt(_)) if has_later_step(source, &*target).await? => {}
            head => break head,
        }
    };
    require_finished(source).await?;
    let head = head?;
    require_current(source).await?;
    if head.sequence == 0 {
        let reason = "the database is empty; back up that of the coordinator that leads";
        return Err(LedgerError::Unsuitable(reason.into()));
    }
    Ok(head)
}

/// Adds the entries that a backup lacks, and records where it then ends.
async fn copy_news(source: &LedgerCopy, target: &dyn Ledger, directory: &Path) -> Result<()> {
    let destination = Location::Directory(directory);
    // A source that has lost only unpublished entries has nothing to add to the backup's log.
    let head = source.0.head().await?;
    let published = unless_damaged(source.0.witnessed().await)?.unwrap_or(0);
    let lost_entries =
        target.witnessed().await?.max(published).max(1)..target.head().await?.sequence;
    if lost_entries.end == 0 {
        // A first backup that is interrupted must not pass for a whole one.
        let published = source.published_end().await?;
        record_head(directory, published.filter(|it| it.sequence > head.sequence).unwrap_or(head))?;
    }
    if !lost_entries.contains(&head.sequence) || !target.contains(head).await? {
        replay(source, target).await?;
        // An end that only a watermark showed counts no longer than the source shows it.
        let recorded = LedgerCopy::open_at(destination).await?.recorded_end().await?;
        if lacks_hash(recorded) && source.lost_end().await?.is_none() {
            forget_head(directory)?;
        }
    }
    record_head(directory, target.head().await?)
}

/// Returns whether `source` has retired or recalled a scan since the last entry of `backup`.
async fn has_later_step(source: &LedgerCopy, backup: &dyn Ledger) -> Result<bool> {
    let upto = unless_damaged(source.0.head().await)?.unwrap_or_default().sequence;
    let mut later = Chain::new(&[source], backup.head().await?, upto).await?;
    while let Some(record) = later.next().await? {
        if ArchiveStep::of(&record).is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Copies a backup into the ledger at `url`, reads that back, and returns its head.
///
/// The ledger must be empty, or an older state of the one that was backed up.
///
/// # Errors
///
/// Returns [`LedgerError::Corrupt`] if the ledger has entries that the backup lacks. It also does so
/// if an entry could not be copied, after it has copied all that it can verify.
pub async fn restore(backup: &LedgerCopy, url: &str) -> Result<LedgerPosition> {
    let destination = Location::parse(url)?;
    require_another_place(backup, destination)?;
    let target = destination.open().await?;
    if backup.contains(target.head().await?).await? {
        RestoreMark::of(backup).await?.write(&*target).await?;
    }
    replay(backup, &*target).await?;
    let head = fill_and_check(backup, &*target, destination, "the restored ledger").await;
    require_finished(&LedgerCopy::open_at(destination).await?).await?;
    let head = head?;
    require_finished(backup).await?;
    if let Location::Directory(directory) = destination {
        forget_head(directory)?;
    }
    Ok(head)
}

/// Adds a copy's newer entries to a ledger of any kind, and returns the new head.
///
/// # Errors
///
/// Returns [`LedgerError::Corrupt`] if the ledger has entries that the copy lacks, or at the first
/// entry of the copy's log that is damaged.
pub async fn replay(source: &LedgerCopy, target: &dyn Ledger) -> Result<LedgerPosition> {
    let (head, held) = (source.0.head().await, target.head().await?);
    let upto = match unless_damaged(head.clone())? {
        Some(head) => head.sequence,
        None => source.published_end().await?.map_or_else(|| head.clone(), Ok)?.sequence,
    };
    if !source.contains(held).await? {
        return Err(LedgerError::Corrupt(format!(
            "the destination's entry {} is not in the source, which is older, damaged or another \
             consortium's. Nothing is ever overwritten, so copy into an empty directory or database",
            held.sequence
        )));
    }
    match Chain::new(&[source], held, upto).await?.copy_to(target).await? {
        reached if Ok(reached) == head => Ok(reached),
        reached => Err(LedgerError::Corrupt(format!(
            "entry {} of the source is damaged, so only the entries before it were copied",
            reached.sequence + 1
        ))),
    }
}

/// Repairs the ledger at `url` from `source`. Returns how many entries were replaced, and a fresh
/// check of the ledger.
///
/// Missing rows are filled in, even those of retired scans. After any other damage, the database is set aside and written again,
/// provided that the two copies together give the ledger's own chain. If that is interrupted, checks
/// fail until another repair has finished it.
///
/// # Errors
///
/// Fails if either database cannot be reached, or the ledger cannot be written. Damage that cannot
/// be mended stays in the report.
pub async fn repair(url: &str, source: &LedgerCopy) -> Result<(usize, CheckReport)> {
    let location = Location::parse(url)?;
    if let Location::Directory(directory) = location {
        finish_replacement(directory)?;
    }
    let damaged = LedgerCopy::open_at(location).await?;
    let found = check_database(&damaged).await?;
    let (mut unfinished, is_marked) = (Vec::new(), unfinished_restore(&damaged).await?.is_some());
    for old in set_aside_databases(&damaged).await? {
        let Some(copy) = old.copy else { continue };
        match old.coverage {
            Coverage::Unfinished(_) => {}
            // Only the mark shows that entries are missing which the old database cannot read.
            Coverage::Unknown if is_marked && matches!(copy.lost_end().await, Ok(Some(_))) => {}
            _ => continue,
        }
        if coverage(source, &copy).await == Ok(Coverage::Forked) {
            return Err(LedgerError::Unsuitable(format!(
                "the backup and the database in {} have different histories; if the loss of that \
                 database's was accepted, move it to an archive and restore the backup",
                old.name
            )));
        }
        unfinished.push(copy);
    }
    if found.is_usable() && !unfinished.is_empty() {
        finish_rebuild(&*location.open().await?, &unfinished, source).await?;
    } else if found.is_usable() && !found.absent_bodies().is_empty() {
        let (target, absent) = (location.open().await?, found.absent_bodies());
        fill(&*target, &absent, &[source, &damaged], Search::FlippedBits).await?;
    } else if !found.is_usable() && can_rebuild(&damaged, found.head, source).await? {
        rebuild(location, damaged, source).await?;
    }
    let repaired = LedgerCopy::open_at(location).await?;
    let mut report = check_complete(&repaired).await?;
    if report.is_usable() && !report.retired_bodies.is_empty() {
        carry_over(source, (&*location.open().await?, &repaired), &mut report).await?;
    }
    let lacking = |it: &CheckReport| it.damaged_entries().len() + it.retired_bodies.len();
    Ok((lacking(&found).saturating_sub(lacking(&report)), report))
}

/// Sets a damaged database aside, and writes a new one from it and from `source`.
async fn rebuild(location: Location<'_>, damaged: LedgerCopy, source: &LedgerCopy) -> Result<()> {
    let target = location.start()?;
    let recorded = unless_damaged(damaged.0.recorded_head().await)?.unwrap_or_default();
    let mut marks = RestoreMark::all_in(&damaged).await?;
    marks.extend(damaged.lost_end().await?.map(RestoreMark::ending_at));
    let place = target.set_aside(&marks).await?;
    if let (Location::Directory(directory), 1..) = (location, recorded.sequence) {
        record_head(directory, recorded)?;
    }
    tracing::warn!("the damaged database was set aside in {place}");
    let damaged = match location {
        // The connection follows the file. A new one may read a damaged page differently.
        Location::Directory(_) => Some(damaged),
        Location::Postgres(_) => {
            set_aside_databases(&damaged).await?.into_iter().next().and_then(|old| old.copy)
        }
    };
    finish_rebuild(&*target, damaged.as_slice(), source).await
}

/// Extends a new database with the entries and rows of the `old` ones and of `source`.
async fn finish_rebuild(
    target: &dyn Ledger,
    old: &[LedgerCopy],
    source: &LedgerCopy,
) -> Result<()> {
    let sources = Vec::from_iter(old.iter().chain([source]));
    RestoreMark::default().write(target).await?;
    for old in old {
        if let Some(end) = old.lost_end().await? {
            RestoreMark::ending_at(end).write(target).await?;
        }
    }
    let held = target.head().await?;
    if Chain::for_repair(&sources, held).await?.copy_to(target).await? != held {
        mark_as_current(target).await?;
    }
    fill(target, &target.missing_bodies(0, usize::MAX).await?, &sources, Search::FlippedBits)
        .await
        .map(drop)
}

/// Returns whether the entries of both copies make a chain that reaches the damaged one's `head`, and
/// has all that it had published.
async fn can_rebuild(
    damaged: &LedgerCopy,
    head: LedgerPosition,
    source: &LedgerCopy,
) -> Result<bool> {
    let mut chain = Chain::for_repair(&[damaged, source], LedgerPosition::default()).await?;
    let witnessed = unless_damaged(damaged.0.witnessed().await)?;
    let recorded = unless_damaged(damaged.0.recorded_head().await)?.unwrap_or_default().sequence;
    // If the head cannot be read, only the watermark or a backup's record says how far the ledger went.
    let is_end_known = witnessed.is_some() || recorded > 0;
    // Without a watermark the end is the head, whose number may be damaged.
    let published = damaged.published_end().await?.filter(|&end| end != head).unwrap_or_default();
    let end = recorded.max(restored_length(damaged).await?).max(published.sequence);
    let (own, mut has_head) = (damaged.record(head.sequence).await?, false);
    while let Some(record) = chain.next().await? {
        // Either the head's hash or its number may be what is damaged.
        let is_in_its_place = record.position.sequence == head.sequence
            && own.as_ref().is_none_or(|own| own.previous == record.previous);
        has_head |= record.position.hash == head.hash || is_in_its_place;
    }
    Ok((has_head || (head.sequence == 0 && is_end_known)) && chain.last.sequence >= end)
}

/// Returns the last entry that both share, if `backup` ends in unpublished entries and `source` has published
/// others instead.
async fn end_before_dropped_tail(
    backup: &dyn Ledger,
    source: &LedgerCopy,
) -> Result<Option<LedgerPosition>> {
    let (head, witnessed) = (backup.head().await?, backup.witnessed().await?);
    if witnessed == 0 || source.contains(head).await? {
        return Ok(None);
    }
    let compared = head.sequence.min(source.0.witnessed().await?);
    let (published, own) =
        (backup.position_at(witnessed).await?, backup.position_at(compared).await?);
    let other = source.record(compared).await?.filter(LedgerRecord::is_sound_without_body);
    let Some((published, other)) = published.zip(other) else { return Ok(None) };
    if own == Some(other.position) || !source.contains(published).await? {
        return Ok(None);
    }
    let mut shared = published;
    while let Some(next) = backup.position_at(shared.sequence + 1).await?
        && source.contains(next).await?
    {
        shared = next;
    }
    Ok(Some(shared))
}

/// Does what [`fill_and_check`] does for a backup, but reads all of it only if there is cause.
async fn read_back(
    source: &LedgerCopy,
    backup: &dyn Ledger,
    directory: &Path,
) -> Result<LedgerPosition> {
    backup.checkpoint().await?;
    // Only a whole check asks which of the absent rows another backup has lost.
    let advanced =
        if is_backup(source).await? { None } else { ReadBack::advance(backup, directory).await? };
    let read = match advanced {
        Some(read) => source.require_its_end().await.map(|()| read)?,
        None => {
            // Whatever is found now must fail the next backup too.
            ReadBack::forget(directory)?;
            let place = Location::Directory(directory);
            ReadBack::whole(fill_and_check(source, backup, place, "the backup").await?)
        }
    };
    read.write(directory).map(|()| read.head())
}

/// Reads a copy back, gives it the rows that it lacks, and fails unless it is then sound and its
/// source was whole.
async fn fill_and_check(
    source: &LedgerCopy,
    target: &dyn Ledger,
    destination: Location<'_>,
    name: &str,
) -> Result<LedgerPosition> {
    target.checkpoint().await?;
    let mut report = check_database(&LedgerCopy::open_at(destination).await?).await?;
    let absent = report.absent_bodies();
    if !absent.is_empty() && fill(target, &absent, &[source], Search::Sound).await? > 0 {
        report = check_database(&LedgerCopy::open_at(destination).await?).await?;
    }
    if report.is_usable() {
        carry_over(source, (target, &LedgerCopy::open_at(destination).await?), &mut report).await?;
    }
    source.require_its_end().await?;
    report.require_sound().map_err(|_| {
        LedgerError::Corrupt(format!("{name} is not sound: {}", report.problems().join("; ")))
    })
}

fn require_another_place(source: &LedgerCopy, destination: Location) -> Result<()> {
    if !source.0.is_at(destination) {
        return Ok(());
    }
    let reason = "the source and the destination are the same ledger; name another destination";
    Err(LedgerError::Unsuitable(reason.into()))
}

/// A verified chain, each of whose entries comes from the first of several copies that has it.
struct Chain<'a> {
    /// Each copy with its watermark.
    walks: Vec<(Walk<'a>, u64)>,
    last: LedgerPosition,
    /// The newest entry so far that its copy knew to be published.
    witnessed: u64,
    /// Whether an entry that no copy has is searched for a flipped bit.
    mends: bool,
}

impl<'a> Chain<'a> {
    async fn new(copies: &[&'a LedgerCopy], after: LedgerPosition, upto: u64) -> Result<Self> {
        let mut walks = Vec::new();
        for &copy in copies {
            let witnessed = unless_damaged(copy.0.witnessed().await)?.unwrap_or(0);
            walks.push((Walk::new(copy, upto), witnessed));
        }
        let witnessed = walks.first().map_or(0, |(_, witnessed)| after.sequence.min(*witnessed));
        Ok(Self { walks, last: after, witnessed, mends: false })
    }

    async fn for_repair(copies: &[&'a LedgerCopy], after: LedgerPosition) -> Result<Self> {
        Ok(Self { mends: true, ..Self::new(copies, after, u64::MAX).await? })
    }

    async fn next(&mut self) -> Result<Option<LedgerRecord>> {
        let sequence = self.last.sequence + 1;
        for (walk, witnessed) in &mut self.walks {
            if let Some(record) = walk.record(sequence).await?
                && record.previous == self.last.hash
            {
                let is_published = sequence <= *witnessed;
                return Ok(Some(self.take(record, is_published)));
            }
        }
        for (walk, witnessed) in if self.mends { &self.walks[..] } else { &[] } {
            if let Some(record) =
                walk.copy.record(sequence).await?.and_then(|it| mend(it, self.last))
            {
                let is_published = sequence <= *witnessed;
                return Ok(Some(self.take(record, is_published)));
            }
        }
        Ok(None)
    }

    fn take(&mut self, record: LedgerRecord, is_published: bool) -> LedgerRecord {
        self.last = record.position;
        if is_published {
            self.witnessed = self.last.sequence;
        }
        record
    }

    /// Copies entries until no copy has the next one, and returns the position that it has reached.
    async fn copy_to(mut self, target: &dyn Ledger) -> Result<LedgerPosition> {
        loop {
            let (after, mut bytes) = (self.last, 0);
            let (mut entries, mut bodies) = (Vec::<LogEntry>::new(), Vec::new());
            while bytes < MAX_PAGE_BYTES
                && entries.len() < MAX_PAGE_ENTRIES
                && let Some(LedgerRecord { position, content, .. }) = self.next().await?
            {
                bytes += content.body.len();
                entries.extend(content.log_entry());
                bodies.extend((content.kind == BATCH).then_some((position.sequence, content.body)));
            }
            if entries.is_empty() {
                target.confirm(self.witnessed).await?;
                return Ok(after);
            }
            target.import(after, entries, self.witnessed).await.map_err(|error| match error {
                LedgerError::Fenced => LedgerError::Unavailable(
                    "something else is writing to the destination; stop its coordinators".into(),
                ),
                error => error,
            })?;
            target.fill(bodies).await?;
        }
    }
}
