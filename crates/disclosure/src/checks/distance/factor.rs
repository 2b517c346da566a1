//! Least squares on a growing list of columns, by an incremental Cholesky factorisation of their
//! Gram matrix.
//!
//! The columns are read a batch at a time, so memory does not grow with the history beyond the
//! factor itself. Nothing computed here leaves the site, so it need not be reproducible bit for bit.

use std::borrow::Borrow;
use std::ops::Range;

use ndarray::linalg::general_mat_mul;
use ndarray::{Array2, ArrayView1, s};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::checks::history::{HistoryError, Vector};

/// How many columns are in memory at once, on each side of a product.
const BATCH_COLUMNS: usize = 64;
/// How many columns share one pass over the factor, which outgrows the processor's cache.
const SOLVED_TOGETHER: usize = 8;
/// How many people are multiplied at once, so that two batches fit in the processor's cache.
const BLOCK_PEOPLE: usize = 512;
/// How many people one thread takes at a time.
const STRIPE_PEOPLE: usize = 16 * BLOCK_PEOPLE;
/// Waking another thread costs more than reading fewer values than this.
const MIN_VALUES_READ_BY_A_THREAD: usize = 1 << 17;
/// A column with less than this share of its sum of squares left depends on those before it. The
/// value is well above the rounding error, and below one person in a hundred million.
const MIN_RESIDUAL_SHARE: f64 = 1e-9;

/// Reads the column at a position of the list.
pub(super) trait Reader: Fn(usize) -> Result<Vector, HistoryError> + Sync {}
impl<F: Fn(usize) -> Result<Vector, HistoryError> + Sync> Reader for F {}

/// The Cholesky factor of a list of columns, with one row for each.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Factor {
    rows: Vec<FactorRow>,
    /// The positions of the columns that are independent of those before them.
    basis: Vec<usize>,
}

#[derive(Clone, Serialize, Deserialize)]
struct FactorRow {
    /// The column's coordinates in the orthonormal basis of the columns before it.
    coordinates: Vec<f64>,
    /// The length of its residual, which is zero if it depends on them.
    residual_length: f64,
}

impl Factor {
    /// Keeps only the first `length` columns.
    pub(super) fn truncate(&mut self, length: usize) {
        self.rows.truncate(length);
        self.basis.retain(|&position| position < length);
    }

    /// Appends columns until there are `length`.
    pub(super) fn extend(
        &mut self,
        length: usize,
        people: usize,
        read: &impl Reader,
    ) -> Result<(), HistoryError> {
        let new: Vec<usize> = (self.rows.len()..length).collect();
        for positions in new.chunks(BATCH_COLUMNS) {
            let batch = read_all(positions, people, read)?;
            let (products, old_rank) = (self.coordinates(&batch, people, read)?, self.basis.len());
            let gram = cross_products(&batch, &batch, people);
            for (index, mut coordinates) in products.into_iter().enumerate() {
                coordinates.extend(
                    self.basis[old_rank..].iter().map(|at| gram[(index, at - positions[0])]),
                );
                self.solve_forward(std::slice::from_mut(&mut coordinates), old_rank);
                let squares = gram[(index, index)];
                let left = squares - dot(&coordinates, &coordinates);
                let is_independent = left > MIN_RESIDUAL_SHARE * squares;
                if is_independent {
                    self.basis.push(self.rows.len());
                }
                let residual_length = if is_independent { left.sqrt() } else { 0.0 };
                self.rows.push(FactorRow { coordinates, residual_length });
            }
        }
        Ok(())
    }

    /// Returns the coordinates of some `others` in the orthonormal basis of the columns.
    pub(super) fn coordinates(
        &self,
        others: &[Vector],
        people: usize,
        read: &impl Reader,
    ) -> Result<Vec<Vec<f64>>, HistoryError> {
        let mut products = vec![Vec::new(); others.len()];
        for old in self.basis.chunks(BATCH_COLUMNS) {
            let block = cross_products(others, &read_all(old, people, read)?, people);
            products.iter_mut().zip(block.rows()).for_each(|(all, more)| all.extend(more));
        }
        products.par_chunks_mut(SOLVED_TOGETHER).for_each(|some| self.solve_forward(some, 0));
        Ok(products)
    }

    /// Returns how many of the first `length` columns are independent.
    pub(super) fn rank(&self, length: usize) -> usize {
        self.basis.partition_point(|&at| at < length)
    }

    /// Returns the residual sum of squares of a column, regressed on the first `length` columns.
    pub(super) fn residual_squares(&self, position: usize, length: usize) -> f64 {
        let FactorRow { coordinates, residual_length } = &self.rows[position];
        let rest = coordinates.get(self.rank(length)..).unwrap_or_default();
        if position < length { 0.0 } else { dot(rest, rest) + residual_length.powi(2) }
    }

