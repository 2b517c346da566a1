//! Starts and kills the real nodes, on a simulated network and with an in-memory ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use cofit_client::Analyst;
use cofit_coordinator::Coordinator;
use cofit_core::{SiteSet, durable};
use cofit_ledger::{MemoryLedger, MemorySnapshot};
use cofit_masking::Identity;
use cofit_protocol::{CharterChain, HealthReport, Member};
use cofit_site::gateway::{Gateway, Membership};
use cofit_site::ledger_copy::LedgerCopy;
use cofit_transport::{AbortOnDrop, Dial, Live, request_health, spawn};
use cofit_worker::Worker;
use fastrand::Rng;
use tempfile::TempDir;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::copy_files::CopyFiles;
use crate::dataset::{COORDINATORS, Dataset, FIRST_SITES, NEW_ANALYST, SITES, identity, scratch};
use crate::flaky_ledger::{Database, FlakyLedger, PromotedReplica};
use crate::network::{SimulatedDialer, SimulatedNetwork};
use crate::trace::Trace;
use crate::{InjectedBug, Scenario, lock};

/// The nodes and the shared state of one simulated run.
///
/// A gateway has its site's name, and a worker that name and a digit.
pub(crate) struct Cluster {
    pub dataset: Arc<Dataset>,
    pub scenario: Scenario,
    pub bug: Option<InjectedBug>,
    /// The instant from which the sites' clocks count.
    began: Instant,
    /// Whether the scans' batches are joined in the ledger, as those of a genome are.
    gathers_batches: bool,
    pub first_charter: Arc<CharterChain>,
    /// The analysts' copy of the charter, which is not kept up to date.
    pub analysts_charter: Mutex<Arc<CharterChain>>,
    /// The charter with every amendment so far, which the nodes may not know yet.
    pub newest_charter: Mutex<Arc<CharterChain>>,
    /// Each gateway's and coordinator's charter and key. Like their files, these outlast restarts.
    pub members: BTreeMap<&'static str, Membership>,
    /// Each site's copy of the ledger. A gateway takes its own from here when it starts.
    ledger_copies: Mutex<BTreeMap<&'static str, Arc<LedgerCopy>>>,
    /// The files of those copies that are not in memory, for each run of their gateways.
    copy_files: Mutex<BTreeMap<&'static str, Vec<CopyFiles>>>,
    /// What a coordinator has in `skip_witnesses` when it starts.
    skipped: Mutex<SiteSet>,
    pub network: Arc<SimulatedNetwork>,
    /// Each coordinator's database.
    pub databases: [Database; 2],
    replica: Arc<Mutex<PromotedReplica>>,
    /// Whether there are two coordinators that do not share a database.
    pub has_standby: bool,
    pub trace: Arc<Mutex<Trace>>,
    /// Held by the client that takes a freeze. It counts the attempts, which gives each its nonce.
    pub freezing: tokio::sync::Mutex<u128>,
    /// Held during a fault of a site's files, so that each is undone to the sound file.
    pub file_fault: tokio::sync::Mutex<()>,
    /// Becomes true at the first freeze.
    pub is_frozen: watch::Sender<bool>,
    /// Becomes true when the last fault has ended.
    pub faults_ended: watch::Sender<bool>,
    running: Mutex<BTreeMap<String, AbortOnDrop<()>>>,
    /// The last process of each coordinator.
    processes: Mutex<BTreeMap<String, Weak<Coordinator>>>,
    /// The nodes that are gone for good.
    retired: Mutex<BTreeSet<String>>,
    disks: TempDir,
    rng: Mutex<Rng>,
}

