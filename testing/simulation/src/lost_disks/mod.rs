//! The schedules in which coordinators and sites lose their disks, and no operator helps.
//!
//! First scans and small requests run through a storm of faults. Then the consortium makes a
//! decision, and meets a disaster at the moment when that is confirmed. At most a quarter of the
//! sites are ever behind at once, so nothing may be lost.

pub(crate) mod damaged_copies;
mod decisions;
mod disaster;
mod disks;
pub(crate) mod former_primary;
pub(crate) mod retirement;
mod splits;
mod storm;
pub(crate) mod surplus;

use std::cell::Cell;
use std::time::Duration;

use cofit_client::CoordinatorApi;
use cofit_protocol::analyst::{Reply, Request, ScanControl};
use fastrand::Rng;
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep, timeout};

use self::disks::Disks;
use crate::amendments::{self, Amendment};
use crate::cluster::Cluster;
use crate::dataset::SITES;
use crate::{MAX_FAULTY_TIME, MAX_TIME_TO_FINISH, client, faults, lock};

/// Runs one such schedule.
///
/// # Errors
///
/// Returns what did not end in time.
pub(crate) async fn run(cluster: &Cluster, mut rng: Rng) -> Result<(), &'static str> {
    lock(&cluster.trace).first_fault = SITES.map(|site| (site.into(), Instant::now())).into();
    let mut disks = Disks::new(cluster, rng.fork());
    let can_grow = cluster.member_sites().len() < SITES.len();
    let amendment = if can_grow { Amendment::GroupJoins } else { Amendment::GroupLeaves };
    let amendments = Vec::from_iter((rng.u8(..4) == 0).then_some(amendment));

    let scans = join_all((0..rng.u8(1..=2)).map(|_| client::run(cluster, "analyst", rng.fork())));
    let confirmed = Cell::new(0);
    let writer =
        |coordinator: &&'static str| reprioritise(cluster, coordinator, &confirmed, rng.fork());
    let writers = join_all(cluster.coordinators().iter().map(writer));
    let faulty =
        join(amendments::make(cluster, &amendments, rng.fork()), storm::inject(&mut disks));
    let deadline = async {
        if timeout(MAX_FAULTY_TIME, faulty).await.is_err() {
            return "an amendment was never finished";
        }
        faults::end(cluster);
        sleep(MAX_TIME_TO_FINISH).await;
        "a client never got a complete scan"
    };
    tokio::select! {
        biased;
        _ = join(scans, writers) => {}
        stuck = deadline => return Err(stuck),
    }
    let decided = timeout(MAX_FAULTY_TIME, decisions::make_and_check(&mut disks)).await;
    decided.unwrap_or(Err("a decision was never confirmed, or never took effect"))
}

/// Keeps changing a scan's priority through one coordinator, until the faults end. The ledger counts
/// these requests, and must never be seen with fewer than were `confirmed` before.
async fn reprioritise(
    cluster: &Cluster,
    coordinator: &'static str,
    confirmed: &Cell<u64>,
    mut rng: Rng,
) {
    let mut analyst = cluster.analyst_at("analyst", Some(coordinator));
    analyst.retry_timeout = Duration::ZERO;
    while !*cluster.faults_ended.borrow() {
        sleep(Duration::from_millis(rng.u64(..1000))).await;
        let first = lock(&cluster.trace)
            .scans
            .iter()
            .min_by_key(|(_, scan)| scan.submitted)
            .map(|(id, _)| id.clone());
        let (Some(id), before) = (first, confirmed.get()) else { continue };
        let Ok(Reply::ControlNumber(counted)) =
            analyst.ask(Request::ControlNumber(id.clone())).await
        else {
            continue;
        };
        if counted < before {
            lock(&cluster.trace)
                .losses
                .push(format!("{coordinator} counts {counted} of {before} confirmed requests"));
        }
        if analyst.control(&id, ScanControl::Prioritise(rng.i32(..))).await.is_ok() {
            confirmed.set(confirmed.get() + 1);
            lock(&cluster.trace).count("requests confirmed during a storm");
        }
    }
}
