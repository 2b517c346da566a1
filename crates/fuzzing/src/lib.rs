//! One function for each kind of untrusted input. None may panic, hang or allocate without bound.
//!
//! `fuzz/run.sh` drives them with libFuzzer, and `tests/corpus.rs` replays what it kept.

mod edits;
mod files;
mod fixture;
mod messages;
mod panel;
mod totals;
mod worker;

pub use fixture::scratch;

pub type Target = fn(&[u8]);

pub const TARGETS: [(&str, Target); 12] = [
    ("plink", files::plink),
    ("bgen", files::bgen),
    ("vcf", files::vcf),
    ("bcf", files::vcf),
    ("tables", files::tables),
    ("offsets", files::offsets),
    ("settings", files::settings),
    ("model", panel::model),
    ("store", worker::store),
    ("orders", worker::orders),
    ("messages", messages::link),
    ("totals", totals::lying_site),
];
