//! Executes a worker's requests: reads the chunks, runs the kernels on a bounded number of threads,
//! and repairs a chunk that cannot be read.

mod idle_time;

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use cofit_core::VariantIndex;
use cofit_genotypes::{Chunk, Store};
use cofit_kernels::Scratch;
use tokio::sync::{AcquireError, Semaphore, SemaphorePermit, oneshot, watch};
use tokio::time::timeout;

use super::chunk_cache::ChunkCache;
use super::chunk_source::ChunkSource;
use super::designs::{Designs, HeldDesign, ResolvedTask};
use super::fused_run::{QueuedFit, run_fused};
use super::messages::{
    ChunkQuery, PinnedChunk, RequestId, TaskOutput, Urgency, WorkerResponse, weighted_rows,
};
use super::precedence::Rank;
use super::read_ahead::ReadAhead;
use super::run_queue::{RunQueue, Ticket};
use crate::BoxError;
use cofit_importer::StoreImporter;
use cofit_transport::blocking::{DedicatedThread, run_blocking};

/// The number of locks over which the chunk numbers are spread.
const READ_LOCK_STRIPES: usize = 1024;
/// Up to this many variants are read by the thread that computes them, because waking another
/// thread costs more than the read. Tuned by the workers' CPU time, which it lowered by 3 to 7%.
const MAX_INLINE_READ_VARIANTS: usize = 8;
/// So are up to this many dosages of a chunk that has been counted, which is then in the page cache.
const MAX_INLINE_READ_DOSAGES: usize = 1 << 21;
/// How long a request for few rows waits before it interrupts the bulk. A longer wait saves processor time, and
/// makes jobs longer. Tuned in `journal/shorter-jobs.md`.
const MAX_FUSION_WAIT: Duration = Duration::from_millis(400);

/// The state that all requests on one link to the gateway share.
pub(crate) struct WorkerContext {
    pub source: ChunkSource,
    threads: usize,
    bulk: Lane,
    /// Look-ups run beside the long scans, so that they never wait for a whole chunk's arithmetic.
    look_ups: Lane,
    /// So do the last few rows of the long scans' jobs.
    few_rows: Lane,
    chunk_cache: Mutex<ChunkCache>,
    /// Locks striped by chunk number, so that concurrent requests for one chunk wait for one read.
    read_locks: Vec<tokio::sync::Mutex<()>>,
    read_ahead: Arc<ReadAhead>,
    /// Tells the readers that a long scan has been given sums, so that there may be more to read ahead.
    progress: watch::Sender<()>,
}

/// The requests of one urgency that wait, and the threads that compute them.
struct Lane {
    rank: Rank,
    /// The idle threads for the kernels, each with its working memory. The last is the most recently used.
    idle_threads: Mutex<Vec<(DedicatedThread, Scratch)>>,
    /// Has one permit for each thread that may compute.
    thread_permits: Semaphore,
    run_queue: Mutex<RunQueue<(ChunkRecords, QueuedFit)>>,
}

impl Lane {
    fn new(rank: Rank, threads: u32) -> Self {
        let (idle_threads, run_queue) = Default::default();
        Self { rank, idle_threads, thread_permits: Semaphore::new(threads as usize), run_queue }
    }

    fn run_queue(&self) -> MutexGuard<'_, RunQueue<(ChunkRecords, QueuedFit)>> {
        self.run_queue.lock().expect("no holder panicked")
    }
}

/// What a request asks for, with its design ids resolved.
pub(crate) enum RequestKind {
    /// Some tasks, with their chunk if this worker has borrowed it.
    Fit(Urgency, Vec<ResolvedTask>, Option<Arc<Chunk>>),
    Describe(ChunkQuery),
}

impl WorkerContext {
    /// Creates the context of a worker that computes on `threads` threads.
    pub(crate) fn new(
        store: Store,
        importer: Option<Arc<StoreImporter>>,
        threads: u32,
        read_ahead: Arc<ReadAhead>,
    ) -> Self {
        Self {
            source: ChunkSource::new(store, importer),
            threads: threads as usize,
            bulk: Lane::new(Rank::Bulk, threads),
            look_ups: Lane::new(Rank::LookUp, threads),
            few_rows: Lane::new(Rank::FewRows, threads),
            chunk_cache: Mutex::default(),
            read_locks: (0..READ_LOCK_STRIPES).map(|_| Default::default()).collect(),
            read_ahead,
            progress: watch::Sender::default(),
        }
    }

