//! Finds the PostgreSQL primary, and runs statements on it with a timeout.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt, poll_fn};
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_postgres::error::{Severity, SqlState};
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{AsyncMessage, Client, Row};

use super::describe_error;
use super::url::PostgresHost;
use crate::{LedgerError, Result};

/// The time allowed for connecting, logging in and the first queries. It covers them all because a
/// paused server still accepts TCP connections.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the other hosts have to report a newer timeline, after one claims to be the primary.
const OTHER_PRIMARY_WAIT: Duration = Duration::from_millis(500);
/// The time allowed for a statement that transfers little data.
pub(super) const STATEMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// The slowest transfer rate that is tolerated. Large statements get extra time at this rate.
const MIN_BYTES_PER_SECOND: u64 = 2 << 20;

const SETTINGS: &str = "
    SET client_min_messages = warning;
    SET default_transaction_isolation = 'read committed';
    SET lock_timeout = '4s';
    SET idle_in_transaction_session_timeout = '5s';
    SET tcp_keepalives_idle = 30;
    SET enable_seqscan = off; -- or a plan made while the tables were tiny outlives them
    -- Such a database would fail a whole statement to avoid sending damaged text as UTF-8.
    SELECT set_config('client_encoding', 'SQL_ASCII', false)
        WHERE current_setting('server_encoding') = 'SQL_ASCII';
    SET jit = off";

/// Terminates sessions that hold the writers' lock while waiting for their client. A client can
/// stall between a statement and its commit, where no server timeout applies.
const EVICT_STALLED_WRITERS: &str = "
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity JOIN pg_locks USING (pid)
    WHERE datname = current_database() AND usename = current_user
        AND relation = 'cofit.watermark'::regclass AND mode = 'RowExclusiveLock'
        AND wait_event_type = 'Client' AND xact_start < now() - interval '3s'";

/// The parts of PostgreSQL that read and write files. They report any error of the operating system
/// that has no code of its own, such as an exceeded quota, as an internal one. Elsewhere that code
/// means damage. The messages cannot tell the two apart, since they are translated.
const FILE_ACCESS_SOURCES: [&str; 4] = ["md.c", "fd.c", "buffile.c", "xlog.c"];

pub(super) type SqlParameter<'a> = (&'a (dyn ToSql + Sync), Type);

/// A connection to one PostgreSQL host.
pub(super) struct HostConnection {
    host: String,
    client: Client,
    driver: AbortHandle,
    /// Whether the server has sent a warning. If a commit's wait for a replica is cancelled, the
    /// commit succeeds, and a warning is the only sign that it may not be replicated.
    warned: Arc<AtomicBool>,
}

impl HostConnection {
    /// Connects to all hosts at once, and keeps the connection to the primary.
    ///
    /// A former primary may not know that it was replaced, so the newest timeline is preferred.
    pub(super) async fn to_primary(hosts: &[PostgresHost]) -> Result<Self> {
        let mut attempts: FuturesUnordered<_> = hosts.iter().map(Self::attempt).collect();
        let (mut best, mut failures) = (None::<(String, Self)>, Vec::new());
        let mut deadline = Instant::now() + 2 * CONNECT_TIMEOUT;
        while let Ok(Some(attempt)) = timeout_at(deadline, attempts.next()).await {
            match attempt {
                Ok(found) if best.as_ref().is_none_or(|best| found.0 > best.0) => {
                    deadline = deadline.min(Instant::now() + OTHER_PRIMARY_WAIT);
                    best = Some(found);
                }
                Ok(_) => {}
                Err(failure) => failures.push(failure),
            }
        }
        failures.sort();
        let none = || LedgerError::Unavailable(format!("no primary ({})", failures.join("; ")));
        best.map(|(_, connection)| connection).ok_or_else(none)
    }

    /// Connects to every host that answers, whether it is a primary or a replica.
    pub(super) async fn to_all(hosts: &[PostgresHost]) -> Vec<Self> {
        let attempts = hosts.iter().map(|host| timeout(CONNECT_TIMEOUT, Self::connect(host)));
        let answers = futures::future::join_all(attempts).await.into_iter().flatten().flatten();
        answers.map(|(_, connection)| connection).collect()
    }

    async fn attempt(host: &PostgresHost) -> Result<(String, Self), String> {
        let problem = match timeout(CONNECT_TIMEOUT, Self::connect(host)).await {
            Ok(Ok((Some(timeline), connection))) => return Ok((timeline, connection)),
            Ok(Ok((None, _))) => "a replica".into(),
            Ok(Err(error)) => host.explain(&error),
            Err(_) => "no answer".into(),
        };
        Err(format!("{}: {problem}", host.name))
    }

