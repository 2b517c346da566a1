//! Starts and kills the real nodes, on a simulated network and with an in-memory ledger.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use cofit_client::Analyst;
use cofit_coordinator::Coordinator;
use cofit_core::Digest;
use cofit_ledger::{MemoryLedger, MemorySnapshot};
use cofit_protocol::CharterChain;
use cofit_site::gateway::Gateway;
use cofit_site::worker::Worker;
use cofit_transport::{AbortOnDrop, spawn};
use fastrand::Rng;
use tempfile::TempDir;
use tokio::sync::{OnceCell, watch};
use tokio::time::Instant;

use crate::dataset::{COORDINATORS, Dataset, SITES, identity, scratch};
use crate::flaky_ledger::FlakyLedger;
use crate::network::{SimulatedDialer, SimulatedNetwork};
use crate::trace::Trace;
use crate::{InjectedBug, lock};

/// The nodes and the shared state of one simulated run.
pub(crate) struct Cluster {
    pub dataset: Arc<Dataset>,
    pub bug: Option<InjectedBug>,
    pub charter: Arc<CharterChain>,
    pub network: Arc<SimulatedNetwork>,
    pub ledger: MemoryLedger,
    pub trace: Arc<Mutex<Trace>>,
    /// The names of all nodes. A gateway has its site's name, and a worker that name and a digit.
    pub nodes: Vec<String>,
    pub freeze: OnceCell<Digest>,
    /// A snapshot of the ledger from just after the freeze, to which it may be rolled back.
    pub old_ledger: Mutex<Option<MemorySnapshot>>,
    /// Becomes true when the last fault has ended.
    pub faults_ended: watch::Sender<bool>,
    running: Mutex<BTreeMap<String, AbortOnDrop<()>>>,
    disks: TempDir,
    rng: Mutex<Rng>,
}

impl Cluster {
    pub(crate) fn start(dataset: Arc<Dataset>, mut rng: Rng, bug: Option<InjectedBug>) -> Self {
        let mut charter = dataset.charter(rng.usize(1..=2));
        if bug == Some(InjectedBug::SplitGroups) {
            let group = |sites: [&str; 3]| sites.into_iter().map(Into::into).collect();
            charter.groups = vec![group(["a", "b", "d"]), group(["c", "e", "f"])];
        }
        let coordinators = charter.coordinators.iter().map(|coordinator| coordinator.name.clone());
        let sites =
            SITES.iter().flat_map(|site| ["", "1", "2"].map(|suffix| format!("{site}{suffix}")));
        let trace = Arc::new(Mutex::default());
        let cluster = Self {
            nodes: coordinators.chain(sites).collect(),
            network: Arc::new(SimulatedNetwork::new(rng.fork(), trace.clone(), bug)),
            charter: Arc::new(charter.into()),
            ledger: MemoryLedger::new(),
            freeze: OnceCell::new(),
            old_ledger: Mutex::default(),
            faults_ended: watch::Sender::new(false),
            running: Mutex::default(),
            disks: scratch(),
            rng: Mutex::new(rng),
            dataset,
            bug,
            trace,
        };
        cluster.nodes.iter().for_each(|node| cluster.ensure_running(node));
        cluster
    }

    pub(crate) fn analyst(&self) -> Analyst {
        Analyst::new(self.charter.clone(), identity("analyst"), self.dialer("analyst"))
    }

    pub(crate) fn state_dir(&self, site: &str) -> PathBuf {
        self.disks.path().join(site)
    }

    pub(crate) fn kill(&self, node: &str) {
        lock(&self.running).remove(node);
    }

    /// Starts a node, unless it is running.
    pub(crate) fn ensure_running(&self, node: &str) {
        lock(&self.running).entry(node.to_owned()).or_insert_with(|| match node {
            _ if COORDINATORS.contains(&node) => self.coordinator(node),
            _ if SITES.contains(&node) => self.gateway(node),
            _ => self.worker(node),
        });
    }

    fn dialer(&self, node: &str) -> Arc<SimulatedDialer> {
        Arc::new(SimulatedDialer { network: self.network.clone(), node: node.to_owned() })
    }

    fn coordinator(&self, node: &str) -> AbortOnDrop<()> {
        let ledger = FlakyLedger {
            server: self.ledger.clone(),
            node: node.to_owned(),
            network: self.network.clone(),
            trace: self.trace.clone(),
            rng: Mutex::new(lock(&self.rng).fork()),
            bug: self.bug,
        };
        let start_times = &mut lock(&self.trace).start_times;
        let incarnation = start_times.len() as u64;
        start_times.insert(incarnation, Instant::now());
        let coordinator =
            Coordinator::new((*self.charter).clone(), identity(node), Arc::new(ledger));
        spawn(
            coordinator.expect("it is in the charter").run(self.network.listen(node, incarnation)),
        )
    }

    fn gateway(&self, site: &str) -> AbortOnDrop<()> {
        let gateway = Gateway {
            peer_memory_bytes: 1 << 30,
            membership: cofit_site::gateway::Membership::new(&self.charter, identity(site)),
            state_dir: self.state_dir(site),
            phenotypes: self.dataset.phenotypes(site),
            allowed_columns: None,
            delegates_consent: true,
            history_dir: self.disks.path().join("histories").join(site),
            withdrawn: None,
            importer: None,
        };
        let running = gateway.run(self.dialer(site), self.network.listen(site, 0));
        spawn(async { panic!("a gateway stopped: {}", running.await.unwrap_err()) })
    }

    fn worker(&self, node: &str) -> AbortOnDrop<()> {
        let site = &node[..1];
        let store =
            if self.bug == Some(InjectedBug::WrongDosages) && site == "a" { "wrong" } else { site };
        let worker = Worker {
            gateway_address: site.to_owned(),
            gateway_key: identity(site).public(),
            store: self.dataset.store(store),
            importer: None,
            threads: 2,
        };
        let running = worker.run(self.dialer(node));
        spawn(async { match running.await {} })
    }
}
