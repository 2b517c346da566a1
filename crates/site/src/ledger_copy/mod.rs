//! A site's copy of the ledger, from which a coordinator that has lost its database is refilled.
//!
//! Every site stores the whole log in a [`LogStore`]. It stores the rows of the scans whose keeper
//! it is in a [`RowStore`]. Each is a SQLite database under `history_dir/ledger`, so a large write
//! of rows never delays the log.
//!
//! Every call blocks, and every write is on the disk when it returns. Two rules hold for both stores.
//!
//! 1. Nothing sound is given up. Whatever fails its hash is missing, and the rest is still served. A
//!    damaged file is rebuilt from its sound rows, and only then set aside. It is never deleted.
//!    Only rows that five other sites have just vouched for, or that its own archive has, are deleted.
//! 2. A store counts only while its [`Health`] has no fault. Any error is a fault, and only a check
//!    that writes, syncs and verifies clears it.

mod check_position;
mod database;
mod error;
mod files;
mod health;
mod log;
mod rows;
mod salvage;
mod space;
#[cfg(test)]
mod tests;

use std::path::Path;

pub use self::error::CopyError;
pub use self::health::{Health, Verdict};
pub use self::log::{Gap, LogStore};
pub use self::rows::RowStore;
pub use self::space::{DEFAULT_QUOTA_BYTES, space_in};

/// The folder of `history_dir` that holds the copy.
pub const FOLDER: &str = "ledger";
const ROWS_FILE: &str = "rows.sqlite";
/// How much of a store one check verifies. Derived: with a check every ten seconds, the default quota
/// is read in six days.
const MAX_CHECKED_BYTES: usize = 4 << 20;

/// A site's copy of the ledger.
pub struct LedgerCopy {
    /// The log, and the state of its replication.
    pub log: LogStore,
    /// The bodies of the batches that this site keeps.
    pub rows: RowStore,
}

impl LedgerCopy {
    /// Describes the copy under `history_dir`, which takes no more rows once it has `quota_bytes`.
    /// Its files are opened or created when they are first used.
    pub fn new(history_dir: &Path, quota_bytes: u64) -> Self {
        let file = |name| Some(history_dir.join(FOLDER).join(name));
        Self {
            log: LogStore::new(file("log.sqlite")),
            rows: RowStore::new(file(ROWS_FILE), quota_bytes),
        }
    }

    /// Makes an empty copy in memory, for simulations.
    pub fn in_memory() -> Self {
        Self { log: LogStore::new(None), rows: RowStore::new(None, DEFAULT_QUOTA_BYTES) }
    }

    /// Returns whether either store has a fault. This does not wait for the disk.
    pub fn is_failing(&self) -> bool {
        [self.log.health(), self.rows.health()].iter().any(|it| it.verdict().fault.is_some())
    }

    /// Returns an independent copy in memory, which a simulation can use as an old disk.
    ///
    /// # Errors
    ///
    /// Fails if this copy cannot be read.
    pub fn snapshot(&self) -> Result<Self, CopyError> {
        Ok(Self { log: self.log.snapshot()?, rows: self.rows.snapshot()? })
    }
}
