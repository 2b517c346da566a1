//! Whether the sites differ in their case rates, from one pooled statistic.

use cofit_core::SecureSum;

use super::add;
use crate::linalg::total;

/// The normal quantile of a one-sided p of 0.001.
const SIGNIFICANT: f64 = 3.09;

/// Pearson's test over the `sites` that analyse anybody, whose pooled case rate is `rate`.
pub(super) async fn differ(
    outcomes: &[f64],
    rate: f64,
    sites: f64,
    sum: &mut impl SecureSum,
) -> bool {
    let people = outcomes.len() as f64;
    let excess = total(outcomes) - people * rate;
    // The floor keeps one case at a tiny site from looking like a difference.
    let variance = (people * rate * (1.0 - rate)).max(1.0);
    let statistic = add(sum, vec![excess * excess / variance]).await[0];
    // Wilson and Hilferty (1931): the cube root of a chi-square is nearly normal.
    let spread = 2.0 / (9.0 * (sites - 1.0));
    sites > 1.0
        && libm::cbrt(statistic / (sites - 1.0)) > 1.0 - spread + SIGNIFICANT * spread.sqrt()
}
