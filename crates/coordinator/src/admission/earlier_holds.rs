//! Has the scans that an earlier release held checked again, since no approval of those holds counts.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cofit_protocol::analyst::ScanState;
use tokio::time::sleep;

use super::AdmissionEvent;
use crate::Coordinator;
use crate::ledger_view::{LedgerEvent, LedgerStatus};
use crate::scan::RunError;

const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// Moves the held scans back to the queue if any has such a hold, as soon as the ledger can be written.
pub(crate) async fn check_earlier_holds(coordinator: Arc<Coordinator>) {
    let mut status = coordinator.view.status.subscribe();
    while status.wait_for(|status| *status == LedgerStatus::Verified).await.is_ok() {
        if queue_again(&coordinator).await.is_ok() {
            return;
        }
        sleep(RETRY_PAUSE).await;
    }
}

async fn queue_again(coordinator: &Coordinator) -> Result<(), RunError> {
    let holds = {
        let registry = coordinator.view.registry.borrow();
        let held = registry.scans.values().filter(|scan| scan.state() == ScanState::Held);
        BTreeSet::from_iter(held.filter_map(|scan| scan.admission.hold))
    };
    for hold in holds {
        if coordinator.history_update(&hold).await?.is_from_earlier_release() {
            let event = LedgerEvent::Admission(AdmissionEvent::Consented);
            coordinator.view.append(None, vec![event.entry(None)]).await?;
            return Ok(coordinator.view.catch_up().await?);
        }
    }
    Ok(())
}
