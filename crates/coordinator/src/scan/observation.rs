//! Observes what each site owes one scan and how far the scan has come, for its failure detector.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use cofit_core::{SiteName, SiteSet};

use super::driver::ScanDriver;
use crate::lock;
use crate::sites::{Queue, SiteActivity};

/// Counts the steps that a scan has taken. No fault undoes them, since they are in the ledger.
#[derive(Clone, Copy, Default)]
pub(super) struct Advances {
    /// The scan's admissions, plans and commits.
    pub own: usize,
    /// The commits of other scans, while this one waited behind them without a job.
    pub in_queue: usize,
}

/// The state of a scan's sites at one moment.
#[derive(Clone)]
pub(super) struct Observation {
    pub sites: BTreeMap<SiteName, SiteActivity>,
    /// Whether the scan has its plan, and waits for other scans' batches.
    pub is_queued: bool,
}

impl ScanDriver {
    /// Counts the scan's steps while it runs on `running`. An admission that lacks some of these sites
    /// does not count. It may reach the ledger after they have rejoined, and shows nothing about them.
    pub(super) fn advances(&self, running: &SiteSet) -> Advances {
        let Advances { own, in_queue } = *lock(&self.advances);
        let registry = self.coordinator.view.registry.borrow();
        let scan = registry.scans.get(&self.scan.id);
        let steps = scan.map_or(0, |scan| {
            let site_sets = scan.admission.admitted.keys().chain(&scan.site_sets);
            site_sets.filter(|sites| running.is_subset(sites)).count()
        });
        Advances { own: own + steps, in_queue }
    }

    /// Observes all of the scan's sites while it runs on `running`. A site owes the scan its replies
    /// in the scan's own jobs or, if no site owes any, in the jobs that the scan waits behind.
    pub(super) fn observe(&self, running: &SiteSet) -> Observation {
        let observe_all = |queue: Option<&Queue>| -> BTreeMap<_, _> {
            let observe = |site: &SiteName| {
                self.coordinator.site_connections.activity(site, |debts| match queue {
                    _ if !running.contains(site) => Vec::new(),
                    None => debts.to_scan(self.digest, running),
                    Some(queue) => debts.to_queue(queue),
                })
            };
            self.request().sites.iter().map(|site| (site.clone(), observe(site))).collect()
        };
        let sites = observe_all(None);
        if sites.values().any(|site| !site.debts.is_empty()) {
            return Observation { sites, is_queued: false };
        }
        let is_planned = self.is_planned.load(Relaxed);
        let queue = if is_planned { Queue::Batches(running.clone()) } else { Queue::History };
        let sites = observe_all(Some(&queue));
        // With no batch in flight, the scan's pass is waiting for admissions, which a site that
        // declines them can keep going.
        let is_queued = is_planned && sites.values().any(|site| !site.debts.is_empty());
        Observation { sites, is_queued }
    }
}
