use std::marker::PhantomData;

use cofit_masking::{Identity, PublicKey, Signature};
use cofit_study::{Digest, SiteName, SiteSet};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Charter;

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
    #[error("a record lacks a valid signature of site {0}")]
    Unsigned(SiteName),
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
        analyst.filter(|_| self.is_authentic()).map(|a| a.name.as_str()).ok_or(Forgery::Analyst)
    }

    pub fn is_from_coordinator(&self, charter: &Charter) -> bool {
        charter.coordinator_with_key(&self.signer).is_some() && self.is_authentic()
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
        let record: T = postcard::from_bytes(&self.record).map_err(|_| Forgery::Malformed)?;
        if record.sites().is_empty() || record.sites().len() != self.signatures.len() {
            return Err(Forgery::SiteSet);
        }
        let digest = self.digest();
        for (name, signature) in record.sites().iter().zip(&self.signatures) {
            let site = charter.site(name);
            if !site.is_some_and(|site| site.keys().any(|key| key.verify(&digest, signature))) {
                return Err(Forgery::Unsigned(name.clone()));
            }
        }
        Ok(record)
    }
}

impl<T> Clone for Certified<T> {
    fn clone(&self) -> Self {
        Self { record: self.record.clone(), signatures: self.signatures.clone(), kind: PhantomData }
    }
}
