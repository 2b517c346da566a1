//! Traits: a few true loci, the covariates, ancestry, the site, and noise.

use crate::dosages::{Draw, ONE};
use crate::genome::{Carriers, Genome};
use crate::people::{Column, FOREBEARS, People};
use crate::random::{Purpose, Random};

/// The trait with 10% cases.
pub const DISEASE: &str = "disease";

const MOST_LOCI: u32 = 8;

/// Sites refuse a scan that leaves out only a few people, so a trait lacks this many or none.
const FEWEST_MISSING: f64 = 300.0;

#[derive(Clone, Copy)]
enum Scale {
    Binary { prevalence: f64 },
    Quantitative { mean: f64, spread: f64 },
}

pub struct Trait {
    pub name: String,
    /// Each true locus, and its effect on the liability per minor allele.
    pub loci: Vec<(u32, f64)>,
    number: u32,
    scale: Scale,
    /// Each site's prevalence or mean, relative to the consortium's.
    site_factors: Vec<f64>,
    missing: f64,
}

/// The three traits of every consortium, and with `week` the 27 more that make up a week's scans.
pub fn choose(seed: u64, genome: &Genome, sizes: &[u32], week: bool) -> Vec<Trait> {
    let binary = |prevalence| Scale::Binary { prevalence };
    let mut scales = vec![
        (DISEASE.to_string(), binary(0.1)),
        ("rare_disease".to_string(), binary(0.002)),
        ("height".to_string(), Scale::Quantitative { mean: 165.0, spread: 4.5 }),
    ];
    if week {
        let common = |k| binary(0.05 * libm::pow(10.0, f64::from(k - 1) / 16.0));
        let rare = |k| binary(0.002 + 0.0016 * f64::from(k));
        let quantitative = |k| {
            let spread = libm::pow(10.0, f64::from(k - 2));
            Scale::Quantitative { mean: 12.0 * spread, spread }
        };
        scales.extend((1..=17).map(|k| (format!("common{k:02}"), common(k))));
        scales.extend((1..=5).map(|k| (format!("rare{k:02}"), rare(k))));
        scales.extend((1..=5).map(|k| (format!("quant{k:02}"), quantitative(k))));
    }
    let total: f64 = sizes.iter().map(|&size| f64::from(size)).sum();
    let traits = scales.into_iter().zip(0..).map(|((name, scale), number)| {
        let mut random = Random::new(seed, Purpose::Trait, &[number]);
        let mut site_factors: Vec<f64> = sizes.iter().map(|_| random.between(0.7, 1.3)).collect();
        let weighted: f64 = site_factors.iter().zip(sizes).map(|(f, &n)| f * f64::from(n)).sum();
        site_factors.iter_mut().for_each(|factor| *factor *= total / weighted);
        let loci = true_loci(&mut random, genome);
        let missing = random.between(0.02, 0.05).max(FEWEST_MISSING / total);
        let missing = if missing > 0.15 { 0.0 } else { missing };
        Trait { name, loci, number, scale, site_factors, missing }
    });
    traits.collect()
}

fn true_loci(random: &mut Random, genome: &Genome) -> Vec<(u32, f64)> {
    let wanted = (genome.variants() / 50).clamp(1, MOST_LOCI) as usize;
    let mut loci: Vec<(u32, f64)> = vec![];
    for _ in 0..20 * wanted {
        let variant = genome.variant(random.below(genome.variants()));
        let usable = variant.carriers == Carriers::Anyone && variant.frequency[0] > 0.02;
        if usable && loci.len() < wanted && loci.iter().all(|locus| locus.0 != variant.index) {
            let sign = if random.chance(0.7) { 1.0 } else { -1.0 };
            loci.push((variant.index, sign * 0.6 * libm::pow(0.8, loci.len() as f64)));
        }
    }
    loci
}

impl Trait {
    /// What one unit of liability comes to on the trait's own scale.
    pub fn unit(&self) -> f64 {
        match self.scale {
            Scale::Binary { .. } => 1.0,
            Scale::Quantitative { spread, .. } => spread,
        }
    }

    /// Everyone's value, none of them missing.
    pub fn values(&self, seed: u64, genome: &Genome, site: u32, people: &People) -> Vec<f64> {
        let mut random = Random::new(seed, Purpose::TraitAtSite, &[self.number, site, 0]);
        let (age, sex) = (&people.covariates[0].values, &people.covariates[1].values);
        let (per_year, per_sex) = match self.scale {
            Scale::Binary { .. } => (0.035, 0.3),
            Scale::Quantitative { .. } => (-0.02, 2.5),
        };
        let ancestry = &people.ancestry[1 + self.number as usize % 3];
        let mut liability: Vec<f64> = (0..people.count())
            .map(|i| {
                let known = per_year * (age[i] - 55.0) + per_sex * sex[i];
                known + 0.5 * f64::from(ancestry[i]) / FOREBEARS + random.logistic()
            })
            .collect();
        let mut codes = vec![];
        for &(index, effect) in &self.loci {
            Draw::new(seed, site, &genome.variant(index)).without_errors().fill(people, &mut codes);
            for (sum, &code) in liability.iter_mut().zip(&codes) {
                *sum += effect * f64::from(code / ONE);
            }
        }
        let factor = self.site_factors[site as usize];
        match self.scale {
            Scale::Quantitative { mean, spread } => {
                liability.iter().map(|x| mean + spread * (x + factor - 1.0)).collect()
            }
            Scale::Binary { prevalence } => {
                let cases = prevalence * factor * people.count() as f64 + random.unit();
                highest(&liability, cases as usize)
            }
        }
    }

    /// The values as a site has them on file.
    pub fn column(&self, seed: u64, site: u32, mut values: Vec<f64>) -> Column {
        let mut random = Random::new(seed, Purpose::TraitAtSite, &[self.number, site, 1]);
        values.iter_mut().filter(|_| random.chance(self.missing)).for_each(|v| *v = f64::NAN);
        let decimals = if matches!(self.scale, Scale::Binary { .. }) { 0 } else { 3 };
        Column { name: self.name.clone(), decimals, values }
    }
}

/// One for the `count` highest liabilities and zero for the rest. As the noise is logistic, this
/// is a logistic model whose intercept is set to give that many cases.
fn highest(liability: &[f64], count: usize) -> Vec<f64> {
    let mut ranked = liability.to_vec();
    let cut = count.min(ranked.len() - 1);
    let (_, &mut highest_control, _) = ranked.select_nth_unstable_by(cut, |a, b| b.total_cmp(a));
    liability.iter().map(|&x| f64::from(x > highest_control)).collect()
}
