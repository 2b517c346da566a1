//! Limits the memory that one peer can make a node hold, over all of that peer's links.
//!
//! A link counts its own frames, and the node adds whatever it keeps on the peer's behalf. The link
//! that exceeds the budget is ended. That frees its memory, and needs no special recovery, because
//! every node already recovers from a lost link.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

/// A limit on the memory held for one peer. Clones share the limit and the count.
#[derive(Clone)]
pub struct MemoryBudget {
    limit_bytes: usize,
    used_bytes: Arc<AtomicUsize>,
}

impl MemoryBudget {
    /// Creates an unused budget of `limit_bytes`.
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, used_bytes: Arc::default() }
    }

    /// Counts `bytes` whether or not they fit, and returns the limit if it is now exceeded.
    fn take(&self, bytes: usize) -> Option<usize> {
        let used = self.used_bytes.fetch_add(bytes, Relaxed) + bytes;
        (used > self.limit_bytes).then_some(self.limit_bytes)
    }
}

/// The memory that one link holds. It is counted apart from the budget, because a link starts
/// reading before its node has assigned one.
#[derive(Clone, Default)]
pub(super) struct LinkUsage(Arc<Mutex<UsageState>>);

#[derive(Default)]
struct UsageState {
    bytes: usize,
    budget: Option<MemoryBudget>,
}

impl LinkUsage {
    fn state(&self) -> MutexGuard<'_, UsageState> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub(super) fn set_budget(&self, budget: &MemoryBudget) {
        let mut state = self.state();
        assert!(state.budget.is_none(), "a link has one budget");
        budget.take(state.bytes);
        state.budget = Some(budget.clone());
    }

    /// Returns the budget's limit, if the link has one yet.
    pub(super) fn limit_bytes(&self) -> Option<usize> {
        self.state().budget.as_ref().map(|budget| budget.limit_bytes)
    }

    /// Counts `bytes`, and also returns the budget's limit if it is now exceeded.
    pub(super) fn reserve(&self, bytes: usize) -> (Reservation, Option<usize>) {
        let mut state = self.state();
        state.bytes += bytes;
        let exceeded = state.budget.as_ref().and_then(|budget| budget.take(bytes));
        (Reservation { bytes, usage: self.clone() }, exceeded)
    }
}

/// Memory that counts against a peer's [`MemoryBudget`] until this value is dropped.
#[must_use = "it counts only while it is kept"]
pub struct Reservation {
    bytes: usize,
    usage: LinkUsage,
}

impl Reservation {
    /// Returns the number of bytes that are reserved.
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut state = self.usage.state();
        state.bytes -= self.bytes;
        state.budget.as_ref().map(|budget| budget.used_bytes.fetch_sub(self.bytes, Relaxed));
    }
}
