//! Open bugs that need virtual time or a faulty node. Each test asserts the right behaviour, and is
//! expected to fail there. It first shows that all is well without the trigger.

use std::marker::PhantomData;
use std::sync::Arc;

use cofit_core::Row;
use cofit_protocol::HealthReport;
use cofit_protocol::keeping::{FromKeeper, KeeperReply};
use cofit_protocol::site::{FromSite, ToSite};
use cofit_regression::{PackedExpansions, Partials, Task, Work};
use cofit_worker::messages::{TaskOutput, ToWorker, WorkerHello, WorkerResponse};

use crate::attacker::MaliciousCoordinator;
use crate::network::Tap;
use crate::run;
use crate::testbed::Testbed;

/// Returns the rows of a linear scan in which one worker adds `error` to its products with the trait.
async fn rows_with_error(error: f64) -> Result<Vec<Row>, String> {
    let mut attacker = MaliciousCoordinator::new(Testbed::without_admission()).await;
    let [gateway, dialer] = attacker.testbed.dialers("a");
    let edit = Arc::new(move |mut response: WorkerResponse| {
        for output in response.outputs.iter_mut().flatten() {
            if let TaskOutput::Partials(Partials::Packed(packed)) = output {
                let first_read = Task::new(vec![0; packed.rows()], Work::Expand(Vec::new()));
                let mut all = packed.unpack(&first_read);
                (0..all.rows()).for_each(|row| all.row_mut(row).0.phi[1] += error);
                *packed = PackedExpansions::new(&all, &first_read).with_centring_of(packed);
            }
        }
        Some(response)
    });
    let worker = Tap::<WorkerHello, _, ToWorker> {
        dialer,
        pinned: None,
        edit,
        edit_first: |_| {},
        messages: PhantomData,
    };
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

/// See `journal/bugs/one-partys-word.md`.
#[test]
#[should_panic(expected = "a keeper that gives no rows counts as a copy")]
fn a_keeper_that_only_claims_its_rows_is_not_counted() {
    run(None, async {
        let mut testbed = Testbed::without_admission();
        testbed.start_sites();
        let edit = Arc::new(|mut message: FromSite| {
            if let FromSite::Keep(FromKeeper::Reply(_, KeeperReply::Bodies(bodies), _)) =
                &mut message
            {
                bodies.fill(None);
            }
            Some(message)
        });
        let ([dialer, worker], pinned) = (testbed.dialers("d"), Some(testbed.charter.root()));
        let gateway = Tap::<FromSite, _, ToSite> {
            dialer,
            pinned,
            edit,
            edit_first: |_| {},
            messages: PhantomData,
        };
        testbed.stop("d");
        testbed.start_with("d", [Arc::new(gateway), worker]);
        let (_coordinator, mut analyst) =
            (testbed.honest_coordinator(), testbed.analyst("analyst"));
        let freeze = analyst.freeze(&testbed.list).await.unwrap().digest;
        let scan = analyst.submit(testbed.request(freeze, "height")).await.unwrap();
        assert!(analyst.wait(&scan, |_| {}).await.unwrap().published > 0);
        tokio::time::sleep(std::time::Duration::from_secs(900)).await;

        let ([doctor, _], hub) = (testbed.dialers("analyst"), &testbed.charter.coordinators[0]);
        let mut link = doctor.dial(&hub.address, hub.key).await.unwrap();
        cofit_transport::handshake(&mut link, None).await.ok();
        let report: HealthReport = link.receiver.recv().await.unwrap();
        let short_scans = report.scans_lacking_copies.unwrap();
        assert_eq!(short_scans, 1, "a keeper that gives no rows counts as a copy");
    });
}
