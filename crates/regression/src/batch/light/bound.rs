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
    let bend = length(BEND);
    let (lean, follow) = (shape.length(Pooled::lean(t)), shape.length(Pooled::follow(t)));

    // How much any weight can grow during the step, and from the null fit to its end.
    let moved = step * extent.direction + 2.0 * follow * scale.sqrt() * null.leverage.longest_row();
    let (growth, whole_growth) = (libm::exp(moved), libm::exp(extent.departure + moved));
    let tail = growth * shape.tail;
    // The norms of the derivatives of A along the direction and along any other unit step, and of
    // the bend's derivative along the direction.
    let spread = (growth * shape.spread).min(whole_growth * extent.direction);
    let skew = whole_growth * (f64::from(null.rank()) * null.leverage.kurtosis * scale).sqrt();
    let twist = (tail * if shape.round == Round::Series { whole_growth } else { spread }).sqrt();
    // The norm of the difference between the inverse of A and the identity.
    let drift = shape.drift + spread * step + 2.0 * skew * follow;
    let mismatch =
        (whole_growth - 1.0).min(if drift < 1.0 { drift / (1.0 - drift) } else { f64::MAX });

    let cube = step * step * step;
    let follow_error = mismatch * follow + (1.0 + mismatch) * (twist * cube / 6.0 + noise);
    let follow = follow + follow_error;
    let lean_error = spread * follow + twist * step * step / 2.0 + noise;
    let far_lean = lean + lean_error;
    let [slope_tail, information_tail] = match shape.round {
        Round::Series => [cube * step * step / 120.0, cube * step / 24.0],
        Round::Probe => [cube * step / 24.0, cube / 6.0],
    };
    let slope = lean * follow_error
        + follow * (0.5 * spread * follow + 0.5 * twist * step * step + noise)
        + SHARP * tail * slope_tail
        + 0.5 * step * step * noise;
    let information = bend * follow_error
        + follow * (twist * step + 0.5 * spread * extent.direction * follow + noise)
        + mismatch * far_lean * far_lean
        + (lean + far_lean) * lean_error
        + SHARP * tail * information_tail
        + step * noise;
    [slope, information]
}
