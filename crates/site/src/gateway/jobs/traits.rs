//! The job that lists the columns that the sites can scan, for `cofit traits`.

use cofit_core::{SecureSum, SiteSet};
use cofit_phenotypes::{ColumnLevels, OwnTraits, list_traits};
use cofit_protocol::{Signed, TraitList, TraitsRequest};

use super::site_job::SiteJob;
use super::{DeclineReason, GatewayState};
use crate::blocking::block_in_place_future;
use crate::gateway::context_cache::VerifiedFreeze;
use crate::gateway::inputs::Inputs;
use crate::gateway::rounds::RemoteSum;

/// How many other people a site leaves out of the counts along with those who have withdrawn, so
/// that two lists do not show one person's traits. It is chosen to match the rounding to tens.
const HIDDEN_WITH_WITHDRAWN: usize = 10;

/// Lists the columns that the sites can scan.
pub(super) struct TraitsJob(pub Signed<TraitsRequest>);

impl SiteJob for TraitsJob {
    fn subject(&self) -> cofit_core::Digest {
        self.0.digest()
    }

    fn freeze(&self) -> Option<&VerifiedFreeze> {
        None
    }

    async fn run(&self, sites: SiteSet, sum: &mut RemoteSum) {
        let site = sum.sender.site.clone();
        let record = block_in_place_future(list(&site, &self.0, sites, sum)).await;
        super::finish(sum, record).await;
    }
}

impl std::fmt::Display for TraitsJob {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the list of traits")
    }
}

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
    let own = {
        let _one_at_a_time = site.traits_lock.lock().await;
        let Inputs { table, withdrawn } = site.inputs(&manifest)?;
        let _read = site.reads.begin();
        let samples = withdrawn.without_values(&manifest.samples, HIDDEN_WITH_WITHDRAWN);
        table.check_ids().map_err(|error| error.to_string())?;
        let allowed = site.settings.allowed_columns.as_ref();
        let is_allowed = |name: &str| allowed.is_none_or(|all| all.iter().any(|one| one == name));
        match &request.body.levels_of {
            Some(column) => {
                OwnColumns::Levels(ColumnLevels::of(&table, &samples, column, is_allowed))
            }
            None => OwnColumns::Traits(OwnTraits::of(&table, &samples, is_allowed)),
        }
    };
    let (traits, levels) = match own {
        OwnColumns::Traits(own) => {
            (list_traits(own, &site.name, sum).await, Ok(ColumnLevels::default()))
        }
        OwnColumns::Levels(own) => (Ok(Vec::new()), own.at_all_sites(sum).await),
    };
    let traits = traits.map_err(|error| error.to_string())?;
    let levels = levels.map_err(|error| error.to_string())?;
    Ok(TraitList { request: request.digest(), sites, traits, levels })
}

/// This site's part of the answer.
enum OwnColumns {
    Traits(OwnTraits),
    Levels(ColumnLevels),
}
