//! Reads and imports the log without the bodies of batches, and fills those in later. Each function
//! runs in its caller's transaction.

use cofit_core::{Digest, LedgerPosition, LogEntry};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, OptionalExtension};

use super::{queries, reads};
use crate::archive_step::MAX_DELETED_BODIES;
use crate::record::{BATCH, EntryColumns, LogPage, expected_bytes, to_sql_integer};
use crate::{ArchiveStage, ArchiveStep, BodyState, LedgerError, MissingBody, Result};

pub(super) fn read(
    db: &Connection,
    after: u64,
    upto: u64,
    max_bytes: usize,
) -> Result<Vec<(LedgerPosition, LogEntry)>> {
    let upto = upto.min(queries::head(db)?.sequence);
    if after >= upto {
        return Ok(Vec::new());
    }
    let mut select = db.prepare_cached(&reads::query(reads::EVERYTHING, false))?;
    let mut rows = select.query_map((None::<&str>, after, upto), reads::record)?;
    let mut page = LogPage::new(after, position_at(db, after)?, upto, max_bytes)?;
    while page.wants_more() {
        page.push(rows.next().transpose()?)?;
    }
    Ok(page.entries)
}

pub(super) fn position_at(db: &Connection, sequence: u64) -> Result<Option<LedgerPosition>> {
    if sequence == 0 {
        return Ok(Some(LedgerPosition::default()));
    }
    let mut select = db.prepare_cached("SELECT hash FROM entries WHERE sequence = ?1")?;
    let hash = select.query_row([to_sql_integer(sequence)], |row| row.get(0)).optional()?;
    Ok(hash.map(|hash| LedgerPosition { sequence, hash: Digest(hash) }))
}

pub(super) fn import(
    db: &Connection,
    after: LedgerPosition,
    entries: Vec<LogEntry>,
    published: u64,
) -> Result<LedgerPosition> {
    let mut head = queries::head(db)?;
    if head != after {
        return Err(LedgerError::Fenced);
    }
    for mut content in entries.into_iter().map(EntryColumns::from) {
        let position = content.position_after(head);
        let earlier = queries::newest_count(db, &content)?;
        if content.kind != BATCH && earlier.is_some() {
            content.mark_repeated_key(position.sequence);
        }
        queries::insert(db, head, position, earlier, &content)?;
        head = position;
    }
    Ok(queries::confirm(db, published.min(head.sequence))?.head)
}

pub(super) fn drop_tail(
    db: &Connection,
    head: LedgerPosition,
    keep: u64,
) -> Result<LedgerPosition> {
    if queries::head(db)? != head || queries::witnessed(db)? > keep {
        return Err(LedgerError::Fenced);
    }
    // This concerns no other connection.
    db.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
    // A claim has no sequence number, and an earlier release may have let a kept entry make the same one.
    let dropped = db.execute_batch(&format!(
        "CREATE TABLE IF NOT EXISTS dropped_entries AS SELECT * FROM entries LIMIT 0;
         INSERT INTO dropped_entries SELECT * FROM entries WHERE sequence > {keep};
         DELETE FROM claims WHERE (scan, word, bits) IN (
             SELECT name, json_extract(value, '$[0]'), json_extract(value, '$[1]')
             FROM entries, json_each(variants) WHERE sequence > {keep});
         INSERT OR IGNORE INTO claims
             SELECT name, json_extract(value, '$[0]'), json_extract(value, '$[1]')
             FROM entries INDEXED BY entries_by_name, json_each(variants)
             WHERE kind = 'batch' AND sequence <= {keep} AND name IN (
                 SELECT name FROM entries NOT INDEXED WHERE kind = 'batch' AND sequence > {keep});
         DELETE FROM claimed_runs WHERE sequence > {keep};
         DELETE FROM body_digests WHERE sequence > {keep};
         DELETE FROM entries WHERE sequence > {keep}"
    ));
    db.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, true)?;
    dropped?;
    queries::head(db)
}

