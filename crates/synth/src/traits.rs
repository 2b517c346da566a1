//! Draws traits from a liability model, which adds up a few causal variants, the covariates,
//! ancestry and logistic noise. Prevalences and means also differ by site.

use crate::dosages::{DosageSampler, ONE};
use crate::genome::{CarrierPattern, Genome};
use crate::random::{RandomStream, StreamPurpose};
use crate::samples::{ANCESTORS_PER_SAMPLE, OutputColumn, SiteSamples};

/// The name of the binary trait that every synthetic consortium has. About 10% of samples are
/// cases.
pub const DISEASE: &str = "disease";

/// The largest number of causal variants of one trait.
const MAX_CAUSAL_VARIANTS: u32 = 8;

/// The largest number of variants with a small effect on a polygenic trait. Up to this number there
/// is one for every [`VARIANTS_PER_SMALL_EFFECT`] variants.
const MAX_SMALL_EFFECTS: u32 = 1_000;
const VARIANTS_PER_SMALL_EFFECT: u32 = 24;

/// The standard deviation of the small effects, in units of liability. Tuned so that 620,000
/// samples give about the inflation of published studies of that size.
const SMALL_EFFECT_SD: f64 = 0.025;

/// The smallest expected number of missing values in a trait that has any. Sites refuse a scan that
/// leaves out only a few participants, so a trait lacks this many or none.
const MIN_MISSING_SAMPLES: f64 = 300.0;

/// The traits of the diverse preset whose odds are twenty times as high in one ancestry.
const TRAITS_OF_ONE_ANCESTRY: [&str; 3] = ["rare_disease", "rare01", "rare03"];
/// The traits of the diverse preset that every third site lacks.
const TRAITS_OF_SOME_SITES: [&str; 2] = ["rare02", "rare03"];

/// A hard trait has a small effect in every window of this many variants, up to [`MAX_HARD_EFFECTS`].
const VARIANTS_PER_HARD_EFFECT: u32 = 8;
const MAX_HARD_EFFECTS: u32 = 3_000;
/// The median standard deviation of those effects, whose distribution has heavy tails. Tuned so that the
/// traits are as inflated as the most polygenic ones in published studies of 620,000 samples.
const HARD_EFFECT_SD: f64 = 0.025;
/// The least and the greatest share of the samples that a hard trait lacks.
const HARD_MISSING_SHARES: (f64, f64) = (0.2, 0.6);
/// The hard traits that only one sex has, with that sex's code.
const TRAITS_OF_ONE_SEX: [(&str, f64); 6] = [
    ("common03", 0.0),
    ("common08", 1.0),
    ("common13", 0.0),
    ("common16", 0.0),
    ("rare03", 0.0),
    ("quant02", 1.0),
];

/// Endpoints are numbered from here, so that they do not depend on which other traits there are.
const FIRST_ENDPOINT_NUMBER: u32 = 1_000;

/// How a liability becomes a trait's value.
#[derive(Clone, Copy)]
enum TraitScale {
    Binary { prevalence: f64 },
    Quantitative { mean: f64, scale_factor: f64 },
}

/// The model of one trait, which is the same at every site.
pub(crate) struct TraitModel {
    pub name: String,
    /// Each causal variant's index, and its effect on the liability per minor allele.
    pub loci: Vec<(u32, f64)>,
    number: u32,
    scale: TraitScale,
    /// Each site's prevalence or mean, relative to the consortium's.
    site_factors: Vec<f64>,
    /// The probability that a sample's value is missing, at each site.
    missing: Vec<f64>,
    /// The code of the sex that has the trait, if only one does.
    only_sex: Option<f64>,
    /// The liability that one of the ancestries adds.
    ancestry_effect: f64,
    /// Whether every third site has no value at all.
    is_lacking_at_some_sites: bool,
}

