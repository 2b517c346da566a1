//! Holds the queues between a link's handles and its background task. Both directions are bounded
//! in bytes.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};
use std::sync::{Mutex, MutexGuard};

use tokio::sync::Notify;

use super::budget::{LinkUsage, Reservation, SharedCharge};
use crate::{Frame, LinkError, PacketLoss};

/// The link ends if more than this is waiting to be written.
const MAX_BACKLOG_BYTES: usize = 1 << 30;
/// The link stops reading when this much is waiting to be received, which applies backpressure to
/// the peer. A larger frame is still read if the queue is empty.
const MAX_INCOMING_BYTES: usize = 16 << 20;
/// It also stops at its memory budget divided by this, so that a node which is merely slow to take
/// its messages does not end the link.
const INCOMING_QUEUES_PER_BUDGET: usize = 8;
const DEFAULT_FRAME_LIMIT_BYTES: usize = 256 << 20;
/// The extra cost charged for each frame, so that empty frames also fill the queue.
const FRAME_OVERHEAD_BYTES: usize = 64;

/// The state that a link's handles and background task share. Each `Notify` has one waiter.
pub(super) struct LinkQueues {
    state: Mutex<QueueState>,
    /// Wakes the receiver when a frame has arrived.
    arrived: Notify,
    /// Wakes the reader when the next frame may fit.
    room: Notify,
    /// Wakes the writer when a frame is queued.
    to_send: Notify,
    /// Wakes the background task when the link ends.
    ending: Notify,
    pub(super) usage: LinkUsage,
    pub(super) backlog_bytes: AtomicUsize,
    /// The number of heartbeat ticks that the reader has waited through since the last byte.
    pub(super) silent_ticks: AtomicU32,
    pub(super) must_make_way: AtomicBool,
}

#[derive(Default)]
struct QueueState {
    outgoing: Vec<(Frame, Reservation)>,
    packet_loss: Option<PacketLoss>,
    incoming: VecDeque<(Vec<u8>, Reservation)>,
    incoming_bytes: usize,
    frame_limit: usize,
    /// The length of the frame that the reader has no room for yet.
    blocked_length: Option<usize>,
    ended: Option<LinkError>,
}

impl LinkQueues {
    pub(super) fn new() -> Self {
        Self {
            state: Mutex::new(QueueState {
                frame_limit: DEFAULT_FRAME_LIMIT_BYTES,
                ..QueueState::default()
            }),
            arrived: Notify::new(),
            room: Notify::new(),
            to_send: Notify::new(),
            ending: Notify::new(),
            usage: LinkUsage::default(),
            backlog_bytes: AtomicUsize::new(0),
            silent_ticks: AtomicU32::new(0),
            must_make_way: AtomicBool::new(false),
        }
    }

