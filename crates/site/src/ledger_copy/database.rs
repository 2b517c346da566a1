//! Opens one SQLite database of a site's copy, and sets it aside if it is damaged.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use cofit_core::durable::folder_of;
use parking_lot::Mutex;
use rusqlite::backup::Backup;
use rusqlite::{Connection, ErrorCode};

/// The reason why a site's copy of the ledger could not be read or written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CopyError {
    /// The database has lost something. It must be reset, and filled again.
    #[error("the site's copy of the ledger is damaged: {0}")]
    Damaged(String),
    /// Nothing is lost, and the call may succeed later.
    #[error("cannot use the site's copy of the ledger: {0}; check the disk of `history_dir`")]
    Unavailable(String),
}

impl From<rusqlite::Error> for CopyError {
    fn from(error: rusqlite::Error) -> Self {
        use ErrorCode::{ConstraintViolation, DatabaseCorrupt, NotADatabase, TooBig, Unknown};
        // The statements are fixed, so only damage gives a wrong type (which has no code), a
        // missing column (`Unknown`) or a repeated key.
        match error.sqlite_error_code() {
            None
            | Some(DatabaseCorrupt | NotADatabase | Unknown | ConstraintViolation | TooBig) => {
                Self::Damaged(error.to_string())
            }
            Some(_) => Self::Unavailable(error.to_string()),
        }
    }
}

impl From<io::Error> for CopyError {
    fn from(error: io::Error) -> Self {
        Self::Unavailable(error.to_string())
    }
}

/// Where a database is stored.
pub(super) enum Location {
    File(PathBuf),
    Memory,
}

/// Creates the tables of a database that has just been opened, and checks its contents.
type Prepare = fn(&Connection) -> Result<(), CopyError>;

/// A database that is opened at its first use.
pub(super) struct Database {
    pub location: Location,
    prepare: Prepare,
    open: Mutex<Option<OpenDatabase>>,
}

struct OpenDatabase {
    connection: Connection,
    /// The inode of the file. SQLite would go on writing to a file that has been deleted.
    inode: Option<u64>,
}

impl Database {
    pub(super) fn new(location: Location, prepare: Prepare) -> Self {
        Self { location, prepare, open: Mutex::default() }
    }

    /// Runs `work` on the connection. A file that is damaged when it is opened is set aside.
    pub(super) fn with<T>(
        &self,
        work: impl FnOnce(&mut Connection) -> Result<T, CopyError>,
    ) -> Result<T, CopyError> {
        let mut slot = self.open.lock();
        let open = match &mut *slot {
            Some(open) => open,
            None => slot.insert(match self.connect() {
                Err(error @ CopyError::Damaged(_)) => {
                    tracing::error!("{error}");
                    self.set_aside()?;
                    self.connect()?
                }
                opened => opened?,
            }),
        };
        if self.inode()? != open.inode {
            return Err(CopyError::Damaged("its file was deleted or replaced".into()));
        }
        work(&mut open.connection)
    }

    /// Sets the database aside, so that the next call finds an empty one.
    pub(super) fn reset(&self) -> Result<(), CopyError> {
        let mut slot = self.open.lock();
        *slot = None;
        Ok(self.set_aside()?)
    }

    pub(super) fn snapshot(&self) -> Result<Self, CopyError> {
        let copy = Self::new(Location::Memory, self.prepare);
        self.with(|from| copy.with(|to| Ok(Backup::new(from, to)?.step(-1)?)))?;
        Ok(copy)
    }

    fn inode(&self) -> io::Result<Option<u64>> {
        let Location::File(path) = &self.location else { return Ok(None) };
        match fs::metadata(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            found => Ok(Some(found?.ino())),
        }
    }

    fn connect(&self) -> Result<OpenDatabase, CopyError> {
        let connection = match &self.location {
            Location::Memory => Connection::open_in_memory()?,
            Location::File(path) => {
                let folder = folder_of(path);
                fs::create_dir_all(folder)?;
                File::open(folder_of(folder))?.sync_all()?;
                let connection = Connection::open(path)?;
                // The exclusive lock keeps a second gateway out. It also lets the write-ahead log
                // do without shared memory, which network file systems lack.
                connection.execute_batch(
                    "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL;
                     PRAGMA synchronous = FULL; PRAGMA journal_size_limit = 8000000;",
                )?;
                connection
            }
        };
        (self.prepare)(&connection)?;
        Ok(OpenDatabase { connection, inode: self.inode()? })
    }

    fn set_aside(&self) -> io::Result<()> {
        let Location::File(path) = &self.location else { return Ok(()) };
        // The database goes first, since SQLite discards a write-ahead log that has no database.
        let files = [path.clone(), path.with_extension("sqlite-wal")];
        let folders = (1..).map(|number| folder_of(path).join(format!("set-aside/{number}")));
        let aside = { folders }.find(|folder| !folder.exists()).expect("the numbers do not end");
        for file in files.iter().filter(|file| file.exists()) {
            fs::create_dir_all(&aside)?;
            fs::rename(file, aside.join(file.file_name().unwrap_or_default()))?;
            let (file, aside) = (file.display(), aside.display());
            tracing::warn!("moved {file} to {aside}; the site gets its contents again");
        }
        Ok(())
    }
}
