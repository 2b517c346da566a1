//! A worker reads chunks of genotypes and returns unmasked partial sums to its gateway.
//!
//! It has no state that cannot be rebuilt, so it may join, leave or crash at any time. This file
//! handles the link to the gateway, and `context.rs` executes the requests that arrive on it.

mod activity;
mod borrowed;
mod chunk_cache;
mod chunk_source;
mod compressed;
mod context;
mod designs;
mod early_reads;
mod fused_run;
pub mod list_query;
pub mod matrix_query;
mod memory_budget;
pub mod memory_needs;
pub mod messages;
pub mod model_inputs;
mod precedence;
mod purging;
mod queries;
mod read_ahead;
mod run_queue;
mod store_watch;

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use cofit_genotypes::Store;
use cofit_masking::PublicKey;
use cofit_transport::{Dial, Link, handshake};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use self::activity::Activity;
use self::borrowed::Borrowed;
use self::context::{RequestKind, WorkerContext};
use self::designs::Designs;
use self::memory_budget::MemoryBudget;
use self::memory_needs::WorkerMemory;
use self::messages::{FOREIGN_STORE, ToWorker, WorkerHello, WorkerResponse};
use self::read_ahead::ReadAhead;
use self::store_watch::StoreWatch;
use cofit_importer::StoreImporter;
use cofit_importer::worker_link::{MAX_FRAME_BYTES, MAX_QUEUED_BYTES};
use cofit_transport::backoff::{Backoff, link_gauge};
use cofit_transport::blocking::run_blocking;

/// An error that is only ever logged or turned into a message.
type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// Requests and replies may take one part in this many of a worker's memory, and early reads as much again.
const MESSAGE_PARTS: usize = 8;
/// They take no more than this for each thread, which is enough to keep it busy.
const MAX_MESSAGE_BYTES_PER_THREAD: usize = 128 << 20;
/// Those of one kind may take one part in this many of that. Two kinds can be large at once, and each
/// message also has an encoded copy.
const LANE_PARTS: usize = 4;
/// How long a reply waits while the link is full.
const FULL_LINK_PAUSE: Duration = Duration::from_millis(50);

const UNKNOWN_DESIGN: &str = "the gateway named a design that it has not sent";
/// How often the worker looks for spare designs to drop, at its memory, and at its disk's room.
const SPARES_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The settings of a worker, which [`Worker::run`] starts.
pub struct Worker {
    /// The name under which the gateway reports this worker's speed. It never leaves the site.
    pub name: String,
    /// The `host:port` at which the gateway listens for its workers.
    pub gateway_address: String,
    /// The key that the gateway must prove that it holds.
    pub gateway_key: PublicKey,
    /// The directory of the genotype store.
    pub store: PathBuf,
    /// The directory for the sums that it computes ahead. The default is the store's.
    pub scratch: Option<PathBuf>,
    /// Imports and repairs the store, for a worker that has a shard on its own disk. It is `None`
    /// if the store is shared, since the gateway then maintains it.
    pub importer: Option<Arc<StoreImporter>>,
    /// The number of threads that compute at once.
    pub threads: u32,
    /// The memory within which the worker stays. Only a [counting allocator](cofit_core::allocation) lets it see what it holds.
    pub memory_bytes: usize,
}

impl Worker {
    /// Serves the gateway for ever, and connects again after any error.
    ///
    /// # Cancel safety
    ///
    /// The future may be dropped at any time. The gateway gives unanswered requests to other
    /// workers.
    pub async fn run(self, dialer: Arc<dyn Dial>) -> Infallible {
        self.keep_serving(&*dialer, &Activity::default()).await
    }

    /// Serves as [`Worker::run`] does, but returns once it has executed no request for `limit`. Time
    /// without a gateway counts too.
    pub async fn run_until_idle(self, dialer: Arc<dyn Dial>, limit: Duration) {
        let activity = Activity::default();
        tokio::select! {
            biased;
            never = self.keep_serving(&*dialer, &activity) => match never {},
            () = activity.idle_for(limit) => {}
        }
    }

