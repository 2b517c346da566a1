//! Reads an embedded ledger without writing to it.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use cofit_core::LedgerPosition;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags};
use tokio::sync::oneshot;

use super::database::{add_absent_tables, check_version, require_contents, uri_of};
use super::files::{self, DATABASE_FILE, LOG_FILE, LOG_INDEX_FILE};
use super::{log, queries, reads};
use crate::claims::StoredClaims;
use crate::maintenance::{CopyReader, HeldLease};
use crate::{LedgerError, LedgerRecord, Location, RecordFilter, Result};

/// An embedded ledger that was opened read-only.
pub(crate) struct SqliteCopy {
    /// The connection, or the damage that keeps SQLite from opening the file.
    connection: Result<Arc<Mutex<Connection>>>,
    directory: PathBuf,
}

impl SqliteCopy {
    pub(crate) fn open(directory: &Path) -> Result<Self> {
        if !directory.join(DATABASE_FILE).try_exists()? {
            return Err(LedgerError::Absent(directory.display().to_string()));
        }
        let _lock = files::lock_shared(directory)?;
        // The first process to open the ledger makes the log's index anew, which takes room. Where it
        // may not write that file, SQLite keeps the index in memory, and still takes its locks.
        let connection = match connect(directory, "") {
            Err(LedgerError::DiskFull(_)) => connect(directory, "?readonly_shm=1"),
            Err(LedgerError::Corrupt(_)) => connect(directory, ""),
            connection => connection,
        };
        let connection = match connection {
            Err(damage @ LedgerError::Corrupt(_)) => Err(damage),
            connection => Ok(Arc::new(Mutex::new(connection?))),
        };
        Ok(Self { connection, directory: directory.into() })
    }

    /// Runs `read` in one transaction.
    ///
    /// SQLite reports a read that the disk has failed as damage, so damage must show twice.
    async fn read<T: Send + 'static>(
        &self,
        read: impl Fn(&Connection) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let connection = self.connection.clone()?;
        in_thread(move || {
            let mut db = connection.lock().expect("no reader panicked");
            let mut attempt = || {
                let transaction = db.transaction()?;
                add_absent_tables(&transaction)?;
                read(&transaction)
            };
            match attempt() {
                Err(LedgerError::Corrupt(_)) => attempt(),
                result => result,
            }
        })
        .await
    }
}

/// Runs `work` in a thread of its own. Unlike one of tokio's, it does not hold up an exit.
pub(crate) async fn in_thread<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let (reply, answer) = oneshot::channel();
    std::thread::Builder::new()
        .name("ledger copy".into())
        .spawn(move || reply.send(work()).ok())?;
    answer.await.expect("the reader did not panic")
}

fn connect(directory: &Path, index_access: &str) -> Result<Connection> {
    let path = directory.join(DATABASE_FILE);
    require_contents(&path)?;
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    let uri = uri_of(&path);
    // SQLite would create the log and its index if they were missing. No process has the ledger
    // open then, so it is read without them, and without locks.
    let exists = |file| directory.join(file).try_exists();
    let connection = match (exists(LOG_FILE)?, exists(LOG_INDEX_FILE)?) {
        (true, true) => Connection::open_with_flags(uri + index_access, flags)?,
        (true, false) => {
            let connection = Connection::open_with_flags(uri + "?vfs=unix-none", flags)?;
            connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
            connection
        }
        (false, _) => Connection::open_with_flags(uri + "?immutable=1", flags)?,
    };
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    connection.execute_batch("PRAGMA cell_size_check = ON; PRAGMA temp_store = MEMORY")?;
    check_version(&connection)?;
    Ok(connection)
}

#[async_trait]
impl CopyReader for SqliteCopy {
    async fn head(&self) -> Result<LedgerPosition> {
        self.read(queries::head).await
    }

    async fn witnessed(&self) -> Result<u64> {
        self.read(queries::witnessed).await
    }

    async fn last_listed(&self) -> Result<u64> {
        let sql = "SELECT coalesce(max(sequence), 0) FROM entries INDEXED BY entries_by_name";
        self.read(|db| Ok(db.query_row(sql, [], |row| row.get(0))?)).await
    }

