//! The SQL statements of the embedded back end. Each function runs in its caller's transaction.

use std::time::{Duration, SystemTime};

use cofit_core::{Digest, LedgerPosition};
use rusqlite::{Connection, OptionalExtension, Row, params};

use crate::record::{BATCH, EntryColumns, HashChain, bitmap, take_within_bytes, to_sql_integer};
use crate::{Confirmed, Lease, LedgerError, LedgerRecord, PublishedCount, RecordFilter, Result};

pub(super) fn append(
    db: &Connection,
    fences: Vec<Lease>,
    contents: Vec<EntryColumns>,
) -> Result<LedgerPosition> {
    for Lease { name, token } in fences {
        let sql = "SELECT 1 FROM leases WHERE name = ?1 AND token = ?2 AND holder IS NOT NULL";
        if !db.prepare_cached(sql)?.exists(params![name, to_sql_integer(token)])? {
            return Err(LedgerError::Fenced);
        }
    }
    let mut newest = db.prepare_cached(
        "SELECT published FROM entries WHERE kind = ?1 AND name = ?2 ORDER BY sequence DESC LIMIT 1",
    )?;
    let mut insert =
        db.prepare_cached("INSERT INTO entries VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9)")?;
    let mut head = head(db)?;
    for content in contents {
        let EntryColumns { kind, name, variants, note, body } = &content;
        let earlier: Option<i64> = newest.query_row((kind, name), |row| row.get(0)).optional()?;
        if kind != BATCH && earlier.is_some() {
            continue;
        }
        let published = earlier.unwrap_or(0) + to_sql_integer(content.variant_count());
        let previous = head.hash.0;
        head = head.followed_by(content.digest());
        let (sequence, hash) = (to_sql_integer(head.sequence), head.hash.0);
        insert.execute((sequence, hash, previous, kind, name, published, variants, note, body))?;
    }
    Ok(head)
}

pub(super) fn head(db: &Connection) -> Result<LedgerPosition> {
    let sql = "SELECT sequence, hash FROM entries ORDER BY sequence DESC LIMIT 1";
    Ok(db.prepare_cached(sql)?.query_row([], position).optional()?.unwrap_or_default())
}

pub(super) fn confirm(db: &Connection, watermark: u64) -> Result<Confirmed> {
    let head = head(db)?;
    if watermark > head.sequence {
        return Err(LedgerError::behind_witnesses(watermark));
    }
    db.execute("UPDATE watermark SET witnessed = max(witnessed, ?1)", [to_sql_integer(watermark)])?;
    Ok(Confirmed { head, witnessed: witnessed(db)? })
}

pub(super) fn witnessed(db: &Connection) -> Result<u64> {
    Ok(db.query_row("SELECT witnessed FROM watermark", [], |row| row.get(0))?)
}

pub(super) fn contains(db: &Connection, position: LedgerPosition) -> Result<bool> {
    let mut find = db.prepare_cached("SELECT 1 FROM entries WHERE sequence = ?1 AND hash = ?2")?;
    Ok(position == LedgerPosition::default()
        || find.exists((to_sql_integer(position.sequence), position.hash.0))?)
}

pub(super) fn records(
    db: &Connection,
    selection: &RecordFilter,
    after: u64,
    upto: u64,
    max_bytes: usize,
) -> Result<Vec<LedgerRecord>> {
    let (kind, name) = selection.filter();
    let mut select = db.prepare_cached(&records_query(selection))?;
    let rows =
        select.query_map((kind, name, to_sql_integer(after), to_sql_integer(upto)), record)?;
    take_within_bytes(rows.map(|row| Ok(row?)), max_bytes)
}

/// Returns the query for records, whose parameters are a kind, a name and a range of sequence numbers.
fn records_query(selection: &RecordFilter) -> String {
    let condition = match selection.filter() {
        // Left to itself, SQLite takes the index of kinds, and so reads the batches of every scan.
        (Some(_), Some(_)) => "INDEXED BY entries_by_name WHERE kind = ?1 AND name = ?2 AND",
        (Some(_), None) => "WHERE kind = ?1 AND",
        (None, _) => "WHERE",
    };
    format!(
        "SELECT sequence, hash, previous, kind, name, variants, note, body FROM entries
         {condition} sequence > ?3 AND sequence <= ?4 ORDER BY sequence"
    )
}

const NEWEST_BATCH_QUERY: &str =
    "SELECT sequence, hash, previous, kind, name, variants, note, body, published FROM entries
     WHERE kind = ?1 AND name = ?2 AND sequence <= ?3 ORDER BY sequence DESC LIMIT 1";

pub(super) fn progress(db: &Connection, scan: &str, upto: u64) -> Result<PublishedCount> {
    let mut select = db.prepare_cached(NEWEST_BATCH_QUERY)?;
    let newest =
        select.query_row((BATCH, scan, to_sql_integer(upto)), |r| Ok((record(r)?, r.get(8)?)));
    let Some((record, published)) = newest.optional()? else {
        return Ok(PublishedCount::default());
    };
    Ok(PublishedCount { published, note: record.into_note() })
}

