//! Reads an embedded ledger without writing to it, and makes the writes of backups and repairs.
//!
//! These functions block. Only commands that do nothing else call them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use async_trait::async_trait;
use cofit_core::LedgerPosition;
use rusqlite::{Connection, OpenFlags, Transaction, TransactionBehavior};

use super::database::{DATABASE_FILE, check_version, connect};
use super::{queries, wal};
use crate::maintenance::{ClaimSum, CopyReader, Corrections, StoredEntry};
use crate::record::{DOCUMENT, EVENT, to_sql_integer};
use crate::{LedgerError, LedgerRecord, Result};

/// An embedded ledger that was opened read-only.
pub(crate) struct SqliteCopy {
    connection: Mutex<Connection>,
    log: PathBuf,
}

impl SqliteCopy {
    pub(crate) fn open(directory: &Path) -> Result<Self> {
        let file = |suffix| directory.join(format!("{DATABASE_FILE}{suffix}"));
        let (path, log) = (file(""), file("-wal"));
        if !path.exists() {
            return Err(LedgerError::Absent(directory.display().to_string()));
        }
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
        let escaped = path.to_string_lossy().replace('%', "%25");
        let uri = format!("file:{}", escaped.replace('?', "%3f").replace('#', "%23"));
        // SQLite would create the log and its index if they were missing. No process has the ledger
        // open then, so it is read without them, and without locks.
        let connection = match (log.exists(), file("-shm").exists()) {
            (true, true) => Connection::open_with_flags(uri, flags)?,
            (true, false) => {
                let connection = Connection::open_with_flags(uri + "?vfs=unix-none", flags)?;
                connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
                connection
            }
            (false, _) => Connection::open_with_flags(uri + "?immutable=1", flags)?,
        };
        connection
            .set_db_config(rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        connection.execute_batch("PRAGMA cell_size_check = ON")?;
        check_version(&connection)?;
        Ok(Self { connection: Mutex::new(connection), log })
    }

    fn db(&self) -> MutexGuard<'_, Connection> {
        self.connection.lock().expect("no reader panicked")
    }
}

#[async_trait]
impl CopyReader for SqliteCopy {
    async fn head(&self) -> Result<LedgerPosition> {
        queries::head(&self.db())
    }

    async fn witnessed(&self) -> Result<u64> {
        queries::witnessed(&self.db())
    }

    async fn page(&self, after: u64, upto: u64, max_bytes: usize) -> Result<Vec<StoredEntry>> {
        let db = self.db();
        let mut select = db.prepare_cached(
            "SELECT sequence, hash, previous, kind, name, variants, note, body, published
             FROM entries WHERE sequence > ?1 AND sequence <= ?2 ORDER BY sequence",
        )?;
        let mut rows = select.query((to_sql_integer(after), to_sql_integer(upto)))?;
        let (mut page, mut bytes) = (Vec::new(), 0);
        while bytes <= max_bytes
            && let Some(row) = rows.next()?
        {
            let record = queries::record(row)?;
            bytes += record.content.body.len() + 1;
            page.push(StoredEntry { record, published: row.get(8).unwrap_or(-1) });
        }
        Ok(page)
    }

    async fn claim_sums(&self) -> Result<(BTreeMap<String, ClaimSum>, u64)> {
        let mut db = self.db();
        let snapshot = db.transaction()?;
        let mut select = snapshot.prepare(
            "SELECT CAST(scan AS BLOB), count(*), sum(word), sum(bits % ?1) FROM claims GROUP BY scan",
        )?;
        let sums = select.query_map([ClaimSum::MODULUS], |row| {
            let scan = String::from_utf8_lossy(&row.get::<_, Vec<u8>>(0)?).into_owned();
            Ok((scan, ClaimSum { rows: row.get(1)?, words: row.get(2)?, bits: row.get(3)? }))
        })?;
        Ok((sums.collect::<Result<_, _>>()?, queries::head(&snapshot)?.sequence))
    }

    async fn lease_holders(&self, name: &str) -> Result<Vec<String>> {
        let db = self.db();
        let mut select =
            db.prepare("SELECT holder FROM leases WHERE name = ?1 AND holder NOT NULL")?;
        Ok(select.query_map([name], |row| row.get(0))?.collect::<Result<_, _>>()?)
    }

