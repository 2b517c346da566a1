//! The note beside the log's directory, which says where the chain stands when its files cannot.
//!
//! Its first line has the newest closed file's name and the chain's end there. The second has the hash
//! of the newest synced line since. Releases up to 0.4.0 named a day instead, and noted every line.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::{ChainEnd, HASH_DIGITS, NO_HASH, beside};

/// Stands for a file's name until one has been closed. It is as long as any, and sorts before them all.
const NO_FILE: &str = "0000-01-01_000000000000.log";

/// What the note says.
#[derive(Default)]
pub(super) struct Note {
    /// The name of the newest closed file, or nothing.
    pub file: String,
    /// The chain's end after that file.
    pub end: ChainEnd,
    /// The hash of the newest line of the open file that is known to have reached the disk.
    pub synced: Option<String>,
}

impl Note {
    /// Reads the note beside `directory`. One that is missing or damaged says nothing.
    pub(super) fn read(directory: &Path) -> Self {
        let text = fs::read_to_string(beside(directory, ".end")).unwrap_or_default();
        let is_hash = |word: &&str| word.len() == HASH_DIGITS;
        match Vec::from_iter(text.split_whitespace())[..] {
            [file, hash, cut, ref rest @ ..] if [hash, cut].iter().all(is_hash) => Self {
                file: if file == NO_FILE { String::new() } else { file.into() },
                end: ChainEnd { hash: hash.into(), cut: cut.into() },
                synced: rest
                    .first()
                    .filter(|it| is_hash(it) && **it != NO_HASH)
                    .map(|&it| it.into()),
            },
            _ => Self::default(),
        }
    }

    /// Writes the note, and returns its file. It has one length and is written in place, so a full disk
    /// does not stop that.
    pub(super) fn write(&self, directory: &Path) -> io::Result<File> {
        let name = if self.file.len() == NO_FILE.len() { &self.file } else { NO_FILE };
        let (ChainEnd { hash, cut }, synced) =
            (&self.end, self.synced.as_deref().unwrap_or(NO_HASH));
        let path = beside(directory, ".end");
        let file = File::options().create(true).write(true).truncate(false).open(path)?;
        file.write_all_at(format!("{name} {hash} {cut}\n{synced}").as_bytes(), 0)?;
        Ok(file)
    }

    pub(super) fn is_from_earlier_release(&self) -> bool {
        self.file.len() == "2000-01-01.log".len()
    }

    /// Returns whether the note knows the chain's end better than the closed `files`, of which `newest`
    /// is the last with a hash. An earlier release's does only if the files of its day are gone.
    pub(super) fn outranks(&self, newest: Option<&OsStr>, files: &[PathBuf]) -> bool {
        let day = self.file.trim_end_matches(".log");
        let is_of_day = |path: &PathBuf| {
            path.file_name().is_some_and(|it| it.to_string_lossy().starts_with(day))
        };
        !self.file.is_empty()
            && newest.is_none_or(|newest| newest <= OsStr::new(&self.file))
            && !(self.is_from_earlier_release() && files.iter().any(is_of_day))
    }
}
