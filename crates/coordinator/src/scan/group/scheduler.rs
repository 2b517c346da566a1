//! Carries out one site set's [`Schedule`]: runs its jobs, publishes their rows, and tells it what
//! became of them.
//!
//! A scheduler is one task, which owns all of its state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cofit_core::{RowCounts, SiteSet};
use cofit_ledger::{Entry, LedgerError};
use cofit_protocol::site::IterationBudget;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{AbortHandle, JoinError, JoinSet};
use tokio::time::{Instant, MissedTickBehavior, interval};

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
    /// The jobs that wait for the next commit.
    fitted: Vec<(JobSerial, Vec<FittedPart>)>,
    /// The commit in progress. It returns its jobs, and the scans that it could not write.
    commit: JoinSet<Committed>,
}

type Committed = (Vec<(JobSerial, Vec<FittedPart>)>, Vec<(MemberId, LedgerError)>);

struct JoinedScan {
    member: Arc<GroupMember>,
    counts: RowCounts,
    throughput: ThroughputMeter,
    outcome: Outcome,
    /// Whether a job has fitted some of its rows, and so the sites have built its model.
    has_model: bool,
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
                // This comes before the attempt's end, so it is never taken for a later attempt's.
                Some(job) = self.nearly_finished.1.recv() => self.schedule.note_few_rows_left(job),
                Some(attempt) = self.attempts.join_next() => {
                    if let Some((serial, history, outcome)) = output_of(attempt) {
                        self.end_attempt(serial, history, outcome);
                    }
                }
            }
            if events.is_empty() {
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
                self.scans.insert(
                    id,
                    JoinedScan { member, counts, throughput, outcome, has_model: false },
                );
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
            Action::End(id, Ending::Finished) => self.end_scan(id, Ok(())),
            Action::End(id, Ending::Failed(failure)) => self.end_scan(id, Err(failure.into())),
            Action::End(id, Ending::WithRefusals(failure)) => {
                self.end_scan(id, Err(RunError::Job(JobFailure::OfVariants(failure.into()))));
            }
        }
    }

    /// Removes a scan and tells its driver.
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
            Ok(Some(fitted)) => {
                for part in &fitted {
                    self.scans.entry(part.id).and_modify(|scan| scan.has_model = true);
                }
                self.fitted.push((serial, fitted));
                AttemptEnd::Fitted
            }
            Ok(None) if job.is_relayed => AttemptEnd::Returned,
            Ok(None) => AttemptEnd::Interrupted,
            Err(JobFailure::LacksChunks(_)) => {
                self.adjust();
                AttemptEnd::Returned
            }
            Err(failure) => AttemptEnd::Failed(failure),
        };
        self.schedule.end_attempt(serial, end, Instant::now());
    }

    /// Starts to write the rows of all finished jobs, unless a commit is in progress.
    fn start_commit(&mut self) {
        if self.fitted.is_empty() || !self.commit.is_empty() {
            return;
        }
        let mut jobs = std::mem::take(&mut self.fitted);
        let mut by_scan = BTreeMap::<_, Vec<_>>::new();
        for part in jobs.iter_mut().flat_map(|(_, parts)| parts).filter(|p| !p.done.is_empty()) {
            by_scan.entry(part.id).or_default().push(part);
        }
        let entries = |(id, parts)| Some(self.scans.get_mut(&id)?.entries(id, parts));
        let scans = by_scan.into_iter().filter_map(entries).collect();
        let coordinator = self.coordinator.clone();
        self.commit.spawn(async move { (jobs, publisher::publish(&coordinator, scans).await) });
    }

    fn end_commit(&mut self, (jobs, failures): Committed) {
        let now = Instant::now();
        if failures.iter().any(|(_, error)| matches!(error, LedgerError::Unavailable(_))) {
            *lock(&self.coordinator.scans.schedulers.last_failed_commit) = Some(now);
            self.schedule.note_failed_commit(now);
        }
        failures.into_iter().for_each(|(id, error)| self.end_scan(id, Err(error.into())));
        for (&id, scan) in &self.scans {
            let mut parts = jobs.iter().flat_map(|(_, parts)| parts);
            let advances = &mut lock(&scan.member.driver.advances);
            if parts.any(|part| part.id == id && part.counts.total() > 0) {
                advances.own += 1;
            } else if !self.schedule.has_job(id) {
                advances.in_queue += 1;
            }
        }
        for (serial, parts) in jobs {
            let Some(job) = self.jobs.get(&serial) else { continue };
            let deferred = parts.into_iter().map(|part| (part.id, part.deferred));
            self.schedule.end_commit(serial, deferred, &job.history.upload_bytes, now);
        }
    }
}

impl JoinedScan {
    /// Moves the rows out of `parts` and into ledger entries, with the scan's progress as their note.
    fn entries(&mut self, id: MemberId, parts: Vec<&mut FittedPart>) -> ScanEntries {
        let driver = &self.member.driver;
        parts.iter().for_each(|part| self.counts += part.counts);
        let variants_per_second = self.throughput.count(parts.iter().map(|p| p.done.len()).sum());
        let bytes_up = lock(&driver.uploaded).clone();
        let note = ProgressStats { bytes_up, variants_per_second, counts: self.counts }
            .to_note(&driver.request().sites);
        let entry = |part: &mut FittedPart| Entry::Batch {
            scan: driver.scan.id.0.clone(),
            variants: std::mem::take(&mut part.done),
            body: std::mem::take(&mut part.body),
            note: note.clone(),
        };
        ScanEntries {
            id,
            member: self.member.clone(),
            entries: parts.into_iter().map(entry).collect(),
        }
    }
}