    fn state(&self) -> MutexGuard<'_, QueueState> {
        self.state.lock().expect("nothing panics under this lock")
    }

    async fn wait<T>(&self, on: &Notify, mut ready: impl FnMut(&mut QueueState) -> Option<T>) -> T {
        loop {
            if let Some(value) = ready(&mut self.state()) {
                return value;
            }
            on.notified().await;
        }
    }

    /// Counts `bytes` against the budget, and ends the link if that exceeds it.
    pub(super) fn reserve(&self, bytes: usize) -> Reservation {
        self.enforce(self.usage.reserve(bytes, None))
    }

    pub(super) fn reserve_shared(&self, bytes: usize, charge: &SharedCharge) -> Reservation {
        self.enforce(self.usage.reserve(bytes, Some(charge)))
    }

    fn enforce(&self, (reservation, exceeded): (Reservation, Option<usize>)) -> Reservation {
        if let Some(limit) = exceeded {
            self.state().outgoing.clear();
            self.abandon(LinkError::OverBudget { limit });
        }
        reservation
    }

    pub(super) fn push_outgoing(&self, frame: Frame) {
        let memory_bytes = frame.size_bytes() + FRAME_OVERHEAD_BYTES;
        let reservation = self.reserve_shared(memory_bytes, frame.charge());
        let mut state = self.state();
        if state.ended.is_some() {
            return;
        }
        let bytes = frame.size_bytes();
        if self.backlog_bytes.fetch_add(bytes, Relaxed) + bytes > MAX_BACKLOG_BYTES {
            state.outgoing.clear();
            drop(state);
            return self.end(LinkError::Backlog);
        }
        state.outgoing.push((frame, reservation));
        drop(state);
        self.to_send.notify_one();
    }

    pub(super) fn packet_loss(&self) -> Option<PacketLoss> {
        self.state().packet_loss
    }

    pub(super) fn set_packet_loss(&self, loss: Option<PacketLoss>) {
        self.state().packet_loss = loss;
    }

    /// Waits for frames to write, and takes them all. Returns `None` once the link has ended and
    /// none are left.
    pub(super) async fn take_outgoing(&self) -> Option<Vec<(Frame, Reservation)>> {
        self.wait(&self.to_send, |state| match (state.outgoing.is_empty(), &state.ended) {
            (false, _) => Some(Some(std::mem::take(&mut state.outgoing))),
            (true, Some(_)) => Some(None),
            (true, None) => None,
        })
        .await
    }

    /// Takes the frames that have been queued since, if there are any.
    pub(super) fn take_more_outgoing(&self) -> Vec<(Frame, Reservation)> {
        std::mem::take(&mut self.state().outgoing)
    }

    /// Waits until a frame of this length may be read, and reserves its memory. Returns `None` once
    /// the link has ended.
    ///
    /// A frame above the frame limit waits too, because the receiver may yet raise the limit.
    pub(super) async fn wait_for_room(&self, length: usize) -> Option<Reservation> {
        let share = self.usage.limit_bytes().unwrap_or(usize::MAX) / INCOMING_QUEUES_PER_BUDGET;
        let max_bytes = MAX_INCOMING_BYTES.min(share);
        let admitted = self.wait(&self.room, |state| {
            let fits = state.incoming.is_empty() || state.incoming_bytes + length <= max_bytes;
            let admitted = fits && length <= state.frame_limit;
            state.blocked_length = (!admitted).then_some(length);
            if length > state.frame_limit {
                self.arrived.notify_one();
            }
            if state.ended.is_some() { Some(false) } else { admitted.then_some(true) }
        });
        let reservation = admitted.await.then(|| self.reserve(length + FRAME_OVERHEAD_BYTES));
        reservation.filter(|_| !self.has_ended())
    }

    pub(super) fn push_incoming(&self, message: Vec<u8>, reservation: Reservation) {
        let mut state = self.state();
        if state.ended.is_none() {
            state.incoming_bytes += message.len() + FRAME_OVERHEAD_BYTES;
            state.incoming.push_back((message, reservation));
        }
        drop(state);
        self.arrived.notify_one();
    }

    pub(super) async fn pop_incoming(&self) -> Result<(Vec<u8>, Reservation), LinkError> {
        self.wait(&self.arrived, |state| {
            if let Some(ended) = state.ended.as_ref().filter(|_| state.incoming.is_empty()) {
                return Some(Err(ended.clone()));
            }
            let bytes =
                state.incoming.front().map(|(message, _)| message.len()).or(state.blocked_length)?;
            if bytes > state.frame_limit {
                return Some(Err(LinkError::TooLarge { bytes, limit: state.frame_limit }));
            }
            let (message, reservation) = state.incoming.pop_front()?;
            state.incoming_bytes -= message.len() + FRAME_OVERHEAD_BYTES;
            if state.blocked_length.is_some() {
                self.room.notify_one();
            }
            Some(Ok((message, reservation)))
        })
        .await
    }

    pub(super) fn frame_limit(&self) -> usize {
        self.state().frame_limit
    }

    pub(super) fn set_frame_limit(&self, bytes: usize) {
        self.state().frame_limit = bytes;
        self.room.notify_one();
    }

    /// Ends the link, and keeps the first reason given. Frames that have arrived can still be
    /// received.
    pub(super) fn end(&self, reason: LinkError) {
        self.state().ended.get_or_insert(reason);
        for waiter in [&self.arrived, &self.room, &self.to_send, &self.ending] {
            waiter.notify_one();
        }
    }

    /// Ends the link, and discards the frames that have arrived.
    pub(super) fn abandon(&self, reason: LinkError) {
        self.end(reason);
        self.state().incoming.clear();
    }

    pub(super) fn has_ended(&self) -> bool {
        self.state().ended.is_some()
    }

    pub(super) async fn ended(&self) {
        self.ending.notified().await;
    }
}
