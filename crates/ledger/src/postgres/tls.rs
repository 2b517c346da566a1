//! Implements libpq's `sslmode` and its files with rustls.
//!
//! It differs from libpq in two ways. A server on another machine gets `verify-full` by default, and
//! that mode uses the system's authorities if there is no file of roots.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::ClientConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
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
    /// The certificate revocation list, or the folder of such lists, that libpq would obey.
    revocations: Option<PathBuf>,
}

impl TlsOptions {
    /// Returns the options that libpq takes from environment variables and the home directory. It fails
    /// if a variable asks for protection that cofit does not give.
    pub(super) fn from_environment(variables: &BTreeMap<String, String>) -> Result<Self, String> {
        if let Some((name, _)) = variables.iter().find(|(name, value)| !is_obeyed(name, value)) {
            return Err(format!(
                "cofit cannot obey the environment variable {name}; unset it for cofit"
            ));
        }
        let variable = |name: &str| variables.get(name).cloned();
        let in_home = |name| Some(Path::new(&variable("HOME")?).join(".postgresql").join(name));
        let list = variable("PGSSLCRL").map(PathBuf::from).or_else(|| in_home("root.crl"));
        Ok(Self {
            mode: variable("PGSSLMODE"),
            roots: variable("PGSSLROOTCERT"),
            certificate: variable("PGSSLCERT"),
            key: variable("PGSSLKEY"),
            default_roots: in_home("root.crt").filter(|path| path.exists()),
            revocations: variable("PGSSLCRLDIR")
                .map(PathBuf::from)
                .or(list.filter(|it| it.exists())),
        })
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
        let builder = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()
            .map_err(|error| error.to_string())?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier));
        let config = match (&self.certificate, &self.key) {
            (None, None) => builder.with_no_client_auth(),
            (Some(certificate), Some(path)) => {
                let key = PrivateKeyDer::from_pem_file(path).map_err(|e| format!("{path}: {e}"))?;
                let chain = certificates(certificate.as_ref())?;
                let key = provider.key_provider.load_private_key(key);
                let own = CertifiedKey::new(chain, key.map_err(|e| format!("{path}: {e}"))?);
                // rustls cannot parse a certificate of version 1, which only the server has to.
                if own.keys_match() == Err(rustls::InconsistentKeys::KeyMismatch.into()) {
                    return Err(format!("{path} is not the key of {certificate}"));
                }
                builder.with_client_cert_resolver(Arc::new(SingleCertAndKey::from(own)))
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
            // libpq reads no revocation list here.
            ("verify-full", Some("system"), _) => return Ok(Some(system_roots())),
            ("verify-full", None, None) => None,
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
            (_, Some(file), _) => Some(Path::new(file)),
            (_, None, Some(file)) => Some(file),
        };
        if let Some(list) = &self.revocations {
            return Err(format!(
                "cofit cannot obey the revocation list {}; remove that, and name the server's own \
                 certificate as sslrootcert",
                list.display()
            ));
        }
        file.map_or_else(|| Ok(system_roots()), certificates).map(Some)
    }
}

/// Returns whether a connection is as well protected as an environment variable asks of libpq. One of libpq's
/// variables for security that is not listed here, such as a later version's, is refused.
fn is_obeyed(name: &str, value: &str) -> bool {
    match name {
        "PGSSLMODE" | "PGSSLROOTCERT" | "PGSSLCERT" | "PGSSLKEY" | "PGSSLCRL" | "PGSSLCRLDIR" => {
            true
        }
        // These do not make a connection safer.
        "PGSSLCOMPRESSION" | "PGSSLSNI" | "PGSSLMAXPROTOCOLVERSION" | "PGSSLKEYLOGFILE" => true,
        "PGSSLMINPROTOCOLVERSION" => ["TLSv1", "TLSv1.1", "TLSv1.2"].contains(&value),
        "PGSSLNEGOTIATION" => value == "postgres",
        "PGSSLCERTMODE" => value == "allow",
        "PGREQUIRESSL" => value == "0",
        "PGGSSENCMODE" => value != "require",
        // A service's entry can set any of the others.
        "PGSERVICE" => false,
        _ => !name.starts_with("PGSSL") && !name.starts_with("PGREQUIRE"),
    }
}

fn system_roots() -> Vec<CertificateDer<'static>> {
    rustls_native_certs::load_native_certs().certs
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, String> {
    let read = CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
    read.map_err(|error| format!("{}: {error}", path.display()))
}
