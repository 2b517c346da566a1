//! One scan's fate does not delay another. Time is virtual, so it does not depend on the machine.

use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use cofit_core::Firth;
use cofit_protocol::analyst::{ScanControl, ScanState};
use cofit_protocol::room::Room;
use cofit_regression::{PackedExpansions, Partials, Task, Work};
use cofit_worker::messages::{TaskOutput, ToWorker, WorkerHello, WorkerResponse};
use tokio::time::{Instant, sleep};

use crate::network::Tap;
use crate::run;
use crate::testbed::{SAMPLES_PER_SITE, SITES, Testbed, dosage};

#[test]
fn a_pass_does_not_wait_for_a_scan_that_has_ended_in_its_admission() {
    run(None, async {
        let mut testbed = Testbed::with_admission(8);
        testbed.start_sites();
        let (_coordinator, mut analyst) =
            (testbed.honest_coordinator(), testbed.analyst("analyst"));
        let freeze = analyst.freeze(&testbed.list).await.unwrap().digest;
        let began = Instant::now();
        let sound = analyst.submit(testbed.request(freeze, "height")).await.unwrap();
        let mistyped = analyst.submit(testbed.request(freeze, "hieght")).await.unwrap();
        assert_eq!(analyst.wait(&sound, |_| {}).await.unwrap().state, ScanState::Complete);
        assert_eq!(analyst.status(&mistyped).await.unwrap().state, ScanState::Failed);
        // A pass waits for 20 s for a scan that is still being admitted.
        assert!(began.elapsed() < Duration::from_secs(15), "it took {:?}", began.elapsed());
    });
}

/// Restarts site `d`, whose gateway then gets what `edit` makes of each of its worker's responses.
pub(crate) fn edit_responses(
    testbed: &mut Testbed,
    edit: fn(WorkerResponse) -> Option<WorkerResponse>,
) {
    let ([gateway, dialer], edit) = (testbed.dialers("d"), Arc::new(edit));
    let worker = Tap::<WorkerHello, _, ToWorker> {
        dialer,
        pinned: None,
        edit,
        edit_first: |_| {},
        messages: PhantomData,
    };
    testbed.stop("d");
    testbed.start_with("d", [gateway, Arc::new(worker)]);
}

#[test]
fn a_variant_that_cannot_be_computed_is_refused_alone_and_can_be_resumed() {
    refuses_one_variant(false);
}

#[test]
fn a_variant_that_full_newton_cannot_compute_is_refused_alone_and_can_be_resumed() {
    refuses_one_variant(true);
}

fn refuses_one_variant(full_newton: bool) {
    run(None, async {
        let mut testbed = Testbed::without_admission_with(40);
        testbed.start_sites();
        // Only the unbalanced variant hardly varies at site d: its squares are 23, and the others' 111.
        edit_responses(&mut testbed, |mut response| {
            for output in response.outputs.iter_mut().flatten() {
                if let TaskOutput::Partials(Partials::CrossProducts(all)) = output {
                    let faulty = all.iter_mut().filter(|sums| sums.with_itself < 50.0);
                    faulty.for_each(|sums| sums.with_outcome = f64::NAN);
                }
                if let TaskOutput::Partials(Partials::Packed(packed)) = output {
                    let first_read = Task::new(vec![0; packed.rows()], Work::Expand(Vec::new()));
                    let mut all = packed.unpack(&first_read);
                    for row in 0..all.rows() {
                        let phi = &mut all.row_mut(row).0.phi;
                        if phi[2].abs() < 25.0 {
                            phi[1] = f64::NAN;
                        }
                    }
                    *packed = PackedExpansions::new(&all, &first_read).with_centring_of(packed);
                }
            }
            Some(response)
        });
        let (_coordinator, mut analyst) =
            (testbed.honest_coordinator(), testbed.analyst("analyst"));
        let freeze = analyst.freeze(&testbed.list).await.unwrap().digest;
        let mut request = testbed.request(freeze, "height");
        request.analysis.full_newton = full_newton;
        let id = analyst.submit(request).await.unwrap();
        let status = analyst.wait(&id, |_| {}).await.unwrap();
        assert_eq!((status.state, status.published), (ScanState::Incomplete, 39));
        assert!(status.reason.unwrap().contains("keeps failing at site d"));

        testbed.restart("d");
        analyst.control(&id, ScanControl::Resume).await.unwrap();
        let status = analyst.wait(&id, |_| {}).await.unwrap();
        assert_eq!((status.state, status.published), (ScanState::Complete, 40));
    });
}

