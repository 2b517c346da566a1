//! Watches the sites once for all scans of a pass, so that a thousand scans cost no more to watch than one.
//!
//! A scan whose rows have just come is owed nothing, and from then on its sites' faults cost it what they cost
//! the pass. So it *follows* the pass's one [`FailureDetector`], and one entry of the ledger records the waits
//! of all followers. A scan takes a copy of the accounts, and goes on with its own detector, when:
//!
//! - a site is lost, or the charter changes;
//! - its own attempt ends, as when a site declines it;
//! - it has gone without rows for longer than the pass's accounts explain, as when only its jobs hang.
//!
//! `journal/pass-watch.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use cofit_core::SiteSet;
use cofit_ledger::LedgerError;
use cofit_transport::{AbortOnDrop, spawn};
use tokio::sync::oneshot;

use super::driver::ScanDriver;
use super::failure_detector::FailureDetector;
use super::observation::Advances;
use super::waits::{SiteWait, WaitRecorder};
use crate::ledger_view::LedgerEvent;
use crate::sites::{Census, TICK};
use crate::{Coordinator, lock};

/// The most time for which a follower's wait may go uncounted. The value is a choice: each scan of the largest
/// pass gets rows more often.
const MAX_UNCOUNTED_TIME: Duration = Duration::from_secs(30);
/// That time is also at most the site timeout divided by this.
const UNCOUNTED_TIME_DIVISOR: u32 = 50;

/// The scans that share a watch have the same sites and the same site timeout.
type WatchKey = (SiteSet, Duration);

/// The watches that have followers.
#[derive(Default)]
pub(crate) struct PassWatches(Mutex<BTreeMap<WatchKey, Weak<WatchHandle>>>);

/// Keeps a watch's task running.
struct WatchHandle {
    watch: Arc<tokio::sync::Mutex<PassWatch>>,
    task: AbortOnDrop<()>,
}

/// One pass's watch. It is locked for the whole of a tick, so no follower leaves while its waits are being written.
struct PassWatch {
    sites: SiteSet,
    detector: FailureDetector,
    recorder: WaitRecorder,
    max_uncounted: Duration,
    /// The followers in the order of their submission.
    followers: BTreeMap<u64, Follower>,
    is_over: bool,
}

struct Follower {
    driver: Arc<ScanDriver>,
    /// Its commits as of the last tick, and the time since it had one.
    commits: Advances,
    idle: Duration,
    /// Whether it has begun to follow since the last tick. The accounts are then not yet its own.
    is_new: bool,
    release: oneshot::Sender<Handover>,
}

/// What a scan needs to go on with its own detector.
pub(super) struct Handover {
    /// The pass's detector, unless that has not yet watched for the scan.
    pub detector: Option<Arc<FailureDetector>>,
    /// The scan's commits that the detector has seen.
    pub commits: Advances,
}

/// A scan's place among the followers of a watch. Dropping it removes the scan.
pub(super) struct Following {
    handle: Arc<WatchHandle>,
    submitted: u64,
    released: oneshot::Receiver<Handover>,
}

impl PassWatches {
    /// Has the pass's watch take over from a scan's `detector`, whose accounts these `commits` have just cleared.
    /// Returns `None` if that watch is ending, or is held up by the ledger.
    pub(super) async fn follow(
        &self,
        driver: &Arc<ScanDriver>,
        detector: &FailureDetector,
        commits: Advances,
    ) -> Option<Following> {
        let key = (driver.request().sites.clone(), driver.request().site_timeout);
        let handle = {
            let mut watches = lock(&self.0);
            watches.retain(|_, it| it.upgrade().is_some_and(|handle| !handle.task.is_finished()));
            watches.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
                let watch = Arc::new(PassWatch::new(key.clone(), detector.clone()).into());
                let task = spawn(keep_watching(driver.coordinator.clone(), Arc::clone(&watch)));
                let handle = Arc::new(WatchHandle { watch, task });
                watches.insert(key, Arc::downgrade(&handle));
                handle
            })
        };
        // The watch and all of its new followers wake at the same tick, so the lock is often taken.
        let watch = tokio::time::timeout(TICK, handle.watch.lock()).await;
        let mut watch = watch.ok().filter(|watch| !watch.is_over)?;
        let ((release, released), submitted) = (oneshot::channel(), driver.scan.submitted);
        let follower = Follower {
            driver: driver.clone(),
            commits,
            idle: Duration::ZERO,
            is_new: true,
            release,
        };
        watch.followers.insert(submitted, follower);
        drop(watch);
        Some(Following { handle, submitted, released })
    }
}

impl Following {
    /// Waits until the watch no longer serves the scan.
    ///
    /// # Cancel safety
    ///
    /// If this is cancelled, [`Self::leave`] still gives the handover.
    pub(super) async fn released(&mut self) -> Handover {
        (&mut self.released).await.expect("the watch lives while it has followers")
    }

