//! Opens the SQLite database, runs each request in one transaction, and detects replaced files.

use cofit_core::LedgerPosition;
use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode, MAIN_DB, OpenFlags, Transaction, TransactionBehavior, ffi};
use serde::Serialize;

use super::files::{DATABASE_FILE, LOG_FILE, LOG_INDEX_FILE};
use super::{SqliteRequest, encode, files, log, queries, reads};
use crate::{Confirmed, LedgerError, Result};

const SCHEMA_VERSION: i64 = 3;
/// How long a checkpoint waits for readers. Writers are blocked meanwhile.
const CHECKPOINT_WAIT: Duration = Duration::from_millis(50);
/// The pause between attempts to take SQLite's lock. It is short and constant, because with
/// SQLite's own growing pauses a busy writer starves those that wait.
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(1);
const MAX_LOCK_ATTEMPTS: i32 = 10_000;

/// A connection that is opened on demand, and again after a failure or a change of its files.
pub(super) struct SqliteDatabase {
    directory: PathBuf,
    open: Option<(Connection, FileIdentities)>,
}

/// The device and inode of the database, of its write-ahead log and of that log's index.
type FileIdentities = [Option<(u64, u64)>; 3];

impl SqliteDatabase {
    pub(super) fn new(directory: PathBuf) -> Self {
        Self { directory, open: None }
    }

