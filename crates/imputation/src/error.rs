//! The crate's error type.

use std::io;
use std::path::{Path, PathBuf};

use cofit_genotypes::{InputError, StoreError};
use cofit_masking::KeyError;

/// The reason why a model could not be built, read or used for imputation.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file or folder could not be read or written.
    #[error("{}: {source}; check the path, its permissions and the disk's space", path.display())]
    Io {
        /// The file or folder.
        path: PathBuf,
        /// The operating system's error.
        source: io::Error,
    },
    /// A panel, an array or another input is malformed or unsuitable.
    #[error(transparent)]
    Input(#[from] InputError),
    /// The custodian's signing key could not be loaded or saved.
    #[error(transparent)]
    Key(#[from] KeyError),
    /// The site's genotype store could not be read or written.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// A line of the genetic map is malformed or out of order.
    #[error(
        "{}, line {line}: {problem}. A genetic map has the columns `pos chr cM`, or PLINK's `chr id cM pos`, in order",
        path.display()
    )]
    Map {
        /// The map file.
        path: PathBuf,
        /// The line number, counted from 1.
        line: usize,
        /// What is wrong with the line.
        problem: &'static str,
    },
    /// The model file is damaged, or does not match its signature.
    #[error("{}: {problem}; get the model from its custodian again", path.display())]
    Model {
        /// The model file.
        path: PathBuf,
        /// What is wrong with the file.
        problem: String,
    },
}

impl Error {
    pub(crate) fn io(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io { path: path.into(), source }
    }

    pub(crate) fn input(file: &Path, problem: impl ToString) -> Self {
        Self::Input(InputError { file: file.into(), problem: problem.to_string() })
    }

    pub(crate) fn model(path: &Path, problem: impl ToString) -> Self {
        Self::Model { path: path.into(), problem: problem.to_string() }
    }
}
