//! The ledger on PostgreSQL, following its primary from host to host.

mod queries;
mod session;
mod tls;
mod url;

use cofit_core::LedgerPosition;
use std::error::Error;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep};

use crate::record::{Acknowledged, Content};
use crate::{
    Confirmed, Entry, Lease, Ledger, LedgerError, LedgerRecord, PublishedCount, RecordFilter,
    Result,
};
use queries::Queries;
use session::Session;

const LONGEST_FAILOVER: Duration = Duration::from_secs(60);

/// An idle session, and the count of failures when it was opened.
type Lane = Mutex<Option<(Session, u64)>>;

pub struct PostgresLedger {
    hosts: Vec<url::Host>,
    writes: Lane,
    reads: Lane,
    /// A failure on either lane sends both to look for the primary again.
    failures: AtomicU64,
    acknowledged: Acknowledged,
}

/// The use of a lane for one call. If the call is dropped halfway, so is its session.
struct Turn<'a> {
    ledger: &'a PostgresLedger,
    lane: MutexGuard<'a, Option<(Session, u64)>>,
    session: Session,
    failures: u64,
}

/// Reads a URL as [`PostgresLedger::open`] does, and connects to nothing.
pub fn check_url(url: &str) -> Result<()> {
    url::hosts(url).map(drop)
}

impl PostgresLedger {
    /// Opens the ledger in the URL's database, creating the schema `cofit` if need be.
    /// With several hosts, it waits out a failover.
    pub async fn open(url: &str) -> Result<Self> {
        let ledger = Self {
            hosts: url::hosts(url)?,
            writes: Lane::default(),
            reads: Lane::default(),
            failures: AtomicU64::new(0),
            acknowledged: Acknowledged::default(),
        };
        let (deadline, mut warned) = (Instant::now() + LONGEST_FAILOVER, false);
        while let Err(error) = ledger.prepare().await {
            let passing = matches!(error, LedgerError::Unavailable(_)) && ledger.hosts.len() > 1;
            if !passing || Instant::now() > deadline {
                return Err(error);
            }
            if !std::mem::replace(&mut warned, true) {
                tracing::warn!("{error}; trying again for a minute");
            }
            sleep(Duration::from_secs(1)).await;
        }
        Ok(ledger)
    }

    async fn prepare(&self) -> Result<()> {
        let turn = self.turn(&self.writes).await?;
        turn.queries().create().await?;
        if self.hosts.len() > 1 && !turn.queries().is_replicated().await? {
            tracing::warn!(
                "the ledger's primary waits for no replica, so a failover can lose published \
                 results; set synchronous_standby_names"
            );
        }
        turn.end(Ok(()))
    }

    async fn turn<'a>(&'a self, lane: &'a Lane) -> Result<Turn<'a>> {
        let mut lane = lane.lock().await;
        let failures = self.failures.load(Ordering::Relaxed);
        let session = match lane.take() {
            Some((session, opened)) if opened == failures && !session.is_closed() => session,
            _ => Session::to_primary(&self.hosts).await?,
        };
        Ok(Turn { ledger: self, lane, session, failures })
    }
}

impl Turn<'_> {
    fn queries(&self) -> Queries<'_> {
        Queries { session: &self.session, acknowledged: &self.ledger.acknowledged }
    }

    fn end<T>(mut self, result: Result<T>) -> Result<T> {
        if matches!(result, Err(LedgerError::Unavailable(_) | LedgerError::Corrupt(_))) {
            self.ledger.failures.fetch_add(1, Ordering::Relaxed);
        } else {
            *self.lane = Some((self.session, self.failures));
        }
        result
    }
}

/// Runs one of [`Queries`]' methods on a lane. (A closure would do, if its future could be `Send`.)
macro_rules! on_lane {
    ($ledger:ident.$lane:ident, $method:ident($($argument:expr),*)) => {{
        let turn = $ledger.turn(&$ledger.$lane).await?;
        let result = turn.queries().$method($($argument),*).await;
        turn.end(result)
    }};
}

#[async_trait]
impl Ledger for PostgresLedger {
    async fn append(&self, fence: Option<&Lease>, entries: Vec<Entry>) -> Result<LedgerPosition> {
        let contents = Content::all(entries)?;
        on_lane!(self.writes, append(fence, &contents))
    }

    async fn head(&self) -> Result<LedgerPosition> {
        on_lane!(self.reads, durable(u64::MAX))
    }

    async fn confirm(&self, witnessed: u64) -> Result<Confirmed> {
        on_lane!(self.writes, confirm(witnessed))
    }

    async fn witnessed(&self) -> Result<u64> {
        on_lane!(self.reads, witnessed())
    }

    async fn contains(&self, position: LedgerPosition) -> Result<bool> {
        on_lane!(self.reads, contains(position))
    }

    async fn records(
        &self,
        selection: RecordFilter,
        after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<LedgerRecord>> {
        on_lane!(self.reads, records(&selection, after, upto, max_bytes))
    }

    async fn progress(&self, scan: &str, upto: u64) -> Result<PublishedCount> {
        on_lane!(self.reads, progress(scan, upto))
    }

    async fn published(&self, scan: &str) -> Result<Vec<u64>> {
        on_lane!(self.reads, published(scan))
    }

    async fn lease(&self, name: &str, holder: &str, ttl: Duration) -> Result<Option<Lease>> {
        on_lane!(self.writes, lease(name, holder, ttl))
    }

    async fn release(&self, lease: &Lease) -> Result<()> {
        on_lane!(self.writes, release(lease))
    }

    async fn leases(&self) -> Result<Vec<(String, String)>> {
        on_lane!(self.reads, leases())
    }
}

/// The driver keeps what is useful in an error's source.
fn explain(error: &tokio_postgres::Error) -> String {
    match (error.as_db_error(), error.source()) {
        (Some(refusal), _) => refusal.message().into(),
        (None, Some(source)) => format!("{error}: {source}"),
        (None, None) => error.to_string(),
    }
}