    /// Runs a request if the ledger still contains `acknowledged`, and returns the encoded
    /// `Result`.
    pub(super) fn answer(
        &mut self,
        acknowledged: LedgerPosition,
        request: SqliteRequest,
    ) -> Vec<u8> {
        let result = match request {
            SqliteRequest::Create => self.create().map(|()| encode_ok(())),
            SqliteRequest::SetAside { marks } => {
                self.open = None;
                files::set_aside(&self.directory, marks)
                    .map(|folder| encode_ok(folder.to_string_lossy()))
            }
            SqliteRequest::Checkpoint => self.checkpoint().map(encode_ok),
            request => self.transact(acknowledged, request),
        };
        // The next request may find room for an ordinary connection.
        self.open.take_if(|(connection, _)| connection.is_readonly(MAIN_DB) == Ok(true));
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

    fn files(&self) -> Result<FileIdentities> {
        use io::ErrorKind::{NotADirectory, NotFound};
        let identity = |name| match fs::metadata(self.directory.join(name)) {
            Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(None),
            file => file.map(|file| Some((file.dev(), file.ino()))),
        };
        Ok([identity(DATABASE_FILE)?, identity(LOG_FILE)?, identity(LOG_INDEX_FILE)?])
    }

    /// Returns a connection. Unless the caller `writes`, a full disk may make it a read-only one.
    fn connection(&mut self, writes: bool) -> Result<&mut Connection> {
        let mut files = self.files()?;
        if files[0].is_none() && files::finish_replacement(&self.directory)? {
            files = self.files()?;
        }
        if files[0].is_none() {
            return Err(LedgerError::Corrupt(format!("{DATABASE_FILE} has vanished")));
        }
        // The stale connection must close first, or the two would share its locks.
        let open = match self.open.take().filter(|(_, opened)| *opened == files) {
            Some(open) => open,
            None => {
                let _lock = files::lock_shared(&self.directory)?;
                let path = self.directory.join(DATABASE_FILE);
                let connection = match connect(&path) {
                    Err(full @ LedgerError::DiskFull(_)) if !writes => {
                        connect_without_room(&path).ok_or(full)
                    }
                    connection => connection,
                }?;
                let [_, log, index] = self.files()?;
                (connection, [files[0], log, index])
            }
        };
        Ok(&mut self.open.insert(open).0)
    }

    fn transact(
        &mut self,
        acknowledged: LedgerPosition,
        request: SqliteRequest,
    ) -> Result<Vec<u8>> {
        let (writes, is_milestone) = (request.writes(), request.is_milestone());
        let confirms_by_reading = matches!(request, SqliteRequest::ConfirmByReading);
        let connection = self.connection(writes)?;
        // Cached pages would hide a file that was overwritten in place.
        connection.execute_batch("PRAGMA shrink_memory")?;
        let transaction = connection.transaction_with_behavior(match writes {
            true => TransactionBehavior::Immediate,
            false => TransactionBehavior::Deferred,
        })?;
        if transaction.is_readonly(MAIN_DB)? {
            add_absent_tables(&transaction)?;
        }
        if !queries::contains(&transaction, acknowledged)? {
            return Err(LedgerError::rolled_back(acknowledged));
        }
        let answer = run(&transaction, request)?;
        if writes {
            transaction.execute("UPDATE watermark SET writes = writes + 1", [])?;
            transaction.commit()?;
        } else {
            transaction.rollback()?;
        }
        if confirms_by_reading {
            // SQLite takes up a commit whose writer was killed before it could synchronise.
            fs::File::open(self.directory.join(LOG_FILE))?.sync_all()?;
        }
        let files = self.files()?;
        if self.open.as_ref().is_none_or(|(_, opened)| *opened != files) {
            return Err(LedgerError::Unavailable("its files were replaced during a call".into()));
        }
        if let Some((connection, _)) = self.open.as_mut().filter(|_| is_milestone) {
            // Damage to the log hides every later commit, so it is kept short. The commits are
            // durable there, so a failure loses nothing.
            connection.busy_timeout(CHECKPOINT_WAIT).ok();
            connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").ok();
            wait_for_locks(connection)?;
        }
        Ok(answer)
    }

    fn checkpoint(&mut self) -> Result<()> {
        let sql = "PRAGMA wal_checkpoint(TRUNCATE)";
        let is_blocked: bool = self.connection(true)?.query_row(sql, [], |row| row.get(0))?;
        if is_blocked {
            let reason = "another process keeps its write-ahead log in use; run the command again";
            return Err(LedgerError::Unavailable(reason.into()));
        }
        Ok(())
    }

    fn create(&mut self) -> Result<()> {
        files::create(&self.directory)?;
        self.connection(false).map(|_| ())
    }
}

/// Fails if the database file is empty, as at the start of a copy. SQLite would delete its log.
pub(super) fn require_contents(path: &Path) -> Result<()> {
    if path.try_exists()? && fs::metadata(path)?.len() == 0 {
        return Err(LedgerError::damaged(format!("{} is empty", path.display())));
    }
    Ok(())
}

pub(super) fn connect(path: &Path) -> Result<Connection> {
    require_contents(path)?;
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let mut connection = Connection::open_with_flags(path, flags)?;
    let is_file_writable = !connection.is_readonly(MAIN_DB)?;
    // Closing must not checkpoint the write-ahead log, because by then its file name may belong to
    // another ledger.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    wait_for_locks(&mut connection)?;
    // Without `temp_store`, each statement that fires a trigger copies its pages to a file in /tmp.
    connection.execute_batch(
        "PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA recursive_triggers = ON;
         PRAGMA cell_size_check = ON; PRAGMA journal_size_limit = 67108864;
         PRAGMA temp_store = MEMORY",
    )?;
    let version = check_version(&connection)?;
    if is_file_writable && connection.is_readonly(MAIN_DB)? {
        return Err(LedgerError::damaged(format!("the header of {DATABASE_FILE} is damaged")));
    }
    if version < SCHEMA_VERSION {
        let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        // Another process may have been first.
        let migrations = [include_str!("version2.sql"), include_str!("version3.sql")];
        for migration in &migrations[check_version(&transaction)? as usize - 1..] {
            transaction.execute_batch(migration)?;
        }
        transaction.commit()?;
    }
    // A full disk must not stop reads. Look-ups are then slower until the next connection.
    super::variant_index::create(&connection).ok();
    Ok(connection)
}

/// Lets a transaction that cannot migrate an earlier release's database read it as the present one.
///
/// It must be rolled back. The empty tables would otherwise hide the real ones once another process has
/// migrated the database.
pub(super) fn add_absent_tables(transaction: &Transaction) -> Result<()> {
    let tables = [
        "body_digests (sequence INTEGER PRIMARY KEY, digest)",
        "claimed_runs (scan, first_word, last_word)",
    ];
    for table in &tables[check_version(transaction)? as usize - 1..] {
        transaction.execute_batch(&format!("CREATE TEMP TABLE {table}"))?;
    }
    Ok(())
}

/// Opens the database for reading, with the index of its log in memory. The first ordinary connection
/// makes that index anew, and may not get back the room that it frees.
fn connect_without_room(path: &Path) -> Option<Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    let connection = Connection::open_with_flags(uri_of(path) + "?readonly_shm=1", flags).ok()?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true).ok()?;
    connection.execute_batch("PRAGMA cell_size_check = ON; PRAGMA temp_store = MEMORY").ok()?;
    check_version(&connection).is_ok_and(|version| version > 1).then_some(connection)
}

