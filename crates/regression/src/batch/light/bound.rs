//! A bound on all that a light step leaves out, from opened sums alone.
//!
//! It rests on three facts. No derivative of a weight, up to the fourth, is larger than the weight.
//! A weight changes by at most e^|δ| when its predictor moves by δ. And at the null fit the other
//! coefficients' information A is the identity. `docs/light-rounds.md` derives each line.

use super::shape::{BEND, Pooled, Round};
use crate::NullModel;

/// The other terms overstate their errors several times, and the tail's hardly at all. Counting it
/// this often keeps the worst true error level.
const SHARP: f64 = 5.0;

/// Bounds that hold for everybody, and what rounding may do.
#[derive(Clone, Copy)]
pub(super) struct Extent {
    /// On the size of the direction.
    pub direction: f64,
    /// On the departure of the predictor from the null fit.
    pub departure: f64,
    /// The error of the vectors that does not come from half words.
    pub noise: f64,
}

/// Returns bounds on the errors of the profile likelihood's slope and of its information, after a
/// step `t`, in the units of `shape`.
pub(super) fn errors(
    null: &NullModel,
    shape: &Pooled,
    scale: f64,
    extent: Extent,
    t: f64,
) -> [f64; 2] {
    let (step, noise) = (t.abs(), shape.noise + extent.noise);
    let length = |vector: usize| shape.products[vector][vector].max(0.0).sqrt();
    let cross_information_slope = length(BEND);
    let (lean, follow) = (shape.length(Pooled::lean(t)), shape.length(Pooled::follow(t)));

    // How much any weight can grow during the step, and from the null fit to its end.
    let moved = step * extent.direction + 2.0 * follow * scale.sqrt() * null.leverage.longest_row();
    let (growth, whole_growth) = (libm::exp(moved), libm::exp(extent.departure + moved));
    let remainder_bound = growth * shape.remainder_bound;
    // The norms of the derivatives of A along the direction and along any other unit step, and of
    // the bend's derivative along the direction.
    let information_slope_bound =
        (growth * shape.information_slope_bound).min(whole_growth * extent.direction);
    let skew = whole_growth * (f64::from(null.rank()) * null.leverage.kurtosis * scale).sqrt();
    let twist = (remainder_bound
        * if shape.round == Round::Series { whole_growth } else { information_slope_bound })
    .sqrt();
    // The norm of the difference between the inverse of A and the identity.
    let information_change_bound =
        shape.information_change_bound + information_slope_bound * step + 2.0 * skew * follow;
    let mismatch = (whole_growth - 1.0).min(if information_change_bound < 1.0 {
        information_change_bound / (1.0 - information_change_bound)
    } else {
        f64::MAX
    });

    let cube = step * step * step;
    let follow_error = mismatch * follow + (1.0 + mismatch) * (twist * cube / 6.0 + noise);
    let follow = follow + follow_error;
    let lean_error = information_slope_bound * follow + twist * step * step / 2.0 + noise;
    let far_lean = lean + lean_error;
    let [slope_tail, information_tail] = match shape.round {
        Round::Series => [cube * step * step / 120.0, cube * step / 24.0],
        Round::AtPoint => [cube * step / 24.0, cube / 6.0],
    };
    let slope = lean * follow_error
        + follow * (0.5 * information_slope_bound * follow + 0.5 * twist * step * step + noise)
        + SHARP * remainder_bound * slope_tail
        + 0.5 * step * step * noise;
    let information = cross_information_slope * follow_error
        + follow
            * (twist * step + 0.5 * information_slope_bound * extent.direction * follow + noise)
        + mismatch * far_lean * far_lean
        + (lean + far_lean) * lean_error
        + SHARP * remainder_bound * information_tail
        + step * noise;
    [slope, information]
}
