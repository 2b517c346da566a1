//! Reads a copy's entries in order, and goes on past those that are damaged or cannot be read.

use cofit_core::LedgerPosition;

use super::{LedgerCopy, MAX_GAP, MAX_PAGE_BYTES, StoredEntry};
use crate::error::unless_damaged;
use crate::{LedgerError, LedgerRecord, Result};

/// An entry as far as it could be read, with what was wrong with it.
pub(super) struct WalkedEntry {
    pub stored: StoredEntry,
    /// Whether it matches its hash and follows the entry before it.
    pub is_sound: bool,
    /// Whether an ordinary read gives it so. If not, a coordinator cannot read it.
    pub is_intact: bool,
}

/// A position in a copy, from which every later sequence number gives exactly one entry.
pub(super) struct Walk<'a> {
    copy: &'a LedgerCopy,
    before: LedgerPosition,
    /// After a damaged entry, the hash that the next one should follow is not known.
    is_hash_known: bool,
    upto: u64,
    /// How many entries one read asks for. It shrinks near damage, which fails a whole read.
    span: u64,
}

impl<'a> Walk<'a> {
    pub(super) fn new(copy: &'a LedgerCopy, after: u64, upto: u64) -> Self {
        let before = LedgerPosition { sequence: after, ..LedgerPosition::default() };
        Self { copy, before, is_hash_known: after == 0, upto, span: upto }
    }

    /// Returns some more entries, or `None` at the end.
    pub(super) async fn next_page(&mut self) -> Result<Option<Vec<WalkedEntry>>> {
        let after = self.before.sequence;
        if after >= self.upto {
            return Ok(None);
        }
        let rows = self.read_rows().await?;
        let first = rows.first().map(|row| row.record.position.sequence);
        if let Some(sequence) = first.filter(|&first| first.saturating_sub(after) > MAX_GAP) {
            return Err(LedgerError::Corrupt(format!("entry {sequence} is out of order")));
        }
        let mut page = Vec::new();
        for stored in rows {
            if !self.is_next(&stored.record) {
                break;
            }
            self.step(&stored.record, true);
            page.push(WalkedEntry { stored, is_sound: true, is_intact: true });
        }
        if page.is_empty() {
            let stored = best_version(self.copy.0.salvage(after + 1).await?, self.before);
            let is_sound = self.is_next(&stored.record);
            self.step(&stored.record, is_sound);
            page.push(WalkedEntry { stored, is_sound, is_intact: false });
        }
        Ok(Some(page))
    }

    async fn read_rows(&mut self) -> Result<Vec<StoredEntry>> {
        let after = self.before.sequence;
        loop {
            let upto = self.upto.min(after.saturating_add(self.span));
            match unless_damaged(self.copy.0.page(after, upto, MAX_PAGE_BYTES).await)? {
                Some(rows) => {
                    self.span = self.span.saturating_mul(2);
                    return Ok(rows);
                }
                None if upto == after + 1 => return Ok(Vec::new()),
                None => self.span = (upto - after) / 2,
            }
        }
    }

    fn is_next(&self, record: &LedgerRecord) -> bool {
        record.position.sequence == self.before.sequence + 1
            && (record.previous == self.before.hash || !self.is_hash_known)
            && record.is_sound()
    }

    fn step(&mut self, record: &LedgerRecord, is_sound: bool) {
        (self.before, self.is_hash_known) = (record.position, is_sound);
    }
}

/// Chooses among versions of the entry after `before`: a sound one that follows it, any sound one,
/// the first, or else an empty record that keeps the entry's place.
pub(crate) fn best_version(versions: Vec<StoredEntry>, before: LedgerPosition) -> StoredEntry {
    let sequence = before.sequence + 1;
    let faults = |StoredEntry { record, .. }: &StoredEntry| match record.is_sound() {
        true => u8::from(record.previous != before.hash),
        false => 2,
    };
    let versions = versions.into_iter().filter(|entry| entry.record.position.sequence == sequence);
    let missing = || StoredEntry { record: LedgerRecord::unreadable(sequence), published: 0 };
    versions.min_by_key(faults).unwrap_or_else(missing)
}
