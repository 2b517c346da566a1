use std::io;
use std::path::{Path, PathBuf};

use cofit_genotypes::{InputError, StoreError};
use cofit_masking::KeyError;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{}: {source}; check the path, its permissions and the disk's space", path.display())]
    Io { path: PathBuf, source: io::Error },
    #[error(transparent)]
    Input(#[from] InputError),
    #[error(transparent)]
    Key(#[from] KeyError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(
        "{}, line {line}: {problem}. A genetic map has the columns `pos chr cM`, or PLINK's `chr id cM pos`, in order",
        path.display()
    )]
    Map { path: PathBuf, line: usize, problem: &'static str },
    #[error("{}: {problem}; get the model from its custodian again", path.display())]
    Model { path: PathBuf, problem: String },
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
