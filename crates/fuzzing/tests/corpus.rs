//! Replays what the fuzzer has kept in `fuzz/corpus`, and every input that once found a fault.

use std::fs;
use std::panic::catch_unwind;
use std::path::Path;

use cofit_fuzzing::TARGETS;
use rayon::prelude::*;

#[test]
fn no_input_of_the_corpus_panics() {
    for (name, target) in TARGETS {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fuzz/corpus").join(name);
        let inputs: Vec<_> =
            fs::read_dir(&folder).unwrap().map(|entry| entry.unwrap().path()).collect();
        assert!(!inputs.is_empty(), "{name} has no corpus");
        inputs.par_iter().for_each(|path| {
            #[cfg(debug_assertions)]
            cofit_study::defence::remove(Some(cofit_study::defence::Defence::RecordChecksums));
            let input = fs::read(path).unwrap();
            assert!(catch_unwind(|| target(&input)).is_ok(), "{} panics", path.display());
        });
    }
}
