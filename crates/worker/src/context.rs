//! Executes a worker's requests: reads the chunks, runs the kernels on a bounded number of threads,
//! and repairs a chunk that cannot be read.

mod idle_time;
mod query_runs;

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use cofit_core::VariantIndex;
use cofit_genotypes::{Chunk, Store, StoreError};
use cofit_kernels::{PreparedDesign, Scratch};
use tokio::sync::{AcquireError, Semaphore, SemaphorePermit, oneshot, watch};
use tokio::time::timeout;

use super::chunk_cache::ChunkCache;
use super::chunk_source::ChunkSource;
use super::designs::{HeldDesign, ResolvedTask};
use super::fused_run::{QueuedFit, designs, next_piece, piece_bytes, run_piece};
use super::memory_budget::{Cache, Cost, MemoryBudget, Reservation, Stage};
use super::memory_needs::StoreSize;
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
/// A run is divided if it would take more than one part in this many of a thread's share of the memory.
const RUN_PARTS: usize = 4;

/// The state that all requests on one link to the gateway share.
pub(crate) struct WorkerContext {
    pub source: ChunkSource,
    store_size: StoreSize,
    memory: Arc<MemoryBudget>,
    threads: usize,
    bulk: Lane,
    /// Look-ups run beside the long scans, so that they never wait for a whole chunk's arithmetic.
    look_ups: Lane,
    /// So do the last few rows of the long scans' jobs.
    few_rows: Lane,
    queries: query_runs::QueryQueue,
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
    run_queue: Mutex<RunQueue<QueuedFit>>,
}

impl Lane {
    fn new(rank: Rank, threads: u32) -> Self {
        let (idle_threads, run_queue) = Default::default();
        Self { rank, idle_threads, thread_permits: Semaphore::new(threads as usize), run_queue }
    }

