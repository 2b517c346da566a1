//! The three members of `deploy/ledger.sh` lose disks while two clients write.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use cofit_core::LedgerPosition;
use cofit_ledger::{Ledger, LedgerError, MemoryLedger};
use tempfile::TempDir;

use crate::conformance::{ALL, batch};
use crate::{free_ports, shell};

/// Only there to end a test that would otherwise hang.
const TEST_TIMEOUT: Duration = Duration::from_secs(300);

struct Members(TempDir);

impl Members {
    fn run(&self, script: &str) -> String {
        let deploy = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/ledger.sh");
        let prelude = r#"chmod 755 "$1"; cd "$1"; deploy=$2; ledger() { "$deploy" "$@" --dir .; }"#;
        shell(&format!("{prelude}\n{script}"), &[&self.0.path(), &deploy])
    }

    fn wait_until_healthy(&self) {
        self.run("ledger up");
    }
}

impl Drop for Members {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!(
                "{}",
                self.run(
                    "for log in logs/patroni*; do grep -Hv \"no action\" $log | tail -n 40; done"
                )
            );
        }
        self.run("for n in 0 1 2; do ledger kill $n; done");
    }
}

/// What one client was told: for each batch in turn, its position, if it learnt that.
type Acknowledgements = Arc<Mutex<Vec<Option<LedgerPosition>>>>;

fn body(number: usize) -> String {
    format!("{number:8}").repeat(512)
}

async fn write_for_ever(ledger: Arc<dyn Ledger>, scan: &str, acknowledged: Acknowledgements) {
    loop {
        let number = acknowledged.lock().unwrap().len();
        let variants = number as u32 * 100..(number as u32 + 1) * 100;
        match ledger.append(None, vec![batch(scan, variants, &body(number))]).await {
            Ok(position) => acknowledged.lock().unwrap().push(Some(position)),
            Err(LedgerError::AlreadyPublished) => acknowledged.lock().unwrap().push(None),
            Err(LedgerError::Unavailable(_)) => {
                tokio::time::sleep(Duration::from_millis(100)).await
            }
            Err(error) => panic!("{error}"),
        }
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

/// Whether the ledger has every batch that the client was told of, once, in order and unchanged.
async fn has_all(ledger: &dyn Ledger, scan: &str, acknowledged: &Acknowledgements) -> bool {
    let acknowledged = acknowledged.lock().unwrap().clone();
    let stored = ledger.batches(scan, 0, ALL, usize::MAX).await.unwrap();
    let newest = acknowledged.iter().flatten().last().unwrap();
    ledger.contains(*newest).await.unwrap()
        && (acknowledged.len()..=acknowledged.len() + 1).contains(&stored.len())
        && acknowledged.iter().zip(&stored).enumerate().all(
            |(number, (position, (sequence, bytes)))| {
                position.is_none_or(|position| position.sequence == *sequence)
                    && bytes == body(number).as_bytes()
            },
        )
}

#[test]
fn nothing_acknowledged_is_lost_with_any_one_disk() {
    let members = Members(tempfile::tempdir().unwrap());
    let url = members.run(&format!("ledger up --port {}", free_ports(12)));
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
    let runtime = runtime.unwrap();
    let open = || runtime.block_on(cofit_ledger::open(&url)).unwrap();
    let clients = ["a", "b"].map(|scan| (scan, open(), Acknowledgements::default()));
    members.run("for n in 0 1 2; do cp -a member$n old$n || test -d old$n; done");

    let writers = clients.clone().map(|(scan, ledger, acknowledged)| {
        runtime.spawn(write_for_ever(ledger, scan, acknowledged))
    });
    let keep_writing = |after: &str| {
        let start = Instant::now();
        for (_, _, acknowledged) in &clients {
            let goal = acknowledged.lock().unwrap().len() + 100;
            while acknowledged.lock().unwrap().len() < goal {
                assert!(start.elapsed() < TEST_TIMEOUT, "no writes after {after}");
                assert!(!writers.iter().any(|writer| writer.is_finished()), "after {after}");
                std::thread::sleep(Duration::from_millis(20));
            }
        }
        eprintln!("100 more writes {:.1?} after {after}", start.elapsed());
    };
    keep_writing("the start");

    // As when its disk fills. The faults below would leave etcd without a quorum if it stayed down.
    members.run(
        r#"pids=run/etcd$(( ($(ledger primary) + 1) % 3 )).pid; read -r pid _ <$pids; kill -9 $pid
        timeout 300 sh -c "while grep -q '^$pid ' $pids; do sleep 0.2; done""#,
    );
    keep_writing("a replica's etcd died");

    members.run(
        "n=$(ledger primary); ledger kill $n; rm -r member$n; mv old$n member$n; ledger start $n",
    );
    keep_writing("the primary came back within its lease, on an old disk");
    members.wait_until_healthy();

    let lost = members.run("n=$(ledger primary); ledger kill $n; rm -r member$n; echo $n");
    keep_writing("the primary's disk was destroyed");
    members.run(&format!("ledger start {lost}"));
    members.wait_until_healthy();

    // Commits now rest on the member that was rebuilt, so it has to be real.
    members.run(&format!("ledger kill $((3 - {lost} - $(ledger primary)))"));
    keep_writing("the other replica was killed");

    writers.iter().for_each(|writer| writer.abort());
    let reader = open();
    runtime.block_on(async {
        futures::future::join_all(writers).await;
        for (scan, _, acknowledged) in &clients {
            assert!(has_all(&*reader, scan, acknowledged).await);
            assert!(!has_all(&without_the_end(&*reader).await, scan, acknowledged).await);
        }
    });
}

/// A planted loss, for the check to catch.
async fn without_the_end(ledger: &dyn Ledger) -> MemoryLedger {
    let upto = ledger.head().await.unwrap().sequence / 2;
    let records = ledger.records(cofit_ledger::RecordFilter::Everything, 0, upto, usize::MAX).await;
    let copy = MemoryLedger::new();
    copy.append(None, records.unwrap().into_iter().map(|r| r.into_entry()).collect())
        .await
        .unwrap();
    copy
}
