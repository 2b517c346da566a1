//! Decides which of the scans that [run now](crate::slots) this coordinator drives.
//!
//! Coordinators do not talk to each other about scans. Each reads the leases in the ledger and computes the
//! same assignment, in which the coordinators with the most connected sites share the scans, or of
//! those the ones with the most steady links. A scan goes to the coordinator that has others of its
//! pass, because only there can they share jobs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cofit_ledger::{Lease, LedgerError};
use cofit_protocol::{OnSiteLoss, ScanId};
use cofit_transport::{AbortOnDrop, spawn};
use tokio::time::{Instant, sleep};

use crate::ledger_view::{LedgerStatus, RegisteredScan, ScanRegistry};
use crate::queued_scans::{Absences, QueuedScans};
use crate::scan::{LiveWaits, SiteWait};
use crate::sites::SiteState;
use crate::{Coordinator, lease, lock, scan};

/// The most drivers that start in one look at the ledger. Each takes a commit, and other coordinators
/// must not take the rest of a pass for neglected meanwhile.
const MAX_STARTS_AT_ONCE: usize = 48;
/// The most scans that run without a slot, because a site has used up their timeout in the queue.
const MAX_OVERDUE_SCANS: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long a scan is left to its assigned coordinator before a busier one may take it.
const MAX_UNCLAIMED_TIME: Duration = Duration::from_secs(2);
/// How long a coordinator keeps its scans while another is better connected.
const MAX_LESS_CONNECTED_TIME: Duration = Duration::from_secs(8);

/// Starts and stops scan drivers to match the ledger. It never returns.
pub(crate) async fn run(coordinator: Arc<Coordinator>) {
    let (mut registry, mut status) =
        (coordinator.view.registry.subscribe(), coordinator.view.status.subscribe());
    let mut supervisor = Supervisor {
        coordinator,
        drivers: BTreeMap::new(),
        unclaimed: BTreeMap::new(),
        had_slots: BTreeSet::new(),
        queued: QueuedScans::default(),
        absences: Absences::default(),
        presence: None,
        has_more_to_start: false,
        less_connected_since: None,
    };
    loop {
        let is_driven = |id: &ScanId| supervisor.drivers.contains_key(id);
        let finishing = supervisor.coordinator.scans.schedulers.finishing(is_driven);
        let Coordinator { scans, site_connections, .. } = &*supervisor.coordinator;
        let room = |sites: &_| site_connections.room(sites);
        let wanted = scans.slots.choose(&registry.borrow_and_update(), &finishing, room);
        if *status.borrow_and_update() != LedgerStatus::Verified {
            supervisor.drivers.clear();
            supervisor.queued = QueuedScans::default();
            supervisor.absences = Absences::default();
        } else if let Err(error) = supervisor.reconcile(&wanted).await {
            tracing::debug!("cannot take scans on: {error}");
        }
        if std::mem::take(&mut supervisor.has_more_to_start) {
            continue;
        }
        crate::pacing::pause_after_walk(wanted.len()).await;
        tokio::select! {
            biased;
            _ = registry.changed() => {}
            _ = status.changed() => {}
            () = sleep(POLL_INTERVAL) => {}
        }
    }
}

/// Returns, for each of `scans`, a value that is equal for the scans which can share a pass.
fn pass_keys(registry: &ScanRegistry, scans: &[ScanId]) -> BTreeMap<ScanId, impl Ord + use<>> {
    let key = |scan: &RegisteredScan| {
        let request = &scan.request.body;
        (request.sites.clone(), request.freeze, request.is_look_up(u32::MAX))
    };
    scans.iter().filter_map(|id| Some((id.clone(), key(registry.scans.get(id)?)))).collect()
}

/// The drivers that this coordinator runs, and what it needs to share scans with the others.
struct Supervisor {
    coordinator: Arc<Coordinator>,
    drivers: BTreeMap<ScanId, (Lease, LiveWaits, AbortOnDrop<()>)>,
    /// When each scan was first seen without a driver.
    unclaimed: BTreeMap<ScanId, Instant>,
    /// The scans that had slots at the last look.
    had_slots: BTreeSet<ScanId>,
    queued: QueuedScans,
    absences: Absences,
    /// A lease whose name tells other coordinators how many sites this one is connected to, and
    /// when it was last renewed.
    ///
    /// The name has the form `reach/SITES/STEADY_SITES/COORDINATOR`.
    presence: Option<(Lease, Instant)>,
    less_connected_since: Option<Instant>,
    /// Whether the last look started as many drivers as it may.
    has_more_to_start: bool,
}

