//! Checks that a code for missing values does not make covariates count as collinear.

use cofit_core::sum::local_sums;
use cofit_core::{Columns, Covariate, Family, SiteCovariate, SiteValues};
use cofit_regression::{NullFitError, fit_null};
use fastrand::Rng;
use futures::executor::block_on;
use futures::future::join_all;

use crate::cohort::normal;

/// Each way to give the columns: whether they are site covariates, and whether sites have intercepts.
const WAYS: [(bool, bool); 3] = [(true, true), (false, true), (false, false)];

/// Fits three sites of `people` each, whose three covariates `draw` gives from the site and the person.
/// Returns the covariates that are lost to a code.
fn lost(
    (are_own, site_intercepts): (bool, bool),
    people: usize,
    rng: &mut Rng,
    mut draw: impl FnMut(usize, usize, &mut Rng) -> [f64; 3],
) -> Vec<String> {
    let sites = Vec::from_iter((0..3).map(|site| {
        let rows = Vec::from_iter((0..people).map(|person| draw(site, person, rng)));
        let mut columns = Columns {
            family: Family::Linear,
            site_intercepts,
            analysed: vec![true; people],
            outcome: (0..people).map(|_| normal(rng)).collect(),
            ..Columns::default()
        };
        for at in 0..3 {
            let (name, values) = (format!("x{at}"), rows.iter().map(|row| row[at]).collect());
            match are_own {
                true => (columns.site_covariates)
                    .push(SiteCovariate { name, values: SiteValues::Numbers(values) }),
                false => columns.covariates.push(Covariate { name, values }),
            }
        }
        columns
    }));
    let fits = sites.iter().zip(local_sums(3));
    let fits = block_on(join_all(fits.map(async |(it, mut sum)| fit_null(it, &mut sum).await)));
    assert!(fits.iter().all(|fit| *fit == fits[0]));
    match &fits[0] {
        Ok(_) => Vec::new(),
        Err(NullFitError::LostToCode { covariates }) => covariates.clone(),
        Err(error) => panic!("{error}"),
    }
}

#[test]
fn covariates_are_not_dropped_for_a_code_that_they_share() {
    let rng = &mut Rng::with_seed(1);
    for way in WAYS {
        for (code, every) in [(-9999.0, 10), (999_999_999.0, 200), (99999.0, 2)] {
            let lost = lost(way, 200, rng, |site, person, rng| {
                let is_coded = site == 0 && person % every == 0;
                [(); 3].map(|()| if is_coded { code } else { 0.01 * normal(rng) })
            });
            assert_eq!(lost, ["x1", "x2"], "{way:?} {code}");
        }
    }
}

#[test]
fn a_site_that_has_only_the_code_costs_the_others_no_shared_covariate() {
    let rng = &mut Rng::with_seed(2);
    for (way, expected) in WAYS.into_iter().zip([0, 3, 2]) {
        let lost = lost(way, 200, rng, |site, _, rng| {
            [(); 3].map(|()| if site == 0 { -9999.0 } else { 0.01 * normal(rng) })
        });
        assert_eq!(lost.len(), expected, "{way:?}");
    }
}

#[test]
fn a_covariate_that_follows_from_the_others_is_still_dropped() {
    let rng = &mut Rng::with_seed(3);
    for draw in 0..1500 {
        // Skewed amounts in any unit, which many people can lack, and which can have a code.
        let (unit, skew) = (10f64.powi(rng.i32(-3..7)), 3.0 * rng.f64());
        let (zeros, codes) = ([0.0, 0.5, 0.95][rng.usize(..3)], [0.0, 0.03][rng.usize(..2)]);
        let (kind, people) = (rng.usize(..5), [4, 30, 300][rng.usize(..3)]);
        let lost = lost(WAYS[draw % 3], people + 4, rng, |site, _, rng| {
            let [a, b] = [(); 2].map(|()| match rng.f64() {
                chance if chance < codes => -9999.0,
                chance if chance < zeros => 0.0,
                _ => unit * (skew * normal(rng)).exp(),
            });
            match kind {
                0 => [a, b, 2.54 * a],
                1 => [a, b, a + b],
                2 => [a, b, a + b].map(|value| f64::from(value as f32)),
                3 => [a, b, a + b].map(|value| (100.0 * value).round() / 100.0),
                _ => [a, b, 2000.0 + site as f64],
            }
        });
        // By chance the first two can share the code, and rounding can leave little of their total.
        let is_exact = kind == 0 || kind == 4;
        assert!(codes > 0.0 || lost.is_empty(), "{draw}");
        assert!(!is_exact || !lost.contains(&"x2".into()), "{draw}");
    }
}
