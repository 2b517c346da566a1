//! The back end on PostgreSQL, which finds the primary again after a failover.

mod certificate;
mod connection;
mod indexes;
mod log;
mod maintenance;
mod queries;
mod reads;
mod standbys;
mod tls;
mod url;

use cofit_core::{LedgerPosition, LogEntry};
use std::error::Error;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep};

use crate::claims;
use crate::maintenance::RestoreMark;
use crate::record::{AcknowledgedPosition, EntryColumns};
use crate::{
    ArchiveStep, BodyState, Confirmed, Entry, Lease, Ledger, LedgerError, LedgerRecord, Location,
    MissingBody, PublishedCount, RecordFilter, Result,
};
use connection::HostConnection;
pub(crate) use maintenance::PostgresCopy;
use queries::Queries;
pub use url::has_password;

/// How long [`PostgresLedger::open`] waits for one of several hosts to become the primary.
const MAX_FAILOVER_WAIT: Duration = Duration::from_secs(60);

/// Holds an idle connection, with the ledger's count of failures when it was opened.
type ConnectionSlot = Mutex<Option<(HostConnection, u64)>>;

/// A ledger in a PostgreSQL database, which coordinators on several machines can share.
///
/// Reads and writes use separate connections, so that a read does not queue behind a commit.
pub struct PostgresLedger {
    url: String,
    hosts: Vec<url::PostgresHost>,
    writes: ConnectionSlot,
    reads: ConnectionSlot,
    /// Counts failed calls. A failure on either connection makes both look for the primary again.
    failures: AtomicU64,
    acknowledged: AcknowledgedPosition,
}

/// Exclusive use of a connection for one call.
///
/// Only `finish` puts the connection back, so a cancelled call closes it instead of leaving it in
/// the middle of a statement.
struct ConnectionGuard<'a> {
    ledger: &'a PostgresLedger,
    slot: MutexGuard<'a, Option<(HostConnection, u64)>>,
    connection: HostConnection,
    failures: u64,
}

/// Parses a URL as [`PostgresLedger::open`] does, without connecting.
///
/// # Errors
///
/// Returns [`LedgerError::Unavailable`] if the URL or the TLS files that it names are invalid.
pub fn check_url(url: &str) -> Result<()> {
    url::hosts(url).map(drop)
}

/// Returns whether `error`, from opening `url`, can end when one of several hosts becomes the primary.
pub(crate) fn may_be_failover(url: &str, error: &LedgerError) -> bool {
    matches!(error, LedgerError::Unavailable(_)) && url::hosts(url).is_ok_and(|all| all.len() > 1)
}

impl PostgresLedger {
    /// Opens the ledger in the URL's database, and creates the schema `cofit` if it is missing.
    ///
    /// If the URL has several hosts, it retries for a minute in case a failover is in progress.
    ///
    /// # Errors
    ///
    /// Fails if the URL is invalid, no host is a reachable primary, or the schema is damaged or has
    /// another version.
    pub async fn open(url: &str) -> Result<Self> {
        let ledger = Self::start(url)?;
        let (deadline, mut warned) = (Instant::now() + MAX_FAILOVER_WAIT, false);
        while let Err(error) = ledger.prepare().await {
            if !may_be_failover(url, &error) || Instant::now() > deadline {
                return Err(error);
            }
            if !std::mem::replace(&mut warned, true) {
                tracing::warn!("{error}; trying again for a minute");
            }
            sleep(Duration::from_secs(1)).await;
        }
        Ok(ledger)
    }

    /// Returns a handle that has not touched the database yet.
    pub(crate) fn start(url: &str) -> Result<Self> {
        Ok(Self {
            url: url.into(),
            hosts: url::hosts(url)?,
            writes: ConnectionSlot::default(),
            reads: ConnectionSlot::default(),
            failures: AtomicU64::new(0),
            acknowledged: AcknowledgedPosition::default(),
        })
    }

    async fn prepare(&self) -> Result<()> {
        let guard = self.acquire(&self.writes).await?;
        guard.queries().create().await?;
        guard.finish(Ok(()))
    }

    async fn acquire<'a>(&'a self, slot: &'a ConnectionSlot) -> Result<ConnectionGuard<'a>> {
        let mut slot = slot.lock().await;
        let failures = self.failures.load(Ordering::Relaxed);
        let connection = match slot.take() {
            Some((connection, opened)) if opened == failures && !connection.is_closed() => {
                connection
            }
            _ => HostConnection::to_primary(&self.hosts).await?,
        };
        Ok(ConnectionGuard { ledger: self, slot, connection, failures })
    }
}

impl ConnectionGuard<'_> {
    fn queries(&self) -> Queries<'_> {
        Queries { connection: &self.connection, acknowledged: &self.ledger.acknowledged }
    }

    /// Puts the connection back in its slot, unless `result` suggests that the primary has changed.
    fn finish<T>(mut self, result: Result<T>) -> Result<T> {
        if matches!(result, Err(LedgerError::Unavailable(_) | LedgerError::Corrupt(_))) {
            self.ledger.failures.fetch_add(1, Ordering::Relaxed);
        } else {
            *self.slot = Some((self.connection, self.failures));
        }
        result
    }
}

