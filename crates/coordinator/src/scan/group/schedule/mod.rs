//! Decides which jobs run on one site set, and what becomes of a job that fails.
//!
//! [`Schedule`] is a state machine with no task, link, ledger or clock. Its methods take events and
//! the time, and [`Schedule::poll`] returns what to do next. It keeps one [`pass`] over the genome
//! for each freeze, and starts as many jobs as the [`window`] allows. A job counts towards the window
//! until its rows are in the ledger or gathered for a later entry, so that a slow ledger applies backpressure.
//!
//! No variant holds up another:
//!
//! - A variant that exhausts its job's budget of rounds is deferred to the next [`stage`].
//! - A job whose computation keeps failing is halved, first by scans and then by variants. A variant
//!   that still fails alone is refused: its scan ends without that row, and can be resumed.
//! - A job that is too large for a gateway's memory is dissolved, and its variants are deferred to smaller ones.
//! - A job that has only a few hard rows left gives back most of its share of the window.
//! - Variants that a site's remaining workers cannot read are *parked* outside the window, until they can.
//!
//! `journal/hard-rows.md` gives the reasons.

mod load;
mod pass;
mod stage;
mod window;
mod work;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use cofit_core::{Digest, VariantIndex};
use cofit_protocol::BATCH_VARIANTS;
use cofit_protocol::room::RowRoom;
use cofit_protocol::site::IterationBudget;
use tokio::time::Instant;

use self::load::{Lane, Load};
pub(in crate::scan) use self::pass::ScanWork;
use self::pass::{Pass, weight_of_part};
use self::window::{BatchWindow, Limits};
use self::work::JobWork;
pub(super) use self::work::Parts;
use super::{MemberId, PassKey};
use crate::sites::JobFailure;

/// A scan stops once this many of its variants have been refused with none fitted in between. The
/// fault is then hardly in the variants, and trying each of millions alone would take days. The
/// value is a choice: it takes about ten seconds to reach.
const MAX_REFUSALS_IN_A_ROW: u32 = 32;
/// It goes on even so if no more than this many batches' worth of variants are left, and some of its jobs
/// have succeeded. Without a success the limit is one batch. Each takes up to two minutes.
const MAX_BATCHES_TRIED_ALONE: u64 = 16;

/// Identifies a job within its schedule, through all of its attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct JobSerial(pub u64);

/// Something that the owner of a [`Schedule`] must do.
#[derive(Debug)]
pub(super) enum Action {
    /// Run the job once, and then call [`Schedule::end_attempt`].
    Attempt {
        job: JobSerial,
        budget: IterationBudget,
        parts: Parts,
        /// Whether a failed computation must be tried again before it is reported. A half of a job
        /// that kept failing needs no such proof, unless it is a single row.
        confirms_failure: bool,
    },
    /// Abort the job's attempt, if it has one, and forget the job.
    Forget(JobSerial),
    /// The scan has only deferred variants left, so it should keep no other scan from starting.
    FreeSlot(MemberId),
    /// Tell the scan's driver how it ended. The scan has left the schedule.
    End(MemberId, Ending),
}

/// The way in which a scan left its schedule.
#[derive(Debug)]
pub(super) enum Ending {
    /// All of its rows are in the ledger.
    Finished,
    /// All of its rows are in the ledger, apart from those that kept failing alone, the last one in
    /// this way.
    WithRefusals(JobFailure),
    /// It cannot go on at present.
    Failed(JobFailure),
}

/// The way in which one attempt at a job ended.
pub(super) enum AttemptEnd {
    /// The sites signed rows. [`Schedule::end_commit`] follows once those are in the ledger.
    Fitted,
    /// The job should run again, as after its epoch has ended.
    Interrupted,
    /// A relay did not finish the job, or a site lacks some of its chunks or its saved rounds. That says
    /// nothing about this coordinator's links.
    Returned,
    /// An immediate retry would not help.
    Failed(JobFailure),
}

