//! Compares the shared kernel for sparse records with the definitions of its sums.

use cofit_core::SecureSum;
use cofit_core::sum::{LocalSum, local_sums};
use cofit_genotypes::SimdLevel;
use cofit_kernels::{ReferenceGroup, SparseGroup};
use cofit_regression::{
    CarrierLimit, Design, DirectionColumns, GroupShape, SeriesRequest, SharedPartials, SharedTask,
    SharedWork, SiteModel, fit_null, series,
};
use fastrand::Rng;
use futures::executor::block_on;
use futures::future::join_all;

use crate::cohort::{CohortShape, PooledCohort, normal};
use crate::rng;
use crate::sites::{columns_of, store_of};

const VARIANTS: u32 = 24;

/// Returns the first site's designs for eleven scans with different samples, traits and covariates.
fn designs(cohort: &PooledCohort, rng: &mut Rng) -> Vec<Design> {
    let design = |member: usize| {
        let shape = CohortShape {
            case_rate: (member % 3 < 2).then_some(0.3),
            ..shape(cohort.site_intercepts)
        };
        let mut scan = PooledCohort {
            covariates: cohort.covariates[..3 + member % 2].to_vec(),
            site_covariates: cohort.site_covariates.clone(),
            ..PooledCohort::new(shape, rng)
        };
        if member == 4 {
            // This scan has other values under a name that all scans use.
            scan.covariates[2].iter_mut().for_each(|value| *value = value.sqrt());
        }
        let fit = async |mut sum: LocalSum| {
            let columns = columns_of(&scan, &scan.samples_at(sum.site_index()));
            SiteModel::new(&fit_null(&columns, &mut sum).await.unwrap(), &columns)
        };
        block_on(join_all(local_sums(scan.sites).into_iter().map(fit)))[0].design().clone()
    };
    (0..11).map(design).collect()
}

fn shape(site_intercepts: bool) -> CohortShape {
    CohortShape { sizes: &[3001, 500], covariates: 4, case_rate: None, site_intercepts }
}

/// Returns dosages that are common or rare, in either allele, and on or off the 16-bit grid.
fn variant(kind: u32, samples: usize, rng: &mut Rng) -> Vec<f64> {
    let share = [0.001, 0.04, 0.5][kind as usize % 3];
    let dosage = |_| {
        let code = if rng.f64() < share { rng.u16(..=32768) } else { 0 };
        let dosage = f64::from(code) / if kind & 4 == 0 { 16384.0 } else { 16385.0 };
        let is_missing = kind & 8 != 0 && rng.f64() < 0.01;
        if is_missing { f64::NAN } else { (f64::from(kind & 2) - dosage).abs() }
    };
    (0..samples).map(dosage).collect()
}

#[track_caller]
fn assert_close(found: &[f64], expected: &[f64]) {
    assert_eq!(found.len(), expected.len());
    for (found, expected) in found.iter().zip(expected) {
        assert!((found - expected).abs() < 1e-9 * (1.0 + expected.abs()), "{found} {expected}");
    }
}

fn assert_series_agree(found: &[f64], expected: &[f64], designs: &[&Design]) {
    let shape = GroupShape::of(designs);
    let each = shape.series_length();
    assert_eq!(found.len(), expected.len());
    for (found, expected) in found.chunks(each).zip(expected.chunks(each)) {
        for (design, ends) in designs.iter().zip(shape.series_starts.windows(2)) {
            let (found, expected) = (&found[ends[0]..ends[1]], &expected[ends[0]..ends[1]]);
            let is_binary = design.family == cofit_core::Family::Logistic;
            let exact = if is_binary { series::SIXTH } else { series::THIRD };
            assert_close(&found[..exact], &expected[..exact]);
            assert_close(&found[series::VECTORS..], &expected[series::VECTORS..]);
            for bound in [series::SIXTH, series::LARGEST] {
                assert!(found[bound] >= expected[bound] * (1.0 - 1e-9));
            }
        }
    }
}

#[test]
fn sparse_records_give_the_sums_of_the_definitions() {
    let rng = &mut rng();
    for (site_intercepts, site_covariates) in [(false, 0), (true, 0), (true, 2)] {
        let mut cohort = PooledCohort::new(shape(site_intercepts), rng);
        let samples = cohort.site.len();
        cohort.site_covariates =
            (0..site_covariates).map(|_| (0..samples).map(|_| normal(rng)).collect()).collect();
        cohort.variants = (0..VARIANTS).map(|kind| variant(kind, samples, rng)).collect();
        let designs = designs(&cohort, rng);
        let designs: Vec<&Design> = designs.iter().collect();
        let (direction, reference) =
            (DirectionColumns::new(&designs), ReferenceGroup::new(&designs));
        let limit =
            |design: &&Design| CarrierLimit::new(&design.analysed, design.site_covariates());
        let limits: Vec<_> = designs.iter().map(limit).collect();

        let variants: Vec<u32> = (0..VARIANTS).collect();
        let (_folder, store) = store_of(&cohort, &cohort.samples_at(0));
        let chunk = store.read(0, &variants).unwrap();
        let coefficient = |&is_common: &bool| if is_common { 0.1 * normal(rng) } else { 0.0 };
        let coefficients =
            direction.is_common.repeat(variants.len()).iter().map(coefficient).collect();
        let means = (0..variants.len() * designs.len()).map(|_| rng.f64()).collect();
        let series = SharedWork::Series(SeriesRequest { coefficients, means });
        for work in [SharedWork::Tally { enough: 90 }, series] {
            let task = SharedTask { chunk: 0, variants: variants.clone(), work };
            let expected = reference.answer(&chunk, &task).unwrap();
            for level in [SimdLevel::Portable, SimdLevel::Avx2, SimdLevel::Avx512] {
                let dense = |task: &SharedTask| {
                    assert_eq!(task.variants.len(), variants.len() / 3);
                    reference.answer(&chunk, task)
                };
                let group = SparseGroup::new(&designs, &direction, level).unwrap();
                match (group.answer(&chunk, &task, |i| &limits[i], dense).unwrap(), &expected) {
                    (SharedPartials::Tally(found), SharedPartials::Tally(expected)) => {
                        assert_close(&found.counts, &expected.counts);
                        assert_close(&found.leader_products, &expected.leader_products);
                    }
                    (SharedPartials::Series(found), SharedPartials::Series(expected)) => {
                        assert_series_agree(&found, expected, &designs)
                    }
                    _ => panic!("the reply is of the wrong kind"),
                }
            }
        }
    }
}
