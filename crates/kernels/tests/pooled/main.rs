//! Checks that sites which fit together in one process get the pooled fit, on numerically difficult
//! data.

mod cohort;
mod firth;
mod fused;
mod groups;
mod offsets;
mod oracle;
mod rounds;
mod series_errors;
mod site_covariates;
mod sites;
mod uploads;

use std::sync::atomic::{AtomicUsize, Ordering};

use cofit_core::{Estimate, Family, Firth, Method, Outcome, Row};
use cofit_genotypes::SimdLevel;
use cofit_kernels::Engine;
use cofit_regression::NullFitError;
use fastrand::Rng;
use rayon::prelude::*;

use crate::cohort::{CohortShape, PooledCohort, normal};
use crate::oracle::{Expected, Oracle};
use crate::sites::{KernelSettings, ScanResult, scan, scan_by};

const TOLERANCE: f64 = 1e-7;
/// The shared pass's rows may have this many times the errors of the exact stages' rows, because their
/// sums are rounded on purpose. That is half of what is promised.
const PASS_FACTOR: f64 = 5.0;
const UNEVEN: &[usize] = &[500, 250, 120, 20, 6, 1];
const ORDINARY: CohortShape =
    CohortShape { sizes: UNEVEN, covariates: 4, case_rate: Some(0.2), site_intercepts: false };

/// Returns a seeded generator. Set `COFIT_SEED` to try other cohorts.
fn rng() -> Rng {
    Rng::with_seed(std::env::var("COFIT_SEED").map_or(1, |seed| seed.parse().unwrap()))
}

/// Returns whether two chi-squares give the same -log10 p, to `factor` tenths of the promised 1e-4 of
/// 1 - log10 p. It uses that -ln p is at least z² / 2, and that its slope in z is below z + 0.8.
fn is_close(got: f64, expected: f64, factor: f64) -> bool {
    let z = expected.sqrt();
    (got.sqrt() - z).abs() * (z + 0.8) <= factor * 1e-5 * (std::f64::consts::LN_10 + expected / 2.0)
}

/// The larger of a row's errors in BETA and SE, or infinity if anything else is wrong.
fn error(row: &Row, oracle: &Oracle, expected: Expected, factor: f64) -> f64 {
    let (calls, error) = match (row.outcome, expected) {
        (Outcome::Withheld(_), Expected::Withheld) => return 0.0,
        (Outcome::Collinear(calls), Expected::Collinear) => (calls, 0.0),
        (Outcome::Fitted(calls, got), Expected::Fit { beta, se, chisq, method })
            if got.method == method && is_close(got.chisq, chisq, factor) =>
        {
            // Where an SE is in the thousands, the oracle too runs out of digits.
            (calls, (got.beta - beta).abs().max((got.se - se).abs()) / (se / 1000.0).max(1.0))
        }
        _ => return f64::INFINITY,
    };
    let (called, mean) = oracle.calls(row.variant as usize);
    // A mean that replaces no missing dosage is needed only for the frequency's six decimals.
    let is_complete = called == oracle.samples.len();
    let allowed = if is_complete { 1e-7 } else { 1e-11 };
    let right =
        calls.samples as usize == called && (2.0 * calls.alt_frequency - mean).abs() < allowed;
    if right && !error.is_nan() { error } else { f64::INFINITY }
}

fn check(cohort: &PooledCohort, min_carriers: u32) -> ScanResult {
    check_by(KernelSettings::usual(), cohort, min_carriers)
}

/// Checks a binary trait with each fallback, and returns the scan with the cohort's own.
fn check_by(settings: KernelSettings, cohort: &PooledCohort, min_carriers: u32) -> ScanResult {
    if cohort.family == Family::Logistic && cohort.firth != Firth::Off {
        check_by(settings, &PooledCohort { firth: Firth::Off, ..cohort.clone() }, min_carriers);
    }
    check_all_but(0, settings, cohort, min_carriers)
}

