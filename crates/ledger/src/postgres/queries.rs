//! The SQL statements of the PostgreSQL back end.
//!
//! Every write passes the newest position that this handle knows to be durable, so that the server
//! can detect a rollback. Every read stops at a durable position, so that no caller sees an entry
//! that a failover could lose. A full disk allows no commit to show that, so reads then go to the head.

use std::time::{Duration, SystemTime};

use cofit_core::{Digest, LedgerPosition};
use tokio_postgres::Row;
use tokio_postgres::types::{FromSql, Type};

use super::connection::{HostConnection, SqlParameter};
use super::reads::Tables;
use crate::claims::StoredClaims;
use crate::maintenance::RestoreMark;
use crate::record::{AcknowledgedPosition, EntryColumns, to_sql_integer};
use crate::{Confirmed, Lease, LedgerError, LedgerRecord, RecordFilter, Result};

pub(super) const SCHEMA_VERSION: i64 = 3;
/// What the insertion of a row and its claims is taken to weigh, in choosing a timeout.
const INSERTED_ROW_BYTES: usize = 16 << 10;

/// Lets one transaction at a time create, migrate or rename the schema.
const LOCK_SCHEMA: &str =
    "SET LOCAL lock_timeout = '4s'; SELECT pg_advisory_xact_lock(hashtext('cofit'));";
/// Creates the schema if it is missing, and brings it to the present version.
const CREATE_SCHEMA: &str = concat!(
    "DO $create$ BEGIN IF NOT EXISTS (SELECT FROM pg_namespace WHERE nspname = 'cofit')
     THEN EXECUTE $schema$",
    include_str!("schema.sql"),
    "$schema$; END IF; IF (SELECT version FROM cofit.watermark) = 1
     AND to_regclass('cofit.body_digests') IS NULL THEN EXECUTE $schema$",
    include_str!("version2.sql"),
    "$schema$; END IF; IF (SELECT version FROM cofit.watermark) = 2
     AND to_regproc('cofit.is_importing') IS NULL THEN EXECUTE $schema$",
    include_str!("bulk_import.sql"),
    "$schema$; END IF; IF (SELECT version FROM cofit.watermark) = 2 THEN EXECUTE $schema$",
    include_str!("version3.sql"),
    "$schema$; END IF; END $create$"
);

/// The ledger's operations on one connection.
#[derive(Clone, Copy)]
pub(super) struct Queries<'a> {
    pub connection: &'a HostConnection,
    pub acknowledged: &'a AcknowledgedPosition,
}

