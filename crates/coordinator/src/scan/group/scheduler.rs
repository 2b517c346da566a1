//! Carries out one site set's [`Schedule`]: runs its jobs, publishes their rows, and tells it what
//! became of them.
//!
//! A scheduler is one task, which owns all of its state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cofit_core::{RowCounts, SiteSet, VariantIndex};
use cofit_ledger::{Entry, LedgerError};
use cofit_protocol::site::IterationBudget;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{AbortHandle, JoinError, JoinSet};
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::gathering::{self, Bundle, Gathering, MIN_BATCHES_TO_GATHER};
use super::job::{self, AttemptOutcome, FittedPart, JobPart};
use super::own_jobs::OwnJobs;
use super::publisher::{self, ScanEntries};
use super::schedule::{Action, AttemptEnd, Ending, JobSerial, Parts, ScanWork, Schedule};
use super::{GroupMember, MemberId, PassKey};
use crate::relays::RelayedAttempt;
use crate::scan::driver::RunError;
use crate::scan::throughput::{ProgressStats, ThroughputMeter};
use crate::sites::{AttemptHistory, JobFailure};
use crate::{Coordinator, lock};

/// A commit ends after this many bytes, since all bundles of a pass fill at once, and other writes wait
/// for it. The value is a choice.
const MAX_COMMIT_BYTES: usize = 8 << 20;
/// How often the scheduler reads the scans' priorities and the sites' worker threads.
const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(500);
/// How long an analyst's new scans wait for the next one's admission to end. A null fit at full size takes a
/// few seconds, and several times that when thirty run at once.
const MAX_ADMISSION_WAIT: Duration = Duration::from_secs(20);
/// The same for look-ups, which have little to gain from sharing.
const MAX_LOOK_UP_ADMISSION_WAIT: Duration = Duration::from_secs(3);
/// The first budget of a look-up that has a job to itself. Its analyst waits for every row, so
/// deferring one would only repeat that row's rounds.
const LOOK_UP_BUDGET: IterationBudget = IterationBudget::NewtonRounds(64);

/// A change in a scan's registration.
pub(super) enum Event {
    /// The scan is being admitted, and will then join this pass.
    Reserve(PassKey),
    /// The scan has its plan. `outcome` is told when it has all its rows or has failed.
    Join { member: Arc<GroupMember>, work: ScanWork, counts: RowCounts, outcome: Outcome },
    /// The scan's driver no longer waits for its rows.
    Leave,
}

type Outcome = oneshot::Sender<Result<(), RunError>>;

/// The scheduler of one site set.
pub(super) struct Scheduler {
    coordinator: Arc<Coordinator>,
    sites: SiteSet,
    is_for_look_ups: bool,
    schedule: Schedule,
    own_jobs: OwnJobs,
    /// The scans that have joined their pass.
    scans: BTreeMap<MemberId, JoinedScan>,
    /// The jobs that have had an attempt, and whose rows are not yet in the ledger.
    jobs: BTreeMap<JobSerial, StartedJob>,
    attempts: JoinSet<(JobSerial, AttemptHistory, AttemptOutcome)>,
    /// Carries the jobs whose attempts have only a few rows left.
    nearly_finished: (mpsc::UnboundedSender<JobSerial>, mpsc::UnboundedReceiver<JobSerial>),
    /// The jobs that have finished since the last look at the scans' gatherings.
    fitted: Vec<FittedJob>,
    /// Finished jobs that stay in the window, since earlier rows of their scans are still unwritten.
    held: Vec<FittedJob>,
    /// The bundles that are on their way to their keepers.
    storing: JoinSet<(Rows, Result<(), JobFailure>)>,
    /// The bundles that wait for the next commit.
    stored: Rows,
    /// The commit in progress. It returns its rows, and the scans that it could not write.
    commit: JoinSet<(Rows, Vec<(MemberId, LedgerError)>)>,
}

/// Bundles on their way to the ledger, with the jobs that made them due. Those jobs count towards the window
/// meanwhile, so that slow keepers or a slow ledger apply backpressure.
#[derive(Default)]
struct Rows {
    bundles: Vec<Bundle>,
    jobs: Vec<FittedJob>,
}

