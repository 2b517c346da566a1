//! Six real sites in two groups, each a gateway and a worker over files whose contents we know.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use cofit_client::Analyst;
use cofit_core::{Analysis, CHUNK_VARIANTS, Digest, DisclosureThresholds, SiteSet, VariantIndex};
use cofit_genotypes::{Dosages, Shard, StoreWriter, Variant, VariantList};
use cofit_ledger::MemoryLedger;
use cofit_masking::Identity;
use cofit_protocol::{Charter, Coordinator, Member, OnSiteLoss, ScanRequest, Selection};
use cofit_site::gateway::Gateway;
use cofit_site::worker::Worker;
use cofit_transport::{AbortOnDrop, spawn};
use tempfile::TempDir;

use crate::network::Network;

pub const SITES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
pub const PEOPLE: usize = 200;
const MIN_CARRIERS: u32 = 12;

/// One carrier in all: the census closes it.
pub const SINGLETON: VariantIndex = 0;
/// One carrier at each of three sites: the census lets it by, and each scan's gate withholds it.
pub const RARE: VariantIndex = 1;
/// Common in the first group, with a single carrier in the second.
pub const LOPSIDED: VariantIndex = 2;
/// This and all that follow.
pub const COMMON: VariantIndex = 3;

pub fn identity(name: &str) -> Identity {
    Identity::from_seed(Digest::of("identity", name).0)
}

pub fn site_set(names: &[&str]) -> SiteSet {
    names.iter().map(|&name| name.into()).collect()
}

fn uniform(what: &str, site: &str, person: usize, variant: VariantIndex) -> f64 {
    let bytes = Digest::of(what, &(site, person, variant)).0;
    u64::from_le_bytes(bytes.as_chunks().0[0]) as f64 / 2f64.powi(64)
}

pub fn dosage(site: &str, person: usize, variant: VariantIndex) -> u16 {
    let common = || [0, 0, 0, 1, 1, 2][(6.0 * uniform("dosage", site, person, variant)) as usize];
    match (variant, site) {
        (SINGLETON, "a") | (RARE, "a" | "b" | "c") | (LOPSIDED, "d") => (person == 0).into(),
        (LOPSIDED, "a" | "b" | "c") | (COMMON.., _) => common(),
        _ => 0,
    }
}

pub fn sample_id(site: &str, person: usize) -> String {
    format!("person-{:.8}", Digest::of("id", &(site, person)))
}

/// Age, weight and height as the file has them, with digits enough to be told from chance.
pub fn measurements(site: &str, person: usize) -> [String; 3] {
    ["age", "weight", "height"]
        .map(|column| format!("{:.9}", 40.0 + 50.0 * uniform(column, site, person, 0)))
}

pub struct World {
    pub charter: Arc<Charter>,
    pub network: Network,
    pub list: VariantList,
    pub allowed_columns: Option<Vec<String>>,
    pub peer_memory_bytes: usize,
    running: BTreeMap<&'static str, [AbortOnDrop<()>; 2]>,
    folder: TempDir,
}

impl World {
    /// Admission is off, so that it does not stand in for the defence that an attack is about.
    pub fn unguarded() -> Self {
        Self::unguarded_with(8)
    }

    pub fn unguarded_with(variants: u32) -> Self {
        let rules = DisclosureThresholds {
            min_difference: 0,
            max_site_share: 1.0,
            max_leverage: 1.0,
            min_carriers: MIN_CARRIERS,
            ..DisclosureThresholds::default()
        };
        Self::new(rules, variants)
    }

    pub fn guarded(variants: u32) -> Self {
        Self::new(
            DisclosureThresholds { min_carriers: MIN_CARRIERS, ..DisclosureThresholds::default() },
            variants,
        )
    }

