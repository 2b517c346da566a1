//! Reads a scan's plans from the ledger, and finds those under which it may go on.

use std::collections::BTreeMap;

use cofit_core::{Family, SiteSet};
use cofit_protocol::{Certified, Disagreement, Plan, ScanId, ScanPins, keys};

use super::RunError;
use crate::Coordinator;
use crate::sites::JobFailure;

/// The plans that admit a scan.
#[derive(Default)]
pub(crate) struct StoredPlans {
    /// The plans that bind every later one, oldest first.
    pub binding: Vec<Certified<Plan>>,
    /// Their site sets.
    site_sets: Vec<SiteSet>,
    /// The site set and the kind of regression of each that an earlier release made.
    of_earlier_release: Vec<(SiteSet, Family)>,
    pins: ScanPins,
    /// The site sets whose plan contradicts an older one. That happens only if the older one reached
    /// the ledger while the sites were making the newer.
    contradicting: BTreeMap<SiteSet, Disagreement>,
}

impl StoredPlans {
    /// Returns the reason why the scan must get no rows on `sites`, if there is one.
    pub(super) fn obstacle(&self, sites: &SiteSet) -> Option<String> {
        let cause = match self.pins.earlier_disagreement() {
            Some(found) => format!("an earlier release of cofit planned this scan on {found}"),
            None => format!("more rows would put the scan on {}", self.contradicting.get(sites)?),
        };
        Some(format!("{cause}. Its published rows remain, and it gets no more; submit it again"))
    }

    /// Returns the kind of regression of an earlier release's plan that has all of `sites`, if there is
    /// one. A rerun on them would use the copies of the phenotypes that the sites kept for that plan.
    /// A logistic plan covers any sites, since its rows may be on other people than a new plan's.
    pub(super) fn earlier_release_covers(&self, sites: &SiteSet) -> Option<Family> {
        let covering = self
            .of_earlier_release
            .iter()
            .find(|(earlier, family)| *family == Family::Logistic || sites.is_subset(earlier));
        covering.map(|&(_, family)| family)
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
}

impl Coordinator {
    /// Reads the plans of `scan` that the registry lists.
    pub(crate) async fn stored_plans(&self, scan: &ScanId) -> Result<StoredPlans, RunError> {
        let mut plans = StoredPlans::default();
        for sites in self.view.scan(scan).map(|scan| scan.site_sets).unwrap_or_default() {
            let bytes = self.document(&keys::plan(scan, &sites)).await?;
            let read = Certified::<Plan>::from_bytes(&bytes)
                .and_then(|plan| Ok((plan.verify_outline(&self.charter())?, plan)));
            let (outline, plan) =
                read.map_err(|error| JobFailure::CheckFailed(error.to_string()))?;
            if let Some(cohort) = outline.cohort.filter(|_| plan.is_from_earlier_release()) {
                plans.of_earlier_release.push((sites.clone(), cohort.family()));
            }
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
