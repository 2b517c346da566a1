//! Watches the two files of a SQLite database, and exchanges them for a rebuilt one.

use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use cofit_core::durable::folder_of;

/// The unit in which a disk fails to read.
const BLOCK_BYTES: usize = 4096;
/// SQLite's default, which every copy has.
pub(super) const PAGE_BYTES: usize = 4096;
/// Where SQLite's header has the number of pages. Zero means that the file's size decides.
const PAGE_COUNT_BYTES: Range<usize> = 28..32;
/// The extensions of the files that [`OpenFiles::copy_with_first_page_of`] makes.
const PATCHED: [&str; 2] = ["sqlite-patched", "sqlite-patched-wal"];
/// The most unreadable blocks that pass for bad sectors. The value is a choice. With more, the whole
/// disk is taken to be failing.
const MAX_BAD_BLOCKS: u64 = 16;

/// The files that a connection has opened: the database and its write-ahead log.
///
/// This must outlive the connection, since closing any handle on a file releases the process's locks.
#[derive(Default)]
pub(super) struct OpenFiles(Vec<(PathBuf, File)>);

/// The sizes of both files, and the write-ahead log's header, which changes whenever that is emptied.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Stamp {
    pub database_bytes: u64,
    pub wal_bytes: u64,
    header: [u8; 32],
}

/// How much of a database the disk can read.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Readable {
    All,
    AllButBadSectors,
    TooLittle,
}

fn with_write_ahead_log(path: &Path) -> [PathBuf; 2] {
    [path.into(), path.with_extension("sqlite-wal")]
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

impl OpenFiles {
    pub(super) fn open(database: &Path) -> io::Result<Self> {
        let mut files = Vec::new();
        for path in with_write_ahead_log(database) {
            files.extend(unless_missing(File::open(&path))?.map(|file| (path, file)));
        }
        Ok(Self(files))
    }

    /// Returns whether a file was deleted or replaced. SQLite would go on writing to it.
    pub(super) fn have_moved(&self) -> io::Result<bool> {
        let identity = |file: fs::Metadata| (file.dev(), file.ino());
        for (path, file) in &self.0 {
            let found = unless_missing(fs::metadata(path))?;
            if found.map(identity) != Some(identity(file.metadata()?)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn stamp(&self) -> io::Result<Stamp> {
        let mut stamp = Stamp::default();
        if let [(_, database), (_, wal)] = &self.0[..] {
            stamp.database_bytes = database.metadata()?.len();
            stamp.wal_bytes = wal.metadata()?.len();
            let length = stamp.header.len().min(stamp.wal_bytes as usize);
            wal.read_exact_at(&mut stamp.header[..length], 0)?;
        }
        Ok(stamp)
    }

    pub(super) fn size_bytes(&self) -> io::Result<u64> {
        self.0.iter().map(|(_, file)| Ok(file.metadata()?.len())).sum()
    }

    /// Copies the files beside the `empty` database, and gives the copy that one's first page, which
    /// has only the header and the tables' definitions. It returns the copy's path.
    pub(super) fn copy_with_first_page_of(&self, empty: &Path) -> io::Result<PathBuf> {
        let paths = PATCHED.map(|extension| empty.with_extension(extension));
        for (mut file, path) in self.0.iter().map(|(_, file)| file).zip(&paths) {
            file.rewind()?;
            io::copy(&mut file, &mut File::create(path)?)?;
        }
        let (mut page, [path, _]) = ([0; PAGE_BYTES], paths);
        File::open(empty)?.read_exact(&mut page)?;
        page[PAGE_COUNT_BYTES].fill(0);
        File::options().write(true).open(&path)?.write_all_at(&page, 0)?;
        Ok(path)
    }

    /// Asks the operating system to forget its cached pages, which would hide damage to the disk.
    pub(super) fn drop_cached_pages(&self) {
        #[cfg(target_os = "linux")]
        for (_, file) in &self.0 {
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).ok();
        }
    }

    /// Reads every block without SQLite, which does not tell a failed read from damage.
    pub(super) fn read_through(&self) -> io::Result<Readable> {
        let (mut good, mut bad, mut block) = (0, 0, [0; BLOCK_BYTES]);
        for (_, file) in &self.0 {
            for offset in (0..file.metadata()?.len()).step_by(BLOCK_BYTES) {
                match file.read_at(&mut block, offset) {
                    Ok(_) => good += 1,
                    Err(_) if bad == MAX_BAD_BLOCKS => return Ok(Readable::TooLittle),
                    Err(_) => bad += 1,
                }
            }
        }
        Ok(match bad {
            0 => Readable::All,
            _ if bad < good => Readable::AllButBadSectors,
            _ => Readable::TooLittle,
        })
    }
}

/// Creates the folder of `database`, durably.
pub(super) fn create_folder(database: &Path) -> io::Result<()> {
    let folder = folder_of(database);
    cofit_core::private_folder::create_dir_all(folder)?;
    File::open(folder_of(folder))?.sync_all()
}

/// Returns the path at which a replacement of `database` is built, and removes an unfinished one.
pub(super) fn clear_draft(database: &Path) -> io::Result<PathBuf> {
    remove_patched(database)?;
    let draft = database.with_extension("sqlite-draft");
    unless_missing(fs::remove_file(&draft)).map(|_| draft)
}

fn remove_patched(database: &Path) -> io::Result<()> {
    let remove = |extension| unless_missing(fs::remove_file(database.with_extension(extension)));
    PATCHED.into_iter().try_for_each(|extension| remove(extension).map(drop))
}

/// Syncs a finished draft, and marks it as the replacement of `database`.
pub(super) fn commit_draft(draft: &Path, database: &Path) -> io::Result<()> {
    remove_patched(database)?;
    File::open(draft)?.sync_all()?;
    fs::rename(draft, database.with_extension("sqlite-rebuilt"))?;
    File::open(folder_of(database))?.sync_all()
}

/// Sets a closed database aside and installs its replacement, if it has one. After a crash, the next
/// call finishes the exchange.
pub(super) fn install_replacement(database: &Path) -> io::Result<()> {
    let (folder, rebuilt) = (folder_of(database), database.with_extension("sqlite-rebuilt"));
    if !rebuilt.try_exists()? {
        return Ok(());
    }
    let mut places = (1..).map(|number| folder.join(format!("set-aside/{number}")));
    let aside = places.find(|place| !place.exists()).expect("the numbers do not end");
    for file in with_write_ahead_log(database) {
        if file.try_exists()? {
            cofit_core::private_folder::create_dir_all(&aside)?;
            fs::rename(&file, aside.join(file.file_name().unwrap_or_default()))?;
            tracing::warn!("moved {} to {}", file.display(), aside.display());
        }
    }
    // The old write-ahead log must never be found beside the new database.
    File::open(folder)?.sync_all()?;
    fs::rename(rebuilt, database)?;
    File::open(folder)?.sync_all()
}
