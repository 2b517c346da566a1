//! The schedules in which sites have surplus copies of rows, and faults strike while they delete them.
//!
//! The sites' stores are counted all the time. No batch may have fewer than five copies, less the disks
//! that have just been lost, and in the end each must have exactly five.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use cofit_core::{Digest, LogEntry};
use cofit_protocol::keeping::{Discard, KEEPERS};
use fastrand::Rng;
use futures::future::join;
use tokio::time::{Instant, sleep, timeout};

use super::damaged_copies::Inventory;
use super::decisions::{exports, require_same_exports, until_all_have_caught_up};
use super::disaster::Disaster;
use super::disks::Disks;
use super::splits::{cut, lose_databases};
use crate::cluster::Cluster;
use crate::dataset::SITES;
use crate::{InjectedBug, MAX_FAULTY_TIME, MAX_TIME_TO_FINISH, client, lock};

/// How often the copies are counted. A copy that was deleted cannot be made again in less.
pub(super) const COUNT_INTERVAL: Duration = Duration::from_millis(20);

/// Runs one such schedule.
///
/// # Errors
///
/// Returns what did not end in time.
pub(crate) async fn run(cluster: &Cluster, mut rng: Rng) -> Result<(), &'static str> {
    lock(&cluster.trace).first_fault = SITES.map(|site| (site.into(), Instant::now())).into();
    let disks = &mut Disks::new(cluster, rng.fork());
    let scans =
        join(client::run(cluster, "analyst", rng.fork()), async { crate::faults::end(cluster) });
    timeout(MAX_FAULTY_TIME, scans).await.or(Err("a client never got a complete scan"))?;
    until_all_have_caught_up(cluster).await?;
    let before = exports(cluster).await;
    let bodies = Vec::from_iter(Inventory::published(cluster).await.bodies);
    until_five_copies(cluster, &bodies).await?;
    for _ in 0..rng.u8(1..=3) {
        disks.back_up();
        let lost_disks = Cell::new(0);
        let round = async {
            add_surplus(cluster, &bodies, &mut rng).await;
            strike_during_deletion(disks, &bodies, &lost_disks).await;
            until_all_have_caught_up(cluster).await?;
            disks.behind.clear();
            until_five_copies(cluster, &bodies).await
        };
        tokio::select! {
            biased;
            () = find_shortage(cluster, &bodies, &lost_disks) => return Ok(()),
            ended = round => ended?,
        }
    }
    lose_databases(disks).await;
    sleep(Duration::from_millis(1)).await;
    cluster.ensure_all_running();
    until_all_have_caught_up(cluster).await?;
    require_same_exports(cluster, before).await;
    Ok(())
}

/// Returns how many sites have each of the `bodies`.
pub(super) fn count_copies(cluster: &Cluster, bodies: &[Digest]) -> Vec<usize> {
    let mut counts = vec![0; bodies.len()];
    for site in cluster.member_sites() {
        let held = cluster.ledger_copy(site).rows.bodies(bodies, usize::MAX);
        let held = held.expect("memory is readable");
        counts.iter_mut().zip(held).for_each(|(count, body)| *count += usize::from(body.is_some()));
    }
    counts
}

/// Returns once a batch has too few copies, and records that.
async fn find_shortage(cluster: &Cluster, bodies: &[Digest], lost_disks: &Cell<usize>) {
    loop {
        let fewest = count_copies(cluster, bodies).into_iter().min().unwrap_or(KEEPERS);
        if fewest + lost_disks.get() < KEEPERS {
            let loss = format!("a batch has {fewest} copies after {} lost disks", lost_disks.get());
            return lock(&cluster.trace).losses.push(loss);
        }
        sleep(COUNT_INTERVAL).await;
    }
}

async fn until_five_copies(cluster: &Cluster, bodies: &[Digest]) -> Result<(), &'static str> {
    let settled = async {
        while count_copies(cluster, bodies).iter().any(|&count| count != KEEPERS) {
            sleep(10 * COUNT_INTERVAL).await;
        }
    };
    let outcome = timeout(MAX_TIME_TO_FINISH, settled).await;
    for site in cluster.member_sites().into_iter().filter(|_| outcome.is_err()) {
        let rows = &cluster.ledger_copy(site).rows;
        let held = rows.bodies(bodies, usize::MAX).map(|all| all.iter().flatten().count());
        tracing::debug!(site, ?held, sets = ?rows.row_sets(), "of {} batches", bodies.len());
    }
    outcome.or(Err("a batch never had exactly five copies"))
}

