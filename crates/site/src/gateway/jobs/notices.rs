//! Turns the sites' warnings about their own data into a scan's notices.

use std::ops::Range;

use cofit_core::{Digest, SecureSum, SiteWarning, VariantIndex};
use cofit_genotypes::other_model_warning;
use cofit_protocol::Freeze;
use cofit_qc::SexComparison;

use super::columns::SiteData;
use super::{DeclineReason, GatewayState, VerifiedScan};
use crate::blocking::run_blocking;
use crate::gateway::worker_pool::SiteManifest;

/// The number of evenly spaced variants of X at which the sexes are compared.
const COMPARED_VARIANTS: usize = 256;
/// The first revision of the importer that left X out when it found the males to be halved.
const LEAVES_HALVED_X_OUT: u32 = 3;
/// What a site adds to its verdict if it had to compare the whole of X.
const WITHOUT_LIST: &str = ". First put its variant list back, without which it cannot set the \
    pseudoautosomal regions aside";

fn uses(scan: &VerifiedScan, range: &Range<VariantIndex>) -> bool {
    let conditioning = &scan.request.analysis.conditioning;
    scan.request.variants.overlaps(range)
        || conditioning.iter().any(|named| range.contains(&named.variant))
}

fn concerns(warning: &SiteWarning, scan: &VerifiedScan) -> bool {
    warning.variants.is_empty() || warning.variants.iter().any(|range| uses(scan, range))
}

/// Declines a scan that uses X, if the site's column for sex shows that its males are halved there.
/// The scan chooses neither the people nor the variants, so the answer is the same for every scan.
pub(super) async fn check_males_by_sex(
    site: &GatewayState,
    scan: &VerifiedScan,
    SiteData { manifest, inputs, .. }: &SiteData,
) -> Result<(), DeclineReason> {
    let x = scan.layout().x.start..scan.layout().x.end.min(manifest.variants);
    if x.is_empty() || !uses(scan, &x) {
        return Ok(());
    }
    let columns = site.settings.allowed_columns.as_deref().unwrap_or(inputs.table.names());
    let Some(mut sexes) =
        SexComparison::new(columns, &inputs.table, &manifest.samples, &inputs.withdrawn.flags)
    else {
        tracing::info!("no allowed column has two sexes, so they were not compared on X");
        return Ok(());
    };
    let subject = Digest::of("cofit sex comparison", &(manifest.digest, &x, sexes.digest()));
    let passed = || site.passed_sex_comparison.lock().expect("no holder panicked");
    if *passed() == Some(subject) {
        return Ok(());
    }
    // Males have two copies of the pseudoautosomal regions, and only the list says where those are.
    let (importer, list) = (site.settings.importer.clone(), manifest.list);
    let haploid = match run_blocking(move || importer?.haploid_x(list)).await {
        Some(variants) => Some(variants),
        None => site.pool.haploid_x(manifest).await,
    };
    let caveat = if haploid.is_none() { WITHOUT_LIST } else { "" };
    let x = haploid.map_or(x.clone(), |part| part.start.max(x.start)..part.end.min(x.end));
    for variant in x.clone().step_by(x.len().div_ceil(COMPARED_VARIANTS).max(1)) {
        sexes.add(&site.pool.dosages(manifest, variant).await);
    }
    let Some(column) = sexes.shows_halved_males() else {
        // A comparison of the whole of X may pass only because of those regions.
        *passed() = caveat.is_empty().then_some(subject);
        return Ok(());
    };
    Err(format!(
        "its males' dosages on chromosome X seem to be halved, as when they are written `0/1`: by \
         its column {column}, one sex has about half of the other's dosages. The site should write \
         males as haploid or homozygous, or add a line `X` to its `exclude` file, and run `cofit import`; then make a new \
         freeze, or submit the scan without X or without this site. If that column has 0 or -1 for an unknown \
         sex, and not for males, the site should first declare it, as with `{column} 0=NA` in `recode.txt`{caveat}"
    )
    .into())
}

/// Declines a scan that uses X, if an earlier release kept X in a store although it had found the
/// males to be halved. Such a store lasts only while its files are gone.
pub(super) fn check_males_are_whole(
    scan: &VerifiedScan,
    manifest: &SiteManifest,
) -> Result<(), DeclineReason> {
    let is_of_halved_males = |warning: &&SiteWarning| {
        warning.check.ends_with("ploidy") && warning.verdict.contains("halved")
    };
    let mut found = manifest.warnings.iter().filter(is_of_halved_males);
    if manifest.importer_version < LEAVES_HALVED_X_OUT
        && found.any(|warning| concerns(warning, scan))
    {
        return Err("an earlier release imported its chromosome X with males who seem to be \
                    halved; put its files back and run `cofit import`, or submit the scan \
                    without X or without this site"
            .into());
    }
    Ok(())
}

/// Returns every site's verdicts that concern `scan`, in site order. Each site gives those that
/// its store keeps, and the `others` that it found while planning the scan.
pub(super) async fn gather(
    site: &GatewayState,
    scan: &VerifiedScan,
    manifest: &SiteManifest,
    others: Vec<SiteWarning>,
    sum: &mut impl SecureSum,
) -> Vec<String> {
    let Freeze { model, models_in_use, .. } = &scan.freeze.record;
    let other_model = other_model_warning(&manifest.panel_models, model.as_deref(), models_in_use);
    let mut warnings = Vec::new();
    for warning in manifest.warnings.iter().cloned().chain(other_model).chain(others) {
        if concerns(&warning, scan) {
            warning.add_to(&mut warnings);
        }
    }
    share(site, scan, &warnings, sum).await
}

/// Logs this site's `warnings` in full, and returns the verdicts of every site's, in site order.
pub(super) async fn share(
    site: &GatewayState,
    scan: &VerifiedScan,
    warnings: &[SiteWarning],
    sum: &mut impl SecureSum,
) -> Vec<String> {
    let mut mine = String::new();
    for warning in warnings {
        tracing::warn!(scan = %scan.request.id(), "{warning}");
        mine += &(warning.notice(&site.name) + "\n");
    }
    let all = sum.all_gather(mine.into_bytes()).await.concat();
    String::from_utf8_lossy(&all).lines().map(String::from).collect()
}
