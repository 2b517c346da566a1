//! Exports. A [`Layout`] turns a variant's standing into cells, a format turns
//! cells into bytes and back, and [`compare()`] checks a file's cells against the layout's own.

mod compare;
mod layout;
mod output;
mod pages;
mod parquet;
mod ssf;
mod tabix;
mod text;

use std::io::{self, Write};
use std::path::Path;

use cofit_core::durable::is_stream;

pub use compare::{Checked, Mismatch, compare};
pub(crate) use layout::method_name;
use layout::{Layout, Native, WithInfo};
use output::with_suffix;
pub(crate) use output::write_whole;
pub use parquet::write_parquet;
pub(crate) use ssf::p_value;
pub use ssf::write_ssf;

use crate::{Provenance, Results};

const SIDECAR: &str = ".provenance.json";

/// Writes every published or refused variant, and the provenance to `FILE.provenance.json`.
/// A name that ends in `.gz` gets a bgzipped file and its tabix index.
pub fn write_tsv(results: &Results, path: &Path) -> io::Result<()> {
    let write = if results.has_info() { write_text::<WithInfo> } else { write_text::<Native> };
    write(results, path)
}

/// The bytes that [`write_tsv`] would put in a `.gz` file.
pub fn stream_bgzipped_tsv(results: &Results, out: &mut impl Write) -> io::Result<()> {
    let written = match results.has_info() {
        true => tabix::write_blocks::<WithInfo>(results, out),
        false => tabix::write_blocks::<Native>(results, out),
    };
    written.map(drop)
}

fn write_text<L: Layout>(results: &Results, path: &Path) -> io::Result<()> {
    if path.extension().is_some_and(|extension| extension == "gz") {
        tabix::write::<L>(results, path)?;
    } else {
        write_whole(path, |file| {
            file.write_all(text::header::<L>().as_bytes())?;
            let variants = 0..results.list.len();
            text::for_each_line::<L>(results, variants, |_, line| file.write_all(line))
        })?;
    }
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
    let sidecar = || std::fs::read_to_string(with_suffix(path, SIDECAR)).ok();
    serde_json::from_str(&parquet::provenance(path).or_else(sidecar)?).ok()
}
