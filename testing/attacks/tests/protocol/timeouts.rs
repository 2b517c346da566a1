//! A site is lost after the scan's timeout, whether the scan is queued or running, and whichever
//! coordinator awaits its reply.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use cofit_client::Analyst;
use cofit_core::Digest;
use cofit_ledger::MemoryLedger;
use cofit_protocol::analyst::{ScanControl, ScanState};
use cofit_protocol::room::Room;
use cofit_protocol::site::{FromSite, Reply};
use cofit_protocol::{Coordinator, OnSiteLoss, ScanId, ScanRequest};
use cofit_transport::{AbortOnDrop, spawn};
use cofit_worker::messages::TaskOutput;
use tokio::time::{Instant, sleep};

use crate::network::MemoryNetwork;
use crate::run;
use crate::scheduling::edit_responses;
use crate::testbed::{Testbed, identity};

const HOUR: Duration = Duration::from_secs(3600);
const TIMEOUT: Duration = Duration::from_secs(300);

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

/// A consortium whose memory holds one scan at a time.
struct OneSlot {
    testbed: Testbed,
    analyst: Analyst,
    freeze: Digest,
    ledger: Arc<MemoryLedger>,
    coordinator: Option<AbortOnDrop<()>>,
}

impl OneSlot {
    async fn start() -> Self {
        Self::start_in(Testbed::without_admission()).await
    }

    async fn start_in(mut testbed: Testbed) -> Self {
        testbed.edit_hello = Some(|hello| hello.room = Room::of(1, 1));
        testbed.start_sites();
        let (ledger, mut analyst) = (Arc::new(MemoryLedger::new()), testbed.analyst("analyst"));
        let coordinator = Some(testbed.honest_coordinator_on(ledger.clone()));
        let freeze = analyst.freeze(&testbed.list).await.unwrap().digest;
        Self { testbed, analyst, freeze, ledger, coordinator }
    }

    async fn restart_coordinator(&mut self) {
        self.coordinator = None;
        sleep(Duration::from_secs(1)).await;
        self.coordinator = Some(self.testbed.honest_coordinator_on(self.ledger.clone()));
    }

    async fn submit(&mut self, site_timeout: Duration, on_site_loss: OnSiteLoss) -> ScanId {
        let request = self.testbed.request(self.freeze, "height");
        self.analyst.submit(ScanRequest { site_timeout, on_site_loss, ..request }).await.unwrap()
    }

    async fn reason(&mut self, scan: &ScanId) -> String {
        self.analyst.status(scan).await.unwrap().reason.unwrap_or_default()
    }

    /// Waits until `scan` has given up on site `d`.
    async fn wait_for_loss(&mut self, scan: &ScanId) {
        while !self.analyst.status(scan).await.unwrap().state.has_ended() {
            sleep(Duration::from_secs(1)).await;
        }
        let reason = self.reason(scan).await;
        assert!(reason.contains("site d did not respond"), "{reason}");
    }
}

/// Restarts site `d`, whose only worker is then on another network.
fn restart_without_workers(testbed: &mut Testbed) {
    let [gateway, _] = testbed.dialers("d");
    let worker = MemoryNetwork::default().dialer(identity("worker").public());
    testbed.stop("d");
    testbed.start_with("d", [gateway, worker]);
}

#[test]
fn a_queue_of_scans_waits_one_timeout_in_all() {
    let faults: [fn(&mut Testbed); 3] =
        [|it| it.stop("d"), |it| edit_responses(it, |_| None), restart_without_workers];
    let wait = async |fault: fn(&mut Testbed), on_site_loss| {
        let (mut consortium, mut scans) = (OneSlot::start().await, Vec::new());
        fault(&mut consortium.testbed);
        let began = Instant::now();
        for _ in 0..12 {
            scans.push(consortium.submit(TIMEOUT, on_site_loss).await);
        }
        let mut waits = Vec::new();
        for scan in scans {
            consortium.wait_for_loss(&scan).await;
            waits.push(began.elapsed());
        }
        [waits[0], waits[11]]
    };
    let waits = faults
        .map(|fault| [OnSiteLoss::Refuse, OnSiteLoss::Reduce].map(|it| run(None, wait(fault, it))));
    let is_timely = |wait| (TIMEOUT..TIMEOUT.mul_f64(1.25)).contains(wait);
    assert!(waits.as_flattened().as_flattened().iter().all(is_timely), "{waits:.0?}");
}

#[test]
fn a_queued_scan_is_charged_what_the_running_one_has_yet_to_record() {
    run(None, async {
        let mut consortium = OneSlot::start().await;
        consortium.testbed.stop("d");
        let began = Instant::now();
        consortium.submit(HOUR, OnSiteLoss::Refuse).await;
        let queued = consortium.submit(TIMEOUT, OnSiteLoss::Refuse).await;
        consortium.wait_for_loss(&queued).await;
        let waited = began.elapsed();
        assert!((TIMEOUT..TIMEOUT + Duration::from_secs(10)).contains(&waited), "{waited:?}");
    });
}

