//! Decides what each connection of a striped link writes, and when. It does no I/O.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::Instant;

use super::acks::Received;
use super::loss::{LossDetector, PacketCounts, PacketLoss, Report};
use super::outbox::{Outbox, Piece};
use super::pacing::Pace;
use super::trial::{Delivered, Trial};
use super::window::Window;
use super::wire::{ConnectionId, PIECE_BYTES, Record};
use crate::{Frame, HEARTBEAT_INTERVAL, LinkError, Precedence, Reservation, SILENCE_TIMEOUT};

/// A connection takes no more pieces while it has this much to write, since nothing can overtake them any longer.
const MAX_UNWRITTEN_BYTES: usize = 8 * PIECE_BYTES;
/// Several connections may each have an equal share of this in flight. Tuned: TCP keeps about two pieces in flight at
/// 1% loss, and a third is then ready.
const MAX_STRIPED_BYTES: usize = 3 * PIECE_BYTES * super::MAX_CONNECTIONS;
/// The queue that the window aims at while the link makes way.
const HURRIED_QUEUE_TIME: Duration = Duration::from_millis(15);
/// The queue that it aims at otherwise. It then binds only a link with several connections, which could otherwise
/// crowd out everybody else on a line that is full.
const USUAL_QUEUE_TIME: Duration = Duration::from_millis(50);
/// A connection has stalled if a piece has had no answer for this many round trips and the slack. TCP's own fast
/// retransmission takes two. The second number holds while new pieces wait, whose room a repeat would take.
const STALL_ROUND_TRIPS: [u32; 2] = [2, 5];
const STALL_SLACK: Duration = Duration::from_millis(30);
/// No connection can be expected to carry a piece that has been repeated this often, for seconds.
const MAX_REPEATS: u32 = 4;
/// A message is late if it takes this much longer than a round trip.
const LATENESS: Duration = Duration::from_millis(500);
/// A link with several connections acknowledges at most this often.
const ACK_INTERVAL: Duration = Duration::from_millis(5);
/// It does so by this many of them. If it has four times as many, those carry no pieces.
const ACK_CONNECTIONS: usize = 4;

/// Reads a connection's counts from the operating system.
pub(crate) type CountPackets = Box<dyn Fn() -> PacketCounts + Send>;

pub(super) struct Scheduler {
    connections: BTreeMap<ConnectionId, ConnectionState>,
    outbox: Outbox,
    window: Window,
    pace: Pace,
    detector: LossDetector,
    peers_report: Report,
    /// Only the end that dialled has one. The other goes by its heartbeats.
    trial: Option<Trial>,
    wants_more_connections: bool,
    delivered: Delivered,
    /// When acknowledgements may next be sent, and how often they have been.
    next_acks: (Instant, usize),
    /// Whether the link has ended, and only writes what was queued.
    pub is_closing: bool,
}

struct ConnectionState {
    wake_writer: Arc<Notify>,
    to_write: Vec<u8>,
    /// The bytes that the writer has taken, and not yet passed to the operating system.
    writing_bytes: usize,
    /// The unacknowledged pieces that no other connection has taken over, with the times at which they left.
    in_flight: VecDeque<(Piece, Instant)>,
    in_flight_bytes: usize,
    /// When the unacknowledged pieces before those left. The connection gets no more until it has caught up.
    given_up: VecDeque<Instant>,
    acked_pieces: u64,
    received: Received,
    silent_ticks: u32,
    count_packets: CountPackets,
    counts: PacketCounts,
}

impl ConnectionState {
    fn write(&mut self, record: &Record, bytes: &[u8]) {
        record.write(&mut self.to_write);
        self.to_write.extend_from_slice(bytes);
        self.wake_writer.notify_one();
    }

    fn give_up(&mut self, outbox: &mut Outbox) {
        self.in_flight_bytes = 0;
        for (piece, sent) in self.in_flight.drain(..) {
            self.given_up.push_back(sent);
            outbox.to_repeat.push_back(piece);
        }
    }

