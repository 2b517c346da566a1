//! Accepts the page's connections. Plain HTTP is allowed only on loopback, and any other address
//! needs TLS.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use cofit_transport::{ConnectionLimit, ConnectionUse};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

/// This limit and the next two bound what unauthenticated clients can use. They cannot exhaust what
/// the sites' connections need.
const MAX_CONNECTIONS: usize = 128;
const MAX_HEAD_BYTES: usize = 64 << 10;
/// How long a client may take over the TLS handshake, and over each request's headers.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// The PEM files of the page's TLS certificate.
pub struct Certificate {
    /// The certificate chain, with the server's own certificate first.
    pub chain: PathBuf,
    /// The certificate's private key.
    pub key: PathBuf,
}

/// Validated settings for the page's address, URL and TLS. The port is bound only by
/// [`serve`](crate::serve).
pub struct WebListener {
    address: SocketAddr,
    pub(crate) url: String,
    tls: Option<TlsAcceptor>,
}

/// A problem with the coordinator's settings for the web page.
#[derive(Debug, thiserror::Error)]
pub enum SettingsError {
    /// The address does not resolve, or its port is 0.
    #[error("web = {0:?} is not an address of this machine; write it as host:port")]
    Address(String),
    /// The address is not on loopback, and there is no certificate.
    #[error(
        "web = {0:?} would send results over the network unencrypted; set `web_certificate` and \
         `web_key`, or listen on 127.0.0.1 behind an SSH tunnel or a proxy"
    )]
    Unencrypted(String),
    /// The URL does not use HTTPS, or is missing and cannot be derived from the address.
    #[error("set `web_url` to the https:// address at which analysts reach the page")]
    Url,
    /// The certificate or the key in this file cannot be used, for this reason.
    #[error("cannot use {0} for the web page: {1}; check `web_certificate` and `web_key`")]
    Certificate(PathBuf, String),
}

impl WebListener {
    /// Validates the settings. `url` is where analysts reach the page, if that differs from
    /// `address`.
    ///
    /// # Errors
    ///
    /// Fails in the cases that [`SettingsError`] lists.
    pub fn new(
        address: &str,
        url: Option<&str>,
        certificate: Option<Certificate>,
    ) -> Result<Self, SettingsError> {
        let resolved = address.to_socket_addrs().ok().and_then(|mut found| found.next());
        let resolved = resolved.filter(|resolved| resolved.port() != 0);
        let resolved = resolved.ok_or_else(|| SettingsError::Address(address.into()))?;
        if certificate.is_none() && !resolved.ip().is_loopback() {
            return Err(SettingsError::Unencrypted(address.into()));
        }
        let url = match url {
            Some(url) if url.starts_with("https://") => url.trim_end_matches('/').to_owned(),
            None if certificate.is_none() => format!("http://{resolved}"),
            None if !resolved.ip().is_unspecified() => format!("https://{address}"),
            _ => return Err(SettingsError::Url),
        };
        Ok(Self { address: resolved, url, tls: certificate.map(acceptor).transpose()? })
    }

    /// Binds the port, and retries until it succeeds. A port in use thus disables the page, but not
    /// the coordinator.
    pub(crate) async fn bind(&self) -> TcpListener {
        let mut has_warned = false;
        loop {
            match TcpListener::bind(self.address).await {
                Ok(socket) => return socket,
                Err(error) if !std::mem::replace(&mut has_warned, true) => {
                    tracing::warn!("no web page until {} can be listened on: {error}", self.address)
                }
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    pub(crate) async fn run(self, socket: TcpListener, router: Router) {
        tracing::info!(url = self.url, "serving the web page");
        let mut connections = ConnectionLimit::new(MAX_CONNECTIONS);
        loop {
            let Ok((stream, _)) = socket.accept().await else {
                sleep(RETRY_PAUSE).await;
                continue;
            };
            let (tls, router) = (self.tls.clone(), router.clone());
            connections.serve(|used| serve_connection(stream, tls, router, used));
        }
    }
}

async fn serve_connection(
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
    router: Router,
    used: ConnectionUse,
) {
    stream.set_nodelay(true).ok();
    let Some(tls) = tls else { return serve_http(stream, router, used).await };
    if let Ok(Ok(stream)) = timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)).await {
        serve_http(stream, router, used).await
    }
}

async fn serve_http(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
    used: ConnectionUse,
) {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new())
        .header_read_timeout(HANDSHAKE_TIMEOUT)
        .max_buf_size(MAX_HEAD_BYTES);
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |request| {
        used.mark();
        router.call(request)
    });
    http.serve_connection(TokioIo::new(stream), service).await.ok();
}

fn acceptor(Certificate { chain, key }: Certificate) -> Result<TlsAcceptor, SettingsError> {
    fn certificate_error<E: ToString>(path: &Path) -> impl FnOnce(E) -> SettingsError {
        |error| SettingsError::Certificate(path.to_owned(), error.to_string())
    }
    let certificates = CertificateDer::pem_file_iter(&chain).and_then(Iterator::collect);
    let certificates = certificates.map_err(certificate_error(&chain))?;
    let secret = PrivateKeyDer::from_pem_file(&key).map_err(certificate_error(&key))?;
    #[allow(deprecated, reason = "it has no post-quantum exchange, and nor have the other links")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .and_then(|config| config.with_no_client_auth().with_single_cert(certificates, secret));
    Ok(Arc::new(config.map_err(certificate_error(&chain))?).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_http_stays_on_loopback() {
        let url = |address, url| WebListener::new(address, url, None).map(|listener| listener.url);
        assert_eq!(url("127.0.0.1:80", None).unwrap(), "http://127.0.0.1:80");
        assert_eq!(url("[::1]:80", Some("https://a.org/gwas/")).unwrap(), "https://a.org/gwas");
        assert!(matches!(url("127.0.0.1:80", Some("http://a.org")), Err(SettingsError::Url)));
        for address in ["0.0.0.0:80", "[::]:80", "192.0.2.1:80"] {
            let result = url(address, Some("https://a.org"));
            assert!(matches!(result, Err(SettingsError::Unencrypted(_))));
        }
    }
}