/// Returns the three traits of every consortium. The presets have 27 more.
pub(crate) fn choose(seed: u64, genome: &Genome, sizes: &[u32]) -> Vec<TraitModel> {
    let binary = |prevalence| TraitScale::Binary { prevalence };
    let mut scales = vec![
        (DISEASE.to_string(), binary(0.1)),
        ("rare_disease".to_string(), binary(0.002)),
        ("height".to_string(), TraitScale::Quantitative { mean: 165.0, scale_factor: 4.5 }),
    ];
    if genome.preset.is_some() {
        let common = |k| binary(0.05 * libm::pow(10.0, f64::from(k - 1) / 16.0));
        let rare = |k| binary(0.002 + 0.0016 * f64::from(k));
        let quantitative = |k| {
            let scale_factor = libm::pow(10.0, f64::from(k - 2));
            TraitScale::Quantitative { mean: 12.0 * scale_factor, scale_factor }
        };
        scales.extend((1..=17).map(|k| (format!("common{k:02}"), common(k))));
        scales.extend((1..=5).map(|k| (format!("rare{k:02}"), rare(k))));
        scales.extend((1..=5).map(|k| (format!("quant{k:02}"), quantitative(k))));
    }
    models(seed, genome, sizes, scales.into_iter().zip(0..))
}

/// Returns a register's binary traits. Every third has 0.2% to 1% of cases, and the others 2% to 30%.
pub(crate) fn endpoints(seed: u64, genome: &Genome, sizes: &[u32], count: u32) -> Vec<TraitModel> {
    let scales = (1..=count).map(|k| {
        let number = FIRST_ENDPOINT_NUMBER + k;
        let (least, factor) = if k % 3 == 0 { (0.002, 5.0) } else { (0.02, 15.0) };
        let power = RandomStream::new(seed, StreamPurpose::Trait, &[number, 2]).unit();
        let scale = TraitScale::Binary { prevalence: least * libm::pow(factor, power) };
        ((format!("endpoint{k:04}"), scale), number)
    });
    models(seed, genome, sizes, scales)
}

/// Draws a model for each name and scale. Its number keys its random streams.
fn models(
    seed: u64,
    genome: &Genome,
    sizes: &[u32],
    scales: impl Iterator<Item = ((String, TraitScale), u32)>,
) -> Vec<TraitModel> {
    let total: f64 = sizes.iter().map(|&size| f64::from(size)).sum();
    let traits = scales.map(|((name, scale), number)| {
        let mut random = RandomStream::new(seed, StreamPurpose::Trait, &[number]);
        let mut site_factors: Vec<f64> = sizes.iter().map(|_| random.between(0.7, 1.3)).collect();
        let weighted: f64 = site_factors.iter().zip(sizes).map(|(f, &n)| f * f64::from(n)).sum();
        site_factors.iter_mut().for_each(|factor| *factor *= total / weighted);
        let mut loci = true_loci(&mut random, genome);
        let missing = random.between(0.02, 0.05).max(MIN_MISSING_SAMPLES / total);
        let missing = if missing > 0.15 { 0.0 } else { missing };
        if genome.is_diverse() {
            let spacing = VARIANTS_PER_SMALL_EFFECT.max(genome.variants() / MAX_SMALL_EFFECTS);
            let effect = |random: &mut RandomStream| SMALL_EFFECT_SD * random.normal();
            add_small_effects(&mut random, genome, spacing, effect, &mut loci);
        }
        let is_among = |names: &[&str]| genome.is_diverse() && names.contains(&name.as_str());
        let ancestry_effect = if is_among(&TRAITS_OF_ONE_ANCESTRY) { 3.0 } else { 0.5 };
        let is_lacking_at_some_sites = is_among(&TRAITS_OF_SOME_SITES);
        TraitModel {
            name,
            loci,
            number,
            scale,
            site_factors,
            missing: vec![missing; sizes.len()],
            only_sex: None,
            ancestry_effect,
            is_lacking_at_some_sites,
        }
    });
    traits.collect()
}

