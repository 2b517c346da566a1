//! A set of samples over which variants are counted, and the columns that measure their variation there.

use std::sync::Arc;

use cofit_core::Digest;
use cofit_regression::linalg::lanes::{LANES, Lanes, dot, from_fn};
use cofit_regression::linalg::{add_scaled, total};
use cofit_regression::{Ancestry, CarrierLimit, DosageCounts, DosageRegression};

use super::columns::{BLOCK, Columns, Dither, Precision, block_dot};
use super::members::{Members, Subset};
use super::sample_list::LIST_COLUMNS;
use super::sparse_counts::STRETCH;
use super::task::FirstReadColumns;
use crate::small_matrix::SmallMatrix;

/// The digits of a basis that has conditioning variants. Derived: those may explain all of a variant, and
/// three digits leave an error below 1e-9 of it. Site covariates explain little, so one digit serves them.
const CONDITIONED_DIGITS: usize = 3;
/// A set uses the members' columns only if its [`CountedSamples::max_error`] is then at most this. Derived:
/// it is about ten times what its own basis would have, and errors are typically √samples times smaller.
const MAX_SHARED_ERROR: f64 = 0.1;

/// A set of samples that can be counted over.
pub(crate) struct CountedSamples {
    /// Its list has the members' columns, if the set shares those.
    pub(super) subset: Arc<Subset>,
    pub(super) indicator: Columns,
    pub(super) columns: SetColumns,
    regression: DosageRegression,
}

/// The rounded columns that span a set's regression.
pub(super) struct SetColumns {
    /// The `digits` of each of the set's own columns in turn.
    pub own: Columns,
    pub digits: usize,
    /// The number of the members' columns that follow those.
    pub shared: usize,
    /// For each sample in the store, a last bit that says whether it is in the set. The other bits may hold
    /// [a float32](Self::marks_first). Sparse records then need one fetch for both.
    pub marked: Vec<u32>,
    /// The sum of each column over the set.
    totals: Vec<f64>,
    /// Turns products with the columns into those with the regression's basis, unless they are that basis.
    to_basis: Option<SmallMatrix>,
    /// The most that their rounding changes a unit vector's products with the basis.
    max_error: f64,
}

/// Some records' sums over a set, of their called codes less some origin. Each lane has one record.
#[derive(Default)]
pub(super) struct SetSums {
    pub missing: Lanes,
    pub total: Lanes,
    pub squares: Lanes,
    /// The products with each of the [`SetColumns`].
    pub products: Vec<Lanes>,
    /// The sums of those columns over the samples without a call.
    pub of_missing: Vec<Lanes>,
    /// Working memory.
    with_basis: Vec<Lanes>,
}

impl CountedSamples {
    /// Takes the samples of `regression`, which must be members of `ancestry`. `ends_in_ancestry` says whether
    /// its last site covariates are the ancestry's columns. The `scan` may have a list of the same samples.
    pub(crate) fn new(
        regression: DosageRegression,
        ancestry: &Ancestry,
        ends_in_ancestry: bool,
        scan: Option<&FirstReadColumns>,
    ) -> Self {
        let (chosen, members) = (regression.included(), Members::shared(ancestry));
        let can_share = ends_in_ancestry
            && ancestry.halved.is_none()
            && ancestry.columns.len() <= LIST_COLUMNS
            && !regression.is_conditioned();
        let shared = can_share.then(|| SetColumns::new(&regression, Some(&members)));
        let shared = shared.filter(|it| it.max_error <= MAX_SHARED_ERROR);
        let columns = shared.unwrap_or_else(|| SetColumns::new(&regression, None));
        let subset = match scan {
            Some(FirstReadColumns::Linear(scan))
                if columns.shared == 0 || scan.analysed.has_member_columns =>
            {
                scan.analysed.clone()
            }
            _ => Subset::new(
                members.clone(),
                chosen,
                (columns.shared > 0).then_some(&members.columns),
            ),
        };
        Self { subset, indicator: Columns::indicator(chosen), columns, regression }
    }

