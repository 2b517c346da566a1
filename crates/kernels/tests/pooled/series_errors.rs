//! Compares a rare variant's last two reads in the shared pass. The totals that they give differ by the
//! sites' errors in the earlier one.

use cofit_core::sum::{Fields, Forecast, LocalSum, local_sums};
use cofit_core::{DisclosureThresholds, SecureSum};
use cofit_kernels::PreparedDesign;
use cofit_regression::{
    Expansions, IterationBudget, Partials, SiteModel, Task, Workers, fit_batch, fit_null,
};
use futures::executor::block_on;
use futures::future::join_all;

use crate::cohort::{CohortShape, PooledCohort, normal};
use crate::fused::TaskRecorder;
use crate::sites::{columns_of, store_of};

const VARIANTS: usize = 100;

/// Workers that keep their expansions.
struct Keeping<'a>(TaskRecorder<'a>, Vec<Expansions>);

impl Workers for Keeping<'_> {
    async fn run(&mut self, tasks: Vec<Task>) -> Vec<Partials> {
        let replies = self.0.run(tasks.clone()).await;
        if let [reply] = &replies[..] {
            self.1.extend(reply.expansions(&tasks[0]));
        }
        replies
    }
}

/// Returns the site's score at `beta` by one `read`, with its own intercept fitted.
fn score(read: &Expansions, beta: f64) -> f64 {
    let (scalars, vectors) = read.row(0);
    let at = |terms: &[f64], t: f64| terms.iter().rev().fold(0.0, |sum, term| sum * t + term);
    let gain = |t| at(&scalars.phi, t) + 0.5 * at(&vectors.gamma.map(|it| it[0]), t).powi(2);
    (gain(beta - scalars.beta + 1e-5) - gain(beta - scalars.beta - 1e-5)) / 2e-5
}

/// Returns this site's error in each variant's score. It is zero unless both reads came after the aim.
async fn errors(cohort: &PooledCohort, mut sum: LocalSum) -> Vec<f64> {
    let samples = cohort.samples_at(sum.site_index());
    let (columns, (_folder, store)) = (columns_of(cohort, &samples), &store_of(cohort, &samples));
    let model = SiteModel::new(&fit_null(&columns, &mut sum).await.unwrap(), &columns);
    let design = PreparedDesign::new(model.design().clone());
    let mut workers = Keeping(TaskRecorder { store, design, tasks: Vec::new() }, Vec::new());
    let (rules, budget) = (DisclosureThresholds::default(), IterationBudget::UntilConverged);
    let mut errors = Vec::new();
    for variant in 0..VARIANTS as u32 {
        fit_batch(&model, &rules, &[variant], budget, &mut sum, &mut workers).await.unwrap();
        errors.push(match &std::mem::take(&mut workers.1)[..] {
            [_, .., old, new] => score(old, new.row(0).0.beta) - score(new, new.row(0).0.beta),
            _ => 0.0,
        });
    }
    errors
}

/// Returns a cohort whose rare variants all have large effects.
fn cohort() -> PooledCohort {
    let (rng, sizes) = (&mut fastrand::Rng::with_seed(1), &[3000, 1000, 1000, 500, 500]);
    let shape = CohortShape { sizes, covariates: 0, case_rate: Some(0.01), site_intercepts: true };
    let mut cohort = PooledCohort::new(shape, rng);
    for _ in 0..VARIANTS {
        let dosage = |y: &f64| f64::from(rng.f64() < 0.01 + 0.2 * y);
        cohort.variants.push(cohort.outcome.iter().map(dosage).collect());
    }
    cohort
}

/// A secure sum that counts the fine series of a logistic fit. The kinds of their numbers tell them from aims.
struct CountingSeries(LocalSum, usize);

impl SecureSum for CountingSeries {
    fn site_count(&self) -> usize {
        self.0.site_count()
    }

    fn site_index(&self) -> usize {
        self.0.site_index()
    }

    async fn sum_i64(&mut self, mine: Vec<i64>) -> Vec<i64> {
        self.0.sum_i64(mine).await
    }

