//! The SQL. Every write names the newest position that this handle knows to be durable, and every
//! read stops at such a position, so no caller ever sees an entry that a failover could take back.

use std::time::Duration;

use cofit_core::{Digest, LedgerPosition};
use tokio_postgres::Row;
use tokio_postgres::types::{FromSql, Type};

use super::session::{Parameter, Session};
use crate::record::{Acknowledged, Content, bitmap, signed};
use crate::{Confirmed, Lease, LedgerError, LedgerRecord, PublishedCount, RecordFilter, Result};

const SCHEMA_VERSION: i64 = 1;
const RECORD: &str = "sequence, hash, previous, kind, name, variants, note, body";
/// One statement's rows; a longer read takes several.
const PAGE_ROWS: usize = 1000;

#[derive(Clone, Copy)]
pub struct Queries<'a> {
    pub session: &'a Session,
    pub acknowledged: &'a Acknowledged,
}

impl Queries<'_> {
    pub async fn create(self) -> Result<()> {
        let create = concat!(
            "SELECT pg_advisory_xact_lock(hashtext('cofit'));
             DO $create$ BEGIN IF NOT EXISTS (SELECT FROM pg_namespace WHERE nspname = 'cofit')
             THEN EXECUTE $schema$",
            include_str!("schema.sql"),
            "$schema$; END IF; END $create$"
        );
        self.session.script(create).await?;
        let row = self.session.row("SELECT version FROM cofit.watermark", &[], 0).await?;
        match column(&row, 0)? {
            SCHEMA_VERSION => Ok(()),
            version => Err(LedgerError::other_version(version, SCHEMA_VERSION)),
        }
    }

    pub async fn is_replicated(self) -> Result<bool> {
        let sql = "SELECT current_setting('synchronous_standby_names') <> ''";
        column(&self.session.row(sql, &[], 0).await?, 0)
    }

    /// CallStats one of the schema's writing functions, and gives the durable head and its value.
    async fn write(
        self,
        function: &str,
        arguments: &[Parameter<'_>],
        bytes: usize,
    ) -> Result<(LedgerPosition, Option<u64>)> {
        let known = self.acknowledged.get();
        let (sequence, hash) = (signed(known.sequence), known.hash.0);
        let mut given: Vec<Parameter> = vec![(&sequence, Type::INT8), (&hash, Type::BYTEA)];
        given.extend_from_slice(arguments);
        let places = (1..=given.len()).map(|n| format!("${n}")).collect::<Vec<_>>().join(", ");
        let sql = format!("SELECT sequence, hash, outcome, value FROM cofit.{function}({places})");
        let row = self.session.row(&sql, &given, bytes).await?;
        let (head, outcome) = (position(&row)?, column(&row, 2)?);
        let value = column::<Option<i64>>(&row, 3)?.map(|value| value as u64);
        if outcome == "gone back" {
            return Err(LedgerError::gone_back(known));
        }
        self.acknowledged.raise(head);
        match outcome {
            "done" => Ok((head, value)),
            "fenced" => Err(LedgerError::Fenced),
            "already published" => Err(LedgerError::AlreadyPublished),
            _ => Err(LedgerError::behind_witnesses(value.unwrap_or_default())),
        }
    }

    pub async fn append(
        self,
        fence: Option<&Lease>,
        contents: &[Content],
    ) -> Result<LedgerPosition> {
        fn each<'a, T>(contents: &'a [Content], field: impl Fn(&'a Content) -> T) -> Vec<T> {
            contents.iter().map(field).collect()
        }
        let arguments: [Parameter; 9] = [
            (&fence.map(|lease| &lease.name), Type::TEXT),
            (&fence.map(|lease| signed(lease.token)), Type::INT8),
            (&each(contents, |c| &c.kind), Type::TEXT_ARRAY),
            (&each(contents, |c| &c.name), Type::TEXT_ARRAY),
            (&each(contents, |c| &c.variants), Type::TEXT_ARRAY),
            (&each(contents, |c| signed(c.variant_count())), Type::INT8_ARRAY),
            (&each(contents, |c| c.digest().0), Type::BYTEA_ARRAY),
            (&each(contents, |c| &c.note), Type::BYTEA_ARRAY),
            (&each(contents, |c| &c.body), Type::BYTEA_ARRAY),
        ];
        let bytes = contents.iter().map(|content| content.body.len()).sum();
        Ok(self.write("append", &arguments, bytes).await?.0)
    }

    pub async fn confirm(self, mark: u64) -> Result<Confirmed> {
        let (head, witnessed) = self.write("confirm", &[(&signed(mark), Type::INT8)], 0).await?;
        Ok(Confirmed { head, witnessed: witnessed.unwrap_or_default() })
    }

    pub async fn lease(self, name: &str, holder: &str, ttl: Duration) -> Result<Option<Lease>> {
        let arguments: [Parameter; 3] =
            [(&name, Type::TEXT), (&holder, Type::TEXT), (&ttl.as_secs_f64(), Type::FLOAT8)];
        let (_, token) = self.write("lease", &arguments, 0).await?;
        Ok(token.map(|token| Lease { name: name.into(), token }))
    }

    pub async fn release(self, lease: &Lease) -> Result<()> {
        let arguments: [Parameter; 2] =
            [(&lease.name, Type::TEXT), (&signed(lease.token), Type::INT8)];
        self.write("release", &arguments, 0).await.map(|_| ())
    }

    /// A durable position on this server: its head, or any that is at least `enough`.
    pub async fn durable(self, enough: u64) -> Result<LedgerPosition> {
        let known = self.acknowledged.get();
        let (head, has_known) = self.look_for(known).await?;
        if has_known && (head == known || known.sequence >= enough) {
            return Ok(known);
        }
        // Only the true primary can commit, so a deposed one is never taken for a ledger gone back.
        Ok(self.confirm(0).await?.head)
    }

    async fn look_for(self, sought: LedgerPosition) -> Result<(LedgerPosition, bool)> {
        let sql = "SELECT sequence, hash, cofit.contains($1, $2) FROM cofit.head()";
        let given: [Parameter; 2] =
            [(&signed(sought.sequence), Type::INT8), (&sought.hash.0, Type::BYTEA)];
        let row = self.session.row(sql, &given, 0).await?;
        Ok((position(&row)?, column(&row, 2)?))
    }

    pub async fn contains(self, sought: LedgerPosition) -> Result<bool> {
        let durable = self.durable(sought.sequence).await?;
        if sought.sequence > durable.sequence
            && sought.sequence > self.confirm(0).await?.head.sequence
        {
            return Ok(false);
        }
        Ok(self.look_for(sought).await?.1)
    }

    pub async fn witnessed(self) -> Result<u64> {
        self.durable(0).await?;
        count(&self.session.row("SELECT witnessed FROM cofit.watermark", &[], 0).await?, 0)
    }

    pub async fn records(
        self,
        selection: &RecordFilter,
        mut after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<LedgerRecord>> {
        let upto = upto.min(self.durable(upto).await?.sequence);
        let (mut records, mut taken_bytes) = (Vec::new(), 0);
        loop {
            // Sizes come first, so that neither the answer nor its deadline is a guess.
            let sizes =
                self.page("sequence, length(body)::bigint", selection, after, upto, 0).await?;
            let (mut rows, mut bytes, mut last) = (0, 0, after);
            for row in &sizes {
                let size = count(row, 1)? as usize;
                if taken_bytes + bytes + size > max_bytes && records.len() + rows > 0 {
                    break;
                }
                (rows, bytes, last) = (rows + 1, bytes + size, count(row, 0)?);
            }
            if rows > 0 {
                for row in self.page(RECORD, selection, after, last, bytes).await? {
                    records.push(record(&row)?);
                }
            }
            if rows < PAGE_ROWS {
                return Ok(records);
            }
            (after, taken_bytes) = (last, taken_bytes + bytes);
        }
    }

    async fn page(
        self,
        columns: &str,
        selection: &RecordFilter,
        after: u64,
        upto: u64,
        bytes: usize,
    ) -> Result<Vec<Row>> {
        let (kind, name) = selection.filter();
        let sql = format!(
            "SELECT {columns} FROM cofit.entries
             WHERE ($1 IS NULL OR kind = $1) AND ($2 IS NULL OR name = $2)
                AND sequence > $3 AND sequence <= $4 ORDER BY sequence LIMIT {PAGE_ROWS}"
        );
        let given: [Parameter; 4] = [
            (&kind, Type::TEXT),
            (&name, Type::TEXT),
            (&signed(after), Type::INT8),
            (&signed(upto), Type::INT8),
        ];
        self.session.rows(&sql, &given, bytes).await
    }

    pub async fn progress(self, scan: &str, upto: u64) -> Result<PublishedCount> {
        let upto = signed(upto.min(self.durable(upto).await?.sequence));
        let sql = format!(
            "SELECT {RECORD}, published FROM cofit.entries
             WHERE kind = 'batch' AND name = $1 AND sequence <= $2 ORDER BY sequence DESC LIMIT 1"
        );
        match self.session.rows(&sql, &[(&scan, Type::TEXT), (&upto, Type::INT8)], 0).await?.pop() {
            Some(row) => {
                Ok(PublishedCount { published: count(&row, 8)?, note: record(&row)?.content.note })
            }
            None => Ok(PublishedCount::default()),
        }
    }

    pub async fn published(self, scan: &str) -> Result<Vec<u64>> {
        let upto = signed(self.durable(u64::MAX).await?.sequence);
        let sql = "SELECT word::bigint, bits FROM cofit.claims WHERE scan = $1 AND sequence <= $2";
        let given: [Parameter; 2] = [(&scan, Type::TEXT), (&upto, Type::INT8)];
        let rows = self.session.rows(sql, &given, 16 << 20).await?;
        let claims = rows.iter().map(|row| Ok((count(row, 0)? as u32, column(row, 1)?)));
        bitmap(claims.collect::<Result<Vec<_>>>()?)
    }

    pub async fn leases(self) -> Result<Vec<(String, String)>> {
        self.durable(0).await?;
        let sql = "SELECT name, holder FROM cofit.leases WHERE holder IS NOT NULL
                   AND renewed <= clock_timestamp() AND expires > clock_timestamp() ORDER BY name";
        let rows = self.session.rows(sql, &[], 0).await?;
        rows.iter().map(|row| Ok((column(row, 0)?, column(row, 1)?))).collect()
    }
}

fn column<'a, T: FromSql<'a>>(row: &'a Row, index: usize) -> Result<T> {
    row.try_get(index).map_err(LedgerError::damaged)
}

fn count(row: &Row, index: usize) -> Result<u64> {
    column::<i64>(row, index)?.try_into().map_err(LedgerError::damaged)
}

fn digest(row: &Row, index: usize) -> Result<Digest> {
    column::<&[u8]>(row, index)?.try_into().map(Digest).map_err(LedgerError::damaged)
}

fn position(row: &Row) -> Result<LedgerPosition> {
    Ok(LedgerPosition { sequence: count(row, 0)?, hash: digest(row, 1)? })
}

fn record(row: &Row) -> Result<LedgerRecord> {
    let content = Content {
        kind: column(row, 3)?,
        name: column(row, 4)?,
        variants: column(row, 5)?,
        note: column(row, 6)?,
        body: column(row, 7)?,
    };
    LedgerRecord { position: position(row)?, previous: digest(row, 2)?, content }.checked()
}
