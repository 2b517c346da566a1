//! The SQL statements of the embedded back end. Each function runs in its caller's transaction.

use std::time::{Duration, SystemTime};

use cofit_core::{Digest, LedgerPosition};
use rusqlite::{Connection, OptionalExtension, Row};

use crate::record::{BATCH, EntryColumns, to_sql_integer};
use crate::{Confirmed, Lease, LedgerError, Result, variants};

pub(super) fn append(
    db: &Connection,
    fences: Vec<Lease>,
    contents: Vec<EntryColumns>,
) -> Result<LedgerPosition> {
    for Lease { name, token, term } in fences {
        let sql = "SELECT 1 FROM leases, watermark
                   WHERE name = ?1 AND token = ?2 AND term = ?3 AND holder IS NOT NULL";
        if !db.prepare_cached(sql)?.exists((name, to_sql_integer(token), to_sql_integer(term)))? {
            return Err(LedgerError::Fenced);
        }
    }
    let mut head = head(db)?;
    for content in contents {
        let earlier = newest_count(db, &content)?;
        if content.kind == BATCH || earlier.is_none() {
            let position = content.position_after(head);
            require_free_runs(db, &content)?;
            insert(db, head, position, earlier, &content)?;
            head = position;
        }
    }
    Ok(head)
}

/// Fails if a batch has a word of a claimed run, or a run over a claimed word. A trigger checks the rest.
fn require_free_runs(db: &Connection, content: &EntryColumns) -> Result<()> {
    let mut claims =
        db.prepare_cached("SELECT 1 FROM claims WHERE scan = ?1 AND word BETWEEN ?2 AND ?3")?;
    let scan = content.name.as_deref().unwrap_or_default();
    for (words, _) in variants::stretches(&content.variants) {
        let (first, last) = words.into_inner();
        if has_run_over(db, scan, first, last)?
            || first < last && claims.exists((scan, first, last))?
        {
            return Err(LedgerError::AlreadyPublished);
        }
    }
    Ok(())
}

/// Returns whether a scan has claimed a run with any of the words from `first` to `last`.
pub(super) fn has_run_over(db: &Connection, scan: &str, first: u32, last: u32) -> Result<bool> {
    let mut nearest = db.prepare_cached(
        "SELECT last_word FROM claimed_runs WHERE scan = ?1 AND first_word <= ?2
         ORDER BY first_word DESC LIMIT 1",
    )?;
    Ok(nearest.query_row((scan, last), |row| row.get(0)).optional()? >= Some(first))
}

/// Returns the running count of the newest entry with this kind and name, if there is one.
pub(super) fn newest_count(db: &Connection, content: &EntryColumns) -> Result<Option<i64>> {
    let mut newest = db.prepare_cached(
        "SELECT published FROM entries INDEXED BY entries_by_name
         WHERE kind = ?1 AND name = ?2 ORDER BY sequence DESC LIMIT 1",
    )?;
    Ok(newest.query_row((&content.kind, &content.name), |row| row.get(0)).optional()?)
}

pub(super) fn insert(
    db: &Connection,
    previous: LedgerPosition,
    position: LedgerPosition,
    earlier_count: Option<i64>,
    content: &EntryColumns,
) -> Result<()> {
    let EntryColumns { kind, name, variants, note, body, body_digest } = content;
    let published =
        earlier_count.unwrap_or(0).saturating_add(to_sql_integer(content.variant_count()));
    let (sequence, hash, previous) = (position.sequence, position.hash.0, previous.hash.0);
    // The digest comes first, since the entry's triggers look at it.
    if let Some(digest) = body_digest {
        db.prepare_cached("INSERT OR REPLACE INTO body_digests VALUES (?1, ?2, ?3)")?.execute((
            sequence,
            digest.0,
            content.lacks_body(),
        ))?;
    }
    db.prepare_cached("INSERT INTO entries VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9)")?
        .execute((sequence, hash, previous, kind, name, published, variants, note, body))?;
    for (words, _) in variants::stretches(variants).filter(|(words, _)| words.start() < words.end())
    {
        db.prepare_cached("INSERT OR IGNORE INTO claimed_runs VALUES (?1, ?2, ?3, ?4)")?
            .execute((name, words.start(), words.end(), sequence))?;
    }
    Ok(())
}

pub(super) fn begin_term(db: &Connection, term: u64) -> Result<LedgerPosition> {
    match db.execute("UPDATE watermark SET term = ?1 WHERE term <= ?1", [to_sql_integer(term)])? {
        0 => Err(LedgerError::Fenced),
        _ => head(db),
    }
}

pub(super) fn term(db: &Connection) -> Result<u64> {
    Ok(db.query_row("SELECT term FROM watermark", [], |row| row.get(0))?)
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

/// Takes or renews a lease.
///
/// A lease that was renewed in the future counts as expired, so that setting the clock back cannot
/// leave a scan with a dead holder. Safety depends on the fencing token, not on the clock.
/// A new token is at least the time in milliseconds, so that a restored ledger does not give out
/// a token that a paused coordinator still has.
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
    let term = term(db)?;
    Ok(token.map(|token| Lease { name, token, term }))
}

pub(super) fn renew(
    db: &Connection,
    leases: Vec<Lease>,
    holder: &str,
    ttl: Duration,
) -> Result<Vec<Lease>> {
    let sql = "SELECT 1 FROM leases WHERE name = ?1 AND token = ?2 AND holder = ?3";
    let (mut held, mut renewed) = (db.prepare_cached(sql)?, Vec::new());
    for Lease { name, token, .. } in leases {
        if held.exists((&name, to_sql_integer(token), holder))? {
            renewed.extend(lease(db, name, holder, ttl)?);
        }
    }
    Ok(renewed)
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