    async fn sum_fields(&mut self, mine: Fields) -> Vec<i64> {
        let is_fine = |(_, forecast)| matches!(forecast, Forecast::Near { kind: 10..40, .. });
        self.1 += usize::from(mine.iter().any(is_fine));
        self.0.sum_fields(mine).await
    }

    async fn sum_f64(&mut self, mine: Vec<f64>) -> Vec<f64> {
        self.0.sum_f64(mine).await
    }
}

/// Returns the number of fine series of each variant.
async fn fine_series(cohort: &PooledCohort, mut sum: LocalSum) -> Vec<usize> {
    let samples = cohort.samples_at(sum.site_index());
    let (columns, (_folder, store)) = (columns_of(cohort, &samples), &store_of(cohort, &samples));
    let model = SiteModel::new(&fit_null(&columns, &mut sum).await.unwrap(), &columns);
    let design = PreparedDesign::new(model.design().clone());
    let mut workers = TaskRecorder { store, design, tasks: Vec::new() };
    let (rules, budget) = (DisclosureThresholds::default(), IterationBudget::UntilConverged);
    let (mut sum, mut counts) = (CountingSeries(sum, 0), Vec::new());
    for variant in 0..VARIANTS as u32 {
        fit_batch(&model, &rules, &[variant], budget, &mut sum, &mut workers).await.unwrap();
        counts.push(std::mem::take(&mut sum.1));
    }
    counts
}

#[test]
fn a_far_row_is_seldom_opened_finely_twice() {
    let cohort = cohort();
    let runs = local_sums(5).into_iter().map(|sum| fine_series(&cohort, sum));
    let counts = block_on(join_all(runs)).remove(0);
    let [once, more] = [1..2, 2..9].map(|it| counts.iter().filter(|&n| it.contains(n)).count());
    // About half of these rows go on to Newton-Raphson from an aim, and have no fine series.
    assert!(once > VARIANTS / 4 && more == 0, "{once} once and {more} more often");
}

#[test]
fn a_site_with_few_cases_settles_its_own_columns_without_a_failed_verdict() {
    let (rng, sizes) = (&mut fastrand::Rng::with_seed(1), &[12_000, 8000, 8000, 600, 500]);
    let shape = CohortShape { sizes, covariates: 1, case_rate: Some(0.015), site_intercepts: true };
    let mut cohort = PooledCohort::new(shape, rng);
    let people = cohort.site.len();
    cohort.site_covariates = (0..6).map(|_| (0..people).map(|_| normal(rng)).collect()).collect();
    for _ in 0..VARIANTS {
        let mut allele = |y: &f64| f64::from(rng.f64() < 0.3 + 0.04 * y);
        cohort.variants.push(cohort.outcome.iter().map(|y| allele(y) + allele(y)).collect());
    }
    let runs = local_sums(5).into_iter().map(|sum| fine_series(&cohort, sum));
    let counts = block_on(join_all(runs)).remove(0);
    let [once, more] = [1..2, 2..9].map(|it| counts.iter().filter(|&n| it.contains(n)).count());
    // Without the repeated read, 58 rows have two.
    assert!(once + more == VARIANTS && more < 16, "{once} once and {more} more often");
}

/// This is an open bug: see `journal/bugs/rounds-differ-by-one-sites-error.md`.
#[test]
#[should_panic(expected = "one site's error")]
fn two_rounds_do_not_differ_by_one_sites_error() {
    let cohort = cohort();
    let sites = block_on(join_all(local_sums(5).into_iter().map(|sum| errors(&cohort, sum))));
    // This allows 1e-5 for the rounding of the totals.
    let is_one_sites = |&variant: &usize| {
        let squares = || sites.iter().map(|errors| errors[variant].powi(2));
        squares().any(|own| own > 0.9 * (squares().sum::<f64>() + 1e-10))
    };
    let rows = (0..VARIANTS).filter(is_one_sites).count();
    assert!(rows == 0, "{rows} rows have rounds that differ by one site's error");
}
