//! Decides how many batches of a site set may be in flight, much as TCP's congestion window does.
//!
//! The window is measured in slots. One slot is one batch, for all the scans that run it together.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// The time that a batch should take. By Little's law, it does so if the window equals the number
/// of batches that finish in this time. The value is a choice: it hides about a dozen round trips,
/// and a crash loses little work.
const TARGET_LATENCY: Duration = Duration::from_secs(3);
/// The smallest window in normal operation, before the allowance for worker threads. It is chosen,
/// not derived: `journal/shared-pass.md` gives the reasons and the measurements.
const MIN_WINDOW_SLOTS: usize = 16;
/// The smallest share of the window for an analyst with many scans in each slot. It is tuned so
/// that workers read each chunk about once: see `journal/shared-pass.md`.
const MIN_SHARED_SLOTS: usize = 4;
/// How long the minimum window takes to grow back after a job restarts in a new epoch.
const RESTART_RECOVERY_TIME: Duration = Duration::from_secs(60);

/// The recent history from which the window's size is computed.
#[derive(Default)]
pub(crate) struct BatchWindow {
    /// The largest number of worker threads at any site. A slot's four chunks keep two threads
    /// busy.
    pub worker_threads: usize,
    finished: VecDeque<Instant>,
    /// When a job last restarted, and how many slots had recently finished then.
    last_restart: Option<(Instant, usize)>,
}

impl BatchWindow {
    pub(crate) fn count_finished(&mut self) {
        self.finished.push_back(Instant::now());
    }

    pub(crate) fn count_restart(&mut self) {
        if self.last_restart.is_none_or(|(at, _)| at.elapsed() > TARGET_LATENCY) {
            self.last_restart = Some((Instant::now(), self.recently_finished()));
        }
    }

    /// Returns the number of slots that may be in flight.
    ///
    /// The minimum keeps workers busy when batches are slow, but makes each batch take longer. If
    /// batches took longer than epochs last, none would finish, so a restart suspends the minimum.
    pub(crate) fn size(&mut self) -> usize {
        let minimum = MIN_WINDOW_SLOTS + self.worker_threads / 2;
        let minimum = match self.last_restart.map(|(at, before)| (at.elapsed(), before)) {
            Some((since, before)) if since < 2 * TARGET_LATENCY => before,
            Some((since, _)) if since < RESTART_RECOVERY_TIME => {
                (minimum as f64 * since.div_duration_f64(RESTART_RECOVERY_TIME)) as usize
            }
            _ => minimum,
        };
        self.recently_finished().max(minimum).max(2)
    }

    /// Returns how many slots an analyst may use when `scans` scans share each slot.
    ///
    /// A shared slot is that many times the work, so fewer slots keep the workers busy, and their
    /// chunks stay in the workers' caches.
    pub(crate) fn slots_for(&self, scans: usize) -> usize {
        let minimum =
            (MIN_WINDOW_SLOTS / scans.max(1)).max(MIN_SHARED_SLOTS) + self.worker_threads / 2;
        self.finished.len().max(minimum)
    }

    fn recently_finished(&mut self) -> usize {
        while self.finished.front().is_some_and(|at| at.elapsed() > TARGET_LATENCY) {
            self.finished.pop_front();
        }
        self.finished.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_restart_with_nothing_finishing_narrows_the_window_for_a_while() {
        let mut window = BatchWindow::default();
        window.count_restart();
        assert_eq!(window.size(), 2);
        (0..5).for_each(|_| window.count_finished());
        assert_eq!(window.size(), 5);
        tokio::time::advance(RESTART_RECOVERY_TIME).await;
        assert_eq!(window.size(), MIN_WINDOW_SLOTS);
    }
}
