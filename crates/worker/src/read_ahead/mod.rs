//! Speculative execution: an idle thread takes the counts and the first reads of the chunks that its
//! scans will reach next.
//!
//! Those wait for no other site, so a worker loses no time while a site, the coordinator or its own
//! gateway is away. The results stay on the worker's disk until the gateway asks for them, and have the
//! bits that they would have had then. Readers take [`turns`] with the requests, and
//! never delay one. `journal/reading-ahead.md` has the measurements.

mod position;
mod spill;
mod turns;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use cofit_core::CHUNK_VARIANTS;
use cofit_core::disk_room::is_in_memory;
use cofit_genotypes::{Chunk, Inventory};
use cofit_kernels::{ChunkTask, EarlyRead, Scratch};
use cofit_protocol::Selection;
use cofit_protocol::site::MAX_GROUP_MEMBERS;
use cofit_regression::{Partials, SampleGroup, Task, Work};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use self::position::Position;
use self::spill::{SpillFile, Spilled};
use self::turns::{Attempt, Turns};
use super::designs::{HeldDesign, ResolvedTask};
use super::memory_budget::{Cache, Cost, MemoryBudget};
use super::messages::{HiddenVariants, PartId, PinnedChunk, StoreShare};
use crate::BoxError;

/// The disk space of a site's workers together. Derived: it holds the 200 million rows that a site's workers
/// read in a quarter of an hour at most, if they are to finish a week's scans in half an hour.
const MAX_SITE_BYTES: u64 = 48_000_000_000;
/// A worker's disk space is at most this many times its memory. The index then takes about a sixteenth of that.
const MAX_DISK_PER_MEMORY_BYTE: u64 = 3;
/// If that disk is in memory, as a tmpfs is, the file takes at most one part in this many of the worker's memory.
const MEMORY_PARTS: u64 = 4;
/// The most chunks that a reader computes together. One chunk leaves its last register of variants half empty on
/// average. Tuned, as is the next limit: `journal/leaner-first-read.md` has the measurements.
const MAX_JOINT_CHUNKS: usize = 2;
/// With fewer samples, it costs more to hand several chunks' rows back than their products gain.
const MIN_JOINT_SAMPLES: usize = 50_000;
/// A scan with fewer chunks in stock may soon wait for its next one, which is therefore computed alone.
const MIN_JOINT_STOCK: usize = 4;

/// A task of counting, and its reply. Both are as compact on the disk as on a link.
type Counts = (Task, Partials);

/// What a worker has read ahead, and what it will. It outlives the links to the gateway.
pub(super) struct ReadAhead {
    folder: PathBuf,
    file: Mutex<Weak<SpillFile>>,
    scans: Mutex<BTreeMap<PartId, FollowedScan>>,
    pub share: Mutex<StoreShare>,
    memory: Arc<MemoryBudget>,
    pub turns: Arc<Turns>,
}

struct FollowedScan {
    design: Arc<HeldDesign>,
    variants: Selection,
    hidden: HiddenVariants,
    /// How it counts, and how far it has come. Nothing is read ahead while this is unknown.
    progress: Option<(Work, Position)>,
    reads: BTreeMap<PinnedChunk, Arc<ChunkRead>>,
}

/// One scan's counts and first read of one chunk.
enum ChunkRead {
    Claimed(Arc<Attempt>),
    Stored {
        counts: Spilled,
        first_read: Option<Spilled>,
    },
    /// A request has been waiting for the counts, and the first read is among the design's early reads.
    Awaited(Counts),
}

/// A chunk that one thread is going to read ahead, with each scan's task of counting it. Claims that are made together
/// share their attempt.
pub(super) struct Claim {
    pub chunk: PinnedChunk,
    pub tasks: Vec<ResolvedTask>,
    file: Arc<SpillFile>,
    attempt: Arc<Attempt>,
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.attempt.end();
    }
}

