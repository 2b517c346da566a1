//! Six real sites in two privacy groups, each with a gateway and a worker, over files whose
//! contents the tests know.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::marker::PhantomData;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use cofit_client::Analyst;
use cofit_core::{
    Analysis, CHUNK_VARIANTS, Digest, DisclosureThresholds, Policy, SiteSet, VariantIndex,
};
use cofit_genotypes::{Dosages, Shard, StoreWriter, Variant, VariantList};
use cofit_ledger::MemoryLedger;
use cofit_masking::Identity;
use cofit_protocol::site::{FromSite, ToSite};
use cofit_protocol::{
    Charter, CharterChain, Coordinator, Member, OnSiteLoss, ScanRequest, Selection,
};
use cofit_site::gateway::Gateway;
use cofit_site::ledger_copy::LedgerCopy;
use cofit_transport::{AbortOnDrop, Dial, spawn};
use cofit_worker::Worker;
use cofit_worker::messages::{ToWorker, WorkerHello, WorkerResponse};
use tempfile::TempDir;

use crate::network::{MemoryNetwork, Tap};

pub(crate) const SITES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
pub(crate) const SAMPLES_PER_SITE: usize = 200;
const MIN_CARRIERS: u32 = 12;

/// A variant with one carrier in all, which the freeze makes ineligible.
pub(crate) const SINGLETON: VariantIndex = 0;
/// A variant with one carrier at each of three sites. It is eligible, but each scan's
/// minimum-carrier filter withholds it.
pub(crate) const RARE: VariantIndex = 1;
/// A variant that is common in the first group, and has a single carrier in the second.
pub(crate) const UNBALANCED: VariantIndex = 2;
/// The first of the common variants. All later ones are common too.
pub(crate) const COMMON: VariantIndex = 3;

pub(crate) fn identity(name: &str) -> Identity {
    Identity::from_seed(Digest::of("identity", name).0)
}

pub(crate) fn site_set(names: &[&str]) -> SiteSet {
    names.iter().map(|&name| name.into()).collect()
}

fn uniform(what: &str, site: &str, sample: usize, variant: VariantIndex) -> f64 {
    let bytes = Digest::of(what, &(site, sample, variant)).0;
    u64::from_le_bytes(bytes.as_chunks().0[0]) as f64 / 2f64.powi(64)
}

pub(crate) fn dosage(site: &str, sample: usize, variant: VariantIndex) -> u16 {
    let common = || [0, 0, 0, 1, 1, 2][(6.0 * uniform("dosage", site, sample, variant)) as usize];
    match (variant, site) {
        (SINGLETON, "a") | (RARE, "a" | "b" | "c") | (UNBALANCED, "d") => (sample == 0).into(),
        (UNBALANCED, "a" | "b" | "c") | (COMMON.., _) => common(),
        _ => 0,
    }
}

pub(crate) fn sample_id(site: &str, sample: usize) -> String {
    format!("person-{:.8}", Digest::of("id", &(site, sample)))
}

/// Returns a sample's age, weight and height as text, with enough digits to identify the sample.
pub(crate) fn measurements(site: &str, sample: usize) -> [String; 3] {
    ["age", "weight", "height"]
        .map(|column| format!("{:.9}", 40.0 + 50.0 * uniform(column, site, sample, 0)))
}

/// The sites' files and running nodes, and the network that connects them.
pub(crate) struct Testbed {
    pub charter: Arc<CharterChain>,
    pub network: MemoryNetwork,
    pub list: VariantList,
    pub allowed_columns: Option<Vec<String>>,
    /// Each site's copy of the ledger, which outlasts a restart.
    ledger_copies: BTreeMap<&'static str, Arc<LedgerCopy>>,
    pub peer_memory_bytes: usize,
    /// Changes what the workers that are started from now on say of themselves.
    pub edit_hello: Option<fn(&mut WorkerHello)>,
    pub worker_threads: u32,
    running: BTreeMap<&'static str, [AbortOnDrop<()>; 2]>,
    folder: TempDir,
}

impl Testbed {
    /// Adds an edition to the charter with which nodes are started from now on.
    pub(crate) fn amend(&mut self, change: impl FnOnce(&mut Charter)) {
        let mut charter = Charter::clone(&self.charter);
        change(&mut charter);
        self.charter = Arc::new(self.charter.amended(charter).unwrap());
    }

    /// Makes a testbed whose admission rules allow everything, so that they cannot hide the absence
    /// of the defence under test.
    pub(crate) fn without_admission() -> Self {
        Self::without_admission_with(8)
    }

    pub(crate) fn without_admission_with(variants: u32) -> Self {
        let rules = DisclosureThresholds {
            min_carriers: MIN_CARRIERS,
            ..DisclosureThresholds::of(Policy::None)
        };
        Self::new(rules, variants)
    }

    pub(crate) fn with_admission(variants: u32) -> Self {
        Self::new(
            DisclosureThresholds { min_carriers: MIN_CARRIERS, ..DisclosureThresholds::default() },
            variants,
        )
    }

