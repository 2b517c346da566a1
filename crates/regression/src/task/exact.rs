//! Centres dosages with twice the digits of float64, if they are [whole codes](super::CodeSum).
//!
//! In float64, everybody with the same dosage gets the same rounding error, and so does everybody without
//! one. Those errors do not average out. They limit an estimate if little is left of the variant, as when
//! it nearly copies a conditioning variant.

use serde::{Deserialize, Serialize};

use super::MAX_ROUNDING_OF_DOSAGE;
use crate::linalg::exact_sum;

/// What one site needs to centre a variant's dosages exactly.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct ExactCentre {
    /// Each dosage at this site is a whole number divided by this.
    pub denominator: u64,
    /// The mean that fills missing dosages, rounded.
    pub mean: f64,
    /// What that rounding lost.
    pub rest: f64,
    /// This and `rest` are subtracted from every dosage. It is the mean, unless the males' dosages are halved.
    pub level: f64,
    /// What must be added to a conditioning variant's values in the design to give its dosages.
    pub offset: f64,
}

impl ExactCentre {
    /// Returns the centred value in two parts, given a `dosage` that may be halved, and off in its last digits.
    #[inline(always)]
    fn of_call(self, dosage: f64) -> (f64, f64) {
        // Adding this rounds to a whole number.
        const WHOLE: f64 = (3u64 << 51) as f64;
        let one = 2.0 * self.denominator as f64;
        let code = dosage * one + WHOLE - WHOLE;
        let (high, low) = exact_sum(dosage, -self.level);
        (high, low + (dosage.mul_add(-one, code) * one.recip() - self.rest))
    }

    /// Returns the same for a missing dosage. Its `share` of the mean is 1, or 1/2 if it is halved.
    #[inline(always)]
    fn of_fill(self, share: f64) -> (f64, f64) {
        let (high, low) = exact_sum(share * self.mean, -self.level);
        (high, low + (share - 1.0) * self.rest)
    }

    /// Returns the same for a conditioning variant's `value` in the design, where it is already filled. A call
    /// that equals the fill can be taken for it.
    #[inline(always)]
    fn of_conditioning(self, value: f64) -> (f64, f64) {
        let dosage = value + self.offset;
        let is_fill = |share: f64| (dosage - share * self.mean).abs() <= MAX_ROUNDING_OF_DOSAGE;
        if is_fill(1.0) {
            self.of_fill(1.0)
        } else if is_fill(0.5) {
            self.of_fill(0.5)
        } else {
            self.of_call(dosage)
        }
    }
}

/// Makes a [`GenotypeCoding`](crate::GenotypeCoding) exact up to its combination of the design's columns.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ExactCoding {
    /// The variant's own centre.
    pub centre: ExactCentre,
    /// The centre of each of the design's [conditioning variants](crate::Design::conditioning), and the
    /// multiple of it that is subtracted. Empty if none is.
    pub conditioning: Vec<(ExactCentre, f64)>,
}

impl ExactCoding {
    /// Stands for a missing dosage. It is halved like any other.
    pub const MISSING: f64 = -1.0;

    /// Replaces the `dosages` of the store's samples from `first` on by the nearest floats to their coded
    /// values, and writes what those lack to `rests`. The males' dosages must be halved already, if the design
    /// asks for that. `conditioning` is the design's.
    #[inline(always)]
    pub fn apply(
        &self,
        conditioning: &[Vec<f64>],
        first: usize,
        dosages: &mut [f64],
        rests: &mut [f64],
    ) {
        let centre = self.centre;
        for (high, low) in dosages.iter_mut().zip(&mut *rests) {
            (*high, *low) =
                if *high < 0.0 { centre.of_fill(-*high) } else { centre.of_call(*high) };
        }
        for (&(centre, factor), column) in self.conditioning.iter().zip(conditioning) {
            for ((high, low), &other) in dosages.iter_mut().zip(&mut *rests).zip(&column[first..]) {
                let other = centre.of_conditioning(other);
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
