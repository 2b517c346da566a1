//! In-memory links that record each frame, and can tamper with one.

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

/// One direction of the links that a node dials.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    From(&'static str),
    To(&'static str),
}

/// What to do to the `number`th frame on each of `ways`.
#[derive(Clone, Default)]
pub struct Tampering {
    pub ways: Vec<Way>,
    pub number: usize,
    /// Send this earlier frame again in its place.
    pub replayed: Option<usize>,
    /// Send the sound frame too, afterwards.
    pub is_extra: bool,
    pub edits: Vec<u8>,
}

#[derive(Clone, Default)]
pub struct Wires(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    listeners: BTreeMap<PublicKey, mpsc::Sender<Link>>,
    frames: BTreeMap<Way, Vec<Vec<u8>>>,
    tampering: Tampering,
}

impl Wires {
    pub fn tampered(tampering: Tampering) -> Self {
        Self(Arc::new(Mutex::new(State { tampering, ..State::default() })))
    }

    fn state(&self) -> std::sync::MutexGuard<'_, State> {
        self.0.lock().expect("no holder panicked")
    }

    pub fn listen(&self, key: PublicKey) -> mpsc::Receiver<Link> {
        let (listener, arrivals) = mpsc::channel(16);
        self.state().listeners.insert(key, listener);
        arrivals
    }

    pub fn dialer(&self, name: &'static str, key: PublicKey) -> Arc<dyn Dial> {
        let wires = self.clone();
        Arc::new(Dialer(move |peer, stream| {
            let (near, far) = duplex(PIPE_BYTES);
            wires.state().listeners.get(&peer).map(|to| to.try_send(Link::over(far, key)));
            let ((from_node, to_node), (from_peer, to_peer)) = (split(stream), split(near));
            let wires = wires.clone();
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = wires.relay(Way::From(name), from_node, to_peer) => {}
                    _ = wires.relay(Way::To(name), from_peer, to_node) => {}
                }
            });
        }))
    }

    pub fn frames(&self, way: Way) -> Vec<Vec<u8>> {
        self.state().frames.get(&way).cloned().unwrap_or_default()
    }

    async fn relay(
        &self,
        way: Way,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        loop {
            let Some(frame) = read_frame(&mut from).await? else {
                to.write_u32_le(HEARTBEAT).await?;
                continue;
            };
            for frame in self.pass(way, frame) {
                write_frame(&mut to, &frame).await?;
            }
        }
    }

    fn pass(&self, way: Way, frame: Vec<u8>) -> Vec<Vec<u8>> {
        let State { frames, tampering, .. } = &mut *self.state();
        let earlier = frames.entry(way).or_default();
        earlier.push(frame.clone());
        if !tampering.ways.contains(&way) || earlier.len() != tampering.number + 1 {
            return vec![frame];
        }
        let base = tampering.replayed.map_or(&frame, |number| &earlier[number % earlier.len()]);
        let forged = apply(base.clone(), &tampering.edits);
        [forged].into_iter().chain(tampering.is_extra.then_some(frame)).collect()
    }
}

/// Hands the far end of each link that it opens to a function.
pub struct Dialer<F>(pub F);

impl<F: Fn(PublicKey, DuplexStream) + Send + Sync> Dial for Dialer<F> {
    fn dial(&self, _address: &str, peer: PublicKey) -> BoxFuture<'static, io::Result<Link>> {
        let (near, far) = duplex(PIPE_BYTES);
        self.0(peer, far);
        Box::pin(async move { Ok(Link::over(near, peer)) })
    }
}

/// `None` for a heartbeat.
pub async fn read_frame(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Option<Vec<u8>>> {
    let length = from.read_u32_le().await?;
    if length == HEARTBEAT {
        return Ok(None);
    }
    let mut frame = vec![0; length as usize];
    from.read_exact(&mut frame).await?;
    Ok(Some(frame))
}

pub async fn write_frame(to: &mut (impl AsyncWrite + Unpin), frame: &[u8]) -> io::Result<()> {
    to.write_all(&[&(frame.len() as u32).to_le_bytes(), frame].concat()).await
}
