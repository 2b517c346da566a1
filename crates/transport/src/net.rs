//! Sockets: dialling out, and listening without letting strangers tie us up.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use cofit_masking::{Identity, PublicKey};
use futures::future::BoxFuture;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::tls::{self, Allowed};
use crate::{AbortOnDrop, Link, spawn};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Beyond this the oldest is dropped, so that idle connections cannot keep real peers out.
const MAX_PENDING_HANDSHAKES: usize = 256;
/// `accept` fails at once, again and again, while we are out of file descriptors.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

pub trait Dial: Send + Sync {
    /// A wrong key at either end is `ErrorKind::PermissionDenied`.
    fn dial(&self, address: &str, peer: PublicKey) -> BoxFuture<'static, io::Result<Link>>;
}

#[derive(Clone)]
pub struct TlsDialer {
    identity: Identity,
}

impl TlsDialer {
    pub fn new(identity: Identity) -> Self {
        Self { identity }
    }
}

impl Dial for TlsDialer {
    fn dial(&self, address: &str, peer: PublicKey) -> BoxFuture<'static, io::Result<Link>> {
        let (address, identity) = (address.to_owned(), self.identity.clone());
        Box::pin(async move {
            let link = in_time(async {
                let stream = TcpStream::connect(&address).await?;
                stream.set_nodelay(true)?;
                tls::connect(stream, &identity, peer).await
            });
            link.await.map_err(|error| in_context(error, "cannot connect to", &address))
        })
    }
}

/// Gives the link of each peer that proves an allowed key, until the channel is dropped.
pub async fn listen(
    address: &str,
    identity: Identity,
    allowed: Allowed,
) -> io::Result<mpsc::Receiver<Link>> {
    Ok(Listener::bind(address).await?.serve(identity, allowed))
}

/// [`listen`] in two steps, for those who let the system choose the port.
pub struct Listener(TcpListener);

impl Listener {
    /// Tokio sets `SO_REUSEADDR`, so a restarted node gets its port back at once.
    pub async fn bind(address: &str) -> io::Result<Self> {
        let listener = TcpListener::bind(address).await;
        listener.map(Self).map_err(|error| in_context(error, "cannot listen on", address))
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }

    pub fn serve(self, identity: Identity, allowed: Allowed) -> mpsc::Receiver<Link> {
        let (links, accepted) = mpsc::channel(64);
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = links.closed() => {}
                () = self.accept_all(identity, allowed, &links) => {}
            }
        });
        accepted
    }

    async fn accept_all(self, identity: Identity, allowed: Allowed, links: &mpsc::Sender<Link>) {
        let mut pending = VecDeque::<AbortOnDrop<()>>::new();
        loop {
            let (stream, from) = match self.0.accept().await {
                Ok(connection) => connection,
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}");
                    pending.pop_front();
                    sleep(ACCEPT_RETRY).await;
                    continue;
                }
            };
            pending.retain(|handshake| !handshake.is_finished());
            if pending.len() >= MAX_PENDING_HANDSHAKES {
                pending.pop_front();
            }
            let (identity, allowed, links) = (identity.clone(), allowed.clone(), links.clone());
            pending.push_back(spawn(async move {
                let link = in_time(async {
                    stream.set_nodelay(true)?;
                    tls::accept(stream, &identity, allowed).await
                });
                match link.await {
                    Ok(link) => drop(links.send(link).await),
                    Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                        tracing::warn!("no link with {from}: {error}");
                    }
                    Err(error) => tracing::debug!("no link with {from}: {error}"),
                }
            }));
        }
    }
}

async fn in_time(handshake: impl Future<Output = io::Result<Link>>) -> io::Result<Link> {
    let late = |_| {
        let seconds = HANDSHAKE_TIMEOUT.as_secs();
        io::Error::new(io::ErrorKind::TimedOut, format!("no handshake within {seconds} seconds"))
    };
    timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(late)?
}

fn in_context(error: io::Error, what: &str, address: &str) -> io::Error {
    io::Error::new(error.kind(), format!("{what} {address}: {error}"))
}
