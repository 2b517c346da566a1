//! A set of samples over which variants are counted, and the columns that measure their variation there.

use cofit_core::Digest;
use cofit_regression::linalg::total;
use cofit_regression::{DosageCounts, DosageRegression};

use super::columns::{BLOCK, Columns, Dither, Format, Precision};
use super::product::Product;
use super::survey::joined_squares;

/// The digits of a basis that has conditioning variants. Derived: those may explain all of a variant, and
/// three digits leave an error below 1e-9 of it. Site covariates explain little, so one digit serves them.
const CONDITIONED_DIGITS: usize = 3;

/// A set of samples that can be counted over.
pub(crate) struct CountedSamples {
    pub(super) indicator: Columns,
    pub(super) count: u32,
    /// The indicator in bits, of which the cache holds many scans'.
    pub(super) bits: Vec<u64>,
    pub(super) regression: DosageRegression,
    /// The `digits` of each column of the regression's basis in turn.
    pub(super) basis: Columns,
    digits: usize,
    /// The sum of each rounded column of the basis.
    basis_totals: Vec<f64>,
}

/// Where one record's products with a set's columns are, for one plane.
pub(super) struct SetProducts<'a> {
    pub product: &'a Product<'a>,
    /// The number of the indicator in `product`.
    pub indicator: usize,
    /// The number of the first column of the basis.
    pub basis: usize,
}

impl CountedSamples {
    /// Takes the samples of `regression`.
    pub(crate) fn new(regression: DosageRegression) -> Self {
        let (chosen, columns) = (regression.included(), regression.columns());
        let count = chosen.iter().filter(|&&is_chosen| is_chosen).count() as u32;
        let word = |flags: &[bool]| flags.iter().rfold(0, |word, &is| word << 1 | u64::from(is));
        let bits = chosen.chunks(64).map(word).collect();

        let digits = if regression.is_conditioned() { CONDITIONED_DIGITS } else { 1 };
        let formats = (0..columns * digits).map(|_| Format::Values(Precision::Word));
        let (mut basis, mut basis_totals) =
            (Columns::zeros(formats, chosen.len()), vec![0.0; columns]);
        // The dither is fixed, so that the same data always give the same verdicts.
        let dither = &mut Dither::new(&Digest::default(), "basis");
        for (block, chosen) in chosen.chunks(BLOCK).enumerate() {
            let mut values = vec![[0.0; BLOCK]; columns];
            for place in (0..chosen.len()).filter(|&place| chosen[place]) {
                let row = regression.products(&[(block * BLOCK + place, 1.0)]);
                values.iter_mut().zip(row).for_each(|(column, value)| column[place] = value);
            }
            for (column, exact) in values.iter().enumerate() {
                let mut done = [0.0; BLOCK];
                for digit in column * digits..(column + 1) * digits {
                    basis.set_digit((block, digit), (exact, &mut done), i16::MAX.into(), dither);
                }
                basis_totals[column] += total(&done);
            }
        }
        let indicator = Columns::indicator(chosen);
        Self { indicator, count, bits, regression, basis, digits, basis_totals }
    }

    /// Returns the memory that the columns take.
    pub(crate) fn memory_bytes(&self) -> usize {
        self.indicator.blocks.len() + self.basis.blocks.len()
    }

    /// Returns the calls, the dosage and the variation of the record in `lane`, from its codes alone.
    ///
    /// The products are those of its centred codes and of its missing calls, and the `squares` those of the
    /// indicator with the two planes of squares.
    pub(super) fn counts(
        &self,
        (lane, denominator): (usize, u16),
        [centred, uncalled]: &[SetProducts; 2],
        squares: [f64; 2],
    ) -> DosageCounts {
        let of = |plane: &SetProducts, column: usize| plane.product.sums(column)[lane];
        let (one, sum) = (f64::from(denominator), of(centred, centred.indicator));
        let called = f64::from(self.count) + of(uncalled, uncalled.indicator);
        let mean = sum / called.max(1.0);
        let mut of_missing = Vec::new();
        let products = Vec::from_iter(self.basis_totals.iter().enumerate().map(|(column, all)| {
            let digits = column * self.digits..(column + 1) * self.digits;
            let [with_codes, less_uncalled] = [centred, uncalled]
                .map(|plane| digits.clone().map(|it| of(plane, plane.basis + it)).sum::<f64>());
            of_missing.extend(self.regression.is_conditioned().then_some(less_uncalled));
            (with_codes - mean * (all + less_uncalled)) / one
        }));
        let squares = joined_squares(squares, self.count.into()) as f64 - mean * sum;
        DosageCounts {
            denominator: None,
            called: called as u32,
            dosage: (sum + one * called) / one,
            variation: self.regression.variation(
                squares / (one * one),
                &products,
                called as usize,
                &of_missing,
            ),
            ..DosageCounts::default()
        }
    }
}
