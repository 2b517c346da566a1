//! Hands errands to workers, and to others when a worker dies, hangs or crawls.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use cofit_core::Digest;
use cofit_regression::Task;
use cofit_transport::Sender;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::SharedModel;
use super::manifest::{Catalog, Holding};
use super::partial_sum_cache::Recall;
use super::queue::{ErrandId, Lot, Queue};
use crate::StoreImporter;
use crate::blocking::offload;
use crate::worker::messages::{
    self, DesignId, OrderId, Output, PinnedChunk, Query, ToWorker, WorkerHello, WorkerResponse,
};

/// How often to look for overdue orders.
const PATROL: Duration = Duration::from_millis(250);
/// An order is overdue after this, plus a few times what the quickest worker takes.
const GRACE: Duration = Duration::from_secs(2);
/// An order for many scans gets that grace for each so many of them.
const TASKS_PER_GRACE: usize = 4;
const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub type WorkerId = u64;

pub enum Event {
    Errands(Vec<Errand>),
    Joined(WorkerId, Sender, WorkerHello),
    Reported(WorkerId, WorkerResponse),
    Left(WorkerId),
}

pub struct Errand {
    pub age: u64,
    pub chunk: PinnedChunk,
    pub work: Work,
    pub reply: oneshot::Sender<Output>,
}

pub enum Work {
    Describe(Query),
    Fit { model: Arc<SharedModel>, task: Task, key: Digest },
}

struct Hand {
    sender: Sender,
    threads: u32,
    holding: Holding,
    designs: BTreeSet<DesignId>,
    orders: BTreeMap<OrderId, Order>,
    /// A running mean of how long its fits take.
    pace: Option<Duration>,
}

impl Hand {
    /// Queries are quick, and a whole company of scans may be waiting for one. So they have slots
    /// of their own.
    fn has_room(&self, is_query: bool) -> bool {
        let is_stuck = self.orders.values().any(|order| order.is_overdue);
        let slots = if is_stuck { self.threads as usize } else { messages::slots(self.threads) };
        let alike = self.orders.values().filter(|order| is_stuck || order.lot.is_query == is_query);
        let taken = |order: &Order| if is_stuck { 1.0 } else { order.slots };
        alike.map(taken).sum::<f64>() < slots as f64
    }
}

struct Order {
    lot: Lot,
    /// How much of a slot it takes.
    slots: f64,
    sent: Instant,
    is_overdue: bool,
}

pub struct Foreman {
    hands: BTreeMap<WorkerId, Hand>,
    errands: BTreeMap<ErrandId, Errand>,
    queue: Queue,
    models: BTreeMap<DesignId, Weak<SharedModel>>,
    serial: u64,
    recall: Arc<Mutex<Recall>>,
    catalog: watch::Sender<Option<Arc<Catalog>>>,
    capacity: watch::Sender<u32>,
    importer: Option<Arc<StoreImporter>>,
    repair: JoinSet<()>,
}

impl Foreman {
    pub fn new(importer: Option<Arc<StoreImporter>>) -> Self {
        Self {
            hands: BTreeMap::new(),
            errands: BTreeMap::new(),
            queue: Queue::default(),
            models: BTreeMap::new(),
            serial: 0,
            recall: Arc::default(),
            catalog: watch::Sender::new(None),
            capacity: watch::Sender::new(0),
            importer,
            repair: JoinSet::new(),
        }
    }

    pub fn crew(&self, events: mpsc::UnboundedSender<Event>) -> super::Crew {
        super::Crew {
            events,
            catalog: self.catalog.subscribe(),
            capacity: self.capacity.subscribe(),
            recall: self.recall.clone(),
            serial: Arc::default(),
            companies: Arc::default(),
            models: Arc::default(),
        }
    }

