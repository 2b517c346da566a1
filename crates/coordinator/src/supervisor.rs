//! Decides which scans run now, and which of those this coordinator drives.
//!
//! Coordinators do not talk to each other about scans. Each reads the leases in the ledger and computes the
//! same assignment, in which the coordinators with the most connected sites share the scans, or of
//! those the ones with the most steady links. A scan goes to the coordinator that has others of its
//! pass, because only there can they share jobs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cofit_ledger::{Lease, LedgerError};
use cofit_protocol::{OnSiteLoss, ScanId};
use cofit_transport::{AbortOnDrop, spawn};
use tokio::time::{Instant, sleep};

use crate::ledger_view::{LedgerStatus, RegisteredScan, ScanRegistry};
use crate::queued_scans::{Absences, QueuedScans};
use crate::{Coordinator, lease, scan};

/// The most scans that run at once. Each keeps a model in the memory of every gateway and worker.
const MAX_RUNNING_SCANS: usize = 40;
/// The most running scans from one of the queues that [`scans_to_run`] forms. A week's thirty
/// scans fit, so that they are planned together.
const MAX_RUNNING_SCANS_PER_QUEUE: usize = 32;
/// How many look-ups may run besides, so that they never wait for long scans to end.
const MAX_EXTRA_LOOK_UPS: usize = 8;
/// The most scans that have given up their slots because a site declines them, and are still
/// retried.
const MAX_DECLINED_SCANS: usize = 64;
/// The most scans that have given up their slots because they have only deferred variants left. With
/// the others, their contexts just fit in a gateway's cache.
const MAX_FINISHING_SCANS: usize = 12;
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
        less_connected_since: None,
    };
    loop {
        let is_driven = |id: &ScanId| supervisor.drivers.contains_key(id);
        let finishing = supervisor.coordinator.schedulers.finishing(is_driven);
        let wanted = scans_to_run(&registry.borrow_and_update(), &finishing);
        if *status.borrow_and_update() != LedgerStatus::Verified {
            supervisor.drivers.clear();
            supervisor.queued = QueuedScans::default();
            supervisor.absences = Absences::default();
        } else if let Err(error) = supervisor.reconcile(&wanted).await {
            tracing::debug!("cannot take scans on: {error}");
        }
        tokio::select! {
            biased;
            _ = registry.changed() => {}
            _ = status.changed() => {}
            () = sleep(POLL_INTERVAL) => {}
        }
    }
}

/// Chooses the scans to run, by taking from several queues in round-robin order.
///
/// Each analyst has separate queues, so that everyone's first scan comes before anyone's second.
/// Scans are also separated by site set, by their policy on site loss and by whether they are dry
/// runs, so that scans which wait for a site do not block scans which need not. A scan that a
/// site declines takes no slot: it does no work but to ask again now and then. Nor does one that is
/// `finishing`. Only its own coordinator knows that, and so starts the next scan.
fn scans_to_run(registry: &ScanRegistry, finishing: &BTreeSet<ScanId>) -> Vec<ScanId> {
    let mut open: Vec<_> =
        registry.scans.values().filter(|scan| scan.terminal_status.is_none()).collect();
    open.sort_by_key(|scan| (Reverse(scan.priority), scan.submitted));
    let is_declined = |scan: &mut &RegisteredScan| scan.waits.iter().any(|w| w.cause.is_decline());
    let declined: Vec<_> = open.extract_if(.., is_declined).take(MAX_DECLINED_SCANS).collect();
    let is_finishing = |scan: &mut &RegisteredScan| finishing.contains(&scan.id);
    let finishing: Vec<_> = open.extract_if(.., is_finishing).take(MAX_FINISHING_SCANS).collect();
    let running = take_in_turn(&open, MAX_RUNNING_SCANS);
    open.retain(|scan| {
        let request = &scan.request.body;
        let freeze = registry.freeze.as_ref().filter(|freeze| freeze.digest == request.freeze);
        request.is_look_up(freeze.map_or(u32::MAX, |freeze| freeze.variants))
            && running.iter().all(|other| other.id != scan.id)
    });
    let look_ups = take_in_turn(&open, MAX_EXTRA_LOOK_UPS);
    [running, look_ups, declined, finishing]
        .into_iter()
        .flatten()
        .map(|scan| scan.id.clone())
        .collect()
}

/// Drops from the `waits` of a scan that has lost its slot those that no running scan shares.
///
/// Only a driver renews a scan's waits, so these may name a site that has long been back. A decline
/// concerns only its own scan, and stays.
pub(crate) fn drop_stale_waits(
    registry: &ScanRegistry,
    id: &ScanId,
    waits: &mut Vec<scan::SiteWait>,
) {
    if waits.is_empty() {
        return;
    }
    let running = scans_to_run(registry, &BTreeSet::new());
    if running.contains(id) {
        return;
    }
    let current = running.iter().filter_map(|id| registry.scans.get(id)).flat_map(|it| &it.waits);
    waits.retain(|wait| {
        wait.cause.is_decline()
            || current.clone().any(|other| other.site == wait.site && other.cause == wait.cause)
    });
}

