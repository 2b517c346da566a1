//! Keeps a file of the log that was deleted while the gateway was writing to it.
//!
//! A tool that compresses a file, or moves it to another file system, reads it and then deletes it. A
//! line that is written in between exists only behind the gateway's handle.

use std::fs::{self, File};
use std::io::{self, Seek};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use cofit_core::durable;

/// A tool is taken to delete a file within this many seconds of reading its end.
const MAX_DELETION_DELAY_S: i64 = 600;

/// Copies `file`, which was at `path`, to a folder beside `directory`, if it was deleted soon after its
/// last line. A failure is only logged, since the file may have been deleted to make room.
pub(super) fn keep_if_deleted(file: &File, path: &Path, directory: &Path) {
    let is_at_risk =
        |it: fs::Metadata| it.nlink() == 0 && it.ctime() - it.mtime() <= MAX_DELETION_DELAY_S;
    let Some(name) = path.file_name().filter(|_| file.metadata().is_ok_and(is_at_risk)) else {
        return;
    };
    let kept = super::beside(directory, ".kept").join(name);
    let draft = kept.with_extension("part");
    let outcome = match copy(file, &draft).and_then(|()| fs::rename(&draft, &kept)) {
        Ok(()) => format!("the whole file is now {}", kept.display()),
        Err(error) => {
            fs::remove_file(&draft).ok();
            format!("it cannot be kept as {}: {error}", kept.display())
        }
    };
    tracing::warn!(
        "{} was deleted while it was in use, so an archive of it may lack its last lines; {outcome}",
        path.display()
    );
}

fn copy(mut from: &File, to: &Path) -> io::Result<()> {
    to.parent().map_or(Ok(()), fs::create_dir_all)?;
    let mut to = durable::create_afresh(to)?;
    from.rewind()?;
    io::copy(&mut from, &mut to)?;
    to.sync_all()
}
