//! Checks that the short rounds change no verdict.

use cofit_core::shares::Share;
use cofit_core::sum::{LocalSum, local_sums};
use futures::executor::block_on;
use futures::future::join_all;

use super::*;
use crate::Variation;

const SITES: usize = 6;
const PEOPLE: [usize; SITES] = [90_000, 40_000, 9_000, 5_000, 900, 400];

/// Returns a number in [0, 1) that depends only on `seed`.
fn uniform(seed: impl serde::Serialize) -> f64 {
    let [a, b, ..] = Digest::of("a test", &seed).0;
    f64::from(u16::from_le_bytes([a, b])) / 65_536.0
}

/// Returns a site's sum of squares. The variants range from common to rare, and from even to one site's own.
fn squares(variant: u32, site: usize) -> f32 {
    let unevenness = 8.0 * uniform((variant, "spread")) * uniform((variant, site));
    (PEOPLE[site] as f64 * (-6.0 * uniform(variant) - unevenness).exp()) as f32
}

/// Returns a site's weights in a trait with this variance, and in residuals that differ from it by up to `steps`.
fn weights(site: usize, variance: f64, steps: i32) -> [f64; 2] {
    let in_trait = site_weight(PEOPLE[site], variance);
    [in_trait, in_trait * 1.2f64.powi([1, -1, -1, 0, -1, 1][site] * steps)]
}

async fn verdicts(variance: f64, steps: i32, mut sum: LocalSum) -> Vec<bool> {
    let site = sum.site_index();
    let [in_trait, residual_weight] = weights(site, variance, steps);
    let rule = ShareRule {
        samples: PEOPLE[site],
        weights: [site_weight(PEOPLE[site], 1.0), in_trait],
        residual_weight,
        ..ShareRule::new(&Columns::default(), false, Digest([site as u8; 32]), None)
    };
    let counts = |variant| {
        let variation = Variation { adjusted: squares(variant, site), conditioned: 0.0 };
        (variant, DosageCounts { variation, ..DosageCounts::default() })
    };
    let test = rule.pool(&mut sum).await.unwrap();
    test.are_shared(&Vec::from_iter((0..4000).map(counts)), &mut sum).await.unwrap()
}

#[test]
fn verdicts_are_those_of_the_exact_terms_on_any_scale() {
    for (variance, steps) in [(1.0, 0), (0.2, 2), (0.2, 3), (1e-14, 2), (1e20, 2)] {
        let is_shared = |variant: u32, kind: usize| {
            let term = |site: usize| {
                weights(site, variance, steps)[kind] * f64::from(squares(variant, site))
                    / PEOPLE[site] as f64
            };
            let total: f64 = (0..SITES).map(term).sum();
            let shares = Vec::from_iter((0..SITES).map(|it| Share::of(term(it), total - term(it))));
            !shares.contains(&Share::Dominant)
                && shares.iter().filter(|it| it.counts()).count() >= 3
        };
        let expected = Vec::from_iter((0..4000).map(|it| is_shared(it, 0) && is_shared(it, 1)));
        assert!((500..3500).contains(&expected.iter().filter(|&&is| is).count()));
        let runs = local_sums(SITES).into_iter().map(|sum| verdicts(variance, steps, sum));
        assert!(
            block_on(join_all(runs)).iter().all(|found| *found == expected),
            "{variance} {steps}"
        );
    }
}

/// A secure sum that keeps the totals of its integers.
struct KeepingTotals(cofit_core::sum::LocalSum, Vec<i64>);

impl SecureSum for KeepingTotals {
    fn site_count(&self) -> usize {
        self.0.site_count()
    }

    fn site_index(&self) -> usize {
        self.0.site_index()
    }

    async fn sum_i64(&mut self, mine: Vec<i64>) -> Vec<i64> {
        self.1 = self.0.sum_i64(mine).await;
        self.1.clone()
    }

    async fn sum_f64(&mut self, mine: Vec<f64>) -> Vec<f64> {
        self.0.sum_f64(mine).await
    }
}

#[test]
fn a_weight_that_is_out_of_range_does_not_open_the_other_sites_sum() {
    let opened = |secret: u8| {
        let sites = [1e15, 2e9, 3e8].into_iter().zip(local_sums(3)).map(async |(weight, sum)| {
            let mut sum = KeepingTotals(sum, Vec::new());
            let totals = add_weights(vec![weight], Digest([secret; 32]), &mut sum).await.unwrap();
            assert!((totals[0] / (1e15 + 2.3e9) - 1.0).abs() < 1e-9);
            sum.1[0] as f64 * WEIGHT_UNIT
        });
        block_on(join_all(sites))[0]
    };
    let totals = (0..8).map(opened);
    assert!(totals.clone().fold(0.0, f64::max) - totals.fold(f64::MAX, f64::min) > 100.0 * 2.3e9);
}