/// The scans and jobs of one site set.
pub(super) struct Schedule {
    /// How long a new pass waits for the next scan's admission to end.
    admission_wait: Duration,
    window: BatchWindow,
    /// The pass of each freeze.
    passes: BTreeMap<Digest, Pass>,
    /// The pass of each scan, from when it begins its admission.
    scans: BTreeMap<MemberId, PassKey>,
    /// The jobs whose rows are not yet in the ledger.
    jobs: BTreeMap<JobSerial, Job>,
    last_serial: u64,
    /// The jobs that wait for an attempt.
    waiting: BTreeSet<JobSerial>,
    /// The parked jobs that have become able to run. They may be thousands, so they wait apart.
    released: BTreeSet<JobSerial>,
    /// The chunks that some site cannot read at present.
    missing_chunks: BTreeSet<u32>,
    /// The jobs that wait for some of those, each with its chunks.
    parked: BTreeMap<JobSerial, BTreeSet<u32>>,
    /// Counts all jobs.
    load: Load,
    /// Counts the jobs that are in an attempt.
    running: Load,
    actions: VecDeque<Action>,
}

struct Job {
    freeze: Digest,
    lane: Lane,
    work: JobWork,
    /// What each part counts for in its analyst's share.
    part_weight: usize,
    is_running: bool,
    /// Whether a site has declined the job without naming a member.
    was_declined: bool,
}

impl Schedule {
    /// Creates a schedule without scans, for so many `sites`. Its window is narrow for a while after a `setback`.
    pub(super) fn new(sites: usize, admission_wait: Duration, setback: Option<Instant>) -> Self {
        Self {
            admission_wait,
            window: BatchWindow::new(sites, setback),
            passes: BTreeMap::new(),
            scans: BTreeMap::new(),
            jobs: BTreeMap::new(),
            last_serial: 0,
            waiting: BTreeSet::new(),
            released: BTreeSet::new(),
            missing_chunks: BTreeSet::new(),
            parked: BTreeMap::new(),
            load: Load::default(),
            running: Load::default(),
            actions: VecDeque::new(),
        }
    }

    /// Notes a scan that is being admitted, so that a new pass waits for it.
    pub(super) fn reserve(&mut self, id: MemberId, pass: PassKey) {
        self.passes.entry(pass.freeze).or_default().reserve(id, pass.analyst.clone());
        self.scans.insert(id, pass);
    }

    /// Adds a reserved scan to its pass.
    pub(super) fn join(&mut self, id: MemberId, work: ScanWork, now: Instant) {
        let Some(PassKey { analyst, freeze }) = self.scans.get(&id) else { return };
        self.passes.entry(*freeze).or_default().join(id, analyst, work, now);
        self.review(id);
    }

    /// Removes a scan. A job that it is in runs on if another scan needs it.
    pub(super) fn leave(&mut self, id: MemberId) {
        self.pass_of(id).into_iter().for_each(|pass| pass.leave(id));
        self.scans.remove(&id);
        let is_needed = |job: &Job| job.work.members().any(|id| self.scans.contains_key(&id));
        let unneeded = self.jobs.iter().filter(|(_, job)| !is_needed(job));
        for serial in unneeded.map(|(&serial, _)| serial).collect::<Vec<_>>() {
            self.remove_job(serial);
        }
        self.passes.retain(|_, pass| !pass.is_unused());
    }

    pub(super) fn set_priority(&mut self, id: MemberId, priority: i32) {
        self.pass_of(id).into_iter().for_each(|pass| pass.set_priority(id, priority));
    }

    /// Sets the largest number of worker threads at any site, and the number of relays.
    pub(super) fn set_capacity(&mut self, worker_threads: usize, relays: usize) {
        (self.window.worker_threads, self.window.relays) = (worker_threads, relays);
    }

    /// Sets the chunks that some site cannot read, and lets the parked jobs run that have others.
    pub(super) fn set_missing_chunks(&mut self, chunks: BTreeSet<u32>) {
        if chunks != self.missing_chunks {
            let released = self.parked.extract_if(.., |_, own| !own.is_subset(&chunks));
            self.released.extend(released.map(|(serial, _)| serial));
            self.missing_chunks = chunks;
        }
    }

