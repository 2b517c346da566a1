//! Compares a scan's `--build` with the genome that the variant list is anchored to.
//!
//! A freeze does not record the pseudoautosomal regions, so only a site with the list's file can tell.

use std::ops::Range;

use cofit_core::{SecureSum, VariantIndex};

use super::{DeclineReason, GatewayState, VerifiedScan, variant_list};
use crate::gateway::worker_pool::SiteManifest;
use cofit_worker::list_query::ListQuery;

/// Says why the scan fails if it halves males at other variants than the list's hemizygous ones.
pub(super) async fn contradiction(
    site: &GatewayState,
    scan: &VerifiedScan,
    manifest: &SiteManifest,
    sum: &mut impl SecureSum,
) -> Result<Option<String>, DeclineReason> {
    let analysis = &scan.request.analysis;
    if analysis.males.is_none() {
        return Ok(None);
    }
    let answer: Option<(String, Range<VariantIndex>)> =
        variant_list::ask(site, manifest, ListQuery::Hemizygous, sum).await?.flatten();
    let Some((build, hemizygous)) = answer else { return Ok(None) };
    let is_used = |&variant: &VariantIndex| {
        scan.request.variants.contains(variant)
            || analysis.conditioning.iter().any(|it| it.variant == variant)
    };
    let is_halved = |variant| {
        analysis.segments.iter().any(|it| it.hemizygous && it.variants.contains(&variant))
    };
    let mut used = scan.layout().x.clone().filter(is_used);
    Ok(used.any(|variant| is_halved(variant) != hemizygous.contains(&variant)).then(|| {
        format!(
            "--build puts the pseudoautosomal regions elsewhere than {build:.40}, to which the variant \
             list is anchored; correct it, or scan only the variants on which both agree"
        )
    }))
}
