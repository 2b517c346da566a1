//! Reads a ledger on any PostgreSQL host without writing to it.

use std::sync::Arc;

use async_trait::async_trait;
use cofit_core::LedgerPosition;
use tokio::time::Instant;

use super::connection::{HostConnection, STATEMENT_TIMEOUT};
use super::indexes::INDEXES;
use super::queries::{SCHEMA_VERSION, column, count, position, unknown_version};
use super::reads::Tables;
use super::{standbys, url};
use crate::claims::StoredClaims;
use crate::error::unless_damaged;
use crate::maintenance::{CopyReader, HeldLease};
use crate::{LedgerError, LedgerRecord, Location, RecordFilter, Result};

/// The amount of data from which the time limit of a statement that reads a whole table is derived.
const WHOLE_TABLE_BYTES: usize = 1 << 31;
/// The amount of data that allows as much time as the look-up of one row. The value is a choice.
const LOOKUP_BYTES: usize = 100;

/// A read-only connection to the primary or to a replica.
#[derive(Clone)]
pub(crate) struct PostgresCopy {
    connection: Arc<HostConnection>,
    schema: String,
    version: i64,
    is_primary: bool,
    url: String,
}

impl PostgresCopy {
    pub(crate) async fn open(url: &str) -> Result<Self> {
        let hosts = url::hosts(url)?;
        let copy = |connection, is_primary| Self {
            connection: Arc::new(connection),
            schema: "cofit".into(),
            version: SCHEMA_VERSION,
            is_primary,
            url: url.into(),
        };
        let no_primary = match HostConnection::to_primary(&hosts).await {
            Ok(primary) => return copy(primary, true).with_ledger().await,
            Err(error) => error,
        };
        let mut furthest = None::<(u64, Self)>;
        for connection in HostConnection::to_all(&hosts).await {
            let Ok(replica) = copy(connection, false).with_ledger().await else { continue };
            let entries = unless_damaged(replica.head().await)?.map_or(0, |head| head.sequence);
            if furthest.as_ref().is_none_or(|&(most, _)| entries > most) {
                furthest = Some((entries, replica));
            }
        }
        furthest.map(|(_, replica)| replica).ok_or(no_primary)
    }

    async fn with_ledger(self) -> Result<Self> {
        let sql = "SELECT to_regclass('cofit.entries') IS NOT NULL, current_database()::text";
        let row = self.connection.row(sql, &[], 0).await?;
        if !column::<bool>(&row, 0)? {
            let database: String = column(&row, 1)?;
            return Err(LedgerError::Absent(format!("the database {database}")));
        }
        let version = self.connection.row("SELECT version FROM cofit.watermark", &[], 0).await;
        match unless_damaged(version)?.map(|row| column(&row, 0)).transpose()? {
            Some(version @ 1..SCHEMA_VERSION) => match self.in_schema("cofit").await? {
                // No migration mends this, unlike a later version that damage has lowered.
                copy if version == 1 && copy.version > 1 => {
                    Err(unknown_version(&self.connection, version).await?)
                }
                copy => Ok(copy),
            },
            Some(SCHEMA_VERSION) | None => Ok(self),
            Some(version) => Err(unknown_version(&self.connection, version).await?),
        }
    }

    /// Opens a schema that an earlier release may have made. Its tables show its version.
    async fn in_schema(&self, name: &str) -> Result<Self> {
        let sql = format!(
            "SELECT 1 + count(to_regclass('{name}.body_digests')) + count(to_regclass('{name}.claimed_runs'))"
        );
        let version = column(&self.connection.row(&sql, &[], 0).await?, 0)?;
        Ok(Self { schema: name.into(), version, ..self.clone() })
    }

    fn tables(&self) -> Tables<'_> {
        Tables { connection: &self.connection, schema: &self.schema, version: self.version }
    }
}

#[async_trait]
impl CopyReader for PostgresCopy {
    async fn head(&self) -> Result<LedgerPosition> {
        let schema = &self.schema;
        let sql = format!("SELECT sequence, hash FROM {schema}.entries ORDER BY 1 DESC LIMIT 1");
        let rows = self.connection.rows(&sql, &[], 0).await?;
        rows.first().map_or(Ok(LedgerPosition::default()), position)
    }

    async fn witnessed(&self) -> Result<u64> {
        let sql = format!("SELECT witnessed FROM {}.watermark", self.schema);
        count(&self.connection.row(&sql, &[], 0).await?, 0)
    }