    /// Returns whether a scan is in a job whose rows are not yet in the ledger.
    pub(super) fn has_job(&self, id: MemberId) -> bool {
        let pass = self.scans.get(&id).and_then(|key| self.passes.get(&key.freeze));
        pass.is_some_and(|pass| pass.has_job(id))
    }

    /// Returns the next thing to do. Call it until it returns `None`, after every event and whenever
    /// some time has passed.
    pub(super) fn poll(&mut self, now: Instant) -> Option<Action> {
        let limits = self.window.limits(now);
        while self.actions.is_empty() {
            if let Some(serial) = self.next_waiting(limits) {
                self.start_attempt(serial);
            } else {
                let (freeze, lane, work) = self.next_work(limits, now)?;
                self.add_job(freeze, lane, work);
            }
        }
        self.actions.pop_front()
    }

    /// Notes that the sites have finished all but a few rows in the present attempt at a job.
    pub(super) fn note_few_rows_left(&mut self, serial: JobSerial) {
        self.move_running_job(serial, Lane::Batches, Lane::Finishing);
    }

    /// Takes the outcome of an [`Action::Attempt`].
    pub(super) fn end_attempt(&mut self, serial: JobSerial, end: AttemptEnd, now: Instant) {
        // Another attempt needs all of the job's memory again, and a slow ledger must fill the window.
        self.move_running_job(serial, Lane::Finishing, Lane::Batches);
        let Some(job) = self.jobs.get_mut(&serial) else { return };
        job.is_running = false;
        self.running.remove(job.lane, &job.work);
        match end {
            AttemptEnd::Fitted => {}
            AttemptEnd::Returned => drop(self.waiting.insert(serial)),
            AttemptEnd::Interrupted => {
                self.waiting.insert(serial);
                // The retries of a job that is expected to fail say nothing about the links.
                if job.lane != Lane::Halves {
                    self.window.count_restart(now);
                }
            }
            AttemptEnd::Failed(failure) => {
                self.waiting.insert(serial);
                self.fail(serial, failure);
            }
        }
    }

    /// Notes that a job's rows are in the ledger or gathered, apart from each member's `deferred` variants.
    /// `round_bytes` has the size of a site's upload in each round.
    pub(super) fn end_commit(
        &mut self,
        serial: JobSerial,
        deferred: impl IntoIterator<Item = (MemberId, Vec<VariantIndex>)>,
        round_bytes: &[usize],
        now: Instant,
    ) {
        let Some(Job { lane, work, .. }) = self.remove_job(serial) else { return };
        self.window.count_finished(work.places, now);
        if lane == Lane::Batches {
            self.window.count_uploads(work.upload_bytes, round_bytes);
        }
        for (id, deferred) in deferred {
            if let Some(pass) = self.pass_of(id) {
                pass.note_published(id, work.stage, &deferred, now);
            }
        }
        // A scan may have several parts, and has not finished if any of them has deferred a variant.
        BTreeSet::from_iter(work.members()).into_iter().for_each(|id| self.review(id));
    }

    /// Notes that the ledger did not answer a commit. The jobs' own traffic may have starved the
    /// write, so fewer of them run for a while.
    pub(super) fn note_failed_commit(&mut self, now: Instant) {
        self.window.narrow(now);
    }

    fn pass_of(&mut self, id: MemberId) -> Option<&mut Pass> {
        self.passes.get_mut(&self.scans.get(&id)?.freeze)
    }

    /// Ends a scan if it has nothing left to fit, and frees its slot if it has no batch left.
    fn review(&mut self, id: MemberId) {
        let Some(pass) = self.pass_of(id) else { return };
        if let Some(ending) = pass.ending(id) {
            self.end_scan(id, ending);
        } else if pass.take_slot_if_unneeded(id) {
            self.actions.push_back(Action::FreeSlot(id));
        }
    }

    fn end_scan(&mut self, id: MemberId, ending: Ending) {
        if self.scans.contains_key(&id) {
            self.leave(id);
            self.actions.push_back(Action::End(id, ending));
        }
    }

