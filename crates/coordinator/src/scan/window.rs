//! How many positions of a pass may be in flight.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// By Little's law, keeping in flight what finishes in this long makes a batch take this long:
/// enough to hide a dozen round trips, and little to lose in a crash.
const HORIZON: Duration = Duration::from_secs(3);
const FLOOR: usize = 16;
/// The floor for many scans that go round together.
const SHARED_FLOOR: usize = 4;
/// After an epoch breaks, the floor takes this long to come back.
const RECOVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Window {
    /// Of the site with the most. A position's four chunks keep two of them fed.
    pub worker_threads: usize,
    finished: VecDeque<Instant>,
    /// When an epoch last broke, and how much was finishing then.
    last_break: Option<(Instant, usize)>,
}

impl Window {
    pub fn count_finished(&mut self) {
        self.finished.push_back(Instant::now());
    }

    pub fn count_break(&mut self) {
        if self.last_break.is_none_or(|(at, _)| at.elapsed() > HORIZON) {
            self.last_break = Some((Instant::now(), self.lately_finished()));
        }
    }

    /// The floor keeps workers busy when batches are slow, but it makes each take longer. If that
    /// is longer than an epoch lasts, none ever finishes, so a break takes the floor away.
    pub fn size(&mut self) -> usize {
        let floor = FLOOR + self.worker_threads / 2;
        let floor = match self.last_break.map(|(at, before)| (at.elapsed(), before)) {
            Some((since, before)) if since < 2 * HORIZON => before,
            Some((since, _)) if since < RECOVERY => {
                (floor as f64 * since.div_duration_f64(RECOVERY)) as usize
            }
            _ => floor,
        };
        self.lately_finished().max(floor).max(2)
    }

    /// How much of the window `scans` that go round together may take. A position is that many
    /// times the work, so fewer keep the workers busy, and workers can keep their chunks at hand.
    pub fn room_for(&self, scans: usize) -> usize {
        let floor = (FLOOR / scans.max(1)).max(SHARED_FLOOR) + self.worker_threads / 2;
        self.finished.len().max(floor)
    }

    fn lately_finished(&mut self) -> usize {
        while self.finished.front().is_some_and(|at| at.elapsed() > HORIZON) {
            self.finished.pop_front();
        }
        self.finished.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_break_with_nothing_finishing_narrows_the_window_for_a_while() {
        let mut window = Window::default();
        window.count_break();
        assert_eq!(window.size(), 2);
        (0..5).for_each(|_| window.count_finished());
        assert_eq!(window.size(), 5);
        tokio::time::advance(RECOVERY).await;
        assert_eq!(window.size(), FLOOR);
    }
}
