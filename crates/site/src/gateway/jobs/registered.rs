//! Makes a job wait while its sites disagree on which of its covariates are registered.
//!
//! A registered covariate is checked in another way than the rest, and each site goes by the edition
//! of the charter that it has accepted.

use std::collections::BTreeSet;

use cofit_core::sum::SharedSum;
use cofit_core::{Analysis, Digest, SecureSum, side_by_side};

use super::{DeclineReason, GatewayState, gather};

/// Returns whether `name` is one of the covariates of `analysis`.
pub(super) fn is_covariate_of(analysis: &Analysis, name: &String) -> bool {
    let Analysis { covariates, categorical, site_covariates, site_categorical, .. } = analysis;
    [covariates, categorical, site_covariates, site_categorical].iter().any(|it| it.contains(name))
}

/// Checks that all sites have registered the same covariates, among those for which `is_used` holds.
///
/// # Errors
///
/// Declines at a site that disagrees with the one that has accepted the most editions.
pub(super) async fn check_agreement(
    site: &GatewayState,
    is_used: impl Fn(&String) -> bool,
    sum: &mut impl SecureSum,
) -> Result<(), DeclineReason> {
    check_agreement_beside(site, is_used, |_| async {}, sum).await
}

/// Does the same in the first round of `other`, which must not depend on what is registered.
pub(super) async fn check_agreement_beside<F: Future>(
    site: &GatewayState,
    is_used: impl Fn(&String) -> bool,
    other: impl FnOnce(SharedSum) -> F,
    sum: &mut impl SecureSum,
) -> Result<F::Output, DeclineReason> {
    let charter = site.charter();
    let used = BTreeSet::from_iter(charter.registered.iter().filter(|name| is_used(name)));
    let mine = Digest::of("cofit registered covariates", &used);
    let editions = (charter.editions().len() as u64).to_be_bytes();
    let compare = |mut sum| async move { gather((editions, mine), &mut sum).await };
    let (all, output) = side_by_side(sum, compare, other).await;
    if all.iter().all(|(_, theirs)| *theirs == mine) {
        return Ok(output);
    }
    if all.iter().max_by_key(|(editions, _)| editions).is_some_and(|(_, newest)| *newest != mine) {
        return Err("it has not accepted the charter that changes which of the covariates are \
                    registered; its operator decides on that with `cofit charter accept`"
            .into());
    }
    // The other sites wait in this round, so that only the one that is behind is named.
    sum.sum_i64(vec![0]).await;
    Err("the sites' charters disagree on the registered covariates; run `cofit doctor` at each"
        .into())
}
