//! Key agreement. An epoch's secrets live in memory only, so a site that restarts cannot reuse a mask.

use std::collections::BTreeSet;
use std::sync::Arc;

use chacha20poly1305::{AeadInOut, ChaCha20Poly1305, KeyInit, Nonce};
use cofit_core::Digest;
use cofit_core::defence::Defence;
use hkdf::Hkdf;
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use x25519_dalek::StaticSecret;

use crate::secret::Secret;
use crate::{Identity, MaskError, MaskingSession, PublicKey, Signature};

/// The site index that picks the group key, and puts the pad on every total.
pub(crate) const DEALER: usize = 0;

/// A site's fresh X25519 key, signed with its identity.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    key: [u8; 32],
    signature: Signature,
}

impl Offer {
    fn statement(context: Digest, member: PublicKey, key: [u8; 32]) -> Digest {
        Digest::of("cofit 1 offer", &(context, member, key))
    }

    pub fn is_from(&self, member: PublicKey, context: Digest) -> bool {
        member.verify(&Self::statement(context, member, self.key), &self.signature)
    }
}

/// The group key, as only one site index of one epoch can read it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedGroupKey {
    ciphertext: [u8; 32],
    tag: [u8; 16],
}

/// A site that has made its offer, and waits for the others'.
pub struct KeyExchange {
    context: Digest,
    me: PublicKey,
    secret: StaticSecret,
    offer: Offer,
    /// Used only if this site turns out to be the dealer.
    group_key: Secret,
}

impl KeyExchange {
    /// The `context` hashes all that the sites must agree on: charter, site set and version.
    pub fn begin(identity: &Identity, context: Digest) -> (Self, Offer) {
        let fresh = |purpose| match Defence::FreshKeys.is_enabled() {
            true => Secret::random(),
            false => Secret::new(identity.keyed_digest(purpose, &[]).0),
        };
        Self::begin_with(identity, context, &fresh("pair keys"), fresh("group key"))
    }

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

    /// Agrees a key with every site index. `members` come from this site's own charter, `offers` from anyone.
    pub fn pair(
        self,
        site_index: usize,
        members: &[PublicKey],
        offers: &[Offer],
    ) -> Result<Paired, MaskError> {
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
        Ok(Paired { id, site_index, pair_keys, sealing_keys, group_key: self.group_key })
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
        // Our own fresh key in the epoch's id is what makes every mask new, whatever is replayed.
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

fn expand(hkdf: &Hkdf<Sha256>, purpose: &str, site_index: usize, peer: usize) -> Secret {
    let [low, high] = [site_index.min(peer), site_index.max(peer)]
        .map(|site_index| (site_index as u32).to_le_bytes());
    let mut key = Secret::new([0; 32]);
    hkdf.expand_multi_info(&[purpose.as_bytes(), &low, &high], key.expose_mut())
        .expect("HKDF can give 32 bytes");
    key
}

/// A site that has its pair keys, and waits for the group key.
pub struct Paired {
    id: Digest,
    site_index: usize,
    pair_keys: Vec<Secret>,
    sealing_keys: Vec<Secret>,
    group_key: Secret,
}

impl Paired {
    /// At site index 0, the group key sealed for each site index, its own included. At the others, nothing.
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

    pub fn finish(self, sealed: &SealedGroupKey) -> Result<Epoch, MaskError> {
        let mut group_key = Secret::new(sealed.ciphertext);
        let text = (&mut group_key.expose_mut()[..]).into();
        ChaCha20Poly1305::new(self.sealing_keys[DEALER].expose().into())
            .decrypt_inout_detached(&Nonce::default(), &self.id.0, text, &sealed.tag.into())
            .map_err(|_| MaskError::ForgedGroupKey)?;
        let keys = EpochKeys { site_index: self.site_index, pair_keys: self.pair_keys, group_key };
        Ok(Epoch { id: self.id, keys: Arc::new(keys), last_ticket: None })
    }
}

pub(crate) struct EpochKeys {
    pub site_index: usize,
    /// In site order. The one at this site's own site index is never used.
    pub pair_keys: Vec<Secret>,
    pub group_key: Secret,
}

/// One site's keys for one site set, from one handshake until any of those sites loses its link.
pub struct Epoch {
    id: Digest,
    keys: Arc<EpochKeys>,
    last_ticket: Option<u64>,
}

impl Epoch {
    pub fn id(&self) -> Digest {
        self.id
    }

    pub fn site_index(&self) -> usize {
        self.keys.site_index
    }

    pub fn site_count(&self) -> usize {
        self.keys.pair_keys.len()
    }

    /// Begins the job that `subject` hashes. Tickets must rise, so no header is ever masked twice.
    pub fn start_job(
        &mut self,
        id: cofit_core::JobId,
        subject: Digest,
    ) -> Result<MaskingSession, MaskError> {
        let ticket = id.0;
        if let Some(last) = self.last_ticket.filter(|&last| ticket <= last)
            && Defence::IncreasingJobIds.is_enabled()
        {
            return Err(MaskError::StaleTicket { ticket, last });
        }
        self.last_ticket = Some(ticket);
        let ticket = if Defence::JobIdInHeader.is_enabled() { ticket } else { 0 };
        let subject =
            if Defence::SubjectInHeader.is_enabled() { subject } else { Digest::default() };
        Ok(MaskingSession::new(
            self.keys.clone(),
            Digest::of("cofit 1 job", &(self.id, ticket, subject)),
        ))
    }
}
