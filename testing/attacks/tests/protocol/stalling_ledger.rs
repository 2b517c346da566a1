//! A ledger whose check of a position can be made to stall, and then to fail, and whose disk can be slow.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use cofit_core::{LedgerPosition, LogEntry};
use cofit_ledger::maintenance::RestoreMark;
use cofit_ledger::{
    Confirmed, Entry, Lease, Ledger, LedgerError, LedgerRecord, MemoryLedger, MissingBody,
    PublishedCount, RecordFilter,
};

type Result<T> = std::result::Result<T, LedgerError>;

pub(crate) const STALL: Duration = Duration::from_secs(5);
/// Longer than one of several coordinators usually waits for its database.
pub(crate) const SLOW_READ: Duration = Duration::from_secs(25);

#[derive(Default)]
pub(crate) struct StallingLedger {
    pub inner: MemoryLedger,
    /// Whether the next check stalls. That check clears it.
    pub stalls: AtomicBool,
    /// Whether every page of entries takes [`SLOW_READ`].
    pub is_slow: AtomicBool,
    /// How long each append and confirmation takes. They take turns.
    pub write_time: tokio::sync::Mutex<Duration>,
}

impl StallingLedger {
    async fn write(&self) {
        let time = self.write_time.lock().await;
        if !time.is_zero() {
            tokio::time::sleep(*time).await;
        }
    }

    async fn deliver<T>(&self, page: Vec<T>) -> Result<Vec<T>> {
        if !page.is_empty() && self.is_slow.load(Relaxed) {
            tokio::time::sleep(SLOW_READ).await;
        }
        Ok(page)
    }
}

#[async_trait]
impl Ledger for StallingLedger {
    async fn contains(&self, position: LedgerPosition) -> Result<bool> {
        if self.stalls.swap(false, Relaxed) {
            tokio::time::sleep(STALL).await;
            return Err(LedgerError::Unavailable("simulated".into()));
        }
        self.inner.contains(position).await
    }

    async fn append_fenced(&self, fences: &[Lease], entries: Vec<Entry>) -> Result<LedgerPosition> {
        self.write().await;
        self.inner.append_fenced(fences, entries).await
    }

    async fn head(&self) -> Result<LedgerPosition> {
        self.inner.head().await
    }

    async fn confirm(&self, witnessed: u64) -> Result<Confirmed> {
        self.write().await;
        self.inner.confirm(witnessed).await
    }

    async fn witnessed(&self) -> Result<u64> {
        self.inner.witnessed().await
    }

    async fn records(
        &self,
        selection: RecordFilter,
        after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<LedgerRecord>> {
        self.deliver(self.inner.records(selection, after, upto, max_bytes).await?).await
    }

    async fn log(
        &self,
        after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<(LedgerPosition, LogEntry)>> {
        self.deliver(self.inner.log(after, upto, max_bytes).await?).await
    }

    async fn position_at(&self, sequence: u64) -> Result<Option<LedgerPosition>> {
        self.inner.position_at(sequence).await
    }

    async fn import(
        &self,
        after: LedgerPosition,
        entries: Vec<LogEntry>,
        published: u64,
    ) -> Result<LedgerPosition> {
        self.inner.import(after, entries, published).await
    }

    async fn drop_tail(&self, head: LedgerPosition, keep: u64) -> Result<LedgerPosition> {
        self.inner.drop_tail(head, keep).await
    }

    async fn missing_bodies(&self, after: u64, limit: usize) -> Result<Vec<MissingBody>> {
        self.inner.missing_bodies(after, limit).await
    }

    async fn fill(&self, bodies: Vec<(u64, Vec<u8>)>) -> Result<()> {
        self.inner.fill(bodies).await
    }

    async fn settle_bodies(
        &self,
        scan: &str,
        step: cofit_ledger::ArchiveStep,
        deletes: bool,
    ) -> Result<bool> {
        self.inner.settle_bodies(scan, step, deletes).await
    }

    async fn set_aside(&self, marks: &[RestoreMark]) -> Result<String> {
        self.inner.set_aside(marks).await
    }

    async fn begin_term(&self, term: u64) -> Result<LedgerPosition> {
        self.inner.begin_term(term).await
    }

    async fn term(&self) -> Result<u64> {
        self.inner.term().await
    }

    async fn progress(&self, scan: &str, upto: u64) -> Result<PublishedCount> {
        self.inner.progress(scan, upto).await
    }

    async fn published(&self, scan: &str) -> Result<Vec<u64>> {
        self.inner.published(scan).await
    }

    async fn lease(&self, name: &str, holder: &str, ttl: Duration) -> Result<Option<Lease>> {
        self.inner.lease(name, holder, ttl).await
    }

    async fn renew(&self, leases: &[Lease], holder: &str, ttl: Duration) -> Result<Vec<Lease>> {
        self.inner.renew(leases, holder, ttl).await
    }

    async fn release(&self, lease: &Lease) -> Result<()> {
        self.inner.release(lease).await
    }

    async fn leases(&self) -> Result<Vec<(String, String)>> {
        self.inner.leases().await
    }
}
