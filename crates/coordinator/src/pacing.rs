//! Slows down the tasks that go through many scans whenever the ledger changes.

use std::time::Duration;

/// The pause for every hundred scans. Going through them takes under a hundredth of it.
const PAUSE_PER_HUNDRED_SCANS: Duration = Duration::from_millis(10);
/// The longest pause, which is also the longest that it delays a cancel.
const MAX_PAUSE: Duration = Duration::from_millis(500);

/// Pauses after a walk through this many `scans`, so that the next walk serves many changes. Otherwise a
/// thousand scans, which make thousands of changes, would cost their number squared.
pub(crate) async fn pause_after_walk(scans: usize) {
    if scans >= 100 {
        tokio::time::sleep(MAX_PAUSE.min(PAUSE_PER_HUNDRED_SCANS * (scans / 100) as u32)).await;
    }
}
