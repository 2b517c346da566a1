//! The writes of backups, restores and repairs, which go round the embedded ledger's triggers.
//!
//! These functions block. Only commands that do nothing else, and a ledger that opens, call them.

use std::fs::{self, File};
use std::path::Path;
use std::time::SystemTime;

use rusqlite::{Connection, Transaction, TransactionBehavior};

use super::database::{DATABASE_FILE, connect};
use super::maintenance::integrity_problems;
use super::pages::RawPages;
use super::{queries, reads, wal};
use crate::maintenance::{CENTURY, Corrections, NOTE_LEASES, StoredEntry, best_version};
use crate::record::{BATCH, to_sql_integer};
use crate::{LedgerError, LedgerRecord, Result};

const TRIGGERS: [&str; 6] = [
    "entries_extend_the_chain",
    "entries_never_change",
    "entries_never_go",
    "batches_claim_their_variants",
    "claims_never_overlap",
    "claims_never_go",
];

/// Adds entries to the ledger in `directory`, even if they are damaged.
///
/// The same commit raises the watermark to `witnessed`. A backup that is interrupted would otherwise
/// take these entries for unwitnessed ones, and might later set them aside.
pub(crate) fn add_copies(directory: &Path, entries: &[StoredEntry], witnessed: u64) -> Result<()> {
    without_triggers(directory, |db| {
        entries.iter().try_for_each(|entry| insert(db, entry))?;
        let sql = "UPDATE watermark SET witnessed = max(witnessed, ?1)";
        Ok(db.execute(sql, [to_sql_integer(witnessed)]).map(drop)?)
    })
}

/// Applies a repair's corrections to the ledger in `directory`.
pub(crate) fn correct(directory: &Path, corrections: &Corrections) -> Result<()> {
    // The first write would overwrite the commits that a damaged log hides.
    recover_log(directory)?;
    without_triggers(directory, |db| {
        // A row can be changed only if the indices agree with it, even where it is damaged.
        db.execute_batch("REINDEX")?;
        for entry in &corrections.entries {
            let sequence = to_sql_integer(entry.record.position.sequence);
            db.execute("DELETE FROM entries WHERE sequence = ?1", [sequence])?;
        }
        corrections.entries.iter().try_for_each(|entry| insert(db, entry))?;
        for &(sequence, count) in &corrections.counts {
            let sql = "UPDATE entries SET published = ?2 WHERE sequence = ?1";
            db.execute(sql, (to_sql_integer(sequence), count))?;
        }
        if corrections.derives_claims {
            derive_claims(db)?;
        }
        require_integrity(db)
    })
    .map_err(|error| match error {
        // A row that a damaged tree hides from the deletion is in its replacement's way.
        LedgerError::Unavailable(reason) if reason.contains("constraint failed") => {
            LedgerError::damaged(reason)
        }
        error => error,
    })
}

/// Moves the entries after `sequence` out of a backup's chain, into the table `set_aside`.
pub(crate) fn set_aside(directory: &Path, sequence: u64) -> Result<()> {
    without_triggers(directory, |db| {
        // The claims that go with them are derived again when the backup is read back.
        Ok(db.execute_batch(&format!(
            "PRAGMA secure_delete = ON;
             CREATE TABLE IF NOT EXISTS set_aside AS SELECT * FROM entries WHERE false;
             INSERT INTO set_aside SELECT * FROM entries WHERE sequence > {sequence};
             DELETE FROM entries WHERE sequence > {sequence}"
        ))?)
    })
}