impl Rows {
    /// Takes as many bundles as one commit should hold. The jobs go with the last of them.
    fn take_commit(&mut self) -> Self {
        let mut bytes = 0;
        let is_beyond = |bundle: &Bundle| {
            let before = bytes;
            bytes += bundle.body.size_bytes();
            before >= MAX_COMMIT_BYTES
        };
        match self.bundles.iter().position(is_beyond) {
            Some(count) => {
                Self { bundles: self.bundles.drain(..count).collect(), jobs: Vec::new() }
            }
            None => std::mem::take(self),
        }
    }
}

/// A job whose batches have gone to their scans' gatherings.
struct FittedJob {
    serial: JobSerial,
    /// For each part, its scan and the variants that it has deferred.
    deferred: Vec<(MemberId, Vec<VariantIndex>)>,
    /// The scans that have got rows, each with the number of bundles that it had made before.
    advanced: BTreeMap<MemberId, usize>,
}

struct JoinedScan {
    member: Arc<GroupMember>,
    counts: RowCounts,
    throughput: ThroughputMeter,
    outcome: Outcome,
    /// Whether a job has fitted some of its rows, and so the sites have built its model.
    has_model: bool,
    gathering: Gathering,
    /// How many bundles it has made.
    made: usize,
    /// How many of them are in the ledger. Until one is, it waits for no further batch, since gathered rows
    /// count as an advance, and would keep a full keeper from ever timing out.
    written: usize,
    /// What its driver is told once all of its rows are written, if it has left the schedule.
    ending: Option<Result<(), RunError>>,
}

struct StartedJob {
    history: AttemptHistory,
    last_attempt: AbortHandle,
    is_relayed: bool,
}

/// Returns a task's output, or `None` if it was aborted.
fn output_of<T>(joined: Result<T, JoinError>) -> Option<T> {
    match joined.map_err(JoinError::try_into_panic) {
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        joined => joined.ok(),
    }
}

impl Scheduler {
    pub(super) fn new(
        coordinator: Arc<Coordinator>,
        sites: SiteSet,
        is_for_look_ups: bool,
    ) -> Self {
        let wait = if is_for_look_ups { MAX_LOOK_UP_ADMISSION_WAIT } else { MAX_ADMISSION_WAIT };
        let schedule = Schedule::new(
            sites.len(),
            wait,
            *lock(&coordinator.scans.schedulers.last_failed_commit),
        );
        Self {
            coordinator,
            sites,
            is_for_look_ups,
            schedule,
            own_jobs: OwnJobs::default(),
            scans: BTreeMap::new(),
            jobs: BTreeMap::new(),
            attempts: JoinSet::new(),
            nearly_finished: mpsc::unbounded_channel(),
            fitted: Vec::new(),
            held: Vec::new(),
            storing: JoinSet::new(),
            stored: Rows::default(),
            commit: JoinSet::new(),
        }
    }

