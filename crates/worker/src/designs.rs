//! The designs that a worker holds.
//!
//! Preparing a design is left to the first thread that needs the result, so that the link is never
//! kept waiting. A prepared design is kept while all of them fit in the worker's memory. Any further one
//! is prepared again for each request, which is slow, so the worker says so.
//!
//! A *wide* design, such as one with a hundred levels, cannot be prepared within a thread's working memory.
//! The others leave room for preparing one, and threads take turns at using it.
//!
//! A part that the gateway no longer names stays for a while as a *spare*. If the gateway sends it again, as
//! after its restart, nothing has to be prepared or read again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use cofit_core::Digest;
use cofit_kernels::PreparedDesign;
use cofit_regression::{Ancestry, Design};
use tokio::time::Instant;

use super::early_reads::{EarlyReadBudget, EarlyReads};
use super::messages::{FitTask, ModelPart, PartId};
use super::model_inputs::{ModelInputs, covariates_mut};
use super::read_ahead::ReadAhead;

/// How long a part outlives its link. It covers the default time for which a scan waits for a site.
const UNLINKED_RETENTION: Duration = Duration::from_secs(15 * 60);
/// How long a part outlives its last scan. It covers the longest pause before a declined scan runs again.
const FORGOTTEN_RETENTION: Duration = Duration::from_secs(60);
/// Preparing a design takes about this many copies of its columns, the result included.
const PREPARATION_COPIES: usize = 5;

/// The parts of models that the gateway has sent.
pub(crate) struct Designs {
    budget: Arc<DesignBudget>,
    covariates: BTreeMap<PartId, Arc<Vec<f64>>>,
    ancestries: BTreeMap<PartId, Arc<Ancestry>>,
    by_id: BTreeMap<PartId, Arc<HeldDesign>>,
    /// The spares that the gateway has forgotten, each with the time at which it is dropped.
    forgotten: BTreeMap<PartId, Instant>,
    /// The same for those whose link has ended. Their scans are still read ahead.
    unlinked: BTreeMap<PartId, Instant>,
    /// The gateway's last digest of who has withdrawn.
    withdrawals: Option<Digest>,
    /// The parts from before the last withdrawal, which never become spares.
    outdated: BTreeSet<PartId>,
    pub read_ahead: Arc<ReadAhead>,
}

/// The memory of a worker's designs, and its limit.
#[derive(Default)]
struct DesignBudget {
    max_bytes: AtomicUsize,
    /// The working memory that each thread has beside that.
    thread_bytes: AtomicUsize,
    /// The room for preparing the widest design, or zero if none is wide.
    wide_bytes: AtomicUsize,
    /// Is held by the thread that uses that room.
    wide_turn: Mutex<()>,
    /// The parts that they are computed from.
    part_bytes: AtomicUsize,
    prepared_bytes: AtomicUsize,
    /// Whether the log has said that they do not fit, since a design was last dropped.
    has_warned: AtomicBool,
    early_reads: Arc<EarlyReadBudget>,
}

impl DesignBudget {
    fn used_bytes(&self) -> usize {
        self.part_bytes.load(Relaxed)
            + self.prepared_bytes.load(Relaxed)
            + self.wide_bytes.load(Relaxed)
    }
}

/// A task whose design has been looked up.
pub(crate) type ResolvedTask = FitTask<Arc<HeldDesign>>;

impl Designs {
    /// Creates an empty set of designs, which has no memory until it is [resized](Self::resize).
    pub(crate) fn new(read_ahead: Arc<ReadAhead>) -> Self {
        let (budget, covariates, ancestries, by_id) = Default::default();
        let (forgotten, unlinked, withdrawals, outdated) = Default::default();
        Self {
            budget,
            covariates,
            ancestries,
            by_id,
            forgotten,
            unlinked,
            withdrawals,
            outdated,
            read_ahead,
        }
    }

    /// Sets the memory that the designs may take, the working memory of each thread, and that of the early reads.
    pub(crate) fn resize(&self, max_bytes: usize, thread_bytes: usize, early_bytes: usize) {
        self.budget.early_reads.max_bytes.store(early_bytes, Relaxed);
        self.budget.thread_bytes.store(thread_bytes, Relaxed);
        self.budget.max_bytes.store(max_bytes, Relaxed);
    }

