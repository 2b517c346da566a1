//! Opens one SQLite database of a site's copy, checks it, and rebuilds it if it is damaged.

use std::path::{Path, PathBuf};

use cofit_core::durable::folder_of;
use parking_lot::Mutex;
use rusqlite::Connection;
use rusqlite::backup::Backup;
use rusqlite::config::DbConfig;

use super::error::{CopyError, unless_damaged};
use super::files::{self, OpenFiles, PAGE_BYTES, Readable, Stamp};
use super::health::Health;
use super::salvage::Table;

/// How many checks in a row must fail before bad sectors, or a deleted file that cannot be copied,
/// are given up. The value is a choice: a failing database is checked about once a second.
const MAX_FAILED_CHECKS: u32 = 60;
/// The size beyond which a write first empties the write-ahead log. It is SQLite's default.
const MAX_WAL_BYTES: u64 = 4 << 20;

/// The tables of a database.
pub(super) struct Schema {
    /// Creates those that do not exist.
    pub statements: &'static str,
    pub tables: &'static [Table],
    /// Gives a key to each table that has none, so that copying a row again adds nothing.
    pub before_salvage: &'static str,
    /// Corrects whatever in a rebuilt database may speak of rows that were lost.
    pub after_salvage: &'static str,
}

/// A database that is opened at its first use. Every error is recorded in its [`Health`].
pub(super) struct Database {
    pub health: Health,
    session: Mutex<Session>,
}

struct Session {
    /// The file, unless the database is in memory.
    path: Option<PathBuf>,
    schema: &'static Schema,
    open: Option<OpenDatabase>,
    damage: Option<Damage>,
    failed_checks: u32,
}

#[derive(Clone, Copy, PartialEq)]
enum Damage {
    Suspected,
    Confirmed,
}

/// The fields are dropped in this order.
struct OpenDatabase {
    connection: Connection,
    files: OpenFiles,
    /// The files as this connection's last write left them.
    stamp: Option<Stamp>,
}

impl Database {
    pub(super) fn new(path: Option<PathBuf>, schema: &'static Schema) -> Self {
        Self { health: Health::default(), session: Session::new(path, schema).into() }
    }

    /// Closes the file, and uses the one at `path` from now on.
    pub(super) fn switch_to(&self, path: Option<PathBuf>) {
        let mut session = self.session.lock();
        *session = Session::new(path, session.schema);
    }

    /// Runs `work`, even if the database is failing, since it may have the last copy of something.
    pub(super) fn read<T>(
        &self,
        work: impl FnMut(&mut Connection) -> Result<T, CopyError>,
    ) -> Result<T, CopyError> {
        self.run(|session| session.open()?.try_twice(work))
    }

    /// Runs `work`, unless the database is failing.
    pub(super) fn write<T>(
        &self,
        work: impl FnMut(&mut Connection) -> Result<T, CopyError>,
    ) -> Result<T, CopyError> {
        self.run(|session| {
            self.health.verdict().fault.map_or(Ok(()), Err)?;
            session.open()?.write(work)
        })
    }

    /// Repairs any damage that has shown, writes, syncs, and runs `verify` on pages that are read
    /// afresh. If `starts_pass`, the operating system forgets its cached pages too.
    ///
    /// Nothing else clears a fault.
    pub(super) fn check<T>(
        &self,
        starts_pass: bool,
        verify: impl FnMut(&mut Connection) -> Result<T, CopyError>,
    ) -> Result<T, CopyError> {
        self.run(|session| {
            let result = session.check(starts_pass, verify);
            session.failed_checks = if result.is_ok() { 0 } else { session.failed_checks + 1 };
            match result {
                Ok(_) => self.health.record_passed_check(),
                Err(CopyError::Unavailable(_)) => session.close_after_disk_error(),
                Err(CopyError::Damaged(_)) => {}
            }
            result
        })
    }

    fn run<T>(
        &self,
        work: impl FnOnce(&mut Session) -> Result<T, CopyError>,
    ) -> Result<T, CopyError> {
        let mut session = self.session.lock();
        work(&mut session).inspect_err(|error| {
            if matches!(error, CopyError::Damaged(_)) {
                session.damage.get_or_insert(Damage::Suspected);
            }
            self.health.record_incident(error);
        })
    }

    pub(super) fn snapshot(&self) -> Result<Self, CopyError> {
        let copy = Self::new(None, self.session.lock().schema);
        self.read(|from| copy.write(|to| Ok(Backup::new(from, to)?.step(-1)?)))?;
        Ok(copy)
    }
}

impl Session {
    fn new(path: Option<PathBuf>, schema: &'static Schema) -> Self {
        Self { path, schema, open: None, damage: None, failed_checks: 0 }
    }

    /// Returns the connection. A file that seems damaged gives an error once, and stays open.
    fn open(&mut self) -> Result<&mut OpenDatabase, CopyError> {
        if let Some(open) = self.open.take() {
            return Ok(self.open.insert(open));
        }
        let connection = match &self.path {
            None => Connection::open_in_memory()?,
            Some(path) => {
                files::create_folder(path)?;
                files::install_replacement(path)?;
                Connection::open(path)?
            }
        };
        let configured = match configure(&connection, self.schema) {
            Err(error @ CopyError::Unavailable(_)) => return Err(error),
            configured => configured,
        };
        let files = self.path.as_deref().map(OpenFiles::open).transpose()?.unwrap_or_default();
        let open = self.open.insert(OpenDatabase { connection, files, stamp: None });
        configured.map(|()| open)
    }

