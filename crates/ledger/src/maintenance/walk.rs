//! Reads a copy's entries in order, and goes on past those that cannot be read.

use std::collections::VecDeque;

use super::LedgerCopy;
use crate::error::unless_damaged;
use crate::{LedgerRecord, Result};

/// The most bytes of bodies that one step holds in memory, unless a single entry is larger.
pub(super) const MAX_PAGE_BYTES: usize = 8 << 20;
pub(super) const MAX_PAGE_ENTRIES: usize = 1000;

/// A reader of one copy's entries up to a sequence number, which reads ahead.
pub(super) struct Walk<'a> {
    pub copy: &'a LedgerCopy,
    upto: u64,
    ahead: VecDeque<LedgerRecord>,
    /// How many entries one read asks for. It shrinks near damage, which fails a whole read.
    span: u64,
}

impl<'a> Walk<'a> {
    pub(super) fn new(copy: &'a LedgerCopy, upto: u64) -> Self {
        Self { copy, upto, ahead: VecDeque::new(), span: MAX_PAGE_ENTRIES as u64 }
    }

    /// Returns an entry that matches its own hash, though it may lack its body. Each call must ask
    /// for a later entry than the last.
    pub(super) async fn record(&mut self, sequence: u64) -> Result<Option<LedgerRecord>> {
        while self.ahead.front().is_some_and(|record| record.position.sequence != sequence) {
            self.ahead.pop_front();
        }
        if self.ahead.is_empty() && sequence <= self.upto {
            self.ahead = self.read_after(sequence - 1).await?.into();
        }
        let record = self.ahead.pop_front().filter(|record| record.position.sequence == sequence);
        Ok(record.filter(LedgerRecord::is_sound_without_body))
    }

    async fn read_after(&mut self, after: u64) -> Result<Vec<LedgerRecord>> {
        loop {
            let upto = self.upto.min(after + self.span);
            match unless_damaged(self.copy.0.page(after, upto, MAX_PAGE_BYTES).await)? {
                Some(rows) => {
                    self.span = (self.span * 2).min(MAX_PAGE_ENTRIES as u64);
                    return Ok(rows);
                }
                None if upto == after + 1 => return Ok(Vec::new()),
                None => self.span = (upto - after) / 2,
            }
        }
    }
}
