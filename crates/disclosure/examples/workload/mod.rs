//! The scans that a consortium's analysts ask for.

use crate::cohort::{Cohort, Random, Scan};

/// Each site's part of the people, in thousandths.
pub const SHARES: [usize; 14] = [333, 160, 110, 90, 70, 55, 45, 37, 30, 23, 17, 13, 10, 7];

pub struct Analyst {
    random: Random,
    /// Each with the seed of its trait.
    pub scans: Vec<(Scan, u64)>,
}

impl Analyst {
    pub fn new(seed: u64) -> Self {
        Self { random: Random(!seed), scans: Vec::new() }
    }

    fn below(&mut self, limit: usize) -> usize {
        (self.random.uniform() * limit as f64) as usize
    }

    /// Each as the one to four sites that lack it.
    pub fn variants(&mut self, sites: usize) -> Vec<Vec<usize>> {
        (0..1000).map(|_| (0..=self.below(4)).map(|_| self.below(sites)).collect()).collect()
    }

    /// A new trait (60%), or an earlier scan again (10%), with other covariates or in one sex.
    pub fn next_scan(&mut self, cohort: &mut Cohort) -> (Scan, String) {
        let fresh = (Scan::of(&format!("trait{}", self.scans.len())), self.random.0);
        let earlier = self.below(self.scans.len());
        let (earlier, old_seed) = self.scans.get(earlier).unwrap_or(&fresh).clone();
        let usual = Scan::of(&earlier.outcome);
        let (scan, seed, kind) = match self.below(20) {
            0..12 => (fresh.0, fresh.1, "new"),
            12..14 => (earlier, old_seed, "repeat"),
            14 => (usual.and("bmi"), old_seed, "with bmi"),
            15 => (usual.and("smoker"), old_seed, "with smoker"),
            16 => (
                Scan { covariates: usual.covariates[..6].to_vec(), ..usual },
                old_seed,
                "fewer components",
            ),
            _ => (usual.of_sex(self.below(2) as f64), old_seed, "one sex"),
        };
        cohort
            .sites
            .iter_mut()
            .for_each(|site| site.columns.retain(|name, _| !name.starts_with("trait")));
        let description = add_trait(cohort, &scan.outcome, seed);
        self.scans.push((scan.clone(), seed));
        (scan, format!("{kind}; {description}"))
    }
}

/// 60% common, 20% rare and 20% quantitative. A quarter are complete, and the rest miss 0.5-30%,
/// unevenly by site. One in seven is lacked by one to four sites.
pub fn add_trait(cohort: &mut Cohort, name: &str, seed: u64) -> String {
    cohort.random = Random(seed.wrapping_mul(0x2545_f491_4f6c_dd1d));
    let (random, sites) = (&mut cohort.random, cohort.sites.len() as f64);
    let cases = match random.uniform() {
        ..0.6 => 0.05 + 0.45 * random.uniform(),
        ..0.8 => 0.002 + 0.008 * random.uniform(),
        _ => 0.0,
    };
    let skewed = random.chance(0.3);
    let missing = if random.chance(0.25) { 0.0 } else { 0.005 * 60f64.powf(random.uniform()) };
    let mut missing_at = SHARES.map(|_| missing * (0.5 + random.uniform()));
    let cases_at = SHARES.map(|_| cases * (0.7 + 0.6 * random.uniform()));
    let lacking = if random.chance(1.0 / 7.0) { 1 + (4.0 * random.uniform()) as usize } else { 0 };
    (0..lacking).for_each(|_| missing_at[(sites * random.uniform()) as usize] = 1.0);
    cohort.add(name, |r, site, _| match cases {
        _ if r.chance(missing_at[site]) => f64::NAN,
        0.0 if skewed => (0.6 * r.normal()).exp(),
        0.0 => r.normal(),
        _ => r.chance(cases_at[site]).into(),
    });
    let lacking = missing_at.iter().filter(|&&missing| missing == 1.0).count();
    format!("cases {cases:.3}, missing {missing:.3}, lacked by {lacking}")
}