    /// Lets go of the files, so that the disk can be mounted again. Deleted files are held for a
    /// while, since their contents end with the connection.
    fn close_after_disk_error(&mut self) {
        let is_patient = self.failed_checks < MAX_FAILED_CHECKS;
        self.open.take_if(|open| !(is_patient && open.files.have_moved().unwrap_or(false)));
    }

    fn check<T>(
        &mut self,
        starts_pass: bool,
        mut verify: impl FnMut(&mut Connection) -> Result<T, CopyError>,
    ) -> Result<T, CopyError> {
        if self.damage == Some(Damage::Suspected) {
            self.damage = self.is_damaged()?.then_some(Damage::Confirmed);
        }
        if let (Some(Damage::Confirmed), Some(path)) = (self.damage, self.path.clone()) {
            self.rebuild(&path)?;
        }
        let (schema, open) = (self.schema, self.open()?);
        if starts_pass {
            open.files.drop_cached_pages();
        }
        open.write(|connection| probe(connection, schema).and_then(|()| verify(connection)))
    }

    /// Returns whether the database is damaged both before and after the disk has read all of it.
    fn is_damaged(&mut self) -> Result<bool, CopyError> {
        let schema = self.schema;
        for _ in 0..2 {
            if unless_damaged(self.open()?.examine(schema))?.is_some() {
                // A connection whose opening failed does not hold its write-ahead log.
                self.open.take_if(|_| self.path.is_some());
                return Ok(false);
            }
            self.require_readable()?;
        }
        Ok(true)
    }

    fn require_readable(&mut self) -> Result<(), CopyError> {
        match self.open()?.files.read_through()? {
            Readable::All => Ok(()),
            Readable::AllButBadSectors if self.failed_checks >= MAX_FAILED_CHECKS => Ok(()),
            _ => Err(CopyError::Unavailable("some of it cannot be read".into())),
        }
    }

    /// Builds a new database beside the damaged one, from all of its sound rows, and exchanges them.
    fn rebuild(&mut self, path: &Path) -> Result<(), CopyError> {
        files::create_folder(path)?;
        let (draft, name) = (files::clear_draft(path)?, path.display());
        let (schema, open) = (self.schema, self.open()?);
        let needs_patch = unless_damaged(require_first_page(open, schema))?.is_none();
        let needed_bytes = open.files.size_bytes()? * if needs_patch { 2 } else { 1 };
        let disk = rustix::fs::statvfs(folder_of(path)).map_err(std::io::Error::from)?;
        if disk.f_bavail.saturating_mul(disk.f_frsize) < needed_bytes {
            let megabytes = needed_bytes.div_ceil(1_000_000);
            let problem = format!(
                "{name} is damaged, and its repair needs {megabytes} MB of room; restarting a worker \
                 frees what its `scratch` takes of that disk"
            );
            return Err(CopyError::Unavailable(problem));
        }
        let rows = self.salvage_into(&draft, needs_patch);
        let rows = rows.inspect_err(|_| drop(files::clear_draft(path)))?;
        files::commit_draft(&draft, path)?;
        tracing::warn!(rows, "rebuilt {name} from all that was sound in it");
        (self.open, self.damage) = (None, None);
        Ok(())
    }

    /// Copies sound rows until a pass finds no more, so that a read which fails once costs none.
    ///
    /// If the file `needs_patch`, this also reads a copy of it that has a sound first page.
    fn salvage_into(&mut self, draft: &Path, needs_patch: bool) -> Result<u64, CopyError> {
        let (to, schema, mut copied) = (Connection::open(draft)?, self.schema, None);
        to.execute_batch("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF;")?;
        to.execute_batch(schema.statements)?;
        let mut patched = None;
        if needs_patch {
            let copy = Connection::open(self.open()?.files.copy_with_first_page_of(draft)?)?;
            patched.insert(copy).execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
        }
        to.execute_batch("BEGIN")?;
        to.execute_batch(schema.before_salvage)?;
        while copied.replace(to.total_changes()) != Some(to.total_changes()) {
            for from in [&self.open()?.connection].into_iter().chain(&patched) {
                // This lets SQLite read the other tables if one definition is damaged.
                unless_damaged(from.execute_batch("PRAGMA writable_schema = ON"))?;
                for table in schema.tables {
                    table.salvage(from, &to)?;
                }
            }
            self.require_readable()?;
        }
        to.execute_batch(schema.after_salvage)?;
        to.execute_batch("COMMIT")?;
        require_integrity(&to, None).map(|()| copied.unwrap_or_default())
    }
}

