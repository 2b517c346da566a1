//! Lets a worker take a chunk's first read together with its counts, before the gateway asks for it.
//!
//! The first read is asked for only after the counts have been pooled, because its points hold the mean
//! dosage. But a [packed](PackedExpansions) row depends on that mean only if it fills missing dosages. With
//! site intercepts those take the site's own mean, which the counts give.

use cofit_core::{Coding, VariantIndex};
use cofit_regression::{
    DosageCounts, NullPoint, PackedExpansions, Partials, SampleGroup, Task, Work,
};

use crate::first_read::{COUNTED_MEAN, has_whole_codes};
use crate::{ChunkTask, DesignLayout, KernelError, Scratch, run_fused};

/// One scan's expansions of some variants of a chunk, taken before their pooled means were known.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct EarlyRead {
    /// The variants in ascending order, each with the mean that has filled its missing dosages if it has any.
    rows: Vec<(VariantIndex, Option<f64>)>,
    expansions: PackedExpansions,
    own_columns: usize,
    /// Whether they also serve rows that ask for float64, as a linear scan's do.
    is_exact: bool,
}

/// Does what [`run_fused`] does. For each task that counts a scan's samples and is flagged, it also returns the
/// first read that will follow.
///
/// # Errors
///
/// Fails as `run_fused` does.
pub fn run_reading_early(
    tasks: &[(ChunkTask, bool)],
    scratch: &mut Scratch,
) -> Result<Vec<(Partials, Option<EarlyRead>)>, KernelError> {
    let is_early =
        |&(task, is_flagged): &(ChunkTask, bool)| is_flagged && own_columns(&task).is_some();
    // A linear scan reads its dense records on the way. All else is read after the counts.
    let beside = Vec::from_iter(tasks.iter().map(|one @ (count, _)| {
        let ChunkTask { chunk, design, .. } = count;
        let mean = |_, variant| match chunk.lacks_dosages(variant) {
            _ if design.family.is_binary() => None,
            false => Some(0.0),
            true => (design.fills_with_own_mean && has_whole_codes(chunk, variant))
                .then_some(COUNTED_MEAN),
        };
        is_early(one).then(|| first_read(count, mean))
    }));
    let all = tasks.iter().zip(&beside).flat_map(|(&(one, _), read)| {
        [one].into_iter().chain(read.as_ref().map(|task| ChunkTask { task, ..one }))
    });
    let mut replies = run_fused(&Vec::from_iter(all), scratch)?.into_iter();
    let (mut results, mut reads) = (Vec::with_capacity(tasks.len()), Vec::new());
    for (at, beside) in beside.into_iter().enumerate() {
        let reply = replies.next().ok_or(KernelError::Malformed)?;
        if let (Some(beside), Partials::Counts(own)) = (beside, &reply) {
            let count @ ChunkTask { chunk, design, .. } = &tasks[at].0;
            let after = first_read(count, |row, variant| {
                let is_known = design.fills_with_own_mean || !chunk.lacks_dosages(variant);
                (is_known && beside.variants().binary_search(&variant).is_err())
                    .then(|| own[row].mean())
            });
            reads.push((at, beside, replies.next().ok_or(KernelError::Malformed)?, after));
        }
        results.push((reply, None));
    }
    let all = Vec::from_iter(reads.iter().map(|(at, .., task)| ChunkTask { task, ..tasks[*at].0 }));
    for ((at, beside, of_beside, after), of_after) in reads.iter().zip(run_fused(&all, scratch)?) {
        let (Partials::Counts(own), read) = &mut results[*at] else { continue };
        *read = EarlyRead::new(&tasks[*at].0, own, [(beside, of_beside), (after, &of_after)]);
    }
    Ok(results)
}

/// Returns the number of the site's own columns, if a first read can be taken beside `count`.
fn own_columns(ChunkTask { design, task, .. }: &ChunkTask) -> Option<usize> {
    let DesignLayout::Tiled(layouts, _) = &design.layout else { return None };
    let suits = design.options.coding == Coding::Additive
        && layouts.columns.is_some()
        && matches!(task.work(), Work::Count { group: SampleGroup::All, .. })
        && task.variants().is_sorted_by(|a, b| a < b);
    suits.then(|| layouts.rows.summary.own)
}

