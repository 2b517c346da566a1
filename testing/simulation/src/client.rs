//! A simulated analyst, who submits a scan, exports it repeatedly, and resumes it if it stops.
//!
//! Analysts keep their first copy of the charter, so they must learn of amendments by themselves.

use std::time::Duration;

use cofit_client::{Analyst, Error, prove};
use cofit_core::{Analysis, Digest, Family, Firth, Segment, SiteSet};
use cofit_protocol::analyst::{ScanControl, ScanState};
use cofit_protocol::{OnSiteLoss, ScanId, ScanLabels, ScanRequest, Selection, near_duplicate};
use cofit_report::{Results, Sidecar, VariantStatus};
use fastrand::Rng;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::Cluster;
use crate::dataset::{
    JOINING_SITE, NEW_ANALYST, SITES, TWINS, UNSCANNED_VARIANT, scanned_variants,
};
use crate::faults::{FLAPPING_SITE_TIMEOUT, LOST_SITE_TIMEOUT};
use crate::trace::{ClientObservation, ObservedRow, ObservedScan};
use crate::{InjectedBug, Scenario, lock, site_pcs};

pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// How long one reading of a scan may take.
const READ_TIMEOUT: Duration = Duration::from_secs(90);

/// Submits a random scan as the analyst `name`, and follows it until it is complete. If the members
/// change, it does the same again with the new ones.
pub(crate) async fn run(cluster: &Cluster, name: &str, mut rng: Rng) {
    loop {
        let id = submit(cluster, name, &mut rng).await;
        follow(cluster, name, &id, rng.fork()).await;
        if !is_outdated(cluster, &id) {
            return;
        }
        lock(&cluster.trace).count("scans submitted again for new members");
    }
}

