//! An in-memory network whose links have a short delay.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_core::Digest;
use cofit_masking::PublicKey;
use cofit_transport::{Dial, Link, handshake};
use futures::future::BoxFuture;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, duplex, split};
use tokio::sync::mpsc;

const PIPE_BYTES: usize = 16 << 10;
const DELAY: Duration = Duration::from_millis(5);

#[derive(Clone, Default)]
pub(crate) struct MemoryNetwork {
    listeners: Arc<Mutex<BTreeMap<PublicKey, mpsc::Sender<Link>>>>,
    /// What is added to the delay of the dialers that are made from now on.
    pub extra_delay: Duration,
}

impl MemoryNetwork {
    /// Starts a listener. Unlike a real one it accepts any key, so that the node's own checks are
    /// tested.
    pub(crate) fn listen(&self, key: PublicKey) -> mpsc::Receiver<Link> {
        let (listener, arrivals) = mpsc::channel(64);
        self.listeners.lock().unwrap().insert(key, listener);
        arrivals
    }

    pub(crate) fn dialer(&self, from: PublicKey) -> Arc<dyn Dial> {
        Arc::new(MemoryDialer { network: self.clone(), from })
    }

    /// Opens a stream to a listener, with no framing and no delay.
    pub(crate) fn connect_raw(&self, from: PublicKey, to: PublicKey) -> DuplexStream {
        let (near, far) = duplex(PIPE_BYTES);
        assert!(self.listeners.lock().unwrap()[&to].try_send(Link::over(far, from)).is_ok());
        near
    }
}

struct MemoryDialer {
    network: MemoryNetwork,
    from: PublicKey,
}

impl Dial for MemoryDialer {
    fn dial(&self, _address: &str, peer: PublicKey) -> BoxFuture<'static, io::Result<Link>> {
        let (network, from) = (self.network.clone(), self.from);
        Box::pin(async move {
            let ((near, near_wire), (far_wire, far)) = (duplex(PIPE_BYTES), duplex(PIPE_BYTES));
            let listener = network.listeners.lock().unwrap().get(&peer).cloned();
            let accepted = listener.and_then(|to| to.try_send(Link::over(far, from)).ok());
            accepted.ok_or(io::ErrorKind::ConnectionRefused)?;
            let ((from_near, to_near), (from_far, to_far)) = (split(near_wire), split(far_wire));
            let delay = DELAY + network.extra_delay;
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = relay(from_near, to_far, delay) => {}
                    () = relay(from_far, to_near, delay) => {}
                }
            });
            Ok(Link::over(near, peer))
        })
    }
}

async fn relay(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin, delay: Duration) {
    let mut buffer = vec![0; PIPE_BYTES];
    while let Ok(count @ 1..) = from.read(&mut buffer).await {
        tokio::time::sleep(delay).await;
        if to.write_all(&buffer[..count]).await.is_err() {
            return;
        }
    }
}

/// Stands between a node and the listeners that it dials, and passes on what `edit` makes of each
/// message of the node. `First` is the node's first message, if that has a type of its own.
pub(crate) struct Tap<First, Up, Down> {
    pub dialer: Arc<dyn Dial>,
    /// The charter that both ends pin in their handshake.
    pub pinned: Option<Digest>,
    pub edit: Arc<dyn Fn(Up) -> Option<Up> + Send + Sync>,
    pub edit_first: fn(&mut First),
    pub messages: std::marker::PhantomData<fn(Down)>,
}

impl<First, Up, Down> Dial for Tap<First, Up, Down>
where
    First: Serialize + DeserializeOwned + Send + 'static,
    Up: Serialize + DeserializeOwned + Send + 'static,
    Down: Serialize + DeserializeOwned + Send + 'static,
{
    fn dial(&self, address: &str, peer: PublicKey) -> BoxFuture<'static, io::Result<Link>> {
        let (dialing, pinned, edit, edit_first) =
            (self.dialer.dial(address, peer), self.pinned, self.edit.clone(), self.edit_first);
        Box::pin(async move {
            let (mut listener, (near, far)) = (dialing.await?, duplex(PIPE_BYTES));
            tokio::spawn(async move {
                let mut node = Link::over(far, peer);
                for link in [&mut node, &mut listener] {
                    handshake(link, pinned).await.ok()?;
                }
                let up = async {
                    let Ok(mut first) = node.receiver.recv::<First>().await else { return };
                    edit_first(&mut first);
                    listener.sender.send(&first);
                    while let Ok(message) = node.receiver.recv::<Up>().await {
                        edit(message).inspect(|message| listener.sender.send(message));
                    }
                };
                let down = async {
                    while let Ok(message) = listener.receiver.recv::<Down>().await {
                        node.sender.send(&message);
                    }
                };
                tokio::select! { biased; () = up => {}, () = down => {} }
                Some(())
            });
            Ok(Link::over(near, peer))
        })
    }
}
