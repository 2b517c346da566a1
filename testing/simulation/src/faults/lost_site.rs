//! Injects one fault of known length at one site, beside other requests and harmless restarts.
//!
//! The checker then knows which site may be lost, and when it must be.

use std::fs;
use std::ops::Range;
use std::time::Duration;

use clap::ValueEnum;
use cofit_core::SiteName;
use fastrand::Rng;
use tokio::time::{Instant, sleep, timeout};

use super::{crash, isolate, mark};
use crate::cluster::Cluster;
use crate::dataset::FIRST_SITES;
use crate::{InjectedBug, client, lock};

/// The site timeout of the scans in this scenario.
pub(crate) const LOST_SITE_TIMEOUT: Duration = Duration::from_secs(30);
/// The longest fault that must stop no scan. The rest of the timeout is for reconnecting.
const MAX_SHORT_FAULT_MS: u64 = 20_000;
const LONG_FAULT: Duration = Duration::from_secs(180);

/// The ways in which a site can keep a scan waiting.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Outage {
    Down,
    /// Nothing reaches or leaves the gateway, as while its process is paused.
    Silent,
    WorkersDown,
    /// The workers send heartbeats, but no results.
    HungReads,
    CrashLoop,
    /// The site declines every job, since its withdrawal list is missing.
    Declines,
}

/// The fault that was injected.
pub(crate) struct SiteOutage {
    pub site: SiteName,
    pub period: Range<Instant>,
    /// Whether the site stays connected, so that a reply from it is not discarded.
    pub is_hung: bool,
    /// When another node last restarted, which may start the wait for a reply again.
    pub last_restart: Option<Instant>,
}

pub(super) async fn inject(cluster: &Cluster, mut rng: Rng) {
    let mut sites = FIRST_SITES.to_vec();
    rng.shuffle(&mut sites);
    let outage = *rng.choice(Outage::value_variants()).expect("there are several");
    let length = if rng.u8(..3) == 0 {
        Duration::from_millis(rng.u64(..MAX_SHORT_FAULT_MS))
    } else {
        LONG_FAULT
    };
    drop(cluster.is_frozen.subscribe().wait_for(|&is_frozen| is_frozen).await);
    sleep(Duration::from_millis(rng.u64(..10_000))).await;

    tracing::info!("FAULT: {outage:?} of {} for {length:?}", sites[0]);
    let (now, site) = (Instant::now(), SiteName::from(sites[0]));
    {
        let mut trace = lock(&cluster.trace);
        trace.count(&format!("fault: one site: {outage:?}"));
        trace.first_fault.insert(site.clone(), now);
        trace.outage = Some(SiteOutage {
            site,
            is_hung: outage == Outage::HungReads,
            period: now..now + length,
            last_restart: None,
        });
    }
    let (mut fault_rng, restarts) = (rng.fork(), restart_others(cluster, sites[1], rng.fork()));
    let fault = async {
        match cluster.bug {
            Some(InjectedBug::SoundSiteLost) => isolate(cluster, &sites[2..3], length).await,
            _ => fail(cluster, sites[0], outage, length, &mut fault_rng).await,
        }
    };
    let requests = timeout(length, client::make_other_requests(cluster, rng));
    let ((), (), _elapsed) = tokio::join!(biased; fault, restarts, requests);
}

async fn fail(cluster: &Cluster, site: &str, outage: Outage, length: Duration, rng: &mut Rng) {
    let [first, second] = &[1, 2].map(|worker| format!("{site}{worker}"));
    match outage {
        Outage::Down => crash(cluster, site, length, None).await,
        Outage::Silent => isolate(cluster, &[site], length).await,
        Outage::WorkersDown => {
            let stop = |worker| crash(cluster, worker, length, None);
            tokio::join!(biased; stop(first), stop(second));
        }
        Outage::HungReads => {
            let hang = |worker| mark(cluster, |now| &mut now.hung, worker, length);
            tokio::join!(biased; hang(first), hang(second));
        }
        Outage::CrashLoop => {
            let began = Instant::now();
            while began.elapsed() < length {
                crash(cluster, site, Duration::from_millis(rng.u64(..200)), None).await;
                sleep(Duration::from_millis(rng.u64(300..2000))).await;
            }
        }
        Outage::Declines => {
            fs::remove_file(cluster.withdrawals(site)).expect("scratch is writable");
            sleep(length).await;
            fs::write(cluster.withdrawals(site), "").expect("scratch is writable");
        }
    }
}

/// Restarts a sound site or a coordinator up to three times, each time for under a second.
async fn restart_others(cluster: &Cluster, sound: &str, mut rng: Rng) {
    let node = if rng.bool() { sound } else { cluster.coordinators()[0] };
    for _ in 0..rng.usize(..6).saturating_sub(2) {
        sleep(Duration::from_millis(rng.u64(5_000..25_000))).await;
        tracing::info!("FAULT: {node} restarts");
        crash(cluster, node, Duration::from_millis(rng.u64(..1000)), None).await;
        let mut trace = lock(&cluster.trace);
        trace.outage.as_mut().expect("it was recorded").last_restart = Some(Instant::now());
    }
}
