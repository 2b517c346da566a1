//! Fuzz targets: one function for each kind of untrusted input.
//!
//! No target may panic, hang or allocate without bound, whatever its input. `fuzz/run.sh` drives
//! them with libFuzzer, and `tests/corpus.rs` replays the inputs in `fuzz/corpus`.
//! `journal/fuzzing-runs.md` says which reader or decoder each target reaches.
//!
//! # Example
//!
//! ```
//! use cofit_fuzzing::{TARGETS, run};
//!
//! let (_, vcf) = TARGETS.iter().find(|(name, _)| *name == "vcf").unwrap();
//! run(*vcf, b"#CHROM is all that this file has");
//! ```

mod commands;
mod exports;
mod files;
mod ledger;
mod messages;
mod nodes;
mod operator;
mod panel;
mod totals;
mod web;
mod worker;

mod consortium;
mod edits;
mod fixture;
mod network;

/// A fuzz target, which feeds one input to the code under test.
pub type Target = fn(&[u8]);

/// Every target, with the name of its folder in `fuzz/corpus`.
pub const TARGETS: &[(&str, Target)] = &[
    ("plink", files::plink),
    ("bgen", files::bgen),
    ("vcf", files::vcf),
    ("bcf", files::vcf),
    ("tables", files::tables),
    ("offsets", files::offsets),
    ("settings", operator::settings),
    ("options", operator::options),
    ("exports", exports::text),
    ("parquet", exports::parquet),
    ("model", panel::model),
    ("release_log", panel::release_log),
    ("store", worker::store),
    ("imputed", worker::imputed),
    ("ledger", ledger::file),
    ("entries", nodes::entries),
    ("history", nodes::history),
    ("messages", messages::link),
    ("tasks", worker::tasks),
    ("worker", nodes::worker),
    ("responses", nodes::responses),
    ("requests", nodes::requests),
    ("commands", commands::analyst),
    ("links", nodes::links),
    ("totals", totals::lying_site),
    ("web", web::request),
];

/// The most memory that a target may hold for an input of at most 4 KiB. Memory that is reserved
/// but never touched counts too.
const MAX_ALLOCATED_BYTES: u64 = 600 << 20;

/// Runs a target on one input, and measures its memory.
///
/// # Panics
///
/// Panics if the target does, or if it ever has more than 600 MiB allocated on this thread. Either
/// is a finding.
pub fn run(target: Target, input: &[u8]) {
    let peak = allocation_counter::measure(|| target(input)).bytes_max;
    assert!(peak <= MAX_ALLOCATED_BYTES, "it allocated {} MiB", peak >> 20);
}
