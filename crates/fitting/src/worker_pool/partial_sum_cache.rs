//! Keeps the unmasked partial sums of unfinished batches.
//!
//! When the loss of another site ends an epoch, its batches start again from their first round.
//! With this cache the site only masks the same sums again, and its workers do not recompute them.

use std::collections::BTreeMap;

use cofit_core::Digest;
use cofit_regression::Partials;

use cofit_worker::messages::TaskOutput;

/// The cache's largest size.
const MAX_BYTES: usize = 384 << 20;
/// It takes at most one part in this many of the gateway's `peer_memory_mb`.
const MEMORY_PARTS: usize = 8;

/// A first-in, first-out cache of partial sums, keyed by the digest of a plan and a task.
#[derive(Default)]
pub(super) struct PartialSumCache {
    /// The oldest entries are evicted beyond this size.
    max_bytes: usize,
    /// Each entry's insertion number and sums.
    partials: BTreeMap<Digest, (u64, Partials)>,
    by_age: BTreeMap<u64, Digest>,
    insertions: u64,
    bytes: usize,
}

impl PartialSumCache {
    pub(super) fn new(peer_memory_bytes: usize) -> Self {
        Self { max_bytes: MAX_BYTES.min(peer_memory_bytes / MEMORY_PARTS), ..Self::default() }
    }

    /// Returns the partial sums of `task`, if they are cached.
    pub(super) fn get(&self, task: &Digest) -> Option<TaskOutput> {
        self.partials.get(task).map(|(_, partials)| TaskOutput::Partials(partials.clone()))
    }

    /// Caches the partial sums of `task`.
    pub(super) fn insert(&mut self, task: Digest, partials: &TaskOutput) {
        let TaskOutput::Partials(partials) = partials else { return };
        self.remove(&task);
        self.insertions += 1;
        self.bytes += partials.size_bytes();
        self.by_age.insert(self.insertions, task);
        self.partials.insert(task, (self.insertions, partials.clone()));
        while self.bytes > self.max_bytes
            && let Some((_, &oldest)) = self.by_age.first_key_value()
        {
            self.remove(&oldest);
        }
    }

    /// Drops the partial sums of `task`, if they are cached.
    pub(super) fn remove(&mut self, task: &Digest) {
        if let Some((age, partials)) = self.partials.remove(task) {
            self.by_age.remove(&age);
            self.bytes -= partials.size_bytes();
        }
    }
}