impl OpenDatabase {
    /// Runs `work` again if it finds damage, which saves examining the whole file after one bad read.
    fn try_twice<T>(
        &mut self,
        mut work: impl FnMut(&mut Connection) -> Result<T, CopyError>,
    ) -> Result<T, CopyError> {
        unless_damaged(work(&mut self.connection))?.map_or_else(|| work(&mut self.connection), Ok)
    }

    /// Runs `work`, if the files are still as this connection left them. SQLite would append to a
    /// write-ahead log that was cut or overwritten, but could not read that again after a crash.
    fn write<T>(
        &mut self,
        mut work: impl FnMut(&mut Connection) -> Result<T, CopyError>,
    ) -> Result<T, CopyError> {
        if self.files.have_moved()? {
            return Err(CopyError::Damaged("its file was deleted or replaced".into()));
        }
        let found = self.files.stamp()?;
        if self.stamp.is_some_and(|left| left != found) {
            self.connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
            let problem = "its file was cut or overwritten";
            return Err(CopyError::Unavailable(problem.into()));
        }
        // A process that was killed may have left a commit that it never synced.
        let must_empty = self.stamp.is_none() || found.wal_bytes > MAX_WAL_BYTES;
        let result = self.try_twice(|connection| {
            require_every_page(connection, found)?;
            if must_empty {
                empty_wal(connection)?;
            }
            work(connection)
        });
        self.stamp = self.files.stamp().ok();
        result
    }

    fn examine(&mut self, schema: &Schema) -> Result<(), CopyError> {
        self.write(|it| configure(it, schema).and_then(|()| probe(it, schema)))?;
        require_integrity(&self.connection, None)
    }
}

fn configure(connection: &Connection, schema: &Schema) -> Result<(), CopyError> {
    // The exclusive lock keeps a second gateway out. It also lets the write-ahead log do without
    // shared memory, which network file systems lack. Without the check of cells, only a write would
    // find that one overlaps the end of its page.
    connection.execute_batch(&format!(
        "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
         PRAGMA wal_autocheckpoint = 0; PRAGMA journal_size_limit = {MAX_WAL_BYTES};
         PRAGMA cell_size_check = ON;"
    ))?;
    // With this set by damage, a write would put SQLite's map of pages over a table.
    if connection.pragma_query_value(None, "auto_vacuum", |row| row.get(0))? {
        return Err(changed_header());
    }
    let transaction = connection.unchecked_transaction()?;
    transaction.execute_batch(schema.statements)?;
    Ok(transaction.commit()?)
}

/// Moves the write-ahead log into the database, since one bad frame silently undoes all later ones.
///
/// It then syncs a write that changes nothing, which voids the old frames. SQLite's own checkpoints
/// leave them valid, so that damage could bring back some old pages among the new.
fn empty_wal(connection: &Connection) -> rusqlite::Result<()> {
    connection.execute_batch("PRAGMA wal_checkpoint(RESTART); PRAGMA user_version = 0;")
}

/// Syncs a write, forgets the cached pages, and checks the tables' definitions.
fn probe(connection: &Connection, schema: &Schema) -> Result<(), CopyError> {
    empty_wal(connection)?;
    connection.execute_batch("PRAGMA shrink_memory; PRAGMA writable_schema = RESET;")?;
    require_definitions(connection, schema)
}

/// Fails if damage to the first page hides any table, or the end of the file.
fn require_first_page(open: &OpenDatabase, schema: &Schema) -> Result<(), CopyError> {
    require_definitions(&open.connection, schema)?;
    require_every_page(&open.connection, open.files.stamp()?)
}

/// Fails if the header counts fewer pages than the file has. A checkpoint would cut off the others.
fn require_every_page(connection: &Connection, files: Stamp) -> Result<(), CopyError> {
    let pages: u32 = connection.pragma_query_value(None, "page_count", |row| row.get(0))?;
    match u64::from(pages) * PAGE_BYTES as u64 >= files.database_bytes {
        true => Ok(()),
        false => Err(changed_header()),
    }
}

fn changed_header() -> CopyError {
    CopyError::Damaged("its header has changed".into())
}

fn require_definitions(connection: &Connection, schema: &Schema) -> Result<(), CopyError> {
    let expected = Connection::open_in_memory()?;
    expected.execute_batch(schema.statements)?;
    let found = definitions(connection)?;
    match definitions(&expected)?.iter().all(|definition| found.contains(definition)) {
        true => Ok(()),
        false => Err(CopyError::Damaged("the definition of a table has changed".into())),
    }
}

fn definitions(connection: &Connection) -> rusqlite::Result<Vec<String>> {
    let mut query = connection.prepare("SELECT sql FROM sqlite_schema WHERE type = 'table'")?;
    query.query_map([], |row| Ok(row.get::<_, String>(0)?.split_whitespace().collect()))?.collect()
}

/// Fails unless SQLite finds one table well formed, or else the whole file.
pub(super) fn require_integrity(
    connection: &Connection,
    table: Option<&str>,
) -> Result<(), CopyError> {
    let check = format!("PRAGMA integrity_check({})", table.unwrap_or("1"));
    let finding: String = connection.query_row(&check, [], |it| it.get(0))?;
    if finding == "ok" { Ok(()) } else { Err(CopyError::Damaged(finding.replace('\n', " "))) }
}
