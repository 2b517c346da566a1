//! Checks that a site whose sums are out of range never uploads zeros in their place. The total
//! would then be the other sites' sum, from which one of them could subtract its own.

use cofit_core::sum::{LocalSum, local_sums};
use cofit_core::{DisclosureThresholds, Row, SecureSum};
use cofit_kernels::PreparedDesign;
use cofit_regression::{IterationBudget, Partials, SiteModel, Task, Workers, fit_batch, fit_null};
use futures::executor::block_on;
use futures::future::join_all;

use crate::cohort::{CohortShape, PooledCohort};
use crate::fused::TaskRecorder;
use crate::oracle::Oracle;
use crate::sites::{columns_of, store_of};
use crate::{ORDINARY, TOLERANCE, error, rng};

/// A secure sum that keeps this site's uploads.
struct Recording(LocalSum, Vec<Vec<i64>>);

impl SecureSum for Recording {
    fn site_count(&self) -> usize {
        self.0.site_count()
    }

    fn site_index(&self) -> usize {
        self.0.site_index()
    }

    async fn sum_i64(&mut self, mine: Vec<i64>) -> Vec<i64> {
        self.1.push(mine.clone());
        self.0.sum_i64(mine).await
    }

    async fn sum_f64(&mut self, mine: Vec<f64>) -> Vec<f64> {
        self.0.sum_f64(mine).await
    }
}

/// Workers whose expansions have a score that is too large by this factor.
struct Inflating<'a>(TaskRecorder<'a>, f64);

impl Workers for Inflating<'_> {
    async fn run(&mut self, tasks: Vec<Task>) -> Vec<Partials> {
        let mut replies = self.0.run(tasks.clone()).await;
        for (reply, task) in replies.iter_mut().zip(&tasks) {
            if let Some(mut all) = reply.expansions(task) {
                (0..all.rows()).for_each(|row| all.row_mut(row).0.phi[1] *= self.1);
                *reply = Partials::Expansions(all);
            }
        }
        replies
    }
}

/// Fits each variant in a batch of its own, and returns the site's uploads for each, with the rows. The
/// first site's scores in the shared pass are multiplied by `factor`.
async fn uploads_of(
    cohort: &PooledCohort,
    factor: f64,
    sum: LocalSum,
) -> Vec<(Vec<Vec<i64>>, Row)> {
    let factor = if sum.site_index() == 0 { factor } else { 1.0 };
    let samples = cohort.samples_at(sum.site_index());
    let (columns, mut sum) = (columns_of(cohort, &samples), Recording(sum, Vec::new()));
    let model = SiteModel::new(&fit_null(&columns, &mut sum).await.unwrap(), &columns);
    let (_folder, store) = &store_of(cohort, &samples);
    let design = PreparedDesign::new(model.design().clone());
    let mut workers = Inflating(TaskRecorder { store, design, tasks: Vec::new() }, factor);
    let rules = DisclosureThresholds { min_carriers: 0, ..DisclosureThresholds::default() };
    let mut all = Vec::new();
    for variant in 0..cohort.variants.len() as u32 {
        sum.1.clear();
        let budget = IterationBudget::UntilConverged;
        let rows = fit_batch(&model, &rules, &[variant], budget, &mut sum, &mut workers).await;
        all.push((sum.1.clone(), rows.unwrap()[0]));
    }
    all
}

fn cohort() -> PooledCohort {
    let rng = &mut rng();
    let mut cohort = PooledCohort::new(CohortShape { sizes: &[600, 500, 400], ..ORDINARY }, rng);
    for _ in 0..40 {
        cohort.variants.push(cohort.site.iter().map(|_| f64::from(rng.u8(..3))).collect());
    }
    cohort
}

fn run(cohort: &PooledCohort, factor: f64) -> Vec<Vec<(Vec<Vec<i64>>, Row)>> {
    let sums = local_sums(cohort.sites).into_iter();
    block_on(join_all(sums.map(|sum| uploads_of(cohort, factor, sum))))
}

#[test]
fn a_mistyped_covariate_takes_no_site_out_of_a_total() {
    let mut cohort = cohort();
    let control = (0..).find(|&i| cohort.analysed[i] && cohort.outcome[i] == 0.0).unwrap();
    cohort.covariates[0][control] = -9999.0;
    let uploads = run(&cohort, 1.0).into_iter().flatten().flat_map(|(uploads, _)| uploads);
    assert!(
        !uploads
            .into_iter()
            .any(|upload| upload.len() >= 4 && upload.iter().all(|&word| word == 0))
    );
}

#[test]
fn a_series_that_is_out_of_range_is_replaced_by_random_numbers_and_the_row_is_still_right() {
    let cohort = cohort();
    let oracle = Oracle::new(&cohort);
    // The first upload with more than a few numbers is the aim.
    let aim = |uploads: &[Vec<i64>]| uploads.iter().find(|one| one.len() > 9).unwrap().clone();
    let is_random = |aim: Vec<i64>| aim.iter().all(|number| number.abs() > 1 << 30);
    assert!(!run(&cohort, 1.0)[0].iter().any(|(uploads, _)| is_random(aim(uploads))));
    for factor in [1e20, f64::NAN] {
        for (uploads, row) in &run(&cohort, factor)[0] {
            assert!(is_random(aim(uploads)));
            assert!(error(row, &oracle, oracle.fit(row.variant as usize, 0), 1.0) < TOLERANCE);
        }
    }
}
