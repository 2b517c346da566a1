//! Keeps a file for each sign-in link that has not been opened, so that the link outlasts a restart.
//!
//! A file's name is the hash of its token, and so gives no access.

use std::fs::{self, DirEntry, File};
use std::path::PathBuf;
use std::time::Duration;

/// The folder of unopened links. Its methods block.
pub(crate) struct SavedLinks(pub PathBuf);

impl SavedLinks {
    fn file(&self, token: &str) -> PathBuf {
        self.0.join(format!("{}.link", blake3::hash(token.as_bytes())))
    }

    /// Deletes the files that are older than `lifetime`, and returns how many remain.
    pub(crate) fn sweep(&self, lifetime: Duration) -> usize {
        let age = |file: &DirEntry| file.metadata().ok()?.modified().ok()?.elapsed().ok();
        let stays =
            |file: &DirEntry| age(file) <= Some(lifetime) || fs::remove_file(file.path()).is_err();
        let files = fs::read_dir(&self.0).into_iter().flatten().map_while(Result::ok);
        files.filter(|file| file.path().extension() == Some("link".as_ref())).filter(stays).count()
    }

    /// Saves what `token` stands for, and returns whether the disk took it.
    pub(crate) fn save(&self, token: &str, record: &str) -> bool {
        cofit_core::private_folder::create_dir_all(&self.0)
            .and_then(|()| fs::write(self.file(token), record))
            .is_ok()
    }

    /// Returns what was saved for `token`.
    pub(crate) fn read(&self, token: &str) -> Option<String> {
        fs::read_to_string(self.file(token)).ok()
    }

    /// Deletes the file of `token` for good. This returns true for at most one caller.
    pub(crate) fn use_up(&self, token: &str) -> bool {
        fs::remove_file(self.file(token)).and_then(|()| File::open(&self.0)?.sync_all()).is_ok()
    }
}
