//! Drives one scan: chooses its site set, gets a plan for that set, and runs the batches.
//!
//! When a site is lost or returns, the driver starts again on the new site set. It keeps no state
//! that the ledger cannot restore, so another coordinator can take over at any time.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_core::{Digest, SiteName, SiteSet};
use cofit_ledger::{Lease, LedgerError};
use cofit_protocol::analyst::ScanState;
use cofit_protocol::site::{JobContext, NOT_AS_FROZEN, StoppedScans, ToSite};
use cofit_protocol::{
    CharterChain, Member, OnSiteLoss, REQUEST_EXPIRED, ScanId, ScanRequest, Verdict,
};

use super::failure_detector::FailureDetector;
use super::freeze_cache::CachedFreeze;
use super::observation::Advances;
use super::own_watch::OwnWatch;
use super::throughput::ProgressStats;
use super::upgrade::end_of_earlier_scan;
use super::waits::{LiveWaits, SiteWait, WaitCause};
use crate::ledger_view::{LedgerEvent, RegisteredScan, TerminalStatus};
use crate::sites::{JobFailure, SharedJobContext, UploadedBytes};
use crate::{Coordinator, lock};

const LEDGER_RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How often a scan without a plan looks whether its request has expired.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Runs one scan under its lease.
pub(super) struct ScanDriver {
    pub coordinator: Arc<Coordinator>,
    pub scan: RegisteredScan,
    /// The digest of the scan's request.
    pub digest: Digest,
    pub lease: Lease,
    /// Held for reading by each commit that may carry rows of this scan.
    pub appending: tokio::sync::RwLock<()>,
    pub freeze: Arc<CachedFreeze>,
    pub context: Arc<SharedJobContext>,
    pub uploaded: UploadedBytes,
    /// Whether the scan has its plan, and so waits for batches and not for admission.
    pub is_planned: AtomicBool,
    pub advances: Mutex<Advances>,
    pub plan_progress: Arc<crate::sites::JobProgress>,
    /// The sites that already kept the scan waiting with their silence when this driver started, for as long
    /// as their workers answer nothing.
    pub silent_from_before: Mutex<Vec<SiteName>>,
    pub live_waits: LiveWaits,
}

/// The reason that a scan stopped running on one site set.
#[derive(Debug, thiserror::Error)]
pub(crate) enum RunError {
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error(transparent)]
    Job(#[from] JobFailure),
}

/// Runs a scan until it ends or its lease is lost.
pub(crate) async fn drive(
    coordinator: Arc<Coordinator>,
    id: ScanId,
    lease: Lease,
    waits: LiveWaits,
) {
    let work = async {
        // A failed write may or may not have happened, so every retry starts from the ledger.
        loop {
            match drive_from_ledger(&coordinator, &id, &lease, &waits).await {
                Ok(()) => return,
                Err(LedgerError::Fenced) => {
                    return tracing::warn!(scan = %id, "another coordinator took over");
                }
                Err(error) => {
                    let error = coordinator.view.invalidate_if_corrupt(error);
                    tracing::warn!(scan = %id, "will try again: {error}")
                }
            }
            tokio::time::sleep(LEDGER_RETRY_PAUSE).await;
        }
    };
    if coordinator.leases.while_holding(&lease, work).await.is_err() {
        tracing::warn!(scan = %id, "lost its lease");
    }
}

