//! Reads a scan's plans from the ledger, and finds those under which it may go on.

use std::collections::BTreeMap;

use cofit_core::SiteSet;
use cofit_protocol::{Certified, Disagreement, Plan, ScanId, ScanPins, keys};

use super::RunError;
use crate::ledger_view::LedgerView;
use crate::sites::JobFailure;

/// The plans that admit a scan.
#[derive(Default)]
pub(crate) struct StoredPlans {
    /// The plans that bind every later one, oldest first.
    pub binding: Vec<Certified<Plan>>,
    /// Their site sets.
    site_sets: Vec<SiteSet>,
    pins: ScanPins,
    /// The site sets whose plan contradicts an older one. That happens only if the older one reached
    /// the ledger while the sites were making the newer.
    contradicting: BTreeMap<SiteSet, Disagreement>,
}

impl StoredPlans {
    /// Returns the reason why the scan must get no rows on `sites`, if there is one.
    pub(super) fn obstacle(&self, sites: &SiteSet) -> Option<String> {
        Some(format!(
            "more rows would put the scan on {}. Its published rows remain, and it gets no more; \
             submit it again",
            self.contradicting.get(sites)?
        ))
    }

    /// Returns the reason why the scan must get no new plan on `sites`, if there is one. A site joins
    /// with its present data, so all sites that the scan has run on must be there to confirm that
    /// theirs have not changed.
    pub(super) fn obstacle_to_joining(&self, sites: &SiteSet) -> Option<String> {
        if self.site_sets.iter().any(|earlier| sites.is_subset(earlier)) {
            return None;
        }
        let earlier = self.site_sets.iter().find(|earlier| !earlier.is_subset(sites))?;
        Some(format!(
            "the scan has run on {earlier}, and other sites can join it only together with those, \
             which must confirm that the data have not changed"
        ))
    }

    /// Reads the plans of `scan` that the registry lists.
    pub(crate) async fn read(view: &LedgerView, scan: &ScanId) -> Result<Self, RunError> {
        let mut plans = Self::default();
        for sites in view.scan(scan).map(|scan| scan.site_sets).unwrap_or_default() {
            let bytes = view.document(&keys::plan(scan, &sites)).await?;
            let read = Certified::<Plan>::from_bytes(&bytes)
                .and_then(|plan| Ok((plan.verify_outline(&view.charter())?, plan)));
            let (outline, plan) =
                read.map_err(|error| JobFailure::CheckFailed(error.to_string()))?;
            match outline.pins.map(|pins| plans.pins.accept(pins)) {
                None => {}
                Some(Ok(())) => {
                    plans.binding.push(plan);
                    plans.site_sets.push(sites);
                }
                Some(Err(found)) => drop(plans.contradicting.insert(sites, found)),
            }
        }
        Ok(plans)
    }
}
