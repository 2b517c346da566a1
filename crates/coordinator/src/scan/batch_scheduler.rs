//! Decides the order in which the scans of one site set run their batches.
//!
//! An analyst's scans run each batch at the same time, so that workers read each chunk once for all
//! of them. This is known in databases as a shared or circular scan: a scan that starts later
//! begins at the others' position, and wraps around at the end. A free slot goes to the analyst
//! with the fewest jobs in flight, so analysts get equal shares.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, Weak};

use cofit_core::SiteSet;
use tokio::sync::{mpsc, watch};

use super::window::BatchWindow;
use crate::lock;

/// No further batch is scheduled while a site set has this many jobs in flight.
const MAX_JOBS_IN_FLIGHT: usize = 1024;

/// Holds one scheduler for each site set, so that a set that waits for a site delays no other.
#[derive(Default)]
pub(crate) struct BatchSchedulers(Mutex<BTreeMap<SiteSet, Weak<BatchScheduler>>>);

/// Issues permits to run batches, to the scans of one site set.
#[derive(Default)]
pub(crate) struct BatchScheduler {
    state: Mutex<SchedulerState>,
    /// The highest slot serial number that is inside the window. A slot beyond it waits.
    window_end: watch::Sender<u64>,
}

#[derive(Default)]
struct SchedulerState {
    queues: BTreeMap<String, AnalystQueue>,
    /// The last number that was given to a slot or a registration.
    serial: u64,
    /// The serial numbers of the slots in flight.
    slots: BTreeSet<u64>,
    window: BatchWindow,
}

/// The scans of one analyst, and their share of the work in flight.
#[derive(Default)]
struct AnalystQueue {
    /// The registered scans. A value is `None` while its scan is being admitted.
    scans: BTreeMap<RegistrationId, Option<QueuedScan>>,
    /// The batch from which the search for the next batch starts.
    cursor: u32,
    slots: usize,
    jobs: usize,
}

struct QueuedScan {
    priority: i32,
    batches: BTreeSet<u32>,
    permits: mpsc::UnboundedSender<BatchPermit>,
}

/// A scan's membership of a scheduler. Dropping it removes the scan.
pub(crate) struct Registration {
    scheduler: Arc<BatchScheduler>,
    analyst: String,
    id: RegistrationId,
}

/// Identifies a registration within its scheduler.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RegistrationId(u64);

/// Allows one scan to run one batch. Its slot is freed when every scan has dropped its permit.
pub(crate) struct BatchPermit {
    /// The index of the batch, or `None` for a batch of deferred variants.
    pub batch: Option<u32>,
    slot: Arc<WindowSlot>,
}

/// One slot of the window, which the permits for one batch share.
struct WindowSlot {
    scheduler: Arc<BatchScheduler>,
    analyst: String,
    serial: u64,
    jobs: usize,
}

impl BatchSchedulers {
    pub(crate) fn for_sites(&self, sites: &SiteSet) -> Arc<BatchScheduler> {
        let mut schedulers = lock(&self.0);
        schedulers.retain(|_, scheduler| scheduler.strong_count() > 0);
        let scheduler = schedulers.get(sites).and_then(Weak::upgrade).unwrap_or_default();
        schedulers.insert(sites.clone(), Arc::downgrade(&scheduler));
        scheduler
    }
}

impl BatchScheduler {
    /// Registers a scan that has yet to be admitted.
    ///
    /// An analyst with no batch in flight starts none until all such scans have joined, so that
    /// scans that were submitted together also run together.
    pub(crate) fn reserve(self: &Arc<Self>, analyst: &str) -> Registration {
        let mut state = lock(&self.state);
        state.serial += 1;
        let id = RegistrationId(state.serial);
        state.queues.entry(analyst.to_owned()).or_default().scans.insert(id, None);
        Registration { scheduler: self.clone(), analyst: analyst.to_owned(), id }
    }

