//! The data that every schedule uses: fourteen small sites, their files, and the expected fits.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use cofit_core::{
    CHUNK_VARIANTS, Coding, Digest, DisclosureThresholds, Family, ModelOptions, NamedVariant,
    SiteName, SiteSet, VariantIndex,
};
use cofit_genotypes::{Dosages, Shard, StoreWriter, Variant, VariantList};
use cofit_masking::Identity;
use cofit_protocol::{BATCH_VARIANTS, Charter, Coordinator, Member};
use fastrand::Rng;
use tempfile::TempDir;

use crate::earlier_release::{EarlierRelease, KEYS};
use crate::pooled::{self, Sample};
use crate::{lock, site_pcs};

pub(crate) const SITES: [&str; 14] =
    ["a", "b", "c", "d", "e", "f", JOINING_SITE, "h", "i", "j", "k", "l", "m", "n"];
/// The sites of the charter's first edition, in most schedules.
pub(crate) const FIRST_SITES: &[&str] = SITES.split_at(6).0;
pub(crate) const JOINING_SITE: &str = "g";
pub(crate) const NEW_ANALYST: &str = "newcomer";
pub(crate) const MIN_CARRIERS: u32 = 6;
pub(crate) const COORDINATORS: [&str; 2] = ["east", "west"];
pub(crate) const UNSCANNED_VARIANT: VariantIndex = 2;
/// Two variants that differ in only two people, where scans are conditional.
pub(crate) const TWINS: [VariantIndex; 2] = [0, 200];
/// The variants that conditional scans choose from.
const CONDITIONING: [VariantIndex; 4] = [TWINS[0], TWINS[1], 1, 3 * BATCH_VARIANTS];
const BATCHES: u32 = 24;
const DENOMINATOR: u16 = 1000;

/// Returns the variants that each scan selects. A few in each of many batches exercise the protocol
/// with little arithmetic.
pub(crate) fn scanned_variants() -> impl Iterator<Item = VariantIndex> {
    (0..BATCHES).flat_map(|batch| [0, 1, 200, 300].map(|offset| batch * BATCH_VARIANTS + offset))
}

/// The sites' genotypes and phenotypes in a temporary folder, with the pooled fit of each variant.
///
/// Many schedules can share it.
pub struct Dataset {
    files: TempDir,
    pub(crate) list: VariantList,
    /// Whether some variants affect height. Every scan is then genome-wide, and tests heterogeneity.
    pub(crate) has_loci: bool,
    /// Whether all variants affect height. Every scan is then genome-wide, with polygenic offsets.
    pub(crate) is_polygenic: bool,
    /// Whether each scan of the disease is a Cox regression, with height as the time.
    pub(crate) has_cox_models: bool,
    /// Whether each scan of the disease falls back on Firth's penalty, and not on log-F.
    pub(crate) has_firth: bool,
    pub(crate) earlier_release: EarlierRelease,
    pub(crate) samples: BTreeMap<SiteName, Vec<Sample>>,
    /// Whether scans have dominant and recessive codings, and frequencies in cases.
    has_model_options: bool,
    /// Whether every scan conditions on a variant, in place of age.
    is_conditional: bool,
    /// What each site's first PC leaves of its samples, with and without its first person. If this is not
    /// empty, every scan is of height and has that PC.
    adjusted: BTreeMap<SiteName, [Vec<Sample>; 2]>,
    /// Beta and its standard error, for each fit that a checker has asked for.
    expected_fits: Mutex<BTreeMap<Fit, Option<(f64, f64)>>>,
}

/// A cohort, whether the model is logistic, the number of a coding, any conditioning variant, and a variant.
type Fit = (Cohort, bool, u8, Option<VariantIndex>, VariantIndex);

/// Says which variants affect height.
#[derive(PartialEq)]
enum Genetics {
    None,
    /// None do, and there are [`TWINS`].
    Twins,
    /// None do, and each site's last sample has an event before anybody leaves, so that all are analysed.
    EarlyEvents,
    Loci,
    Polygenic,
}

/// The people of some sites.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Cohort {
    pub sites: SiteSet,
    /// Whether the first person of the first site has withdrawn.
    pub has_withdrawal: bool,
}

