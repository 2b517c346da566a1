//! Limits the memory that one peer can make a node hold, over all of that peer's links.
//!
//! A link counts its own frames, and the node adds whatever it keeps on the peer's behalf. The link
//! that exceeds the budget is ended. That frees its memory, and needs no special recovery, because
//! every node already recovers from a lost link.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

/// A limit on the memory held for one peer. Clones share the limit and the count.
#[derive(Clone)]
pub struct MemoryBudget {
    limit_bytes: usize,
    used_bytes: Arc<AtomicUsize>,
    /// The pool that the peer shares with others, if it has one.
    pool: Option<Arc<MemoryPool>>,
}

/// Keeps any number of peers to 1.75 times the limit of one. The default limit is half of a node's memory, so an
/// eighth is left.
///
/// Once they hold one and a half times that limit, each may keep only an equal share of another quarter. So no
/// single peer can cut another off, and several can cut off only one that holds more than its share.
#[derive(Default)]
pub struct MemoryPool {
    used_bytes: AtomicUsize,
    peers: AtomicUsize,
}

impl MemoryPool {
    /// Sets the number of peers that may use the pool.
    pub fn set_peers(&self, count: usize) {
        self.peers.store(count, Relaxed);
    }

    /// Counts `bytes`, and returns what is now left of one peer's `limit_bytes`.
    fn take(&self, bytes: usize, limit_bytes: usize) -> usize {
        match self.used_bytes.fetch_add(bytes, Relaxed) + bytes
            > limit_bytes.saturating_add(limit_bytes / 2)
        {
            true => limit_bytes / 4 / self.peers.load(Relaxed).max(1),
            false => limit_bytes,
        }
    }
}

/// Counts bytes against a pool until it is dropped.
struct PoolCharge {
    pool: Arc<MemoryPool>,
    bytes: usize,
}

impl Drop for PoolCharge {
    fn drop(&mut self) {
        self.pool.used_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

/// Makes memory that several links hold, such as a total that all sites are sent, count only once in a pool.
#[derive(Default)]
pub struct SharedCharge(Mutex<Weak<PoolCharge>>);

impl SharedCharge {
    fn join(&self, pool: &Arc<MemoryPool>, bytes: usize) -> Arc<PoolCharge> {
        let mut known = self.0.lock().expect("nothing panics under this lock");
        known.upgrade().unwrap_or_else(|| {
            pool.used_bytes.fetch_add(bytes, Relaxed);
            let charge = Arc::new(PoolCharge { pool: pool.clone(), bytes });
            *known = Arc::downgrade(&charge);
            charge
        })
    }
}

impl MemoryBudget {
    /// Creates an unused budget of `limit_bytes`.
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, used_bytes: Arc::default(), pool: None }
    }

    /// Creates an unused budget of `limit_bytes`, which also counts against `pool`.
    pub fn within(limit_bytes: usize, pool: &Arc<MemoryPool>) -> Self {
        Self { pool: Some(pool.clone()), ..Self::new(limit_bytes) }
    }

    /// Counts `bytes` whether or not they fit, and returns the limit if it is now exceeded. The pool
    /// counts `pooled_bytes` of them.
    fn take(&self, bytes: usize, pooled_bytes: usize) -> Option<usize> {
        let used = self.used_bytes.fetch_add(bytes, Relaxed) + bytes;
        let limit = self
            .pool
            .as_ref()
            .map_or(self.limit_bytes, |it| it.take(pooled_bytes, self.limit_bytes));
        (used > limit).then_some(limit)
    }

    fn release(&self, bytes: usize, pooled_bytes: usize) {
        self.used_bytes.fetch_sub(bytes, Relaxed);
        self.pool.as_ref().map(|pool| pool.used_bytes.fetch_sub(pooled_bytes, Relaxed));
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
        budget.take(state.bytes, state.bytes);
        state.budget = Some(budget.clone());
    }

    /// Returns the budget's limit, if the link has one yet.
    pub(super) fn limit_bytes(&self) -> Option<usize> {
        self.state().budget.as_ref().map(|budget| budget.limit_bytes)
    }

    /// Counts `bytes`, and also returns the budget's limit if it is now exceeded.
    pub(super) fn reserve(
        &self,
        bytes: usize,
        shared: Option<&SharedCharge>,
    ) -> (Reservation, Option<usize>) {
        let mut state = self.state();
        state.bytes += bytes;
        let budget = state.budget.as_ref();
        let charge = shared.and_then(|shared| Some(shared.join(budget?.pool.as_ref()?, bytes)));
        let reservation = Reservation { bytes, usage: self.clone(), charge };
        let exceeded = budget.and_then(|budget| budget.take(bytes, reservation.pooled_bytes()));
        (reservation, exceeded)
    }
}

/// Memory that counts against a peer's [`MemoryBudget`] until this value is dropped.
#[must_use = "it counts only while it is kept"]
pub struct Reservation {
    bytes: usize,
    usage: LinkUsage,
    /// Counts the bytes in the pool, if other links may hold them too.
    charge: Option<Arc<PoolCharge>>,
}

impl Reservation {
    fn pooled_bytes(&self) -> usize {
        if self.charge.is_some() { 0 } else { self.bytes }
    }

    /// Returns the number of bytes that are reserved.
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut state = self.usage.state();
        state.bytes -= self.bytes;
        state.budget.as_ref().inspect(|budget| budget.release(self.bytes, self.pooled_bytes()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_pool_spares_a_peer_within_its_share() {
        let pool = Arc::<MemoryPool>::default();
        pool.set_peers(5);
        let [a, b, c] = [(); 3].map(|()| MemoryBudget::within(100, &pool));
        assert_eq!([a.take(100, 100), b.take(50, 50), c.take(5, 5)], [None; 3]);
        assert_eq!(b.take(1, 1), Some(5));
        b.release(51, 51);
        assert_eq!(c.take(40, 40), None);
    }

    #[test]
    fn a_frame_that_many_links_hold_counts_once_in_the_pool() {
        let (pool, frame) = (Arc::<MemoryPool>::default(), SharedCharge::default());
        let mut held = Vec::from_iter((0..20).map(|_| {
            let link = LinkUsage::default();
            link.set_budget(&MemoryBudget::within(100, &pool));
            link.reserve(90, Some(&frame))
        }));
        while !held.is_empty() {
            assert_eq!(pool.used_bytes.load(Relaxed), 90);
            assert_eq!(held.remove(0).1, None);
        }
        assert_eq!(pool.used_bytes.load(Relaxed), 0);
    }
}
