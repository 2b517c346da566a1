//! A site that hangs is lost after the scan's timeout, whichever coordinator awaits its reply.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use cofit_ledger::MemoryLedger;
use cofit_protocol::analyst::ScanState;
use cofit_protocol::site::{FromSite, Reply};
use cofit_protocol::{Coordinator, OnSiteLoss, ScanRequest};
use cofit_transport::spawn;
use tokio::time::sleep;

use crate::run;
use crate::testbed::{Testbed, identity};

const HOUR: Duration = Duration::from_secs(3600);

/// Site `a` stops uploading, and a patient scan's admission waits for it. Returns the state of a
/// later scan after ten of its timeouts.
async fn state_behind_a_hung_admission(has_second_coordinator: bool) -> ScanState {
    let (mut testbed, ledger) = (Testbed::with_admission(8), Arc::new(MemoryLedger::new()));
    let other = Coordinator::new("other", "elsewhere", identity("other").public());
    testbed.amend(|charter| charter.coordinators.push(other));
    testbed.start_sites();
    let is_hung = Arc::new(AtomicBool::new(false));
    testbed.restart_silenced("a", &is_hung, |message| {
        matches!(message, FromSite::Reply(_, Reply::Upload { .. }))
    });

    let _first = testbed.honest_coordinator_on(ledger.clone());
    let mut analyst = testbed.analyst("analyst");
    let freeze = analyst.freeze(&testbed.list).await.unwrap().digest;
    let request = |phenotype, site_timeout| ScanRequest {
        site_timeout,
        on_site_loss: OnSiteLoss::Refuse,
        ..testbed.request(freeze, phenotype)
    };
    is_hung.store(true, Relaxed);
    analyst.submit(request("disease", HOUR)).await.unwrap();
    sleep(Duration::from_secs(5)).await;

    // The coordinator that has no scan yet takes the next, since that is another analyst's.
    let _second = has_second_coordinator.then(|| {
        let arrivals = testbed.network.listen(identity("other").public());
        let charter = (*testbed.charter).clone();
        let second = cofit_coordinator::Coordinator::new(charter, identity("other"), ledger);
        spawn(second.unwrap().run(arrivals))
    });
    sleep(Duration::from_secs(20)).await;
    let timeout = Duration::from_secs(10);
    let id = testbed.analyst("colleague").submit(request("height", timeout)).await.unwrap();
    sleep(10 * timeout).await;
    analyst.status(&id).await.unwrap().state
}

#[test]
fn a_site_that_hangs_in_another_coordinators_admission_times_out() {
    let state = |is_other| run(None, state_behind_a_hung_admission(is_other));
    assert_eq!(state(false), ScanState::Incomplete);
    assert_eq!(state(true), ScanState::Incomplete, "the hung site never times out");
}
