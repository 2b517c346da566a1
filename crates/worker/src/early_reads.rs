//! Keeps one scan's [early reads](EarlyRead) until the gateway asks for them.
//!
//! Workers that share a store may get a chunk's counts and not its first read. Their early reads then
//! stay unused, fill the room for them, and so end the attempt.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use cofit_kernels::EarlyRead;
use cofit_regression::Task;

use super::messages::PinnedChunk;

/// The most chunks whose early reads wait. Each takes up to 130 kB with twelve covariates.
const MAX_CHUNKS: usize = 512;

/// The early reads of one design.
#[derive(Default)]
pub(crate) struct EarlyReads(Mutex<BTreeMap<PinnedChunk, EarlyRead>>);

impl EarlyReads {
    fn reads(&self) -> MutexGuard<'_, BTreeMap<PinnedChunk, EarlyRead>> {
        self.0.lock().expect("no holder panicked")
    }

    pub(crate) fn has_room(&self) -> bool {
        self.reads().len() < MAX_CHUNKS
    }

    pub(crate) fn keep(&self, chunk: PinnedChunk, read: EarlyRead) {
        self.reads().insert(chunk, read);
    }

    /// Removes the read that answers part of `task`, if there is one, and returns it with the task's rest.
    pub(crate) fn take(&self, chunk: PinnedChunk, task: &Task) -> Option<(EarlyRead, Task)> {
        let mut reads = self.reads();
        let rest = reads.get(&chunk)?.rest_of(task)?;
        Some((reads.remove(&chunk)?, rest))
    }
}
