//! Moves the open file into the log's directory, where it is never written again.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use cofit_core::durable::{self, folder_of};
use jiff::civil::{Date, DateTime};
use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan};

use super::{Note, WriterState, is_chained, log_files, open_path, tail_text};

/// Closes the open file beside `directory`, if it has a whole line. After a crash at any point, the next
/// call finishes the move under the same name.
pub(super) fn close(directory: &Path, state: &mut WriterState) -> io::Result<()> {
    let (path, end) = (open_path(directory), state.end.clone().unwrap_or_default());
    if !is_chained(&tail_text(&path)?) {
        return Ok(());
    }
    let file = File::open(&path)?;
    file.sync_all()?;
    state.file = None;
    if state.note.end != end || state.note.file.is_empty() || state.note.is_from_earlier_release() {
        let mut taken = log_files(directory)?;
        taken.push(state.note.file.clone().into());
        state.note = Note { file: new_name(&file, &taken)?, end, synced: None };
    }
    // The file may be archived as soon as it has moved, so the note must already say where it ends.
    state.note.write(directory)?.sync_all()?;
    cofit_core::private_folder::create_dir_all(directory)?;
    let closed = directory.join(&state.note.file);
    match fs::rename(&path, &closed) {
        Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {
            copy(file, &closed)?;
            File::open(directory)?.sync_all()?;
            fs::remove_file(&path)?;
        }
        renamed => renamed.and_then(|()| File::open(directory)?.sync_all())?,
    }
    File::open(folder_of(&path))?.sync_all()
}

/// Names a file after the time of its last line. Files are read in the order of their names, so the name
/// follows all that are `taken`, even if the clock was set back.
fn new_name(file: &File, taken: &[PathBuf]) -> io::Result<String> {
    let modified = Timestamp::try_from(file.metadata()?.modified()?).map_err(io::Error::other)?;
    let later = taken.iter().filter_map(|path| time_in(path)?.checked_add(1.microsecond()).ok());
    let time = later.fold(TimeZone::UTC.to_datetime(modified), DateTime::max);
    Ok(time.strftime("%Y-%m-%d_%H%M%S%6f.log").to_string())
}

/// Returns the time in the name of a file that is `DATE_TIME.log`, or `DATE.log` from an earlier release.
fn time_in(path: &Path) -> Option<DateTime> {
    let stem = path.file_stem()?.to_str()?;
    DateTime::strptime("%Y-%m-%d_%H%M%S%f", stem)
        .or_else(|_| Date::strptime("%Y-%m-%d", stem).map(DateTime::from))
        .ok()
}

/// Copies a file to another file system, where it gets its name only once it is whole.
fn copy(mut from: File, to: &Path) -> io::Result<()> {
    let draft = to.with_file_name(".partial");
    let mut file = durable::create_afresh(&draft)?;
    io::copy(&mut from, &mut file)?;
    file.sync_all()?;
    fs::rename(draft, to)
}
