//! Lists the sums that the first read computes, and the precision of each.
//!
//! Each is Σ plane × weight × multiplier over the samples. `journal/first-read-kernel.md` says how the
//! precisions were chosen.

use std::ops::{Mul, Sub};

use super::columns::Format;
use super::columns::Precision::{self, Byte, Double, Word};
use super::planes::Plane::{self, Codes, Rounded, Squares};

/// One sum of the first read. Below, cⱼ is derivative j of the mean in the linear predictor, so that c₁
/// is the weight w.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sum {
    /// Σ r g, for the dosage less the intercept of its regression.
    Score,
    /// Σ cⱼ₋₁ hʲ, for j from 2.
    Phi(usize),
    /// Σ cⱼ hʲ z₀.
    Intercept(usize),
    /// Σ cⱼ hʲ z, for each column but the first.
    Covariates(usize),
    /// Σ w h⁶.
    SixthMoment,
    /// Σ |c₂ h| leverage.
    SlopeSize,
    /// Σ c₂ h leverage.
    SignedSlope,
    /// Σ w h² leverage.
    WeightedSquares,
}

/// How one sum is computed.
#[derive(Clone, Copy)]
pub(super) struct Term {
    pub sum: Sum,
    pub plane: Plane,
    pub format: Format,
    /// The number of times that each column is rounded, each time to what the last left over.
    pub digits: usize,
}

const fn term(sum: Sum, plane: Plane, precision: Precision, digits: usize) -> Term {
    Term { sum, plane, format: Format::Values(precision), digits }
}

/// The sums of a linear scan. Its weights are 0 or 1, which a byte holds exactly.
pub(super) const LINEAR: [Term; 4] = [
    term(Sum::Score, Codes, Double, 1),
    term(Sum::Phi(2), Squares, Byte, 1),
    term(Sum::Intercept(1), Rounded(0), Byte, 1),
    term(Sum::Covariates(1), Rounded(0), Word, 2),
];

/// The sums of a logistic scan.
pub(super) const LOGISTIC: [Term; 15] = [
    term(Sum::Score, Codes, Double, 1),
    Term { sum: Sum::Phi(2), plane: Squares, format: Format::Weights, digits: 1 },
    term(Sum::Intercept(1), Rounded(0), Word, 1),
    term(Sum::Covariates(1), Rounded(0), Word, 1),
    term(Sum::SignedSlope, Rounded(0), Byte, 1),
    term(Sum::SlopeSize, Rounded(1), Byte, 1),
    term(Sum::Intercept(2), Rounded(2), Byte, 1),
    term(Sum::Covariates(2), Rounded(2), Byte, 1),
    term(Sum::WeightedSquares, Rounded(2), Byte, 1),
    term(Sum::Phi(3), Rounded(3), Word, 2),
    term(Sum::Intercept(3), Rounded(4), Byte, 1),
    term(Sum::Covariates(3), Rounded(4), Byte, 1),
    term(Sum::Phi(4), Rounded(5), Word, 1),
    term(Sum::Phi(5), Rounded(6), Word, 1),
    term(Sum::SixthMoment, Rounded(7), Byte, 1),
];

/// Returns c₁ to c₄ for samples with the weight `w`, whose two probabilities differ by `q_less_p`.
/// `constant` gives a number of their type.
#[inline(always)]
pub(super) fn mean_derivatives<T>(w: T, q_less_p: T, constant: impl Fn(f64) -> T) -> [T; 4]
where
    T: Copy + Mul<Output = T> + Sub<Output = T>,
{
    let (one, slope) = (constant(1.0), w * q_less_p);
    [w, slope, w * (one - constant(6.0) * w), slope * (one - constant(12.0) * w)]
}
