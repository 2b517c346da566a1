//! Analysts are still answered while the ledger's disk, or those of all sites, are very slow.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_client::CoordinatorApi;
use cofit_ledger::{Entry, Ledger};
use cofit_protocol::Coordinator;
use cofit_transport::{AbortOnDrop, spawn};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::memory::dial;
use crate::run;
use crate::scripted_follower::{self, Disk, caught_up};
use crate::stalling_ledger::StallingLedger;
use crate::testbed::{SITES, Testbed, identity};

const SECOND: Duration = Duration::from_secs(1);

/// Starts a coordinator and scripted sites with this `disk`, and waits until it serves.
async fn start(testbed: &Testbed, disk: Disk) -> (Arc<StallingLedger>, Vec<AbortOnDrop<()>>) {
    let (ledger, key) = (Arc::new(StallingLedger::default()), identity("coordinator"));
    let arrivals = testbed.network.listen(key.public());
    let coordinator =
        cofit_coordinator::Coordinator::new((*testbed.charter).clone(), key, ledger.clone());
    let mut tasks = vec![spawn(coordinator.unwrap().run(arrivals))];
    for site in SITES {
        let state = Arc::new(Mutex::new(caught_up()));
        tasks.push(spawn(scripted_follower::serve(state, dial(testbed, site).await, disk)));
    }
    sleep(120 * SECOND).await;
    (ledger, tasks)
}

/// Makes each write take `time`, and appends one entry after another, as a week of scans does.
async fn keep_busy(ledger: Arc<StallingLedger>, time: Duration) -> AbortOnDrop<()> {
    *ledger.write_time.lock().await = time;
    spawn(async move {
        for number in 0_u32.. {
            let entry = Entry::Document { key: number.to_string(), body: vec![] };
            ledger.append(None, vec![entry]).await.unwrap();
        }
    })
}

#[test]
fn requests_that_wait_together_share_their_writes_to_a_slow_ledger() {
    run(None, async {
        let testbed = Testbed::without_admission();
        let (ledger, _tasks) = start(&testbed, Disk::Saves).await;
        let _writing = keep_busy(ledger, SECOND / 4).await;
        let time_list = async |number| {
            sleep(number * SECOND / 30).await;
            let began = Instant::now();
            testbed.analyst("analyst").known_scans(&cofit_protocol::ScanFilter::All).await.unwrap();
            began.elapsed()
        };
        let slowest = join_all((0..150).map(time_list)).await.into_iter().max();
        assert!(slowest < Some(5 * SECOND), "{slowest:?}");
    });
}

#[test]
fn scans_are_listed_although_the_ledger_makes_each_round_of_the_sites_long() {
    run(None, async {
        let testbed = Testbed::without_admission();
        let (ledger, _tasks) = start(&testbed, Disk::Saves).await;
        let _writing = keep_busy(ledger, 5 * SECOND / 2).await;
        sleep(10 * SECOND).await;
        testbed.analyst("analyst").list().await.unwrap();
    });
}

#[test]
fn either_of_two_coordinators_answers_although_every_sites_disk_is_slow() {
    run(None, async {
        let mut testbed = Testbed::without_admission();
        let other = Coordinator::new("other", "elsewhere", identity("other").public());
        testbed.amend(|charter| charter.coordinators.push(other));
        let _running = start(&testbed, Disk::Slow(7 * SECOND)).await;
        let mut analyst = testbed.analyst("analyst");
        analyst.list().await.unwrap();
        analyst.ask(cofit_protocol::analyst::Request::Overview).await.unwrap();
    });
}