    /// Returns when the connection will count as stalled. A piece that has been repeated is given longer each time.
    fn stalls_at(&self, stall_time: Duration) -> Option<Instant> {
        let (piece, sent) = self.in_flight.front()?;
        Some(*sent + stall_time * (1 + piece.repeats))
    }
}

impl Scheduler {
    pub(super) fn new(has_dialled: bool, now: Instant) -> Self {
        Self {
            connections: BTreeMap::new(),
            outbox: Outbox::default(),
            window: Window::new(now),
            pace: Pace::default(),
            detector: LossDetector::default(),
            peers_report: Report::default(),
            trial: has_dialled.then(Trial::default),
            wants_more_connections: false,
            delivered: [0; 2],
            next_acks: (now, 0),
            is_closing: false,
        }
    }

    /// Adds a connection, and returns what wakes its writer.
    pub(super) fn add(&mut self, id: ConnectionId, count_packets: CountPackets) -> Arc<Notify> {
        let wake_writer = Arc::<Notify>::default();
        let mut state = ConnectionState {
            wake_writer: wake_writer.clone(),
            to_write: Vec::new(),
            writing_bytes: 0,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            given_up: VecDeque::new(),
            acked_pieces: 0,
            received: Received::default(),
            silent_ticks: 0,
            counts: count_packets(),
            count_packets,
        };
        state.write(&Record::Name(id), &[]);
        self.connections.insert(id, state);
        wake_writer
    }

    /// Forgets a connection, and leaves its pieces to the others.
    pub(super) fn remove(&mut self, id: ConnectionId) {
        self.connections.remove(&id).iter_mut().for_each(|it| it.give_up(&mut self.outbox));
    }

    /// Returns whether some piece has failed on one connection after another, as it does with a wrong MTU.
    pub(super) fn has_undeliverable_piece(&self, now: Instant) -> bool {
        let in_flight = self.connections.values().flat_map(|it| &it.in_flight);
        let mut pieces = in_flight.map(|(piece, _)| piece).chain(&self.outbox.to_repeat);
        pieces.any(|piece| piece.repeats >= MAX_REPEATS && piece.age(now) > SILENCE_TIMEOUT / 2)
    }

    pub(super) fn push(&mut self, frame: Frame, reservation: Reservation, now: Instant) {
        if frame.precedence == Precedence::GivesWay {
            self.pace.count(frame.size_bytes(), now);
        }
        self.outbox.push(frame, reservation, now);
    }

    /// Has both ends make way.
    pub(super) fn make_way(&mut self, now: Instant) {
        let connections = self.connections.values_mut();
        if self.pace.renew(now)
            && let Some(connection) =
                connections.min_by_key(|it| (it.given_up.len(), it.in_flight_bytes))
        {
            connection.write(&Record::MakeWay, &[]);
        }
    }

    /// Hands out all the pieces that may go now. Returns the size of the new ones, and when to call again even if
    /// nothing happens.
    pub(super) fn dispatch(&mut self, now: Instant) -> (usize, Option<Instant>) {
        self.give_up_stalled(now);
        let next_acks = self.acknowledge(now);
        let count = self.connections.len();
        let is_limited = count > 1 || self.pace.is_on(now) && self.window.has_met_queue;
        let max_bytes = match is_limited && !self.is_closing {
            true => self.window.bytes,
            false => usize::MAX,
        };
        let carrying = if count < 4 * ACK_CONNECTIONS { count } else { count - ACK_CONNECTIONS };
        let max_each = MAX_STRIPED_BYTES / count.max(1);
        let mut in_flight_bytes: usize =
            self.connections.values().map(|it| it.in_flight_bytes).sum();
        let (mut new_bytes, mut paced_until) = (0, None);
        loop {
            let has_room = |it: &&mut ConnectionState| {
                it.to_write.len() + it.writing_bytes < MAX_UNWRITTEN_BYTES
                    && (count == 1 || it.given_up.is_empty() && it.in_flight_bytes < max_each)
            };
            let with_room = self.connections.values_mut().take(carrying).filter(has_room);
            let Some(connection) = with_room.min_by_key(|it| it.in_flight_bytes) else { break };
            let held_until = self.pace.held_until(now).filter(|_| !self.is_closing);
            let may_go = |piece: &Piece| {
                let is_held = piece.gives_way() && held_until.is_some();
                paced_until = paced_until.or(held_until.filter(|_| is_held));
                !is_held && (piece.is_urgent() || in_flight_bytes < max_bytes)
            };
            let Some(piece) = self.outbox.pop(may_go) else { break };
            let bytes = piece.bytes();
            match piece.repeats > 0 {
                true => metrics::counter!("cofit_repeated_pieces_total").increment(1),
                false => new_bytes += piece.frame_bytes(),
            }
            if piece.gives_way() {
                self.pace.spend(bytes.len(), now);
            }
            connection.write(&Record::Piece(piece.id), bytes);
            connection.in_flight_bytes += bytes.len();
            in_flight_bytes += bytes.len();
            connection.in_flight.push_back((piece, now));
        }
        if self.has_sent_all() {
            self.connections.values().for_each(|it| it.wake_writer.notify_one());
        }
        let stall = self.stall_time().and_then(|time| {
            self.connections.values().filter_map(|connection| connection.stalls_at(time)).min()
        });
        (new_bytes, paced_until.into_iter().chain(stall).chain(next_acks).min())
    }

