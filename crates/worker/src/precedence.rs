//! Gives an urgent request a core of its own, by stopping the threads of less urgent ones while it computes.
//!
//! Each [`Rank`] has threads of its own, which would otherwise share the cores equally.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// A thread stands still for at most this long at a time, and then computes for [`MIN_WORK_TIME`]. So it cannot
/// keep an urgent request waiting for something that it is preparing, and no stream of them stops a long scan.
const MAX_PAUSE: Duration = Duration::from_millis(30);
/// Kernels offer a pause after each sparse record, which takes only microseconds.
const MIN_WORK_TIME: Duration = Duration::from_millis(3);

/// Says which threads go first. An earlier one does.
#[derive(Clone, Copy)]
pub(crate) enum Rank {
    LookUp,
    FewRows,
    Bulk,
}

/// Counts the threads that compute.
pub(crate) struct Precedence {
    cores: usize,
    /// The threads of each rank, without those that stand still.
    running: [AtomicUsize; 3],
    /// Is held while a thread decides whether to stand still, or makes room for one that does.
    deciding: Mutex<()>,
    room: Condvar,
}

/// Counts one thread until it is dropped.
pub(crate) struct RunningThread {
    all: Arc<Precedence>,
    rank: Rank,
    /// When it last went on although it had no core.
    forced: Cell<Option<Instant>>,
}

impl Precedence {
    pub(crate) fn new(cores: usize) -> Arc<Self> {
        let (running, deciding, room) = Default::default();
        Arc::new(Self { cores, running, deciding, room })
    }

    /// Runs kernels on this thread. They pause while threads of an earlier rank need its core.
    pub(crate) fn run<T>(self: &Arc<Self>, rank: Rank, work: impl FnOnce() -> T) -> T {
        let thread = self.enter(rank);
        cofit_kernels::with_pauses(move || _ = thread.pause(), work)
    }

    pub(crate) fn enter(self: &Arc<Self>, rank: Rank) -> RunningThread {
        self.running[rank as usize].fetch_add(1, SeqCst);
        RunningThread { all: self.clone(), rank, forced: Cell::new(None) }
    }

    /// Returns whether `further` threads of this `rank` would take a core from one of an earlier rank.
    fn is_crowded(&self, rank: Rank, further: usize) -> bool {
        let count = |rank: usize| self.running[rank].load(SeqCst);
        let earlier: usize = (0..rank as usize).map(count).sum();
        earlier > 0 && earlier + count(rank as usize) + further > self.cores
    }
}

impl RunningThread {
    /// Stands still for a moment if a thread of an earlier rank lacks a core. Returns whether it did.
    pub(crate) fn pause(&self) -> bool {
        let &Self { ref all, rank, ref forced } = self;
        if !all.is_crowded(rank, 0) || forced.get().is_some_and(|at| at.elapsed() < MIN_WORK_TIME) {
            return false;
        }
        let mut deciding = all.deciding.lock();
        all.running[rank as usize].fetch_sub(1, SeqCst);
        let wait = all.room.wait_while_for(&mut deciding, |_| all.is_crowded(rank, 1), MAX_PAUSE);
        all.running[rank as usize].fetch_add(1, SeqCst);
        forced.set(wait.timed_out().then(Instant::now));
        true
    }
}

impl Drop for RunningThread {
    fn drop(&mut self) {
        let _deciding = self.all.deciding.lock();
        self.all.running[self.rank as usize].fetch_sub(1, SeqCst);
        self.all.room.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::Rank::{Bulk, FewRows, LookUp};
    use super::*;

    #[test]
    fn a_thread_gives_way_only_to_an_earlier_rank_that_lacks_a_core_and_then_goes_on() {
        for (cores, others, own, gives_way) in [
            (1, &[LookUp][..], Bulk, true),
            (1, &[FewRows], Bulk, true),
            (1, &[LookUp], FewRows, true),
            (1, &[Bulk], Bulk, false),
            (1, &[Bulk, FewRows], LookUp, false),
            (2, &[LookUp], Bulk, false),
            (2, &[LookUp, Bulk], FewRows, false),
            (2, &[LookUp, FewRows], Bulk, true),
        ] {
            let all = Precedence::new(cores);
            let others = Vec::from_iter(others.iter().map(|&rank| all.enter(rank)));
            assert_eq!(all.enter(own).pause(), gives_way);
            drop(others);
            assert!(all.running.iter().all(|count| count.load(SeqCst) == 0));
        }
    }
}
