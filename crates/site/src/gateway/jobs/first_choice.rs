//! Holds an analyst or a coordinator to the first choice that it made, where a site cannot check the choice.

use std::io::ErrorKind;
use std::path::Path;

use cofit_core::{Digest, durable};

/// Returns whether `choice` is the first that `folder` has seen for `subject`, and records it if there
/// was none. The error is a reason to decline.
pub(super) fn is_same(folder: &Path, subject: Digest, choice: Digest) -> Result<bool, String> {
    static ONE_AT_A_TIME: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    let (path, _lock) = (folder.join(subject.to_string()), ONE_AT_A_TIME.lock());
    let is_same = match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => std::fs::create_dir_all(folder)
            .and_then(|()| durable::write(&path, &choice.0))
            .map(|()| true),
        earlier => earlier.map(|earlier| earlier == choice.0),
    };
    is_same.map_err(|error| format!("it cannot use {}: {error}", path.display()))
}
