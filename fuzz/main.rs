//! The libFuzzer program. One program serves all targets, since they share nearly all their code.
//! The variable `COFIT_FUZZ` names the target to run.
#![no_main]

use std::sync::LazyLock;

use cofit_fuzzing::{TARGETS, Target};
use cofit_core::defence::{self, Defence};

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let wanted = std::env::var("COFIT_FUZZ").unwrap_or_default();
    let target = TARGETS.iter().find(|(name, _)| *name == wanted);
    target.expect("COFIT_FUZZ names a folder of fuzz/corpus").1
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    defence::remove(Some(Defence::RecordChecksums));
    cofit_fuzzing::run(*TARGET, input);
});
