//! Finds the people who have calls on chromosome Y.
//!
//! A store has no sexes, and a gateway knows only that Y comes after X, before the mitochondrial genome.
//! So the first variants after X show who the men are. Later ones count too, since not every site has the
//! first, unless they are called in nearly all of some site's other people.

use cofit_core::SecureSum;
use cofit_disclosure::checks::CalledOnY;

use super::site_job::read_dosages;
use super::{DeclineReason, GatewayState, VerifiedScan};
use crate::gateway::worker_pool::SiteManifest;

/// How many of the first variants after X are read.
const FIRST_VARIANTS: usize = 5;
/// The most evenly spaced variants that are read after those.
const MAX_LATER_VARIANTS: usize = 59;
/// A variant is not on Y if over this share of the people who lack the first ones have a call of it.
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
    let later = beyond.clone().skip(FIRST_VARIANTS);
    let step = later.clone().count().div_ceil(MAX_LATER_VARIANTS).max(1);
    let mut variants = Vec::new();
    for variant in beyond.take(FIRST_VARIANTS).chain(later.step_by(step)) {
        let dosages = read_dosages(site, manifest, variant).await?;
        variants.push(Vec::from_iter(dosages.iter().map(|dosage| !dosage.is_nan())));
    }
    if variants.is_empty() {
        return Ok(None);
    }
    let men = mostly_called(&variants[..variants.len().min(FIRST_VARIANTS)]);
    let is_called_in_others = |called: &Vec<bool>| {
        let others = || called.iter().zip(&men).filter(|it| !it.1);
        i64::from(
            others().filter(|it| *it.0).count() as f64 > MAX_CALL_RATE * others().count() as f64,
        )
    };
    let votes = sum.sum_i64(variants.iter().map(is_called_in_others).collect()).await;
    let on_y =
        Vec::from_iter(variants.into_iter().zip(votes).filter(|it| it.1 == 0).map(|it| it.0));
    Ok((!on_y.is_empty()).then(|| CalledOnY { start: start(scan), people: mostly_called(&on_y) }))
}

/// Returns who is called at over half as many of these `variants` as anybody is.
fn mostly_called(variants: &[Vec<bool>]) -> Vec<bool> {
    let calls = |person: usize| variants.iter().filter(|called| called[person]).count();
    let calls = Vec::from_iter((0..variants[0].len()).map(calls));
    let most = calls.iter().copied().max().unwrap_or(0);
    calls.into_iter().map(|count| 2 * count > most).collect()
}
