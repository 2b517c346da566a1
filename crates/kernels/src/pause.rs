//! Lets a thread that computes ahead give way to more urgent work, in the middle of a chunk.
//!
//! A chunk takes a large site a second. Smaller pieces would stream the scans' columns more often, so the
//! kernels keep their pieces, and stop between two spans of samples or two sparse records.

use std::cell::RefCell;

thread_local! {
    static PAUSE: RefCell<Option<Box<dyn Fn()>>> = const { RefCell::new(None) };
}

/// Runs `work`, during which this thread's counts and first reads call `pause` every few milliseconds. It may
/// block the thread, which holds no lock then.
pub fn with_pauses<T>(pause: impl Fn() + 'static, work: impl FnOnce() -> T) -> T {
    PAUSE.set(Some(Box::new(pause)));
    let result = work();
    PAUSE.take();
    result
}

/// Calls what [`with_pauses`] was given, if this thread is within it.
pub(crate) fn pause_point() {
    PAUSE.with_borrow(|pause| pause.iter().for_each(|pause| pause()));
}
