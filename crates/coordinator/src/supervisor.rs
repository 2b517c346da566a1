//! Decides which scans run now, and which of those this coordinator drives.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cofit_ledger::{Lease, LedgerError};
use cofit_protocol::{OnSiteLoss, ScanId};
use cofit_transport::{AbortOnDrop, spawn};
use tokio::time::{Instant, sleep};

use crate::ledger_view::{LedgerStatus, ScanRegistry};
use crate::{Coordinator, lease, scan};

/// Every running scan keeps a model in the memory of every gateway and worker.
const MAX_RUNNING: usize = 24;
const MAX_RUNNING_ALIKE: usize = 16;
const POLL: Duration = Duration::from_millis(500);
/// After this, a scan goes to whoever sees it, however busy.
const UNCLAIMED: Duration = Duration::from_secs(2);
/// After this, a coordinator that reaches fewer sites than another hands its scans over.
const OUTREACHED: Duration = Duration::from_secs(8);

pub async fn run(coordinator: Arc<Coordinator>) {
    let (mut contents, mut trust) =
        (coordinator.book.contents.subscribe(), coordinator.book.trust.subscribe());
    let mut supervisor = Supervisor {
        coordinator,
        drivers: BTreeMap::new(),
        unclaimed: BTreeMap::new(),
        presence: None,
        outreached_since: None,
    };
    loop {
        let wanted = scans_to_run(&contents.borrow_and_update());
        if *trust.borrow_and_update() != LedgerStatus::Verified {
            supervisor.drivers.clear();
        } else if let Err(error) = supervisor.look_round(&wanted).await {
            tracing::debug!("cannot take scans on: {error}");
        }
        tokio::select! {
            biased;
            _ = contents.changed() => {}
            _ = trust.changed() => {}
            () = sleep(POLL) => {}
        }
    }
}

/// Each analyst's first scan comes before anybody's second. Scans with other sites or another way
/// with lost ones queue apart too, so that they do not wait behind scans that wait for a site.
fn scans_to_run(contents: &ScanRegistry) -> Vec<ScanId> {
    let mut open: Vec<_> = contents.scans.values().filter(|scan| scan.ending.is_none()).collect();
    open.sort_by_key(|scan| (Reverse(scan.priority), scan.submitted));
    let mut counts = BTreeMap::new();
    let mut ranked = Vec::new();
    for scan in open {
        let request = &scan.request.body;
        let kind = (
            &scan.analyst,
            &request.sites,
            request.on_site_loss == OnSiteLoss::Reduce,
            request.dry_run,
        );
        let rank = counts.entry(kind).and_modify(|count| *count += 1).or_insert(0);
        if *rank < MAX_RUNNING_ALIKE {
            ranked.push((*rank, scan));
        }
    }
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.into_iter().take(MAX_RUNNING).map(|(_, scan)| scan.id.clone()).collect()
}

struct Supervisor {
    coordinator: Arc<Coordinator>,
    drivers: BTreeMap<ScanId, (Lease, AbortOnDrop<()>)>,
    unclaimed: BTreeMap<ScanId, Instant>,
    /// A lease whose name tells the others how many sites this coordinator reaches.
    presence: Option<(Lease, Instant)>,
    outreached_since: Option<Instant>,
}

impl Supervisor {
    async fn look_round(&mut self, wanted: &[ScanId]) -> Result<(), LedgerError> {
        self.drivers.retain(|_, (_, driver)| !driver.is_finished());
        let is_alone = self.coordinator.charter.coordinators.len() == 1;
        let leases = if is_alone { Vec::new() } else { self.compare_notes().await? };
        let mut loads = self.fittest(&leases);
        let is_fit = loads.contains_key(&self.coordinator.name);
        self.outreached_since =
            (!is_fit).then(|| self.outreached_since.unwrap_or_else(Instant::now));

        let must_yield = self.outreached_since.is_some_and(|since| since.elapsed() > OUTREACHED);
        let unwanted = self.drivers.extract_if(.., |id, _| must_yield || !wanted.contains(id));
        for lease in unwanted.map(|(_, (lease, _))| lease).collect::<Vec<_>>() {
            self.coordinator.book.ledger.release(&lease).await?;
        }

        let me = self.coordinator.name.clone();
        let is_anothers =
            |id: &ScanId| leases.iter().any(|(name, by)| *name == lease_name(id) && *by != me);
        let free: Vec<_> =
            wanted.iter().filter(|id| !self.drivers.contains_key(id) && !is_anothers(id)).collect();
        self.unclaimed.retain(|id, _| free.contains(&id));
        // Everyone deals the free scans out the same way, and takes their own.
        for id in free.into_iter().filter(|_| is_fit) {
            let (taker, load) =
                loads.iter_mut().min_by_key(|(_, load)| **load).expect("we are among them");
            *load += 1;
            let waited = self.unclaimed.entry(id.clone()).or_insert_with(Instant::now).elapsed();
            if *taker == me || waited > UNCLAIMED {
                self.drive(id).await?;
            }
        }
        Ok(())
    }

    async fn drive(&mut self, id: &ScanId) -> Result<(), LedgerError> {
        if let Some(lease) = self.coordinator.take_lease(&lease_name(id)).await? {
            let driver = spawn(scan::drive(self.coordinator.clone(), id.clone(), lease.clone()));
            self.drivers.insert(id.clone(), (lease, driver));
        }
        Ok(())
    }

    /// Tells the others our reach, and returns everybody's leases.
    async fn compare_notes(&mut self) -> Result<Vec<(String, String)>, LedgerError> {
        let Coordinator { name, switchboard, book, .. } = &*self.coordinator;
        let presence = format!("reach/{}/{name}", switchboard.connected_sites());
        if let Some((outdated, _)) = self.presence.take_if(|(lease, _)| lease.name != presence) {
            book.ledger.release(&outdated).await?;
        }
        if self.presence.as_ref().is_none_or(|(_, renewed)| renewed.elapsed() > lease::RENEWAL) {
            self.presence =
                self.coordinator.take_lease(&presence).await?.map(|lease| (lease, Instant::now()));
        }
        book.ledger.leases().await
    }

    /// The live coordinators that reach the most sites, each with the scans that it drives.
    fn fittest(&self, leases: &[(String, String)]) -> BTreeMap<String, usize> {
        let reach =
            |name: &str| name.strip_prefix("reach/")?.split('/').next()?.parse::<usize>().ok();
        let mut reaches: BTreeMap<_, _> =
            leases.iter().filter_map(|(name, by)| Some((by, reach(name)?))).collect();
        reaches.insert(&self.coordinator.name, self.coordinator.switchboard.connected_sites());
        let widest = reaches.values().max().copied();
        let load = |holder| {
            leases.iter().filter(|(name, by)| by == holder && name.starts_with("scan/")).count()
        };
        reaches
            .into_iter()
            .filter(|&(_, reach)| Some(reach) == widest)
            .map(|(by, _)| (by.clone(), load(by)))
            .collect()
    }
}

fn lease_name(scan: &ScanId) -> String {
    format!("scan/{scan}")
}
