//! Reads a ledger on any PostgreSQL host without writing to it, and makes the writes of a repair.

use std::collections::BTreeMap;
use std::fmt::Write;

use async_trait::async_trait;
use cofit_core::LedgerPosition;
use tokio_postgres::types::Type;

use super::connection::{HostConnection, SqlParameter};
use super::queries::{RECORD_COLUMNS, check_version, column, count, position, record};
use super::url;
use crate::maintenance::{ClaimSum, CopyReader, Corrections, StoredEntry};
use crate::record::to_sql_integer;
use crate::{LedgerError, Result};

/// The amount of data from which the time limit of a statement that reads a whole table is derived.
const WHOLE_TABLE_BYTES: usize = 1 << 31;

/// A read-only connection to the primary or to a replica.
pub(crate) struct PostgresCopy {
    connection: HostConnection,
    is_primary: bool,
    host_count: usize,
}

impl PostgresCopy {
    pub(crate) async fn open(url: &str) -> Result<Self> {
        let hosts = url::hosts(url)?;
        let copy =
            |connection, is_primary| Self { connection, is_primary, host_count: hosts.len() };
        let no_primary = match HostConnection::to_primary(&hosts).await {
            Ok(primary) => return copy(primary, true).with_ledger().await,
            Err(error) => error,
        };
        let mut furthest = None::<(u64, Self)>;
        for connection in HostConnection::to_all(&hosts).await {
            let Ok(replica) = copy(connection, false).with_ledger().await else { continue };
            let entries = replica.head().await?.sequence;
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
        check_version(&self.connection).await?;
        Ok(self)
    }
}

#[async_trait]
impl CopyReader for PostgresCopy {
    async fn head(&self) -> Result<LedgerPosition> {
        position(&self.connection.row("SELECT sequence, hash FROM cofit.head()", &[], 0).await?)
    }

    async fn witnessed(&self) -> Result<u64> {
        count(&self.connection.row("SELECT witnessed FROM cofit.watermark", &[], 0).await?, 0)
    }

    async fn page(&self, after: u64, upto: u64, max_bytes: usize) -> Result<Vec<StoredEntry>> {
        let sql = format!(
            "SELECT {RECORD_COLUMNS}, published FROM (
                SELECT *, sum(length(body)) OVER (ORDER BY sequence) - length(body) AS bytes_before
                FROM (SELECT * FROM cofit.entries WHERE sequence > $1 AND sequence <= $2
                      ORDER BY sequence LIMIT 1000) AS next
             ) AS sized WHERE bytes_before <= $3 ORDER BY sequence"
        );
        let [after, upto, most] = [after, upto, max_bytes as u64].map(to_sql_integer);
        let parameters: [SqlParameter; 3] =
            [(&after, Type::INT8), (&upto, Type::INT8), (&most, Type::INT8)];
        let rows = self.connection.rows(&sql, &parameters, max_bytes + (16 << 20)).await?;
        let entry = |row| Ok(StoredEntry { record: record(row)?, published: column(row, 8)? });
        rows.iter().map(entry).collect()
    }

    async fn claim_sums(&self) -> Result<(BTreeMap<String, ClaimSum>, u64)> {
        let upto = self.head().await?.sequence;
        let sql = "SELECT scan, count(*), sum(word)::bigint, sum(bits % $2)::bigint
                   FROM cofit.claims WHERE sequence <= $1 GROUP BY scan";
        let parameters: [SqlParameter; 2] =
            [(&to_sql_integer(upto), Type::INT8), (&ClaimSum::MODULUS, Type::INT8)];
        let mut sums = BTreeMap::new();
        for row in self.connection.rows(sql, &parameters, WHOLE_TABLE_BYTES).await? {
            let (rows, words, bits) = (column(&row, 1)?, column(&row, 2)?, column(&row, 3)?);
            sums.insert(column(&row, 0)?, ClaimSum { rows, words, bits });
        }
        Ok((sums, upto))
    }

