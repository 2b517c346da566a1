//! Joins further connections to the striped links that a listener has accepted.
//!
//! Each has a TLS handshake of its own, so a revoked key opens none. It then names its link by a secret that both
//! ends have exported from that link's first connection (RFC 5705), and must hold the same key.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use cofit_masking::PublicKey;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::link::{Connection, MAX_CONNECTIONS, MoreConnections};

/// The name by which a client asks for a striped link in the TLS handshake (ALPN). A server that does not know it
/// answers with a plain link, on which the two can still compare their versions.
pub(crate) const LINK_PROTOCOL: &[u8] = b"cofit-striped/1";
/// The name by which it asks to add a connection to one.
pub(crate) const JOIN_PROTOCOL: &[u8] = b"cofit-join/1";

pub(crate) type LinkId = [u8; 16];

/// Returns the id of the link whose first connection is `tls`.
pub(crate) fn link_id<Side>(tls: &rustls::ConnectionCommon<Side>) -> io::Result<LinkId> {
    tls.export_keying_material(LinkId::default(), LINK_PROTOCOL, None).map_err(io::Error::other)
}

/// The striped links of one listener.
pub(crate) struct StripedLinks {
    links: Mutex<BTreeMap<(PublicKey, LinkId), mpsc::Sender<Connection>>>,
    /// Has a permit for each connection beyond a link's first.
    spare_connections: Arc<Semaphore>,
}

impl StripedLinks {
    pub(crate) fn new(max_extra_connections: usize) -> Self {
        let spare_connections = Semaphore::new(max_extra_connections).into();
        Self { links: Mutex::default(), spare_connections }
    }

    fn links(&self) -> MutexGuard<'_, BTreeMap<(PublicKey, LinkId), mpsc::Sender<Connection>>> {
        self.links.lock().expect("nothing panics under this lock")
    }

    /// Lets `peer` add connections to a new link, until the result is dropped.
    pub(crate) fn register(&self, peer: PublicKey, id: LinkId) -> MoreConnections {
        let ((joining, joined), mut links) = (mpsc::channel(MAX_CONNECTIONS), self.links());
        links.retain(|_, link| !link.is_closed());
        links.insert((peer, id), joining);
        MoreConnections::Accepted(joined)
    }

    /// Returns the way into one of `peer`'s links, and the permit that the new connection must hold.
    pub(crate) fn admit(
        &self,
        peer: PublicKey,
        id: LinkId,
    ) -> io::Result<(mpsc::OwnedPermit<Connection>, OwnedSemaphorePermit)> {
        let link = self.links().get(&(peer, id)).and_then(|it| it.clone().try_reserve_owned().ok());
        let link = link.ok_or_else(|| io::Error::other("it has no such link to join"))?;
        let permit = self.spare_connections.clone().try_acquire_owned();
        Ok((link, permit.map_err(|_| io::Error::other("too many connections have joined links"))?))
    }
}
