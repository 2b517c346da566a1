//! The scans that a consortium's analysts ask for, and the traits in them.

use crate::cohort::{Model, Random};
use crate::network::Network;

/// Each site's share of the people, in thousandths.
pub(crate) const SHARES: [usize; 14] = [333, 160, 110, 90, 70, 55, 45, 37, 30, 23, 17, 13, 10, 7];

/// Draws one scan after another.
pub(crate) struct Analyst {
    random: Random,
    /// Whether a third of the incomplete traits miss only a few people, and strata include age.
    is_awkward: bool,
    models: Vec<Model>,
}

impl Analyst {
    pub(crate) fn new(seed: u64, is_awkward: bool) -> Self {
        Self { random: Random(!seed), is_awkward, models: Vec::new() }
    }

    /// Returns a new trait (60%), or an earlier one again (10%), with other covariates (15%) or in
    /// a stratum (15%).
    pub(crate) fn next_model(&mut self) -> Model {
        let kind = if self.is_awkward { "awkward" } else { "usual" };
        let fresh = with_usual_covariates(&format!("{kind} {}", self.random.0));
        let earlier =
            self.models.get(self.random.below(self.models.len())).unwrap_or(&fresh).clone();
        let usual = with_usual_covariates(&earlier.outcome);
        let model = match self.random.below(20) {
            0..12 => fresh,
            12..14 => earlier,
            14 => usual.and("bmi"),
            15 => usual.and("smoker"),
            16 => Model { covariates: usual.covariates[..6].to_vec(), ..usual },
            17 if self.is_awkward => {
                usual.keep("age", 0.0..40.0 + 10.0 * self.random.below(5) as f64)
            }
            _ => usual.of_sex(self.random.below(2)),
        };
        self.models.push(model.clone());
        model
    }
}

fn with_usual_covariates(outcome: &str) -> Model {
    (1..=10).fold(Model::of(outcome).and("age").and("sex"), |model, k| model.and(&format!("PC{k}")))
}

/// Adds ten registered principal components with heavy tails, `bmi` and `smoker` with missing
/// values, and the generator of traits.
pub(crate) fn add_columns(network: &mut Network) {
    for k in 1..=10 {
        let means = SHARES.map(|_| network.random.normal() * 2.0 / f64::from(k));
        network.add(&format!("PC{k}"), |r, site, _| {
            0.01 * (means[site] + r.normal() * if r.chance(0.02) { 3.0 } else { 1.0 })
        });
    }
    network.add(
        "bmi",
        |r, _, _| if r.chance(0.05) { f64::NAN } else { (3.3 + 0.17 * r.normal()).exp() },
    );
    network.add("smoker", |r, _, _| if r.chance(0.1) { f64::NAN } else { r.chance(0.2).into() });
    for site in &mut network.sites {
        site.files.registered = with_usual_covariates("").covariates;
        site.files.generator = Some(generate_trait);
    }
}

/// Returns one site's values of the trait whose name holds its seed.
///
/// Of the traits, 60% are common, 20% rare and 20% quantitative, and 30% of the last are log-normal.
/// A quarter are complete, and the rest miss 0.5-30%, unevenly by site. One in seven is lacked by
/// one to four sites.
fn generate_trait(name: &str, site: usize, people: usize) -> Vec<f64> {
    let (kind, seed) = name.split_once(' ').expect("the analyst named the trait");
    let seed = seed
        .parse::<u64>()
        .expect("the analyst named the trait")
        .wrapping_mul(0x2545_f491_4f6c_dd1d);
    let mut random = Random(seed);
    let cases = match random.uniform() {
        ..0.6 => 0.05 + 0.45 * random.uniform(),
        ..0.8 => 0.002 + 0.008 * random.uniform(),
        _ => 0.0,
    };
    let is_skewed = random.chance(0.3);
    let missing = match random.uniform() {
        ..0.25 => 0.0,
        ..0.5 if kind == "awkward" => 0.00001 * 500f64.powf(random.uniform()),
        _ => 0.005 * 60f64.powf(random.uniform()),
    };
    let mut missing_at = SHARES.map(|_| missing * (0.5 + random.uniform()));
    let cases_at = SHARES.map(|_| cases * (0.7 + 0.6 * random.uniform()));
    let lacking = if random.chance(1.0 / 7.0) { 1 + random.below(4) } else { 0 };
    (0..lacking).for_each(|_| missing_at[random.below(SHARES.len())] = 1.0);

    let mut random = Random(seed ^ (site as u64 + 1) << 48);
    let value = |_| match cases {
        _ if random.chance(missing_at[site]) => f64::NAN,
        0.0 if is_skewed => (0.6 * random.normal()).exp(),
        0.0 => random.normal(),
        _ => random.chance(cases_at[site]).into(),
    };
    (0..people).map(value).collect()
}