    /// Sends the acknowledgements of a link with several connections, and returns when more will be due.
    fn acknowledge(&mut self, now: Instant) -> Option<Instant> {
        let count = self.connections.len();
        if count < 2 || !self.connections.values().any(|it| it.received.is_due()) {
            return None;
        }
        if let (due, turn) = self.next_acks
            && due <= now
        {
            let all = self.connections.values_mut();
            let acks = Vec::from_iter(all.filter_map(|it| it.received.take_ack(false, now)));
            let by = self.connections.values_mut().nth_back(turn % ACK_CONNECTIONS.min(count))?;
            if by.to_write.len() < MAX_UNWRITTEN_BYTES {
                acks.iter().for_each(|ack| by.write(ack, &[]));
            }
            self.next_acks = (now + ACK_INTERVAL, turn + 1);
        }
        Some(self.next_acks.0)
    }

    fn has_sent_all(&self) -> bool {
        self.is_closing && self.outbox.is_empty()
    }

    /// Returns how long a piece may go unanswered, if there is another connection to take it.
    fn stall_time(&self) -> Option<Duration> {
        let round_trip = self.window.round_trip().filter(|_| self.connections.len() > 1)?;
        Some(round_trip * STALL_ROUND_TRIPS[usize::from(self.outbox.has_new())] + STALL_SLACK)
    }

    fn give_up_stalled(&mut self, now: Instant) {
        let Some(stall_time) = self.stall_time() else { return };
        for connection in self.connections.values_mut() {
            if connection.stalls_at(stall_time).is_some_and(|at| at <= now) {
                connection.give_up(&mut self.outbox);
            }
        }
    }

    /// Replaces `written` by the next bytes that a connection should write, which may be none. Returns `false` if
    /// it will have no more.
    pub(super) fn next_bytes(
        &mut self,
        id: ConnectionId,
        written: &mut Vec<u8>,
        now: Instant,
    ) -> bool {
        let (has_sent_all, is_alone) = (self.has_sent_all(), self.connections.len() == 1);
        let Some(connection) = self.connections.get_mut(&id) else { return false };
        written.clear();
        std::mem::swap(written, &mut connection.to_write);
        if is_alone && (!written.is_empty() || connection.received.is_urgent()) {
            connection.received.take_ack(true, now).inspect(|ack| ack.write(written));
        }
        connection.writing_bytes = written.len();
        !(has_sent_all && written.is_empty())
    }