async fn drive_from_ledger(
    coordinator: &Arc<Coordinator>,
    id: &ScanId,
    lease: &Lease,
    waits: &LiveWaits,
) -> Result<(), LedgerError> {
    let view = &coordinator.view;
    view.confirm(0).await?;
    let Some(scan) = view.scan(id).filter(|scan| scan.terminal_status.is_none()) else {
        return Ok(());
    };
    let silent = |wait: &SiteWait| wait.cause.is_silence().then(|| wait.site.clone());
    let silent_from_before = Mutex::new(lock(waits).iter().filter_map(silent).collect());
    let digest = scan.request.digest();
    let terminal_status = if let Some(status) = end_of_earlier_scan(coordinator, &scan).await? {
        status
    } else {
        match coordinator.freezes.get(scan.request.body.freeze).await? {
            Err(error) => ended(
                ScanState::Incomplete,
                format!("its freeze does not fit the amended charter ({error}); submit it again"),
            ),
            Ok(freeze) => {
                let is_look_up = scan.request.body.is_look_up(freeze.record.eligibility.variants());
                let _look_up =
                    is_look_up.then(|| coordinator.site_connections.look_ups.add(digest));
                let context = JobContext::Scan {
                    freeze: freeze.context.id,
                    request: Box::new((*scan.request).clone()),
                };
                let context = SharedJobContext::new(
                    &coordinator.site_connections,
                    context,
                    Some(freeze.context.clone()),
                );
                let note = view.ledger.progress(&id.0, u64::MAX).await?.note;
                let uploaded = UploadedBytes::new(
                    ProgressStats::from_note(&note, &scan.request.body.sites)?.bytes_up,
                );
                let (coordinator, lease) = (coordinator.clone(), lease.clone());
                let appending = Default::default();
                Arc::new(ScanDriver {
                    coordinator,
                    scan,
                    digest,
                    lease,
                    appending,
                    freeze,
                    context,
                    uploaded,
                    is_planned: AtomicBool::default(),
                    advances: Mutex::default(),
                    plan_progress: Arc::default(),
                    silent_from_before,
                    live_waits: waits.clone(),
                })
                .run_while_allowed()
                .await?
            }
        }
    };
    // A client that sees the scan end must be able to fetch all its rows. A scan is shown as complete
    // only once that entry is witnessed itself, so its rows need no wait of their own.
    if terminal_status.state != ScanState::Complete {
        view.wait_until_witnessed(view.ledger.head().await?.sequence).await?;
    }
    tracing::info!(scan = %id, state = %terminal_status.state, reason = terminal_status.reason, "ended");
    let state = terminal_status.state;
    let entry = LedgerEvent::Ended(id.clone(), terminal_status).entry(None);
    let end = view.append(Some(lease), vec![entry]).await?;
    match state {
        ScanState::Complete => coordinator.scans.completions.add(id.clone(), end.sequence),
        ScanState::Failed => coordinator.site_connections.broadcast(&ToSite::ScanEnded(digest)),
        _ => {}
    }
    view.catch_up().await
}

pub(super) fn ended(state: ScanState, reason: String) -> TerminalStatus {
    TerminalStatus { state, reason: Some(reason) }
}

impl ScanDriver {
    pub(super) fn request(&self) -> &ScanRequest {
        &self.scan.request.body
    }

    /// Fails if a site has yet to accept the edition that added the analyst's key. That site would
    /// reject the scan's admission, and with it the other scans that share the job.
    fn check_analyst_is_known(&self, sites: &SiteSet) -> Result<(), JobFailure> {
        let lists_key =
            |analyst: &Member| analyst.keys().any(|key| *key == self.scan.request.signer);
        let charter = self.coordinator.charter();
        let behind = charter.sites_behind(|edition| edition.analysts.iter().any(lists_key));
        let reason = "it has not accepted the charter that lists the analyst's key; its operator \
                      decides on that with `cofit charter accept`";
        let site = behind.intersection(sites).next();
        site.map_or(Ok(()), |site| Err(JobFailure::Declined(site.clone(), reason.into())))
    }

    /// Returns once the scan can never begin because its request has expired. That takes a site's
    /// word and this coordinator's clock, since either clock alone may be wrong.
    async fn wait_for_expiry(&self) {
        let says_expired = |wait: &SiteWait| matches!(wait.cause, WaitCause::Expired { .. });
        loop {
            let scan = self.coordinator.view.scan(&self.scan.id);
            let Some(scan) = scan.filter(|scan| scan.site_sets.is_empty()) else {
                return std::future::pending().await;
            };
            if scan.waits.iter().any(says_expired) && scan.request.check_expiry().is_err() {
                return;
            }
            tokio::time::sleep(EXPIRY_CHECK_INTERVAL).await;
        }
    }

    /// Runs the scan until it ends, until an amendment of the charter rules it out, or until its
    /// request turns out to have expired.
    async fn run_while_allowed(self: Arc<Self>) -> Result<TerminalStatus, LedgerError> {
        let RegisteredScan { site_sets, admission, request, .. } = &self.scan;
        let is_new =
            site_sets.is_empty() && admission.admitted.is_empty() && admission.hold.is_none();
        let obstacle = |charter: &CharterChain| {
            if request.analyst(charter).is_err() && request.past_analyst(charter).is_ok() {
                let reason =
                    "its key was revoked, so it is not signed by an analyst of the charter";
                return Some(ended(ScanState::Cancelled, reason.into()));
            }
            let cause = self.freeze.check(charter).err()?;
            Some(ended(ScanState::Incomplete, format!("{cause}, and submit the scan again")))
        };
        tokio::select! {
            biased;
            status = self.coordinator.charter.wait_for_some(obstacle) => {
                self.wait_for_commit().await;
                let is_whole = self.has_all_results().await?;
                Ok(if is_whole { TerminalStatus { state: ScanState::Complete, reason: None } } else { status })
            }
            status = self.wait_for_withdrawal() => {
                self.wait_for_commit().await;
                status
            }
            () = self.wait_for_expiry(), if is_new => Ok(ended(ScanState::Failed, REQUEST_EXPIRED.into())),
            status = self.clone().run() => status,
        }
    }

