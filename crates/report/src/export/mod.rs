//! Exports. A [`Layout`](layout::Layout) turns a variant's standing into cells, a format turns
//! cells into bytes and back, and [`compare`] checks a file's cells against the layout's own.

mod compare;
mod layout;
mod output;
mod text;

use std::io::{self, Write};
use std::path::Path;

pub use compare::{Checked, Mismatch, compare};
use layout::Native;
use output::{is_stream, with_suffix, write_whole};

use crate::{Provenance, Results};

const SIDECAR: &str = ".provenance.json";

/// Writes every published or refused variant, and the provenance to `FILE.provenance.json`.
pub fn write_tsv(results: &Results, path: &Path) -> io::Result<()> {
    write_whole(path, |file| {
        file.write_all(text::header::<Native>().as_bytes())?;
        text::for_each_line::<Native>(results, |_, line| file.write_all(line))
    })?;
    write_sidecar(results, path)
}

fn write_sidecar(results: &Results, path: &Path) -> io::Result<()> {
    if is_stream(path) {
        return Ok(());
    }
    let json = results.provenance_json();
    write_whole(&with_suffix(path, SIDECAR), |file| file.write_all(json.as_bytes()))
}

/// The provenance that came with an export, if it is still there. It says which scan to check the
/// file against, and is no evidence in itself.
pub fn read_provenance(path: &Path) -> Option<Provenance> {
    serde_json::from_slice(&std::fs::read(with_suffix(path, SIDECAR)).ok()?).ok()
}
