//! Compares a scan's p-values with the uniform distribution: genomic inflation and QQ plot points.

use std::ops::Range;

use crate::Results;

/// The genomic inflation factor of a set of variants (Devlin and Roeder 1999, Biometrics 55:997).
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub struct Inflation {
    /// The number of variants from which it was computed.
    pub variants: u64,
    /// The median chi-square statistic divided by its median under the null hypothesis.
    pub lambda: f64,
}

/// One point of a QQ plot. All values are -log10 p.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub struct Quantile {
    /// The value expected at this rank under the null hypothesis.
    pub expected: f64,
    /// The value observed at this rank.
    pub observed: f64,
    /// The lower and upper ends of the pointwise 95% band, for independent tests.
    pub band: [f64; 2],
}

/// Computes the inflation over all fitted variants, or returns `None` if there are none.
pub fn inflation(results: &Results) -> Option<Inflation> {
    inflation_by_frequency(results, 0.0..1.0)
}

/// Computes the inflation over the fitted variants whose minor allele frequency lies in `minor`.
pub(crate) fn inflation_by_frequency(results: &Results, minor: Range<f64>) -> Option<Inflation> {
    let mut values = log10ps(results, minor);
    let count = values.len();
    let middles = [count.checked_sub(1)? / 2, count / 2];
    let [low, high] =
        middles.map(|rank| chi_square(*values.select_nth_unstable_by(rank, f64::total_cmp).1));
    let lambda = low.midpoint(high) / chi_square(std::f64::consts::LOG10_2);
    Some(Inflation { variants: count as u64, lambda })
}

/// Returns the points of a QQ plot, starting with the smallest p-value.
///
/// A point is omitted if it lies within `resolution` of the previous one on both axes.
pub fn quantiles(results: &Results, resolution: f64) -> Vec<Quantile> {
    let mut values = log10ps(results, 0.0..1.0);
    values.sort_unstable_by(|a, b| b.total_cmp(a));
    let count = values.len() as f64;
    let mut kept: Vec<Quantile> = Vec::new();
    for (rank, &observed) in (1u32..).map(f64::from).zip(&values) {
        let expected = ((count + 1.0) / rank).log10();
        let is_apart = |last: &Quantile| {
            // Large values are drawn on a logarithmic scale, so their resolution is relative.
            last.expected - expected > resolution
                || last.observed - observed > resolution * observed.max(1.0)
        };
        if kept.last().is_none_or(is_apart) || rank == count {
            let band = [(1.96, 0.975), (-1.96, 0.025)];
            let band = band.map(|(z, level)| -order_statistic(rank, count, z, level).log10());
            kept.push(Quantile { expected, observed, band });
        }
    }
    kept
}

fn log10ps(results: &Results, minor: Range<f64>) -> Vec<f64> {
    let chosen = (0..results.list.len()).filter_map(|variant| {
        let status = results.get(variant);
        let (frequency, log10p) = (status.calls()?.alt_frequency, status.estimate()?.log10p);
        let frequency = frequency.min(1.0 - frequency).max(0.0);
        (minor.contains(&frequency) && !log10p.is_nan()).then_some(log10p)
    });
    chosen.collect()
}

/// Finds, by bisection, the chi-square statistic on one degree of freedom that has this p-value.
///
/// Starting from the p-value puts t-tests and z-tests on the same scale.
fn chi_square(log10p: f64) -> f64 {
    let (p, mut low, mut high) = (libm::exp10(-log10p), 0.0f64, 40.0);
    for _ in 0..60 {
        let z = low.midpoint(high);
        if libm::erfc(z / std::f64::consts::SQRT_2) > p { low = z } else { high = z }
    }
    low * low
}

/// Returns the `level` quantile of the `rank`th smallest of `count` uniform variables. `z` is the
/// same quantile of the standard normal.
///
/// It is exact for the smallest, and uses the Wilson-Hilferty approximation (1931) for the others.
fn order_statistic(rank: f64, count: f64, z: f64, level: f64) -> f64 {
    if rank == 1.0 {
        return -((-level).ln_1p() / count).exp_m1();
    }
    let mean = rank / (count + 1.0);
    let variance = (1.0 - mean) / (9.0 * rank);
    (mean * (1.0 - variance + z * variance.sqrt()).powi(3)).min(1.0)
}
