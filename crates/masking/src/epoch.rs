//! Agrees an epoch's keys by a signed, hybrid key exchange between every pair of sites. Each
//! pair's keys stay secret as long as either X25519 or ML-KEM-768 is unbroken.
//!
//! An epoch's secrets live in memory only, so a site that restarts cannot reuse a mask.

use std::collections::BTreeSet;
use std::sync::Arc;

use chacha20poly1305::{AeadInOut, ChaCha20Poly1305, KeyInit, Nonce};
use cofit_core::defence::Defence;
use cofit_core::{Digest, JobId};
use hkdf::HkdfExtract;
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use x25519_dalek::StaticSecret;

use crate::kem::KemSecret;
use crate::keys::{DEALER, EpochKeys};
use crate::secret::Secret;
use crate::{Identity, MaskError, MaskingSession, PublicKey, Signature};

/// A site's ephemeral public keys, signed with its identity.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    key: [u8; 32],
    #[serde(with = "serde_bytes")]
    kem_key: Vec<u8>,
    signature: Signature,
}

impl Offer {
    /// Returns the digest that an offer's signature covers.
    fn statement(context: Digest, member: PublicKey, key: [u8; 32], kem_key: &[u8]) -> Digest {
        Digest::of("cofit 1 offer", &(context, member, key, kem_key))
    }

    /// Returns whether `member` signed this offer for this `context`.
    pub fn is_from(&self, member: PublicKey, context: Digest) -> bool {
        member.verify(&Self::statement(context, member, self.key, &self.kem_key), &self.signature)
    }
}

/// The group key, encrypted with ChaCha20-Poly1305 for one site in one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct SealedGroupKey {
    ciphertext: [u8; 32],
    tag: [u8; 16],
}

/// What one site sends to a site that comes after it, to complete their keys.
///
/// It is signed, or a coordinator could substitute a ciphertext of its own and leave only X25519.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyShare {
    /// The ML-KEM ciphertext.
    #[serde(with = "serde_bytes")]
    ciphertext: Vec<u8>,
    /// The group key, which only site 0 sends.
    group_key: Option<SealedGroupKey>,
    signature: Signature,
}

impl KeyShare {
    /// Returns the digest that a share's signature covers.
    fn statement(epoch: Digest, from: usize, to: usize, ciphertext: &[u8]) -> Digest {
        Digest::of("cofit 1 key share", &(epoch, from, to, ciphertext))
    }

    /// Takes what each site sent, in site order, and returns what each site must be given.
    pub fn route(sent: impl IntoIterator<Item = Vec<Self>>) -> Vec<Vec<Self>> {
        let sent: Vec<_> = sent.into_iter().collect();
        let mut received = vec![Vec::new(); sent.len()];
        for (from, shares) in sent.into_iter().enumerate() {
            received[from + 1..].iter_mut().zip(shares).for_each(|(to, share)| to.push(share));
        }
        received
    }
}

/// The first state of a key exchange: this site has made its offer and waits for the others'.
pub struct KeyExchange {
    context: Digest,
    identity: Box<Identity>,
    secret: StaticSecret,
    kem: KemSecret,
    offer: Offer,
    /// The group key that this site would choose. It is used only if this site is the dealer.
    group_key: Secret,
}

impl KeyExchange {
    /// Generates ephemeral keys, and returns the offer to send to the other sites.
    ///
    /// The `context` is a hash of all that the sites must agree on: the charter, the site set and
    /// the protocol version.
    pub fn begin(identity: &Identity, context: Digest) -> (Self, Offer) {
        let fresh = |purpose| match Defence::FreshKeys.is_enabled() {
            true => Secret::random(),
            false => Secret::new(identity.keyed_digest(purpose, &[]).0),
        };
        Self::begin_with(
            identity,
            context,
            &fresh("pair keys"),
            fresh("ML-KEM"),
            fresh("group key"),
        )
    }

    /// Begins with the given secrets, so that the test vectors can fix them.
    pub(crate) fn begin_with(
        identity: &Identity,
        context: Digest,
        secret: &Secret,
        kem_seed: Secret,
        group_key: Secret,
    ) -> (Self, Offer) {
        let me = identity.public();
        let secret = StaticSecret::from(*secret.expose());
        let key = x25519_dalek::PublicKey::from(&secret).to_bytes();
        let kem = KemSecret::new(kem_seed);
        let kem_key = kem.public();
        let signature = identity.sign(&Offer::statement(context, me, key, &kem_key));
        let offer = Offer { key, kem_key, signature };
        (
            Self {
                context,
                identity: identity.clone().into(),
                secret,
                kem,
                offer: offer.clone(),
                group_key,
            },
            offer,
        )
    }

