//! The connection: opening it, noticing that its files were replaced, and one transaction a call.

use cofit_core::LedgerPosition;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode, OpenFlags, TransactionBehavior, ffi};
use serde::Serialize;

use super::helper::encode;
use super::{Request, queries};
use crate::{LedgerError, Result};

pub const FILE: &str = "ledger.sqlite";
const SCHEMA_VERSION: i64 = 1;
/// Short, equal pauses: with SQLite's growing ones, a busy writer starves those who wait.
const LOCK_PAUSE: Duration = Duration::from_millis(1);
const LOCK_ATTEMPTS: i32 = 10_000;

pub struct Database {
    directory: PathBuf,
    open: Option<(Connection, Files)>,
}

/// The device and inode of the database, of its write-ahead log and of that log's index.
type Files = [Option<(u64, u64)>; 3];

impl Database {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, open: None }
    }

    /// Runs a request, provided that the ledger still has `acknowledged`, and encodes its `Result`.
    pub fn answer(&mut self, acknowledged: LedgerPosition, request: Request) -> Vec<u8> {
        let result = match request {
            Request::Create => self.create().map(|()| done(())),
            request => self.transact(acknowledged, request),
        };
        result.unwrap_or_else(|mut error| {
            use LedgerError::*;
            if let DiskFull(reason) | Unavailable(reason) | Corrupt(reason) = &mut error {
                *reason = format!("{}: {reason}", self.directory.display());
            }
            if matches!(error, Unavailable(_) | Corrupt(_)) {
                self.open = None;
            }
            encode(&Err::<(), _>(error))
        })
    }

    fn files(&self) -> Files {
        ["", "-wal", "-shm"].map(|suffix| {
            let file = fs::metadata(self.directory.join(format!("{FILE}{suffix}"))).ok()?;
            Some((file.dev(), file.ino()))
        })
    }

    fn connection(&mut self) -> Result<&mut Connection> {
        let files = self.files();
        if files[0].is_none() {
            return Err(LedgerError::Corrupt(format!("{FILE} has vanished; put it back")));
        }
        // The stale connection must close first, or the two would share its locks.
        let open = match self.open.take().filter(|(_, opened)| *opened == files) {
            Some(open) => open,
            None => {
                let connection = connect(&self.directory.join(FILE))?;
                let [_, log, index] = self.files();
                (connection, [files[0], log, index])
            }
        };
        Ok(&mut self.open.insert(open).0)
    }

    fn transact(&mut self, acknowledged: LedgerPosition, request: Request) -> Result<Vec<u8>> {
        let writes = request.writes();
        let connection = self.connection()?;
        // Cached pages would hide a file that was overwritten in place.
        connection.execute_batch("PRAGMA shrink_memory")?;
        let transaction = connection.transaction_with_behavior(match writes {
            true => TransactionBehavior::Immediate,
            false => TransactionBehavior::Deferred,
        })?;
        if !queries::contains(&transaction, acknowledged)? {
            return Err(LedgerError::gone_back(acknowledged));
        }
        let answer = run(&transaction, request)?;
        if writes {
            transaction.execute("UPDATE watermark SET writes = writes + 1", [])?;
        }
        transaction.commit()?;
        if self.open.as_ref().is_none_or(|(_, opened)| *opened != self.files()) {
            return Err(LedgerError::Unavailable("its files were replaced during a call".into()));
        }
        Ok(answer)
    }

    /// Builds the file under another name, so that a `ledger.sqlite` is always a whole one.
    fn create(&mut self) -> Result<()> {
        let path = self.directory.join(FILE);
        if !path.exists() {
            fs::create_dir_all(&self.directory)?;
            let directory = File::open(&self.directory)?;
            directory.lock()?;
            if !path.exists() {
                let draft = self.directory.join("draft.sqlite");
                for leftover in ["draft.sqlite", "ledger.sqlite-wal", "ledger.sqlite-shm"] {
                    let _ = fs::remove_file(self.directory.join(leftover));
                }
                let connection = Connection::open(&draft)?;
                connection.execute_batch("PRAGMA page_size = 8192; PRAGMA journal_mode = OFF")?;
                connection.execute_batch(concat!(
                    "BEGIN;",
                    include_str!("schema.sql"),
                    "COMMIT"
                ))?;
                connection.execute_batch("PRAGMA journal_mode = WAL")?;
                connection.close().map_err(|(_, error)| error)?;
                File::open(&draft)?.sync_all()?;
                fs::rename(&draft, &path)?;
                for ancestor in self.directory.ancestors() {
                    File::open(ancestor).ok().map(|directory| directory.sync_all());
                }
                directory.sync_all()?;
            }
        }
        self.connection().map(|_| ())
    }
}

fn connect(path: &Path) -> Result<Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection = Connection::open_with_flags(path, flags)?;
    // Closing must leave the log alone: by then its name may belong to another ledger.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    connection.busy_handler(Some(|attempts| {
        std::thread::sleep(LOCK_PAUSE);
        attempts < LOCK_ATTEMPTS
    }))?;
    connection.execute_batch(
        "PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA recursive_triggers = ON;
         PRAGMA cell_size_check = ON; PRAGMA journal_size_limit = 67108864",
    )?;
    match connection.pragma_query_value(None, "user_version", |row| row.get(0))? {
        SCHEMA_VERSION => Ok(connection),
        0 => Err(LedgerError::damaged(format!("{FILE} is not a ledger"))),
        version => Err(LedgerError::other_version(version, SCHEMA_VERSION)),
    }
}

fn run(db: &Connection, request: Request) -> Result<Vec<u8>> {
    Ok(match request {
        Request::Create => done(()),
        Request::Append { fence, contents } => done(queries::append(db, fence, contents)?),
        Request::Confirm { witnessed } => done(queries::confirm(db, witnessed)?),
        Request::Lease { name, holder, ttl } => done(queries::lease(db, name, &holder, ttl)?),
        Request::Release(lease) => queries::release(db, &lease).map(done)?,
        Request::Head => done(queries::head(db)?),
        Request::Witnessed => done(queries::witnessed(db)?),
        Request::Contains(position) => done(queries::contains(db, position)?),
        Request::Records { selection, after, upto, max_bytes } => {
            done(queries::records(db, &selection, after, upto, max_bytes)?)
        }
        Request::PublishedCount { scan, upto } => done(queries::progress(db, &scan, upto)?),
        Request::Published { scan } => done(queries::published(db, &scan)?),
        Request::Leases => done(queries::leases(db)?),
    })
}

fn done(value: impl Serialize) -> Vec<u8> {
    encode(&Ok::<_, LedgerError>(value))
}

impl From<rusqlite::Error> for LedgerError {
    fn from(error: rusqlite::Error) -> Self {
        let reason = error.to_string();
        // Anything else is a column that does not hold what we wrote to it.
        let Some(failure) = error.sqlite_error() else { return Self::damaged(reason) };
        match failure.code {
            ErrorCode::ConstraintViolation if reason == "already published" => {
                Self::AlreadyPublished
            }
            ErrorCode::DiskFull => Self::DiskFull(reason),
            _ if failure.extended_code == ffi::SQLITE_IOERR_SHMSIZE => Self::DiskFull(reason),
            ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase => Self::damaged(reason),
            _ => Self::Unavailable(reason),
        }
    }
}

impl From<io::Error> for LedgerError {
    fn from(error: io::Error) -> Self {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        match error.kind() {
            StorageFull | QuotaExceeded => Self::DiskFull(error.to_string()),
            _ => Self::Unavailable(error.to_string()),
        }
    }
}
