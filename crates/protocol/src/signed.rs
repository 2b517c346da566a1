use std::marker::PhantomData;

use cofit_core::decode::decode_within;
use cofit_core::defence::Defence;
use cofit_core::{Digest, SiteSet};
use cofit_masking::{Identity, PublicKey, Signature};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Charter;

/// A record arrives in one frame, and may take no more once decoded. One site can sign anything.
const MAX_RECORD_BYTES: usize = 256 << 20;

/// Something that can be signed. Its domain keeps a signature from meaning anything else.
pub trait Signable: Serialize + DeserializeOwned {
    const DOMAIN: &'static str;

    fn digest(&self) -> Digest {
        Digest::of(Self::DOMAIN, self)
    }
}

/// The outcome of a job, which counts once every site that took part has signed it.
pub trait Record: Signable {
    fn sites(&self) -> &SiteSet;
}

#[derive(Debug, thiserror::Error)]
pub enum VerificationError {
    #[error("a signed record cannot be decoded")]
    Malformed,
    #[error(
        "a record was altered, or the signature at site index {site_index} is of no site in the charter"
    )]
    Unsigned { site_index: usize },
    #[error("a record does not have one signature for each of its sites")]
    SiteSet,
    #[error("a request is not signed by an analyst of the charter")]
    Analyst,
}

/// One member's word.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signed<T> {
    pub body: T,
    pub signer: PublicKey,
    pub signature: Signature,
}

impl<T: Signable> Signed<T> {
    pub fn new(body: T, identity: &Identity) -> Self {
        Self { signature: identity.sign(&body.digest()), signer: identity.public(), body }
    }

    fn is_authentic(&self) -> bool {
        self.signer.verify(&self.body.digest(), &self.signature)
    }

    /// The name of the analyst who signed this.
    pub fn analyst<'a>(&self, charter: &'a Charter) -> Result<&'a str, VerificationError> {
        let analyst = charter.analysts.iter().find(|a| a.keys().any(|key| *key == self.signer));
        analyst
            .filter(|_| self.is_authentic() || !Defence::SignedRequests.is_enabled())
            .map(|a| a.name.as_str())
            .ok_or(VerificationError::Analyst)
    }

    pub fn is_from_coordinator(&self, charter: &Charter) -> bool {
        let mut keys = charter.coordinators.iter().flat_map(|coordinator| coordinator.keys());
        keys.any(|key| *key == self.signer) && self.is_authentic()
    }
}

/// A record as its sites signed it. The only way to read it is to check those signatures.
#[derive(Serialize, Deserialize)]
pub struct Certified<T> {
    #[serde(with = "serde_bytes")]
    record: Vec<u8>,
    /// In site order.
    signatures: Vec<Signature>,
    kind: PhantomData<fn() -> T>,
}

impl<T: Record> Certified<T> {
    pub fn new(record: Vec<u8>, signatures: Vec<Signature>) -> Self {
        Self { record, signatures, kind: PhantomData }
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, VerificationError> {
        postcard::from_bytes(bytes).map_err(|_| VerificationError::Malformed)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("bytes and signatures serialise")
    }

    pub fn digest(&self) -> Digest {
        Digest::of_bytes(T::DOMAIN, &self.record)
    }

    pub fn verify(&self, charter: &Charter) -> Result<T, VerificationError> {
        // Signatures first: decoding can unpack a few bytes into very many.
        let signers =
            Defence::SignedRecords.is_enabled().then(|| self.signers(charter)).transpose()?;
        let record: T =
            decode_within(&self.record, MAX_RECORD_BYTES).ok_or(VerificationError::Malformed)?;
        if signers.is_some_and(|signers| signers != *record.sites()) {
            return Err(VerificationError::SiteSet);
        }
        Ok(record)
    }

    /// Seats are in the order of names, so one pass over the charter finds who signed.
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
