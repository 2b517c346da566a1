//! Open bugs that need virtual time or a faulty node. Each test asserts the right behaviour, and is
//! expected to fail there. It first shows that all is well without the trigger.

use std::marker::PhantomData;
use std::sync::Arc;

use cofit_core::Row;
use cofit_regression::{PackedExpansions, Partials, Task, Work};
use cofit_site::worker::messages::{TaskOutput, ToWorker, WorkerHello, WorkerResponse};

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
                *packed = PackedExpansions::new(all, &first_read);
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
