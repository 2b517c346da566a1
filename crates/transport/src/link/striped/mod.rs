//! Runs the background task of a striped link, which is the kind between a site and a coordinator.
//!
//! Such a link cuts its messages into pieces, so that short ones can overtake long ones. It has one connection until
//! lost packets hold that back. The end that dialled then opens more, since TCP's rate under loss is a limit for each
//! connection, and the pieces go by whichever is free. The link ends with its last connection, or with any if the others
//! deliver nothing either.
//! `journal/striped-links.md` has the measurements.

mod acks;
mod inbox;
mod loss;
mod outbox;
mod pacing;
mod scheduler;
#[cfg(test)]
mod tests;
mod trial;
mod window;
mod wire;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::pending;
use std::io;
use std::pin::{Pin, pin};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{AbortHandle, BoxFuture, abortable};
use futures::stream::FuturesUnordered;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep, sleep_until};

use self::inbox::Inbox;
pub(crate) use self::loss::PacketCounts;
pub use self::loss::PacketLoss;
pub(crate) use self::scheduler::CountPackets;
use self::scheduler::Scheduler;
use self::wire::{ConnectionId, Record};
use super::driver::{BUFFER_BYTES, CLOSE_TIMEOUT, ticks};
use super::queues::LinkQueues;
use crate::LinkError;

/// The most connections of one link. Derived: at 1% loss and 80 ms each carries 1.4 Mbit/s, and a week needs up to 40,
/// in bursts.
pub(crate) const MAX_CONNECTIONS: usize = 64;
/// The most that are being opened at once, so that one site cannot fill a listener's places for handshakes.
const MAX_OPENING: usize = 16;
/// The pause after one could not be opened, as when a proxy or the coordinator allows no more.
const OPENING_RETRY_PAUSE: Duration = Duration::from_secs(10);
/// The memory that is charged for a connection's buffers and those of TLS.
const CONNECTION_BYTES: usize = 5 * BUFFER_BYTES;

/// An authenticated byte stream.
pub(crate) trait Stream: AsyncRead + AsyncWrite + Send {}

impl<S: AsyncRead + AsyncWrite + Send> Stream for S {}

/// One of a link's connections.
pub(crate) struct Connection {
    pub stream: Pin<Box<dyn Stream>>,
    /// Is called only while the stream is open.
    pub count_packets: CountPackets,
}

/// Where a link's further connections come from.
pub(crate) enum MoreConnections {
    /// This end opens them.
    Dialled(Box<dyn Fn() -> BoxFuture<'static, io::Result<Connection>> + Send + Sync>),
    /// The peer opens them, and this end's listener passes them on.
    Accepted(mpsc::Receiver<Connection>),
}

/// What the link's task shares among its connections.
struct Shared {
    queues: Arc<LinkQueues>,
    scheduler: Mutex<Scheduler>,
    /// Wakes the task when there may be more to send.
    has_room: Notify,
    /// It stays locked while this node is too slow to take a message.
    inbox: tokio::sync::Mutex<Inbox>,
}

/// Moves frames between the connections and `queues` until the link ends.
pub(super) async fn run(first: Connection, more: MoreConnections, queues: Arc<LinkQueues>) {
    let shared = Shared {
        queues,
        scheduler: Mutex::new(Scheduler::new(
            matches!(more, MoreConnections::Dialled(_)),
            Instant::now(),
        )),
        has_room: Notify::new(),
        inbox: Default::default(),
    };
    let lingering = async {
        shared.queues.ended().await;
        sleep(CLOSE_TIMEOUT).await;
        LinkError::Closed
    };
    let reason = tokio::select! {
        biased;
        reason = lingering => reason,
        reason = shared.drive(first, more) => reason,
    };
    shared.queues.end(reason);
}

impl Shared {
    fn scheduler(&self) -> MutexGuard<'_, Scheduler> {
        self.scheduler.lock().expect("nothing panics under this lock")
    }