    /// Connects to a host. If it is a primary, its timeline is returned too, as fixed-width
    /// hexadecimal that sorts in numerical order.
    async fn connect(host: &PostgresHost) -> Result<(Option<String>, Self), tokio_postgres::Error> {
        let (client, mut socket) = host.config.connect(host.tls.clone()).await?;
        let warned = Arc::new(AtomicBool::new(false));
        let flag = warned.clone();
        // Messages arrive in order, so the flag is set before the statement's result is delivered.
        let driver = tokio::spawn(async move {
            let mut messages = poll_fn(|context| socket.poll_message(context));
            while let Some(Ok(message)) = messages.next().await {
                if let AsyncMessage::Notice(notice) = message
                    && notice.parsed_severity() == Some(Severity::Warning)
                    // A warning about a damaged page is followed by an error that says so.
                    && *notice.code() != SqlState::DATA_CORRUPTED
                {
                    flag.store(true, Ordering::SeqCst);
                }
            }
        });
        let connection =
            Self { host: host.name.clone(), client, driver: driver.abort_handle(), warned };
        connection.client.batch_execute(SETTINGS).await?;
        let sql =
            "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8) WHERE NOT pg_is_in_recovery()";
        let rows = connection.client.query_typed(sql, &[]).await?;
        // Warnings at login, such as those about collations, do not concern commits.
        connection.warned.store(false, Ordering::SeqCst);
        Ok((rows.first().map(|row| row.try_get(0)).transpose()?, connection))
    }

    pub(super) fn is_closed(&self) -> bool {
        self.client.is_closed()
    }

    /// Runs a statement that transfers about `bytes` bytes, and returns its rows.
    pub(super) async fn rows(
        &self,
        sql: &str,
        parameters: &[SqlParameter<'_>],
        bytes: usize,
    ) -> Result<Vec<Row>> {
        self.run(self.client.query_typed(sql, parameters), bytes).await
    }

    pub(super) async fn row(
        &self,
        sql: &str,
        parameters: &[SqlParameter<'_>],
        bytes: usize,
    ) -> Result<Row> {
        let row = self.rows(sql, parameters, bytes).await?.pop();
        row.ok_or_else(|| LedgerError::damaged("a query that always returns a row returned none"))
    }

    /// Runs several statements, sent as one message, in one transaction.
    pub(super) async fn script(&self, sql: &str, bytes: usize) -> Result<()> {
        self.run(self.client.batch_execute(sql), bytes).await
    }

    async fn run<T>(
        &self,
        statement: impl Future<Output = Result<T, tokio_postgres::Error>>,
        bytes: usize,
    ) -> Result<T> {
        let unknown = |why| LedgerError::Unavailable(format!("{}: {why}", self.host));
        let deadline = STATEMENT_TIMEOUT + Duration::from_secs(bytes as u64 / MIN_BYTES_PER_SECOND);
        match timeout(deadline, statement).await {
            Err(_) => Err(unknown("no answer in time; is a replica up?")),
            Ok(_) if self.warned.load(Ordering::SeqCst) => {
                Err(unknown("the server warned that a commit may not be replicated"))
            }
            Ok(Ok(answer)) => Ok(answer),
            Ok(Err(error)) => {
                if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) {
                    let eviction = self.client.batch_execute(EVICT_STALLED_WRITERS);
                    let _ = timeout(CONNECT_TIMEOUT, eviction).await;
                }
                Err(self.classify(&error))
            }
        }
    }

    fn classify(&self, error: &tokio_postgres::Error) -> LedgerError {
        let reason = format!("{}: {}", self.host, describe_error(error));
        let origin = error.as_db_error().and_then(|error| error.file().zip(error.routine()));
        let (file, routine) = origin.unwrap_or_default();
        match error.code() {
            Some(&SqlState::DISK_FULL) => LedgerError::DiskFull(reason),
            Some(&SqlState::INTERNAL_ERROR) if FILE_ACCESS_SOURCES.contains(&file) => {
                match routine.ends_with("extend") {
                    true => LedgerError::DiskFull(reason),
                    false => LedgerError::Unavailable(reason),
                }
            }
            Some(
                &SqlState::DATA_CORRUPTED
                | &SqlState::INDEX_CORRUPTED
                | &SqlState::INTERNAL_ERROR
                | &SqlState::UNDEFINED_FILE
                | &SqlState::UNIQUE_VIOLATION
                | &SqlState::UNDEFINED_TABLE
                | &SqlState::INVALID_SCHEMA_NAME,
            ) => LedgerError::damaged(reason),
            _ => LedgerError::Unavailable(reason),
        }
    }
}

impl Drop for HostConnection {
    fn drop(&mut self) {
        self.driver.abort();
    }
}