pub(super) fn uri_of(path: &Path) -> String {
    let escaped = path.to_string_lossy().replace('%', "%25");
    format!("file:{}", escaped.replace('?', "%3f").replace('#', "%23"))
}

fn wait_for_locks(connection: &mut Connection) -> Result<()> {
    Ok(connection.busy_handler(Some(|attempts| {
        std::thread::sleep(LOCK_RETRY_INTERVAL);
        attempts < MAX_LOCK_ATTEMPTS
    }))?)
}

pub(super) fn check_version(connection: &Connection) -> Result<i64> {
    let read = |name| connection.pragma_query_value(None, name, |row| row.get::<_, i64>(0));
    let (version, repeated) = (read("user_version")?, read("application_id")?);
    if read("user_version")? != version {
        // Another process has just migrated the schema.
        return check_version(connection);
    }
    // Early releases did not repeat the version.
    let is_contradicted = (2..=SCHEMA_VERSION).contains(&repeated) && repeated != version;
    match version {
        1..=SCHEMA_VERSION if !is_contradicted => Ok(version),
        0 => Err(LedgerError::damaged(format!("{DATABASE_FILE} is not a ledger"))),
        _ => Err(LedgerError::unknown_version(version, Some(repeated), SCHEMA_VERSION)),
    }
}

fn run(db: &Connection, request: SqliteRequest) -> Result<Vec<u8>> {
    Ok(match request {
        SqliteRequest::Create | SqliteRequest::SetAside { .. } | SqliteRequest::Checkpoint => {
            unreachable!("it needs no transaction")
        }
        SqliteRequest::Log { after, upto, max_bytes } => {
            encode_ok(log::read(db, after, upto, max_bytes)?)
        }
        SqliteRequest::PositionAt(sequence) => encode_ok(log::position_at(db, sequence)?),
        SqliteRequest::Import { after, entries, published } => {
            encode_ok(log::import(db, after, entries, published)?)
        }
        SqliteRequest::DropTail { head, keep } => encode_ok(log::drop_tail(db, head, keep)?),
        SqliteRequest::MissingBodies { after, limit } => {
            encode_ok(log::missing_bodies(db, after, limit)?)
        }
        SqliteRequest::Fill(bodies) => log::fill(db, bodies).map(encode_ok)?,
        SqliteRequest::SettleBodies { scan, step, deletes } => {
            encode_ok(log::settle_bodies(db, &scan, step, deletes)?)
        }
        SqliteRequest::BeginTerm(term) => encode_ok(queries::begin_term(db, term)?),
        SqliteRequest::Term => encode_ok(queries::term(db)?),
        SqliteRequest::Append { fences, contents } => {
            encode_ok(queries::append(db, fences, contents)?)
        }
        SqliteRequest::Confirm { witnessed } => encode_ok(queries::confirm(db, witnessed)?),
        SqliteRequest::Lease { name, holder, ttl } => {
            encode_ok(queries::lease(db, name, &holder, ttl)?)
        }
        SqliteRequest::Renew { leases, holder, ttl } => {
            encode_ok(queries::renew(db, leases, &holder, ttl)?)
        }
        SqliteRequest::Release(lease) => queries::release(db, &lease).map(encode_ok)?,
        SqliteRequest::ConfirmByReading => {
            encode_ok(Confirmed { head: queries::head(db)?, witnessed: queries::witnessed(db)? })
        }
        SqliteRequest::Head => encode_ok(queries::head(db)?),
        SqliteRequest::Witnessed => encode_ok(queries::witnessed(db)?),
        SqliteRequest::Contains(position) => encode_ok(queries::contains(db, position)?),
        SqliteRequest::Records { selection, after, upto, max_bytes } => {
            encode_ok(reads::records(db, &selection, after, upto, max_bytes)?)
        }
        SqliteRequest::NewestBatches { scan, upto } => {
            encode_ok(reads::newest_batches(db, &scan, upto)?)
        }
        SqliteRequest::NewestBatchesOfEach { scans, upto } => {
            let newest = scans.iter().map(|scan| reads::newest_batches(db, scan, upto));
            encode_ok(newest.collect::<Result<Vec<_>>>()?)
        }
        SqliteRequest::Claims { scan } => encode_ok(reads::claims(db, &scan)?),
        SqliteRequest::Leases => encode_ok(queries::leases(db)?),
        SqliteRequest::NoteBodies(bodies) => log::note_bodies(db, bodies).map(encode_ok)?,
    })
}

