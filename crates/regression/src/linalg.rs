//! Small dense algebra in a fixed order of operations.

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

/// Long sums are taken in blocks of this many terms, which keeps both rounding and cache misses low.
pub const BLOCK: usize = 256;

pub fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.chunks(BLOCK).zip(b.chunks(BLOCK)).map(|(a, b)| block_dot(a, b)).sum()
}

fn block_dot(a: &[f64], b: &[f64]) -> f64 {
    let length = a.len().min(b.len());
    let ((a, a_rest), (b, b_rest)) = (a[..length].as_chunks::<8>(), b[..length].as_chunks::<8>());
    let mut lanes = [0.0; 8];
    for (a, b) in a.iter().zip(b) {
        for lane in 0..8 {
            lanes[lane] += a[lane] * b[lane];
        }
    }
    lanes.iter().sum::<f64>() + a_rest.iter().zip(b_rest).map(|(a, b)| a * b).sum::<f64>()
}

pub fn total(values: &[f64]) -> f64 {
    values.chunks(BLOCK).map(|block| block.iter().sum::<f64>()).sum()
}

/// `target += factor * source`.
pub fn add_scaled(target: &mut [f64], factor: f64, source: &[f64]) {
    target.iter_mut().zip(source).for_each(|(t, s)| *t += factor * s);
}

/// A lower triangle, packed by rows: either a triangular matrix or half of a symmetric one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Vec<f64>", into = "Vec<f64>")]
pub struct PackedTriangle {
    order: usize,
    packed: Vec<f64>,
}

impl PackedTriangle {
    pub fn zeros(order: usize) -> Self {
        Self { order, packed: vec![0.0; order * (order + 1) / 2] }
    }

    pub fn identity(order: usize) -> Self {
        Self::from_fn(order, |i, j| f64::from(i == j))
    }

    /// CallStats `entry(row, column)` in packed order.
    pub fn from_fn(order: usize, mut entry: impl FnMut(usize, usize) -> f64) -> Self {
        let places = (0..order).flat_map(|i| (0..=i).map(move |j| (i, j)));
        Self { order, packed: places.map(|(i, j)| entry(i, j)).collect() }
    }

    /// X'WX, for the columns X.
    pub fn gram(columns: &[Vec<f64>], weights: &[f64]) -> Self {
        let mut gram = Self::zeros(columns.len());
        let mut weighted = [0.0; BLOCK];
        for (block, weights) in weights.chunks(BLOCK).enumerate() {
            let people = block * BLOCK..block * BLOCK + weights.len();
            for (i, column) in columns.iter().enumerate() {
                for ((product, x), w) in
                    weighted.iter_mut().zip(&column[people.clone()]).zip(weights)
                {
                    *product = x * w;
                }
                for j in 0..=i {
                    gram[(i, j)] += block_dot(&weighted, &columns[j][people.clone()]);
                }
            }
        }
        gram
    }

    pub fn dimension(&self) -> usize {
        self.order
    }

    pub fn packed(&self) -> &[f64] {
        &self.packed
    }

    pub fn packed_mut(&mut self) -> &mut [f64] {
        &mut self.packed
    }

    /// Row `i`, up to and including the diagonal.
    pub fn row(&self, i: usize) -> &[f64] {
        &self.packed[i * (i + 1) / 2..][..=i]
    }

    /// Removes row and column `gone`.
    pub fn without(&self, gone: usize) -> Self {
        let old = |i: usize| i + usize::from(i >= gone);
        Self::from_fn(self.order - 1, |i, j| self[(old(i), old(j))])
    }

    /// The factor L of this symmetric matrix, LL', if it is positive definite.
    pub fn cholesky(&self) -> Option<Self> {
        let mut factor = Self::zeros(self.order);
        for i in 0..self.order {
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
        for j in 0..i {
            let known = dot(&self.row(i)[..j], &self.row(j)[..j]);
            self[(i, j)] = (symmetric[(i, j)] - known) / self[(j, j)];
        }
        symmetric[(i, i)] - dot(&self.row(i)[..i], &self.row(i)[..i])
    }

    pub fn inverse(&self) -> Self {
        let mut inverse = Self::zeros(self.order);
        for i in 0..self.order {
            for j in 0..=i {
                let known: f64 = (j..i).map(|k| self[(i, k)] * inverse[(k, j)]).sum();
                inverse[(i, j)] = (f64::from(i == j) - known) / self[(i, i)];
            }
        }
        inverse
    }

    /// The product of two triangular matrices.
    pub fn compose(&self, right: &Self) -> Self {
        Self::from_fn(self.order, |i, j| (j..=i).map(|k| self[(i, k)] * right[(k, j)]).sum())
    }

    /// Lv.
    pub fn times(&self, vector: &[f64]) -> Vec<f64> {
        (0..self.order).map(|i| dot(self.row(i), vector)).collect()
    }

    /// L'v.
    pub fn transposed_times(&self, vector: &[f64]) -> Vec<f64> {
        let mut product = vec![0.0; self.order];
        (0..self.order).for_each(|i| add_scaled(&mut product, vector[i], self.row(i)));
        product
    }

    /// L'Lv. With L the inverse of a Cholesky factor, this solves the factored system.
    pub fn squared_times(&self, vector: &[f64]) -> Vec<f64> {
        self.transposed_times(&self.times(vector))
    }
}

impl Index<(usize, usize)> for PackedTriangle {
    type Output = f64;

    fn index(&self, (i, j): (usize, usize)) -> &f64 {
        &self.row(i)[j]
    }
}

impl IndexMut<(usize, usize)> for PackedTriangle {
    fn index_mut(&mut self, (i, j): (usize, usize)) -> &mut f64 {
        &mut self.packed[i * (i + 1) / 2..][..=i][j]
    }
}

impl TryFrom<Vec<f64>> for PackedTriangle {
    type Error = &'static str;

    fn try_from(packed: Vec<f64>) -> Result<Self, Self::Error> {
        let order = (2 * packed.len()).isqrt();
        let whole = order * (order + 1) / 2 == packed.len();
        whole.then_some(Self { order, packed }).ok_or("not the length of a triangle")
    }
}

impl From<PackedTriangle> for Vec<f64> {
    fn from(lower: PackedTriangle) -> Self {
        lower.packed
    }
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
    fn a_singular_matrix_has_no_factor() {
        assert_eq!(PackedTriangle::try_from(vec![1.0, 2.0, 4.0]).unwrap().cholesky(), None);
        assert!(PackedTriangle::try_from(vec![1.0, 2.0]).is_err());
    }
}