/// Restarts about half of the sites with all or some of the rows, as keepers that were replaced have them.
async fn add_surplus(cluster: &Cluster, digests: &[Digest], rng: &mut Rng) {
    let mut rows = BTreeMap::new();
    for copy in cluster.member_sites().into_iter().map(|site| cluster.ledger_copy(site)) {
        let sets = copy.rows.row_sets().expect("memory is readable");
        let held = copy.rows.bodies(digests, usize::MAX);
        for body in held.expect("memory is readable").into_iter().flatten() {
            // The schedule has one scan, and no fault has changed its sites.
            rows.insert(LogEntry::body_digest(&body), (sets[0].0.clone(), body));
        }
    }
    for site in cluster.member_sites() {
        let share = [0, 0, 1, 2][rng.usize(..4)];
        let mut surplus = Vec::from_iter(rows.values().cloned());
        surplus.truncate((surplus.len() * share).div_ceil(2));
        if share > 0 {
            cluster.kill(site);
            cluster.ledger_copy(site).rows.keep(&surplus).expect("memory is writable");
        }
    }
    sleep(Duration::from_millis(1)).await;
    cluster.ensure_all_running();
}

/// Injects a few faults, each soon after a site has deleted something.
async fn strike_during_deletion(
    disks: &mut Disks<'_>,
    bodies: &[Digest],
    lost_disks: &Cell<usize>,
) {
    let cluster = disks.cluster;
    for _ in 0..disks.rng.u8(1..=4) {
        let before = count_copies(cluster, bodies);
        let deletion = async {
            while count_copies(cluster, bodies).iter().zip(&before).all(|(now, then)| now >= then) {
                sleep(COUNT_INTERVAL / 2).await;
            }
            lock(&cluster.trace).count("faults just after a deletion");
        };
        timeout(Duration::from_millis(disks.rng.u64(..8000)), deletion).await.ok();
        sleep(Duration::from_millis(disks.rng.u64(..150))).await;
        match cluster.bug {
            Some(InjectedBug::NeededCopyDeleted) => delete_everywhere(cluster, bodies),
            _ => strike_once(disks, lost_disks).await,
        }
    }
}

/// Injects one fault, and starts all nodes again. Sites lose their disks only if none of them has yet.
pub(super) async fn strike_once(disks: &mut Disks<'_>, lost_disks: &Cell<usize>) {
    let cluster = disks.cluster;
    let site = disks.rng.choice(cluster.member_sites()).expect("there are sites");
    let coordinator = disks.rng.usize(..cluster.coordinators().len());
    match disks.rng.u8(..6) {
        0 => cluster.kill(cluster.coordinators()[coordinator]),
        1 => {
            let fault = disks.draw_fault();
            disks.spoil_database(coordinator, fault).await
        }
        2 => {
            cut(cluster, &[(site, cluster.coordinators()[coordinator])]);
            sleep(Duration::from_millis(disks.rng.u64(..8000))).await;
            cut(cluster, &[]);
        }
        3 if lost_disks.get() == 0 => {
            lost_disks.set(1);
            disks.replace_site_disk(site, false).await
        }
        4 if lost_disks.get() == 0 => {
            lost_disks.set(cluster.member_sites().len().div_ceil(4));
            Disaster { spares_histories: true, ..Disaster::default() }.strike(disks).await
        }
        _ => cluster.kill(site),
    }
    sleep(Duration::from_millis(disks.rng.u64(1..500))).await;
    cluster.ensure_all_running();
}

/// Leaves four copies of the first body, as sites that checked no receipt might.
fn delete_everywhere(cluster: &Cluster, bodies: &[Digest]) {
    for copy in cluster.member_sites().into_iter().map(|site| cluster.ledger_copy(site)) {
        let set = copy.rows.row_sets().expect("memory is readable").pop();
        if let Some((set, _)) = set.filter(|_| count_copies(cluster, bodies)[0] >= KEEPERS) {
            copy.rows.challenge();
            let discard = Discard { set, digests: vec![bodies[0]], receipts: Vec::new() };
            copy.rows.discard(&discard, |_| true).expect("memory is writable");
        }
    }
}
