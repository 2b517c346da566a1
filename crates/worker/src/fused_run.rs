//! Runs a group of queued requests through the kernels together.

use std::sync::Arc;

use cofit_core::{CHUNK_VARIANTS, VariantIndex};
use cofit_genotypes::Chunk;
use cofit_kernels::{ChunkTask, KernelError, Scratch};
use cofit_regression::{Task, Work};
use tokio::sync::oneshot;

use super::designs::{ResolvedTask, Retention};
use super::early_reads::CountedRead;
use super::messages::{PinnedChunk, TaskOutput};

/// One output for each of a request's tasks.
type Outputs = Result<Vec<TaskOutput>, KernelError>;
/// Leads to whoever waits for a request's outputs.
type ReplySender = oneshot::Sender<Outputs>;

/// A request that waits in the run queue.
pub(crate) struct QueuedFit {
    chunk: PinnedChunk,
    tasks: Vec<QueuedTask>,
    pub reply: ReplySender,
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
        Self { chunk, tasks: tasks.into_iter().map(queued).collect(), reply }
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
}

/// Runs a group of requests through the kernels together, and returns the result of each.
pub(crate) fn run_fused(
    mut group: Vec<(Arc<Chunk>, QueuedFit)>,
    scratch: &mut Scratch,
) -> Vec<(ReplySender, Outputs)> {
    match answer_all(&group, scratch) {
        Ok(answers) => {
            let mut answers = answers.into_iter();
            let result = |(_, QueuedFit { tasks, reply, .. })| {
                (reply, Ok(answers.by_ref().take(tasks.len()).collect()))
            };
            group.into_iter().map(result).collect()
        }
        Err(error) if group.len() == 1 => vec![(group.remove(0).1.reply, Err(error))],
        // Run them one by one, so that only the request at fault fails and has its chunk repaired.
        Err(_) => group.into_iter().flat_map(|request| run_fused(vec![request], scratch)).collect(),
    }
}

/// Returns the outputs of all the requests' tasks, in order. They go to the kernels in one call, unless
/// their designs do not all fit in memory.
fn answer_all(
    group: &[(Arc<Chunk>, QueuedFit)],
    scratch: &mut Scratch,
) -> Result<Vec<TaskOutput>, KernelError> {
    let tasks =
        group.iter().flat_map(|(chunk, fit)| fit.tasks.iter().map(move |it| (chunk, fit, it)));
    let (mut tasks, mut run, mut outputs) = (tasks.peekable(), Vec::new(), Vec::new());
    while let Some((chunk, fit, queued)) = tasks.next() {
        let (design, retention) = queued.asked.design.prepared();
        let is_early = matches!(queued.rest().work(), Work::Count { .. })
            && queued.asked.design.early_reads.make_room();
        run.push((chunk, design, is_early, (fit.chunk, queued)));
        if matches!(retention, Retention::Kept) && tasks.peek().is_some() {
            continue;
        }
        let jobs = Vec::from_iter(run.iter().map(|(chunk, design, is_early, (_, queued))| {
            (ChunkTask { chunk, design, task: queued.rest() }, *is_early)
        }));
        let results = cofit_kernels::run_reading_early(&jobs, scratch)?;
        for ((.., (chunk, queued)), (mut reply, read)) in run.drain(..).zip(results) {
            let QueuedTask { asked, early } = queued;
            if let Some((early, _)) = early {
                reply =
                    early.0.complete(&asked.task, Some(&reply)).ok_or(KernelError::Malformed)?;
            }
            read.into_iter().for_each(|read| asked.design.early_reads.keep(chunk, read));
            outputs.push(TaskOutput::Partials(reply.packed(&asked.task)));
        }
    }
    Ok(outputs)
}
