//! Signs and verifies requests, which one member signs, and records, which all of their sites sign.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::time::{SystemTime, UNIX_EPOCH};

use cofit_core::defence::Defence;
use cofit_core::format::{self, FormatError, Stored};
use cofit_core::{Digest, SiteSet};
use cofit_masking::{Identity, PublicKey, Signature};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::{Charter, CharterChain, Member, MerklePath};

/// Why a site does not take up a request after its deadline.
pub const REQUEST_EXPIRED: &str =
    "the request expired before the sites took it up; check the clocks, and make it again";

/// When a request expires, in seconds since 1970, if it does.
#[derive(Clone, Copy)]
pub struct Deadline(Option<u64>);

impl Deadline {
    /// Checks that the deadline has not passed by this machine's clock.
    ///
    /// # Errors
    ///
    /// Returns [`REQUEST_EXPIRED`] if it has.
    pub fn check(self) -> Result<(), &'static str> {
        let now = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        if self.0.is_some_and(|expires| now() > expires) { Err(REQUEST_EXPIRED) } else { Ok(()) }
    }
}

/// The most signatures of one record that are each tried with every site's key. It is chosen well
/// above the size of any consortium of release 0.1.0, and only bounds what a peer can cause.
const MAX_EARLIER_SITES: usize = 256;

/// The fewest sites that vouch for a record of release 0.1.0, whose smallest consortia had two.
const MIN_EARLIER_SITES: usize = 2;

/// A value that can be signed.
pub trait Signable: Stored {
    /// The hash domain of this type, which keeps a signature on it from being valid for any other
    /// type.
    const DOMAIN: &'static str;

    /// Returns the hash that a signature on this value covers.
    fn digest(&self) -> Digest {
        let bytes = postcard::to_stdvec(self).expect("our own types serialise");
        Self::digest_of(Self::FORMAT, &bytes)
    }

    /// Returns the hash that a signature covers, for a value that is encoded in `format`. Each
    /// format has its own domain, so that signed bytes cannot be passed off as another format's.
    fn digest_of(format: u8, body: &[u8]) -> Digest {
        match format {
            1 => Digest::of_bytes(Self::DOMAIN, body),
            _ => Digest::of_bytes(&format!("{}, format {format}", Self::DOMAIN), body),
        }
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
    /// The bytes cannot be decoded, or are in a format that this release does not read.
    #[error(transparent)]
    Format(#[from] FormatError),
    /// A signature is not valid for any site that could be in its place.
    #[error(
        "a record was altered, or the signature at site index {site_index} is of no site in the charter"
    )]
    Unsigned {
        /// The signature's position in the record's list of signatures.
        site_index: usize,
    },
    /// The sites that signed are not the sites that the record names, or are not whole groups.
    #[error("a record does not have one signature for each site of whole privacy groups")]
    SiteSet,
    /// A record of release 0.1.0 fits no edition. That release kept no former charter.
    #[error(
        "a record of release 0.1.0 was altered, or its sites or groups changed before the upgrade; \
         have the organiser enter the charter of its time, as docs/upgrading.md says"
    )]
    EarlierCharter,
    /// The request does not carry a valid signature of one of the charter's analysts.
    #[error("a request is not signed by an analyst of the charter")]
    Analyst,
    /// A new request is signed with a key that its analyst has replaced.
    #[error(
        "a request is signed with a key that has been replaced; make it again with the new key"
    )]
    FormerKey,
}

impl VerificationError {
    /// Describes the error to a reader, whose charter may lack an edition that too few sites signed.
    pub fn for_reader(&self) -> String {
        match self {
            Self::Unsigned { .. } | Self::SiteSet | Self::Analyst => format!(
                "{self}. Your charter may lack an edition that it cannot follow, as when most sites \
                 have left or replaced lost keys; get the newest from the organiser"
            ),
            Self::Format(_) | Self::EarlierCharter | Self::FormerKey => self.to_string(),
        }
    }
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
    /// The format and the bytes that were signed, if `body` was converted from an earlier format.
    original: Option<(u8, ByteBuf)>,
    /// When the request expires, in seconds since 1970. The signature covers this, but the digest
    /// does not, so a request that is signed again keeps its id.
    expires: Option<u64>,
}

