//! Answers the tasks of scans that have [`ScanOptions`], ahead of the kernels.
//!
//! A dominant or recessive scan's tasks go to the usual kernels with a recoded copy of their chunk, so no
//! kernel knows of codings. Counts are always of the stored dosages.

use std::collections::BTreeMap;

use cofit_core::{Coding, VariantIndex};
use cofit_genotypes::Chunk;
use cofit_regression::{Partials, ScanOptions, Work};

use crate::{ChunkTask, KernelError, Scratch, parts, run_as_stored};

/// The recoded copy of a chunk that some tasks share.
struct ChunkCopy<'a> {
    source: &'a Chunk,
    coding: Coding,
    /// Says for each variant whether one is added to its column.
    adds_one: BTreeMap<VariantIndex, bool>,
}

/// Does what [`run_fused`](crate::run_fused) does, for tasks that have been checked.
pub(crate) fn run(
    tasks: &[ChunkTask],
    scratch: &mut Scratch,
) -> Result<Vec<Partials>, KernelError> {
    let mut copies = Vec::new();
    let for_kernels = tasks.iter().filter(|it| !matches!(it.task.work(), Work::CountParts { .. }));
    let for_kernels = Vec::from_iter(for_kernels.map(|it| (it, choose_copy(&mut copies, it))));
    let recode = |it: &ChunkCopy| it.source.recoded(it.coding, |v| it.adds_one.get(&v).copied());
    let chunks = copies.iter().map(recode).collect::<Result<Vec<_>, _>>()?;
    let on_copies = for_kernels.into_iter().map(|(&task, copy)| ChunkTask {
        chunk: copy.map_or(task.chunk, |index| &chunks[index]),
        ..task
    });
    let mut replies = run_as_stored(&Vec::from_iter(on_copies), scratch)?.into_iter();
    let mut counts = parts::count(tasks)?.into_iter().map(Partials::Counts);
    let reply = |one: &ChunkTask| match one.task.work() {
        Work::CountParts { .. } => counts.next(),
        _ => replies.next(),
    };
    Ok(tasks.iter().filter_map(reply).collect())
}

/// Adds a task's variants to one of the `copies`, and returns its index, if the task needs one.
fn choose_copy<'a>(copies: &mut Vec<ChunkCopy<'a>>, one: &ChunkTask<'a>) -> Option<usize> {
    let (source, coding) = (one.chunk, one.design.options.coding);
    let means: Vec<f64> = match one.task.work() {
        _ if coding == Coding::Additive => return None,
        Work::Count { .. } | Work::CountParts { .. } | Work::CountWeightless => return None,
        Work::CrossProducts(all) => all.iter().map(|genotype| genotype.fill).collect(),
        Work::Evaluate(points) => points.iter().map(|point| point.genotype.fill).collect(),
        Work::EvaluateCox(points) => points.iter().map(|point| point.genotype.fill).collect(),
        Work::SumCodes(fills) => fills.clone(),
        Work::Expand(points) => points.iter().map(|point| point.mean).collect(),
        Work::ExpandAt(points) => (0..points.rows()).map(|row| points.row(row).0.mean).collect(),
    };
    let wanted = || {
        one.task.variants().iter().copied().zip(means.iter().map(|&it| ScanOptions::adds_one(it)))
    };
    let suits = |copy: &ChunkCopy| {
        std::ptr::eq(copy.source, source)
            && copy.coding == coding
            && wanted().all(|(variant, adds)| copy.adds_one.get(&variant) != Some(&!adds))
    };
    let index = copies.iter().position(suits).unwrap_or_else(|| {
        copies.push(ChunkCopy { source, coding, adds_one: BTreeMap::new() });
        copies.len() - 1
    });
    copies[index].adds_one.extend(wanted());
    Some(index)
}
