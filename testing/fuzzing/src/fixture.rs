//! A tiny, sound consortium for inputs to disturb.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use cofit_core::{Digest, DisclosureThresholds, SiteName, SiteSet, VariantIndex};
use cofit_genotypes::{Chunk, Dosages, MISSING, Shard, Store, StoreWriter, Variant, VariantList};
use cofit_kernels::{PreparedDesign, Scratch};
use cofit_masking::Identity;
use cofit_phenotypes::PhenotypeTable;
use cofit_protocol::{Charter, Coordinator, Member};
use cofit_regression::{Partials, Task, Workers};
use tempfile::TempDir;

pub const SITES: [&str; 3] = ["a", "b", "c"];
pub const PEOPLE: usize = 70;
pub const VARIANTS: [VariantIndex; 6] = [0, 1, 2, 3, 4, 5];

pub struct Site {
    pub name: SiteName,
    pub table: PhenotypeTable,
    pub chunk: Chunk,
}

pub static CONSORTIUM: LazyLock<[Site; 3]> = LazyLock::new(|| {
    SITES.map(|site| {
        let folder = scratch();
        write_store(folder.path(), site);
        let chunk = Store::open(folder.path()).and_then(|store| store.read(0, &VARIANTS));
        Site { name: site.into(), table: table(site), chunk: chunk.expect("it was just written") }
    })
});

/// Much of what is fuzzed syncs its files, which is free in memory.
pub fn scratch_root() -> PathBuf {
    Some(PathBuf::from("/dev/shm")).filter(|shm| shm.is_dir()).unwrap_or_else(std::env::temp_dir)
}

pub fn scratch() -> TempDir {
    tempfile::tempdir_in(scratch_root()).expect("a temporary folder")
}

pub fn site_set() -> SiteSet {
    SITES.into_iter().map(SiteName::from).collect()
}

pub fn people() -> Vec<String> {
    (0..PEOPLE).map(|person| person.to_string()).collect()
}

pub fn variant_list() -> VariantList {
    let variant =
        |position| Variant { chromosome: "1", position, id: ".", reference: "A", alternate: "G" };
    VARIANTS.into_iter().map(variant).collect()
}

pub fn random(what: &str, site: &str, number: usize) -> u16 {
    Digest::of(what, &(site, number)).0[0].into()
}

fn is_case(site: &str, person: usize) -> bool {
    random("disease", site, person) < 80
}

pub fn phenotypes(site: &str) -> String {
    let mut text = "IID\tdisease\theight\tage\tsex\tbatch\n".to_owned();
    for person in 0..PEOPLE {
        let [height, age, batch] =
            ["height", "age", "batch"].map(|column| random(column, site, person));
        let age = if person % 9 == 8 { "NA".into() } else { age.to_string() };
        let (disease, sex) = (u8::from(is_case(site, person)), ["f", "m"][person % 2]);
        writeln!(text, "{person}\t{disease}\t{height}\t{age}\t{sex}\tb{}", batch % 3)
            .expect("memory");
    }
    text
}

/// As REGENIE's step 1 writes them.
pub fn predictions(site: &str) -> String {
    let ids: String = (0..PEOPLE).map(|person| format!(" {person}_{person}")).collect();
    let line = |chromosome: u8| {
        let value =
            |person| f64::from(random(&format!("offset {chromosome}"), site, person)) / 999.0;
        (0..PEOPLE)
            .fold(format!("\n{chromosome}"), |line, person| format!("{line} {}", value(person)))
    };
    format!("FID_IID{ids}{}{}\n", line(1), line(23))
}

fn table(site: &str) -> PhenotypeTable {
    PhenotypeTable::parse("phenotypes.tsv", phenotypes(site).as_bytes())
        .expect("the table is sound")
}

pub fn identity(name: &str) -> Identity {
    Identity::from_seed(Digest::of("identity", name).0)
}

pub fn charter() -> Charter {
    let member = |name| Member::new(name, identity(name).public());
    Charter {
        name: "fuzzed".into(),
        groups: vec![site_set()],
        rules: DisclosureThresholds {
            min_carriers: 6,
            min_difference: 6,
            ..DisclosureThresholds::default()
        },
        sites: SITES.map(member).into(),
        analysts: vec![member("analyst")],
        coordinators: vec![Coordinator::new("hub", "memory", identity("hub").public())],
        custodian: None,
    }
}

/// Hard calls, fractions with gaps, a sparse variant, reals, a separated variant and an absent one.
pub fn dosages(site: &str) -> [Option<Dosages>; 6] {
    let dense = |denominator, code: &dyn Fn(usize, u16) -> u16| {
        let codes =
            (0..PEOPLE).map(|person| code(person, random("dosage", site, person))).collect();
        Some(Dosages::Dense { codes, denominator })
    };
    let reals = (0..PEOPLE).map(|person| f64::from(random("real", site, person)).sqrt() / 8.0);
    [
        dense(1, &|_, random| random % 3),
        dense(255, &|person, random| [MISSING, 0, 255, 0, random, 2 * random][person % 6]),
        dense(1, &|person, _| u16::from(person % 20 == 0)),
        Some(Dosages::Float(reals.collect())),
        dense(1, &|person, random| u16::from(is_case(site, person)) * (random % 2)),
        dense(1, &|_, random| random / 100).filter(|_| site != "c"),
    ]
}

pub fn new_store(folder: &Path) -> StoreWriter {
    let list = variant_list();
    StoreWriter::create(folder, list.digest(), list.len(), people(), Shard::WHOLE)
        .expect("room for it")
}

pub fn write_store(folder: &Path, site: &str) {
    let store = new_store(folder);
    store.put_chunk(0, dosages(site)).and_then(|()| store.finish()).expect("the store is sound");
}

/// The real kernels, without a link.
pub struct Worker<'a> {
    pub chunk: &'a Chunk,
    pub prepared: PreparedDesign,
    pub done: Vec<Task>,
}

impl Workers for Worker<'_> {
    async fn run(&mut self, tasks: Vec<Task>) -> Vec<Partials> {
        let work: Vec<_> = tasks.iter().map(|task| (&self.prepared, task)).collect();
        let partials = cofit_kernels::run(self.chunk, &work, &mut Scratch::default());
        self.done.extend(tasks);
        match partials {
            Ok(partials) => partials,
            Err(_) => std::future::pending().await,
        }
    }
}
