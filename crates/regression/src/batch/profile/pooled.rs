//! Holds the totals of a profile round, and evaluates the Taylor polynomials of the profile
//! likelihood.

use std::array::from_fn;

use super::layout::{Layout, Planner};
use super::packing::Field;
use super::site_sums::{
    CHANGE_BOUND, GAIN, INFORMATION, OWN_SQUARES, REMAINDER_BOUND, SCALARS, SCORE, SLOPE_BOUND,
};
use crate::NullModel;
use crate::linalg::dot;

/// The point at which the derivatives are taken.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ExpansionPoint {
    /// The null fit, where the covariates' score is zero and the cross information is already
    /// known.
    Null,
    /// The fit's current point.
    Current,
}

/// The slope of the cross information, as coefficients of the three vectors.
pub(super) const CROSS_INFORMATION_SLOPE: [f64; 3] = [0.0, 0.0, 1.0];

/// The [`Derivatives`](crate::Derivatives) summed over the sites, after each has eliminated its own
/// columns. Scalars are divided by the information at the null fit, and vectors by its square root.
pub(super) struct PooledDerivatives<'a> {
    pub expansion_point: ExpansionPoint,
    gain: f64,
    score: f64,
    pub information: [f64; 4],
    pub remainder_bound: f64,
    pub information_slope_bound: f64,
    pub information_change_bound: f64,
    /// The shared columns' entries of the covariates' score, the cross information and its slope.
    pub vectors: [&'a [f64]; 3],
    /// The inner products of `vectors`.
    products: [[f64; 3]; 3],
    /// Upper bounds on the lengths of the three vectors' parts in all sites' own columns.
    own_lengths: [f64; 3],
    /// Bounds on the rounding errors of the gain, the score and the four of `information`.
    scalar_errors: [f64; REMAINDER_BOUND],
    /// Bounds on the lengths of the rounding errors of `vectors`.
    vector_errors: [f64; 3],
}

impl<'a> PooledDerivatives<'a> {
    /// Interprets the `totals` of the sites' numbers. `scale` is the information at the null fit.
    pub(super) fn new(
        null: &NullModel,
        (expansion_point, scale): (ExpansionPoint, f64),
        (planner, layout): (&Planner, &Layout),
        totals: &'a [f64],
    ) -> Self {
        let unit = |field: Option<Field>| field.map_or(0.0, Field::unit);
        let error = |i: usize| planner.scalar_error(i) * unit(layout.scalars[i]);
        let at_most = |i: usize| (totals[i] + error(i)).max(0.0);
        let (length, rank) = (null.lengths.len(), f64::from(null.rank()));
        let vectors: [&[f64]; 3] = from_fn(|i| &totals[SCALARS + i * length..][..length]);
        let mut products = [[0.0; 3]; 3];
        for (i, j) in [(0, 0), (1, 0), (1, 1), (2, 0), (2, 1), (2, 2)] {
            products[i][j] = dot(vectors[i], vectors[j]);
            products[j][i] = products[i][j];
        }
        Self {
            expansion_point,
            gain: totals[GAIN],
            score: totals[SCORE],
            information: from_fn(|i| totals[INFORMATION + i]),
            remainder_bound: at_most(REMAINDER_BOUND),
            information_slope_bound: match expansion_point {
                ExpansionPoint::Null => {
                    (scale * at_most(INFORMATION) * null.leverage.kurtosis).sqrt()
                }
                ExpansionPoint::Current => rank * at_most(SLOPE_BOUND),
            },
            information_change_bound: rank * at_most(CHANGE_BOUND),
            vectors,
            products,
            own_lengths: from_fn(|i| at_most(OWN_SQUARES + i).sqrt()),
            scalar_errors: from_fn(error),
            vector_errors: layout.vectors.map(|field| planner.vector_error() * unit(field)),
        }
    }