/// Lets at most `max_absent` rows lack an estimate, if their SE is so large that float64's rounding
/// can move BETA by over 1e-6. Any other may lack one only if the oracle's climbs end apart,
/// and only a few may do so: the oracle judges that by the same rule as the program.
fn check_all_but(
    max_absent: usize,
    settings: KernelSettings,
    cohort: &PooledCohort,
    min_carriers: u32,
) -> ScanResult {
    let (scan, exact) = scan_by(settings, cohort, min_carriers).unwrap();
    let oracle = Oracle::new(cohort);
    assert!(scan.rows.iter().map(|row| row.variant as usize).eq(0..cohort.variants.len()));
    // Where a variant all but decides the trait, Firth's objective has several maxima, and the
    // oracle's usual steps can be too long. Such a row must be the end of its careful climb.
    let [refitted, absent, two_ended] = [0; 3].map(AtomicUsize::new);
    let row_error = |row: &Row| {
        let mut expected = oracle.fit(row.variant as usize, min_carriers as usize);
        if let (Outcome::NoConvergence(_), Expected::Fit { se, .. }) = (row.outcome, expected)
            && se > 1e7
        {
            absent.fetch_add(1, Ordering::Relaxed);
            return 0.0;
        }
        let penalised = matches!(expected, Expected::Fit { method: Method::Firth, .. });
        if penalised
            && matches!(row.outcome, Outcome::NoConvergence(_))
            && oracle.has_two_ends(row.variant as usize)
        {
            println!("variant {} has two ends", row.variant);
            two_ended.fetch_add(1, Ordering::Relaxed);
            return 0.0;
        }
        if penalised && TOLERANCE < error(row, &oracle, expected, 1.0) {
            expected = oracle.careful_firth(row.variant as usize);
            refitted.fetch_add(1, Ordering::Relaxed);
        }
        let factor = if exact.contains_key(&row.variant) { 1.0 } else { PASS_FACTOR };
        let error = error(row, &oracle, expected, factor) / factor;
        if error > TOLERANCE {
            println!("WRONG by {error:.1e}: {row:?}, not {expected:?}");
        }
        error
    };
    let worst = scan.rows.par_iter().map(row_error).reduce(|| 0.0, f64::max);
    let (firth, refitted) = (count(&scan, Method::Firth), refitted.into_inner());
    println!(
        "{} rows, {} log-F, {firth} Firth, {refitted} climbed carefully, worst error {worst:.1e}",
        scan.rows.len(),
        count(&scan, Method::LogF)
    );
    assert!(worst <= TOLERANCE);
    let (absent, two_ended) = (absent.into_inner(), two_ended.into_inner());
    assert!(two_ended <= (firth / 8).min(6), "{two_ended} rows have two ends");
    println!("{absent} without an estimate");
    assert!(absent <= max_absent, "{absent} rows have no estimate");
    scan
}

fn count(scan: &ScanResult, method: Method) -> usize {
    let by = |row: &&Row| matches!(row.outcome, Outcome::Fitted(_, fit) if fit.method == method);
    scan.rows.iter().filter(by).count()
}

/// Checks a cohort with and without site intercepts, after `distort` has modified it.
fn check_hostile(
    shape: CohortShape,
    variants: usize,
    distort: impl Fn(&mut PooledCohort, &mut Rng),
) -> [ScanResult; 2] {
    let rng = &mut rng();
    [false, true].map(|site_intercepts| {
        let mut cohort = PooledCohort::new(CohortShape { site_intercepts, ..shape }, rng);
        cohort.add_hostile_variants(variants, rng);
        distort(&mut cohort, rng);
        check(&cohort, 0)
    })
}

#[test]
fn a_common_trait() {
    for scan in check_hostile(ORDINARY, 600, |_, _| ()) {
        assert!(count(&scan, Method::Firth) > 100 && count(&scan, Method::MaximumLikelihood) > 100);
        assert!(scan.deferred < 450, "the easy variants should not have to wait");
    }
}

#[test]
fn every_engine_with_and_without_shortcuts() {
    let tiled = [SimdLevel::Portable, SimdLevel::Avx2, SimdLevel::Avx512].map(Engine::Tiled);
    let rng = &mut rng();
    for (case_rate, site_intercepts) in [(Some(0.2), false), (Some(0.2), true), (None, true)] {
        let shape =
            CohortShape { sizes: &[1300, 530, 64, 7], case_rate, site_intercepts, ..ORDINARY };
        let mut cohort = PooledCohort::new(shape, rng);
        cohort.add_hostile_variants(54, rng);
        for engine in tiled.into_iter().chain([Engine::Reference]) {
            for shortcuts in [true, false] {
                check_by(KernelSettings { engine, shortcuts }, &cohort, 0);
            }
        }
    }
}