impl ReadAhead {
    /// Creates an empty one, whose file will be in `folder`, for a worker with these threads and this memory.
    pub(super) fn new(folder: PathBuf, threads: usize, memory: &Arc<MemoryBudget>) -> Arc<Self> {
        let (file, scans) = Default::default();
        let read_ahead = Arc::new(Self {
            folder,
            file,
            scans,
            share: Mutex::new(StoreShare::WHOLE),
            memory: memory.clone(),
            turns: Turns::new(threads).into(),
        });
        memory.register(&read_ahead);
        read_ahead
    }

    /// Notes which variants a design's scan will ask for.
    pub(super) fn follow(
        &self,
        design: Arc<HeldDesign>,
        variants: Selection,
        hidden: HiddenVariants,
    ) {
        let mut scans = self.scans.lock();
        if scans
            .get(&design.id)
            .is_none_or(|scan| scan.variants != variants || scan.hidden != hidden)
        {
            let (id, reads) = (design.id, BTreeMap::new());
            scans.insert(id, FollowedScan { design, variants, hidden, progress: None, reads });
        }
    }

    /// Stops reading ahead for a design until its next count.
    pub(super) fn pause(&self, design: PartId) {
        self.scans.lock().entry(design).and_modify(|scan| scan.progress = None);
    }

    /// Forgets a design and its results.
    pub(super) fn remove(&self, design: PartId) {
        self.scans.lock().remove(&design);
    }

    /// Drops all results, and pauses every design.
    pub(super) fn clear(&self) {
        self.scans.lock().values_mut().for_each(|it| (it.progress, it.reads) = Default::default());
    }

    /// Drops all results if other files need their disk space. This blocks the thread.
    pub(super) fn make_way(&self) {
        let file = self.file.lock().upgrade();
        if file.is_some_and(|file| file.is_in_the_way().unwrap_or(false)) {
            tracing::info!("the disk is filling up, so the sums that were read ahead are dropped");
            *self.file.lock() = Weak::new();
            self.clear();
        }
    }

    /// Notes where the scans of a request on `chunk` are.
    pub(super) fn observe(&self, chunk: PinnedChunk, tasks: &[ResolvedTask]) {
        let mut scans = self.scans.lock();
        for ResolvedTask { design, task } in tasks {
            let (Some(scan), Some(enough)) =
                (scans.get_mut(&design.id), counted_up_to(task.work()))
            else {
                continue;
            };
            scan.progress.take_if(|(work, _)| counted_up_to(work) != Some(enough));
            let start = || (task.work().clone(), Position::at(chunk.number));
            let (_, position) = scan.progress.get_or_insert_with(start);
            position.note_count(chunk.number);
            while let Some(oldest) = scan.reads.first_entry()
                && oldest.key().number < position.oldest_in_use()
            {
                oldest.remove();
            }
        }
    }

    /// Returns the chunks from the first to the last that a design has read ahead.
    pub(super) fn span(&self, design: PartId) -> Option<Range<u32>> {
        let scans = self.scans.lock();
        let reads = &scans.get(&design)?.reads;
        Some(reads.keys().next()?.number..reads.keys().next_back()?.number + 1)
    }

