//! Turns the sites' warnings about their own data into a scan's notices.

use std::ops::Range;

use cofit_core::{SecureSum, SiteSet, SiteWarning, VariantIndex};
use cofit_genotypes::{UNCONFIRMED_IMPORT, other_model_warning};
use cofit_protocol::Freeze;

use super::columns::SiteData;
use super::{DeclineReason, GatewayState, VerifiedScan};
use crate::gateway::worker_pool::SiteManifest;
use crate::gateway::{reversed_variants, scores};

fn uses(scan: &VerifiedScan, range: &Range<VariantIndex>) -> bool {
    let conditioning = &scan.request.analysis.conditioning;
    scan.request.variants.overlaps(range)
        || conditioning.iter().any(|named| range.contains(&named.variant))
}

fn concerns(warning: &SiteWarning, scan: &VerifiedScan) -> bool {
    warning.variants.is_empty() || warning.variants.iter().any(|range| uses(scan, range))
}

/// Declines a scan that uses a chromosome which an earlier release may have misread.
pub(super) fn check_import_is_confirmed(
    scan: &VerifiedScan,
    manifest: &SiteManifest,
) -> Result<(), DeclineReason> {
    let mut unconfirmed = manifest.warnings.iter().filter(|it| it.check == UNCONFIRMED_IMPORT);
    match unconfirmed.find(|warning| concerns(warning, scan)) {
        Some(warning) => Err(warning.verdict.as_str().into()),
        None => Ok(()),
    }
}

/// Returns every site's verdicts that concern `scan`, in site order. Each site gives those that
/// its store keeps, and the `others` that it found while planning the scan.
pub(super) async fn gather(
    site: &GatewayState,
    scan: &VerifiedScan,
    manifest: &SiteManifest,
    mut others: Vec<SiteWarning>,
    sum: &mut impl SecureSum,
) -> Vec<String> {
    let Freeze { model, models_in_use, .. } = &scan.freeze.record;
    let other_model = other_model_warning(&manifest.panel_models, model.as_deref(), models_in_use);
    let conditioning = &scan.request.analysis.conditioning;
    let reversed = reversed_variants::warnings(site, &scan.freeze.record, conditioning);
    let used = scores::used_by(site, &scan.request.analysis);
    let outlines = Vec::from_iter(used.iter().flat_map(|it| scores::outline(site, manifest, it)));
    let is_scored = |range: &_| outlines.iter().any(|score| score.overlaps(range));
    if scan.request.is_fit() {
        let reads_genotypes = !used.is_empty() || !conditioning.is_empty();
        others.extend(super::quality::errors_of_fit(site, scan, manifest, reads_genotypes));
    }
    let mut warnings = Vec::new();
    for warning in
        manifest.warnings.iter().cloned().chain(other_model).chain(reversed).chain(others)
    {
        if concerns(&warning, scan) || warning.variants.iter().any(is_scored) {
            warning.add_to(&mut warnings);
        }
    }
    let mut notices = share(site, scan, &warnings, sum).await;
    let changed = scan.freeze.record.changed_units().iter();
    if let count @ 1.. = changed.filter(|&&it| scan.request.variants.contains(it)).count() {
        notices.push(format!(
            "pools and their variants that are withheld, since they have changed for people of an \
             earlier freeze: {count}; they return if each site that changed them runs `cofit history \
             consent --config FILE pools`, and `cofit freeze` is run again"
        ));
    }
    notices
}

/// Returns the warnings of `sites` about people whom their files fail to match, as sentences that follow a reason.
/// Those people may be why `scan` is held or has too few sites, and such a scan gets no notices.
pub(super) async fn about_sample_ids(
    site: &GatewayState,
    scan: &VerifiedScan,
    data: &SiteData,
    sites: &SiteSet,
    sum: &mut impl SecureSum,
) -> String {
    let mut warnings =
        data.inputs.table.warnings(&data.manifest.samples, &data.inputs.withdrawn.flags);
    warnings.retain(|_| sites.contains(&site.name));
    let notices = share(site, scan, &warnings, sum).await;
    notices.iter().flat_map(|notice| [". Warning from ", notice]).collect()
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
