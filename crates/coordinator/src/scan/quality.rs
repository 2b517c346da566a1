//! Has the sites check their own data against a scan's rows, before the scan is called complete.
//!
//! The rows do not depend on them, so the checks hardly wait for a site. If they cannot be made, the
//! scan gets a notice that says so.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use cofit_core::SiteSet;
use cofit_protocol::QualityVerdicts;
use cofit_protocol::site::Job;
use futures::FutureExt;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use super::driver::{RunError, ScanDriver};
use crate::ledger_view::LedgerEvent;
use crate::sites::TICK;
use crate::sites::{JobAttempts, SharedJobContext};

/// The longest that a scan's checks may take, or wait for a turn while no others finish. They need about a
/// second at a large site.
const MAX_CHECK_TIME: Duration = Duration::from_secs(120);
/// How long the checks wait for sites that are away, which is enough for a gateway to restart.
const MAX_WAIT_FOR_SITES: Duration = Duration::from_secs(10);
/// The most scans that are checked at once. A gateway takes sixteen jobs of this size, among them
/// freezes and admissions, and a refused job breaks the epoch of every running scan.
const MAX_CHECKS_AT_ONCE: usize = 8;

/// Makes the scans of a group, which end together, take turns at their checks.
pub(crate) struct QualityPermits {
    permits: Semaphore,
    /// The number of checks that have given their verdicts.
    finished: AtomicU64,
}

impl Default for QualityPermits {
    fn default() -> Self {
        Self { permits: Semaphore::new(MAX_CHECKS_AT_ONCE), finished: AtomicU64::default() }
    }
}

impl QualityPermits {
    /// Waits for a turn, for as long as some check finishes in every period of `patience`.
    async fn turn(&self, patience: Duration) -> Option<SemaphorePermit<'_>> {
        let mut turn = pin!(self.permits.acquire());
        loop {
            let before = self.finished.load(Relaxed);
            match timeout(patience, &mut turn).await {
                Ok(turn) => return turn.ok(),
                Err(_) if self.finished.load(Relaxed) == before => return None,
                Err(_) => {}
            }
        }
    }
}

impl ScanDriver {
    /// Awaits the `batches`, and adds the verdicts of the `sites` of `plan` to the scan's notices if
    /// it then has all its rows.
    pub(super) async fn with_quality_checks(
        &self,
        sites: &SiteSet,
        plan: &SharedJobContext,
        batches: impl Future<Output = Result<(), RunError>>,
    ) -> Result<(), RunError> {
        let (mut batches, mut verdicts) = (pin!(batches), self.verdicts(sites, plan).boxed());
        tokio::select! {
            biased;
            outcome = &mut batches => outcome?,
            early = &mut verdicts, if self.is_checked_early() => {
                verdicts = match early {
                    Ok(_) => std::future::ready(early).boxed(),
                    Err(_) => self.verdicts(sites, plan).boxed(),
                };
                batches.await?;
            }
        }
        if self.count_published().await? < self.request().variants.count() {
            return Ok(());
        }
        let notices = verdicts.await.unwrap_or_else(|cause| {
            tracing::warn!(scan = %self.scan.id, "the sites' data were not compared: {cause}");
            vec![format!("{}; submit the scan again to have that done", QualityVerdicts::NOT_MADE)]
        });
        if notices.is_empty() {
            return Ok(());
        }
        let event = LedgerEvent::Noticed(self.scan.id.clone(), notices);
        self.coordinator.view.append(Some(&self.lease), vec![event.entry(None)]).await?;
        Ok(())
    }

    /// Returns whether this is a look-up whose checks can run beside its batches. They use the rows
    /// only if a scan has all autosomes.
    fn is_checked_early(&self) -> bool {
        let (request, freeze) = (self.request(), &self.freeze.record);
        request.is_look_up(freeze.eligibility.variants())
            && !request.variants.covers(&freeze.request.layout.autosomes)
    }

    /// Returns the sites' verdicts, or why they could not be had in time.
    async fn verdicts(
        &self,
        sites: &SiteSet,
        plan: &SharedJobContext,
    ) -> Result<Vec<String>, String> {
        let limit = MAX_CHECK_TIME.min(self.request().site_timeout / 2);
        let permits = &self.coordinator.scans.quality_permits;
        let in_time = async {
            let _turn = permits.turn(limit).await?;
            let verdicts = timeout(limit, self.ask_for_verdicts(sites, plan)).await.ok()?;
            permits.finished.fetch_add(1, Relaxed);
            Some(verdicts)
        };
        tokio::select! {
            biased;
            verdicts = in_time => verdicts.unwrap_or_else(|| Err("they took too long".into())),
            () = self.until_one_is_away(sites) => Err("a site was away".into()),
        }
    }

    async fn ask_for_verdicts(
        &self,
        sites: &SiteSet,
        plan: &SharedJobContext,
    ) -> Result<Vec<String>, String> {
        let job = Job::Quality { plan: plan.id };
        let mut attempts = JobAttempts::new(sites, job, Some(plan), &self.uploaded);
        loop {
            let attempt = self.coordinator.epochs.attempt::<QualityVerdicts>(&mut attempts).await;
            if let Some(verdicts) = attempt.map_err(|failure| failure.to_string())? {
                return Ok(verdicts.record.notices);
            }
        }
    }

    async fn until_one_is_away(&self, sites: &SiteSet) {
        let health = |site| self.coordinator.site_connections.health(site);
        let mut waited = Duration::ZERO;
        while waited < MAX_WAIT_FOR_SITES {
            tokio::time::sleep(TICK).await;
            if !sites.iter().map(health).all(|health| health.is_ready()) {
                waited += TICK;
            }
        }
    }
}
