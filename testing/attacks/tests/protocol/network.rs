//! An in-memory network whose links have a short delay.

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
pub(crate) struct MemoryNetwork(Arc<Mutex<BTreeMap<PublicKey, mpsc::Sender<Link>>>>);

impl MemoryNetwork {
    /// Starts a listener. Unlike a real one it accepts any key, so that the node's own checks are
    /// tested.
    pub(crate) fn listen(&self, key: PublicKey) -> mpsc::Receiver<Link> {
        let (listener, arrivals) = mpsc::channel(64);
        self.0.lock().unwrap().insert(key, listener);
        arrivals
    }

    pub(crate) fn dialer(&self, from: PublicKey) -> Arc<dyn Dial> {
        Arc::new(MemoryDialer { network: self.clone(), from })
    }

    /// Opens a stream to a listener, with no framing and no delay.
    pub(crate) fn connect_raw(&self, from: PublicKey, to: PublicKey) -> DuplexStream {
        let (near, far) = duplex(PIPE_BYTES);
        assert!(self.0.lock().unwrap()[&to].try_send(Link::over(far, from)).is_ok());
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
            let listener = network.0.lock().unwrap().get(&peer).cloned();
            let accepted = listener.and_then(|to| to.try_send(Link::over(far, from)).ok());
            accepted.ok_or(io::ErrorKind::ConnectionRefused)?;
            let ((from_near, to_near), (from_far, to_far)) = (split(near_wire), split(far_wire));
            tokio::spawn(async {
                tokio::select! {
                    biased;
                    () = relay(from_near, to_far) => {}
                    () = relay(from_far, to_near) => {}
                }
            });
            Ok(Link::over(near, peer))
        })
    }
}

async fn relay(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) {
    let mut buffer = vec![0; PIPE_BYTES];
    while let Ok(count @ 1..) = from.read(&mut buffer).await {
        tokio::time::sleep(DELAY).await;
        if to.write_all(&buffer[..count]).await.is_err() {
            return;
        }
    }
}