impl<T: Signable> Signed<T> {
    pub(crate) fn from_parts(body: T, signer: PublicKey, signature: Signature) -> Self {
        Self { body, signer, signature, original: None, expires: None }
    }

    /// Signs `body` as `identity`.
    pub fn new(body: T, identity: &Identity) -> Self {
        let (signature, signer) = (identity.sign(&body.digest()), identity.public());
        Self { body, signer, signature, original: None, expires: None }
    }

    /// Signs a request that sites will not take up after `deadline`.
    pub fn expiring(body: T, identity: &Identity, deadline: SystemTime) -> Self {
        let seconds = deadline.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let mut signed = Self { expires: Some(seconds), ..Self::new(body, identity) };
        signed.signature = identity.sign(&signed.statement());
        signed
    }

    /// Checks that the request has not expired by this machine's clock.
    ///
    /// # Errors
    ///
    /// Returns a message that says what to do.
    pub fn check_expiry(&self) -> Result<(), &'static str> {
        self.deadline().check()
    }

    /// Returns when the request expires.
    pub fn deadline(&self) -> Deadline {
        Deadline(self.expires)
    }

    /// Returns the digest that the signature is made on.
    fn statement(&self) -> Digest {
        statement(self.digest(), self.expires)
    }

    /// Returns the signature with the value's digest in place of the value.
    pub fn detached(&self) -> DetachedSignature {
        let Self { signer, signature, expires, .. } = *self;
        DetachedSignature { digest: self.digest(), signer, signature, expires }
    }

    /// Drops bytes that claim to be the value's earlier form and are not. No signature covers them,
    /// so the digest stays the same.
    pub fn drop_padding(&mut self) {
        if self.original.is_some() && self.digest() == self.body.digest() {
            self.original = None;
        }
    }

    /// Converts a value that was signed in an earlier format, and keeps the bytes that were signed.
    pub(crate) fn from_earlier_bytes(
        format: u8,
        bytes: Vec<u8>,
        signer: PublicKey,
        signature: Signature,
    ) -> Result<Self, FormatError> {
        let body = T::from_format(format, &bytes)?;
        Ok(Self { body, signer, signature, original: Some((format, bytes.into())), expires: None })
    }

    /// Returns the digest that identifies the value, and that the signature covers.
    ///
    /// A converted value keeps the digest of its original bytes, but only while `body` is what
    /// those bytes convert to. The digest therefore always vouches for `body`.
    pub fn digest(&self) -> Digest {
        let current = self.body.digest();
        let original = self.original.as_ref().filter(|(format, bytes)| {
            T::from_format(*format, bytes).is_ok_and(|converted| converted.digest() == current)
        });
        original.map_or(current, |(format, bytes)| T::digest_of(*format, bytes))
    }

    /// Returns whether the value was signed in a format that this release no longer writes.
    pub fn is_from_earlier_release(&self) -> bool {
        self.original.is_some()
    }

    fn is_authentic(&self) -> bool {
        self.signer.verify(&self.statement(), &self.signature)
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

    /// Does what [`Signed::analyst`] does, but accepts only the analyst's current key.
    ///
    /// Use this when a request is first accepted, and [`Signed::analyst`] from then on, so that a
    /// replaced key starts nothing and a rotation undoes nothing.
    ///
    /// # Errors
    ///
    /// Fails unless the signature is valid for the current key of one of the charter's analysts.
    pub fn current_analyst<'a>(&self, charter: &'a Charter) -> Result<&'a str, VerificationError> {
        let name = self.analyst(charter)?;
        charter.analyst_with_key(&self.signer).map(|_| name).ok_or(VerificationError::FormerKey)
    }

    /// Does what [`Signed::analyst`] does, but also accepts an analyst who was later revoked.
    ///
    /// # Errors
    ///
    /// Fails unless the signature is valid for an analyst of some edition of the charter.
    pub fn past_analyst<'a>(
        &self,
        charter: &'a CharterChain,
    ) -> Result<&'a str, VerificationError> {
        let analyst = charter.past_analyst(&self.signer).filter(|_| self.is_authentic());
        analyst.ok_or(VerificationError::Analyst)
    }
}

