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
pub trait Statement: Serialize + DeserializeOwned {
    const DOMAIN: &'static str;

    fn digest(&self) -> Digest {
        Digest::of(Self::DOMAIN, self)
    }
}

/// The outcome of a job, which counts once every site that took part has signed it.
pub trait Record: Statement {
    fn sites(&self) -> &SiteSet;
}

#[derive(Debug, thiserror::Error)]
pub enum Forgery {
    #[error("a signed record cannot be decoded")]
    Malformed,
    #[error(
        "a record was altered, or the signature at its seat {seat} is of no site in the charter"
    )]
    Unsigned { seat: usize },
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

impl<T: Statement> Signed<T> {
    pub fn new(body: T, identity: &Identity) -> Self {
        Self { signature: identity.sign(&body.digest()), signer: identity.public(), body }
    }

    fn is_authentic(&self) -> bool {
        self.signer.verify(&self.body.digest(), &self.signature)
    }

    /// The name of the analyst who signed this.
    pub fn analyst<'a>(&self, charter: &'a Charter) -> Result<&'a str, Forgery> {
        let analyst = charter.analysts.iter().find(|a| a.keys().any(|key| *key == self.signer));
        analyst
            .filter(|_| self.is_authentic() || !Defence::SignedRequests.stands())
            .map(|a| a.name.as_str())
            .ok_or(Forgery::Analyst)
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
    /// By seat.
    signatures: Vec<Signature>,
    kind: PhantomData<fn() -> T>,
}

impl<T: Record> Certified<T> {
    pub fn new(record: Vec<u8>, signatures: Vec<Signature>) -> Self {
        Self { record, signatures, kind: PhantomData }
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Forgery> {
        postcard::from_bytes(bytes).map_err(|_| Forgery::Malformed)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("bytes and signatures serialise")
    }

    pub fn digest(&self) -> Digest {
        Digest::of_bytes(T::DOMAIN, &self.record)
    }

    pub fn open(&self, charter: &Charter) -> Result<T, Forgery> {
        // Signatures first: decoding can unpack a few bytes into very many.
        let signers = Defence::SignedRecords.stands().then(|| self.signers(charter)).transpose()?;
        let record: T = decode_within(&self.record, MAX_RECORD_BYTES).ok_or(Forgery::Malformed)?;
        if signers.is_some_and(|signers| signers != *record.sites()) {
            return Err(Forgery::SiteSet);
        }
        Ok(record)
    }

    /// Seats are in the order of names, so one pass over the charter finds who signed.
    fn signers(&self, charter: &Charter) -> Result<SiteSet, Forgery> {
        if self.signatures.is_empty() {
            return Err(Forgery::SiteSet);
        }
        let mut sites: Vec<_> = charter.sites.iter().collect();
        sites.sort_by_key(|site| &site.name);
        let (mut sites, digest) = (sites.into_iter(), self.digest());
        let signer = |(seat, signature)| {
            let site = sites.find(|site| site.keys().any(|key| key.verify(&digest, signature)));
            site.map(|site| site.name.as_str().into()).ok_or(Forgery::Unsigned { seat })
        };
        self.signatures.iter().enumerate().map(signer).collect()
    }
}

impl<T> Clone for Certified<T> {
    fn clone(&self) -> Self {
        Self { record: self.record.clone(), signatures: self.signatures.clone(), kind: PhantomData }
    }
}
