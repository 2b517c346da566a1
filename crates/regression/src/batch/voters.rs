//! Counts the sites that carry a variant, within each set of sites whose sum could be told apart.
//!
//! If a column varies at only some sites, a variant's total with it is a sum over those sites alone,
//! so enough of them must carry the variant. `null/sharing.rs` describes those sets. And a scan without
//! a privacy group shows that group's sum by subtraction, so it must be a sum of no site or of enough.
//! So must that of the sites at which alone a column differs from an earlier one.
//!
//! These counts come before the minimum-carrier filter, whose totals could be subtracted too.

use std::sync::Arc;

use cofit_core::{SecureSum, VariantIndex};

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
    /// Returns whether this site is in each of the sets whose carrying sites are counted for `variant`.
    pub(crate) fn counted_sets(&self, variant: VariantIndex) -> impl Iterator<Item = bool> {
        let groups = self.groups.iter().filter(move |groups| (groups.is_reducible)(variant));
        let groups = groups.flat_map(|groups| &groups.is_member);
        self.votes.iter().chain(groups).chain(&self.part_rules.differing_sets).copied()
    }

    /// Returns whether `variant` may be revealed, given each of those sets' counts in turn.
    pub(crate) fn has_enough_sites(
        &self,
        variant: VariantIndex,
        mut next_count: impl FnMut() -> f64,
    ) -> bool {
        let too_few = self.counted_sets(variant).enumerate().filter(|&(set, _)| {
            let count = next_count();
            count < MIN_VOTERS.into() && (count != 0.0 || set < self.votes.len())
        });
        too_few.count() == 0
    }
}

/// Returns whether enough sites carry each variant.
///
/// It takes no round if the minimum-carrier filter alone ensures that.
pub(super) async fn have_enough_sites(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    counted: &[(VariantIndex, DosageCounts)],
) -> Result<Vec<bool>, BatchError> {
    let model = context.model;
    let mine = counted.iter().flat_map(|(variant, counts)| {
        model.counted_sets(*variant).map(|is_member| is_member && counts.counted_carriers > 0)
    });
    let mut counts = context.count_sites(mine.collect()).await?.into_iter();
    let mut next_count = || counts.next().unwrap_or(0) as f64;
    Ok(counted
        .iter()
        .map(|(variant, _)| model.has_enough_sites(*variant, &mut next_count))
        .collect())
}
