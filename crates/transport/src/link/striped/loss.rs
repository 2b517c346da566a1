//! Tells from TCP's counters whether a link loses packets, and whether its messages are late.
//!
//! Each end sees only its own socket. With a proxy between them, they see different halves of the path, so each
//! tells the other in its heartbeats.

use serde::{Deserialize, Serialize};

/// A direction is lossy if it lost packets in at least this many of the last eight heartbeat intervals. A link that
/// is merely full loses them more rarely, each time that TCP has filled its queue.
const MIN_LOSSY_TICKS: u32 = 3;
/// A connection that carries more than this in one interval is hardly held back, whatever it loses. That is
/// 32 Mbit/s, which is about what a week of scans needs.
const MAX_HELD_BACK_BYTES: u64 = 4_000_000;
/// The share of resent packets is a moving average over about this many intervals.
const AVERAGING_TICKS: f32 = 30.0;

/// What the operating system has counted on one connection, since it began or within one interval.
#[derive(Clone, Copy, Default)]
pub(crate) struct PacketCounts {
    pub sent: u32,
    pub resent: u32,
    /// The packets that arrived after a gap, which is how the receiver sees a loss.
    pub out_of_order: u32,
    pub bytes_sent: u64,
    pub bytes_received: u64,
}

impl PacketCounts {
    pub(super) fn since(self, earlier: Self) -> Self {
        Self {
            sent: self.sent.wrapping_sub(earlier.sent),
            resent: self.resent.wrapping_sub(earlier.resent),
            out_of_order: self.out_of_order.wrapping_sub(earlier.out_of_order),
            bytes_sent: self.bytes_sent.wrapping_sub(earlier.bytes_sent),
            bytes_received: self.bytes_received.wrapping_sub(earlier.bytes_received),
        }
    }
}

/// What one end has lately seen.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Report {
    pub loses_packets: bool,
    pub has_late_messages: bool,
    pub resent_per_mille: u16,
}

impl Report {
    /// Returns what either end has seen.
    pub(super) fn or(self, other: Self) -> Self {
        Self {
            loses_packets: self.loses_packets || other.loses_packets,
            has_late_messages: self.has_late_messages || other.has_late_messages,
            resent_per_mille: self.resent_per_mille.max(other.resent_per_mille),
        }
    }
}

/// Describes a link on which lost packets have held messages back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PacketLoss {
    /// How many of a thousand packets are sent again, at the end that does so more. A proxy's are not counted.
    pub resent_per_mille: u16,
    /// The number of connections that the link has now.
    pub connections: u16,
}

#[derive(Default)]
pub(super) struct LossDetector {
    /// Each of these has a bit for each of the last eight intervals.
    lossy_sending: u8,
    lossy_receiving: u8,
    late: u8,
    fast: u8,
    sent: f32,
    resent: f32,
}

impl LossDetector {
    /// Notes that a message has waited too long.
    pub(super) fn note_late(&mut self) {
        self.late |= 1;
    }

    /// Notes the bytes a second that were delivered in one round trip. Bursts that overflow a queue also lose packets,
    /// but a connection that reaches such a rate is not held back by that.
    pub(super) fn note_rate(&mut self, rate: f64) {
        self.fast |= u8::from(rate > MAX_HELD_BACK_BYTES as f64);
    }

    /// Ends an interval, given each connection's counts in it.
    pub(super) fn tick(&mut self, connections: impl Iterator<Item = PacketCounts>) {
        self.lossy_sending <<= 1;
        self.lossy_receiving <<= 1;
        self.late <<= 1;
        self.fast <<= 1;
        self.sent *= 1.0 - 1.0 / AVERAGING_TICKS;
        self.resent *= 1.0 - 1.0 / AVERAGING_TICKS;
        let note = |ticks: &mut u8, losses: u32, bytes| {
            *ticks = if bytes < MAX_HELD_BACK_BYTES { *ticks | u8::from(losses > 0) } else { 0 };
        };
        for counts in connections {
            note(&mut self.lossy_sending, counts.resent, counts.bytes_sent);
            note(&mut self.lossy_receiving, counts.out_of_order, counts.bytes_received);
            self.sent += counts.sent as f32;
            self.resent += counts.resent as f32;
        }
    }

    pub(super) fn report(&self) -> Report {
        let lossy_ticks = self.lossy_sending.count_ones().max(self.lossy_receiving.count_ones());
        Report {
            loses_packets: lossy_ticks >= MIN_LOSSY_TICKS,
            has_late_messages: self.late & 0b110 != 0 && self.fast == 0,
            resent_per_mille: (1000.0 * self.resent / self.sent.max(1.0)).round() as u16,
        }
    }
}
