//! Work stealing between shards: an idle worker borrows a chunk for which tasks are waiting.
//!
//! The chunk travels from its holder through the gateway, since workers cannot reach each other. The
//! borrower keeps it in memory, so one copy serves all of a batch's later tasks. A loan only adds a
//! worker that may run the chunk's tasks, so a loan that fails or comes late loses nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use cofit_genotypes::EncodedChunk;
use cofit_regression::{Task, Work};
use cofit_transport::Sender;
use tokio::sync::oneshot::{self, error::TryRecvError};
use tokio::time::Instant;

use super::queue::{TaskGroup, TaskQueue};
use super::task::{PendingTask, TaskKind};
use super::worker_state::WorkerState;
use cofit_importer::worker_link::WorkerId;
use cofit_worker::messages::{ChunkQuery, PinnedChunk, TaskOutput, ToWorker};

/// A worker lends only once a task has waited this long for it, which is several times what a copy
/// takes.
const MIN_WAIT: Duration = Duration::from_millis(100);
/// The task must also have waited for as long as this many of the borrower's requests take. Shorter
/// queues come and go by chance. Chosen at full size, in `journal/the-whole-week.md`.
const MIN_WAIT_REQUESTS: u32 = 3;
/// A chunk with fewer rows is quicker to fit than to copy, even if all its visits are still to come.
const MIN_LOAN_ROWS: usize = 32;
/// After its first visit, a chunk is lent only for the work of this many second reads. Derived: a copy takes as much
/// of a lender's core as a third of them, if that core also runs its network. See `journal/worker-pool.md`.
const MIN_LATE_LOAN_ROWS: usize = 1024;
/// A Newton-Raphson step costs about as much as this many second reads.
const SECOND_READS_PER_STEP: usize = 8;
/// The most copies that are on their way at once, which limits the gateway's memory.
const MAX_COPIES_IN_TRANSIT: usize = 8;
/// The limit on the borrowed chunks of each of a worker's threads.
const MAX_BORROWED_BYTES_PER_THREAD: u64 = 128 << 20;
/// A borrowed chunk is released once it has not been used for this long.
const MAX_UNUSED_TIME: Duration = Duration::from_secs(30);

/// Returns whether lending their chunk would finish these tasks sooner. A holder that `is_stuck` loses nothing by
/// the copy.
pub(super) fn is_worth_a_loan<'a>(tasks: impl Iterator<Item = &'a Task>, is_stuck: bool) -> bool {
    let share = |task: &Task| match task.work() {
        Work::Count { .. } => MIN_LATE_LOAN_ROWS / MIN_LOAN_ROWS,
        _ if is_stuck => MIN_LATE_LOAN_ROWS / MIN_LOAN_ROWS,
        Work::Evaluate(_) | Work::EvaluateCox(_) => SECOND_READS_PER_STEP,
        _ => 1,
    };
    tasks.map(|task| share(task) * task.variants().len()).sum::<usize>() >= MIN_LATE_LOAN_ROWS
}

/// The chunks that are on their way to a borrower.
#[derive(Default)]
pub(super) struct Loans {
    in_transit: BTreeMap<PinnedChunk, (WorkerId, oneshot::Receiver<TaskOutput>)>,
}

impl Loans {
    /// Chooses a chunk for each worker that is about to run out of work, and returns the tasks that
    /// fetch those chunks. Workers must have been sent all the queued work that they can take.
    pub(super) fn arrange(
        &mut self,
        workers: &BTreeMap<WorkerId, WorkerState>,
        queue: &TaskQueue,
        is_worth_copying: impl Fn(&TaskGroup) -> bool,
        now: Instant,
    ) -> Vec<PendingTask> {
        let mut tasks = Vec::new();
        let mut queues = None;
        for (&id, borrower) in workers {
            let expected = self.in_transit.values().filter(|(to, _)| *to == id).count();
            if self.in_transit.len() >= MAX_COPIES_IN_TRANSIT || !borrower.needs_work(expected) {
                continue;
            }
            let queues = queues.get_or_insert_with(|| self.queues_by_holder(workers, queue));
            let min_wait =
                MIN_WAIT.max(MIN_WAIT_REQUESTS * borrower.mean_latency.unwrap_or_default());
            let is_suitable = |group: &&TaskGroup| {
                !borrower.can_fit(group.chunk)
                    && !borrower.failures.contains_key(&group.chunk)
                    && is_worth_copying(group)
            };
            // The newest task is taken: the holder will not reach it before the copy arrives, and its
            // chunk has the most visits left.
            let offers = queues.values().filter_map(|waiting| {
                waiting.iter().find(|(_, due)| *due + min_wait <= now)?;
                let newest = waiting.iter().map(|(group, _)| group).rfind(is_suitable)?;
                Some((waiting.len(), newest.chunk))
            });
            let Some((_, chunk)) = offers.max() else { continue };
            queues.values_mut().for_each(|it| it.retain(|(group, _)| group.chunk != chunk));
            let (reply, copy) = oneshot::channel();
            self.in_transit.insert(chunk, (id, copy));
            let kind = TaskKind::Describe(ChunkQuery::Copy);
            tasks.push(PendingTask {
                priority: u64::MAX,
                chunk,
                kind,
                reply,
                losses: Default::default(),
            });
        }
        tasks
    }

