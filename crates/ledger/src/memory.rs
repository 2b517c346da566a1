//! A back end that keeps the ledger in memory, for simulations.
//!
//! Leases expire by tokio's clock, so that a simulation can run in virtual time.

use cofit_core::{LedgerPosition, LogEntry};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use async_trait::async_trait;
use tokio::time::Instant;

use crate::maintenance::RestoreMark;
use crate::record::{BATCH, EntryColumns, LogPage, bitmap, take_within_bytes};
use crate::{
    ArchiveStage, ArchiveStep, Confirmed, Entry, Lease, Ledger, LedgerError, LedgerRecord,
    MissingBody, PublishedCount, RecordFilter, Result,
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
    /// The number of variants that each scan has published.
    counts: BTreeMap<String, u64>,
    /// The sequence numbers of the batches whose bodies are missing.
    missing: BTreeSet<u64>,
    witnessed: u64,
    term: u64,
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

    /// Records the key of an entry, and returns false if it was there already.
    fn take_key(&mut self, content: &EntryColumns) -> bool {
        let key = content.name.clone().filter(|_| content.kind != BATCH);
        key.is_none_or(|key| self.keys.insert((content.kind.clone(), key)))
    }

    /// Adds an entry of another copy, whatever it repeats.
    fn import(&mut self, content: EntryColumns) {
        for (word, bits) in content.words() {
            let scan = content.name.clone().unwrap_or_default();
            *self.claims.entry((scan, word)).or_default() |= bits;
        }
        self.take_key(&content);
        self.push(content);
    }

    fn push(&mut self, content: EntryColumns) {
        let head = self.head();
        let position = content.position_after(head);
        self.missing.extend(content.lacks_body().then_some(position.sequence));
        let mut published = content.variant_count();
        if let Some(scan) = content.name.clone().filter(|_| content.kind == BATCH) {
            published += self.counts.get(&scan).unwrap_or(&0);
            self.counts.insert(scan, published);
        }
        self.records.push(Arc::new(LedgerRecord {
            position,
            previous: head.hash,
            published,
            content,
        }));
    }

    fn record(&self, sequence: u64) -> Option<&LedgerRecord> {
        self.records.get(sequence.checked_sub(1)? as usize).map(Arc::as_ref)
    }

    fn position_at(&self, sequence: u64) -> Option<LedgerPosition> {
        let stored = self.record(sequence).map(|record| record.position);
        stored.or((sequence == 0).then(LedgerPosition::default))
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
            if !fences.iter().all(|lease| disk.holds(lease) && lease.term == disk.term) {
                return Err(LedgerError::Fenced);
            }
            disk.claim(&contents)?;
            for content in contents {
                if disk.take_key(&content) {
                    disk.push(content);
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
        Ok(self.lock().disk.position_at(position.sequence) == Some(position))
    }

    async fn records(
        &self,
        selection: RecordFilter,
        after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<LedgerRecord>> {
        selection.verify(take_within_bytes(
            self.lock().disk.select(&selection, after, upto).cloned().map(Ok),
            max_bytes,
        )?)
    }

    async fn log(
        &self,
        after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<(LedgerPosition, LogEntry)>> {
        let disk = &self.lock().disk;
        let upto = upto.min(disk.head().sequence);
        let after = after.min(upto);
        let mut page = LogPage::new(after, disk.position_at(after), upto, max_bytes)?;
        while page.wants_more() {
            page.push(disk.record(page.last.sequence + 1).cloned())?;
        }
        Ok(page.entries)
    }

    async fn position_at(&self, sequence: u64) -> Result<Option<LedgerPosition>> {
        Ok(self.lock().disk.position_at(sequence))
    }

    async fn import(
        &self,
        after: LedgerPosition,
        entries: Vec<LogEntry>,
        published: u64,
    ) -> Result<LedgerPosition> {
        let contents: Vec<_> = entries.into_iter().map(EntryColumns::from).collect();
        self.write(|disk| {
            if disk.head() != after {
                return Err(LedgerError::Fenced);
            }
            contents.into_iter().for_each(|content| disk.import(content));
            disk.witnessed = disk.witnessed.max(published.min(disk.head().sequence));
            Ok(disk.head())
        })
    }

    async fn drop_tail(&self, head: LedgerPosition, keep: u64) -> Result<LedgerPosition> {
        self.write(|disk| {
            if disk.head() != head || disk.witnessed > keep {
                return Err(LedgerError::Fenced);
            }
            let MemorySnapshot { records, witnessed, term, leases, .. } = std::mem::take(disk);
            *disk = MemorySnapshot { witnessed, term, leases, ..MemorySnapshot::default() };
            records.iter().take(keep as usize).for_each(|it| disk.import(it.content.clone()));
            Ok(disk.head())
        })
    }

    async fn missing_bodies(&self, after: u64, limit: usize) -> Result<Vec<MissingBody>> {
        let disk = &self.lock().disk;
        let sequences = disk.missing.range(after.saturating_add(1)..).take(limit);
        Ok(sequences.filter_map(|&sequence| disk.record(sequence)?.missing_body()).collect())
    }

    async fn fill(&self, bodies: Vec<(u64, Vec<u8>)>) -> Result<()> {
        self.write(|disk| {
            for (sequence, body) in bodies {
                let wanted = disk.record(sequence).and_then(|record| record.content.body_digest);
                if wanted == Some(LogEntry::body_digest(&body)) {
                    Arc::make_mut(&mut disk.records[sequence as usize - 1]).content.body = body;
                    disk.missing.remove(&sequence);
                }
            }
            Ok(())
        })
    }

    async fn settle_bodies(&self, scan: &str, step: ArchiveStep, deletes: bool) -> Result<bool> {
        self.write(|disk| {
            let steps =
                disk.records.iter().filter_map(|it| Some((ArchiveStep::of(it)?, it.position)));
            let latest = steps.rev().find(|((name, _), _)| *name == scan);
            if latest.is_none_or(|((_, last), at)| last != step || at.sequence > disk.witnessed) {
                return Err(LedgerError::Fenced);
            }
            let (batches, is_retired) =
                (RecordFilter::Batches(scan.into()), step.stage() == ArchiveStage::Retired);
            for record in disk.records.iter_mut().filter(|record| batches.matches(record)) {
                if is_retired {
                    disk.missing.remove(&record.position.sequence);
                    if deletes {
                        Arc::make_mut(record).content.body = Vec::new();
                    }
                } else if record.content.body.is_empty() {
                    disk.missing.insert(record.position.sequence);
                }
            }
            Ok(true)
        })
    }

    /// It keeps no marks, since only a database with a location can be asked for them.
    async fn set_aside(&self, _marks: &[RestoreMark]) -> Result<String> {
        self.write(|disk| {
            *disk = MemorySnapshot::default();
            Ok("no place, since it was in memory".into())
        })
    }

    async fn begin_term(&self, term: u64) -> Result<LedgerPosition> {
        self.write(|disk| {
            if term < disk.term {
                return Err(LedgerError::Fenced);
            }
            disk.term = term;
            Ok(disk.head())
        })
    }

    async fn term(&self) -> Result<u64> {
        Ok(self.lock().disk.term)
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
            Ok(Some(Lease { name: name.into(), token: state.token, term: disk.term }))
        })
    }

    async fn renew(&self, leases: &[Lease], holder: &str, ttl: Duration) -> Result<Vec<Lease>> {
        self.write(|disk| {
            let renew = |lease: &Lease| {
                let state =
                    disk.leases.get_mut(&lease.name).filter(|it| it.token == lease.token)?;
                state.held.as_mut().filter(|(by, _)| by == holder)?.1 = Instant::now() + ttl;
                Some(Lease { term: disk.term, ..lease.clone() })
            };
            Ok(leases.iter().filter_map(renew).collect())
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
