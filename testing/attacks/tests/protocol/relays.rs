//! A second coordinator runs some of a scan's jobs, or fails to. Time is virtual.

use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use cofit_coordinator::Coordinator;
use cofit_ledger::MemoryLedger;
use cofit_protocol::analyst::ScanState;
use cofit_protocol::peer::{FromRelay, ToRelay};
use cofit_protocol::{BATCH_VARIANTS, Charter, ScanId};
use cofit_transport::{AbortOnDrop, spawn};
use tokio::time::{sleep, timeout};

use crate::network::Tap;
use crate::run;
use crate::testbed::{Testbed, identity};

/// This is more than the first window, none of which is relayed.
const BATCHES: u32 = 28;

/// A scan that one of two coordinators drives, and of which the other has just been given a job.
struct SharedScan {
    testbed: Testbed,
    id: ScanId,
    /// The two coordinators, each with the number of jobs that it has given away.
    coordinators: Vec<(Arc<AtomicU32>, [AbortOnDrop<()>; 2])>,
}

impl SharedScan {
    /// The relay gets what `edit` makes of each message to it.
    async fn start(edit: fn(ToRelay) -> Option<ToRelay>) -> Self {
        let mut testbed = Testbed::without_admission_with(BATCHES * BATCH_VARIANTS);
        let mut charter = Charter::clone(&testbed.charter);
        let (name, key) = ("second".into(), identity("second").public());
        charter.coordinators.push(cofit_protocol::Coordinator {
            name,
            key,
            ..charter.coordinators[0].clone()
        });
        testbed.charter = Arc::new(charter.into());
        testbed.start_sites();
        let ledger = Arc::new(MemoryLedger::new());
        let start = |name| {
            let (key, starts) = (identity(name).public(), Arc::new(AtomicU32::new(0)));
            let counted = starts.clone();
            let peers = Tap::<ToRelay, ToRelay, FromRelay> {
                dialer: testbed.network.dialer(key),
                pinned: Some(testbed.charter.root()),
                edit: Arc::new(move |message| {
                    counted.fetch_add(matches!(message, ToRelay::Start(..)).into(), Relaxed);
                    edit(message)
                }),
                edit_first: |_| {},
                messages: PhantomData,
            };
            let charter = (*testbed.charter).clone();
            let coordinator = Coordinator::new(charter, identity(name), ledger.clone()).unwrap();
            let following = spawn(coordinator.clone().follow_peers(Arc::new(peers)));
            (starts, [following, spawn(coordinator.run(testbed.network.listen(key)))])
        };
        let coordinators = Vec::from(["coordinator", "second"].map(start));
        let mut analyst = testbed.analyst("analyst");
        let freeze = analyst.freeze(&testbed.list).await.unwrap().digest;
        sleep(Duration::from_secs(5)).await;
        let id = analyst.submit(testbed.request(freeze, "height")).await.unwrap();
        let relayed = async {
            while coordinators.iter().all(|(starts, _)| starts.load(Relaxed) == 0) {
                sleep(Duration::from_millis(5)).await;
            }
        };
        timeout(Duration::from_secs(60), relayed).await.expect("no job was relayed");
        Self { testbed, id, coordinators }
    }

    /// Waits until the scan has every row, and returns how many batch jobs site `a` was given.
    async fn finish(self) -> usize {
        let mut analyst = self.testbed.analyst("analyst");
        let ended = timeout(Duration::from_secs(120), analyst.wait(&self.id, |_| {})).await;
        let status = ended.expect("the scan waits for its relay").unwrap();
        assert_eq!(status.state, ScanState::Complete, "{:?}", status.reason);
        assert_eq!(status.published, u64::from(BATCHES * BATCH_VARIANTS));
        let closed = std::fs::read_dir(self.testbed.path("a", "state/audit")).unwrap();
        let open = self.testbed.path("a", "state/audit.open");
        let files = closed.map(|file| file.unwrap().path()).chain([open]);
        let logs = files.filter_map(|file| std::fs::read_to_string(file).ok());
        logs.map(|log| log.matches("variants of scan").count()).sum()
    }
}

#[test]
fn a_relayed_batch_is_not_run_again() {
    let jobs = run(None, async { SharedScan::start(Some).await.finish().await });
    assert_eq!(jobs, BATCHES as usize);
}

#[test]
fn jobs_are_taken_back_from_a_relay_that_never_finishes_them() {
    let ignore = |message| (!matches!(message, ToRelay::Start(..))).then_some(message);
    run(None, async { SharedScan::start(ignore).await.finish().await });
}

#[test]
fn signed_rows_of_other_variants_are_not_taken_from_a_relay() {
    let misdirect = |mut message| {
        if let ToRelay::Start(_, _, parts) = &mut message {
            parts[0].variants = (0..BATCH_VARIANTS).collect();
        }
        Some(message)
    };
    let jobs = run(None, async { SharedScan::start(misdirect).await.finish().await });
    assert!(jobs > BATCHES as usize);
}

#[test]
fn a_scan_outlives_its_relay() {
    run(None, async {
        let mut scan = SharedScan::start(Some).await;
        scan.coordinators.retain(|(starts, _)| starts.load(Relaxed) > 0);
        scan.finish().await
    });
}

#[test]
fn a_relayed_job_outlives_a_sites_restart() {
    run(None, async {
        let mut scan = SharedScan::start(Some).await;
        sleep(Duration::from_millis(30)).await;
        scan.testbed.restart("d");
        scan.finish().await
    });
}