    pub(crate) fn new(rules: DisclosureThresholds, variants: u32) -> Self {
        let member = |name| Member::new(name, identity(name).public());
        let charter = Charter {
            name: "target".into(),
            registered: Vec::new(),
            scores: Vec::new(),
            approvers: vec!["approver".into()],
            groups: SITES.chunks(3).map(site_set).collect(),
            rules: DisclosureThresholds { min_group_size: 3, ..rules },
            sites: SITES.map(member).into(),
            analysts: vec![
                Member { former_keys: vec![identity("retired").public()], ..member("analyst") },
                member("colleague"),
                member("approver"),
            ],
            coordinators: vec![Coordinator {
                name: "coordinator".into(),
                address: "memory".into(),
                key: identity("coordinator").public(),
                former_keys: Vec::new(),
            }],
            custodian: None,
        };
        charter.check().unwrap();
        let variant = |position| Variant {
            chromosome: "1",
            position,
            id: ".",
            reference: "A",
            alternate: "G",
        };
        let testbed = Self {
            charter: Arc::new(charter.into()),
            network: MemoryNetwork::default(),
            list: (1..=variants).map(variant).collect(),
            allowed_columns: None,
            ledger_copies: BTreeMap::new(),
            peer_memory_bytes: 1 << 30,
            edit_hello: None,
            worker_threads: 1,
            running: BTreeMap::new(),
            folder: tempfile::tempdir().unwrap(),
        };
        for site in SITES {
            testbed.write_store(site, SAMPLES_PER_SITE, |sample, variant| {
                dosage(site, sample, variant)
            });
            testbed.withdraw(site, &[]);
        }
        testbed
    }

    pub(crate) fn path(&self, site: &str, name: &str) -> PathBuf {
        self.folder.path().join(site).join(name)
    }

    /// Replaces a site's store with one that holds its first `count` samples.
    pub(crate) fn write_store(
        &self,
        site: &str,
        count: usize,
        dosage: impl Fn(usize, VariantIndex) -> u16,
    ) {
        let (path, variants) = (self.path(site, "store"), self.list.len());
        let _ = fs::remove_dir_all(&path);
        let samples = (0..count).map(|sample| sample_id(site, sample)).collect();
        let store = StoreWriter::create(&path, self.list.digest(), variants, samples, Shard::WHOLE)
            .unwrap();
        let dosages = |variant| {
            let codes = (0..count).map(|sample| dosage(sample, variant)).collect();
            Some(Dosages::Dense { codes, denominator: 1 })
        };
        for (chunk, first) in (0..).zip((0..variants).step_by(CHUNK_VARIANTS as usize)) {
            store
                .put_chunk(chunk, (first..variants.min(first + CHUNK_VARIANTS)).map(dosages))
                .unwrap();
        }
        store.finish().unwrap();
    }

    /// Writes a site's original phenotype file, after passing its text through `edit`.
    pub(crate) fn write_phenotypes(&self, site: &str, edit: impl FnOnce(String) -> String) {
        let mut text = "IID\tage\tweight\theight\tdisease\n".to_owned();
        for sample in 0..SAMPLES_PER_SITE {
            let (id, measured) = (sample_id(site, sample), measurements(site, sample).join("\t"));
            let disease = u8::from(uniform("disease", site, sample, 0) < 0.3);
            writeln!(text, "{id}\t{measured}\t{disease}").unwrap();
        }
        fs::write(self.path(site, "phenotypes.tsv"), edit(text)).unwrap();
    }

    pub(crate) fn withdraw(&self, site: &str, samples: &[usize]) {
        let ids: Vec<_> = samples.iter().map(|&sample| sample_id(site, sample)).collect();
        fs::write(self.path(site, "withdrawn"), ids.join("\n")).unwrap();
    }

    /// Confirms an entry of the site's withdrawal list, as its operator would.
    pub(crate) fn confirm_withdrawal(&self, site: &str, sample: usize) {
        let [list, table, history, state] =
            ["withdrawn", "phenotypes.tsv", "history", "state"].map(|name| self.path(site, name));
        let list = cofit_phenotypes::WithdrawalList::new(Some(&list), &table, &history, &state);
        list.confirm(&sample_id(site, sample)).unwrap();
    }

    pub(crate) fn start_sites(&mut self) {
        for site in SITES {
            self.write_phenotypes(site, |text| text);
            self.restart(site);
        }
    }

    pub(crate) fn stop(&mut self, site: &str) {
        self.running.remove(site);
    }

    /// Restarts a site with an empty state folder.
    pub(crate) fn restart(&mut self, site: &'static str) {
        self.stop(site);
        let _ = fs::remove_dir_all(self.path(site, "state"));
        self.start(site);
    }

    pub(crate) fn start(&mut self, site: &'static str) {
        self.start_with(site, self.dialers(site));
    }

    /// Gives the site `to` the copy of the ledger that `from` has, for its next start.
    pub(crate) fn copy_ledger(&mut self, from: &str, to: &'static str) {
        self.ledger_copies.insert(to, self.ledger_copies[from].snapshot().unwrap().into());
    }

