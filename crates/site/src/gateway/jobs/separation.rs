//! Leaves out of a scan the people whose case status its covariates predict exactly.

use cofit_core::{Analysis, Columns};
use cofit_protocol::SeparatedFit;
use cofit_regression::leave_out_separated;

use super::{GatewayState, conditioning};
use crate::gateway::worker_pool::SiteManifest;

/// Leaves out the people whom this site's own columns separate, and then those whom each of the
/// `fits` found. `columns` must not yet have the conditioning variants.
///
/// The result depends only on the arguments and the genotypes, so a restarted site gets the same.
pub(super) async fn leave_out(
    site: &GatewayState,
    manifest: &SiteManifest,
    analysis: &Analysis,
    fits: &[SeparatedFit],
    columns: &mut Columns,
) {
    leave_out_separated(columns);
    let covariates = columns.covariates.len();
    for SeparatedFit { conditioning_means, separation } in fits {
        conditioning::add_covariates(site, manifest, analysis, conditioning_means, columns).await;
        separation.leave_out(columns);
        columns.covariates.truncate(covariates);
    }
}