    pub fn new(rules: DisclosureThresholds, variants: u32) -> Self {
        let member = |name| Member::new(name, identity(name).public());
        let charter = Charter {
            name: "target".into(),
            groups: SITES.chunks(3).map(site_set).collect(),
            rules,
            sites: SITES.map(member).into(),
            analysts: vec![
                Member { former_keys: vec![identity("retired").public()], ..member("analyst") },
                member("colleague"),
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
        let world = Self {
            charter: Arc::new(charter),
            network: Network::default(),
            list: (1..=variants).map(variant).collect(),
            allowed_columns: None,
            peer_memory_bytes: 1 << 30,
            running: BTreeMap::new(),
            folder: tempfile::tempdir().unwrap(),
        };
        for site in SITES {
            world.write_store(site, PEOPLE, |person, variant| dosage(site, person, variant));
            world.withdraw(site, &[]);
        }
        world
    }

    fn path(&self, site: &str, name: &str) -> PathBuf {
        self.folder.path().join(site).join(name)
    }

    /// Replaces a site's store with one of its first `count` people.
    pub fn write_store(
        &self,
        site: &str,
        count: usize,
        dosage: impl Fn(usize, VariantIndex) -> u16,
    ) {
        let (path, variants) = (self.path(site, "store"), self.list.len());
        let _ = fs::remove_dir_all(&path);
        let people = (0..count).map(|person| sample_id(site, person)).collect();
        let store =
            StoreWriter::create(&path, self.list.digest(), variants, people, Shard::WHOLE).unwrap();
        let dosages = |variant| {
            let codes = (0..count).map(|person| dosage(person, variant)).collect();
            Some(Dosages::Dense { codes, denominator: 1 })
        };
        for (chunk, first) in (0..).zip((0..variants).step_by(CHUNK_VARIANTS as usize)) {
            store
                .put_chunk(chunk, (first..variants.min(first + CHUNK_VARIANTS)).map(dosages))
                .unwrap();
        }
        store.finish().unwrap();
    }

    /// Writes a site's phenotype file as it was at first, with one edit.
    pub fn write_phenotypes(&self, site: &str, edit: impl FnOnce(String) -> String) {
        let mut text = "IID\tage\tweight\theight\tdisease\n".to_owned();
        for person in 0..PEOPLE {
            let (id, measured) = (sample_id(site, person), measurements(site, person).join("\t"));
            let disease = u8::from(uniform("disease", site, person, 0) < 0.3);
            writeln!(text, "{id}\t{measured}\t{disease}").unwrap();
        }
        fs::write(self.path(site, "phenotypes.tsv"), edit(text)).unwrap();
    }

    pub fn withdraw(&self, site: &str, people: &[usize]) {
        let ids: Vec<_> = people.iter().map(|&person| sample_id(site, person)).collect();
        fs::write(self.path(site, "withdrawn"), ids.join("\n")).unwrap();
    }

    pub fn start_sites(&mut self) {
        for site in SITES {
            self.write_phenotypes(site, |text| text);
            self.restart(site);
        }
    }

    pub fn stop(&mut self, site: &str) {
        self.running.remove(site);
    }

    /// With an empty disk.
    pub fn restart(&mut self, site: &'static str) {
        self.stop(site);
        let _ = fs::remove_dir_all(self.path(site, "state"));
        self.start(site);
    }

    pub fn start(&mut self, site: &'static str) {
        let state_dir = self.path(site, "state");
        let key = identity(site).public();
        let gateway = Gateway {
            charter: self.charter.clone(),
            identity: identity(site),
            state_dir,
            phenotypes: self.path(site, "phenotypes.tsv"),
            allowed_columns: self.allowed_columns.clone(),
            history_dir: self.path(site, "archive"),
            withdrawn: Some(self.path(site, "withdrawn")),
            peer_memory_bytes: self.peer_memory_bytes,
            importer: None,
        };
        let gateway = gateway.run(self.network.dialer(key), self.network.listen(key));
        let worker = Worker {
            gateway_address: "memory".into(),
            gateway_key: key,
            store: self.path(site, "store"),
            importer: None,
            threads: 1,
        };
        let worker = worker.run(self.network.dialer(identity("worker").public()));
        let gateway = spawn(async { panic!("{}", gateway.await.unwrap_err()) });
        self.running.insert(site, [gateway, spawn(async { match worker.await {} })]);
    }

    pub fn honest_coordinator(&self) -> AbortOnDrop<()> {
        let (identity, ledger) = (identity("coordinator"), Arc::new(MemoryLedger::new()));
        let arrivals = self.network.listen(identity.public());
        let coordinator =
            cofit_coordinator::Coordinator::new(self.charter.clone(), identity, ledger).unwrap();
        coordinator.limit_peer_memory(self.peer_memory_bytes);
        spawn(coordinator.run(arrivals))
    }

    pub fn analyst(&self, name: &str) -> Analyst {
        let dialer = self.network.dialer(identity(name).public());
        Analyst::new(self.charter.clone(), identity(name), dialer)
    }

    pub fn request(&self, freeze: Digest, phenotype: &str) -> ScanRequest {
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
        }
    }
}