async fn submit(cluster: &Cluster, name: &str, rng: &mut Rng) -> ScanId {
    let frozen = freeze(cluster).await;
    sleep(Duration::from_millis(rng.u64(..4000))).await;
    let mut intended = draw_request(cluster, name, frozen, rng);
    loop {
        let mut request = intended.clone();
        if cluster.bug == Some(InjectedBug::SilentReduction) {
            request.on_site_loss = OnSiteLoss::Reduce;
        }
        if cluster.bug == Some(InjectedBug::TimeoutIgnored) {
            request.site_timeout *= 100;
        }
        match cluster.analyst(name).submit(request).await {
            Ok(id) => {
                let mut trace = lock(&cluster.trace);
                let scan = ObservedScan::new(intended, trace.has_confirmed_withdrawal);
                trace.scans.insert(id.clone(), scan);
                return id;
            }
            Err(Error::Unavailable(_)) => {}
            Err(error) => {
                tracing::info!("not submitted: {error}");
                (intended.freeze, intended.sites) = freeze(cluster).await
            }
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// Lists the traits, and submits and cancels other scans, until it is dropped.
pub(crate) async fn make_other_requests(cluster: &Cluster, mut rng: Rng) {
    let (frozen, mut scans_left) = (freeze(cluster).await, rng.u8(..4));
    loop {
        let (mut analyst, patience) = (cluster.analyst("analyst"), Duration::from_secs(3));
        if scans_left > 0 && rng.u8(..4) == 0 {
            scans_left -= 1;
            let request = draw_request(cluster, "analyst", frozen.clone(), &mut rng);
            if let Ok(id) = analyst.submit(request).await {
                sleep(Duration::from_millis(rng.u64(..6000))).await;
                lock(&cluster.trace).count("scans cancelled");
                analyst.control(&id, ScanControl::Cancel).await.ok();
            }
        } else if let Ok(Ok(_)) = timeout(patience, analyst.traits()).await {
            lock(&cluster.trace).count("traits listed during a fault");
        }
        sleep(Duration::from_millis(rng.u64(..8000))).await;
    }
}

/// Returns a freeze of the present members, and takes one if there is none.
pub(crate) async fn freeze(cluster: &Cluster) -> (Digest, SiteSet) {
    let mut attempts = cluster.freezing.lock().await;
    loop {
        let mut analyst = cluster.analyst("analyst");
        *attempts += 1;
        let attempt = async {
            let digest = match analyst.current_freeze().await {
                Err(Error::NoFreeze) => {
                    analyst
                        .freeze_with_nonce(&cluster.dataset.list, attempts.to_le_bytes())
                        .await?
                        .digest
                }
                current => current?.digest,
            };
            Ok::<_, Error>((digest, cofit_client::freeze(&mut analyst, digest).await?.sites))
        };
        match attempt.await {
            Ok((digest, sites)) if sites == cluster.newest_charter().site_set() => {
                cluster.is_frozen.send_replace(true);
                return (digest, sites);
            }
            Ok(_) => {}
            Err(error) => tracing::info!("no freeze: {error}"),
        }
        sleep(RETRY_INTERVAL).await;
    }
}

pub(crate) fn draw_request(
    cluster: &Cluster,
    name: &str,
    (freeze, sites): (Digest, SiteSet),
    rng: &mut Rng,
) -> ScanRequest {
    let (phenotype, family) =
        if rng.u8(..3) > 0 { ("disease", Family::Logistic) } else { ("height", Family::Linear) };
    let on_site_loss = if rng.bool() { OnSiteLoss::Reduce } else { OnSiteLoss::Refuse };
    let (on_site_loss, site_timeout) = match cluster.scenario {
        Scenario::Flapping => (OnSiteLoss::Reduce, FLAPPING_SITE_TIMEOUT),
        Scenario::LostSite => (on_site_loss, LOST_SITE_TIMEOUT),
        // A new analyst's scan rightly waits until every site's operator has accepted the analyst.
        _ if name == NEW_ANALYST => (on_site_loss, Duration::from_secs(3600)),
        _ => (on_site_loss, Duration::from_secs([2, 2, 6, 3600][rng.usize(..4)])),
    };
    // These schedules are about the ledger, so their scans take little arithmetic.
    let (phenotype, family, variants) = match cluster.scenario {
        scenario if scenario.loses_databases() => ("height", Family::Linear, 48),
        _ => (phenotype, family, usize::MAX),
    };
    let nonce = rng.u128(..);
    let mut request = ScanRequest {
        nonce: nonce.to_le_bytes(),
        freeze,
        analysis: Analysis {
            phenotype: phenotype.into(),
            covariates: vec!["age".into()],
            family: Some(family),
            options: cluster.dataset.model_options(family, nonce),
            ..Analysis::default()
        },
        sites,
        variants: scanned_variants().take(variants).collect(),
        on_site_loss,
        site_timeout,
        dry_run: false,
        labels: ScanLabels { allows_site_differences: true, ..Default::default() },
    };
    if let Some(given) = cluster.dataset.conditioning(nonce) {
        (request.analysis.covariates, request.analysis.conditioning) = (Vec::new(), vec![given]);
    }
    if cluster.dataset.has_site_pcs() {
        request.analysis.phenotype = "height".into();
        request.analysis.family = Some(Family::Linear);
        (request.analysis.site_intercepts, request.analysis.options.site_pcs) = (true, 1);
    }
    if cluster.dataset.has_cox_models && family == Family::Logistic {
        request.analysis.site_intercepts = true;
        request.analysis.options.time = Some("height".into());
    }
    if cluster.dataset.has_loci {
        request.analysis.phenotype = "height".into();
        request.analysis.family = Some(Family::Linear);
        request.analysis.options.heterogeneity = true;
    }
    if cluster.dataset.is_polygenic {
        let chromosomes = (1..).zip(cluster.dataset.list.chromosomes());
        let segment =
            |(chromosome, (_, variants))| Segment { variants, chromosome, hemizygous: false };
        request.analysis.segments = chromosomes.map(segment).collect();
        (request.analysis.site_intercepts, request.analysis.options.polygenic) = (true, true);
    }
    if cluster.dataset.has_firth && family == Family::Logistic {
        request.analysis.firth = Firth::Fallback;
    }
    if cluster.dataset.has_genome_wide_scans() {
        request.variants = Selection::all(cluster.dataset.list.len());
        request.on_site_loss = OnSiteLoss::Refuse;
    }
    request
}

fn is_outdated(cluster: &Cluster, id: &ScanId) -> bool {
    lock(&cluster.trace).scans[id].request.sites != cluster.newest_charter().site_set()
}

/// Observes and resumes a scan until it is seen to be complete after the faults have ended, or has
/// ended after a change of members.
async fn follow(cluster: &Cluster, name: &str, id: &ScanId, mut rng: Rng) {
    let mut has_rebuilt = false;
    loop {
        let had_ended = *cluster.faults_ended.borrow();
        match observe(cluster, id).await {
            Some(state) if state.has_ended() && is_outdated(cluster, id) => break,
            Some(ScanState::Complete) if had_ended => break,
            Some(ScanState::Refused) if had_ended && is_refused_for_its_twin(cluster, id) => {
                lock(&cluster.trace).count("twins refused");
                break;
            }
            Some(ScanState::Incomplete) if had_ended || rng.u8(..4) == 0 => {
                lock(&cluster.trace).count("scans resumed");
                cluster.analyst(name).control(id, ScanControl::Resume).await.ok();
            }
            Some(ScanState::Complete) => {
                drop(cluster.faults_ended.subscribe().wait_for(|&faults_ended| faults_ended).await)
            }
            // No rebuild hides the new or former sites that are all that tells this scan from an earlier one.
            Some(ScanState::Held) if has_rebuilt && is_held_for_other_members(cluster, id) => {
                lock(&cluster.trace).count("scans approved");
                cluster.analyst("analyst").approve(id, "the members have changed").await.ok();
                has_rebuilt = false;
            }
            Some(ScanState::Held) if has_rebuilt && is_held_for_seeming_twins(cluster, id) => {
                lock(&cluster.trace).count("scans approved");
                cluster.analyst("analyst").approve(id, "they are not twins").await.ok();
                has_rebuilt = false;
            }
            Some(ScanState::Held)
                if has_new_members(cluster)
                    || matches!(cluster.scenario, Scenario::Upgrade | Scenario::LostDisks) =>
            {
                lock(&cluster.trace).count("histories rebuilt");
                // The simulated sites lack columns of the earlier release's scans.
                let lost = cluster.dataset.earlier_release.ids.clone();
                has_rebuilt =
                    cluster.analyst("analyst").rebuild_history_without(lost).await.is_ok();
                sleep(RETRY_INTERVAL).await;
            }
            _ => sleep(Duration::from_millis(rng.u64(500..4000))).await,
        }
    }
    lock(&cluster.trace).scans.entry(id.clone()).and_modify(|scan| scan.finished = true);
}

/// Returns whether the pair check holds a scan with the new site against an earlier scan without it, or
/// against one whose further sites have all left.
fn is_held_for_other_members(cluster: &Cluster, id: &ScanId) -> bool {
    let members = cluster.newest_charter().site_set();
    let scans = &lock(&cluster.trace).scans;
    let has_new_site = |scan: &ObservedScan| scan.request.sites.contains(&JOINING_SITE.into());
    let reason = scans[id].observations.last().and_then(|last| last.status.reason.as_ref());
    let Some(reason) = reason.filter(|reason| reason.starts_with("held by the pair check")) else {
        return false;
    };
    let is_named = |earlier: &ScanId| reason.contains(&format!("in scan {earlier}"));
    let has_other_members = |scan: &ObservedScan| {
        let lacked = Vec::from_iter(scan.request.sites.difference(&scans[id].request.sites));
        let have_left = !lacked.is_empty() && lacked.iter().all(|site| !members.contains(site));
        has_new_site(&scans[id]) && !has_new_site(scan) || have_left
    };
    scans.iter().any(|(earlier, scan)| is_named(earlier) && has_other_members(scan))
}

/// Returns whether the outlier check holds a scan for the component that a withdrawal has changed, and the
/// reference component shows that it must.
fn is_held_for_seeming_twins(cluster: &Cluster, id: &ScanId) -> bool {
    let scan = &lock(&cluster.trace).scans[id];
    let reason = scan.observations.last().and_then(|last| last.status.reason.as_ref());
    let cause = "held by the outlier check: the site covariate (site PC 1) has";
    scan.has_withdrawal
        && reason.is_some_and(|reason| reason.starts_with(cause))
        && site_pcs::has_seeming_twins(&cluster.dataset.samples[&SITES[0].into()][1..])
}

/// Returns whether a scan was refused because it conditions on the second of the [`TWINS`] to be asked for.
fn is_refused_for_its_twin(cluster: &Cluster, id: &ScanId) -> bool {
    let scans = &lock(&cluster.trace).scans;
    let reason = scans[id].observations.last().and_then(|last| last.status.reason.as_deref());
    let pair = reason.and_then(near_duplicate::variants_in);
    pair.is_some_and(|(one, other)| [one.min(other), one.max(other)] == TWINS)
}

fn has_new_members(cluster: &Cluster) -> bool {
    lock(&cluster.trace).groupings.len() > 1
}

fn scan_ids(cluster: &Cluster) -> Vec<ScanId> {
    lock(&cluster.trace).scans.keys().cloned().collect()
}

/// Reads every scan once more.
pub(crate) async fn observe_all(cluster: &Cluster) {
    for id in scan_ids(cluster) {
        observe(cluster, &id).await;
    }
}

/// Exports every scan, including those of an earlier release, and verifies each export with nothing
/// but the analysts' old copy of the charter.
pub(crate) async fn export_all(cluster: &Cluster) {
    observe_all(cluster).await;
    let earlier = &cluster.dataset.earlier_release;
    let mut ids = scan_ids(cluster);
    if cluster.scenario == Scenario::Upgrade {
        ids.extend(earlier.estimates.keys().cloned());
        let status = cluster.analyst("analyst").status(&earlier.in_flight).await;
        lock(&cluster.trace).upgraded_scan = Some(status.map_err(|error| error.to_string()));
    }
    for id in ids {
        let exported = export(&mut cluster.analyst("analyst"), cluster, &id).await;
        lock(&cluster.trace).exports.insert(id, exported);
    }
}

/// Returns the betas and standard errors of a verified export, in the order of the variants.
pub(crate) async fn export(
    analyst: &mut Analyst,
    cluster: &Cluster,
    id: &ScanId,
) -> Result<Vec<(f64, f64)>, String> {
    let (results, evidence, missing) =
        analyst.results_with_evidence(id).await.map_err(|error| error.to_string())?;
    if let Some(missing) = missing {
        return Err(format!("{missing} rows are missing"));
    }
    let variants = 0..cluster.dataset.list.len().min(results.list.len());
    let estimates = variants.filter_map(|variant| results.estimate(variant));
    let estimates: Vec<_> = estimates.map(|fit| (fit.beta, fit.se)).collect();
    if results.published() > 0 {
        let description = Digest::default();
        let evidence = analyst.sign_evidence(evidence, description).to_bytes();
        let sidecar = Sidecar {
            provenance: results.provenance,
            set_aside: results.set_aside,
            description,
            evidence,
        };
        prove(sidecar, &lock(&cluster.analysts_charter)).map_err(|error| error.to_string())?;
    }
    Ok(estimates)
}

/// Records the scan's status and rows, as any coordinator that responds gives them.
async fn observe(cluster: &Cluster, id: &ScanId) -> Option<ScanState> {
    let fetch = async |mut analyst: Analyst| {
        Ok::<_, Error>((analyst.status(id).await?, analyst.results(id).await?))
    };
    let mut fetched = timeout(READ_TIMEOUT, fetch(cluster.analyst("analyst"))).await.ok()?;
    // While no site can know of the scan, only an analyst who does can be owed a better answer.
    let is_forgotten = lock(&cluster.trace).forgotten_until > Some(Instant::now());
    if is_forgotten && fetched.as_ref().is_err_and(|it| it.to_string().contains("there is no scan"))
    {
        lock(&cluster.trace).count("readings repeated by an analyst who remembers");
        fetched = timeout(READ_TIMEOUT, fetch(cluster.remembering_analyst())).await.ok()?;
    }
    let mut trace = lock(&cluster.trace);
    let is_beyond_repair = trace.is_beyond_repair;
    let scan = trace.scans.get_mut(id).expect("it was submitted");
    let (status, results) = match fetched {
        Ok(fetched) => fetched,
        Err(Error::Unavailable(_)) => return None,
        Err(error) => {
            let reason = error.to_string();
            let is_refusal =
                matches!(error, Error::MissingRows) || reason.contains("Nothing is served from it");
            if is_beyond_repair && is_refusal {
                trace.count("readings refused after a rollback");
            } else if !reason.contains("disk is full") {
                tracing::info!("a reading is rejected: {reason}");
                scan.rejections.push(reason);
            }
            return None;
        }
    };
    assert_ne!(
        results.get(UNSCANNED_VARIANT) == VariantStatus::Unasked,
        cluster.dataset.has_genome_wide_scans()
    );
    let state = status.state;
    let (rows, refused) = (rows(&results).collect(), refused(&results).collect());
    let test = |variant| {
        let mut cells = extra_cells(&results, variant, true);
        Some((variant, (cells.next()??, cells.next()??)))
    };
    let heterogeneity = scanned_variants().filter_map(test).collect();
    let is_served = |&variant: &u32| matches!(results.get(variant), VariantStatus::Published(..));
    let observation = ClientObservation {
        at: Instant::now(),
        status,
        rows,
        served: (0..results.list.len()).filter(is_served).count(),
        refused,
        heterogeneity,
    };
    tracing::debug!(%id, %state, served = observation.served, "a reading");
    let is_reduced = observation.rows.values().any(|row| row.sites != scan.request.sites);
    let is_first_export = state == ScanState::Complete && !scan.finished;
    scan.observations.push(observation);
    if is_reduced && is_first_export {
        trace.count("exports with a reduced site set");
    }
    Some(state)
}

fn rows(results: &Results) -> impl Iterator<Item = (u32, ObservedRow)> {
    scanned_variants().filter_map(|variant| {
        let VariantStatus::Published(cohort, outcome) = results.get(variant) else { return None };
        let (sites, sample_count) = (cohort.sites.clone(), cohort.people);
        let extra_cells = extra_cells(results, variant, false).collect();
        Some((variant, ObservedRow { sites, sample_count, outcome, extra_cells }))
    })
}

/// Returns either a lead's test of heterogeneity, which comes after the last row, or a row's own cells.
fn extra_cells(
    results: &Results,
    variant: u32,
    of_test: bool,
) -> impl Iterator<Item = Option<f64>> {
    let cells = results.extra_columns().zip(results.extra_cells(variant));
    cells.filter(move |(column, _)| column.name().starts_with("HET_") == of_test).map(|it| it.1)
}

fn refused(results: &Results) -> impl Iterator<Item = u32> {
    (0..results.list.len())
        .filter(|&variant| matches!(results.get(variant), VariantStatus::Refused))
}
