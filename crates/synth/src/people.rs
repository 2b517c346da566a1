//! The sites, and their people's ancestry and covariates.

use crate::genome::ANCESTRIES;
use crate::random::{Purpose, Random};

/// The shares of a consortium of 14, in thousands of Borealis's 620,000 people.
const FOURTEEN_SITES: [f64; 14] =
    [212.0, 96.0, 68.0, 52.0, 41.0, 34.0, 28.0, 23.0, 19.0, 15.0, 12.0, 9.0, 6.5, 4.5];

pub const FOREBEARS: f64 = 16.0;

const COMPONENTS: usize = 10;

/// Where each ancestry lies on the first three principal components.
const CENTRES: [[f64; 3]; ANCESTRIES] =
    [[-0.004, 0.002, 0.001], [0.041, 0.012, 0.0], [0.009, -0.032, 0.008], [0.004, -0.011, -0.021]];

/// A column of a phenotype file.
pub struct Column {
    pub name: String,
    pub decimals: usize,
    /// NaN where missing.
    pub values: Vec<f64>,
}

pub struct People {
    /// For each ancestry, how many of each person's forebears had it.
    pub ancestry: [Vec<u16>; ANCESTRIES],
    /// `age`, `sex`, the principal components, then `bmi`.
    pub covariates: Vec<Column>,
}

/// How many people each site has, largest first. None is empty if `people >= sites`.
pub fn site_sizes(sites: u32, people: u32) -> Vec<u32> {
    let weights: Vec<f64> = match sites {
        14 => FOURTEEN_SITES.to_vec(),
        _ => (1..=sites).map(|rank| libm::pow(f64::from(rank), -1.1)).collect(),
    };
    let per_weight = f64::from(people - sites) / weights.iter().sum::<f64>();
    let mut sizes: Vec<u32> = weights.iter().map(|w| 1 + (w * per_weight) as u32).collect();
    sizes[0] += people - sizes.iter().sum::<u32>();
    sizes
}

impl People {
    pub fn draw(seed: u64, site: u32, count: u32) -> Self {
        let mut random = Random::new(seed, Purpose::Site, &[site]);
        // Every third site recruits mostly from one of the other ancestries.
        let local = if site % 3 == 2 { 1 + (site / 3) as usize % (ANCESTRIES - 1) } else { 0 };
        let incomers = random.between(0.1, 0.35);
        let mean_age = random.between(46.0, 64.0);
        let men = if site % 7 == 6 { 0.0 } else { random.between(0.4, 0.6) };

        let column = |name: &str, decimals| Column { name: name.into(), decimals, values: vec![] };
        let mut covariates = vec![column("age", 1), column("sex", 0)];
        covariates.extend((1..=COMPONENTS).map(|k| column(&format!("PC{k}"), 7)));
        covariates.push(column("bmi", 2));
        let mut ancestry: [Vec<u16>; ANCESTRIES] = Default::default();

        for person in 0..count {
            let mut random = Random::new(seed, Purpose::Person, &[site, person]);
            let shares = admixture(&mut random, local, incomers);
            for (column, share) in ancestry.iter_mut().zip(shares) {
                column.push((share * FOREBEARS) as u16);
            }
            let mut row = [0.0; COMPONENTS + 3];
            row[0] = (mean_age + 9.0 * random.normal()).clamp(18.0, 95.0);
            row[1] = f64::from(random.chance(men));
            for k in 0..COMPONENTS {
                let centres = CENTRES.iter().map(|centre| centre.get(k).unwrap_or(&0.0));
                let centre: f64 = centres.zip(shares).map(|(c, share)| c * share).sum();
                row[2 + k] = centre + 0.001 * random.logistic();
            }
            let bmi = 26.5 * libm::exp(0.17 * random.normal());
            row[COMPONENTS + 2] = if random.chance(0.04) { f64::NAN } else { bmi };
            covariates.iter_mut().zip(row).for_each(|(column, value)| column.values.push(value));
        }
        Self { ancestry, covariates }
    }

    pub fn count(&self) -> usize {
        self.ancestry[0].len()
    }
}

fn admixture(random: &mut Random, local: usize, incomers: f64) -> [f64; ANCESTRIES] {
    let anywhere = random.below(ANCESTRIES as u32) as usize;
    let main = if random.chance(incomers) { anywhere } else { local };
    let admixed =
        if random.chance(0.15) { f64::from(1 + random.below(8)) / FOREBEARS } else { 0.0 };
    let mut shares = [0.0; ANCESTRIES];
    shares[main] = 1.0 - admixed;
    shares[random.below(ANCESTRIES as u32) as usize] += admixed;
    shares
}
