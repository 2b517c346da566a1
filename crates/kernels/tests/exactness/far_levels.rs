//! Draws cohorts in which a numeric site covariate marks a few people whose weights all but vanish.
//!
//! Each such level has cases and controls, so nobody is separated. But a steep covariate puts the two far
//! apart, at log odds of about 5 to 150.

use cofit_core::{Family, Firth};
use fastrand::Rng;

use crate::cohort::{Cohort, Draw, Scan, Variant, divide};

const SCANS: usize = 24;
const PEOPLE_PER_LEVEL: usize = 3;

pub(crate) fn draw(people: usize, variants: usize, rng: &mut Rng) -> Cohort {
    let (sites, site) = divide(people, &[0.5, 0.3, 0.2]);
    let everybody = || 0..site.len();
    // Sums of these values are exact.
    let mut column = || Vec::from_iter(everybody().map(|_| rng.normal(1024.0).round() / 1024.0));
    let (steep, other, shared) = (column(), column(), column());
    let mut outcome =
        Vec::from_iter(everybody().map(|i| rng.status(steep[i] + 0.5 * shared[i] - 1.5)));
    let level_of = |i: usize| i.wrapping_sub(sites[2].start) / PEOPLE_PER_LEVEL;
    for place in 0..2 * PEOPLE_PER_LEVEL {
        outcome[sites[2].start + place] = f64::from(place % PEOPLE_PER_LEVEL == 0);
    }

    let variant = |_| {
        let (frequency, effect) = (rng.power_of_ten(-2.0, -0.4), rng.one_of(&[0.0, 0.5, 2.0]));
        let [on_trait, on_steep] = [(); 2].map(|()| rng.normal(effect));
        let dosage = |i: usize| {
            rng.genotype(frequency * (on_trait * outcome[i] + on_steep * steep[i]).exp())
        };
        Variant::new(everybody().map(dosage).collect(), Some(1))
    };
    let variants = (0..variants).map(variant).collect();

    let scan = |_| {
        let gaps =
            Vec::from_iter((0..rng.usize(1..=2)).map(|_| rng.power_of_ten(0.7, 2.2).round()));
        let mut plain = vec![steep.clone(), other.clone()];
        for (level, gap) in gaps.iter().enumerate() {
            let centre = rng.one_of(&[0.0, 1.0, 4.0]) * gap;
            for i in everybody().filter(|&i| level_of(i) == level) {
                plain[0][i] += centre + gap * (2.0 * outcome[i] - 1.0);
            }
            plain.push(everybody().map(|i| f64::from(level_of(i) == level)).collect());
        }
        let (mut site_covariates, is_hidden) = (plain.clone(), rng.chance(0.3));
        for marks in &mut site_covariates[2..] {
            for (mark, other) in marks.iter_mut().zip(&other) {
                *mark = if is_hidden { *mark + other } else { 0.3 * (*mark + 1.0) };
            }
        }
        rng.shuffle(&mut site_covariates);
        Scan {
            name: format!("gaps {gaps:?}, hidden {is_hidden}"),
            family: Family::Logistic,
            firth: Firth::Off,
            site_intercepts: true,
            analysed: vec![true; site.len()],
            outcome: outcome.clone(),
            covariates: vec![shared.clone()],
            site_covariates,
            plain_site_covariates: Some(plain),
            ..Scan::default()
        }
    };
    let scans = (0..SCANS).map(scan).collect();
    Cohort { sites, variants, scans }
}
