//! Follows which ledger entries the sites really have on their disks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cofit_core::{Digest, LedgerPosition};
use cofit_site::ledger_copy::LedgerCopy;

/// Every ledger position that each site has had on its disk.
#[derive(Default)]
pub(crate) struct SavedPositions {
    copies: BTreeMap<&'static str, Arc<LedgerCopy>>,
    holders: BTreeMap<u64, BTreeMap<Digest, BTreeSet<&'static str>>>,
    /// The hash of the entry before each of those.
    previous: BTreeMap<Digest, Digest>,
    /// How many entries the sites had witnessed under an earlier release.
    pub inherited: u64,
}

impl SavedPositions {
    /// Follows the copy that `site` has from now on.
    pub(crate) fn follow(&mut self, site: &'static str, copy: Arc<LedgerCopy>) {
        self.refresh();
        self.copies.insert(site, copy);
    }

    fn refresh(&mut self) {
        for (site, copy) in &self.copies {
            let Ok(head) = copy.log.head() else { continue };
            for sequence in (1..=head.sequence).rev() {
                let Ok(Some(position)) = copy.log.position_at(sequence) else { continue };
                if !self
                    .holders
                    .entry(sequence)
                    .or_default()
                    .entry(position.hash)
                    .or_default()
                    .insert(site)
                {
                    break;
                }
                let previous =
                    copy.log.position_at(sequence - 1).ok().flatten().unwrap_or_default();
                self.previous.insert(position.hash, previous.hash);
            }
        }
    }

    /// Returns whether at least `sites` sites have saved the same entry `sequence`, with `hash` if
    /// that is given.
    pub(crate) fn have_saved(&mut self, sequence: u64, hash: Option<Digest>, sites: usize) -> bool {
        let is_saved = |this: &Self| {
            let mut versions = this.holders.get(&sequence).into_iter().flatten();
            versions.any(|(&saved, by)| hash.is_none_or(|hash| hash == saved) && by.len() >= sites)
        };
        if !is_saved(self) {
            self.refresh();
        }
        sequence <= self.inherited || is_saved(self)
    }

    /// Returns whether the saved log that ends at `later` has `earlier`.
    pub(crate) fn leads_to(&self, earlier: LedgerPosition, later: LedgerPosition) -> bool {
        let mut hashes = std::iter::successors(Some(&later.hash), |hash| self.previous.get(hash));
        let steps = later.sequence.checked_sub(earlier.sequence);
        steps.and_then(|steps| hashes.nth(steps as usize)) == Some(&earlier.hash)
    }

    /// Returns whether the present copy of `site` has `position`.
    pub(crate) fn holds(&self, site: &str, position: LedgerPosition) -> bool {
        self.copies[site].log.position_at(position.sequence) == Ok(Some(position))
    }
}
