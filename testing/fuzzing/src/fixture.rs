//! The valid data of a tiny consortium, which the targets mutate.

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

pub(crate) const SITES: [&str; 3] = ["a", "b", "c"];
pub(crate) const SAMPLES_PER_SITE: usize = 100;
pub(crate) const VARIANTS: [VariantIndex; 6] = [0, 1, 2, 3, 4, 5];

pub(crate) struct Site {
    pub name: SiteName,
    pub table: PhenotypeTable,
    pub chunk: Chunk,
}

pub(crate) static CONSORTIUM: LazyLock<[Site; 3]> = LazyLock::new(|| {
    SITES.map(|site| {
        let folder = scratch();
        write_store(folder.path(), site);
        let chunk = Store::open(folder.path()).and_then(|store| store.read(0, &VARIANTS));
        Site { name: site.into(), table: table(site), chunk: chunk.expect("it was just written") }
    })
});

/// Returns a folder in memory if there is one, because much of the fuzzed code syncs its files.
pub(crate) fn scratch_root() -> PathBuf {
    Some(PathBuf::from("/dev/shm")).filter(|shm| shm.is_dir()).unwrap_or_else(std::env::temp_dir)
}

/// Makes a temporary folder, in memory if possible.
///
/// # Panics
///
/// Panics if the folder cannot be created.
pub(crate) fn scratch() -> TempDir {
    tempfile::tempdir_in(scratch_root()).expect("a temporary folder")
}

pub(crate) fn site_set() -> SiteSet {
    SITES.into_iter().map(SiteName::from).collect()
}

pub(crate) fn sample_ids() -> Vec<String> {
    (0..SAMPLES_PER_SITE).map(|sample| sample.to_string()).collect()
}

pub(crate) fn variant_list() -> VariantList {
    let variant =
        |position| Variant { chromosome: "1", position, id: ".", reference: "A", alternate: "G" };
    VARIANTS.into_iter().map(variant).collect()
}

pub(crate) fn random(what: &str, site: &str, number: usize) -> u16 {
    Digest::of(what, &(site, number)).0[0].into()
}

fn is_case(site: &str, sample: usize) -> bool {
    random("disease", site, sample) < 80
}

pub(crate) fn phenotypes(site: &str) -> String {
    let mut text = "IID\tdisease\theight\tage\tsex\tbatch\n".to_owned();
    for sample in 0..SAMPLES_PER_SITE {
        let [height, age, batch] =
            ["height", "age", "batch"].map(|column| random(column, site, sample));
        let age = if sample % 9 == 8 { "NA".into() } else { age.to_string() };
        let (disease, sex) = (u8::from(is_case(site, sample)), ["f", "m"][sample % 2]);
        writeln!(text, "{sample}\t{disease}\t{height}\t{age}\t{sex}\tb{}", batch % 3)
            .expect("an operation in memory cannot fail");
    }
    text
}

/// Returns a site's polygenic predictions, in the format of REGENIE's step 1.
pub(crate) fn predictions(site: &str) -> String {
    let ids: String = (0..SAMPLES_PER_SITE).map(|sample| format!(" {sample}_{sample}")).collect();
    let line = |chromosome: u8| {
        let value =
            |sample| f64::from(random(&format!("offset {chromosome}"), site, sample)) / 999.0;
        (0..SAMPLES_PER_SITE)
            .fold(format!("\n{chromosome}"), |line, sample| format!("{line} {}", value(sample)))
    };
    format!("FID_IID{ids}{}{}\n", line(1), line(23))
}

fn table(site: &str) -> PhenotypeTable {
    PhenotypeTable::parse("phenotypes.tsv", phenotypes(site).as_bytes())
        .expect("the table is valid")
}

pub(crate) fn identity(name: &str) -> Identity {
    Identity::from_seed(Digest::of("identity", name).0)
}

pub(crate) fn charter() -> Charter {
    let member = |name| Member::new(name, identity(name).public());
    Charter {
        name: "fuzzed".into(),
        registered: Vec::new(),
        scores: Vec::new(),
        approvers: vec!["analyst".into()],
        groups: vec![site_set()],
        rules: DisclosureThresholds { min_carriers: 6, ..DisclosureThresholds::default() },
        sites: SITES.map(member).into(),
        analysts: vec![member("analyst")],
        coordinators: vec![Coordinator::new("hub", "memory", identity("hub").public())],
        custodian: None,
    }
}

/// Returns six variants: hard calls, fractions with missing values, a sparse variant, floats, one
/// that only cases carry, and one that site c lacks.
pub(crate) fn dosages(site: &str) -> [Option<Dosages>; 6] {
    let dense = |denominator, code: &dyn Fn(usize, u16) -> u16| {
        let codes = (0..SAMPLES_PER_SITE)
            .map(|sample| code(sample, random("dosage", site, sample)))
            .collect();
        Some(Dosages::Dense { codes, denominator })
    };
    let floats =
        (0..SAMPLES_PER_SITE).map(|sample| f64::from(random("real", site, sample)).sqrt() / 8.0);
    [
        dense(1, &|_, random| random % 3),
        dense(255, &|sample, random| [MISSING, 0, 255, 0, random, 2 * random][sample % 6]),
        dense(1, &|sample, _| u16::from(sample % 20 == 0)),
        Some(Dosages::Float(floats.collect())),
        dense(1, &|sample, random| u16::from(is_case(site, sample)) * (random % 2)),
        dense(1, &|_, random| random / 100).filter(|_| site != "c"),
    ]
}

pub(crate) fn new_store(folder: &Path) -> StoreWriter {
    let list = variant_list();
    StoreWriter::create(folder, list.digest(), list.len(), sample_ids(), Shard::WHOLE)
        .expect("the temporary folder is writable")
}

pub(crate) fn write_store(folder: &Path, site: &str) {
    let store = new_store(folder);
    store.put_chunk(0, dosages(site)).and_then(|()| store.finish()).expect("the store is valid");
}

/// Runs tasks through the real kernels, without a link, and records them.
pub(crate) struct Worker<'a> {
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
