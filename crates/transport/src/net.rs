//! Opens links over TCP, by dialling a peer or by listening for peers.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cofit_core::Digest;
use cofit_masking::{Identity, PublicKey};
use futures::future::BoxFuture;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::link::MoreConnections;
use crate::socket::Socket;
use crate::striping::StripedLinks;
use crate::tls::{self, KeyFilter, RefusedKey};
use crate::{AbortOnDrop, CharterExchange, KeyStanding, Link, Live, ProxyRules, exchange, spawn};

/// How long connecting and the TLS handshake may take together. A proxy has as long again to open
/// its tunnel.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The most TLS handshakes in progress at once. Beyond this the oldest is dropped, so that idle
/// connections cannot keep real peers out.
const MAX_PENDING_HANDSHAKES: usize = 256;
/// The pause after `accept` fails. It fails immediately for as long as the process has no free file
/// descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Opens links to peers. Simulations implement it with in-memory pipes.
pub trait Dial: Send + Sync {
    /// Opens a link to the node at `address`, which must hold the key `peer`.
    ///
    /// # Errors
    ///
    /// Fails if the node cannot be reached in time. If either end rejects the other's key, the
    /// error's kind is [`io::ErrorKind::PermissionDenied`].
    fn dial(&self, address: &str, peer: PublicKey) -> BoxFuture<'static, io::Result<Link>>;

    /// Shows the `text` of a charter to the holder of `peer`, and asks what that node makes of this
    /// end's key. With an empty text it only asks. See [`CharterExchange`].
    ///
    /// # Errors
    ///
    /// Fails if the node cannot be reached in time, has another key, or has another first edition
    /// than `root`. By default it always fails.
    fn exchange(
        &self,
        _address: &str,
        _peer: PublicKey,
        _root: Digest,
        _text: String,
    ) -> BoxFuture<'static, io::Result<KeyStanding>> {
        Box::pin(async { Err(io::ErrorKind::Unsupported.into()) })
    }
}

impl dyn Dial + '_ {
    /// Opens a link to the node at `address`, which may hold any of `keys`. They are tried in turn.
    ///
    /// # Errors
    ///
    /// Fails as [`Dial::dial`] does. If the node holds one of `keys` and turns this end away, the
    /// error says that.
    pub async fn dial_any(&self, address: &str, keys: &[PublicKey]) -> io::Result<Link> {
        let mut last_error = io::ErrorKind::PermissionDenied.into();
        for key in keys {
            match self.dial(address, *key).await {
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                    if !is_refusal_of_own_key(&last_error) {
                        last_error = error;
                    }
                }
                result => return result,
            }
        }
        Err(last_error)
    }
}

/// Returns whether a dial failed because the other end does not accept this end's key.
fn is_refusal_of_own_key(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::PermissionDenied
        && error.get_ref().is_some_and(|cause| !cause.is::<UnexpectedKey>())
}

/// The error of a dial that found another key at the address than the one that was expected.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct UnexpectedKey {
    /// The key that the peer showed. It has not proved that it holds it.
    pub found: PublicKey,
    /// The explanation for the operator.
    pub message: String,
}

impl UnexpectedKey {
    /// Returns the key that the peer showed, if `error` is of this type.
    pub fn found_in(error: &io::Error) -> Option<PublicKey> {
        error.get_ref()?.downcast_ref::<Self>().map(|unexpected| unexpected.found)
    }
}

/// Opens links over TCP with mutual TLS.
#[derive(Clone)]
pub struct TlsDialer {
    identity: Live<Identity>,
    proxy: ProxyRules,
    is_striped: bool,
}

impl TlsDialer {
    /// Creates a dialler that authenticates itself as `identity`, and connects directly.
    pub fn new(identity: impl Into<Live<Identity>>) -> Self {
        Self { identity: identity.into(), proxy: ProxyRules::default(), is_striped: false }
    }

    /// Makes the dialler follow these rules. It is for links that leave the institution.
    pub fn with_proxy(self, proxy: ProxyRules) -> Self {
        Self { proxy, ..self }
    }

