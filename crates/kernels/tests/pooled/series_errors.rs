//! Compares a rare variant's last two reads in the shared pass. The totals that they give differ by the
//! sites' errors in the earlier one.

use cofit_core::sum::{LocalSum, local_sums};
use cofit_core::{DisclosureThresholds, SecureSum};
use cofit_kernels::PreparedDesign;
use cofit_regression::{
    Expansions, IterationBudget, Partials, SiteModel, Task, Workers, fit_batch, fit_null,
};
use futures::executor::block_on;
use futures::future::join_all;

use crate::cohort::{CohortShape, PooledCohort};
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

/// This is an open bug: see `journal/bugs/rounds-differ-by-one-sites-error.md`.
#[test]
#[should_panic(expected = "one site's error")]
fn two_rounds_do_not_differ_by_one_sites_error() {
    let (rng, sizes) = (&mut fastrand::Rng::with_seed(1), &[3000, 1000, 1000, 500, 500]);
    let shape = CohortShape { sizes, covariates: 0, case_rate: Some(0.01), site_intercepts: true };
    let mut cohort = PooledCohort::new(shape, rng);
    for _ in 0..VARIANTS {
        let dosage = |y: &f64| f64::from(rng.f64() < 0.01 + 0.2 * y);
        cohort.variants.push(cohort.outcome.iter().map(dosage).collect());
    }
    let sites = block_on(join_all(local_sums(5).into_iter().map(|sum| errors(&cohort, sum))));
    // This allows 1e-5 for the rounding of the totals.
    let is_one_sites = |&variant: &usize| {
        let squares = || sites.iter().map(|errors| errors[variant].powi(2));
        squares().any(|own| own > 0.9 * (squares().sum::<f64>() + 1e-10))
    };
    let rows = (0..VARIANTS).filter(is_one_sites).count();
    assert!(rows == 0, "{rows} rows have rounds that differ by one site's error");
}
