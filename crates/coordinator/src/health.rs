//! Reports the coordinator's health to operators, for `cofit doctor` and for metrics.
//!
//! It waits only briefly for the freeze, and otherwise reads memory, so it still answers while the
//! ledger is unavailable.

use std::time::{Duration, SystemTime};

use cofit_core::SiteName;
use cofit_protocol::HealthReport;
use cofit_protocol::analyst::ScanState;
use metrics::{counter, gauge};

use crate::Coordinator;
use crate::ledger_view::LedgerStatus;
use crate::replication::Summary;

/// How long a report waits for the freeze. Whoever asked for it waits twice as long.
const FREEZE_TIMEOUT: Duration = Duration::from_secs(5);

const STATES: [ScanState; 8] = {
    use ScanState::*;
    [Queued, Running, Complete, Incomplete, Refused, Failed, Cancelled, Held]
};

impl Coordinator {
    /// Returns the report for `cofit doctor`. A site that asks is not told about other sites.
    pub(crate) async fn health_report(&self, asking_site: Option<&SiteName>) -> HealthReport {
        let mut report = self.health_in_memory(asking_site);
        let Some(summary) = report.freeze.filter(|_| report.ledger_error.is_none()) else {
            return report;
        };
        let freeze = tokio::time::timeout(FREEZE_TIMEOUT, self.freezes.get(summary.digest));
        report.freeze_error = match freeze.await {
            Ok(Ok(Ok(freeze))) => {
                let index = asking_site.and_then(|site| freeze.record.sites.index_of(site));
                report.frozen_genotypes =
                    index.and_then(|index| freeze.record.genotypes.get(index).copied());
                freeze.check(&self.charter()).err().map(String::from)
            }
            Ok(Ok(Err(error))) => Some(error.to_string()),
            Ok(Err(error)) => Some(error.to_string()),
            Err(_) => Some("the ledger did not give it in time".into()),
        };
        report
    }

    fn health_in_memory(&self, asking_site: Option<&SiteName>) -> HealthReport {
        let charter = self.charter();
        let sites = charter.site_set();
        let shown = sites.iter().filter(|&site| asking_site.is_none_or(|asking| asking == site));
        let freeze = self.view.published().registry.freeze;
        let has_diverged = |site: &&SiteName| self.site_charters.diverges(site, &charter);
        let ready_site = asking_site.filter(|site| self.site_connections.health(site).is_ready());
        let watermark = *self.view.witnessed.borrow();
        let Summary { catching_up, is_standby, .. } = self.replication.summary();
        let health = |site| {
            let mut health = self.site_connections.health(site);
            // A standby has no rows with which to compare a site's.
            health.is_catching_up &= !is_standby;
            health
        };
        // An empty ledger waits for no edition, since it records them with its first request.
        let published_editions = match self.view.head.borrow().sequence {
            0 => charter.editions().len(),
            _ => crate::lock(&self.view.recorded_charter).editions_upto(watermark),
        };
        let unreleased_sites = self.unreleased_sites();
        let unknown = self.sites_with_unknown_key();
        HealthReport {
            sites_with_unknown_key: shown
                .clone()
                .filter(|s| unknown.contains(s))
                .cloned()
                .collect(),
            sites_on_another_branch: shown.clone().filter(has_diverged).cloned().collect(),
            reported_genotypes: ready_site
                .and_then(|it| Some(self.site_records.present_report(it)?.genotypes)),
            editions: charter.editions().iter().map(|edition| edition.digest).collect(),
            scans_lacking_copies: self.keepers.short_scans(),
            archives: self.archive_health(),
            published_editions,
            sites_without_log: shown.clone().filter(|s| catching_up.contains(s)).cloned().collect(),
            unreleased_sites,
            is_standby,
            frozen_genotypes: None,
            freeze_error: None,
            clock: SystemTime::now(),
            sites: shown.map(health).collect(),
            freeze,
            ledger_error: self.ledger_error(),
            is_ledger_invalid: matches!(*self.view.status.borrow(), LedgerStatus::Invalid(_)),
        }
    }

    fn ledger_error(&self) -> Option<String> {
        match &*self.view.status.borrow() {
            LedgerStatus::Verified => self
                .view
                .write_error()
                .or_else(|| self.advice_on_leaving_sites(&self.replication.summary().lagging))
                .or_else(|| {
                    let obstacle = self.replication.cut_off().filter(|_| self.has_rivals())?;
                    Some(format!("it {obstacle}"))
                }),
            LedgerStatus::Unverified => Some(format!("it {}", self.replication.obstacle())),
            LedgerStatus::Invalid(reason) => Some(reason.clone()),
        }
    }

    /// Updates the metrics that describe the sites, the scans and the ledger.
    ///
    /// Call it when metrics are scraped, so that they add no cost to a job's rounds.
    pub fn set_gauges(&self) {
        for site in self.health_in_memory(None).sites {
            let labels = [("site", site.name.to_string())];
            gauge!("cofit_site_ready", &labels)
                .set(u8::from(site.is_ready() && !site.is_catching_up));
            gauge!("cofit_site_worker_threads", &labels).set(site.worker_threads);
            gauge!("cofit_site_pending_rounds", &labels).set(site.pending_rounds);
            counter!("cofit_site_received_bytes_total", &labels).absolute(site.bytes_up);
        }
        if let Some(scans) = self.keepers.short_scans() {
            gauge!("cofit_scans_lacking_copies").set(scans as f64);
        }
        let archives = self.archive_health().unwrap_or_default();
        gauge!("cofit_scans_lacking_archives")
            .set((archives.too_few + archives.only_approvers + archives.unverified) as f64);
        for state in STATES {
            let published = self.view.published();
            let scans = published.registry.scans.values().filter(|scan| scan.state() == state);
            gauge!("cofit_scans", "state" => state.to_string()).set(scans.count() as f64);
        }
        let is_ok = self.ledger_error().is_none() || self.replication.summary().is_standby;
        gauge!("cofit_ledger_ok").set(u8::from(is_ok));
        gauge!("cofit_ledger_entries").set(self.view.head.borrow().sequence as f64);
        gauge!("cofit_ledger_witnessed_entries").set(*self.view.witnessed.borrow() as f64);
    }
}
