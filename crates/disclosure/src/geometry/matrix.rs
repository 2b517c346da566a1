use std::ops::{Index, IndexMut};

use pulp::{Arch, Simd, WithSimd};

/// A small dense matrix, stored by column.
#[derive(Clone)]
pub(crate) struct Matrix {
    rows: usize,
    columns: usize,
    values: Vec<f64>,
}

impl Matrix {
    pub fn from_fn(rows: usize, columns: usize, mut at: impl FnMut(usize, usize) -> f64) -> Self {
        let mut values = Vec::with_capacity(rows * columns);
        (0..columns).for_each(|j| values.extend((0..rows).map(|i| at(i, j))));
        Self { rows, columns, values }
    }

    pub fn zeros(rows: usize, columns: usize) -> Self {
        Self { rows, columns, values: vec![0.0; rows * columns] }
    }

    /// No columns yet, and room for as many as there are rows.
    pub fn empty(rows: usize) -> Self {
        Self { rows, columns: 0, values: Vec::with_capacity(rows * rows) }
    }

    pub fn identity(size: usize) -> Self {
        let mut identity = Self::zeros(size, size);
        (0..size).for_each(|i| identity[(i, i)] = 1.0);
        identity
    }

    /// A symmetric matrix, from the next values in the order of [`Self::triangle`].
    pub fn from_triangle(size: usize, values: &mut impl Iterator<Item = f64>) -> Self {
        let mut matrix = Self::zeros(size, size);
        for (i, j) in (0..size).flat_map(|j| (0..=j).map(move |i| (i, j))) {
            matrix[(i, j)] = values.next().expect("a value for each place");
            matrix[(j, i)] = matrix[(i, j)];
        }
        matrix
    }

    /// The upper triangle, by column.
    pub fn triangle(&self) -> impl Iterator<Item = f64> {
        (0..self.columns).flat_map(|j| self.column(j)[..=j].iter().copied())
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn columns(&self) -> usize {
        self.columns
    }

    pub fn column(&self, j: usize) -> &[f64] {
        &self.values[j * self.rows..][..self.rows]
    }

    pub fn push_column(&mut self, column: &[f64]) {
        assert_eq!(column.len(), self.rows);
        self.values.extend(column);
        self.columns += 1;
    }

    pub fn add_to_column(&mut self, j: usize, times: f64, other: &[f64]) {
        let column = &mut self.values[j * self.rows..][..self.rows];
        column.iter_mut().zip(other).for_each(|(value, other)| *value += times * other);
    }

    pub fn diagonal(&self) -> Vec<f64> {
        (0..self.rows).map(|i| self[(i, i)]).collect()
    }

    pub fn transposed(&self) -> Self {
        Self::from_fn(self.columns, self.rows, |i, j| self[(j, i)])
    }

    pub fn times(&self, other: &Self) -> Self {
        assert_eq!(self.columns, other.rows);
        Arch::new().dispatch(Product(self, other))
    }

    /// Keeps four runs of `LANES` rows in registers, which overlap at the last rows. Each entry is
    /// still added up in order and never fused, so its bits are the same on any processor.
    #[inline(always)]
    fn multiply<const LANES: usize>(&self, other: &Self, product: &mut Self) {
        for first in (0..self.rows).step_by(4 * LANES) {
            let starts = [0, 1, 2, 3].map(|run| (first + run * LANES).min(self.rows - LANES));
            for (j, into) in product.values.chunks_exact_mut(self.rows).enumerate() {
                let mut sums = [[0.0; LANES]; 4];
                for (column, &factor) in self.values.chunks_exact(self.rows).zip(other.column(j)) {
                    if factor != 0.0 {
                        for (sums, start) in sums.iter_mut().zip(starts) {
                            let run = &column[start..start + LANES];
                            (0..LANES).for_each(|lane| sums[lane] += factor * run[lane]);
                        }
                    }
                }
                for (sums, start) in sums.iter().zip(starts) {
                    into[start..start + LANES].copy_from_slice(sums);
                }
            }
        }
    }

    /// `self + times * other`.
    pub fn plus(&self, times: f64, other: &Self) -> Self {
        assert_eq!((self.rows, self.columns), (other.rows, other.columns));
        let values = self.values.iter().zip(&other.values).map(|(a, b)| a + times * b).collect();
        Self { values, ..*self }
    }

    /// The Gram matrix of the combinations of columns in `basis`: `basis' self basis`.
    pub fn in_basis(&self, basis: &Self) -> Self {
        basis.transposed().times(&self.times(basis))
    }

    /// At least the most by which `self` can stretch a vector's squared length.
    pub fn stretch(&self) -> f64 {
        self.times(&self.transposed()).values.iter().map(|x| x * x).sum::<f64>().sqrt()
    }
}

struct Product<'a>(&'a Matrix, &'a Matrix);

impl WithSimd for Product<'_> {
    type Output = Matrix;

    #[inline(always)]
    fn with_simd<S: Simd>(self, _: S) -> Matrix {
        let Self(left, right) = self;
        let mut product = Matrix::zeros(left.rows, right.columns);
        match left.rows {
            ..8 => left.multiply::<1>(right, &mut product),
            _ => left.multiply::<8>(right, &mut product),
        }
        product
    }
}

impl Index<(usize, usize)> for Matrix {
    type Output = f64;

    fn index(&self, (i, j): (usize, usize)) -> &f64 {
        &self.values[j * self.rows + i]
    }
}

impl IndexMut<(usize, usize)> for Matrix {
    fn index_mut(&mut self, (i, j): (usize, usize)) -> &mut f64 {
        &mut self.values[j * self.rows + i]
    }
}
