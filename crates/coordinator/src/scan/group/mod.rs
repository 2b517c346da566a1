//! Runs the batches of many scans as scan groups: one job for a batch and all scans that need it.
//!
//! Each scan's driver registers with the [`scheduler`] of its site set, and waits for the outcome.
//! The [`schedule`] decides what runs next. The scheduler runs those [`job`]s, lets their rows wait in a
//! [`gathering`], and gives them to their keepers and then to the [`publisher`].

mod gathering;
mod job;
mod member;
mod own_jobs;
mod publisher;
mod schedule;
mod scheduler;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};

use cofit_core::{Digest, RowCounts, SiteSet};
use cofit_protocol::ScanId;
use cofit_transport::{AbortOnDrop, spawn};
use tokio::sync::{mpsc, oneshot};

pub(super) use self::member::{GroupMember, PublishedVariants};
pub(super) use self::schedule::ScanWork;
use self::scheduler::{Event, Scheduler};
use super::driver::{RunError, ScanDriver};
use crate::lock;
use crate::sites::JobFailure;

/// Holds two schedulers for each site set: one for look-ups, and one for all other scans. Each has
/// its own window, so that neither a long scan nor a set that waits for a site delays the others.
#[derive(Default)]
pub(crate) struct BatchSchedulers {
    running: Mutex<BTreeMap<(SiteSet, bool), Weak<SchedulerHandle>>>,
    /// When the ledger last failed to answer a commit of rows. That ends the commit's scans, and so
    /// may end their scheduler, but the next one must start with a narrow window.
    last_failed_commit: Mutex<Option<tokio::time::Instant>>,
    /// The scans that have only deferred variants left.
    finishing: Mutex<BTreeSet<ScanId>>,
    /// Whether short scans gather their batches too.
    pub always_gathers: AtomicBool,
}

/// Keeps a scheduler's task running for as long as a scan is registered with it.
struct SchedulerHandle {
    events: mpsc::UnboundedSender<(MemberId, Event)>,
    registrations: AtomicU64,
    _task: AbortOnDrop<()>,
}

/// Identifies a registration within its scheduler.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct MemberId(u64);

/// Names a scan's pass, and the analyst towards whose share of it the scan counts.
struct PassKey {
    freeze: Digest,
    analyst: String,
}

/// A scan's place in a pass. Dropping it removes the scan, and the others carry on.
pub(super) struct Registration {
    scheduler: Arc<SchedulerHandle>,
    id: MemberId,
}

impl BatchSchedulers {
    /// Returns the scans that have only deferred variants left, and forgets those that are no longer
    /// driven here.
    pub(crate) fn finishing(&self, is_driven: impl Fn(&ScanId) -> bool) -> BTreeSet<ScanId> {
        let mut finishing = lock(&self.finishing);
        finishing.retain(is_driven);
        finishing.clone()
    }

    /// Registers a scan that has yet to be admitted, so that a new pass waits for it.
    pub(super) fn reserve(&self, driver: &ScanDriver, sites: &SiteSet) -> Registration {
        let is_look_up = driver.request().is_look_up(driver.freeze.record.eligibility.variants());
        let mut schedulers = lock(&self.running);
        schedulers.retain(|_, scheduler| scheduler.strong_count() > 0);
        let slot = schedulers.entry((sites.clone(), is_look_up)).or_default();
        let running = slot.upgrade().filter(|scheduler| !scheduler.events.is_closed());
        let scheduler = running.unwrap_or_else(|| {
            let (events, inbox) = mpsc::unbounded_channel();
            let scheduler = Scheduler::new(driver.coordinator.clone(), sites.clone(), is_look_up);
            let _task = spawn(scheduler.run(inbox));
            Arc::new(SchedulerHandle { events, registrations: AtomicU64::default(), _task })
        });
        *slot = Arc::downgrade(&scheduler);
        let id = MemberId(scheduler.registrations.fetch_add(1, Relaxed));
        let registration = Registration { scheduler, id };
        let key = PassKey { freeze: driver.request().freeze, analyst: driver.scan.analyst.clone() };
        registration.send(Event::Reserve(key));
        registration
    }
}

impl Registration {
    /// Adds the admitted scan to its pass, and waits until all of `work` is in the ledger. `counts`
    /// describes the rows that the ledger has so far.
    ///
    /// # Errors
    ///
    /// Fails if a site declines this scan, or if its rows cannot be written.
    pub(super) async fn run(
        self,
        member: Arc<GroupMember>,
        work: ScanWork,
        counts: RowCounts,
    ) -> Result<(), RunError> {
        let (outcome, ended) = oneshot::channel();
        let _present = member.mark_present();
        self.send(Event::Join { member, work, counts, outcome });
        let stopped = |_| JobFailure::CheckFailed("the coordinator's scheduler stopped".into());
        ended.await.map_err(stopped)?
    }

    fn send(&self, event: Event) {
        drop(self.scheduler.events.send((self.id, event)));
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.send(Event::Leave);
    }
}