    /// Keeps a part. Returns `None` if it names another that is unknown, or is an ancestry with a wrong key.
    pub(crate) fn insert(&mut self, id: PartId, part: ModelPart) -> Option<()> {
        if self.forgotten.remove(&id).or(self.unlinked.remove(&id)).is_some() {
            return Some(());
        }
        match part {
            ModelPart::Covariate(values) => drop(self.covariates.insert(id, values.into())),
            ModelPart::Ancestry(inputs, key) => {
                let columns =
                    inputs.columns.iter().map(|id| Some(self.covariates.get(id)?.to_vec()));
                let ancestry = inputs.ancestry(columns.collect::<Option<Vec<_>>>()?);
                self.ancestries.insert(id, Some(ancestry).filter(|it| it.key == key)?.into());
            }
            ModelPart::Inputs(inputs) => {
                let covariates =
                    inputs.covariates.iter().map(|id| self.covariates.get(id).cloned());
                let bytes = PREPARATION_COPIES * size_of::<f64>() * inputs.design_numbers;
                let is_wide = bytes > self.budget.thread_bytes.load(Relaxed);
                let design = HeldDesign {
                    id,
                    covariates: covariates.collect::<Option<_>>()?,
                    ancestry: self.ancestries.get(&inputs.ancestry)?.clone(),
                    inputs,
                    prepared: Mutex::default(),
                    wide_bytes: if is_wide { bytes } else { 0 },
                    early_reads: EarlyReads::new(self.budget.early_reads.clone()),
                    budget: self.budget.clone(),
                };
                self.by_id.insert(id, design.into());
                self.remove_all(Vec::from_iter(self.forgotten.keys().copied()));
                metrics::counter!("cofit_worker_designs_total").increment(1);
            }
        }
        self.count_parts();
        Some(())
    }

    /// Makes a spare of a part that no scan uses.
    pub(crate) fn forget(&mut self, id: PartId) {
        self.read_ahead.pause(id);
        self.forgotten.insert(id, Instant::now() + FORGOTTEN_RETENTION);
    }

    /// Makes spares of all parts, because the link has ended.
    pub(crate) fn unlink(&mut self) {
        for id in self.ids().into_iter().filter(|id| !self.forgotten.contains_key(id)) {
            self.unlinked.entry(id).or_insert(Instant::now() + UNLINKED_RETENTION);
        }
    }

    /// Takes the gateway's digest of who has withdrawn.
    pub(crate) fn note_withdrawals(&mut self, digest: Digest) {
        if self.withdrawals.replace(digest).is_some_and(|before| before != digest) {
            self.outdated = self.ids();
            self.read_ahead.clear();
            self.drop_spares();
        }
    }

    /// Drops the spares that are outdated or whose time is up, or all of them if memory is short.
    pub(crate) fn drop_spares(&mut self) {
        let (now, is_short) = (Instant::now(), self.budget.has_warned.load(Relaxed));
        let spares = self.forgotten.iter().chain(&self.unlinked);
        let due =
            spares.filter(|&(id, &until)| is_short || until <= now || self.outdated.contains(id));
        let due = Vec::from_iter(due.map(|(&id, _)| id));
        if !due.is_empty() {
            self.remove_all(due);
        }
    }

    fn ids(&self) -> BTreeSet<PartId> {
        self.covariates
            .keys()
            .chain(self.ancestries.keys())
            .chain(self.by_id.keys())
            .copied()
            .collect()
    }

    fn remove_all(&mut self, ids: Vec<PartId>) {
        for id in ids {
            self.covariates.remove(&id);
            self.ancestries.remove(&id);
            self.by_id.remove(&id);
            self.forgotten.remove(&id);
            self.unlinked.remove(&id);
            self.outdated.remove(&id);
            self.read_ahead.remove(id);
            self.budget.has_warned.store(false, Relaxed);
        }
        self.count_parts();
    }

    fn count_parts(&self) {
        let covariates = self.covariates.values().map(|it| it.len());
        let ancestries = self.ancestries.values().flat_map(|it| &it.columns).map(Vec::len);
        let own = self.by_id.values().flat_map(|it| it.inputs.columns.numbers()).map(Vec::len);
        let numbers: usize = covariates.chain(ancestries).chain(own).sum();
        self.budget.part_bytes.store(numbers * size_of::<f64>(), Relaxed);
        let widest = self.by_id.values().map(|it| it.wide_bytes).max();
        self.budget.wide_bytes.store(widest.unwrap_or(0), Relaxed);
    }