#[test]
fn scans_that_wait_for_their_last_rows_keep_no_other_from_starting() {
    /// The workers' memory gives 32 slots, and scans as small as these have 8 more.
    const SLOTS: usize = 40;
    const CARRIERS_PER_SITE: usize = 10;
    run(None, async {
        let mut testbed = Testbed::without_admission_with(1);
        testbed.edit_hello = Some(|hello| hello.room = Room::of(32, 1));
        // Every carrier is a case, so the only variant is deferred to Firth's fit.
        let make_case = |(row, line): (usize, &str)| match row {
            1..=CARRIERS_PER_SITE => format!("{}1\n", &line[..line.len() - 1]),
            _ => format!("{line}\n"),
        };
        for site in SITES {
            testbed.write_store(site, SAMPLES_PER_SITE, |at, _| (at < CARRIERS_PER_SITE).into());
            testbed
                .write_phenotypes(site, |text| text.lines().enumerate().map(make_case).collect());
            testbed.start(site);
        }
        // That fit never ends.
        edit_responses(&mut testbed, |response| {
            let mut outputs = response.outputs.iter().flatten();
            let is_newton =
                outputs.any(|it| matches!(it, TaskOutput::Partials(Partials::Evaluations(_))));
            (!is_newton).then_some(response)
        });
        let (_coordinator, mut analyst) =
            (testbed.honest_coordinator(), testbed.analyst("analyst"));
        let freeze = analyst.freeze(&testbed.list).await.unwrap().digest;
        for _ in 0..=SLOTS {
            let mut request = testbed.request(freeze, "disease");
            request.analysis.firth = Firth::Fallback;
            request.site_timeout = Duration::from_secs(3600);
            analyst.submit(request).await.unwrap();
        }
        sleep(Duration::from_secs(30)).await;
        let states = analyst.list().await.unwrap().into_iter().map(|scan| scan.state);
        assert_eq!(Vec::from_iter(states), [ScanState::Running; SLOTS + 1]);
    });
}

/// Returns how long a scan of a new freeze takes beside `declined` scans of the old one.
async fn time_beside_declined_scans(declined: usize) -> Duration {
    let mut testbed = Testbed::with_admission(8);
    testbed.start_sites();
    let (_coordinator, mut analyst) = (testbed.honest_coordinator(), testbed.analyst("analyst"));
    let old = analyst.freeze(&testbed.list).await.unwrap().digest;
    testbed.stop("d");
    let mut outdated = Vec::new();
    for _ in 0..declined {
        let mut request = testbed.request(old, "height");
        request.site_timeout = Duration::from_secs(3600);
        outdated.push(analyst.submit(request).await.unwrap());
    }
    testbed.write_store("d", SAMPLES_PER_SITE, |sample, variant| dosage("d", sample + 1, variant));
    testbed.start("d");
    sleep(Duration::from_secs(5)).await;
    let new = testbed.analyst("approver").freeze(&testbed.list).await.unwrap().digest;

    let began = Instant::now();
    let sound = analyst.submit(testbed.request(new, "disease")).await.unwrap();
    let status =
        analyst.wait(&sound, |status| assert_eq!(status.unwrap().reason, None)).await.unwrap();
    let time = began.elapsed();
    assert_eq!(status.state, ScanState::Complete);
    for scan in outdated {
        let status = analyst.status(&scan).await.unwrap();
        assert!(!status.state.has_ended() && status.reason.unwrap().contains("site d declined"));
    }
    time
}

#[test]
fn scans_that_a_site_declines_do_not_delay_a_sound_one() {
    let [alone, beside] = [0, 60].map(|declined| run(None, time_beside_declined_scans(declined)));
    assert!(beside < alone + Duration::from_secs(2), "{beside:?} against {alone:?}");
}
