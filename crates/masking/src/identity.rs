//! Defines the long-term Ed25519 keys by which the charter identifies its members.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::{fmt, str};

use chacha20poly1305::{AeadInOut, KeyInit, XChaCha20Poly1305};
use cofit_core::{Digest, durable};
use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use zeroize::Zeroizing;

use crate::secret::Secret;

const SECRET_PREFIX: &str = "cofit-secret-key:";
const LONG_TERM_PREFIX: &str = "cofit-lasting-secret:";
const PREDECESSOR_PREFIX: &str = "cofit-replaces:";
const PUBLIC_PREFIX: &str = "ed25519:";
const MAX_KEY_FILE_BYTES: usize = 512;

/// The reason why a key could not be read, written or parsed.
#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    /// The key file could not be read.
    #[error("cannot read the key file {}: {cause}", path.display())]
    Read {
        /// The key file.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The key file could not be written.
    #[error("cannot write the key file {}: {cause}", path.display())]
    Write {
        /// The key file.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// A file already exists where a new key was to be saved.
    #[error("{} exists, and no key is ever overwritten; `cofit key show` prints its public key", path.display())]
    Exists {
        /// The existing file.
        path: PathBuf,
    },
    /// The file does not hold a secret key.
    #[error("{} is not a secret key: its first line must start with `{SECRET_PREFIX}`", path.display())]
    NotASecretKey {
        /// The file that was read.
        path: PathBuf,
    },
    /// The text is not a public key. The error omits the text, because the usual mistake is to
    /// paste a secret key.
    #[error("not a public key: expected `{PUBLIC_PREFIX}` and the key's 64 hexadecimal digits")]
    NotAPublicKey,
}

/// The secret key of a site, worker, coordinator, custodian or analyst.
#[derive(Clone)]
pub struct Identity {
    signing: SigningKey,
    /// The secret behind every keyed digest. It survives key rotation, and cannot sign anything.
    long_term_secret: Zeroizing<[u8; 32]>,
    predecessor: Option<(PublicKey, Signature)>,
}

impl Identity {
    /// Generates a new identity from the operating system's randomness.
    ///
    /// # Panics
    ///
    /// Panics if the operating system provides no randomness.
    pub fn generate() -> Self {
        Self::from_seed(*Secret::random().expose())
    }

    /// Derives an identity from a 32-byte secret seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let long_term_secret = Zeroizing::new(blake3::derive_key("cofit lasting secret", &seed));
        Self { signing: SigningKey::from_bytes(&seed), long_term_secret, predecessor: None }
    }

    /// Returns an identity with a new signing key and the same long-term secret.
    ///
    /// Keyed digests do not change, so a site's freeze, plans and history remain valid.
    pub fn rotated(&self) -> Self {
        let next = Self { long_term_secret: self.long_term_secret.clone(), ..Self::generate() };
        let signature = self.sign(&next.public().succession_digest());
        Self { predecessor: Some((self.public(), signature)), ..next }
    }

    /// Returns the key from which this one was rotated, and that key's signature on this one's
    /// [`PublicKey::succession_digest`].
    pub fn predecessor(&self) -> Option<(PublicKey, Signature)> {
        self.predecessor
    }

    /// Returns whether both identities have the same long-term secret.
    pub fn is_rotation_of(&self, other: &Self) -> bool {
        self.long_term_secret == other.long_term_secret
    }

    /// Encrypts `other` so that only this identity's signing key can recover it.
    pub fn seal(&self, other: &Self) -> Vec<u8> {
        let mut text = Vec::with_capacity(MAX_KEY_FILE_BYTES);
        text.extend(other.signing.as_bytes());
        text.extend(*other.long_term_secret);
        if let Some((key, signature)) = other.predecessor {
            text.extend(key.0.into_iter().chain(signature.0));
        }
        let nonce: [u8; 24] = *Secret::random().expose().first_chunk().expect("a secret is longer");
        let tag = self
            .sealing_cipher()
            .encrypt_inout_detached(&nonce.into(), &[], text.as_mut_slice().into())
            .expect("a key is short");
        [&nonce[..], &tag, &text].concat()
    }

    /// Recovers what [`Identity::seal`] made, unless that is damaged or for another key.
    pub fn unseal(&self, sealed: &[u8]) -> Option<Self> {
        let (&nonce, rest) = sealed.split_first_chunk::<24>()?;
        let (&tag, text) = rest.split_first_chunk::<16>()?;
        let mut text = Zeroizing::new(text.to_vec());
        self.sealing_cipher()
            .decrypt_inout_detached(&nonce.into(), &[], text.as_mut_slice().into(), &tag.into())
            .ok()?;
        let (seed, rest) = text.split_first_chunk()?;
        let (&long_term_secret, rest) = rest.split_first_chunk()?;
        let predecessor = rest
            .split_first_chunk()
            .and_then(|(&key, rest)| Some((PublicKey(key), Signature(rest.try_into().ok()?))));
        let signing = SigningKey::from_bytes(seed);
        Some(Self { signing, long_term_secret: Zeroizing::new(long_term_secret), predecessor })
    }

    fn sealing_cipher(&self) -> XChaCha20Poly1305 {
        let key = Secret::new(blake3::derive_key("cofit outgoing key", self.signing.as_bytes()));
        XChaCha20Poly1305::new(key.expose().into())
    }

    /// Reads a key file that [`Identity::save`] wrote.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be read or does not hold a secret key.
    pub fn load(path: &Path) -> Result<Self, KeyError> {
        let mut text = Zeroizing::new(Vec::with_capacity(2 * MAX_KEY_FILE_BYTES));
        File::open(path)
            .and_then(|file| file.take(MAX_KEY_FILE_BYTES as u64).read_to_end(&mut text))
            .map_err(|cause| KeyError::Read { path: path.into(), cause })?;
        let secret = |line: &[u8], prefix: &str| {
            let mut bytes = Zeroizing::new([0; 32]);
            line.trim_ascii()
                .strip_prefix(prefix.as_bytes())
                .and_then(|digits| hex::decode_to_slice(digits, &mut *bytes).ok())
                .map(|()| bytes)
                .ok_or_else(|| KeyError::NotASecretKey { path: path.into() })
        };
        let mut lines = text.trim_ascii().splitn(3, |&byte| byte == b'\n');
        let seed = secret(lines.next().unwrap_or_default(), SECRET_PREFIX)?;
        let mut identity = Self::from_seed(*seed);
        if let Some(line) = lines.next() {
            identity.long_term_secret = secret(line, LONG_TERM_PREFIX)?;
        }
        if let Some(line) = lines.next() {
            let damaged = || KeyError::NotASecretKey { path: path.into() };
            identity.predecessor = Some(parse_predecessor(line).ok_or_else(damaged)?);
        }
        Ok(identity)
    }

    /// Writes the identity to a new file that only its owner can read.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be written or already exists. A lost key cannot be recovered, so
    /// none is ever overwritten.
    pub fn save(&self, path: &Path) -> Result<(), KeyError> {
        let digits = Zeroizing::new(hex::encode(self.signing.as_bytes()));
        let long_term_secret = Zeroizing::new(hex::encode(self.long_term_secret.as_slice()));
        let directory = durable::folder_of(path);
        let write = || {
            durable::follow_links(path)?;
            fs::create_dir_all(directory)?;
            // The key gets its name only once it is whole, so a crash leaves no empty key file.
            let mut file = tempfile::NamedTempFile::with_prefix_in(".cofit-key-", directory)?;
            writeln!(file, "{SECRET_PREFIX}{}\n{LONG_TERM_PREFIX}{}", *digits, *long_term_secret)?;
            if let Some((key, signature)) = self.predecessor {
                writeln!(file, "{PREDECESSOR_PREFIX}{key} {}", hex::encode(signature.0))?;
            }
            file.as_file().sync_all()?;
            file.persist_noclobber(path)?;
            File::open(directory)?.sync_all()
        };
        write().map_err(|cause| match cause.kind() {
            io::ErrorKind::AlreadyExists if path.exists() => KeyError::Exists { path: path.into() },
            _ => KeyError::Write { path: path.into(), cause },
        })
    }

    /// Returns the public key, which is what the charter lists.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.signing.verifying_key().to_bytes())
    }

    /// Signs a digest with Ed25519 (RFC 8032).
    pub fn sign(&self, digest: &Digest) -> Signature {
        Signature(self.signing.sign(&digest.0).to_bytes())
    }

    /// Signs a TLS 1.3 `CertificateVerify` message, or returns `None` for any other input.
    ///
    /// Those messages start with 64 spaces (RFC 8446, section 4.4.3), so a signature on one can
    /// never be taken for a signature on a 32-byte digest.
    pub fn sign_tls(&self, message: &[u8]) -> Option<[u8; 64]> {
        message.starts_with(&[b' '; 64]).then(|| self.signing.sign(message).to_bytes())
    }

    /// Returns a keyed BLAKE3 hash of `bytes` that only this identity can compute.
    ///
    /// Unlike a plain hash, it can be published without letting anyone test guesses at `bytes`.
    pub fn keyed_digest(&self, domain: &str, bytes: &[u8]) -> Digest {
        let key = Secret::new(blake3::derive_key(domain, &*self.long_term_secret));
        Digest(blake3::keyed_hash(key.expose(), bytes).into())
    }
}