    pub async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<Event>) {
        let mut events = Vec::new();
        let mut next_patrol = Instant::now();
        loop {
            let now = Instant::now();
            if now >= next_patrol {
                self.patrol(now);
                next_patrol = now + PATROL;
            }
            self.dispatch(now);
            let wake = self.queue.next_ripe(now).map_or(next_patrol, |ripe| ripe.min(next_patrol));
            tokio::select! {
                biased;
                count = inbox.recv_many(&mut events, 1024) => if count == 0 { return },
                () = sleep_until(wake) => {}
            }
            events.drain(..).for_each(|event| self.handle(event, Instant::now()));
        }
    }

    fn handle(&mut self, event: Event, now: Instant) {
        match event {
            Event::Errands(errands) => errands.into_iter().for_each(|e| self.take_on(e, now)),
            Event::Joined(worker, sender, WorkerHello { threads, inventory }) => {
                tracing::info!(worker, threads, chunks = inventory.chunks.len(), "a worker joined");
                let hand = Hand {
                    sender,
                    threads: threads.clamp(1, 4096),
                    holding: Holding::new(inventory),
                    designs: BTreeSet::new(),
                    orders: BTreeMap::new(),
                    pace: None,
                };
                self.hands.insert(worker, hand);
                self.take_stock();
            }
            Event::Reported(worker, report) => self.accept(worker, report, now),
            Event::Left(worker) => {
                let Some(hand) = self.hands.remove(&worker) else { return };
                hand.orders.into_values().for_each(|order| self.queue.push(order.lot, now));
                self.take_stock();
            }
        }
    }

    fn take_on(&mut self, errand: Errand, now: Instant) {
        if let Work::Fit { model, key, .. } = &errand.work {
            if let Some(partials) = self.recall.lock().expect("no holder panicked").get(key) {
                return drop(errand.reply.send(Output::Partials(partials)));
            }
            self.models.entry(model.id).or_insert_with(|| Arc::downgrade(model));
        }
        self.serial += 1;
        let is_query = matches!(errand.work, Work::Describe(_));
        let lot = Lot::new(errand.age, errand.chunk, is_query, self.serial);
        self.queue.push(lot, now);
        self.errands.insert(self.serial, errand);
    }

    /// Works out which genotypes the site has, and whether all of them can be read.
    fn take_stock(&mut self) {
        let holdings: Vec<_> = self.hands.values().map(|hand| &hand.holding).collect();
        let mut is_readable =
            self.catalog.borrow().as_ref().is_some_and(|c| c.is_readable_from(&holdings));
        if !is_readable && let Some(catalog) = Catalog::assemble(&holdings) {
            self.catalog.send_replace(Some(Arc::new(catalog)));
            is_readable = true;
        }
        let threads = self.hands.values().map(|hand| hand.threads).sum();
        metrics::gauge!("cofit_workers").set(self.hands.len() as f64);
        metrics::gauge!("cofit_worker_threads").set(if is_readable { threads } else { 0 });
        self.capacity.send_replace(if is_readable { threads } else { 0 });
    }

    /// Gives each worker with room one order in turn, until none has room or work.
    fn dispatch(&mut self, now: Instant) {
        let mut idle: Vec<WorkerId> = self.hands.keys().copied().collect();
        idle.sort_by_key(|worker| self.hands[worker].orders.len());
        while !idle.is_empty() {
            idle.retain(|&worker| self.give_order(worker, now));
        }
    }

    fn give_order(&mut self, worker: WorkerId, now: Instant) -> bool {
        let hand = self.hands.get_mut(&worker).expect("a listed worker");
        let holds_already = |lot: &Lot| hand.orders.values().any(|order| order.lot.overlaps(lot));
        let suits = |lot: &Lot| lot.chunk.is_in(&hand.holding.inventory) && !holds_already(lot);
        let mut kinds = [true, false].into_iter().filter(|&is_query| hand.has_room(is_query));
        let lot = kinds.find_map(|is_query| self.queue.pop(now, is_query, suits));
        let Some(mut lot) = lot else { return false };
        lot.errands
            .retain(|id| self.errands.get(id).is_some_and(|errand| !errand.reply.is_closed()));
        if lot.errands.is_empty() {
            return true;
        }

        self.serial += 1;
        let mut tasks = Vec::new();
        for id in &lot.errands {
            if let Work::Fit { model, task, .. } = &self.errands[id].work {
                if hand.designs.insert(model.id) {
                    hand.sender.send_frame(&model.frame);
                }
                tasks.push((model.id, task.clone()));
            }
        }
        let variants = tasks.iter().map(|(_, task)| task.variants().len()).sum();
        let slots = if lot.is_query { 1.0 } else { messages::share_of_slot(variants) };
        hand.sender.send::<ToWorker>(&match &self.errands[&lot.errands[0]].work {
            Work::Describe(query) => ToWorker::Describe(self.serial, lot.chunk, query.clone()),
            Work::Fit { .. } => ToWorker::Fit(self.serial, lot.chunk, tasks),
        });
        hand.orders.insert(self.serial, Order { lot, slots, sent: now, is_overdue: false });
        true
    }

    fn accept(&mut self, worker: WorkerId, report: WorkerResponse, now: Instant) {
        let Some(hand) = self.hands.get_mut(&worker) else { return };
        let Some(Order { lot, sent, .. }) = hand.orders.remove(&report.order) else { return };
        let took = now - sent;
        if !lot.is_query {
            hand.pace = Some(hand.pace.map_or(took, |pace| (7 * pace + took) / 8));
        }
        let outputs = report.outputs.and_then(|outputs| self.check(&lot, outputs));
        match outputs {
            Ok(outputs) => lot.errands.iter().zip(outputs).for_each(|(id, o)| self.deliver(id, o)),
            Err(trouble) => {
                tracing::warn!(worker, chunk = lot.chunk.number, "an order failed: {trouble}");
                self.start_repair(lot.chunk.number);
                self.queue.push(lot, now + RETRY_PAUSE);
            }
        }
    }

    fn check(&self, lot: &Lot, outputs: Vec<Output>) -> Result<Vec<Output>, String> {
        let fits = |(id, output)| match (self.errands.get(id).map(|errand| &errand.work), output) {
            (None, _) | (Some(Work::Describe(Query::Summary)), &Output::Summary(_)) => true,
            (Some(Work::Describe(Query::Uncalled(variants))), Output::Uncalled(sets)) => {
                sets.len() == variants.len()
            }
            (Some(Work::Describe(Query::Dosages(_))), Output::Dosages(dosages)) => {
                dosages.iter().all(|dosage| dosage.is_nan() || (0.0..=2.0).contains(dosage))
                    && self
                        .catalog
                        .borrow()
                        .as_ref()
                        .is_some_and(|c| c.people.len() == dosages.len())
            }
            (Some(Work::Fit { model, task, .. }), Output::Partials(partials)) => {
                partials.answers(task, model.model.shape())
            }
            _ => false,
        };
        if outputs.len() == lot.errands.len() && lot.errands.iter().zip(&outputs).all(fits) {
            return Ok(outputs);
        }
        Err("the answer has the wrong shape".into())
    }

    /// The first answer counts. A later one finds its errand gone.
    fn deliver(&mut self, id: &ErrandId, output: Output) {
        let Some(errand) = self.errands.remove(id) else { return };
        if let (Work::Fit { key, .. }, Output::Partials(partials)) = (&errand.work, &output) {
            self.recall.lock().expect("no holder panicked").keep(*key, partials);
        }
        drop(errand.reply.send(output));
    }

    /// One repair at a time. Another damaged chunk fails again, and so gets its turn.
    fn start_repair(&mut self, chunk: u32) {
        while self.repair.try_join_next().is_some() {}
        let Some(importer) = self.importer.clone().filter(|_| self.repair.is_empty()) else {
            return;
        };
        self.repair.spawn(async move {
            if let Err(error) = offload(move || importer.repair(chunk)).await {
                tracing::error!(chunk, "cannot repair the store: {error}");
            }
        });
    }

    fn patrol(&mut self, now: Instant) {
        let quickest = self.hands.values().filter_map(|hand| hand.pace).min().unwrap_or_default();
        for order in self.hands.values_mut().flat_map(|hand| hand.orders.values_mut()) {
            let grace = GRACE * order.lot.errands.len().div_ceil(TASKS_PER_GRACE) as u32;
            if !order.is_overdue && now - order.sent > grace + 3 * quickest {
                order.is_overdue = true;
                metrics::counter!("cofit_worker_requests_overdue_total").increment(1);
                self.queue.push(order.lot.clone(), now);
            }
        }

        // Nobody waits for these, but an answer that is on its way is worth recalling.
        let orders = self.hands.values().flat_map(|hand| hand.orders.values());
        let under_way: BTreeSet<_> = orders.flat_map(|order| &order.lot.errands).collect();
        self.errands.retain(|id, errand| !errand.reply.is_closed() || under_way.contains(id));
        self.queue.retain(|id| self.errands.contains_key(id));

        metrics::gauge!("cofit_pending_tasks").set(self.errands.len() as f64);

        self.models.retain(|_, model| model.strong_count() > 0);
        for hand in self.hands.values_mut() {
            for id in hand.designs.extract_if(.., |id| !self.models.contains_key(id)) {
                hand.sender.send::<ToWorker>(&ToWorker::Forget(id));
            }
        }
    }
}
