//! Estimates how many bytes a link may have in flight without a queue forming in the network.
//!
//! Like TCP Vegas and LEDBAT (RFC 6817), it follows the round trip and not the losses. It takes only the quickest
//! piece of each period, so neither a late thread nor one connection's lost packet passes for a queue.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// The window is never smaller, since a machine that is short of CPU delays every piece as a queue does.
/// At 80 ms it carries 30 Mbit/s, which a week needs: see `journal/the-hard-week.md`.
const MIN_WINDOW_BYTES: usize = 300_000;
const FIRST_WINDOW_BYTES: usize = 400_000;
/// Without a queue, the window is this much larger than what was used of it.
const GROWTH: f64 = 1.25;
/// It grows this fast until it has met its first queue, as in TCP's slow start.
const FIRST_GROWTH: f64 = 2.0;
/// A period lasts a round trip, but at least this long.
const MIN_PERIOD: Duration = Duration::from_millis(20);
/// The path's own round trip is the least of this time, so a longer route or another's queue is accepted after it.
const BASE_MEMORY: Duration = Duration::from_secs(30);

pub(super) struct Window {
    pub bytes: usize,
    /// The periods' least round trips that no later one has undercut, oldest and least first.
    minima: VecDeque<(Instant, Duration)>,
    period: Period,
    pub has_met_queue: bool,
}

struct Period {
    began: Instant,
    acked_bytes: usize,
    least_round_trip: Duration,
}

impl Period {
    fn new(began: Instant) -> Self {
        Self { began, acked_bytes: 0, least_round_trip: Duration::MAX }
    }
}

impl Window {
    pub(super) fn new(now: Instant) -> Self {
        let (minima, period) = (VecDeque::new(), Period::new(now));
        Self { bytes: FIRST_WINDOW_BYTES, minima, period, has_met_queue: false }
    }

    /// Returns the round trip without a queue.
    pub(super) fn base_round_trip(&self) -> Option<Duration> {
        self.minima.front().map(|&(_, round_trip)| round_trip)
    }

    /// Returns the least round trip of the last period.
    pub(super) fn round_trip(&self) -> Option<Duration> {
        self.minima.back().map(|&(_, round_trip)| round_trip)
    }

    /// Notes an acknowledgement of `bytes`. The window aims at a queue of `target`.
    ///
    /// If that ends a period, it returns the bytes a second that were delivered in it.
    pub(super) fn note(
        &mut self,
        bytes: usize,
        round_trip: Duration,
        target: Duration,
        now: Instant,
    ) -> Option<f64> {
        self.period.acked_bytes += bytes;
        self.period.least_round_trip = self.period.least_round_trip.min(round_trip);
        let duration = now - self.period.began;
        if duration < self.period.least_round_trip.max(MIN_PERIOD) {
            return None;
        }
        let Period { acked_bytes, least_round_trip, .. } =
            std::mem::replace(&mut self.period, Period::new(now));
        self.minima.retain(|&(at, least)| now - at < BASE_MEMORY && least < least_round_trip);
        self.minima.push_back((now, least_round_trip));
        let allowed = self.minima[0].1 + target;
        let fitting = acked_bytes as f64 * allowed.div_duration_f64(duration);
        if least_round_trip > allowed {
            self.bytes = (fitting as usize).max(self.bytes / 2).max(MIN_WINDOW_BYTES);
            self.has_met_queue = true;
        } else {
            let growth = if self.has_met_queue { GROWTH } else { FIRST_GROWTH };
            self.bytes = ((growth * fitting) as usize).max(self.bytes);
        }
        Some(acked_bytes as f64 / duration.as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_that_delays_every_piece_still_carries_a_week() {
        let (mut now, target) = (Instant::now(), Duration::from_millis(10));
        let mut window = Window::new(now);
        for millis in [80].into_iter().chain([120; 200]) {
            let round_trip = Duration::from_millis(millis);
            now += round_trip;
            window.note(window.bytes, round_trip, target, now);
        }
        let mbit_per_second = window.bytes as f64 * 8e-6 / 0.12;
        assert!(window.has_met_queue && mbit_per_second > 19.0, "{mbit_per_second}");
    }
}
