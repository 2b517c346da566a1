//! Adds up dosages without any rounding, as whole multiples of one fraction.

use serde::{Deserialize, Serialize};

use super::DosageCounts;

/// The denominators that are tried, in this order: 9 decimals, BGEN's 8 or 16 bits, PLINK's and BGEN's other
/// depths, 12 decimals, and float32.
const DENOMINATORS: [u64; 8] = [
    1_000_000_000,
    (1 << 16) - 1,
    1 << 14,
    (1 << 20) - 1,
    (1 << 24) - 1,
    (1 << 32) - 1,
    1_000_000_000_000,
    1 << 40,
];
/// So many of those are coarse enough to be recognised in dosages that have been rounded again.
const COARSE_DENOMINATORS: usize = 5;
/// The most that rounding moves a dosage when a mean is subtracted from it, and then added again.
pub(crate) const MAX_ROUNDING_OF_DOSAGE: f64 = 1e-15;

/// One site's dosages of a variant, each of which is a whole *code* divided by the denominator.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CodeSum {
    pub(crate) denominator: u64,
    pub(crate) called: u32,
    pub(crate) codes: u128,
}

impl CodeSum {
    /// Returns `None` if the dosages are stored as floats, whose counts do not have enough digits.
    pub(crate) fn of_counts(counts: &DosageCounts) -> Option<Self> {
        let denominator = counts.denominator?.get();
        let codes = (counts.dosage * f64::from(denominator)).round() as u128;
        Some(Self { denominator: denominator.into(), called: counts.called, codes })
    }

    /// Finds the fractions that were rounded to these `dosages`, none of which may be missing, and adds them up.
    /// A dosage may also be 2 less such a float, as it is after the alleles were swapped.
    ///
    /// Returns `None` if no usual denominator gives them all.
    pub fn of_floats(dosages: impl Iterator<Item = f64> + Clone) -> Option<Self> {
        let is_code = |dosage: f64, code: f64, one: f64| {
            dosage == code / one || dosage == 2.0 - (2.0 * one - code) / one
        };
        DENOMINATORS.into_iter().find_map(|it| Self::over(it, dosages.clone(), is_code))
    }

    /// Does the same for `dosages` from which a mean was subtracted, and to which another number was then added.
    /// That may have shifted them by half a code.
    pub(crate) fn of_shifted(dosages: impl Iterator<Item = f64> + Clone) -> Option<Self> {
        let is_code = |dosage: f64, code: f64, one: f64| {
            (code / one - dosage).abs() <= MAX_ROUNDING_OF_DOSAGE
        };
        let mut coarse = DENOMINATORS.into_iter().take(COARSE_DENOMINATORS);
        coarse.find_map(|it| Self::over(2 * it, dosages.clone(), is_code))
    }

    fn over(
        denominator: u64,
        mut dosages: impl Iterator<Item = f64>,
        is_code: impl Fn(f64, f64, f64) -> bool,
    ) -> Option<Self> {
        let one = denominator as f64;
        dosages.try_fold(Self { denominator, called: 0, codes: 0 }, |sum, dosage| {
            let code = (dosage * one + 0.5) as u64;
            let (called, codes) = (sum.called + 1, sum.codes + u128::from(code));
            is_code(dosage, code as f64, one).then_some(Self { denominator, called, codes })
        })
    }

    /// Returns whether this can be a sum over at most so many samples.
    pub(super) fn is_possible(&self, samples: usize) -> bool {
        DENOMINATORS.contains(&self.denominator)
            && self.called as usize <= samples
            && self.codes <= 2 * u128::from(self.denominator) * u128::from(self.called)
    }

    /// Returns the sum of the dosages with so many bits after the point, which must be at most 80.
    pub(crate) fn in_fixed_point(self, fraction_bits: u32) -> i128 {
        let (codes, one) = (self.codes as i128, i128::from(self.denominator));
        ((codes / one) << fraction_bits) + ((codes % one) << fraction_bits) / one
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn found(dosages: &[f64]) -> Option<(u64, u128)> {
        CodeSum::of_floats(dosages.iter().copied()).map(|sum| (sum.denominator, sum.codes))
    }

    #[test]
    fn floats_give_the_fractions_that_they_were_rounded_from() {
        assert_eq!(found(&[0.000001, 1.999999]), Some((1_000_000_000, 2_000_000_000)));
        assert_eq!(found(&[2.0 - 1.999999, 0.0]), Some((1_000_000_000, 1000)));
        assert_eq!(found(&[7.0 / 65535.0, 1.0]), Some((65535, 65542)));
        assert_eq!(found(&[1.23456e-5]), Some((1_000_000_000_000, 12_345_600)));
        assert_eq!(found(&[0.1f32.into()]), Some((1 << 40, 13_421_773 << 13)));
    }

    #[test]
    fn a_float_beside_a_decimal_is_not_taken_for_it() {
        assert_eq!(found(&[0.0001f64.next_up()]), None);
    }

    #[test]
    fn the_sum_of_a_huge_site_does_not_overflow() {
        let sum = CodeSum { denominator: 1 << 40, called: 1 << 27, codes: (1 << 68) - 1 };
        assert_eq!(sum.in_fixed_point(72), (1 << 100) - (1 << 32));
    }
}