    /// Applies `change`, and then issues as many permits as the window has room for.
    fn update(self: &Arc<Self>, analyst: &str, change: impl FnOnce(&mut SchedulerState, &str)) {
        let mut grants = Vec::new();
        {
            let mut state = lock(&self.state);
            change(&mut state, analyst);
            let window = state.window.size();
            while state.slots.len() < window
                && let Some((analyst, batch, recipients)) = state.next_batch()
            {
                grants.push((
                    self.allocate_slot(&mut state, analyst, recipients.len()),
                    batch,
                    recipients,
                ));
            }
            let window_end = state.slots.iter().nth(window - 1).copied().unwrap_or(state.serial);
            self.window_end.send_if_modified(|old| std::mem::replace(old, window_end) < window_end);
        }
        // Permits are sent outside the lock, because dropping an undeliverable one calls `update`
        // again.
        for (slot, batch, recipients) in grants {
            let permit = || BatchPermit { batch: Some(batch), slot: slot.clone() };
            recipients.iter().for_each(|recipient| drop(recipient.send(permit())));
        }
    }

    fn allocate_slot(
        self: &Arc<Self>,
        state: &mut SchedulerState,
        analyst: String,
        jobs: usize,
    ) -> Arc<WindowSlot> {
        state.serial += 1;
        state.slots.insert(state.serial);
        let queue = state.queue(&analyst);
        queue.slots += 1;
        queue.jobs += jobs;
        Arc::new(WindowSlot { scheduler: self.clone(), analyst, serial: state.serial, jobs })
    }
}

impl BatchPermit {
    /// Waits until the permit's slot is inside the window. After a restart has narrowed the window,
    /// the oldest batches therefore run first.
    pub(crate) async fn wait_for_window(&self) {
        let mut window_end = self.slot.scheduler.window_end.subscribe();
        drop(window_end.wait_for(|&window_end| self.slot.serial <= window_end).await);
    }

    /// Tells the window that this permit's job has to restart.
    pub(crate) fn count_restart(&self) {
        self.slot.scheduler.update(&self.slot.analyst, |state, _| state.window.count_restart());
    }
}

impl SchedulerState {
    fn queue(&mut self, analyst: &str) -> &mut AnalystQueue {
        self.queues.get_mut(analyst).expect("lanes are never removed")
    }

    fn next_batch(&mut self) -> Option<(String, u32, Vec<mpsc::UnboundedSender<BatchPermit>>)> {
        if self.queues.values().map(|queue| queue.jobs).sum::<usize>() >= MAX_JOBS_IN_FLIGHT {
            return None;
        }
        let queues = self.queues.iter_mut().filter(|(_, queue)| queue.wants_a_slot(&self.window));
        let (analyst, queue) = queues.min_by_key(|(_, queue)| queue.jobs)?;
        let (batch, recipients) = queue.advance()?;
        Some((analyst.clone(), batch, recipients))
    }
}

impl AnalystQueue {
    fn wants_a_slot(&self, window: &BatchWindow) -> bool {
        let awaits_admission = self.slots == 0 && self.scans.values().any(Option::is_none);
        let scans = self.runnable_scans().count();
        !awaits_admission && scans > 0 && self.slots < window.slots_for(scans)
    }

    /// Returns the scans of the highest priority among those with batches left.
    fn runnable_scans(&self) -> impl Iterator<Item = &QueuedScan> {
        let left = self.scans.values().flatten().filter(|scan| !scan.batches.is_empty());
        let priority = left.clone().map(|scan| scan.priority).max();
        left.filter(move |scan| Some(scan.priority) == priority)
    }

    /// Moves the cursor past the next batch that a runnable scan needs, and returns that batch with
    /// the channels of all that need it.
    fn advance(&mut self) -> Option<(u32, Vec<mpsc::UnboundedSender<BatchPermit>>)> {
        let priority = self.runnable_scans().next()?.priority;
        let next_from = |from: u32| {
            self.runnable_scans().filter_map(|m| m.batches.range(from..).next()).min().copied()
        };
        let batch = next_from(self.cursor).or_else(|| next_from(0))?;
        let takes =
            |scan: &mut QueuedScan| scan.batches.remove(&batch).then(|| scan.permits.clone());
        let scans = self.scans.values_mut().flatten().filter(|m| m.priority == priority);
        let recipients: Vec<_> = scans.filter_map(takes).collect();
        self.cursor = batch + 1;
        Some((batch, recipients))
    }
}

