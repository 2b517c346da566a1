//! Work stealing between shards: a worker that is ahead borrows a chunk from one that is behind.
//!
//! The chunk travels from its holder through the gateway, in pieces, since workers cannot reach each other. The
//! borrower keeps it in memory, so one copy serves all of a batch's later tasks. A loan only adds a
//! worker that may run the chunk's tasks, so a loan that fails or comes late loses nothing.
//! `journal/pricing-loans.md` has the measurements behind the constants.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cofit_core::CHUNK_VARIANTS;
use cofit_regression::{Task, Work};
use cofit_transport::Sender;
use tokio::sync::oneshot::{self, error::TryRecvError};
use tokio::time::Instant;

use super::queue::{TaskGroup, TaskQueue};
use super::task::{PendingTask, TaskKind};
use super::worker_state::WorkerState;
use cofit_importer::worker_link::WorkerId;
use cofit_worker::messages::{ChunkQuery, PinnedChunk, TaskOutput, ToWorker};

/// A worker lends only once a task has waited this long for it.
const MIN_WAIT: Duration = Duration::from_millis(100);
/// The task must also have waited for as long as this many of the borrower's requests take. Shorter
/// queues come and go by chance. Chosen at full size, in `journal/the-whole-week.md`.
const MIN_WAIT_REQUESTS: u32 = 3;
/// A borrower is lastingly ahead once it has read this many of its own chunks ahead. Until then, that is a better
/// use of its idle time, since it costs no copy. Tuned in a model.
const MIN_STOCK_CHUNKS: usize = 4;
/// One with a smaller stock borrows only after this longer wait, or from a slow holder. Its scans may be near their end.
const MIN_WAIT_REQUESTS_WITHOUT_STOCK: u32 = 12;
/// A chunk with fewer rows is quicker to fit than to copy, even if all its visits are still to come.
const MIN_LOAN_ROWS: usize = 32;
/// After its first visit, a chunk is lent only for the work of about this many second reads, as Cox scans have.
/// Its holder is likely to reach less before the copy arrives. See `journal/worker-pool.md`.
const MIN_LATE_LOAN_ROWS: f64 = 1024.0;
/// A loan must save its holder this many nanoseconds for each byte. That is twice what the copy costs the two workers.
const MIN_SAVED_NS_PER_BYTE: f64 = 3.0;
/// A row of a smaller store is priced as if it had this many samples, since much of its cost is fixed.
const MIN_PRICED_SAMPLES: usize = 20_000;
/// The most copies that are on their way at once.
const MAX_COPIES_IN_TRANSIT: usize = 8;
/// A piece of a usual chunk has at most this size, unless it is one record.
const MAX_PIECE_BYTES: u64 = 1 << 20;
/// The limit on the borrowed chunks of each of a worker's threads.
const MAX_BORROWED_BYTES_PER_THREAD: u64 = 128 << 20;
/// A borrowed chunk is released once it has not been used for this long.
const MAX_UNUSED_TIME: Duration = Duration::from_secs(30);

/// What the tasks that wait for one chunk are expected to cost.
#[derive(Clone, Copy, Default)]
pub(super) struct ChunkWork {
    rows: usize,
    /// The nanoseconds for each of the store's samples. A second read takes about one.
    ns_per_sample: f64,
    /// Whether all the chunk's reads are still to come.
    is_first_visit: bool,
}

impl ChunkWork {
    /// Prices some `tasks` by rough figures from the replay of a week. A count's includes the later reads.
    pub(super) fn of<'a>(tasks: impl Iterator<Item = &'a Task>) -> Self {
        const DECODING_NS: f64 = 0.6;
        let (mut work, mut variants) = (Self::default(), 0);
        for task in tasks {
            let rows = task.variants().len();
            let dosage_ns = match task.work() {
                Work::Count { .. } | Work::Expand(_) => 0.5,
                Work::Evaluate(_) | Work::EvaluateCox(_) => 8.0,
                _ => 1.0,
            };
            variants = variants.max(rows);
            work.rows += rows;
            work.ns_per_sample += rows as f64 * dosage_ns;
            work.is_first_visit |= matches!(task.work(), Work::Count { .. });
        }
        Self { ns_per_sample: work.ns_per_sample + variants as f64 * DECODING_NS, ..work }
    }

    /// Returns whether lending a chunk of so many `bytes` pays. A holder that is stuck loses nothing by the copy.
    fn is_worth_a_loan(self, holder: &WorkerState, bytes: u64) -> bool {
        let samples = holder.store.inventory.sample_ids.len().max(MIN_PRICED_SAMPLES);
        let pays = self.ns_per_sample * samples as f64 >= MIN_SAVED_NS_PER_BYTE * bytes as f64;
        let is_timely = self.is_first_visit || self.ns_per_sample >= MIN_LATE_LOAN_ROWS;
        self.rows >= MIN_LOAN_ROWS && (pays && is_timely || holder.is_stuck())
    }
}

