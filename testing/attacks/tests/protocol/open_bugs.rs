//! Open bugs that need virtual time or a faulty node. Each test asserts the right behaviour, and is
//! expected to fail there. It first shows that all is well without the trigger.

use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use cofit_core::Row;
use cofit_ledger::MemoryLedger;
use cofit_protocol::analyst::ScanState;
use cofit_protocol::site::{FromSite, Reply};
use cofit_protocol::{Coordinator, OnSiteLoss, ScanRequest};
use cofit_regression::Partials;
use cofit_site::worker::messages::{TaskOutput, ToWorker, WorkerHello, WorkerResponse};
use cofit_transport::spawn;
use tokio::time::sleep;

use crate::attacker::MaliciousCoordinator;
use crate::network::Tap;
use crate::run;
use crate::testbed::{Testbed, identity};

const HOUR: Duration = Duration::from_secs(3600);

/// Returns the rows of a linear scan in which one worker adds `error` to its products with the trait.
async fn rows_with_error(error: f64) -> Result<Vec<Row>, String> {
    let mut attacker = MaliciousCoordinator::new(Testbed::without_admission()).await;
    let [gateway, dialer] = attacker.testbed.dialers("a");
    let edit = Arc::new(move |mut response: WorkerResponse| {
        for output in response.outputs.iter_mut().flatten() {
            if let TaskOutput::Partials(Partials::Expansions(all)) = output {
                (0..all.rows()).for_each(|row| all.row_mut(row).0.phi[1] += error);
            }
        }
        Some(response)
    });
    let worker =
        Tap::<WorkerHello, _, ToWorker> { dialer, pinned: None, edit, messages: PhantomData };
    attacker.testbed.stop("a");
    attacker.testbed.start_with("a", [gateway, Arc::new(worker)]);
    attacker.accept_sites(1).await;
    let (epoch, freeze) = attacker.freeze().await?;
    attacker.scan(epoch, freeze, attacker.testbed.request(freeze.digest, "height")).await
}

/// See `journal/bugs/dishonest-parties.md`.
#[test]
#[should_panic(expected = "the sites sign the faulty worker's rows")]
fn a_faulty_workers_sums_are_not_used() {
    let rows = |error| run(None, rows_with_error(error));
    let sound = rows(0.0).unwrap();
    assert!(rows(0.0).unwrap() == sound, "sound workers give other rows each time");
    let is_right = rows(0.01).ok().is_none_or(|rows| rows == sound);
    assert!(is_right, "the sites sign the faulty worker's rows");
}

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

/// See `journal/bugs/hang-in-other-admission.md`.
#[test]
#[should_panic(expected = "the hung site never times out")]
fn a_site_that_hangs_in_another_coordinators_admission_times_out() {
    let state = |is_other| run(None, state_behind_a_hung_admission(is_other));
    assert_eq!(state(false), ScanState::Incomplete);
    assert_eq!(state(true), ScanState::Incomplete, "the hung site never times out");
}