    /// Makes the dialler ask for striped links, which it gets from a [striped](Listener::striped) listener.
    ///
    /// On such a link short messages overtake long ones, as far as their [`Precedence`](crate::Precedence) allows.
    /// If lost packets hold it back, it opens further connections to the same address, and spreads its messages
    /// over them.
    pub fn striped(self) -> Self {
        Self { is_striped: true, ..self }
    }

    /// Opens a TCP connection, and runs `talk` on it within the time limit of a handshake.
    fn open<T, F: Future<Output = io::Result<T>> + Send>(
        &self,
        address: &str,
        talk: impl FnOnce((TcpStream, Socket), Arc<Identity>) -> F + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let (address, identity) = (address.to_owned(), self.identity.get());
        let proxy = self.proxy.clone();
        Box::pin(async move {
            let tunnel = proxy.tunnel(&address).await.map_err(io::Error::other)?;
            let outcome = with_timeout(async {
                let stream = match tunnel {
                    Some(tunnel) => tunnel,
                    None => TcpStream::connect(&address).await?,
                };
                let socket = Socket::of(&stream)?;
                talk((stream, socket), identity).await
            });
            outcome.await.map_err(|error| match proxy.describe(&address) {
                Some(proxy) => dial_error(error, &format!("{address} through {proxy}")),
                None => dial_error(error, &address),
            })
        })
    }
}

impl Dial for TlsDialer {
    fn dial(&self, address: &str, peer: PublicKey) -> BoxFuture<'static, io::Result<Link>> {
        if !self.is_striped {
            return self.open(address, async move |(stream, _), own| {
                tls::connect(stream, &own, peer).await
            });
        }
        let (dialer, same_address) = (self.clone(), address.to_owned());
        self.open(address, async move |stream, own| {
            // The link belongs to the key that opened it, even after that has been rotated.
            let dialer = Self { identity: Identity::clone(&own).into(), ..dialer };
            let more = |id| {
                MoreConnections::Dialled(Box::new(move || {
                    dialer.open(&same_address, async move |stream, own| {
                        tls::join(stream, &own, peer, id).await
                    })
                }))
            };
            tls::connect_striped(stream, &own, peer, more).await
        })
    }

    fn exchange(
        &self,
        address: &str,
        peer: PublicKey,
        root: Digest,
        text: String,
    ) -> BoxFuture<'static, io::Result<KeyStanding>> {
        self.open(address, async move |(stream, _), own| {
            let stream = tls::connect_for_exchange(stream, &own, peer).await?;
            exchange::request(stream, root, &text).await
        })
    }
}

/// Describes a failed dial. The system reports a firewall's "prohibited" as a denied permission, which
/// callers would take for a rejected key.
fn dial_error(mut error: io::Error, address: &str) -> io::Error {
    if error.kind() == io::ErrorKind::PermissionDenied && error.raw_os_error().is_some() {
        let message = format!("a firewall or a route forbids it ({error})");
        error = io::Error::new(io::ErrorKind::HostUnreachable, message);
    }
    in_context(error, "cannot connect to", address)
}

/// Listens on `address`, and yields a link for each peer that proves to hold an allowed key.
///
/// Listening stops when the returned channel is dropped.
///
/// # Errors
///
/// Fails if the address cannot be bound.
pub async fn listen(
    address: &str,
    identity: impl Into<Live<Identity>>,
    allowed: KeyFilter,
) -> io::Result<mpsc::Receiver<Link>> {
    Ok(Listener::bind(address).await?.serve(identity, allowed))
}

/// A bound socket that is not yet serving. It splits [`listen`] into two steps, so that a caller
/// can learn which port the system chose.
pub struct Listener {
    socket: TcpListener,
    observer: HandshakeObserver,
    exchange: Option<Arc<CharterExchange>>,
    striped_links: Option<Arc<StripedLinks>>,
}

/// Is shown the outcome of each TLS handshake.
pub type HandshakeObserver = Arc<dyn Fn(&io::Result<Link>) + Send + Sync>;

