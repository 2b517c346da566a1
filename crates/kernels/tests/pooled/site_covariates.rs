//! Checks site covariates, separation in the null model, and the shared-covariate test.

use cofit_core::sum::{LocalSum, local_sums};
use cofit_core::{Columns, Method};
use cofit_kernels::Engine;
use cofit_regression::{NullFitError, fit_null, fit_null_if_shared, leave_out_separated};
use fastrand::Rng;
use futures::executor::block_on;
use futures::future::join_all;

use crate::cohort::{CohortShape, PooledCohort, normal};
use crate::sites::{KernelSettings, columns_of, wire};
use crate::{ORDINARY, check, check_by, count, rng};

const SHAPE: CohortShape =
    CohortShape { sizes: &[900, 500, 250, 120], covariates: 2, site_intercepts: true, ..ORDINARY };

/// Draws a cohort with awkward site covariates: one that the second site lacks, one that is aliased
/// at the first site, one in huge units, and batches that another categorical covariate nests.
fn with_site_covariates(shape: CohortShape, batches: u32, rng: &mut Rng) -> PooledCohort {
    let mut cohort = PooledCohort::new(shape, rng);
    let mut draw = |value: &dyn Fn(usize, f64) -> f64| {
        (0..cohort.site.len()).map(|i| value(i, normal(rng))).collect::<Vec<f64>>()
    };
    let (site, shared) = (&cohort.site, &cohort.covariates[0]);
    let first = draw(&|i, noise| noise + 0.5 * shared[i] + 0.3 * cohort.outcome[i].min(1.0));
    let lacking = draw(&|i, noise| if site[i] == 1 { f64::NAN } else { noise.exp() });
    let aliased = draw(&|i, noise| if site[i] == 0 { 3.0 - first[i] } else { noise });
    let huge = draw(&|_, noise| 1e12 * (5.0 + noise));
    cohort.site_covariates = vec![first, lacking, aliased, huge];
    let batch: Vec<u32> = site.iter().map(|&site| rng.u32(..=batches >> site)).collect();
    cohort.site_levels = vec![batch.iter().map(|batch| batch / 2).collect(), batch];
    cohort
}

/// Runs `job` at every site with that site's columns, and returns the results in order.
fn at_each_site<T>(cohort: &PooledCohort, job: impl AsyncFn(Columns, LocalSum) -> T) -> Vec<T> {
    let sums = local_sums(cohort.sites).into_iter().enumerate();
    block_on(join_all(
        sums.map(|(site, sum)| job(columns_of(cohort, &cohort.samples_at(site)), sum)),
    ))
}

/// Leaves the separated people out of `cohort`, and returns the notices about shared covariates.
fn leave_out(cohort: &mut PooledCohort) -> Vec<String> {
    let sites = at_each_site(cohort, async |mut columns, mut sum| {
        let mut notices = Vec::new();
        leave_out_separated(&mut columns);
        while let Err(error) = fit_null(&columns, &mut sum).await {
            let NullFitError::Separated(separation) = error else { panic!("{error}") };
            let stored: cofit_regression::Separation =
                postcard::from_bytes(&wire(&separation)).unwrap();
            stored.leave_out(&mut columns);
            notices.push(stored.notice());
        }
        (columns.analysed, notices)
    });
    cohort.analysed = sites.iter().flat_map(|(analysed, _)| analysed.clone()).collect();
    sites[0].1.clone()
}

#[test]
fn site_covariates_give_the_pooled_fit_on_every_path() {
    let rng = &mut rng();
    for case_rate in [Some(0.3), None] {
        let mut cohort = with_site_covariates(CohortShape { case_rate, ..SHAPE }, 5, rng);
        leave_out(&mut cohort);
        cohort.add_hostile_variants(45, rng);
        // The first is collinear with the own columns, and the second nearly so.
        for noise in [0.0, 1e-3] {
            let near = |&batch: &u32| 0.3 * f64::from(batch) + noise * rng.f64();
            cohort.variants.push(cohort.site_levels[1].iter().map(near).collect());
        }
        let scan = check(&cohort, 0);
        assert!(case_rate.is_none() || count(&scan, Method::Firth) > 5);
        check_by(KernelSettings { engine: Engine::Reference, shortcuts: false }, &cohort, 0);
        cohort.male = Some(cohort.covariates[1].clone());
        check(&cohort, 0);
    }
}

