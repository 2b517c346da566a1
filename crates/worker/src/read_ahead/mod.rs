//! Speculative execution: an idle thread takes the counts and the first reads of the chunks that its
//! scans will reach next.
//!
//! Those wait for no other site, so a worker loses no time while a site, the coordinator or its own
//! gateway is away. The results stay on the worker's disk until the gateway asks for them, and have the
//! bits that they would have had then. `journal/reading-ahead.md` has the measurements.

mod position;
mod spill;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use cofit_core::VariantIndex;
use cofit_genotypes::{Chunk, Inventory};
use cofit_kernels::{ChunkTask, EarlyRead, Scratch};
use cofit_protocol::Selection;
use cofit_protocol::site::MAX_GROUP_MEMBERS;
use cofit_regression::{DosageCounts, Partials, SampleGroup, Task, Work};
use parking_lot::Mutex;

use self::position::Position;
use self::spill::{SpillFile, Spilled};
use super::designs::{HeldDesign, ResolvedTask};
use super::messages::{HiddenVariants, PartId, PinnedChunk, StoreShare};
use crate::BoxError;

/// The disk space for each thread. Derived: a slow core fills it in a quarter of an hour at 200,000 samples.
const MAX_BYTES_PER_THREAD: u64 = 6_000_000_000;
/// A smaller site gets less, because a stored row saves it less time.
const MAX_BYTES_PER_THREAD_AND_SAMPLE: u64 = 30_000;

/// Some variants, and their counts.
type Counts = (Vec<VariantIndex>, Vec<DosageCounts>);

/// What a worker has read ahead, and what it will. It outlives the links to the gateway.
pub(super) struct ReadAhead {
    folder: PathBuf,
    file: Mutex<Weak<SpillFile>>,
    scans: Mutex<BTreeMap<PartId, FollowedScan>>,
    pub share: Mutex<StoreShare>,
}

struct FollowedScan {
    design: Arc<HeldDesign>,
    variants: Selection,
    hidden: HiddenVariants,
    /// How it counts, and how far it has come. Nothing is read ahead while this is unknown.
    progress: Option<(Work, Position)>,
    /// The results by chunk. A chunk that has only been claimed has none yet.
    reads: BTreeMap<PinnedChunk, Option<Arc<StoredRead>>>,
}

struct StoredRead {
    counts: Spilled,
    first_read: Option<Spilled>,
}

/// A chunk that one thread is going to read ahead, with each scan's task of counting it.
pub(super) struct Claim {
    pub chunk: PinnedChunk,
    pub tasks: Vec<ResolvedTask>,
    file: Arc<SpillFile>,
}

