//! Reads an embedded ledger without writing to it, also where SQLite fails on damage.
//!
//! These functions block. Only commands that do nothing else call them.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, OnceLock};

use async_trait::async_trait;
use cofit_core::LedgerPosition;
use rusqlite::{Connection, OpenFlags, OptionalExtension};

use super::database::{DATABASE_FILE, check_version};
use super::pages::RawPages;
use super::{pending_note, queries, reads, wal};
use crate::error::unless_damaged;
use crate::maintenance::{ClaimSum, CopyReader, NOTE_LEASES, StoredEntry};
use crate::record::to_sql_integer;
use crate::{LedgerError, LedgerRecord, Location, Result};

/// An embedded ledger that was opened read-only.
pub(crate) struct SqliteCopy {
    /// The connection, or the damage that keeps SQLite from opening the file.
    connection: Result<Mutex<Connection>>,
    path: PathBuf,
    log: PathBuf,
    /// The pages as they are on disk, which are read only once damage has been met.
    pages: OnceLock<Result<RawPages>>,
}

impl SqliteCopy {
    pub(crate) fn open(directory: &Path) -> Result<Self> {
        let file = |suffix| directory.join(format!("{DATABASE_FILE}{suffix}"));
        let (path, log) = (file(""), file("-wal"));
        if !path.try_exists()? {
            return Err(LedgerError::Absent(directory.display().to_string()));
        }
        super::database::require_contents(&path)?;
        let connect = |access| Self::connect(&path, &log, &file("-shm"), access);
        // The first process to open the ledger makes the log's index anew, which takes room. Where it
        // may not write that file, SQLite keeps the index in memory, and still takes its locks.
        let connection = match connect("") {
            Err(LedgerError::DiskFull(_)) => connect("?readonly_shm=1"),
            connection => connection,
        };
        let connection = connection.map(Mutex::new);
        let copy = Self { connection, path, log, pages: OnceLock::new() };
        match &copy.connection {
            Err(LedgerError::Corrupt(_)) if copy.pages()?.last_sequence() > 0 => Ok(copy),
            Err(error) => Err(error.clone()),
            Ok(_) => Ok(copy),
        }
    }

    fn connect(
        path: &Path,
        log: &Path,
        log_index: &Path,
        index_access: &str,
    ) -> Result<Connection> {
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
        let escaped = path.to_string_lossy().replace('%', "%25");
        let uri = format!("file:{}", escaped.replace('?', "%3f").replace('#', "%23"));
        // SQLite would create the log and its index if they were missing. No process has the ledger
        // open then, so it is read without them, and without locks.
        let connection = match (log.try_exists()?, log_index.try_exists()?) {
            (true, true) => Connection::open_with_flags(uri + index_access, flags)?,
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
        Ok(connection)
    }

    fn db(&self) -> Result<MutexGuard<'_, Connection>> {
        Ok(self.connection.as_ref().map_err(Clone::clone)?.lock().expect("no reader panicked"))
    }

    fn pages(&self) -> Result<&RawPages> {
        let read = || Ok(RawPages::read(&self.path, &self.log)?);
        self.pages.get_or_init(read).as_ref().map_err(Clone::clone)
    }

    /// Returns an entry's kind and name from an index, which may outlive its row.
    fn indexed_key(&self, sequence: u64) -> Result<Option<(String, Option<String>)>> {
        let sql =
            "SELECT kind, name FROM entries INDEXED BY entries_by_name WHERE sequence + 0 = ?1";
        Ok(self
            .db()?
            .query_row(sql, [to_sql_integer(sequence)], |row| row.try_into())
            .optional()?)
    }
}

/// Returns the first few faults that SQLite finds in its own structures.
pub(super) fn integrity_problems(db: &Connection) -> Result<Vec<String>> {
    let mut check = db.prepare("PRAGMA integrity_check(3)")?;
    let lines: Vec<String> = check.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?;
    if lines != ["ok"] && super::failed_reads::take_failed_read() {
        return Ok(vec![super::READ_FAILED.into()]);
    }
    Ok(lines.into_iter().filter(|line| line != "ok").map(|line| line.replace('\n', " ")).collect())
}

#[async_trait]
impl CopyReader for SqliteCopy {
    async fn head(&self) -> Result<LedgerPosition> {
        queries::head(&*self.db()?)
    }

    async fn last_salvaged(&self) -> Result<u64> {
        Ok(self.pages()?.last_sequence())
    }

    async fn salvage(&self, sequence: u64) -> Result<Vec<StoredEntry>> {
        let read = unless_damaged(self.db().and_then(|db| reads::entry(&db, sequence)))?.flatten();
        let mut versions = Vec::from_iter(read);
        versions.extend(self.pages()?.entries(sequence));
        if !versions.iter().any(|version| version.record.is_sound())
            && let Some((kind, name)) = unless_damaged(self.indexed_key(sequence))?.flatten()
        {
            if versions.is_empty() {
                let record = LedgerRecord::unreadable(sequence);
                versions.push(StoredEntry { record, published: 0 });
            }
            (versions[0].record.content.kind, versions[0].record.content.name) = (kind, name);
        }
        Ok(versions)
    }

    fn is_at(&self, location: Location) -> bool {
        let identity = |path: &Path| path.metadata().ok().map(|file| (file.dev(), file.ino()));
        matches!(location, Location::Directory(directory)
            if identity(&directory.join(DATABASE_FILE)) == identity(&self.path))
    }

    async fn witnessed(&self) -> Result<u64> {
        queries::witnessed(&*self.db()?)
    }

    async fn page(&self, after: u64, upto: u64, max_bytes: usize) -> Result<Vec<StoredEntry>> {
        let db = self.db()?;
        let mut select = db.prepare_cached(&format!(
            "SELECT {} FROM entries WHERE sequence > ?1 AND sequence <= ?2 ORDER BY sequence",
            reads::COLUMNS
        ))?;
        let mut rows = select.query((to_sql_integer(after), to_sql_integer(upto)))?;
        let (mut page, mut bytes) = (Vec::new(), 0);
        while bytes <= max_bytes
            && let Some(row) = rows.next()?
        {
            let entry = reads::stored(row)?;
            bytes += entry.record.content.body.len() + 1;
            page.push(entry);
        }
        Ok(page)
    }

    async fn claim_sums(&self) -> Result<(BTreeMap<String, ClaimSum>, u64)> {
        let mut db = self.db()?;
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
        let db = self.db()?;
        let mut select =
            db.prepare("SELECT holder FROM leases WHERE name = ?1 AND holder NOT NULL")?;
        let mut holders: Vec<_> =
            select.query_map([name], |row| row.get(0))?.collect::<Result<_, _>>()?;
        if wal::lasting_damage(&self.log)?.is_some() {
            holders.extend(self.pages()?.lease_holder(name));
        }
        if let (Some(directory), Ok(head)) = (self.path.parent(), queries::head(&db))
            && name == NOTE_LEASES[0]
        {
            holders.extend(pending_note::read(directory, head));
        }
        Ok(holders)
    }

    async fn structural_damage(&self) -> Result<Vec<String>> {
        let mut damage = match self.db().and_then(|db| integrity_problems(&db)) {
            Err(LedgerError::Corrupt(damage)) => vec![damage],
            problems => problems?,
        };
        if let Some(frame) = wal::lasting_damage(&self.log)? {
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
