//! Spreads long messages over time while short ones are in a hurry.
//!
//! TCP sends a long message in one burst, which then waits in the network with everything that follows it. No
//! sender can reorder that queue. So a link that has been [asked to](super::Sender::make_way) sends its frames that
//! [give way](Frame::giving_way) in pieces, and only a little faster than they have lately been arriving. That
//! needs no estimate of the link's capacity: `journal/look-ups.md` has the measurements.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::time::Instant;

use super::Reservation;
use crate::frame::{Frame, PIECE_BYTES, PIECE_PREFIX, PREFIX_BYTES};

/// How long one request to make way lasts. It covers the usual pauses between a look-up's rounds.
const PACING_TIME: Duration = Duration::from_secs(3);
/// The time over which the rate of long frames is averaged. Tuned: it holds several of a week's large rounds.
const AVERAGING_TIME: Duration = Duration::from_secs(2);
/// The pace is this many times that rate, so it stays within a link that is up to two thirds full. Derived: no frame
/// then waits for longer than ln 3 times the [`AVERAGING_TIME`].
const PACE_PER_RATE: f64 = 1.5;
/// The pace is never lower, so that a rare long frame is not held up for nothing.
const MIN_BYTES_PER_SECOND: f64 = 2e6;

/// Whether a link paces its long frames, and how fast.
#[derive(Default)]
pub(super) struct Pace {
    until: Option<Instant>,
    /// The bytes of the long frames so far, each weighted by its age, as of some moment.
    recent: Option<(f64, Instant)>,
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

    /// Counts a long frame, and returns whether it is paced.
    pub(super) fn count(&mut self, bytes: usize, now: Instant) -> bool {
        self.recent = Some((self.recent_bytes(now) + bytes as f64, now));
        self.is_on(now)
    }

    fn is_on(&self, now: Instant) -> bool {
        self.until.is_some_and(|until| now < until)
    }

    fn recent_bytes(&self, now: Instant) -> f64 {
        let weight = |at: Instant| (-(now - at).div_duration_f64(AVERAGING_TIME)).exp();
        self.recent.map_or(0.0, |(bytes, at)| bytes * weight(at))
    }

    /// Returns the time from one piece to the next.
    pub(super) fn piece_time(&self, now: Instant) -> Duration {
        let rate = PACE_PER_RATE * self.recent_bytes(now) / AVERAGING_TIME.as_secs_f64();
        let time = Duration::from_secs_f64(PIECE_BYTES as f64 / rate.max(MIN_BYTES_PER_SECOND));
        if self.is_on(now) { time } else { Duration::ZERO }
    }
}

/// The frames that are being written in pieces.
#[derive(Default)]
pub(super) struct PieceWriter {
    frames: VecDeque<(Frame, Reservation)>,
    /// The bytes of the first that have been written.
    written: usize,
    /// When the next piece is due, if there is one. Pieces that a full stream has held up stay due, so other frames
    /// cannot starve them.
    pub(super) due: Option<Instant>,
}

impl PieceWriter {
    pub(super) fn push(&mut self, frame: Frame, reservation: Reservation) {
        metrics::counter!("cofit_paced_messages_total").increment(1);
        self.frames.push_back((frame, reservation));
        self.due.get_or_insert_with(Instant::now);
    }

    /// Writes the pieces that are due, and returns how much of their frames that was.
    pub(super) async fn write_due(
        &mut self,
        mut output: impl AsyncWrite + Unpin,
        piece_time: Duration,
    ) -> io::Result<usize> {
        let (now, mut bytes) = (Instant::now(), 0);
        while let Some((due, (frame, _))) = self.due.zip(self.frames.front())
            && (due <= now || piece_time.is_zero())
        {
            let end = frame.size_bytes().min(self.written.max(PREFIX_BYTES) + PIECE_BYTES);
            output.write_all(&PIECE_PREFIX).await?;
            output.write_all(&frame.bytes()[self.written..end]).await?;
            bytes += end - std::mem::replace(&mut self.written, end);
            if end == frame.size_bytes() {
                self.frames.pop_front();
                self.written = 0;
            }
            self.due = (!self.frames.is_empty()).then(|| due + piece_time);
        }
        Ok(bytes)
    }
}
