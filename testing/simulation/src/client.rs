//! A simulated analyst, who submits a scan, exports it repeatedly, and resumes it if it stops.

use std::time::Duration;

use cofit_client::Error;
use cofit_core::{Analysis, Digest, Family};
use cofit_protocol::analyst::{ScanControl, ScanState};
use cofit_protocol::{OnSiteLoss, ScanId, ScanRequest};
use cofit_report::VariantStatus;
use fastrand::Rng;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::Cluster;
use crate::dataset::scanned_variants;
use crate::trace::{ClientObservation, ObservedRow, ObservedScan};
use crate::{InjectedBug, lock};

/// The virtual time within which a scan must finish after the faults have ended.
const MAX_TIME_TO_FINISH: Duration = Duration::from_secs(180);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Submits a random scan, and follows it until it is complete or out of time.
pub(crate) async fn run(cluster: &Cluster, mut rng: Rng) -> ScanId {
    let freeze = *cluster.freeze.get_or_init(|| freeze(cluster)).await;
    sleep(Duration::from_millis(rng.u64(..4000))).await;
    let intended = draw_request(cluster, freeze, &mut rng);
    let mut request = intended.clone();
    if cluster.bug == Some(InjectedBug::SilentReduction) {
        request.on_site_loss = OnSiteLoss::Reduce;
    }
    while cluster.analyst().submit(request.clone()).await.is_err() {
        sleep(RETRY_INTERVAL).await;
    }
    let id = request.id();
    let seen = ObservedScan {
        request: intended,
        observations: Vec::new(),
        rejections: Vec::new(),
        finished: false,
    };
    lock(&cluster.trace).scans.insert(id.clone(), seen);

    let out_of_time = async {
        drop(cluster.faults_ended.subscribe().wait_for(|&faults_ended| faults_ended).await);
        sleep(MAX_TIME_TO_FINISH).await;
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
        if let Ok(freeze) = cluster.analyst().freeze(&cluster.dataset.list).await {
            *lock(&cluster.old_ledger) = Some(cluster.ledger.snapshot());
            return freeze.digest;
        }
        sleep(RETRY_INTERVAL).await;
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
        labels: Default::default(),
    }
}

/// Observes and resumes a scan until it is seen to be complete after the faults have ended.
async fn follow(cluster: &Cluster, id: &ScanId, mut rng: Rng) {
    loop {
        let had_ended = *cluster.faults_ended.borrow();
        match observe(cluster, id).await {
            Some(ScanState::Complete) if had_ended => break,
            Some(ScanState::Incomplete) if had_ended || rng.u8(..4) == 0 => {
                lock(&cluster.trace).count("scans resumed");
                cluster.analyst().control(id, ScanControl::Resume).await.ok();
            }
            Some(ScanState::Complete) => {
                drop(cluster.faults_ended.subscribe().wait_for(|&faults_ended| faults_ended).await)
            }
            _ => sleep(Duration::from_millis(rng.u64(500..4000))).await,
        }
    }
    lock(&cluster.trace).scans.entry(id.clone()).and_modify(|scan| scan.finished = true);
}

/// Records the scan's status and rows, as any coordinator that responds gives them.
pub(crate) async fn observe(cluster: &Cluster, id: &ScanId) -> Option<ScanState> {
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
    let mut observation = ClientObservation {
        at: Instant::now(),
        status,
        rows: Default::default(),
        refused: Default::default(),
    };
    for variant in scanned_variants() {
        match results.get(variant) {
            VariantStatus::Published(cohort, outcome) => {
                let row = ObservedRow {
                    sites: cohort.sites.clone(),
                    sample_count: cohort.people,
                    outcome,
                };
                observation.rows.insert(variant, row);
            }
            VariantStatus::Refused => _ = observation.refused.insert(variant),
            VariantStatus::Unasked | VariantStatus::Pending => {}
        }
    }
    if observation.rows.values().any(|row| row.sites != scan.request.sites)
        && state == ScanState::Complete
        && !scan.finished
    {
        *trace.counts.entry("exports with a reduced site set".into()).or_default() += 1;
    }
    trace.scans.get_mut(id)?.observations.push(observation);
    Some(state)
}
