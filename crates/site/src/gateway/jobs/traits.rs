//! The job that lists the columns that the sites can scan, for `cofit traits`.

use cofit_core::{SecureSum, SiteSet};
use cofit_protocol::{Signed, TraitList, TraitsRequest};

use super::{DeclineReason, GatewayState};

/// Lists the traits of `sites`, of which this site contributes those that it allows.
///
/// # Errors
///
/// Declines if no analyst signed the request, or if the site's phenotypes cannot be read.
pub(super) async fn list(
    site: &GatewayState,
    request: &Signed<TraitsRequest>,
    sites: SiteSet,
    sum: &mut impl SecureSum,
) -> Result<TraitList, DeclineReason> {
    request.current_analyst(site.charter()).map_err(|error| error.to_string())?;
    request.check_expiry()?;
    let manifest = site.pool.manifest().await;
    let table = site.inputs(&manifest)?.table;
    table.check_ids().map_err(|error| error.to_string())?;
    let allowed = site.settings.allowed_columns.as_ref();
    let is_allowed = |name: &str| allowed.is_none_or(|all| all.iter().any(|one| one == name));
    let traits =
        cofit_phenotypes::list_traits(&table, &site.name, &manifest.samples, is_allowed, sum);
    let traits = traits.await.map_err(|error| error.to_string())?;
    Ok(TraitList { request: request.digest(), sites, traits })
}
