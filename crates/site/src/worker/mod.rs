//! A worker reads chunks and returns plain partial sums to its gateway. It keeps nothing that
//! matters, so it may join, leave or die at any time.

mod chunk_cache;
pub mod messages;
mod run_queue;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::error::Error;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};

use cofit_core::VariantIndex;
use cofit_genotypes::{Chunk, Dosages, Store};
use cofit_kernels::{ChunkTask, KernelError, PreparedDesign, Scratch};
use cofit_masking::PublicKey;
use cofit_regression::{Partials, Task};
use cofit_transport::{Dial, Link, handshake};
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;

use self::chunk_cache::Shelf;
use self::run_queue::Waiting;
use crate::StoreImporter;
use crate::backoff::{Redial, link_gauge};
use crate::blocking::offload;
use crate::worker::messages::{
    DesignId, FRAME_LIMIT, Output, PinnedChunk, Query, ToWorker, WorkerHello, WorkerResponse,
};

type BoxError = Box<dyn Error + Send + Sync>;

const READING_LOCKS: usize = 1024;
/// So few records are read by the thread that computes, since waking another would cost more.
const FEW_VARIANTS: usize = 8;

pub struct Worker {
    pub gateway_address: String,
    pub gateway_key: PublicKey,
    pub store: PathBuf,
    /// For a worker with a shard on its own disk. A shared store is the gateway's to keep.
    pub importer: Option<Arc<StoreImporter>>,
    pub threads: u32,
}

impl Worker {
    pub async fn run(self, dialer: Arc<dyn Dial>) -> Infallible {
        let mut redial = Redial::new("gateway");
        loop {
            let Err(trouble) = self.serve(&*dialer).await;
            redial.after(trouble.to_string()).await;
        }
    }

    async fn serve(&self, dialer: &dyn Dial) -> Result<Infallible, BoxError> {
        let mut link = dialer.dial(&self.gateway_address, self.gateway_key).await?;
        handshake(&mut link, None).await?;
        let bench = Arc::new(self.set_up().await?);
        let Link { sender, mut receiver, .. } = link;
        receiver.set_frame_limit(FRAME_LIMIT);
        sender.send(&WorkerHello {
            threads: self.threads,
            inventory: bench.store.inventory().clone(),
        });
        tracing::info!(chunks = bench.store.inventory().chunks.len(), "joined the gateway");
        link_gauge("gateway").set(1);

        let mut designs = BTreeMap::new();
        let mut orders = JoinSet::new();
        loop {
            let (order, chunk, work) = match receiver.recv::<ToWorker>().await? {
                ToWorker::Design(id, design) => {
                    designs.insert(id, Arc::new(offload(|| PreparedDesign::new(*design)).await));
                    bench.make_room(self.threads, &designs);
                    continue;
                }
                ToWorker::Forget(id) => {
                    designs.remove(&id);
                    bench.make_room(self.threads, &designs);
                    continue;
                }
                ToWorker::Describe(order, chunk, query) => (order, chunk, Order::Describe(query)),
                ToWorker::Fit(order, chunk, tasks) => {
                    let work =
                        tasks.into_iter().map(|(id, task)| Some((designs.get(&id)?.clone(), task)));
                    let work =
                        work.collect::<Option<_>>().ok_or("an order names no known design")?;
                    (order, chunk, Order::Fit(work))
                }
            };
            while orders.try_join_next().is_some() {}
            let (bench, sender) = (bench.clone(), sender.clone());
            orders.spawn(async move {
                let outputs = bench.carry_out(chunk, work).await;
                sender.send(&WorkerResponse { order, outputs });
            });
        }
    }

