//! The embedded back end: one SQLite file, which several processes on a machine may share.
//!
//! Each call becomes a [`SqliteRequest`]. Reads and writes go through separate queues, so that a
//! read never waits for a write to be synchronised to disk.

mod database;
mod files;
mod helper;
mod log;
mod maintenance;
mod queries;
mod reads;
mod variant_index;

use cofit_core::{LedgerPosition, LogEntry};
use std::path::{Path, PathBuf};
use std::time::Duration;

use async_trait::async_trait;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::claims::{self, StoredClaims};
use crate::maintenance::RestoreMark;
use crate::record::{AcknowledgedPosition, BATCH, EntryColumns};
use crate::{
    ArchiveStep, BodyState, Confirmed, Entry, Lease, Ledger, LedgerError, LedgerRecord, Location,
    MissingBody, PublishedCount, RecordFilter, Result,
};
pub(crate) use files::{
    READ_BACK_FILE, database_bytes, finish_replacement, forget_head, is_marked_behind, record_head,
    set_file_mark,
};
use helper::RequestQueue;
pub use helper::run_helper_if_asked;
pub(crate) use maintenance::{SqliteCopy, in_thread};

/// One call to the ledger, in a form that can be sent to a helper process.
#[derive(Serialize, Deserialize)]
enum SqliteRequest {
    Create,
    Append { fences: Vec<Lease>, contents: Vec<EntryColumns> },
    Confirm { witnessed: u64 },
    Lease { name: String, holder: String, ttl: Duration },
    Renew { leases: Vec<Lease>, holder: String, ttl: Duration },
    Release(Lease),
    Head,
    Witnessed,
    Contains(LedgerPosition),
    Records { selection: RecordFilter, after: u64, upto: u64, max_bytes: usize },
    NewestBatches { scan: String, upto: u64 },
    NewestBatchesOfEach { scans: Vec<String>, upto: u64 },
    Claims { scan: String },
    Leases,
    ConfirmByReading,
    Log { after: u64, upto: u64, max_bytes: usize },
    PositionAt(u64),
    Import { after: LedgerPosition, entries: Vec<LogEntry>, published: u64 },
    MissingBodies { after: u64, limit: usize },
    Fill(Vec<(u64, serde_bytes::ByteBuf)>),
    NoteBodies(Vec<BodyState>),
    SetAside { marks: Vec<String> },
    BeginTerm(u64),
    Term,
    Checkpoint,
    DropTail { head: LedgerPosition, keep: u64 },
    SettleBodies { scan: String, step: ArchiveStep, deletes: bool },
}

impl SqliteRequest {
    /// Returns whether this appends anything but batches, as the start and the end of a scan do.
    fn is_milestone(&self) -> bool {
        matches!(self, Self::Append { contents, .. } if contents.iter().any(|c| c.kind != BATCH))
    }

    fn writes(&self) -> bool {
        use SqliteRequest::*;
        matches!(
            self,
            Create
                | Append { .. }
                | Confirm { .. }
                | Lease { .. }
                | Renew { .. }
                | Release(_)
                | Import { .. }
                | Fill(_)
                | NoteBodies(_)
                | SetAside { .. }
                | BeginTerm(_)
                | Checkpoint
                | DropTail { .. }
                | SettleBodies { .. }
        )
    }
}

/// A ledger in a SQLite file, for coordinators that run on one machine.
///
/// A program that shares the file with other processes should call [`run_helper_if_asked`].
pub struct SqliteLedger {
    directory: PathBuf,
    writes: RequestQueue,
    reads: RequestQueue,
    acknowledged: AcknowledgedPosition,
}

impl SqliteLedger {
    /// Opens the ledger in `directory`, and creates the directory and the ledger if they are
    /// missing.
    ///
    /// # Errors
    ///
    /// Fails if the files cannot be created or read, are damaged, or have another schema version.
    pub async fn open(directory: &Path) -> Result<Self> {
        let ledger = Self::start(directory)?;
        ledger.call::<()>(SqliteRequest::Create).await?;
        Ok(ledger)
    }

    /// Returns a handle that has not touched the database yet.
    pub(crate) fn start(directory: &Path) -> Result<Self> {
        let unavailable = |e| LedgerError::Unavailable(format!("{}: {e}", directory.display()));
        let directory: PathBuf = std::path::absolute(directory).map_err(unavailable)?;
        Ok(Self {
            writes: RequestQueue::start(directory.clone()).map_err(unavailable)?,
            reads: RequestQueue::start(directory.clone()).map_err(unavailable)?,
            directory,
            acknowledged: AcknowledgedPosition::default(),
        })
    }

    /// Runs a write that answers with the head.
    async fn extend(&self, request: SqliteRequest) -> Result<LedgerPosition> {
        let era = self.acknowledged.era();
        self.call(request).await.inspect(|&head| self.acknowledged.raise(era, head))
    }

    async fn call<T: DeserializeOwned>(&self, request: SqliteRequest) -> Result<T> {
        let queue = if request.writes() { &self.writes } else { &self.reads };
        let answer = queue.call(self.acknowledged.get(), request).await?;
        decode::<Result<T>>(&answer)?
    }
}

#[async_trait]
impl Ledger for SqliteLedger {
    async fn append_fenced(&self, fences: &[Lease], entries: Vec<Entry>) -> Result<LedgerPosition> {
        let contents = EntryColumns::all(entries)?;
        self.extend(SqliteRequest::Append { fences: fences.to_vec(), contents }).await
    }

