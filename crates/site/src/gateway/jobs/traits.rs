//! The job that lists the columns that the sites can scan, for `cofit traits`.

use std::pin::pin;
use std::time::Duration;

use cofit_core::{SecureSum, SiteSet};
use cofit_phenotypes::{ColumnLevels, OwnTraits, list_traits};
use cofit_protocol::{Signed, TraitList, TraitsRequest};
use tokio::time::timeout;

use super::site_job::SiteJob;
use super::{DeclineReason, GatewayState};
use crate::blocking::{block_in_place_future, run_blocking};
use crate::gateway::context_cache::VerifiedFreeze;
use crate::gateway::inputs::Inputs;
use crate::gateway::rounds::RemoteSum;

/// How many other people a site leaves out of the counts along with those who have withdrawn, so
/// that two lists do not show one person's traits. It is chosen to match the rounding to tens.
const HIDDEN_WITH_WITHDRAWN: usize = 10;
/// How often a site that is still counting takes part in a round. A coordinator takes a site for hung
/// after 30 s without a reply.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);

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
    let Inputs { table, withdrawn } = {
        let _one_at_a_time = site.traits_lock.lock().await;
        site.inputs(&manifest)?
    };
    let samples = withdrawn.without_values(&manifest.samples, HIDDEN_WITH_WITHDRAWN);
    table.check_ids().map_err(|error| error.to_string())?;
    let allowed = site.settings.allowed_columns.clone();
    let levels_of = request.body.levels_of.clone();
    let count = async {
        let one_at_a_time = site.trait_counting_lock.clone().lock_owned().await;
        run_blocking(move || {
            let _until_counted = one_at_a_time;
            let is_allowed =
                |name: &str| allowed.as_ref().is_none_or(|all| all.iter().any(|one| one == name));
            match levels_of {
                Some(column) => {
                    OwnColumns::Levels(ColumnLevels::of(&table, &samples, &column, is_allowed))
                }
                None => OwnColumns::Traits(OwnTraits::of(&table, &samples, is_allowed)),
            }
        })
        .await
    };
    let (traits, levels) = match with_heartbeats(count, sum).await {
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

/// Returns the result of `work` once every site has finished its own. Meanwhile the sites keep summing
/// how many are busy, which shows the coordinator that they answer. So `work` must not be able to hang.
async fn with_heartbeats<T>(work: impl Future<Output = T>, sum: &mut impl SecureSum) -> T {
    let mut work = pin!(work);
    loop {
        if let Ok(result) = timeout(HEARTBEAT_INTERVAL, &mut work).await {
            while sum.sum_i64(vec![0]).await != [0] {}
            return result;
        }
        sum.sum_i64(vec![1]).await;
    }
}

#[cfg(test)]
mod tests {
    use cofit_core::sum::{LocalSum, local_sums};
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn sites_that_count_for_minutes_keep_answering_and_finish_in_step() {
        let site = async |seconds, sum: &mut LocalSum| {
            with_heartbeats(sleep(Duration::from_secs(seconds)), sum).await;
            assert_eq!(sum.sum_i64(vec![1, 2]).await, [3, 6]);
        };
        let observer = async |sum: &mut LocalSum| {
            let (began, limit) = (Instant::now(), Duration::from_secs(10));
            while timeout(limit, sum.sum_i64(vec![0])).await.expect("a site is silent") != [0] {}
            assert_eq!(began.elapsed().as_secs(), 302);
            sum.sum_i64(vec![1, 2]).await;
        };
        let [slow, slower, third] = &mut local_sums(3)[..] else { unreachable!() };
        tokio::join!(site(42, slow), site(302, slower), observer(third));
    }
}