    /// Regresses a column on those before it, and returns their positions and coefficients.
    pub(super) fn coefficients(&self, position: usize) -> impl Iterator<Item = (usize, f64)> {
        let mut solution = self.rows[position].coordinates.clone();
        for index in (0..solution.len()).rev() {
            let row = &self.rows[self.basis[index]];
            let coefficient = solution[index] / row.residual_length;
            solution[index] = coefficient;
            solution.iter_mut().zip(&row.coordinates).for_each(|(x, l)| *x -= coefficient * l);
        }
        self.basis.iter().copied().zip(solution)
    }

    /// Regresses each of `columns`, given as a position and a unit, on the columns before it.
    /// Returns the sum of its squared residuals in that unit, each capped at one.
    pub(super) fn capped_residuals(
        &self,
        columns: &[(usize, f64)],
        people: usize,
        read: &impl Reader,
    ) -> Result<Vec<f64>, HistoryError> {
        let capped = |all: Vec<f64>| all.into_iter().map(|x| (x * x).clamp(0.0, 1.0)).sum();
        self.map_residuals(columns, people, read, capped)
    }

    /// Does the same regressions, and returns what `summarise` makes of each column's residuals in its unit.
    pub(super) fn map_residuals<T>(
        &self,
        columns: &[(usize, f64)],
        people: usize,
        read: &impl Reader,
        summarise: impl Fn(Vec<f64>) -> T,
    ) -> Result<Vec<T>, HistoryError> {
        let mut summaries = Vec::new();
        for batch in columns.chunks(BATCH_COLUMNS) {
            let positions: Vec<usize> = batch.iter().map(|&(position, _)| position).collect();
            let rank =
                positions.iter().map(|&at| self.rows[at].coordinates.len()).max().unwrap_or(0);
            let mut coefficients = Array2::zeros((batch.len(), rank));
            for (mut row, &position) in coefficients.rows_mut().into_iter().zip(&positions) {
                row.iter_mut()
                    .zip(self.coefficients(position))
                    .for_each(|(x, (_, value))| *x = value);
            }
            let vectors = read_all(&positions, people, read)?;
            let blocks: Vec<_> = ranges(0..people, BLOCK_PEOPLE).collect();
            let mut residuals: Vec<_> =
                blocks.par_iter().map(|block| expand(&vectors, block)).collect();
            drop(vectors);
            for terms in ranges(0..rank, BATCH_COLUMNS) {
                let vectors = read_all(&self.basis[terms.clone()], people, read)?;
                let coefficients = coefficients.slice(s![.., terms]);
                residuals.par_iter_mut().zip(&blocks).for_each(|(residuals, block)| {
                    general_mat_mul(-1.0, &coefficients, &expand(&vectors, block), 1.0, residuals);
                });
            }
            summaries.extend(batch.iter().enumerate().map(|(index, &(_, unit))| {
                let residuals = residuals.iter().flat_map(|block| block.row(index));
                summarise(residuals.map(|residual| residual / unit).collect())
            }));
        }
        Ok(summaries)
    }

    /// Turns some columns' products with the basis into their coordinates, from index `start` on.
    fn solve_forward(&self, columns: &mut [Vec<f64>], start: usize) {
        for (index, &position) in self.basis.iter().enumerate().skip(start) {
            let FactorRow { coordinates, residual_length } = &self.rows[position];
            for products in &mut *columns {
                products[index] =
                    (products[index] - dot(coordinates, &products[..index])) / residual_length;
            }
        }
    }
}

fn read_all(
    positions: &[usize],
    people: usize,
    read: &impl Reader,
) -> Result<Vec<Vector>, HistoryError> {
    let columns = MIN_VALUES_READ_BY_A_THREAD.div_ceil(people.max(1));
    positions.par_iter().with_min_len(columns).map(|&position| read(position)).collect()
}

/// Returns the inner product of each of `left` with each of `right`.
fn cross_products(left: &[Vector], right: &[Vector], people: usize) -> Array2<f64> {
    // Counting bits is far cheaper, so only the products with other values are multiplied out.
    let mut products = Array2::from_shape_fn((left.len(), right.len()), |(row, column)| {
        let both = left[row].as_bits().zip(right[column].as_bits());
        both.map_or(0.0, |(left, right)| common_people(left, right).into())
    });
    let split =
        |all: &[Vector]| (0..all.len()).partition::<Vec<_>, _>(|&at| all[at].as_bits().is_some());
    let ((left_sets, left_reals), (_, right_reals)) = (split(left), split(right));
    for (rows, columns) in [(left_sets, right_reals), (left_reals, Vec::from_iter(0..right.len()))]
    {
        if !rows.is_empty() && !columns.is_empty() {
            let [some_left, some_right] = [(left, &rows), (right, &columns)]
                .map(|(all, chosen)| Vec::from_iter(chosen.iter().map(|&at| &all[at])));
            let block = multiply(&some_left, &some_right, people);
            block
                .indexed_iter()
                .for_each(|((row, column), &x)| products[(rows[row], columns[column])] = x);
        }
    }
    products
}