#[test]
fn a_scan_that_regains_its_slot_has_forgotten_an_outage_that_is_over() {
    run(None, async {
        let mut consortium = OneSlot::start().await;
        consortium.testbed.stop("d");
        let scan = consortium.submit(TIMEOUT, OnSiteLoss::Refuse).await;
        sleep(TIMEOUT.mul_f64(0.9)).await;
        let urgent = consortium.submit(HOUR, OnSiteLoss::Refuse).await;
        consortium.analyst.control(&urgent, ScanControl::Prioritise(1)).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        // The urgent scan is planned with site d, and then keeps the slot until that stops again.
        edit_responses(&mut consortium.testbed, |_| None);
        sleep(Duration::from_secs(5)).await;
        let reason = consortium.reason(&scan).await;
        consortium.testbed.stop("d");
        sleep(Duration::from_secs(5)).await;
        consortium.analyst.control(&urgent, ScanControl::Cancel).await.unwrap();
        sleep(TIMEOUT / 2).await;
        consortium.testbed.start("d");
        let status = consortium.analyst.wait(&scan, |_| {}).await.unwrap();
        assert_eq!(status.state, ScanState::Complete, "{:?}", status.reason);
        assert!(reason.contains("waits for its turn"), "{reason}");
    });
}

#[test]
fn a_restarted_coordinator_remembers_how_long_each_scan_has_been_queued() {
    run(None, async {
        let mut consortium = OneSlot::start().await;
        consortium.testbed.stop("d");
        consortium.submit(2 * TIMEOUT, OnSiteLoss::Refuse).await;
        let mut queued = Vec::new();
        for _ in 0..2 {
            queued.push((Instant::now(), consortium.submit(TIMEOUT, OnSiteLoss::Refuse).await));
            sleep(TIMEOUT.mul_f64(0.46)).await;
            consortium.restart_coordinator().await;
            sleep(Duration::from_secs(10)).await;
        }
        for (submitted, scan) in queued {
            consortium.wait_for_loss(&scan).await;
            let waited = submitted.elapsed();
            assert!((TIMEOUT..TIMEOUT.mul_f64(1.25)).contains(&waited), "{waited:?}");
        }
    });
}

#[test]
fn a_queued_scan_does_not_give_up_over_hung_work_that_it_does_not_need() {
    run(None, async {
        let mut consortium = OneSlot::start_in(Testbed::without_admission_with(4096)).await;
        // The worker never answers for the first chunk, and has room for other tasks.
        consortium.testbed.worker_threads = 4;
        consortium.testbed.edit_hello = None;
        edit_responses(&mut consortium.testbed, |response| {
            static HAS_HUNG: AtomicBool = AtomicBool::new(false);
            let is_fit =
                response.outputs.iter().flatten().any(|it| matches!(it, TaskOutput::Partials(_)));
            (!is_fit || HAS_HUNG.swap(true, Relaxed)).then_some(response)
        });
        // A distant site makes a plan take as long as a large cohort does.
        consortium.testbed.network.extra_delay = Duration::from_millis(700);
        consortium.testbed.restart("a");
        sleep(Duration::from_secs(60)).await;
        let hung = consortium.submit(HOUR, OnSiteLoss::Refuse).await;
        let mut queued = consortium.testbed.request_on_present_files(consortium.freeze, "height");
        (queued.variants, queued.site_timeout) = ((512..4096).collect(), TIMEOUT);
        let queued = consortium.analyst.submit(queued).await.unwrap();
        sleep(TIMEOUT - Duration::from_secs(5)).await;
        assert_eq!(consortium.analyst.status(&queued).await.unwrap().state, ScanState::Queued);
        let status = consortium.analyst.wait(&queued, |_| {}).await.unwrap();
        assert_eq!(status.state, ScanState::Complete, "{:?}", status.reason);
        assert_eq!(consortium.analyst.status(&hung).await.unwrap().state, ScanState::Running);
    });
}

#[test]
fn a_status_is_confirmed_although_the_sites_are_reconnecting() {
    run(None, async {
        let mut consortium = OneSlot::start().await;
        restart_without_workers(&mut consortium.testbed);
        let scan = consortium.submit(HOUR, OnSiteLoss::Refuse).await;
        let (OneSlot { testbed, analyst, .. }, sites) = (&mut consortium, ["a", "b", "c", "e"]);
        sites.iter().for_each(|site| testbed.stop(site));
        sleep(Duration::from_millis(3500)).await;
        let returning = async {
            sleep(Duration::from_secs(1)).await;
            sites.iter().for_each(|site| testbed.start(site));
        };
        let (status, ()) = tokio::join!(analyst.status(&scan), returning);
        assert!(!status.unwrap().unconfirmed);
        sites.iter().for_each(|site| testbed.stop(site));
        assert!(analyst.status(&scan).await.unwrap().unconfirmed);
    });
}
