//! Keeps a removed site until the other sites have the rows that it kept.
//!
//! The removal itself is recorded at once, so that it holds up no later amendment. Until a second entry
//! releases the site, it may connect, and a read of a missing row waits for it.

use cofit_core::SiteSet;
use cofit_ledger::{Entry, LedgerError};

use crate::ledger_view::LedgerEvent;
use crate::{Coordinator, lock};

/// Returns the entry that begins or ends the hand-over of the sites that an edition removes.
pub(crate) fn entry(edition: u32, is_done: bool) -> Entry {
    LedgerEvent::HandOver { edition, is_done }.entry(Some(format!("hand-over/{edition}/{is_done}")))
}

impl Coordinator {
    /// Returns the removed sites that have not been released.
    pub(crate) fn unreleased_sites(&self) -> SiteSet {
        let removals = Vec::from_iter(lock(&self.view.recorded_charter).hand_overs.clone());
        self.removed_by(&removals)
    }

    /// Returns the sites that left in these editions, or in any that is not recorded yet.
    fn removed_by(&self, removals: &[u32]) -> SiteSet {
        let charter = self.charter();
        let members = |at: u32| Some(charter.editions().get(at as usize)?.charter.site_set());
        let left = |&at: &u32| {
            let (before, after) = (members(at.checked_sub(1)?)?, members(at).unwrap_or_default());
            Some(before.difference(&after).cloned().collect())
        };
        let sets: Vec<SiteSet> =
            removals.iter().filter_map(left).chain([self.recorded_sites()]).collect();
        let sites = sets.iter().flat_map(|sites| sites.iter());
        sites.filter(|site| charter.site(site).is_none()).cloned().collect()
    }

    /// Releases the removed sites, once the others have their rows.
    pub(crate) async fn release_sites(&self) -> Result<(), LedgerError> {
        let mut removals = lock(&self.view.recorded_charter).hand_overs.clone();
        removals.retain(|&edition| self.keepers.is_handed_over(&self.removed_by(&[edition])));
        if removals.is_empty() {
            return Ok(());
        }
        self.view
            .append(None, removals.iter().map(|&edition| entry(edition, true)).collect())
            .await?;
        self.view.catch_up().await
    }

    /// Waits briefly for the removed sites that are still connected. Their operators take the next
    /// freeze as the sign to switch them off.
    pub(crate) async fn wait_for_leaving_sites(&self) -> Result<(), LedgerError> {
        let unreleased = self.unreleased_sites();
        let connected: SiteSet =
            unreleased.iter().filter(|site| !self.keepers.is_away(site)).cloned().collect();
        match connected.is_empty() {
            true => Ok(()),
            false => self.keepers.wait_for_hand_over(&connected).await,
        }
    }
}