fn encode_ok(value: impl Serialize) -> Vec<u8> {
    encode(&Ok::<_, LedgerError>(value))
}

impl From<rusqlite::Error> for LedgerError {
    fn from(error: rusqlite::Error) -> Self {
        // SQLite reports a quota as any failed write. Its own `sqlite3_system_errno` is this value too.
        let cause = io::Error::last_os_error();
        let reason = error.to_string();
        // An error that is not SQLite's own means that a column does not hold what was written.
        let Some(failure) = error.sqlite_error() else { return Self::damaged(reason) };
        match failure.code {
            ErrorCode::ConstraintViolation if reason == "already published" => {
                Self::AlreadyPublished
            }
            ErrorCode::DiskFull => Self::DiskFull(reason),
            _ if failure.extended_code.get() == ffi::SQLITE_IOERR_SHMSIZE => Self::DiskFull(reason),
            _ if failure.extended_code.get() == ffi::SQLITE_IOERR_WRITE
                && cause.kind() == io::ErrorKind::QuotaExceeded =>
            {
                cause.into()
            }
            ErrorCode::DatabaseCorrupt
            | ErrorCode::NotADatabase
            | ErrorCode::TooBig
            | ErrorCode::ConstraintViolation => Self::damaged(reason),
            // The statements are fixed, so one that is invalid has met a damaged schema.
            _ if failure.extended_code.get() == ffi::SQLITE_ERROR => Self::damaged(reason),
            // The write-ahead log is shorter than its index says, and waiting does not mend that.
            _ if failure.extended_code.get() == ffi::SQLITE_IOERR_SHORT_READ => {
                Self::damaged(format!("{LOG_FILE} was cut short"))
            }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lack_of_room_is_reported_as_a_full_disk() {
        let error = |code| rusqlite::Error::SqliteFailure(ffi::Error::new(code), None).into();
        for code in [ffi::SQLITE_FULL, ffi::SQLITE_IOERR_SHMSIZE] {
            assert!(matches!(error(code), LedgerError::DiskFull(_)), "{code}");
        }
        for code in [ffi::SQLITE_IOERR_READ, ffi::SQLITE_IOERR_FSYNC, ffi::SQLITE_BUSY] {
            assert!(matches!(error(code), LedgerError::Unavailable(_)), "{code}");
        }
    }

    /// Earlier versions can lose commits when one connection writes while another checkpoints.
    #[test]
    fn the_bundled_sqlite_has_no_wal_reset_bug() {
        assert!(rusqlite::version_number() >= 3_051_003, "{}", rusqlite::version());
    }

    /// No test on one machine can cut the power, so this pins the setting that survives it.
    #[test]
    fn every_commit_is_synchronised_to_disk() {
        const FULL: i64 = 2;
        let folder = tempfile::tempdir().unwrap();
        let mut database = SqliteDatabase::new(folder.path().into());
        database.create().unwrap();
        let connection = database.connection(true).unwrap();
        let level = connection.pragma_query_value(None, "synchronous", |row| row.get::<_, i64>(0));
        assert_eq!(level.unwrap(), FULL);
    }
}
