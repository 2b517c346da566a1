//! The designs that a worker holds, and the scan groups that it has prepared from them.
//!
//! Designs take most of a worker's memory, so each is held in only one form at a time. Preparing is
//! left to the first thread that needs the result, so that the link is never kept waiting.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};

use cofit_kernels::{Engine, KernelError, PreparedDesign, PreparedGroup};
use cofit_regression::{Design, SharedTask, Task};

use super::messages::{DesignId, FitTask};

/// The most prepared groups that one design is in, on average. Two allow for a scan that joins or
/// leaves while earlier batches are still running.
const MAX_GROUPS_PER_DESIGN: usize = 2;

/// The designs that the gateway has sent and not withdrawn.
#[derive(Default)]
pub(super) struct Designs {
    by_id: BTreeMap<DesignId, Arc<HeldDesign>>,
    /// The groups that tasks have named, with the most recently used last.
    groups: Vec<(Vec<DesignId>, Arc<HeldGroup>)>,
}

/// A task whose designs have been looked up.
pub(super) enum ResolvedTask {
    Single(Arc<HeldDesign>, Task),
    Shared(Arc<HeldGroup>, SharedTask),
}

impl Designs {
    pub(super) fn insert(&mut self, id: DesignId, design: Design) {
        let bytes = design.analysed.len() * (design.columns.len() + 3) * size_of::<f64>();
        let form = Mutex::new(Form::Plain(Arc::new(design)));
        self.by_id.insert(id, Arc::new(HeldDesign { form, bytes }));
    }

    /// Drops a design, and every group that it is in.
    pub(super) fn remove(&mut self, id: DesignId) {
        self.by_id.remove(&id);
        self.groups.retain(|(members, _)| !members.contains(&id));
    }

    /// Estimates the memory that the designs and the prepared groups take.
    pub(super) fn memory_bytes(&self) -> usize {
        let groups = self.groups.iter().filter_map(|(_, group)| group.prepared.get()?.as_ref());
        let designs = self.by_id.values().map(|design| design.bytes);
        designs.chain(groups.map(PreparedGroup::memory_bytes)).sum()
    }

    pub(super) fn count(&self) -> usize {
        self.by_id.len()
    }

    /// Looks up a task's designs. Returns `None` if one of them is unknown.
    pub(super) fn resolve(&mut self, task: FitTask) -> Option<ResolvedTask> {
        Some(match task {
            FitTask::Single(id, task) => ResolvedTask::Single(self.by_id.get(&id)?.clone(), task),
            FitTask::Shared(ids, task) => ResolvedTask::Shared(self.group(ids)?, task),
        })
    }

    fn group(&mut self, ids: Vec<DesignId>) -> Option<Arc<HeldGroup>> {
        let known = self.groups.extract_if(.., |(other, _)| *other == ids).next();
        let group = match known {
            Some((_, group)) => group,
            None => {
                let members = ids.iter().map(|id| self.by_id.get(id).cloned());
                let members = members.collect::<Option<_>>()?;
                Arc::new(HeldGroup { members, prepared: OnceLock::new() })
            }
        };
        self.groups.push((ids, group.clone()));
        while self.groups.iter().map(|(ids, _)| ids.len().max(1)).sum::<usize>()
            > MAX_GROUPS_PER_DESIGN * self.by_id.len()
        {
            self.groups.remove(0);
        }
        Some(group)
    }
}

/// One scan's design.
pub(super) struct HeldDesign {
    form: Mutex<Form>,
    bytes: usize,
}

enum Form {
    /// The design as it arrived, from which groups are prepared.
    Plain(Arc<Design>),
    /// The layout that a single scan's tasks read.
    Prepared(Arc<PreparedDesign>),
}

impl HeldDesign {
    /// Returns the layout for single tasks. The first call takes a pass over all samples.
    pub(super) fn prepared(&self) -> Arc<PreparedDesign> {
        let mut form = self.form.lock().expect("no holder panicked");
        let prepared = match &*form {
            Form::Prepared(prepared) => return prepared.clone(),
            Form::Plain(design) => Arc::new(PreparedDesign::new(Design::clone(design))),
        };
        *form = Form::Prepared(prepared.clone());
        prepared
    }

    /// Returns the design as it arrived, or `None` if it is malformed.
    fn plain(&self) -> Option<Arc<Design>> {
        let prepared = match &*self.form.lock().expect("no holder panicked") {
            Form::Plain(design) => return design.is_whole().then(|| design.clone()),
            Form::Prepared(prepared) => prepared.clone(),
        };
        prepared.to_design().map(Arc::new)
    }
}

/// The members of a shared task, of which the first is the leader.
pub(super) struct HeldGroup {
    members: Vec<Arc<HeldDesign>>,
    /// Holds `None` if the members cannot share a task.
    prepared: OnceLock<Option<PreparedGroup>>,
}

impl HeldGroup {
    /// Returns the prepared group. The first call prepares it, and other threads wait for that.
    pub(super) fn prepared(&self) -> Result<&PreparedGroup, KernelError> {
        self.prepared.get_or_init(|| self.prepare()).as_ref().ok_or(KernelError::Malformed)
    }

    fn prepare(&self) -> Option<PreparedGroup> {
        let designs: Vec<_> = self.members.iter().map(|one| one.plain()).collect::<Option<_>>()?;
        let designs: Vec<&Design> = designs.iter().map(Arc::as_ref).collect();
        metrics::counter!("cofit_worker_groups_prepared_total").increment(1);
        PreparedGroup::new(Engine::from_env(), &designs).ok()
    }
}

impl ResolvedTask {
    pub(super) fn variants(&self) -> &[cofit_core::VariantIndex] {
        match self {
            Self::Single(_, task) => task.variants(),
            Self::Shared(_, task) => &task.variants,
        }
    }
}
