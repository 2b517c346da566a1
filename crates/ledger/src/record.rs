//! Defines entries, the columns in which every back end stores them, and the hash chain.

use std::sync::{Mutex, MutexGuard};

use cofit_core::{Digest, LedgerPosition, LogEntry};
use serde::{Deserialize, Serialize};

use crate::claims::damaged_claims;
use crate::{BodyState, LedgerError, MissingBody, Result, variants};

/// An entry is one item to append to the ledger.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Entry {
    /// A small entry that every coordinator reads in order.
    Event {
        /// If an event with this key already exists, appending this one does nothing.
        key: Option<String>,
        /// The encoded event.
        body: Vec<u8>,
    },
    /// A large entry that is fetched by its key.
    Document {
        /// If a document with this key already exists, appending this one does nothing.
        key: String,
        /// The encoded document.
        body: Vec<u8>,
    },
    /// Published rows of a scan, however many records the sites have signed them in. No variant can be in
    /// two batches of the same scan.
    Batch {
        /// The id of the scan.
        scan: String,
        /// The indices of the variants that have a row in `body`.
        variants: Vec<u32>,
        /// The encoded rows and their signatures.
        body: Vec<u8>,
        /// The writer's statistics. [`Ledger::progress`](crate::Ledger::progress) returns the newest.
        note: Vec<u8>,
    },
}

/// A filter that selects which records [`Ledger::records`](crate::Ledger::records) returns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordFilter {
    /// Selects all records.
    Everything,
    /// Selects all events.
    Events,
    /// Selects the document with this key.
    Document(String),
    /// Selects the batches of the scan with this id.
    Batches(String),
    /// Selects the same batches, and may leave out each body whose digest is known.
    BatchDigests(String),
    /// Selects the batches of this scan that have a row of any of these ascending variants.
    BatchesWith(String, Vec<u32>),
}

impl RecordFilter {
    /// Returns the `kind` and `name` that a record must have. `None` matches any value.
    pub(crate) fn filter(&self) -> (Option<&'static str>, Option<&str>) {
        match self {
            Self::Everything => (None, None),
            Self::Events => (Some(EVENT), None),
            Self::Document(key) => (Some(DOCUMENT), Some(key)),
            Self::Batches(scan) | Self::BatchDigests(scan) | Self::BatchesWith(scan, _) => {
                (Some(BATCH), Some(scan))
            }
        }
    }

    pub(crate) fn needs_rows(&self) -> bool {
        !matches!(self, Self::BatchDigests(_))
    }

    /// Returns the records that a database gave for this filter, unless one is damaged or out of
    /// place, or a batch between two others is missing.
    pub(crate) fn verify(&self, records: Vec<LedgerRecord>) -> Result<Vec<LedgerRecord>> {
        if let Some(record) =
            records.iter().find(|it| !self.matches(it) || !it.is_sound_without_body())
        {
            return Err(LedgerError::damaged_entry(record.position.sequence));
        }
        let follows = |pair: &[LedgerRecord]| pair[1].follows_count(pair[0].published);
        match self {
            Self::Batches(scan) | Self::BatchDigests(scan) if !records.windows(2).all(follows) => {
                Err(damaged_claims(scan))
            }
            _ => Ok(records),
        }
    }

    pub(crate) fn matches(&self, record: &LedgerRecord) -> bool {
        let (kind, name) = self.filter();
        kind.is_none_or(|kind| record.content.kind == kind)
            && (name.is_none() || record.content.name.as_deref() == name)
            && !matches!(self, Self::BatchesWith(_, variants) if !record.has_any_of(variants))
    }
}

pub(crate) const EVENT: &str = "event";
pub(crate) const DOCUMENT: &str = "document";
pub(crate) const BATCH: &str = "batch";
const NO_VARIANTS: &str = "[]";

/// What a missing body is taken to weigh for each [`USUAL_BATCH_VARIANTS`]. No full batch is much larger.
pub(crate) const MISSING_BODY_BYTES: usize = 32 << 10;
const USUAL_BATCH_VARIANTS: usize = 512;

/// An entry in the form of the columns of the `entries` table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct EntryColumns {
    pub kind: String,
    /// The key of an event or document, or the scan of a batch.
    pub name: Option<String>,
    /// A batch's [list of variants](variants), from which the claims are made.
    pub variants: String,
    #[serde(with = "serde_bytes")]
    pub note: Vec<u8>,
    #[serde(with = "serde_bytes")]
    pub body: Vec<u8>,
    /// The digest that a batch's body should have, unless an earlier release wrote it.
    pub body_digest: Option<Digest>,
}

impl From<LogEntry> for EntryColumns {
    fn from(entry: LogEntry) -> Self {
        let empty = |kind: &str| Self {
            kind: kind.into(),
            variants: NO_VARIANTS.into(),
            ..Self::default()
        };
        match entry {
            LogEntry::Event { key, body } => Self { name: key, body, ..empty(EVENT) },
            LogEntry::Document { key, body } => Self { name: Some(key), body, ..empty(DOCUMENT) },
            LogEntry::Batch { scan, variants, note, body } => {
                Self { name: Some(scan), variants, note, body_digest: Some(body), ..empty(BATCH) }
            }
        }
    }
}

