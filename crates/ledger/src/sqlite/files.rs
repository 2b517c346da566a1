//! Creates the files of an embedded ledger, and sets them aside.
//!
//! Both happen under an exclusive lock on the directory. Connections are opened under a shared one,
//! so that none pairs one database with another's write-ahead log.
//!
//! Setting a database aside takes several renames. Its finished replacement is first put in the folder
//! to which it will move, so whoever finds the database gone can finish the rest.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use cofit_core::LedgerPosition;
use cofit_core::private_folder::PrivateFolder;
use rusqlite::Connection;

use super::queries;
use crate::maintenance::RestoreMark;
use crate::{LedgerError, Result};

pub(super) const DATABASE_FILE: &str = "ledger.sqlite";
pub(super) const LOG_FILE: &str = "ledger.sqlite-wal";
pub(super) const LOG_INDEX_FILE: &str = "ledger.sqlite-shm";
/// The position at which a backup ends. A database cannot show that it has lost its own end.
const HEAD_FILE: &str = "backup-head";
/// How far a backup has been read back. It is deleted before another database takes the place.
pub(crate) const READ_BACK_FILE: &str = "backup-read-back";
/// The two names of an empty file. With the first, it shows that the database lacks published entries.
const BEHIND_FILE: &str = "ledger.sqlite-behind";
const CURRENT_FILE: &str = "ledger.sqlite-current";
/// The folder in which each database that was set aside has a folder of its own.
const SET_ASIDE_FOLDER: &str = "set-aside";
/// The database that is about to take the place of the one in such a folder.
const REPLACEMENT_FILE: &str = "replacement.sqlite";

/// Creates the directory and an empty database, unless there is one.
pub(super) fn create(directory: &Path) -> Result<()> {
    let path = directory.join(DATABASE_FILE);
    if path.try_exists()? || finish_replacement(directory)? {
        return Ok(());
    }
    let _lock = lock(directory)?;
    if path.try_exists()? {
        return Ok(());
    }
    // The log may have the only copy of the newest entries, and a new database would overwrite it.
    if directory.join(LOG_FILE).try_exists()? {
        return Err(LedgerError::damaged(format!(
            "{DATABASE_FILE} is missing, but its log is there"
        )));
    }
    install(&write_draft(directory, Vec::new())?, directory)
}

/// Moves the database into a new folder, which it returns, and puts one with only `marks` in its place.
pub(super) fn set_aside(directory: &Path, marks: Vec<String>) -> Result<PathBuf> {
    let _lock = lock(directory)?;
    if let Some(folder) = interrupted_replacement(directory)? {
        return replace(directory, &folder).map(|()| folder);
    }
    // Any other replacement was left by a crash before its database had moved.
    for folder in set_aside_folders(directory) {
        if fs::remove_file(folder.join(REPLACEMENT_FILE)).is_ok() {
            fs::remove_dir(folder).ok();
        }
    }
    // The draft is written first, so that a full disk leaves the database where it is.
    let draft = write_draft(directory, marks)?;
    let microseconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
    let parent = directory.join(SET_ASIDE_FOLDER);
    let folder = parent.join(microseconds.to_string());
    cofit_core::private_folder::create_dir_all(&parent)?;
    fs::create_dir(&folder)?;
    fs::rename(draft, folder.join(REPLACEMENT_FILE))?;
    for changed in [&folder, &parent, directory] {
        File::open(changed)?.sync_all()?;
    }
    replace(directory, &folder).map(|()| folder)
}

/// Finishes setting a database aside, if a crash has interrupted that. Returns whether one had.
pub(crate) fn finish_replacement(directory: &Path) -> Result<bool> {
    // Taking the lock would create a directory that has vanished.
    if interrupted_replacement(directory)?.is_none() {
        return Ok(false);
    }
    let _lock = lock(directory)?;
    interrupted_replacement(directory)?.map_or(Ok(()), |folder| replace(directory, &folder))?;
    Ok(true)
}

/// Returns the folder to which the database has moved, if its replacement is still there too.
fn interrupted_replacement(directory: &Path) -> Result<Option<PathBuf>> {
    if !directory.join(DATABASE_FILE).try_exists()? {
        for folder in set_aside_folders(directory) {
            let has = |file| folder.join(file).try_exists();
            if has(REPLACEMENT_FILE)? && has(DATABASE_FILE)? {
                return Ok(Some(folder));
            }
        }
    }
    Ok(None)
}

/// Moves what is left of the database into `folder`, and installs the replacement that is there.
fn replace(directory: &Path, folder: &Path) -> Result<()> {
    for file in [DATABASE_FILE, LOG_FILE, HEAD_FILE] {
        unless_absent(fs::rename(directory.join(file), folder.join(file)))?;
    }
    File::open(folder)?.sync_all()?;
    install(&folder.join(REPLACEMENT_FILE), directory)?;
    Ok(File::open(folder)?.sync_all()?)
}

