//! Rounds a linear scan's residuals and covariates to as many digits as its trait's unit calls for.

use std::ops::Range;
use std::sync::Arc;

use cofit_core::Digest;
use cofit_regression::{BasisSummary, Design, SiteBasis};

use super::shared::SharedColumns;
use crate::first_read::columns::{BLOCK, Columns, Dither, Precision, block_dot, sizes};
use crate::first_read::compact::{CompactColumns, choose_compact, is_worth_compacting};
use crate::first_read::members::{Members, Subset};
use crate::first_read::places::Places;
use crate::first_read::records::MAX_DENOMINATOR;
use crate::first_read::sample_list::SampleList;
use crate::first_read::words::CENTRED;
use crate::simd::register::Register;
use crate::tiled::DesignRows;

/// The most digits in a column.
pub(super) const MAX_DIGITS: usize = 4;
/// About how much of a column's typical value is lost by rounding it to one, two, three and four digits.
/// Derived from the limit on a block's sum in [`Columns::set`].
const DIGIT_ERRORS: [f64; MAX_DIGITS] = [8e-4, 6e-7, 4e-10, 3e-13];
/// The deviation that rounding should leave in β, in the trait's unit. Derived: a verdict allows about
/// twice that. It chooses the digits, and so decides only how often a row needs the exact projection.
const WANTED_BETA_SD: f64 = 1e-8;
/// A smaller SE needs no fewer digits, because the p-value then limits the error to a share of it.
const MIN_UNIT_SE: f64 = 2e-3;

/// Everything that the first read needs of one linear scan.
pub(crate) struct LinearColumns {
    /// The key of the ancestry, which the scans of one read have in common.
    pub(super) key: Digest,
    /// The analysed samples, with the `shared` digits.
    pub(in crate::first_read) analysed: Arc<Subset>,
    /// Those of them whose dosages are halved.
    pub(super) males: Option<Box<SampleList>>,
    /// The digits of the `rounded` columns are in just one of these.
    pub(super) columns: Columns,
    pub(super) compact: CompactColumns,
    /// The residuals, and then the sources of `rows` that are neither constant nor `shared`. Each is
    /// multiplied by the factors.
    pub(super) rounded: Vec<RoundedColumn>,
    pub(super) shared: Option<SharedColumns>,
    pub(super) rows: Arc<DesignRows>,
    /// What the sources' [`RoundedColumn::sd`] and slack amount to along any unit vector of the basis.
    pub(super) basis_errors: [f64; 2],
    /// The smallest factor of an analysed sample. A *factor* is what a dosage is multiplied by: 1, or ½ for a
    /// male on X, or 0 for somebody who is not analysed.
    pub(super) factor_unit: f64,
    /// The sums of the samples' factors in that unit, and of their squares.
    pub(super) factor_totals: [f64; 2],
    pub(super) summary: BasisSummary,
}

/// One column that is stored as a sum of digits.
#[derive(Clone, Default)]
pub(super) struct RoundedColumn {
    /// The digits' numbers, if they are among the scan's own columns.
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

impl RoundedColumn {
    /// Accounts for one more block of values, whose last digit has this `step`.
    #[inline(always)]
    pub(super) fn add_block(&mut self, values: &[f64; BLOCK], step: f64) {
        self.sd = self.sd.max(0.5 * step);
        self.add(block_dot(values, &[1.0; BLOCK]), sizes(values).1);
    }

