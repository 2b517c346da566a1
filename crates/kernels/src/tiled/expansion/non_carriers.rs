//! Bounds what the series for the non-carriers leaves out, and chooses whether to use it.
//!
//! Everything here takes O(k) operations for k columns, so it is known before any sample is visited.
//! The bounds are Taylor's remainder with Hölder's inequality. No derivative of w up to the fourth is
//! larger than w, and w changes by at most the exponential of the change in the linear predictor.

use cofit_regression::linalg::dot;
use cofit_regression::{GAMMA_TERMS, PHI_TERMS};

use super::moments::{MAX_DEGREE, MIN_DEGREE, series_vectors};
use super::point::Sizes;
use super::{FACTORIALS, FLOAT32_ALLOWANCE};
use crate::tiled::design_rows::DesignRows;
use crate::tiled::visits::Genotype;

/// What a visit to a carrier costs, in visits to samples that are read in order, without and with an
/// estimate of Γ. Tuned: see `journal/second-reads.md`. A vector of moments costs about one.
const CARRIER_COSTS: [f64; 2] = [3.5, 5.0];
/// The most vectors of moments that a scan may have, which take 1 MB.
const MAX_SERIES_VECTORS: usize = 1 << 14;

/// Returns the degrees of series with which it is cheaper to visit the carriers than everybody.
pub(super) fn affordable_degrees(
    genotype: &Genotype,
    has_estimate: bool,
) -> impl Iterator<Item = usize> + use<> {
    let (rows, cost) = (genotype.rows, CARRIER_COSTS[usize::from(has_estimate)]);
    let carriers = genotype.carrier_count.filter(|_| rows.suits_singles());
    let spare = carriers.map_or(0.0, |count| rows.samples as f64 - cost * count as f64);
    let (most, columns) = ((spare as usize).min(MAX_SERIES_VECTORS), rows.columns());
    (MIN_DEGREE..=MAX_DEGREE).take_while(move |&degree| series_vectors(columns, degree) <= most)
}

/// Bounds on one combination y of the columns z.
#[derive(Clone, Copy)]
struct Norms {
    /// The greatest |y|.
    top: f64,
    /// The square root of Σ w y².
    second: f64,
    /// The fourth root of Σ w y⁴.
    fourth: f64,
    /// The norm of Σ w |y| z z'.
    by_columns: f64,
    /// The square root of the norm of Σ w y² z z', without the first column.
    squares_by_columns: f64,
}

impl Norms {
    fn of(rows: &DesignRows, coefficients: &[f64]) -> Self {
        let (summary, rest) = (&rows.summary, &coefficients[1..]);
        let (first, rest) = (coefficients[0].abs(), dot(rest, rest).sqrt());
        let (constant, root) = (first * rows.constant, summary.fourth.sqrt());
        Self {
            top: constant + rest * summary.longest,
            second: (first * first + rest * rest).sqrt(),
            fourth: first * rows.constant.sqrt() + rest * root.sqrt(),
            by_columns: constant + rest * summary.longest.min(rows.constant + root),
            squares_by_columns: constant + rest * root,
        }
    }
}

/// Bounds on the non-carriers' δ and h.
pub(super) struct NonCarriers {
    delta: Norms,
    h: Norms,
    /// The greatest factor by which a weight has changed.
    growth: f64,
    /// The allowance for the moments' rounding, as a share of their terms.
    allowance: f64,
}

/// Bounds on the errors in the coefficients of φ and of Γ.
#[derive(Default)]
pub(super) struct Slack {
    pub phi: [f64; PHI_TERMS],
    pub gamma: [f64; GAMMA_TERMS],
}

impl NonCarriers {
    /// Takes the bounds where δ is z·`shift` and h is z·`slope`.
    pub(super) fn new(rows: &DesignRows, [shift, slope]: [&[f64]; 2]) -> Self {
        let (delta, h) = (Norms::of(rows, shift), Norms::of(rows, slope));
        Self {
            delta,
            h,
            growth: libm::exp(delta.top.min(300.0)),
            allowance: FLOAT32_ALLOWANCE * rows.sources.amplification,
        }
    }

    /// Returns the errors of the series of this degree, including an allowance for its float32 moments.
    pub(super) fn slack(&self, degree: usize) -> Slack {
        let Self { delta, h, growth, allowance } = *self;
        let power = |base: f64, exponent: usize| (0..exponent).fold(1.0, |power, _| power * base);
        // This is the term of order j in a derivative that has `order` factors of δ or h in all, of
        // which `weighted` go under the fourth roots.
        let remainder = |order: usize, weighted: usize, j: usize| {
            let roots = power(delta.fourth, weighted - j) * power(h.fourth, j);
            growth * power(delta.top, order - weighted) * roots
                / (FACTORIALS[order - j] * FACTORIALS[j])
        };
        let rounding = |j: usize| {
            let sizes = [
                delta.by_columns * delta.second,
                delta.by_columns * h.second,
                h.by_columns * h.second,
            ];
            allowance * growth * sizes[j]
        };
        let mut slack = Slack::default();
        (0..5).for_each(|j| slack.phi[j] = remainder(degree + 1, 4, j));
        (0..3).for_each(|j| slack.gamma[j] = remainder(degree, 2, j) + rounding(j));
        slack.phi[0] += delta.second * rounding(0);
        slack.phi[4] += allowance * power(h.fourth, 4);
        for j in 0..3 {
            slack.phi[j + 1] += h.second * rounding(j);
        }
        slack
    }

    /// Adds the non-carriers' parts to the carriers' sizes.
    pub(super) fn add_to(&self, sizes: &mut Sizes) {
        let Self { delta, h, growth, .. } = *self;
        sizes.second += growth * h.second * h.second;
        let fourth = growth * (h.fourth * h.fourth) * (h.fourth * h.fourth);
        sizes.fourth += fourth;
        sizes.second_by_leverage += growth * h.squares_by_columns * h.squares_by_columns;
        sizes.first_by_leverage += growth * h.by_columns;
        sizes.weight_change += growth * delta.by_columns;
        (sizes.largest, sizes.drift) = (sizes.largest.max(h.top), sizes.drift.max(delta.top));
    }
}
