//! A coordinator's database: its copy of the consortium's insert-only, hash-chained ledger, and the
//! leases that decide who may write to it.
//!
//! The database gives entries their order, and indexes them. The sites keep the ledger too, so damage
//! has one rule: whatever fails its hash is missing, and is fetched again. Entry bodies are opaque
//! bytes to this crate.
//!
//! [`Ledger`] has three back ends: [`SqliteLedger`], [`PostgresLedger`], and [`MemoryLedger`] for
//! simulations. Both databases have these tables:
//!
//! - `entries` is one log, numbered from 1, of events, documents such as freezes and plans, and
//!   batches of one scan's rows. An entry's hash is SHA-256 of the hash before it and a BLAKE3
//!   digest of its content. Triggers refuse every change but the filling of missing rows. Only
//!   [`Ledger::drop_tail`] removes entries, and none that is published. Only [`Ledger::settle_bodies`]
//!   removes rows, and only those that the log says are in archives.
//! - `body_digests` has the digest of each batch's rows, so that the chain verifies without them.
//! - `claims` and `claimed_runs` have the variants that each scan has published. The database refuses a
//!   batch that repeats one.
//! - `leases` says who may write for a scan, with a fencing token. Clocks decide only when a lease
//!   may be taken. An append's token and term are checked in its own transaction.
//! - `watermark` has the newest published entry, beyond which no row is served, and the leader's
//!   term.
//!
//! ```
//! use cofit_ledger::{Entry, Ledger, MemoryLedger};
//!
//! # tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
//! let ledger = MemoryLedger::new();
//! let entry = Entry::Document { key: "plan".into(), body: vec![1, 2, 3] };
//! let head = ledger.append(None, vec![entry.clone()]).await?;
//!
//! // A retry is harmless, because each key is written only once.
//! assert_eq!(ledger.append(None, vec![entry]).await?, head);
//! assert_eq!(ledger.document("plan").await?, Some(vec![1, 2, 3]));
//! # cofit_ledger::Result::<()>::Ok(()) }).unwrap();
//! ```

mod archive_step;
mod claims;
mod error;
mod file_system;
pub mod maintenance;
mod memory;
mod postgres;
mod record;
mod sqlite;
mod variants;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use cofit_core::{Digest, LedgerPosition, LogEntry};
use serde::{Deserialize, Serialize};

pub use archive_step::{ArchiveStage, ArchiveStep};
pub use error::{LedgerError, Result};
pub use file_system::{network_file_system, require_local_disk};
use maintenance::RestoreMark;
pub use memory::{MemoryLedger, MemorySnapshot};
pub use postgres::{PostgresLedger, check_url, has_password};
pub use record::{Entry, LedgerRecord, RecordFilter};
pub use sqlite::{SqliteLedger, run_helper_if_asked};

/// A lease is the right to write under a name, until it is released or another holder takes it.
///
/// Expiry alone does not end that right: it only allows another holder to take the lease. Safety
/// therefore does not depend on clocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// The name of what the lease protects, such as `scan/ID`.
    pub name: String,
    /// The fencing token, which rises with each new holder. A write with an older token fails.
    pub token: u64,
    /// The ledger's [term](Ledger::begin_term) when the lease was taken or renewed. A write with
    /// another term fails.
    pub term: u64,
}

/// A batch whose rows are not in the database, and must be fetched from the sites that keep them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingBody {
    /// The batch's sequence number.
    pub sequence: u64,
    /// The id of its scan.
    pub scan: String,
    /// The [digest](LogEntry::body_digest) of its body.
    pub digest: Digest,
    /// About how large that is, judged by its number of variants.
    pub expected_bytes: usize,
}

/// What a check has found out about one batch's body.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct BodyState {
    position: LedgerPosition,
    digest: Digest,
    is_missing: bool,
    /// The length of what was read, so that a body that has been filled in since is left alone.
    stored_bytes: u64,
}

/// The state of the ledger that [`Ledger::confirm`] has made durable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmed {
    /// The position of the newest entry.
    pub head: LedgerPosition,
    /// The watermark: the sequence number up to which enough sites have witnessed the ledger.
    pub witnessed: u64,
}

/// The number of variants that a scan has published, with the note of its newest batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishedCount {
    /// The number of variants in all of the scan's batches.
    pub published: u64,
    /// The note of the newest batch. It is empty if the scan has no batch.
    pub note: Vec<u8>,
}