#[test]
fn sites_with_hardly_more_cases_than_own_columns() {
    let rng = &mut rng();
    let shape = CohortShape { sizes: &[700, 300, 120, 60, 30, 12], case_rate: Some(0.06), ..SHAPE };
    let mut cohort = with_site_covariates(shape, 7, rng);
    leave_out(&mut cohort);
    cohort.add_hostile_variants(27, rng);
    assert!(count(&check(&cohort, 0), Method::Firth) > 5);
}

#[test]
fn a_covariate_with_a_huge_outlier_at_a_small_site() {
    let rng = &mut rng();
    for (outlier, is_shared) in [(-1e4, true), (-1e6, true), (-1e4, false)] {
        let mut cohort = with_site_covariates(SHAPE, 3, rng);
        leave_out(&mut cohort);
        let is_control = |&i: &usize| cohort.analysed[i] && cohort.outcome[i] == 0.0;
        let control = cohort.samples_at(3).into_iter().find(is_control).unwrap();
        let columns = if is_shared { &mut cohort.covariates } else { &mut cohort.site_covariates };
        columns[0][control] = outlier;
        let analysed = cohort.analysed.clone();
        assert!(leave_out(&mut cohort).is_empty() && cohort.analysed == analysed);
        cohort.variants.push(cohort.site.iter().map(|_| f64::from(rng.u8(..3))).collect());
        check(&cohort, 0);
    }
}

#[test]
fn the_pass_ends_most_fits_with_site_covariates() {
    let rng = &mut rng();
    let shape = CohortShape { sizes: &[14000, 6000, 2500], case_rate: Some(0.1), ..SHAPE };
    let mut cohort = with_site_covariates(shape, 3, rng);
    for place in 0..40 {
        let frequency = 0.4 * 0.88f64.powi(place);
        let mut allele = |pc: f64| f64::from(rng.f64() < frequency * (1.0 + 0.8 * pc.tanh()));
        let dosages = cohort.site_covariates[0].iter().map(|&pc| allele(pc) + allele(pc));
        cohort.variants.push(dosages.collect());
    }
    let (_, newton_fits) = crate::sites::scan(&cohort, 0).unwrap();
    assert!(newton_fits.len() <= 2, "{} variants needed Newton-Raphson", newton_fits.len());
    check(&cohort, 0);
}

