//! Spreads the messages of long scans over time while others are in a hurry.
//!
//! TCP sends a long message in one burst, which then waits in the network with everything that follows it. No
//! sender can reorder that queue. So a link that has been [asked to](crate::Sender::make_way) sends its frames that
//! [give way](crate::Precedence::GivesWay) only a little faster than they have lately been arriving. That needs no
//! estimate of the link's capacity: `journal/look-ups.md` has the measurements.

use std::time::Duration;

use tokio::time::Instant;

/// How long one request to make way lasts. It covers the usual pauses between a look-up's rounds.
const PACING_TIME: Duration = Duration::from_secs(3);
/// The time over which the rate of those frames is averaged. Tuned: it holds several of a week's large rounds.
const AVERAGING_TIME: Duration = Duration::from_secs(2);
/// The pace is this many times that rate, so it stays within a link that is up to two thirds full. Derived: no frame
/// then waits for longer than ln 3 times the [`AVERAGING_TIME`], unless shorter ones overtake it.
const PACE_PER_RATE: f64 = 1.5;
/// The pace is never lower, so that a rare long frame is not held up for nothing.
const MIN_BYTES_PER_SECOND: f64 = 2e6;
/// Pieces that are late catch up by at most this much, which is a few ticks of the timer.
const MAX_BURST_TIME: Duration = Duration::from_millis(5);

/// Whether a link paces its frames that give way, and how fast.
#[derive(Default)]
pub(super) struct Pace {
    until: Option<Instant>,
    /// The bytes of those frames so far, each weighted by its age, as of some moment.
    recent: Option<(f64, Instant)>,
    next_piece: Option<Instant>,
}

impl Pace {
    /// Paces for a while from now. Returns whether that extends the pacing by much.
    pub(super) fn renew(&mut self, now: Instant) -> bool {
        let is_due = self.until.is_none_or(|until| until < now + PACING_TIME * 2 / 3);
        if is_due {
            self.until = Some(now + PACING_TIME);
        }
        is_due
    }

    /// Counts a frame that has been queued.
    pub(super) fn count(&mut self, bytes: usize, now: Instant) {
        self.recent = Some((self.recent_bytes(now) + bytes as f64, now));
        if self.is_on(now) {
            metrics::counter!("cofit_paced_messages_total").increment(1);
        }
    }

    pub(super) fn is_on(&self, now: Instant) -> bool {
        self.until.is_some_and(|until| now < until)
    }

    fn recent_bytes(&self, now: Instant) -> f64 {
        let weight = |at: Instant| (-(now - at).div_duration_f64(AVERAGING_TIME)).exp();
        self.recent.map_or(0.0, |(bytes, at)| bytes * weight(at))
    }

    /// Returns the time for which the next piece must wait, if it must.
    pub(super) fn held_until(&self, now: Instant) -> Option<Instant> {
        self.next_piece.filter(|&due| now < due && self.is_on(now))
    }

    /// Notes that a piece has left.
    pub(super) fn spend(&mut self, bytes: usize, now: Instant) {
        if self.is_on(now) {
            let rate = PACE_PER_RATE * self.recent_bytes(now) / AVERAGING_TIME.as_secs_f64();
            let time = Duration::from_secs_f64(bytes as f64 / rate.max(MIN_BYTES_PER_SECOND));
            let lateness = self.next_piece.map_or(Duration::ZERO, |due| now - due);
            self.next_piece = Some(now - lateness.min(MAX_BURST_TIME) + time);
        }
    }
}