/// Parses the line of a key file that names the key which it replaces.
fn parse_predecessor(line: &[u8]) -> Option<(PublicKey, Signature)> {
    let line = str::from_utf8(line).ok()?.trim().strip_prefix(PREDECESSOR_PREFIX)?;
    let ((key, digits), mut signature) = (line.split_once(' ')?, [0; 64]);
    hex::decode_to_slice(digits, &mut signature).ok()?;
    Some((key.parse().ok()?, Signature(signature)))
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Identity({:?})", self.public())
    }
}

/// An Ed25519 public key.
///
/// It is written as `ed25519:` and 64 hexadecimal digits in text, and as 32 bytes on the wire.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PublicKey([u8; 32]);

impl PublicKey {
    /// Wraps the key's bytes without checking them. An invalid key verifies no signature.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// Returns the key's 32-byte encoding.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Returns the digest that another key signs to name this one as its successor.
    pub fn succession_digest(&self) -> Digest {
        Digest::of_bytes("cofit successor key", &self.0)
    }

    /// Returns whether `signature` is this key's signature on `digest`, by strict verification.
    pub fn verify(&self, digest: &Digest, signature: &Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        VerifyingKey::from_bytes(&self.0)
            .is_ok_and(|key| key.verify_strict(&digest.0, &signature).is_ok())
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{PUBLIC_PREFIX}{}", hex::encode(self.0)))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self:.20}")
    }
}

