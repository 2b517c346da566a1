//! Obtains a scan's plan: the signed verdict of a site set on whether and how the scan may run.

use std::time::Duration;

use cofit_core::SiteSet;
use cofit_ledger::{Entry, LedgerError};
use cofit_protocol::site::Job;
use cofit_protocol::{Certified, Plan, PlanOutline, keys};

use super::driver::{RunError, ScanDriver};
use crate::ledger_view::LedgerEvent;
use crate::sites::{CertifiedOutput, JobAttempts, JobFailure};

const ADMISSION_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl ScanDriver {
    /// Returns this scan's only plan for `sites`. If the ledger has none, the sites make it first.
    pub(super) async fn plan(&self, sites: &SiteSet) -> Result<CertifiedOutput<Plan>, RunError> {
        let (coordinator, view) = (&self.coordinator, &self.coordinator.view);
        let key = keys::plan(&self.scan.id, sites);
        view.confirm(0).await?;
        if !view.scan(&self.scan.id).is_some_and(|scan| scan.site_sets.contains(sites)) {
            let CertifiedOutput { certified, record } = self.ask_for_plan(sites).await?;
            let PlanOutline { notices, cohort, .. } = record.outline();
            let planned = LedgerEvent::Planned {
                scan: self.scan.id.clone(),
                sites: sites.clone(),
                notices,
                cohort,
            };
            let document = Entry::Document { key: key.clone(), body: certified.to_bytes() };
            view.append(
                Some(&self.lease),
                vec![document, planned.entry(Some(format!("made {key}")))],
            )
            .await?;
            view.catch_up().await?;
        }
        // The plan is read back, because an earlier append of unknown outcome may have stored
        // another.
        let plan =
            Certified::from_bytes(&coordinator.document(&key).await?).and_then(|certified| {
                Ok(CertifiedOutput { record: certified.verify(&coordinator.charter())?, certified })
            });
        Ok(plan.map_err(|error| JobFailure::CheckFailed(error.to_string()))?)
    }

    async fn ask_for_plan(&self, sites: &SiteSet) -> Result<CertifiedOutput<Plan>, RunError> {
        let job = Job::Plan { scan: self.context.id };
        let mut attempts = JobAttempts::new(sites, job, Some(&self.context), &self.uploaded);
        loop {
            // The sites are awaited outside the lock, so that a missing one does not block other
            // scans' admission.
            self.coordinator.site_connections.ready_connections(sites).await;
            let _guard = self.coordinator.admission.lock().await;
            if !sites
                .iter()
                .all(|site| self.coordinator.site_connections.health(site).worker_threads > 0)
            {
                continue;
            }
            if let Some(plan) =
                self.with_admission_lease(self.coordinator.epochs.attempt(&mut attempts)).await??
            {
                return Ok(plan);
            }
        }
    }

    /// Runs `admission` while no other coordinator runs one. Two admissions could otherwise reach
    /// two sites in opposite orders, and deadlock.
    async fn with_admission_lease<T>(
        &self,
        admission: impl Future<Output = T>,
    ) -> Result<T, LedgerError> {
        if self.coordinator.charter().coordinators.len() == 1 {
            return Ok(admission.await);
        }
        loop {
            if let Some(lease) = self.coordinator.take_lease("admission").await? {
                let outcome = self.coordinator.while_holding(&lease, admission).await;
                return outcome
                    .map_err(|_| LedgerError::Unavailable("the admission lease was lost".into()));
            }
            tokio::time::sleep(ADMISSION_POLL_INTERVAL).await;
        }
    }
}
