//! Agrees an epoch's keys by signed X25519 key exchange between every pair of sites.
//!
//! An epoch's secrets live in memory only, so a site that restarts cannot reuse a mask.

use std::collections::BTreeSet;
use std::sync::Arc;

use chacha20poly1305::{AeadInOut, ChaCha20Poly1305, KeyInit, Nonce};
use cofit_core::defence::Defence;
use cofit_core::{Digest, JobId};
use hkdf::Hkdf;
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use x25519_dalek::StaticSecret;

use crate::keys::{DEALER, EpochKeys};
use crate::secret::Secret;
use crate::{Identity, MaskError, MaskingSession, PublicKey, Signature};

/// A site's ephemeral X25519 public key, signed with its identity.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    key: [u8; 32],
    signature: Signature,
}

impl Offer {
    /// Returns the digest that an offer's signature covers.
    fn statement(context: Digest, member: PublicKey, key: [u8; 32]) -> Digest {
        Digest::of("cofit 1 offer", &(context, member, key))
    }

    /// Returns whether `member` signed this offer for this `context`.
    pub fn is_from(&self, member: PublicKey, context: Digest) -> bool {
        member.verify(&Self::statement(context, member, self.key), &self.signature)
    }
}

/// The group key, encrypted with ChaCha20-Poly1305 for one site in one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedGroupKey {
    ciphertext: [u8; 32],
    tag: [u8; 16],
}

/// The first state of a key exchange: this site has made its offer and waits for the others'.
pub struct KeyExchange {
    context: Digest,
    me: PublicKey,
    secret: StaticSecret,
    offer: Offer,
    /// The group key that this site would choose. It is used only if this site is the dealer.
    group_key: Secret,
}

impl KeyExchange {
    /// Generates an ephemeral key, and returns the offer to send to the other sites.
    ///
    /// The `context` is a hash of all that the sites must agree on: the charter, the site set and
    /// the protocol version.
    pub fn begin(identity: &Identity, context: Digest) -> (Self, Offer) {
        let fresh = |purpose| match Defence::FreshKeys.is_enabled() {
            true => Secret::random(),
            false => Secret::new(identity.keyed_digest(purpose, &[]).0),
        };
        Self::begin_with(identity, context, &fresh("pair keys"), fresh("group key"))
    }

    /// Begins with the given secrets, so that the test vectors can fix them.
    pub(crate) fn begin_with(
        identity: &Identity,
        context: Digest,
        secret: &Secret,
        group_key: Secret,
    ) -> (Self, Offer) {
        let me = identity.public();
        let secret = StaticSecret::from(*secret.expose());
        let key = x25519_dalek::PublicKey::from(&secret).to_bytes();
        let offer = Offer { key, signature: identity.sign(&Offer::statement(context, me, key)) };
        (Self { context, me, secret, offer: offer.clone(), group_key }, offer)
    }

    /// Derives a key with every site, by Diffie-Hellman and HKDF-SHA256 (RFC 5869).
    ///
    /// Both slices are in site order. `members` must come from this site's own charter, while
    /// `offers` need not be trusted.
    ///
    /// # Errors
    ///
    /// Fails unless there is one offer for each distinct member, each is signed by that member and
    /// is not of low order, and the one at `site_index` is this site's own.
    pub fn pair(
        self,
        site_index: usize,
        members: &[PublicKey],
        offers: &[Offer],
    ) -> Result<PairedExchange, MaskError> {
        if Defence::SignedOffers.is_enabled() {
            self.check(site_index, members, offers)?;
        }
        let fresh_keys: Vec<_> = offers.iter().map(|offer| offer.key).collect();
        let id = Digest::of("cofit 1 epoch", &(self.context, members, &fresh_keys));
        let mut pair_keys = Vec::with_capacity(members.len());
        let mut sealing_keys = Vec::with_capacity(members.len());
        for (peer, key) in fresh_keys.into_iter().enumerate() {
            let shared = self.secret.diffie_hellman(&key.into());
            if !shared.was_contributory() {
                return Err(MaskError::WeakOffer { site_index: peer });
            }
            let hkdf = Hkdf::<Sha256>::new(Some(&id.0), shared.as_bytes());
            pair_keys.push(expand(&hkdf, "cofit 1 pair key", site_index, peer));
            sealing_keys.push(expand(&hkdf, "cofit 1 sealing key", site_index, peer));
        }
        Ok(PairedExchange { id, site_index, pair_keys, sealing_keys, group_key: self.group_key })
    }