impl Registration {
    /// Adds the admitted scan's work, and returns a channel that gets one permit for each of
    /// `batches`.
    pub(crate) fn join(
        &self,
        batches: BTreeSet<u32>,
        priority: i32,
    ) -> mpsc::UnboundedReceiver<BatchPermit> {
        let (permits, receiver) = mpsc::unbounded_channel();
        self.scheduler.update(&self.analyst, |state, analyst| {
            state
                .queue(analyst)
                .scans
                .insert(self.id, Some(QueuedScan { priority, batches, permits }));
        });
        receiver
    }

    /// Returns a permit for a batch of deferred variants, whose slot comes after all existing ones.
    pub(crate) fn extra_permit(&self) -> BatchPermit {
        let mut slot = None;
        self.scheduler.update(&self.analyst, |state, analyst| {
            slot = Some(self.scheduler.allocate_slot(state, analyst.to_owned(), 1));
        });
        BatchPermit { batch: None, slot: slot.expect("it was just made") }
    }

    /// Updates the scan's priority and the window's count of worker threads.
    pub(crate) fn adjust(&self, priority: i32, worker_threads: u32) {
        self.scheduler.update(&self.analyst, |state, analyst| {
            state.window.worker_threads = worker_threads as usize;
            if let Some(Some(scan)) = state.queue(analyst).scans.get_mut(&self.id) {
                scan.priority = priority;
            }
        });
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut scan = None;
        self.scheduler.update(&self.analyst, |state, analyst| {
            scan = state.queue(analyst).scans.remove(&self.id)
        });
    }
}

impl Drop for WindowSlot {
    fn drop(&mut self) {
        self.scheduler.update(&self.analyst, |state, analyst| {
            state.window.count_finished();
            state.slots.remove(&self.serial);
            let queue = state.queue(analyst);
            queue.slots -= 1;
            queue.jobs -= self.jobs;
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take(permits: &mut mpsc::UnboundedReceiver<BatchPermit>) -> Vec<BatchPermit> {
        std::iter::from_fn(|| permits.try_recv().ok()).collect()
    }

    fn batches(permits: &[BatchPermit]) -> Vec<u32> {
        permits.iter().filter_map(|permit| permit.batch).collect()
    }

    #[tokio::test]
    async fn a_late_scan_starts_at_the_cursor_and_wraps_around() {
        let scheduler = Arc::new(BatchScheduler::default());
        let (early, all) = (scheduler.reserve("ana"), (0..20).collect::<BTreeSet<u32>>());
        let mut early_permits = early.join(all.clone(), 0);
        let under_way = take(&mut early_permits);
        let late = scheduler.reserve("ana");
        let mut late_permits = late.join(all, 0);
        drop(under_way);
        assert_eq!(batches(&take(&mut early_permits)), [16, 17, 18, 19]);
        assert_eq!(batches(&take(&mut late_permits))[..6], [16, 17, 18, 19, 0, 1]);
    }

    #[tokio::test]
    async fn scans_that_share_slots_have_few_batches_in_flight() {
        let scheduler = Arc::new(BatchScheduler::default());
        let registrations: Vec<_> = (0..10).map(|_| scheduler.reserve("ana")).collect();
        let mut permits: Vec<_> = registrations
            .iter()
            .map(|registration| registration.join((0..99).collect(), 0))
            .collect();
        assert_eq!(batches(&take(&mut permits[0])), [0, 1, 2, 3]);
    }

    #[tokio::test]
    async fn many_scans_of_one_analyst_do_not_starve_anothers() {
        let scheduler = Arc::new(BatchScheduler::default());
        let many: Vec<_> = (0..16).map(|_| scheduler.reserve("ana")).collect();
        let mut many_permits: Vec<_> =
            many.iter().map(|registration| registration.join((0..999).collect(), 0)).collect();
        let under_way: Vec<_> = many_permits.iter_mut().map(take).collect();
        let lone = scheduler.reserve("ben");
        let mut lone_permits = lone.join((0..999).collect(), 0);
        drop(under_way);
        assert!(take(&mut lone_permits).len() >= 14);
    }
}