impl EntryColumns {
    /// Converts entries to columns. It fails if a batch names a variant twice.
    pub(crate) fn all(entries: Vec<Entry>) -> Result<Vec<Self>> {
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
        let variants = variants::encode(variants)?;
        let body_digest = (kind == BATCH).then(|| LogEntry::body_digest(&body));
        Ok(Self { kind: kind.into(), name, variants, note, body, body_digest })
    }

    /// Returns a batch's variants as the indices and values of 64-bit bitmap words.
    pub(crate) fn words(&self) -> Vec<(u32, i64)> {
        variants::words(&self.variants)
    }

    pub(crate) fn variant_count(&self) -> u64 {
        variants::count(&self.variants)
    }

    /// Returns the entry as the log has it, or `None` if damage has made the columns invalid.
    pub(crate) fn log_entry(&self) -> Option<LogEntry> {
        let Self { kind, name, variants, note, body, body_digest } = self;
        Some(match kind.as_str() {
            BATCH => LogEntry::Batch {
                scan: name.clone()?,
                variants: variants.clone(),
                note: note.clone(),
                body: body_digest.unwrap_or_else(|| LogEntry::body_digest(body)),
            },
            _ if variants != NO_VARIANTS || !note.is_empty() => return None,
            EVENT => LogEntry::Event { key: name.clone(), body: body.clone() },
            DOCUMENT => LogEntry::Document { key: name.clone()?, body: body.clone() },
            _ => return None,
        })
    }

    pub(crate) fn digest(&self) -> Digest {
        self.log_entry().map(|entry| entry.digest()).unwrap_or_default()
    }

    pub(crate) fn position_after(&self, previous: LedgerPosition) -> LedgerPosition {
        self.log_entry().map(|entry| entry.position_after(previous)).unwrap_or_default()
    }

    /// Returns whether this is a batch whose body does not have its digest.
    pub(crate) fn lacks_body(&self) -> bool {
        self.kind == BATCH
            && self.body_digest.is_some_and(|digest| digest != LogEntry::body_digest(&self.body))
    }

    /// Makes a repeated key unique, in the way that [`LedgerRecord::from_row`] undoes.
    pub(crate) fn mark_repeated_key(&mut self, sequence: u64) {
        self.name = self.name.take().map(|key| format!("{key}?{sequence}"));
    }
}

/// Returns what the missing body of a batch with this list of variants is taken to weigh.
pub(crate) fn expected_bytes(list: &str) -> usize {
    MISSING_BODY_BYTES * (variants::count(list) as usize).div_ceil(USUAL_BATCH_VARIANTS).max(1)
}

/// A part of the log that is being read, and verified entry by entry.
pub(crate) struct LogPage {
    pub entries: Vec<(LedgerPosition, LogEntry)>,
    pub last: LedgerPosition,
    upto: u64,
    free_bytes: usize,
}

impl LogPage {
    /// Starts after entry `after`, whose stored position is `start`. The ledger must reach `upto`.
    pub(crate) fn new(
        after: u64,
        start: Option<LedgerPosition>,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Self> {
        let last = start.ok_or_else(|| LedgerError::damaged_entry(after))?;
        Ok(Self { entries: Vec::new(), last, upto, free_bytes: max_bytes.max(1) })
    }

    pub(crate) fn wants_more(&self) -> bool {
        self.last.sequence < self.upto && self.free_bytes > 0
    }

    /// Adds the next record that the database gave. It fails unless that continues the chain.
    pub(crate) fn push(&mut self, record: Option<LedgerRecord>) -> Result<()> {
        // An earlier release's batch is read whole, to find its digest. That counts for a part, so
        // that one call does not take long.
        let hashed_bytes = record.as_ref().map_or(0, |record| record.content.body.len() / 32);
        let next = record.and_then(|record| Some((record.position, record.content.log_entry()?)));
        let (position, entry) = next
            .filter(|(position, entry)| entry.position_after(self.last) == *position)
            .ok_or_else(|| LedgerError::damaged_entry(self.last.sequence + 1))?;
        self.free_bytes = self.free_bytes.saturating_sub(entry.size_bytes().max(hashed_bytes));
        self.last = position;
        self.entries.push((position, entry));
        Ok(())
    }
}

/// A stored entry, with its position in the hash chain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LedgerRecord {
    /// The sequence number and hash of this entry.
    pub position: LedgerPosition,
    /// The hash of the preceding position.
    pub previous: Digest,
    /// The number of the scan's variants up to and including this batch. No hash covers it.
    pub(crate) published: u64,
    pub(crate) content: EntryColumns,
}

impl LedgerRecord {
    /// Returns whether this batch comes directly after so many of its scan's variants.
    pub(crate) fn follows_count(&self, count: u64) -> bool {
        count + self.content.variant_count() == self.published
    }

