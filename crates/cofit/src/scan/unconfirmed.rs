//! Remembers the request key of a submission until it is confirmed.
//!
//! A command that is interrupted, or gives up waiting for the sites, may have recorded its scans. The
//! same command then finds the key in a file beside the analyst's charter, and gets the same scans.

use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use cofit_client::fresh_nonce;
use cofit_core::Digest;
use cofit_protocol::ScanRequest;

/// For how long the same command counts as a repetition. The value is a choice: a week's routine
/// submission must get new scans, since the sites' data may have changed.
const MAX_AGE: Duration = Duration::from_secs(24 * 3600);
const KEY_LENGTH: usize = 32;

/// The request key of a command that was given none.
pub(super) struct AutomaticKey {
    pub key: String,
    /// Whether an earlier command has used the key.
    pub is_repeated: bool,
    /// The file that has the key. It is locked, so that a simultaneous command takes another key.
    file: Option<(PathBuf, File)>,
}

impl AutomaticKey {
    /// Returns the key of an unconfirmed submission of `requests`, or else a new one. It is kept in a
    /// file beside `neighbour`, if that folder can be written.
    pub(super) fn new(requests: &[ScanRequest], neighbour: Option<&Path>) -> Self {
        let fresh = format!("{:0KEY_LENGTH$x}", u128::from_le_bytes(fresh_nonce()));
        // Commands that are worded differently but ask for the same are one submission, on any freeze.
        let without_nonce = |request: &ScanRequest| {
            let mut request = request.clone();
            (request.nonce, request.labels.selection_options) = ([0; 16], None);
            request.labels.selected_by = None;
            request.freeze = Digest([0; 32]);
            request
        };
        let requests: Vec<_> = requests.iter().map(without_nonce).collect();
        let digest = Digest::of("cofit unconfirmed submission", &requests);
        let path = neighbour.map(|file| file.with_extension(format!("unconfirmed-{digest:.16}")));
        let kept = match path.map(|path| Self::kept_in(path, &fresh)) {
            Some(Err(error)) if error.kind() != io::ErrorKind::WouldBlock => {
                eprintln!(
                    "notice: cannot write beside the charter: {error}. If this command is \
                     interrupted, repeat it with --request-key {fresh}"
                );
                None
            }
            kept => kept.and_then(Result::ok),
        };
        kept.unwrap_or(Self { key: fresh, is_repeated: false, file: None })
    }

    fn kept_in(path: PathBuf, fresh: &str) -> io::Result<Self> {
        let mut file =
            File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        file.try_lock()?;
        let mut key = String::new();
        file.read_to_string(&mut key)?;
        let is_old = file.metadata()?.modified()?.elapsed().is_ok_and(|age| age > MAX_AGE);
        let is_repeated = key.len() == KEY_LENGTH && !is_old;
        if is_repeated {
            eprintln!("This repeats a submission that was never confirmed, so no scan runs twice.");
        } else {
            key = fresh.into();
            file.set_len(0)?;
            file.rewind()?;
            file.write_all(key.as_bytes())?;
            file.sync_all()?;
        }
        Ok(Self { key, is_repeated, file: Some((path, file)) })
    }

    /// Forgets the key, so that the same command makes new scans from now on.
    pub(super) fn forget(self) {
        if let Some((path, file)) = self.file {
            // Another command may have opened the file already, and lock it next.
            file.set_len(0).ok();
            fs::remove_file(path).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_command_that_ended_unconfirmed_passes_on_its_key() {
        let folder = tempfile::tempdir().unwrap();
        let start = || AutomaticKey::new(&[], Some(&folder.path().join("charter.position")));
        let interrupted = start();
        let key = interrupted.key.clone();
        assert_ne!(start().key, key);
        drop(interrupted);
        let repeated = start();
        assert_eq!(repeated.key, key);
        repeated.forget();
        assert_ne!(start().key, key);
    }
}