    async fn set_up(&self) -> Result<Bench, BoxError> {
        let (importer, path) = (self.importer.clone(), self.store.clone());
        let store = offload(move || -> Result<Store, BoxError> {
            importer.map(|importer| importer.import_if_stale()).transpose()?;
            Ok(Store::open(&path)?)
        });
        Ok(Bench {
            store: store.await?,
            importer: self.importer.clone(),
            threads: self.threads as usize,
            turns: Semaphore::new(self.threads as usize),
            waiting: Mutex::default(),
            scratches: Mutex::default(),
            shelf: Mutex::default(),
            reading: (0..READING_LOCKS).map(|_| Default::default()).collect(),
        })
    }
}

/// What a worker's orders share.
struct Bench {
    store: Store,
    importer: Option<Arc<StoreImporter>>,
    threads: usize,
    turns: Semaphore,
    waiting: Mutex<Waiting<(Records, Ready)>>,
    scratches: Mutex<Vec<Scratch>>,
    shelf: Mutex<Shelf>,
    /// By chunk number, so that orders for one chunk wait for one reading of it.
    reading: Vec<tokio::sync::Mutex<()>>,
}

type Work = Vec<(Arc<PreparedDesign>, Task)>;

enum Order {
    Fit(Work),
    Describe(Query),
}

