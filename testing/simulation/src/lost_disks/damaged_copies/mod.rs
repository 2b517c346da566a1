//! The schedules in which the sites keep their copies of the ledger in files, and those are damaged.
//!
//! Faults come one at a time, first during a scan and then while the consortium is idle. After each,
//! the files themselves must have every copy again. In the end the coordinators lose their databases,
//! so that the sites must give everything back.

mod faults;
mod inventory;
mod skipping;

use std::time::Duration;

use fastrand::Rng;
use futures::future::join;
use tokio::time::{Instant, sleep, timeout};

pub(super) use self::inventory::Inventory;
use self::inventory::require_every_copy;
use super::decisions::{exports, require_same_exports, until_all_have_caught_up};
use super::disaster::until_publishing;
use super::disks::Disks;
use super::splits::{lose_databases, try_request};
use crate::cluster::Cluster;
use crate::dataset::SITES;
use crate::{InjectedBug, MAX_FAULTY_TIME, client, lock};

/// The time without requests within which damage must be found and made good.
const IDLE_TIME: Duration = Duration::from_secs(60);
/// The same for a keeper whose disk stays dead, and which is first waited for.
const REPLACEMENT_TIME: Duration = Duration::from_secs(11 * 60);

/// Runs one such schedule.
///
/// # Errors
///
/// Returns what did not end in time.
pub(crate) async fn run(cluster: &Cluster, mut rng: Rng) -> Result<(), &'static str> {
    lock(&cluster.trace).first_fault = SITES.map(|site| (site.into(), Instant::now())).into();
    let disks = &mut Disks::new(cluster, rng.fork());
    let scan = client::run(cluster, "analyst", rng.fork());
    let faulty = async {
        sleep(Duration::from_millis(rng.u64(1000..8000))).await;
        damage_one_site(disks).await;
        crate::faults::end(cluster);
    };
    let scanned = timeout(MAX_FAULTY_TIME, join(scan, faulty)).await;
    scanned.or(Err("a client never got a complete scan"))?;
    sleep(IDLE_TIME).await;
    require_every_copy(cluster, None).await;

    let before = exports(cluster).await;
    for _ in 0..rng.u8(2..=6) {
        if rng.bool() {
            try_request(cluster, None).await;
        }
        match rng.u8(..16) {
            0 => replace_a_dead_keeper(disks).await,
            _ => damage_one_site(disks).await,
        }
        if cluster.bug == Some(InjectedBug::CopyNeverMended) {
            cluster.coordinators().iter().for_each(|coordinator| cluster.kill(coordinator));
        }
        sleep(IDLE_TIME).await;
        require_every_copy(cluster, None).await;
        cluster.ensure_all_running();
    }
    until_all_have_caught_up(cluster).await?;
    match rng.bool() {
        true => skipping::skip_a_site(disks).await,
        false => damage_every_log(disks).await,
    }
    until_publishing(cluster).await?;
    require_same_exports(cluster, before).await;
    Ok(())
}

async fn damage_one_site(disks: &mut Disks<'_>) {
    let site = disks.rng.choice(disks.cluster.member_sites()).expect("there are sites");
    faults::inject(disks.cluster, site, &mut disks.rng).await;
}

async fn replace_a_dead_keeper(Disks { cluster, rng, .. }: &mut Disks<'_>) {
    let site = rng.choice(cluster.member_sites()).expect("there are sites");
    lock(&cluster.trace).count("fault: copy: the disk stays dead");
    let idle = async {
        sleep(REPLACEMENT_TIME).await;
        require_every_copy(cluster, Some(site)).await;
    };
    faults::while_unreachable(cluster, site, idle).await;
}

/// Damages another entry at each site, so that no whole log is left, and loses the databases.
async fn damage_every_log(disks: &mut Disks<'_>) {
    let cluster = disks.cluster;
    let mut hashes = Vec::from_iter(Inventory::published(cluster).await.entries);
    disks.rng.shuffle(&mut hashes);
    for (site, hash) in cluster.member_sites().into_iter().zip(hashes) {
        lock(&cluster.trace).count("fault: copy: an entry, with the databases");
        faults::flip_wherever(&cluster.copy_folder(site), hash);
        if disks.rng.bool() {
            cluster.kill(site);
        }
    }
    lose_databases(disks).await;
    sleep(Duration::from_millis(disks.rng.u64(1..20_000))).await;
    cluster.ensure_all_running();
}
