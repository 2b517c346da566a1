//! Replays the fuzzer's seeds, every input that once found a fault, and its last run's cover.

use std::fs::{self, File};
use std::panic::{self, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use cofit_fuzzing::{TARGETS, Target, scratch};
use flate2::read::GzDecoder;

/// A runtime swallows the panic of a node's task, where the real program would exit.
static HAS_PANICKED: AtomicBool = AtomicBool::new(false);

#[test]
fn no_input_of_the_corpus_panics() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        HAS_PANICKED.store(true, Relaxed);
        report(panic);
    }));
    let (fuzz, cover) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fuzz"), scratch());
    let packed = File::open(fuzz.join("cover.tar.gz")).unwrap();
    tar::Archive::new(GzDecoder::new(packed)).unpack(&cover).unwrap();
    // Not rayon: a worker that waits while it builds a fixture steals a job that needs the fixture.
    thread::scope(|scope| {
        for &(name, target) in TARGETS {
            let folders = [fuzz.join("corpus").join(name), cover.path().join(name)];
            scope.spawn(move || folders.into_iter().for_each(|folder| replay(target, folder)));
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