    fn directory(&self) -> Option<&Path> {
        Some(&self.directory)
    }

    fn is_at(&self, location: Location) -> bool {
        let identity = |directory: &Path| {
            directory.join(DATABASE_FILE).metadata().ok().map(|file| (file.dev(), file.ino()))
        };
        matches!(location, Location::Directory(other) if identity(other) == identity(&self.directory))
    }

    async fn page(&self, after: u64, upto: u64, max_bytes: usize) -> Result<Vec<LedgerRecord>> {
        self.read(move |db| reads::records(db, &RecordFilter::Everything, after, upto, max_bytes))
            .await
    }

    async fn claims(&self, scan: &str) -> Result<StoredClaims> {
        let scan = scan.to_owned();
        self.read(move |db| reads::claims(db, &scan)).await
    }

    async fn check_structure(&self) -> Result<()> {
        self.read(|db| {
            let verdict: String =
                db.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
            if verdict != "ok" {
                return Err(LedgerError::damaged(verdict.replace('\n', " ")));
            }
            // SQLite accepts a schema in which damage has renamed a table or a column.
            if check_version(db)? > 1 {
                queries::term(db)?;
                log::missing_bodies(db, 0, 1)?;
            }
            for selection in [RecordFilter::Events, RecordFilter::Document(String::new())] {
                reads::records(db, &selection, 0, 0, 0)?;
            }
            reads::claims(db, "")?;
            queries::leases(db).map(drop)
        })
        .await
    }

    fn notices_lost_rows(&self) -> bool {
        true
    }

    async fn recorded_head(&self) -> Result<LedgerPosition> {
        let directory = self.directory.clone();
        in_thread(move || files::recorded_head(&directory)).await
    }

    async fn held_leases(&self) -> Result<Vec<HeldLease>> {
        self.read(move |db| {
            let sql = "SELECT name, holder, renewed_ms FROM leases WHERE holder IS NOT NULL";
            let lease = |row: &rusqlite::Row| {
                Ok(HeldLease { name: row.get(0)?, holder: row.get(1)?, renewed_ms: row.get(2)? })
            };
            Ok(db.prepare(sql)?.query_map([], lease)?.collect::<Result<_, _>>()?)
        })
        .await
    }

    async fn spare_marks(&self) -> Result<Vec<String>> {
        self.read(|db| {
            let mut query = db.prepare("SELECT name FROM spare_marks")?;
            Ok(query.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?)
        })
        .await
    }

    async fn open_set_aside(&self, name: &str) -> Result<Box<dyn CopyReader>> {
        let folder = PathBuf::from(name);
        Ok(Box::new(in_thread(move || Self::open(&folder)).await?))
    }

    async fn delete_set_aside(&self, name: &str) -> Result<()> {
        let folder = PathBuf::from(name);
        in_thread(move || Ok(std::fs::remove_dir_all(folder)?)).await
    }

    async fn set_aside_names(&self) -> Result<Vec<String>> {
        let folders = files::set_aside_folders(&self.directory);
        Ok(folders.iter().map(|folder| folder.display().to_string()).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Entry;
    use crate::record::EntryColumns;

    #[tokio::test]
    async fn a_reader_sees_the_tables_that_a_migration_adds_while_it_is_open() {
        let folder = tempfile::tempdir().unwrap();
        let writer = Connection::open(folder.path().join(DATABASE_FILE)).unwrap();
        let earlier = concat!(include_str!("schema.sql"), include_str!("version2.sql"));
        writer.execute_batch(&format!("PRAGMA journal_mode = WAL; {earlier}")).unwrap();
        let copy = SqliteCopy::open(folder.path()).unwrap();
        copy.claims("a").await.unwrap().verify("a").unwrap();

        writer.execute_batch(include_str!("version3.sql")).unwrap();
        let (variants, body, note) = ((0..9000).collect(), vec![1], Vec::new());
        let bundle = Entry::Batch { scan: "a".into(), variants, body, note };
        queries::append(&writer, Vec::new(), EntryColumns::all(vec![bundle]).unwrap()).unwrap();
        let claims = copy.claims("a").await.unwrap();
        assert_eq!((claims.count(), claims.verify("a")), (9000, Ok(())));
    }
}
