//! A model of the path between a site and a coordinator.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_masking::PublicKey;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf, duplex, split};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::super::{Connection, MoreConnections, PacketCounts};
use crate::{AbortOnDrop, Link, spawn};

pub(super) const ROUND_TRIP: Duration = Duration::from_millis(80);
/// What a connection carries in one round trip at 1% loss.
const LOSSY_WINDOW_BYTES: usize = 14_000;

/// All of its connections share one queue each way, which has no limit.
pub(super) struct Path {
    bytes_per_second: f64,
    free_at: Mutex<[Instant; 2]>,
    pub carried_bytes: AtomicUsize,
    /// A further delay, each way.
    pub detour: Mutex<Duration>,
    /// Whether each connection is as slow as TCP is at 1% loss.
    pub is_lossy: AtomicBool,
    /// Whether only the accepting end's socket can tell, as behind a proxy.
    pub is_proxied: AtomicBool,
    pub loses_large_packets: AtomicBool,
    /// Whether its sockets count losses that do not slow them.
    pub overflows: AtomicBool,
    pub refuses_more: AtomicBool,
    pub connections: Mutex<Vec<ModelConnection>>,
}

/// Dropping it resets the connection.
pub(super) struct ModelConnection {
    /// Whether it delivers nothing any longer.
    pub is_stuck: Arc<AtomicBool>,
    task: AbortOnDrop<()>,
}

impl Path {
    pub(super) fn new(mbit_per_second: f64) -> Arc<Self> {
        let (carried_bytes, detour, is_lossy, is_proxied, refuses_more, connections) =
            Default::default();
        let (bytes_per_second, free_at) = (mbit_per_second * 125_000.0, [Instant::now(); 2].into());
        Arc::new(Self {
            bytes_per_second,
            free_at,
            carried_bytes,
            detour,
            is_lossy,
            is_proxied,
            loses_large_packets: false.into(),
            overflows: false.into(),
            refuses_more,
            connections,
        })
    }

    /// Returns the dialling and the accepting end of a new link.
    pub(super) fn link(self: &Arc<Self>) -> (Link, Link) {
        let ([near, far], (joining, joined), path) =
            (self.connect(), mpsc::channel(1), self.clone());
        let dial = MoreConnections::Dialled(Box::new(move || {
            let (path, joining) = (path.clone(), joining.clone());
            Box::pin(async move {
                tokio::time::sleep(3 * ROUND_TRIP).await;
                if path.refuses_more.load(Relaxed) {
                    return Err(std::io::ErrorKind::ConnectionRefused.into());
                }
                let [near, far] = path.connect();
                joining
                    .send(far)
                    .await
                    .map(|()| near)
                    .map_err(|_| std::io::ErrorKind::NotFound.into())
            })
        }));
        let peer = PublicKey::from_bytes([0; 32]);
        (
            Link::striped(near, dial, peer),
            Link::striped(far, MoreConnections::Accepted(joined), peer),
        )
    }

    pub(super) fn open_connections(&self) -> usize {
        self.connections.lock().unwrap().iter().filter(|it| !it.task.is_finished()).count()
    }

    fn connect(self: &Arc<Self>) -> [Connection; 2] {
        let ((near, near_wire), (far, far_wire)) = (duplex(64 << 10), duplex(64 << 10));
        let ((up_in, down_out), (down_in, up_out)) = (split(near_wire), split(far_wire));
        let is_stuck = Arc::<AtomicBool>::default();
        let up = self.clone().carry(0, up_in, up_out, is_stuck.clone());
        let down = self.clone().carry(1, down_in, down_out, is_stuck.clone());
        let task = spawn(async { _ = tokio::try_join!(biased; up, down) });
        self.connections.lock().unwrap().push(ModelConnection { is_stuck, task });
        [(near, true), (far, false)].map(|(stream, is_dialler)| {
            let (path, gaps) = (self.clone(), std::cell::Cell::new(0));
            let count_packets = Box::new(move || {
                let is_hidden = is_dialler && path.is_proxied.load(Relaxed);
                gaps.update(|gaps| {
                    gaps + u32::from(
                        path.is_lossy.load(Relaxed) && !is_hidden || path.overflows.load(Relaxed),
                    )
                });
                PacketCounts { out_of_order: gaps.get(), ..PacketCounts::default() }
            });
            Connection { stream: Box::pin(stream), count_packets }
        })
    }

    async fn carry(
        self: Arc<Self>,
        direction: usize,
        mut input: ReadHalf<DuplexStream>,
        mut output: WriteHalf<DuplexStream>,
        is_stuck: Arc<AtomicBool>,
    ) -> std::io::Result<()> {
        let (in_flight, mut arriving) = mpsc::unbounded_channel();
        let path = self.clone();
        let send = async move {
            let (mut buffer, mut allowed_at) = ([0; LOSSY_WINDOW_BYTES], Instant::now());
            while let count @ 1.. = input.read(&mut buffer).await? {
                self.carried_bytes.fetch_add(count, Relaxed);
                let due = {
                    let free_at = &mut self.free_at.lock().unwrap()[direction];
                    let time = Duration::from_secs_f64(count as f64 / self.bytes_per_second);
                    *free_at = Instant::now().max(*free_at) + time;
                    *free_at + ROUND_TRIP / 2 + *self.detour.lock().unwrap()
                };
                drop(in_flight.send((due, buffer[..count].to_vec())));
                if self.is_lossy.load(Relaxed) {
                    let time = ROUND_TRIP.mul_f64(count as f64 / LOSSY_WINDOW_BYTES as f64);
                    allowed_at = allowed_at.max(Instant::now() - ROUND_TRIP) + time;
                    sleep_until(allowed_at).await;
                }
            }
            Ok(())
        };
        let deliver = async {
            while let Some((due, bytes)) = arriving.recv().await {
                sleep_until(due).await;
                if is_stuck.load(Relaxed)
                    || bytes.len() > 1500 && path.loses_large_packets.load(Relaxed)
                {
                    return std::future::pending().await;
                }
                output.write_all(&bytes).await?;
            }
            output.shutdown().await
        };
        tokio::try_join!(biased; send, deliver).map(drop)
    }
}