#[test]
fn halved_males_with_and_without_sex_as_a_covariate() {
    for case_rate in [Some(0.2), None] {
        let shape = CohortShape { sizes: &[2300, 900, 64], case_rate, ..ORDINARY };
        check_hostile(shape, 90, |cohort, _| cohort.male = Some(cohort.covariates[1].clone()));
        check_hostile(shape, 90, |cohort, rng| {
            cohort.male = Some(cohort.site.iter().map(|_| f64::from(rng.u8(..3) == 0)).collect());
        });
    }
}

#[test]
fn unquantised_dosages() {
    for case_rate in [Some(0.2), None] {
        let shape = CohortShape { sizes: &[2300, 1100, 64], case_rate, ..ORDINARY };
        check_hostile(shape, 180, |cohort, rng| {
            let carriers = cohort.variants.iter_mut().flatten().filter(|d| 0.0 < **d && **d < 2.0);
            carriers.for_each(|d| *d *= 1.0 - 0.1 * rng.f64() * f64::from(rng.bool()));
        });
    }
}

#[test]
fn one_case_in_five_hundred() {
    let shape = CohortShape { sizes: &[5000, 2500, 1200, 300], case_rate: Some(0.002), ..ORDINARY };
    check_hostile(CohortShape { covariates: 3, ..shape }, 90, |_, _| ());
}

#[test]
fn tiny_sites() {
    let shape =
        CohortShape { sizes: &[12, 9, 9, 7, 5, 4, 4, 3, 2, 1], case_rate: Some(0.5), ..ORDINARY };
    check_hostile(CohortShape { covariates: 1, ..shape }, 400, |_, _| ());
}

#[test]
fn from_no_covariates_to_forty() {
    for case_rate in [Some(0.3), None] {
        check_hostile(CohortShape { covariates: 0, case_rate, ..ORDINARY }, 200, |_, _| ());
        check_hostile(CohortShape { covariates: 40, case_rate, ..ORDINARY }, 27, |_, _| ());
    }
}

#[test]
fn covariates_on_raw_scales_and_with_outliers() {
    for case_rate in [Some(0.2), None] {
        check_hostile(CohortShape { covariates: 6, case_rate, ..ORDINARY }, 90, |cohort, _| {
            cohort.covariates[3].iter_mut().for_each(|x| *x += 1e9);
            cohort.covariates[4].iter_mut().for_each(|x| *x *= 1e-25);
            cohort.covariates[5].iter_mut().for_each(|x| *x *= 1e25);
            let control = (0..).find(|&i| cohort.analysed[i] && cohort.outcome[i] <= 0.0).unwrap();
            cohort.covariates[0][control] = -9999.0;
            cohort.covariates[2][700] = 60.0;
        });
    }
}

/// The null fit gives one control a probability of under 1e-7, and each variant raises that by orders
/// of magnitude through the covariate that it follows.
#[test]
fn an_outlier_whom_the_null_fit_finds_nearly_impossible() {
    let shape = CohortShape { sizes: &[9000, 6000, 5000], covariates: 1, ..ORDINARY };
    check_hostile(CohortShape { case_rate: Some(0.1), ..shape }, 0, |cohort, rng| {
        let control = (0..).find(|&i| cohort.analysed[i] && cohort.outcome[i] <= 0.0).unwrap();
        for number in 0..16 {
            let effect = 0.2 + 0.01 * f64::from(number);
            let dosage = |(x, y): (&f64, &f64)| {
                let frequency = 1.0 / (1.0 + (-2.0 * x - effect * y).exp());
                f64::from(rng.f64() < frequency) + f64::from(rng.f64() < frequency)
            };
            let people = cohort.covariates[0].iter().zip(&cohort.outcome);
            cohort.variants.push(people.map(dosage).collect());
        }
        cohort.covariates[0][control] = 38.0;
    });
}

