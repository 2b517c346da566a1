//! Keeps a worker within its `memory_mb`.
//!
//! What exists is [counted by the allocator](cofit_core::allocation), whoever holds it. Work reserves what it is
//! about to allocate. If that does not fit, the caches give way, and then the work waits for other work to end.
//!
//! A request passes through two [stages](Stage), and waits only for reservations that need nothing from it. So
//! there is no deadlock. Once nothing is left to wait for, it goes ahead: the gateway has made sure that it
//! [fits alone](crate::memory_needs). `journal/worker-memory.md` has the alternatives.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use cofit_core::allocation::allocated_bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::memory_needs::WorkerMemory;
use super::purging::Purging;

/// Something that holds memory only to save time.
pub(crate) trait Cache: Send + Sync {
    /// Drops one entry of this `cost`, and returns whether it had any.
    fn evict(&self, cost: Cost) -> bool;
}

/// What it costs to make an entry of a [`Cache`] again. Only the lowest is paid where waiting would do.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Cost {
    /// A read or an allocation.
    Low,
    /// Some work, once.
    Medium,
    /// Some work for every chunk, while the memory is short.
    High,
}

/// What a reservation is for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Stage {
    /// A request's records, which it holds until its runs have ended.
    Read,
    /// A computation, which ends without any further reservation.
    Run,
    /// What may stand still for any time, such as reading ahead. Nothing waits for it.
    Idle,
}

/// A worker's memory.
pub(crate) struct MemoryBudget {
    /// The most that may be allocated and reserved together.
    pub limit_bytes: usize,
    allocated_bytes: Box<dyn Fn() -> usize + Send + Sync>,
    purging: Option<Purging>,
    reserved: Mutex<Reserved>,
    released: Notify,
    /// Those who wait for a read, and for a run, take turns. So small needs cannot starve a large one.
    turns: [tokio::sync::Mutex<()>; 2],
    caches: Mutex<Vec<Weak<dyn Cache>>>,
    has_warned: AtomicBool,
}

/// The reservations of each stage.
#[derive(Default)]
struct Reserved {
    bytes: [usize; 3],
    counts: [usize; 3],
    /// The largest run that any of the reads may need. Further reads leave room for it.
    headroom_bytes: usize,
}

/// Some memory that is about to be allocated. Dropping it ends its stage.
pub(crate) struct Reservation {
    budget: Arc<MemoryBudget>,
    stage: Stage,
    bytes: usize,
}

/// The first place in the queue for runs.
pub(crate) struct RunTurn<'a> {
    budget: &'a Arc<MemoryBudget>,
    _turn: tokio::sync::MutexGuard<'a, ()>,
}

impl MemoryBudget {
    /// Creates the budget of a process that has `memory_bytes` in all.
    pub(crate) fn of_process(memory_bytes: usize) -> Arc<Self> {
        let purging = Some(Purging::new(memory_bytes));
        Self::new(WorkerMemory::budget_bytes(memory_bytes), purging, allocated_bytes)
    }

    pub(crate) fn new(
        limit_bytes: usize,
        purging: Option<Purging>,
        allocated_bytes: impl Fn() -> usize + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (reserved, released, turns, caches, has_warned) = Default::default();
        let allocated_bytes = Box::new(allocated_bytes);
        Arc::new(Self {
            limit_bytes,
            allocated_bytes,
            purging,
            reserved,
            released,
            turns,
            caches,
            has_warned,
        })
    }

    /// Makes `cache` give way to reservations, for as long as it exists.
    pub(crate) fn register(&self, cache: &Arc<impl Cache + 'static>) {
        let mut caches = self.caches.lock();
        caches.retain(|cache| cache.strong_count() > 0);
        caches.push(Arc::downgrade(cache) as _);
    }

    /// Reserves `bytes` for a request's records, once that leaves room for its runs of up to `run_bytes`.
    pub(crate) async fn reserve_read(
        self: &Arc<Self>,
        bytes: usize,
        run_bytes: usize,
    ) -> Reservation {
        let _turn = self.turns[Stage::Read as usize].lock().await;
        self.reserve(Stage::Read, bytes, run_bytes).await
    }

