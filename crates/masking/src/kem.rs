//! Wraps ML-KEM-768 (FIPS 203), which keeps recorded uploads secret even if X25519 is broken later.

use ml_kem::{Decapsulate, DecapsulationKey768, EncapsulationKey768, KeyExport, Seed};
use zeroize::Zeroizing;

use crate::secret::Secret;

/// One site's ML-KEM key for one epoch, with the randomness of its encapsulations.
pub(crate) struct KemSecret {
    key: Box<DecapsulationKey768>,
    seed: Secret,
}

impl KemSecret {
    /// Derives everything from `seed`, which must be independent of the X25519 secret.
    pub(crate) fn new(seed: Secret) -> Self {
        let mut bytes = Zeroizing::new([0; 64]);
        let mut hasher = blake3::Hasher::new_derive_key("cofit 1 ML-KEM key");
        hasher.update(seed.expose()).finalize_xof().fill(&mut *bytes);
        Self { key: Box::new(DecapsulationKey768::from_seed(Seed::from(*bytes))), seed }
    }

    /// Returns the encoded encapsulation key.
    pub(crate) fn public(&self) -> Vec<u8> {
        self.key.encapsulation_key().to_bytes().to_vec()
    }

    /// Returns a ciphertext for the site at `peer` and the secret that it carries, or `None` if
    /// `key` is malformed. It must be called at most once for each peer.
    pub(crate) fn encapsulate(&self, peer: usize, key: &[u8]) -> Option<(Vec<u8>, Secret)> {
        let key = EncapsulationKey768::new(key.try_into().ok()?).ok()?;
        let mut hasher = blake3::Hasher::new_derive_key("cofit 1 ML-KEM message");
        hasher.update(self.seed.expose()).update(&(peer as u32).to_le_bytes());
        let message = Secret::new(hasher.finalize().into());
        let (ciphertext, shared) = key.encapsulate_deterministic(message.expose().into());
        Some((ciphertext.to_vec(), Secret::new(shared.into())))
    }

    /// Returns the secret in `ciphertext`, or `None` if it has the wrong length.
    pub(crate) fn decapsulate(&self, ciphertext: &[u8]) -> Option<Secret> {
        Some(Secret::new(self.key.decapsulate(ciphertext.try_into().ok()?).into()))
    }
}
