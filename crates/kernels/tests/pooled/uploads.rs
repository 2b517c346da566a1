//! Checks that a site whose sums are out of range never uploads zeros in their place. The total
//! would then be the other sites' sum, from which one of them could subtract its own.

use cofit_core::sum::{LocalSum, local_sums};
use cofit_core::{DisclosureThresholds, SecureSum};
use cofit_kernels::PreparedDesign;
use cofit_regression::{IterationBudget, SiteModel, fit_batch, fit_null};
use futures::executor::block_on;
use futures::future::join_all;

use crate::cohort::{CohortShape, PooledCohort};
use crate::fused::TaskRecorder;
use crate::sites::{columns_of, store_of};
use crate::{ORDINARY, rng};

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

/// Fits each variant in a batch of its own, and returns the site's uploads.
async fn uploads_of(cohort: &PooledCohort, sum: LocalSum) -> Vec<Vec<i64>> {
    let samples = cohort.samples_at(sum.site_index());
    let (columns, mut sum) = (columns_of(cohort, &samples), Recording(sum, Vec::new()));
    let model = SiteModel::new(&fit_null(&columns, &mut sum).await.unwrap(), &columns);
    let (_folder, store) = &store_of(cohort, &samples);
    let design = PreparedDesign::new(model.design().clone());
    let mut workers = TaskRecorder { store, design, tasks: Vec::new() };
    let rules = DisclosureThresholds { min_carriers: 0, ..DisclosureThresholds::default() };
    sum.1.clear();
    for variant in 0..cohort.variants.len() as u32 {
        let budget = IterationBudget::UntilConverged;
        fit_batch(&model, &rules, &[variant], budget, &mut sum, &mut workers).await.unwrap();
    }
    sum.1
}

#[test]
fn a_mistyped_covariate_takes_no_site_out_of_a_total() {
    let rng = &mut rng();
    let mut cohort = PooledCohort::new(CohortShape { sizes: &[600, 500, 400], ..ORDINARY }, rng);
    let is_control = |&i: &usize| cohort.analysed[i] && cohort.outcome[i] == 0.0;
    let control = (0..).find(is_control).unwrap();
    for _ in 0..40 {
        cohort.variants.push(cohort.site.iter().map(|_| f64::from(rng.u8(..3))).collect());
    }
    let run = |cohort: &PooledCohort| {
        block_on(join_all(local_sums(cohort.sites).into_iter().map(|sum| uploads_of(cohort, sum))))
    };
    // In a count of the sites that are out of range, the first uploads 1 and the others 0.
    let reports = |uploads: &[Vec<Vec<i64>>]| {
        let words = |round: usize| uploads.iter().map(move |site| &site[round][..]);
        (0..uploads[0].len()).filter(|&round| words(round).eq([[1], [0], [0]])).count()
    };
    assert_eq!(reports(&run(&cohort)), 0, "no other round should look like such a report");
    cohort.covariates[0][control] = -9999.0;
    let uploads = run(&cohort);
    assert!(!uploads.iter().flatten().any(|upload| upload.windows(4).any(|words| words == [0; 4])));
    assert!(reports(&uploads) > 0, "the first site should report sums out of range");
}
