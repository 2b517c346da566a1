//! Chooses the sites' sizes, and draws their samples' ancestry and covariates.

use crate::genome::ANCESTRIES;
use crate::random::{RandomStream, StreamPurpose};
use crate::site_columns;

/// The relative sizes of the sites when there are 14. They are the Borealis preset's, in thousands
/// of samples.
const FOURTEEN_SITES: [f64; 14] =
    [212.0, 96.0, 68.0, 52.0, 41.0, 34.0, 28.0, 23.0, 19.0, 15.0, 12.0, 9.0, 6.5, 4.5];

/// The number of ancestors of each sample. Admixture comes in multiples of one ancestor.
pub(crate) const ANCESTORS_PER_SAMPLE: f64 = 16.0;

/// The number of principal components among the covariates.
const COMPONENTS: usize = 10;

/// Where each ancestry lies on the first three principal components.
const CENTRES: [[f64; 3]; ANCESTRIES] =
    [[-0.004, 0.002, 0.001], [0.041, 0.012, 0.0], [0.009, -0.032, 0.008], [0.004, -0.011, -0.021]];

/// A column of a phenotype file.
#[derive(Clone)]
pub(crate) struct OutputColumn {
    pub name: String,
    pub decimals: usize,
    /// One value for each sample, NaN where it is missing.
    pub values: Vec<f64>,
}

/// The ancestry and covariates of one site's samples.
pub(crate) struct SiteSamples {
    /// For each ancestry, how many of each sample's ancestors had it.
    pub ancestry: [Vec<u16>; ANCESTRIES],
    /// The columns `age`, `sex`, the principal components and `bmi`, in that order. The diverse
    /// preset then has the site's own components, and last `batch`.
    pub covariates: Vec<OutputColumn>,
}

/// Returns the number of samples at each site, largest first. There must be at least as many
/// samples as sites, and then no site is empty.
pub(crate) fn site_sizes(sites: u32, samples: u32) -> Vec<u32> {
    let weights: Vec<f64> = match sites {
        14 => FOURTEEN_SITES.to_vec(),
        _ => (1..=sites).map(|rank| libm::pow(f64::from(rank), -1.1)).collect(),
    };
    let per_weight = f64::from(samples - sites) / weights.iter().sum::<f64>();
    let mut sizes: Vec<u32> = weights.iter().map(|w| 1 + (w * per_weight) as u32).collect();
    sizes[0] += samples - sizes.iter().sum::<u32>();
    sizes
}

impl SiteSamples {
    /// Draws `count` samples for the site with index `site`.
    pub(crate) fn draw(seed: u64, site: u32, count: u32, is_diverse: bool) -> Self {
        let mut random = RandomStream::new(seed, StreamPurpose::Site, &[site]);
        // Every third site recruits mostly from one of the other ancestries.
        let local = if site % 3 == 2 { 1 + (site / 3) as usize % (ANCESTRIES - 1) } else { 0 };
        let migrant_share = random.between(0.1, 0.35);
        let mean_age = random.between(46.0, 64.0);
        let men = if site % 7 == 6 { 0.0 } else { random.between(0.4, 0.6) };

        let column =
            |name: &str, decimals| OutputColumn { name: name.into(), decimals, values: vec![] };
        let mut covariates = vec![column("age", 1), column("sex", 0)];
        covariates.extend((1..=COMPONENTS).map(|k| column(&format!("PC{k}"), 7)));
        covariates.push(column("bmi", 2));
        let mut ancestry: [Vec<u16>; ANCESTRIES] = Default::default();

        for sample in 0..count {
            let mut random = RandomStream::new(seed, StreamPurpose::Sample, &[site, sample]);
            let shares = match is_diverse {
                true => diverse_admixture(&mut random, site, migrant_share),
                false => admixture(&mut random, local, migrant_share),
            };
            for (column, share) in ancestry.iter_mut().zip(shares) {
                column.push((share * ANCESTORS_PER_SAMPLE) as u16);
            }
            let mut row = [0.0; COMPONENTS + 3];
            row[0] = (mean_age + 9.0 * random.normal()).clamp(18.0, 95.0);
            row[1] = f64::from(random.chance(men));
            for k in 0..COMPONENTS {
                let centres = CENTRES.iter().map(|centre| centre.get(k).unwrap_or(&0.0));
                let centre: f64 = centres.zip(shares).map(|(c, share)| c * share).sum();
                row[2 + k] = centre + if is_diverse { 0.0003 } else { 0.001 } * random.logistic();
            }
            let bmi = 26.5 * libm::exp(0.17 * random.normal());
            row[COMPONENTS + 2] = if random.chance(0.04) { f64::NAN } else { bmi };
            covariates.iter_mut().zip(row).for_each(|(column, value)| column.values.push(value));
        }
        if is_diverse {
            let own = site_columns::own_components(seed, site, &covariates[2..2 + COMPONENTS]);
            covariates.extend(own);
            covariates.push(site_columns::batches(seed, site, count));
        }
        Self { ancestry, covariates }
    }

    pub(crate) fn count(&self) -> usize {
        self.ancestry[0].len()
    }
}

/// Draws one sample's share of each ancestry for the diverse preset. Sites take turns at being
/// mostly of the first ancestry, wholly of a distant one, admixed throughout, and a mixture of all.
fn diverse_admixture(random: &mut RandomStream, site: u32, migrants: f64) -> [f64; ANCESTRIES] {
    let distant = 1 + (site / 4 + site / 2 % 2) as usize % (ANCESTRIES - 1);
    let mut shares = [0.0; ANCESTRIES];
    match site % 4 {
        0 => return admixture(random, 0, migrants),
        1 => shares[distant] = 1.0,
        2 => {
            let distant_share = random.between(0.3, 1.0);
            for _ in 0..ANCESTORS_PER_SAMPLE as u32 {
                let ancestry = if random.chance(distant_share) { distant } else { 0 };
                shares[ancestry] += 1.0 / ANCESTORS_PER_SAMPLE;
            }
        }
        _ => return admixture(random, 0, 0.8),
    }
    shares
}

/// Draws one sample's share of each ancestry. Its main ancestry is `local`, or with probability
/// `migrant_share` a random one.
fn admixture(random: &mut RandomStream, local: usize, migrant_share: f64) -> [f64; ANCESTRIES] {
    let anywhere = random.below(ANCESTRIES as u32) as usize;
    let main = if random.chance(migrant_share) { anywhere } else { local };
    let admixed = if random.chance(0.15) {
        f64::from(1 + random.below(8)) / ANCESTORS_PER_SAMPLE
    } else {
        0.0
    };
    let mut shares = [0.0; ANCESTRIES];
    shares[main] = 1.0 - admixed;
    shares[random.below(ANCESTRIES as u32) as usize] += admixed;
    shares
}