    /// Adds a job to those that wait for an attempt.
    fn add_job(&mut self, freeze: Digest, lane: Lane, work: JobWork) -> JobSerial {
        let part_weight = if lane == Lane::Parked { 0 } else { weight_of_part(&work) };
        self.passes.entry(freeze).or_default().add_job(&work, part_weight);
        self.load.add(lane, &work);
        self.last_serial += 1;
        let serial = JobSerial(self.last_serial);
        let job = Job { freeze, lane, work, part_weight, is_running: false, was_declined: false };
        self.jobs.insert(serial, job);
        self.waiting.insert(serial);
        serial
    }

    fn remove_job(&mut self, serial: JobSerial) -> Option<Job> {
        let job = self.jobs.remove(&serial)?;
        self.waiting.remove(&serial);
        self.released.remove(&serial);
        self.parked.remove(&serial);
        self.load.remove(job.lane, &job.work);
        if job.is_running {
            self.running.remove(job.lane, &job.work);
        }
        self.actions.push_back(Action::Forget(serial));
        self.passes.get_mut(&job.freeze)?.remove_job(&job.work, job.part_weight);
        Some(job)
    }

    /// Moves a job to another lane, if it is running in the lane `from`.
    fn move_running_job(&mut self, serial: JobSerial, from: Lane, to: Lane) {
        let job = self.jobs.get_mut(&serial).filter(|job| job.is_running && job.lane == from);
        let Some(job) = job else { return };
        job.lane = to;
        for load in [&mut self.load, &mut self.running] {
            load.remove(from, &job.work);
            load.add(to, &job.work);
        }
    }

    /// Chooses among the jobs that wait. The oldest goes first, so that some finish between restarts.
    /// Of the halves the smallest does, so that a fault of every variant is noticed soon.
    fn next_waiting(&self, limits: Limits) -> Option<JobSerial> {
        let waiting = self
            .waiting
            .iter()
            .chain(self.released.first())
            .map(|&serial| (serial, &self.jobs[&serial]));
        let with_room =
            waiting.filter(|(_, job)| limits.may_run(job.lane, &self.running, &self.load));
        let rank = |job: &Job| (job.lane == Lane::Halves).then(|| job.work.rows());
        with_room.min_by_key(|(_, job)| rank(job)).map(|(serial, _)| serial)
    }

    /// Takes new work from the pass that has the least in flight.
    fn next_work(&mut self, limits: Limits, now: Instant) -> Option<(Digest, Lane, JobWork)> {
        if self.load.bytes() >= limits.bytes {
            return None;
        }
        let mut passes: Vec<_> = self.passes.iter_mut().collect();
        passes.sort_by_cached_key(|(_, pass)| pass.weight_in_flight());
        passes.into_iter().find_map(|(&freeze, pass)| {
            if let Some(work) = pass.next_deferred(limits.room_for_deferred(&self.load), now) {
                return Some((freeze, Lane::Deferred, work));
            }
            let take = || pass.next_batches(limits.job_size(), self.admission_wait, now);
            Some((freeze, Lane::Batches, limits.has_room_for_batch(&self.load).then(take)??))
        })
    }

    /// Begins an attempt at a job that waits, or replaces the job if some of its chunks are missing.
    fn start_attempt(&mut self, serial: JobSerial) {
        let job = self.jobs.get_mut(&serial).expect("a job that waits is listed");
        job.work.parts.retain(|(id, _)| self.scans.contains_key(id));
        if !self.missing_chunks.is_empty() && !job.work.chunks().is_disjoint(&self.missing_chunks) {
            return self.park_missing_variants(serial);
        }
        self.waiting.remove(&serial);
        self.released.remove(&serial);
        job.is_running = true;
        self.running.add(job.lane, &job.work);
        self.actions.push_back(Action::Attempt {
            job: serial,
            budget: job.work.stage.budget(),
            parts: job.work.parts.clone(),
            confirms_failure: job.lane != Lane::Halves || job.work.rows() == 1,
        });
    }

