//! Keeps the removal of sites from hiding a rollback that only they could have shown.
//!
//! A coordinator with a verified ledger marks each removal in it. A ledger with that mark has every
//! row that the former sites witnessed. One without it must be confirmed by more than half of them.

use cofit_core::SiteSet;
use cofit_ledger::{Entry, LedgerError};
use cofit_protocol::CharterChain;

use super::{WAITING, WitnessQuorum};
use crate::lock;
use crate::loss::PossibleLoss;

/// An amendment that removed sites.
struct Removal {
    /// The key of its mark in the ledger.
    key: String,
    former_sites: SiteSet,
}

fn removals(charter: &CharterChain) -> Vec<Removal> {
    let removals = charter.editions().windows(2).enumerate().filter_map(|(index, pair)| {
        let (former_sites, sites) = (pair[0].charter.site_set(), pair[1].charter.site_set());
        let removed = former_sites.iter().filter(|&site| !sites.contains(site));
        let removed: SiteSet = removed.cloned().collect();
        let key = format!("removal/{index}/{removed}");
        (!removed.is_empty()).then_some(Removal { key, former_sites })
    });
    removals.collect()
}

impl WitnessQuorum<'_> {
    /// Has the former sites confirm a ledger that lacks the mark of a removal, or records a possible
    /// loss if too few of them are left. Until then, it returns what is still needed.
    pub(super) async fn hear_former_sites(&self) -> Result<Option<String>, LedgerError> {
        let (view, charter) = (&self.coordinator.view, self.coordinator.charter());
        let sites = charter.site_set();
        let has_position = |site| self.reports.get(site).is_some_and(|it| it.position.is_some());
        // A new consortium may amend its charter before it first starts.
        if view.head.borrow().sequence == 0 {
            return Ok(None);
        }
        for Removal { key, former_sites } in &removals(&charter) {
            let unheard = former_sites.iter().filter(|&site| !self.reports.contains_key(site));
            let awaited: SiteSet = unheard.filter(|&site| sites.contains(site)).cloned().collect();
            let is_witness = |site| {
                has_position(site) && (awaited.is_empty() || self.reports[site].has_caught_up)
            };
            let silent: SiteSet =
                former_sites.iter().filter(|&s| !is_witness(s)).cloned().collect();
            if 2 * silent.len() < former_sites.len() || view.ledger.document(key).await?.is_some() {
                continue;
            }
            if !awaited.is_subset(&lock(&self.coordinator.witnesses.skipped_sites)) {
                return Ok(Some(format!(
                    "{WAITING} after the removal of a site; not ready: {awaited}. Start their \
                     gateways. A site that is gone for good can be named in the coordinator's \
                     `skip_witnesses`, which ends unfinished scans and records that rows may be lost"
                )));
            }
            self.record(PossibleLoss::RemovedWitnesses(silent), format!("loss/{key}")).await?;
        }
        Ok(None)
    }

    /// Marks the removals in the ledger, which must be verified.
    pub(super) async fn mark_removals(&mut self) -> Result<(), LedgerError> {
        for Removal { key, .. } in removals(&self.coordinator.charter()) {
            if !self.marked_removals.contains(&key) {
                let mark = Entry::Document { key: key.clone(), body: key.clone().into_bytes() };
                self.coordinator.view.append(None, vec![mark]).await?;
                self.marked_removals.insert(key);
            }
        }
        Ok(())
    }
}