impl Supervisor {
    /// Stops the drivers that should not run here, and starts those of `wanted` that should.
    async fn reconcile(&mut self, wanted: &[ScanId]) -> Result<(), LedgerError> {
        self.drivers.retain(|_, (.., driver)| !driver.is_finished());
        let wanted = &[wanted, &self.overdue_scans(wanted)].concat();
        // A coordinator that was removed may still run, and must see that others have the sites.
        let charter = self.coordinator.charter();
        let mut ever_listed = charter.editions().iter().flat_map(|e| &e.charter.coordinators);
        let is_alone = ever_listed.all(|listed| listed.name == self.coordinator.name);
        let leases = if is_alone { Vec::new() } else { self.publish_presence().await? };
        let mut loads = self.best_connected(&leases);
        let is_best_connected = loads.contains_key(&self.coordinator.name);
        self.less_connected_since =
            (!is_best_connected).then(|| self.less_connected_since.unwrap_or_else(Instant::now));

        let must_yield = self
            .less_connected_since
            .is_some_and(|since| since.elapsed() > MAX_LESS_CONNECTED_TIME);
        if must_yield && !self.drivers.is_empty() {
            self.coordinator.site_connections.record_yield();
        }
        let kept = BTreeSet::from_iter(wanted.iter().filter(|_| !must_yield));
        let unwanted = self.drivers.extract_if(.., |id, _| !kept.contains(id));
        for lease in unwanted.map(|(_, (lease, ..))| lease).collect::<Vec<_>>() {
            self.coordinator.view.ledger.release(&lease).await?;
        }

        let me = self.coordinator.name.clone();
        let holders = BTreeMap::from_iter(leases);
        let is_held_by_other = |id| holders.get(&lease_name(id)).is_some_and(|by| *by != me);
        let free: Vec<_> = wanted
            .iter()
            .filter(|id| !self.drivers.contains_key(id) && !is_held_by_other(id))
            .take(MAX_STARTS_AT_ONCE)
            .collect();
        self.unclaimed.retain(|id, _| free.contains(&id));
        if free.is_empty() {
            return Ok(());
        }
        let driven_before = self.drivers.len();
        let passes = pass_keys(&self.coordinator.view.registry.borrow(), wanted);
        let holder = |id: &ScanId| {
            let by = holders.get(&lease_name(id))?;
            loads.contains_key(by).then(|| by.clone())
        };
        let mut homes: BTreeMap<_, _> =
            passes.iter().filter_map(|(id, pass)| Some((pass, holder(id)?))).collect();
        // Every coordinator computes the same assignment of the free scans, and takes its own
        // share.
        for id in free.into_iter().filter(|_| is_best_connected) {
            let (least_busy, _) =
                loads.iter().min_by_key(|(_, load)| **load).expect("we are among them");
            let Some(pass) = passes.get(id) else { continue };
            let assignee = homes.entry(pass).or_insert_with(|| least_busy.clone());
            loads.entry(assignee.clone()).and_modify(|load| *load += 1);
            let waited = self.unclaimed.entry(id.clone()).or_insert_with(Instant::now).elapsed();
            if *assignee == me || waited > MAX_UNCLAIMED_TIME {
                self.drive(id).await?;
            }
        }
        self.has_more_to_start = self.drivers.len() == driven_before + MAX_STARTS_AT_ONCE;
        Ok(())
    }

    /// Updates the lost time of the scans without a slot, and returns some whose timeout has passed.
    fn overdue_scans(&mut self, wanted: &[ScanId]) -> Vec<ScanId> {
        let wanted = BTreeSet::from_iter(wanted.iter().cloned());
        let (sites, connections) =
            (self.coordinator.charter().site_set(), &self.coordinator.site_connections);
        let is_absent = |state: SiteState| !state.health.is_ready() || state.are_workers_silent;
        self.absences.observe(sites.iter().filter(|site| is_absent(connections.state(site))));
        let registry = self.coordinator.view.registry.borrow();
        let open = registry.scans.values().filter(|scan| scan.terminal_status.is_none());
        let queued: BTreeMap<_, _> =
            open.filter(|scan| !wanted.contains(&scan.id)).map(|scan| (&scan.id, scan)).collect();
        // A scan that has just got a slot keeps its charge until it has a driver, here or elsewhere.
        let is_starting = |id: &ScanId| {
            wanted.contains(id)
                && (!self.had_slots.contains(id) || self.unclaimed.contains_key(id))
                && !self.drivers.contains_key(id)
        };
        self.queued.retain(|id| queued.contains_key(id) || is_starting(id));
        self.had_slots = wanted.iter().cloned().collect();
        let running = || wanted.iter().filter_map(|id| registry.scans.get(id));
        let waits = Vec::from_iter(running().flat_map(|it| self.passed_on(it, &self.waits_of(it))));
        // The status shows only what is recorded, so that its text does not change at every look.
        let recorded = running().flat_map(|scan| {
            let waits = self.passed_on(scan, &scan.waits);
            waits.into_iter().map(|wait| (wait, scan.request.body.freeze))
        });
        self.coordinator.scans.slots.note_waits(recorded.collect());
        let waited_before = |id: &ScanId| {
            running().map(|it| it.wait_growth.since(queued[id].opened)).max().unwrap_or_default()
        };
        let site_sets = queued.iter().map(|(&id, scan)| (id, &scan.request.body.sites));
        self.queued.charge(site_sets, &waits, waited_before);
        let awaited = BTreeSet::from_iter(waits.iter().map(|wait| &wait.site));
        let is_at_fault = |site: &_| awaited.contains(site) || self.absences.contains(site);
        for (id, scan) in queued {
            self.queued.review_earlier(id, &scan.waits, is_at_fault);
        }
        let timeout = |id: &ScanId| Some(registry.scans.get(id)?.request.body.site_timeout);
        let mut overdue =
            Vec::from_iter(self.queued.overdue(timeout).filter(|id| !wanted.contains(id)));
        overdue.sort_by_key(|id| !self.drivers.contains_key(id));
        overdue.into_iter().take(MAX_OVERDUE_SCANS).cloned().collect()
    }

