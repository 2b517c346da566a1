use std::io;
use std::path::{Path, PathBuf};

/// Something is wrong with a file that a person supplied.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", file.display())]
pub struct InputError {
    pub file: PathBuf,
    /// Where in the file, what is wrong, and the remedy.
    pub problem: String,
}

impl InputError {
    pub(crate) fn new(file: &Path, problem: impl ToString) -> Self {
        Self { file: file.into(), problem: problem.to_string() }
    }

    pub(crate) fn unreadable(file: &Path, error: io::Error) -> Self {
        Self::new(file, format!("cannot be read ({error}); check its path and permissions"))
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("{}: there is no finished store; import the site's genotypes", .0.display())]
    Unfinished(PathBuf),
    #[error("{}: the index is damaged, or from another version; import the genotypes again", .0.display())]
    CorruptIndex(PathBuf),
    #[error("{}: chunk {chunk} is damaged ({problem}); import it again", store.display())]
    CorruptChunk { store: PathBuf, chunk: u32, problem: String },
    #[error("{}: other genotypes were imported since the store was opened; open it again", .0.display())]
    Replaced(PathBuf),
    #[error("{}: chunk {chunk} is not in this store; ask the worker that has its shard", store.display())]
    NotHeld { store: PathBuf, chunk: u32 },
    #[error("variant {variant} was not read with chunk {chunk}")]
    NotRead { variant: u32, chunk: u32 },
    #[error("{}: cannot be stored: {problem}", store.display())]
    Invalid { store: PathBuf, problem: String },
    #[error("{}: {source}; check the disk's space and permissions", path.display())]
    Io { path: PathBuf, source: io::Error },
}

impl StoreError {
    /// Whether importing again is the cure.
    pub fn is_corrupt(&self) -> bool {
        matches!(self, Self::CorruptIndex(_) | Self::CorruptChunk { .. })
    }

    pub(crate) fn io(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io { path: path.into(), source }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    #[error(transparent)]
    Input(#[from] InputError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("{}: the genotype files no longer give chunk {chunk} as it was imported; put the original files back, or import them all and make a new freeze", store.display())]
    FilesChanged { store: PathBuf, chunk: u32 },
    #[error("the import's threads cannot start ({0}); ask for fewer")]
    Threads(#[from] rayon::ThreadPoolBuildError),
}

/// What is wrong with some bytes, and the remedy. Whoever knows the file and the place adds them.
#[derive(Debug)]
pub(crate) struct Problem(pub String);

impl Problem {
    pub fn damaged(what: impl std::fmt::Display) -> Self {
        Self(format!("{what}; the file is damaged or cut short, so copy or export it again"))
    }

    pub fn in_file(self, file: &Path) -> InputError {
        InputError::new(file, self.0)
    }

    /// `unit` is "line" or "variant".
    pub fn at(self, file: &Path, unit: &str, number: impl Into<u64>) -> InputError {
        InputError::new(file, format!("{unit} {}: {}", number.into(), self.0))
    }
}

impl From<io::Error> for Problem {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Self::damaged("it ends too soon"),
            _ if error.raw_os_error().is_none() => Self::damaged(error),
            _ => Self(format!("cannot be read ({error}); check the disk and the permissions")),
        }
    }
}