/// Returns the digest that is signed for a value with this digest and this expiry.
fn statement(digest: Digest, expires: Option<u64>) -> Digest {
    expires.map_or(digest, |at| Digest::of("cofit expiring request", &(digest, at)))
}

/// The signature of a [`Signed`] value, without the value. It shows who signed a digest, and has
/// the same small size for every value. It does not show what kind of value has that digest.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DetachedSignature {
    /// The digest of the signed value.
    pub digest: Digest,
    /// The key that is claimed to have signed it.
    pub signer: PublicKey,
    signature: Signature,
    expires: Option<u64>,
}

impl DetachedSignature {
    /// Returns the name of the analyst who signed, under any edition of the charter.
    pub fn past_analyst<'a>(&self, charter: &'a CharterChain) -> Option<&'a str> {
        let statement = statement(self.digest, self.expires);
        charter
            .past_analyst(&self.signer)
            .filter(|_| self.signer.verify(&statement, &self.signature))
    }
}

/// An encoded record with the signatures of its sites.
///
/// The only way to read the record is [`Certified::verify`], so the check cannot be forgotten.
#[derive(Serialize, Deserialize)]
pub struct Certified<T> {
    /// The format of `record`.
    format: u8,
    #[serde(with = "serde_bytes")]
    record: Vec<u8>,
    /// The signatures, in site order.
    signatures: Vec<Signature>,
    /// The way from the record to the digest that was signed. Only a batch has one, and batches are
    /// stored and sent as [`Certified::to_bytes`] writes them.
    #[serde(skip)]
    path: MerklePath,
    kind: PhantomData<fn() -> T>,
}

impl<T: JobRecord> Certified<T> {
    /// Combines an encoded record with its signatures in site order, without checking them.
    pub fn new(record: Vec<u8>, signatures: Vec<Signature>) -> Self {
        Self::in_tree(record, signatures, MerklePath::default())
    }

    /// Does the same for one of the records of a job, whose sites signed the end of `path`.
    pub fn in_tree(record: Vec<u8>, signatures: Vec<Signature>, path: MerklePath) -> Self {
        Self { format: T::FORMAT, record, signatures, path, kind: PhantomData }
    }

    /// Checks the `signatures` on the tree over a job's encoded `records` once, and decodes each.
    ///
    /// # Errors
    ///
    /// Fails as [`Certified::verify`] would for any of the records.
    pub fn verify_job(
        records: Vec<Vec<u8>>,
        signatures: &[Signature],
        charter: &Charter,
    ) -> Result<Vec<(Self, T)>, VerificationError> {
        let digests = Vec::from_iter(records.iter().map(|it| T::digest_of(T::FORMAT, it)));
        let mut verified: Vec<(Self, T)> = Vec::with_capacity(records.len());
        for (record, path) in records.into_iter().zip(MerklePath::tree(&digests).1) {
            let certified = Self::in_tree(record, signatures.to_vec(), path);
            let record = match verified.first() {
                None => certified.verify(charter)?,
                Some((_, first)) => Some(certified.read_unchecked(T::from_format)?)
                    .filter(|record| record.sites() == first.sites())
                    .ok_or(VerificationError::SiteSet)?,
            };
            verified.push((certified, record));
        }
        Ok(verified)
    }

