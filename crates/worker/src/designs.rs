//! The designs that a worker holds.
//!
//! Preparing a design is left to the first thread that needs the result, so that the link is never
//! kept waiting. A prepared design is kept until other work needs its memory. It is then prepared again for
//! each request, which is slow, so the worker says so.
//!
//! A part that the gateway no longer names stays for a while as a *spare*. If the gateway sends it again, as
//! after its restart, nothing has to be prepared or read again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use cofit_core::Digest;
use cofit_kernels::{KernelError, PreparedDesign};
use cofit_regression::{Ancestry, Design};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::compressed::Numbers;
use super::early_reads::{EarlyReadBudget, EarlyReads};
use super::memory_budget::{Cache, Cost};
use super::memory_needs::ModelSize;
use super::messages::{FitTask, ModelPart, PartId};
use super::model_inputs::{ModelInputs, covariates_mut};
use super::read_ahead::ReadAhead;

/// How long a part outlives its link. It covers the default time for which a scan waits for a site.
const UNLINKED_RETENTION: Duration = Duration::from_secs(15 * 60);
/// How long a part outlives its last scan. It covers the longest pause before a declined scan runs again.
const FORGOTTEN_RETENTION: Duration = Duration::from_secs(60);

/// The parts of models that the gateway has sent.
pub(crate) struct Designs {
    early_reads: Arc<EarlyReadBudget>,
    covariates: BTreeMap<PartId, Arc<Numbers>>,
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
    /// Whether the log has said that they do not fit, since a part was last dropped.
    has_warned: bool,
}

/// A task whose design has been looked up.
pub(crate) type ResolvedTask = FitTask<Arc<HeldDesign>>;

impl Designs {
    /// Creates an empty set of designs, whose early reads may take `early_bytes`.
    pub(crate) fn new(read_ahead: Arc<ReadAhead>, early_bytes: usize) -> Self {
        let (covariates, ancestries, by_id, has_warned) = Default::default();
        let (forgotten, unlinked, withdrawals, outdated) = Default::default();
        Self {
            early_reads: EarlyReadBudget::new(early_bytes),
            covariates,
            ancestries,
            by_id,
            forgotten,
            unlinked,
            withdrawals,
            outdated,
            read_ahead,
            has_warned,
        }
    }

    /// Keeps a part. Returns `None` if it names another that is unknown, or is an ancestry with a wrong key.
    pub(crate) fn insert(&mut self, id: PartId, part: ModelPart) -> Option<()> {
        if self.forgotten.remove(&id).or(self.unlinked.remove(&id)).is_some() {
            return Some(());
        }
        match part {
            ModelPart::Covariate(values) => drop(self.covariates.insert(id, values.into())),
            ModelPart::Ancestry(inputs, key) => {
                let columns = inputs.columns.iter().map(|id| self.covariates.get(id)?.values());
                let ancestry = inputs.ancestry(columns.collect::<Option<Vec<_>>>()?);
                self.ancestries.insert(id, Some(ancestry).filter(|it| it.key == key)?.into());
            }
            ModelPart::Inputs(inputs) => {
                let covariates =
                    inputs.covariates.iter().map(|id| self.covariates.get(id).cloned());
                let (preparing, prepared) = Default::default();
                let design = HeldDesign {
                    id,
                    covariates: covariates.collect::<Option<_>>()?,
                    ancestry: self.ancestries.get(&inputs.ancestry)?.clone(),
                    inputs,
                    preparing,
                    prepared,
                    early_reads: EarlyReads::new(self.early_reads.clone()),
                };
                self.by_id.insert(id, design.into());
                self.remove_all(Vec::from_iter(self.forgotten.keys().copied()));
                metrics::counter!("cofit_worker_designs_total").increment(1);
            }
        }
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

    /// Drops the spares that are outdated or whose time is up.
    pub(crate) fn drop_spares(&mut self) {
        let (now, spares) = (Instant::now(), self.forgotten.iter().chain(&self.unlinked));
        let due = spares.filter(|&(id, &until)| until <= now || self.outdated.contains(id));
        self.remove_all(Vec::from_iter(due.map(|(&id, _)| id)));
    }

    /// Drops the idle design that was prepared last, and returns whether there was one. Requests use the designs in
    /// turn, so dropping the oldest would leave none of them prepared when it is next needed.
    fn drop_prepared(&mut self) -> bool {
        let idle = self.by_id.values().filter_map(|design| {
            let prepared = design.prepared.lock();
            let (serial, layout) = prepared.as_ref()?;
            (Arc::strong_count(layout) == 1).then_some((*serial, design))
        });
        let Some((_, newest)) = idle.max_by_key(|&(serial, _)| serial) else { return false };
        newest.prepared.lock().take();
        metrics::counter!("cofit_worker_designs_dropped_total").increment(1);
        if !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(
                "the running scans do not fit in this worker's memory, so it prepares some again for \
                 every chunk, which is slow; raise `memory_mb`"
            );
        }
        true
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
            self.has_warned = false;
        }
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

impl Cache for Mutex<Designs> {
    fn evict(&self, cost: Cost) -> bool {
        if cost == Cost::Low {
            return false;
        }
        let mut designs = self.lock();
        let spares =
            Vec::from_iter(designs.forgotten.keys().chain(designs.unlinked.keys()).copied());
        match cost {
            Cost::High => designs.drop_prepared(),
            _ if spares.is_empty() => designs.by_id.values().any(|it| it.early_reads.clear()),
            _ => {
                designs.remove_all(spares);
                true
            }
        }
    }
}

/// One scan's design.
pub(crate) struct HeldDesign {
    pub id: PartId,
    inputs: Box<ModelInputs>,
    covariates: Vec<Arc<Numbers>>,
    ancestry: Arc<Ancestry>,
    /// Is held by the thread that prepares it.
    preparing: Mutex<()>,
    /// The prepared design, with its place in the order of all preparations.
    prepared: Mutex<Option<(u64, Arc<PreparedDesign>)>>,
    pub early_reads: EarlyReads,
}

impl HeldDesign {
    pub(crate) fn size(&self) -> ModelSize {
        self.inputs.size
    }

    /// Returns the layout that tasks read, if it has been prepared. It is not evicted while the result is held.
    pub(crate) fn kept(&self) -> Option<Arc<PreparedDesign>> {
        self.prepared.lock().as_ref().map(|(_, layout)| layout.clone())
    }

    /// Returns the layout that tasks read. Preparing it takes many passes over all samples, and the caller must
    /// have reserved [the memory](ModelSize::preparation_bytes).
    pub(crate) fn prepared(&self) -> Result<Arc<PreparedDesign>, KernelError> {
        static SERIAL: AtomicU64 = AtomicU64::new(0);
        let _preparing = self.preparing.lock();
        if let Some(layout) = self.kept() {
            return Ok(layout);
        }
        let layout = Arc::new(PreparedDesign::new(self.design().ok_or(KernelError::Malformed)?));
        *self.prepared.lock() = Some((SERIAL.fetch_add(1, Relaxed), layout.clone()));
        Ok(layout)
    }

    /// Computes the design, with the same bits as at the gateway. Returns `None` if a covariate does not decode.
    fn design(&self) -> Option<Design> {
        let ModelInputs { null, columns, choices, .. } = &*self.inputs;
        let mut columns = columns.clone();
        for ((_, values), shared) in covariates_mut(&mut columns).zip(&self.covariates) {
            *values = shared.values()?;
        }
        columns.restore_invariants();
        Some(choices.design(null, &columns, self.ancestry.clone()))
    }
}