#[test]
fn a_quantitative_trait_in_any_units() {
    for (unit, origin, max_absent) in [(1.0, 0.0, 0), (1e-9, 0.0, 0), (1e5, 1e9, 4)] {
        let rng = &mut rng();
        for site_intercepts in [false, true] {
            let shape = CohortShape { case_rate: None, site_intercepts, ..ORDINARY };
            let mut cohort = PooledCohort::new(shape, rng);
            cohort.add_hostile_variants(300, rng);
            cohort.outcome.iter_mut().for_each(|y| *y = origin + unit * *y);
            check_all_but(max_absent, KernelSettings::usual(), &cohort, 0);
        }
    }
}

#[test]
fn the_p_value_of_a_nearly_perfect_fit_in_small_units() {
    check_hostile(CohortShape { case_rate: None, ..ORDINARY }, 0, |cohort, rng| {
        let dosages: Vec<f64> = cohort.site.iter().map(|_| 1.0 + 1e-4 * normal(rng)).collect();
        cohort.outcome = dosages.iter().map(|d| 1e-9 * (d - 1.0 + 1e-8 * normal(rng))).collect();
        cohort.variants.push(dosages);
    });
}

#[test]
fn variants_on_both_sides_of_collinear() {
    for case_rate in [Some(0.3), None] {
        let scans = check_hostile(CohortShape { case_rate, ..ORDINARY }, 0, |cohort, rng| {
            if case_rate.is_none() {
                // In a larger unit, float64 is not trusted with the last variant before the limit.
                cohort.outcome.iter_mut().for_each(|value| *value *= 0.2);
            }
            for noise in [0.0, 1e-7, 4e-6, 6e-6, 2e-5, 1e-4, 1e-3, 0.01, 0.03] {
                let near = |x: &f64| 0.5 + x + noise * normal(rng);
                cohort.variants.push(cohort.covariates[1].iter().map(near).collect());
            }
            if case_rate.is_some() && cohort.firth != Firth::Off {
                // Nor is it with that variant's Firth fit, whose SE is 15,000.
                cohort.variants.remove(3);
            }
            cohort.variants.push(cohort.site.iter().map(|&site| 0.3 * site as f64).collect());
            cohort.variants.extend([0.0, 0.7, 2.0, f64::NAN].map(|d| vec![d; cohort.site.len()]));
        });
        let collinear = |row: &&Row| matches!(row.outcome, Outcome::Collinear(_));
        assert_eq!(scans.map(|scan| scan.rows.iter().filter(collinear).count()), [7, 8]);
    }
}

#[test]
fn near_separation_by_very_small_dosages() {
    let shape =
        CohortShape { sizes: &[3000, 2000, 1000], case_rate: Some(0.4), covariates: 2, ..ORDINARY };
    let scans = check_hostile(shape, 0, |cohort, rng| {
        for halvings in [12.0, 14.0, 15.0] {
            let mut carried = || (32768.0 * f64::exp2(-halvings * rng.f64())).floor() / 16384.0;
            let dosage = |(i, y): (usize, &f64)| y * f64::from(i % 4 > 0) * carried();
            cohort.variants.push(cohort.outcome.iter().enumerate().map(dosage).collect());
        }
    });
    let is_huge = |row: &Row| matches!(row.outcome, Outcome::Fitted(_, fit) if fit.beta > 5000.0);
    assert!(scans.iter().all(|scan| scan.rows.iter().all(is_huge)));
}

#[test]
fn collinear_covariates_are_dropped_in_order() {
    for case_rate in [Some(0.3), None] {
        let scans = check_hostile(CohortShape { case_rate, ..ORDINARY }, 45, |cohort, rng| {
            let x = cohort.covariates.clone();
            let samples = 0..cohort.site.len();
            let noise: Vec<f64> = samples.clone().map(|_| normal(rng)).collect();
            let extra: [&dyn Fn(usize) -> f64; 7] = [
                &|_| 0.1,
                &|i| 1.0 - x[1][i],
                &|i| x[0][i] + 3e-5 * noise[i],
                &|i| noise[i],
                &|i| x[3][i] + 1e-6 * noise[i].powi(2),
                &|i| f64::from(cohort.site[i] == 1),
                &|i| x[0][i] * x[1][i],
            ];
            let extra = extra.map(|value| samples.clone().map(value).collect());
            cohort.covariates.extend(extra);
        });
        let dropped = scans.map(|scan| {
            let names = scan
                .null
                .notices()
                .into_iter()
                .filter_map(|n| Some(n.strip_prefix("covariate ")?[..2].to_owned()));
            names.collect::<Vec<_>>().join(" ")
        });
        assert_eq!(dropped, ["x4 x5 x7 x8", "x4 x5 x7 x8 x9"]);
    }
}