impl ReadAhead {
    /// Creates an empty one, whose file will be in `folder`.
    pub(super) fn new(folder: PathBuf) -> Self {
        let (file, scans) = Default::default();
        Self { folder, file, scans, share: Mutex::new(StoreShare::WHOLE) }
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

    /// Chooses the chunk that will be needed soonest, if it is within `max_lead` chunks of its scan and the
    /// budget has room. This blocks the thread.
    pub(super) fn claim(
        &self,
        store: &Inventory,
        threads: usize,
        max_lead: u32,
    ) -> Result<Option<Claim>, BoxError> {
        let share = *self.share.lock();
        if !self.scans.lock().values_mut().any(|scan| scan.next(store, share).is_some()) {
            return Ok(None);
        }
        let file = self.open_file()?;
        let per_thread = MAX_BYTES_PER_THREAD_AND_SAMPLE * store.sample_ids.len() as u64;
        if !file.has_room(threads as u64 * per_thread.min(MAX_BYTES_PER_THREAD))? {
            return Ok(None);
        }
        let mut scans = self.scans.lock();
        let soonest = scans.values_mut().filter_map(|scan| scan.next(store, share)).min();
        let Some((_, chunk)) = soonest.filter(|&(lead, _)| lead <= max_lead) else {
            return Ok(None);
        };
        let tasks = scans.values_mut().filter_map(|scan| {
            scan.next(store, share).filter(|&(_, next)| next == chunk)?;
            scan.reads.insert(chunk, None);
            let variants = store.variants_of(chunk.number).filter(|&it| scan.variants.contains(it));
            let task = Task::new(variants.collect(), scan.progress.as_ref()?.0.clone());
            Some(ResolvedTask { design: scan.design.clone(), task })
        });
        Ok(Some(Claim { chunk, tasks: tasks.take(MAX_GROUP_MEMBERS).collect(), file }))
    }

    fn open_file(&self) -> std::io::Result<Arc<SpillFile>> {
        let mut known = self.file.lock();
        let file = known.upgrade().map_or_else(|| SpillFile::create(&self.folder), Ok)?;
        *known = Arc::downgrade(&file);
        Ok(file)
    }

    /// Computes what is still wanted of `claim`, and removes its other tasks. Returns a result for each
    /// one that is left.
    pub(super) fn compute(
        &self,
        claim: &mut Claim,
        chunk: &Chunk,
        scratch: &mut Scratch,
    ) -> Result<Vec<(Partials, Option<EarlyRead>)>, BoxError> {
        let mut designs = Vec::new();
        claim.tasks.retain(|ResolvedTask { design, .. }| {
            let is_claimed = |scan: &FollowedScan| scan.reads.contains_key(&claim.chunk);
            if !self.scans.lock().get(&design.id).is_some_and(is_claimed) {
                return false;
            }
            let is_prepared = design.kept().map(|prepared| designs.push(prepared)).is_some();
            if !is_prepared {
                self.pause(design.id);
            }
            is_prepared
        });
        let counts = claim.tasks.iter().zip(&designs);
        let counts = Vec::from_iter(counts.map(|(one, design)| ChunkTask {
            chunk,
            design,
            task: &one.task,
        }));
        let beside = Vec::from_iter(counts.iter().map(EarlyRead::task_beside));
        let reads = counts.iter().zip(&beside);
        let reads =
            reads.filter_map(|(&count, it)| Some(ChunkTask { task: it.as_ref()?, ..count }));
        let jobs = Vec::from_iter(counts.iter().copied().chain(reads));
        let mut replies = cofit_kernels::run_fused(&jobs, scratch)?;
        let mut reads = replies.split_off(counts.len()).into_iter();
        let early = designs.iter().zip(&beside);
        let early =
            early.map(|(design, task)| EarlyRead::new(design, task.as_ref()?, reads.next()?));
        Ok(replies.into_iter().zip(early).collect())
    }

    /// Writes the results of a claim to the disk. This blocks the thread.
    pub(super) fn store(
        &self,
        Claim { chunk, tasks, file }: Claim,
        results: Vec<(Partials, Option<EarlyRead>)>,
    ) -> std::io::Result<()> {
        for (ResolvedTask { design, task }, result) in tasks.iter().zip(results) {
            let (Partials::Counts(counts), first_read) = result else { continue };
            let counts = file.write(&(counted_up_to(task.work()), task.variants(), counts))?;
            let first_read = first_read.map(|read| file.write(&read)).transpose()?;
            let mut scans = self.scans.lock();
            if let Some(read) = scans.get_mut(&design.id).and_then(|it| it.reads.get_mut(&chunk)) {
                *read = Some(Arc::new(StoredRead { counts, first_read }));
                metrics::counter!("cofit_worker_reads_ahead_total", "stage" => "made").increment(1);
            }
        }
        Ok(())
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
    /// the design's early reads instead, and an unstarted claim is withdrawn. This blocks the thread.
    pub(super) fn take_up(&self, chunk: PinnedChunk, asked: &ResolvedTask) -> Option<Partials> {
        let ResolvedTask { design, task } = asked;
        let is_first_read = matches!(task.work(), Work::Expand(_));
        let stored = {
            let mut scans = self.scans.lock();
            let reads = &mut scans.get_mut(&design.id)?.reads;
            let stored = reads.get(&chunk)?.clone();
            if is_first_read || stored.as_ref().is_none_or(|it| it.first_read.is_none()) {
                reads.remove(&chunk);
            }
            stored?
        };
        if is_first_read {
            let read: EarlyRead = stored.first_read.as_ref()?.read()?;
            read.rest_of(task)?;
            design.early_reads.keep(chunk, read);
            metrics::counter!("cofit_worker_reads_ahead_total", "stage" => "used").increment(1);
            return None;
        }
        let wanted = counted_up_to(task.work())?;
        let (enough, (variants, counts)): (Option<u32>, Counts) = stored.counts.read()?;
        let of = |variant| Some(counts[variants.binary_search(variant).ok()?]);
        let counts = task.variants().iter().map(of).collect::<Option<_>>()?;
        (enough == Some(wanted)).then_some(Partials::Counts(counts))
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
