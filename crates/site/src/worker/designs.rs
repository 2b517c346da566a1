//! The designs that a worker holds.
//!
//! Designs take most of a worker's memory, so each is held in only one form at a time. Preparing is
//! left to the first thread that needs the result, so that the link is never kept waiting.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use cofit_kernels::PreparedDesign;
use cofit_regression::Design;

use super::messages::{DesignId, FitTask};

/// The designs that the gateway has sent and not withdrawn.
#[derive(Default)]
pub(super) struct Designs {
    by_id: BTreeMap<DesignId, Arc<HeldDesign>>,
}

/// A task whose design has been looked up.
pub(super) type ResolvedTask = FitTask<Arc<HeldDesign>>;

impl Designs {
    pub(super) fn insert(&mut self, id: DesignId, design: Design) {
        let bytes = design.analysed.len() * (design.columns.len() + 3) * size_of::<f64>();
        let form = Mutex::new(Form::Plain(Box::new(design)));
        self.by_id.insert(id, Arc::new(HeldDesign { form, bytes }));
    }

    /// Drops a design.
    pub(super) fn remove(&mut self, id: DesignId) {
        self.by_id.remove(&id);
    }

    /// Estimates the memory that the designs take.
    pub(super) fn memory_bytes(&self) -> usize {
        self.by_id.values().map(|design| design.bytes).sum()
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
    form: Mutex<Form>,
    bytes: usize,
}

enum Form {
    /// The design as it arrived.
    Plain(Box<Design>),
    /// The layout that tasks read.
    Prepared(Arc<PreparedDesign>),
}

impl HeldDesign {
    /// Returns the layout that tasks read. The first call takes a pass over all samples.
    pub(super) fn prepared(&self) -> Arc<PreparedDesign> {
        let mut form = self.form.lock().expect("no holder panicked");
        let prepared = match &*form {
            Form::Prepared(prepared) => return prepared.clone(),
            Form::Plain(design) => Arc::new(PreparedDesign::new(Design::clone(design))),
        };
        *form = Form::Prepared(prepared.clone());
        prepared
    }
}
