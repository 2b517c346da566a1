//! How the p-values compare with uniform ones.

use std::ops::Range;

use crate::Results;

#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub struct Inflation {
    pub variants: u64,
    /// The median chi-square over its expectation, λ of genomic control.
    pub lambda: f64,
}

/// One point of a QQ plot, with the 95% band for its rank, all as -log10 p.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub struct Quantile {
    pub expected: f64,
    pub observed: f64,
    pub band: [f64; 2],
}

/// Over every fitted variant; none if there is none.
pub fn inflation(results: &Results) -> Option<Inflation> {
    inflation_by_frequency(results, 0.0..1.0)
}

/// Over the fitted variants whose minor allele frequency lies in `minor`.
pub fn inflation_by_frequency(results: &Results, minor: Range<f64>) -> Option<Inflation> {
    let mut values = log10ps(results, minor);
    let count = values.len();
    let middles = [count.checked_sub(1)? / 2, count / 2];
    let [low, high] =
        middles.map(|rank| chi_square(*values.select_nth_unstable_by(rank, f64::total_cmp).1));
    let lambda = low.midpoint(high) / chi_square(std::f64::consts::LOG10_2);
    Some(Inflation { variants: count as u64, lambda })
}

/// From the smallest p-value down, leaving out points within `resolution` of the last on both axes.
pub fn quantiles(results: &Results, resolution: f64) -> Vec<Quantile> {
    let mut values = log10ps(results, 0.0..1.0);
    values.sort_unstable_by(|a, b| b.total_cmp(a));
    let count = values.len() as f64;
    let mut kept: Vec<Quantile> = Vec::new();
    for (rank, &observed) in (1u32..).map(f64::from).zip(&values) {
        let expected = ((count + 1.0) / rank).log10();
        let is_apart = |last: &Quantile| {
            // Large values are drawn on a logarithmic scale, so they need less.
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
        let standing = results.get(variant);
        let (frequency, log10p) = (standing.calls()?.alt_frequency, standing.estimate()?.log10p);
        let frequency = frequency.min(1.0 - frequency).max(0.0);
        (minor.contains(&frequency) && !log10p.is_nan()).then_some(log10p)
    });
    chosen.collect()
}

/// The chi-square on one degree of freedom with this p-value, so that t-tests count alike.
fn chi_square(log10p: f64) -> f64 {
    let (p, mut low, mut high) = (libm::exp10(-log10p), 0.0f64, 40.0);
    for _ in 0..60 {
        let z = low.midpoint(high);
        if libm::erfc(z / std::f64::consts::SQRT_2) > p { low = z } else { high = z }
    }
    low * low
}

/// A quantile (`level`, or `z` of the normal) of the `rank`th smallest of `count` uniforms: exact
/// for the smallest, and by Wilson and Hilferty's cube for the others.
fn order_statistic(rank: f64, count: f64, z: f64, level: f64) -> f64 {
    if rank == 1.0 {
        return -((-level).ln_1p() / count).exp_m1();
    }
    let mean = rank / (count + 1.0);
    let variance = (1.0 - mean) / (9.0 * rank);
    (mean * (1.0 - variance + z * variance.sqrt()).powi(3)).min(1.0)
}
