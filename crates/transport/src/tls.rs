//! Sets up mutual TLS 1.3 with raw Ed25519 public keys (RFC 7250).
//!
//! Keys are pinned, so there are no certificates, authorities, host names or expiry dates.

use std::sync::{Arc, OnceLock};
use std::{fmt, io};

use cofit_masking::{Identity, PublicKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::{CertifiedKey, Signer, SigningKey};
use rustls::version::TLS13;
use rustls::{
    AlertDescription, CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName,
    Error, PeerIncompatible, ServerConfig, SignatureAlgorithm, SignatureScheme,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio_rustls::client::TlsStream;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};

use crate::link::{Connection, MoreConnections};
use crate::socket::Socket;
use crate::striping::{JOIN_PROTOCOL, LINK_PROTOCOL, LinkId, StripedLinks, link_id};
use crate::{CharterExchange, Link, UnexpectedKey, exchange};

/// Decides whether a key may connect. It is called at every TLS handshake, so its answers may
/// change over time.
pub type KeyFilter = Arc<dyn Fn(&PublicKey) -> bool + Send + Sync>;

/// The DER of an Ed25519 `SubjectPublicKeyInfo`, up to the key itself (RFC 8410).
const KEY_INFO_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 3, 0x21, 0];
/// The byte that the server sends once it has accepted the client's key. A TLS 1.3 client finishes
/// its handshake before that check, so it waits for this byte or for an alert.
const KEY_ACCEPTED: u8 = 1;

/// Reads ahead of rustls, which would otherwise make a system call for every 4 KiB.
fn buffered<S: AsyncRead>(stream: S) -> BufReader<S> {
    BufReader::with_capacity(crate::link::BUFFER_BYTES, stream)
}

/// Runs the client's side of the TLS handshake, and accepts only the key `peer`.
pub(crate) async fn connect(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    identity: &Identity,
    peer: PublicKey,
) -> io::Result<Link> {
    Ok(Link::over(open(stream, identity, peer, None, &[]).await?, peer))
}