    /// Waits for the earlier runs to get their memory. Until then the caller must hold nothing that they could evict.
    pub(crate) async fn run_turn(self: &Arc<Self>) -> RunTurn<'_> {
        RunTurn { budget: self, _turn: self.turns[Stage::Run as usize].lock().await }
    }

    /// Reserves `bytes` for optional work, if nothing waits and cheap evictions leave `spare_bytes` beyond them.
    pub(crate) fn try_reserve(
        self: &Arc<Self>,
        stage: Stage,
        bytes: usize,
        spare_bytes: usize,
    ) -> Option<Reservation> {
        let _turn = self.turns[Stage::Run as usize].try_lock().ok()?;
        self.reserve_evicting(Cost::Low, stage, bytes, spare_bytes)
    }

    /// Starts to count some memory that is outside the allocator: see [`Reservation::grow`].
    pub(crate) fn empty_charge(self: &Arc<Self>) -> Reservation {
        self.add(&mut self.reserved.lock(), Stage::Idle, 0, 0)
    }

    /// Makes room for whatever has been allocated without a reservation, such as messages and imports.
    pub(crate) fn trim(&self) {
        let exceeds =
            |more: usize| (self.allocated_bytes)().saturating_add(more) > self.limit_bytes;
        let reserved_bytes = self.reserved.lock().bytes.iter().sum();
        while exceeds(reserved_bytes) && self.evict(Cost::Low) {}
        while exceeds(0) && self.evict(Cost::High) {}
    }

    /// Does what [`Self::trim`] does, and chooses again how soon freed memory is returned.
    pub(crate) fn review(&self) {
        self.trim();
        let reserved = self.reserved.lock();
        self.purging.iter().for_each(|purging| purging.review(reserved.bytes.iter().sum()));
    }

    async fn reserve(
        self: &Arc<Self>,
        stage: Stage,
        bytes: usize,
        later_bytes: usize,
    ) -> Reservation {
        loop {
            let released = self.released.notified();
            let [reads, runs, _] = self.reserved.lock().counts;
            let is_alone = runs == 0 && (stage == Stage::Run || reads == 0);
            if let Some(reservation) = self.reserve_evicting(Cost::Low, stage, bytes, later_bytes) {
                return reservation;
            } else if is_alone {
                break;
            }
            metrics::counter!("cofit_worker_memory_waits_total").increment(1);
            released.await;
        }
        self.reserve_evicting(Cost::High, stage, bytes, later_bytes).unwrap_or_else(|| {
            if !self.has_warned.swap(true, Relaxed) {
                tracing::warn!("this worker may take more than its memory; raise `memory_mb`");
            }
            self.add(&mut self.reserved.lock(), stage, bytes, later_bytes)
        })
    }

    /// Evicts entries of up to this `cost` until `bytes` fit, and leave `later_bytes` once the runs have ended.
    fn reserve_evicting(
        self: &Arc<Self>,
        cost: Cost,
        stage: Stage,
        bytes: usize,
        later_bytes: usize,
    ) -> Option<Reservation> {
        loop {
            let mut reserved = self.reserved.lock();
            let [reads, runs, idle] = reserved.bytes;
            let later = match stage {
                // A lone request's runs make their own room.
                Stage::Read if reserved.counts[Stage::Read as usize] == 0 => 0,
                Stage::Run => later_bytes,
                Stage::Read | Stage::Idle => later_bytes.max(reserved.headroom_bytes),
            };
            let parts = [(self.allocated_bytes)(), reads, idle, bytes, runs.max(later)];
            if parts.into_iter().fold(0, usize::saturating_add) <= self.limit_bytes {
                return Some(self.add(&mut reserved, stage, bytes, later_bytes));
            }
            drop(reserved);
            self.evict(cost).then_some(())?;
        }
    }

    fn add(
        self: &Arc<Self>,
        reserved: &mut Reserved,
        stage: Stage,
        bytes: usize,
        later_bytes: usize,
    ) -> Reservation {
        reserved.bytes[stage as usize] += bytes;
        reserved.counts[stage as usize] += 1;
        if stage == Stage::Read {
            reserved.headroom_bytes = reserved.headroom_bytes.max(later_bytes);
        }
        if let Some(purging) = &self.purging {
            purging.prepare_for((self.allocated_bytes)(), reserved.bytes.iter().sum());
        }
        Reservation { budget: self.clone(), stage, bytes }
    }

    /// Drops the cheapest entry, unless that costs more than `most`.
    fn evict(&self, most: Cost) -> bool {
        let caches = Vec::from_iter(self.caches.lock().iter().filter_map(Weak::upgrade));
        let mut costs = [Cost::Low, Cost::Medium, Cost::High].into_iter().filter(|&it| it <= most);
        costs.any(|cost| caches.iter().any(|cache| cache.evict(cost)))
    }
}

