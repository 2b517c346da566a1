//! Entries, the form in which every back end stores them, and the hash chain.

use std::collections::BTreeMap;
use std::sync::Mutex;

use cofit_core::{Digest, LedgerPosition};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::{LedgerError, Result};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Entry {
    /// Small; every coordinator tails these. Appending a key again is a no-op.
    Event { key: Option<String>, body: Vec<u8> },
    /// Large, and fetched by key. Appending a key again is a no-op.
    Document { key: String, body: Vec<u8> },
    /// Published rows. No variant can be in two batches of a scan.
    Batch { scan: String, variants: Vec<u32>, body: Vec<u8>, note: Vec<u8> },
}

/// Which records to read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordFilter {
    Everything,
    Events,
    Document(String),
    Batches(String),
}

impl RecordFilter {
    /// The `kind` and `name` that a record must have, where it matters.
    pub(crate) fn filter(&self) -> (Option<&'static str>, Option<&str>) {
        match self {
            Self::Everything => (None, None),
            Self::Events => (Some(EVENT), None),
            Self::Document(key) => (Some(DOCUMENT), Some(key)),
            Self::Batches(scan) => (Some(BATCH), Some(scan)),
        }
    }
}

pub(crate) const EVENT: &str = "event";
pub(crate) const DOCUMENT: &str = "document";
pub(crate) const BATCH: &str = "batch";

/// An entry as the columns of the `entries` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Content {
    pub kind: String,
    /// The key, or a batch's scan.
    pub name: Option<String>,
    /// JSON `[[word, bits], ...]`, from which a trigger fills the `claims` table.
    pub variants: String,
    #[serde(with = "serde_bytes")]
    pub note: Vec<u8>,
    #[serde(with = "serde_bytes")]
    pub body: Vec<u8>,
}

impl Content {
    pub fn all(entries: Vec<Entry>) -> Result<Vec<Self>> {
        entries.into_iter().map(Self::of).collect()
    }

    fn of(entry: Entry) -> Result<Self> {
        let (kind, name, variants, note, body) = match entry {
            Entry::Event { key, body } => (EVENT, key, vec![], vec![], body),
            Entry::Document { key, body } => (DOCUMENT, Some(key), vec![], vec![], body),
            Entry::Batch { scan, variants, body, note } => {
                (BATCH, Some(scan), variants, note, body)
            }
        };
        let mut words = BTreeMap::<u32, i64>::new();
        for variant in variants {
            let (bits, bit) = (words.entry(variant / 64).or_default(), 1 << (variant % 64));
            if *bits & bit != 0 {
                return Err(LedgerError::AlreadyPublished);
            }
            *bits |= bit;
        }
        let variants = serde_json::to_string(&Vec::from_iter(words)).expect("integers serialise");
        Ok(Self { kind: kind.into(), name, variants, note, body })
    }

    /// The batch's variants, as 64-bit words of a bitmap.
    pub fn words(&self) -> Vec<(u32, i64)> {
        serde_json::from_str(&self.variants).unwrap_or_default()
    }

    pub fn variant_count(&self) -> u64 {
        self.words().iter().map(|(_, bits)| u64::from(bits.count_ones())).sum()
    }

    pub fn digest(&self) -> Digest {
        let body = Digest::of_bytes("cofit ledger body", &self.body);
        Digest::of(
            "cofit ledger entry",
            &(&self.kind, &self.name, &self.variants, &self.note, body),
        )
    }
}

/// Extends the ledger's hash chain by one entry.
pub(crate) trait HashChain {
    /// Returns the position of the next entry, whose content has the digest `content`.
    fn followed_by(self, content: Digest) -> Self;
}

impl HashChain for LedgerPosition {
    /// The chain uses SHA-256 because PostgreSQL has it: the server can then extend the chain
    /// within one statement, and no client holds a lock across a round trip.
    fn followed_by(self, content: Digest) -> Self {
        let hash = Sha256::new().chain_update(self.hash.0).chain_update(content.0).finalize();
        Self { sequence: self.sequence + 1, hash: Digest(hash.into()) }
    }
}

/// An entry in its place in the chain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LedgerRecord {
    pub position: LedgerPosition,
    /// The hash of the position before.
    pub previous: Digest,
    pub(crate) content: Content,
}

impl LedgerRecord {
    pub(crate) fn checked(self) -> Result<Self> {
        let sequence = self.position.sequence;
        let before = LedgerPosition { sequence: sequence.saturating_sub(1), hash: self.previous };
        if before.followed_by(self.content.digest()) != self.position {
            return Err(LedgerError::damaged(format!("entry {sequence} does not match its hash")));
        }
        Ok(self)
    }

    pub fn into_entry(self) -> Entry {
        let words = self.content.words();
        let Content { kind, name, note, body, .. } = self.content;
        match kind.as_str() {
            EVENT => Entry::Event { key: name, body },
            DOCUMENT => Entry::Document { key: name.unwrap_or_default(), body },
            _ => {
                let variants = words.into_iter().flat_map(|(word, bits)| {
                    (0..64).filter(move |bit| bits >> bit & 1 == 1).map(move |bit| word * 64 + bit)
                });
                let scan = name.unwrap_or_default();
                Entry::Batch { scan, variants: variants.collect(), body, note }
            }
        }
    }
}

/// Takes records for as long as their bodies fit in `max_bytes`, and always the first.
pub(crate) fn take_fitting(
    records: impl Iterator<Item = Result<LedgerRecord>>,
    max_bytes: usize,
) -> Result<Vec<LedgerRecord>> {
    let (mut taken, mut bytes) = (Vec::new(), 0);
    for record in records {
        let record = record?;
        bytes += record.content.body.len();
        if bytes > max_bytes && !taken.is_empty() {
            break;
        }
        taken.push(record.checked()?);
    }
    Ok(taken)
}

/// Lays rows of the `claims` table out as one bitmap.
pub(crate) fn bitmap(claims: impl IntoIterator<Item = (u32, i64)>) -> Result<Vec<u64>> {
    let mut words = Vec::new();
    for (word, bits) in claims {
        if word > u32::MAX / 64 {
            return Err(LedgerError::damaged("a claim names a variant that cannot exist"));
        }
        let word = word as usize;
        words.resize(words.len().max(word + 1), 0);
        words[word] |= bits as u64;
    }
    Ok(words)
}

/// SQL integers are signed, and callers say "no limit" with `u64::MAX`.
pub(crate) fn signed(value: u64) -> i64 {
    value.try_into().unwrap_or(i64::MAX)
}

/// The newest position that a handle has been told is durable. Every later call checks that the
/// database still has it, which notices one that was replaced under a running process.
#[derive(Default)]
pub(crate) struct Acknowledged(Mutex<LedgerPosition>);

impl Acknowledged {
    pub fn get(&self) -> LedgerPosition {
        *self.0.lock().expect("no panic under this lock")
    }

    pub fn raise(&self, position: LedgerPosition) {
        let mut newest = self.0.lock().expect("no panic under this lock");
        if position.sequence > newest.sequence {
            *newest = position;
        }
    }
}
