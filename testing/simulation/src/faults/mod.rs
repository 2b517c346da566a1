//! Draws and injects a schedule of overlapping faults, each with its own node, start and duration.

mod files;
mod first_history;
mod lost_site;
mod rollback;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::ValueEnum;
use fastrand::Rng;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

pub(crate) use self::lost_site::{LOST_SITE_TIMEOUT, SiteOutage};
pub(crate) use self::rollback::{roll_back, take_backup};
use crate::cluster::Cluster;
use crate::dataset::{FIRST_SITES, SITES, scanned_variants};
use crate::network::Conditions;
use crate::{InjectedBug, Scenario, lock};

/// Faults at random times start within this period, which is about as long as the scans take
/// without faults.
const FAULT_WINDOW_MS: u64 = 14_000;
/// The site timeout of scans beside a site that keeps restarting. The slow site answers well within it.
pub(crate) const FLAPPING_SITE_TIMEOUT: Duration = Duration::from_secs(15);

/// The kinds of fault. Any change to this list gives every seed a different schedule.
#[derive(Clone, Copy, Debug, ValueEnum)]
enum Fault {
    Crash,
    CrashLoop,
    /// A gateway restarts with an empty state folder.
    EmptyDisk,
    /// A gateway restarts with an earlier copy of its state folder.
    OldDisk,
    Isolate,
    /// All but one or two sites are cut off, so too few are left to witness the ledger.
    IsolateMostSites,
    /// A node receives nothing, but can still send.
    BlockInbound,
    /// One site is partitioned from one coordinator.
    CutOneLink,
    Reset,
    /// A node's frames are dropped, repeated and reordered.
    Garble,
    Slow,
    /// Some calls to the ledger fail, before or after they have taken effect.
    LedgerFailover,
    LedgerCutOff,
    LedgerDiskFull,
    /// One of a site's files is missing, cut short or damaged.
    FileRead,
}

impl Fault {
    /// Draws a fault. A plain crash is twice as likely as the others, and a failing read, which has
    /// several kinds, three times.
    fn draw(rng: &mut Rng) -> Self {
        let faults =
            [Self::value_variants(), &[Self::Crash, Self::FileRead, Self::FileRead]].concat();
        faults[rng.usize(..faults.len())]
    }
}

/// Injects the faults of the cluster's scenario, and returns when all are over.
pub(crate) async fn inject(cluster: &Cluster, mut rng: Rng) {
    match cluster.scenario {
        Scenario::Amendments
        | Scenario::LostDisks
        | Scenario::DamagedCopies
        | Scenario::FormerPrimary
        | Scenario::Surplus
        | Scenario::Retirement => return,
        Scenario::Flapping => return flap_beside_a_slow_site(cluster, rng).await,
        Scenario::LostSite => return lost_site::inject(cluster, rng).await,
        Scenario::Faults | Scenario::AmendmentsWithFaults | Scenario::Upgrade => {}
    }
    let mut faults: Vec<_> =
        (0..rng.usize(1..=8)).map(|_| one_fault(cluster, rng.fork(), None)).collect();
    // Faults at random times seldom fall between a scan's first commit and its end.
    for _ in 0..rng.usize(..=3) {
        faults.push(one_fault(cluster, rng.fork(), Some(rng.usize(1..scanned_variants().count()))));
    }
    // The tests of heterogeneity begin with a scan's last commit.
    for _ in (0..2).filter(|_| cluster.dataset.has_loci) {
        faults.push(one_fault(cluster, rng.fork(), Some(cluster.dataset.list.len() as usize)));
    }
    if cluster.bug == Some(InjectedBug::ResumeFromScratch) {
        restart_coordinators_after_a_commit(cluster).await;
    }
    join_all(faults).await;
}

/// Restarts any node that is down, and announces that the faults have ended.
pub(crate) fn end(cluster: &Cluster) {
    cluster.ensure_all_running();
    if cluster.bug == Some(InjectedBug::SiteStaysDown) {
        cluster.kill("a");
    }
    cluster.faults_ended.send_replace(true);
}

