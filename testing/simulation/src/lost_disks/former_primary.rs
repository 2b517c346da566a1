//! The schedules in which a shared database fails over, and its former primary goes on committing.
//!
//! One analyst keeps raising a scan's priority, and others read it from each coordinator. A reading
//! that is lower than an earlier one came from a stale database, or the earlier one was not published.

use std::cell::Cell;
use std::time::Duration;

use cofit_client::Error;
use cofit_protocol::ScanId;
use cofit_protocol::analyst::ScanControl;
use fastrand::Rng;
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep, timeout};

use super::disks::Disks;
use super::splits::{cut, hold, lose_databases};
use crate::cluster::Cluster;
use crate::dataset::SITES;
use crate::{MAX_FAULTY_TIME, client, faults, lock};

/// Long enough for a takeover, and for some requests after it.
const MAX_SPLIT_TIME: Duration = Duration::from_secs(20);
/// The time after the last split within which a request must be confirmed.
const RECOVERY_TIME: Duration = Duration::from_secs(60);

/// Runs one such schedule.
///
/// # Errors
///
/// Returns what did not end in time.
pub(crate) async fn run(cluster: &Cluster, mut rng: Rng) -> Result<(), &'static str> {
    lock(&cluster.trace).first_fault = SITES.map(|site| (site.into(), Instant::now())).into();
    faults::end(cluster);
    let scanned = timeout(MAX_FAULTY_TIME, client::run(cluster, "analyst", rng.fork())).await;
    scanned.or(Err("a client never got a complete scan"))?;

    let id = &lock(&cluster.trace).scans.keys().next().expect("a scan has run").clone();
    let highest = &Cell::new(0);
    let readers =
        cluster.coordinators().iter().map(|at| read(cluster, at, id, highest, rng.fork()));
    let requests = join(join_all(readers), write(cluster, id, highest, rng.fork()));
    let faulty = async {
        inject(&mut Disks::new(cluster, rng)).await;
        let (before, deadline) = (highest.get(), Instant::now() + RECOVERY_TIME);
        while highest.get() == before && Instant::now() < deadline {
            sleep(Duration::from_secs(2)).await;
        }
        (highest.get() > before).then_some(()).ok_or("nothing was published for a minute")
    };
    tokio::select! {
        biased;
        recovered = faulty => recovered?,
        _ = requests => {}
    }
    client::export_all(cluster).await;
    Ok(())
}

/// Moves one coordinator to a replica, which may lag, and splits the sites between the two.
async fn inject(disks: &mut Disks<'_>) {
    let (cluster, coordinators) = (disks.cluster, disks.cluster.coordinators());
    sleep(Duration::from_millis(disks.rng.u64(..2000))).await;
    let replica = cluster.databases[0].server.snapshot();
    sleep(Duration::from_millis(disks.rng.u64(..2) * disks.rng.u64(..1000))).await;
    cluster.promote_replica(Some((coordinators[disks.rng.usize(..2)], replica)));
    for _ in 0..disks.rng.u8(1..=3) {
        let mut sites = cluster.member_sites();
        disks.rng.shuffle(&mut sites);
        let (all, half) = (sites.len(), sites.len() / 2);
        // The first coordinator loses the first sites, and the second one the last.
        let splits = [(all, 0), (0, all), (half, all - half), (half + 1, half + 1), (0, 0)];
        let (first, last) = disks.rng.choice(splits).expect("there are several");
        let pairs = Vec::from_iter(
            (sites[..first].iter().map(|&site| (site, coordinators[0])))
                .chain(sites[all - last..].iter().map(|&site| (site, coordinators[1]))),
        );
        [cut, hold][disks.rng.usize(..2)](cluster, &pairs);
        sleep(MAX_SPLIT_TIME.mul_f64(disks.rng.f64())).await;
    }
    if disks.rng.bool() {
        cluster.promote_replica(None);
        if disks.rng.bool() {
            lose_databases(disks).await;
            sleep(Duration::from_millis(1)).await;
            cluster.ensure_all_running();
        }
    }
    cut(cluster, &[]);
}

/// Keeps raising the priority, through either coordinator.
async fn write(cluster: &Cluster, id: &ScanId, highest: &Cell<i32>, mut rng: Rng) {
    for priority in 1.. {
        sleep(Duration::from_millis(rng.u64(..1000))).await;
        let mut analyst =
            cluster.analyst_at("analyst", rng.choice(cluster.coordinators()).copied());
        analyst.retry_timeout = Duration::ZERO;
        if analyst.control(id, ScanControl::Prioritise(priority)).await.is_ok() {
            highest.set(priority);
        }
    }
}

/// Keeps reading the priority from one coordinator. Some readings show the position of the last export.
async fn read(cluster: &Cluster, at: &'static str, id: &ScanId, highest: &Cell<i32>, mut rng: Rng) {
    let remembers = rng.bool();
    loop {
        sleep(Duration::from_millis(rng.u64(..600))).await;
        let (mut analyst, before) = (cluster.analyst_at("analyst", Some(at)), highest.get());
        analyst.retry_timeout = Duration::ZERO;
        if remembers {
            analyst.position_file = cluster.remembering_analyst().position_file;
        }
        let status = match rng.bool() {
            true => analyst.status(id).await,
            false => cofit_client::snapshot(&mut analyst, id).await.map(|it| it.status),
        };
        let mut trace = lock(&cluster.trace);
        match status.map(|status| status.priority) {
            Ok(priority) if priority >= before => {
                highest.set(priority.max(highest.get()));
                trace.count("readings checked around a failover");
            }
            Ok(priority) => {
                trace.losses.push(format!("{at} shows priority {priority} after {before}"))
            }
            Err(Error::Unavailable(_)) => {}
            Err(error) => trace.losses.push(format!("{at} says that {error}")),
        }
    }
}