/// Does the same for a striped link, which gets its further connections from `more`.
pub(crate) async fn connect_striped(
    (stream, socket): (impl AsyncRead + AsyncWrite + Unpin + Send + 'static, Socket),
    identity: &Identity,
    peer: PublicKey,
    more: impl FnOnce(LinkId) -> MoreConnections,
) -> io::Result<Link> {
    let stream = open(stream, identity, peer, Some(LINK_PROTOCOL), &[]).await?;
    let (_, tls) = stream.get_ref();
    if tls.alpn_protocol().is_none() {
        return Ok(Link::over(stream, peer));
    }
    let more = more(link_id(tls)?);
    let first = Connection { stream: Box::pin(stream), count_packets: socket.for_striping() };
    Ok(Link::striped(first, more, peer))
}

/// Does the same for a further connection of the striped link `id`.
pub(crate) async fn join(
    (stream, socket): (impl AsyncRead + AsyncWrite + Unpin + Send + 'static, Socket),
    identity: &Identity,
    peer: PublicKey,
    id: LinkId,
) -> io::Result<Connection> {
    let stream = open(stream, identity, peer, Some(JOIN_PROTOCOL), &id).await?;
    match stream.get_ref().1.alpn_protocol() {
        Some(_) => {
            Ok(Connection { stream: Box::pin(stream), count_packets: socket.for_striping() })
        }
        None => Err(io::Error::other("it has no striped links")),
    }
}

/// Offers `protocol`, sends `greeting`, and returns the stream once the server has accepted this end.
async fn open<S: AsyncRead + AsyncWrite + Unpin>(
    stream: S,
    identity: &Identity,
    peer: PublicKey,
    protocol: Option<&[u8]>,
    greeting: &[u8],
) -> io::Result<TlsStream<BufReader<S>>> {
    let pin = KeyPin::new(Arc::new(move |key| *key == peer));
    let mut config = client_config(pin.clone(), certified_key(identity))?;
    Arc::make_mut(&mut config).alpn_protocols.extend(protocol.map(Vec::from));
    let handshake = async {
        let mut stream =
            TlsConnector::from(config).connect(server_name(), buffered(stream)).await?;
        stream.write_all(greeting).await?;
        stream.flush().await?;
        match stream.read_u8().await? {
            KEY_ACCEPTED => Ok(stream),
            _ => Err(io::Error::other("it runs another version of cofit")),
        }
    };
    handshake.await.map_err(|error| match pin.refused() {
        Some(found) => {
            let error = wrong_key(format!("it holds the key {found}, where {peer} was expected"));
            io::Error::new(error.kind(), UnexpectedKey { found, message: error.to_string() })
        }
        None => explain(error, identity),
    })
}

/// Runs the client's side of the handshake for an exchange of charters with the holder of `peer`.
pub(crate) async fn connect_for_exchange(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    identity: &Identity,
    peer: PublicKey,
) -> io::Result<impl AsyncRead + AsyncWrite + Unpin> {
    let pin = KeyPin::new(Arc::new(move |key| *key == peer));
    let mut config = client_config(pin, certified_key(identity))?;
    Arc::make_mut(&mut config).alpn_protocols = vec![exchange::PROTOCOL_NAME.into()];
    TlsConnector::from(config).connect(server_name(), stream).await
}

fn server_name() -> ServerName<'static> {
    ServerName::try_from("cofit").expect("a valid name")
}

/// Runs the server's side of the TLS handshake, and returns a link with any key that `allowed` accepts.
/// A client that asks for an `exchange` is served that instead, whatever its key. With `striping`, it may
/// also ask for a striped link, or join one.
pub(crate) async fn accept(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    identity: &Identity,
    allowed: KeyFilter,
    exchange: Option<Arc<CharterExchange>>,
    striping: Option<(Arc<StripedLinks>, Socket)>,
) -> io::Result<Option<Link>> {
    let start = LazyConfigAcceptor::new(Default::default(), buffered(stream)).await?;
    let asks_for = |name: &[u8]| start.client_hello().alpn().is_some_and(|names| names.eq([name]));
    let protocol = [LINK_PROTOCOL, JOIN_PROTOCOL].into_iter().find(|name| asks_for(name));
    let striping = striping.zip(protocol);
    if let Some(exchange) = exchange.filter(|_| asks_for(exchange::PROTOCOL_NAME)) {
        let pin = KeyPin::new(Arc::new(|_| true));
        let mut config = server_config(pin.clone(), certified_key(identity))?;
        Arc::make_mut(&mut config).alpn_protocols = vec![exchange::PROTOCOL_NAME.into()];
        let stream = start.into_stream(config).await?;
        return exchange.serve(stream, pin.accepted()?).await.map(|()| None);
    }
    let pin = KeyPin::new(allowed);
    let mut config = server_config(pin.clone(), certified_key(identity))?;
    Arc::make_mut(&mut config)
        .alpn_protocols
        .extend(striping.as_ref().map(|(_, name)| name.to_vec()));
    let handshake = async {
        let mut stream = start.into_stream(config).await?;
        let peer = pin.accepted()?;
        let mut joining = None;
        if let Some(((links, _), JOIN_PROTOCOL)) = &striping {
            let mut id = LinkId::default();
            stream.read_exact(&mut id).await?;
            joining = Some(links.admit(peer, id)?);
        }
        stream.write_u8(KEY_ACCEPTED).await?;
        stream.flush().await?;
        let Some(((links, socket), _)) = striping else {
            return Ok(Some(Link::over(stream, peer)));
        };
        let (id, count) = (link_id(stream.get_ref().1)?, socket.for_striping());
        let (link, permit) = joining.unzip();
        // The connection holds its permit for as long as it is counted.
        let count_packets = Box::new(move || (count(), &permit).0);
        let connection = Connection { stream: Box::pin(stream), count_packets };
        Ok(match link {
            Some(link) => {
                link.send(connection);
                None
            }
            None => Some(Link::striped(connection, links.register(peer, id), peer)),
        })
    };
    handshake.await.map_err(|error| match pin.refused() {
        Some(key) => wrong_key(format!("its key {key} is not allowed here")),
        None => explain(error, identity),
    })
}

fn client_config(pin: Arc<KeyPin>, own: Arc<CertifiedKey>) -> io::Result<Arc<ClientConfig>> {
    let mut config = ClientConfig::builder_with_provider(pin.provider.clone())
        .with_protocol_versions(&[&TLS13])
        .map_err(io::Error::other)?
        .dangerous()
        .with_custom_certificate_verifier(pin)
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(own)));
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    Ok(Arc::new(config))
}

