//! Reads entries and claims from a schema on PostgreSQL, without verifying them.

use tokio_postgres::Row;
use tokio_postgres::types::Type;

use super::connection::{HostConnection, SqlParameter};
use super::queries::{column, count, digest, position};
use crate::claims::StoredClaims;
use crate::record::{EntryColumns, MISSING_BODY_BYTES, take_within_bytes, to_sql_integer};
use crate::variants::bits_by_word;
use crate::{LedgerError, LedgerRecord, RecordFilter, Result};

/// The most rows that one statement returns. A longer read uses several statements.
pub(super) const MAX_STATEMENT_ROWS: usize = 1000;
/// The most bytes of bodies that one statement returns, besides those of its last row.
pub(super) const MAX_STATEMENT_BYTES: usize = 16 << 20;
/// What a row without its large body is taken to weigh, in choosing a statement's timeout.
const TYPICAL_ROW_BYTES: usize = 1024;

/// The tables of one ledger.
#[derive(Clone, Copy)]
pub(super) struct Tables<'a> {
    pub connection: &'a HostConnection,
    pub schema: &'a str,
    /// The schema's version. The first lacks `body_digests`, and the second `claimed_runs`.
    pub version: i64,
}

impl Tables<'_> {
    /// Runs `outer`, a query of `found`: the first rows of a selection, in the direction `order`.
    async fn select(
        self,
        outer: &str,
        selection: &RecordFilter,
        (after, upto): (u64, u64),
        order: &str,
        bytes: usize,
    ) -> Result<Vec<Row>> {
        let (schema, (kind, name), with_rows) =
            (self.schema, selection.filter(), selection.needs_rows());
        let digest = match self.version > 1 {
            true => format!(
                "(SELECT digest FROM {schema}.body_digests WHERE sequence = entries.sequence)"
            ),
            false => "NULL::bytea".into(),
        };
        let has_variants = match selection {
            RecordFilter::BatchesWith(_, variants) => {
                let (words, bits): (Vec<_>, Vec<_>) = bits_by_word(variants).into_iter().unzip();
                format!(
                    "sequence = ANY (ARRAY(SELECT sequence FROM {schema}.claims
                        JOIN unnest(ARRAY{words:?}::int[], ARRAY{bits:?}::bigint[]) AS wanted (word, mask)
                        USING (word) WHERE scan = $2 AND bits & mask <> 0
                        UNION SELECT run.sequence FROM unnest(ARRAY{words:?}::int[]) AS word, LATERAL (
                            SELECT * FROM {schema}.claimed_runs WHERE scan = $2 AND first_word <= word
                            ORDER BY first_word DESC LIMIT 1) AS run WHERE last_word >= word))"
                )
            }
            _ => "true".into(),
        };
        let sql = format!(
            "WITH stored AS (
                SELECT *, {digest} AS digest FROM {schema}.entries
                WHERE ($1 IS NULL OR kind = $1) AND ($2 IS NULL OR name = $2) AND {has_variants}
                    AND sequence > $3 AND sequence <= $4 ORDER BY sequence {order}
             ), found AS (
                SELECT sequence, hash, previous, kind, name, variants, note,
                    CASE WHEN {with_rows} OR digest IS NULL OR kind <> 'batch' THEN body ELSE '' END AS body,
                    published, digest
                FROM stored
             ) {outer}"
        );
        let parameters: [SqlParameter; 4] = [
            (&kind, Type::TEXT),
            (&name, Type::TEXT),
            (&to_sql_integer(after), Type::INT8),
            (&to_sql_integer(upto), Type::INT8),
        ];
        // A search for events may visit every row of its range, however few it returns.
        let visited = if *selection == RecordFilter::Events { range_bytes(after, upto) } else { 0 };
        self.connection.rows(&sql, &parameters, bytes.saturating_add(visited)).await
    }

    pub(super) async fn records(
        self,
        selection: &RecordFilter,
        start: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<LedgerRecord>> {
        let order = format!("LIMIT {MAX_STATEMENT_ROWS}");
        let sizes = format!(
            "SELECT sequence, CASE WHEN kind = 'batch' AND length(body) = 0 THEN {MISSING_BODY_BYTES}
                ELSE length(body) END::bigint FROM found ORDER BY sequence"
        );
        let (mut records, mut after, mut taken_bytes) = (Vec::new(), start, 0);
        while after < upto && taken_bytes <= max_bytes {
            // The sizes are read first, to choose the rows that fit and the timeout for reading them.
            let sizes = self.select(&sizes, selection, (after, upto), &order, 0).await?;
            let (mut rows, mut bytes) = (0, 0);
            while rows < sizes.len() && bytes <= MAX_STATEMENT_BYTES.min(max_bytes - taken_bytes) {
                bytes += count(&sizes[rows], 1)? as usize;
                rows += 1;
            }
            let is_last = rows == sizes.len() && rows < MAX_STATEMENT_ROWS;
            let last = if is_last { upto } else { count(&sizes[rows - 1], 0)?.max(after + 1) };
            if rows > 0 {
                let all = "SELECT * FROM found ORDER BY sequence";
                let rows = self.select(all, selection, (after, last), &order, bytes).await?;
                records.extend(rows.iter().map(record));
            }
            (after, taken_bytes) = (last, taken_bytes + bytes);
        }
        if *selection == RecordFilter::Events && start < after {
            self.require_every_row(start, after, records.len()).await?;
        }
        take_within_bytes(records.into_iter(), max_bytes)
    }

    /// Fails unless a range has all of its rows, and just so many events. PostgreSQL takes a page of
    /// zeros for a new one, whatever its checksum, and leaves its rows out with no error.
    async fn require_every_row(self, after: u64, upto: u64, events: usize) -> Result<()> {
        // The hash is in no index, so the table's own pages are read.
        let sql = format!(
            "SELECT count(length(hash)) FROM {}.entries
             WHERE sequence > $1 AND sequence <= $2 AND kind || '' IN ('batch', 'document')",
            self.schema
        );
        let parameters: [SqlParameter; 2] =
            [(&to_sql_integer(after), Type::INT8), (&to_sql_integer(upto), Type::INT8)];
        let bytes = range_bytes(after, upto);
        let others = count(&self.connection.row(&sql, &parameters, bytes).await?, 0)?;
        if others + events as u64 == upto - after {
            return Ok(());
        }
        Err(LedgerError::damaged(format!("an entry from {} to {upto} is missing", after + 1)))
    }

    /// Returns a scan's two newest batches, newest first.
    pub(super) async fn newest_batches(self, scan: &str, upto: u64) -> Result<Vec<LedgerRecord>> {
        let (all, selection) =
            ("SELECT * FROM found ORDER BY sequence DESC", RecordFilter::BatchDigests(scan.into()));
        self.select(all, &selection, (0, upto), "DESC LIMIT 2", 0)
            .await?
            .iter()
            .map(record)
            .collect()
    }

    pub(super) async fn claims(self, scan: &str, upto: u64) -> Result<StoredClaims> {
        let parameters: [SqlParameter; 2] =
            [(&scan, Type::TEXT), (&to_sql_integer(upto), Type::INT8)];
        let schema = self.schema;
        let sql = format!(
            "SELECT word::bigint, bits FROM {schema}.claims WHERE scan = $1 AND sequence <= $2"
        );
        let claims = self.connection.rows(&sql, &parameters, MAX_STATEMENT_BYTES).await?;
        let sql = format!(
            "SELECT published, variants FROM {schema}.entries
             WHERE kind = 'batch' AND name = $1 AND sequence <= $2 ORDER BY sequence"
        );
        let lists = self.connection.rows(&sql, &parameters, MAX_STATEMENT_BYTES).await?;
        let sql = format!(
            "SELECT first_word::bigint, last_word::bigint FROM {schema}.claimed_runs
             WHERE scan = $1 AND sequence <= $2"
        );
        let runs = match self.version {
            ..3 => Vec::new(),
            _ => self.connection.rows(&sql, &parameters, MAX_STATEMENT_BYTES).await?,
        };
        let runs = runs.iter().map(|row| Ok((count(row, 0)? as u32, count(row, 1)? as u32)));
        let claims = claims.iter().map(|row| Ok((count(row, 0)? as u32, column(row, 1)?)));
        let lists = lists.iter().map(|row| Ok((count(row, 0)?, column(row, 1)?)));
        Ok(StoredClaims {
            claims: claims.collect::<Result<_>>()?,
            runs: runs.collect::<Result<_>>()?,
            lists: lists.collect::<Result<_>>()?,
        })
    }
}

/// Returns what the rows of a range are taken to weigh.
fn range_bytes(after: u64, upto: u64) -> usize {
    (upto.saturating_sub(after) as usize).saturating_mul(TYPICAL_ROW_BYTES)
}

pub(super) fn record(row: &Row) -> Result<LedgerRecord> {
    let content = EntryColumns {
        kind: column(row, 3)?,
        name: column(row, 4)?,
        variants: column(row, 5)?,
        note: column(row, 6)?,
        body: column(row, 7)?,
        body_digest: digest(row, 9).ok(),
    };
    Ok(LedgerRecord::from_row(position(row)?, digest(row, 2)?, count(row, 8)?, content))
}
