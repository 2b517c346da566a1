//! An analyst who submits a scan, keeps exporting it, and resumes it once the faults have ended.

use std::time::Duration;

use cofit_client::Error;
use cofit_core::{Analysis, Digest, Family};
use cofit_protocol::analyst::{ScanControl, ScanState};
use cofit_protocol::{OnSiteLoss, ScanId, ScanRequest};
use cofit_report::VariantStatus;
use fastrand::Rng;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::Cluster;
use crate::trace::{Look, SeenRow, SeenScan};
use crate::world::scanned_variants;
use crate::{Plant, lock};

/// In virtual time, from the end of the faults.
const TIME_TO_FINISH: Duration = Duration::from_secs(180);
const PAUSE: Duration = Duration::from_millis(500);

pub async fn run(cluster: &Cluster, mut rng: Rng) -> ScanId {
    let freeze = *cluster.freeze.get_or_init(|| freeze(cluster)).await;
    sleep(Duration::from_millis(rng.u64(..4000))).await;
    let meant = draw_request(cluster, freeze, &mut rng);
    let mut request = meant.clone();
    if cluster.plant == Some(Plant::SilentReduction) {
        request.on_site_loss = OnSiteLoss::Reduce;
    }
    while cluster.analyst().submit(request.clone()).await.is_err() {
        sleep(PAUSE).await;
    }
    let id = request.id();
    let seen =
        SeenScan { request: meant, looks: Vec::new(), rejections: Vec::new(), finished: false };
    lock(&cluster.trace).scans.insert(id.clone(), seen);

    let out_of_time = async {
        drop(cluster.is_calm.subscribe().wait_for(|&is_calm| is_calm).await);
        sleep(TIME_TO_FINISH).await;
    };
    tokio::select! {
        biased;
        () = follow(cluster, &id, rng) => {}
        () = out_of_time => {}
    }
    id
}

async fn freeze(cluster: &Cluster) -> Digest {
    loop {
        if let Ok(freeze) = cluster.analyst().freeze(&cluster.world.list).await {
            *lock(&cluster.old_ledger) = Some(cluster.ledger.snapshot());
            return freeze.digest;
        }
        sleep(PAUSE).await;
    }
}

fn draw_request(cluster: &Cluster, freeze: Digest, rng: &mut Rng) -> ScanRequest {
    let (phenotype, family) =
        if rng.u8(..3) > 0 { ("disease", Family::Logistic) } else { ("height", Family::Linear) };
    ScanRequest {
        nonce: rng.u128(..).to_le_bytes(),
        freeze,
        analysis: Analysis {
            phenotype: phenotype.into(),
            covariates: vec!["age".into()],
            family: Some(family),
            ..Analysis::default()
        },
        sites: cluster.charter.site_set(),
        variants: scanned_variants().collect(),
        on_site_loss: if rng.bool() { OnSiteLoss::Reduce } else { OnSiteLoss::Refuse },
        site_timeout: Duration::from_secs([2, 2, 6, 3600][rng.usize(..4)]),
        dry_run: false,
    }
}

async fn follow(cluster: &Cluster, id: &ScanId, mut rng: Rng) {
    loop {
        let was_calm = *cluster.is_calm.borrow();
        match look(cluster, id).await {
            Some(ScanState::Complete) if was_calm => break,
            Some(ScanState::Incomplete) if was_calm || rng.u8(..4) == 0 => {
                lock(&cluster.trace).count("scans resumed");
                cluster.analyst().control(id, ScanControl::Resume).await.ok();
            }
            Some(ScanState::Complete) => {
                drop(cluster.is_calm.subscribe().wait_for(|&is_calm| is_calm).await)
            }
            _ => sleep(Duration::from_millis(rng.u64(500..4000))).await,
        }
    }
    lock(&cluster.trace).scans.entry(id.clone()).and_modify(|scan| scan.finished = true);
}

/// Records the scan's status and rows, from whichever coordinator answers.
pub async fn look(cluster: &Cluster, id: &ScanId) -> Option<ScanState> {
    let mut analyst = cluster.analyst();
    let fetch = async { Ok::<_, Error>((analyst.status(id).await?, analyst.results(id).await?)) };
    let fetched = timeout(Duration::from_secs(90), fetch).await.ok()?;
    let mut trace = lock(&cluster.trace);
    let scan = trace.scans.get_mut(id).expect("it was submitted");
    let (status, results) = match fetched {
        Ok(fetched) => fetched,
        Err(Error::Unavailable(_)) => return None,
        Err(error) => {
            scan.rejections.push(error.to_string());
            return None;
        }
    };
    let state = status.state;
    let mut look =
        Look { at: Instant::now(), status, rows: Default::default(), refused: Default::default() };
    for variant in scanned_variants() {
        match results.get(variant) {
            VariantStatus::Published(cohort, outcome) => {
                let row = SeenRow { sites: cohort.sites.clone(), people: cohort.people, outcome };
                look.rows.insert(variant, row);
            }
            VariantStatus::Refused => _ = look.refused.insert(variant),
            VariantStatus::Unasked | VariantStatus::Pending => {}
        }
    }
    if look.rows.values().any(|row| row.sites != scan.request.sites)
        && state == ScanState::Complete
        && !scan.finished
    {
        *trace.counts.entry("exports with a reduced site set".into()).or_default() += 1;
    }
    trace.scans.get_mut(id)?.looks.push(look);
    Some(state)
}