impl Cluster {
    pub(crate) fn start(
        dataset: Arc<Dataset>,
        scenario: Scenario,
        mut rng: Rng,
        bug: Option<InjectedBug>,
    ) -> Self {
        let mut charter = dataset
            .charter(if dataset.has_loci { &SITES[..9] } else { FIRST_SITES }, rng.usize(1..=2));
        let mut has_standby = false;
        if scenario.loses_databases() {
            let sites = match rng.u8(..16) {
                _ if dataset.has_loci => 9,
                0 => 14,
                drawn if scenario == Scenario::Surplus => [6, 9][usize::from(drawn % 2)],
                1..8 => 6,
                _ => 3,
            };
            has_standby = rng.bool() && scenario != Scenario::FormerPrimary;
            let has_two = has_standby || scenario == Scenario::FormerPrimary;
            charter = dataset.charter(&SITES[..sites], if has_two { 2 } else { rng.usize(1..=2) });
            charter.analysts.push(Member::new(NEW_ANALYST, identity(NEW_ANALYST).public()));
        }
        let (disks, database) = (scratch(), Database::default());
        let trace = Arc::new(Mutex::new(Trace::new(&charter.groups)));
        if bug == Some(InjectedBug::SplitGroups) {
            let group = |sites: [&str; 3]| sites.into_iter().map(Into::into).collect();
            charter.groups = vec![group(["a", "b", "d"]), group(["c", "e", "f"])];
        }
        let charter = Arc::new(match scenario {
            Scenario::Upgrade => dataset.earlier_release.charter.clone(),
            _ => charter.into(),
        });
        let member = |&name| (name, Membership::new(&charter, identity(name)));
        let cluster = Self {
            members: COORDINATORS.iter().chain(&SITES).map(member).collect(),
            network: Arc::new(SimulatedNetwork::new(rng.fork(), trace.clone(), bug)),
            newest_charter: Mutex::new(charter.clone()),
            analysts_charter: Mutex::new(charter.clone()),
            first_charter: charter,
            databases: [database.clone(), if has_standby { Database::default() } else { database }],
            replica: Arc::default(),
            has_standby,
            ledger_copies: Mutex::default(),
            copy_files: Mutex::default(),
            skipped: Mutex::default(),
            retired: Mutex::default(),
            freezing: Default::default(),
            file_fault: Default::default(),
            is_frozen: watch::Sender::new(false),
            faults_ended: watch::Sender::new(false),
            running: Mutex::default(),
            processes: Mutex::default(),
            gathers_batches: rng.clone().bool(),
            rng: Mutex::new(rng),
            disks,
            dataset,
            scenario,
            bug,
            began: Instant::now(),
            trace,
        };
        if scenario == Scenario::Upgrade && bug != Some(InjectedBug::EmptiedByUpgrade) {
            cluster.install_earlier_release();
        }
        cluster.ensure_all_running();
        cluster
    }

    /// Gives a site its own copy of its files, which faults can then damage.
    fn install(&self, site: &'static str) -> std::io::Result<()> {
        let is_wrong = self.bug == Some(InjectedBug::WrongDosages) && site == "a";
        fs::create_dir_all(self.store(site))?;
        for file in fs::read_dir(self.dataset.store(if is_wrong { "wrong" } else { site }))? {
            let file = file?;
            fs::copy(file.path(), self.store(site).join(file.file_name()))?;
        }
        fs::copy(self.dataset.phenotypes(site), self.phenotypes(site))?;
        self.replace_copy(site, LedgerCopy::in_memory());
        if self.scenario == Scenario::DamagedCopies {
            lock(&self.copy_files).insert(site, vec![CopyFiles::empty()]);
        }
        fs::write(self.withdrawals(site), "")
    }

    fn install_earlier_release(&self) {
        let earlier = &self.dataset.earlier_release;
        self.databases[0].server.restore(earlier.ledger.clone());
        lock(&self.trace).saved_positions.inherited = earlier.witnessed();
        for (site, position) in earlier.positions {
            let path = self.state_dir(site).join("ledger-position");
            durable::write(&path, position).expect("scratch is writable");
        }
    }

    /// Gives a site another copy of the ledger, which its gateway uses from its next start.
    pub(crate) fn replace_copy(&self, site: &str, copy: LedgerCopy) {
        let site = SITES.into_iter().find(|&other| other == site).expect("it is a site");
        let copy = Arc::new(copy);
        lock(&self.trace).saved_positions.follow(site, copy.clone());
        lock(&self.ledger_copies).insert(site, copy);
    }

    /// Returns the folder of a site's copy of the ledger. It changes when the gateway is killed.
    pub(crate) fn copy_folder(&self, site: &str) -> PathBuf {
        lock(&self.copy_files)[site].last().expect("the site is installed").folder()
    }

    /// Returns a site's copy of the ledger, if that is in memory.
    pub(crate) fn ledger_copy(&self, site: &str) -> Arc<LedgerCopy> {
        lock(&self.ledger_copies)[site].clone()
    }

    pub(crate) fn snapshot_of_copy(&self, site: &str) -> LedgerCopy {
        let copy = lock(&self.ledger_copies).get(site).map(|copy| copy.snapshot());
        copy.map_or_else(LedgerCopy::in_memory, |copy| copy.expect("memory is readable"))
    }

