//! Remembers how far the periodic checks of a store have come, so that restarts do not keep them from its end.

use std::fs;
use std::path::{Path, PathBuf};

/// The id or sequence number after which a store's next check begins, in a file beside its database.
///
/// The file is only a hint, and is not synced. A pass that began at it does not count as a whole one.
#[derive(Default)]
pub(super) struct CheckPosition {
    /// What the file has, once it has been read.
    stored: Option<u64>,
    is_resumed: bool,
}

impl CheckPosition {
    /// Returns the position that the last process left, but only at the first call.
    pub(super) fn resume(&mut self, database: Option<&Path>) -> Option<u64> {
        if self.stored.is_some() {
            return None;
        }
        let text = database.and_then(|it| fs::read_to_string(file_of(it)).ok());
        let position = *self.stored.insert(text.and_then(|it| it.parse().ok()).unwrap_or(0));
        self.is_resumed = position > 0;
        Some(position)
    }

    /// Returns whether the present pass has left out the store's beginning.
    pub(super) fn is_resumed(&self) -> bool {
        self.is_resumed
    }

    /// Records where the next check begins, and returns whether a whole pass has ended.
    pub(super) fn advance(&mut self, database: Option<&Path>, position: u64) -> bool {
        if let Some(database) = database.filter(|_| self.stored.replace(position) != Some(position))
        {
            fs::write(file_of(database), position.to_string()).ok();
        }
        position == 0 && !std::mem::take(&mut self.is_resumed)
    }
}

fn file_of(database: &Path) -> PathBuf {
    database.with_extension("sqlite-checked")
}
