//! Says why a site's copy of the ledger could not be used.

use std::io;

use rusqlite::{ErrorCode, ffi};

/// The reason why a site's copy of the ledger could not be read or written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CopyError {
    /// The database seems damaged. SQLite says the same of a read that fails only once, so the
    /// next check examines the file before it repairs anything.
    #[error("the site's copy of the ledger seems damaged: {0}")]
    Damaged(String),
    /// The disk has failed, and the call may succeed later.
    #[error("cannot use the site's copy of the ledger: {0}; check the disk of `history_dir`")]
    Unavailable(String),
}

impl From<rusqlite::Error> for CopyError {
    fn from(error: rusqlite::Error) -> Self {
        // The statements are fixed, so only damage gives a wrong type (which has no code), a
        // missing column (`Unknown`) or a repeated key. One bit of its header makes a file read-only.
        let extended = error.sqlite_error().map(|error| error.extended_code.get());
        match error.sqlite_error_code() {
            _ if extended == Some(ffi::SQLITE_IOERR_SHORT_READ) => {
                Self::Damaged("its file was cut short".into())
            }
            None
            | Some(
                ErrorCode::DatabaseCorrupt
                | ErrorCode::NotADatabase
                | ErrorCode::Unknown
                | ErrorCode::ConstraintViolation
                | ErrorCode::TooBig
                | ErrorCode::ReadOnly,
            ) => Self::Damaged(error.to_string()),
            Some(_) => Self::Unavailable(error.to_string()),
        }
    }
}

impl From<io::Error> for CopyError {
    fn from(error: io::Error) -> Self {
        Self::Unavailable(error.to_string())
    }
}

/// Turns damage into `None`, and passes on a failure of the disk.
pub(super) fn unless_damaged<T>(
    result: Result<T, impl Into<CopyError>>,
) -> Result<Option<T>, CopyError> {
    match result.map_err(Into::into) {
        Err(CopyError::Damaged(_)) => Ok(None),
        other => other.map(Some),
    }
}
