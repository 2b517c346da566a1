//! The errors of reading genotype files, of the store, and of an import.

use std::io;
use std::path::{Path, PathBuf};

/// A file that the user supplied cannot be read or is malformed.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", file.display())]
pub struct InputError {
    /// The file that has the problem.
    pub file: PathBuf,
    /// The place in the file, what is wrong there, and what to do about it.
    pub problem: String,
}

impl InputError {
    /// Returns the error that `file` has this problem.
    pub fn new(file: &Path, problem: impl ToString) -> Self {
        Self { file: file.into(), problem: problem.to_string() }
    }

    pub(crate) fn unreadable(file: &Path, error: io::Error) -> Self {
        Self::new(file, format!("cannot be read ({error}); check its path and permissions"))
    }
}

/// A store cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The folder has no index, because no import into it has finished.
    #[error("{}: there is no finished store; import the site's genotypes", .0.display())]
    Unfinished(PathBuf),
    /// The index fails its checksum, which also happens if it has another format version.
    #[error("{}: the index is damaged, or from another version; import the genotypes again", .0.display())]
    CorruptIndex(PathBuf),
    /// A chunk is unreadable or fails a checksum.
    #[error("{}: chunk {chunk} is damaged ({problem}); import it again", store.display())]
    CorruptChunk {
        /// The store's folder.
        store: PathBuf,
        /// The chunk's number.
        chunk: u32,
        /// What is wrong.
        problem: String,
    },
    /// An import has replaced the store with different contents since it was opened.
    #[error("{}: other genotypes were imported since the store was opened; open it again", .0.display())]
    Replaced(PathBuf),
    /// The chunk belongs to another shard, or lies beyond the end of the variant list.
    #[error("{}: chunk {chunk} is not in this store; ask the worker that has its shard", store.display())]
    NotHeld {
        /// The store's folder.
        store: PathBuf,
        /// The chunk's number.
        chunk: u32,
    },
    /// The variant is not in the chunk, or its record was not among those that were read.
    #[error("variant {variant} was not read with chunk {chunk}")]
    NotRead {
        /// The variant's index in the list.
        variant: u32,
        /// The chunk's number.
        chunk: u32,
    },
    /// The data that was given to a writer is incomplete or out of range.
    #[error("{}: cannot be stored: {problem}", store.display())]
    Invalid {
        /// The store's folder.
        store: PathBuf,
        /// What is wrong.
        problem: String,
    },
    /// The operating system reported an error that does not indicate damaged data.
    #[error("{}: {source}; check the disk's space and permissions", path.display())]
    Io {
        /// The file or folder that was being accessed.
        path: PathBuf,
        /// The operating system's error.
        source: io::Error,
    },
}

impl StoreError {
    /// Returns whether stored data is damaged, so that importing it again would fix the error.
    pub fn is_corrupt(&self) -> bool {
        matches!(self, Self::CorruptIndex(_) | Self::CorruptChunk { .. })
    }

    pub(crate) fn io(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io { path: path.into(), source }
    }
}

/// An import or a repair failed.
#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    /// A genotype file cannot be read or is malformed.
    #[error(transparent)]
    Input(#[from] InputError),
    /// The files failed these tests, each of which gets a line of the message.
    #[error("{}", Vec::from_iter(.0.iter().map(ToString::to_string)).join("\n"))]
    Tests(Vec<crate::TestFailure>),
    /// The store cannot be read or written.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// A repair found that the genotype files no longer hold what was imported from them.
    #[error("{}: the genotype files no longer give chunk {chunk} as it was imported; put the original files back, or import them all and make a new freeze", store.display())]
    FilesChanged {
        /// The store's folder.
        store: PathBuf,
        /// The chunk's number.
        chunk: u32,
    },
    /// The import's thread pool cannot be started.
    #[error("cannot start the import's threads ({0}); ask for fewer threads")]
    Threads(#[from] rayon::ThreadPoolBuildError),
}

/// The start of a [`ParseError`] that the system's failure to read has caused.
const FAILED_READ: &str = "cannot be read";

/// Describes what is wrong with some bytes, and what to do about it.
///
/// Parsers do not know which file they are reading. Their callers add the file and the place, which
/// makes an [`InputError`].
#[derive(Debug)]
pub(crate) struct ParseError(pub String);

impl ParseError {
    /// Makes an error for bytes that no correct writer produces.
    pub(crate) fn damaged(what: impl std::fmt::Display) -> Self {
        Self(format!("{what}; the file is damaged or cut short, so copy or export it again"))
    }

    /// Returns whether the system failed a read, which says nothing about the bytes.
    pub(crate) fn is_failed_read(&self) -> bool {
        self.0.starts_with(FAILED_READ)
    }

    pub(crate) fn in_file(self, file: &Path) -> InputError {
        InputError::new(file, self.0)
    }

    /// Adds the file and the place. `unit` is what `number` counts, such as "line" or "variant".
    pub(crate) fn at(self, file: &Path, unit: &str, number: impl Into<u64>) -> InputError {
        InputError::new(file, format!("{unit} {}: {}", number.into(), self.0))
    }
}

impl From<io::Error> for ParseError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Self::damaged("it ends too soon"),
            _ if error.raw_os_error().is_none() => Self::damaged(error),
            _ => Self(format!("{FAILED_READ} ({error}); check the disk and the permissions")),
        }
    }
}
