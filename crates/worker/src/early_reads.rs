//! Keeps one scan's [early reads](EarlyRead) in memory until the gateway asks for them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use cofit_kernels::EarlyRead;
use cofit_regression::Task;
use parking_lot::Mutex;

use super::messages::PinnedChunk;
use super::read_ahead::MAX_DISORDER_CHUNKS;

/// The memory of all scans' early reads, and its limit.
#[derive(Default)]
pub(crate) struct EarlyReadBudget {
    pub max_bytes: AtomicUsize,
    used_bytes: AtomicUsize,
}

/// The early reads of one design.
pub(crate) struct EarlyReads {
    reads: Mutex<BTreeMap<PinnedChunk, CountedRead>>,
    budget: Arc<EarlyReadBudget>,
}

/// A read that takes its part of the budget until it is dropped.
pub(crate) struct CountedRead(pub EarlyRead, Arc<EarlyReadBudget>);

impl Drop for CountedRead {
    fn drop(&mut self) {
        self.1.used_bytes.fetch_sub(self.0.size_bytes(), Relaxed);
    }
}

impl EarlyReads {
    pub(crate) fn new(budget: Arc<EarlyReadBudget>) -> Self {
        Self { reads: Mutex::default(), budget }
    }

    /// Returns whether there is room for a read of `chunk`. It first drops those that are too far from that chunk
    /// to be asked for, as when all their variants were withheld.
    pub(crate) fn make_room(&self, chunk: PinnedChunk) -> bool {
        let is_near =
            |other: &PinnedChunk| other.number.abs_diff(chunk.number) <= MAX_DISORDER_CHUNKS;
        let mut reads = self.reads.lock();
        if !reads.keys().next().into_iter().chain(reads.keys().next_back()).all(is_near) {
            reads.retain(|other, _| is_near(other));
        }
        self.budget.used_bytes.load(Relaxed) < self.budget.max_bytes.load(Relaxed)
    }

    pub(crate) fn keep(&self, chunk: PinnedChunk, read: EarlyRead) {
        self.budget.used_bytes.fetch_add(read.size_bytes(), Relaxed);
        self.reads.lock().insert(chunk, CountedRead(read, self.budget.clone()));
    }

    /// Removes the read that answers part of `task`, if there is one, and returns it with the task's rest.
    pub(crate) fn take(&self, chunk: PinnedChunk, task: &Task) -> Option<(CountedRead, Task)> {
        let mut reads = self.reads.lock();
        let rest = reads.get(&chunk)?.0.rest_of(task)?;
        Some((reads.remove(&chunk)?, rest))
    }
}
