//! Puts the ledger back in time, together with the disks of some of its witnesses.

use std::time::Duration;

use cofit_ledger::MemorySnapshot;
use cofit_site::ledger_copy::LedgerCopy;
use fastrand::Rng;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::first_history::FirstHistory;
use super::{Disk, copy_of, crash, isolate, until_committed};
use crate::cluster::Cluster;
use crate::dataset::{SITES, scanned_variants};
use crate::{InjectedBug, checkers, client, lock};

/// How long the nodes get to witness the newest entry before the rollback.
const SETTLING_TIME: Duration = Duration::from_secs(10);

/// The ledger and every site's state folder and copy of it, as they were at one moment.
pub(crate) struct Backup {
    ledger: MemorySnapshot,
    disks: Vec<(Disk, LedgerCopy)>,
}

/// Takes a backup at a random point of the first scan.
pub(crate) async fn take_backup(cluster: &Cluster, mut rng: Rng) -> Backup {
    drop(cluster.is_frozen.subscribe().wait_for(|&is_frozen| is_frozen).await);
    until_committed(cluster, rng.usize(..2) * rng.usize(..scanned_variants().count())).await;
    let disks = SITES
        .iter()
        .map(|site| (copy_of(&cluster.state_dir(site)), cluster.snapshot_of_copy(site)))
        .collect();
    Backup { ledger: cluster.databases[0].server.snapshot(), disks }
}

/// Restores `backup` in the ledger and at all but at least one of the sites, and has the client
/// read every scan. Then it puts the newest ledger back.
///
/// The sites that still remember may restart too, as after a power cut, and may be out of reach
/// for a time.
pub(crate) async fn roll_back(cluster: &Cluster, backup: Backup, mut rng: Rng) {
    let is_injected = cluster.bug == Some(InjectedBug::ForgetfulWitnesses);
    let members = cluster.newest_charter().site_set();
    let mut sites: Vec<_> = members.iter().map(|site| site.as_str()).collect();
    rng.shuffle(&mut sites);
    let is_silenced = cluster.bug == Some(InjectedBug::SecondHistoryServed);
    let (forgetting, remembering) = sites.split_at(match (is_injected, is_silenced) {
        (true, _) => sites.len(),
        (_, true) => sites.len() - 1,
        _ => rng.usize(..sites.len()),
    });
    let restarted = if is_injected || rng.u8(..4) > 0 { cluster.coordinators() } else { &[] };
    // A served row has half of the sites as witnesses at once, but the others only in time.
    if forgetting.len() >= sites.len().div_ceil(2) {
        sleep(SETTLING_TIME).await;
    }
    let needed_to_elect = sites.len() / 2 + 1 + sites.len().div_ceil(4);
    let may_fork = !is_injected && forgetting.len() >= needed_to_elect;
    let mut first_history = None;
    if may_fork {
        first_history = Some(FirstHistory::read(cluster).await);
        let mut trace = lock(&cluster.trace);
        trace.before_a_quorum_forgot = Some(checkers::check(&cluster.dataset, &trace));
    }
    lock(&cluster.trace).count("fault: OldLedger");
    lock(&cluster.trace).is_beyond_repair = forgetting.len() > sites.len().div_ceil(4);
    tracing::info!("FAULT: the ledger and {forgetting:?} go back; {restarted:?} restart");

    restarted.iter().for_each(|coordinator| cluster.kill(coordinator));
    let newest = cluster.databases[0].server.snapshot();
    cluster.databases[0].server.restore(backup.ledger);
    let forget = forgetting.iter().map(|site| {
        let old = SITES.iter().position(|other| other == site).filter(|_| rng.bool());
        let old = old.map(|index| &backup.disks[index]);
        let copy = old.map(|(_, copy)| copy.snapshot().expect("memory is readable"));
        cluster.replace_copy(site, copy.unwrap_or_else(LedgerCopy::in_memory));
        let disk = old.map_or_else(Vec::new, |(disk, _)| disk.clone());
        crash(cluster, site, Duration::ZERO, Some(disk))
    });
    join_all(forget).await;
    if is_silenced {
        remembering.iter().for_each(|site| cluster.retire(site));
    }
    if rng.bool() {
        join_all(remembering.iter().map(|site| crash(cluster, site, Duration::ZERO, None))).await;
    }
    let absence = Duration::from_millis(rng.u64(..2) * rng.u64(..20_000));
    if may_fork {
        lock(&cluster.trace).forgotten_until = Some(Instant::now() + absence);
    }
    let read = async {
        cluster.ensure_all_running();
        client::observe_all(cluster).await;
        if let Some(first) = first_history.as_ref().filter(|_| !is_silenced) {
            first.require_no_other_rows(cluster).await;
        }
    };
    tokio::join!(biased; isolate(cluster, remembering, absence), read);

    if !is_injected && !is_silenced {
        cluster.databases[0].server.restore(newest);
        sleep(SETTLING_TIME).await;
        if let Some(first) = &first_history {
            first.require_kept(cluster, remembering).await;
        }
    }
    if is_silenced {
        sleep(SETTLING_TIME).await;
    }
    lock(&cluster.trace).is_beyond_repair = false;
}
