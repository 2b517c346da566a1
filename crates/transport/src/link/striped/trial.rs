//! Decides whether a link should have more connections than one, by trying them.
//!
//! A line that is merely full also loses packets and delays messages, and more connections only make that worse.
//! Nothing that the ends can see tells it surely from one that loses packets at random, except whether they help.

use super::loss::Report;

/// More connections are kept if they carry this many times as much as one did.
const MIN_GAIN: f64 = 1.5;
/// One connection's rate is the most that it carried in one of this many heartbeat intervals.
const RATE_TICKS: usize = 4;
/// Less than this in an interval proves nothing, since a direction may have been idle before.
const MIN_PROVING_BYTES: usize = 500_000;
/// With fewer connections than this, as when a proxy allows no more, a trial does not fail.
const MIN_TRIED_CONNECTIONS: usize = 8;
/// A trial fails once messages have been late in this many intervals, without a gain.
const MAX_LATE_TICKS: u32 = 6;
/// After that, the next waits for the first of these numbers of intervals, which doubles up to the second.
const PAUSE_TICKS: [u32; 2] = [30, 480];
/// A link returns to one connection once it has lost few packets for this many intervals.
const RECOVERY_TICKS: u32 = 600;

/// The bytes that a link has delivered in one interval, in each direction.
pub(super) type Delivered = [usize; 2];

#[derive(Default)]
pub(super) struct Trial {
    stage: Stage,
    recent: [Delivered; RATE_TICKS],
    sound_ticks: u32,
    /// The length of the last pause, and what is left of it.
    pause_ticks: u32,
    ticks_to_wait: u32,
}

#[derive(Clone, Copy, Default)]
enum Stage {
    #[default]
    OneConnection,
    Trying {
        before: Delivered,
        late_ticks: u32,
    },
    Proven,
}

impl Trial {
    pub(super) fn wants_more_connections(&self) -> bool {
        !matches!(self.stage, Stage::OneConnection)
    }

    /// Ends a heartbeat interval, given what both ends have `seen`.
    pub(super) fn tick(&mut self, seen: Report, delivered: Delivered, connections: usize) {
        self.recent.rotate_right(1);
        self.recent[0] = delivered;
        self.sound_ticks = if seen.loses_packets { 0 } else { self.sound_ticks.saturating_add(1) };
        self.ticks_to_wait = self.ticks_to_wait.saturating_sub(1);
        let has_gained = |(before, now): (usize, usize)| {
            now >= MIN_PROVING_BYTES && now as f64 >= MIN_GAIN * before as f64
        };
        self.stage = match self.stage {
            _ if self.sound_ticks >= RECOVERY_TICKS => {
                self.pause_ticks = 0;
                Stage::OneConnection
            }
            Stage::OneConnection
                if seen.loses_packets && seen.has_late_messages && self.ticks_to_wait == 0 =>
            {
                let most = |way: usize| self.recent.iter().map(|it| it[way]).max().unwrap_or(0);
                Stage::Trying { before: [0, 1].map(most), late_ticks: 0 }
            }
            Stage::Trying { before, late_ticks } if connections >= MIN_TRIED_CONNECTIONS => {
                if before.into_iter().zip(delivered).any(has_gained) {
                    Stage::Proven
                } else if late_ticks < MAX_LATE_TICKS {
                    Stage::Trying {
                        before,
                        late_ticks: late_ticks + u32::from(seen.has_late_messages),
                    }
                } else {
                    self.pause_ticks = (2 * self.pause_ticks).clamp(PAUSE_TICKS[0], PAUSE_TICKS[1]);
                    self.ticks_to_wait = self.pause_ticks;
                    Stage::OneConnection
                }
            }
            stage => stage,
        };
    }
}
