//! Decides whether an output may replace a file, which could be the last copy of published rows.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use cofit_core::durable::is_stream;
use serde::Deserialize;

use super::output::with_prefix;
use super::sidecar::read_description;
use crate::Results;
use crate::provenance::public_field;

/// What an export says of itself.
#[derive(Deserialize)]
struct Described {
    scan: String,
    published: u64,
    #[serde(default)]
    fields: Vec<(String, String)>,
}

/// Returns whether the file at `path` may hold rows that the ledger of `results` no longer has.
///
/// After an accepted loss, a file is safe to replace only if it shows that it was written since, or
/// that it is of this scan, which is complete. A report or a table shows neither.
fn may_be_last_copy(results: &Results, path: &Path) -> bool {
    let provenance = &results.provenance;
    let losses = || provenance.fields.iter().filter(|(name, _)| name == "ledger_loss");
    let is_replaceable = |file: &Described| {
        // A sidecar has each loss in full, and a Parquet footer its digest.
        let is_later = losses().all(|loss| {
            file.fields.contains(loss)
                || public_field(loss).is_some_and(|it| file.fields.contains(&it))
        });
        if file.scan != provenance.scan {
            return is_later;
        }
        file.published <= results.published()
            && (is_later || provenance.field("state") == Some("complete"))
    };
    let described = descriptions(path);
    !described.iter().all(is_replaceable) || (described.is_empty() && losses().next().is_some())
}

/// Reads what the file says of itself, under this name and under that of a link's target.
fn descriptions(path: &Path) -> Vec<Described> {
    let names = [path.into(), path.canonicalize().unwrap_or_default()];
    names.iter().filter_map(|it| read_description(it)).collect()
}

/// Returns each scan of which the file at `path` says that it is an export, with its number of rows.
pub fn exported_scans(path: &Path) -> BTreeSet<(String, u64)> {
    let described = if has_contents(path) { descriptions(path) } else { Vec::new() };
    described.into_iter().map(|file| (file.scan, file.published)).collect()
}

/// Returns whether writing to `path` would destroy anything.
pub fn has_contents(path: &Path) -> bool {
    !is_stream(path) && path.metadata().is_ok_and(|file| file.len() > 0)
}

/// Returns where to export `results` without destroying what may be the last copy of some rows.
///
/// That is `path`, unless a file is there and either the ledger `lacks_rows` that it has published,
/// or that file may have rows that the ledger has lost. It is then an unused name beside `path`.
pub fn safe_destination(results: &Results, path: &Path, lacks_rows: bool) -> PathBuf {
    if !has_contents(path) || !(lacks_rows || may_be_last_copy(results, path)) {
        return path.into();
    }
    let mut beside = (1..).map(|number| with_prefix(&format!("partial-{number}-"), path));
    beside.find(|other| !other.exists()).expect("some name is unused")
}

/// Checks that a report, a figure or a table of `results` may be written to `path`.
///
/// # Errors
///
/// Fails if [`safe_destination`] would choose another name.
pub fn require_replaceable(results: &Results, path: &Path, lacks_rows: bool) -> io::Result<()> {
    if safe_destination(results, path, lacks_rows) != path {
        return Err(io::Error::other(format!(
            "{} was left as it is, since it may be the last copy of rows that the ledger has lost, \
             or is still fetching from the sites; move it, or choose another name",
            path.display()
        )));
    }
    Ok(())
}
