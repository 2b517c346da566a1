//! Gets the columns that a scan was admitted with, also after an edit, a restart or a lost disk.

use std::sync::Arc;

use cofit_core::Columns;

use super::columns::SiteData;
use super::plan::columns_digest;
use super::{DeclineReason, GatewayState, VerifiedPlan};
use crate::gateway::worker_pool::SiteManifest;
use crate::gateway::{kept_columns, withdrawn_scans};

/// The most earlier states of the withdrawal list on which a scan's columns are tried.
pub(super) const MAX_EARLIER_WITHDRAWALS: usize = 8;

/// Returns the columns that `plan` pins. They come from the site's kept copy, or else from its files
/// if those still give the same.
pub(super) async fn get(
    site: &GatewayState,
    plan: &VerifiedPlan,
    manifest: &Arc<SiteManifest>,
) -> Result<Columns, DeclineReason> {
    let pinned = plan.sites.index_of(&site.name).and_then(|site| plan.admitted.columns.get(site));
    let pinned = *pinned.ok_or("the plan lacks this site's columns")?;
    let is_pinned = |columns: &Columns| columns_digest(site, &plan.scan, columns) == pinned;
    if let Some(columns) = kept_columns::load(site, plan.scan.digest, pinned).filter(is_pinned) {
        return Ok(columns);
    }
    withdrawn_scans::check(site, manifest, plan.scan.digest)?;
    let (mut data, admitted) = (SiteData::read(site, manifest.clone())?, &plan.admitted);
    data.fetch_dosages(site, &admitted.recipe).await;
    let inputs = &data.inputs;
    // Trying earlier withdrawals tells a withdrawal, which ends the scan, from an edit, which can be
    // undone.
    let earlier: Vec<_> = inputs.withdrawn.earlier_flags().take(MAX_EARLIER_WITHDRAWALS).collect();
    for withdrawn in [&inputs.withdrawn.flags].into_iter().chain(&earlier) {
        let mut columns = data.columns_without(&admitted.recipe, withdrawn)?;
        data.add_conditioning(
            &plan.scan.request.analysis,
            &admitted.conditioning_means,
            &mut columns,
        )?;
        if is_pinned(&columns) {
            site.check_consent(manifest, &columns.analysed)?;
            data.keep(site, &plan.scan, pinned, &columns)?;
            return Ok(columns);
        }
    }
    Err("its phenotypes or offsets have changed since the scan was admitted, and it has lost its \
         copy of the scan's columns; put the old files back, or submit the scan again"
        .into())
}