    /// Serves the registered scans. It never returns.
    pub(super) async fn run(mut self, mut events: mpsc::UnboundedReceiver<(MemberId, Event)>) {
        let mut adjustment = interval(ADJUSTMENT_INTERVAL);
        adjustment.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                Some((id, event)) = events.recv() => self.handle(id, event),
                _ = adjustment.tick() => self.adjust(),
                Some(committed) = self.commit.join_next() => {
                    output_of(committed).into_iter().for_each(|committed| self.end_commit(committed));
                }
                Some(stored) = self.storing.join_next() => {
                    output_of(stored).into_iter().for_each(|stored| self.end_storing(stored));
                }
                // This comes before the attempt's end, so it is never taken for a later attempt's.
                Some(job) = self.nearly_finished.1.recv() => self.schedule.note_few_rows_left(job),
                Some(attempt) = self.attempts.join_next() => {
                    if let Some((serial, history, outcome)) = output_of(attempt) {
                        self.end_attempt(serial, history, outcome);
                    }
                }
            }
            if events.is_empty() {
                self.start_storing();
                while let Some(action) = self.schedule.poll(Instant::now()) {
                    self.act(action);
                }
                self.start_commit();
            }
        }
    }

    fn handle(&mut self, id: MemberId, event: Event) {
        match event {
            Event::Reserve(pass) => self.schedule.reserve(id, pass),
            Event::Join { member, work, counts, outcome } => {
                let throughput = ThroughputMeter::start();
                let is_long = work.batches.len() >= MIN_BATCHES_TO_GATHER
                    || self.coordinator.scans.schedulers.always_gathers.load(Relaxed);
                let scan = JoinedScan {
                    member,
                    counts,
                    throughput,
                    outcome,
                    has_model: false,
                    gathering: Gathering::new(is_long, Instant::now()),
                    made: 0,
                    written: 0,
                    ending: None,
                };
                self.scans.insert(id, scan);
                self.schedule.join(id, work, Instant::now());
                self.adjust();
            }
            Event::Leave => self.end_scan(id, Ok(())),
        }
    }

    fn adjust(&mut self) {
        let Coordinator { site_connections, view, relays, .. } = &*self.coordinator;
        let (threads, missing_chunks) = site_connections.workers_of(&self.sites);
        self.schedule.set_missing_chunks(missing_chunks);
        let may_relay = !self.is_for_look_ups && self.scans.values().any(|scan| scan.has_model);
        let usable = if may_relay { relays.count(&self.sites) } else { 0 };
        self.schedule.set_capacity(threads as usize, usable);
        relays.take_back(&self.sites, self.own_jobs.max_relayed_age(Instant::now()));
        let registry = view.registry.borrow();
        for (&id, scan) in &self.scans {
            let priority = registry.scans.get(&scan.member.driver.scan.id).map(|s| s.priority);
            self.schedule.set_priority(id, priority.unwrap_or(0));
        }
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Attempt { job, budget, parts, confirms_failure } => {
                let is_new = confirms_failure && !self.jobs.contains_key(&job);
                let relay = is_new.then(|| self.choose_relay(budget, &parts)).flatten();
                let history = match self.jobs.remove(&job) {
                    Some(started) => started.history,
                    None if confirms_failure => AttemptHistory::default(),
                    None => AttemptHistory::without_retries(),
                };
                let is_lone_look_up = self.is_for_look_ups && parts.len() == 1;
                let budget = match budget {
                    IterationBudget::FirstPass if is_lone_look_up => LOOK_UP_BUDGET,
                    budget => budget,
                };
                self.start_attempt(job, budget, parts, history, relay);
            }
            Action::Forget(job) => {
                self.own_jobs.end(job, false, Instant::now());
                self.jobs.remove(&job).inspect(|job| job.last_attempt.abort());
            }
            Action::FreeSlot(id) => {
                let scan = self.scans.get(&id).map(|scan| scan.member.driver.scan.id.clone());
                lock(&self.coordinator.scans.schedulers.finishing).extend(scan);
            }
            Action::End(id, Ending::Finished) => self.end_when_written(id, Ok(())),
            Action::End(id, Ending::Failed(failure)) => self.end_scan(id, Err(failure.into())),
            Action::End(id, Ending::WithRefusals(failure)) => {
                self.end_when_written(
                    id,
                    Err(RunError::Job(JobFailure::OfVariants(failure.into()))),
                );
            }
        }
    }

    /// Ends a scan that has left the schedule, as soon as all of its rows are in the ledger.
    fn end_when_written(&mut self, id: MemberId, outcome: Result<(), RunError>) {
        self.scans.entry(id).and_modify(|scan| scan.ending = Some(outcome));
        self.start_storing();
        self.end_written_scans();
    }

    fn end_written_scans(&mut self) {
        let is_written = |_: &_, scan: &mut JoinedScan| {
            scan.ending.is_some() && scan.written == scan.made && scan.gathering.is_empty()
        };
        for (_, scan) in self.scans.extract_if(.., is_written) {
            drop(scan.ending.map(|outcome| scan.outcome.send(outcome)));
        }
    }

    /// Removes a scan and tells its driver. Any rows that it has gathered are computed again.
    fn end_scan(&mut self, id: MemberId, outcome: Result<(), RunError>) {
        self.schedule.leave(id);
        if let Some(scan) = self.scans.remove(&id) {
            drop(scan.outcome.send(outcome));
        }
    }

    /// Returns a place at a relay for a new job, unless this coordinator has no more jobs than they do.
    ///
    /// Only batches have many bytes for each round trip. A scan's first ones stay here, since a site
    /// would build its model once for each coordinator that asks at the same time.
    fn choose_relay(&self, budget: IterationBudget, parts: &Parts) -> Option<RelayedAttempt> {
        let Coordinator { relays, site_connections, .. } = &*self.coordinator;
        let may_relay = !self.is_for_look_ups
            && budget == IterationBudget::FirstPass
            && parts.iter().all(|(id, _)| self.scans[id].has_model);
        let next_id = || site_connections.next_id().into();
        may_relay.then(|| relays.place(next_id, &self.sites, self.own_jobs.count()))?
    }

    fn start_attempt(
        &mut self,
        serial: JobSerial,
        budget: IterationBudget,
        parts: Parts,
        mut history: AttemptHistory,
        relay: Option<RelayedAttempt>,
    ) {
        let is_relayed = relay.is_some();
        if !is_relayed && budget == IterationBudget::FirstPass {
            self.own_jobs.begin(serial, Instant::now());
        }
        let (coordinator, sites) = (self.coordinator.clone(), self.sites.clone());
        let part =
            |(id, variants)| JobPart { id, member: self.scans[&id].member.clone(), variants };
        let parts: Vec<_> = parts.into_iter().map(part).collect();
        let nearly_finished = self.nearly_finished.0.clone();
        let notify = Arc::new(move || nearly_finished.send(serial).unwrap_or_default());
        let last_attempt = self.attempts.spawn(async move {
            let outcome =
                job::attempt(&coordinator, &sites, &parts, budget, &mut history, relay, notify)
                    .await;
            (serial, history, outcome)
        });
        self.jobs.insert(
            serial,
            StartedJob { history: AttemptHistory::default(), last_attempt, is_relayed },
        );
    }

    fn end_attempt(&mut self, serial: JobSerial, history: AttemptHistory, outcome: AttemptOutcome) {
        let Some(job) = self.jobs.get_mut(&serial) else { return };
        job.history = history;
        self.own_jobs.end(serial, matches!(outcome, Ok(Some(_))), Instant::now());
        let end = match outcome {
            Ok(Some(parts)) => {
                self.gather(serial, parts);
                AttemptEnd::Fitted
            }
            // Rounds that a site has lost are part of the fault that interrupted the job, and no second one.
            Ok(None) if job.is_relayed || job.history.could_not_resume => AttemptEnd::Returned,
            Ok(None) => AttemptEnd::Interrupted,
            Err(JobFailure::LacksChunks(_)) => {
                self.adjust();
                AttemptEnd::Returned
            }
            Err(failure) => AttemptEnd::Failed(failure),
        };
        self.schedule.end_attempt(serial, end, Instant::now());
    }

    fn gather(&mut self, serial: JobSerial, parts: Vec<FittedPart>) {
        let mut job = FittedJob { serial, deferred: Vec::new(), advanced: BTreeMap::new() };
        for mut part in parts {
            job.deferred.push((part.id, std::mem::take(&mut part.deferred)));
            let Some(scan) = self.scans.get_mut(&part.id) else { continue };
            scan.has_model = true;
            if !part.done.is_empty() {
                job.advanced.insert(part.id, scan.made);
                scan.gathering.add(part, Instant::now());
            }
        }
        self.fitted.push(job);
    }

    /// Gives the bundles that are due to their keepers. If there are none, the finished jobs wait only for earlier ones.
    fn start_storing(&mut self) {
        let (now, mut bundles) = (Instant::now(), Vec::new());
        for scan in self.scans.values_mut() {
            for parts in scan.gathering.take_due(scan.ending.is_some() || scan.written == 0, now) {
                bundles.push(Bundle::new(&scan.member, &self.sites, parts));
                scan.made += 1;
            }
        }
        if bundles.is_empty() {
            self.held.append(&mut self.fitted);
        }
        self.release_held();
        if bundles.is_empty() {
            return;
        }
        let rows = Rows { bundles, jobs: std::mem::take(&mut self.fitted) };
        let (coordinator, sites) = (self.coordinator.clone(), self.sites.clone());
        self.storing.spawn(async move {
            let outcome = gathering::store(&coordinator, &sites, &rows.bundles).await;
            (rows, outcome)
        });
    }

    /// Releases each held job whose scans have written all but the last of the bundles that came before it.
    /// So if the keepers or the ledger hang, a scan stops after two bundles.
    fn release_held(&mut self) {
        let is_free = |job: &mut FittedJob| {
            let mut scans = job.advanced.iter();
            scans.all(|(id, &made)| self.scans.get(id).is_none_or(|it| it.written + 1 >= made))
        };
        let free = self.held.extract_if(.., is_free).collect();
        self.release(free);
    }

    fn end_storing(&mut self, (rows, outcome): (Rows, Result<(), JobFailure>)) {
        let Err(failure) = outcome else {
            self.stored.bundles.extend(rows.bundles);
            return self.stored.jobs.extend(rows.jobs);
        };
        rows.bundles.iter().for_each(|it| self.end_scan(it.id, Err(failure.clone().into())));
        self.release(rows.jobs);
    }

    /// Starts to write the bundles that their keepers have stored, unless a commit is in progress.
    fn start_commit(&mut self) {
        if self.stored.bundles.is_empty() || !self.commit.is_empty() {
            return;
        }
        let mut rows = self.stored.take_commit();
        let mut by_scan = BTreeMap::<_, Vec<_>>::new();
        rows.bundles
            .iter_mut()
            .for_each(|bundle| by_scan.entry(bundle.id).or_default().push(bundle));
        let entries = |(id, bundles)| Some(self.scans.get_mut(&id)?.entries(id, bundles));
        let scans = by_scan.into_iter().filter_map(entries).collect();
        let coordinator = self.coordinator.clone();
        self.commit.spawn(async move { (rows, publisher::publish(&coordinator, scans).await) });
    }

    fn end_commit(&mut self, (rows, failures): (Rows, Vec<(MemberId, LedgerError)>)) {
        if failures.iter().any(|(_, error)| matches!(error, LedgerError::Unavailable(_))) {
            let now = Instant::now();
            *lock(&self.coordinator.scans.schedulers.last_failed_commit) = Some(now);
            self.schedule.note_failed_commit(now);
        }
        failures.into_iter().for_each(|(id, error)| self.end_scan(id, Err(error.into())));
        for bundle in rows.bundles {
            self.scans.entry(bundle.id).and_modify(|scan| scan.written += 1);
        }
        self.release(rows.jobs);
        self.end_written_scans();
    }

    /// Lets jobs leave the window. Their rows are written, or gathered for a later bundle.
    fn release(&mut self, jobs: Vec<FittedJob>) {
        for (&id, scan) in self.scans.iter().filter(|_| !jobs.is_empty()) {
            let advances = &mut lock(&scan.member.driver.advances);
            if jobs.iter().any(|job| job.advanced.contains_key(&id)) {
                advances.own += 1;
            } else if !self.schedule.has_job(id) {
                advances.in_queue += 1;
            }
        }
        for FittedJob { serial, deferred, .. } in jobs {
            let Some(job) = self.jobs.get(&serial) else { continue };
            self.schedule.end_commit(serial, deferred, &job.history.upload_bytes, Instant::now());
        }
    }
}

impl JoinedScan {
    /// Makes a ledger entry of each of `bundles`, with the scan's progress as its note.
    fn entries(&mut self, id: MemberId, bundles: Vec<&mut Bundle>) -> ScanEntries {
        let driver = &self.member.driver;
        bundles.iter().for_each(|bundle| self.counts += bundle.counts);
        let variants_per_second =
            self.throughput.count(bundles.iter().map(|bundle| bundle.variants.len()).sum());
        let bytes_up = lock(&driver.uploaded).clone();
        let note = ProgressStats { bytes_up, variants_per_second, counts: self.counts }
            .to_note(&driver.request().sites);
        let entry = |bundle: &mut Bundle| Entry::Batch {
            scan: driver.scan.id.0.clone(),
            variants: std::mem::take(&mut bundle.variants),
            body: bundle.body.to_bytes(),
            note: note.clone(),
        };
        ScanEntries {
            id,
            member: self.member.clone(),
            entries: bundles.into_iter().map(entry).collect(),
        }
    }
}