    async fn head(&self) -> Result<LedgerPosition> {
        self.call(SqliteRequest::Head).await
    }

    async fn confirm(&self, witnessed: u64) -> Result<Confirmed> {
        let era = self.acknowledged.era();
        let confirmed: Confirmed = self.call(SqliteRequest::Confirm { witnessed }).await?;
        self.acknowledged.raise(era, confirmed.head);
        Ok(confirmed)
    }

    async fn confirm_by_reading(&self) -> Result<Confirmed> {
        let era = self.acknowledged.era();
        let confirmed: Confirmed = self.call(SqliteRequest::ConfirmByReading).await?;
        self.acknowledged.raise(era, confirmed.head);
        Ok(confirmed)
    }

    async fn witnessed(&self) -> Result<u64> {
        self.call(SqliteRequest::Witnessed).await
    }

    async fn contains(&self, position: LedgerPosition) -> Result<bool> {
        self.call(SqliteRequest::Contains(position)).await
    }

    async fn records(
        &self,
        selection: RecordFilter,
        after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<LedgerRecord>> {
        let request =
            SqliteRequest::Records { selection: selection.clone(), after, upto, max_bytes };
        selection.verify(self.call(request).await?)
    }

    async fn log(
        &self,
        after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<(LedgerPosition, LogEntry)>> {
        self.call(SqliteRequest::Log { after, upto, max_bytes }).await
    }

    async fn position_at(&self, sequence: u64) -> Result<Option<LedgerPosition>> {
        self.call(SqliteRequest::PositionAt(sequence)).await
    }

    async fn import(
        &self,
        after: LedgerPosition,
        entries: Vec<LogEntry>,
        published: u64,
    ) -> Result<LedgerPosition> {
        self.extend(SqliteRequest::Import { after, entries, published }).await
    }

    async fn drop_tail(&self, head: LedgerPosition, keep: u64) -> Result<LedgerPosition> {
        let head = self.call(SqliteRequest::DropTail { head, keep }).await?;
        self.acknowledged.forget();
        Ok(head)
    }

    async fn missing_bodies(&self, after: u64, limit: usize) -> Result<Vec<MissingBody>> {
        self.call(SqliteRequest::MissingBodies { after, limit }).await
    }

    async fn fill(&self, bodies: Vec<(u64, Vec<u8>)>) -> Result<()> {
        let bodies = bodies.into_iter().map(|(sequence, body)| (sequence, body.into()));
        self.call(SqliteRequest::Fill(bodies.collect())).await
    }

    async fn set_aside(&self, marks: &[RestoreMark]) -> Result<String> {
        let marks = marks.iter().map(RestoreMark::name).collect();
        let place = self.call(SqliteRequest::SetAside { marks }).await?;
        self.acknowledged.forget();
        Ok(place)
    }

    async fn begin_term(&self, term: u64) -> Result<LedgerPosition> {
        self.extend(SqliteRequest::BeginTerm(term)).await
    }

    async fn term(&self) -> Result<u64> {
        self.call(SqliteRequest::Term).await
    }

    async fn progress(&self, scan: &str, upto: u64) -> Result<PublishedCount> {
        claims::progress(
            scan,
            self.call(SqliteRequest::NewestBatches { scan: scan.into(), upto }).await?,
        )
    }

    async fn progress_of_each(&self, scans: &[String], upto: u64) -> Result<Vec<PublishedCount>> {
        let request = SqliteRequest::NewestBatchesOfEach { scans: scans.into(), upto };
        let newest: Vec<_> = self.call(request).await?;
        scans.iter().zip(newest).map(|(scan, newest)| claims::progress(scan, newest)).collect()
    }

    async fn published(&self, scan: &str) -> Result<Vec<u64>> {
        let claims: StoredClaims = self.call(SqliteRequest::Claims { scan: scan.into() }).await?;
        claims.verified_bitmap(scan)
    }

    async fn lease(&self, name: &str, holder: &str, ttl: Duration) -> Result<Option<Lease>> {
        self.call(SqliteRequest::Lease { name: name.into(), holder: holder.into(), ttl }).await
    }

    async fn renew(&self, leases: &[Lease], holder: &str, ttl: Duration) -> Result<Vec<Lease>> {
        self.call(SqliteRequest::Renew { leases: leases.into(), holder: holder.into(), ttl }).await
    }

    async fn release(&self, lease: &Lease) -> Result<()> {
        self.call(SqliteRequest::Release(lease.clone())).await
    }

    async fn settle_bodies(&self, scan: &str, step: ArchiveStep, deletes: bool) -> Result<bool> {
        self.call(SqliteRequest::SettleBodies { scan: scan.into(), step, deletes }).await
    }

    async fn note_bodies(&self, bodies: Vec<BodyState>) -> Result<()> {
        self.call(SqliteRequest::NoteBodies(bodies)).await
    }

    async fn checkpoint(&self) -> Result<()> {
        self.call(SqliteRequest::Checkpoint).await
    }

    fn location(&self) -> Option<Location<'_>> {
        Some(Location::Directory(&self.directory))
    }

    fn forget_position(&self) {
        self.acknowledged.forget();
    }

    async fn leases(&self) -> Result<Vec<(String, String)>> {
        self.call(SqliteRequest::Leases).await
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our own types serialise")
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|error| {
        LedgerError::Unavailable(format!("cannot decode a helper process's message: {error}"))
    })
}
