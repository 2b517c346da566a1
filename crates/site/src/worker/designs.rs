//! The designs that a worker holds.
//!
//! Preparing a design is left to the first thread that needs the result, so that the link is never
//! kept waiting.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use cofit_kernels::PreparedDesign;
use cofit_regression::{Ancestry, Design, SiteModel};

use super::messages::{FitTask, ModelPart, PartId};
use super::model_inputs::{ModelInputs, covariates_mut};

/// The parts of models that the gateway has sent and not withdrawn.
#[derive(Default)]
pub(super) struct Designs {
    covariates: BTreeMap<PartId, Arc<Vec<f64>>>,
    ancestries: BTreeMap<PartId, Arc<Ancestry>>,
    by_id: BTreeMap<PartId, Arc<HeldDesign>>,
}

/// A task whose design has been looked up.
pub(super) type ResolvedTask = FitTask<Arc<HeldDesign>>;

impl Designs {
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
                    prepared: OnceLock::new(),
                };
                self.by_id.insert(id, design.into());
            }
        }
        Some(())
    }

    /// Drops a part.
    pub(super) fn remove(&mut self, id: PartId) {
        self.covariates.remove(&id);
        self.ancestries.remove(&id);
        self.by_id.remove(&id);
    }

    /// Estimates the memory that the designs take.
    pub(super) fn memory_bytes(&self) -> usize {
        self.by_id.values().filter_map(|it| it.prepared.get()).map(|it| it.memory_bytes()).sum()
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
    prepared: OnceLock<Arc<PreparedDesign>>,
}

impl HeldDesign {
    /// Returns the layout that tasks read. The first call takes many passes over all samples.
    pub(super) fn prepared(&self) -> Arc<PreparedDesign> {
        self.prepared.get_or_init(|| PreparedDesign::new(self.design()).into()).clone()
    }

    /// Computes the design, with the same bits as at the gateway.
    fn design(&self) -> Design {
        let ModelInputs { null, columns, dither_key, .. } = &*self.inputs;
        let mut columns = columns.clone();
        for ((_, values), shared) in covariates_mut(&mut columns).zip(&self.covariates) {
            values.clone_from(shared);
        }
        columns.restore_invariants();
        let model = SiteModel::with_ancestry(null, &columns, self.ancestry.clone());
        model.with_dither_key(*dither_key).into_design()
    }
}