pub(super) fn missing_bodies(
    db: &Connection,
    after: u64,
    limit: usize,
) -> Result<Vec<MissingBody>> {
    let mut select = db.prepare_cached(
        "SELECT sequence, name, digest, variants
         FROM body_digests INDEXED BY missing_bodies CROSS JOIN entries USING (sequence)
         WHERE is_missing AND sequence > ?1 ORDER BY sequence LIMIT ?2",
    )?;
    let rows = select.query_map([after, limit as u64].map(to_sql_integer), |row| {
        Ok(MissingBody {
            sequence: row.get(0)?,
            scan: row.get(1)?,
            digest: Digest(row.get(2)?),
            expected_bytes: expected_bytes(&row.get::<_, String>(3)?),
        })
    })?;
    Ok(rows.collect::<Result<_, _>>()?)
}

pub(super) fn fill(db: &Connection, bodies: Vec<(u64, serde_bytes::ByteBuf)>) -> Result<()> {
    let mut mark = db.prepare_cached(
        "UPDATE body_digests SET is_missing = ?3 WHERE sequence = ?1 AND digest = ?2",
    )?;
    let mut write = db.prepare_cached("UPDATE entries SET body = ?2 WHERE sequence = ?1")?;
    for (sequence, body) in bodies {
        let (sequence, digest) = (to_sql_integer(sequence), LogEntry::body_digest(&body).0);
        // A trigger lets only a missing body change, and a damaged one is not marked yet.
        if mark.execute((sequence, digest, true))? == 1 {
            write.execute((sequence, &body[..]))?;
            mark.execute((sequence, digest, false))?;
        }
    }
    Ok(())
}

pub(super) fn settle_bodies(
    db: &Connection,
    scan: &str,
    step: ArchiveStep,
    deletes: bool,
) -> Result<bool> {
    const BATCHES: &str = "SELECT sequence FROM entries INDEXED BY entries_by_name WHERE kind = 'batch' AND name = ?1";
    let mut event = db.prepare_cached(
        "SELECT sequence FROM entries INDEXED BY entries_by_name WHERE kind = 'event' AND name = ?1",
    )?;
    let mut find = |step: ArchiveStep| {
        event.query_row([step.key(scan)], |row| row.get::<_, u64>(0)).optional()
    };
    let witnessed = queries::witnessed(db)?;
    if find(step)?.is_none_or(|sequence| sequence > witnessed) || find(step.next())?.is_some() {
        return Err(LedgerError::Fenced);
    }
    if step.stage() != ArchiveStage::Retired {
        let mark = format!(
            "UPDATE body_digests SET is_missing = true WHERE sequence IN ({BATCHES} AND length(body) = 0)"
        );
        return Ok(db.execute(&mark, [scan]).map(|_| true)?);
    }
    // An earlier release's body has no stored digest until the next check, and its entry needs one or the other.
    let mut held = db.prepare_cached(&format!(
        "{BATCHES} AND length(body) > 0 AND sequence IN (SELECT sequence FROM body_digests) LIMIT ?2"
    ))?;
    let held =
        held.query_map((scan, if deletes { MAX_DELETED_BODIES } else { 0 }), |row| row.get(0))?;
    let held: Vec<u64> = held.collect::<Result<_, _>>()?;
    for sequence in &held {
        db.prepare_cached("UPDATE body_digests SET is_missing = true WHERE sequence = ?1")?
            .execute([sequence])?;
        db.prepare_cached("UPDATE entries SET body = x'' WHERE sequence = ?1")?
            .execute([sequence])?;
    }
    let unmark = format!(
        "UPDATE body_digests SET is_missing = false WHERE is_missing AND sequence IN ({BATCHES})"
    );
    db.execute(&unmark, [scan])?;
    Ok(held.len() < MAX_DELETED_BODIES)
}

pub(super) fn note_bodies(db: &Connection, bodies: Vec<BodyState>) -> Result<()> {
    let mut insert = db.prepare_cached(
        "INSERT OR REPLACE INTO body_digests
         SELECT sequence, ?3, ?4 FROM entries WHERE sequence = ?1 AND hash = ?2 AND length(body) = ?5",
    )?;
    for BodyState { position, digest, is_missing, stored_bytes } in bodies {
        insert.execute((position.sequence, position.hash.0, digest.0, is_missing, stored_bytes))?;
    }
    Ok(())
}