/// Returns a node's or an analyst's first key.
pub(crate) fn identity(name: &str) -> Identity {
    let derived = || Identity::from_seed(Digest::of("simulated key", name).0);
    KEYS.get(name).cloned().unwrap_or_else(derived)
}

fn site_set(sites: &[&str]) -> SiteSet {
    sites.iter().map(|&site| site.into()).collect()
}

/// Makes a temporary folder, in memory if possible, because the sites often sync their files.
pub(crate) fn scratch() -> TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).expect("a scratch directory")
}

impl Dataset {
    /// Generates the data, which is the same every time.
    ///
    /// # Panics
    ///
    /// Panics if the temporary folder cannot be written.
    pub fn new() -> Arc<Self> {
        Self::generate(Genetics::None).into()
    }

    /// Is like [`Self::new`], for scans that mix the codings and ask for frequencies in cases.
    pub fn with_model_options() -> Arc<Self> {
        Arc::new(Self { has_model_options: true, ..Self::generate(Genetics::None) })
    }

    /// Is like [`Self::new`], for scans in which each site adjusts for its first principal component.
    pub fn with_site_pcs() -> Arc<Self> {
        let dataset = Arc::into_inner(Self::new()).unwrap_or_else(|| unreachable!("it is new"));
        let adjust = |(site, all): (&SiteName, &Vec<Sample>)| {
            (site.clone(), [0, 1].map(|withdrawn| site_pcs::adjusted(&all[withdrawn..])))
        };
        Arc::new(Self { adjusted: dataset.samples.iter().map(adjust).collect(), ..dataset })
    }

    /// Is like [`Self::new`], for scans of the time until the disease.
    pub fn with_cox_models() -> Arc<Self> {
        Arc::new(Self { has_cox_models: true, ..Self::generate(Genetics::EarlyEvents) })
    }

    /// Is like [`Self::new`], for scans with Firth's fit. Only that defers a separated variant to a later job.
    pub fn with_firth() -> Arc<Self> {
        Arc::new(Self { has_firth: true, ..Arc::into_inner(Self::new()).expect("it is new") })
    }

    /// Is like [`Self::new`], for scans that condition on a variant.
    pub fn with_conditioning() -> Arc<Self> {
        Self::generate(Genetics::Twins).into()
    }

    /// Returns any conditioning variant of a scan, given a random number.
    pub(crate) fn conditioning(&self, random: u128) -> Option<NamedVariant> {
        let variant = CONDITIONING[random as usize % CONDITIONING.len()];
        let name = self.list.get(variant).positional_id();
        self.is_conditional.then_some(NamedVariant { variant, name })
    }

    pub(crate) fn has_site_pcs(&self) -> bool {
        !self.adjusted.is_empty()
    }

    /// Returns the options of a scan, given a random number.
    pub(crate) fn model_options(&self, family: Family, random: u128) -> ModelOptions {
        let codings = [Coding::Additive, Coding::Dominant, Coding::Recessive];
        let options = ModelOptions {
            coding: codings[(random % 3) as usize],
            case_frequencies: family == Family::Logistic,
            ..ModelOptions::default()
        };
        if self.has_model_options { options } else { ModelOptions::default() }
    }

    /// Does what [`Dataset::new`] does, with three loci for height. One has no effect at the third site.
    ///
    /// # Panics
    ///
    /// Panics if the temporary folder cannot be written.
    pub fn with_loci() -> Arc<Self> {
        Self::generate(Genetics::Loci).into()
    }

    /// Does what [`Dataset::new`] does, with larger sites and a height that every variant affects.
    ///
    /// # Panics
    ///
    /// Panics if the temporary folder cannot be written.
    pub fn polygenic() -> Arc<Self> {
        Self::generate(Genetics::Polygenic).into()
    }

