//! The tasks that jobs submit to the scheduler.

use std::sync::Arc;

use cofit_core::Digest;
use cofit_regression::Work;
use tokio::sync::oneshot;

use super::crashes::Losses;
use super::queue::Lane;
use super::worker_state::WorkerState;
use super::{SharedModel, SiteManifest};
use cofit_worker::messages::{ChunkQuery, FitTask, PinnedChunk, TaskOutput, Urgency};

/// A query about a chunk of this many samples takes a whole slot. Derived: it reads about 10 MB.
const FULL_QUERY_SAMPLES: f64 = 200_000.0;
/// The least that a query takes of a slot, since much of a small one's cost is fixed.
const MIN_SHARE_OF_SLOT: f64 = 1.0 / 16.0;

/// A task that has been submitted and has no result yet.
pub(super) struct PendingTask {
    /// Lower values run first, so that batches in progress finish before new ones start.
    pub priority: u64,
    pub chunk: PinnedChunk,
    pub kind: TaskKind,
    /// Receives the result. Dropping the receiver cancels the task.
    pub reply: oneshot::Sender<TaskOutput>,
    pub losses: Losses,
}

/// Returns how many of the first `tasks` make the next request to `worker`, and the bytes of that request
/// with its reply. The first task is taken whatever its size.
pub(super) fn next_request<'a>(
    tasks: impl Iterator<Item = &'a PendingTask>,
    worker: &WorkerState,
) -> (usize, usize) {
    let (mut count, mut bytes, mut has_suspect) = (0, 0, false);
    for task in tasks {
        let with_it = bytes + task.kind.exchange_bytes(worker.store.inventory.sample_ids.len());
        has_suspect |= task.losses.is_suspect();
        if count > 0 && (has_suspect || with_it > worker.max_request_bytes()) {
            break;
        }
        (count, bytes) = (count + 1, with_it);
    }
    (count, bytes)
}

/// What a task computes.
pub(super) enum TaskKind {
    /// The answer to a query about the chunk.
    Describe(ChunkQuery),
    /// The partial sums of `task`, which are cached under `key`.
    Fit { task: FitTask<Arc<SharedModel>>, urgency: Urgency, key: Digest },
}

impl TaskKind {
    pub(super) fn lane(&self) -> Lane {
        match *self {
            Self::Describe(ChunkQuery::Copy(_)) => Lane::Copies,
            Self::Describe(_) => Lane::Queries,
            Self::Fit { urgency, .. } => Lane::Fits(urgency),
        }
    }

    /// Returns roughly how much memory the task and its output take, in a store of `samples`.
    fn exchange_bytes(&self, samples: usize) -> usize {
        match self {
            Self::Fit { task, .. } => task.task.exchange_bytes(task.design.model.shape()),
            Self::Describe(ChunkQuery::Matrix(query)) => query.exchange_bytes(),
            Self::Describe(ChunkQuery::Copy(variants)) => variants.len() * samples,
            Self::Describe(ChunkQuery::Carriers(of)) => {
                of.len() * samples * size_of::<(u32, f64)>()
            }
            Self::Describe(_) => samples * size_of::<f64>(),
        }
    }

    /// Returns the fraction of a worker's slot that a query takes, in a store of `samples`.
    ///
    /// A small store answers a pass's query far sooner than the next can arrive, so many must be waiting.
    pub(super) fn share_of_slot(&self, samples: usize) -> f64 {
        use ChunkQuery::{Checksums, Linkage, MissingCalls, Summary};
        match self {
            Self::Describe(Summary { .. } | Linkage(_) | MissingCalls | Checksums) => {
                (samples as f64 / FULL_QUERY_SAMPLES).clamp(MIN_SHARE_OF_SLOT, 1.0)
            }
            _ => 1.0,
        }
    }

    /// Returns the work of a long scan's fit. Only that is ever done before it is asked for.
    pub(super) fn bulk_work(&self) -> Option<&Work> {
        match self {
            Self::Fit { task, urgency: Urgency::Bulk, .. } => Some(task.task.work()),
            _ => None,
        }
    }

    pub(super) fn fit(&self) -> Option<&FitTask<Arc<SharedModel>>> {
        if let Self::Fit { task, .. } = self { Some(task) } else { None }
    }

    /// Returns whether `output` has the kind and the size that this task asks for.
    pub(super) fn accepts(&self, output: &TaskOutput, manifest: Option<&SiteManifest>) -> bool {
        match (self, output) {
            (Self::Describe(ChunkQuery::Survey(..)), TaskOutput::Survey(_))
            | (Self::Describe(ChunkQuery::List(..)), TaskOutput::List(_))
            | (Self::Describe(ChunkQuery::MissingCalls), TaskOutput::MissingCalls(_))
            | (Self::Describe(ChunkQuery::Checksums), TaskOutput::Checksums(_))
            | (Self::Describe(ChunkQuery::Copy(_)), TaskOutput::Copy(_))
            | (Self::Describe(ChunkQuery::Summary { .. }), TaskOutput::Summary(_)) => true,
            (Self::Describe(ChunkQuery::Linkage(variants)), TaskOutput::Linkage(measured)) => {
                measured.fits(variants)
            }
            (Self::Describe(ChunkQuery::Matrix(query)), TaskOutput::Matrix(answer)) => {
                query.accepts(answer)
            }
            (Self::Describe(ChunkQuery::Carriers(variants)), TaskOutput::Carriers(all)) => {
                all.len() == variants.len()
                    && manifest
                        .is_some_and(|it| all.iter().all(|one| one.is_possible(it.samples.len())))
            }
            (Self::Describe(ChunkQuery::Dosages(_)), TaskOutput::Dosages(dosages)) => {
                dosages.iter().all(|dosage| dosage.is_nan() || (0.0..=2.0).contains(dosage))
                    && manifest.is_some_and(|manifest| manifest.samples.len() == dosages.len())
            }
            (Self::Fit { task: FitTask { design, task }, .. }, TaskOutput::Partials(sums)) => {
                sums.answers(task, design.model.shape())
            }
            _ => false,
        }
    }
}
