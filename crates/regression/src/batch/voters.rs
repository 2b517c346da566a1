//! Counts the sites that carry a variant, within each set of sites whose sum could be told apart.
//!
//! If a column varies at only some sites, a variant's total with it is a sum over those sites alone,
//! so enough of them must carry the variant. `null/sharing.rs` describes those sets. And a scan without
//! a privacy group shows that group's sum by subtraction, so it must be a sum of no site or of enough.
//! So must that of the sites at which alone a column differs from an earlier one.
//!
//! These counts come before the minimum-carrier filter, whose totals could be subtracted too. So a variant that
//! fails in a group or a difference never reaches that filter, and its row names the rule only if it plainly
//! would have passed. Otherwise the name would show that some of a handful of carriers are at certain sites.

use std::sync::Arc;

use cofit_core::WithholdingRule::{self, EarlierScan, FewCarriers, PrivacyGroup, SharedCovariate};
use cofit_core::{DisclosureThresholds, SecureSum, VariantIndex};

use super::context::{BatchContext, BatchError};
use crate::null::MIN_VOTERS;
use crate::{DosageCounts, SiteModel, Workers};

/// The privacy groups that other scans may leave out, as one site sees them.
#[derive(Clone)]
pub struct PrivacyGroups {
    /// Whether this site is in each group.
    pub is_member: Vec<bool>,
    /// Says whether a variant is ever fitted on fewer than all groups.
    pub is_reducible: Arc<dyn Fn(VariantIndex) -> bool + Send + Sync>,
}

impl SiteModel {
    /// Lists the sets whose carrying sites are counted for `variant`. Each comes with its rule, and with the number
    /// of sites for which this one counts in it.
    pub(crate) fn counted_sets(
        &self,
        variant: VariantIndex,
    ) -> impl Iterator<Item = (WithholdingRule, u32)> {
        let groups = self.groups.iter().filter(move |groups| (groups.is_reducible)(variant));
        let groups =
            groups.flat_map(|groups| &groups.is_member).map(|&is| (PrivacyGroup, is.into()));
        let differences =
            self.part_rules.differing_sets.iter().map(|&weight| (EarlierScan, weight));
        groups.chain(differences).chain(self.votes.iter().map(|&is| (SharedCovariate, is.into())))
    }

    /// Returns the rule of the first of those sets that withholds `variant`, given each set's count in turn.
    pub(crate) fn first_failed_set(
        &self,
        variant: VariantIndex,
        counts: &mut impl Iterator<Item = i64>,
    ) -> Option<WithholdingRule> {
        self.counted_sets(variant).zip(counts).fold(None, |failed, ((rule, _), count)| {
            let is_too_few = count < MIN_VOTERS.into() && (count != 0 || rule == SharedCovariate);
            failed.or(is_too_few.then_some(rule))
        })
    }
}

/// Returns the rule by which too few sites carry each variant, if any.
///
/// It takes no round if the minimum-carrier filter alone ensures that they are enough.
pub(super) async fn failed_rules(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    thresholds: &DisclosureThresholds,
    counted: &[(VariantIndex, DosageCounts)],
) -> Result<Vec<Option<WithholdingRule>>, BatchError> {
    let (model, cap) = (context.model, thresholds.carriers_counted_per_site());
    let counts_at_cap = |variant| model.counted_sets(variant).any(|it| it.0 != SharedCovariate);
    let mine = counted.iter().flat_map(|&(variant, DosageCounts { counted_carriers, .. })| {
        let in_sets = model.counted_sets(variant).map(move |it| it.1 * counted_carriers.min(1));
        in_sets.chain(counts_at_cap(variant).then_some((counted_carriers >= cap).into()))
    });
    let counts = &mut add_weights(context, mine.collect()).await?.into_iter();
    let failed = |&(variant, _): &(VariantIndex, _)| {
        let rule = model.first_failed_set(variant, counts);
        let is_rare = counts_at_cap(variant) && counts.next() < Some(MIN_VOTERS.into());
        rule.map(|rule| if is_rare && rule != SharedCovariate { FewCarriers } else { rule })
    };
    Ok(counted.iter().map(failed).collect())
}

/// Adds the sites' weights in some [`SiteModel::counted_sets`].
pub(super) async fn add_weights(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    mine: Vec<u32>,
) -> Result<Vec<i64>, BatchError> {
    let max_weight =
        if context.model.part_rules.differing_sets.is_empty() { 1 } else { MIN_VOTERS };
    context.add_counts(mine, u64::from(max_weight) * context.sum.site_count() as u64).await
}
