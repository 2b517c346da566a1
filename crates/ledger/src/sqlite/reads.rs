//! Reads entries and claims of the embedded ledger, without verifying them.

use cofit_core::{Digest, LedgerPosition};
use rusqlite::{Connection, Row};

use crate::claims::StoredClaims;
use crate::record::{EntryColumns, take_within_bytes, to_sql_integer};
use crate::{LedgerError, LedgerRecord, RecordFilter, Result};

/// A way to find entries: an index, and a condition in which `?1` is a name. Left to itself, SQLite
/// takes the index of kinds, and so reads the batches of every scan.
type Search = (&'static str, &'static str);

/// The longest range whose events are counted in the table. A longer one's are counted in the index of
/// names, which visits every event but no batch. The value is a choice.
const MAX_VISITED_ENTRIES: u64 = 1 << 16;

pub(super) const EVERYTHING: Search = ("NOT INDEXED", "?1 IS NULL");
const BATCHES: Search = ("INDEXED BY entries_by_name", "kind = 'batch' AND name = ?1");

/// Returns a query for the [`record`]s that a search finds between `?2` and `?3`. Without
/// `with_rows`, it leaves out each body whose digest is known.
pub(super) fn query((index, condition): Search, with_rows: bool) -> String {
    format!(
        "SELECT sequence, hash, previous, kind, name, variants, note,
            iif({with_rows} OR digest IS NULL OR kind <> 'batch', body, NULL), published, digest
         FROM entries {index} LEFT JOIN body_digests USING (sequence)
         WHERE {condition} AND sequence > ?2 AND sequence <= ?3 ORDER BY sequence"
    )
}

pub(super) fn records(
    db: &Connection,
    selection: &RecordFilter,
    after: u64,
    upto: u64,
    max_bytes: usize,
) -> Result<Vec<LedgerRecord>> {
    // Nothing in an event or a document shows that a damaged index has left another out, so those
    // are counted in a second way. Batches have their running count.
    let events = ("INDEXED BY entries_by_kind", "kind = 'event'");
    let (search, second_search) = match selection {
        RecordFilter::Everything => (EVERYTHING, None),
        RecordFilter::Batches(_) | RecordFilter::BatchDigests(_) => (BATCHES, None),
        RecordFilter::BatchesWith(scan, variants) => {
            let found = super::variant_index::find(db, scan, variants)?;
            let mut select = db.prepare_cached(&query(EVERYTHING, true))?;
            let read = |at: u64| Ok(select.query_row((None::<&str>, at - 1, at), record)?);
            let found = found.into_iter().filter(|&at| after < at && at <= upto);
            return take_within_bytes(found.map(read), max_bytes);
        }
        RecordFilter::Events if after == 0 || upto.saturating_sub(after) > MAX_VISITED_ENTRIES => {
            (events, Some((BATCHES.0, events.1)))
        }
        RecordFilter::Events => (events, Some((EVERYTHING.0, "kind NOT IN ('batch', 'document')"))),
        RecordFilter::Document(_) => (
            (BATCHES.0, "kind = 'document' AND name = ?1"),
            Some((
                "INDEXED BY keys_are_unique",
                "kind <> 'batch' AND kind = 'document' AND name = ?1",
            )),
        ),
    };
    let parameters = |upto| (selection.filter().1, to_sql_integer(after), to_sql_integer(upto));
    let mut select = db.prepare_cached(&query(search, selection.needs_rows()))?;
    let rows = select.query_map(parameters(upto), record)?.map(|record| Ok(record?));
    let mut is_whole = false;
    let end = std::iter::from_fn(|| {
        is_whole = true;
        None
    });
    let records = take_within_bytes(rows.chain(end), max_bytes)?;
    if let Some((index, condition)) = second_search {
        let upto = records.last().filter(|_| !is_whole).map_or(upto, |last| last.position.sequence);
        let mut count = db.prepare_cached(&format!(
            "SELECT count(*) FROM entries {index} WHERE {condition} AND sequence > ?2 AND sequence <= ?3"
        ))?;
        if count.query_row(parameters(upto), |row| row.get::<_, usize>(0))? != records.len() {
            return Err(LedgerError::damaged("an index of the entries is damaged"));
        }
    }
    Ok(records)
}

fn newest_batches_query() -> String {
    query(BATCHES, false) + " DESC LIMIT 2"
}

/// Returns a scan's two newest batches, newest first.
pub(super) fn newest_batches(db: &Connection, scan: &str, upto: u64) -> Result<Vec<LedgerRecord>> {
    let mut select = db.prepare_cached(&newest_batches_query())?;
    Ok(select.query_map((scan, 0, to_sql_integer(upto)), record)?.collect::<Result<_, _>>()?)
}

pub(super) fn claims(db: &Connection, scan: &str) -> Result<StoredClaims> {
    let (index, condition) = BATCHES;
    let mut claims = db.prepare_cached("SELECT word, bits FROM claims WHERE scan = ?1")?;
    let mut lists = db.prepare_cached(&format!(
        "SELECT published, variants FROM entries {index} WHERE {condition} ORDER BY sequence"
    ))?;
    let mut runs =
        db.prepare_cached("SELECT first_word, last_word FROM claimed_runs WHERE scan = ?1")?;
    Ok(StoredClaims {
        runs: runs.query_map([scan], |row| row.try_into())?.collect::<Result<_, _>>()?,
        claims: claims.query_map([scan], |row| row.try_into())?.collect::<Result<_, _>>()?,
        lists: lists.query_map([scan], |row| row.try_into())?.collect::<Result<_, _>>()?,
    })
}

pub(super) fn record(row: &Row) -> rusqlite::Result<LedgerRecord> {
    let content = EntryColumns {
        kind: row.get(3)?,
        name: row.get(4)?,
        variants: row.get(5)?,
        note: row.get(6)?,
        body: row.get::<_, Option<_>>(7)?.unwrap_or_default(),
        body_digest: row.get::<_, Option<_>>(9)?.map(Digest),
    };
    let position = LedgerPosition { sequence: row.get(0)?, hash: Digest(row.get(1)?) };
    Ok(LedgerRecord::from_row(position, Digest(row.get(2)?), row.get(8)?, content))
}

#[cfg(test)]
mod tests {
    use rusqlite::StatementStatus;

    use super::*;

    const OTHER_BATCHES: i32 = 1000;

    /// Returns a ledger in which the only batch of the scan `wanted` lies among another scan's.
    fn crowded_ledger() -> Connection {
        let db = Connection::open_in_memory().unwrap();
        db.execute_batch(concat!(
            include_str!("schema.sql"),
            include_str!("version2.sql"),
            include_str!("version3.sql")
        ))
        .unwrap();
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
        assert_took_few_steps(&db, &query(BATCHES, true));
    }

    #[test]
    fn a_scans_progress_does_not_visit_the_batches_of_others() {
        let db = crowded_ledger();
        newest_batches(&db, "wanted", u64::MAX).unwrap();
        assert_took_few_steps(&db, &newest_batches_query());
    }
}