/// Slows one site down, and restarts a gateway of the other privacy group again and again, for
/// several site timeouts.
async fn flap_beside_a_slow_site(cluster: &Cluster, mut rng: Rng) {
    let mut sites = [SITES[rng.usize(..3)], SITES[rng.usize(3..6)]];
    rng.shuffle(&mut sites);
    let [slow, flapping] = sites;
    drop(cluster.is_frozen.subscribe().wait_for(|&is_frozen| is_frozen).await);
    sleep(Duration::from_millis(rng.u64(..5000))).await;
    tracing::info!("FAULT: {flapping} keeps restarting, and {slow} is slow");
    lock(&cluster.trace).first_fault.insert(flapping.into(), Instant::now());
    lock(&cluster.trace).slow_site = Some(slow.into());
    let (length, longest_uptime_ms) = (4 * FLAPPING_SITE_TIMEOUT, rng.u64(1000..6000));
    let flap = async {
        if cluster.bug == Some(InjectedBug::SlowSiteDropped) {
            return isolate(cluster, &[slow], length).await;
        }
        let began = Instant::now();
        while began.elapsed() < length {
            crash(cluster, flapping, Duration::from_millis(rng.u64(..200)), None).await;
            sleep(Duration::from_millis(rng.u64(500..longest_uptime_ms))).await;
        }
    };
    tokio::join!(biased; mark(cluster, |now| &mut now.slowed, slow, length), flap);
}

async fn until_committed(cluster: &Cluster, variants: usize) {
    let end = Instant::now() + 3 * Duration::from_millis(FAULT_WINDOW_MS);
    while lock(&cluster.trace).commits.len() < variants && Instant::now() < end {
        sleep(Duration::from_millis(5)).await;
    }
}

async fn restart_coordinators_after_a_commit(cluster: &Cluster) {
    until_committed(cluster, 1).await;
    let coordinators = cluster.coordinators();
    join_all(coordinators.iter().map(|node| crash(cluster, node, Duration::ZERO, None))).await;
}

/// Injects one fault, at a random time or once `after_commits` variants have been committed.
async fn one_fault(cluster: &Cluster, mut rng: Rng, after_commits: Option<usize>) {
    let fault = match cluster.bug {
        Some(InjectedBug::IgnoredWithdrawals) => Fault::FileRead,
        _ => Fault::draw(&mut rng),
    };
    let site = FIRST_SITES[rng.usize(..FIRST_SITES.len())];
    let coordinator = cluster.coordinators()[rng.usize(..cluster.coordinators().len())];
    let worker = format!("{site}{}", rng.u8(1..=2));
    let node = match (fault, rng.u8(..6)) {
        (Fault::EmptyDisk | Fault::OldDisk | Fault::CutOneLink | Fault::FileRead, _) => site,
        (Fault::LedgerFailover | Fault::LedgerCutOff | Fault::LedgerDiskFull, _)
        | (Fault::IsolateMostSites, _)
        | (_, 0..2) => coordinator,
        (_, 2) => &worker,
        _ => site,
    };
    let longest = [1_000, 8_000, 40_000][rng.usize(..3)];
    let (start, length) = (rng.u64(..FAULT_WINDOW_MS), Duration::from_millis(rng.u64(..longest)));
    let half_way = || async {
        match after_commits {
            None => sleep(Duration::from_millis(start / 2)).await,
            Some(_) => until_committed(cluster, 1).await,
        }
    };
    half_way().await;
    let old_disk = copy_of(&cluster.state_dir(site));
    match after_commits {
        None => half_way().await,
        Some(variants) => until_committed(cluster, variants).await,
    }

    tracing::info!("FAULT: {fault:?} of {node} for {length:?}");
    if !lock(&cluster.trace).commits.len().is_multiple_of(scanned_variants().count()) {
        lock(&cluster.trace).count("faults while a scan was partly published");
    }
    lock(&cluster.trace).count(&format!("fault: {fault:?}"));
    for affected in SITES.into_iter().filter(|&other| other == site || node == coordinator) {
        lock(&cluster.trace).first_fault.entry(affected.into()).or_insert_with(Instant::now);
    }

    match fault {
        Fault::Crash => crash(cluster, node, length, None).await,
        Fault::EmptyDisk => crash(cluster, node, length, Some(Vec::new())).await,
        Fault::OldDisk => crash(cluster, node, length, Some(old_disk)).await,
        Fault::CrashLoop => {
            let began = Instant::now();
            while began.elapsed() < length {
                crash(cluster, node, Duration::from_millis(rng.u64(..1000)), None).await;
                sleep(Duration::from_millis(rng.u64(1..1500))).await;
            }
        }
        Fault::Isolate => isolate(cluster, &[node], length).await,
        Fault::IsolateMostSites => {
            let mut sites = FIRST_SITES.to_vec();
            rng.shuffle(&mut sites);
            isolate(cluster, &sites[rng.usize(1..=2)..], length).await
        }
        Fault::BlockInbound => hold(cluster, &[("*", node)], length).await,
        Fault::CutOneLink => {
            hold(cluster, &[(site, coordinator), (coordinator, site)], length).await
        }
        Fault::LedgerCutOff => hold(cluster, &[(coordinator, "ledger")], length).await,
        Fault::Reset => reset(cluster, node),
        Fault::Garble => {
            mark(cluster, |now| &mut now.garbled, node, length).await;
            reset(cluster, node);
        }
        Fault::Slow => mark(cluster, |now| &mut now.slowed, node, length).await,
        Fault::LedgerFailover => mark(cluster, |now| &mut now.garbled, "ledger", length).await,
        Fault::FileRead => files::inject(cluster, site, length, &mut rng).await,
        Fault::LedgerDiskFull => {
            cluster.databases[0].server.set_disk_full(true);
            sleep(length).await;
            cluster.databases[0].server.set_disk_full(false);
        }
    }
}