impl<'a> Queries<'a> {
    pub(super) fn tables(self) -> Tables<'a> {
        Tables { connection: self.connection, schema: "cofit", version: SCHEMA_VERSION }
    }

    pub(super) async fn create(self) -> Result<()> {
        self.connection.script(&format!("{LOCK_SCHEMA} {CREATE_SCHEMA}"), 0).await?;
        check_version(self.connection).await
    }

    pub(super) async fn set_aside(self, marks: &[RestoreMark]) -> Result<String> {
        let microseconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
        let schema = format!("cofit_set_aside_{microseconds}");
        // A script is one transaction. It takes no parameters, but a mark's name needs no quoting.
        let mut script = format!(
            "{LOCK_SCHEMA}
             DO $$ BEGIN
                 IF to_regclass('cofit.watermark') IS NOT NULL THEN LOCK cofit.watermark; END IF;
                 IF to_regnamespace('cofit') IS NOT NULL THEN ALTER SCHEMA cofit RENAME TO {schema}; END IF;
             END $$;
             {CREATE_SCHEMA}"
        );
        for mark in marks {
            let (name, holder) = (mark.name(), RestoreMark::HOLDER);
            script += &format!(
                "; INSERT INTO cofit.leases VALUES ('{name}', 1, '{holder}', now(), now())
                 ON CONFLICT DO NOTHING"
            );
        }
        self.connection.script(&script, 0).await?;
        self.acknowledged.forget();
        Ok(format!("the schema {schema}"))
    }

    pub(super) async fn begin_term(self, term: u64) -> Result<LedgerPosition> {
        Ok(self.write("begin_term", &[(&to_sql_integer(term), Type::INT8)], 0).await?.0)
    }

    pub(super) async fn term(self) -> Result<u64> {
        count(&self.connection.row("SELECT term FROM cofit.watermark", &[], 0).await?, 0)
    }

    /// Calls one of the schema's writing functions, and returns the durable head and the function's
    /// value. `bytes` is the approximate size of the arguments.
    pub(super) async fn write(
        self,
        function: &str,
        arguments: &[SqlParameter<'_>],
        bytes: usize,
    ) -> Result<(LedgerPosition, Option<u64>)> {
        let placeholders: Vec<_> = (1..=arguments.len() + 2).map(|n| format!("${n}")).collect();
        let (era, known) = (self.acknowledged.era(), self.acknowledged.get());
        let (sequence, hash) = (to_sql_integer(known.sequence), known.hash.0);
        let mut parameters: Vec<SqlParameter> = vec![(&sequence, Type::INT8), (&hash, Type::BYTEA)];
        parameters.extend_from_slice(arguments);
        let call = format!("cofit.{function}({})", placeholders.join(", "));
        let sql = format!("SELECT sequence, hash, outcome, value FROM {call}");
        let row = self.connection.row(&sql, &parameters, bytes).await?;
        self.answer(&row, era, known)
    }

    /// Reads the answer of a writing function that was called in `era` with the `known` position.
    fn answer(
        self,
        row: &tokio_postgres::Row,
        era: u64,
        known: LedgerPosition,
    ) -> Result<(LedgerPosition, Option<u64>)> {
        let (head, outcome) = (position(row)?, column(row, 2)?);
        let value = column::<Option<i64>>(row, 3)?.map(|value| value as u64);
        if outcome == "gone back" {
            return Err(LedgerError::rolled_back(known));
        }
        self.acknowledged.raise(era, head);
        match outcome {
            "done" => Ok((head, value)),
            "fenced" => Err(LedgerError::Fenced),
            "already published" => Err(LedgerError::AlreadyPublished),
            _ => Err(LedgerError::behind_witnesses(value.unwrap_or_default())),
        }
    }

    pub(super) async fn append(
        self,
        fences: &[Lease],
        contents: &[EntryColumns],
    ) -> Result<LedgerPosition> {
        let arguments: [SqlParameter; 3] = [
            (&each(fences, |lease| &lease.name), Type::TEXT_ARRAY),
            (&each(fences, |lease| to_sql_integer(lease.token)), Type::INT8_ARRAY),
            (&each(fences, |lease| to_sql_integer(lease.term)), Type::INT8_ARRAY),
        ];
        self.insert("append", &arguments, contents).await
    }

    /// Calls a function that takes the arguments `first`, and then the columns of some entries.
    pub(super) async fn insert(
        self,
        function: &str,
        first: &[SqlParameter<'_>],
        contents: &[EntryColumns],
    ) -> Result<LedgerPosition> {
        let columns: [SqlParameter; 9] = [
            (&each(contents, |c| &c.kind), Type::TEXT_ARRAY),
            (&each(contents, |c| &c.name), Type::TEXT_ARRAY),
            (&each(contents, |c| &c.variants), Type::TEXT_ARRAY),
            (&each(contents, |c| to_sql_integer(c.variant_count())), Type::INT8_ARRAY),
            (&each(contents, |c| c.digest().0), Type::BYTEA_ARRAY),
            (&each(contents, |c| &c.note), Type::BYTEA_ARRAY),
            (&each(contents, |c| &c.body), Type::BYTEA_ARRAY),
            (&each(contents, |c| c.body_digest.map(|digest| digest.0)), Type::BYTEA_ARRAY),
            (&each(contents, |c| c.lacks_body()), Type::BOOL_ARRAY),
        ];
        let bytes = contents.iter().map(|content| content.body.len() + INSERTED_ROW_BYTES).sum();
        Ok(self.write(function, &[first, &columns].concat(), bytes).await?.0)
    }

    pub(super) async fn confirm(self, watermark: u64) -> Result<Confirmed> {
        let (head, witnessed) =
            self.write("confirm", &[(&to_sql_integer(watermark), Type::INT8)], 0).await?;
        Ok(Confirmed { head, witnessed: witnessed.unwrap_or_default() })
    }

    pub(super) async fn lease(
        self,
        name: &str,
        holder: &str,
        ttl: Duration,
    ) -> Result<Option<Lease>> {
        let arguments: [SqlParameter; 3] =
            [(&name, Type::TEXT), (&holder, Type::TEXT), (&ttl.as_secs_f64(), Type::FLOAT8)];
        // The term is read first, so that one which begins meanwhile fences this lease.
        let term = self.term().await?;
        let (_, token) = self.write("lease", &arguments, 0).await?;
        Ok(token.map(|token| Lease { name: name.into(), token, term }))
    }

    pub(super) async fn renew(
        self,
        leases: &[Lease],
        holder: &str,
        ttl: Duration,
    ) -> Result<Vec<Lease>> {
        // The function would also take a free lease, so the held ones are chosen before it is called.
        let sql = "WITH held AS MATERIALIZED (
                       SELECT name FROM cofit.leases
                       JOIN unnest($3, $4) AS asked (name, token) USING (name, token) WHERE holder = $5)
                   SELECT sequence, hash, outcome, value, name
                   FROM held, LATERAL cofit.lease($1, $2, held.name, $5, $6)";
        let term = self.term().await?;
        let (era, known) = (self.acknowledged.era(), self.acknowledged.get());
        let parameters: [SqlParameter; 6] = [
            (&to_sql_integer(known.sequence), Type::INT8),
            (&known.hash.0, Type::BYTEA),
            (&each(leases, |lease| &lease.name), Type::TEXT_ARRAY),
            (&each(leases, |lease| to_sql_integer(lease.token)), Type::INT8_ARRAY),
            (&holder, Type::TEXT),
            (&ttl.as_secs_f64(), Type::FLOAT8),
        ];
        let mut renewed = Vec::new();
        for row in self.connection.rows(sql, &parameters, 0).await? {
            let (name, (_, token)) = (column(&row, 4)?, self.answer(&row, era, known)?);
            renewed.extend(token.map(|token| Lease { name, token, term }));
        }
        Ok(renewed)
    }

    pub(super) async fn release(self, lease: &Lease) -> Result<()> {
        let arguments: [SqlParameter; 2] =
            [(&lease.name, Type::TEXT), (&to_sql_integer(lease.token), Type::INT8)];
        self.write("release", &arguments, 0).await.map(|_| ())
    }

    /// Returns a durable position on this server: its head, or one whose sequence number is at
    /// least `enough`.
    pub(super) async fn durable(self, enough: u64) -> Result<LedgerPosition> {
        let (era, known) = (self.acknowledged.era(), self.acknowledged.get());
        let (head, has_known) = self.head_and_contains(known).await?;
        if has_known && (head == known || known.sequence >= enough) {
            return Ok(known);
        }
        match self.confirm(0).await {
            Err(LedgerError::DiskFull(_)) if has_known => {
                self.acknowledged.raise(era, head);
                Ok(head)
            }
            Err(LedgerError::DiskFull(_)) => Err(LedgerError::rolled_back(known)),
            confirmed => Ok(confirmed?.head),
        }
    }

    /// Returns the server's head, which may not be durable yet, and whether the server has
    /// `sought`.
    async fn head_and_contains(self, sought: LedgerPosition) -> Result<(LedgerPosition, bool)> {
        let sql = "SELECT sequence, hash, cofit.contains($1, $2) FROM cofit.head()";
        let parameters: [SqlParameter; 2] =
            [(&to_sql_integer(sought.sequence), Type::INT8), (&sought.hash.0, Type::BYTEA)];
        let row = self.connection.row(sql, &parameters, 0).await?;
        Ok((position(&row)?, column(&row, 2)?))
    }

    pub(super) async fn contains(self, sought: LedgerPosition) -> Result<bool> {
        let durable = self.durable(sought.sequence).await?;
        Ok(sought.sequence <= durable.sequence && self.head_and_contains(sought).await?.1)
    }

    pub(super) async fn witnessed(self) -> Result<u64> {
        self.durable(0).await?;
        count(&self.connection.row("SELECT witnessed FROM cofit.watermark", &[], 0).await?, 0)
    }

    pub(super) async fn records(
        self,
        selection: &RecordFilter,
        after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<LedgerRecord>> {
        let upto = upto.min(self.durable(upto).await?.sequence);
        self.tables().records(selection, after, upto, max_bytes).await
    }

    pub(super) async fn newest_batches(self, scan: &str, upto: u64) -> Result<Vec<LedgerRecord>> {
        self.tables().newest_batches(scan, upto.min(self.durable(upto).await?.sequence)).await
    }

    pub(super) async fn claims(self, scan: &str) -> Result<StoredClaims> {
        self.tables().claims(scan, self.durable(u64::MAX).await?.sequence).await
    }

    pub(super) async fn leases(self) -> Result<Vec<(String, String)>> {
        self.durable(0).await?;
        let sql = "SELECT name, holder FROM cofit.leases WHERE holder IS NOT NULL
                   AND renewed <= clock_timestamp() AND expires > clock_timestamp() ORDER BY name";
        let rows = self.connection.rows(sql, &[], 0).await?;
        rows.iter().map(|row| Ok((column(row, 0)?, column(row, 1)?))).collect()
    }
}

pub(super) fn each<'a, I, T>(items: &'a [I], field: impl Fn(&'a I) -> T) -> Vec<T> {
    items.iter().map(field).collect()
}

async fn check_version(connection: &HostConnection) -> Result<()> {
    match column(&connection.row("SELECT version FROM cofit.watermark", &[], 0).await?, 0)? {
        SCHEMA_VERSION => Ok(()),
        version => Err(unknown_version(connection, version).await?),
    }
}

/// Returns the error for a version that this release does not know.
pub(super) async fn unknown_version(
    connection: &HostConnection,
    found: i64,
) -> Result<LedgerError> {
    let sql = "SELECT obj_description('cofit.watermark'::regclass, 'pg_class')";
    let comment: Option<String> = column(&connection.row(sql, &[], 0).await?, 0)?;
    Ok(LedgerError::unknown_version(found, comment.and_then(|it| it.parse().ok()), SCHEMA_VERSION))
}

pub(super) fn column<'a, T: FromSql<'a>>(row: &'a Row, index: usize) -> Result<T> {
    row.try_get(index).map_err(LedgerError::damaged)
}

pub(super) fn count(row: &Row, index: usize) -> Result<u64> {
    column::<i64>(row, index)?.try_into().map_err(LedgerError::damaged)
}

pub(super) fn digest(row: &Row, index: usize) -> Result<Digest> {
    column::<&[u8]>(row, index)?.try_into().map(Digest).map_err(LedgerError::damaged)
}

pub(super) fn position(row: &Row) -> Result<LedgerPosition> {
    Ok(LedgerPosition { sequence: count(row, 0)?, hash: digest(row, 1)? })
}
