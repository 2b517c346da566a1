//! The designs that a worker holds.
//!
//! Preparing a design is left to the first thread that needs the result, so that the link is never
//! kept waiting. A prepared design is kept while all of them fit in the worker's memory. Any further one
//! is prepared again for each request, which is slow, so the worker says so.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use cofit_kernels::PreparedDesign;
use cofit_regression::{Ancestry, Design};

use super::early_reads::EarlyReads;
use super::messages::{FitTask, ModelPart, PartId};
use super::model_inputs::{ModelInputs, covariates_mut};

/// The parts of models that the gateway has sent and not withdrawn.
pub(super) struct Designs {
    budget: Arc<DesignBudget>,
    covariates: BTreeMap<PartId, Arc<Vec<f64>>>,
    ancestries: BTreeMap<PartId, Arc<Ancestry>>,
    by_id: BTreeMap<PartId, Arc<HeldDesign>>,
}

/// The memory of a worker's designs, and its limit.
struct DesignBudget {
    max_bytes: usize,
    /// The parts that they are computed from.
    part_bytes: AtomicUsize,
    prepared_bytes: AtomicUsize,
    /// Whether the log has said that they do not fit, since a design was last dropped.
    has_warned: AtomicBool,
}

impl DesignBudget {
    fn used_bytes(&self) -> usize {
        self.part_bytes.load(Relaxed) + self.prepared_bytes.load(Relaxed)
    }
}

/// A task whose design has been looked up.
pub(super) type ResolvedTask = FitTask<Arc<HeldDesign>>;

impl Designs {
    /// Creates an empty set of designs, which may take `max_bytes`.
    pub(super) fn new(max_bytes: usize) -> Self {
        let (part_bytes, prepared_bytes, has_warned) = Default::default();
        let budget = Arc::new(DesignBudget { max_bytes, part_bytes, prepared_bytes, has_warned });
        let (covariates, ancestries, by_id) = Default::default();
        Self { budget, covariates, ancestries, by_id }
    }

    /// Keeps a part. Returns `None` if it names another that is unknown.
    pub(super) fn insert(&mut self, id: PartId, part: ModelPart) -> Option<()> {
        match part {
            ModelPart::Covariate(values) => drop(self.covariates.insert(id, values.into())),
            ModelPart::Ancestry(ancestry) => drop(self.ancestries.insert(id, ancestry)),
            ModelPart::Inputs(inputs) => {
                let covariates =
                    inputs.covariates.iter().map(|id| self.covariates.get(id).cloned());
                let design = HeldDesign {
                    covariates: covariates.collect::<Option<_>>()?,
                    ancestry: self.ancestries.get(&inputs.ancestry)?.clone(),
                    inputs,
                    prepared: Mutex::default(),
                    early_reads: EarlyReads::default(),
                    budget: self.budget.clone(),
                };
                self.by_id.insert(id, design.into());
            }
        }
        self.count_parts();
        Some(())
    }

    /// Drops a part.
    pub(super) fn remove(&mut self, id: PartId) {
        self.covariates.remove(&id);
        self.ancestries.remove(&id);
        self.by_id.remove(&id);
        self.budget.has_warned.store(false, Relaxed);
        self.count_parts();
    }

    fn count_parts(&self) {
        let covariates = self.covariates.values().map(|it| it.len());
        let ancestries = self.ancestries.values().flat_map(|it| &it.columns).map(Vec::len);
        let own = self.by_id.values().flat_map(|it| it.inputs.columns.numbers()).map(Vec::len);
        let numbers: usize = covariates.chain(ancestries).chain(own).sum();
        self.budget.part_bytes.store(numbers * size_of::<f64>(), Relaxed);
    }

    /// Estimates the memory that the designs take.
    pub(super) fn memory_bytes(&self) -> usize {
        self.budget.used_bytes()
    }

    pub(super) fn count(&self) -> usize {
        self.by_id.len()
    }

    /// Looks up a task's design. Returns `None` if it is unknown.
    pub(super) fn resolve(&self, FitTask { design, task }: FitTask) -> Option<ResolvedTask> {
        Some(FitTask { design: self.by_id.get(&design)?.clone(), task })
    }
}

/// One scan's design.
pub(super) struct HeldDesign {
    inputs: Box<ModelInputs>,
    covariates: Vec<Arc<Vec<f64>>>,
    ancestry: Arc<Ancestry>,
    /// The prepared design if it is kept, with the bytes that the budget counts for it.
    prepared: Mutex<Option<(Arc<PreparedDesign>, usize)>>,
    pub early_reads: EarlyReads,
    budget: Arc<DesignBudget>,
}

impl Drop for HeldDesign {
    fn drop(&mut self) {
        let kept = self.prepared.get_mut().ok().and_then(Option::take);
        self.budget.prepared_bytes.fetch_sub(kept.map_or(0, |(_, bytes)| bytes), Relaxed);
    }
}

impl HeldDesign {
    /// Returns the layout that tasks read, and whether it is kept for later tasks. Preparing it takes
    /// many passes over all samples.
    pub(super) fn prepared(&self) -> (Arc<PreparedDesign>, bool) {
        let (mut kept, budget) = (self.prepared.lock().expect("no holder panicked"), &self.budget);
        let (prepared, counted) =
            kept.take().unwrap_or_else(|| (PreparedDesign::new(self.design()).into(), 0));
        // A design grows when a task first needs another of its layouts.
        let bytes = prepared.memory_bytes();
        budget.prepared_bytes.fetch_add(bytes.wrapping_sub(counted), Relaxed);
        if budget.used_bytes() <= budget.max_bytes {
            *kept = Some((prepared.clone(), bytes));
            return (prepared, true);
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
        (prepared, false)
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
