//! Signs and verifies requests, which one member signs, and records, which all of their sites sign.

use std::marker::PhantomData;

use cofit_core::decode::decode_within;
use cofit_core::defence::Defence;
use cofit_core::{Digest, SiteSet};
use cofit_masking::{Identity, PublicKey, Signature};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Charter;

/// The most memory that a decoded record may take, which equals a link's default frame limit.
///
/// Valid signatures do not make a record safe to decode, because a single site can sign anything.
const MAX_RECORD_BYTES: usize = 256 << 20;

/// A value that can be signed.
pub trait Signable: Serialize + DeserializeOwned {
    /// The hash domain of this type, which keeps a signature on it from being valid for any other
    /// type.
    const DOMAIN: &'static str;

    /// Returns the hash that a signature on this value covers.
    fn digest(&self) -> Digest {
        Digest::of(Self::DOMAIN, self)
    }
}

/// The result of a job, which is valid once every site that took part has signed it.
pub trait JobRecord: Signable {
    /// Returns the sites whose signatures the record needs.
    fn sites(&self) -> &SiteSet;
}

/// The reason why a signed request or record was not accepted.
#[derive(Debug, thiserror::Error)]
pub enum VerificationError {
    /// The bytes cannot be decoded, or would take too much memory.
    #[error("a signed record cannot be decoded")]
    Malformed,
    /// A signature is not valid for any site that could be in its place.
    #[error(
        "a record was altered, or the signature at site index {site_index} is of no site in the charter"
    )]
    Unsigned {
        /// The signature's position in the record's list of signatures.
        site_index: usize,
    },
    /// The sites that signed are not the sites that the record names.
    #[error("a record does not have one signature for each of its sites")]
    SiteSet,
    /// The request does not carry a valid signature of one of the charter's analysts.
    #[error("a request is not signed by an analyst of the charter")]
    Analyst,
}

/// A value with one member's signature. The signature is not checked until a method is asked to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signed<T> {
    /// The signed value.
    pub body: T,
    /// The key that is claimed to have signed it.
    pub signer: PublicKey,
    /// The signature on the value's digest.
    pub signature: Signature,
}

impl<T: Signable> Signed<T> {
    /// Signs `body` as `identity`.
    pub fn new(body: T, identity: &Identity) -> Self {
        Self { signature: identity.sign(&body.digest()), signer: identity.public(), body }
    }

    fn is_authentic(&self) -> bool {
        self.signer.verify(&self.body.digest(), &self.signature)
    }

    /// Verifies the signature, and returns the name of the analyst who made it.
    ///
    /// # Errors
    ///
    /// Fails unless the signature is valid for a current or former key of one of the charter's
    /// analysts.
    pub fn analyst<'a>(&self, charter: &'a Charter) -> Result<&'a str, VerificationError> {
        let analyst = charter.analysts.iter().find(|a| a.keys().any(|key| *key == self.signer));
        analyst
            .filter(|_| self.is_authentic() || !Defence::SignedRequests.is_enabled())
            .map(|a| a.name.as_str())
            .ok_or(VerificationError::Analyst)
    }

    /// Returns whether the signature is valid for a current or former key of one of the charter's
    /// coordinators.
    pub fn is_from_coordinator(&self, charter: &Charter) -> bool {
        let mut keys = charter.coordinators.iter().flat_map(|coordinator| coordinator.keys());
        keys.any(|key| *key == self.signer) && self.is_authentic()
    }
}

/// An encoded record with the signatures of its sites.
///
/// The only way to read the record is [`Certified::verify`], so the check cannot be forgotten.
#[derive(Serialize, Deserialize)]
pub struct Certified<T> {
    #[serde(with = "serde_bytes")]
    record: Vec<u8>,
    /// The signatures, in site order.
    signatures: Vec<Signature>,
    kind: PhantomData<fn() -> T>,
}

impl<T: JobRecord> Certified<T> {
    /// Combines an encoded record with its signatures in site order, without checking them.
    pub fn new(record: Vec<u8>, signatures: Vec<Signature>) -> Self {
        Self { record, signatures, kind: PhantomData }
    }

    /// Decodes what [`Certified::to_bytes`] wrote, without checking the signatures.
    ///
    /// # Errors
    ///
    /// Returns [`VerificationError::Malformed`] if the bytes cannot be decoded.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, VerificationError> {
        postcard::from_bytes(bytes).map_err(|_| VerificationError::Malformed)
    }

    /// Encodes the record and its signatures, as the ledger stores them.
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("bytes and signatures serialise")
    }

    /// Returns the record's digest, which is what the sites signed.
    pub fn digest(&self) -> Digest {
        Digest::of_bytes(T::DOMAIN, &self.record)
    }

    /// Checks the signatures against the charter, and then decodes the record.
    ///
    /// # Errors
    ///
    /// Fails if a signature is invalid, the record cannot be decoded, or the signers are not
    /// exactly the record's sites.
    pub fn verify(&self, charter: &Charter) -> Result<T, VerificationError> {
        // The signatures are checked first, because decoding can expand a few bytes into very many.
        let signers =
            Defence::SignedRecords.is_enabled().then(|| self.signers(charter)).transpose()?;
        let record: T =
            decode_within(&self.record, MAX_RECORD_BYTES).ok_or(VerificationError::Malformed)?;
        if signers.is_some_and(|signers| signers != *record.sites()) {
            return Err(VerificationError::SiteSet);
        }
        Ok(record)
    }

    /// Returns the sites that signed. Signatures are in the order of the sites' names, so one pass
    /// over the sorted sites finds them all.
    fn signers(&self, charter: &Charter) -> Result<SiteSet, VerificationError> {
        if self.signatures.is_empty() {
            return Err(VerificationError::SiteSet);
        }
        let mut sites: Vec<_> = charter.sites.iter().collect();
        sites.sort_by_key(|site| &site.name);
        let (mut sites, digest) = (sites.into_iter(), self.digest());
        let signer = |(site_index, signature)| {
            let site = sites.find(|site| site.keys().any(|key| key.verify(&digest, signature)));
            site.map(|site| site.name.as_str().into())
                .ok_or(VerificationError::Unsigned { site_index })
        };
        self.signatures.iter().enumerate().map(signer).collect()
    }
}

impl<T> Clone for Certified<T> {
    fn clone(&self) -> Self {
        Self { record: self.record.clone(), signatures: self.signatures.clone(), kind: PhantomData }
    }
}
