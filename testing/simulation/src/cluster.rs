//! Starts and kills the real nodes.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use cofit_client::Analyst;
use cofit_coordinator::Coordinator;
use cofit_core::Digest;
use cofit_ledger::{MemoryLedger, MemorySnapshot};
use cofit_protocol::Charter;
use cofit_site::gateway::Gateway;
use cofit_site::worker::Worker;
use cofit_transport::{AbortOnDrop, spawn};
use fastrand::Rng;
use tempfile::TempDir;
use tokio::sync::{OnceCell, watch};
use tokio::time::Instant;

use crate::flaky_ledger::FlakyLedger;
use crate::network::{Dialer, Network};
use crate::trace::Trace;
use crate::world::{COORDINATORS, SITES, World, identity, scratch};
use crate::{Plant, lock};

pub struct Cluster {
    pub world: Arc<World>,
    pub plant: Option<Plant>,
    pub charter: Arc<Charter>,
    pub network: Arc<Network>,
    pub ledger: MemoryLedger,
    pub trace: Arc<Mutex<Trace>>,
    /// A site's gateway has the site's name, and its workers that name and a digit.
    pub nodes: Vec<String>,
    pub freeze: OnceCell<Digest>,
    /// The ledger as it was early on.
    pub old_ledger: Mutex<Option<MemorySnapshot>>,
    /// Set when the faults have ended.
    pub is_calm: watch::Sender<bool>,
    running: Mutex<BTreeMap<String, AbortOnDrop<()>>>,
    disks: TempDir,
    rng: Mutex<Rng>,
}

impl Cluster {
    pub fn start(world: Arc<World>, mut rng: Rng, plant: Option<Plant>) -> Self {
        let mut charter = world.charter(rng.usize(1..=2));
        if plant == Some(Plant::SplitGroups) {
            let group = |sites: [&str; 3]| sites.into_iter().map(Into::into).collect();
            charter.groups = vec![group(["a", "b", "d"]), group(["c", "e", "f"])];
        }
        let coordinators = charter.coordinators.iter().map(|coordinator| coordinator.name.clone());
        let sites =
            SITES.iter().flat_map(|site| ["", "1", "2"].map(|suffix| format!("{site}{suffix}")));
        let trace = Arc::new(Mutex::default());
        let cluster = Self {
            nodes: coordinators.chain(sites).collect(),
            network: Arc::new(Network::new(rng.fork(), trace.clone(), plant)),
            charter: Arc::new(charter),
            ledger: MemoryLedger::new(),
            freeze: OnceCell::new(),
            old_ledger: Mutex::default(),
            is_calm: watch::Sender::new(false),
            running: Mutex::default(),
            disks: scratch(),
            rng: Mutex::new(rng),
            world,
            plant,
            trace,
        };
        cluster.nodes.iter().for_each(|node| cluster.revive(node));
        cluster
    }

    pub fn analyst(&self) -> Analyst {
        Analyst::new(self.charter.clone(), identity("analyst"), self.dialer("analyst"))
    }

    pub fn state_dir(&self, site: &str) -> PathBuf {
        self.disks.path().join(site)
    }

    pub fn kill(&self, node: &str) {
        lock(&self.running).remove(node);
    }

    /// Starts a node, unless it is running.
    pub fn revive(&self, node: &str) {
        lock(&self.running).entry(node.to_owned()).or_insert_with(|| match node {
            _ if COORDINATORS.contains(&node) => self.coordinator(node),
            _ if SITES.contains(&node) => self.gateway(node),
            _ => self.worker(node),
        });
    }

    fn dialer(&self, node: &str) -> Arc<Dialer> {
        Arc::new(Dialer { network: self.network.clone(), node: node.to_owned() })
    }

    fn coordinator(&self, node: &str) -> AbortOnDrop<()> {
        let ledger = FlakyLedger {
            server: self.ledger.clone(),
            node: node.to_owned(),
            network: self.network.clone(),
            trace: self.trace.clone(),
            rng: Mutex::new(lock(&self.rng).fork()),
            plant: self.plant,
        };
        let births = &mut lock(&self.trace).births;
        let life = births.len() as u64;
        births.insert(life, Instant::now());
        let coordinator = Coordinator::new(self.charter.clone(), identity(node), Arc::new(ledger));
        spawn(coordinator.expect("it is in the charter").run(self.network.listen(node, life)))
    }

    fn gateway(&self, site: &str) -> AbortOnDrop<()> {
        let gateway = Gateway {
            peer_memory_bytes: 1 << 30,
            charter: self.charter.clone(),
            identity: identity(site),
            state_dir: self.state_dir(site),
            phenotypes: self.world.phenotypes(site),
            allowed_columns: None,
            history_dir: self.disks.path().join("archives").join(site),
            withdrawn: None,
            importer: None,
        };
        let running = gateway.run(self.dialer(site), self.network.listen(site, 0));
        spawn(async { panic!("a gateway stopped: {}", running.await.unwrap_err()) })
    }

    fn worker(&self, node: &str) -> AbortOnDrop<()> {
        let site = &node[..1];
        let store =
            if self.plant == Some(Plant::WrongDosages) && site == "a" { "wrong" } else { site };
        let worker = Worker {
            gateway_address: site.to_owned(),
            gateway_key: identity(site).public(),
            store: self.world.store(store),
            importer: None,
            threads: 2,
        };
        let running = worker.run(self.dialer(node));
        spawn(async { match running.await {} })
    }
}