impl RunTurn<'_> {
    /// Reserves `bytes` for a computation.
    pub(crate) async fn reserve(self, bytes: usize) -> Reservation {
        self.budget.reserve(Stage::Run, bytes, 0).await
    }
}

impl Reservation {
    /// Adds `bytes` that are in use already.
    pub(crate) fn grow(&mut self, bytes: usize) {
        self.budget.reserved.lock().bytes[self.stage as usize] += bytes;
        self.bytes += bytes;
    }

    /// Notes that the memory has been allocated, and so counts by itself. The stage goes on.
    pub(crate) fn mark_allocated(&mut self) {
        self.budget.reserved.lock().bytes[self.stage as usize] -= std::mem::take(&mut self.bytes);
        self.budget.released.notify_waiters();
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut reserved = self.budget.reserved.lock();
        reserved.bytes[self.stage as usize] -= self.bytes;
        reserved.counts[self.stage as usize] -= 1;
        if reserved.counts[Stage::Read as usize] == 0 {
            reserved.headroom_bytes = 0;
        }
        drop(reserved);
        self.budget.released.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::atomic::AtomicUsize;

    use futures::FutureExt;

    use super::*;

    /// Stands for the allocator and the caches. Each entry takes 10 bytes.
    #[derive(Default)]
    struct Heap {
        entries: Mutex<Vec<Cost>>,
        other_bytes: AtomicUsize,
    }

    impl Cache for Heap {
        fn evict(&self, cost: Cost) -> bool {
            let mut entries = self.entries.lock();
            entries.iter().position(|&it| it == cost).map(|at| entries.remove(at)).is_some()
        }
    }

    /// Returns a budget of 100 bytes, whose caches have this many entries of a low and of a high cost.
    fn budget(low: usize, high: usize) -> (Arc<MemoryBudget>, Arc<Heap>) {
        let heap = Arc::new(Heap::default());
        *heap.entries.lock() = [vec![Cost::High; high], vec![Cost::Low; low]].concat();
        let counted = heap.clone();
        let allocated =
            move || 10 * counted.entries.lock().len() + counted.other_bytes.load(Relaxed);
        let budget = MemoryBudget::new(100, None, allocated);
        budget.register(&heap);
        (budget, heap)
    }

    async fn run(budget: &Arc<MemoryBudget>, bytes: usize) -> Reservation {
        budget.run_turn().await.reserve(bytes).await
    }

    #[test]
    fn a_run_evicts_what_is_cheap_and_then_waits_before_it_evicts_what_is_dear() {
        let (budget, heap) = budget(4, 4);
        let first = run(&budget, 40).now_or_never().unwrap();
        assert_eq!(heap.entries.lock().len(), 6);
        let (mut large, mut small) = (pin!(run(&budget, 80)), pin!(run(&budget, 1)));
        assert!((&mut large).now_or_never().is_none() && (&mut small).now_or_never().is_none());
        assert!(*heap.entries.lock() == [Cost::High; 4]);
        drop(first);
        let _large = large.now_or_never().unwrap();
        assert_eq!(heap.entries.lock().len(), 2);
    }

    #[test]
    fn reads_leave_room_for_the_largest_run_that_waits() {
        let (budget, heap) = budget(0, 0);
        let mut first = budget.reserve_read(30, 50).now_or_never().unwrap();
        heap.other_bytes.store(30, Relaxed);
        first.mark_allocated();
        let mut second = pin!(budget.reserve_read(30, 1));
        assert!((&mut second).now_or_never().is_none());
        assert!(budget.try_reserve(Stage::Idle, 30, 0).is_none());
        drop(run(&budget, 50).now_or_never().unwrap());
        drop(first);
        assert!(second.now_or_never().is_some());
    }

    #[test]
    fn nothing_waits_for_idle_work_or_for_more_than_there_is() {
        let (budget, _heap) = budget(0, 0);
        let _idle = budget.try_reserve(Stage::Idle, 60, 40).unwrap();
        let _read = budget.reserve_read(200, 200).now_or_never().unwrap();
        assert!(run(&budget, 200).now_or_never().is_some());
    }

    #[test]
    fn the_caches_make_way_for_memory_that_nobody_has_reserved() {
        let (budget, heap) = budget(4, 4);
        heap.other_bytes.store(70, Relaxed);
        budget.trim();
        assert!(*heap.entries.lock() == [Cost::High; 3]);
    }
}