    /// Ends the scan when a site says that somebody whom it analyses has withdrawn. A scan that waits
    /// for another site has no job in which to find that out.
    async fn wait_for_withdrawal(&self) -> Result<TerminalStatus, LedgerError> {
        let site =
            self.coordinator.site_records.stopping_site(&self.scan.id, &self.freeze.record).await;
        if self.has_all_results().await? {
            return std::future::pending().await;
        }
        let failure = JobFailure::Stopped(site, StoppedScans::REASON.into());
        Ok(ended(ScanState::Failed, failure.to_string()))
    }

    async fn run(self: Arc<Self>) -> Result<TerminalStatus, LedgerError> {
        let mut watch = OwnWatch::new(&self).await?;
        let mut retry_pause = None;
        loop {
            let Some(sites) = self.site_set(&watch.detector) else {
                return self.conclude(self.describe_losses(&watch.detector)).await;
            };
            self.is_planned.store(false, Relaxed);
            watch.begin_attempt(&sites);
            let attempt = async {
                let was_declined = retry_pause.is_some();
                if let Some(pause) = retry_pause.take() {
                    tokio::time::sleep(pause).await;
                }
                tracing::info!(scan = %self.scan.id, %sites, "running");
                self.run_on(&sites, was_declined).await
            };
            let site_set_changes = async {
                // Nearly always no site is lost, and the site set need not be worked out each tick.
                let (is_whole, mut is_amended) = (sites == self.request().sites, false);
                while (is_whole && !is_amended && !watch.detector.has_losses())
                    || self.site_set(&watch.detector).as_ref() == Some(&sites)
                {
                    is_amended = watch.advance(&sites).await;
                }
            };
            let outcome = tokio::select! {
                biased;
                outcome = attempt => outcome,
                () = site_set_changes => continue,
            };
            watch.end_attempt(&sites).await;
            let detector = &mut watch.detector;
            match outcome {
                // A site has just returned, and may be able to do what the others could not.
                Ok(_) if self.site_set(detector).is_some_and(|now| !now.is_subset(&sites)) => {}
                Ok(None) => {
                    let (lost, rules) = (detector.describe(), self.describe_rules(&sites).await?);
                    return self.conclude(format!("{lost}. {rules}")).await;
                }
                Ok(Some(terminal_status)) if sites == self.request().sites => {
                    return Ok(terminal_status);
                }
                Ok(Some(TerminalStatus { reason, .. })) => {
                    let (lost, reason) = (detector.describe(), reason.unwrap_or_default());
                    return self
                        .conclude(format!("{lost}, and the others cannot go on alone: {reason}"))
                        .await;
                }
                Err(RunError::Job(JobFailure::Declined(site, reason))) => {
                    if reason == NOT_AS_FROZEN
                        && !self.could_go_on_without(&site)
                        && self
                            .coordinator
                            .freezes
                            .has_frozen_anew(&site, &self.freeze.record)
                            .await?
                    {
                        return self.end_as_outdated(&site).await;
                    }
                    let published = self.count_published().await?;
                    tracing::warn!(scan = %self.scan.id, %site, "declined: {reason}");
                    retry_pause =
                        detector.decline(&site, WaitCause::Declined { reason, published });
                    watch.record_waits().await?;
                }
                Err(RunError::Job(JobFailure::Expired(site))) => {
                    let published = self.count_published().await?;
                    tracing::warn!(scan = %self.scan.id, %site, "declined: {REQUEST_EXPIRED}");
                    retry_pause = detector.decline(&site, WaitCause::Expired { published });
                    watch.record_waits().await?;
                }
                Err(RunError::Job(failure @ JobFailure::Stopped(..))) => {
                    self.wait_for_commit().await;
                    return Ok(ended(ScanState::Failed, failure.to_string()));
                }
                Err(RunError::Job(failure)) => return self.conclude(failure.to_string()).await,
                Err(RunError::Ledger(error)) => return Err(error),
            }
        }
    }

    /// Returns the sites to run on now, or `None` if the scan cannot continue without the lost
    /// ones.
    fn site_set(&self, detector: &FailureDetector) -> Option<SiteSet> {
        let left = self.whole_groups(detector);
        (left == self.request().sites
            || (self.may_reduce_to(&left) && self.can_be_witnessed(&left)))
        .then_some(left)
    }

    /// Returns the scan's privacy groups that have lost no site.
    fn whole_groups(&self, detector: &FailureDetector) -> SiteSet {
        self.coordinator
            .charter()
            .whole_groups(&self.request().sites, |site| detector.is_lost(site))
    }