    /// Runs Diffie-Hellman with every site, and encapsulates a secret for each later one.
    ///
    /// Both slices are in site order. `members` must come from this site's own charter, while
    /// `offers` need not be trusted.
    ///
    /// # Errors
    ///
    /// Fails unless there is one offer for each distinct member, each is signed by that member and
    /// has valid keys, and the one at `site_index` is this site's own.
    pub fn pair(
        self,
        site_index: usize,
        members: &[PublicKey],
        offers: &[Offer],
    ) -> Result<PairedExchange, MaskError> {
        if Defence::SignedOffers.is_enabled() {
            self.check(site_index, members, offers)?;
        }
        let fresh_keys: Vec<_> = offers.iter().map(|offer| (offer.key, &offer.kem_key)).collect();
        let id = Digest::of("cofit 1 epoch", &(self.context, members, &fresh_keys));
        let (mut earlier, mut later_keys, mut shares) = (Vec::new(), Vec::new(), Vec::new());
        for (peer, (offer, member)) in offers.iter().zip(members).enumerate() {
            let weak = MaskError::WeakOffer { site_index: peer };
            let classical = self.secret.diffie_hellman(&offer.key.into());
            if !classical.was_contributory() {
                return Err(weak);
            }
            let classical = Secret::new(classical.to_bytes());
            if peer < site_index {
                earlier.push((*member, classical));
            } else if peer > site_index {
                let (ciphertext, kem) = self.kem.encapsulate(peer, &offer.kem_key).ok_or(weak)?;
                let [pair_key, sealing_key] = derive(id, [site_index, peer], &classical, &kem);
                let group_key = (site_index == DEALER)
                    .then(|| SealedGroupKey::seal(&self.group_key, &sealing_key, id));
                let signature =
                    self.identity.sign(&KeyShare::statement(id, site_index, peer, &ciphertext));
                shares.push(KeyShare { ciphertext, group_key, signature });
                later_keys.push(pair_key);
            }
        }
        let Self { kem, group_key, .. } = self;
        Ok(PairedExchange { id, kem, earlier, later_keys, shares, group_key })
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
        if members.get(site_index) != Some(&self.identity.public())
            || offers[site_index] != self.offer
        {
            return Err(MaskError::OwnOfferMissing);
        }
        if members.iter().collect::<BTreeSet<_>>().len() != members.len() {
            return Err(MaskError::RepeatedMember);
        }
        let forged = (0..members.len()).find(|&at| !offers[at].is_from(members[at], self.context));
        forged.map_or(Ok(()), |site_index| Err(MaskError::ForgedOffer { site_index }))
    }
}

/// Derives two sites' pair key and sealing key from both of their shared secrets, by HKDF-SHA256
/// (RFC 5869). `sites` are their indices, in order.
fn derive(epoch: Digest, sites: [usize; 2], classical: &Secret, kem: &Secret) -> [Secret; 2] {
    let mut extract = HkdfExtract::<Sha256>::new(Some(&epoch.0));
    extract.input_ikm(kem.expose());
    extract.input_ikm(classical.expose());
    let (_, hkdf) = extract.finalize();
    let [low, high] = sites.map(|site_index| (site_index as u32).to_le_bytes());
    ["cofit 1 pair key", "cofit 1 sealing key"].map(|purpose| {
        let mut key = Secret::new([0; 32]);
        hkdf.expand_multi_info(&[purpose.as_bytes(), &low, &high], key.expose_mut())
            .expect("HKDF can give 32 bytes");
        key
    })
}

impl SealedGroupKey {
    /// Encrypts the group key. Each sealing key seals only this message, so the nonce is fixed.
    fn seal(group_key: &Secret, sealing_key: &Secret, epoch: Digest) -> Self {
        let mut ciphertext = *group_key.expose();
        let tag = ChaCha20Poly1305::new(sealing_key.expose().into())
            .encrypt_inout_detached(&Nonce::default(), &epoch.0, (&mut ciphertext[..]).into())
            .expect("32 bytes are not too long to seal");
        Self { ciphertext, tag: tag.into() }
    }

    fn open(&self, sealing_key: &Secret, epoch: Digest) -> Option<Secret> {
        let mut group_key = Secret::new(self.ciphertext);
        let text = (&mut group_key.expose_mut()[..]).into();
        ChaCha20Poly1305::new(sealing_key.expose().into())
            .decrypt_inout_detached(&Nonce::default(), &epoch.0, text, &self.tag.into())
            .ok()?;
        Some(group_key)
    }
}

/// The second state of a key exchange: this site has its keys with the later sites, and waits for
/// the shares of the earlier ones.
pub struct PairedExchange {
    id: Digest,
    kem: KemSecret,
    /// Each earlier site's identity, and the X25519 secret that this site shares with it.
    earlier: Vec<(PublicKey, Secret)>,
    later_keys: Vec<Secret>,
    shares: Vec<KeyShare>,
    group_key: Secret,
}

impl PairedExchange {
    /// Returns this site's share for each later site, in site order.
    pub fn shares(&self) -> Vec<KeyShare> {
        self.shares.clone()
    }

    /// Completes the exchange with the share of each earlier site, in site order.
    ///
    /// # Errors
    ///
    /// Fails if a share is missing, was altered, or is for another site or epoch.
    pub fn finish(self, shares: &[KeyShare]) -> Result<Epoch, MaskError> {
        let (site_index, mut group_key, mut pair_keys) =
            (self.earlier.len(), self.group_key, Vec::new());
        for (peer, (member, classical)) in self.earlier.iter().enumerate() {
            let is_signed = |share: &&KeyShare| {
                let statement = KeyShare::statement(self.id, peer, site_index, &share.ciphertext);
                member.verify(&statement, &share.signature) || !Defence::SignedOffers.is_enabled()
            };
            let share = shares.get(peer).filter(is_signed);
            let kem = share.and_then(|share| self.kem.decapsulate(&share.ciphertext));
            let kem = kem.ok_or(MaskError::ForgedShare { site_index: peer })?;
            let [pair_key, sealing_key] = derive(self.id, [peer, site_index], classical, &kem);
            if peer == DEALER {
                let sealed = shares[peer].group_key.as_ref();
                let opened = sealed.and_then(|sealed| sealed.open(&sealing_key, self.id));
                group_key = opened.ok_or(MaskError::ForgedGroupKey)?;
            }
            pair_keys.push(pair_key);
        }
        pair_keys.push(Secret::new([0; 32]));
        pair_keys.extend(self.later_keys);
        let keys = EpochKeys { site_index, pair_keys, group_key };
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
