//! Tests whether the sites differ in the trait, revealing only one pooled statistic.

use cofit_core::SecureSum;

use super::add;
use crate::linalg::total;

/// The standard normal quantile for a one-sided p of 0.001.
const CRITICAL_Z: f64 = 3.09;
/// A site rounds its term to a multiple of this. An exact total could be solved for each site's number of cases.
const TERM_STEP: f64 = 0.25;

/// Returns whether Pearson's chi-squared test finds a difference. `sites` is the number of sites
/// that analyse any sample, and `rate` is their pooled case rate.
pub(super) async fn in_case_rates(
    outcomes: &[f64],
    rate: f64,
    sites: f64,
    sum: &mut impl SecureSum,
) -> bool {
    let samples = outcomes.len() as f64;
    let excess = total(outcomes) - samples * rate;
    // The floor keeps one case at a tiny site from looking like a difference.
    let variance = (samples * rate * (1.0 - rate)).max(1.0);
    is_significant(excess, variance, sites, sum).await
}

/// Returns whether the sites differ in the mean of a linear null model's `residuals`, by the score test for
/// site intercepts. `variance` is the residuals' pooled variance.
pub(super) async fn in_residuals(
    residuals: &[f64],
    variance: f64,
    sites: f64,
    sum: &mut impl SecureSum,
) -> bool {
    let samples = residuals.len().max(1) as f64;
    is_significant(total(residuals), samples * variance, sites, sum).await
}

/// Adds each site's squared `excess` over its `variance`, and compares the total with a chi-square.
async fn is_significant(excess: f64, variance: f64, sites: f64, sum: &mut impl SecureSum) -> bool {
    let statistic =
        add(sum, vec![(excess * excess / variance / TERM_STEP).round() * TERM_STEP]).await[0];
    // Wilson and Hilferty (1931): the cube root of a chi-square is nearly normal.
    let spread = 2.0 / (9.0 * (sites - 1.0));
    sites > 1.0 && libm::cbrt(statistic / (sites - 1.0)) > 1.0 - spread + CRITICAL_Z * spread.sqrt()
}
