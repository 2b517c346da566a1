//! Observes what each site owes one scan and how far the scan has come, for its failure detector.

use std::sync::atomic::Ordering::Relaxed;

use cofit_core::{Digest, SiteName, SiteSet};

use super::driver::ScanDriver;
use super::waits::WaitCause;
use crate::lock;
use crate::sites::{Census, Queue, Receipt, SiteState};

/// Counts the steps that a scan has taken. No fault undoes them, since they are in the ledger.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Advances {
    /// The scan's admissions, plans and commits.
    pub own: usize,
    /// The commits of other scans, while this one waited behind them without a job.
    pub in_queue: usize,
}

impl Advances {
    pub(super) const ONE: Self = Self { own: 1, in_queue: 0 };
}

/// The state of a scan's sites at one moment.
#[derive(Clone)]
pub(super) struct Observation {
    /// Each of the requested sites, in site order.
    pub sites: Vec<SiteActivity>,
    /// Whether the scan has its plan, and waits for other scans' batches.
    pub is_queued: bool,
}

/// What one site is doing for one scan.
#[derive(Clone, Default)]
pub(super) struct SiteActivity {
    /// Whether the scan is now running on the site.
    pub is_in_use: bool,
    /// Why the site is not ready, if it is not.
    pub unready: Option<WaitCause>,
    /// How many of its connections have closed since the coordinator started.
    pub disconnections: u64,
    /// The replies that the scan is waiting for from this site.
    pub debts: Vec<Receipt>,
    /// An answer that the scan needs, and that stays owed when the scan's jobs start again.
    pub lasting_debt: Option<LastingDebt>,
    /// Whether the site is getting on with a long computation, behind which replies may wait.
    pub is_computing: bool,
    /// Whether its workers have answered nothing since before the scan had a driver.
    pub is_silent_from_before: bool,
    /// Whether the scan has its plan, and so has tasks for the site's workers.
    pub needs_workers: bool,
}

/// An answer that a site owes outside this coordinator's jobs.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum LastingDebt {
    /// Its workers have tasks, and answer none. A worker keeps its tasks when their job ends.
    Workers,
    /// A read of its files has not returned. That goes on when its job ends, too.
    Read,
    /// It has not answered the scans that this one waits behind: in another coordinator's admission, or
    /// with its workers since before this scan had a driver.
    Elsewhere,
}

impl SiteActivity {
    pub(super) fn silence_cause(&self) -> WaitCause {
        match self.lasting_debt {
            Some(LastingDebt::Elsewhere) => WaitCause::NoReplyElsewhere,
            Some(LastingDebt::Workers | LastingDebt::Read) | None => WaitCause::NoReply,
        }
    }
}

impl ScanDriver {
    /// Returns the scan's commits, and those that it has waited behind.
    pub(super) fn commits(&self) -> Advances {
        *lock(&self.advances)
    }

    /// Adds to `commits` the scan's other steps while it runs on `running`. An admission that lacks some of these sites
    /// does not count. It may reach the ledger after they have rejoined, and shows nothing about them.
    pub(super) fn advances(&self, running: &SiteSet, commits: Advances) -> Advances {
        let Advances { own, in_queue } = commits;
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
    ///
    /// A job is the scan's own if it has a scan for which `is_watched` holds.
    pub(super) fn observe(
        &self,
        running: &SiteSet,
        census: &Census,
        is_watched: impl Fn(&Digest) -> bool,
    ) -> Observation {
        let (requested, is_planned) = (&self.request().sites, self.is_planned.load(Relaxed));
        let is_reduced = running.len() < requested.len();
        let states = Vec::from_iter(requested.iter().map(|site| census.get(site)));
        let mut still_silent = lock(&self.silent_from_before);
        still_silent.retain(|site| census.get(site).is_some_and(|state| state.are_workers_silent));
        let observe = |(site, state): (&SiteName, &Option<&SiteState>)| {
            let is_in_use = !is_reduced || running.contains(site);
            let Some(state) = state else {
                let unready = Some(WaitCause::Unreachable);
                return SiteActivity { is_in_use, unready, ..SiteActivity::default() };
            };
            let needs_workers = is_in_use && is_planned;
            SiteActivity {
                is_in_use,
                unready: WaitCause::of_unready(&state.health),
                disconnections: state.disconnections,
                debts: Vec::new(),
                is_computing: state.is_computing,
                is_silent_from_before: still_silent.contains(site),
                needs_workers,
                lasting_debt: match still_silent.contains(site) {
                    true => Some(LastingDebt::Elsewhere),
                    false if is_in_use && state.has_overdue_read => Some(LastingDebt::Read),
                    false => {
                        (needs_workers && state.are_workers_silent).then_some(LastingDebt::Workers)
                    }
                },
            }
        };
        let mut sites = Vec::from_iter(requested.iter().zip(&states).map(observe));
        drop(still_silent);
        let mut find_debts = |queue: Option<&Queue>| {
            for (site, state) in sites.iter_mut().zip(&states) {
                let Some(state) = state.filter(|_| site.is_in_use) else { continue };
                site.debts = state.debts(|debts| match queue {
                    None => debts.to_scans(&is_watched, running),
                    Some(queue) => debts.to_queue(queue),
                });
            }
            sites.iter().any(|site| !site.debts.is_empty())
        };
        if find_debts(None) {
            return Observation { sites, is_queued: false };
        }
        // With no batch in flight, the scan's pass is waiting for admissions, which a site that
        // declines them can keep going.
        let queue = if is_planned { Queue::Batches(running.clone()) } else { Queue::History };
        let is_behind_jobs = find_debts(Some(&queue));
        if !is_planned && !is_behind_jobs {
            let silent = self.silent_in_other_admissions(running);
            for (site, _) in
                sites.iter_mut().zip(requested.iter()).filter(|it| silent.contains(it.1))
            {
                site.lasting_debt = Some(LastingDebt::Elsewhere);
            }
        }
        Observation { sites, is_queued: is_planned && is_behind_jobs }
    }

    /// Returns the sites that do not answer the admission of other scans on `running`, as the drivers
    /// of those scans have recorded. One coordinator at a time runs the admissions of a site set.
    fn silent_in_other_admissions(&self, running: &SiteSet) -> SiteSet {
        if self.coordinator.charter().coordinators.len() == 1 {
            return SiteSet::default();
        }
        let registry = self.coordinator.view.registry.borrow();
        let awaits_admission = |scan: &&crate::ledger_view::RegisteredScan| {
            scan.terminal_status.is_none()
                && scan.request.body.sites == *running
                && !scan.admission.admitted.contains_key(running)
        };
        if registry.scans.get(&self.scan.id).filter(awaits_admission).is_none() {
            return SiteSet::default();
        }
        let others =
            registry.scans.values().filter(|it| !it.waits.is_empty() && it.id != self.scan.id);
        let waits = others.filter(awaits_admission).flat_map(|scan| &scan.waits);
        waits
            .filter(|wait| wait.cause == WaitCause::NoReply)
            .map(|wait| wait.site.clone())
            .collect()
    }
}
