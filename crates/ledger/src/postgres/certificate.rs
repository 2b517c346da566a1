//! Verifies a PostgreSQL server's certificate as libpq does.
//!
//! rustls does that for the certificates of today's authorities. The recipes in PostgreSQL's manual
//! give two older kinds, which it refuses: X.509 version 1, and a host's name only as the common name.
//! Those are checked here, and are refused under any authority whose restrictions would need more code.

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, SignatureVerificationAlgorithm, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use x509_cert::der::asn1::Any;
use x509_cert::der::oid::AssociatedOid;
use x509_cert::der::oid::db::{rfc4519::COMMON_NAME, rfc5280::ID_KP_SERVER_AUTH};
use x509_cert::der::{Decode, Encode};
use x509_cert::ext::pkix::name::GeneralName;
use x509_cert::ext::pkix::{
    BasicConstraints, ExtendedKeyUsage, KeyUsage, NameConstraints, SubjectAltName,
};
use x509_cert::spki::AlgorithmIdentifierOwned;
use x509_cert::{Certificate, Version};

/// The most intermediate authorities above a certificate of version 1. It is rustls's limit for others.
const MAX_INTERMEDIATES: u8 = 6;

/// The checks that an `sslmode` asks for.
///
/// Without root certificates, any certificate is accepted. `channel_binding=require` can then
/// authenticate the server through the password.
#[derive(Debug)]
pub(super) struct LibpqVerifier {
    pub roots: Option<Vec<CertificateDer<'static>>>,
    pub check_name: bool,
    pub algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for LibpqVerifier {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let Some(roots) = &self.roots else { return Ok(ServerCertVerified::assertion()) };
        let own = parse(leaf)?;
        check_dates(&own, now)?;
        // PostgreSQL's manual allows a self-signed certificate to be its own root.
        let is_root = roots.iter().any(|root| root == leaf);
        let by_common_name = self.check_name && !has_alternative_names(&own, name);
        if !is_root && own.tbs_certificate.version == Version::V3 {
            let mut store = RootCertStore::empty();
            store.add_parsable_certificates(roots.iter().cloned());
            let parsed = ParsedCertificate::try_from(leaf)?;
            verify_server_cert_signed_by_trust_anchor(
                &parsed,
                &store,
                chain,
                now,
                self.algorithms.all,
            )?;
        }
        // rustls applies an authority's name constraints only to the alternative names.
        if !is_root && (own.tbs_certificate.version != Version::V3 || by_common_name) {
            self.check_unconstrained_path(&own, &parse_all(chain), &parse_all(roots), now)?;
        }
        if by_common_name && !has_common_name(&own, name) {
            return Err(CertificateError::NotValidForName.into());
        } else if self.check_name && !by_common_name {
            verify_server_name(&ParsedCertificate::try_from(leaf)?, name)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let (leaf, schemes) = (parse(leaf)?, self.algorithms.mapping.iter());
        let mut algorithms = schemes.filter(|it| it.0 == signed.scheme).flat_map(|it| it.1);
        match algorithms.any(|it| has_signed(&leaf, *it, message, signed.signature())) {
            true => Ok(HandshakeSignatureValid::assertion()),
            false => Err(CertificateError::BadSignature.into()),
        }
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = parse(leaf)?.tbs_certificate.subject_public_key_info.to_der();
        let key = key.map_err(|_| CertificateError::BadEncoding)?;
        verify_tls13_signature_with_raw_key(message, &key.into(), signed, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

impl LibpqVerifier {
    /// Checks that signatures lead from `leaf` through `chain` to one of the `roots`, and that each
    /// authority on the way may sign for any name (RFC 5280, section 6.1).
    fn check_unconstrained_path(
        &self,
        leaf: &Certificate,
        chain: &[Certificate],
        roots: &[Certificate],
        now: UnixTime,
    ) -> Result<(), Error> {
        let mut subject = leaf;
        for below in 0..=MAX_INTERMEDIATES {
            let is_issuer = |issuer: &&Certificate| {
                issuer.tbs_certificate.subject == subject.tbs_certificate.issuer
                    && check_dates(issuer, now).is_ok()
                    && may_issue(issuer, below)
                    && self.has_issued(issuer, subject)
            };
            if roots.iter().any(|root| is_issuer(&root)) {
                return Ok(());
            }
            // Only a root may be of version 1, which cannot say whether it is an authority's.
            let mut intermediates =
                chain.iter().filter(|it| it.tbs_certificate.version == Version::V3);
            subject = intermediates.find(is_issuer).ok_or(CertificateError::UnknownIssuer)?;
        }
        Err(CertificateError::UnknownIssuer.into())
    }

    fn has_issued(&self, issuer: &Certificate, subject: &Certificate) -> bool {
        let (body, signature) = (subject.tbs_certificate.to_der(), subject.signature.as_bytes());
        let (Ok(body), Some(signature)) = (body, signature) else { return false };
        self.algorithms.all.iter().any(|algorithm| {
            is_algorithm(&subject.tbs_certificate.signature, &algorithm.signature_alg_id())
                && has_signed(issuer, *algorithm, &body, signature)
        })
    }
}

fn parse(certificate: &CertificateDer) -> Result<Certificate, CertificateError> {
    Certificate::from_der(certificate).map_err(|_| CertificateError::BadEncoding)
}

fn parse_all(certificates: &[CertificateDer]) -> Vec<Certificate> {
    certificates.iter().flat_map(parse).collect()
}

fn check_dates(certificate: &Certificate, now: UnixTime) -> Result<(), CertificateError> {
    let validity = certificate.tbs_certificate.validity;
    match now.as_secs() {
        now if now < validity.not_before.to_unix_duration().as_secs() => {
            Err(CertificateError::NotValidYet)
        }
        now if now > validity.not_after.to_unix_duration().as_secs() => {
            Err(CertificateError::Expired)
        }
        _ => Ok(()),
    }
}

/// Returns whether `issuer` is an authority for any server's name, with so many intermediates `below` it.
fn may_issue(issuer: &Certificate, below: u8) -> bool {
    let body = &issuer.tbs_certificate;
    let is_authority = matches!(body.get::<BasicConstraints>(), Ok(Some((_, it)))
        if it.ca && it.path_len_constraint.is_none_or(|limit| below <= limit));
    let is_allowed = |extension: &x509_cert::ext::Extension| {
        let value = extension.extn_value.as_bytes();
        match extension.extn_id {
            BasicConstraints::OID => true,
            KeyUsage::OID => KeyUsage::from_der(value).is_ok_and(|it| it.key_cert_sign()),
            ExtendedKeyUsage::OID => {
                ExtendedKeyUsage::from_der(value).is_ok_and(|it| it.0.contains(&ID_KP_SERVER_AUTH))
            }
            NameConstraints::OID => false,
            _ => !extension.critical,
        }
    };
    (is_authority || body.version == Version::V1)
        && body.extensions.iter().flatten().all(is_allowed)
}

/// Returns whether the key of `signer` has made this signature of `message`.
fn has_signed(
    signer: &Certificate,
    algorithm: &dyn SignatureVerificationAlgorithm,
    message: &[u8],
    signature: &[u8],
) -> bool {
    let key = &signer.tbs_certificate.subject_public_key_info;
    is_algorithm(&key.algorithm, &algorithm.public_key_alg_id())
        && (key.subject_public_key.as_bytes())
            .is_some_and(|key| algorithm.verify_signature(key, message, signature).is_ok())
}

/// Compares an algorithm's identifier with one of rustls, which lacks the outer tag and length.
fn is_algorithm(identifier: &AlgorithmIdentifierOwned, contents: &[u8]) -> bool {
    Any::encode_from(identifier).is_ok_and(|it| it.value() == contents)
}

/// Returns whether the certificate has alternative names of the same kind as `name`. libpq then ignores
/// its common name.
fn has_alternative_names(certificate: &Certificate, name: &ServerName) -> bool {
    let is_same_kind = |other: &GeneralName| match name {
        ServerName::IpAddress(_) => matches!(other, GeneralName::IpAddress(_)),
        _ => matches!(other, GeneralName::DnsName(_)),
    };
    match certificate.tbs_certificate.get::<SubjectAltName>() {
        Ok(names) => names.is_some_and(|(_, names)| names.0.iter().any(is_same_kind)),
        Err(_) => true,
    }
}

/// Returns whether the certificate's first common name is `name`. A leading `*` stands for one label.
fn has_common_name(certificate: &Certificate, name: &ServerName) -> bool {
    let mut attributes = certificate.tbs_certificate.subject.0.iter().flat_map(|it| it.0.iter());
    let Some(common) = attributes.find(|it| it.oid == COMMON_NAME) else { return false };
    let (common, host) = (common.value.value(), name.to_str());
    match (common.strip_prefix(b"*."), host.split_once('.')) {
        (Some(domain), Some((_, own))) if matches!(name, ServerName::DnsName(_)) => {
            domain.eq_ignore_ascii_case(own.as_bytes())
        }
        _ => common.eq_ignore_ascii_case(host.as_bytes()),
    }
}