pub(super) fn published(db: &Connection, scan: &str) -> Result<Vec<u64>> {
    let mut select = db.prepare_cached("SELECT word, bits FROM claims WHERE scan = ?1")?;
    let claims = select.query_map([scan], |row| row.try_into())?;
    bitmap(claims.collect::<Result<Vec<_>, _>>()?)
}

/// Takes or renews a lease.
///
/// A lease that was renewed in the future counts as expired, so that setting the clock back cannot
/// leave a scan with a dead holder. Safety depends on the fencing token, not on the clock.
/// Takes or renews a lease. A new token is at least the time in milliseconds, so that a restored
/// ledger does not give out a token that a paused coordinator still has.
pub(super) fn lease(
    db: &Connection,
    name: String,
    holder: &str,
    ttl: Duration,
) -> Result<Option<Lease>> {
    let mut take = db.prepare_cached(
        "INSERT INTO leases VALUES (?1, max(1, ?3), ?2, ?3, ?4)
         ON CONFLICT (name) DO UPDATE
         SET token = iif(holder IS ?2, token, max(token + 1, ?3)),
             holder = ?2, renewed_ms = ?3, expires_ms = ?4
         WHERE holder IS NULL OR holder = ?2 OR expires_ms <= ?3 OR renewed_ms > ?3
         RETURNING token",
    )?;
    let now = now_ms();
    let expires = now.saturating_add(ttl.as_millis().try_into().unwrap_or(i64::MAX));
    let token = take.query_row((&name, holder, now, expires), |row| row.get(0)).optional()?;
    Ok(token.map(|token| Lease { name, token }))
}

pub(super) fn release(db: &Connection, lease: &Lease) -> Result<()> {
    let sql = "UPDATE leases SET holder = NULL WHERE name = ?1 AND token = ?2";
    db.execute(sql, (&lease.name, to_sql_integer(lease.token)))?;
    Ok(())
}

pub(super) fn leases(db: &Connection) -> Result<Vec<(String, String)>> {
    let mut select = db.prepare_cached(
        "SELECT name, holder FROM leases
         WHERE holder IS NOT NULL AND renewed_ms <= ?1 AND expires_ms > ?1 ORDER BY name",
    )?;
    Ok(select.query_map([now_ms()], |row| row.try_into())?.collect::<Result<_, _>>()?)
}

fn now_ms() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as i64)
}

fn position(row: &Row) -> rusqlite::Result<LedgerPosition> {
    Ok(LedgerPosition { sequence: row.get(0)?, hash: Digest(row.get(1)?) })
}

/// Reads a row of `entries`. A value of the wrong type or length gives a record that fails its hash,
/// and not an error, so that the rows after it can still be read.
pub(super) fn record(row: &Row) -> rusqlite::Result<LedgerRecord> {
    let bytes = |index| Some(row.get_ref(index).ok()?.as_bytes().ok()?.to_vec());
    let text = |index| bytes(index).map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    let digest = |index| Digest(row.get(index).unwrap_or_default());
    let content = EntryColumns {
        kind: text(3).unwrap_or_default(),
        name: text(4),
        variants: text(5).unwrap_or_default(),
        note: bytes(6).unwrap_or_default(),
        body: bytes(7).unwrap_or_default(),
    };
    let position = LedgerPosition { sequence: row.get(0)?, hash: digest(1) };
    Ok(LedgerRecord { position, previous: digest(2), content })
}

#[cfg(test)]
mod tests {
    use rusqlite::StatementStatus;

    use super::*;

    const OTHER_BATCHES: i32 = 1000;

    /// Returns a ledger in which the only batch of the scan `wanted` lies among another scan's.
    fn crowded_ledger() -> Connection {
        let db = Connection::open_in_memory().unwrap();
        db.execute_batch(include_str!("schema.sql")).unwrap();
        let insert = "INSERT INTO entries
                      VALUES (?1, zeroblob(32), zeroblob(32), 'batch', ?2, 0, '[]', x'', x'')";
        for sequence in 1..=OTHER_BATCHES + 1 {
            let scan = if sequence == OTHER_BATCHES / 2 { "wanted" } else { "other" };
            db.execute(insert, (sequence, scan)).unwrap();
        }
        db
    }

    fn assert_took_few_steps(db: &Connection, query: &str) {
        let steps = db.prepare_cached(query).unwrap().get_status(StatementStatus::VmStep);
        assert!((1..OTHER_BATCHES / 4).contains(&steps), "it took {steps} steps");
    }

    #[test]
    fn reading_one_scan_does_not_visit_the_batches_of_others() {
        let (db, selection) = (crowded_ledger(), RecordFilter::Batches("wanted".into()));
        assert_eq!(records(&db, &selection, 0, u64::MAX, usize::MAX).unwrap().len(), 1);
        assert_took_few_steps(&db, &records_query(&selection));
    }

    #[test]
    fn a_scans_progress_does_not_visit_the_batches_of_others() {
        let db = crowded_ledger();
        progress(&db, "wanted", u64::MAX).unwrap();
        assert_took_few_steps(&db, NEWEST_BATCH_QUERY);
    }
}