    /// Returns the queued fits that wait for each holder. A chunk that has been lent waits for its
    /// borrower instead, unless that one is stuck.
    fn queues_by_holder<'a>(
        &self,
        workers: &BTreeMap<WorkerId, WorkerState>,
        queue: &'a TaskQueue,
    ) -> BTreeMap<WorkerId, Vec<&'a (TaskGroup, Instant)>> {
        let mut queues = BTreeMap::<_, Vec<_>>::new();
        for entry @ (TaskGroup { chunk, .. }, _) in queue.fits() {
            let is_lent = self.in_transit.contains_key(chunk)
                || workers.values().any(|one| one.borrowed.contains(*chunk) && !one.is_stuck());
            let holder = workers.iter().find(|(_, one)| one.stores(*chunk));
            if let Some((&holder, _)) = holder.filter(|_| !is_lent) {
                queues.entry(holder).or_default().push(entry);
            }
        }
        queues
    }

    /// Passes on the copies that have arrived, and gives up those that nobody can send or receive.
    pub(super) fn forward(&mut self, workers: &mut BTreeMap<WorkerId, WorkerState>, now: Instant) {
        self.in_transit.retain(|&chunk, (borrower, copy)| {
            let is_held = workers.values().any(|one| one.stores(chunk));
            match (workers.get_mut(borrower), copy.try_recv()) {
                (
                    Some(WorkerState { borrowed, sender, threads, .. }),
                    Ok(TaskOutput::Copy(copy)),
                ) => {
                    borrowed.add(sender, *threads, chunk, copy, now);
                    false
                }
                (Some(_), Err(TryRecvError::Empty)) => is_held,
                _ => false,
            }
        });
    }
}

/// The chunks that one worker has borrowed, each with the time of its last use and its size.
#[derive(Default)]
pub(super) struct BorrowedChunks(BTreeMap<PinnedChunk, (Instant, u64)>);

impl BorrowedChunks {
    pub(super) fn contains(&self, chunk: PinnedChunk) -> bool {
        self.0.contains_key(&chunk)
    }

    /// Notes that a task on `chunk` has been sent.
    pub(super) fn touch(&mut self, chunk: PinnedChunk, now: Instant) {
        self.0.entry(chunk).and_modify(|(used, _)| *used = now);
    }

    /// Sends a chunk to the worker, after making room for it among the least recently used.
    fn add(
        &mut self,
        worker: &Sender,
        threads: u32,
        chunk: PinnedChunk,
        copy: Box<EncodedChunk>,
        now: Instant,
    ) {
        let room =
            (u64::from(threads) * MAX_BORROWED_BYTES_PER_THREAD).saturating_sub(copy.size_bytes());
        while self.0.values().map(|&(_, bytes)| bytes).sum::<u64>() > room
            && let Some((&oldest, _)) = self.0.iter().min_by_key(|(_, (used, _))| *used)
        {
            self.release(worker, oldest);
        }
        metrics::counter!("cofit_chunks_lent_total").increment(1);
        self.0.insert(chunk, (now, copy.size_bytes()));
        worker.send(&ToWorker::Lend(chunk, copy));
    }

    /// Tells the worker to drop `chunk`, if it has borrowed it. Returns whether it had.
    pub(super) fn release(&mut self, worker: &Sender, chunk: PinnedChunk) -> bool {
        let had = self.0.remove(&chunk).is_some();
        if had {
            worker.send(&ToWorker::Release(chunk));
        }
        had
    }

    pub(super) fn release_unused(&mut self, worker: &Sender, now: Instant) {
        for (chunk, _) in self.0.extract_if(.., |_, (used, _)| *used + MAX_UNUSED_TIME < now) {
            worker.send(&ToWorker::Release(chunk));
        }
    }
}