    /// Decodes what [`Certified::to_bytes`] wrote, without checking the signatures.
    ///
    /// # Errors
    ///
    /// Returns [`VerificationError::Format`] if the bytes cannot be decoded.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, VerificationError> {
        let (format, body) = format::split(bytes);
        if format > T::FORMAT {
            return Err(FormatError::Newer(T::NAME, format).into());
        }
        let alone = format::decode::<(ByteBuf, _)>(T::NAME, body);
        let alone = alone.map(|signed| (signed, MerklePath::default()));
        let ((record, signatures), path) = alone.or_else(|_| format::decode(T::NAME, body))?;
        Ok(Self { format, record: record.into_vec(), signatures, path, kind: PhantomData })
    }

    /// Returns the encoded record, as [`Self::verify_job`] takes it.
    pub fn into_record(self) -> Vec<u8> {
        self.record
    }

    /// Encodes the record, its signatures and its path if it has one, as the ledger stores them.
    pub fn to_bytes(&self) -> Vec<u8> {
        let signed = (serde_bytes::Bytes::new(&self.record), &self.signatures);
        match self.path.is_empty() {
            true => format::encode(self.format, &signed),
            false => format::encode(self.format, &(signed, &self.path)),
        }
    }

    /// Returns whether the record is in a format that this release no longer writes. The signatures
    /// cover the format.
    pub fn is_from_earlier_release(&self) -> bool {
        self.format < T::FORMAT
    }

    /// Returns the format in which the record was signed.
    pub(crate) fn format(&self) -> u8 {
        self.format
    }

    /// Returns the size of the record and its signatures.
    pub fn size_bytes(&self) -> usize {
        self.record.len() + size_of_val(&self.signatures[..])
    }

    /// Returns the signatures, in site order.
    pub fn signatures(&self) -> &[Signature] {
        &self.signatures
    }

    /// Returns the way from the record to the digest that was signed.
    pub fn path(&self) -> &MerklePath {
        &self.path
    }

    /// Decodes a record whose signatures were checked before it entered the ledger.
    pub(crate) fn read_unchecked<R>(&self, read: impl FnOnce(u8, &[u8]) -> R) -> R {
        read(self.format, &self.record)
    }

    /// Returns the record's digest.
    pub fn digest(&self) -> Digest {
        T::digest_of(self.format, &self.record)
    }

    /// Checks the signatures against the charter, and then decodes the record.
    ///
    /// # Errors
    ///
    /// Fails if a signature is invalid, the record cannot be decoded, or the signers are not
    /// exactly the record's sites.
    pub fn verify(&self, charter: &Charter) -> Result<T, VerificationError> {
        self.verify_as(&[charter], T::from_format, T::sites)
    }

    /// Returns whether the signatures are valid under `charter`, without decoding the record.
    pub fn is_signed_under(&self, charter: &Charter) -> bool {
        self.signers(&[charter]).all(|signers| signers.is_ok())
    }

    /// Does what [`Certified::verify`] does, but against the charter of the record's time: one
    /// edition must list all the keys that signed, for sites that are whole privacy groups in it.
    ///
    /// Readers use this, so that results outlive members and keys. Sites do not, so that a revoked
    /// key starts no job.
    ///
    /// # Errors
    ///
    /// Fails as [`Certified::verify`] does.
    pub fn verify_published(&self, charter: &CharterChain) -> Result<T, VerificationError> {
        self.verify_as(&charter.all(), T::from_format, T::sites)
    }

    /// Checks the signatures against any one of `editions`, and decodes the record with `read`.
    pub(crate) fn verify_as<R>(
        &self,
        editions: &[&Charter],
        read: fn(u8, &[u8]) -> Result<R, FormatError>,
        sites: fn(&R) -> &SiteSet,
    ) -> Result<R, VerificationError> {
        if !Defence::SignedRecords.is_enabled() {
            return Ok(read(self.format, &self.record)?);
        }
        // The signatures are checked first, because decoding can expand a few bytes into very many.
        let (mut record, mut first_error) = (None, None);
        for signers in self.signers(editions) {
            match signers {
                // Editions may give the same keys other names, so each has its turn.
                Ok(signers) => match record.map_or_else(|| read(self.format, &self.record), Ok)? {
                    decoded if signers == *sites(&decoded) => return Ok(decoded),
                    decoded => record = Some(decoded),
                },
                Err(VerificationError::SiteSet) => {}
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        Err(first_error.filter(|_| record.is_none()).unwrap_or(VerificationError::SiteSet))
    }

    /// Checks a published record of any release, and decodes it with `read`.
    ///
    /// Under release 0.1.0, sites joined by an edit of the charter that left no trace of the former
    /// privacy groups. So a record of that release may be signed by any of that charter's sites, if
    /// they are enough to have been a consortium. The reader of a scan must then ask
    /// [`ScanRequest::may_have_run_on`](crate::ScanRequest::may_have_run_on).
    pub(crate) fn verify_any_release<R>(
        &self,
        charter: &CharterChain,
        read: fn(u8, &[u8]) -> Result<R, FormatError>,
        sites: fn(&R) -> &SiteSet,
    ) -> Result<R, VerificationError> {
        self.verify_as(&charter.all(), read, sites).or_else(|error| {
            let first = &charter.editions()[0];
            if self.format > 1 || !first.is_from_earlier_release() {
                return Err(error);
            } else if self.signatures.len() < MIN_EARLIER_SITES {
                return Err(VerificationError::EarlierCharter);
            }
            let alone = |site: &Member| std::iter::once(site.name.as_str().into()).collect();
            let groups = first.charter.sites.iter().map(alone).collect();
            self.verify_as(&[&Charter { groups, ..first.charter.clone() }], read, sites)
                .or(Err(VerificationError::EarlierCharter))
        })
    }

    /// Decodes a record of release 0.1.0 of which some signers left before the upgrade, so that no
    /// edition has their keys. Returns it with those signers that `charter` lists, if they are enough
    /// to vouch for it.
    pub(crate) fn verify_remaining<R>(
        &self,
        charter: &Charter,
        read: fn(u8, &[u8]) -> Result<R, FormatError>,
    ) -> Option<(R, SiteSet)> {
        let digest = self.digest();
        let signatures =
            || self.signatures.iter().take(MAX_EARLIER_SITES).filter(|_| self.format == 1);
        let has_signed =
            |site: &&Member| site.keys().any(|key| signatures().any(|s| key.verify(&digest, s)));
        let signers: SiteSet =
            charter.sites.iter().filter(has_signed).map(|site| site.name.as_str().into()).collect();
        let record =
            (signers.len() >= MIN_EARLIER_SITES).then(|| read(self.format, &self.record).ok());
        Some((record??, signers))
    }

    /// Iterates over the sites that signed, as each of `editions` names them.
    fn signers(
        &self,
        editions: &[&Charter],
    ) -> impl Iterator<Item = Result<SiteSet, VerificationError>> {
        // Most editions list the same keys, so each key is tried only once on each signature.
        let (digest, mut tried) = (self.path.root(self.digest()), BTreeMap::new());
        let mut is_by = move |site_index: usize, key: &PublicKey| {
            let verify = || key.verify(&digest, &self.signatures[site_index]);
            *tried.entry((site_index, *key)).or_insert_with(verify)
        };
        editions.iter().map(move |charter| {
            // Signatures are in the order of the sites' names, so one pass finds them all.
            let mut sites: Vec<_> = charter.sites.iter().collect();
            sites.sort_by_key(|site| &site.name);
            let mut sites = sites.into_iter();
            let signer = |site_index| {
                let site = sites.find(|site| site.keys().any(|key| is_by(site_index, key)));
                site.map(|site| site.name.as_str().into())
                    .ok_or(VerificationError::Unsigned { site_index })
            };
            let sites = (0..self.signatures.len()).map(signer).collect::<Result<SiteSet, _>>()?;
            let is_whole = !sites.is_empty() && charter.check_site_set(&sites).is_ok();
            is_whole.then_some(sites).ok_or(VerificationError::SiteSet)
        })
    }
}

impl<T> Clone for Certified<T> {
    fn clone(&self) -> Self {
        let (record, signatures) = (self.record.clone(), self.signatures.clone());
        Self { record, signatures, path: self.path.clone(), ..*self }
    }
}