    async fn read_lock(&self, chunk: PinnedChunk) -> tokio::sync::MutexGuard<'_, ()> {
        self.read_locks[chunk.number as usize % READ_LOCK_STRIPES].lock().await
    }

    /// Runs kernels on the most recently used idle thread, or on a new one. The caller must hold a permit of `lane`.
    async fn compute<T: Send + 'static>(
        &self,
        lane: &Lane,
        work: impl FnOnce(&mut Scratch) -> T + Send + 'static,
    ) -> T {
        let idle_threads = || lane.idle_threads.lock().expect("no holder panicked");
        let (mut thread, mut scratch) = idle_threads().pop().unwrap_or_default();
        let (precedence, rank) = (self.read_ahead.turns.precedence.clone(), lane.rank);
        let work = move || (precedence.run(rank, || work(&mut scratch)), scratch);
        let (result, scratch) = thread.run(work).await;
        idle_threads().push((thread, scratch));
        result
    }

    fn chunk_cache(&self) -> MutexGuard<'_, ChunkCache> {
        self.chunk_cache.lock().expect("no holder panicked")
    }

    /// Fits the chunk cache beside `designs`, so that both take at most `max_bytes`.
    pub(crate) fn resize_cache(&self, max_bytes: usize, designs: &Designs) {
        self.chunk_cache().resize(self.threads, designs.count(), designs.memory_bytes(), max_bytes);
    }

    /// Returns the `wanted` variants of a chunk, from the cache or else from the store.
    ///
    /// Reading takes no thread permit, so the disk works while all the threads compute.
    async fn fetch(
        self: &Arc<Self>,
        pinned: PinnedChunk,
        wanted: Vec<VariantIndex>,
    ) -> Result<Arc<Chunk>, BoxError> {
        let _guard = self.read_lock(pinned).await;
        if let Some(chunk) = self.chunk_cache().get(pinned, &wanted) {
            return Ok(chunk);
        }
        let (context, variants) = (self.clone(), wanted.len());
        let chunk = Arc::new(run_blocking(move || context.source.read(pinned, &wanted)).await?);
        self.chunk_cache().insert(pinned, &chunk, variants);
        Ok(chunk)
    }

    /// Executes one request. If it fails and this worker has an importer, the chunk is checked and
    /// repaired before the error is returned, so that a retry can succeed.
    pub(crate) async fn execute(
        self: Arc<Self>,
        request: RequestId,
        chunk: PinnedChunk,
        kind: RequestKind,
    ) -> WorkerResponse {
        let _turn = self.read_ahead.turns.begin_request();
        let (mut read_ahead, mut was_read) = (None, false);
        let mut outputs = match kind {
            RequestKind::Fit(Urgency::Bulk, tasks, borrowed) => {
                was_read = self.read_ahead.knows(chunk, &tasks);
                read_ahead = tasks.first().and_then(|it| self.read_ahead.span(it.design.id));
                self.fit_or_recall(chunk, borrowed, tasks).await
            }
            RequestKind::Fit(urgency, tasks, borrowed) => {
                self.fit(chunk, borrowed, urgency, tasks).await
            }
            RequestKind::Describe(query) => self.describe(chunk, query).await,
        };
        let outcome = if outputs.is_ok() { "done" } else { "failed" };
        metrics::counter!("cofit_worker_requests_total", "outcome" => outcome).increment(1);
        if let (Err(_), Some(importer)) =
            (&outputs, self.source.importer.clone().filter(|_| self.source.stores(chunk)))
        {
            let repaired = run_blocking(move || importer.repair(chunk.number)).await;
            outputs = repaired.map_err(BoxError::from).and(outputs);
        }
        let outputs = outputs.map_err(|error| error.to_string());
        WorkerResponse { request, outputs, read_ahead, shows_speed: !was_read }
    }

    /// Prepares a design that has just arrived, while the gateway builds its other models.
    pub(crate) async fn prepare(self: Arc<Self>, design: Arc<HeldDesign>) {
        let _turn = self.read_ahead.turns.begin_request();
        let _permit = self.bulk.thread_permits.acquire().await;
        self.compute(&self.bulk, move |_| design.prepare_early()).await;
    }

    /// Does what [`Self::fit`] does, for those of a long scan's tasks that were not read ahead.
    async fn fit_or_recall(
        self: &Arc<Self>,
        chunk: PinnedChunk,
        borrowed: Option<Arc<Chunk>>,
        mut tasks: Vec<ResolvedTask>,
    ) -> Result<Vec<TaskOutput>, BoxError> {
        let known = self.take_up_reads(chunk, &mut tasks).await?;
        let mut rest = match tasks.is_empty() {
            true => Vec::new().into_iter(),
            false => self.fit(chunk, borrowed, Urgency::Bulk, tasks).await?.into_iter(),
        };
        self.progress.send_replace(());
        Ok(known.into_iter().filter_map(|output| output.or_else(|| rest.next())).collect())
    }

    async fn describe(
        self: &Arc<Self>,
        chunk: PinnedChunk,
        query: ChunkQuery,
    ) -> Result<Vec<TaskOutput>, BoxError> {
        let _permit = self.bulk.thread_permits.acquire_many(query.computes().into()).await?;
        let context = self.clone();
        Ok(vec![run_blocking(move || query.answer(&context.source, chunk)).await?])
    }

    /// Queues `tasks` for a fused run, and waits for their partial sums.
    async fn fit(
        self: &Arc<Self>,
        chunk: PinnedChunk,
        borrowed: Option<Arc<Chunk>>,
        urgency: Urgency,
        tasks: Vec<ResolvedTask>,
    ) -> Result<Vec<TaskOutput>, BoxError> {
        let (reply, mut answer) = oneshot::channel();
        let request = QueuedFit::new(chunk, tasks, reply);
        if let Some(outputs) = request.known_outputs() {
            return Ok(outputs);
        }
        let wanted = request.wanted();
        let (variants, samples) = (wanted.len(), self.source.store.inventory().sample_ids.len());
        let is_quick = variants <= MAX_INLINE_READ_VARIANTS
            || variants * samples <= MAX_INLINE_READ_DOSAGES && !request.counts();
        let records = if let Some(borrowed) = borrowed {
            ChunkRecords::Read(borrowed)
        } else if !is_quick || !self.source.stores(chunk) {
            ChunkRecords::Read(self.fetch(chunk, wanted).await?)
        } else {
            let cached = self.chunk_cache().get(chunk, &wanted);
            cached.map_or(ChunkRecords::Unread(chunk, wanted), ChunkRecords::Read)
        };
        let lane = match urgency {
            Urgency::LookUp => &self.look_ups,
            Urgency::FewRows => &self.few_rows,
            Urgency::Bulk | Urgency::Deferred => &self.bulk,
        };
        // A run takes at most half of the requests in flight, so that the next need not wait for more.
        let size = variants.min(2 * weighted_rows(request.rows(), samples));
        let ticket = lane.run_queue().push(size, (records, request));
        // An earlier request's run may take this one along. Its response must then not wait for a thread.
        tokio::select! {
            biased;
            outputs = &mut answer => return Ok(outputs??),
            permit = self.thread_for(lane) => self.run_group(lane, ticket, permit?).await,
        }
        Ok(answer.await??)
    }

    /// Waits for the right to compute in `lane`.
    ///
    /// A request for few rows first queues with the bulk for a while, so that others can join its run.
    async fn thread_for<'a>(&'a self, lane: &'a Lane) -> Result<SemaphorePermit<'a>, AcquireError> {
        if matches!(lane.rank, Rank::FewRows)
            && let Ok(permit) = timeout(MAX_FUSION_WAIT, self.bulk.thread_permits.acquire()).await
        {
            return permit;
        }
        lane.thread_permits.acquire().await
    }

    /// Computes the request with this `ticket` together with some later ones, unless another run has taken it.
    ///
    /// The results are handed over here, and not by the computing thread, so that their responses share a packet.
    async fn run_group(self: &Arc<Self>, lane: &Lane, ticket: Ticket, permit: SemaphorePermit<'_>) {
        let (context, group) = (self.clone(), lane.run_queue().pop_group(ticket, self.threads));
        if group.is_empty() {
            return;
        }
        let results = self.compute(lane, move |scratch| {
            let group = group.into_iter().filter_map(|request| context.read(request));
            run_fused(group.collect(), scratch)
        });
        let results = results.await;
        drop(permit);
        results.into_iter().for_each(|(reply, outputs)| drop(reply.send(outputs)));
    }

    /// Reads a request's records if they are still unread. If that fails, the request is sent the
    /// error and this returns `None`.
    fn read(
        &self,
        (records, request): (ChunkRecords, QueuedFit),
    ) -> Option<(Arc<Chunk>, QueuedFit)> {
        let read = match records {
            ChunkRecords::Read(chunk) => Ok(chunk),
            ChunkRecords::Unread(chunk, wanted) => self
                .source
                .store
                .read(chunk.number, &wanted)
                .map(|it| it.hiding(chunk.hidden).into()),
        };
        match read {
            Ok(chunk) => return Some((chunk, request)),
            Err(error) => drop(request.reply.send(Err(error.into()))),
        }
        None
    }
}

/// The genotype records that a queued request needs.
enum ChunkRecords {
    Read(Arc<Chunk>),
    /// A stored chunk and a few of its variants, which the computing thread will read.
    Unread(PinnedChunk, Vec<VariantIndex>),
}
