//! Checks, backs up, restores and repairs a ledger.
//!
//! These operations read a [`LedgerCopy`]: any database that holds the entries, opened without
//! creating or writing anything. It may be a backup, a replica or a directory on a read-only disk.

mod check;
mod copy;
mod end;
mod fill;
mod lost_rows;
mod marks;
mod mend;
mod read_back;
mod scrub;
mod set_aside;
mod successor;
mod walk;

use std::path::Path;

use async_trait::async_trait;
use cofit_core::LedgerPosition;

pub use check::{CheckReport, check, check_complete};
pub use copy::{backup, repair, replay, restore};
pub use end::{lacks_hash, missing_end};
pub use marks::{
    LEADER_MARK_INTERVAL, RestoreMark, SHARING_PREFIX, forget_restores, is_still_leading,
    mark_as_behind, mark_as_current, remove_leader_mark, renew_leader_mark, require_current,
    restored_positions,
};
pub use scrub::scrub;
pub use set_aside::{Coverage, SetAside, salvage, set_aside_databases, unfinished_replacement};
pub use successor::{marks_beyond, marks_for_successor, newest_sound_position};

use crate::claims::StoredClaims;
use crate::error::unless_damaged;
use crate::postgres::PostgresCopy;
use crate::sqlite::{SqliteCopy, in_thread, is_marked_behind};
use crate::{LedgerRecord, Location, Result};

/// A ledger that was opened only for reading.
pub struct LedgerCopy(Box<dyn CopyReader>);

impl LedgerCopy {
    /// Opens the ledger at `url`. Of several PostgreSQL hosts it takes the primary or, if there is
    /// none, the replica with the most entries.
    ///
    /// # Errors
    ///
    /// Fails if there is no ledger at `url`, or if it cannot be reached.
    pub async fn open(url: &str) -> Result<Self> {
        Self::open_at(Location::parse(url)?).await
    }

    async fn open_at(location: Location<'_>) -> Result<Self> {
        match location {
            Location::Directory(directory) => {
                let directory = directory.to_owned();
                in_thread(move || Self::open_directory(&directory)).await
            }
            Location::Postgres(url) => PostgresCopy::open(url).await.map(Self::new),
        }
    }

    /// Opens the embedded ledger in `directory`.
    ///
    /// # Errors
    ///
    /// Fails if the directory holds no ledger.
    pub fn open_directory(directory: &Path) -> Result<Self> {
        SqliteCopy::open(directory).map(Self::new)
    }

    fn new(reader: impl CopyReader + 'static) -> Self {
        Self(Box::new(reader))
    }

    /// Returns the folders or schemas of the databases that were set aside here, newest first.
    ///
    /// # Errors
    ///
    /// Fails if the database cannot be reached.
    pub async fn set_aside_names(&self) -> Result<Vec<String>> {
        self.0.set_aside_names().await
    }

    /// Returns the database's settings under which a crash can damage it or nothing can be written,
    /// each with its remedy.
    ///
    /// # Errors
    ///
    /// Fails if the database cannot be reached.
    pub async fn unsafe_settings(&self) -> Result<Vec<String>> {
        self.0.unsafe_settings().await
    }

    /// Returns whether the database server leaves a small write unanswered, as when its disk hangs.
    /// That write changes no table.
    ///
    /// # Errors
    ///
    /// Fails if the server refuses the write, as a replica does, or the connection is lost.
    pub async fn hangs(&self) -> Result<bool> {
        self.0.hangs().await
    }

    /// Returns whether a coordinator with a full disk has marked the copy as lacking published entries.
    fn has_file_mark(&self) -> Result<bool> {
        self.0.directory().map_or(Ok(false), is_marked_behind)
    }

    /// Returns the name of every lease that `holder` has not released, even if it has expired.
    async fn lease_names(&self, holder: &str) -> Result<Vec<String>> {
        let leases = self.0.held_leases().await?.into_iter();
        Ok(leases.filter(|it| it.holder == holder).map(|it| it.name).collect())
    }

    /// Returns an entry without verifying it, or `None` if it cannot be read.
    async fn record(&self, sequence: u64) -> Result<Option<LedgerRecord>> {
        let page = unless_damaged(self.0.page(sequence.saturating_sub(1), sequence, 0).await)?;
        Ok(page.unwrap_or_default().pop())
    }

    async fn contains(&self, position: LedgerPosition) -> Result<bool> {
        let record = self.record(position.sequence).await?;
        Ok(record.map(|record| record.position).unwrap_or_default() == position)
    }
}

/// A lease, as a [`CopyReader`] finds it.
pub(crate) struct HeldLease {
    pub name: String,
    pub holder: String,
    /// When it was last taken or renewed, in milliseconds since 1970.
    pub renewed_ms: i64,
}

/// The reads that a back end provides for a [`LedgerCopy`].
#[async_trait]
pub(crate) trait CopyReader: Send + Sync {
    async fn head(&self) -> Result<LedgerPosition>;

    async fn witnessed(&self) -> Result<u64>;

    /// Returns the newest sequence number that an index or another table lists, or zero.
    async fn last_listed(&self) -> Result<u64>;

    /// Returns the directory of an embedded ledger.
    fn directory(&self) -> Option<&Path> {
        None
    }

    /// Returns whether `location` is known to name this very copy.
    fn is_at(&self, location: Location) -> bool;

    /// Returns the rows with `after < sequence <= upto` in order, unverified. It returns at least
    /// one if there is any, and stops at about `max_bytes`.
    async fn page(&self, after: u64, upto: u64, max_bytes: usize) -> Result<Vec<LedgerRecord>>;

    async fn claims(&self, scan: &str) -> Result<StoredClaims>;

    /// Fails if the database's own structures are damaged, such as its indices.
    async fn check_structure(&self) -> Result<()>;

    /// Returns whether [`Self::check_structure`] fails if damage has taken the table's last entries.
    fn notices_lost_rows(&self) -> bool {
        false
    }

    /// Returns the position at which a backup was recorded to end, or that of the empty ledger.
    async fn recorded_head(&self) -> Result<LedgerPosition> {
        Ok(LedgerPosition::default())
    }

    /// Returns every lease that has not been released, even if it has expired.
    async fn held_leases(&self) -> Result<Vec<HeldLease>>;

    /// Returns the second copies of the names of the restores' marks.
    async fn spare_marks(&self) -> Result<Vec<String>>;

    async fn set_aside_names(&self) -> Result<Vec<String>>;

    async fn open_set_aside(&self, name: &str) -> Result<Box<dyn CopyReader>>;

    async fn delete_set_aside(&self, name: &str) -> Result<()>;

    async fn unsafe_settings(&self) -> Result<Vec<String>> {
        Ok(Vec::new())
    }

    async fn hangs(&self) -> Result<bool> {
        Ok(false)
    }
}