    fn generate(genetics: Genetics) -> Self {
        let (has_loci, is_polygenic) =
            (genetics == Genetics::Loci, genetics == Genetics::Polygenic);
        let fewest_people = if is_polygenic { 410 } else { 50 };
        let mut rng = Rng::with_seed(0);
        let variant = |number: u32| Variant {
            chromosome: if is_polygenic && number > BATCHES * BATCH_VARIANTS / 2 {
                "2"
            } else {
                "1"
            },
            position: if has_loci { 1000 * number } else { number },
            id: ".",
            reference: "A",
            alternate: "C",
        };
        let cohort = |(index, &site): (usize, &&str)| {
            let mut samples =
                Vec::from_iter((0..fewest_people + 6 * index).map(|_| draw_sample(&mut rng)));
            for batch in [2, 10, 18].into_iter().filter(|&batch| has_loci && batch != index as u32)
            {
                let variant = batch * BATCH_VARIANTS;
                samples.iter_mut().for_each(|it| it.height += 0.4 * it.dosages[&variant]);
            }
            for sample in samples.iter_mut().filter(|_| is_polygenic) {
                sample.height += 0.1 * sample.dosages.values().sum::<f64>();
            }
            if let Some(last) = samples.last_mut().filter(|_| genetics == Genetics::EarlyEvents) {
                (last.disease, last.height) = (1.0, 0.0);
            }
            if genetics == Genetics::Twins {
                let differing = usize::from(matches!(site, "b" | "e"));
                for sample in &mut samples[differing..] {
                    sample.dosages.insert(TWINS[1], sample.dosages[&TWINS[0]]);
                }
            }
            (SiteName::from(site), samples)
        };
        let dataset = Self {
            files: scratch(),
            has_loci,
            is_polygenic,
            list: (1..=BATCHES * BATCH_VARIANTS).map(variant).collect(),
            earlier_release: EarlierRelease::load(),
            samples: SITES.iter().enumerate().map(cohort).collect(),
            has_model_options: false,
            has_cox_models: false,
            has_firth: false,
            is_conditional: genetics == Genetics::Twins,
            adjusted: BTreeMap::new(),
            expected_fits: Mutex::default(),
        };
        for (site, samples) in &dataset.samples {
            dataset.write_files(site.as_str(), samples);
        }
        let mut wrong = dataset.samples[&"a".into()].clone();
        wrong[0].dosages.values_mut().for_each(|dosage| *dosage = 2.0 - *dosage);
        dataset.write_store(&dataset.store("wrong"), &wrong);
        dataset
    }

    pub(crate) fn has_genome_wide_scans(&self) -> bool {
        self.has_loci || self.is_polygenic
    }

    pub(crate) fn people(&self, cohort: &Cohort) -> impl Iterator<Item = &Sample> {
        cohort.sites.iter().flat_map(|site| &self.samples[site]).skip(cohort.has_withdrawal.into())
    }

    pub(crate) fn expected_fit(
        &self,
        cohort: &Cohort,
        family: Family,
        coding: Coding,
        given: Option<VariantIndex>,
        variant: VariantIndex,
    ) -> Option<(f64, f64)> {
        let is_logistic = family == Family::Logistic;
        let adjusted = |(index, site): (usize, &SiteName)| {
            &self.adjusted[site][usize::from(index == 0 && cohort.has_withdrawal)][..]
        };
        let fit = || match (self.has_site_pcs(), given) {
            _ if self.has_cox_models && is_logistic => {
                let mut sites = Vec::from_iter(cohort.sites.iter().map(|it| &self.samples[it][..]));
                sites[0] = &sites[0][cohort.has_withdrawal.into()..];
                crate::cox::fit(&sites, variant)
            }
            (false, Some(given)) => {
                let conditioned = |it: &Sample| Sample {
                    age: it.dosages[&given],
                    dosages: [(variant, it.dosages[&variant])].into(),
                    ..*it
                };
                let people = Vec::from_iter(self.people(cohort).map(conditioned));
                pooled::fit(&Vec::from_iter(&people), variant, coding, is_logistic)
            }
            (true, _) => site_pcs::fit(
                &Vec::from_iter(cohort.sites.iter().enumerate().map(adjusted)),
                variant,
            ),
            (false, None) => {
                pooled::fit(&Vec::from_iter(self.people(cohort)), variant, coding, is_logistic)
            }
        };
        *lock(&self.expected_fits)
            .entry((cohort.clone(), is_logistic, coding as u8, given, variant))
            .or_insert_with(fit)
    }