    /// Ends the following, unless [`Self::released`] has returned.
    pub(super) async fn leave(mut self) -> Handover {
        let mut watch = self.handle.watch.lock().await;
        if let Some(follower) = watch.followers.remove(&self.submitted) {
            follower.release(&Arc::new(watch.detector.clone()));
        }
        drop(watch);
        self.released().await
    }
}

impl Follower {
    fn release(self, detector: &Arc<FailureDetector>) {
        let detector = (!self.is_new).then(|| detector.clone());
        drop(self.release.send(Handover { detector, commits: self.commits }));
    }
}

async fn keep_watching(coordinator: Arc<Coordinator>, watch: Arc<tokio::sync::Mutex<PassWatch>>) {
    let charter = coordinator.charter();
    loop {
        let census = coordinator.site_connections.next_census().await;
        let mut watch = watch.lock().await;
        let newest = coordinator.charter();
        watch.is_over = !Arc::ptr_eq(&charter, &newest) && charter != newest;
        let leaving = watch.tick(&census);
        let waits = watch.detector.waits();
        // Otherwise each of those that leave would correct its own record.
        let must_correct = !leaving.is_empty() && !watch.recorder.has_causes_of(&waits);
        let is_due = watch.recorder.is_due(&waits, TICK) || must_correct && waits.is_empty();
        let all = || watch.followers.values().chain(leaving.iter().map(|(follower, _)| follower));
        all().for_each(|follower| lock(&follower.driver.live_waits).clone_from(&waits));
        // The next tick tries again, and the scans' own writes report a ledger error.
        let drivers = Vec::from_iter(all().filter(|_| is_due).map(|it| it.driver.clone()));
        if !drivers.is_empty() && record_waits(&drivers, &waits).await.is_ok() {
            watch.recorder.mark_recorded(waits);
        }
        leaving.into_iter().for_each(|(follower, detector)| follower.release(&detector));
        if watch.is_over {
            return;
        }
    }
}

/// Records that the scans of these `drivers`, of which there is at least one, have exactly these `waits`.
pub(super) async fn record_waits(
    drivers: &[Arc<ScanDriver>],
    waits: &[SiteWait],
) -> Result<(), LedgerError> {
    let view = &drivers[0].coordinator.view;
    let scans = drivers.iter().map(|driver| driver.scan.id.clone()).collect();
    let leases = Vec::from_iter(drivers.iter().map(|driver| driver.lease.clone()));
    let entry = LedgerEvent::WaitingTogether(scans, waits.into()).entry(None);
    view.append_fenced(&leases, vec![entry]).await?;
    view.catch_up().await
}

impl PassWatch {
    fn new((sites, timeout): WatchKey, detector: FailureDetector) -> Self {
        Self {
            sites,
            detector,
            recorder: WaitRecorder::new(Vec::new(), timeout),
            max_uncounted: MAX_UNCOUNTED_TIME.min(timeout / UNCOUNTED_TIME_DIVISOR),
            followers: BTreeMap::new(),
            is_over: false,
        }
    }

    /// Lets one tick pass. Returns the followers that must go on alone, each with the accounts that it takes.
    fn tick(&mut self, census: &Census) -> Vec<(Follower, Arc<FailureDetector>)> {
        self.followers.retain(|_, follower| !follower.release.is_closed());
        if self.is_over {
            return self.take_followers(Duration::ZERO);
        }
        let mut has_advanced = false;
        for Follower { driver, commits, idle, is_new, .. } in self.followers.values_mut() {
            let before = std::mem::replace(commits, driver.commits());
            let has_rows = std::mem::take(is_new) || *commits != before;
            *idle = if has_rows { Duration::ZERO } else { *idle + TICK };
            has_advanced |= has_rows;
        }
        let mut leaving = Vec::new();
        if has_advanced {
            // Others' rows do not pay what a scan has been owed for long.
            leaving = self.take_followers(self.max_uncounted + TICK);
            self.detector.note_advances(&self.sites, &mut Advances::default(), Advances::ONE);
        }
        let Some(any) = self.followers.values().next() else { return leaving };
        let scans = BTreeSet::from_iter(self.followers.values().map(|it| it.driver.digest));
        self.detector.tick(any.driver.observe(&self.sites, census, |scan| scans.contains(scan)));
        self.is_over = self.detector.has_losses();
        let explained = self.detector.longest_owed() + self.max_uncounted + TICK;
        leaving.extend(self.take_followers(if self.is_over { Duration::ZERO } else { explained }));
        leaving
    }

    /// Removes the followers that have had no rows for `min_idle`, and gives each the present accounts.
    fn take_followers(&mut self, min_idle: Duration) -> Vec<(Follower, Arc<FailureDetector>)> {
        let mut accounts = None;
        let taken = self.followers.extract_if(.., |_, follower| follower.idle >= min_idle);
        let copy = || Arc::new(self.detector.clone());
        taken.map(|(_, it)| (it, accounts.get_or_insert_with(copy).clone())).collect()
    }
}
