//! One connection to the primary: finding it, and running a statement under a deadline.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt, poll_fn};
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_postgres::error::{Severity, SqlState};
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{AsyncMessage, Client, Row};

use super::explain;
use super::url::Host;
use crate::{LedgerError, Result};

/// For everything up to a usable session: a frozen server still accepts the socket.
const CONNECT_DEADLINE: Duration = Duration::from_secs(5);
/// How long the other hosts get to show a newer timeline, once one claims to be the primary.
const RIVAL_GRACE: Duration = Duration::from_millis(500);
const CALL_DEADLINE: Duration = Duration::from_secs(10);
/// Large calls get longer, as over a link of this speed.
const SLOWEST_BYTES_PER_SECOND: u64 = 2 << 20;

const SETTINGS: &str = "
    SET synchronous_commit = on;
    SET client_min_messages = warning;
    SET default_transaction_isolation = 'read committed';
    SET lock_timeout = '4s';
    SET idle_in_transaction_session_timeout = '5s';
    SET tcp_keepalives_idle = 30;
    SET enable_seqscan = off; -- or a plan made while the tables were tiny outlives them
    SET jit = off";

/// A client can still stall between a statement and its commit, where no server timeout runs.
const EVICT_STALLED_WRITERS: &str = "
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity JOIN pg_locks USING (pid)
    WHERE datname = current_database() AND usename = current_user
        AND relation = 'cofit.watermark'::regclass AND mode = 'RowExclusiveLock'
        AND wait_event_type = 'Client' AND xact_start < now() - interval '3s'";

pub type Parameter<'a> = (&'a (dyn ToSql + Sync), Type);

pub struct Session {
    host: String,
    client: Client,
    driver: AbortHandle,
    /// A commit whose wait for a replica is cancelled succeeds, with only a warning to tell.
    warned: Arc<AtomicBool>,
}

impl Session {
    /// Asks all hosts at once. A deposed primary may not know it yet, so the newest timeline wins.
    pub async fn to_primary(hosts: &[Host]) -> Result<Self> {
        let mut attempts: FuturesUnordered<_> = hosts.iter().map(Self::attempt).collect();
        let (mut best, mut failures) = (None::<(String, Self)>, Vec::new());
        let mut deadline = Instant::now() + 2 * CONNECT_DEADLINE;
        while let Ok(Some(attempt)) = timeout_at(deadline, attempts.next()).await {
            match attempt {
                Ok(found) if best.as_ref().is_none_or(|best| found.0 > best.0) => {
                    deadline = deadline.min(Instant::now() + RIVAL_GRACE);
                    best = Some(found);
                }
                Ok(_) => {}
                Err(failure) => failures.push(failure),
            }
        }
        failures.sort();
        let none = || LedgerError::Unavailable(format!("no primary ({})", failures.join("; ")));
        best.map(|(_, session)| session).ok_or_else(none)
    }

    async fn attempt(host: &Host) -> Result<(String, Self), String> {
        let problem = match timeout(CONNECT_DEADLINE, Self::connect(host)).await {
            Ok(Ok((Some(timeline), session))) => return Ok((timeline, session)),
            Ok(Ok((None, _))) => "a replica".into(),
            Ok(Err(error)) => explain(&error),
            Err(_) => "no answer".into(),
        };
        Err(format!("{}: {problem}", host.name))
    }

    /// Also gives a primary's timeline, in hexadecimal of a fixed width.
    async fn connect(host: &Host) -> Result<(Option<String>, Self), tokio_postgres::Error> {
        let (client, mut connection) = host.config.connect(host.tls.clone()).await?;
        let warned = Arc::new(AtomicBool::new(false));
        let flag = warned.clone();
        // Notices come out in order, so the flag is up before the statement's answer is delivered.
        let driver = tokio::spawn(async move {
            let mut messages = poll_fn(|context| connection.poll_message(context));
            while let Some(Ok(message)) = messages.next().await {
                if let AsyncMessage::Notice(notice) = message
                    && notice.parsed_severity() == Some(Severity::Warning)
                {
                    flag.store(true, Ordering::SeqCst);
                }
            }
        });
        let session =
            Self { host: host.name.clone(), client, driver: driver.abort_handle(), warned };
        session.client.batch_execute(SETTINGS).await?;
        let sql =
            "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8) WHERE NOT pg_is_in_recovery()";
        let rows = session.client.query_typed(sql, &[]).await?;
        // Warnings at login, such as about collations, say nothing of commits.
        session.warned.store(false, Ordering::SeqCst);
        Ok((rows.first().map(|row| row.try_get(0)).transpose()?, session))
    }

    pub fn is_closed(&self) -> bool {
        self.client.is_closed()
    }

    /// Runs a statement that moves about `bytes`.
    pub async fn rows(&self, sql: &str, given: &[Parameter<'_>], bytes: usize) -> Result<Vec<Row>> {
        self.run(self.client.query_typed(sql, given), bytes).await
    }

    pub async fn row(&self, sql: &str, given: &[Parameter<'_>], bytes: usize) -> Result<Row> {
        let row = self.rows(sql, given, bytes).await?.pop();
        row.ok_or_else(|| LedgerError::damaged("a row that is always there has gone"))
    }

    /// Runs several statements, sent as one message, in one transaction.
    pub async fn script(&self, sql: &str) -> Result<()> {
        self.run(self.client.batch_execute(sql), 0).await
    }

    async fn run<T>(
        &self,
        statement: impl Future<Output = Result<T, tokio_postgres::Error>>,
        bytes: usize,
    ) -> Result<T> {
        let unknown = |why| LedgerError::Unavailable(format!("{}: {why}", self.host));
        let deadline = CALL_DEADLINE + Duration::from_secs(bytes as u64 / SLOWEST_BYTES_PER_SECOND);
        match timeout(deadline, statement).await {
            Err(_) => Err(unknown("no answer in time; is a replica up?")),
            Ok(_) if self.warned.load(Ordering::SeqCst) => {
                Err(unknown("the server warned that a commit may not be replicated"))
            }
            Ok(Ok(answer)) => Ok(answer),
            Ok(Err(error)) => {
                if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) {
                    let eviction = self.client.batch_execute(EVICT_STALLED_WRITERS);
                    let _ = timeout(CONNECT_DEADLINE, eviction).await;
                }
                Err(self.classify(&error))
            }
        }
    }

    fn classify(&self, error: &tokio_postgres::Error) -> LedgerError {
        let reason = format!("{}: {}", self.host, explain(error));
        match error.code() {
            Some(&SqlState::DISK_FULL) => LedgerError::DiskFull(reason),
            Some(
                &SqlState::DATA_CORRUPTED
                | &SqlState::INDEX_CORRUPTED
                | &SqlState::UNDEFINED_TABLE
                | &SqlState::INVALID_SCHEMA_NAME,
            ) => LedgerError::damaged(reason),
            _ => LedgerError::Unavailable(reason),
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.driver.abort();
    }
}
