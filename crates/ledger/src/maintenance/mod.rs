//! Checks, backs up, restores and repairs a ledger.
//!
//! These operations read a [`LedgerCopy`]: any database that holds the entries, opened without
//! creating or writing anything. It may be a backup, a replica or a directory on a read-only disk.

mod check;
mod copy;
mod note;
mod repair;

use std::collections::BTreeMap;
use std::path::Path;

use async_trait::async_trait;
use cofit_core::LedgerPosition;

pub use check::{CheckReport, check};
pub use copy::{backup, restore};
pub use note::{SeenPosition, note_rollback, noted_positions};
pub use repair::repair;

use crate::{LedgerRecord, Location, Result, postgres, sqlite};

/// The most bytes of entry bodies that one step holds in memory.
const MAX_PAGE_BYTES: usize = 16 << 20;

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
        Ok(match Location::parse(url)? {
            Location::Directory(directory) => Self::open_directory(directory)?,
            Location::Postgres(url) => Self(Box::new(postgres::PostgresCopy::open(url).await?)),
        })
    }

    /// Opens the embedded ledger in `directory`.
    ///
    /// # Errors
    ///
    /// Fails if the directory holds no ledger.
    pub fn open_directory(directory: &Path) -> Result<Self> {
        Ok(Self(Box::new(sqlite::SqliteCopy::open(directory)?)))
    }

    /// Returns the database's settings under which a crash or a failover can lose commits, each
    /// with its remedy.
    ///
    /// # Errors
    ///
    /// Fails if the database cannot be reached.
    pub async fn unsafe_settings(&self) -> Result<Vec<String>> {
        self.0.unsafe_settings().await
    }

    async fn entry(&self, sequence: u64) -> Result<Option<LedgerRecord>> {
        let page = self.0.page(sequence.saturating_sub(1), sequence, 0).await?;
        Ok(page.into_iter().next().map(|stored| stored.record))
    }

    async fn contains(&self, position: LedgerPosition) -> Result<bool> {
        Ok(position == LedgerPosition::default()
            || self.entry(position.sequence).await?.is_some_and(|e| e.position == position))
    }
}

/// A row of the `entries` table, which may be damaged.
pub(crate) struct StoredEntry {
    pub record: LedgerRecord,
    /// The running count of the scan's published variants. No hash covers it.
    pub published: i64,
}

/// A checksum of one scan's rows in the `claims` table. Any single flipped bit changes it.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct ClaimSum {
    pub rows: i64,
    pub words: i64,
    pub bits: i64,
}

impl ClaimSum {
    /// An odd modulus, which keeps the sum in range without hiding any power of two.
    pub(crate) const MODULUS: i64 = 1_000_003;

    fn add(&mut self, word: u32, bits: i64) {
        self.rows += 1;
        self.words += i64::from(word);
        self.bits += bits % Self::MODULUS;
    }
}

/// The reads that a back end provides for a [`LedgerCopy`].
#[async_trait]
pub(crate) trait CopyReader: Send + Sync {
    async fn head(&self) -> Result<LedgerPosition>;

    async fn witnessed(&self) -> Result<u64>;

    /// Returns the rows with `after < sequence <= upto` in order, unverified. It returns at least
    /// one if there is any, and stops at about `max_bytes`.
    async fn page(&self, after: u64, upto: u64, max_bytes: usize) -> Result<Vec<StoredEntry>>;

    /// Returns the checksum of each scan's claims, and the newest entry that they reflect.
    async fn claim_sums(&self) -> Result<(BTreeMap<String, ClaimSum>, u64)>;

    async fn lease_holders(&self, name: &str) -> Result<Vec<String>>;

    /// Describes damage to the database's own structures, such as its indices or its log.
    async fn structural_damage(&self) -> Result<Vec<String>>;

    async fn unsafe_settings(&self) -> Result<Vec<String>>;
}

/// The changes that a repair makes, in one transaction, with the insert-only triggers lifted.
#[derive(Default)]
pub(crate) struct Corrections {
    /// Replacements for damaged rows of `entries`.
    pub entries: Vec<LedgerRecord>,
    /// Sequence numbers with their right values of `published`.
    pub counts: Vec<(u64, i64)>,
    /// The scans whose claims are derived again from their batches.
    pub claims: Vec<String>,
}