    /// Acts on a record that a connection has brought, and returns whether there may now be more to send.
    pub(super) fn receive(
        &mut self,
        id: ConnectionId,
        record: &Record,
        now: Instant,
    ) -> Result<bool, LinkError> {
        let is_alone = self.connections.len() == 1;
        let Some(connection) = self.connections.get_mut(&id) else { return Ok(false) };
        connection.silent_ticks = 0;
        match *record {
            Record::Piece(piece) => {
                if connection.received.name.is_none() {
                    return Err(LinkError::Malformed("its connection has no name".into()));
                }
                connection.received.note(piece, now);
                self.delivered[0] += piece.range().len();
                if is_alone && connection.received.is_urgent() {
                    connection.wake_writer.notify_one();
                }
                return Ok(!is_alone);
            }
            Record::Name(name) => connection.received.name = Some(name),
            Record::Ack { connection, pieces, held_micros } => {
                self.note_ack(connection, pieces, Duration::from_micros(held_micros.into()), now)?;
                return Ok(!self.outbox.is_empty());
            }
            Record::Heartbeat { seen, wants_more_connections } => {
                self.peers_report = seen;
                if self.trial.is_none() {
                    self.wants_more_connections = wants_more_connections;
                }
            }
            Record::MakeWay => drop(self.pace.renew(now)),
        }
        Ok(false)
    }

    fn note_ack(
        &mut self,
        id: ConnectionId,
        pieces: u64,
        held: Duration,
        now: Instant,
    ) -> Result<(), LinkError> {
        let Some(connection) = self.connections.get_mut(&id) else { return Ok(()) };
        let (mut bytes, mut last_sent, mut age) = (0, None, Duration::ZERO);
        while connection.acked_pieces < pieces {
            connection.acked_pieces += 1;
            last_sent = connection.given_up.pop_front();
            if last_sent.is_none() {
                let unsent = || LinkError::Malformed("it answers a piece that was not sent".into());
                let (piece, sent) = connection.in_flight.pop_front().ok_or_else(unsent)?;
                (bytes, last_sent, age) = (bytes + piece.bytes().len(), Some(sent), piece.age(now));
            }
        }
        let Some(sent) = last_sent else { return Ok(()) };
        connection.in_flight_bytes -= bytes;
        self.delivered[1] += bytes;
        if self.window.base_round_trip().is_some_and(|base| age > base + held + LATENESS) {
            self.detector.note_late();
        }
        let target = if self.pace.is_on(now) { HURRIED_QUEUE_TIME } else { USUAL_QUEUE_TIME };
        if let Some(rate) = self.window.note(bytes, (now - sent).saturating_sub(held), target, now)
        {
            self.detector.note_rate(rate);
        }
        Ok(())
    }

    /// Ends a heartbeat interval, and returns the least number of them for which any connection has been silent.
    /// Silence counts only if this end `was_listening`.
    pub(super) fn tick(&mut self, was_listening: bool) -> u32 {
        self.detector.tick(self.connections.values_mut().map(|connection| {
            let earlier = std::mem::replace(&mut connection.counts, (connection.count_packets)());
            connection.counts.since(earlier)
        }));
        let (seen, delivered) = (self.detector.report(), std::mem::take(&mut self.delivered));
        if let Some(trial) = &mut self.trial {
            trial.tick(seen.or(self.peers_report), delivered, self.connections.len());
            self.wants_more_connections = trial.wants_more_connections();
        }
        let heartbeat =
            Record::Heartbeat { seen, wants_more_connections: self.wants_more_connections };
        for connection in self.connections.values_mut() {
            connection.received.repeat();
            connection.silent_ticks += u32::from(was_listening);
            if connection.to_write.len() < MAX_UNWRITTEN_BYTES {
                connection.write(&heartbeat, &[]);
            }
        }
        self.connections.values().map(|it| it.silent_ticks).min().unwrap_or(0)
    }

    /// Returns the connections that have been silent for too long.
    pub(super) fn timed_out(&self) -> Vec<ConnectionId> {
        let is_silent =
            |it: &ConnectionState| HEARTBEAT_INTERVAL * it.silent_ticks > SILENCE_TIMEOUT;
        self.connections.iter().filter(|(_, it)| is_silent(it)).map(|(&id, _)| id).collect()
    }

    pub(super) fn loss(&self) -> Option<PacketLoss> {
        self.wants_more_connections.then(|| PacketLoss {
            resent_per_mille: self.detector.report().or(self.peers_report).resent_per_mille,
            connections: self.connections.len() as u16,
        })
    }
}
