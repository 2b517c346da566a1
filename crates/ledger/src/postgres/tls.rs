//! Implements libpq's `sslmode` and its files with rustls.
//!
//! It differs from libpq in two ways. A server on another machine gets `verify-full` by default, and
//! that mode uses the system's authorities if there is no file of roots.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::ClientConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_postgres::config::SslMode;
use tokio_postgres_rustls::MakeRustlsConnect;

use super::certificate::LibpqVerifier;

/// What to do about a server that fails the checks which it gets by default.
pub(super) const DEFAULT_MODE_REMEDY: &str = "a server on another machine must prove its name by \
    TLS, so give its authority's certificate as `sslrootcert=FILE`, or choose another `sslmode`";

/// The parameters `sslmode`, `sslrootcert`, `sslcert` and `sslkey`.
pub(super) struct TlsOptions {
    pub mode: Option<String>,
    roots: Option<String>,
    certificate: Option<String>,
    key: Option<String>,
    /// `~/.postgresql/root.crt`, if it exists.
    default_roots: Option<PathBuf>,
    /// The certificate revocation list that libpq would obey.
    revocations: Option<PathBuf>,
}

impl TlsOptions {
    /// Returns the options that libpq takes from environment variables and the home directory.
    pub(super) fn from_environment(variable: impl Fn(&str) -> Option<String>) -> Self {
        let in_home = |name| Some(Path::new(&variable("HOME")?).join(".postgresql").join(name));
        let revocations = variable("PGSSLCRL").map(PathBuf::from).or_else(|| in_home("root.crl"));
        Self {
            mode: variable("PGSSLMODE"),
            roots: variable("PGSSLROOTCERT"),
            certificate: variable("PGSSLCERT"),
            key: variable("PGSSLKEY"),
            default_roots: in_home("root.crt").filter(|path| path.exists()),
            revocations: revocations.filter(|path| path.exists()),
        }
    }

    /// Takes a parameter of the URL. Returns false if it is not one of these.
    pub(super) fn set(&mut self, key: &str, value: String) -> bool {
        *match key {
            "sslmode" => &mut self.mode,
            "sslrootcert" => &mut self.roots,
            "sslcert" => &mut self.certificate,
            "sslkey" => &mut self.key,
            _ => return false,
        } = Some(value);
        true
    }

    /// Returns how to connect to a server, which `is_local` if it is on this machine.
    pub(super) fn connector(&self, is_local: bool) -> Result<(SslMode, MakeRustlsConnect), String> {
        let default = if is_local && self.roots.is_none() { "prefer" } else { "verify-full" };
        let asked = self.mode.as_deref().unwrap_or(default);
        let mode = match asked {
            "disable" => SslMode::Disable,
            "allow" | "prefer" => SslMode::Prefer,
            "require" | "verify-ca" | "verify-full" => SslMode::Require,
            _ => {
                let modes = "disable, allow, prefer, require, verify-ca or verify-full";
                return Err(format!("sslmode must be {modes}"));
            }
        };
        #[allow(deprecated, reason = "one provider for the whole program, as in the transport")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let verifier = LibpqVerifier {
            roots: self.trusted_roots(asked)?,
            check_name: asked == "verify-full",
            algorithms: provider.signature_verification_algorithms,
        };
        let builder = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .map_err(|error| error.to_string())?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier));
        let config = match (&self.certificate, &self.key) {
            (None, None) => builder.with_no_client_auth(),
            (Some(certificate), Some(path)) => {
                let key = PrivateKeyDer::from_pem_file(path).map_err(|e| format!("{path}: {e}"))?;
                let chain = certificates(certificate.as_ref())?;
                builder.with_client_auth_cert(chain, key).map_err(|e| format!("{path}: {e}"))?
            }
            _ => return Err("give sslcert and sslkey together".into()),
        };
        Ok((mode, MakeRustlsConnect::new(config)))
    }

    /// Returns the authorities of which one must have signed the server's certificate, or `None` if
    /// any certificate will do. Anybody can get one from a public authority, so those count only
    /// together with the server's name.
    fn trusted_roots(&self, mode: &str) -> Result<Option<Vec<CertificateDer<'static>>>, String> {
        let file = match (mode, self.roots.as_deref(), self.default_roots.as_deref()) {
            ("verify-full", Some("system"), _) | ("verify-full", None, None) => {
                return Ok(Some(rustls_native_certs::load_native_certs().certs));
            }
            (_, Some("system"), _) => {
                return Err("sslrootcert=system needs sslmode=verify-full".into());
            }
            ("verify-ca", None, None) => {
                return Err("sslmode=verify-ca needs sslrootcert=FILE or ~/.postgresql/root.crt; \
                            for a public authority's certificate, use sslmode=verify-full"
                    .into());
            }
            // Under `allow` and `prefer`, libpq goes on without TLS if the default file does not fit.
            ("disable", ..) | ("allow" | "prefer", None, _) | (_, None, None) => return Ok(None),
            (_, Some(file), _) => Path::new(file),
            (_, None, Some(file)) => file,
        };
        if let Some(list) = &self.revocations {
            return Err(format!(
                "cofit cannot obey the revocation list {}; remove that, and name the server's own \
                 certificate as sslrootcert",
                list.display()
            ));
        }
        certificates(file).map(Some)
    }
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, String> {
    let read = CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
    read.map_err(|error| format!("{}: {error}", path.display()))
}