#[test]
fn exactly_the_separated_people_are_left_out() {
    let rng = &mut rng();
    let plain = PooledCohort::new(CohortShape { site_intercepts: false, ..SHAPE }, rng);
    let mut own = with_site_covariates(SHAPE, 3, rng);
    assert!(leave_out(&mut own).is_empty());
    let is_control = |cohort: &PooledCohort, i: usize| cohort.outcome[i] == 0.0;
    let expect = |cohort: &PooledCohort, separated: &dyn Fn(usize) -> bool, named: &[&str]| {
        let mut cohort = cohort.clone();
        let rest = cohort.analysed.iter().enumerate().map(|(i, &is)| is && !separated(i));
        let rest: Vec<bool> = rest.collect();
        assert!(rest != cohort.analysed);
        let notices = leave_out(&mut cohort).join(" ");
        assert!(cohort.analysed == rest, "{notices}");
        assert!(named.iter().all(|name| notices.contains(&format!("from {name},"))), "{notices}");
        cohort.add_hostile_variants(2, &mut Rng::with_seed(2));
        check(&cohort, 0);
    };
    for cohort in [&plain, &own] {
        let people = 0..cohort.site.len();
        // A shared level without cases, large or small.
        for period in [3, 300] {
            let in_level = |i: usize| i.is_multiple_of(period) && is_control(cohort, i);
            let mut cohort = cohort.clone();
            cohort.covariates.push(people.clone().map(|i| f64::from(in_level(i))).collect());
            expect(&cohort, &in_level, &["x2"]);
        }
        // The level without cases is the reference, and holds most people.
        let in_reference = |i: usize| !i.is_multiple_of(10) && is_control(cohort, i);
        let mut mostly = cohort.clone();
        mostly.covariates.push(people.clone().map(|i| f64::from(!in_reference(i))).collect());
        if cohort.site_levels.is_empty() {
            expect(&mostly, &in_reference, &["x2"]);
        }
        // A dose that only controls have, over several orders of magnitude and far from zero.
        let is_dosed = |i: usize| i.is_multiple_of(20) && is_control(cohort, i);
        let dose = |i: usize| 1e4 + f64::from(is_dosed(i)) * 1.1f64.powi((i / 20) as i32);
        let mut cohort = cohort.clone();
        cohort.covariates.push(people.map(dose).collect());
        expect(&cohort, &is_dosed, &["x2"]);
    }
    // Neither a shared covariate nor a site's own separates anybody, but their difference does.
    let mut both = own.clone();
    let differs = |i: usize| i.is_multiple_of(30) && is_control(&own, i);
    let first = own.site_covariates[0].iter().enumerate();
    both.covariates.push(first.map(|(i, x)| x + f64::from(differs(i))).collect());
    expect(&both, &differs, &["x2"]);
    // A site's own level without controls, and a site that its own covariate separates.
    let mut local = own.clone();
    let in_batch = |i: usize| own.site[i] == 0 && i.is_multiple_of(9) && !is_control(&own, i);
    (0..own.site.len()).filter(|&i| in_batch(i)).for_each(|i| local.site_levels[1][i] = 9);
    own.samples_at(3).into_iter().for_each(|i| local.site_covariates[0][i] += 9.0 * own.outcome[i]);
    expect(&local, &|i| in_batch(i) || own.site[i] == 3, &[]);
}

#[test]
fn a_covariate_that_is_not_shared_is_refused() {
    let rng = &mut rng();
    for case_rate in [Some(0.3), None] {
        let cohort = with_site_covariates(CohortShape { case_rate, ..SHAPE }, 9, rng);
        let mut verdict = |site_intercepts: bool, value: &dyn Fn(usize, f64) -> f64| {
            let mut cohort = PooledCohort { site_intercepts, ..cohort.clone() };
            cohort.covariates.push((0..cohort.site.len()).map(|i| value(i, normal(rng))).collect());
            let mut sites = at_each_site(&cohort, async |mut columns, mut sum| {
                columns.site_covariates.retain(|_| site_intercepts);
                leave_out_separated(&mut columns);
                fit_null_if_shared(&columns, &Default::default(), &mut sum).await.map(|_| ())
            });
            sites.remove(0)
        };
        let refused = Err(NullFitError::NotShared { covariates: vec!["x2".into()] });
        let (site, batch) = (&cohort.site, &cohort.site_levels[1]);
        for site_intercepts in [false, true] {
            let mut at_sites = |count: usize, others: f64| {
                verdict(site_intercepts, &|i, x| if site[i] < count { x } else { others * x })
            };
            assert_eq!(at_sites(0, 0.0), Ok(()));
            assert_eq!(at_sites(1, 0.0), refused);
            assert_eq!(at_sites(2, 0.0), refused);
            assert_eq!(at_sites(3, 0.0), Ok(()));
            assert_eq!(at_sites(1, 0.05), refused);
            assert_eq!(at_sites(1, 0.3), Ok(()));
        }
        // Every site has values, but all except the last can compute them from their batches.
        let array = |i: usize, x: f64| f64::from(if site[i] == 3 { x > 0.0 } else { batch[i] > 0 });
        assert_eq!(verdict(true, &array), refused);
        assert_eq!(verdict(false, &array), Ok(()));
        assert_eq!(verdict(false, &|i, _| f64::from(site[i] != 2)), refused);
    }
}
