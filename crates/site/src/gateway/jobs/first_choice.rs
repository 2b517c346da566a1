//! Holds an analyst or a coordinator to the first choice that it made, where a site cannot check the choice.

use std::io::ErrorKind;
use std::path::Path;

use cofit_core::{Digest, durable};

/// Returns whether `choice` is the first that `folder` has seen for `subject`, and records it if there
/// was none. The error is a reason to decline.
///
/// A damaged record counts as none, like a lost one. The other sites still hold to theirs.
pub(super) fn is_same(folder: &Path, subject: Digest, choice: Digest) -> Result<bool, String> {
    static ONE_AT_A_TIME: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    let (path, _lock) = (folder.join(subject.to_string()), ONE_AT_A_TIME.lock());
    let describe = |error| format!("it cannot use {}: {error}", path.display());
    let stored = match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        read => read.map_err(describe)?,
    };
    // Release 0.3.0 stored no checksum.
    let is_sound = |earlier: &Digest| stored == record(*earlier) || stored == earlier.0;
    let earlier = stored.first_chunk().map(|&bytes| Digest(bytes)).filter(is_sound);
    let is_same = earlier.is_none_or(|earlier| earlier == choice);
    if is_same && stored != record(choice) {
        cofit_core::private_folder::create_dir_all(folder).map_err(describe)?;
        durable::write(&path, &record(choice)).map_err(describe)?;
    }
    Ok(is_same)
}

/// Returns a choice followed by its checksum.
fn record(choice: Digest) -> Vec<u8> {
    [choice.0, Digest::of("cofit first choice", &choice).0].concat()
}
