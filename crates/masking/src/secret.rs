//! Defines the container for this crate's symmetric keys and seeds.

use zeroize::Zeroizing;

/// Holds 32 secret bytes, which are wiped on drop and can be neither printed nor serialised.
pub(crate) struct Secret(Zeroizing<[u8; 32]>);

impl Secret {
    pub(crate) fn new(bytes: [u8; 32]) -> Self {
        Self(Zeroizing::new(bytes))
    }

    pub(crate) fn random() -> Self {
        let mut secret = Self::new([0; 32]);
        getrandom::fill(secret.expose_mut()).expect("the operating system has randomness");
        secret
    }

    pub(crate) fn expose(&self) -> &[u8; 32] {
        &self.0
    }

    pub(crate) fn expose_mut(&mut self) -> &mut [u8; 32] {
        &mut self.0
    }
}
