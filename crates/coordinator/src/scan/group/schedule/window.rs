//! Decides how many jobs of a site set may be in flight, much as TCP's congestion window does.
//!
//! The number follows the rate at which jobs finish. A fixed limit on their bytes bounds the memory
//! of every gateway and of the coordinator, whatever that rate is.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::load::{Lane, Load};

/// The time that a batch should take. By Little's law, it does so if the window equals the number
/// of batches that finish in this time. The value is a choice: it hides about a dozen round trips,
/// and a crash loses little work.
const TARGET_LATENCY: Duration = Duration::from_secs(3);
/// The smallest window in normal operation, before the allowance for worker threads. It is chosen,
/// not derived: `journal/shared-pass.md` gives the reasons and the measurements.
const MIN_WINDOW_PLACES: usize = 16;
/// How long the minimum window takes to grow back after it was narrowed.
const RESTART_RECOVERY_TIME: Duration = Duration::from_secs(60);
/// The restarts of jobs within this time have one cause. They all follow the closing of one link.
const FAULT_DURATION: Duration = Duration::from_millis(500);

/// No job starts while each site is expected to upload this much for those in flight. That is at most 2.5
/// million rows, or 160 batches of thirty scans. Finishing jobs count for less, so more rows than that are open.
/// A gateway lets only the oldest 1.4 million take the memory of a first read.
pub(super) const MAX_BYTES_IN_FLIGHT: usize = 96 << 20;
/// The factor by which uploads are taken to exceed their estimate, until some have been seen. A small
/// cohort's rows need more rounds: thirty scans of 20,000 people sent 4.5 times the estimate.
const INITIAL_UPLOAD_FACTOR: f64 = 4.0;
/// That factor is a moving average over about this many expected bytes.
const UPLOAD_AVERAGING_BYTES: f64 = 8e6;
/// A gateway does not keep earlier rounds, so a job counts as at most this many of its largest.
const MAX_COUNTED_ROUNDS: usize = 3;
/// The most places in the window, however small their batches are.
const MAX_PLACES: usize = 1024;
/// The most jobs of deferred variants in flight, beyond which only a scan that has none gets another.
/// They mostly wait for their many round trips.
const MAX_DEFERRED_JOBS: usize = 32;
/// While fewer are in flight, a job takes deferred variants that have waited long, however few they are.
const MAX_SMALL_DEFERRED_JOBS: usize = 8;
/// The most halves of failed jobs that run at once.
const MAX_RUNNING_HALVES: usize = 16;
/// The most places of one job. Its rounds cost the nodes the same whatever they carry, but each visit to
/// the workers waits for the slowest of more chunks. Tuned in `journal/larger-jobs.md`.
const MAX_JOB_PLACES: usize = 4;
/// So jobs grow only if more than this many would finish in a second. Derived: their rounds then take a
/// quarter of a gateway's core.
const MAX_JOBS_PER_SECOND: f64 = 10.0;
/// With more sites than this, fewer jobs must do, since a round costs the coordinator in proportion to its sites.
const MAX_SITES_AT_FULL_RATE: usize = 14;
/// Jobs grow only as far as this many still fit in the window's bytes. With fewer, the slowest site's workers
/// run dry between them. Tuned in the same journal entry.
const MIN_JOBS_IN_BYTES: usize = 24;
/// Beside batches, parked jobs take one part in this many of the window. They all read the chunks of one or
/// two workers, and would leave the others idle.
const PARKED_DIVISOR: usize = 8;

/// The size of the window at one moment.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    /// The [places](super::work::JobWork::places) that batches may take.
    places: usize,
    /// The limit on the estimated bytes of all jobs in flight.
    pub bytes: usize,
    /// The places that a job should take, so that the jobs' rounds cost little.
    job_places: usize,
}

/// How far a job may grow by taking further batches.
#[derive(Clone, Copy)]
pub(super) struct JobSize {
    pub places: usize,
    pub bytes: usize,
}

/// Says which deferred variants may have a new job.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum DeferredRoom {
    /// Only a job's worth, or a scan's last ones, and only if the scan has no such job.
    Scarce,
    /// A job's worth, or a scan's last ones.
    Usual,
    /// Also those that have waited long.
    Ample,
}

impl Limits {
    pub(super) fn has_room_for_batch(self, load: &Load) -> bool {
        load.places(Lane::Batches) < self.places.min(MAX_PLACES)
    }

