//! Replays `fuzz/corpus`, which holds the fuzzer's seeds and every input that once found a bug.

use std::fs;
use std::panic::{self, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use cofit_fuzzing::{TARGETS, Target};

/// Records any panic, because a runtime swallows that of a node's task where the real program would
/// exit.
static HAS_PANICKED: AtomicBool = AtomicBool::new(false);

#[test]
fn no_input_of_the_corpus_panics() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        HAS_PANICKED.store(true, Relaxed);
        report(panic);
    }));
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fuzz/corpus");
    // Rayon could deadlock here: a thread that waits while it builds a fixture can steal a job that
    // needs the same fixture.
    thread::scope(|scope| {
        for &(name, target) in TARGETS {
            let folder = corpus.join(name);
            scope.spawn(move || replay(target, folder));
        }
    });
}

fn replay(target: Target, folder: PathBuf) {
    #[cfg(debug_assertions)]
    cofit_core::defence::remove(Some(cofit_core::defence::Defence::RecordChecksums));
    let inputs =
        fs::read_dir(&folder).unwrap_or_else(|_| panic!("{} is missing", folder.display()));
    for path in inputs.map(|entry| entry.unwrap().path()) {
        let input = fs::read(&path).unwrap();
        drop(catch_unwind(|| cofit_fuzzing::run(target, &input)));
        assert!(!HAS_PANICKED.load(Relaxed), "a panic, while {} ran", path.display());
    }
}