    /// Moves one coordinator to a server with these contents, or with `None` back to its usual one.
    pub(crate) fn promote_replica(&self, replica: Option<(&'static str, MemorySnapshot)>) {
        tracing::info!("FAULT: the replica is used by {:?}", replica.as_ref().map(|it| it.0));
        *lock(&self.replica) = replica.map(|(user, contents)| {
            let server = MemoryLedger::new();
            server.restore(contents);
            (user, server)
        });
    }

    /// Returns the sites of the newest charter.
    pub(crate) fn member_sites(&self) -> Vec<&'static str> {
        let members = self.newest_charter().site_set();
        SITES.into_iter().filter(|&site| members.contains(&site.into())).collect()
    }

    /// Returns what `cofit doctor` would get from the first coordinator whose ledger is usable.
    pub(crate) async fn health(&self) -> Option<HealthReport> {
        let dialer = self.dialer("doctor", identity("analyst").into());
        for coordinator in self.coordinators() {
            let ask = async {
                let key = self.members[coordinator].identity.get().public();
                let mut link = dialer.dial(coordinator, key).await.ok()?;
                request_health::<HealthReport>(&mut link, self.first_charter.root()).await.ok()
            };
            if let Ok(Some(report)) = timeout(Duration::from_secs(1), ask).await {
                let Some(error) = &report.ledger_error else { return Some(report) };
                tracing::debug!("{coordinator}: {error}");
            }
        }
        None
    }

    pub(crate) fn newest_charter(&self) -> Arc<CharterChain> {
        lock(&self.newest_charter).clone()
    }

