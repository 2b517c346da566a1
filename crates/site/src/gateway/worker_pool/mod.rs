//! The gateway's side of its workers: who can read what, and who does which task.

mod coalescer;
mod manifest;
mod partial_sum_cache;
mod queue;
mod scheduler;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use cofit_core::{CHUNK_VARIANTS, Digest, VariantIndex};
use cofit_disclosure::Uncalled;
use cofit_genotypes::VariantSummary;
use cofit_regression::{Partials, SiteModel, Task, Workers};
use cofit_transport::{Frame, Link, handshake};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;

use coalescer::{Companies, Companion, GATHERING};
pub use manifest::Catalog;
use partial_sum_cache::Recall;
use scheduler::{Errand, Event, Foreman, Work};

use crate::StoreImporter;
use crate::worker::messages::{DesignId, FRAME_LIMIT, Output, PinnedChunk, Query, ToWorker};

/// A handle on all of a site's workers. Work that is handed in waits until someone has done it.
#[derive(Clone)]
pub struct Crew {
    events: mpsc::UnboundedSender<Event>,
    catalog: watch::Receiver<Option<Arc<Catalog>>>,
    capacity: watch::Receiver<u32>,
    recall: Arc<Mutex<Recall>>,
    serial: Arc<AtomicU64>,
    companies: Arc<Companies<Errand>>,
    /// Each model holds a weak copy, so this counts them.
    models: Arc<()>,
}

/// A scan's model at this site, with the frame that tells a worker its design.
pub struct SharedModel {
    pub model: SiteModel,
    pub catalog: Arc<Catalog>,
    /// The plan's digest. It outlasts links and epochs, and so keys what is recalled.
    plan: Digest,
    id: DesignId,
    frame: Frame,
    _counted: Weak<()>,
}

impl Crew {
    /// The handle, and the future that must run for it to do anything.
    pub fn new(
        arrivals: mpsc::Receiver<Link>,
        importer: Option<Arc<StoreImporter>>,
    ) -> (Self, impl Future<Output = ()>) {
        let (events, inbox) = mpsc::unbounded_channel();
        let foreman = Foreman::new(importer);
        (foreman.crew(events.clone()), async move {
            tokio::join!(biased; foreman.run(inbox), welcome(arrivals, events));
        })
    }

    pub fn capacity(&self) -> watch::Receiver<u32> {
        self.capacity.clone()
    }

    /// Waits until the workers have shown every chunk.
    pub async fn catalog(&self) -> Arc<Catalog> {
        let mut catalog = self.catalog.clone();
        let known = catalog.wait_for(Option::is_some).await.ok().and_then(|c| c.clone());
        or_wait(known).await
    }

    pub fn share(
        &self,
        plan: Digest,
        catalog: Arc<Catalog>,
        mut model: SiteModel,
    ) -> Arc<SharedModel> {
        let id = self.next_serial();
        let frame = Frame::of(&ToWorker::Design(id, model.design()));
        model.drop_design_values();
        let _counted = Arc::downgrade(&self.models);
        Arc::new(SharedModel { model, catalog, plan, id, frame, _counted })
    }

    /// Earlier shifts are served first, and those on the same `batch` of the pass together.
    pub fn shift(&self, batch: Option<u32>) -> Shift {
        let may_have_company = batch.is_some() && Arc::weak_count(&self.models) != 1;
        let gathering = if may_have_company { GATHERING } else { Duration::ZERO };
        let events = self.events.clone();
        let send_off = move |errands| drop(events.send(Event::Errands(errands)));
        let companion = self.companies.join(batch, gathering, send_off);
        Shift { crew: self.clone(), companion, age: self.next_serial(), keys: Vec::new() }
    }

    pub async fn summaries(&self, catalog: &Catalog) -> Vec<VariantSummary> {
        let age = self.next_serial();
        let mut summaries = Vec::new();
        for chunks in catalog.chunks().chunks(1024) {
            let work = chunks.iter().map(|&chunk| (chunk, Work::Describe(Query::Summary)));
            for output in self.hand_in(age, work.collect()).await {
                if let Output::Summary(summary) = output {
                    summaries.extend(summary);
                }
            }
        }
        summaries
    }

    /// Who lacks a call at each of `variants`, which are ascending.
    pub async fn uncalled(&self, catalog: &Catalog, variants: &[VariantIndex]) -> Vec<Uncalled> {
        let by_chunk = variants.chunk_by(|a, b| a / CHUNK_VARIANTS == b / CHUNK_VARIANTS);
        let work = by_chunk.map(|variants| {
            (
                catalog.chunk(variants[0] / CHUNK_VARIANTS),
                Work::Describe(Query::Uncalled(variants.into())),
            )
        });
        let sets = |output| if let Output::Uncalled(sets) = output { sets } else { Vec::new() };
        self.hand_in(self.next_serial(), work.collect()).await.into_iter().flat_map(sets).collect()
    }

