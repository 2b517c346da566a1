//! What a coordinator tells operators of itself. It reads only memory, so it answers in any trouble.

use std::time::SystemTime;

use cofit_core::SiteName;
use cofit_protocol::HealthReport;
use cofit_protocol::analyst::ScanState;
use metrics::{counter, gauge};

use crate::Coordinator;
use crate::ledger_view::LedgerStatus;

const STATES: [ScanState; 7] = {
    use ScanState::*;
    [Queued, Running, Complete, Incomplete, Refused, Failed, Cancelled]
};

impl Coordinator {
    /// For `cofit doctor`. A site is told only about itself.
    pub(crate) fn checkup(&self, asking_site: Option<&SiteName>) -> HealthReport {
        let sites = self.charter.site_set();
        let shown = sites.iter().filter(|&site| asking_site.is_none_or(|asking| asking == site));
        let freeze = self.book.contents.borrow().freeze;
        HealthReport {
            clock: SystemTime::now(),
            sites: shown.map(|site| self.switchboard.health(site)).collect(),
            freeze,
            ledger_error: self.ledger_error(),
        }
    }

    fn ledger_error(&self) -> Option<String> {
        match &*self.book.trust.borrow() {
            LedgerStatus::Verified => self.book.trouble(),
            LedgerStatus::Unverified => {
                Some("it waits for the sites to vouch for its ledger".into())
            }
            LedgerStatus::Invalid(reason) => Some(reason.clone()),
        }
    }

    /// Call this when metrics are asked for, so that rounds pay nothing for them.
    pub fn set_gauges(&self) {
        for site in self.checkup(None).sites {
            let labels = [("site", site.name.to_string())];
            gauge!("cofit_site_ready", &labels).set(u8::from(site.is_ready()));
            gauge!("cofit_site_worker_threads", &labels).set(site.worker_threads);
            gauge!("cofit_site_pending_rounds", &labels).set(site.owed_rounds);
            counter!("cofit_site_received_bytes_total", &labels).absolute(site.bytes_up);
        }
        for state in STATES {
            let contents = self.book.contents.borrow();
            let scans = contents.scans.values().filter(|scan| scan.state() == state);
            gauge!("cofit_scans", "state" => state.to_string()).set(scans.count() as f64);
        }
        gauge!("cofit_ledger_ok").set(u8::from(self.ledger_error().is_none()));
        gauge!("cofit_ledger_entries").set(self.book.head.borrow().sequence as f64);
        gauge!("cofit_ledger_witnessed_entries").set(*self.book.witnessed.borrow() as f64);
    }
}