impl Bench {
    fn shelf(&self) -> MutexGuard<'_, Shelf> {
        self.shelf.lock().expect("no holder panicked")
    }

    fn waiting(&self) -> MutexGuard<'_, Waiting<(Records, Ready)>> {
        self.waiting.lock().expect("no holder panicked")
    }

    fn make_room(&self, threads: u32, designs: &BTreeMap<DesignId, Arc<PreparedDesign>>) {
        let design_bytes = designs.values().map(|design| design.memory_bytes()).sum();
        self.shelf().resize(threads, designs.len(), design_bytes);
        self.store.free_spare_memory();
    }

    /// Reading takes no turn on a thread, so the disk works while the cores do.
    async fn fetch(
        self: &Arc<Self>,
        number: u32,
        wanted: Vec<VariantIndex>,
    ) -> Result<Arc<Chunk>, BoxError> {
        let _reading = self.reading[number as usize % READING_LOCKS].lock().await;
        if let Some(chunk) = self.shelf().find(number, &wanted) {
            return Ok(chunk);
        }
        let (bench, variants) = (self.clone(), wanted.len());
        let chunk = Arc::new(offload(move || bench.store.read(number, &wanted)).await?);
        self.shelf().keep(&chunk, variants);
        Ok(chunk)
    }

    async fn carry_out(
        self: Arc<Self>,
        chunk: PinnedChunk,
        work: Order,
    ) -> Result<Vec<Output>, String> {
        let outputs = match work {
            _ if !chunk.is_in(self.store.inventory()) => {
                Err("this worker holds other genotypes".into())
            }
            Order::Fit(work) => self.fit(chunk.number, work).await,
            Order::Describe(Query::Summary) => self.summarise(chunk.number).await,
            Order::Describe(Query::Dosages(variant)) => self.dosages(chunk.number, variant).await,
            Order::Describe(Query::Uncalled(variants)) => {
                self.uncalled(chunk.number, variants).await
            }
        };
        let outcome = if outputs.is_ok() { "done" } else { "failed" };
        metrics::counter!("cofit_worker_requests_total", "outcome" => outcome).increment(1);
        if let (Err(_), Some(importer)) = (&outputs, self.importer.clone()) {
            offload(move || importer.repair(chunk.number)).await.map_err(|e| e.to_string())?;
        }
        outputs.map_err(|trouble| trouble.to_string())
    }

    async fn summarise(self: &Arc<Self>, chunk: u32) -> Result<Vec<Output>, BoxError> {
        let bench = self.clone();
        Ok(vec![Output::Summary(offload(move || bench.store.summary(chunk)).await?)])
    }

    async fn uncalled(
        self: &Arc<Self>,
        chunk: u32,
        variants: Vec<VariantIndex>,
    ) -> Result<Vec<Output>, BoxError> {
        let bench = self.clone();
        offload(move || {
            let chunk = bench.store.read(chunk, &variants)?;
            let mut dosages = Dosages::default();
            let sets = variants
                .iter()
                .map(|&v| chunk.decode(v, &mut dosages).map(|()| dosages.missing_mask()));
            Ok(vec![Output::Uncalled(sets.collect::<Result<_, _>>()?)])
        })
        .await
    }

    async fn dosages(
        self: &Arc<Self>,
        chunk: u32,
        variant: VariantIndex,
    ) -> Result<Vec<Output>, BoxError> {
        let bench = self.clone();
        offload(move || {
            let (mut decoded, mut dosages) = (Dosages::default(), Vec::new());
            bench.store.read(chunk, &[variant])?.decode(variant, &mut decoded)?;
            decoded.to_f64(&mut dosages);
            Ok(vec![Output::Dosages(dosages)])
        })
        .await
    }

    async fn fit(self: &Arc<Self>, chunk: u32, work: Work) -> Result<Vec<Output>, BoxError> {
        let mut wanted: Vec<_> =
            work.iter().flat_map(|(_, task)| task.variants()).copied().collect();
        wanted.sort_unstable();
        wanted.dedup();
        let (variants, (reply, answer)) = (wanted.len(), oneshot::channel());
        let records = if variants > FEW_VARIANTS {
            Records::Read(self.fetch(chunk, wanted).await?)
        } else {
            let shelved = self.shelf().find(chunk, &wanted);
            shelved.map_or(Records::Unread(chunk, wanted), Records::Read)
        };
        self.waiting().push(variants, (records, Ready { work, reply }));
        self.sit().await?;
        Ok(answer.await??.into_iter().map(Output::Partials).collect())
    }

    /// Every order calls this once and it serves the oldest, so none is left waiting.
    async fn sit(self: &Arc<Self>) -> Result<(), BoxError> {
        let _turn = self.turns.acquire().await?;
        let (bench, sitting) = (self.clone(), self.waiting().next_sitting(self.threads));
        if !sitting.is_empty() {
            offload(move || {
                let scratches = || bench.scratches.lock().expect("no kernel panicked");
                let mut scratch = scratches().pop().unwrap_or_default();
                serve(
                    sitting.into_iter().filter_map(|order| bench.read(order)).collect(),
                    &mut scratch,
                );
                scratches().push(scratch);
            })
            .await;
        }
        Ok(())
    }

    fn read(&self, (records, order): (Records, Ready)) -> Option<(Arc<Chunk>, Ready)> {
        let read = match records {
            Records::Read(chunk) => Ok(chunk),
            Records::Unread(number, wanted) => self.store.read(number, &wanted).map(Arc::new),
        };
        match read {
            Ok(chunk) => return Some((chunk, order)),
            Err(error) => drop(order.reply.send(Err(error.into()))),
        }
        None
    }
}

enum Records {
    Read(Arc<Chunk>),
    Unread(u32, Vec<VariantIndex>),
}

/// An order that waits for a thread.
struct Ready {
    work: Work,
    reply: oneshot::Sender<Result<Vec<Partials>, KernelError>>,
}

fn serve(mut sitting: Vec<(Arc<Chunk>, Ready)>, scratch: &mut Scratch) {
    let mut jobs = Vec::new();
    for (chunk, order) in &sitting {
        jobs.extend(order.work.iter().map(|(design, task)| ChunkTask { chunk, design, task }));
    }
    match cofit_kernels::run_fused(&jobs, scratch) {
        Ok(answers) => {
            let mut answers = answers.into_iter();
            for (_, Ready { work, reply }) in sitting {
                drop(reply.send(Ok(answers.by_ref().take(work.len()).collect())));
            }
        }
        Err(error) if sitting.len() == 1 => drop(sitting.remove(0).1.reply.send(Err(error))),
        // Only the order that is at fault may fail, since its chunk will be repaired.
        Err(_) => sitting.into_iter().for_each(|order| serve(vec![order], scratch)),
    }
}
