//! Runs a group of queued requests through the kernels together, or in pieces if memory is short.

use std::sync::Arc;

use cofit_core::{CHUNK_VARIANTS, VariantIndex};
use cofit_genotypes::{Chunk, StoreError};
use cofit_kernels::{ChunkTask, KernelError, PreparedDesign, Scratch};
use cofit_regression::{Task, Work};
use tokio::sync::oneshot;

use super::designs::{HeldDesign, ResolvedTask};
use super::early_reads::CountedRead;
use super::memory_needs::{RequestNeeds, StoreSize, run_bytes};
use super::messages::{PinnedChunk, TaskOutput};

/// One output for each of a request's tasks.
type Outputs = Result<Vec<TaskOutput>, KernelError>;
/// Leads to whoever waits for a request's outputs.
type ReplySender = oneshot::Sender<Outputs>;

/// A request that waits in the run queue.
pub(crate) struct QueuedFit {
    chunk: PinnedChunk,
    /// This is `None` for a few variants of a stored chunk, which the computing thread will read.
    pub records: Option<Arc<Chunk>>,
    /// The tasks that are still to run.
    tasks: Vec<QueuedTask>,
    /// The outputs of the earlier ones.
    outputs: Vec<TaskOutput>,
    reply: ReplySender,
}

struct QueuedTask {
    asked: ResolvedTask,
    /// The early read that answers part of the task, and what it leaves.
    early: Option<(CountedRead, Task)>,
}

impl QueuedTask {
    /// Returns what the kernels still have to do.
    fn rest(&self) -> &Task {
        self.early.as_ref().map_or(&self.asked.task, |(_, rest)| rest)
    }
}

impl QueuedFit {
    /// Takes up any early reads of the tasks.
    pub(crate) fn new(chunk: PinnedChunk, tasks: Vec<ResolvedTask>, reply: ReplySender) -> Self {
        let queued = |asked: ResolvedTask| QueuedTask {
            early: asked.design.early_reads.take(chunk, &asked.task),
            asked,
        };
        let tasks = tasks.into_iter().map(queued).collect();
        Self { chunk, records: None, tasks, outputs: Vec::new(), reply }
    }

    /// Returns the outputs, if early reads have left the kernels nothing to do.
    pub(crate) fn known_outputs(&self) -> Option<Vec<TaskOutput>> {
        let output = |task: &QueuedTask| {
            let (read, _) = task.early.as_ref()?;
            read.0.complete(&task.asked.task, None).map(TaskOutput::Partials)
        };
        let is_known = self.tasks.iter().all(|task| task.rest().variants().is_empty());
        is_known.then(|| self.tasks.iter().map(output).collect())?
    }

    /// Returns the number of rows that the tasks ask for.
    pub(crate) fn rows(&self) -> usize {
        self.tasks.iter().map(|task| task.asked.variants().len()).sum()
    }

    /// Returns whether a task asks for counts, which is a batch's first visit to the chunk.
    pub(crate) fn counts(&self) -> bool {
        self.tasks.iter().any(|task| matches!(task.rest().work(), Work::Count { .. }))
    }

    /// Returns the variants whose records must be read, in ascending order.
    pub(crate) fn wanted(&self) -> Vec<VariantIndex> {
        let mut wanted = Vec::with_capacity(CHUNK_VARIANTS as usize);
        for task in self.tasks.iter().map(QueuedTask::rest) {
            // The scans of a group mostly ask for the same variants.
            if !wanted.ends_with(task.variants()) {
                wanted.extend_from_slice(task.variants());
            }
        }
        wanted.sort();
        wanted.dedup();
        wanted
    }

    /// Returns the memory that its first task needs alone, or the preparation of any of its designs.
    pub(crate) fn least_run_bytes(&self, store: StoreSize) -> usize {
        let first = piece_bytes(std::slice::from_ref(self), 1, store);
        let unprepared =
            self.tasks.iter().map(|it| &it.asked.design).filter(|it| it.kept().is_none());
        unprepared.map(|it| it.size().preparation_bytes(first)).max().unwrap_or(first)
    }
}

/// Iterates over the design of each task of a `group`.
pub(crate) fn designs(group: &[QueuedFit]) -> impl Iterator<Item = &Arc<HeldDesign>> {
    group.iter().flat_map(|request| &request.tasks).map(|task| &task.asked.design)
}

/// Returns the memory that the first `count` tasks of a `group` need, once their designs are prepared.
pub(crate) fn piece_bytes(group: &[QueuedFit], mut count: usize, store: StoreSize) -> usize {
    let requests = group.iter().map(|request| {
        let tasks = &request.tasks[..count.min(request.tasks.len())];
        count -= tasks.len();
        let tasks = tasks.iter().map(|task| (task.asked.design.size(), task.rest()));
        RequestNeeds { records: request.records.as_deref(), tasks }
    });
    run_bytes(store, requests)
}

