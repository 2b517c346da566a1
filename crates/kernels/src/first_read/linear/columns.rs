//! Rounds a linear scan's residuals and basis to as many digits as its trait's unit calls for.

use std::ops::Range;

use cofit_regression::linalg::dot;
use cofit_regression::{BasisSummary, Design, SiteBasis};

use super::MAX_DENOMINATOR;
use crate::first_read::centring::Centring;
use crate::first_read::columns::{BLOCK, Columns, Dither, Format, Precision, block_dot, sizes};
use crate::first_read::places::Places;
use crate::simd::register::Register;

/// The columns that hold each sample's factor, and its square, in units of the smallest factor. A factor
/// is what a dosage is multiplied by: 1, or ½ for a male on X, or 0 for somebody who is not analysed.
pub(super) const FACTORS: usize = 0;
pub(super) const SQUARED_FACTORS: usize = 1;
/// About how much of a column's typical value is lost by rounding it to one, two, three and four digits.
/// Derived from the limit on a block's sum in [`Columns::set`].
const DIGIT_ERRORS: [f64; 4] = [8e-4, 6e-7, 4e-10, 3e-13];
/// The deviation that rounding should leave in β, in the trait's unit. Derived: a verdict allows about
/// twice that. It chooses the digits, and so decides only how often a row needs the exact projection.
const WANTED_BETA_SD: f64 = 1e-8;
/// A smaller SE needs no fewer digits, because the p-value then limits the error to a share of it.
const MIN_UNIT_SE: f64 = 2e-3;

/// Everything that the first read needs of one linear scan.
pub(crate) struct LinearColumns {
    pub(super) columns: Columns,
    /// The residuals, and then the basis without its first column. Each is multiplied by the factors.
    pub(super) rounded: Vec<RoundedColumn>,
    /// The smallest factor of an analysed sample.
    pub(super) factor_unit: f64,
    /// The sums of [`FACTORS`] and [`SQUARED_FACTORS`].
    pub(super) factor_totals: [f64; 2],
    pub(super) summary: BasisSummary,
    pub centring: Centring,
}

/// One column that is stored as a sum of digits.
#[derive(Default)]
pub(super) struct RoundedColumn {
    pub digits: Range<usize>,
    /// The sum of all its digits' values.
    pub total: f64,
    /// The product of the column, without the factors, with the factors less their mean.
    pub with_factors: f64,
    /// A bound on the standard deviation of any value's rounding error.
    pub sd: f64,
    /// An allowance for what float64 does to the column's product with a constant of 1.
    pub slack: f64,
}

impl LinearColumns {
    /// Rounds the columns of a design that is whole. The basis must be its own, and have a column.
    pub(in crate::first_read) fn new<V: Register>(design: &Design, basis: &SiteBasis) -> Self {
        let exact = Vec::from_iter([&basis.residuals].into_iter().chain(&basis.columns[1..]));
        let ([score_digits, basis_digits], mut end) = (digits(design), SQUARED_FACTORS + 1);
        let mut rounded = Vec::from_iter((0..exact.len()).map(|number| {
            let start = end;
            end += if number == 0 { score_digits } else { basis_digits };
            RoundedColumn { digits: start..end, ..RoundedColumn::default() }
        }));
        let formats = (0..end).map(|_| Format::Values(Precision::Word));
        let mut columns = Columns::zeros(formats, design.analysed.len());
        let (factor_unit, all_factors) = match &design.males {
            Some(males) => (0.5, males.indicator.iter().map(|male| 1.0 - 0.5 * male).collect()),
            None => (1.0, vec![1.0; basis.residuals.len()]),
        };

        let (mut dither, mut places) = (Dither::new(&design.dither_key, "columns"), Places::new());
        let (mut factor_totals, [mut factors, mut values]) = ([0.0; 2], [[0.0; BLOCK]; 2]);
        for (block, analysed) in design.analysed.chunks(BLOCK).enumerate() {
            V::enabled(
                #[inline(always)]
                || {
                    places.advance(analysed);
                    places.spread(&all_factors, &mut factors);
                    let whole = factors.map(|factor| (factor / factor_unit) as i16);
                    for (column, whole) in [whole, whole.map(|it| it * it)].iter().enumerate() {
                        columns.store((block, column), whole, 1.0);
                        factor_totals[column] += f64::from(whole.iter().sum::<i16>());
                    }
                    for (exact, column) in exact.iter().zip(&mut rounded) {
                        places.spread(exact, &mut values);
                        values.iter_mut().zip(&factors).for_each(|(value, by)| *value *= by);
                        let (digits, top) = (column.digits.clone(), MAX_DENOMINATOR.into());
                        let step = columns.set_digits(block, digits, &mut values, top, &mut dither);
                        column.sd = column.sd.max(0.5 * step);
                        column.total += block_dot(&values, &[1.0; BLOCK]);
                        column.slack += f64::EPSILON * (column.total.abs() + sizes(&values).1);
                    }
                },
            );
        }
        if design.males.is_some() {
            let mean = factor_unit * factor_totals[FACTORS] / basis.summary.weight;
            let centred = Vec::from_iter(all_factors.iter().map(|factor| factor - mean));
            for (exact, column) in exact.iter().zip(&mut rounded) {
                column.with_factors = dot(exact, &centred);
            }
        }
        let (summary, centring) = (basis.summary.clone(), Centring::new(design, &basis.summary));
        Self { columns, rounded, factor_unit, factor_totals, summary, centring }
    }

    pub(in crate::first_read) fn memory_bytes(&self) -> usize {
        self.columns.blocks.len()
    }
}

/// Returns the numbers of digits of the residuals, and of each column of the basis.
///
/// A relative error e in the residuals moves β by e SE, and a dense record's SE may be a hundred times the
/// scan's unit. In the basis, it changes β by the share 2 e √(ρ / N), where the covariates explain the share
/// ρ of the dosages. With |Z| up to 10, √ρ β stays below about four times that unit.
fn digits(design: &Design) -> [usize; 2] {
    let (se, samples) = (design.pooled.unit_se.max(MIN_UNIT_SE), design.pooled.samples);
    [100.0 * se, 8.0 * se / samples.sqrt()].map(|effect| {
        let is_enough = |error: &f64| error * effect <= WANTED_BETA_SD;
        DIGIT_ERRORS.iter().position(is_enough).map_or(DIGIT_ERRORS.len(), |last| last + 1)
    })
}
