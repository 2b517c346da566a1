//! Keeps the note of a rollback in the names of empty files, while a full disk has no room for its
//! lease. Checks, backups and coordinators read them.
//!
//! Each name has the ledger's head too, and counts only at that head. So a file that is left behind
//! says nothing once a loss is accepted, or another copy is put in the ledger's place.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use cofit_core::LedgerPosition;

const PREFIX: &str = "rolled-back.";

fn prefix_at(head: LedgerPosition) -> String {
    format!("{PREFIX}{:.16}.", head.hash)
}

/// Returns the rest of each file's name that starts with `prefix`.
fn names_after(directory: &Path, prefix: &str) -> impl Iterator<Item = String> {
    let files = fs::read_dir(directory).into_iter().flatten().flatten();
    files.filter_map(move |file| Some(file.file_name().to_str()?.strip_prefix(prefix)?.into()))
}

/// Makes a file for each position in `note`.
pub(super) fn write(directory: &Path, head: LedgerPosition, note: &str) -> io::Result<()> {
    for position in note.split(' ') {
        File::create(directory.join(prefix_at(head) + &position.replace('/', ".")))?;
    }
    File::open(directory)?.sync_all()
}

/// Returns whether there is any such file, for whatever head.
pub(super) fn exists(directory: &Path) -> bool {
    names_after(directory, PREFIX).next().is_some()
}

/// Returns the positions that were noted at `head`, each as a note has it.
pub(super) fn read(directory: &Path, head: LedgerPosition) -> Vec<String> {
    names_after(directory, &prefix_at(head)).map(|position| position.replace('.', "/")).collect()
}

/// Removes the files, once the note has its lease.
pub(super) fn remove(directory: &Path) {
    for rest in names_after(directory, PREFIX) {
        let _ = fs::remove_file(directory.join(format!("{PREFIX}{rest}")));
    }
}
