//! Draws cohorts whose rounding errors do not average out, as `bench/rounding.py` does for a cluster.
//!
//! They have traits in large units, fine dosages, close proxies of a conditioning variant, faint
//! dosages that only cases have, a site that lacks most variants, and sites with a few cases.

use cofit_core::{Family, Firth};
use fastrand::Rng;

use crate::cohort::{Cohort, Draw, Scan, Variant, divide};

const SITES: usize = 5;
const UNITS: [f64; 5] = [1.0, 30.0, 500.0, 3e4, 1e6];
const CASE_RATES: [f64; 3] = [0.3, 0.08, 0.004];

fn round(value: f64, decimals: i32) -> f64 {
    (value * 10f64.powi(decimals)).round() / 10f64.powi(decimals)
}

/// Draws every trait under four models. Binary traits have both fallbacks if `has_firth` is set.
pub(crate) fn draw(people: usize, variants: usize, has_firth: bool, rng: &mut Rng) -> Cohort {
    let (sites, site) = divide(people, &[0.2; SITES]);
    let everybody = || 0..site.len();
    let born = Vec::from_iter(everybody().map(|_| rng.usize(..3)));
    let age = Vec::from_iter(everybody().map(|_| round(55.0 + rng.normal(8.0), 1)));
    let measures = UNITS.map(|unit| {
        let value = |&site: &usize| round(unit * (4.0 + rng.normal(1.0) + 0.3 * site as f64), 3);
        Vec::from_iter(site.iter().map(value))
    });
    let diseases = CASE_RATES.map(|rate| {
        let status =
            |&site: &usize| rng.status((rate / (1.0 - rate)).ln() + 0.5 * site as f64 - 1.0);
        let mut cases = Vec::from_iter(site.iter().map(status));
        sites.iter().for_each(|people| cases[people.start] = 1.0);
        cases
    });
    let lead = Vec::from_iter(everybody().map(|i| match site[i] == SITES - 1 {
        true => f64::NAN,
        false => round(0.9 * rng.genotype(0.3) + rng.uniform(0.05, 0.15), 3),
    }));

    let mut affected = Vec::from_iter(everybody().map(|_| rng.normal(1.0)));
    let variant = |number: usize| {
        let (mut dosages, decimals) = match number % 5 {
            _ if number == 0 => (lead.clone(), 3),
            0 => {
                let frequencies = [(); 3].map(|()| rng.uniform(0.1, 0.95).powi(2));
                let calls =
                    Vec::from_iter(born.iter().map(|&year| rng.genotype(frequencies[year])));
                let effect = rng.uniform(0.3, 3.6);
                affected.iter_mut().zip(&calls).for_each(|(y, g)| *y += effect * g);
                (calls, 0)
            }
            1 => {
                let (mut near, step) = (lead.clone(), rng.one_of(&[1e-4, 1e-3, 1e-3, 0.04]));
                let share = rng.power_of_ten(1.0, 3.0) / people as f64;
                for dosage in &mut near {
                    *dosage += f64::from(rng.chance(share)) * rng.one_of(&[-step, step]);
                }
                (near, 4)
            }
            2 => {
                let status = &diseases[rng.usize(..3)];
                let cases = Vec::from_iter(everybody().filter(|&i| status[i] == 1.0));
                let (mut faint, step) = (vec![0.0; site.len()], rng.one_of(&[1e-4, 1e-3, 1e-2]));
                for _ in 0..rng.usize(2..20) {
                    faint[rng.one_of(&cases)] = step * f64::from(rng.u8(1..4));
                }
                (faint, 4)
            }
            kind => {
                let is_fine = kind == 3;
                let frequency = rng.power_of_ten(-2.7, if is_fine { -1.7 } else { -0.3 });
                let pattern = rng.usize(..if is_fine { 2 } else { 4 });
                let dosage = |i: usize| {
                    let (is_high, at_random) = (measures[3][i] > 4.6 * UNITS[3], rng.chance(0.05));
                    match [site[i] == SITES - 1, at_random && is_high, at_random, false][pattern] {
                        true => f64::NAN,
                        false => 0.8 * rng.genotype(frequency) + 0.4 * frequency * rng.f64(),
                    }
                };
                (
                    everybody().map(dosage).collect(),
                    if is_fine { 6 } else { rng.one_of(&[0, 3, 4, 6]) },
                )
            }
        };
        let is_flipped = number > 0 && rng.chance(0.25);
        dosages
            .iter_mut()
            .for_each(|g| *g = round(if is_flipped { 2.0 - *g } else { *g }, decimals));
        Variant::new(dosages, (decimals <= 4).then(|| 10u16.pow(decimals as u32)))
    };
    let variants = (0..variants).map(variant).collect();

    let called = &lead[..sites[SITES - 1].start];
    let mut filled = called.to_vec();
    filled.resize(site.len(), called.iter().sum::<f64>() / called.len() as f64);
    let base = Scan { analysed: vec![true; site.len()], family: Family::Linear, ..Scan::default() };
    let mut scans = vec![Scan {
        name: "affected by every fifth variant".into(),
        site_intercepts: true,
        outcome: affected,
        covariates: vec![everybody().map(|i| (1500 + 100 * site[i] + born[i]) as f64).collect()],
        ..base.clone()
    }];
    for (site_intercepts, is_conditioned) in
        [(false, false), (true, false), (false, true), (true, true)]
    {
        let covariates = [age.clone(), filled.clone()][..1 + usize::from(is_conditioned)].to_vec();
        let model = Scan { site_intercepts, covariates, ..base.clone() };
        let name =
            |of| format!("{of}, site intercepts {site_intercepts}, conditioned {is_conditioned}");
        for (unit, outcome) in UNITS.iter().zip(measures.clone()) {
            scans.push(Scan { name: name(format!("unit {unit}")), outcome, ..model.clone() });
        }
        for (rate, outcome) in CASE_RATES.iter().zip(&diseases) {
            for &firth in &[Firth::Off, Firth::Fallback][..1 + usize::from(has_firth)] {
                let (name, outcome) =
                    (name(format!("rate {rate}, Firth {firth:?}")), outcome.clone());
                scans.push(Scan {
                    name,
                    family: Family::Logistic,
                    firth,
                    outcome,
                    ..model.clone()
                });
            }
        }
    }
    Cohort { sites, variants, scans }
}
