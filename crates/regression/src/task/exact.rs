//! Centres dosages with twice the digits of float64, if they are stored as whole codes.
//!
//! In float64, everybody with the same dosage gets the same rounding error, and so does everybody without
//! one. Those errors do not average out. They limit an estimate if little is left of the variant, as when
//! it nearly copies a conditioning variant.

use serde::{Deserialize, Serialize};

use crate::linalg::exact_sum;

/// What one site needs to centre a variant's dosages exactly.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct ExactCentre {
    /// Each dosage at this site is a whole number divided by this.
    pub denominator: u16,
    /// The mean, rounded.
    pub mean: f64,
    /// What that rounding lost.
    pub rest: f64,
    /// What must be added to a conditioning variant's values in the design to give its dosages.
    pub offset: f64,
}

impl ExactCentre {
    /// Returns the centred value in two parts, given a `dosage` that may be off in its last digits.
    #[inline(always)]
    fn apply(self, dosage: f64) -> (f64, f64) {
        // Adding this rounds to a whole number.
        const WHOLE: f64 = (3u64 << 51) as f64;
        let one = f64::from(self.denominator);
        let code = dosage * one + WHOLE - WHOLE;
        let (high, low) = exact_sum(dosage, -self.mean);
        (high, low + (dosage.mul_add(-one, code) * one.recip() - self.rest))
    }
}

/// Makes a [`GenotypeCoding`](crate::GenotypeCoding) exact up to its combination of the design's columns.
/// The males' dosages must not be halved.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ExactCoding {
    /// The variant's own centre.
    pub centre: ExactCentre,
    /// The centre of each of the design's [conditioning variants](crate::Design::conditioning), and the
    /// multiple of it that is subtracted. Empty if none is.
    pub conditioning: Vec<(ExactCentre, f64)>,
}

impl ExactCoding {
    /// Stands for a missing dosage.
    pub const MISSING: f64 = -1.0;

    /// Replaces the `dosages` of the store's samples from `first` on by the nearest floats to their coded
    /// values, and writes what those lack to `rests`. `conditioning` is the design's.
    #[inline(always)]
    pub fn apply(
        &self,
        conditioning: &[Vec<f64>],
        first: usize,
        dosages: &mut [f64],
        rests: &mut [f64],
    ) {
        for (high, low) in dosages.iter_mut().zip(&mut *rests) {
            (*high, *low) = if *high < 0.0 { (0.0, 0.0) } else { self.centre.apply(*high) };
        }
        for (&(centre, factor), column) in self.conditioning.iter().zip(conditioning) {
            for ((high, low), &other) in dosages.iter_mut().zip(&mut *rests).zip(&column[first..]) {
                let other = other + centre.offset;
                let other = if other == centre.mean { (0.0, 0.0) } else { centre.apply(other) };
                let product = factor * other.0;
                let (left, lost) = exact_sum(*high, -product);
                *low += lost - factor.mul_add(other.0, -product) - factor * other.1;
                *high = left;
            }
        }
        for (high, low) in dosages.iter_mut().zip(rests) {
            (*high, *low) = exact_sum(*high, *low);
        }
    }
}