impl FromStr for PublicKey {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        let mut bytes = [0; 32];
        text.trim()
            .strip_prefix(PUBLIC_PREFIX)
            .and_then(|digits| hex::decode_to_slice(digits, &mut bytes).ok())
            .filter(|()| VerifyingKey::from_bytes(&bytes).is_ok_and(|key| !key.is_weak()))
            .map(|()| Self(bytes))
            .ok_or(KeyError::NotAPublicKey)
    }
}

impl Serialize for PublicKey {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
    }
}

impl<'de> Deserialize<'de> for PublicKey {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            String::deserialize(from)?.parse().map_err(de::Error::custom)
        } else {
            Deserialize::deserialize(from).map(Self)
        }
    }
}

/// An Ed25519 signature on a [`Digest`].
///
/// It is written as 128 hexadecimal digits in text.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Signature([u8; 64]);

impl Serialize for Signature {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match to.is_human_readable() {
            true => to.serialize_str(&hex::encode(self.0)),
            false => to.serialize_bytes(&self.0),
        }
    }
}

impl<'de> Deserialize<'de> for Signature {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if !from.is_human_readable() {
            return serde_bytes::deserialize(from).map(Self);
        }
        let mut bytes = [0; 64];
        hex::decode_to_slice(String::deserialize(from)?, &mut bytes).map_err(de::Error::custom)?;
        Ok(Self(bytes))
    }
}

impl Signature {
    /// Wraps the signature's bytes without checking them.
    pub fn from_bytes(bytes: [u8; 64]) -> Self {
        Self(bytes)
    }

    /// Returns the signature's bytes.
    pub fn to_bytes(self) -> [u8; 64] {
        self.0
    }
}

impl fmt::Debug for Signature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Signature({})", hex::encode(&self.0[..6]))
    }
}
