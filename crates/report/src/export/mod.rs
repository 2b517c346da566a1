//! Writes and verifies exports.
//!
//! A [`Layout`] turns a variant's status into cells, and a file format turns cells into bytes and
//! back. [`compare()`] checks a file's cells against those that the layout produces.

mod compare;
mod earlier;
mod layout;
mod output;
mod pages;
mod parquet;
mod sidecar;
mod ssf;
mod tabix;
mod text;

use std::io::{self, Write};
use std::path::Path;

pub use compare::{Checked, Mismatch, compare};
pub(crate) use layout::method_name;
use layout::{InfoLayout, Layout, NativeLayout};
pub(crate) use output::write_atomically;
pub use parquet::write_parquet;
pub use sidecar::{Sidecar, read_provenance, read_sidecar, sidecar_path, write_sidecar};
pub(crate) use ssf::p_value;
pub use ssf::write_ssf;

use crate::Results;

/// Writes every published or refused variant as TSV.
///
/// If the name ends in `.gz`, the file is bgzipped and gets a tabix index.
///
/// # Errors
///
/// Fails if any of the files cannot be written.
pub fn write_tsv(results: &Results, path: &Path) -> io::Result<()> {
    let write =
        if results.has_info() { write_text::<InfoLayout> } else { write_text::<NativeLayout> };
    write(results, path)
}

/// Writes to `out` the bytes that [`write_tsv`] would put in a `.gz` file.
///
/// # Errors
///
/// Fails if `out` does.
pub fn stream_bgzipped_tsv(results: &Results, out: &mut impl Write) -> io::Result<()> {
    let written = match results.has_info() {
        true => tabix::write_blocks::<InfoLayout>(results, out),
        false => tabix::write_blocks::<NativeLayout>(results, out),
    };
    written.map(drop)
}

fn write_text<L: Layout>(results: &Results, path: &Path) -> io::Result<()> {
    if path.extension().is_some_and(|extension| extension == "gz") {
        return tabix::write::<L>(results, path).map(drop);
    }
    write_atomically(path, |file| {
        file.write_all(text::header::<L>().as_bytes())?;
        let variants = 0..results.list.len();
        text::for_each_line::<L>(results, variants, |_, line| file.write_all(line))
    })
}

fn unreadable(error: impl std::fmt::Display) -> String {
    format!("cannot be read: {error}")
}
