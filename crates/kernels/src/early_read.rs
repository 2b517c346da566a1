//! Lets a worker take a chunk's first read together with its counts, so that it reads the chunk once.
//!
//! The first read is asked for only after the counts have been pooled, because it needs the pooled mean
//! dosage. But in a dense record without missing dosages, that mean enters only the last few operations.

use cofit_core::VariantIndex;
use cofit_regression::{Expansions, NullPoint, Partials, SampleGroup, Task, Work};

use crate::first_read::{Centring, FirstReadColumns};
use crate::{ChunkTask, DesignLayout, PreparedDesign};

/// One scan's expansions of some variants of a chunk, taken before their means were known.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct EarlyRead {
    variants: Vec<VariantIndex>,
    /// These are for a mean of zero.
    expansions: Expansions,
    centring: Centring,
    /// Whether they also serve rows that ask for float64, as a linear scan's do.
    is_exact: bool,
}

impl EarlyRead {
    /// Returns the task that can run beside `count`, if that counts all samples and a first read would
    /// follow it.
    pub fn task_beside(count: &ChunkTask) -> Option<Task> {
        let ChunkTask { chunk, design, task } = *count;
        let columns =
            columns(design).filter(|_| design.options.coding == cofit_core::Coding::Additive)?;
        let suits = |&variant: &VariantIndex| {
            !chunk.has_missing(variant) && columns.can_read(chunk, variant)
        };
        let Work::Count { group: SampleGroup::All, .. } = task.work() else { return None };
        let variants = Vec::from_iter(task.variants().iter().copied().filter(suits));
        let points = vec![NullPoint { mean: 0.0, exact: false }; variants.len()];
        (!variants.is_empty()).then(|| Task::new(variants, Work::Expand(points)))
    }

    /// Keeps the `reply` to a task from [`task_beside`](Self::task_beside).
    pub fn new(design: &PreparedDesign, task: &Task, reply: Partials) -> Option<Self> {
        let Partials::Expansions(expansions) = reply else { return None };
        Some(Self {
            variants: task.variants().into(),
            expansions,
            centring: columns(design)?.centring(),
            is_exact: design.family.is_quantitative(),
        })
    }

    /// Returns what is left of `task`, which must be of the same scan and chunk. Returns `None` if this
    /// read answers none of it.
    pub fn rest_of(&self, task: &Task) -> Option<Task> {
        let rows = self.rows(task).filter(|(_, _, early)| early.is_none());
        let (variants, points): (Vec<_>, _) = rows.map(|row| (row.0, row.1)).unzip();
        let is_first_read =
            matches!(task.work(), Work::Expand(all) if all.len() == task.variants().len());
        (is_first_read && variants.len() < task.variants().len())
            .then(|| Task::new(variants, Work::Expand(points)))
    }

    /// Returns the reply to `task`, given that to its [rest](Self::rest_of). It has the same bits as
    /// without an early read.
    ///
    /// # Panics
    ///
    /// May panic if `rest` answers another task.
    pub fn complete(&self, task: &Task, rest: Partials) -> Partials {
        let Partials::Expansions(rest) = rest else { return rest };
        let columns = self.expansions.row(0).1.tangent.len();
        let (mut all, mut taken) = (Expansions::zeros(task.variants().len(), columns), 0);
        for (row, (_, point, early)) in self.rows(task).enumerate() {
            if let Some(early) = early {
                all.copy_row(row, &self.expansions, early);
                self.centring.apply(point.mean, all.row_mut(row));
            } else {
                all.copy_row(row, &rest, taken);
                taken += 1;
            }
        }
        Partials::Expansions(all)
    }

    /// Yields each row of a first read, with its place in this read if that answers it.
    fn rows(&self, task: &Task) -> impl Iterator<Item = (VariantIndex, NullPoint, Option<usize>)> {
        let points = if let Work::Expand(points) = task.work() { &points[..] } else { &[] };
        task.variants().iter().zip(points).map(|(&variant, &point)| {
            (
                variant,
                point,
                self.variants
                    .binary_search(&variant)
                    .ok()
                    .filter(|_| self.is_exact || !point.exact),
            )
        })
    }
}

fn columns(design: &PreparedDesign) -> Option<&FirstReadColumns> {
    let DesignLayout::Tiled(layouts, _) = &design.layout else { return None };
    layouts.columns.as_ref()
}
