//! Runs a plain link's background task, which reads frames, writes frames and sends heartbeats.

use std::future::pending;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at, sleep};

use super::queues::LinkQueues;
use crate::frame::{HEARTBEAT_PREFIX, PREFIX_BYTES};
use crate::{HEARTBEAT_INTERVAL, LinkError, SILENCE_TIMEOUT};

pub(crate) const BUFFER_BYTES: usize = 64 << 10;
/// The memory that is charged for a link's two buffers and those of TLS.
const LINK_BYTES: usize = 5 * BUFFER_BYTES;
/// The most memory that is allocated on the strength of a frame's length prefix. Beyond it, the
/// buffer grows only as the bytes arrive. It holds a worker's reply for one chunk of a week's scans.
pub(super) const MAX_PREALLOCATED_BYTES: usize = 8 << 20;
/// How long a closed link may go on writing the messages that were already queued.
pub(super) const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// Moves frames between `stream` and `queues` until the link ends.
pub(super) async fn run(stream: impl AsyncRead + AsyncWrite, queues: Arc<LinkQueues>) {
    let _buffers = queues.reserve(LINK_BYTES);
    let (input, output) = tokio::io::split(stream);
    let input = BufReader::with_capacity(BUFFER_BYTES, input);
    let reader = FrameReader { input, ticks: ticks(), queues: &queues };
    let writing = async {
        // A failed write does not end the link, since the peer's last messages may still be unread.
        let _ = write_frames(BufWriter::with_capacity(BUFFER_BYTES, output), &queues).await;
        pending().await
    };
    let lingering = async {
        queues.ended().await;
        sleep(CLOSE_TIMEOUT).await;
        LinkError::Closed
    };
    let reason = tokio::select! {
        biased;
        reason = writing => reason,
        reason = lingering => reason,
        Err(reason) = reader.read_frames() => reason,
    };
    queues.end(reason);
}

/// Returns a heartbeat timer that does not make up for missed ticks, so that a pause of this
/// process counts as one tick.
pub(super) fn ticks() -> Interval {
    let mut ticks = interval_at(Instant::now() + HEARTBEAT_INTERVAL, HEARTBEAT_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}

async fn write_frames(mut output: impl AsyncWrite + Unpin, queues: &LinkQueues) -> io::Result<()> {
    let mut ticks = ticks();
    loop {
        tokio::select! {
            biased;
            frames = queues.take_outgoing() => {
                let Some(mut frames) = frames else { return output.shutdown().await };
                // The runtime runs a task next after the one that woke it. Without this, messages from
                // several ready tasks would each take a system call and a packet.
                tokio::task::yield_now().await;
                frames.append(&mut queues.take_more_outgoing());
                for (frame, _reservation) in frames {
                    output.write_all(frame.bytes()).await?;
                    queues.backlog_bytes.fetch_sub(frame.size_bytes(), Relaxed);
                }
            }
            _ = ticks.tick() => output.write_all(&HEARTBEAT_PREFIX).await?,
        }
        output.flush().await?;
    }
}

struct FrameReader<'a, R> {
    input: BufReader<R>,
    ticks: Interval,
    queues: &'a LinkQueues,
}

impl<R: AsyncRead + Unpin> FrameReader<'_, R> {
    async fn read_frames(mut self) -> Result<std::convert::Infallible, LinkError> {
        loop {
            match self.read_prefix().await? {
                HEARTBEAT_PREFIX => {}
                prefix => self.read_frame(u32::from_le_bytes(prefix) as usize).await?,
            }
        }
    }

    async fn read_prefix(&mut self) -> Result<[u8; PREFIX_BYTES], LinkError> {
        let mut prefix = [0; PREFIX_BYTES];
        let mut unfilled = prefix.iter_mut();
        let fill = |bytes: &[u8]| bytes.iter().zip(&mut unfilled).for_each(|(b, to)| *to = *b);
        self.read(PREFIX_BYTES, fill).await?;
        Ok(prefix)
    }

    /// Waits until there is room for a frame of this length, and reads and delivers it.
    ///
    /// It reads on after the link has ended, since closing a socket with unread bytes resets it, which
    /// discards unsent messages.
    async fn read_frame(&mut self, length: usize) -> Result<(), LinkError> {
        // Waiting here does not count as the peer's silence, because this node is the slow one.
        let reservation = self.queues.wait_for_room(length).await;
        let empty = || Vec::with_capacity(length.min(MAX_PREALLOCATED_BYTES));
        let mut message = reservation.map(|reservation| (empty(), reservation));
        let queues = self.queues;
        let keep = |bytes: &[u8]| {
            // A link that exceeded its budget must not go on allocating while it closes.
            message.take_if(|_| queues.has_ended());
            message.iter_mut().for_each(|(message, _)| message.extend_from_slice(bytes));
        };
        self.read(length, keep).await?;
        if let Some((message, reservation)) = message {
            queues.push_incoming(message, reservation);
        }
        Ok(())
    }

    /// Passes the next `left` bytes to `take` as they arrive, and fails if the peer stays silent.
    async fn read(
        &mut self,
        mut left: usize,
        mut take: impl FnMut(&[u8]),
    ) -> Result<(), LinkError> {
        let silent_ticks = &self.queues.silent_ticks;
        while left > 0 {
            tokio::select! {
                biased;
                buffered = self.input.fill_buf() => {
                    let buffered = buffered.map_err(link_error)?;
                    if buffered.is_empty() {
                        return Err(LinkError::Closed);
                    }
                    let count = buffered.len().min(left);
                    take(&buffered[..count]);
                    self.input.consume(count);
                    left -= count;
                    silent_ticks.store(0, Relaxed);
                }
                _ = self.ticks.tick() => {
                    if HEARTBEAT_INTERVAL * silent_ticks.fetch_add(1, Relaxed) >= SILENCE_TIMEOUT {
                        return Err(LinkError::TimedOut);
                    }
                }
            }
        }
        Ok(())
    }
}

pub(super) fn link_error(error: io::Error) -> LinkError {
    match error.kind() {
        // TLS reports this when the peer disconnects without a `close_notify` alert.
        io::ErrorKind::UnexpectedEof => LinkError::Closed,
        _ => LinkError::Broken(error.to_string()),
    }
}