    async fn keep_serving(&self, dialer: &dyn Dial, activity: &Activity) -> Infallible {
        let mut backoff = Backoff::new("gateway");
        let folder = self.scratch.as_ref().unwrap_or(&self.store).clone();
        let memory = MemoryBudget::of_process(self.memory_bytes);
        let read_ahead = ReadAhead::new(folder, self.threads as usize, &memory);
        let designs = Arc::new(Mutex::new(Designs::new(read_ahead, self.message_bytes())));
        memory.register(&designs);
        let serving = async {
            let (mut idle_tasks, mut is_imported) = (JoinSet::new(), false);
            loop {
                let Err(error) = self
                    .serve(dialer, activity, (&designs, &memory), &mut idle_tasks, &mut is_imported)
                    .await;
                designs.lock().unlink();
                backoff.wait(error.to_string()).await;
            }
        };
        let dropping_spares = async {
            loop {
                tokio::time::sleep(SPARES_CHECK_INTERVAL).await;
                designs.lock().drop_spares();
                memory.review();
            }
        };
        let making_way = async {
            loop {
                tokio::time::sleep(SPARES_CHECK_INTERVAL).await;
                let read_ahead = designs.lock().read_ahead.clone();
                run_blocking(move || read_ahead.make_way()).await;
            }
        };
        let scrubbing = async {
            if let Some(importer) = self.importer.clone() {
                importer.keep_scrubbing().await;
            }
        };
        tokio::join!(biased; serving, dropping_spares, making_way, scrubbing).0
    }

    /// Returns the memory for requests and replies.
    fn message_bytes(&self) -> usize {
        (self.memory_bytes / MESSAGE_PARTS)
            .min(MAX_MESSAGE_BYTES_PER_THREAD * self.threads as usize)
    }