/// Does the same by multiplying matrices.
fn multiply(left: &[&Vector], right: &[&Vector], people: usize) -> Array2<f64> {
    let zeros = || Array2::zeros((left.len(), right.len()));
    let of_stripe = |stripe: Range<usize>| {
        ranges(stripe, BLOCK_PEOPLE).fold(zeros(), |mut products, block| {
            general_mat_mul(
                1.0,
                &expand(left, &block),
                &expand(right, &block).t(),
                1.0,
                &mut products,
            );
            products
        })
    };
    let stripes: Vec<_> = ranges(0..people, STRIPE_PEOPLE).collect();
    let products: Vec<_> = stripes.into_par_iter().map(of_stripe).collect();
    products.iter().fold(zeros(), |total, products| total + products)
}

/// Returns the inner product of two columns of zeros and ones, which have eight people to a byte.
pub(crate) fn common_people(left: &[u8], right: &[u8]) -> u32 {
    let ((left, left_rest), (right, right_rest)) = (left.as_chunks(), right.as_chunks());
    let words =
        left.iter().zip(right).map(|(&a, &b)| u64::from_le_bytes(a) & u64::from_le_bytes(b));
    let rest = left_rest.iter().zip(right_rest).map(|(a, b)| u64::from(a & b));
    words.map(u64::count_ones).sum::<u32>() + rest.map(u64::count_ones).sum::<u32>()
}

/// Returns the values of `people`, with one row for each vector.
fn expand(vectors: &[impl Borrow<Vector>], people: &Range<usize>) -> Array2<f64> {
    let mut values = vec![0.0; vectors.len() * people.len()];
    vectors
        .iter()
        .zip(values.chunks_mut(people.len()))
        .for_each(|(v, row)| v.borrow().expand(people.clone(), row));
    Array2::from_shape_vec((vectors.len(), people.len()), values).expect("the shape matches")
}

fn ranges(whole: Range<usize>, step: usize) -> impl Iterator<Item = Range<usize>> {
    whole.clone().step_by(step).map(move |start| start..whole.end.min(start + step))
}

pub(crate) fn dot(a: &[f64], b: &[f64]) -> f64 {
    ArrayView1::from(a).dot(&ArrayView1::from(b))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns each column's residual on those before it, by modified Gram-Schmidt.
    fn residuals(columns: &[Vec<f64>]) -> Vec<Vec<f64>> {
        let mut residuals: Vec<Vec<f64>> = Vec::new();
        for mut column in columns.iter().cloned() {
            for earlier in residuals.iter().filter(|earlier| dot(earlier, earlier) > 1e-12) {
                let coefficient = dot(&column, earlier) / dot(earlier, earlier);
                column.iter_mut().zip(earlier).for_each(|(x, e)| *x -= coefficient * e);
            }
            residuals.push(column);
        }
        residuals
    }

    #[test]
    fn a_small_sites_columns_are_read_without_waking_other_threads() {
        let (people, count, caller) = (300, 2 * BATCH_COLUMNS, std::thread::current().id());
        let read = |column: usize| {
            assert_eq!(std::thread::current().id(), caller);
            let value = |person: usize| ((column * people + person).pow(2) as f64).sin();
            Ok(Vector::Reals((0..people).map(value).collect()))
        };
        let mut factor = Factor::default();
        factor.extend(count, people, &read).unwrap();
        assert!(factor.capped_residuals(&[(count - 1, 1.0)], people, &read).unwrap()[0] > 0.0);
    }

    #[test]
    fn residuals_match_gram_schmidt_across_batches_and_after_truncation() {
        let (people, count) = (STRIPE_PEOPLE + 13, 2 * BATCH_COLUMNS + 5);
        let value = |column: usize, person: usize| {
            (((column * people + person).pow(2) % 1_000_003) as f64).sin()
        };
        let mut columns: Vec<Vec<f64>> =
            (0..count).map(|c| (0..people).map(|p| 3.0 + value(c, p)).collect()).collect();
        columns[70] = (0..people).map(|p| columns[3][p] - 2.0 * columns[66][p]).collect();
        let read = |position: usize| Ok(Vector::Reals(columns[position].clone()));
        let mut factor = Factor::default();
        factor.extend(50, people, &read).unwrap();
        factor.truncate(20);
        factor.extend(count, people, &read).unwrap();

        let all: Vec<_> = (0..count).map(|position| (position, 0.5)).collect();
        let counts = factor.capped_residuals(&all, people, &read).unwrap();
        for (position, residual) in residuals(&columns).iter().enumerate() {
            let capped: f64 = residual.iter().map(|r| (4.0 * r * r).min(1.0)).sum();
            assert!((counts[position] - capped).abs() < 1e-5, "column {position}");
            assert!(
                (factor.residual_squares(position, position) - dot(residual, residual)).abs()
                    < 1e-5
            );
        }
        let terms = factor.coefficients(70).filter(|(_, value)| value.abs() > 1e-8);
        assert_eq!(
            terms.map(|(at, value)| (at, value.round())).collect::<Vec<_>>(),
            [(3, 1.0), (66, -2.0)]
        );
    }
}
