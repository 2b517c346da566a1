//! The memory that one peer can make a node hold, over all of its links.
//!
//! A link counts its own frames, and the node adds what it keeps on the peer's account. The link
//! that goes over is ended. That frees it all, and everything recovers from a lost link anyway.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

/// Clones share the one limit.
#[derive(Clone)]
pub struct MemoryBudget {
    limit_bytes: usize,
    used_bytes: Arc<AtomicUsize>,
}

impl MemoryBudget {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, used_bytes: Arc::default() }
    }

    /// Counts the bytes either way, and gives the limit if they do not fit in it.
    fn take(&self, bytes: usize) -> Option<usize> {
        let used = self.used_bytes.fetch_add(bytes, Relaxed) + bytes;
        (used > self.limit_bytes).then_some(self.limit_bytes)
    }
}

/// One link's part. A link reads from its first moment, before its node has given it an allowance.
#[derive(Clone, Default)]
pub(super) struct Account(Arc<Mutex<Balance>>);

#[derive(Default)]
struct Balance {
    bytes: usize,
    allowance: Option<MemoryBudget>,
}

impl Account {
    fn balance(&self) -> MutexGuard<'_, Balance> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub fn set_budget(&self, allowance: &MemoryBudget) {
        let mut balance = self.balance();
        assert!(balance.allowance.is_none(), "a link has one allowance");
        allowance.take(balance.bytes);
        balance.allowance = Some(allowance.clone());
    }

    /// Also gives the limit, if it is now exceeded.
    pub fn reserve(&self, bytes: usize) -> (Reservation, Option<usize>) {
        let mut balance = self.balance();
        balance.bytes += bytes;
        let exceeded = balance.allowance.as_ref().and_then(|allowance| allowance.take(bytes));
        (Reservation { bytes, account: self.clone() }, exceeded)
    }
}

/// Memory that counts against a peer's allowance until this is dropped.
#[must_use = "it counts only while it is kept"]
pub struct Reservation {
    bytes: usize,
    account: Account,
}

impl Reservation {
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut balance = self.account.balance();
        balance.bytes -= self.bytes;
        balance
            .allowance
            .as_ref()
            .map(|allowance| allowance.used_bytes.fetch_sub(self.bytes, Relaxed));
    }
}