    /// Makes a record from a row. Earlier releases wrote a key again while its first entry was
    /// damaged. The table has one of the two with `?` and its sequence number added.
    pub(crate) fn from_row(
        position: LedgerPosition,
        previous: Digest,
        published: u64,
        content: EntryColumns,
    ) -> Self {
        let stored = Self { position, previous, published, content };
        let marked = stored.content.name.as_deref().and_then(|name| name.rsplit_once('?'));
        if let Some((key, _)) = marked.filter(|(_, mark)| mark.parse() == Ok(position.sequence)) {
            let mut unmarked = stored.clone();
            unmarked.content.name = Some(key.into());
            if unmarked.is_sound_without_body() {
                return unmarked;
            }
        }
        stored
    }

    /// Returns the key of an event or a document, or the scan of a batch.
    pub fn name(&self) -> Option<&str> {
        self.content.name.as_deref()
    }

    /// Returns whether the log's part of the record is sound, which leaves out a batch's rows.
    pub(crate) fn is_sound_without_body(&self) -> bool {
        let sequence = self.position.sequence.saturating_sub(1);
        self.content.position_after(LedgerPosition { sequence, hash: self.previous })
            == self.position
    }

    /// Returns a batch's position and the digest of its body, unless they fail the hash.
    pub(crate) fn batch_digest(&self) -> Result<(LedgerPosition, Digest)> {
        match self.content.log_entry().filter(|_| self.is_sound_without_body()) {
            Some(LogEntry::Batch { body, .. }) => Ok((self.position, body)),
            _ => Err(LedgerError::damaged_entry(self.position.sequence)),
        }
    }

    /// Returns whether this is a batch with a row of any of these ascending `variants`.
    fn has_any_of(&self, variants: &[u32]) -> bool {
        self.content.words().into_iter().any(|(word, bits)| {
            let from = &variants[variants.partition_point(|variant| variant / 64 < word)..];
            from.iter().take_while(|&it| it / 64 == word).any(|it| bits >> (it % 64) & 1 == 1)
        })
    }

    /// Returns what to fetch, if this is a sound batch but for a missing or damaged body.
    pub fn missing_body(&self) -> Option<MissingBody> {
        let (scan, digest) = (self.content.name.clone()?, self.content.body_digest?);
        (self.content.lacks_body() && self.is_sound_without_body()).then_some(MissingBody {
            sequence: self.position.sequence,
            scan,
            digest,
            expected_bytes: expected_bytes(&self.content.variants),
        })
    }

    /// Returns what the database should note about this batch's body.
    pub(crate) fn body_state(&self) -> Result<BodyState> {
        let (position, digest) = self.batch_digest()?;
        let (is_missing, stored_bytes) =
            (self.content.lacks_body(), self.content.body.len() as u64);
        Ok(BodyState { position, digest, is_missing, stored_bytes })
    }

    /// Returns the entry's body, or `None` if it is missing or damaged.
    pub fn into_body(self) -> Option<Vec<u8>> {
        (self.is_sound_without_body() && !self.content.lacks_body()).then_some(self.content.body)
    }

    /// Returns the entry that was appended to make this record.
    pub fn into_entry(self) -> Entry {
        let words = self.content.words();
        let EntryColumns { kind, name, note, body, .. } = self.content;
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

/// Collects records until their bodies would exceed `max_bytes`. The first record is
/// always included.
pub(crate) fn take_within_bytes(
    records: impl Iterator<Item = Result<LedgerRecord>>,
    max_bytes: usize,
) -> Result<Vec<LedgerRecord>> {
    let (mut taken, mut bytes) = (Vec::new(), 0);
    for record in records {
        let record = record?;
        bytes += match record.content.body.len() {
            0 if record.content.kind == BATCH => expected_bytes(&record.content.variants),
            length => length,
        };
        if bytes > max_bytes && !taken.is_empty() {
            break;
        }
        taken.push(record);
    }
    Ok(taken)
}

/// Assembles rows of the `claims` table into one bitmap.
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

/// Converts to SQL's signed integer. It saturates, because callers pass `u64::MAX` for "no limit".
pub(crate) fn to_sql_integer(value: u64) -> i64 {
    value.try_into().unwrap_or(i64::MAX)
}

/// The newest position that the database has reported as durable to one handle.
///
/// Every later call checks that the database still contains it. This detects a database that was
/// replaced by an older copy while the process was running.
#[derive(Default)]
pub(crate) struct AcknowledgedPosition(Mutex<(u64, LedgerPosition)>);

impl AcknowledgedPosition {
    fn lock(&self) -> MutexGuard<'_, (u64, LedgerPosition)> {
        self.0.lock().expect("no panic under this lock")
    }

    pub(crate) fn get(&self) -> LedgerPosition {
        self.lock().1
    }

    /// Returns how often the position has been forgotten.
    pub(crate) fn era(&self) -> u64 {
        self.lock().0
    }

    pub(crate) fn forget(&self) {
        let mut state = self.lock();
        *state = (state.0 + 1, LedgerPosition::default());
    }

    /// Records the answer to a call that began in `era`. An answer from before the position was
    /// forgotten may be about a database that has been set aside, and is ignored.
    pub(crate) fn raise(&self, era: u64, position: LedgerPosition) {
        let mut state = self.lock();
        if era == state.0 && position.sequence > state.1.sequence {
            state.1 = position;
        }
    }
}