    fn run_queue(&self) -> MutexGuard<'_, RunQueue<QueuedFit>> {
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
        memory: &Arc<MemoryBudget>,
    ) -> Arc<Self> {
        let context = Arc::new(Self {
            store_size: StoreSize::of(&store),
            memory: memory.clone(),
            source: ChunkSource::new(store, importer),
            threads: threads as usize,
            bulk: Lane::new(Rank::Bulk, threads),
            look_ups: Lane::new(Rank::LookUp, threads),
            few_rows: Lane::new(Rank::FewRows, threads),
            queries: Default::default(),
            chunk_cache: ChunkCache::new(threads as usize, memory.limit_bytes).into(),
            read_locks: (0..READ_LOCK_STRIPES).map(|_| Default::default()).collect(),
            read_ahead,
            progress: watch::Sender::default(),
        });
        memory.register(&context);
        context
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

    /// Notes that the worker holds the designs of so many `scans`.
    pub(crate) fn note_scans(&self, scans: usize) {
        let mut cache = self.chunk_cache();
        cache.is_enabled = scans > 1;
        while !cache.is_enabled && cache.evict() {}
    }

    /// Returns the `wanted` variants of a chunk, from the cache or else from the store.
    ///
    /// Reading takes no thread permit, so the disk works while all the threads compute. The caller must
    /// have reserved the memory.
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
        self.prepare_if_room(&self.bulk, design).await;
    }

    /// Prepares a design, unless others would have to make way. The caller must hold a permit of `lane`.
    async fn prepare_if_room(&self, lane: &Lane, design: Arc<HeldDesign>) {
        let reserve = || self.memory.try_reserve(Stage::Run, design.size().preparation_bytes(0), 0);
        if let Some(reservation) = design.kept().is_none().then(reserve).flatten() {
            self.compute(lane, move |_| drop((design.prepared(), reservation))).await;
        }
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
        if let ChunkQuery::Summary { .. } | ChunkQuery::Linkage(_) | ChunkQuery::MissingCalls =
            query
        {
            return Ok(vec![self.answer_in_run(chunk, query).await?]);
        }
        let _permit = self.bulk.thread_permits.acquire_many(query.computes().into()).await?;
        let bytes = query.working_bytes(self.store_size, self.source.store.inventory().variants);
        let (context, reservation) =
            (self.clone(), self.memory.run_turn().await.reserve(bytes).await);
        let answer = move || (query.answer(&context.source, chunk), drop(reservation)).0;
        Ok(vec![run_blocking(answer).await?])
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
        let mut request = QueuedFit::new(chunk, tasks, reply);
        if let Some(outputs) = request.known_outputs() {
            return Ok(outputs);
        }
        let wanted = request.wanted();
        let (variants, samples) = (wanted.len(), self.source.store.inventory().sample_ids.len());
        let is_quick = variants <= MAX_INLINE_READ_VARIANTS
            || variants * samples <= MAX_INLINE_READ_DOSAGES && !request.counts();
        let mut reservation = None;
        if borrowed.is_some() || !is_quick || !self.source.stores(chunk) {
            let bytes = if borrowed.is_some() { 0 } else { self.store_size.read_bytes(variants) };
            let run_bytes = request.least_run_bytes(self.store_size);
            let reservation = reservation.insert(self.memory.reserve_read(bytes, run_bytes).await);
            request.records = Some(match borrowed {
                Some(borrowed) => borrowed,
                None => self.fetch(chunk, wanted).await?,
            });
            reservation.mark_allocated();
        }
        let lane = match urgency {
            Urgency::LookUp => &self.look_ups,
            Urgency::FewRows => &self.few_rows,
            Urgency::Bulk | Urgency::Deferred => &self.bulk,
        };
        // A run takes at most half of the requests in flight, so that the next need not wait for more.
        let size = variants.min(2 * weighted_rows(request.rows(), samples));
        let ticket = lane.run_queue().push(size, request);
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
        let (mut group, mut results) =
            (lane.run_queue().pop_group(ticket, self.threads), Vec::new());
        let unprepared = Vec::from_iter(designs(&group).filter(|it| it.kept().is_none()).cloned());
        for design in unprepared {
            self.prepare_if_room(lane, design).await;
        }
        while !group.is_empty() {
            let (prepared, reservation) = self.reserve_piece(&group).await;
            let context = self.clone();
            let work = move |scratch: &mut _| {
                let read = |chunk, wanted: &_| context.read_at_once(chunk, wanted);
                let done = run_piece(&mut group, prepared, read, scratch);
                drop(reservation);
                (group, done)
            };
            let done;
            (group, done) = self.compute(lane, work).await;
            results.extend(done);
        }
        drop(permit);
        results.into_iter().for_each(|(reply, outputs)| drop(reply.send(outputs)));
    }

    /// Reserves the memory for the first tasks of a `group`, and returns the design of each. If there is none, the
    /// reservation is for the first task alone, and for preparing its design.
    async fn reserve_piece(&self, group: &[QueuedFit]) -> (Vec<Arc<PreparedDesign>>, Reservation) {
        let (turn, store) = (self.memory.run_turn().await, self.store_size);
        let first = designs(group).next().map(|design| (design.size(), design.kept()));
        if let Some((size, None)) = first {
            let bytes = size.preparation_bytes(piece_bytes(group, 1, store));
            return (Vec::new(), turn.reserve(bytes).await);
        }
        // Only the first design is held meanwhile, so the piece ends before any other that has to make way.
        let max_bytes = self.memory.limit_bytes / (RUN_PARTS * self.threads);
        let (count, bytes) = next_piece(group, store, max_bytes);
        let reservation = turn.reserve(bytes).await;
        (designs(group).take(count).map_while(|design| design.kept()).collect(), reservation)
    }

    /// Returns a few `wanted` variants of a stored chunk. This blocks the thread.
    fn read_at_once(
        &self,
        chunk: PinnedChunk,
        wanted: &[VariantIndex],
    ) -> Result<Arc<Chunk>, StoreError> {
        let cached = self.chunk_cache().get(chunk, wanted);
        let read = || Ok(self.source.store.read(chunk.number, wanted)?.hiding(chunk.hidden).into());
        cached.map_or_else(read, Ok)
    }
}

impl Cache for WorkerContext {
    fn evict(&self, cost: Cost) -> bool {
        let has_ended_thread =
            |lane: &Lane| lane.idle_threads.lock().expect("no holder panicked").pop().is_some();
        cost == Cost::Low
            && (self.source.store.free_spare_memory()
                || self.chunk_cache().evict()
                || [&self.look_ups, &self.few_rows, &self.bulk].into_iter().any(has_ended_thread))
    }
}
