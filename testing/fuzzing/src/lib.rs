//! One function for each kind of untrusted input. None may panic, hang or allocate without bound.
//!
//! `fuzz/run.sh` drives them with libFuzzer, and `tests/corpus.rs` replays what it kept.
//! `docs/hostile-input.md` says which reader or decoder each one reaches.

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
mod wires;

pub use fixture::scratch;

pub type Target = fn(&[u8]);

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
    ("custody", panel::custody),
    ("store", worker::store),
    ("imputed", worker::imputed),
    ("ledger", ledger::file),
    ("entries", nodes::entries),
    ("archive", nodes::archive),
    ("messages", messages::link),
    ("orders", worker::orders),
    ("worker", nodes::worker),
    ("answers", nodes::answers),
    ("requests", nodes::requests),
    ("links", nodes::links),
    ("totals", totals::lying_site),
    ("web", web::request),
];

/// An input is at most 4 KiB. Memory that is reserved and never touched counts too.
const MAX_ALLOCATED_BYTES: u64 = 600 << 20;

/// Runs a target, and panics if it has too much allocated on this thread at any time.
pub fn run(target: Target, input: &[u8]) {
    let peak = allocation_counter::measure(|| target(input)).bytes_max;
    assert!(peak <= MAX_ALLOCATED_BYTES, "it allocated {} MiB", peak >> 20);
}
