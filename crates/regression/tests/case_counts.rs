//! Checks that a null fit with a continuous covariate opens no exact function of the sites' numbers of cases.

use cofit_core::sum::{LocalSum, local_sums};
use cofit_core::{Columns, Covariate, DisclosureThresholds, Family, SecureSum};
use cofit_regression::fit_null_if_shared;
use futures::executor::block_on;
use futures::future::join_all;

/// A secure sum that keeps its real totals.
struct Recording(LocalSum, Vec<f64>);

impl SecureSum for Recording {
    fn site_count(&self) -> usize {
        self.0.site_count()
    }

    fn site_index(&self) -> usize {
        self.0.site_index()
    }

    async fn sum_i64(&mut self, mine: Vec<i64>) -> Vec<i64> {
        self.0.sum_i64(mine).await
    }

    async fn sum_f64(&mut self, mine: Vec<f64>) -> Vec<f64> {
        let totals = self.0.sum_f64(mine).await;
        self.1.extend(&totals);
        totals
    }
}

/// Returns the totals of a fit in which the sites have these `cases`, and the covariate follows from `seed`.
fn opened(cases: [usize; 4], seed: f64, site_intercepts: bool) -> Vec<f64> {
    let fit = async |((people, cases), sum): ((usize, usize), _)| {
        let values = (0..people).map(|at| (seed * (at * at + people) as f64).sin()).collect();
        let columns = Columns {
            family: Family::Logistic,
            site_intercepts,
            analysed: vec![true; people],
            outcome: (0..people).map(|at| f64::from(at < cases)).collect(),
            covariates: vec![Covariate { name: "x".into(), values }],
            ..Columns::default()
        };
        let mut sum = Recording(sum, Vec::new());
        fit_null_if_shared(&columns, &DisclosureThresholds::default(), &mut sum).await.unwrap();
        sum.1
    };
    let sites = [1511, 1423, 1607, 1381].into_iter().zip(cases).zip(local_sums(4));
    block_on(join_all(sites.map(fit))).remove(0)
}

#[test]
fn totals_that_follow_only_from_the_sites_cases_are_coarse() {
    for site_intercepts in [false, true] {
        let [totals, other_covariate, other_cases] =
            [([21, 17, 24, 15], 1.0), ([21, 17, 24, 15], 2.0), ([31, 17, 14, 15], 1.0)]
                .map(|(cases, seed)| opened(cases, seed, site_intercepts));
        let is_among = |x: f64, all: &[f64]| all.iter().any(|y| (x - y).abs() < 1e-8);
        // The last scores of every fit are nearly zero.
        let exact = Vec::from_iter(totals.into_iter().filter(|x| x.abs() > 1e-6).filter(|&x| {
            is_among(x, &other_covariate) && !is_among(x, &other_cases) && (8.0 * x).fract() != 0.0
        }));
        assert!(exact.is_empty(), "{site_intercepts}: {exact:?}");
    }
}
