//! A back end that keeps the ledger in memory, for simulations.
//!
//! Leases expire by tokio's clock, so that a simulation can run in virtual time.

use cofit_core::LedgerPosition;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use async_trait::async_trait;
use tokio::time::Instant;

use crate::record::{BATCH, EntryColumns, HashChain, bitmap, take_within_bytes};
use crate::{
    Confirmed, Entry, Lease, Ledger, LedgerError, LedgerRecord, PublishedCount, RecordFilter,
    Result,
};

/// A ledger in memory, whose disk failures can be simulated. Clones share one ledger.
#[derive(Clone, Default)]
pub struct MemoryLedger(Arc<Mutex<MemoryState>>);

#[derive(Default)]
struct MemoryState {
    disk: MemorySnapshot,
    full: bool,
}

/// A copy of everything that a [`MemoryLedger`] stores. The default is an empty ledger.
#[derive(Clone, Default)]
pub struct MemorySnapshot {
    records: Vec<Arc<LedgerRecord>>,
    /// The kind and key of every event and document that has a key.
    keys: BTreeSet<(String, String)>,
    /// The published variants, as 64-bit bitmap words by scan and word index.
    claims: BTreeMap<(String, u32), i64>,
    witnessed: u64,
    leases: BTreeMap<String, LeaseState>,
}

/// The state of one lease name. The token is kept after a release, so that it only ever rises.
#[derive(Clone, Default)]
struct LeaseState {
    token: u64,
    /// The holder and the time of expiry, or `None` after a release.
    held: Option<(String, Instant)>,
}

impl MemoryLedger {
    /// Creates an empty ledger.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns a copy of the ledger's present state.
    pub fn snapshot(&self) -> MemorySnapshot {
        self.lock().disk.clone()
    }

    /// Silently replaces the ledger's state, as when a machine boots from an old disk.
    pub fn restore(&self, snapshot: MemorySnapshot) {
        self.lock().disk = snapshot;
    }

    /// Sets whether the simulated disk is full. While it is, writes fail and reads succeed.
    pub fn set_disk_full(&self, full: bool) {
        self.lock().full = full;
    }

    fn lock(&self) -> MutexGuard<'_, MemoryState> {
        self.0.lock().expect("no panic under this lock")
    }

    fn write<T>(&self, change: impl FnOnce(&mut MemorySnapshot) -> Result<T>) -> Result<T> {
        let mut shared = self.lock();
        if shared.full {
            return Err(LedgerError::DiskFull("simulated".into()));
        }
        change(&mut shared.disk)
    }
}

impl MemorySnapshot {
    fn head(&self) -> LedgerPosition {
        self.records.last().map(|record| record.position).unwrap_or_default()
    }

    fn holds(&self, lease: &Lease) -> bool {
        let state = self.leases.get(&lease.name);
        state.is_some_and(|state| state.token == lease.token && state.held.is_some())
    }

    /// Marks all the variants of `contents` as published, or none if one already is.
    fn claim(&mut self, contents: &[EntryColumns]) -> Result<()> {
        let mut staged = BTreeMap::new();
        for content in contents {
            for (word, bits) in content.words() {
                let key = (content.name.clone().unwrap_or_default(), word);
                let before = self.claims.get(&key).copied().unwrap_or(0);
                let claimed = staged.entry(key).or_insert(before);
                if *claimed & bits != 0 {
                    return Err(LedgerError::AlreadyPublished);
                }
                *claimed |= bits;
            }
        }
        self.claims.extend(staged);
        Ok(())
    }

    fn select<'a>(
        &'a self,
        selection: &'a RecordFilter,
        after: u64,
        upto: u64,
    ) -> impl Iterator<Item = &'a LedgerRecord> {
        let range = self.records.iter().take(upto as usize).skip(after as usize);
        range.map(Arc::as_ref).filter(|record| selection.matches(record))
    }
}

#[async_trait]
impl Ledger for MemoryLedger {
    async fn append_fenced(&self, fences: &[Lease], entries: Vec<Entry>) -> Result<LedgerPosition> {
        let contents = EntryColumns::all(entries)?;
        self.write(|disk| {
            if !fences.iter().all(|lease| disk.holds(lease)) {
                return Err(LedgerError::Fenced);
            }
            disk.claim(&contents)?;
            for content in contents {
                let key = content.name.clone().filter(|_| content.kind != BATCH);
                if key.is_none_or(|key| disk.keys.insert((content.kind.clone(), key))) {
                    let head = disk.head();
                    let position = head.followed_by(content.digest());
                    disk.records.push(Arc::new(LedgerRecord {
                        position,
                        previous: head.hash,
                        content,
                    }));
                }
            }
            Ok(disk.head())
        })
    }

    async fn head(&self) -> Result<LedgerPosition> {
        Ok(self.lock().disk.head())
    }

    async fn confirm(&self, witnessed: u64) -> Result<Confirmed> {
        self.write(|disk| {
            if witnessed > disk.head().sequence {
                return Err(LedgerError::behind_witnesses(witnessed));
            }
            disk.witnessed = disk.witnessed.max(witnessed);
            Ok(Confirmed { head: disk.head(), witnessed: disk.witnessed })
        })
    }

    async fn witnessed(&self) -> Result<u64> {
        Ok(self.lock().disk.witnessed)
    }

    async fn contains(&self, position: LedgerPosition) -> Result<bool> {
        let Some(index) = position.sequence.checked_sub(1) else {
            return Ok(position == LedgerPosition::default());
        };
        Ok(self.lock().disk.records.get(index as usize).is_some_and(|r| r.position == position))
    }

    async fn records(
        &self,
        selection: RecordFilter,
        after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<LedgerRecord>> {
        take_within_bytes(
            self.lock().disk.select(&selection, after, upto).cloned().map(Ok),
            max_bytes,
        )
    }

    async fn progress(&self, scan: &str, upto: u64) -> Result<PublishedCount> {
        let mut progress = PublishedCount::default();
        for record in self.lock().disk.select(&RecordFilter::Batches(scan.into()), 0, upto) {
            progress.published += record.content.variant_count();
            progress.note.clone_from(&record.content.note);
        }
        Ok(progress)
    }

    async fn published(&self, scan: &str) -> Result<Vec<u64>> {
        let shared = self.lock();
        let claims = shared.disk.claims.range((scan.to_owned(), 0)..=(scan.to_owned(), u32::MAX));
        bitmap(claims.map(|((_, word), bits)| (*word, *bits)))
    }

    async fn lease(&self, name: &str, holder: &str, ttl: Duration) -> Result<Option<Lease>> {
        self.write(|disk| {
            let (state, now) = (disk.leases.entry(name.into()).or_default(), Instant::now());
            match &state.held {
                Some((current, _)) if current == holder => {}
                Some((_, expiry)) if *expiry > now => return Ok(None),
                _ => state.token += 1,
            }
            state.held = Some((holder.into(), now + ttl));
            Ok(Some(Lease { name: name.into(), token: state.token }))
        })
    }

    async fn release(&self, lease: &Lease) -> Result<()> {
        self.write(|disk| {
            if disk.holds(lease) {
                disk.leases
                    .insert(lease.name.clone(), LeaseState { token: lease.token, held: None });
            }
            Ok(())
        })
    }

    async fn leases(&self) -> Result<Vec<(String, String)>> {
        let (shared, now) = (self.lock(), Instant::now());
        let unexpired = shared.disk.leases.iter().filter_map(|(name, state)| {
            let (holder, expiry) = state.held.as_ref()?;
            (*expiry > now).then(|| (name.clone(), holder.clone()))
        });
        Ok(unexpired.collect())
    }
}