/// The operations that every back end provides. All ranges are `after < sequence <= upto`.
///
/// # Errors
///
/// Every method can fail with [`LedgerError::Unavailable`] or [`LedgerError::Corrupt`], and one
/// that writes also with [`LedgerError::DiskFull`].
///
/// # Cancel safety
///
/// If a call's future is dropped, its write may or may not happen, but never happens in part.
#[async_trait]
pub trait Ledger: Send + Sync {
    /// Appends all of `entries` or none of them, and returns the durable head.
    ///
    /// It commits a write even if every key already exists, so that success always means that the
    /// entries are durable.
    ///
    /// # Errors
    ///
    /// Returns [`LedgerError::Fenced`] if one of `fences` has been released or taken by another
    /// holder, and [`LedgerError::AlreadyPublished`] if a batch repeats a variant of its scan.
    async fn append_fenced(&self, fences: &[Lease], entries: Vec<Entry>) -> Result<LedgerPosition>;

    /// Does what [`Ledger::append_fenced`] does, under at most one lease.
    async fn append(&self, fence: Option<&Lease>, entries: Vec<Entry>) -> Result<LedgerPosition> {
        self.append_fenced(fence.cloned().as_slice(), entries).await
    }

    /// Returns the position of the newest entry. Unlike [`Ledger::confirm`], it need not write.
    async fn head(&self) -> Result<LedgerPosition>;

    /// Raises the watermark to at least `witnessed`, and returns the durable state.
    ///
    /// It always commits a write, so everything that was visible before the call is durable after
    /// it.
    ///
    /// # Errors
    ///
    /// Returns [`LedgerError::Corrupt`] if `witnessed` is beyond the head, which means that the
    /// ledger was rolled back.
    async fn confirm(&self, witnessed: u64) -> Result<Confirmed>;

    /// Returns the watermark: the sequence number up to which enough sites have witnessed the
    /// ledger.
    async fn witnessed(&self) -> Result<u64>;

    /// Returns whether this ledger has an entry with the sequence number and hash of `position`.
    async fn contains(&self, position: LedgerPosition) -> Result<bool>;

