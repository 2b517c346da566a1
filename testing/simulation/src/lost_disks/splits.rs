//! Aims splits of the network and lost disks at the rules of replication, among three sites.
//!
//! Random faults hardly ever line up like this. The checker then finds any second history.

use std::time::Duration;

use cofit_core::LedgerPosition;
use cofit_ledger::{Entry, Ledger, MemoryLedger};
use cofit_protocol::analyst::ScanControl;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::disks::{DatabaseFault, Disks};
use crate::cluster::Cluster;
use crate::faults::reset;
use crate::lock;

/// Long enough for a takeover, and for one request after it.
const REQUEST_TIME: Duration = Duration::from_secs(20);

/// Runs one of the splits that suit the consortium, and then heals the network.
pub(super) async fn inject(disks: &mut Disks<'_>, mut sites: [&'static str; 3]) {
    disks.rng.shuffle(&mut sites);
    match (disks.rng.bool(), disks.cluster.has_standby) {
        (true, _) => hide_the_only_copy(disks, sites).await,
        (false, true) => return_to_a_replaced_leader(disks, sites).await,
        (false, false) => lose_a_tail_that_was_sent(disks, sites).await,
    }
    cut(disks.cluster, &[]);
}

/// One site misses an entry and another loses it. The two must not elect anybody without the third.
async fn hide_the_only_copy(disks: &mut Disks<'_>, [missing, losing, keeping]: [&'static str; 3]) {
    let cluster = disks.cluster;
    lock(&cluster.trace).count("split: the only copy is out of reach");
    cut(cluster, &[(missing, "*")]);
    try_request(cluster, None).await;
    lose_databases(disks).await;
    disks.replace_site_disk(losing, false).await;
    cut(cluster, &[(keeping, "*")]);
    cluster.ensure_all_running();
    try_request(cluster, None).await;
}

/// A new leader is left with one site, and is replaced. An emptied site then returns to it, and must
/// not make up its quorum.
async fn return_to_a_replaced_leader(
    disks: &mut Disks<'_>,
    [loyal, emptied, other]: [&'static str; 3],
) {
    let (cluster, coordinators) = (disks.cluster, disks.cluster.coordinators());
    lock(&cluster.trace).count("split: an emptied site returns to a replaced leader");
    // A leader that has begun to serve stands down without half of the sites. This one cannot
    // begin, since no site knows whether the last entry is published.
    let tails = join_all(cluster.databases.iter().map(|it| append_tail(&it.server))).await;
    let has_tail = |site: &&str| {
        tails.iter().any(|&tail| lock(&cluster.trace).saved_positions.holds(site, tail))
    };
    while [loyal, emptied, other].into_iter().filter(has_tail).count() < 2 {
        sleep(Duration::from_millis(2)).await;
    }
    lose_databases(disks).await;
    sleep(Duration::from_secs(1)).await;
    cluster.ensure_all_running();
    let first = usize::from(next_copier(cluster).await != coordinators[0]);
    let (old, new) = (coordinators[first], coordinators[1 - first]);
    cut(cluster, &[(loyal, new), (emptied, old), (other, old)]);
    try_request(cluster, Some(new)).await;
    disks.replace_site_disk(emptied, false).await;
    cut(cluster, &[(loyal, new), (emptied, new), (other, old)]);
    cluster.ensure_all_running();
    try_request(cluster, Some(old)).await;
}

/// The database loses entries that only one site has stored, and others take their place.
async fn lose_a_tail_that_was_sent(
    disks: &mut Disks<'_>,
    [storing, second, third]: [&'static str; 3],
) {
    let (cluster, database) = (disks.cluster, &disks.cluster.databases[0].server);
    lock(&cluster.trace).count("split: the database loses a tail that was sent");
    let before = database.snapshot();
    hold(cluster, &[(second, "*"), (third, "*")]);
    append_tail(database).await;
    sleep(Duration::from_secs(1)).await;
    cut(cluster, &[(second, "*"), (third, "*")]);
    database.restore(before);
    cut(cluster, &[(storing, "*")]);
    try_request(cluster, None).await;
    cut(cluster, &[(third, "*")]);
    if !try_request(cluster, None).await {
        lock(&cluster.trace).losses.push("a site with a lost tail no longer counts".into());
    }
}

async fn append_tail(database: &MemoryLedger) -> LedgerPosition {
    let entry = |index| Entry::Document { key: format!("tail/{index}"), body: vec![0] };
    database.append(None, (0..8).map(entry).collect()).await.expect("memory is writable")
}

/// Waits until a coordinator sends a piece of the log, and returns its name.
async fn next_copier(cluster: &Cluster) -> String {
    lock(&cluster.trace).last_copier.clear();
    while lock(&cluster.trace).last_copier.is_empty() {
        sleep(Duration::from_millis(2)).await;
    }
    lock(&cluster.trace).last_copier.clone()
}

pub(super) async fn lose_databases(disks: &mut Disks<'_>) {
    for (index, coordinator) in disks.cluster.coordinators().iter().enumerate() {
        disks.cluster.kill(coordinator);
        disks.spoil_database(index, DatabaseFault::Empty).await;
    }
}

/// Holds back the frames between exactly these pairs of a site and another node.
pub(super) fn hold(cluster: &Cluster, pairs: &[(&str, &str)]) {
    tracing::info!("FAULT: cut {pairs:?}");
    let held = pairs.iter().flat_map(|&(a, b)| [(a.into(), b.into()), (b.into(), a.into())]);
    cluster.network.conditions.send_modify(|now| now.held = held.collect());
}

/// Does what [`hold`] does, and resets those sites' links.
pub(super) fn cut(cluster: &Cluster, pairs: &[(&str, &str)]) {
    hold(cluster, pairs);
    pairs.iter().for_each(|(site, _)| reset(cluster, site));
}

/// Sends a request to one coordinator or to any, and returns whether it was confirmed.
pub(super) async fn try_request(cluster: &Cluster, coordinator: Option<&'static str>) -> bool {
    let (id, priority) = {
        let trace = lock(&cluster.trace);
        (trace.scans.keys().next().expect("a scan has run").clone(), trace.published.len() as i32)
    };
    let mut analyst = cluster.analyst_at("analyst", coordinator);
    let request = analyst.control(&id, ScanControl::Prioritise(priority));
    matches!(timeout(REQUEST_TIME, request).await, Ok(Ok(())))
}