    /// Returns the covariates' step that goes with a step `t` in β, as coefficients of the three
    /// vectors.
    pub(super) fn covariate_step(t: f64) -> [f64; 3] {
        [1.0, -t, -0.5 * t * t]
    }

    /// Returns the cross information after a step `t` in β, as coefficients of the three vectors.
    pub(super) fn cross_information_after(t: f64) -> [f64; 3] {
        [0.0, 1.0, t]
    }

    /// Returns the inner product of two combinations of the three vectors, over the shared columns.
    fn product(&self, left: [f64; 3], right: [f64; 3]) -> f64 {
        let row = |row: &[f64; 3]| row[0] * right[0] + row[1] * right[1] + row[2] * right[2];
        self.products.iter().zip(left).map(|(products, left)| left * row(products)).sum()
    }

    /// Returns the length of a combination of the three vectors over the shared columns, and a bound
    /// on the length of its rounding error.
    fn shared_length(&self, factors: [f64; 3]) -> (f64, f64) {
        (self.product(factors, factors).max(0.0).sqrt(), at_most(factors, self.vector_errors))
    }

    /// Returns an upper bound on the length of a combination of the three vectors over all columns,
    /// with or without rounding.
    pub(super) fn length(&self, factors: [f64; 3]) -> f64 {
        let ((shared, error), own) =
            (self.shared_length(factors), at_most(factors, self.own_lengths));
        ((shared + error) * (shared + error) + own * own).sqrt()
    }

    /// Returns the profile log-likelihood after a step `t` in β, minus that of the null fit. Its
    /// derivative is the profile score.
    pub(super) fn gain_after(&self, t: f64) -> f64 {
        let ([a, b, c, d], covariate_step) = (self.information, Self::covariate_step(t));
        let curve = a / 2.0 + t * (b / 6.0 + t * (c / 24.0 + t * d / 120.0));
        self.gain
            + t * (self.score - t * curve)
            + 0.5 * self.product(covariate_step, covariate_step)
    }

    /// Returns the profile score and the profile information after a step `t` in β.
    pub(super) fn profile(&self, t: f64) -> (f64, f64) {
        let ([a, b, c, d], covariate_step, cross_information_after) =
            (self.information, Self::covariate_step(t), Self::cross_information_after(t));
        let slope = self.score - t * (a + t * (b / 2.0 + t * (c / 6.0 + t * d / 24.0)));
        let information = a + t * (b + t * (c / 2.0 + t * d / 6.0));
        let coupling = self.product(CROSS_INFORMATION_SLOPE, covariate_step)
            - self.product(cross_information_after, cross_information_after);
        (slope - self.product(cross_information_after, covariate_step), information + coupling)
    }

    /// Returns bounds on what the rounding of the uploads has changed in the profile score, the
    /// profile information and the gain after a step `t`.
    pub(super) fn rounding_errors(&self, t: f64) -> [f64; 3] {
        let [step, cross, slope] =
            [Self::covariate_step(t), Self::cross_information_after(t), CROSS_INFORMATION_SLOPE]
                .map(|factors| self.shared_length(factors));
        let of_product =
            |(u, in_u): (f64, f64), (v, in_v): (f64, f64)| u * in_v + in_u * (v + in_v);
        // The scalars are the gain's derivatives, so each polynomial starts at another of them.
        let of_polynomial = |first: usize| {
            let terms = self.scalar_errors[first..].iter().enumerate().rev();
            terms.fold(0.0, |sum, (power, error)| error + sum * t.abs() / (power + 1) as f64)
        };
        [
            of_polynomial(SCORE) + of_product(cross, step),
            of_polynomial(INFORMATION) + of_product(slope, step) + of_product(cross, cross),
            of_polynomial(GAIN) + 0.5 * of_product(step, step),
        ]
    }
}

/// Bounds the length of a combination of vectors with these lengths, by the triangle inequality.
fn at_most(factors: [f64; 3], lengths: [f64; 3]) -> f64 {
    factors.iter().zip(lengths).map(|(factor, length)| factor.abs() * length).sum()
}
