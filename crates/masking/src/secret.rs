use zeroize::Zeroizing;

/// 32 secret bytes. They are wiped when dropped, and can be neither printed nor serialised.
pub(crate) struct Secret(Zeroizing<[u8; 32]>);

impl Secret {
    pub fn new(bytes: [u8; 32]) -> Self {
        Self(Zeroizing::new(bytes))
    }

    pub fn random() -> Self {
        let mut secret = Self::new([0; 32]);
        getrandom::fill(secret.expose_mut()).expect("the operating system has randomness");
        secret
    }

    pub fn expose(&self) -> &[u8; 32] {
        &self.0
    }

    pub fn expose_mut(&mut self) -> &mut [u8; 32] {
        &mut self.0
    }
}