/// What one holder could lend.
struct Offer {
    /// The time since which its oldest task has waited.
    due: Instant,
    /// Whether it is known to be slow or stuck.
    is_slow: bool,
    /// The number of groups that wait for it.
    groups: usize,
    /// The chunks that are worth a loan, with the best first.
    chunks: Vec<PinnedChunk>,
}

impl Offer {
    /// Returns whether the holder is far enough behind that `borrower` should take one of its chunks.
    fn is_due_for(&self, borrower: &WorkerState, now: Instant) -> bool {
        let requests = match borrower.stock() {
            Some(..MIN_STOCK_CHUNKS) if !self.is_slow => MIN_WAIT_REQUESTS_WITHOUT_STOCK,
            _ => MIN_WAIT_REQUESTS,
        };
        self.due + MIN_WAIT.max(requests * borrower.mean_latency.unwrap_or_default()) <= now
    }
}

/// A chunk that is on its way to a borrower.
struct Transfer {
    borrower: WorkerId,
    /// The pieces that have yet to be passed on.
    pieces: VecDeque<oneshot::Receiver<TaskOutput>>,
}

/// The chunks that are on their way to a borrower.
#[derive(Default)]
pub(super) struct Loans {
    in_transit: BTreeMap<PinnedChunk, Transfer>,
    /// A moving average of the sizes of the chunks that have been lent. The first loan counts as free.
    usual_bytes: Option<u64>,
}

impl Loans {
    /// Chooses a chunk for each worker that is about to run out of work, and returns the tasks that
    /// fetch those chunks. Workers must have been sent all the queued work that they can take. `work_left` returns
    /// `None` for a group whose work some worker has already done.
    pub(super) fn arrange(
        &mut self,
        workers: &BTreeMap<WorkerId, WorkerState>,
        queue: &TaskQueue,
        work_left: impl Fn(&TaskGroup) -> Option<ChunkWork>,
        now: Instant,
    ) -> Vec<PendingTask> {
        let (mut tasks, mut offers) = (Vec::new(), None);
        for (&id, borrower) in workers {
            let expected = self.in_transit.values().filter(|it| it.borrower == id).count();
            if self.in_transit.len() >= MAX_COPIES_IN_TRANSIT
                || !borrower.needs_work(expected)
                || !borrower.memory.can_borrow(expected + 1)
            {
                continue;
            }
            let offers = offers.get_or_insert_with(|| self.offers(workers, queue, &work_left));
            let is_suitable = |chunk: &PinnedChunk| {
                !borrower.can_fit(*chunk) && !borrower.failures.contains_key(chunk)
            };
            let choices = offers.iter_mut().filter(|offer| offer.is_due_for(borrower, now));
            let choices =
                choices.filter_map(|it| Some((it.chunks.iter().position(is_suitable)?, it)));
            let Some((place, offer)) = choices.max_by_key(|(_, offer)| offer.groups) else {
                continue;
            };
            let chunk = offer.chunks[place];
            offer.chunks.retain(|other| *other != chunk);
            offer.groups -= 1;
            let samples = borrower.store.inventory.sample_ids.len() as u64;
            let bytes = self.usual_bytes.unwrap_or(u64::from(CHUNK_VARIANTS) * samples);
            let (fetches, pieces): (Vec<_>, _) = fetch_in_pieces(chunk, bytes).unzip();
            tasks.extend(fetches);
            self.in_transit.insert(chunk, Transfer { borrower: id, pieces });
        }
        tasks
    }

    /// Returns what each holder could lend. A chunk that has been lent waits for its borrower instead, unless that
    /// one is stuck.
    fn offers(
        &self,
        workers: &BTreeMap<WorkerId, WorkerState>,
        queue: &TaskQueue,
        work_left: impl Fn(&TaskGroup) -> Option<ChunkWork>,
    ) -> Vec<Offer> {
        let mut queues = BTreeMap::<_, Vec<_>>::new();
        for entry @ (TaskGroup { chunk, .. }, _) in queue.fits() {
            let is_lent = self.in_transit.contains_key(chunk)
                || workers.values().any(|one| one.borrowed.contains(*chunk) && !one.is_stuck());
            let holder = workers.iter().find(|(_, one)| one.stores(*chunk));
            if let Some((&holder, _)) = holder.filter(|_| !is_lent) {
                queues.entry(holder).or_default().push(entry);
            }
        }
        let offer = |(id, waiting): (WorkerId, Vec<&(TaskGroup, Instant)>)| {
            let (holder, bytes) = (&workers[&id], self.usual_bytes.unwrap_or(0));
            let mut worthy = Vec::from_iter(waiting.iter().filter_map(|(group, _)| {
                Some((
                    work_left(group).filter(|it| it.is_worth_a_loan(holder, bytes))?,
                    group.chunk,
                ))
            }));
            // A first visit has the most work for each byte. The oldest batch's later visits follow soonest, before the
            // borrower needs the room. A stuck holder will not do the later visits either.
            worthy.sort_by_key(|(work, _)| !work.is_first_visit && !holder.is_stuck());
            Some(Offer {
                due: waiting.iter().map(|&&(_, due)| due).min()?,
                is_slow: holder.is_slow || holder.is_stuck(),
                groups: waiting.len(),
                chunks: worthy.into_iter().map(|(_, chunk)| chunk).collect(),
            })
        };
        queues.into_iter().filter_map(offer).collect()
    }