    /// Returns the first beta and standard error that any schedule has `observed` for this fit.
    pub(crate) fn first_observed(
        &self,
        (cohort, family, variant): (&Cohort, Family, VariantIndex),
        observed: (f64, f64),
    ) -> Option<(f64, f64)> {
        let fit = (cohort.clone(), family == Family::Logistic, 0, None, variant);
        *lock(&self.expected_fits).entry(fit).or_insert(Some(observed))
    }

    /// Returns a charter with groups of three `sites`, of which the last also takes any remainder.
    pub(crate) fn charter(&self, sites: &[&str], coordinators: usize) -> Charter {
        let (first_groups, last_group) = sites.split_at(sites.len() / 3 * 3 - 3);
        let member = |&name: &&str| Member::new(name, identity(name).public());
        let coordinator = |&name: &&str| Coordinator {
            name: name.into(),
            address: name.into(),
            former_keys: Vec::new(),
            key: identity(name).public(),
        };
        Charter {
            name: "simulated".into(),
            registered: Vec::new(),
            scores: Vec::new(),
            approvers: vec!["analyst".into()],
            groups: first_groups.chunks(3).chain([last_group]).map(site_set).collect(),
            rules: DisclosureThresholds {
                min_carriers: MIN_CARRIERS,
                min_group_size: 3,
                require_site_intercepts: false,
                ..DisclosureThresholds::default()
            },
            sites: sites.iter().map(member).collect(),
            analysts: vec![member(&"analyst")],
            coordinators: COORDINATORS[..coordinators].iter().map(coordinator).collect(),
            custodian: None,
        }
    }

    pub(crate) fn store(&self, site: &str) -> PathBuf {
        self.files.path().join(site)
    }

    pub(crate) fn phenotypes(&self, site: &str) -> PathBuf {
        self.store(site).with_extension("tsv")
    }

    fn write_files(&self, site: &str, samples: &[Sample]) {
        let mut table = String::from("IID\tdisease\theight\tage\n");
        for (id, Sample { disease, height, age, .. }) in samples.iter().enumerate() {
            writeln!(table, "{id}\t{disease}\t{height}\t{age}")
                .expect("writing to a string cannot fail");
        }
        std::fs::write(self.phenotypes(site), table).expect("scratch is writable");
        self.write_store(&self.store(site), samples);
    }

    fn write_store(&self, path: &Path, samples: &[Sample]) {
        let ids = (0..samples.len()).map(|id| id.to_string()).collect();
        let writer =
            StoreWriter::create(path, self.list.digest(), self.list.len(), ids, Shard::WHOLE);
        let writer = writer.expect("scratch is writable");
        let dosages = |variant| {
            let code = |sample: &Sample| {
                Some((sample.dosages.get(&variant)? * f64::from(DENOMINATOR)).round() as u16)
            };
            Some(Dosages::Dense {
                codes: samples.iter().map(code).collect::<Option<_>>()?,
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

/// Returns whether only cases carry the variant.
pub(crate) fn is_separated(variant: VariantIndex) -> bool {
    variant % (4 * BATCH_VARIANTS) == 300
}

/// Draws a sample with three kinds of variant: common ones, rare ones that a reduced site set may
/// not fit, and ones that only cases carry, which need a penalised fit. Firth's is deferred.
fn draw_sample(rng: &mut Rng) -> Sample {
    let (age, is_case) = (rng.f64(), rng.f64() < 0.4);
    let mut dosage =
        |variant: VariantIndex| match (variant / BATCH_VARIANTS % 4, variant % BATCH_VARIANTS) {
            _ if is_separated(variant) => f64::from(u8::from(is_case && rng.f64() < 0.3)),
            (1, 300) => f64::from(u8::from(rng.f64() < 0.03)),
            _ => f64::from(rng.u16(..=2 * DENOMINATOR)) / f64::from(DENOMINATOR),
        };
    let dosages = scanned_variants().map(|variant| (variant, dosage(variant))).collect();
    Sample { disease: f64::from(u8::from(is_case)), height: age + rng.f64(), age, dosages }
}
