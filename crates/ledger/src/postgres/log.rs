//! Reads and imports the log without the bodies of batches, and fills those in later.

use cofit_core::{LedgerPosition, LogEntry};
use tokio_postgres::types::Type;

use super::connection::SqlParameter;
use super::queries::{Queries, column, count, digest, each, position};
use super::reads::{MAX_STATEMENT_BYTES, MAX_STATEMENT_ROWS, record};
use crate::archive_step::MAX_DELETED_BODIES;
use crate::record::{EntryColumns, LogPage, MISSING_BODY_BYTES, expected_bytes, to_sql_integer};
use crate::{ArchiveStage, ArchiveStep, BodyState, MissingBody, Result};

impl Queries<'_> {
    pub(super) async fn log(
        self,
        after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<(LedgerPosition, LogEntry)>> {
        let upto = upto.min(self.durable(upto).await?.sequence);
        if after >= upto {
            return Ok(Vec::new());
        }
        let statement_bytes = max_bytes.min(MAX_STATEMENT_BYTES);
        let sql = format!(
            "SELECT sequence, hash, previous, kind, name, variants, note, wanted, published, digest
             FROM (
                SELECT *, sum(length(wanted)) OVER (ORDER BY sequence) - length(wanted) AS before
                FROM (SELECT *, CASE WHEN digest IS NULL THEN body ELSE '' END AS wanted
                      FROM cofit.records WHERE sequence > $1 AND sequence <= $2
                      ORDER BY sequence LIMIT {MAX_STATEMENT_ROWS}) AS next
             ) AS sized WHERE before <= {statement_bytes} ORDER BY sequence"
        );
        let mut page = LogPage::new(after, self.position_at(after).await?, upto, max_bytes)?;
        let mut rows = Vec::new().into_iter();
        while page.wants_more() {
            if rows.len() == 0 {
                let [after, upto] = [page.last.sequence, upto].map(to_sql_integer);
                let parameters: [SqlParameter; 2] = [(&after, Type::INT8), (&upto, Type::INT8)];
                let bytes = statement_bytes + MAX_STATEMENT_BYTES;
                rows = self.connection.rows(&sql, &parameters, bytes).await?.into_iter();
            }
            page.push(rows.next().as_ref().map(record).transpose()?)?;
        }
        Ok(page.entries)
    }

    pub(super) async fn position_at(self, sequence: u64) -> Result<Option<LedgerPosition>> {
        if sequence > self.durable(sequence).await?.sequence {
            return Ok(None);
        } else if sequence == 0 {
            return Ok(Some(LedgerPosition::default()));
        }
        let sql = "SELECT sequence, hash FROM cofit.entries WHERE sequence = $1";
        let rows = self.connection.rows(sql, &[(&to_sql_integer(sequence), Type::INT8)], 0).await?;
        rows.first().map(position).transpose()
    }

    pub(super) async fn import(
        self,
        after: LedgerPosition,
        contents: &[EntryColumns],
        published: u64,
    ) -> Result<LedgerPosition> {
        let first: [SqlParameter; 3] = [
            (&to_sql_integer(published), Type::INT8),
            (&to_sql_integer(after.sequence), Type::INT8),
            (&after.hash.0, Type::BYTEA),
        ];
        self.insert("import_published", &first, contents).await
    }

    pub(super) async fn drop_tail(self, head: LedgerPosition, keep: u64) -> Result<LedgerPosition> {
        let bytes =
            (head.sequence.saturating_sub(keep) as usize).saturating_mul(MISSING_BODY_BYTES);
        let arguments: [SqlParameter; 2] =
            [(&head.hash.0, Type::BYTEA), (&to_sql_integer(keep), Type::INT8)];
        let (head, _) = self.write("drop_tail", &arguments, bytes).await?;
        self.acknowledged.forget();
        Ok(head)
    }

    pub(super) async fn missing_bodies(self, after: u64, limit: usize) -> Result<Vec<MissingBody>> {
        self.durable(0).await?;
        let sql = "SELECT sequence, (SELECT name FROM cofit.entries WHERE sequence = body.sequence), digest,
                       (SELECT variants FROM cofit.entries WHERE sequence = body.sequence)
                   FROM cofit.body_digests AS body
                   WHERE is_missing AND sequence > $1 ORDER BY sequence LIMIT $2";
        let [after, limit] = [after, limit as u64].map(to_sql_integer);
        let rows =
            self.connection.rows(sql, &[(&after, Type::INT8), (&limit, Type::INT8)], 0).await?;
        let missing = rows.iter().map(|row| {
            Ok(MissingBody {
                sequence: count(row, 0)?,
                scan: column(row, 1)?,
                digest: digest(row, 2)?,
                expected_bytes: expected_bytes(column(row, 3)?),
            })
        });
        missing.collect()
    }

    pub(super) async fn settle_bodies(
        self,
        scan: &str,
        step: ArchiveStep,
        deletes: bool,
    ) -> Result<bool> {
        let most = if deletes { MAX_DELETED_BODIES as u64 } else { 0 };
        let arguments: [SqlParameter; 5] = [
            (&scan, Type::TEXT),
            (&step.key(scan), Type::TEXT),
            (&step.next().key(scan), Type::TEXT),
            (&(step.stage() == ArchiveStage::Retired), Type::BOOL),
            (&to_sql_integer(most), Type::INT8),
        ];
        let (_, deleted) = self.write("settle_bodies", &arguments, MAX_STATEMENT_BYTES).await?;
        Ok(deleted < Some(MAX_DELETED_BODIES as u64))
    }

    pub(super) async fn note_bodies(self, bodies: &[BodyState]) -> Result<()> {
        let sql = "INSERT INTO cofit.body_digests
                   SELECT sequence, digest, is_missing
                   FROM unnest($1, $2, $3, $4, $5) AS given (sequence, hash, digest, is_missing, bytes)
                   JOIN cofit.entries USING (sequence, hash) WHERE length(body) = bytes
                   ON CONFLICT (sequence) DO UPDATE SET is_missing = excluded.is_missing";
        let parameters: [SqlParameter; 5] = [
            (&each(bodies, |body| to_sql_integer(body.position.sequence)), Type::INT8_ARRAY),
            (&each(bodies, |body| body.position.hash.0), Type::BYTEA_ARRAY),
            (&each(bodies, |body| body.digest.0), Type::BYTEA_ARRAY),
            (&each(bodies, |body| body.is_missing), Type::BOOL_ARRAY),
            (&each(bodies, |body| to_sql_integer(body.stored_bytes)), Type::INT8_ARRAY),
        ];
        self.connection.rows(sql, &parameters, 0).await.map(drop)
    }

    pub(super) async fn fill(self, bodies: Vec<(u64, Vec<u8>)>) -> Result<()> {
        let (sequences, bodies): (Vec<_>, Vec<_>) =
            bodies.into_iter().map(|(sequence, body)| (to_sql_integer(sequence), body)).unzip();
        let digests: Vec<_> = bodies.iter().map(|body| LogEntry::body_digest(body).0).collect();
        let arguments: [SqlParameter; 3] = [
            (&sequences, Type::INT8_ARRAY),
            (&digests, Type::BYTEA_ARRAY),
            (&bodies, Type::BYTEA_ARRAY),
        ];
        self.write("fill", &arguments, bodies.iter().map(Vec::len).sum()).await.map(drop)
    }
}
