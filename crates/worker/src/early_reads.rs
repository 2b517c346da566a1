//! Keeps one scan's [early reads](EarlyRead) in memory until the gateway asks for them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use cofit_kernels::EarlyRead;
use cofit_regression::Task;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::messages::PinnedChunk;

/// While the budget is used up, a read is dropped after this long. It may never be asked for, as when all its
/// variants were withheld.
const MAX_WAIT: Duration = Duration::from_secs(60);

/// The memory of all scans' early reads, and its limit.
pub(crate) struct EarlyReadBudget {
    max_bytes: usize,
    used_bytes: AtomicUsize,
}

impl EarlyReadBudget {
    pub(crate) fn new(max_bytes: usize) -> Arc<Self> {
        Arc::new(Self { max_bytes, used_bytes: 0.into() })
    }
}

/// The early reads of one design.
pub(crate) struct EarlyReads {
    reads: Mutex<BTreeMap<PinnedChunk, (CountedRead, Instant)>>,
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

    /// Returns whether there is room for another read, after dropping old ones if there is not.
    pub(crate) fn make_room(&self) -> bool {
        let has_room = || self.budget.used_bytes.load(Relaxed) < self.budget.max_bytes;
        if !has_room() {
            let now = Instant::now();
            self.reads.lock().retain(|_, (_, made)| now < *made + MAX_WAIT);
        }
        has_room()
    }

    /// Drops all reads, and returns whether there was any.
    pub(crate) fn clear(&self) -> bool {
        !std::mem::take(&mut *self.reads.lock()).is_empty()
    }

    pub(crate) fn keep(&self, chunk: PinnedChunk, read: EarlyRead) {
        self.budget.used_bytes.fetch_add(read.size_bytes(), Relaxed);
        self.reads.lock().insert(chunk, (CountedRead(read, self.budget.clone()), Instant::now()));
    }

    /// Removes the read that answers part of `task`, if there is one, and returns it with the task's rest.
    pub(crate) fn take(&self, chunk: PinnedChunk, task: &Task) -> Option<(CountedRead, Task)> {
        let mut reads = self.reads.lock();
        let rest = reads.get(&chunk)?.0.0.rest_of(task)?;
        Some((reads.remove(&chunk)?.0, rest))
    }
}