fn server_config(pin: Arc<KeyPin>, own: Arc<CertifiedKey>) -> io::Result<Arc<ServerConfig>> {
    let mut config = ServerConfig::builder_with_provider(pin.provider.clone())
        .with_protocol_versions(&[&TLS13])
        .map_err(io::Error::other)?
        .with_client_cert_verifier(pin)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(own)));
    // A resumed session would skip the check of a key that has since been revoked.
    config.send_tls13_tickets = 0;
    config.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});
    Ok(Arc::new(config))
}

/// Replaces the peer's access-denied alert with a message that names the rejected key.
fn explain(error: io::Error, identity: &Identity) -> io::Error {
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(Error::AlertReceived(AlertDescription::AccessDenied)) => {
            let key = identity.public();
            let error = wrong_key(format!("it does not accept our key {key}"));
            io::Error::new(error.kind(), RefusedKey { key, message: error.to_string() })
        }
        _ => error,
    }
}

/// The error of a handshake in which the peer turned this node's key away.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub(crate) struct RefusedKey {
    pub key: PublicKey,
    pub message: String,
}

/// Returns whether a handshake failed because the peer turned `key` away.
pub fn is_refusal_of(error: &io::Error, key: PublicKey) -> bool {
    let refused = error.get_ref().and_then(|inner| inner.downcast_ref::<RefusedKey>());
    refused.is_some_and(|refused| refused.key == key)
}

fn wrong_key(what: String) -> io::Error {
    let remedy = "check the key files, and that both ends have the same charter";
    io::Error::new(io::ErrorKind::PermissionDenied, format!("wrong key: {what}; {remedy}"))
}

fn certified_key(identity: &Identity) -> Arc<CertifiedKey> {
    let key_info = [&KEY_INFO_PREFIX[..], identity.public().as_bytes()].concat();
    Arc::new(CertifiedKey::new(vec![key_info.into()], Arc::new(OwnKey(identity.clone()))))
}

/// Lets rustls sign with this node's identity.
#[derive(Clone, Debug)]
struct OwnKey(Identity);

impl SigningKey for OwnKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for OwnKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        self.0.sign_tls(message).map(Vec::from).ok_or(PeerIncompatible::Tls12NotOffered.into())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

/// Checks the peer's key in one TLS handshake, and remembers it for the link or the error message.
struct KeyPin {
    allowed: KeyFilter,
    provider: Arc<CryptoProvider>,
    verdict: OnceLock<Result<PublicKey, PublicKey>>,
}

impl KeyPin {
    fn new(allowed: KeyFilter) -> Arc<Self> {
        #[allow(deprecated, reason = "it has no post-quantum exchange, and nor have the masks")]
        let mut provider = ring::default_provider();
        provider.cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
        Arc::new(Self { allowed, provider: Arc::new(provider), verdict: OnceLock::new() })
    }

    fn accepted(&self) -> io::Result<PublicKey> {
        let key = self.verdict.get().and_then(|verdict| verdict.ok());
        key.ok_or_else(|| io::Error::other("it showed no key"))
    }

    fn refused(&self) -> Option<PublicKey> {
        self.verdict.get()?.err()
    }

    fn check_key(&self, key_info: &[u8]) -> Result<(), Error> {
        let key = key_info.strip_prefix(&KEY_INFO_PREFIX).and_then(|key| key.try_into().ok());
        let key = PublicKey::from_bytes(key.ok_or(CertificateError::BadEncoding)?);
        let verdict = if (self.allowed)(&key) { Ok(key) } else { Err(key) };
        match (self.verdict.set(verdict), verdict) {
            (Ok(()), Ok(_)) => Ok(()),
            _ => Err(CertificateError::ApplicationVerificationFailure.into()),
        }
    }
}