    async fn last_listed(&self) -> Result<u64> {
        let sql = format!("SELECT coalesce(max(sequence), 0) FROM {}.claims", self.schema);
        count(&self.connection.row(&sql, &[], WHOLE_TABLE_BYTES).await?, 0)
    }

    fn is_at(&self, location: Location) -> bool {
        matches!(location, Location::Postgres(url) if url == self.url)
    }

    async fn page(&self, after: u64, upto: u64, max_bytes: usize) -> Result<Vec<LedgerRecord>> {
        self.tables().records(&RecordFilter::Everything, after, upto, max_bytes).await
    }

    async fn claims(&self, scan: &str) -> Result<StoredClaims> {
        self.tables().claims(scan, self.head().await?.sequence).await
    }

    async fn held_leases(&self) -> Result<Vec<HeldLease>> {
        let sql = format!(
            "SELECT name, holder, (extract(epoch FROM renewed) * 1000)::bigint FROM {}.leases
             WHERE holder IS NOT NULL",
            self.schema
        );
        let lease = |row| {
            Ok(HeldLease {
                name: column(row, 0)?,
                holder: column(row, 1)?,
                renewed_ms: column(row, 2)?,
            })
        };
        self.connection.rows(&sql, &[], 0).await?.iter().map(lease).collect()
    }

    async fn spare_marks(&self) -> Result<Vec<String>> {
        let sql = format!("SELECT name FROM {}.spare_marks", self.schema);
        self.connection.rows(&sql, &[], 0).await?.iter().map(|row| column(row, 0)).collect()
    }

    async fn set_aside_names(&self) -> Result<Vec<String>> {
        let sql = "SELECT nspname::text FROM pg_namespace
                   WHERE nspname ~ '^cofit_set_aside_[0-9]+$' ORDER BY 1 DESC";
        self.connection.rows(sql, &[], 0).await?.iter().map(|row| column(row, 0)).collect()
    }

    async fn open_set_aside(&self, name: &str) -> Result<Box<dyn CopyReader>> {
        Ok(Box::new(self.in_schema(name).await?))
    }

    async fn delete_set_aside(&self, name: &str) -> Result<()> {
        self.connection.script(&format!("DROP SCHEMA {name} CASCADE"), WHOLE_TABLE_BYTES).await
    }

    async fn check_structure(&self) -> Result<()> {
        self.connection.row("SELECT version FROM cofit.watermark", &[], 0).await?;
        for index in INDEXES.iter().filter(|it| it.since_version() <= self.version) {
            let sql = format!("SELECT count(*) FROM cofit.{}", index.table);
            let rows = count(&self.connection.row(&sql, &[], WHOLE_TABLE_BYTES).await?, 0)?;
            let bytes = rows as usize * LOOKUP_BYTES;
            self.connection.script(&index.check(), bytes.max(WHOLE_TABLE_BYTES)).await?;
        }
        Ok(())
    }

    async fn hangs(&self) -> Result<bool> {
        let sql = "SET LOCAL synchronous_commit = local;
                   SELECT pg_logical_emit_message(true, 'cofit', '')";
        let began = Instant::now();
        match self.connection.script(sql, 0).await {
            Err(_) if began.elapsed() >= STATEMENT_TIMEOUT => Ok(true),
            answer => answer.map(|()| false),
        }
    }

    async fn unsafe_settings(&self) -> Result<Vec<String>> {
        let sql =
            "SELECT current_setting('fsync') = 'on', current_setting('full_page_writes') = 'on',
                   current_setting('synchronous_standby_names'),
                   ARRAY(SELECT application_name FROM pg_stat_replication
                       WHERE application_name <> 'pg_basebackup')";
        let row = self.connection.row(sql, &[], 0).await?;
        let (awaited, connected): (String, Vec<String>) = (column(&row, 2)?, column(&row, 3)?);
        let settings = [
            (column(&row, 0)?, "`fsync` is off, so a power cut can lose commits; set it to on"),
            (
                column(&row, 1)?,
                "`full_page_writes` is off, so a power cut can damage pages; set it to on",
            ),
            (
                standbys::are_enough(&awaited, &connected) || !self.is_primary,
                "too few of the replicas in `synchronous_standby_names` are connected, so nothing \
                 can be written; start them",
            ),
            (
                self.is_primary,
                "no host is the primary, so nothing can be written; start the primary, or promote a replica",
            ),
        ];
        Ok(settings
            .into_iter()
            .filter(|(is_safe, _)| !is_safe)
            .map(|(_, why)| why.into())
            .collect())
    }
}
