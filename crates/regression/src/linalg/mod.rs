//! Linear algebra on small dense matrices.
//!
//! The order of operations is fixed, so that every site computes the same bits on any CPU.

pub mod lanes;
mod long_columns;

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

pub(crate) use self::long_columns::{
    add_combination, dots, gram_and_dots, orthonormalise_leading, product_of, squared_lengths,
    substitute_columns,
};
pub use self::long_columns::{add_combinations, cross_products};

/// Long sums are taken in blocks of this many terms, which limits both rounding error and cache
/// misses. Changing it changes the last bits of the results.
pub const BLOCK: usize = 256;

/// A vector with one number for each column of a design. A usual design's needs no allocation.
pub type ShortVector = smallvec::SmallVec<[f64; 16]>;

/// Runs `work` with the processor's widest vectors, as far as its code is inlined.
///
/// A closure that is given straight to `pulp` is called through a shim, which is not inlined.
#[inline(always)]
pub fn vectorised<T>(work: impl FnOnce() -> T) -> T {
    pulp::Arch::new().dispatch(work)
}

/// Returns the inner product of two vectors. If one is longer, its extra entries are ignored.
#[inline]
pub fn dot(a: &[f64], b: &[f64]) -> f64 {
    if (1..=BLOCK).contains(&a.len().min(b.len())) { block_dot(a, b) } else { long_dot(a, b) }
}

fn long_dot(a: &[f64], b: &[f64]) -> f64 {
    let length = a.len().min(b.len());
    let [(a, a_rest), (b, b_rest)] = [a, b].map(|all| all[..length].as_chunks::<{ 4 * BLOCK }>());
    let mut sum = -0.0;
    vectorised(
        #[inline(always)]
        || {
            for (a, b) in a.iter().zip(b) {
                let pair = |block: usize| [&a[block * BLOCK..], &b[block * BLOCK..]];
                for part in block_dots([pair(0), pair(1), pair(2), pair(3)], BLOCK) {
                    sum += part;
                }
            }
        },
    );
    a_rest.chunks(BLOCK).zip(b_rest.chunks(BLOCK)).fold(sum, |sum, (a, b)| sum + block_dot(a, b))
}

#[inline(always)]
fn block_dot(a: &[f64], b: &[f64]) -> f64 {
    block_dots([[a, b]], a.len().min(b.len()))[0]
}

/// Returns the inner products of the first `length` entries of some pairs. They are taken side by side, so that
/// no addition waits for the last.
#[inline(always)]
fn block_dots<const N: usize>(pairs: [[&[f64]; 2]; N], length: usize) -> [f64; N] {
    let parts: [_; N] = lanes::from_fn(|i| pairs[i].map(|all| all[..length].as_chunks::<8>()));
    let mut sums = [[0.0; 8]; N];
    for step in 0..length / 8 {
        for (sums, [(a, _), (b, _)]) in sums.iter_mut().zip(&parts) {
            let (a, b) = (a[step], b[step]);
            *sums = lanes::from_fn(|lane| sums[lane] + a[lane] * b[lane]);
        }
    }
    // Without this barrier the compiler gives each lane of the sums a register of its own.
    let sums = if N > 1 { std::hint::black_box(sums) } else { sums };
    lanes::from_fn(|i| {
        let [(_, a), (_, b)] = parts[i];
        sums[i].iter().sum::<f64>() + a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>()
    })
}

/// Returns the sum of `values`, taken in blocks.
pub fn total(values: &[f64]) -> f64 {
    let ((eights, rest), mut total) = (values.as_chunks::<{ 8 * BLOCK }>(), -0.0);
    // Eight blocks are summed side by side, so that no addition waits for the last.
    for blocks in eights {
        let mut sums = [-0.0; 8];
        for i in 0..BLOCK {
            (0..8).for_each(|block| sums[block] += blocks[block * BLOCK + i]);
        }
        total = sums.iter().fold(total, |total, sum| total + sum);
    }
    rest.chunks(BLOCK).fold(total, |total, block| total + block.iter().sum::<f64>())
}

/// Returns the sum of numbers that are not negative, to within its last digit (Kahan's summation).
pub fn compensated_total(values: &[f64]) -> f64 {
    let (mut sum, mut lost) = (0.0, 0.0);
    for value in values {
        let (before, more) = (sum, value + lost);
        sum += more;
        lost = more - (sum - before);
    }
    sum + lost
}