    /// Returns each record's calls, dosage and variation, given the codes `origin` of its `sums` and `one` of a
    /// dosage of 1. Its counted carriers are as many as the variation proves that the [`CarrierLimit`] allows.
    #[inline(always)]
    pub(super) fn counts(
        &self,
        [origin, one]: [Lanes; 2],
        sums: &mut SetSums,
    ) -> [DosageCounts; LANES] {
        let SetSums { missing, total, squares, ref mut products, ref of_missing, .. } = *sums;
        let called = self.subset.count as f64 - missing;
        let (mean, unit) = (total / called.max(1.0), 1.0 / one);
        for ((product, &all), &lacking) in
            products.iter_mut().zip(&self.columns.totals).zip(of_missing)
        {
            *product = (*product - mean * (all - lacking)) * unit;
        }
        if let Some(to_basis) = &self.columns.to_basis {
            sums.with_basis.resize(products.len(), Lanes::ZERO);
            to_basis.write_product(products, &mut sums.with_basis);
            std::mem::swap(products, &mut sums.with_basis);
        }
        let squares = (squares - mean * total).max(0.0) / one.squared();
        // The limit's regression leaves out the samples without a call, so it may explain more.
        let explained = dot(products, products).sqrt() + self.columns.max_error * squares.sqrt();
        let is_whole = from_fn(|lane| missing.0[lane] == 0.0);
        let proved = (0.5 * (squares - explained.squared())).where_else(is_whole, 0.0);
        let dosage = ((total + origin * called) / one).max(0.0).min(2.0 * called);
        let variation = self.regression.variation(squares, products, called, of_missing);
        from_fn(
            #[inline(always)]
            |lane| DosageCounts {
                called: called.0[lane] as u32,
                dosage: dosage.0[lane],
                variation: variation[lane],
                counted_carriers: CarrierLimit::count_for(proved.0[lane]),
                ..DosageCounts::default()
            },
        )
    }
}

impl SetColumns {
    /// Returns whether [`marked`](Self::marked) has the first own column, for which float32 is then enough.
    pub(super) fn marks_first(&self) -> bool {
        self.digits == 1
    }

    /// Rounds the basis of `regression`, or else only its site covariates before the columns of the `members`.
    fn new(regression: &DosageRegression, members: Option<&Members>) -> Self {
        let (chosen, count) = (regression.included(), regression.columns());
        let shared = members.map_or(0, |it| it.columns.count());
        let digits = if regression.is_conditioned() { CONDITIONED_DIGITS } else { 1 };
        let precisions = (0..(count - shared) * digits).map(|_| Precision::Word);
        let (mut own, mut totals) = (Columns::zeros(precisions, chosen.len()), vec![0.0; count]);
        let mut marked = Vec::from_iter(chosen.iter().map(|&is| u32::from(is)));
        marked.resize(chosen.len().next_multiple_of(STRETCH), 0);
        let (weights, mut squared_errors) = (regression.basis_weights(), 0.0);
        // The dither is fixed, so that the same data always give the same verdicts.
        let dither = &mut Dither::new(&Digest::default(), "basis");
        let (mut raw, mut errors) = (vec![[0.0; BLOCK]; 1 + count], vec![[0.0; BLOCK]; count]);
        let combine = |weights: &[f64], columns: &[[f64; BLOCK]]| {
            let mut sum = [0.0; BLOCK];
            let terms = weights.iter().zip(columns).filter(|it| *it.0 != 0.0);
            terms.for_each(|(&weight, column)| add_scaled(&mut sum, weight, column));
            sum
        };
        for block in 0..if count == 0 { 0 } else { chosen.len().div_ceil(BLOCK) } {
            regression.raw_block(block * BLOCK, &mut raw);
            for column in 0..count {
                let exact =
                    if shared > 0 { raw[1 + column] } else { combine(&weights[column], &raw) };
                let mut rounded = [0.0; BLOCK];
                if let Some((members, number)) = members.zip(column.checked_sub(count - shared)) {
                    let (words, step) = members.columns.words((block, number));
                    rounded = std::array::from_fn(|i| raw[0][i] * f64::from(words[i]) * step);
                } else {
                    for digit in column * digits..(column + 1) * digits {
                        own.set_digit(
                            (block, digit),
                            (&exact, &mut rounded),
                            i16::MAX.into(),
                            dither,
                        );
                    }
                }
                if column == 0 && shared < count && digits == 1 {
                    let marked = marked[block * BLOCK..].iter_mut().zip(rounded);
                    marked.for_each(|(bits, value)| *bits |= (value as f32).to_bits() & !1);
                }
                totals[column] += total(&rounded);
                errors[column] = std::array::from_fn(|i| rounded[i] - exact[i]);
            }
            for (weights, &error) in weights.iter().zip(&errors) {
                let error = if shared > 0 { combine(&weights[1..], &errors) } else { error };
                squared_errors += block_dot(&error, &error);
            }
        }
        let to_basis =
            (shared > 0).then(|| SmallMatrix::from_fn([count; 2], |i, j| weights[i][1 + j]));
        Self { own, digits, shared, marked, totals, to_basis, max_error: squared_errors.sqrt() }
    }
}
