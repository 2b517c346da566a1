//! The gateway's side of its workers: who can read what, and who does which task.

mod catalog;
mod foreman;
mod queue;
mod recall;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use cofit_disclosure::Uncalled;
use cofit_genotypes::VariantSummary;
use cofit_protocol::greet;
use cofit_regression::{Partials, SiteModel, Task, Workers};
use cofit_study::{CHUNK_VARIANTS, Digest, VariantIndex};
use cofit_transport::{Frame, Link};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;

pub use catalog::Catalog;
use foreman::{Errand, Event, Foreman, Work};
use recall::Recall;

use crate::Keeper;
use crate::orders::{DesignId, FRAME_LIMIT, Output, PinnedChunk, Query, ToWorker};

/// A handle on all of a site's workers. Work that is handed in waits until someone has done it.
#[derive(Clone)]
pub struct Crew {
    events: mpsc::UnboundedSender<Event>,
    catalog: watch::Receiver<Option<Arc<Catalog>>>,
    capacity: watch::Receiver<u32>,
    recall: Arc<Mutex<Recall>>,
    serial: Arc<AtomicU64>,
}

/// A scan's model at this site, with the frame that tells a worker its design.
pub struct SharedModel {
    pub model: SiteModel,
    pub catalog: Arc<Catalog>,
    /// The plan's digest. It outlasts links and epochs, and so keys what is recalled.
    plan: Digest,
    id: DesignId,
    frame: Frame,
}

impl Crew {
    /// The handle, and the future that must run for it to do anything.
    pub fn new(
        arrivals: mpsc::Receiver<Link>,
        keeper: Option<Arc<Keeper>>,
    ) -> (Self, impl Future<Output = ()>) {
        let (events, inbox) = mpsc::unbounded_channel();
        let foreman = Foreman::new(keeper);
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
        model.shed_numbers();
        Arc::new(SharedModel { model, catalog, plan, id, frame })
    }

    /// The crew as one batch sees it. Earlier batches are served first.
    pub fn shift(&self, model: Arc<SharedModel>) -> Shift {
        Shift { crew: self.clone(), model, age: self.next_serial(), keys: Vec::new() }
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
        let errand = |(chunk, work)| {
            let (reply, output) = oneshot::channel();
            (Errand { age, chunk, work, reply }, output)
        };
        let (errands, pending): (Vec<_>, Vec<_>) = work.into_iter().map(errand).unzip();
        drop(self.events.send(Event::Errands(errands)));
        let mut outputs = Vec::with_capacity(pending.len());
        for output in pending {
            outputs.push(or_wait(output.await.ok()).await);
        }
        outputs
    }

    fn next_serial(&self) -> u64 {
        self.serial.fetch_add(1, Ordering::Relaxed)
    }
}

/// The foreman goes away only when the gateway shuts down, which drops whoever waits here too.
async fn or_wait<T>(value: Option<T>) -> T {
    match value {
        Some(value) => value,
        None => std::future::pending().await,
    }
}

pub struct Shift {
    crew: Crew,
    model: Arc<SharedModel>,
    age: u64,
    keys: Vec<Digest>,
}

impl Shift {
    /// The batch is done, so its partial sums need not be kept for a rerun.
    pub fn finish(self) {
        let mut recall = self.crew.recall.lock().expect("no holder panicked");
        self.keys.iter().for_each(|key| recall.forget(key));
    }
}

impl Workers for Shift {
    async fn run(&mut self, tasks: Vec<Task>) -> Vec<Partials> {
        let work = tasks.into_iter().map(|task| {
            let key = Digest::of("cofit task", &(self.model.plan, &task));
            self.keys.push(key);
            (
                self.model.catalog.chunk(task.chunk()),
                Work::Fit { model: self.model.clone(), task, key },
            )
        });
        let outputs = self.crew.hand_in(self.age, work.collect()).await;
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
) -> Result<std::convert::Infallible, cofit_protocol::GreetingError> {
    greet(link, None).await?;
    link.receiver.set_frame_limit(FRAME_LIMIT);
    drop(events.send(Event::Joined(worker, link.sender.clone(), link.receiver.recv().await?)));
    loop {
        drop(events.send(Event::Reported(worker, link.receiver.recv().await?)));
    }
}