/// Returns up to `slots` of the `open` scans: the first of each queue, then the second, and so on.
fn take_in_turn<'a>(open: &[&'a RegisteredScan], slots: usize) -> Vec<&'a RegisteredScan> {
    let mut counts = BTreeMap::new();
    let mut ranked = Vec::new();
    for &scan in open {
        let request = &scan.request.body;
        let queue = (
            &scan.analyst,
            &request.sites,
            request.on_site_loss == OnSiteLoss::Reduce,
            request.dry_run,
        );
        let rank = counts.entry(queue).and_modify(|count| *count += 1).or_insert(0);
        if *rank < MAX_RUNNING_SCANS_PER_QUEUE {
            ranked.push((*rank, scan));
        }
    }
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.into_iter().take(slots).map(|(_, scan)| scan).collect()
}

/// Returns, for each of `scans`, a value that is equal for the scans which can share a pass.
fn pass_keys(registry: &ScanRegistry, scans: &[ScanId]) -> BTreeMap<ScanId, impl Ord + use<>> {
    let key = |scan: &RegisteredScan| {
        let request = &scan.request.body;
        (scan.analyst.clone(), request.sites.clone(), request.freeze, request.is_look_up(u32::MAX))
    };
    scans.iter().filter_map(|id| Some((id.clone(), key(registry.scans.get(id)?)))).collect()
}

/// The drivers that this coordinator runs, and what it needs to share scans with the others.
struct Supervisor {
    coordinator: Arc<Coordinator>,
    drivers: BTreeMap<ScanId, (Lease, AbortOnDrop<()>)>,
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
}

impl Supervisor {
    /// Stops the drivers that should not run here, and starts those of `wanted` that should.
    async fn reconcile(&mut self, wanted: &[ScanId]) -> Result<(), LedgerError> {
        self.drivers.retain(|_, (_, driver)| !driver.is_finished());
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
        let unwanted = self.drivers.extract_if(.., |id, _| must_yield || !wanted.contains(id));
        for lease in unwanted.map(|(_, (lease, _))| lease).collect::<Vec<_>>() {
            self.coordinator.view.ledger.release(&lease).await?;
        }

        let me = self.coordinator.name.clone();
        let is_held_by_other =
            |id: &ScanId| leases.iter().any(|(name, by)| *name == lease_name(id) && *by != me);
        let free: Vec<_> = wanted
            .iter()
            .filter(|id| !self.drivers.contains_key(id) && !is_held_by_other(id))
            .collect();
        self.unclaimed.retain(|id, _| free.contains(&id));
        let passes = pass_keys(&self.coordinator.view.registry.borrow(), wanted);
        let holder = |id: &ScanId| {
            let (_, by) = leases.iter().find(|(name, _)| *name == lease_name(id))?;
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
        Ok(())
    }

    /// Updates the lost time of the scans without a slot, and returns some whose timeout has passed.
    fn overdue_scans(&mut self, wanted: &[ScanId]) -> Vec<ScanId> {
        let (sites, connections) =
            (self.coordinator.charter().site_set(), &self.coordinator.site_connections);
        self.absences.observe(sites.iter().filter(|site| !connections.health(site).is_ready()));
        let registry = self.coordinator.view.registry.borrow();
        let open = registry.scans.values().filter(|scan| scan.terminal_status.is_none());
        let queued: BTreeMap<_, _> = open
            .filter(|scan| !wanted.contains(&scan.id))
            .map(|scan| (&scan.id, &scan.request.body.sites))
            .collect();
        // A scan that has just got a slot keeps its charge until it has a driver, here or elsewhere.
        let is_starting = |id: &ScanId| {
            wanted.contains(id)
                && (!self.had_slots.contains(id) || self.unclaimed.contains_key(id))
                && !self.drivers.contains_key(id)
        };
        self.queued.retain(|id| queued.contains_key(id) || is_starting(id));
        self.had_slots = wanted.iter().cloned().collect();
        let running = wanted.iter().filter_map(|id| registry.scans.get(id));
        let mut waits = Vec::new();
        for scan in running {
            let request = &scan.request.body;
            let reduces_after =
                (request.on_site_loss == OnSiteLoss::Reduce).then_some(request.site_timeout);
            let lasting_part = |wait| self.absences.lasting_part(wait, reduces_after);
            waits.extend(scan.waits.iter().filter_map(lasting_part));
        }
        self.queued.charge(queued, &waits);
        let timeout = |id: &ScanId| Some(registry.scans.get(id)?.request.body.site_timeout);
        let mut overdue =
            Vec::from_iter(self.queued.overdue(timeout).filter(|id| !wanted.contains(id)));
        overdue.sort_by_key(|id| !self.drivers.contains_key(id));
        overdue.into_iter().take(MAX_OVERDUE_SCANS).cloned().collect()
    }

    async fn drive(&mut self, id: &ScanId) -> Result<(), LedgerError> {
        if let Some(lease) = self.coordinator.take_lease(&lease_name(id)).await? {
            let (coordinator, waits) = (self.coordinator.clone(), self.queued.waits(id));
            let driver = spawn(scan::drive(coordinator, id.clone(), lease.clone(), waits));
            self.drivers.insert(id.clone(), (lease, driver));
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
                self.coordinator.take_lease(&presence).await?.map(|lease| (lease, Instant::now()));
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
