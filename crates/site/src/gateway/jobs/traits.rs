//! The job that lists the columns that the sites can scan, for `cofit traits`.

use cofit_core::{SecureSum, SiteSet};
use cofit_protocol::{Signed, TraitList, TraitsRequest};

use super::{DeclineReason, GatewayState};
use crate::gateway::inputs::Inputs;

/// How many other people a site leaves out of the counts along with those who have withdrawn, so
/// that two lists do not show one person's traits. It is chosen to match the rounding to tens.
const HIDDEN_WITH_WITHDRAWN: usize = 10;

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
    let Inputs { table, withdrawn } = {
        let _one_at_a_time = site.traits_lock.lock().await;
        site.inputs(&manifest)?
    };
    let samples = withdrawn.without_values(&manifest.samples, HIDDEN_WITH_WITHDRAWN);
    table.check_ids().map_err(|error| error.to_string())?;
    let allowed = site.settings.allowed_columns.as_ref();
    let is_allowed = |name: &str| allowed.is_none_or(|all| all.iter().any(|one| one == name));
    let traits = cofit_phenotypes::list_traits(&table, &site.name, &samples, is_allowed, sum);
    let traits = traits.await.map_err(|error| error.to_string())?;
    Ok(TraitList { request: request.digest(), sites, traits })
}
