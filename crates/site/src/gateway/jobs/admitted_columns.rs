//! Gets the columns that a scan was admitted with, also after an edit, a restart or a lost disk.

use std::sync::Arc;

use cofit_core::{Columns, Digest};
use cofit_protocol::SourceInputs;

use super::columns::SiteData;
use super::earlier_plans::final_after_withdrawal;
use super::plan::columns_digest;
use super::{DeclineReason, GatewayState, VerifiedPlan};
use crate::gateway::worker_pool::SiteManifest;
use crate::gateway::{kept_columns, polygenic, withdrawn_scans};

/// Returns the columns that `plan` pins. They come from the site's kept copy, or else from its files
/// if those still give the same.
pub(super) async fn get(
    site: &GatewayState,
    plan: &VerifiedPlan,
    manifest: &Arc<SiteManifest>,
) -> Result<Columns, DeclineReason> {
    let pinned = pin_among(site, plan, &plan.admitted.columns)?;
    let Some(source) = &plan.admitted.details.0.source_scan else {
        return kept_or_read(site, plan, manifest, pinned).await;
    };
    if let Some(columns) = kept(site, plan, pinned) {
        return Ok(columns);
    }
    let without_offsets = pin_among(site, plan, &source.columns)?;
    let mut columns = kept_or_read(site, plan, manifest, without_offsets).await?;
    site.check_consent(manifest, &columns.counted())?;
    let (scan, null) = (&plan.scan, &plan.admitted.null_model);
    tracing::warn!(scan = %scan.request.id(), "has lost its polygenic offsets, and fits them again");
    columns.offsets =
        polygenic::offsets(site, scan, manifest, (null, &columns), source, drop).await;
    if columns_digest(site, scan, &columns) != pinned {
        return Err(DeclineReason::Permanent(
            "it has lost its polygenic offsets, and a new fit gives others; submit the scan again"
                .into(),
        ));
    }
    site.check_consent(manifest, &columns.counted())?;
    kept_columns::keep(site, scan.digest, pinned, &columns, &manifest.samples)?;
    Ok(columns)
}

/// Returns this site's among the `pins` of the plan's sites.
fn pin_among(
    site: &GatewayState,
    plan: &VerifiedPlan,
    pins: &[Digest],
) -> Result<Digest, &'static str> {
    let pin = plan.sites.index_of(&site.name).and_then(|site| pins.get(site));
    pin.copied().ok_or("the plan lacks this site's columns")
}

/// Returns the columns that were kept under the digest `pinned`, if they are sound.
pub(super) fn kept(site: &GatewayState, plan: &VerifiedPlan, pinned: Digest) -> Option<Columns> {
    let columns = kept_columns::load(site, plan.scan.digest, pinned);
    columns.filter(|columns| columns_digest(site, &plan.scan, columns) == pinned)
}

/// Returns the columns with the digest `pinned`, which have no polygenic offsets.
async fn kept_or_read(
    site: &GatewayState,
    plan: &VerifiedPlan,
    manifest: &Arc<SiteManifest>,
    pinned: Digest,
) -> Result<Columns, DeclineReason> {
    if let Some(columns) = kept(site, plan, pinned) {
        return Ok(columns);
    }
    withdrawn_scans::check(
        site,
        manifest,
        plan.scan.digest,
        &plan.admitted.columns_at(&plan.sites, &site.name),
    )?;
    let (mut data, admitted) = (SiteData::read(site, manifest.clone())?, &plan.admitted);
    data.fetch_genotypes(site, &admitted.recipe).await?;
    let index = plan.sites.index_of(&site.name).ok_or("the plan lacks this site")?;
    super::planes::check_site_pcs(site, &plan.scan, &data, admitted, index)?;
    let changed = |reason: &str| {
        let reason =
            final_after_withdrawal(site, plan.scan.digest, &data, (admitted, index), reason);
        site.final_if_cancelled(plan.scan.digest, reason)
    };
    let columns = data.columns_without(&admitted.recipe, &data.inputs.withdrawn.flags);
    data.failed_read.check()?;
    let mut columns = columns.map_err(|error| changed(&error))?;
    data.add_conditioning(&plan.scan.request.analysis, &admitted.conditioning_means, &mut columns)?;
    if columns_digest(site, &plan.scan, &columns) != pinned {
        if plan.scan.request.offset_source().is_some() {
            return Err(DeclineReason::Permanent(SourceInputs::LOST_OFFSETS.into()));
        }
        return Err(changed(
            "its phenotypes or offsets have changed since the scan was admitted, and it has lost its \
             copy of the scan's columns; put the old files back, or submit the scan again",
        ));
    }
    site.check_consent(manifest, &columns.counted())?;
    data.keep(site, &plan.scan, pinned, &columns)?;
    Ok(columns)
}
