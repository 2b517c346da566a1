//! Draws cohorts in which a few people with one outcome have a code such as 9999999 in a covariate.
//!
//! The covariate has hardly any effect among the others, at least given one lead variant. So many variants
//! take the coded people from having no weight to having nearly all of its information, or the other way.

use cofit_core::{Family, Firth};
use fastrand::Rng;

use crate::cohort::{Cohort, Draw, Scan, Variant, divide};

const SCANS: usize = 16;

pub(crate) fn draw(people: usize, variants: usize, rng: &mut Rng) -> Cohort {
    let (sites, site) = divide(people, &[0.5, 0.3, 0.2]);
    let everybody = || 0..site.len();
    let outcome = Vec::from_iter(everybody().map(|_| rng.status(-1.0)));
    let age = Vec::from_iter(everybody().map(|_| rng.normal(8.0).round()));
    let mut neutral = Vec::from_iter(everybody().map(|_| rng.normal(1.0)));
    let lead = Vec::from_iter(outcome.iter().map(|status| rng.genotype(0.2 + 0.1 * status)));
    let cell = |i: usize| 6 * site[i] + (2.0 * lead[i] + outcome[i]) as usize;
    for number in 0..6 * sites.len() {
        let some = Vec::from_iter(everybody().filter(|&i| cell(i) == number));
        let mean = some.iter().map(|&i| neutral[i]).sum::<f64>() / some.len() as f64;
        some.into_iter().for_each(|i| neutral[i] -= mean);
    }

    let variant = |number: usize| {
        if number.is_multiple_of(3) {
            let blur = rng.power_of_ten(-4.0, -1.0);
            let blurred = lead.iter().map(|g| (g + rng.normal(blur)).clamp(0.0, 2.0));
            return Variant::new(blurred.collect(), Some(10_000));
        }
        let (frequency, effect) = (rng.power_of_ten(-2.0, -0.4), rng.one_of(&[0.0, 0.3, 1.0, 3.0]));
        let [on_trait, on_covariate] = [(); 2].map(|()| rng.normal(effect));
        let dosage = |i: usize| {
            rng.genotype(frequency * (on_trait * outcome[i] + on_covariate * neutral[i]).exp())
        };
        Variant::new(everybody().map(dosage).collect(), Some(1))
    };
    let variants = (0..variants).map(variant).collect();

    let scan = |number: usize| {
        let (sd, size) = (rng.power_of_ten(-4.0, -1.0), rng.power_of_ten(1.5, 9.0).round());
        let (effect, code) = (rng.normal(sd), rng.one_of(&[-size, size]));
        let by_lead = rng.one_of(&[0.0, 0.0, 0.3, 2.0]);
        let value = |i: usize| neutral[i] + effect * outcome[i] + by_lead * lead[i];
        let mut coded = Vec::from_iter(everybody().map(value));
        let status = f64::from(rng.bool());
        let eligible = Vec::from_iter(everybody().filter(|&i| outcome[i] == status));
        let count = rng.one_of(&[1, 1, 6]);
        (0..count).for_each(|_| coded[rng.one_of(&eligible)] = code);
        let (site_intercepts, is_own) = rng.one_of(&[(false, false), (true, false), (true, true)]);
        let mut columns = [vec![age.clone()], Vec::new()];
        columns[usize::from(is_own)].insert(0, coded);
        rng.shuffle(&mut columns[0]);
        if number % 2 == 1 {
            let linked =
                |i: usize| neutral[i] + (by_lead + 0.3) * lead[i] + 0.02 * age[site.len() - 1 - i];
            columns[usize::from(is_own)].push(everybody().map(linked).collect());
        }
        let [covariates, site_covariates] = columns;
        Scan {
            name: format!("{count} of {code:e}, site intercepts {site_intercepts}, own {is_own}"),
            family: Family::Logistic,
            firth: Firth::Off,
            site_intercepts,
            analysed: vec![true; site.len()],
            outcome: outcome.clone(),
            covariates,
            plain_site_covariates: Some(site_covariates.clone()),
            site_covariates,
            ..Scan::default()
        }
    };
    let scans = (0..SCANS).map(scan).collect();
    Cohort { sites, variants, scans }
}