    /// Everybody's dosages of one variant, NaN where missing.
    pub async fn dosages(&self, catalog: &Catalog, variant: VariantIndex) -> Vec<f64> {
        let work =
            (catalog.chunk(variant / CHUNK_VARIANTS), Work::Describe(Query::Dosages(variant)));
        match self.hand_in(self.next_serial(), vec![work]).await.pop() {
            Some(Output::Dosages(dosages)) => dosages,
            _ => unreachable!("the foreman checks every output against its work"),
        }
    }

    async fn hand_in(&self, age: u64, work: Vec<(PinnedChunk, Work)>) -> Vec<Output> {
        let (errands, outputs) = errands(age, work);
        drop(self.events.send(Event::Errands(errands)));
        outputs.await
    }

    fn next_serial(&self) -> u64 {
        self.serial.fetch_add(1, Ordering::Relaxed)
    }
}

fn errands(
    age: u64,
    work: Vec<(PinnedChunk, Work)>,
) -> (Vec<Errand>, impl Future<Output = Vec<Output>>) {
    let errand = |(chunk, work)| {
        let (reply, output) = oneshot::channel();
        (Errand { age, chunk, work, reply }, output)
    };
    let (errands, pending): (Vec<_>, Vec<_>) = work.into_iter().map(errand).unzip();
    (errands, async {
        let mut outputs = Vec::with_capacity(pending.len());
        for output in pending {
            outputs.push(or_wait(output.await.ok()).await);
        }
        outputs
    })
}

/// The foreman goes away only when the gateway shuts down, which drops whoever waits here too.
async fn or_wait<T>(value: Option<T>) -> T {
    match value {
        Some(value) => value,
        None => std::future::pending().await,
    }
}

/// The crew as one batch job sees it.
pub struct Shift {
    crew: Crew,
    companion: Companion<Errand>,
    age: u64,
    keys: Vec<Digest>,
}

/// A shift, while it works with one model.
struct Fitting<'a>(&'a mut Shift, &'a Arc<SharedModel>);

impl Shift {
    pub fn workers<'a>(&'a mut self, model: &'a Arc<SharedModel>) -> impl Workers + 'a {
        Fitting(self, model)
    }

    /// The batch is done, so its partial sums need not be kept for a rerun.
    pub fn finish(self) {
        let mut recall = self.crew.recall.lock().expect("no holder panicked");
        self.keys.iter().for_each(|key| recall.forget(key));
    }
}

impl Workers for Fitting<'_> {
    async fn run(&mut self, tasks: Vec<Task>) -> Vec<Partials> {
        let Self(shift, model) = self;
        let work = tasks.into_iter().map(|task| {
            let key = Digest::of("cofit task", &(model.plan, &task));
            shift.keys.push(key);
            (model.catalog.chunk(task.chunk()), Work::Fit { model: model.clone(), task, key })
        });
        let (errands, outputs) = errands(shift.age, work.collect());
        let outputs = shift.companion.go(errands, outputs).await;
        let partials = |output| match output {
            Output::Partials(partials) => partials,
            _ => unreachable!("the foreman checks every output against its work"),
        };
        outputs.into_iter().map(partials).collect()
    }
}

async fn welcome(mut arrivals: mpsc::Receiver<Link>, events: mpsc::UnboundedSender<Event>) {
    let mut workers = JoinSet::new();
    for worker in 0.. {
        let Some(mut link) = arrivals.recv().await else { return };
        while workers.try_join_next().is_some() {}
        let events = events.clone();
        workers.spawn(async move {
            let Err(trouble) = listen(worker, &mut link, &events).await;
            tracing::info!(worker, "a worker left: {trouble}");
            drop(events.send(Event::Left(worker)));
        });
    }
}

async fn listen(
    worker: u64,
    link: &mut Link,
    events: &mpsc::UnboundedSender<Event>,
) -> Result<std::convert::Infallible, cofit_transport::HandshakeError> {
    handshake(link, None).await?;
    link.receiver.set_frame_limit(FRAME_LIMIT);
    drop(events.send(Event::Joined(worker, link.sender.clone(), link.receiver.recv().await?)));
    loop {
        drop(events.send(Event::Reported(worker, link.receiver.recv().await?)));
    }
}
