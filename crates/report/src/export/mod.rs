//! Writes and verifies exports.
//!
//! A [`Layout`] turns a variant's status into cells, and a file format turns cells into bytes and
//! back. [`compare()`] checks a file's cells against those that the layout produces.

mod bgzf;
mod compare;
mod earlier;
mod footer;
mod last_copy;
mod layout;
mod named_cells;
mod other_schemas;
mod output;
mod pages;
mod parquet;
mod sidecar;
mod ssf;
mod structures;
mod tabix;
mod table;
mod text;
mod thrift;

use std::io::{self, Write};
use std::path::Path;

use cofit_core::Digest;
pub use compare::{Checked, Mismatch, compare, has_column};
pub use last_copy::{exported_scans, has_contents, require_replaceable, safe_destination};
pub(crate) use layout::method_name;
use layout::{InfoLayout, Layout, NativeLayout};
pub use named_cells::{export_cells, export_columns};
use output::OutputFiles;
pub(crate) use output::write_atomically;
pub use sidecar::{EncodedEvidence, Sidecar, read_provenance, read_sidecar, sidecar_path};
pub use ssf::fits_ssf;
pub(crate) use ssf::p_value;
pub(crate) use table::text_cell;
pub use table::{TableRow, p_text, real_text, write_plain_table, write_table, write_turned_table};

use crate::Results;

/// The kind of file that an export is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// Every published or refused variant, as text. If the file's name ends in `.gz`, it is bgzipped
    /// and gets a tabix index.
    Tsv,
    /// The estimates in GWAS-SSF, bgzipped, with a tabix index and the metadata `FILE-meta.yaml`.
    Ssf,
    /// The rows of [`Format::Tsv`], in Parquet.
    Parquet,
}

/// Writes an export with its sidecar and other companions, and returns its number of rows.
///
/// `evidence` is given the digest of the sidecar's description, so that it can sign it. A pipe or a
/// device gets no companions.
///
/// # Errors
///
/// Fails if any of the files cannot be written. An earlier export at `path` is then as it was.
pub fn write_export<E: EncodedEvidence>(
    results: &Results,
    format: Format,
    path: &Path,
    evidence: impl FnOnce(Digest) -> E,
) -> io::Result<u64> {
    let (mut files, all) = (OutputFiles::new(path), results.published() + results.refused());
    let rows = match format {
        Format::Tsv if results.has_info() => {
            write_text::<InfoLayout>(results, &mut files).map(|()| all)
        }
        Format::Tsv => write_text::<NativeLayout>(results, &mut files).map(|()| all),
        Format::Ssf => ssf::write(results, &mut files),
        Format::Parquet => parquet::write_table(results, &mut files).map(|()| all),
    }?;
    sidecar::write(results, &mut files, evidence)?;
    files.commit().map(|()| rows)
}

/// Writes [`Format::Ssf`] for the public, and so without the sidecar, which has every row and may name an
/// approver. Returns the number of rows.
///
/// # Errors
///
/// Fails as [`write_export`] does.
pub fn write_deposit(results: &Results, path: &Path) -> io::Result<u64> {
    let mut files = OutputFiles::new(path);
    let rows = ssf::write(results, &mut files)?;
    files.commit().map(|()| rows)
}

/// Writes to `out` the bytes that [`Format::Tsv`] has in a `.gz` file.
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

fn write_text<L: Layout>(results: &Results, files: &mut OutputFiles) -> io::Result<()> {
    if files.path().extension().is_some_and(|extension| extension == "gz") {
        return tabix::write::<L>(results, files).map(drop);
    }
    files.write(|file| {
        file.write_all(text::header::<L>(results).as_bytes())?;
        let variants = 0..results.list.len();
        text::for_each_line::<L>(results, variants, |_, line| file.write_all(line))
    })
}

fn unreadable(error: impl std::fmt::Display) -> String {
    format!("cannot be read: {error}")
}
