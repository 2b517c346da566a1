//! Reports the coordinator's health to operators, for `cofit doctor` and for metrics.
//!
//! It reads only memory, so it still answers while the ledger is unavailable.

use std::time::SystemTime;

use cofit_core::SiteName;
use cofit_protocol::HealthReport;
use cofit_protocol::analyst::ScanState;
use metrics::{counter, gauge};

use crate::Coordinator;
use crate::ledger_view::LedgerStatus;

const STATES: [ScanState; 8] = {
    use ScanState::*;
    [Queued, Running, Complete, Incomplete, Refused, Failed, Cancelled, Held]
};

impl Coordinator {
    /// Returns the report for `cofit doctor`. A site that asks is not told about other sites.
    pub(crate) fn health_report(&self, asking_site: Option<&SiteName>) -> HealthReport {
        let sites = self.charter().site_set();
        let shown = sites.iter().filter(|&site| asking_site.is_none_or(|asking| asking == site));
        let freeze = self.view.registry.borrow().freeze;
        HealthReport {
            clock: SystemTime::now(),
            sites: shown.map(|site| self.site_connections.health(site)).collect(),
            freeze,
            ledger_error: self.ledger_error(),
            is_ledger_invalid: matches!(*self.view.status.borrow(), LedgerStatus::Invalid(_))
                || crate::lock(&self.view.damaged_event).is_some(),
        }
    }

    fn ledger_error(&self) -> Option<String> {
        match &*self.view.status.borrow() {
            LedgerStatus::Verified => self.view.write_error(),
            LedgerStatus::Unverified => {
                Some("it is waiting for the sites to confirm the ledger's position".into())
            }
            LedgerStatus::Invalid(reason) => Some(reason.clone()),
        }
    }

    /// Updates the metrics that describe the sites, the scans and the ledger.
    ///
    /// Call it when metrics are scraped, so that they add no cost to a job's rounds.
    pub fn set_gauges(&self) {
        for site in self.health_report(None).sites {
            let labels = [("site", site.name.to_string())];
            gauge!("cofit_site_ready", &labels).set(u8::from(site.is_ready()));
            gauge!("cofit_site_worker_threads", &labels).set(site.worker_threads);
            gauge!("cofit_site_pending_rounds", &labels).set(site.pending_rounds);
            counter!("cofit_site_received_bytes_total", &labels).absolute(site.bytes_up);
        }
        for state in STATES {
            let registry = self.view.registry.borrow();
            let scans = registry.scans.values().filter(|scan| scan.state() == state);
            gauge!("cofit_scans", "state" => state.to_string()).set(scans.count() as f64);
        }
        gauge!("cofit_ledger_ok").set(u8::from(self.ledger_error().is_none()));
        gauge!("cofit_ledger_entries").set(self.view.head.borrow().sequence as f64);
        gauge!("cofit_ledger_witnessed_entries").set(*self.view.witnessed.borrow() as f64);
    }
}