    /// Returns the selected records of a range in order, verified. A batch may
    /// [lack its body](LedgerRecord::missing_body).
    ///
    /// It stops before the bodies would exceed `max_bytes`, but always includes the first record.
    async fn records(
        &self,
        selection: RecordFilter,
        after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<LedgerRecord>>;

    /// Returns the first entries of a range with their positions, verified and without gaps.
    ///
    /// It stops once it has `max_bytes`, and returns at least one entry if the range has any.
    async fn log(
        &self,
        after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<(LedgerPosition, LogEntry)>>;

    /// Returns the stored position with this sequence number, or `None` beyond the head.
    async fn position_at(&self, sequence: u64) -> Result<Option<LedgerPosition>>;

    /// Appends all of another copy's `entries` or none, with the bodies of batches missing, and
    /// returns the durable head. The same commit raises the watermark to `published`, or to the head if
    /// that is lower, so that no crash lets published entries pass for an unpublished tail.
    ///
    /// # Errors
    ///
    /// Returns [`LedgerError::Fenced`] unless the head is `after`.
    async fn import(
        &self,
        after: LedgerPosition,
        entries: Vec<LogEntry>,
        published: u64,
    ) -> Result<LedgerPosition>;

    /// Moves the entries after the first `keep` to the table `dropped_entries`, with their keys and claims
    /// freed, and returns the new head. It is for a tail in whose place the sites have other entries.
    ///
    /// # Errors
    ///
    /// Returns [`LedgerError::Fenced`] unless the ledger ends at `head`, and its watermark is at most `keep`.
    async fn drop_tail(&self, head: LedgerPosition, keep: u64) -> Result<LedgerPosition>;

    /// Returns the first `limit` imported batches after `after` whose bodies are still missing.
    async fn missing_bodies(&self, after: u64, limit: usize) -> Result<Vec<MissingBody>>;

    /// Stores the bodies of the batches with these sequence numbers, in place of missing or damaged
    /// ones. A body that does not have its batch's digest is ignored.
    async fn fill(&self, bodies: Vec<(u64, Vec<u8>)>) -> Result<()>;

    /// Makes a scan's bodies follow its latest `step`, and returns false if it must be called again.
    ///
    /// A retired scan's no longer count as [missing](Self::missing_bodies) and, if the caller `deletes`, are
    /// deleted. After any other step, those that were deleted count as missing again.
    ///
    /// # Errors
    ///
    /// Returns [`LedgerError::Fenced`] unless the event of `step` is published, and no later one is recorded.
    async fn settle_bodies(&self, scan: &str, step: ArchiveStep, deletes: bool) -> Result<bool>;

    /// Keeps the database under another name, even if it cannot be read, and says where. This handle
    /// then has an empty ledger in term 0, with no leases but `marks`. No crash leaves it without those.
    async fn set_aside(&self, marks: &[RestoreMark]) -> Result<String>;

    /// Raises the ledger's term to `term`, and returns the durable head. Nothing more is written
    /// under a lease of an earlier term, until its holder has renewed it.
    ///
    /// # Errors
    ///
    /// Returns [`LedgerError::Fenced`] if a later term has begun.
    async fn begin_term(&self, term: u64) -> Result<LedgerPosition>;

    /// Returns the newest term that has begun in this database.
    async fn term(&self) -> Result<u64>;

    /// Does what [`Self::records`] does for a `filter` that selects all batches of a scan. If `after` is
    /// zero or one of them, it also makes sure that no damaged index hides the next.
    ///
    /// Only [`Self::published`] shows whether the scan's last batches are hidden.
    async fn next_batches(
        &self,
        filter: RecordFilter,
        after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<LedgerRecord>> {
        let page = self.records(filter.clone(), after, upto, max_bytes).await?;
        let (Some(first), (_, Some(scan))) = (page.first(), filter.filter()) else {
            return Ok(page);
        };
        let count_before = match after {
            0 => Some(0),
            _ => {
                let previous = self.records(RecordFilter::Everything, after - 1, after, 0).await?;
                previous.first().filter(|it| filter.matches(it)).map(|it| it.published)
            }
        };
        if count_before.is_some_and(|count| !first.follows_count(count)) {
            return Err(claims::damaged_claims(scan));
        }
        Ok(page)
    }

    /// Returns the position and the body's digest of a scan's first batches in a range. They are at most
    /// `limit`, of which one with many variants counts for several, and at least one if there is any.
    async fn batch_digests(
        &self,
        scan: &str,
        after: u64,
        upto: u64,
        limit: usize,
    ) -> Result<Vec<(LedgerPosition, Digest)>> {
        let max_bytes = limit.saturating_mul(record::MISSING_BODY_BYTES);
        let page =
            self.next_batches(RecordFilter::BatchDigests(scan.into()), after, upto, max_bytes);
        page.await?.iter().take(limit).map(LedgerRecord::batch_digest).collect()
    }

    /// Returns the body of the batch with this sequence number, unless it is missing or damaged.
    async fn batch_body(&self, sequence: u64) -> Result<Option<Vec<u8>>> {
        let read = self.records(RecordFilter::Everything, sequence.saturating_sub(1), sequence, 0);
        Ok(read.await?.pop().and_then(LedgerRecord::into_body))
    }

    /// Returns how many variants `scan` has published in the entries up to `upto`.
    async fn progress(&self, scan: &str, upto: u64) -> Result<PublishedCount>;

    /// Does the same for each of `scans`, in order.
    async fn progress_of_each(&self, scans: &[String], upto: u64) -> Result<Vec<PublishedCount>> {
        const MAX_READS_AT_ONCE: usize = 16;
        let mut all = Vec::new();
        for scans in scans.chunks(MAX_READS_AT_ONCE) {
            let reads = scans.iter().map(|scan| self.progress(scan, upto));
            all.extend(futures::future::try_join_all(reads).await?);
        }
        Ok(all)
    }

    /// Returns the published variants of `scan` as a bitmap.
    ///
    /// Variant `v` is bit `v % 64` of word `v / 64`. Trailing zero words are omitted.
    async fn published(&self, scan: &str) -> Result<Vec<u64>>;

    /// Takes or renews the lease `name` for `ttl`, or returns `None` if another holder has it.
    ///
    /// A renewal keeps the token. Taking a free or expired lease gives a higher token.
    async fn lease(&self, name: &str, holder: &str, ttl: Duration) -> Result<Option<Lease>>;

    /// Renews in one commit those of `leases` that `holder` still has under the same token. Returns
    /// them with the present term.
    async fn renew(&self, leases: &[Lease], holder: &str, ttl: Duration) -> Result<Vec<Lease>>;

    /// Frees the lease and invalidates its token. A lease with an outdated token is ignored.
    async fn release(&self, lease: &Lease) -> Result<()>;

    /// Returns the name and holder of every unexpired lease, sorted by name.
    async fn leases(&self) -> Result<Vec<(String, String)>>;

    /// Returns the sequence number and body of every event in a range.
    async fn events(&self, after: u64, upto: u64) -> Result<Vec<(u64, Vec<u8>)>> {
        self.records(RecordFilter::Events, after, upto, usize::MAX)
            .await?
            .into_iter()
            .map(body)
            .collect()
    }

    /// Returns the body of the document with this key, if there is one.
    async fn document(&self, key: &str) -> Result<Option<Vec<u8>>> {
        let records = self.records(RecordFilter::Document(key.into()), 0, u64::MAX, 0).await?;
        records.into_iter().next().map(|record| Ok(body(record)?.1)).transpose()
    }

    /// Stores what a check has found out about the bodies of batches.
    async fn note_bodies(&self, _bodies: Vec<BodyState>) -> Result<()> {
        Ok(())
    }

    /// Moves every commit out of an embedded database's write-ahead log, where damage would hide all
    /// later commits without any error.
    async fn checkpoint(&self) -> Result<()> {
        Ok(())
    }

    /// Returns where the database is, unless it is in memory.
    fn location(&self) -> Option<Location<'_>> {
        None
    }

    /// Stands in for `confirm(0)` on a full disk, and writes nothing.
    async fn confirm_by_reading(&self) -> Result<Confirmed> {
        let witnessed = self.witnessed().await?;
        Ok(Confirmed { head: self.head().await?, witnessed })
    }

    /// Forgets the newest position that this handle has seen, so that it can be used on a ledger
    /// that was rolled back. The caller must then keep track of the missing position itself.
    fn forget_position(&self) {}
}

/// Returns a record's sequence number and body, unless it is damaged.
fn body(record: LedgerRecord) -> Result<(u64, Vec<u8>)> {
    let sequence = record.position.sequence;
    Ok((sequence, record.into_body().ok_or_else(|| LedgerError::damaged_entry(sequence))?))
}

/// Opens or creates the ledger at `url`, which is a directory or has the form
/// `postgres://user@h1,h2,h3/database`.
///
/// # Errors
///
/// Fails if the URL is invalid, or if the database is unreachable, damaged, has another schema
/// version, or [is on a network file system](require_local_disk).
pub async fn open(url: &str) -> Result<Arc<dyn Ledger>> {
    require_local_disk(url)?;
    Location::parse(url)?.open().await
}

/// Does what [`open`] does, but also returns a handle for a database that is too damaged to open. Its
/// calls then fail until it is [set aside](Ledger::set_aside). Of several PostgreSQL hosts, it waits
/// for a primary for as long as that takes.
///
/// # Errors
///
/// Fails if the URL is invalid, or if the only host is unreachable or has a later schema version.
pub async fn open_even_if_damaged(url: &str) -> Result<Arc<dyn Ledger>> {
    loop {
        match open(url).await {
            Err(LedgerError::Corrupt(_)) => return Location::parse(url)?.start(),
            Err(error) if postgres::may_be_failover(url, &error) => {}
            opened => return opened,
        }
    }
}

/// The place that a ledger's URL names.
#[derive(Clone, Copy)]
pub enum Location<'a> {
    /// The directory of an embedded ledger.
    Directory(&'a Path),
    /// The URL of a PostgreSQL database, which may have a password.
    Postgres(&'a str),
}

/// Returns whether the place of a ledger is a directory, and not the description of a database.
pub fn is_directory(url: &str) -> bool {
    matches!(Location::parse(url), Ok(Location::Directory(_)))
}

impl<'a> Location<'a> {
    async fn open(self) -> Result<Arc<dyn Ledger>> {
        Ok(match self {
            Self::Directory(directory) => Arc::new(SqliteLedger::open(directory).await?),
            Self::Postgres(url) => Arc::new(PostgresLedger::open(url).await?),
        })
    }

    /// Returns a handle that has not touched the database yet, which may be too damaged to open.
    fn start(self) -> Result<Arc<dyn Ledger>> {
        Ok(match self {
            Self::Directory(directory) => Arc::new(SqliteLedger::start(directory)?),
            Self::Postgres(url) => Arc::new(PostgresLedger::start(url)?),
        })
    }

    fn parse(url: &'a str) -> Result<Self> {
        match url.split_once("://") {
            // As a directory's name, its password would be in every message.
            None if url.contains("password=")
                || url.contains("postgres:")
                || url.contains("postgresql:") =>
            {
                Err(LedgerError::Unavailable(
                    "a database must be given as postgres://USER:PASSWORD@HOST/DATABASE".into(),
                ))
            }
            None => Ok(Self::Directory(Path::new(url))),
            Some(("postgres" | "postgresql", _)) => Ok(Self::Postgres(url)),
            Some((scheme, _)) => Err(LedgerError::Unavailable(format!(
                "{scheme}:// is not a supported kind of ledger; give a directory or a postgres:// URL"
            ))),
        }
    }
}