pub(crate) type Disk = Vec<(PathBuf, Vec<u8>)>;

/// Kills a node for a time. If `disk` is given, it replaces the node's state before the restart.
pub(crate) async fn crash(cluster: &Cluster, node: &str, length: Duration, disk: Option<Disk>) {
    cluster.kill(node);
    sleep(length + Duration::from_millis(1)).await;
    if let Some(disk) = disk {
        // Another fault may have started it meanwhile.
        cluster.kill(node);
        fs::remove_dir_all(cluster.state_dir(node)).ok();
        for (path, bytes) in disk {
            cofit_core::durable::write(&path, &bytes).expect("scratch is writable");
        }
    }
    cluster.ensure_running(node);
}

pub(crate) fn copy_of(path: &Path) -> Disk {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| copy_of(&entry.path())).collect(),
        Err(_) => fs::read(path).into_iter().map(|bytes| (path.to_owned(), bytes)).collect(),
    }
}

/// Holds back all frames to and from `nodes` for a time.
async fn isolate(cluster: &Cluster, nodes: &[&str], length: Duration) {
    let pairs: Vec<_> = nodes.iter().flat_map(|&node| [(node, "*"), ("*", node)]).collect();
    hold(cluster, &pairs, length).await
}

/// Holds back the frames between each pair of nodes for a time.
async fn hold(cluster: &Cluster, pairs: &[(&str, &str)], length: Duration) {
    let pairs: Vec<_> = pairs.iter().map(|&(from, to)| (from.to_owned(), to.to_owned())).collect();
    cluster.network.conditions.send_modify(|now| now.held.extend(pairs.clone()));
    sleep(length).await;
    cluster.network.conditions.send_modify(|now| now.held.retain(|pair| !pairs.contains(pair)));
}

/// Adds a node to one of the network's sets of faulty nodes for a time.
async fn mark(
    cluster: &Cluster,
    set: fn(&mut Conditions) -> &mut std::collections::BTreeSet<String>,
    node: &str,
    length: Duration,
) {
    cluster.network.conditions.send_modify(|now| _ = set(now).insert(node.to_owned()));
    sleep(length).await;
    cluster.network.conditions.send_modify(|now| _ = set(now).remove(node));
}

pub(crate) fn reset(cluster: &Cluster, node: &str) {
    cluster
        .network
        .conditions
        .send_modify(|now| *now.resets.entry(node.to_owned()).or_default() += 1);
}