    /// Restarts a site. While `is_silenced` is set, the coordinators miss those of its messages that
    /// `is_lost` picks, although its links stay up.
    pub(crate) fn restart_silenced(
        &mut self,
        site: &'static str,
        is_silenced: &Arc<AtomicBool>,
        is_lost: fn(&FromSite) -> bool,
    ) {
        let ([dialer, worker], is_silenced) = (self.dialers(site), is_silenced.clone());
        let edit =
            move |sent| Some(sent).filter(|sent| !(is_silenced.load(Relaxed) && is_lost(sent)));
        let (pinned, edit) = (Some(self.charter.root()), Arc::new(edit));
        let gateway = Tap::<FromSite, _, ToSite> {
            dialer,
            pinned,
            edit,
            edit_first: |_| {},
            messages: PhantomData,
        };
        self.stop(site);
        self.start_with(site, [Arc::new(gateway), worker]);
    }

    /// Returns the dialers of a site's gateway and of its worker.
    pub(crate) fn dialers(&self, site: &str) -> [Arc<dyn Dial>; 2] {
        [site, "worker"].map(|name| self.network.dialer(identity(name).public()))
    }

    pub(crate) fn start_with(&mut self, site: &'static str, dialers: [Arc<dyn Dial>; 2]) {
        let [gateway_dialer, worker_dialer] = dialers;
        let state_dir = self.path(site, "state");
        let key = identity(site).public();
        let gateway = Gateway {
            membership: cofit_site::gateway::Membership::new(&self.charter, identity(site)),
            state_dir,
            phenotypes: self.path(site, "phenotypes.tsv"),
            allowed_columns: self.allowed_columns.clone(),
            delegates_consent: true,
            role: None,
            allows_founder_variants: false,
            history_dir: self.path(site, "history"),
            withdrawn: Some(self.path(site, "withdrawn")),
            peer_memory_bytes: self.peer_memory_bytes,
            clock_start: None,
            archive_dir: Some(self.path(site, "archive")),
            ledger_copy: self
                .ledger_copies
                .entry(site)
                .or_insert_with(|| LedgerCopy::in_memory().into())
                .clone(),
            importer: None,
            variant_list: Some(self.list.clone()),
        };
        let gateway = gateway.run(gateway_dialer, self.network.listen(key));
        let worker = Worker {
            memory_bytes: usize::MAX,
            scratch: None,
            name: "worker".into(),
            gateway_address: "memory".into(),
            gateway_key: key,
            store: self.path(site, "store"),
            importer: None,
            threads: self.worker_threads,
        };
        let worker = worker.run(match self.edit_hello {
            None => worker_dialer,
            Some(edit_first) => Arc::new(Tap::<_, WorkerResponse, ToWorker> {
                dialer: worker_dialer,
                pinned: None,
                edit: Arc::new(Some),
                edit_first,
                messages: PhantomData,
            }),
        });
        let gateway = spawn(async { panic!("{}", gateway.await.unwrap_err()) });
        self.running.insert(site, [gateway, spawn(async { match worker.await {} })]);
    }

    pub(crate) fn honest_coordinator(&self) -> AbortOnDrop<()> {
        self.honest_coordinator_on(Arc::new(MemoryLedger::new()))
    }

    /// Starts such a coordinator on a ledger that may already have entries.
    pub(crate) fn honest_coordinator_on(&self, ledger: Arc<MemoryLedger>) -> AbortOnDrop<()> {
        let identity = identity("coordinator");
        let arrivals = self.network.listen(identity.public());
        let coordinator =
            cofit_coordinator::Coordinator::new((*self.charter).clone(), identity, ledger).unwrap();
        coordinator.limit_peer_memory(self.peer_memory_bytes);
        spawn(coordinator.run(arrivals))
    }

    pub(crate) fn analyst(&self, name: &str) -> Analyst {
        let dialer = self.network.dialer(identity(name).public());
        Analyst::new(self.charter.clone(), identity(name), dialer)
    }

    pub(crate) fn request(&self, freeze: Digest, phenotype: &str) -> ScanRequest {
        ScanRequest {
            nonce: cofit_client::fresh_nonce(),
            freeze,
            analysis: Analysis {
                phenotype: phenotype.into(),
                covariates: vec!["age".into(), "weight".into()],
                site_intercepts: true,
                ..Analysis::default()
            },
            sites: site_set(&SITES),
            variants: Selection::all(self.list.len()),
            on_site_loss: OnSiteLoss::Reduce,
            site_timeout: Duration::from_secs(30),
            dry_run: false,
            labels: Default::default(),
        }
    }

    /// Returns a request that allows no rerun. The sites then keep no copy of its phenotypes, so
    /// planning it again reads their files as they are by then.
    pub(crate) fn request_on_present_files(&self, freeze: Digest, phenotype: &str) -> ScanRequest {
        ScanRequest { on_site_loss: OnSiteLoss::Refuse, ..self.request(freeze, phenotype) }
    }
}