/// Returns how many of a `group`'s tasks should run next, and their memory. That is at most `max_bytes`, or little
/// more than the first task needs alone.
pub(crate) fn next_piece(
    group: &[QueuedFit],
    store: StoreSize,
    max_bytes: usize,
) -> (usize, usize) {
    let mut count = designs(group).count();
    loop {
        let bytes = piece_bytes(group, count, store);
        if bytes <= max_bytes || bytes <= piece_bytes(group, 1, store) / 8 * 9 || count <= 1 {
            return (count, bytes);
        }
        count = count.div_ceil(2);
    }
}

/// Runs one of a `group`'s first tasks for each of the `prepared` designs, which are theirs. Without any, it prepares
/// the first task's design and runs that task. A request that this finishes is removed, and its result returned. Any records that are still unread come from `read`.
pub(crate) fn run_piece(
    group: &mut Vec<QueuedFit>,
    mut prepared: Vec<Arc<PreparedDesign>>,
    read: impl Fn(PinnedChunk, &[VariantIndex]) -> Result<Arc<Chunk>, StoreError>,
    scratch: &mut Scratch,
) -> Vec<(ReplySender, Outputs)> {
    if prepared.is_empty() {
        match group[0].tasks.first().map(|task| task.asked.design.prepared()) {
            Some(Err(error)) => return vec![(group.remove(0).reply, Err(error))],
            first => prepared.extend(first.into_iter().flatten()),
        }
    }
    let mut designs = &prepared[..];
    let (mut results, mut parts, mut later) = (Vec::new(), Vec::new(), Vec::new());
    for request in group.drain(..) {
        let own;
        (own, designs) = designs.split_at(designs.len().min(request.tasks.len()));
        if own.is_empty() && !request.tasks.is_empty() {
            later.push(request);
            continue;
        }
        match request.records.clone().map_or_else(|| read(request.chunk, &request.wanted()), Ok) {
            Ok(records) => parts.push(Part { request, records, designs: own }),
            Err(error) => results.push((request.reply, Err(error.into()))),
        }
    }
    let outcomes = run_fused(&parts, scratch);
    for (Part { mut request, designs, .. }, outcome) in parts.into_iter().zip(outcomes) {
        request.tasks.drain(..designs.len());
        match outcome.map(|outputs| request.outputs.extend(outputs)) {
            Ok(()) if !request.tasks.is_empty() => group.push(request),
            outcome => results.push((request.reply, outcome.map(|()| request.outputs))),
        }
    }
    group.append(&mut later);
    results
}

/// A request's first tasks, one for each of the `designs`.
struct Part<'a> {
    request: QueuedFit,
    records: Arc<Chunk>,
    designs: &'a [Arc<PreparedDesign>],
}

/// Runs some parts through the kernels together, and returns the outcome of each.
fn run_fused(parts: &[Part], scratch: &mut Scratch) -> Vec<Outputs> {
    match answer_all(parts, scratch) {
        Ok(answers) => {
            let mut answers = answers.into_iter();
            parts.iter().map(|it| Ok(answers.by_ref().take(it.designs.len()).collect())).collect()
        }
        Err(error) if parts.len() == 1 => vec![Err(error)],
        // Run them one by one, so that only the request at fault fails and has its chunk repaired.
        Err(_) => parts.chunks(1).flat_map(|part| run_fused(part, scratch)).collect(),
    }
}

/// Returns the outputs of all the parts' tasks, in order.
fn answer_all(parts: &[Part], scratch: &mut Scratch) -> Result<Vec<TaskOutput>, KernelError> {
    let tasks = || {
        parts
            .iter()
            .flat_map(|it| it.request.tasks.iter().zip(it.designs).map(move |one| (it, one)))
    };
    let jobs = Vec::from_iter(tasks().map(|(part, (queued, design))| {
        let is_early = matches!(queued.rest().work(), Work::Count { .. })
            && queued.asked.design.early_reads.make_room();
        (ChunkTask { chunk: &part.records, design, task: queued.rest() }, is_early)
    }));
    let (results, mut outputs) = (cofit_kernels::run_reading_early(&jobs, scratch)?, Vec::new());
    for ((part, (QueuedTask { asked, early }, _)), (mut reply, read)) in tasks().zip(results) {
        if let Some((early, _)) = early {
            reply = early.0.complete(&asked.task, Some(&reply)).ok_or(KernelError::Malformed)?;
        }
        read.into_iter().for_each(|read| asked.design.early_reads.keep(part.request.chunk, read));
        outputs.push(TaskOutput::Partials(reply.packed(&asked.task)));
    }
    Ok(outputs)
}