    /// Chooses the chunks that will be needed soonest, if the budget has room. This blocks the thread.
    pub(super) fn claim(&self, store: &Inventory) -> Result<Vec<Claim>, BoxError> {
        let share = *self.share.lock();
        if !self.scans.lock().values_mut().any(|scan| scan.next(store, share).is_some()) {
            return Ok(Vec::new());
        }
        let file = self.open_file()?;
        let all = u64::from(store.variants.div_ceil(CHUNK_VARIANTS)) * share.count as u64;
        let own_bytes = MAX_SITE_BYTES / all.max(1) * store.chunks.len() as u64;
        let max_bytes = match file.is_in_memory() {
            true => self.memory.limit_bytes as u64 / MEMORY_PARTS,
            false => MAX_DISK_PER_MEMORY_BYTE.saturating_mul(self.memory.limit_bytes as u64),
        };
        if !file.has_room(own_bytes.min(max_bytes))? {
            return Ok(Vec::new());
        }
        let (mut scans, attempt, mut claims) =
            (self.scans.lock(), Arc::new(Attempt::new()), Vec::new());
        let claimed = Arc::new(ChunkRead::Claimed(attempt.clone()));
        let mut has_time = store.sample_ids.len() >= MIN_JOINT_SAMPLES;
        while claims.is_empty() || has_time && claims.len() < MAX_JOINT_CHUNKS {
            let soonest = scans.values_mut().filter_map(|scan| scan.next(store, share)).min();
            let Some((_, chunk)) = soonest else { break };
            let tasks = scans.values_mut().filter_map(|scan| {
                scan.next(store, share).filter(|&(_, next)| next == chunk)?;
                has_time &= scan.reads.len() >= MIN_JOINT_STOCK;
                scan.reads.insert(chunk, claimed.clone());
                let variants =
                    store.variants_of(chunk.number).filter(|&it| scan.variants.contains(it));
                let task = Task::new(variants.collect(), scan.progress.as_ref()?.0.clone());
                Some(ResolvedTask { design: scan.design.clone(), task })
            });
            let tasks = tasks.take(MAX_GROUP_MEMBERS).collect();
            claims.push(Claim { chunk, tasks, file: file.clone(), attempt: attempt.clone() });
        }
        Ok(claims)
    }

    fn open_file(&self) -> std::io::Result<Arc<SpillFile>> {
        let mut known = self.file.lock();
        let memory = || is_in_memory(&self.folder).then(|| self.memory.empty_charge());
        let file = known.upgrade().map_or_else(|| SpillFile::create(&self.folder, memory()), Ok)?;
        *known = Arc::downgrade(&file);
        Ok(file)
    }

    /// Computes what is still wanted of some `claims` that were made together, and stores it. This blocks the thread,
    /// which takes turns with the requests of the `runtime`.
    pub(super) fn read(
        &self,
        claims: &[(Claim, Arc<Chunk>)],
        runtime: Handle,
        scratch: &mut Scratch,
    ) -> Result<(), BoxError> {
        let Some((Claim { attempt, .. }, _)) = claims.first() else { return Ok(()) };
        let mut wanted = Vec::new();
        for (claim, chunk) in claims {
            for one @ ResolvedTask { design, .. } in &claim.tasks {
                let is_claimed = |scan: &FollowedScan| scan.reads.contains_key(&claim.chunk);
                if !self.scans.lock().get(&design.id).is_some_and(is_claimed) {
                    continue;
                }
                match design.kept() {
                    Some(prepared) => wanted.push((claim, one, chunk, prepared)),
                    None => self.pause(design.id),
                }
            }
        }
        let tasks = wanted
            .iter()
            .map(|(_, one, chunk, design)| (ChunkTask { chunk, design, task: &one.task }, true));
        self.turns.read(attempt, runtime, || {
            let results = cofit_kernels::run_reading_early(&Vec::from_iter(tasks), scratch)?;
            let mut results = wanted.iter().zip(results);
            Ok(results.try_for_each(|((claim, one, ..), result)| self.store(claim, one, result))?)
        })
    }

    /// Keeps one scan's results of a claim. This blocks the thread.
    fn store(
        &self,
        Claim { chunk, file, attempt, .. }: &Claim,
        ResolvedTask { design, task }: &ResolvedTask,
        (counts, first_read): (Partials, Option<EarlyRead>),
    ) -> std::io::Result<()> {
        let counts = (task.clone(), counts);
        let read = if attempt.is_wanted() && design.early_reads.make_room() {
            first_read.into_iter().for_each(|read| design.early_reads.keep(*chunk, read));
            ChunkRead::Awaited(counts)
        } else {
            let first_read = first_read.map(|read| file.write(&read)).transpose()?;
            ChunkRead::Stored { counts: file.write(&counts)?, first_read }
        };
        let mut scans = self.scans.lock();
        if let Some(place) = scans.get_mut(&design.id).and_then(|it| it.reads.get_mut(chunk)) {
            *place = read.into();
            metrics::counter!("cofit_worker_reads_ahead_total", "stage" => "made").increment(1);
        }
        Ok(())
    }