    async fn drive(&self, first: Connection, more: MoreConnections) -> LinkError {
        let (dial, mut accepted) = match more {
            MoreConnections::Dialled(dial) => (Some(dial), mpsc::channel(1).1),
            MoreConnections::Accepted(accepted) => (None, accepted),
        };
        let (mut running, mut opening) = (FuturesUnordered::new(), FuturesUnordered::new());
        let mut handles = BTreeMap::<ConnectionId, AbortHandle>::new();
        let (mut new, mut ids, mut may_open_at) = (Some(first), 0.., Instant::now());
        let (mut ticks, mut timer, mut is_closing) = (ticks(), pin!(sleep(Duration::ZERO)), false);
        loop {
            if let Some(connection) = new.take().filter(|_| handles.len() < MAX_CONNECTIONS) {
                let id = ids.next().expect("the range has no end");
                let wake_writer = self.scheduler().add(id, connection.count_packets);
                let (serving, handle) = abortable(self.serve(id, connection.stream, wake_writer));
                running.push(async move { (id, serving.await.unwrap_or(LinkError::TimedOut)) });
                handles.insert(id, handle);
            }
            let (new_bytes, due) = self.scheduler().dispatch(Instant::now());
            self.queues.backlog_bytes.fetch_sub(new_bytes, Relaxed);
            if let Some(due) = due.filter(|&due| due != timer.deadline()) {
                timer.set(sleep_until(due));
            }
            if let Some(dial) = &dial
                && handles.len() + opening.len() < MAX_CONNECTIONS
                && !is_closing
                && self.scheduler().loss().is_some()
                && may_open_at <= Instant::now()
            {
                let wanted = (MAX_CONNECTIONS - handles.len()).min(MAX_OPENING);
                opening.extend((opening.len()..wanted).map(|_| dial()));
            }
            tokio::select! {
                biased;
                _ = ticks.tick() => {
                    let (loss, timed_out) = self.tick();
                    timed_out.iter().for_each(|id| handles[id].abort());
                    if dial.is_some() && loss.is_none() {
                        handles.values().skip(1).for_each(AbortHandle::abort);
                    }
                }
                frames = self.queues.take_outgoing(), if !is_closing => {
                    let Some(mut frames) = frames else {
                        (is_closing, self.scheduler().is_closing) = (true, true);
                        continue;
                    };
                    // The runtime runs a task next after the one that woke it. Without this, messages from
                    // several ready tasks would each take a system call and a packet.
                    tokio::task::yield_now().await;
                    frames.append(&mut self.queues.take_more_outgoing());
                    let (mut scheduler, now) = (self.scheduler(), Instant::now());
                    if self.queues.must_make_way.swap(false, Relaxed) {
                        scheduler.make_way(now);
                    }
                    frames.into_iter().for_each(|(frame, memory)| scheduler.push(frame, memory, now));
                }
                Some((id, reason)) = running.next() => {
                    handles.remove(&id);
                    let mut scheduler = self.scheduler();
                    scheduler.remove(id);
                    if handles.is_empty()
                        || matches!(reason, LinkError::Malformed(_))
                        || scheduler.loss().is_some() && scheduler.has_undeliverable_piece(Instant::now())
                    {
                        return reason;
                    }
                }
                Some(opened) = opening.next() => match opened {
                    Ok(connection) => {
                        metrics::counter!("cofit_extra_connections_total").increment(1);
                        new = Some(connection);
                    }
                    Err(error) => {
                        tracing::debug!("no further connection for a link that loses packets: {error}");
                        may_open_at = Instant::now() + OPENING_RETRY_PAUSE;
                    }
                },
                Some(connection) = accepted.recv() => new = Some(connection),
                () = &mut timer, if due.is_some() => {}
                () = self.has_room.notified() => {}
            }
        }
    }

    /// Ends a heartbeat interval. Returns the link's loss, and the connections that have timed out.
    fn tick(&self) -> (Option<PacketLoss>, Vec<ConnectionId>) {
        // Waiting for room does not count as the peer's silence, because this node is the slow one.
        let was_listening = self.inbox.try_lock().is_ok();
        let mut scheduler = self.scheduler();
        self.queues.silent_ticks.store(scheduler.tick(was_listening), Relaxed);
        self.queues.set_packet_loss(scheduler.loss());
        (scheduler.loss(), scheduler.timed_out())
    }

    /// Reads and writes one connection, and returns why it has ended.
    async fn serve(
        &self,
        id: ConnectionId,
        stream: Pin<Box<dyn Stream>>,
        wake_writer: Arc<Notify>,
    ) -> LinkError {
        let _buffers = self.queues.reserve(CONNECTION_BYTES);
        let (input, output) = tokio::io::split(stream);
        let writing = async {
            // A failed write does not end the connection, since the peer's last messages may still be unread.
            let _ = self.write(id, output, &wake_writer).await;
            pending().await
        };
        tokio::select! {
            biased;
            reason = writing => reason,
            Err(reason) = self.read(id, input) => reason,
        }
    }

    async fn write(
        &self,
        id: ConnectionId,
        mut output: impl AsyncWrite + Unpin,
        wake: &Notify,
    ) -> io::Result<()> {
        let mut bytes = Vec::new();
        loop {
            let has_written = !bytes.is_empty();
            if !self.scheduler().next_bytes(id, &mut bytes, Instant::now()) {
                return output.shutdown().await;
            }
            if has_written {
                self.has_room.notify_one();
            }
            if bytes.is_empty() {
                wake.notified().await;
            } else {
                output.write_all(&bytes).await?;
                output.flush().await?;
            }
        }
    }

    /// It reads on after the link has ended, since closing a socket with unread bytes resets it, which discards
    /// unsent messages.
    async fn read(
        &self,
        id: ConnectionId,
        mut input: impl AsyncRead + Unpin,
    ) -> Result<Infallible, LinkError> {
        let mut bytes = Vec::new();
        loop {
            let record = Record::read(&mut input, &mut bytes).await?;
            self.queues.silent_ticks.store(0, Relaxed);
            if let Record::Piece(piece) = record {
                self.inbox.lock().await.add(piece, &bytes, &self.queues).await?;
            }
            if self.scheduler().receive(id, &record, Instant::now())? {
                self.has_room.notify_one();
            }
        }
    }
}
