//! The entries of the ledger's log, in the form that every site keeps, and their hash chain.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::{Digest, LedgerPosition};

/// An entry of the ledger, in which a digest stands for a batch's rows.
///
/// The hash chain covers only the digest of a body, so the log can be verified without the rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub enum LogEntry {
    /// A small entry that every coordinator reads in order.
    #[n(0)]
    Event {
        /// The key under which the event is written only once, if it has one.
        #[n(0)]
        key: Option<String>,
        /// The encoded event.
        #[cbor(n(1), with = "minicbor::bytes")]
        #[serde(with = "serde_bytes")]
        body: Vec<u8>,
    },
    /// A large entry that is fetched by its key, such as a freeze or a plan.
    #[n(1)]
    Document {
        /// The document's key.
        #[n(0)]
        key: String,
        /// The encoded document.
        #[cbor(n(1), with = "minicbor::bytes")]
        #[serde(with = "serde_bytes")]
        body: Vec<u8>,
    },
    /// Published rows of a scan.
    #[n(2)]
    Batch {
        /// The id of the scan.
        #[n(0)]
        scan: String,
        /// The variants that have a row, as the JSON text `[[word, bits], ...]` of a bitmap. An element
        /// `[word, -1, count]` stands for so many full words.
        #[n(1)]
        variants: String,
        /// The writer's statistics.
        #[cbor(n(2), with = "minicbor::bytes")]
        #[serde(with = "serde_bytes")]
        note: Vec<u8>,
        /// The [digest](Self::body_digest) of the encoded rows and their signatures.
        #[n(3)]
        body: Digest,
    },
}

impl LogEntry {
    /// The domain in which bodies are hashed.
    pub const BODY_DOMAIN: &str = "cofit ledger body";

    /// Returns the digest by which the log names a body.
    pub fn body_digest(body: &[u8]) -> Digest {
        Digest::of_bytes(Self::BODY_DOMAIN, body)
    }

    /// Returns the digest of the entry's kind, name, variants, note and body.
    pub fn digest(&self) -> Digest {
        let fields: (&str, Option<&str>, &str, &[u8], Digest) = match self {
            Self::Event { key, body } => {
                ("event", key.as_deref(), "[]", &[], Self::body_digest(body))
            }
            Self::Document { key, body } => {
                ("document", Some(key), "[]", &[], Self::body_digest(body))
            }
            Self::Batch { scan, variants, note, body } => {
                ("batch", Some(scan), variants, note, *body)
            }
        };
        Digest::of("cofit ledger entry", &fields)
    }

    /// Returns the position that this entry has if it follows `previous`.
    ///
    /// The chain uses SHA-256 because PostgreSQL has it. The server can then extend the chain within
    /// one statement, and no client holds a lock across a round trip.
    pub fn position_after(&self, previous: LedgerPosition) -> LedgerPosition {
        let hash = Sha256::new().chain_update(previous.hash.0).chain_update(self.digest().0);
        let sequence = previous.sequence.saturating_add(1);
        LedgerPosition { sequence, hash: Digest(hash.finalize().into()) }
    }

    /// Returns about how many bytes the entry takes when it is stored or sent.
    pub fn size_bytes(&self) -> usize {
        size_of::<Digest>()
            + match self {
                Self::Event { key, body } => key.as_ref().map_or(0, String::len) + body.len(),
                Self::Document { key, body } => key.len() + body.len(),
                Self::Batch { scan, variants, note, .. } => {
                    scan.len() + variants.len() + note.len()
                }
            }
    }

    /// Encodes the entry for a disk, with numbered fields.
    pub fn to_stored(&self) -> Vec<u8> {
        minicbor::to_vec(self).expect("writing to a vector cannot fail")
    }

    /// Decodes what [`Self::to_stored`] wrote, or returns `None` if the bytes are no entry.
    pub fn from_stored(bytes: &[u8]) -> Option<Self> {
        minicbor::decode(bytes).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_is_stored_whole() {
        let (name, bytes) = (String::from("name"), vec![0, 200]);
        let (variants, body) = ("[[0,1]]".into(), LogEntry::body_digest(&bytes));
        for entry in [
            LogEntry::Event { key: None, body: bytes.clone() },
            LogEntry::Document { key: name.clone(), body: bytes.clone() },
            LogEntry::Batch { scan: name, variants, note: bytes, body },
        ] {
            let stored = entry.to_stored();
            assert_eq!(LogEntry::from_stored(&stored[..stored.len() - 1]), None);
            assert_eq!(LogEntry::from_stored(&stored), Some(entry));
        }
    }
}
