//! Gets the columns that a scan was admitted with, also after an edit, a restart or a lost disk.

use cofit_core::Columns;

use super::plan::columns_digest;
use super::{DeclineReason, GatewayState, VerifiedPlan, admission, conditioning, separation};
use crate::gateway::inputs::Inputs;
use crate::gateway::kept_columns;
use crate::gateway::worker_pool::SiteManifest;

/// The most earlier states of the withdrawal list on which a scan's columns are tried.
const MAX_EARLIER_WITHDRAWALS: usize = 8;

/// Returns the columns that `plan` pins. They come from the site's kept copy, or else from its files
/// if those still give the same.
pub(super) async fn get(
    site: &GatewayState,
    plan: &VerifiedPlan,
    manifest: &SiteManifest,
) -> Result<Columns, DeclineReason> {
    let pinned = plan.sites.index_of(&site.name).and_then(|site| plan.admitted.columns.get(site));
    let pinned = *pinned.ok_or("the plan lacks this site's columns")?;
    let is_pinned = |columns: &Columns| columns_digest(site, &plan.scan, columns) == pinned;
    if let Some(columns) = kept_columns::load(site, plan.scan.digest, pinned).filter(is_pinned) {
        return Ok(columns);
    }
    let inputs = site.inputs(manifest)?;
    // Trying earlier withdrawals tells a withdrawal, which ends the scan, from an edit, which can be
    // undone.
    let earlier: Vec<_> = inputs.withdrawn.earlier_flags().take(MAX_EARLIER_WITHDRAWALS).collect();
    for withdrawn in [&inputs.withdrawn.flags].into_iter().chain(&earlier) {
        let columns = from_files(site, plan, manifest, &inputs, withdrawn).await?;
        if is_pinned(&columns) {
            site.check_consent(manifest, &columns.analysed)?;
            kept_columns::keep(site, plan.scan.digest, pinned, &columns)?;
            return Ok(columns);
        }
    }
    Err("its phenotypes or offsets have changed since the scan was admitted, and it has lost its \
         copy of the scan's columns; put the old files back, or submit the scan again"
        .into())
}

/// Repeats the planning job's local steps on today's files.
async fn from_files(
    site: &GatewayState,
    plan: &VerifiedPlan,
    manifest: &SiteManifest,
    inputs: &Inputs,
    withdrawn: &[bool],
) -> Result<Columns, DeclineReason> {
    let (admitted, analysis, samples) =
        (&plan.admitted, &plan.scan.request.analysis, &manifest.samples);
    let columns = cofit_phenotypes::columns(&inputs.table, samples, &admitted.model, withdrawn);
    let mut columns = columns.map_err(|error| error.to_string())?;
    let (ids, secret) =
        (admission::withdrawn(samples, withdrawn), site.settings.disclosure_secret());
    cofit_disclosure::leave_out(&mut columns, samples, &ids, admitted.withdrawals, secret);
    separation::leave_out(site, manifest, analysis, &admitted.separations, &mut columns).await;
    let means = &admitted.conditioning_means;
    conditioning::add_covariates(site, manifest, analysis, means, &mut columns).await;
    Ok(columns)
}