    /// Accounts for some values with this `sum`, whose absolute values add up to `size`.
    #[inline(always)]
    pub(super) fn add(&mut self, sum: f64, size: f64) {
        self.total += sum;
        self.slack += f64::EPSILON * (self.total.abs() + size);
    }
}

impl LinearColumns {
    /// Rounds the columns of a design that is whole. The basis and the rows must be its own, and have a column.
    pub(in crate::first_read) fn new<V: Register>(
        design: &Design,
        basis: &SiteBasis,
        rows: Arc<DesignRows>,
    ) -> Self {
        let [score_digits, source_digits] = digits(design);
        let halves = design.males.is_some() || design.ancestry.halved.is_some();
        let shares = rows.shared_sources() > 0 && !halves;
        let (shared, analysed) =
            shares.then(|| SharedColumns::new::<V>(design, source_digits)).unzip();
        let analysed = analysed.unwrap_or_else(|| {
            Subset::new(Members::shared(&design.ancestry), &design.analysed, [])
        });
        let is_halved =
            |sample: usize| design.ancestry.halved.as_ref().is_some_and(|all| all[sample]);
        let is_male = |sample: usize| design.analysed[sample] && is_halved(sample);
        let males = design
            .males
            .as_ref()
            .map(|_| SampleList::new(design.analysed.len(), is_male, []).into());
        let mut end = 0;
        let count = rows.columns() - shared.as_ref().map_or(0, |it| it.rounded.len());
        let mut rounded = Vec::from_iter((0..count).map(|number| {
            let start = end;
            end += if number == 0 { score_digits } else { source_digits };
            RoundedColumn { digits: start..end, ..RoundedColumn::default() }
        }));
        let precisions = (0..end).map(|_| Precision::Word);
        let mut columns = Columns::zeros(precisions, design.analysed.len());
        let (factor_unit, all_factors) = match &design.males {
            Some(males) => (0.5, males.indicator.iter().map(|male| 1.0 - 0.5 * male).collect()),
            None => (1.0, vec![1.0; basis.residuals.len()]),
        };
        let mean_factor = all_factors.iter().sum::<f64>() / basis.summary.weight;

        let (dither, mut places) = (&mut Dither::new(&design.dither_key, "columns"), Places::new());
        let (mut factor_totals, [mut factors, mut values]) = ([0.0; 2], [[0.0; BLOCK]; 2]);
        for (block, analysed) in design.analysed.chunks(BLOCK).enumerate() {
            V::enabled(
                #[inline(always)]
                || {
                    places.advance(analysed);
                    places.spread(&all_factors, &mut factors);
                    let whole = factors.map(|factor| (factor / factor_unit) as i16);
                    for (power, whole) in [whole, whole.map(|it| it * it)].iter().enumerate() {
                        factor_totals[power] += f64::from(whole.iter().sum::<i16>());
                    }
                    let centred = factors.map(|it| if it > 0.0 { it - mean_factor } else { 0.0 });
                    for (source, column) in rounded.iter_mut().enumerate() {
                        if source == 0 {
                            places.spread(&basis.residuals, &mut values);
                        } else {
                            let samples = (block * BLOCK..).zip(&mut values[..analysed.len()]);
                            samples
                                .for_each(|(sample, value)| *value = rows.source(source, sample));
                        }
                        column.with_factors += block_dot(&values, &centred);
                        values.iter_mut().zip(&factors).for_each(|(value, by)| *value *= by);
                        let (mut done, mut step, top) = ([0.0; BLOCK], 0.0, MAX_DENOMINATOR.into());
                        for digit in column.digits.clone() {
                            step = columns.set_digit(
                                (block, digit),
                                (&values, &mut done),
                                top,
                                dither,
                            );
                        }
                        column.add_block(&done, step);
                    }
                },
            );
        }
        let sources = rounded[1..].iter().chain(shared.iter().flat_map(|it| &it.rounded));
        let weights = (1..).map(|source| rows.error_weight(source));
        let basis_errors =
            sources.zip(weights).fold([0.0f64; 2], |[sd, slack], (column, weight)| {
                [sd.max(weight * column.sd), slack + weight * column.slack]
            });
        let mut compact = CompactColumns::default();
        if is_worth_compacting(&design.analysed) && choose_compact(&[end])[0] {
            let planes = [(CENTRED, 0..end)].into_iter();
            compact = CompactColumns::new(&columns, &design.analysed, planes, false);
            columns = Columns::zeros([].into_iter(), 0);
        }
        Self {
            compact,
            key: design.ancestry.key,
            basis_errors,
            columns,
            rounded,
            shared,
            rows,
            factor_unit,
            analysed,
            males,
            factor_totals,
            summary: basis.summary.clone(),
        }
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
        DIGIT_ERRORS.iter().position(is_enough).map_or(MAX_DIGITS, |last| last + 1)
    })
}