    /// Returns the newest waits of a scan: those of its driver here, or of the queue, or of the ledger.
    fn waits_of(&self, scan: &RegisteredScan) -> Vec<SiteWait> {
        match self.drivers.get(&scan.id) {
            Some((_, waits, _)) => lock(waits).clone(),
            None if self.queued.contains(&scan.id) => self.queued.waits(&scan.id),
            None => scan.waits.clone(),
        }
    }

    /// Returns as much of a running scan's `waits` as holds up the scans behind it.
    fn passed_on(&self, scan: &RegisteredScan, waits: &[SiteWait]) -> Vec<SiteWait> {
        let request = &scan.request.body;
        let reduces_after =
            (request.on_site_loss == OnSiteLoss::Reduce).then_some(request.site_timeout);
        // A declined scan holds others up only while they share its admission.
        let shared = waits.iter().filter(|it| !it.cause.is_decline() || scan.awaits_admission());
        shared.filter_map(|wait| self.absences.lasting_part(wait, reduces_after)).collect()
    }

    async fn drive(&mut self, id: &ScanId) -> Result<(), LedgerError> {
        if let Some(lease) = self.coordinator.leases.take(&lease_name(id)).await? {
            let coordinator = self.coordinator.clone();
            let waits = coordinator.view.scan(id).map(|scan| self.waits_of(&scan));
            let waits = LiveWaits::new(waits.unwrap_or_default().into());
            let driver = spawn(scan::drive(coordinator, id.clone(), lease.clone(), waits.clone()));
            self.drivers.insert(id.clone(), (lease, waits, driver));
        }
        Ok(())
    }

    /// Updates the presence lease, and returns the name and holder of every lease.
    async fn publish_presence(&mut self) -> Result<Vec<(String, String)>, LedgerError> {
        let Coordinator { name, view, .. } = &*self.coordinator;
        let (connected, steady) = self.reach();
        let presence = format!("reach/{connected}/{steady}/{name}");
        if let Some((outdated, _)) = self.presence.take_if(|(lease, _)| lease.name != presence) {
            view.ledger.release(&outdated).await?;
        }
        if self
            .presence
            .as_ref()
            .is_none_or(|(_, renewed)| renewed.elapsed() > lease::RENEWAL_INTERVAL)
        {
            self.presence =
                self.coordinator.leases.take(&presence).await?.map(|lease| (lease, Instant::now()));
        }
        view.ledger.leases().await
    }

    /// Returns how many sites are connected to this coordinator, and how many over a steady link.
    fn reach(&self) -> (usize, usize) {
        let connections = &self.coordinator.site_connections;
        (connections.connected_sites(), connections.steady_sites())
    }

    /// Returns the live coordinators with the greatest reach, and how many scans each drives.
    fn best_connected(&self, leases: &[(String, String)]) -> BTreeMap<String, usize> {
        let reach = |name: &str| {
            let mut counts = name.strip_prefix("reach/")?.split('/').map(str::parse::<usize>);
            Some((counts.next()?.ok()?, counts.next()?.ok()?))
        };
        let mut site_counts: BTreeMap<_, _> =
            leases.iter().filter_map(|(name, by)| Some((by, reach(name)?))).collect();
        site_counts.insert(&self.coordinator.name, self.reach());
        let most = site_counts.values().max().copied();
        let load = |holder| {
            leases.iter().filter(|(name, by)| by == holder && name.starts_with("scan/")).count()
        };
        site_counts
            .into_iter()
            .filter(|&(_, reach)| Some(reach) == most)
            .map(|(by, _)| (by.clone(), load(by)))
            .collect()
    }
}

/// Returns the name of the lease under which a scan is driven.
pub(crate) fn lease_name(scan: &ScanId) -> String {
    format!("scan/{scan}")
}
