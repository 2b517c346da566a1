//! Runs one scan's failure detector and records its waits, except while its [pass](super::pass_watch) does that.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use cofit_core::SiteSet;
use cofit_ledger::LedgerError;
use cofit_protocol::CharterChain;

use super::driver::ScanDriver;
use super::failure_detector::FailureDetector;
use super::observation::Advances;
use super::pass_watch::{Following, Handover, record_waits};
use super::waits::WaitRecorder;
use crate::lock;
use crate::sites::TICK;

/// What one scan's driver knows about its sites.
pub(super) struct OwnWatch {
    driver: Arc<ScanDriver>,
    /// It is out of date while the scan follows its pass's watch.
    pub detector: FailureDetector,
    recorder: WaitRecorder,
    /// The scan's commits, and all of its steps, that the detector has seen.
    commits: Advances,
    advances: Advances,
    /// The progress within the scan's plans that it has seen.
    plan_progress: u64,
    charter: Arc<CharterChain>,
    following: Option<Following>,
}

impl OwnWatch {
    /// Continues the waits with which the driver has started.
    pub(super) async fn new(driver: &Arc<ScanDriver>) -> Result<Self, LedgerError> {
        let (request, waits) = (driver.request(), lock(&driver.live_waits).clone());
        let (timeout, published) = (request.site_timeout, driver.count_published().await?);
        Ok(Self {
            driver: driver.clone(),
            detector: FailureDetector::new(&request.sites, timeout, &waits, published),
            recorder: WaitRecorder::new(driver.scan.waits.clone(), timeout),
            commits: Advances::default(),
            advances: Advances::default(),
            plan_progress: 0,
            charter: driver.coordinator.charter(),
            following: None,
        })
    }

    /// Notes that the scan now runs on `sites`.
    pub(super) fn begin_attempt(&mut self, sites: &SiteSet) {
        self.commits = self.driver.commits();
        self.advances = self.driver.advances(sites, self.commits);
    }

    /// Brings the detector up to date once the scan has stopped running on `sites`.
    pub(super) async fn end_attempt(&mut self, sites: &SiteSet) {
        if let Some(following) = self.following.take() {
            self.take_over(sites, following.leave().await);
        }
        self.note_advances(sites);
    }

    /// Watches `sites` for one tick or, if the pass's watch takes over, for as long as that does. Returns whether
    /// the charter has changed.
    ///
    /// # Cancel safety
    ///
    /// If this is cancelled, [`Self::end_attempt`] must come next.
    pub(super) async fn advance(&mut self, sites: &SiteSet) -> bool {
        let driver = self.driver.clone();
        let census = driver.coordinator.site_connections.next_census().await;
        if self.note_advances(sites) && self.may_follow(sites) {
            let watches = &driver.coordinator.scans.watches;
            self.following = watches.follow(&driver, &self.detector, self.commits).await;
        }
        if let Some(following) = &mut self.following {
            lock(&driver.live_waits).clear();
            let handover = following.released().await;
            self.following = None;
            self.take_over(sites, handover);
        } else {
            self.detector.tick(driver.observe(sites, &census, |scan| *scan == driver.digest));
        }
        let before = std::mem::replace(&mut self.charter, driver.coordinator.charter());
        let is_amended = !Arc::ptr_eq(&before, &self.charter) && before != self.charter;
        if is_amended {
            self.detector.excuse_disconnections();
        }
        // The next tick tries again, and the scan's own writes report a ledger error.
        self.record_waits().await.ok();
        is_amended
    }

    /// Records in the ledger which sites the scan is waiting for, if that is due. It counts as one tick.
    pub(super) async fn record_waits(&mut self) -> Result<(), LedgerError> {
        let waits = self.detector.waits();
        lock(&self.driver.live_waits).clone_from(&waits);
        if self.recorder.is_due(&waits, TICK) {
            record_waits(std::slice::from_ref(&self.driver), &waits).await?;
            self.recorder.mark_recorded(waits);
        }
        Ok(())
    }

    /// Shows the detector the scan's new steps. Returns whether any of them is a commit.
    fn note_advances(&mut self, sites: &SiteSet) -> bool {
        let before = std::mem::replace(&mut self.commits, self.driver.commits());
        let now = self.driver.advances(sites, self.commits);
        self.detector.note_advances(sites, &mut self.advances, now);
        let progress = self.driver.plan_progress.total();
        if std::mem::replace(&mut self.plan_progress, progress) != progress {
            self.detector.note_plan_progress(sites);
        }
        before != self.commits
    }

    /// Returns whether nothing sets the scan apart from the others of its pass.
    fn may_follow(&self, sites: &SiteSet) -> bool {
        let driver = &self.driver;
        *sites == driver.request().sites
            && driver.is_planned.load(Relaxed)
            && lock(&driver.silent_from_before).is_empty()
            && *self.charter == *driver.coordinator.charter()
            && self.detector.is_clear()
            && self.recorder.has_causes_of(&[])
    }

    fn take_over(&mut self, sites: &SiteSet, Handover { detector, commits }: Handover) {
        let driver = &self.driver;
        detector.iter().for_each(|detector| self.detector.continue_from(detector));
        (self.commits, self.advances) = (commits, driver.advances(sites, commits));
        let registry = driver.coordinator.view.registry.borrow();
        let recorded = registry.scans.get(&driver.scan.id).map(|scan| scan.waits.clone());
        self.recorder =
            WaitRecorder::new(recorded.unwrap_or_default(), driver.request().site_timeout);
    }
}