    pub(super) fn job_size(self) -> JobSize {
        let places = self.job_places.min(self.places / MIN_WINDOW_PLACES).clamp(1, MAX_JOB_PLACES);
        JobSize { places, bytes: self.bytes / MIN_JOBS_IN_BYTES }
    }

    /// Returns the room for deferred variants. Half of the bytes are left to the batches.
    pub(super) fn room_for_deferred(self, load: &Load) -> DeferredRoom {
        match load.places(Lane::Deferred) {
            _ if load.bytes_in(Lane::Deferred) >= self.bytes / 2 => DeferredRoom::Scarce,
            jobs if jobs >= self.places.min(MAX_DEFERRED_JOBS) => DeferredRoom::Scarce,
            jobs if jobs >= MAX_SMALL_DEFERRED_JOBS => DeferredRoom::Usual,
            _ => DeferredRoom::Ample,
        }
    }

    /// Returns whether a job in `lane` may begin an attempt beside those that are `running`, of all the
    /// jobs in `load`.
    pub(super) fn may_run(self, lane: Lane, running: &Load, load: &Load) -> bool {
        let fits_in = |divisor: usize| {
            running.places(lane) * divisor < self.places.min(MAX_PLACES)
                && running.bytes_in(lane) * divisor < self.bytes
        };
        match lane {
            // Only a window that restarts have narrowed makes one scan's last rows wait for another's.
            Lane::Deferred if self.places >= MIN_WINDOW_PLACES => true,
            Lane::Halves => running.places(lane) < MAX_RUNNING_HALVES,
            Lane::Parked if load.places(Lane::Batches) > 0 => fits_in(PARKED_DIVISOR),
            _ => fits_in(1),
        }
    }
}

/// The recent history from which the window's size is computed.
#[derive(Default)]
pub(super) struct BatchWindow {
    /// The largest number of worker threads at any site.
    pub worker_threads: usize,
    /// The number of other coordinators that take jobs, each of which has a link to fill.
    pub relays: usize,
    sites: usize,
    /// When each place was given up by a job that had finished.
    finished: VecDeque<Instant>,
    /// The ratio of recent batches' uploads to their estimates, once there are any.
    upload_factor: Option<f64>,
    /// When a fault last made jobs start again.
    last_fault: Option<Instant>,
    /// When the window was last narrowed, and how many jobs had recently finished then.
    narrowed: Option<(Instant, usize)>,
}

impl BatchWindow {
    /// Returns the window of a new scheduler of so many `sites`. It is narrow for a while after a `setback`.
    pub(super) fn new(sites: usize, setback: Option<Instant>) -> Self {
        Self { sites, narrowed: setback.map(|at| (at, 0)), ..Self::default() }
    }

    pub(super) fn count_finished(&mut self, places: usize, now: Instant) {
        self.finished.extend(std::iter::repeat_n(now, places));
    }

    /// Notes that a batch with an estimate of `expected` bytes had rounds of these sizes.
    pub(super) fn count_uploads(&mut self, expected: usize, rounds: &[usize]) {
        let largest = rounds.iter().max().unwrap_or(&0);
        let counted = rounds.iter().sum::<usize>().min(MAX_COUNTED_ROUNDS * largest);
        let factor = self.upload_factor.get_or_insert(INITIAL_UPLOAD_FACTOR);
        let surprise = counted as f64 - *factor * expected as f64;
        *factor += surprise / UPLOAD_AVERAGING_BYTES.max(expected as f64);
    }

    /// Notes that a job has to start again. One fault restarts all jobs, and says nothing about the
    /// next, so only a second fault soon after narrows the window.
    pub(super) fn count_restart(&mut self, now: Instant) {
        match self.last_fault.map(|at| now - at) {
            Some(since) if since <= FAULT_DURATION => return,
            Some(since) if since < RESTART_RECOVERY_TIME => self.narrow(now),
            _ => {}
        }
        self.last_fault = Some(now);
    }

    /// Narrows the window for a while, to the jobs that have lately been finishing.
    pub(super) fn narrow(&mut self, now: Instant) {
        if self.narrowed.is_none_or(|(at, _)| now - at > TARGET_LATENCY) {
            self.narrowed = Some((now, self.recently_finished(now)));
        }
    }

    pub(super) fn limits(&mut self, now: Instant) -> Limits {
        let factor = self.upload_factor.unwrap_or(INITIAL_UPLOAD_FACTOR).max(1.0);
        let places_per_second = self.recently_finished(now) as f64 / TARGET_LATENCY.as_secs_f64();
        let crowding = (self.sites as f64 / MAX_SITES_AT_FULL_RATE as f64).max(1.0);
        Limits {
            places: self.size(now),
            bytes: (MAX_BYTES_IN_FLIGHT as f64 / factor) as usize,
            job_places: (places_per_second * crowding / MAX_JOBS_PER_SECOND).ceil() as usize,
        }
    }