    async fn lease_holders(&self, name: &str) -> Result<Vec<String>> {
        let sql = "SELECT holder FROM cofit.leases WHERE name = $1 AND holder IS NOT NULL";
        let rows = self.connection.rows(sql, &[(&name, Type::TEXT)], 0).await?;
        rows.iter().map(|row| column(row, 0)).collect()
    }

    /// PostgreSQL reports damage to its own pages as errors, if it has data checksums.
    async fn structural_damage(&self) -> Result<Vec<String>> {
        Ok(Vec::new())
    }

    async fn unsafe_settings(&self) -> Result<Vec<String>> {
        let sql =
            "SELECT current_setting('fsync') = 'on', current_setting('full_page_writes') = 'on',
                   current_setting('synchronous_standby_names') <> '',
                   EXISTS (SELECT FROM pg_stat_replication),
                   current_setting('cofit.guard', true) IS NOT NULL OR NOT EXISTS (
                       SELECT FROM pg_stat_activity WHERE application_name LIKE 'Patroni%')";
        let row = self.connection.row(sql, &[], 0).await?;
        let has_replicas = self.host_count > 1 || column(&row, 3)?;
        let settings = [
            (column(&row, 0)?, "`fsync` is off, so a power cut can lose commits; set it to on"),
            (
                column(&row, 1)?,
                "`full_page_writes` is off, so a power cut can damage pages; set it to on",
            ),
            (
                column(&row, 2)? || !has_replicas || !self.is_primary,
                "the primary waits for no replica, so a failover can lose commits; set \
                 `synchronous_standby_names`",
            ),
            (
                column(&row, 4)?,
                "Patroni runs this server without the ledger's guard, so a failover can lose \
                 commits; use the settings in docs/ledger.md",
            ),
            (self.is_primary, "no host is the primary, so nothing can be written; promote one"),
        ];
        Ok(settings
            .into_iter()
            .filter(|(is_safe, _)| !is_safe)
            .map(|(_, why)| why.into())
            .collect())
    }
}

/// Applies a repair's corrections on the primary, in one transaction.
pub(crate) async fn correct(url: &str, corrections: &Corrections) -> Result<()> {
    let bytes = |bytes: &[u8]| {
        let hex: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
        format!("decode('{hex}', 'hex')")
    };
    let text = |text: &str| format!("convert_from({}, 'UTF8')", bytes(text.as_bytes()));
    let mut script = String::from(
        "SET LOCAL synchronous_commit = on; UPDATE cofit.watermark SET writes = writes + 1;
         ALTER TABLE cofit.entries DISABLE TRIGGER USER; ALTER TABLE cofit.claims DISABLE TRIGGER USER;",
    );
    let mut add = |statement: std::fmt::Arguments| script.write_fmt(statement).expect("a string");
    for record in &corrections.entries {
        let (sequence, content) = (record.position.sequence, &record.content);
        add(format_args!(
            "DELETE FROM cofit.entries WHERE sequence = {sequence};
             INSERT INTO cofit.entries VALUES ({sequence}, {}, {}, {}, {}, 0, {}, {}, {});",
            bytes(&record.position.hash.0),
            bytes(&record.previous.0),
            text(&content.kind),
            content.name.as_deref().map_or("NULL".into(), text),
            text(&content.variants),
            bytes(&content.note),
            bytes(&content.body),
        ));
    }
    for (sequence, count) in &corrections.counts {
        add(format_args!(
            "UPDATE cofit.entries SET published = {count} WHERE sequence = {sequence};"
        ));
    }
    for scan in corrections.claims.iter().map(|scan| text(scan)) {
        add(format_args!(
            "DELETE FROM cofit.claims WHERE scan = {scan};
             INSERT INTO cofit.claims SELECT name, (claim ->> 0)::integer, (claim ->> 1)::bigint, sequence
             FROM cofit.entries, json_array_elements(variants::json) AS claim
             WHERE kind = 'batch' AND name = {scan};"
        ));
    }
    script += "ALTER TABLE cofit.entries ENABLE TRIGGER USER; ALTER TABLE cofit.claims ENABLE TRIGGER USER";
    HostConnection::to_primary(&url::hosts(url)?).await?.script(&script, WHOLE_TABLE_BYTES).await
}