/// Returns the first read of those of a count's rows and variants for which there is a `mean`.
fn first_read(count: &ChunkTask, mean: impl Fn(usize, VariantIndex) -> Option<f64>) -> Task {
    let row =
        |(row, &variant)| Some((variant, NullPoint { mean: mean(row, variant)?, exact: false }));
    let (variants, points) = count.task.variants().iter().enumerate().filter_map(row).unzip();
    Task::new(variants, Work::Expand(points)).with_own_columns(own_columns(count).unwrap_or(0))
}

fn points(task: &Task) -> &[NullPoint] {
    if let Work::Expand(points) = task.work() { points } else { &[] }
}

impl EarlyRead {
    /// Joins two first reads of the variants of a `count`, which have filled missing dosages with the means of the
    /// site's `own` counts.
    fn new(
        count: &ChunkTask,
        own: &[DosageCounts],
        parts: [(&Task, &Partials); 2],
    ) -> Option<Self> {
        let (mut rows, mut places) = (Vec::with_capacity(own.len()), [Vec::new(), Vec::new()]);
        for (&variant, counts) in count.task.variants().iter().zip(own) {
            let is_next =
                |&part: &usize| parts[part].0.variants().get(places[part].len()) == Some(&variant);
            let Some(part) = (0..2).find(is_next) else { continue };
            places[part].push((places[part].len(), rows.len()));
            rows.push((variant, count.chunk.lacks_dosages(variant).then(|| counts.mean())));
        }
        let [(task, Partials::Packed(first)), (_, Partials::Packed(second))] = parts else {
            return None;
        };
        let expansions = PackedExpansions::gather(&[(first, &places[0]), (second, &places[1])])?;
        let (own_columns, is_exact) = (task.own_columns(), count.design.family.is_quantitative());
        Some(Self { rows, expansions, own_columns, is_exact })
    }

    /// Returns the memory that it takes.
    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.rows[..]) + self.expansions.size_bytes()
    }

    /// Returns what is left of `task`, which must be of the same scan and chunk. Returns `None` if this
    /// read answers none of it.
    pub fn rest_of(&self, task: &Task) -> Option<Task> {
        let rows = task.variants().iter().zip(points(task)).zip(self.places(task));
        let rest = rows.filter(|(_, place)| place.is_none()).map(|((&it, &point), _)| (it, point));
        let (variants, rest): (Vec<_>, _) = rest.unzip();
        let suits = points(task).len() == task.variants().len()
            && task.own_columns() == self.own_columns
            && task.variants().is_sorted_by(|a, b| a < b);
        (suits && variants.len() < task.variants().len())
            .then(|| Task::new(variants, Work::Expand(rest)).with_own_columns(self.own_columns))
    }

    /// Returns the reply to `task`, given that to its [rest](Self::rest_of) unless that is empty. It has the
    /// same bits as without an early read.
    ///
    /// # Panics
    ///
    /// May panic if `rest` answers another task.
    pub fn complete(&self, task: &Task, rest: Option<&Partials>) -> Option<Partials> {
        let (mut early, mut late) = (Vec::with_capacity(task.variants().len()), Vec::new());
        for (row, place) in self.places(task).enumerate() {
            match place {
                Some(place) => early.push((place, row)),
                None => late.push((late.len(), row)),
            }
        }
        let mut replies = vec![(&self.expansions, &early[..])];
        if !late.is_empty() {
            let Partials::Packed(rest) = rest? else { return None };
            replies.push((rest, &late));
        }
        PackedExpansions::gather(&replies).map(Partials::Packed)
    }

    /// Yields each row's place in this read, if that answers it. The task's variants must be in ascending order.
    fn places(&self, task: &Task) -> impl Iterator<Item = Option<usize>> {
        let mut place = 0;
        task.variants().iter().zip(points(task)).map(move |(&variant, point)| {
            place += self.rows[place..].iter().take_while(|row| row.0 < variant).count();
            let &(found, fill) = self.rows.get(place)?;
            let is_filled_alike = fill.is_none_or(|fill| fill.to_bits() == point.mean.to_bits());
            (found == variant && is_filled_alike && (self.is_exact || !point.exact))
                .then_some(place)
        })
    }
}