/// Puts back the entries and the note of a rollback that a damaged frame of the log hides from
/// SQLite, and keeps a copy of that log. It must run before the first write after a crash.
pub(super) fn recover_log(directory: &Path) -> Result<()> {
    let log = directory.join(format!("{DATABASE_FILE}-wal"));
    if wal::lasting_damage(&log)?.is_none() {
        return Ok(());
    }
    let lock = File::open(directory)?;
    lock.lock()?;
    let Some(frame) = wal::lasting_damage(&log)? else { return Ok(()) };
    let seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let (kept, pages) = (
        directory.join(format!("damaged-log-{seconds}")),
        RawPages::read(&directory.join(DATABASE_FILE), &log)?,
    );
    without_triggers(directory, |db| {
        let mut before = queries::head(db)?;
        for sequence in before.sequence + 1..=pages.last_sequence() {
            let entry = best_version(pages.entries(sequence), before);
            insert(db, &entry)?;
            before = entry.record.position;
        }
        // The watermark lets a check notice if the damage has taken the newest entry.
        let witnessed = to_sql_integer(pages.witnessed().unwrap_or(0));
        db.execute("UPDATE watermark SET witnessed = max(witnessed, ?1)", [witnessed])?;
        for name in NOTE_LEASES {
            if let Some(holder) = pages.lease_holder(name) {
                db.execute("UPDATE leases SET holder = NULL WHERE name = ?1", [name])?;
                queries::lease(db, name.into(), &holder, CENTURY)?;
            }
        }
        require_integrity(db)?;
        fs::copy(&log, &kept)?;
        Ok(File::open(&kept)?.sync_all()?)
    })?;
    // A helper process has no logger, and shares its coordinator's standard error.
    eprintln!(
        "frame {frame} of {} was damaged. The entries that could be read after it were recovered, and \
         the log was kept as {}; run `cofit ledger check`",
        log.display(),
        kept.display()
    );
    Ok(())
}

/// A flipped bit can leave claims out of order or under a name that is not text, where no search
/// finds them, so the whole table is derived again.
fn derive_claims(db: &Connection) -> Result<()> {
    Ok(db.execute_batch(
        "DELETE FROM claims;
         INSERT OR IGNORE INTO claims SELECT name, value ->> 0, value ->> 1
         FROM entries, json_each(variants) WHERE kind = 'batch'",
    )?)
}

/// Writing to a damaged tree can overwrite sound rows, so such a transaction must not commit.
fn require_integrity(db: &Connection) -> Result<()> {
    integrity_problems(db)?.pop().map_or(Ok(()), |problem| Err(LedgerError::damaged(problem)))
}

/// Inserts an entry. Only a sound one claims variants, or keeps a key that another entry has too.
fn insert(db: &Connection, entry: &StoredEntry) -> Result<()> {
    let LedgerRecord { position, previous, content } = &entry.record;
    let (sequence, is_sound) = (to_sql_integer(position.sequence), entry.record.is_sound());
    let (kind, mut name) = entry.record.storable_key();
    if kind != BATCH {
        let sql = "SELECT sequence FROM entries WHERE kind <> 'batch' AND kind = ?1 AND name = ?2";
        let mut select = db.prepare_cached(sql)?;
        let rival: Option<u64> =
            select.query_map((kind, &name), |r| r.get(0))?.next().transpose()?;
        if let Some(rival) = rival.filter(|&rival| rival != position.sequence) {
            if is_sound && !reads::entry(db, rival)?.is_some_and(|rival| rival.record.is_sound()) {
                let sql = "UPDATE entries SET name = name || '?' || sequence WHERE sequence = ?1";
                db.execute(sql, [rival])?;
            } else {
                name = name.map(|name| format!("{name}?{sequence}"));
            }
        }
    }
    db.prepare_cached("INSERT INTO entries VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9)")?.execute(
        (
            sequence,
            position.hash.0,
            previous.0,
            kind,
            &name,
            entry.published,
            &content.variants,
            &content.note,
            &content.body,
        ),
    )?;
    let mut claim = db.prepare_cached("INSERT OR IGNORE INTO claims VALUES (?1, ?2, ?3)")?;
    for (word, bits) in content.words().into_iter().filter(|_| is_sound) {
        claim.execute((&name, word, bits))?;
    }
    Ok(())
}

/// Runs `write` in a transaction in which the [`TRIGGERS`] do not exist.
fn without_triggers(
    directory: &Path,
    write: impl FnOnce(&Transaction) -> Result<()>,
) -> Result<()> {
    let mut connection = connect(&directory.join(DATABASE_FILE))?;
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    let mut definitions = Vec::new();
    for name in TRIGGERS {
        let mut select = transaction.prepare("SELECT sql FROM sqlite_schema WHERE name = ?1")?;
        definitions.extend(select.query_map([name], |row| row.get::<_, String>(0))?.flatten());
        transaction.execute_batch(&format!("DROP TRIGGER IF EXISTS {name}"))?;
    }
    write(&transaction)?;
    definitions.iter().try_for_each(|definition| transaction.execute_batch(definition))?;
    transaction.commit()?;
    wal::seal(&connection)?;
    wal::checkpoint(&connection);
    Ok(())
}