    /// Connects to the gateway, and answers its requests until the link fails. The `idle_tasks` go on
    /// until the next link replaces them. `is_imported` is set once the store has been brought up to date.
    async fn serve(
        &self,
        dialer: &dyn Dial,
        activity: &Activity,
        (designs, memory): (&Mutex<Designs>, &Arc<MemoryBudget>),
        idle_tasks: &mut JoinSet<()>,
        is_imported: &mut bool,
    ) -> Result<Infallible, BoxError> {
        let mut link = dialer.dial(&self.gateway_address, self.gateway_key).await?;
        handshake(&mut link, None).await?;
        let read_ahead = designs.lock().read_ahead.clone();
        let (store, watch) = self.open_store(is_imported).await?;
        let (importer, own_memory) =
            (self.importer.clone(), WorkerMemory::new(memory.limit_bytes, &store));
        let context = WorkerContext::new(store, importer, self.threads, read_ahead.clone(), memory);
        *idle_tasks = context.use_idle_time();
        let Link { sender, mut receiver, .. } = link;
        receiver.set_frame_limit(MAX_FRAME_BYTES);
        sender.send(&WorkerHello {
            name: self.name.clone(),
            threads: self.threads,
            room: own_memory.room(self.threads as usize),
            memory: own_memory,
            lane_bytes: self.message_bytes() / LANE_PARTS,
            store: watch.identity.clone(),
            has_files: self.importer.as_ref().is_some_and(|importer| importer.has_files()),
        });

        let mut borrowed = Borrowed::default();
        let mut running = JoinSet::new();
        running.spawn(watch.clone().confirm_when_files_return());
        loop {
            context.note_scans(designs.lock().count());
            memory.trim();
            let message = tokio::select! {
                biased;
                () = watch.replaced() => return Err("its store has been imported again".into()),
                message = receiver.recv::<ToWorker>() => message?,
            };
            let (request, chunk, kind) = match message {
                ToWorker::CheckStore(request) => {
                    running.spawn(watch.clone().answer_check(request, sender.clone()));
                    continue;
                }
                ToWorker::StoreChecked { is_foreign: true, .. } => return Err(FOREIGN_STORE.into()),
                ToWorker::StoreChecked { is_foreign: false, .. } => {
                    let chunks = context.source.store.inventory().chunks.len();
                    tracing::info!(chunks, "joined the gateway");
                    link_gauge("gateway").set(1);
                    continue;
                }
                ToWorker::Keep(id, part) => {
                    let kept = designs.lock().insert(id, part);
                    kept.ok_or("the gateway sent a model without its parts, or planes that come out differently here")?;
                    if let Some(design) = designs.lock().get(id) {
                        running.spawn(context.clone().prepare(design));
                    }
                    continue;
                }
                ToWorker::Forget(id) => {
                    designs.lock().forget(id);
                    context.source.store.free_spare_memory();
                    continue;
                }
                ToWorker::Expect(id, variants, hidden) => {
                    let design = designs.lock().get(id).ok_or(UNKNOWN_DESIGN)?;
                    read_ahead.follow(design, variants, hidden);
                    continue;
                }
                ToWorker::Share(share) => {
                    *read_ahead.share.lock() = share;
                    continue;
                }
                ToWorker::Withdrawals(digest) => {
                    designs.lock().note_withdrawals(digest);
                    continue;
                }
                ToWorker::Lend(chunk, piece) => {
                    borrowed.add(&context.source.store, chunk, &piece);
                    continue;
                }
                ToWorker::StandIn(request, chunks) => {
                    context.source.store.want_rebuilt(chunks.iter().map(|it| it.digest).collect());
                    let (context, sender) = (context.clone(), sender.clone());
                    running.spawn(async move {
                        let ready =
                            run_blocking(move || context.source.prepare_to_stand_in(&chunks));
                        sender.send(&WorkerResponse::without_outputs(request, ready.await));
                    });
                    continue;
                }
                ToWorker::Release(chunk) => {
                    borrowed.remove(chunk);
                    continue;
                }
                ToWorker::Describe(request, chunk, query) => {
                    (request, chunk, RequestKind::Describe(query))
                }
                ToWorker::Fit(request, chunk, urgency, tasks) => {
                    let tasks = tasks.into_iter().map(|task| designs.lock().resolve(task));
                    let tasks = tasks.collect::<Option<_>>().ok_or(UNKNOWN_DESIGN)?;
                    (request, chunk, RequestKind::Fit(urgency, tasks, borrowed.get(chunk)))
                }
            };
            while running.try_join_next().is_some() {}
            let (context, sender, busy) = (context.clone(), sender.clone(), activity.begin());
            let watch = watch.clone();
            running.spawn(async move {
                let _busy = busy;
                let response = context.execute(request, chunk, kind).await;
                if response.outputs.is_ok() || watch.is_unchanged().await {
                    while sender.backlog_bytes() >= MAX_QUEUED_BYTES {
                        tokio::time::sleep(FULL_LINK_PAUSE).await;
                    }
                    sender.send(&response);
                }
            });
        }
    }

    /// Opens the store, after importing it if that is this worker's duty. Only the first link takes up
    /// changed files, so that a gateway's restart does not replace a store on which scans run.
    async fn open_store(
        &self,
        is_imported: &mut bool,
    ) -> Result<(Store, Arc<StoreWatch>), BoxError> {
        let (importer, folder, is_first) =
            (self.importer.clone(), self.store.clone(), !*is_imported);
        let opened = run_blocking(move || -> Result<_, BoxError> {
            match &importer {
                Some(importer) if is_first => drop(importer.import_if_stale()?),
                Some(importer) => drop(importer.import_if_lost()?),
                None => {}
            }
            let store = Store::open(&folder)?;
            let watch = StoreWatch::new(&store, folder, importer);
            Ok((store, Arc::new(watch)))
        });
        opened.await.inspect(|_| *is_imported = true)
    }
}