/// Adds `factor * source` to `target`. If one is longer, its extra entries are ignored.
#[inline]
pub fn add_scaled(target: &mut [f64], factor: f64, source: &[f64]) {
    target.iter_mut().zip(source).for_each(|(t, s)| *t += factor * s);
}

/// A lower triangle, packed by rows. It holds a triangular matrix or half of a symmetric one.
///
/// Indexing with `(row, column)` panics if the column is greater than the row.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Vec<f64>", into = "Vec<f64>")]
pub struct PackedTriangle {
    dimension: usize,
    packed: Vec<f64>,
}

impl PackedTriangle {
    /// Returns the zero matrix with `dimension` rows.
    pub fn zeros(dimension: usize) -> Self {
        Self { dimension, packed: vec![0.0; dimension * (dimension + 1) / 2] }
    }

    /// Returns the identity matrix with `dimension` rows.
    pub(crate) fn identity(dimension: usize) -> Self {
        Self::from_fn(dimension, |i, j| f64::from(i == j))
    }

    /// Builds a triangle by calling `entry(row, column)` in packed order.
    pub fn from_fn(dimension: usize, mut entry: impl FnMut(usize, usize) -> f64) -> Self {
        let mut packed = Vec::with_capacity(dimension * (dimension + 1) / 2);
        (0..dimension).for_each(|i| packed.extend((0..i + 1).map(|j| entry(i, j))));
        Self { dimension, packed }
    }

    /// Returns the Gram matrix X'WX of the columns X, with the weights on the diagonal of W.
    pub fn gram(columns: &[Vec<f64>], weights: &[f64]) -> Self {
        gram_and_dots(columns, weights, &[]).0
    }

    /// Returns the number of rows, which is also the number of columns.
    pub fn dimension(&self) -> usize {
        self.dimension
    }

    /// Returns the entries, row by row.
    pub fn packed(&self) -> &[f64] {
        &self.packed
    }

    /// Returns the entries, row by row, for changing them in place.
    pub fn packed_mut(&mut self) -> &mut [f64] {
        &mut self.packed
    }

    /// Returns row `i`, up to and including the diagonal.
    ///
    /// # Panics
    ///
    /// Panics if `i` is not below the dimension.
    #[inline]
    pub fn row(&self, i: usize) -> &[f64] {
        &self.packed[i * (i + 1) / 2..][..=i]
    }

    /// Returns an upper bound on the spectral norm of this symmetric matrix. It is the Schatten norm
    /// of order 256, so it is at most 2% too large for up to 150 rows.
    pub fn norm_bound(&self) -> f64 {
        let n = self.dimension;
        let entry = |place: usize| self[((place / n).max(place % n), (place / n).min(place % n))];
        let mut power = Vec::from_iter((0..n * n).map(entry));
        let (mut bound, mut exponent) = (1.0, 1.0);
        for _ in 0..8 {
            let size = dot(&power, &power).sqrt();
            if size == 0.0 {
                return 0.0;
            }
            (bound, exponent) = (bound * libm::pow(size, exponent), exponent / 2.0);
            power.iter_mut().for_each(|value| *value /= size);
            let rows = || power.chunks(n);
            power = rows().flat_map(|a| rows().map(move |b| dot(a, b))).collect();
        }
        bound
    }

    /// Returns the matrix without row and column `index`.
    pub(crate) fn without(&self, index: usize) -> Self {
        let old = |i: usize| i + usize::from(i >= index);
        Self::from_fn(self.dimension - 1, |i, j| self[(old(i), old(j))])
    }

    /// Returns the Cholesky factor L of this symmetric matrix LL', or `None` if the matrix is not
    /// positive definite.
    pub(crate) fn cholesky(&self) -> Option<Self> {
        let mut factor = Self::zeros(self.dimension);
        for i in 0..self.dimension {
            let pivot = factor.eliminate_row(self, i);
            if !(pivot > 0.0 && pivot.is_finite()) {
                return None;
            }
            factor[(i, i)] = pivot.sqrt();
        }
        Some(factor)
    }

    /// Fills row `i` of a Cholesky factor left of the diagonal, and returns the diagonal's square.
    pub(crate) fn eliminate_row(&mut self, symmetric: &Self, i: usize) -> f64 {
        let ((earlier, row), given) = (self.packed.split_at_mut(i * (i + 1) / 2), symmetric.row(i));
        for j in 0..i {
            let other = &earlier[j * (j + 1) / 2..][..=j];
            row[j] = (given[j] - dot(&row[..j], &other[..j])) / other[j];
        }
        given[i] - dot(&row[..i], &row[..i])
    }

