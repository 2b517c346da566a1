//! Bounds the weighted p-norms of a combination of the design's columns, over one site's samples.
//!
//! The constants describe the site's most extreme people, so they never leave the site.

use super::leverage::{longest, squared_lengths};
use crate::Design;
use crate::linalg::{PackedTriangle, add_scaled, dot, total};

/// A column is aliased at this site if the earlier ones leave less than this share of its weighted
/// sum of squares. Derived: what is left is then mostly rounding error.
const MIN_PIVOT_SHARE: f64 = 1e-12;
/// With more columns than this, a trace bounds each largest eigenvalue. Tuned for speed.
const MAX_COLUMNS_FOR_EIGENVALUES: usize = 64;

/// Upper bounds on (Σ w |f|^p)^(1/p) for one function f of the samples, and on the largest |f|.
#[derive(Clone, Copy, Default)]
pub(crate) struct Norms {
    pub two: f64,
    pub three: f64,
    pub four: f64,
    pub six: f64,
    pub largest: f64,
}

/// What a site needs in order to bound the [`Norms`] of any combination of the whitened columns.
#[derive(Default)]
pub(crate) struct SiteNorms {
    /// The Cholesky factor of the site's weighted Gram matrix, as columns from the diagonal down. It
    /// turns a combination into coordinates in a basis that is orthonormal at this site.
    factor: Vec<Vec<f64>>,
    /// The trace of the shared columns' block of that matrix. It adds up to their number over the
    /// sites.
    pub shared_trace: f64,
    /// The norms of the first function of that basis, which is constant.
    constant: Norms,
    /// The most that a combination of the others can have, if its 2-norm is 1.
    others: Norms,
}

impl SiteNorms {
    pub(super) fn new(design: &Design) -> Self {
        let terms = design.null_terms();
        let (weights, mut basis) = (&terms.weights[0], design.columns.clone());
        basis[0].iter_mut().for_each(|value| *value *= terms.first_column_scale);
        let gram = PackedTriangle::gram(&basis, weights);
        let size = gram.dimension();
        let mut factor = PackedTriangle::zeros(size);
        for i in 0..size {
            let pivot = factor.eliminate_row(&gram, i);
            let is_kept = pivot > MIN_PIVOT_SHARE * gram[(i, i)];
            factor[(i, i)] = if is_kept { pivot.sqrt() } else { f64::INFINITY };
            let (earlier, rest) = basis.split_at_mut(i);
            earlier.iter().zip(factor.row(i)).for_each(|(b, l)| add_scaled(&mut rest[0], -l, b));
            let scale = factor[(i, i)].recip();
            rest[0].iter_mut().for_each(|value| *value *= scale);
        }
        let squares = squared_lengths(&basis[1..], weights.len());
        // For a row b and a unit vector u, |u·b|^p is at most |b|^(p - 2) (u·b)².
        let stretch = |p: f64, power: fn(f64) -> f64| {
            let weights = Vec::from_iter(weights.iter().zip(&squares).map(|(w, &s)| w * power(s)));
            let mut eigenvalue = dot(&weights, &squares);
            if size <= MAX_COLUMNS_FOR_EIGENVALUES {
                eigenvalue = eigenvalue.min(largest_row_sum(&basis[1..], &weights));
            }
            libm::pow(eigenvalue, 1.0 / p)
        };
        let weight = total(weights);
        let of_constant =
            |p: f64| if weight > 0.0 { libm::pow(weight, 1.0 / p - 0.5) } else { 0.0 };
        let finite = |entry: f64| if entry.is_finite() { entry } else { 0.0 };
        Self {
            factor: (0..size)
                .map(|j| (j..size).map(|i| finite(factor[(i, j)])).collect())
                .collect(),
            shared_trace: (design.own_column_count()..size).map(|j| gram[(j, j)]).sum(),
            constant: Norms {
                two: 1.0,
                three: of_constant(3.0),
                four: of_constant(4.0),
                six: of_constant(6.0),
                largest: of_constant(f64::INFINITY),
            },
            others: Norms {
                two: 1.0,
                three: stretch(3.0, f64::sqrt),
                four: stretch(4.0, |square| square),
                six: stretch(6.0, |square| square * square),
                largest: longest(&squares),
            },
        }
    }

    /// Bounds the norms of every combination that is within `slack` of this one in the 2-norm.
    pub(crate) fn of(&self, combination: &[f64], slack: f64) -> Norms {
        let coordinate = |j: usize| -> f64 {
            self.factor[j].iter().zip(&combination[j..]).map(|(l, u)| l * u).sum()
        };
        let squares: f64 = (1..self.factor.len()).map(|j| coordinate(j).powi(2)).sum();
        let (first, rest) = (coordinate(0).abs(), squares.sqrt());
        let (a, b) = (&self.constant, &self.others);
        let norm = |a: f64, b: f64| (first + slack) * a + (rest + slack) * b;
        Norms {
            two: (first * first + squares).sqrt() + slack,
            three: norm(a.three, b.three),
            four: norm(a.four, b.four),
            six: norm(a.six, b.six),
            largest: norm(a.largest, b.largest),
        }
    }
}

/// Bounds the largest eigenvalue of a weighted Gram matrix, by Gershgorin's theorem.
fn largest_row_sum(columns: &[Vec<f64>], weights: &[f64]) -> f64 {
    let gram = PackedTriangle::gram(columns, weights);
    let row_sum = |i: usize| (0..columns.len()).map(|j| gram[(i.max(j), i.min(j))].abs()).sum();
    (0..columns.len()).map(row_sum).fold(0.0, f64::max)
}
