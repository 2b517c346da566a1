//! Draws small cohorts whose variants nearly copy a column of the model, for Firth's fits with a huge SE.
//!
//! That column is a shared covariate, a site covariate, the difference of two of either, or the site.

use cofit_core::{Family, Firth};
use fastrand::Rng;

use crate::cohort::{Cohort, Draw, Scan, Variant, divide};

pub(crate) fn draw(people: usize, variants: usize, rng: &mut Rng) -> Cohort {
    let (sites, site) = divide(people, &[0.5, 0.3, 0.2]);
    let (log_odds, lowest) = (rng.uniform(-3.5, 0.0), rng.one_of(&[0.01, 0.01, 1.0]));
    let mut outcome = Vec::from_iter(site.iter().map(|_| rng.status(log_odds)));
    sites.iter().for_each(|people| outcome[people.start..][..4].fill(1.0));
    let spread = rng.power_of_ten(-2.0, -0.4);
    let steps = rng.chance(0.4).then_some(30_000);
    let on_grid = |_| ((lowest + spread * rng.uniform(0.0, 2.0)) * 1e4).round() / 1e4;
    let lead = Vec::from_iter(site.iter().map(on_grid));
    let of_site = Vec::from_iter(site.iter().map(|&site| lowest + spread * site as f64));
    let noise = spread * rng.power_of_ten(0.0, 3.0);
    let mask = Vec::from_iter(site.iter().map(|_| rng.normal(noise)));
    let masked = Vec::from_iter(lead.iter().zip(&mask).map(|(a, b)| a + b));

    let variant = |number: usize| {
        let (step, share) = (rng.power_of_ten(-6.3, -4.3), rng.power_of_ten(-1.5, 0.0));
        let (is_equal, of_cases) = (rng.bool(), rng.one_of(&[1.0, 1.0, 3.0]));
        let dosage = |(copied, status): (&f64, &f64)| {
            let differs = rng.chance(0.3 * share * f64::powf(of_cases, *status));
            let by = step / share.sqrt() * if is_equal { 1.0 } else { rng.normal(1.0) };
            copied + f64::from(differs) * if steps.is_some() { 1.0 / 3e4 } else { by }
        };
        Variant::new(
            [&lead, &of_site][number % 2].iter().zip(&outcome).map(dosage).collect(),
            steps,
        )
    };
    let variants = (0..variants).map(variant).collect();

    let mut scans = Vec::new();
    for columns in [vec![lead], vec![mask, masked]] {
        for (site_intercepts, is_own) in [(false, false), (true, false), (true, true)] {
            let count = columns.len();
            let (covariates, site_covariates) = columns.split_at(if is_own { 0 } else { count });
            scans.push(Scan {
                name: format!("{count} columns, site intercepts {site_intercepts}, own {is_own}"),
                family: Family::Logistic,
                firth: Firth::Fallback,
                site_intercepts,
                analysed: vec![true; site.len()],
                outcome: outcome.clone(),
                covariates: covariates.to_vec(),
                site_covariates: site_covariates.to_vec(),
                ..Scan::default()
            });
        }
    }
    Cohort { sites, variants, scans }
}