impl fmt::Debug for KeyPin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("KeyPin").field(&self.verdict).finish()
    }
}

/// Defines the methods that rustls's two verifier traits have in common.
macro_rules! proof_of_possession {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key_info: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key_info = SubjectPublicKeyInfoDer::from(key_info.as_ref());
            let algorithms = &self.provider.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &key_info, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for KeyPin {
    fn verify_server_cert(
        &self,
        key_info: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(key_info).map(|()| ServerCertVerified::assertion())
    }

    proof_of_possession!();
}

impl ClientCertVerifier for KeyPin {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key_info: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(key_info).map(|()| ClientCertVerified::assertion())
    }

    proof_of_possession!();
}

#[cfg(test)]
mod tests {
    use tokio::io::duplex;

    use super::*;

    fn only(identity: &Identity) -> KeyFilter {
        let allowed = identity.public();
        Arc::new(move |key| *key == allowed)
    }

    #[tokio::test]
    async fn both_ends_say_whose_key_is_wrong() {
        let [server, client, other] = [1, 2, 3].map(|seed| Identity::from_seed([seed; 32]));
        for (allowed, expected, culprit) in [(&other, &server, &client), (&client, &other, &server)]
        {
            let (near, far) = duplex(4096);
            let (dialled, accepted) = tokio::join!(
                connect(near, &client, expected.public()),
                accept(far, &server, only(allowed), None, None)
            );
            for error in [dialled.err(), accepted.err()].map(|error| error.unwrap().to_string()) {
                assert!(error.starts_with("wrong key"), "{error}");
                assert!(error.contains(&culprit.public().to_string()), "{error}");
            }
        }
    }

    #[tokio::test]
    async fn a_connection_joins_only_its_own_keys_link_and_only_while_there_is_room() {
        let [server, client, other] = [1, 2, 3].map(|seed| Identity::from_seed([seed; 32]));
        let (links, id) = (Arc::new(StripedLinks::new(1)), [7; 16]);
        let MoreConnections::Accepted(mut joined) = links.register(client.public(), id) else {
            unreachable!()
        };
        let joins = async |who: &Identity, allowed: &Identity, id| {
            let (near, far) = duplex(4096);
            let striping = Some((links.clone(), Socket::NONE));
            let (dialled, accepted) = tokio::join!(
                join((near, Socket::NONE), who, server.public(), id),
                accept(far, &server, only(allowed), None, striping)
            );
            assert_eq!(dialled.is_ok(), matches!(accepted, Ok(None)));
            dialled.is_ok()
        };
        assert!(!joins(&other, &other, id).await, "another member");
        assert!(!joins(&client, &other, id).await, "a revoked key");
        assert!(!joins(&client, &client, [8; 16]).await, "another link");
        assert!(joins(&client, &client, id).await);
        assert!(!joins(&client, &client, id).await, "beyond the limit");
        drop(joined.recv().await);
        assert!(joins(&client, &client, id).await);
        drop(joined);
        assert!(!joins(&client, &client, id).await, "a link that has ended");
    }

    #[tokio::test]
    async fn showing_an_allowed_key_without_holding_it_is_refused() {
        let [server, client, thief] = [1, 2, 3].map(|seed| Identity::from_seed([seed; 32]));
        for (signer, admitted) in [(&client, true), (&thief, false)] {
            let shown = CertifiedKey::new(
                certified_key(&client).cert.clone(),
                certified_key(signer).key.clone(),
            );
            let config = client_config(KeyPin::new(only(&server)), Arc::new(shown)).unwrap();
            let (near, far) = duplex(4096);
            let dialling = TlsConnector::from(config).connect("cofit".try_into().unwrap(), near);
            let (_stream, accepted) =
                tokio::join!(dialling, accept(far, &server, only(&client), None, None));
            assert_eq!(accepted.is_ok(), admitted);
        }
    }
}
