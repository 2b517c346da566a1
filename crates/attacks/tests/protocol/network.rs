//! In-memory links with a little delay, and a record of every byte that each key sends on them.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_masking::PublicKey;
use cofit_transport::{Dial, Link};
use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, duplex, split};
use tokio::sync::mpsc;

const PIPE_BYTES: usize = 16 << 10;
const DELAY: Duration = Duration::from_millis(5);

#[derive(Clone, Default)]
pub struct Network(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    listeners: BTreeMap<PublicKey, mpsc::Sender<Link>>,
    connections: Vec<Connection>,
}

/// What the dialling end has sent, as it would be inside TLS.
#[derive(Clone)]
pub struct Connection {
    pub from: PublicKey,
    pub bytes: Vec<u8>,
    cut_after_bytes: usize,
}

impl Network {
    /// Unlike a real listener it lets any key in, which leaves the node's own checks to be tried.
    pub fn listen(&self, key: PublicKey) -> mpsc::Receiver<Link> {
        let (listener, arrivals) = mpsc::channel(64);
        self.0.lock().unwrap().listeners.insert(key, listener);
        arrivals
    }

    pub fn dialer(&self, from: PublicKey) -> Arc<dyn Dial> {
        Arc::new(Dialer { network: self.clone(), from })
    }

    /// A bare stream to a listener, with no delay and no record.
    pub fn plug_in(&self, from: PublicKey, to: PublicKey) -> DuplexStream {
        let (near, far) = duplex(PIPE_BYTES);
        assert!(self.0.lock().unwrap().listeners[&to].try_send(Link::over(far, from)).is_ok());
        near
    }

    pub fn connections(&self) -> Vec<Connection> {
        self.0.lock().unwrap().connections.clone()
    }

    /// Breaks this key's newest connection once it has sent so many more bytes.
    pub fn cut(&self, from: PublicKey, more_bytes: usize) {
        let connections = &mut self.0.lock().unwrap().connections;
        let newest = connections.iter_mut().rfind(|connection| connection.from == from).unwrap();
        newest.cut_after_bytes = newest.bytes.len() + more_bytes;
    }
}

struct Dialer {
    network: Network,
    from: PublicKey,
}

impl Dial for Dialer {
    fn dial(&self, _address: &str, peer: PublicKey) -> BoxFuture<'static, io::Result<Link>> {
        let (network, from) = (self.network.clone(), self.from);
        Box::pin(async move {
            let ((near, near_wire), (far_wire, far)) = (duplex(PIPE_BYTES), duplex(PIPE_BYTES));
            let number = {
                let mut state = network.0.lock().unwrap();
                let listener =
                    state.listeners.get(&peer).ok_or(io::ErrorKind::ConnectionRefused)?;
                listener
                    .try_send(Link::over(far, from))
                    .or(Err(io::ErrorKind::ConnectionRefused))?;
                state.connections.push(Connection {
                    from,
                    bytes: Vec::new(),
                    cut_after_bytes: usize::MAX,
                });
                state.connections.len() - 1
            };
            let record = move |bytes: &[u8]| {
                let connection = &mut network.0.lock().unwrap().connections[number];
                connection.bytes.extend(bytes);
                connection.bytes.len() <= connection.cut_after_bytes
            };
            let ((from_near, to_near), (from_far, to_far)) = (split(near_wire), split(far_wire));
            tokio::spawn(async {
                tokio::select! {
                    biased;
                    () = relay(from_near, to_far, record) => {}
                    () = relay(from_far, to_near, |_| true) => {}
                }
            });
            Ok(Link::over(near, peer))
        })
    }
}

async fn relay(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    passes: impl Fn(&[u8]) -> bool,
) {
    let mut buffer = vec![0; PIPE_BYTES];
    while let Ok(count @ 1..) = from.read(&mut buffer).await {
        if !passes(&buffer[..count]) {
            return;
        }
        tokio::time::sleep(DELAY).await;
        if to.write_all(&buffer[..count]).await.is_err() {
            return;
        }
    }
}
