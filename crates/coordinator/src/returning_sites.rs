//! Resumes a study's scans when the site whose absence stopped them is back.
//!
//! A study may have thousands of scans, which nobody watches one by one. A site that stays connected but hangs or
//! declines has not been seen to recover, so the scans that it stopped wait for `cofit study resume`.

use std::sync::Arc;
use std::time::Duration;

use cofit_protocol::analyst::{ScanControl, ScanState};
use cofit_protocol::{OnSiteLoss, ScanId};

use crate::Coordinator;
use crate::ledger_view::{LedgerEvent, LedgerStatus, RegisteredScan};

const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Records a resume for such scans whenever there are any. It never returns.
pub(crate) async fn resume_studies(coordinator: Arc<Coordinator>) {
    let view = &coordinator.view;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let stopped = {
            let registry = view.registry.borrow();
            let stopped = registry.scans.values().filter(|scan| scan.awaits_absent_site());
            Vec::from_iter(stopped.map(|it| (it.id.clone(), it.ended, it.request.clone())))
        };
        let is_ready = |site| coordinator.site_connections.health(site).is_ready();
        let ready = stopped.iter().filter(|(.., request)| request.body.sites.iter().all(is_ready));
        let ready: Vec<(ScanId, u64)> = ready.map(|(id, end, _)| (id.clone(), *end)).collect();
        if !ready.is_empty() && *view.status.borrow() == LedgerStatus::Verified {
            tracing::info!(scans = ready.len(), "resumes the scans of a site that is back");
            // The next turn tries again after an error.
            if view.append(None, vec![LedgerEvent::SitesReturned(ready).entry(None)]).await.is_ok()
            {
                view.catch_up().await.ok();
            }
        }
    }
}

impl RegisteredScan {
    /// Returns whether this is a study's scan that has stopped because a site was away.
    fn awaits_absent_site(&self) -> bool {
        self.state() == ScanState::Incomplete
            && !self.is_closed_by_loss
            && self.request.body.on_site_loss == OnSiteLoss::Refuse
            && self.waits.iter().any(|wait| wait.cause.is_absence())
            && self.request.body.study().is_some()
    }

    /// Resumes the scan, unless it has been cancelled or resumed since the `end` that the coordinator saw.
    pub(crate) fn resume_after_absence(&mut self, sequence: u64, end: u64) {
        if self.ended == end && self.awaits_absent_site() {
            self.apply_unsigned_control(sequence, ScanControl::Resume);
        }
    }
}