/// Runs a method of [`Queries`] on the connection in a slot. This is a macro because the future of
/// an async closure cannot be required to be `Send`.
macro_rules! with_connection {
    ($ledger:ident.$slot:ident, $method:ident($($argument:expr),*)) => {{
        let guard = $ledger.acquire(&$ledger.$slot).await?;
        let result = guard.queries().$method($($argument),*).await;
        guard.finish(result)
    }};
}

#[async_trait]
impl Ledger for PostgresLedger {
    async fn append_fenced(&self, fences: &[Lease], entries: Vec<Entry>) -> Result<LedgerPosition> {
        let contents = EntryColumns::all(entries)?;
        with_connection!(self.writes, append(fences, &contents))
    }

    async fn head(&self) -> Result<LedgerPosition> {
        with_connection!(self.reads, durable(u64::MAX))
    }

    async fn confirm(&self, witnessed: u64) -> Result<Confirmed> {
        with_connection!(self.writes, confirm(witnessed))
    }

    async fn witnessed(&self) -> Result<u64> {
        with_connection!(self.reads, witnessed())
    }

    async fn contains(&self, position: LedgerPosition) -> Result<bool> {
        with_connection!(self.reads, contains(position))
    }

    async fn records(
        &self,
        selection: RecordFilter,
        after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<LedgerRecord>> {
        selection.verify(with_connection!(self.reads, records(&selection, after, upto, max_bytes))?)
    }

    async fn log(
        &self,
        after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<(LedgerPosition, LogEntry)>> {
        with_connection!(self.reads, log(after, upto, max_bytes))
    }

    async fn position_at(&self, sequence: u64) -> Result<Option<LedgerPosition>> {
        with_connection!(self.reads, position_at(sequence))
    }

    async fn import(
        &self,
        after: LedgerPosition,
        entries: Vec<LogEntry>,
        published: u64,
    ) -> Result<LedgerPosition> {
        let contents: Vec<_> = entries.into_iter().map(EntryColumns::from).collect();
        with_connection!(self.writes, import(after, &contents, published))
    }

    async fn drop_tail(&self, head: LedgerPosition, keep: u64) -> Result<LedgerPosition> {
        with_connection!(self.writes, drop_tail(head, keep))
    }

    async fn missing_bodies(&self, after: u64, limit: usize) -> Result<Vec<MissingBody>> {
        with_connection!(self.reads, missing_bodies(after, limit))
    }

    async fn fill(&self, bodies: Vec<(u64, Vec<u8>)>) -> Result<()> {
        with_connection!(self.writes, fill(bodies))
    }

    async fn set_aside(&self, marks: &[RestoreMark]) -> Result<String> {
        with_connection!(self.writes, set_aside(marks))
    }

    async fn begin_term(&self, term: u64) -> Result<LedgerPosition> {
        with_connection!(self.writes, begin_term(term))
    }

    async fn term(&self) -> Result<u64> {
        with_connection!(self.reads, term())
    }

    async fn progress(&self, scan: &str, upto: u64) -> Result<PublishedCount> {
        claims::progress(scan, with_connection!(self.reads, newest_batches(scan, upto))?)
    }

    async fn published(&self, scan: &str) -> Result<Vec<u64>> {
        with_connection!(self.reads, claims(scan))?.verified_bitmap(scan)
    }

    async fn lease(&self, name: &str, holder: &str, ttl: Duration) -> Result<Option<Lease>> {
        with_connection!(self.writes, lease(name, holder, ttl))
    }

    async fn renew(&self, leases: &[Lease], holder: &str, ttl: Duration) -> Result<Vec<Lease>> {
        with_connection!(self.writes, renew(leases, holder, ttl))
    }

    async fn release(&self, lease: &Lease) -> Result<()> {
        with_connection!(self.writes, release(lease))
    }

    async fn settle_bodies(&self, scan: &str, step: ArchiveStep, deletes: bool) -> Result<bool> {
        with_connection!(self.writes, settle_bodies(scan, step, deletes))
    }

    async fn note_bodies(&self, bodies: Vec<BodyState>) -> Result<()> {
        with_connection!(self.writes, note_bodies(&bodies))
    }

    fn location(&self) -> Option<Location<'_>> {
        Some(Location::Postgres(&self.url))
    }

    fn forget_position(&self) {
        self.acknowledged.forget();
    }

    async fn leases(&self) -> Result<Vec<(String, String)>> {
        with_connection!(self.reads, leases())
    }
}

/// Describes a driver error, including its source, where the driver keeps the useful detail.
fn describe_error(error: &tokio_postgres::Error) -> String {
    match (error.as_db_error(), error.source()) {
        (Some(database_error), _) => database_error.message().into(),
        (None, Some(source)) => format!("{error}: {source}"),
        (None, None) => error.to_string(),
    }
}
