//! Gives a look-up a core of its own, by slowing the long scans' threads while it computes.
//!
//! A look-up has threads of its own, and would otherwise share each core equally with those of the long scans.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

/// A thread stands still for at most this many steps at a time, and then computes for [`MIN_WORK_TIME`]. So it
/// cannot keep a look-up waiting for something that it is preparing, and no stream of look-ups stops a long scan.
const MAX_PAUSE_STEPS: usize = 30;
const PAUSE_STEP: Duration = Duration::from_millis(1);
/// Kernels offer a pause after each sparse record, which takes only microseconds.
const MIN_WORK_TIME: Duration = Duration::from_millis(3);

/// Counts the threads that compute.
pub(crate) struct Precedence {
    cores: usize,
    /// The threads of either kind, without those that stand still.
    running: AtomicUsize,
    look_ups: AtomicUsize,
}

impl Precedence {
    pub(crate) fn new(cores: usize) -> Arc<Self> {
        Arc::new(Self { cores, running: 0.into(), look_ups: 0.into() })
    }

    /// Runs kernels on this thread. Unless that `is_look_up`, they pause while look-ups need its core.
    pub(crate) fn run<T>(self: &Arc<Self>, is_look_up: bool, work: impl FnOnce() -> T) -> T {
        self.running.fetch_add(1, SeqCst);
        self.look_ups.fetch_add(is_look_up.into(), SeqCst);
        let (this, resumed) = (self.clone(), Cell::new(None::<Instant>));
        let pause = move || {
            if resumed.get().is_none_or(|at| at.elapsed() >= MIN_WORK_TIME) {
                resumed.set(this.give_way().then(Instant::now));
            }
        };
        let result = match is_look_up {
            true => work(),
            false => cofit_kernels::with_pauses(pause, work),
        };
        self.look_ups.fetch_sub(is_look_up.into(), SeqCst);
        self.running.fetch_sub(1, SeqCst);
        result
    }

    /// Stands still for a moment if a look-up lacks a core. Returns whether it did.
    fn give_way(&self) -> bool {
        let leave = |running| (running > self.cores).then(|| running - 1);
        if self.look_ups.load(SeqCst) == 0
            || self.running.fetch_update(SeqCst, SeqCst, leave).is_err()
        {
            return false;
        }
        for _ in (0..MAX_PAUSE_STEPS).take_while(|_| self.running.load(SeqCst) >= self.cores) {
            std::thread::sleep(PAUSE_STEP);
        }
        self.running.fetch_add(1, SeqCst);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_scan_gives_way_only_to_a_look_up_that_lacks_a_core_and_then_goes_on() {
        for (cores, is_look_up, gives_way) in [(1, true, true), (2, true, false), (1, false, false)]
        {
            let all = Precedence::new(cores);
            assert_eq!(all.run(is_look_up, || all.run(false, || all.give_way())), gives_way);
            assert_eq!([&all.running, &all.look_ups].map(|count| count.load(SeqCst)), [0, 0]);
        }
    }
}
