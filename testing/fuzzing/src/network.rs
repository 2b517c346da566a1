//! An in-memory network that records every frame, and can tamper with one.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};

use cofit_masking::PublicKey;
use cofit_transport::{Dial, Link};
use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, duplex, split};
use tokio::sync::mpsc;

use crate::edits::apply;

const PIPE_BYTES: usize = 1 << 16;
const HEARTBEAT: u32 = u32::MAX;
const MAKE_WAY: u32 = u32::MAX - 2;

/// One direction of the links that a node dials.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Direction {
    From(&'static str),
    To(&'static str),
}

/// Says how to tamper with frame `number` in each of the `directions`.
#[derive(Clone, Default)]
pub(crate) struct Tampering {
    pub directions: Vec<Direction>,
    pub number: usize,
    /// The number of an earlier frame to send in its place.
    pub replayed: Option<usize>,
    /// Whether the original frame is also sent, after the altered one.
    pub is_extra: bool,
    pub edits: Vec<u8>,
}

#[derive(Clone, Default)]
pub(crate) struct RecordingNetwork(Arc<Mutex<NetworkState>>);

#[derive(Default)]
struct NetworkState {
    listeners: BTreeMap<PublicKey, mpsc::Sender<Link>>,
    frames: BTreeMap<Direction, Vec<Vec<u8>>>,
    tampering: Tampering,
}

impl RecordingNetwork {
    pub(crate) fn tampered(tampering: Tampering) -> Self {
        Self(Arc::new(Mutex::new(NetworkState { tampering, ..NetworkState::default() })))
    }

    fn state(&self) -> std::sync::MutexGuard<'_, NetworkState> {
        self.0.lock().expect("no holder panicked")
    }

    pub(crate) fn listen(&self, key: PublicKey) -> mpsc::Receiver<Link> {
        let (listener, arrivals) = mpsc::channel(16);
        self.state().listeners.insert(key, listener);
        arrivals
    }

    pub(crate) fn dialer(&self, name: &'static str, key: PublicKey) -> Arc<dyn Dial> {
        let network = self.clone();
        Arc::new(FnDialer(move |peer, stream| {
            let (near, far) = duplex(PIPE_BYTES);
            network.state().listeners.get(&peer).map(|to| to.try_send(Link::over(far, key)));
            let ((from_node, to_node), (from_peer, to_peer)) = (split(stream), split(near));
            let network = network.clone();
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = network.relay(Direction::From(name), from_node, to_peer) => {}
                    _ = network.relay(Direction::To(name), from_peer, to_node) => {}
                }
            });
        }))
    }

    pub(crate) fn frames(&self, direction: Direction) -> Vec<Vec<u8>> {
        self.state().frames.get(&direction).cloned().unwrap_or_default()
    }

    async fn relay(
        &self,
        direction: Direction,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        loop {
            let Some(frame) = read_frame(&mut from).await? else {
                to.write_u32_le(HEARTBEAT).await?;
                continue;
            };
            for frame in self.record_and_tamper(direction, frame) {
                write_frame(&mut to, &frame).await?;
            }
        }
    }

    fn record_and_tamper(&self, direction: Direction, frame: Vec<u8>) -> Vec<Vec<u8>> {
        let NetworkState { frames, tampering, .. } = &mut *self.state();
        let earlier = frames.entry(direction).or_default();
        earlier.push(frame.clone());
        if !tampering.directions.contains(&direction) || earlier.len() != tampering.number + 1 {
            return vec![frame];
        }
        let base = tampering.replayed.map_or(&frame, |number| &earlier[number % earlier.len()]);
        let forged = apply(base.clone(), &tampering.edits);
        [forged].into_iter().chain(tampering.is_extra.then_some(frame)).collect()
    }
}

/// A dialler that passes the far end of each new link to a function.
pub(crate) struct FnDialer<F>(pub F);

impl<F: Fn(PublicKey, DuplexStream) + Send + Sync> Dial for FnDialer<F> {
    fn dial(&self, _address: &str, peer: PublicKey) -> BoxFuture<'static, io::Result<Link>> {
        let (near, far) = duplex(PIPE_BYTES);
        self.0(peer, far);
        Box::pin(async move { Ok(Link::over(near, peer)) })
    }
}

/// Reads one frame's body, or returns `None` for a heartbeat. A request to make way is taken for one, so that
/// no message comes in pieces.
pub(crate) async fn read_frame(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Option<Vec<u8>>> {
    let length = from.read_u32_le().await?;
    if [HEARTBEAT, MAKE_WAY].contains(&length) {
        return Ok(None);
    }
    let mut frame = vec![0; length as usize];
    from.read_exact(&mut frame).await?;
    Ok(Some(frame))
}

pub(crate) async fn write_frame(
    to: &mut (impl AsyncWrite + Unpin),
    frame: &[u8],
) -> io::Result<()> {
    to.write_all(&[&(frame.len() as u32).to_le_bytes(), frame].concat()).await
}