#[test]
fn the_minimum_carrier_filter_needs_analysed_carriers_at_three_sites() {
    let rng = &mut rng();
    let mut cohort = PooledCohort::new(CohortShape { case_rate: None, ..ORDINARY }, rng);
    cohort.analysed = cohort.site.iter().map(|&site| site != 3).collect();
    for carriers in [[7, 7, 6, 0], [99, 99, 5, 0], [7, 7, 5, 9]] {
        let mut dosages: Vec<f64> = (0..cohort.site.len()).map(|i| [0.0, 0.49][i % 2]).collect();
        for (site, carriers) in carriers.into_iter().enumerate() {
            cohort.samples_at(site)[..carriers].iter().for_each(|&i| dosages[i] = 0.5);
        }
        cohort.variants.push(dosages.iter().map(|dosage| 2.0 - dosage).collect());
        cohort.variants.push(dosages);
    }
    // Every sample of the third site is a carrier, but their dosages vary too little to count.
    for spread in [0.0, 0.07, 0.08] {
        let dosage = |(i, &site): (usize, &usize)| match site {
            2 => 0.7 + [-spread, spread][i % 2],
            _ => f64::from(site < 2 && i % 3 == 0),
        };
        cohort.variants.push(cohort.site.iter().enumerate().map(dosage).collect());
    }
    cohort.add_hostile_variants(200, rng);
    let rows = check(&cohort, 20).rows;
    let withheld: Vec<bool> =
        rows[..9].iter().map(|row| matches!(row.outcome, Outcome::Withheld(_))).collect();
    assert_eq!(withheld, [false, false, true, true, true, true, true, true, false]);
}

#[test]
fn a_model_without_a_fit_is_explained() {
    for site_intercepts in [false, true] {
        let cohort = PooledCohort::new(CohortShape { site_intercepts, ..ORDINARY }, &mut rng());
        let failure = |spoil: &dyn Fn(&mut PooledCohort)| {
            let mut cohort = cohort.clone();
            spoil(&mut cohort);
            scan(&cohort, 0).unwrap_err()
        };
        assert_eq!(failure(&|c| c.analysed.fill(false)), NullFitError::NoPeople);
        assert_eq!(failure(&|c| c.outcome.fill(1.0)), NullFitError::ConstantTrait);
        let separation = NullFitError::Separation { covariates: vec!["x2".into()] };
        assert_eq!(failure(&|c| c.covariates[2] = c.outcome.clone()), separation);
        let explained = |c: &mut PooledCohort| {
            (c.family, c.outcome) = (Family::Linear, c.covariates[3].clone());
        };
        assert_eq!(failure(&explained), NullFitError::TraitExplained);
    }
}

#[test]
fn the_comparison_notices_a_planted_error() {
    let rng = &mut rng();
    let mut cohort = PooledCohort::new(ORDINARY, rng);
    cohort.variants.push(cohort.site.iter().map(|_| f64::from(rng.u8(..3))).collect());
    let (row, oracle) = (check(&cohort, 0).rows[0], Oracle::new(&cohort));
    let Outcome::Fitted(calls, right) = row.outcome else { panic!("a common variant is fitted") };
    for wrong in [
        Estimate { se: right.se + 2.0 * PASS_FACTOR * TOLERANCE, ..right },
        Estimate { chisq: (right.chisq.sqrt() + 3e-4).powi(2), ..right },
    ] {
        let row = Row { outcome: Outcome::Fitted(calls, wrong), ..row };
        assert!(error(&row, &oracle, oracle.fit(0, 0), PASS_FACTOR) / PASS_FACTOR > TOLERANCE);
    }
}