    /// Returns the attempts that have claimed `chunk` for any of `tasks`.
    pub(super) fn attempts(&self, chunk: PinnedChunk, tasks: &[ResolvedTask]) -> Vec<Arc<Attempt>> {
        let scans = self.scans.lock();
        let attempt =
            |task: &ResolvedTask| match &**scans.get(&task.design.id)?.reads.get(&chunk)? {
                ChunkRead::Claimed(attempt) => Some(attempt.clone()),
                _ => None,
            };
        let mut attempts = Vec::from_iter(tasks.iter().filter_map(attempt));
        attempts.dedup_by(|a, b| Arc::ptr_eq(a, b));
        attempts
    }

    /// Returns whether any of `tasks` has a claim or a result on `chunk`.
    pub(super) fn knows(&self, chunk: PinnedChunk, tasks: &[ResolvedTask]) -> bool {
        let scans = self.scans.lock();
        tasks
            .iter()
            .filter_map(|it| scans.get(&it.design.id))
            .any(|it| it.reads.contains_key(&chunk))
    }

    /// Returns the reply to a task of counting, if it was read ahead. A stored first read is moved to
    /// the design's early reads instead, and a claim that has failed is dropped. This blocks the thread.
    pub(super) fn take_up(&self, chunk: PinnedChunk, asked: &ResolvedTask) -> Option<Partials> {
        let ResolvedTask { design, task } = asked;
        let is_first_read = matches!(task.work(), Work::Expand(_));
        let stored = {
            let mut scans = self.scans.lock();
            let reads = &mut scans.get_mut(&design.id)?.reads;
            let stored = reads.get(&chunk)?.clone();
            if is_first_read || !matches!(*stored, ChunkRead::Stored { first_read: Some(_), .. }) {
                reads.remove(&chunk);
            }
            stored
        };
        if is_first_read {
            let ChunkRead::Stored { first_read, .. } = &*stored else { return None };
            let read: EarlyRead = first_read.as_ref()?.read()?;
            read.rest_of(task)?;
            design.early_reads.keep(chunk, read);
            metrics::counter!("cofit_worker_reads_ahead_total", "stage" => "used").increment(1);
            return None;
        }
        let wanted = counted_up_to(task.work())?;
        let (counted, reply): Counts = match &*stored {
            ChunkRead::Claimed(_) => return None,
            ChunkRead::Stored { counts, .. } => counts.read()?,
            ChunkRead::Awaited(counts) => {
                metrics::counter!("cofit_worker_reads_ahead_total", "stage" => "awaited")
                    .increment(1);
                counts.clone()
            }
        };
        let Partials::Counts(counts) = reply else { return None };
        let of = |variant| Some(counts[counted.variants().binary_search(variant).ok()?]);
        let counts = task.variants().iter().map(of).collect::<Option<_>>()?;
        (counted_up_to(counted.work()) == Some(wanted)).then_some(Partials::Counts(counts))
    }
}

impl Cache for ReadAhead {
    fn evict(&self, cost: Cost) -> bool {
        let is_due =
            cost == Cost::Medium && self.scans.lock().values().any(|it| !it.reads.is_empty());
        if is_due {
            self.clear();
        }
        is_due
    }
}

impl FollowedScan {
    /// Returns how far ahead of the scan its next chunk in `share` of the store is, and that chunk.
    fn next(&mut self, store: &Inventory, share: StoreShare) -> Option<(u32, PinnedChunk)> {
        let first_from = |number| {
            share.chunks_from(store, number).map(|it| self.hidden.apply(it)).find(|chunk| {
                self.variants.overlaps(&store.variants_of(chunk.number))
                    && !self.reads.contains_key(chunk)
            })
        };
        let (lead, number) = self.progress.as_mut()?.1.next(|at| Some(first_from(at)?.number))?;
        Some((lead, first_from(number)?))
    }
}

/// Returns the limit on the carriers, if `work` is the count with which a batch begins.
fn counted_up_to(work: &Work) -> Option<u32> {
    if let Work::Count { group: SampleGroup::All, enough } = *work { Some(enough) } else { None }
}