    async fn structural_damage(&self) -> Result<Vec<String>> {
        let db = self.db();
        let mut check = db.prepare("PRAGMA integrity_check(3)")?;
        let mut damage: Vec<String> =
            check.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?;
        damage.retain(|line| line != "ok");
        // A log that is read during a write can look damaged, but not twice at the same frame.
        if let Some(frame) = wal::damaged_frame(&self.log)?
            && wal::damaged_frame(&self.log)? == Some(frame)
        {
            damage.push(format!(
                "frame {frame} of {} fails its checksum, which hides the commits after it",
                self.log.display()
            ));
        }
        Ok(damage)
    }

    async fn unsafe_settings(&self) -> Result<Vec<String>> {
        Ok(Vec::new())
    }
}

/// Adds rows to the ledger in `directory` exactly as they are, even if they are damaged.
pub(crate) fn insert_verbatim(directory: &Path, page: Vec<StoredEntry>) -> Result<()> {
    without_triggers(directory, &["entries_extend_the_chain"], |db| {
        for StoredEntry { mut record, published } in page {
            match insert(db, &record, published) {
                // A constraint rejects the damaged row, so an empty event keeps its place.
                Err(_) if !record.is_sound() => {
                    (record.content.kind, record.content.name) = (EVENT.into(), None);
                    insert(db, &record, 0)?;
                }
                result => result?,
            }
        }
        Ok(())
    })
}

/// Applies a repair's corrections to the ledger in `directory`.
pub(crate) fn correct(directory: &Path, corrections: &Corrections) -> Result<()> {
    let triggers = [
        "entries_extend_the_chain",
        "entries_never_change",
        "entries_never_go",
        "batches_claim_their_variants",
        "claims_never_go",
    ];
    without_triggers(directory, &triggers, |db| {
        // A row can be changed only if the indices agree with it, even where it is damaged.
        db.execute_batch("REINDEX")?;
        for record in &corrections.entries {
            let sequence = to_sql_integer(record.position.sequence);
            db.execute("DELETE FROM entries WHERE sequence = ?1", [sequence])?;
        }
        for record in &corrections.entries {
            let is_counted = ![EVENT, DOCUMENT].contains(&record.content.kind.as_str());
            // The next check finds the right count for a batch.
            insert(db, record, -i64::from(is_counted))?;
        }
        for &(sequence, count) in &corrections.counts {
            let sql = "UPDATE entries SET published = ?2 WHERE sequence = ?1";
            db.execute(sql, (to_sql_integer(sequence), count))?;
        }
        if !corrections.claims.is_empty() {
            // A flipped bit can leave claims out of order or under a name that is not text, where
            // no search finds them, so the whole table is derived again.
            db.execute_batch(
                "DELETE FROM claims;
                 INSERT INTO claims SELECT name, value ->> 0, value ->> 1
                 FROM entries, json_each(variants) WHERE kind = 'batch'",
            )?;
        }
        Ok(())
    })
}

fn insert(db: &Connection, record: &LedgerRecord, published: i64) -> Result<()> {
    let LedgerRecord { position, previous, content } = record;
    db.prepare_cached("INSERT INTO entries VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9)")?.execute(
        (
            to_sql_integer(position.sequence),
            position.hash.0,
            previous.0,
            &content.kind,
            &content.name,
            published,
            &content.variants,
            &content.note,
            &content.body,
        ),
    )?;
    Ok(())
}

/// Runs `write` in a transaction in which these triggers do not exist.
fn without_triggers(
    directory: &Path,
    triggers: &[&str],
    write: impl FnOnce(&Transaction) -> Result<()>,
) -> Result<()> {
    let mut connection = connect(&directory.join(DATABASE_FILE))?;
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    let mut definitions = Vec::new();
    for name in triggers {
        let mut select = transaction.prepare("SELECT sql FROM sqlite_schema WHERE name = ?1")?;
        definitions.extend(select.query_map([name], |row| row.get::<_, String>(0))?.flatten());
        transaction.execute_batch(&format!("DROP TRIGGER IF EXISTS {name}"))?;
    }
    write(&transaction)?;
    definitions.iter().try_for_each(|definition| transaction.execute_batch(definition))?;
    transaction.commit()?;
    wal::checkpoint(&connection);
    Ok(())
}
