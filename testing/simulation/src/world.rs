//! What every schedule starts from: six small sites, their files, and the right answers.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cofit_core::{
    CHUNK_VARIANTS, Digest, DisclosureThresholds, Family, SiteName, SiteSet, VariantIndex,
};
use cofit_genotypes::{Dosages, Shard, StoreWriter, Variant, VariantList};
use cofit_masking::Identity;
use cofit_protocol::{BATCH_VARIANTS, Charter, Coordinator, Member};
use fastrand::Rng;
use tempfile::TempDir;

use crate::pooled::{self, Person};

pub const SITES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
pub const COORDINATORS: [&str; 2] = ["east", "west"];
const BATCHES: u32 = 24;
const DENOMINATOR: u16 = 1000;

/// Few variants in many batches: the protocol's work, without much arithmetic.
pub fn scanned_variants() -> impl Iterator<Item = VariantIndex> {
    (0..BATCHES).flat_map(|batch| [0, 1, 200, 300].map(|offset| batch * BATCH_VARIANTS + offset))
}

pub struct World {
    files: TempDir,
    pub list: VariantList,
    pub groups: Vec<SiteSet>,
    pub people: BTreeMap<SiteName, Vec<Person>>,
    /// Beta and its standard error, by site set, whether logistic, and variant.
    answers: BTreeMap<(SiteSet, bool, VariantIndex), (f64, f64)>,
}

pub fn identity(name: &str) -> Identity {
    Identity::from_seed(Digest::of("simulated key", name).0)
}

/// In memory where there is such a place, since sites sync their files.
pub fn scratch() -> TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).expect("a scratch directory")
}

impl World {
    pub fn new() -> Arc<Self> {
        let mut rng = Rng::with_seed(0);
        let variant = |position| Variant {
            chromosome: "1",
            position,
            id: ".",
            reference: "A",
            alternate: "C",
        };
        let cohort = |(index, &site): (usize, &&str)| {
            (SiteName::from(site), (0..50 + 6 * index).map(|_| draw_person(&mut rng)).collect())
        };
        let mut world = Self {
            files: scratch(),
            list: (1..=BATCHES * BATCH_VARIANTS).map(variant).collect(),
            groups: SITES
                .chunks(3)
                .map(|group| group.iter().map(|&site| site.into()).collect())
                .collect(),
            people: SITES.iter().enumerate().map(cohort).collect(),
            answers: BTreeMap::new(),
        };
        for (site, people) in &world.people {
            world.write_files(site.as_str(), people);
        }
        let mut wrong = world.people[&"a".into()].clone();
        wrong[0].dosages.values_mut().for_each(|dosage| *dosage = 2.0 - *dosage);
        world.write_store(&world.store("wrong"), &wrong);

        for sites in world.groups.iter().cloned().chain([world.people.keys().cloned().collect()]) {
            let people: Vec<_> = sites.iter().flat_map(|site| &world.people[site]).collect();
            for (variant, is_logistic) in scanned_variants().flat_map(|v| [(v, true), (v, false)]) {
                let fit = pooled::fit(&people, variant, is_logistic);
                world.answers.extend(fit.map(|fit| ((sites.clone(), is_logistic, variant), fit)));
            }
        }
        Arc::new(world)
    }

    pub fn answer(
        &self,
        sites: &SiteSet,
        family: Family,
        variant: VariantIndex,
    ) -> Option<(f64, f64)> {
        self.answers.get(&(sites.clone(), family == Family::Logistic, variant)).copied()
    }

    pub fn is_union_of_groups(&self, sites: &SiteSet) -> bool {
        let whole = self.groups.iter().filter(|group| group.is_subset(sites));
        !sites.is_empty() && whole.map(|group| group.len()).sum::<usize>() == sites.len()
    }

    pub fn charter(&self, coordinators: usize) -> Charter {
        let member = |&name: &&str| Member::new(name, identity(name).public());
        let coordinator = |&name: &&str| Coordinator {
            name: name.into(),
            address: name.into(),
            former_keys: Vec::new(),
            key: identity(name).public(),
        };
        Charter {
            name: "simulated".into(),
            groups: self.groups.clone(),
            rules: DisclosureThresholds {
                min_carriers: 6,
                require_site_intercepts: false,
                ..DisclosureThresholds::default()
            },
            sites: SITES.iter().map(member).collect(),
            analysts: vec![member(&"analyst")],
            coordinators: COORDINATORS[..coordinators].iter().map(coordinator).collect(),
            custodian: None,
        }
    }

    pub fn store(&self, site: &str) -> PathBuf {
        self.files.path().join(site)
    }

    pub fn phenotypes(&self, site: &str) -> PathBuf {
        self.store(site).with_extension("tsv")
    }

    fn write_files(&self, site: &str, people: &[Person]) {
        let mut table = String::from("IID\tdisease\theight\tage\n");
        for (id, Person { disease, height, age, .. }) in people.iter().enumerate() {
            writeln!(table, "{id}\t{disease}\t{height}\t{age}").expect("strings grow");
        }
        std::fs::write(self.phenotypes(site), table).expect("scratch is writable");
        self.write_store(&self.store(site), people);
    }

    fn write_store(&self, path: &Path, people: &[Person]) {
        let ids = (0..people.len()).map(|id| id.to_string()).collect();
        let writer =
            StoreWriter::create(path, self.list.digest(), self.list.len(), ids, Shard::WHOLE);
        let writer = writer.expect("scratch is writable");
        let dosages = |variant| {
            let code = |person: &Person| {
                Some((person.dosages.get(&variant)? * f64::from(DENOMINATOR)).round() as u16)
            };
            Some(Dosages::Dense {
                codes: people.iter().map(code).collect::<Option<_>>()?,
                denominator: DENOMINATOR,
            })
        };
        for chunk in 0..self.list.chunks() {
            let variants = chunk * CHUNK_VARIANTS..(chunk + 1) * CHUNK_VARIANTS;
            writer.put_chunk(chunk, variants.map(dosages)).expect("scratch is writable");
        }
        writer.finish().expect("scratch is writable");
    }
}

/// Common variants; rare ones, which a reduced set must leave; and ones that only cases carry,
/// which need Firth's fit and so go into hard batches.
fn draw_person(rng: &mut Rng) -> Person {
    let (age, is_case) = (rng.f64(), rng.f64() < 0.4);
    let mut dosage =
        |variant: VariantIndex| match (variant / BATCH_VARIANTS % 4, variant % BATCH_VARIANTS) {
            (0, 300) => f64::from(u8::from(is_case && rng.f64() < 0.3)),
            (1, 300) => f64::from(u8::from(rng.f64() < 0.03)),
            _ => f64::from(rng.u16(..=2 * DENOMINATOR)) / f64::from(DENOMINATOR),
        };
    let dosages = scanned_variants().map(|variant| (variant, dosage(variant))).collect();
    Person { disease: f64::from(u8::from(is_case)), height: age + rng.f64(), age, dosages }
}