    /// Passes on the pieces that have arrived, and gives up the copies that nobody can send or receive.
    pub(super) fn forward(&mut self, workers: &mut BTreeMap<WorkerId, WorkerState>, now: Instant) {
        self.in_transit.retain(|&chunk, Transfer { borrower, pieces }| {
            let can_send = |it: &WorkerState| it.stores(chunk) && !it.failures.contains_key(&chunk);
            let is_held = workers.values().any(can_send);
            let Some(borrower) = workers.get_mut(borrower) else { return false };
            while let Some(next) = pieces.front_mut() {
                match next.try_recv() {
                    Ok(TaskOutput::Copy(piece)) => {
                        pieces.pop_front();
                        let bytes = piece.chunk_bytes.min(u32::MAX.into());
                        self.usual_bytes =
                            Some((31 * self.usual_bytes.unwrap_or(bytes) + bytes) / 32);
                        BorrowedChunks::note_piece(borrower, chunk, bytes, pieces.is_empty(), now);
                        borrower.sender.send(&ToWorker::Lend(chunk, piece));
                    }
                    Err(TryRecvError::Empty) if is_held => return true,
                    _ => {
                        borrower.borrowed.release(&borrower.sender, chunk);
                        break;
                    }
                }
            }
            false
        });
    }
}

/// Returns the tasks that fetch a chunk of about so many `bytes`, each with a receiver of its piece.
fn fetch_in_pieces(
    chunk: PinnedChunk,
    bytes: u64,
) -> impl Iterator<Item = (PendingTask, oneshot::Receiver<TaskOutput>)> {
    let all = u64::from(CHUNK_VARIANTS);
    let variants = (all * MAX_PIECE_BYTES / bytes.max(1)).clamp(1, all) as u32;
    let starts = (chunk.number * CHUNK_VARIANTS..).take(CHUNK_VARIANTS as usize);
    starts.step_by(variants as usize).map(move |start| {
        let (reply, piece) = oneshot::channel();
        let kind = TaskKind::Describe(ChunkQuery::Copy(start..start.saturating_add(variants)));
        (PendingTask { priority: u64::MAX, chunk, kind, reply, losses: Default::default() }, piece)
    })
}

/// The chunks of which one worker has been sent some or all pieces.
#[derive(Default)]
pub(super) struct BorrowedChunks(BTreeMap<PinnedChunk, Loan>);

struct Loan {
    /// When a piece or a task was last sent.
    used: Instant,
    bytes: u64,
    is_whole: bool,
}

impl BorrowedChunks {
    /// Returns whether the worker has been sent all of `chunk`.
    pub(super) fn contains(&self, chunk: PinnedChunk) -> bool {
        self.0.get(&chunk).is_some_and(|loan| loan.is_whole)
    }

    /// Notes that a task on `chunk` has been sent.
    pub(super) fn touch(&mut self, chunk: PinnedChunk, now: Instant) {
        self.0.entry(chunk).and_modify(|loan| loan.used = now);
    }

    /// Notes that `worker` is about to be sent a piece of a chunk of so many `bytes`, and makes room for that chunk.
    /// The least recently used go first, but last those whose first reads the worker has yet to hand over.
    fn note_piece(
        worker: &mut WorkerState,
        chunk: PinnedChunk,
        bytes: u64,
        is_last: bool,
        now: Instant,
    ) {
        let WorkerState { borrowed, sender, counted, threads, memory, .. } = worker;
        borrowed.0.insert(chunk, Loan { used: now, bytes, is_whole: is_last });
        let limit =
            (u64::from(*threads) * MAX_BORROWED_BYTES_PER_THREAD).min(memory.loan_bytes as u64);
        while borrowed.0.values().map(|loan| loan.bytes).sum::<u64>() > limit
            && let Some((&oldest, _)) = (borrowed.0.iter())
                .filter(|(other, loan)| loan.is_whole && **other != chunk)
                .min_by_key(|(other, loan)| (counted.contains_key(&other.number), loan.used))
        {
            borrowed.release(sender, oldest);
        }
        metrics::counter!("cofit_chunks_lent_total").increment(is_last.into());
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
        let is_unused = |loan: &Loan| loan.is_whole && loan.used + MAX_UNUSED_TIME < now;
        for (chunk, _) in self.0.extract_if(.., |_, loan| is_unused(loan)) {
            worker.send(&ToWorker::Release(chunk));
        }
    }
}
