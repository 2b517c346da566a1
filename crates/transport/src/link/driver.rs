//! The one task per link that reads, writes and keeps time.

use std::future::pending;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at, sleep};

use super::queues::Queues;
use super::{DEAD_AFTER, HEARTBEAT, LinkError};
use crate::frame::{HEARTBEAT_PREFIX, PREFIX_BYTES};

const BUFFER_BYTES: usize = 64 << 10;
/// Our two buffers, and TLS's.
const LINK_BYTES: usize = 4 * BUFFER_BYTES;
/// A peer's word for a frame's length buys it this much memory. The rest it must send first.
const TRUSTED_BYTES: usize = 256 << 10;
/// How long a closed link may go on writing what was sent before.
const LINGER: Duration = Duration::from_secs(2);

pub(super) async fn run(stream: impl AsyncRead + AsyncWrite, queues: Arc<Queues>) {
    let _buffers = queues.reserve(LINK_BYTES);
    let (input, output) = tokio::io::split(stream);
    let input = BufReader::with_capacity(BUFFER_BYTES, input);
    let reader = Reader { input, ticks: ticks(), queues: &queues };
    let writing = async {
        // A failed write ends nothing: the peer's last words may still wait to be read.
        let _ = write_frames(BufWriter::with_capacity(BUFFER_BYTES, output), &queues).await;
        pending().await
    };
    let lingering = async {
        queues.ended().await;
        sleep(LINGER).await;
        LinkError::Closed
    };
    let why = tokio::select! {
        biased;
        why = writing => why,
        why = lingering => why,
        Err(why) = reader.read_frames() => why,
    };
    queues.end(why);
}

/// Missed ticks are not made up for, so a pause of our own process counts as one tick.
fn ticks() -> Interval {
    let mut ticks = interval_at(Instant::now() + HEARTBEAT, HEARTBEAT);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}

async fn write_frames(mut output: impl AsyncWrite + Unpin, queues: &Queues) -> io::Result<()> {
    let mut ticks = ticks();
    loop {
        tokio::select! {
            biased;
            frames = queues.take_outgoing() => {
                let Some(frames) = frames else { return output.shutdown().await };
                for (frame, _held) in frames {
                    output.write_all(frame.bytes()).await?;
                    queues.backlog_bytes.fetch_sub(frame.size_bytes(), Relaxed);
                }
            }
            _ = ticks.tick() => output.write_all(&HEARTBEAT_PREFIX).await?,
        }
        output.flush().await?;
    }
}

struct Reader<'a, R> {
    input: BufReader<R>,
    ticks: Interval,
    queues: &'a Queues,
}

impl<R: AsyncRead + Unpin> Reader<'_, R> {
    async fn read_frames(mut self) -> Result<std::convert::Infallible, LinkError> {
        loop {
            let mut prefix = [0; PREFIX_BYTES];
            let mut unfilled = prefix.iter_mut();
            let fill = |bytes: &[u8]| bytes.iter().zip(&mut unfilled).for_each(|(b, to)| *to = *b);
            self.read(PREFIX_BYTES, fill).await?;
            if prefix == HEARTBEAT_PREFIX {
                continue;
            }
            let length = u32::from_le_bytes(prefix) as usize;
            // Silence is not counted while we wait here, since it is we who are slow.
            if let Some(held) = self.queues.admit(length).await {
                let queues = self.queues;
                let mut frame = Some((Vec::with_capacity(length.min(TRUSTED_BYTES)), held));
                let keep = |bytes: &[u8]| {
                    // A link that was ended for its memory must not go on filling it as it lingers.
                    frame.take_if(|_| queues.has_ended());
                    frame.iter_mut().for_each(|(message, _)| message.extend_from_slice(bytes));
                };
                self.read(length, keep).await?;
                frame.into_iter().for_each(|(message, held)| queues.push_incoming(message, held));
            } else {
                // A socket closed with bytes unread is reset, and takes our last words with it.
                self.read(length, |_| ()).await?;
            }
        }
    }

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
                    let buffered = buffered.map_err(broken)?;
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
                    if HEARTBEAT * silent_ticks.fetch_add(1, Relaxed) >= DEAD_AFTER {
                        return Err(LinkError::TimedOut);
                    }
                }
            }
        }
        Ok(())
    }
}

fn broken(error: io::Error) -> LinkError {
    match error.kind() {
        // TLS's word for a peer that died without a goodbye.
        io::ErrorKind::UnexpectedEof => LinkError::Closed,
        _ => LinkError::Broken(error.to_string()),
    }
}
