//! Targets for what a worker reads: its store, and the tasks from its gateway.

use std::path::Path;
use std::sync::LazyLock;

use cofit_genotypes::{Chunk, Dosages, EncodedChunk, Store};
use cofit_kernels::{PreparedDesign, Scratch};
use cofit_regression::{Design, Task};

use crate::edits::{apply, edited};
use crate::fixture::{
    CONSORTIUM, SAMPLES_PER_SITE, VARIANTS, dosages, new_store, scratch, write_store,
};
use crate::totals::{SiteOutcome, scan};

/// The outcomes of honest scans, logistic and linear, with and without site intercepts.
pub(crate) static VALID: LazyLock<[SiteOutcome; 4]> =
    LazyLock::new(|| [0, 1, 2, 3].map(|choices| scan(choices, &[]).expect("nobody lies")));

fn work(chunk: &Chunk, design: Design, task: &Task) {
    let prepared = PreparedDesign::new(design);
    let _ = cofit_kernels::run(chunk, &[(&prepared, task)], &mut Scratch::default());
}

/// Edits a design or a task on its way to a worker, or the result on its way back.
pub(crate) fn tasks(input: &[u8]) {
    let Some((&[what, which], edits)) = input.split_first_chunk() else { return };
    let SiteOutcome { design, tasks, .. } = &VALID[usize::from(what % 4)];
    let (chunk, task) = (&CONSORTIUM[0].chunk, &tasks[usize::from(which) % tasks.len()]);
    match what / 4 % 3 {
        0 => edited(design, edits).map(|design| work(chunk, design, task)),
        1 => edited(task, edits).map(|task| work(chunk, design.clone(), &task)),
        _ => {
            let prepared = PreparedDesign::new(design.clone());
            let valid = cofit_kernels::run(chunk, &[(&prepared, task)], &mut Scratch::default());
            let partials = edited(&valid.expect("the task is valid")[0], edits);
            partials
                .map(|partials| _ = (partials.size_bytes(), partials.answers(task, design.shape())))
        }
    };
}

/// Edits a store's index or data file. The caller removes `Defence::RecordChecksums`, since
/// otherwise few edits would reach the decoders.
pub(crate) fn store(input: &[u8]) {
    let Some((&which, edits)) = input.split_first() else { return };
    let folder = scratch();
    write_store(folder.path(), "a");
    for path in std::fs::read_dir(&folder).expect("it exists").flatten().map(|entry| entry.path()) {
        if path.ends_with("index") == (which % 8 == 0) {
            let bytes = std::fs::read(&path).expect("it exists");
            std::fs::write(&path, apply(bytes, edits)).expect("the temporary folder is writable");
        }
    }
    read_store(folder.path());
}

fn read_store(folder: &Path) {
    let Ok(store) = Store::open(folder) else { return };
    let _ = (store.summary(0), store.check(0));
    let Ok(chunk) = store.read(0, &VARIANTS) else { return };
    for variant in VARIANTS {
        let mut dosages = Dosages::default();
        if chunk.decode(variant, &mut dosages).is_ok() {
            dosages.to_f64(&mut Vec::new());
        }
    }
    VALID[0].tasks.iter().take(4).for_each(|task| work(&chunk, VALID[0].design.clone(), task));
}

/// Edits a chunk from an imputing worker, which its gateway stores and the workers then read.
pub(crate) fn imputed(edits: &[u8]) {
    let mut valid = EncodedChunk::new(SAMPLES_PER_SITE);
    valid.push_all(dosages("a")).expect("the dosages are valid");
    let Some(chunk) = edited(&valid, edits) else { return };
    let folder = scratch();
    let store = new_store(folder.path());
    if store.put_encoded(0, &chunk).and_then(|()| store.finish()).is_ok() {
        read_store(folder.path());
    }
}