    /// Returns the number of places.
    ///
    /// The minimum keeps workers busy when batches are slow, but makes each batch take longer. If
    /// batches took longer than epochs last, none would finish, so repeated restarts suspend the minimum.
    fn size(&mut self, now: Instant) -> usize {
        let minimum = MIN_WINDOW_PLACES * (1 + self.relays) + self.thread_allowance();
        let minimum = match self.narrowed.map(|(at, before)| (now - at, before)) {
            Some((since, before)) if since < 2 * TARGET_LATENCY => before,
            Some((since, _)) if since < RESTART_RECOVERY_TIME => {
                (minimum as f64 * since.div_duration_f64(RESTART_RECOVERY_TIME)) as usize
            }
            _ => minimum,
        };
        self.recently_finished(now).max(minimum).max(2)
    }

    /// Returns the places that keep the largest site's threads busy. A batch is at the workers for only
    /// a part of its time, and waits for the slowest shard of any site for the rest. Tuned at
    /// full size in `journal/the-whole-week.md`, and for uneven workers in `journal/worker-pool.md`.
    fn thread_allowance(&self) -> usize {
        self.worker_threads * 4
    }

    fn recently_finished(&mut self, now: Instant) -> usize {
        while self.finished.front().is_some_and(|&at| now - at > TARGET_LATENCY) {
            self.finished.pop_front();
        }
        self.finished.len()
    }
}

#[cfg(test)]
mod tests {
    use super::super::JobWork;
    use super::super::stage::Stage;
    use super::*;

    #[test]
    fn only_a_second_fault_narrows_the_window_for_a_while() {
        let (mut window, now) = (BatchWindow::default(), Instant::now());
        (0..9).for_each(|_| window.count_restart(now));
        assert_eq!(window.size(now), MIN_WINDOW_PLACES);
        let now = now + TARGET_LATENCY;
        window.count_restart(now);
        assert_eq!(window.size(now), 2);
        window.count_finished(5, now);
        assert_eq!(window.size(now), 5);
        assert_eq!(window.size(now + RESTART_RECOVERY_TIME), MIN_WINDOW_PLACES);
    }

    #[test]
    fn a_new_window_is_narrow_only_soon_after_a_setback() {
        let setback = Instant::now();
        let mut window = BatchWindow::new(3, Some(setback));
        assert_eq!(window.size(setback), 2);
        assert_eq!(window.size(setback + RESTART_RECOVERY_TIME), MIN_WINDOW_PLACES);
    }

    #[test]
    fn jobs_grow_with_the_rate_and_with_the_sites() {
        let places = |(sites, finished)| {
            let mut window = BatchWindow { worker_threads: 37, ..BatchWindow::new(sites, None) };
            window.count_finished(finished, Instant::now());
            window.limits(Instant::now()).job_size().places
        };
        assert_eq!([(14, 0), (14, 20), (14, 40), (3, 500), (250, 20)].map(places), [1, 1, 2, 4, 4]);
    }

    const WEEK_BATCH_BYTES: usize = 30 * 512 * 100;

    /// Returns how many batches of a week fit in the window.
    fn capacity(window: &mut BatchWindow, now: Instant) -> usize {
        let (mut load, limits) = (Load::default(), window.limits(now));
        let (stage, bytes) = (Stage::FIRST_PASS, WEEK_BATCH_BYTES);
        let work = JobWork { stage, parts: Vec::new(), places: 1, upload_bytes: bytes, bytes };
        while limits.has_room_for_batch(&load) && load.bytes() < limits.bytes {
            load.add(Lane::Batches, &work);
        }
        load.places(Lane::Batches)
    }

    #[test]
    fn the_bytes_that_sites_really_upload_limit_the_window_even_after_a_burst() {
        let mut window = BatchWindow { worker_threads: 38, ..BatchWindow::default() };
        let now = Instant::now();
        assert_eq!(capacity(&mut window, now), 17);
        for (row_bytes, batches) in [(80, 66), (600, 11)] {
            for _ in 0..1000 {
                window.count_finished(1, now);
                window.count_uploads(WEEK_BATCH_BYTES, &[30 * 512 * row_bytes / 2; 2]);
            }
            assert_eq!(capacity(&mut window, now), batches);
        }
    }
}