    fn check(
        &self,
        site_index: usize,
        members: &[PublicKey],
        offers: &[Offer],
    ) -> Result<(), MaskError> {
        if offers.len() != members.len() {
            return Err(MaskError::OfferCount { offers: offers.len(), members: members.len() });
        }
        // The epoch's id covers this site's ephemeral key, so replayed offers cannot repeat a mask.
        if members.get(site_index) != Some(&self.me) || offers[site_index] != self.offer {
            return Err(MaskError::OwnOfferMissing);
        }
        if members.iter().collect::<BTreeSet<_>>().len() != members.len() {
            return Err(MaskError::RepeatedMember);
        }
        let forged = (0..members.len()).find(|&at| !offers[at].is_from(members[at], self.context));
        forged.map_or(Ok(()), |site_index| Err(MaskError::ForgedOffer { site_index }))
    }
}

/// Derives the key that two sites share for one purpose. Both sites get the same result.
fn expand(hkdf: &Hkdf<Sha256>, purpose: &str, site_index: usize, peer: usize) -> Secret {
    let [low, high] = [site_index.min(peer), site_index.max(peer)]
        .map(|site_index| (site_index as u32).to_le_bytes());
    let mut key = Secret::new([0; 32]);
    hkdf.expand_multi_info(&[purpose.as_bytes(), &low, &high], key.expose_mut())
        .expect("HKDF can give 32 bytes");
    key
}

/// The second state of a key exchange: this site has its pair keys and waits for the group key.
pub struct PairedExchange {
    id: Digest,
    site_index: usize,
    pair_keys: Vec<Secret>,
    sealing_keys: Vec<Secret>,
    group_key: Secret,
}

impl PairedExchange {
    /// Encrypts the group key for each site in site order, this one included.
    ///
    /// Only site 0 chooses the group key, so at any other site the result is empty.
    pub fn seal_group_key(&mut self) -> Vec<SealedGroupKey> {
        if self.site_index != DEALER {
            return Vec::new();
        }
        let seal = |key: &Secret| {
            let mut ciphertext = *self.group_key.expose();
            // Each sealing key only ever seals this one message, so the nonce can be fixed.
            let tag = ChaCha20Poly1305::new(key.expose().into())
                .encrypt_inout_detached(&Nonce::default(), &self.id.0, (&mut ciphertext[..]).into())
                .expect("32 bytes are not too long to seal");
            SealedGroupKey { ciphertext, tag: tag.into() }
        };
        self.sealing_keys.iter().map(seal).collect()
    }

    /// Decrypts the group key that site 0 encrypted for this site, which completes the exchange.
    ///
    /// # Errors
    ///
    /// Returns [`MaskError::ForgedGroupKey`] if it was altered, or is for another site or epoch.
    pub fn finish(self, sealed: &SealedGroupKey) -> Result<Epoch, MaskError> {
        let mut group_key = Secret::new(sealed.ciphertext);
        let text = (&mut group_key.expose_mut()[..]).into();
        ChaCha20Poly1305::new(self.sealing_keys[DEALER].expose().into())
            .decrypt_inout_detached(&Nonce::default(), &self.id.0, text, &sealed.tag.into())
            .map_err(|_| MaskError::ForgedGroupKey)?;
        let keys = EpochKeys { site_index: self.site_index, pair_keys: self.pair_keys, group_key };
        Ok(Epoch { id: self.id, keys: Arc::new(keys), last_job: None })
    }
}

/// One site's keys for one site set. They last from a key exchange until one of those sites loses
/// its link.
pub struct Epoch {
    id: Digest,
    keys: Arc<EpochKeys>,
    last_job: Option<JobId>,
}

impl Epoch {
    /// Returns a hash of the context and all sites' keys, which is the same at every site of the
    /// epoch.
    pub fn id(&self) -> Digest {
        self.id
    }

    /// Returns this site's index in the epoch's site set.
    pub fn site_index(&self) -> usize {
        self.keys.site_index
    }

    /// Returns the number of sites in the epoch.
    pub fn site_count(&self) -> usize {
        self.keys.pair_keys.len()
    }

    /// Starts masking for one job. The `subject` is a hash of what the job computes.
    ///
    /// # Errors
    ///
    /// Returns [`MaskError::StaleJobId`] unless `job` is above every earlier id in this epoch. That
    /// rule ensures that no mask is ever used twice.
    pub fn start_job(&mut self, job: JobId, subject: Digest) -> Result<MaskingSession, MaskError> {
        if let Some(last) = self.last_job.filter(|&last| job <= last)
            && Defence::IncreasingJobIds.is_enabled()
        {
            return Err(MaskError::StaleJobId { job, last });
        }
        self.last_job = Some(job);
        let job = if Defence::JobIdInHeader.is_enabled() { job } else { JobId(0) };
        let subject =
            if Defence::SubjectInHeader.is_enabled() { subject } else { Digest::default() };
        Ok(MaskingSession::new(
            self.keys.clone(),
            Digest::of("cofit 1 job", &(self.id, job, subject)),
        ))
    }
}