    pub(crate) fn coordinators(&self) -> &'static [&'static str] {
        &COORDINATORS[..self.newest_charter().coordinators.len()]
    }

    pub(crate) fn analyst(&self, name: &str) -> Analyst {
        self.analyst_at(name, None)
    }

    /// Returns an analyst that can reach `only` one coordinator, if that is given.
    pub(crate) fn analyst_at(&self, name: &str, only: Option<&'static str>) -> Analyst {
        let dialer = SimulatedDialer { only, ..self.dialer("analyst", identity(name).into()) };
        let mut analyst =
            Analyst::new(lock(&self.analysts_charter).clone(), identity(name), Arc::new(dialer));
        analyst.archives = self.archives().into();
        analyst
    }

    /// Returns the folders to which scans are retired.
    pub(crate) fn archives(&self) -> [PathBuf; 2] {
        ["first", "second"].map(|name| self.disks.path().join("archives").join(name))
    }

    /// Returns the folder in which each site has its own archive.
    pub(crate) fn sites_archive(&self) -> PathBuf {
        self.disks.path().join("archives").join("sites")
    }

    /// Returns an analyst who has kept the last position that was read, as the command line does.
    /// The others keep none, so that they cannot make up for a site's failure to notice a rollback.
    pub(crate) fn remembering_analyst(&self) -> Analyst {
        let path = self.disks.path().join("analyst.position");
        std::fs::write(&path, &lock(&self.trace).read_position).expect("the folder is writable");
        let mut analyst = self.analyst("analyst");
        analyst.position_file = Some(path);
        analyst
    }

    pub(crate) fn state_dir(&self, site: &str) -> PathBuf {
        self.disks.path().join(site)
    }

    pub(crate) fn history_dir(&self, site: &str) -> PathBuf {
        self.disks.path().join("histories").join(site)
    }

    pub(crate) fn store(&self, site: &str) -> PathBuf {
        self.disks.path().join("files").join(site).join("store")
    }

    pub(crate) fn phenotypes(&self, site: &str) -> PathBuf {
        self.store(site).with_file_name("phenotypes.tsv")
    }

    pub(crate) fn withdrawals(&self, site: &str) -> PathBuf {
        self.store(site).with_file_name("withdrawals.txt")
    }

    pub(crate) fn kill(&self, node: &str) {
        lock(&self.running).remove(node);
        if let Some(runs) = lock(&self.copy_files).get_mut(node) {
            runs.push(CopyFiles::duplicate(&runs[runs.len() - 1].folder()));
        }
    }

    /// Kills a site for good, and lets the coordinators do without it from their next start.
    pub(crate) fn skip(&self, site: &str) {
        self.retire(site);
        *lock(&self.skipped) = [site.into()].into_iter().collect();
    }

    /// Kills a node for good.
    pub(crate) fn retire(&self, node: &str) {
        lock(&self.retired).insert(node.into());
        self.kill(node);
    }

    pub(crate) fn is_retired(&self, node: &str) -> bool {
        lock(&self.retired).contains(node)
    }

    /// Starts a node, unless it is running or retired.
    pub(crate) fn ensure_running(&self, node: &str) {
        if self.is_retired(node) {
            return;
        }
        lock(&self.running).entry(node.to_owned()).or_insert_with(|| match node {
            _ if COORDINATORS.contains(&node) => self.coordinator(node),
            _ if SITES.contains(&node) => self.gateway(node),
            _ => self.worker(node),
        });
    }

    /// Starts every node of the newest charter that is not running.
    pub(crate) fn ensure_all_running(&self) {
        self.coordinators().iter().for_each(|coordinator| self.ensure_running(coordinator));
        let workers = if self.scenario.loses_databases() { 1 } else { 2 };
        for site in self.member_sites() {
            if !lock(&self.ledger_copies).contains_key(site) {
                self.install(site).expect("scratch is writable");
            }
            self.ensure_running(site);
            (1..=workers).for_each(|worker| self.ensure_running(&format!("{site}{worker}")));
        }
    }

    fn dialer(&self, node: &str, identity: Live<Identity>) -> SimulatedDialer {
        SimulatedDialer {
            network: self.network.clone(),
            node: node.to_owned(),
            identity,
            only: None,
        }
    }

    fn coordinator(&self, node: &str) -> AbortOnDrop<()> {
        let Database { server, damaged } =
            self.databases[usize::from(node != COORDINATORS[0])].clone();
        let ledger = FlakyLedger {
            primary: server,
            replica: self.replica.clone(),
            damaged,
            acknowledged: self.scenario.loses_databases().then(Mutex::default),
            node: node.to_owned(),
            network: self.network.clone(),
            trace: self.trace.clone(),
            rng: Mutex::new(lock(&self.rng).fork()),
            bug: self.bug,
        };
        let start_times = &mut lock(&self.trace).start_times;
        let incarnation = start_times.len() as u64;
        start_times.insert(incarnation, Instant::now());
        let Membership { charter, identity, .. } = self.members[node].clone();
        let links = self.network.listen(node, incarnation, Some(identity.clone()));
        let coordinator = Coordinator::new(charter, identity, Arc::new(ledger));
        let coordinator = coordinator.expect("it is in the charter");
        coordinator.skip_witnesses(lock(&self.skipped).clone());
        if self.gathers_batches {
            coordinator.gather_short_scans();
        }
        lock(&self.processes).insert(node.into(), Arc::downgrade(&coordinator));
        spawn(coordinator.run(links))
    }

    /// Returns whether `node` is a coordinator that must keep its key for sites that are leaving.
    pub(crate) fn may_need_removed_sites(&self, node: &str) -> bool {
        let process = lock(&self.processes).get(node).map(Weak::upgrade);
        process.is_some_and(|running| running.is_none_or(|it| it.may_need_removed_sites()))
    }

    fn gateway(&self, site: &str) -> AbortOnDrop<()> {
        let reopened = lock(&self.copy_files).get(site).and_then(|runs| Some(runs.last()?.open()));
        reopened.into_iter().for_each(|copy| self.replace_copy(site, copy));
        let membership = self.members[site].clone();
        let dialer = Arc::new(self.dialer(site, membership.identity.clone()));
        let reads_withdrawals = self.bug != Some(InjectedBug::IgnoredWithdrawals);
        let gateway = Gateway {
            peer_memory_bytes: 1 << 30,
            membership,
            state_dir: self.state_dir(site),
            phenotypes: self.phenotypes(site),
            allowed_columns: None,
            delegates_consent: true,
            role: None,
            allows_founder_variants: false,
            history_dir: self.history_dir(site),
            withdrawn: reads_withdrawals.then(|| self.withdrawals(site)),
            ledger_copy: lock(&self.ledger_copies)[site].clone(),
            archive_dir: Some(self.sites_archive()),
            clock_start: Some(self.began),
            importer: None,
            variant_list: Some(self.dataset.list.clone()),
        };
        let running = gateway.run(dialer, self.network.listen(site, 0, None));
        spawn(async { panic!("a gateway stopped: {}", running.await.unwrap_err()) })
    }

    fn worker(&self, node: &str) -> AbortOnDrop<()> {
        let site = &node[..1];
        let worker = Worker {
            memory_bytes: usize::MAX,
            scratch: None,
            name: node.to_string(),
            gateway_address: site.to_owned(),
            gateway_key: identity(site).public(),
            store: self.store(site),
            importer: None,
            threads: 2,
        };
        let running = worker.run(Arc::new(self.dialer(node, identity(node).into())));
        spawn(async { match running.await {} })
    }
}
