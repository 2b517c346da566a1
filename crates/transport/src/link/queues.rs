//! What a link's handles and its pump share. Both directions are bounded in bytes.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::sync::{Mutex, MutexGuard};

use tokio::sync::Notify;

use super::allowance::{Account, Reservation};
use crate::{Frame, LinkError};

const MAX_BACKLOG_BYTES: usize = 1 << 30;
/// Beyond this we stop reading, and the peer's backlog grows instead. One larger frame may wait alone.
const MAX_INCOMING_BYTES: usize = 16 << 20;
const DEFAULT_FRAME_LIMIT: usize = 256 << 20;
/// Charged for each frame, so that empty ones fill the queue too.
const FRAME_OVERHEAD_BYTES: usize = 64;

pub(super) struct Queues {
    state: Mutex<State>,
    /// Each of these has one waiter: the receiver, the reader, the writer and the pump itself.
    arrived: Notify,
    room: Notify,
    to_send: Notify,
    ending: Notify,
    pub account: Account,
    pub backlog_bytes: AtomicUsize,
    /// Heartbeat ticks that the reader has waited through since the last byte.
    pub silent_ticks: AtomicU32,
}

#[derive(Default)]
struct State {
    outgoing: Vec<(Frame, Reservation)>,
    incoming: VecDeque<(Vec<u8>, Reservation)>,
    incoming_bytes: usize,
    frame_limit: usize,
    /// The length of the frame that the reader is waiting to take in.
    held_back: Option<usize>,
    ended: Option<LinkError>,
}

impl Queues {
    pub fn new() -> Self {
        Self {
            state: Mutex::new(State { frame_limit: DEFAULT_FRAME_LIMIT, ..State::default() }),
            arrived: Notify::new(),
            room: Notify::new(),
            to_send: Notify::new(),
            ending: Notify::new(),
            account: Account::default(),
            backlog_bytes: AtomicUsize::new(0),
            silent_ticks: AtomicU32::new(0),
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }

    async fn wait<T>(&self, on: &Notify, mut ready: impl FnMut(&mut State) -> Option<T>) -> T {
        loop {
            if let Some(value) = ready(&mut self.state()) {
                return value;
            }
            on.notified().await;
        }
    }

    pub fn reserve(&self, bytes: usize) -> Reservation {
        let (held, exceeded) = self.account.reserve(bytes);
        if let Some(limit) = exceeded {
            self.state().outgoing.clear();
            self.abandon(LinkError::OverAllowance { limit });
        }
        held
    }

    pub fn push_outgoing(&self, frame: Frame) {
        let held = self.reserve(frame.size_bytes() + FRAME_OVERHEAD_BYTES);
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
        state.outgoing.push((frame, held));
        drop(state);
        self.to_send.notify_one();
    }

    /// All that waits to be written, or `None` once the link has ended and there is no more.
    pub async fn take_outgoing(&self) -> Option<Vec<(Frame, Reservation)>> {
        self.wait(&self.to_send, |state| match (state.outgoing.is_empty(), &state.ended) {
            (false, _) => Some(Some(std::mem::take(&mut state.outgoing))),
            (true, Some(_)) => Some(None),
            (true, None) => None,
        })
        .await
    }

    /// Waits until a frame of this length may be read, or is `None` once the link has ended.
    /// One that is too large waits as well, since the receiver may yet raise the limit.
    pub async fn admit(&self, length: usize) -> Option<Reservation> {
        let admitted = self.wait(&self.room, |state| {
            let fits =
                state.incoming.is_empty() || state.incoming_bytes + length <= MAX_INCOMING_BYTES;
            let admitted = fits && length <= state.frame_limit;
            state.held_back = (!admitted).then_some(length);
            if length > state.frame_limit {
                self.arrived.notify_one();
            }
            if state.ended.is_some() { Some(false) } else { admitted.then_some(true) }
        });
        let held = admitted.await.then(|| self.reserve(length + FRAME_OVERHEAD_BYTES));
        held.filter(|_| !self.has_ended())
    }

    pub fn push_incoming(&self, message: Vec<u8>, held: Reservation) {
        let mut state = self.state();
        if state.ended.is_none() {
            state.incoming_bytes += message.len() + FRAME_OVERHEAD_BYTES;
            state.incoming.push_back((message, held));
        }
        drop(state);
        self.arrived.notify_one();
    }

    pub async fn pop_incoming(&self) -> Result<(Vec<u8>, Reservation), LinkError> {
        self.wait(&self.arrived, |state| {
            if let Some(ended) = state.ended.as_ref().filter(|_| state.incoming.is_empty()) {
                return Some(Err(ended.clone()));
            }
            let bytes =
                state.incoming.front().map(|(message, _)| message.len()).or(state.held_back)?;
            if bytes > state.frame_limit {
                return Some(Err(LinkError::TooLarge { bytes, limit: state.frame_limit }));
            }
            let (message, held) = state.incoming.pop_front()?;
            state.incoming_bytes -= message.len() + FRAME_OVERHEAD_BYTES;
            if state.held_back.is_some() {
                self.room.notify_one();
            }
            Some(Ok((message, held)))
        })
        .await
    }

    pub fn frame_limit(&self) -> usize {
        self.state().frame_limit
    }

    pub fn set_frame_limit(&self, bytes: usize) {
        self.state().frame_limit = bytes;
        self.room.notify_one();
    }

    /// Ends the link for the first reason given. What has arrived can still be received.
    pub fn end(&self, why: LinkError) {
        self.state().ended.get_or_insert(why);
        for waiter in [&self.arrived, &self.room, &self.to_send, &self.ending] {
            waiter.notify_one();
        }
    }

    /// Ends the link from our side: what has arrived is no longer wanted.
    pub fn abandon(&self, why: LinkError) {
        self.end(why);
        self.state().incoming.clear();
    }

    pub fn has_ended(&self) -> bool {
        self.state().ended.is_some()
    }

    pub async fn ended(&self) {
        self.ending.notified().await;
    }
}