/// Returns the folders of the databases that were set aside, newest first.
pub(super) fn set_aside_folders(directory: &Path) -> Vec<PathBuf> {
    let listing = fs::read_dir(directory.join(SET_ASIDE_FOLDER)).into_iter().flatten().flatten();
    let mut folders: Vec<_> = listing.map(|folder| folder.path()).collect();
    folders.sort_by(|a, b| b.cmp(a));
    folders
}

/// Records beside a backup that it must contain `head`, unless it must contain a later entry.
pub(crate) fn record_head(directory: &Path, head: LedgerPosition) -> Result<()> {
    if recorded_head(directory).is_ok_and(|earlier| earlier.sequence > head.sequence) {
        return Ok(());
    }
    let (lock, draft) = (lock(directory)?, directory.join("draft-head"));
    fs::write(&draft, super::encode(&head))?;
    File::open(&draft)?.sync_all()?;
    fs::rename(draft, directory.join(HEAD_FILE))?;
    Ok(lock.sync_all()?)
}

/// Removes what [`record_head`] wrote.
pub(crate) fn forget_head(directory: &Path) -> Result<()> {
    Ok(unless_absent(fs::remove_file(directory.join(HEAD_FILE)))?)
}

/// Returns the position that [`record_head`] wrote, or that of the empty ledger.
pub(super) fn recorded_head(directory: &Path) -> Result<LedgerPosition> {
    let bytes = match fs::read(directory.join(HEAD_FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(LedgerPosition::default()),
        bytes => bytes?,
    };
    super::decode(&bytes).map_err(|_| LedgerError::damaged(format!("{HEAD_FILE} cannot be read")))
}

/// Records whether the database is `behind`. Once the file exists, that only renames it, which needs no room.
pub(crate) fn set_file_mark(directory: &Path, behind: bool) -> Result<()> {
    let (from, to) = if behind { (CURRENT_FILE, BEHIND_FILE) } else { (BEHIND_FILE, CURRENT_FILE) };
    unless_absent(fs::rename(directory.join(from), directory.join(to)))?;
    if !directory.join(to).try_exists()? {
        File::create_new(directory.join(to))?;
    }
    Ok(File::open(directory)?.sync_all()?)
}

/// Returns what [`set_file_mark`] has recorded.
pub(crate) fn is_marked_behind(directory: &Path) -> Result<bool> {
    Ok(directory.join(BEHIND_FILE).try_exists()?)
}

/// Returns the size of the database, without its write-ahead log.
pub(crate) fn database_bytes(directory: &Path) -> Result<u64> {
    Ok(fs::metadata(directory.join(DATABASE_FILE))?.len())
}

pub(super) fn lock_shared(directory: &Path) -> io::Result<File> {
    let handle = File::open(directory)?;
    handle.lock_shared()?;
    Ok(handle)
}

fn lock(directory: &Path) -> io::Result<File> {
    // This may run in a helper process, which has not registered the coordinator's folders.
    PrivateFolder { setting: "ledger", path: directory.into(), readers: None }
        .create_if_missing()?;
    let handle = File::open(directory)?;
    handle.lock()?;
    Ok(handle)
}

/// Writes a database with only `marks` under a temporary name, so that `ledger.sqlite` is never
/// incomplete.
fn write_draft(directory: &Path, marks: Vec<String>) -> Result<PathBuf> {
    let draft = directory.join("draft.sqlite");
    unless_absent(fs::remove_file(&draft))?;
    let connection = Connection::open(&draft)?;
    connection.execute_batch(concat!(
        "PRAGMA page_size = 8192; PRAGMA journal_mode = OFF; BEGIN;",
        include_str!("schema.sql"),
        include_str!("version2.sql"),
        include_str!("version3.sql"),
    ))?;
    for name in marks {
        queries::lease(&connection, name, RestoreMark::HOLDER, Duration::ZERO)?;
    }
    connection.execute_batch("COMMIT; PRAGMA journal_mode = WAL")?;
    connection.close().map_err(|(_, error)| error)?;
    File::open(&draft)?.sync_all()?;
    Ok(draft)
}

fn install(draft: &Path, directory: &Path) -> Result<()> {
    for file in [LOG_INDEX_FILE, READ_BACK_FILE, BEHIND_FILE] {
        unless_absent(fs::remove_file(directory.join(file)))?;
    }
    fs::rename(draft, directory.join(DATABASE_FILE))?;
    for ancestor in directory.ancestors().skip(1) {
        File::open(ancestor).ok().map(|ancestor| ancestor.sync_all());
    }
    Ok(File::open(directory)?.sync_all()?)
}

fn unless_absent(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
