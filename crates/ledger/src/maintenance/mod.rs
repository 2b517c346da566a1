//! Checks, backs up, restores and repairs a ledger.
//!
//! These operations read a [`LedgerCopy`]: any database that holds the entries, opened without
//! creating or writing anything. It may be a backup, a replica or a directory on a read-only disk.

mod check;
mod copy;
mod note;
mod repair;
mod walk;

use std::collections::BTreeMap;
use std::path::Path;

use async_trait::async_trait;
use cofit_core::LedgerPosition;

pub use check::{CheckReport, check};
pub use copy::{backup, replay, restore};
pub use note::{CENTURY, SeenPosition, note_rollback, noted_positions, positions_in_leases};
pub(crate) use note::{NOTE_LEASES, PENDING_NOTE, read_lease};
pub use repair::repair;
pub(crate) use walk::best_version;

use crate::error::unless_damaged;
use crate::{LedgerError, LedgerRecord, Location, Result, postgres, sqlite};

/// The most bytes of entry bodies that one step holds in memory.
const MAX_PAGE_BYTES: usize = 16 << 20;
/// The most entries in a row that are taken to be lost. A larger step is a damaged sequence number.
pub(crate) const MAX_GAP: u64 = 1 << 16;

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
        Ok(match location {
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

    /// Returns whether the database server leaves a small write unanswered, as when its disk hangs.
    /// That write changes no table.
    ///
    /// # Errors
    ///
    /// Fails if the server refuses the write, as a replica does, or the connection is lost.
    pub async fn hangs(&self) -> Result<bool> {
        self.0.hangs().await
    }

    /// Returns the best that can be read of an entry. A missing one gives a damaged record.
    async fn entry(&self, sequence: u64) -> Result<StoredEntry> {
        let before = LedgerPosition { sequence: sequence.saturating_sub(1), ..Default::default() };
        let read = unless_damaged(self.0.page(before.sequence, sequence, 0).await)?;
        let entry = best_version(read.unwrap_or_default(), before);
        if entry.record.is_sound() {
            return Ok(entry);
        }
        Ok(best_version(self.0.salvage(sequence).await?, before))
    }

    async fn contains(&self, position: LedgerPosition) -> Result<bool> {
        Ok(position == LedgerPosition::default()
            || self.entry(position.sequence).await?.record.position == position)
    }

    /// Finds out how far the copy goes, also if its database is damaged.
    async fn extent(&self) -> Result<Extent> {
        let mut damage = self.0.structural_damage().await?;
        let witnessed = note_damage(self.0.witnessed().await, &mut damage)?.unwrap_or(0);
        let head = note_damage(self.0.head().await, &mut damage)?;
        let last = match head {
            Some(head) if damage.is_empty() && head.sequence >= witnessed => head.sequence,
            _ => match self.0.last_salvaged().await? {
                0 => head.map_or(0, |head| head.sequence),
                last => last,
            },
        };
        if witnessed > last {
            damage.push(format!("entry {witnessed} was witnessed, and is missing"));
        }
        Ok(Extent { last, witnessed, damage })
    }
}

/// How far a copy goes.
struct Extent {
    /// The number of the newest entry that can be found.
    last: u64,
    witnessed: u64,
    /// Descriptions of the damage to the database's own structures.
    damage: Vec<String>,
}

/// Turns a failure that damage has caused into `None`, and adds its description to `damage`.
fn note_damage<T>(result: Result<T>, damage: &mut Vec<String>) -> Result<Option<T>> {
    if let Err(LedgerError::Corrupt(what)) = &result
        && !damage.contains(what)
    {
        damage.push(what.clone());
    }
    unless_damaged(result)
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

    /// Returns the number of the newest entry that [`Self::salvage`] can find.
    async fn last_salvaged(&self) -> Result<u64>;

    /// Returns whatever can be read of an entry in any way, unverified. Damage does not fail it.
    async fn salvage(&self, sequence: u64) -> Result<Vec<StoredEntry>>;

    /// Returns whether `location` is known to name this very copy.
    fn is_at(&self, location: Location) -> bool;

    /// Returns the rows with `after < sequence <= upto` in order, unverified. It returns at least
    /// one if there is any, and stops at about `max_bytes`.
    async fn page(&self, after: u64, upto: u64, max_bytes: usize) -> Result<Vec<StoredEntry>>;

    /// Returns the checksum of each scan's claims, and the newest entry that they reflect.
    async fn claim_sums(&self) -> Result<(BTreeMap<String, ClaimSum>, u64)>;

    async fn lease_holders(&self, name: &str) -> Result<Vec<String>>;

    /// Describes damage to the database's own structures, such as its indices or its log.
    async fn structural_damage(&self) -> Result<Vec<String>>;

    async fn unsafe_settings(&self) -> Result<Vec<String>>;

    async fn hangs(&self) -> Result<bool> {
        Ok(false)
    }
}

/// The changes that a repair makes, with the insert-only triggers lifted.
#[derive(Default)]
pub(crate) struct Corrections {
    /// Replacements for damaged rows of `entries`.
    pub entries: Vec<StoredEntry>,
    /// The number of the newest entry, if every damaged entry has a replacement.
    pub last: Option<u64>,
    /// Sequence numbers with their right values of `published`.
    pub counts: Vec<(u64, i64)>,
    /// Whether the claims are derived again from the batches.
    pub derives_claims: bool,
}