impl Listener {
    /// Binds to `address`. Tokio sets `SO_REUSEADDR`, so a restarted node gets its port back at
    /// once.
    ///
    /// # Errors
    ///
    /// Fails if the address cannot be resolved or bound.
    pub async fn bind(address: &str) -> io::Result<Self> {
        let listener = TcpListener::bind(address).await;
        let socket = listener.map_err(|error| in_context(error, "cannot listen on", address))?;
        Ok(Self { socket, observer: Arc::new(|_| ()), exchange: None, striped_links: None })
    }

    /// Also serves exchanges of charters, which are open to any key.
    #[must_use]
    pub fn with_exchange(self, exchange: CharterExchange) -> Self {
        Self { exchange: Some(exchange.into()), ..self }
    }

    /// Gives [striped](TlsDialer::striped) links to the peers that ask for them. Beyond their first connections,
    /// they may have `max_extra_connections` between them.
    #[must_use]
    pub fn striped(self, max_extra_connections: usize) -> Self {
        Self { striped_links: Some(StripedLinks::new(max_extra_connections).into()), ..self }
    }

    /// Shows `observer` the outcome of each TLS handshake.
    #[must_use]
    pub fn observed_by(self, observer: HandshakeObserver) -> Self {
        Self { observer, ..self }
    }

    /// Returns the address that the socket is bound to.
    ///
    /// # Errors
    ///
    /// Fails if the operating system cannot report it.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Starts accepting peers, as [`listen`] does.
    ///
    /// # Panics
    ///
    /// Panics if it is called outside a Tokio runtime.
    pub fn serve(
        self,
        identity: impl Into<Live<Identity>>,
        allowed: KeyFilter,
    ) -> mpsc::Receiver<Link> {
        let identity = identity.into();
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

    async fn accept_all(
        self,
        identity: Live<Identity>,
        allowed: KeyFilter,
        links: &mpsc::Sender<Link>,
    ) {
        let mut pending = VecDeque::<AbortOnDrop<()>>::new();
        loop {
            let (stream, from) = match self.socket.accept().await {
                Ok(connection) => connection,
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}");
                    pending.pop_front();
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            pending.retain(|handshake| !handshake.is_finished());
            if pending.len() >= MAX_PENDING_HANDSHAKES {
                pending.pop_front();
            }
            let (identity, allowed, links) = (identity.get(), allowed.clone(), links.clone());
            let (observer, exchange) = (self.observer.clone(), self.exchange.clone());
            let striped_links = self.striped_links.clone();
            pending.push_back(spawn(async move {
                let link = with_timeout(async {
                    let striping = striped_links.zip(Some(Socket::of(&stream)?));
                    tls::accept(stream, &identity, allowed, exchange, striping).await
                });
                let Some(link) = link.await.transpose() else { return };
                observer(&link);
                match link {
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

async fn with_timeout<T>(handshake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    let late = |_| {
        let seconds = HANDSHAKE_TIMEOUT.as_secs();
        io::Error::new(io::ErrorKind::TimedOut, format!("no handshake within {seconds} seconds"))
    };
    timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(late)?
}

fn in_context(error: io::Error, what: &str, address: &str) -> io::Error {
    let message = format!("{what} {address}: {error}");
    let cause = error.get_ref();
    if let Some(&UnexpectedKey { found, .. }) = cause.and_then(|cause| cause.downcast_ref()) {
        io::Error::new(error.kind(), UnexpectedKey { found, message })
    } else if let Some(&RefusedKey { key, .. }) = cause.and_then(|cause| cause.downcast_ref()) {
        io::Error::new(error.kind(), RefusedKey { key, message })
    } else {
        io::Error::new(error.kind(), message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_firewall_is_not_taken_for_a_rejected_key() {
        // These are EPERM and EACCES.
        for code in [1, 13] {
            let error = dial_error(io::Error::from_raw_os_error(code), "hub:7000");
            assert_eq!(error.kind(), io::ErrorKind::HostUnreachable, "{error}");
        }
        let rejection = io::Error::new(io::ErrorKind::PermissionDenied, "wrong key");
        assert_eq!(dial_error(rejection, "hub:7000").kind(), io::ErrorKind::PermissionDenied);
    }
}
