//! Makes a site's files unreadable or damaged for a time, and then puts them back.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use clap::ValueEnum;
use fastrand::Rng;
use tokio::time::{Instant, sleep};

use super::{copy_of, crash};
use crate::cluster::Cluster;
use crate::{InjectedBug, lock};

const MAX_WAIT_FOR_A_BATCH: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum FileFault {
    PhenotypesMissing,
    /// The phenotype file ends after a whole line, as while it is being copied.
    PhenotypesCutShort,
    WithdrawalsUnreadable,
    /// Some bytes of the genotype store are wrong.
    StoreDamaged,
    /// Some bytes of the scans' kept columns are wrong.
    ColumnsDamaged,
}

/// Injects one fault of `site`'s files. Half of them begin with a restart, which empties the caches.
pub(super) async fn inject(cluster: &Cluster, site: &str, length: Duration, rng: &mut Rng) {
    let fault = match cluster.bug {
        Some(InjectedBug::IgnoredWithdrawals) => FileFault::WithdrawalsUnreadable,
        _ => *rng.choice(FileFault::value_variants()).expect("there are several"),
    };
    // A site cannot know that a file is cut short before it has seen the whole, and it has by the
    // first freeze.
    drop(cluster.is_frozen.subscribe().wait_for(|&is_frozen| is_frozen).await);
    if fault != FileFault::PhenotypesMissing && fault != FileFault::PhenotypesCutShort {
        until_a_batch_starts(cluster).await;
    }
    let _one_at_a_time = cluster.file_fault.lock().await;
    tracing::info!("FAULT: {fault:?} at {site}");
    lock(&cluster.trace).count(&format!("fault: FileRead: {fault:?}"));
    let originals = copy_of(&match fault {
        FileFault::PhenotypesMissing | FileFault::PhenotypesCutShort => cluster.phenotypes(site),
        FileFault::WithdrawalsUnreadable => cluster.withdrawals(site),
        FileFault::StoreDamaged => cluster.store(site),
        FileFault::ColumnsDamaged => cluster.state_dir(site).join("columns"),
    });
    for (path, bytes) in &originals {
        match fault {
            FileFault::PhenotypesMissing | FileFault::WithdrawalsUnreadable => {
                fs::remove_file(path)
            }
            FileFault::PhenotypesCutShort => {
                let lines = bytes.split_inclusive(|&byte| byte == b'\n').take(rng.usize(1..40));
                fs::write(path, lines.collect::<Vec<_>>().concat())
            }
            FileFault::StoreDamaged | FileFault::ColumnsDamaged => {
                let mut damaged = bytes.clone();
                let step = rng.usize(50..5000);
                damaged.iter_mut().skip(rng.usize(..step)).step_by(step).for_each(|b| *b ^= 4);
                overwrite(path, &damaged)
            }
        }
        .expect("scratch is writable");
    }
    let began = Instant::now();
    if rng.bool() {
        let nodes = ["", "1", "2"].map(|suffix| format!("{site}{suffix}"));
        futures::future::join_all(nodes.iter().map(|n| crash(cluster, n, Duration::ZERO, None)))
            .await;
    }
    sleep(length).await;
    if fault == FileFault::WithdrawalsUnreadable {
        lock(&cluster.trace).unreadable_withdrawals.push((site.into(), began..Instant::now()));
    }
    // A site can do without its kept columns, so those stay damaged.
    for (path, bytes) in originals.iter().filter(|_| fault != FileFault::ColumnsDamaged) {
        overwrite(path, bytes).expect("scratch is writable");
    }
}

/// Waits until a coordinator starts another batch job, or for a while if none does. Only those jobs
/// read the store and the kept columns.
async fn until_a_batch_starts(cluster: &Cluster) {
    let batches = || lock(&cluster.trace).jobs.values().filter(|job| !job.batch.is_empty()).count();
    let (before, end) = (batches(), Instant::now() + MAX_WAIT_FOR_A_BATCH);
    while batches() == before && Instant::now() < end {
        sleep(Duration::from_millis(20)).await;
    }
}

/// Writes over a file in place, so that a node which has it open sees the change.
fn overwrite(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    OpenOptions::new().write(true).create(true).truncate(false).open(path)?.write_all(bytes)
}
