//! Finds the people who have calls on chromosome Y.
//!
//! A store has no sexes, and a gateway knows only that Y comes after X, before the mitochondrial genome.
//! So the sites read some of those variants, and take for Y the ones at which many people have no call.

use cofit_core::SecureSum;
use cofit_disclosure::checks::CalledOnY;

use super::site_job::read_dosages;
use super::{DeclineReason, GatewayState, VerifiedScan};
use crate::gateway::worker_pool::SiteManifest;

/// The most variants that are read.
const MAX_SAMPLED_VARIANTS: usize = 64;
/// A variant is taken to be on Y if some site has calls of it, but for no more than this share of its people.
const MAX_CALL_RATE: f64 = 0.9;

/// Returns who has calls on Y, in one round. It returns `None` at every site if none of the `scans` can
/// have a row there.
pub(super) async fn called_on_y(
    site: &GatewayState,
    manifest: &SiteManifest,
    scans: &[&VerifiedScan],
    sum: &mut impl SecureSum,
) -> Result<Option<CalledOnY>, DeclineReason> {
    let start = |scan: &VerifiedScan| scan.layout().autosomes.end.max(scan.layout().x.end);
    let goes_beyond_x = |scan: &&VerifiedScan| {
        let start = start(scan);
        start < manifest.variants && scan.request.variants.iter().any(|variant| variant >= start)
    };
    let Some(scan) = scans
        .iter()
        .copied()
        .find(goes_beyond_x)
        .filter(|_| site.charter().rules.policy.has_checks())
    else {
        return Ok(None);
    };
    let census = &scan.freeze.record.eligibility;
    let beyond = (start(scan)..manifest.variants).filter(|&variant| census.carried_widely(variant));
    let step = beyond.clone().count().div_ceil(MAX_SAMPLED_VARIANTS).max(1);
    let mut variants = Vec::new();
    for variant in beyond.step_by(step) {
        let dosages = read_dosages(site, manifest, variant).await?;
        variants.push(Vec::from_iter(dosages.iter().map(|dosage| !dosage.is_nan())));
    }
    if variants.is_empty() {
        return Ok(None);
    }
    let is_partly_called = |called: &Vec<bool>| {
        let count = called.iter().filter(|&&is| is).count();
        i64::from(count > 0 && count as f64 <= MAX_CALL_RATE * called.len() as f64)
    };
    let votes = sum.sum_i64(variants.iter().map(is_partly_called).collect()).await;
    let on_y = Vec::from_iter(variants.into_iter().zip(votes).filter(|it| it.1 > 0).map(|it| it.0));
    Ok((!on_y.is_empty()).then(|| CalledOnY { start: start(scan), people: mostly_called(&on_y) }))
}

/// Returns who is called at over half as many of these `variants` as anybody is.
fn mostly_called(variants: &[Vec<bool>]) -> Vec<bool> {
    let calls = |person: usize| variants.iter().filter(|called| called[person]).count();
    let calls = Vec::from_iter((0..variants[0].len()).map(calls));
    let most = calls.iter().copied().max().unwrap_or(0);
    calls.into_iter().map(|count| 2 * count > most).collect()
}