    fn could_go_on_without(&self, site: &SiteName) -> bool {
        let charter = self.coordinator.charter();
        self.may_reduce_to(&charter.whole_groups(&self.request().sites, |other| other == site))
    }

    fn may_reduce_to(&self, left: &SiteSet) -> bool {
        let request = self.request();
        request.on_site_loss == OnSiteLoss::Reduce && self.has_batches() && !left.is_empty()
    }

    /// Returns whether rows that `left` compute could be published, which takes half of all sites as
    /// witnesses. Otherwise they would stay unseen until the lost sites return, and then lack them.
    fn can_be_witnessed(&self, left: &SiteSet) -> bool {
        let (all, connections) =
            (self.coordinator.charter().site_set(), &self.coordinator.site_connections);
        let witnesses =
            all.iter().filter(|site| left.contains(site) || connections.health(site).reachable);
        2 * witnesses.count() >= all.len()
    }

    /// Explains why the scan has no site set to run on.
    fn describe_losses(&self, detector: &FailureDetector) -> String {
        let lost = detector.describe();
        match self.may_reduce_to(&self.whole_groups(detector)) {
            true => format!(
                "{lost}, and the others cannot go on alone: publishing a row takes half of the sites as witnesses"
            ),
            false => lost,
        }
    }

    /// Publishes every row that these sites may compute, and returns `None`. If their plan's
    /// verdict ends the scan instead, it returns that status.
    async fn run_on(
        self: &Arc<Self>,
        sites: &SiteSet,
        was_declined: bool,
    ) -> Result<Option<TerminalStatus>, RunError> {
        self.check_analyst_is_known(sites)?;
        // A site that was away may know of a cancel, and not of the resume that followed it.
        self.coordinator.show_latest_control(&self.scan.id);
        let schedulers = &self.coordinator.scans.schedulers;
        let registration = self.has_batches().then(|| schedulers.reserve(self, sites));
        let plan = match self.plan(sites).await? {
            Ok(plan) => plan,
            Err(status) => return Ok(Some(status)),
        };
        match (plan.record.verdict, registration) {
            (Verdict::Refused(reason), _) => Ok(Some(ended(ScanState::Refused, reason))),
            (Verdict::Failed(reason), _) => Ok(Some(ended(ScanState::Failed, reason))),
            (Verdict::Separated(_) | Verdict::Outdated, _) => {
                Err(JobFailure::CheckFailed("the ledger holds an unfinished plan".into()).into())
            }
            (Verdict::Admissible(_), _) | (Verdict::Admitted(_), None) => {
                Ok(Some(TerminalStatus { state: ScanState::Complete, reason: None }))
            }
            (Verdict::Admitted(admitted), Some(registration)) => {
                let plan = (plan.certified, *admitted);
                self.is_planned.store(true, Relaxed);
                self.run_batches(sites, plan, registration, was_declined).await.map(|()| None)
            }
        }
    }

    /// Returns whether anything follows the plan, which is all that a dry run or a fit gets.
    fn has_batches(&self) -> bool {
        !self.request().dry_run && !self.request().is_fit()
    }

    async fn has_all_results(&self) -> Result<bool, LedgerError> {
        if self.request().variants.count() == 0 {
            return Ok(false);
        }
        Ok(self.count_published().await? == self.request().variants.count()
            && !self.lacks_heterogeneity().await?
            && !self.lacks_masks().await?)
    }

    pub(super) async fn count_published(&self) -> Result<u64, LedgerError> {
        Ok(self.coordinator.view.ledger.progress(&self.scan.id.0, u64::MAX).await?.published)
    }

    /// Ends a scan whose genotypes `site` has given up for those of a newer freeze.
    async fn end_as_outdated(&self, site: &SiteName) -> Result<TerminalStatus, LedgerError> {
        let TerminalStatus { state, reason } = self.conclude(String::new()).await?;
        let advice = format!(
            "the genotypes of site {site} are no longer those of the freeze, and a newer freeze has \
             replaced them; submit the scan again"
        );
        Ok(TerminalStatus { state, reason: reason.and(Some(advice)) })
    }

    /// Returns `Complete` if the ledger has every result, and otherwise `Incomplete` because of
    /// `cause`.
    async fn conclude(&self, cause: String) -> Result<TerminalStatus, LedgerError> {
        self.wait_for_commit().await;
        if self.has_all_results().await? {
            return Ok(TerminalStatus { state: ScanState::Complete, reason: None });
        }
        let (id, refused) = (&self.scan.id, self.describe_unpublished().await?);
        let remedy = format!("Once the cause is fixed, run `cofit scan resume {id}`");
        Ok(ended(ScanState::Incomplete, format!("{cause}. Refused: {refused}. {remedy}")))
    }
}