    /// Returns the inverse of this triangular matrix, by forward substitution.
    pub(crate) fn inverse(&self) -> Self {
        let mut inverse = Self::zeros(self.dimension);
        for i in 0..self.dimension {
            let (earlier, known) = inverse.packed.split_at_mut(i * (i + 1) / 2);
            for (k, &factor) in self.row(i)[..i].iter().enumerate() {
                add_scaled(known, factor, &earlier[k * (k + 1) / 2..][..=k]);
            }
            let pivot = self[(i, i)];
            for (j, entry) in known[..=i].iter_mut().enumerate() {
                *entry = (f64::from(i == j) - *entry) / pivot;
            }
        }
        inverse
    }

    /// Returns the product of this triangular matrix and `right`.
    pub(crate) fn compose(&self, right: &Self) -> Self {
        Self::from_fn(self.dimension, |i, j| (j..=i).map(|k| self[(i, k)] * right[(k, j)]).sum())
    }

    /// Returns Lv, where L is this triangular matrix.
    pub fn times(&self, vector: &[f64]) -> Vec<f64> {
        (0..self.dimension).map(|i| dot(self.row(i), vector)).collect()
    }

    /// Returns L'v, where L is this triangular matrix.
    pub(crate) fn transposed_times(&self, vector: &[f64]) -> Vec<f64> {
        let mut product = vec![0.0; self.dimension];
        (0..self.dimension).for_each(|i| add_scaled(&mut product, vector[i], self.row(i)));
        product
    }

    /// Returns L'Lv. If L is the inverse of a Cholesky factor, this solves the factored system.
    pub(crate) fn squared_times(&self, vector: &[f64]) -> Vec<f64> {
        self.transposed_times(&self.times(vector))
    }
}

impl Index<(usize, usize)> for PackedTriangle {
    type Output = f64;

    #[inline]
    fn index(&self, (i, j): (usize, usize)) -> &f64 {
        &self.row(i)[j]
    }
}

impl IndexMut<(usize, usize)> for PackedTriangle {
    #[inline]
    fn index_mut(&mut self, (i, j): (usize, usize)) -> &mut f64 {
        &mut self.packed[i * (i + 1) / 2..][..=i][j]
    }
}

impl TryFrom<Vec<f64>> for PackedTriangle {
    type Error = &'static str;

    fn try_from(packed: Vec<f64>) -> Result<Self, Self::Error> {
        let dimension = (2 * packed.len()).isqrt();
        let whole = dimension * (dimension + 1) / 2 == packed.len();
        whole.then_some(Self { dimension, packed }).ok_or("not the length of a triangle")
    }
}

impl From<PackedTriangle> for Vec<f64> {
    fn from(triangle: PackedTriangle) -> Self {
        triangle.packed
    }
}

/// Returns the rounded sum, and what the rounding lost (Knuth's method).
#[inline(always)]
pub(crate) fn exact_sum(a: f64, b: f64) -> (f64, f64) {
    let sum = a + b;
    let from_b = sum - a;
    (sum, (a - (sum - from_b)) + (b - from_b))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_inverse_factor_solves_the_system() {
        let matrix = PackedTriangle::try_from(vec![4.0, 2.0, 10.0, -2.0, 2.0, 6.0]).unwrap();
        let root = matrix.cholesky().unwrap().inverse();
        let solution = root.squared_times(&[2.0, 28.0, 20.0]);
        assert!(solution.iter().zip([1.0, 2.0, 3.0]).all(|(x, right)| (x - right).abs() < 1e-14));
    }

    #[test]
    fn the_norm_bound_is_just_above_the_top_eigenvalue() {
        let bound = |packed: Vec<f64>| PackedTriangle::try_from(packed).unwrap().norm_bound();
        assert!((3.0 - 1e-12..3.001).contains(&bound(vec![2.0, 1.0, 2.0])));
        assert!((5.0..5.02).contains(&bound(vec![5.0, 0.0, 5.0])));
        assert_eq!([bound(vec![]), bound(vec![0.0])], [0.0; 2]);
    }

    #[test]
    fn a_singular_matrix_has_no_factor() {
        assert_eq!(PackedTriangle::try_from(vec![1.0, 2.0, 4.0]).unwrap().cholesky(), None);
        assert!(PackedTriangle::try_from(vec![1.0, 2.0]).is_err());
    }
}
