//! Reads a backup back, in a time that depends on what was added to it and not on its size.
//!
//! Each entry is read back once by the backup that copied it. Every backup also reads the next part of the
//! older entries, so that damage to them is found in time. Any doubt leads to a check of everything.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use cofit_core::LedgerPosition;

use super::LedgerCopy;
use super::lost_rows::marked_scans;
use super::walk::Walk;
use crate::archive_step::LatestSteps;
use crate::error::unless_damaged;
use crate::sqlite::{READ_BACK_FILE, database_bytes};
use crate::{ArchiveStage, ArchiveStep, Ledger, Result};

/// The least of its older part that a backup reads again. A smaller one is checked whole. The value is a choice:
/// it takes about a second.
const MIN_REREAD_BYTES: u64 = 256 << 20;
/// The most backups in which the whole of a larger one is read again. The value is a choice: a month of nights.
const MAX_RUNS_PER_PASS: u64 = 30;
/// What an entry is taken to weigh besides its body, since small ones cost more than their bytes.
const ENTRY_BYTES: u64 = 2 << 10;

/// How far a backup has been read back. Without this record, it is checked whole.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct ReadBack {
    /// Every entry up to this one was found sound, with its rows.
    sound_upto: LedgerPosition,
    /// The entry after which the next backup reads the older ones again.
    reread_upto: u64,
}

impl ReadBack {
    /// Describes a backup that has just been checked whole, and ends at `head`.
    pub(super) fn whole(head: LedgerPosition) -> Self {
        Self { sound_upto: head, reread_upto: 0 }
    }

    /// Reads the entries that `backup` has gained, and some older ones. It returns the new record if they
    /// are sound, and `None` if the whole backup must be checked.
    pub(super) async fn advance(backup: &dyn Ledger, directory: &Path) -> Result<Option<Self>> {
        let stored = fs::read(directory.join(READ_BACK_FILE)).unwrap_or_default();
        let Ok(earlier) = postcard::from_bytes::<Self>(&stored) else { return Ok(None) };
        if database_bytes(directory)? <= MIN_REREAD_BYTES {
            return Ok(None);
        }
        Ok(unless_damaged(earlier.read_on(backup, directory).await)?.flatten())
    }

    async fn read_on(self, backup: &dyn Ledger, directory: &Path) -> Result<Option<Self>> {
        let copy = &LedgerCopy::open_at(crate::Location::Directory(directory)).await?;
        copy.require_its_end().await?;
        let (head, older) = (copy.0.head().await?, self.sound_upto.sequence);
        let mut found = Findings::default();
        if !copy.contains(self.sound_upto).await?
            || !marked_scans(copy).await?.is_empty()
            || verify(copy, (older, head.sequence), u64::MAX, &mut found).await?.is_none()
            || found.has_recall
        {
            return Ok(None);
        }
        let start = if self.reread_upto < older { self.reread_upto } else { 0 };
        let share = (database_bytes(directory)? + ENTRY_BYTES * older).div_ceil(MAX_RUNS_PER_PASS);
        let reread = verify(copy, (start, older), share.max(MIN_REREAD_BYTES), &mut found).await?;
        if !lacks_only_retired_rows(backup, &found.lacking).await? {
            return Ok(None);
        }
        Ok(reread.map(|reread_upto| Self { sound_upto: head, reread_upto }))
    }

    /// Has the next backup checked whole.
    pub(super) fn forget(directory: &Path) -> Result<()> {
        Ok(fs::File::create(directory.join(READ_BACK_FILE))?.sync_all()?)
    }

    /// Returns the last entry that was read back.
    pub(super) fn head(self) -> LedgerPosition {
        self.sound_upto
    }

    /// Stores the record. It needs no sync, since an older or a broken one only causes more reading.
    pub(super) fn write(self, directory: &Path) -> Result<()> {
        let bytes = postcard::to_stdvec(&self).expect("integers serialise");
        Ok(fs::write(directory.join(READ_BACK_FILE), bytes)?)
    }
}

/// What the entries that were read say about their rows.
#[derive(Default)]
struct Findings {
    /// The scans of the batches that lack their bodies.
    lacking: BTreeSet<String>,
    /// Whether a scan has come back from its archives, so that older entries need their bodies again.
    has_recall: bool,
}

/// Returns whether the `lacking` scans are in archives, as are all whose bodies are marked as missing. It
/// removes those marks.
async fn lacks_only_retired_rows(backup: &dyn Ledger, lacking: &BTreeSet<String>) -> Result<bool> {
    if lacking.is_empty() && backup.missing_bodies(0, 1).await?.is_empty() {
        return Ok(true);
    }
    let (steps, mut after) = (LatestSteps::read(backup).await?, 0);
    while let Some(missing) = backup.missing_bodies(after, 1).await?.pop() {
        let step = steps.get(&missing.scan).filter(|it| it.stage() == ArchiveStage::Retired);
        let Some(step) = step else { return Ok(false) };
        if backup.settle_bodies(&missing.scan, step, false).await.is_err() {
            return Ok(false);
        }
        after = missing.sequence.max(after + 1);
    }
    Ok(lacking.iter().all(|scan| steps.excuse(scan)))
}

/// Verifies the first entries with `after < sequence <= upto` and their rows, until it has read `max_bytes`.
/// It returns how far it came, or `None` if an entry is damaged.
async fn verify(
    copy: &LedgerCopy,
    (after, upto): (u64, u64),
    max_bytes: u64,
    found: &mut Findings,
) -> Result<Option<u64>> {
    let mut previous = copy.record(after).await?.filter(|_| after > 0).map(|it| it.position.hash);
    let (mut walk, mut sequence, mut bytes) = (Walk::new(copy, upto), after, 0);
    while sequence < upto && bytes < max_bytes {
        sequence += 1;
        let Some(record) = walk.record(sequence).await? else { return Ok(None) };
        let missing = record.missing_body();
        let has_damaged_rows = missing.is_some() && !record.content.body.is_empty();
        if record.previous != previous.unwrap_or_default() || has_damaged_rows {
            return Ok(None);
        }
        found.lacking.extend(missing.map(|body| body.scan));
        found.has_recall |=
            ArchiveStep::of(&record).is_some_and(|it| it.1.stage() != ArchiveStage::Retired);
        previous = Some(record.position.hash);
        bytes += ENTRY_BYTES + record.content.body.len() as u64;
    }
    Ok(Some(sequence))
}