/// Returns a quantitative trait with a signal at each of the main loci of the first of the other `traits`. At every
/// second one its causal variant is the same, and at the others it is the nearest common one. Its first locus has both.
pub(crate) fn biomarker(traits: &[TraitModel], genome: &Genome) -> TraitModel {
    let (disease, mut loci) = (&traits[0], Vec::new());
    let is_common = |&index: &u32| {
        let variant = genome.variant(index);
        variant.carriers == CarrierPattern::Anyone && variant.frequency[0] > 0.05
    };
    for (number, &(index, effect)) in (0..MAX_CAUSAL_VARIANTS).zip(&disease.loci) {
        let around = (1..12).flat_map(|step| [index + step, index.wrapping_sub(step)]);
        let nearest = around.filter(|&it| it < genome.variants()).find(is_common);
        loci.extend((number % 2 == 0).then_some((index, effect)));
        loci.extend(nearest.filter(|_| number % 2 == 1 || number == 0).map(|it| (it, 0.4)));
    }
    TraitModel {
        name: "biomarker".into(),
        loci,
        number: traits.len() as u32,
        scale: TraitScale::Quantitative { mean: 10.0, scale_factor: 0.5 },
        site_factors: disease.site_factors.clone(),
        missing: disease.missing.clone(),
        ..*disease
    }
}

/// Chooses causal variants among the common ones, with effects of decreasing size.
fn true_loci(random: &mut RandomStream, genome: &Genome) -> Vec<(u32, f64)> {
    let wanted = (genome.variants() / 50).clamp(1, MAX_CAUSAL_VARIANTS) as usize;
    let mut loci: Vec<(u32, f64)> = vec![];
    for _ in 0..20 * wanted {
        let variant = genome.variant(random.below(genome.variants()));
        let usable = variant.carriers == CarrierPattern::Anyone && variant.frequency[0] > 0.02;
        if usable && loci.len() < wanted && loci.iter().all(|locus| locus.0 != variant.index) {
            let sign = if random.chance(0.7) { 1.0 } else { -1.0 };
            loci.push((variant.index, sign * 0.6 * libm::pow(0.8, loci.len() as f64)));
        }
    }
    loci
}

/// Makes a trait polygenic, with one small effect in every `spacing` variants.
fn add_small_effects(
    random: &mut RandomStream,
    genome: &Genome,
    spacing: u32,
    effect: impl Fn(&mut RandomStream) -> f64,
    loci: &mut Vec<(u32, f64)>,
) {
    for window in 0..genome.variants() / spacing {
        let index = window * spacing + random.below(spacing);
        let is_new = loci.iter().all(|locus| locus.0 != index);
        if is_new && genome.variant(index).carriers == CarrierPattern::Anyone {
            loci.push((index, effect(random)));
        }
    }
}

/// Draws `null_trait`, a quantitative trait that depends on ancestry and on no variant.
pub(crate) fn null_trait(seed: u64, site: u32, samples: &SiteSamples) -> OutputColumn {
    let mut random = RandomStream::new(seed, StreamPurpose::SiteColumns, &[site, 2]);
    let value = |sample: usize| {
        let shifts = samples.ancestry.iter().zip([0.0, 1.0, -0.7, 0.5]);
        let shift: f64 = shifts.map(|(counts, shift)| shift * f64::from(counts[sample])).sum();
        shift / ANCESTORS_PER_SAMPLE + random.normal()
    };
    let values = (0..samples.count()).map(value).collect();
    OutputColumn { name: "null_trait".into(), decimals: 3, values }
}

impl TraitModel {
    /// Makes the trait highly polygenic, and missing for many samples or for one sex.
    pub(crate) fn harden(&mut self, seed: u64, genome: &Genome) {
        let mut random = RandomStream::new(seed, StreamPurpose::Trait, &[self.number, 1]);
        let spacing = VARIANTS_PER_HARD_EFFECT.max(genome.variants() / MAX_HARD_EFFECTS);
        let effect = |random: &mut RandomStream| {
            HARD_EFFECT_SD * libm::exp(0.6 * random.normal()) * random.normal()
        };
        add_small_effects(&mut random, genome, spacing, effect, &mut self.loci);
        self.only_sex = TRAITS_OF_ONE_SEX.iter().find(|it| it.0 == self.name).map(|it| it.1);
        // A trait of one sex lacks half of the samples already, and keeps its usual missing values.
        if self.only_sex.is_none() {
            let share = random.between(HARD_MISSING_SHARES.0, HARD_MISSING_SHARES.1);
            self.missing.fill_with(|| share * random.between(0.7, 1.3));
        }
    }