    /// Estimates the memory that the designs take.
    pub(crate) fn memory_bytes(&self) -> usize {
        self.budget.used_bytes()
    }

    pub(crate) fn count(&self) -> usize {
        self.by_id.len()
    }

    pub(crate) fn get(&self, id: PartId) -> Option<Arc<HeldDesign>> {
        self.by_id.get(&id).cloned()
    }

    /// Looks up a task's design. Returns `None` if it is unknown.
    pub(crate) fn resolve(&self, FitTask { design, task }: FitTask) -> Option<ResolvedTask> {
        Some(FitTask { design: self.get(design)?, task })
    }
}

/// One scan's design.
pub(crate) struct HeldDesign {
    pub id: PartId,
    inputs: Box<ModelInputs>,
    covariates: Vec<Arc<Vec<f64>>>,
    ancestry: Arc<Ancestry>,
    /// The prepared design if it is kept, with the bytes that the budget counts for it.
    prepared: Mutex<Option<(Arc<PreparedDesign>, usize)>>,
    /// The room that preparing it needs if it is wide, or else zero.
    wide_bytes: usize,
    pub early_reads: EarlyReads,
    budget: Arc<DesignBudget>,
}

/// Says for how long a thread may use a prepared design.
pub(crate) enum Retention<'a> {
    /// The design is kept for later tasks.
    Kept,
    /// It must be dropped, together with this, before the thread prepares another.
    Passing { _turn: Option<MutexGuard<'a, ()>> },
}

impl Drop for HeldDesign {
    fn drop(&mut self) {
        let kept = self.prepared.get_mut().ok().and_then(Option::take);
        self.budget.prepared_bytes.fetch_sub(kept.map_or(0, |(_, bytes)| bytes), Relaxed);
    }
}

impl HeldDesign {
    /// Returns the layout that tasks read, if it has been prepared and kept.
    pub(crate) fn kept(&self) -> Option<Arc<PreparedDesign>> {
        self.prepared.lock().expect("no holder panicked").as_ref().map(|kept| kept.0.clone())
    }

    /// Prepares the design before a task needs it, if it can probably be kept.
    pub(crate) fn prepare_early(&self) {
        let bytes = PREPARATION_COPIES * size_of::<f64>() * self.inputs.design_numbers;
        if self.budget.used_bytes() + bytes <= self.budget.max_bytes.load(Relaxed) {
            drop(self.prepared());
        }
    }

    /// Returns the layout that tasks read, and whether it is kept for later tasks. Preparing it takes
    /// many passes over all samples.
    pub(crate) fn prepared(&self) -> (Arc<PreparedDesign>, Retention<'_>) {
        let (mut kept, budget) = (self.prepared.lock().expect("no holder panicked"), &self.budget);
        let _turn = (kept.is_none() && self.wide_bytes > 0)
            .then(|| budget.wide_turn.lock().expect("no holder panicked"));
        let (prepared, counted) =
            kept.take().unwrap_or_else(|| (PreparedDesign::new(self.design()).into(), 0));
        // A design grows when a task first needs another of its layouts.
        let bytes = prepared.memory_bytes();
        let is_alone =
            budget.prepared_bytes.fetch_add(bytes.wrapping_sub(counted), Relaxed) == counted;
        // Preparing the only wide design again would take more memory than keeping it.
        if budget.used_bytes() <= budget.max_bytes.load(Relaxed) || is_alone && self.wide_bytes > 0
        {
            *kept = Some((prepared.clone(), bytes));
            return (prepared, Retention::Kept);
        }
        budget.prepared_bytes.fetch_sub(bytes, Relaxed);
        metrics::counter!("cofit_worker_designs_dropped_total").increment(1);
        if !budget.has_warned.swap(true, Relaxed) {
            tracing::warn!(
                "the running scans do not fit in this worker's memory, so it prepares some again for \
                 every chunk, which is slow. Each takes about {} MB; raise `memory_mb`",
                bytes.div_ceil(1_000_000)
            );
        }
        (prepared, Retention::Passing { _turn })
    }

    /// Computes the design, with the same bits as at the gateway.
    fn design(&self) -> Design {
        let ModelInputs { null, columns, choices, .. } = &*self.inputs;
        let mut columns = columns.clone();
        for ((_, values), shared) in covariates_mut(&mut columns).zip(&self.covariates) {
            values.clone_from(shared);
        }
        columns.restore_invariants();
        choices.design(null, &columns, self.ancestry.clone())
    }
}