    /// Replaces a job by one that can run now, and a parked one for the variants in missing chunks.
    fn park_missing_variants(&mut self, serial: JobSerial) {
        let Some(Job { freeze, lane, work, .. }) = self.remove_job(serial) else { return };
        let [readable, missing] = work.divided_at(&self.missing_chunks);
        if !readable.parts.is_empty() {
            self.add_job(freeze, lane, readable);
        }
        let chunks = missing.chunks();
        let parked = self.add_job(freeze, Lane::Parked, missing);
        self.waiting.remove(&parked);
        self.parked.insert(parked, chunks);
    }

    /// Ends the scans that a failure concerns. The job waits to run again for any others.
    fn fail(&mut self, serial: JobSerial, failure: JobFailure) {
        let job = self.jobs.get_mut(&serial).expect("a job that failed is listed");
        let failed: Vec<_> = match failure {
            JobFailure::CheckFailed(_) | JobFailure::Miscomputed(..) => {
                return self.halve_or_refuse(serial, failure);
            }
            JobFailure::NoRoom(rooms) => return self.make_room(serial, &rooms),
            // A site stops all its jobs when its withdrawal list changes. The next attempt names the
            // scans that this concerns.
            JobFailure::Declined(..) if !job.was_declined => return job.was_declined = true,
            JobFailure::OfMembers(failures) => failures
                .into_iter()
                .map(|(index, failure)| (job.work.parts[index].0, failure))
                .collect(),
            failure => job.work.members().map(|id| (id, failure.clone())).collect(),
        };
        failed.into_iter().for_each(|(id, failure)| self.end_scan(id, Ending::Failed(failure)));
    }

    /// Notes a gateway's room for the rows of each of a job's members. If the job is then too large, its
    /// variants go into new jobs. Otherwise it only has to run again.
    fn make_room(&mut self, serial: JobSerial, rooms: &[RowRoom]) {
        let Job { freeze, work, .. } = &self.jobs[&serial];
        if self.passes.get_mut(freeze).is_some_and(|pass| !pass.fits_in(work, rooms))
            && let Some(Job { work, .. }) = self.remove_job(serial)
        {
            for (id, variants) in work.parts {
                self.pass_of(id).into_iter().for_each(|it| it.take_back(id, work.stage, &variants));
            }
        }
    }

    /// Returns whether a scan has variants left, and so few that each can be tried by itself.
    fn can_try_the_rest_alone(&mut self, id: MemberId) -> bool {
        let parts = self.jobs.values().flat_map(|job| &job.work.parts);
        let in_jobs: u64 = parts.filter(|part| part.0 == id).map(|part| part.1.count()).sum();
        self.pass_of(id).is_some_and(|pass| {
            let batches = if pass.has_published(id) { MAX_BATCHES_TRIED_ALONE } else { 1 };
            (1..=batches * u64::from(BATCH_VARIANTS)).contains(&(in_jobs + pass.most_untaken(id)))
        })
    }

    /// Replaces a job whose computation keeps failing by its halves, or refuses its only row.
    fn halve_or_refuse(&mut self, serial: JobSerial, failure: JobFailure) {
        let Some(Job { freeze, work, .. }) = self.remove_job(serial) else { return };
        if work.rows() > 1 {
            for half in work.halves() {
                if half.members().any(|id| self.scans.contains_key(&id)) {
                    self.add_job(freeze, Lane::Halves, half);
                }
            }
            return;
        }
        let id = work.parts[0].0;
        let in_a_row = self.pass_of(id).map_or(0, |pass| pass.note_refusal(id, failure.clone()));
        match failure {
            _ if in_a_row < MAX_REFUSALS_IN_A_ROW || self.can_try_the_rest_alone(id) => {
                self.review(id)
            }
            // The site gets every variant wrong, so the scan waits for its operator.
            JobFailure::Miscomputed(site, reason) => {
                self.end_scan(id, Ending::Failed(JobFailure::Declined(site, reason)));
            }
            failure => self.end_scan(id, Ending::Failed(failure)),
        }
    }
}

#[cfg(test)]
mod tests;