    /// Returns the size of one unit of liability on the trait's own scale.
    pub(crate) fn unit(&self) -> f64 {
        match self.scale {
            TraitScale::Binary { .. } => 1.0,
            TraitScale::Quantitative { scale_factor, .. } => scale_factor,
        }
    }

    /// Draws the value of every sample at one site, with none missing.
    pub(crate) fn values(
        &self,
        seed: u64,
        genome: &Genome,
        site: u32,
        samples: &SiteSamples,
    ) -> Vec<f64> {
        let mut random =
            RandomStream::new(seed, StreamPurpose::TraitAtSite, &[self.number, site, 0]);
        let (age, sex) = (&samples.covariates[0].values, &samples.covariates[1].values);
        let (per_year, per_sex) = match self.scale {
            TraitScale::Binary { .. } => (0.035, 0.3),
            TraitScale::Quantitative { .. } => (-0.02, 2.5),
        };
        let ancestry = &samples.ancestry[1 + self.number as usize % 3];
        let mut liability: Vec<f64> = (0..samples.count())
            .map(|i| {
                let known = per_year * (age[i] - 55.0) + per_sex * sex[i];
                let share = f64::from(ancestry[i]) / ANCESTORS_PER_SAMPLE;
                known + self.ancestry_effect * share + random.logistic()
            })
            .collect();
        if let Some(batch) = samples.covariates.iter().find(|column| column.name == "batch") {
            let shifts: [f64; 16] = std::array::from_fn(|_| 0.2 * random.normal());
            liability.iter_mut().zip(&batch.values).for_each(|(x, &b)| *x += shifts[b as usize]);
        }
        let mut codes = vec![];
        for &(index, effect) in &self.loci {
            DosageSampler::new(seed, site, &genome.variant(index))
                .without_errors()
                .fill(samples, &mut codes);
            for (sum, &code) in liability.iter_mut().zip(&codes) {
                *sum += effect * f64::from(code / ONE);
            }
        }
        let factor = self.site_factors[site as usize];
        match self.scale {
            TraitScale::Quantitative { mean, scale_factor } => {
                liability.iter().map(|x| mean + scale_factor * (x + factor - 1.0)).collect()
            }
            TraitScale::Binary { prevalence } => {
                let cases = prevalence * factor * samples.count() as f64 + random.unit();
                highest(&liability, cases as usize)
            }
        }
    }

    /// Turns `values` into a column of the phenotype file, making some of them missing.
    pub(crate) fn column(
        &self,
        seed: u64,
        site: u32,
        samples: &SiteSamples,
        mut values: Vec<f64>,
    ) -> OutputColumn {
        let mut random =
            RandomStream::new(seed, StreamPurpose::TraitAtSite, &[self.number, site, 1]);
        for (value, &sex) in values.iter_mut().zip(&samples.covariates[1].values) {
            if random.chance(self.missing[site as usize])
                || self.only_sex.is_some_and(|only| only != sex)
            {
                *value = f64::NAN;
            }
        }
        if self.is_lacking_at_some_sites && site % 3 == 2 {
            values.fill(f64::NAN);
        }
        let decimals = if matches!(self.scale, TraitScale::Binary { .. }) { 0 } else { 3 };
        OutputColumn { name: self.name.clone(), decimals, values }
    }
}

/// Returns one for the `count` highest liabilities and zero for the rest. The noise is logistic, so
/// this is a logistic model whose intercept is set to give that many cases.
fn highest(liability: &[f64], count: usize) -> Vec<f64> {
    let mut ranked = liability.to_vec();
    let cut = count.min(ranked.len() - 1);
    let (_, &mut highest_control, _) = ranked.select_nth_unstable_by(cut, |a, b| b.total_cmp(a));
    liability.iter().map(|&x| f64::from(x > highest_control)).collect()
}
