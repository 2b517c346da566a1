//! Finds the leading eigenvectors of a positive semidefinite matrix from its products with blocks of
//! vectors, by block Lanczos with full reorthogonalisation and thick restarts (Wu and Simon 2000).
//!
//! It uses only the four operations and square roots, in a fixed order, so every processor gives the
//! same bits. Linear algebra libraries choose their kernels by the processor.

use cofit_core::Digest;
use cofit_regression::linalg::{add_scaled, dot};

/// A restart comes when the basis has this many blocks.
const MAX_BLOCKS: usize = 6;
/// A restart keeps this many blocks of Ritz vectors.
const KEPT_BLOCKS: usize = 2;
/// An eigenvector has converged once its residual is this share of its eigenvalue.
const MAX_RELATIVE_RESIDUAL: f64 = 1e-7;
/// Lengths and eigenvalues under this share of the largest are only the products' rounding errors.
const MIN_RELATIVE_SIZE: f64 = 1e-9;
/// Jacobi's method converges quadratically, and takes about ten sweeps.
const MAX_SWEEPS: usize = 40;

/// The state of a search for eigenvectors.
pub(super) struct Lanczos {
    wanted: usize,
    steps_left: usize,
    /// Orthonormal vectors Q. After the last step, they are the eigenvectors.
    basis: Vec<Vec<f64>>,
    /// The rows of Q'AQ, at least as far as the diagonal.
    projected: Vec<Vec<f64>>,
    block: Vec<Vec<f64>>,
}

impl Lanczos {
    /// Begins a search for the `wanted` leading eigenvectors, which takes at most `max_steps`.
    pub(super) fn new(dimension: usize, wanted: usize, max_steps: usize) -> Self {
        let start = (0..wanted).map(|column| {
            let bytes = (0u64..).flat_map(|at| Digest::of("cofit Lanczos start", &(column, at)).0);
            bytes.take(dimension).map(|byte| f64::from(byte) - 127.5).collect()
        });
        let block = orthonormal(start.collect(), &[], MIN_RELATIVE_SIZE);
        Self { wanted, steps_left: max_steps, basis: Vec::new(), projected: Vec::new(), block }
    }

    /// Returns the vectors whose products the next step needs, or `None` if the search has ended.
    pub(super) fn block(&self) -> Option<&[Vec<f64>]> {
        Some(&self.block[..]).filter(|block| !block.is_empty())
    }

    /// Takes the matrix's `products` with [`Self::block`].
    pub(super) fn step(&mut self, mut products: Vec<Vec<f64>>) {
        let first = self.basis.len();
        self.basis.append(&mut self.block);
        self.projected.extend(project_out(&mut products, &self.basis));
        self.steps_left -= 1;
        let diagonal = self.projected.iter().enumerate().map(|(index, row)| row[index]);
        let negligible = MIN_RELATIVE_SIZE * diagonal.fold(0.0, f64::max);
        if self.steps_left > 0 {
            self.block = orthonormal(products.clone(), &self.basis, negligible);
        }
        if !self.block.is_empty() && self.basis.len() < MAX_BLOCKS * self.wanted {
            return;
        }

        let mut pairs = eigenpairs(&self.projected);
        pairs.retain(|(value, _)| *value > negligible);
        let has_converged = |(value, weights): &(f64, Vec<f64>)| {
            let residual = combination(&products, &weights[first..]);
            dot(&residual, &residual).sqrt() <= MAX_RELATIVE_RESIDUAL * value
        };
        if pairs.iter().take(self.wanted).all(has_converged) {
            self.block.clear();
        }
        pairs.truncate(self.wanted * if self.block.is_empty() { 1 } else { KEPT_BLOCKS });
        self.basis = pairs.iter().map(|(_, weights)| combination(&self.basis, weights)).collect();
        let row = |(index, (value, _))| [vec![0.0; index], vec![value]].concat();
        self.projected = pairs.into_iter().enumerate().map(row).collect();
    }

    /// Returns the eigenvectors, the leading one first. A matrix of low rank has fewer than were wanted.
    pub(super) fn into_eigenvectors(self) -> Vec<Vec<f64>> {
        self.basis
    }
}

fn combination(vectors: &[Vec<f64>], weights: &[f64]) -> Vec<f64> {
    let mut sum = vec![0.0; vectors[0].len()];
    vectors.iter().zip(weights).for_each(|(vector, &weight)| add_scaled(&mut sum, weight, vector));
    sum
}

/// Subtracts from each vector its projection on an orthonormal `basis`, and returns its coefficients.
fn project_out(vectors: &mut [Vec<f64>], basis: &[Vec<f64>]) -> Vec<Vec<f64>> {
    let mut rows = vec![Vec::new(); vectors.len()];
    for direction in basis {
        for (vector, row) in vectors.iter_mut().zip(&mut rows) {
            let coefficient = dot(direction, vector);
            add_scaled(vector, -coefficient, direction);
            row.push(coefficient);
        }
    }
    rows
}

/// Returns an orthonormal basis of what `vectors` add to `basis`, without parts of `negligible` length.
fn orthonormal(mut vectors: Vec<Vec<f64>>, basis: &[Vec<f64>], negligible: f64) -> Vec<Vec<f64>> {
    // The vectors are nearly orthogonal to the basis, until cancellation magnifies their errors.
    for (earlier, min_length) in [(&[][..], negligible), (basis, 0.5)] {
        project_out(&mut vectors, earlier);
        for mut vector in std::mem::take(&mut vectors) {
            project_out(std::slice::from_mut(&mut vector), &vectors);
            let length = dot(&vector, &vector).sqrt();
            if length > min_length {
                vector.iter_mut().for_each(|value| *value /= length);
                vectors.push(vector);
            }
        }
    }
    vectors
}

/// Returns the eigenvalues, in descending order, and the eigenvectors of the symmetric matrix with this
/// `lower` triangle. It uses the cyclic Jacobi method (Golub and Van Loan, section 8.5).
fn eigenpairs(lower: &[Vec<f64>]) -> Vec<(f64, Vec<f64>)> {
    let size = lower.len();
    let square = |entry: &dyn Fn(usize, usize) -> f64| {
        Vec::from_iter((0..size).map(|i| Vec::from_iter((0..size).map(|j| entry(i, j)))))
    };
    let mut matrix = square(&|i, j| lower[i.max(j)][i.min(j)]);
    let mut vectors = square(&|i, j| f64::from(i == j));
    let negligible = f64::EPSILON * (0..size).map(|i| matrix[i][i]).fold(0.0, f64::max);
    for _ in 0..MAX_SWEEPS {
        for (p, q) in (0..size).flat_map(|p| (p + 1..size).map(move |q| (p, q))) {
            if matrix[p][q].abs() <= negligible {
                continue;
            }
            let ratio = (matrix[q][q] - matrix[p][p]) / (2.0 * matrix[p][q]);
            let tangent = ratio.signum() / (ratio.abs() + (1.0 + ratio * ratio).sqrt());
            let cosine = 1.0 / (1.0 + tangent * tangent).sqrt();
            let rotate = |x: f64, y: f64| (cosine * (x - tangent * y), cosine * (y + tangent * x));
            for rows in [&mut matrix, &mut vectors] {
                let (before, after) = rows.split_at_mut(q);
                for (x, y) in before[p].iter_mut().zip(&mut after[0]) {
                    (*x, *y) = rotate(*x, *y);
                }
            }
            matrix.iter_mut().for_each(|row| (row[p], row[q]) = rotate(row[p], row[q]));
        }
    }
    let mut pairs = Vec::from_iter((0..size).map(|i| matrix[i][i]).zip(vectors));
    pairs.sort_by(|a, b| b.0.total_cmp(&a.0));
    pairs
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of_diagonal(diagonal: &[f64], wanted: usize, max_steps: usize) -> Vec<Vec<f64>> {
        let mut search = Lanczos::new(diagonal.len(), wanted, max_steps);
        while let Some(block) = search.block() {
            let times = |it: &Vec<f64>| it.iter().zip(diagonal).map(|(x, d)| x * d).collect();
            search.step(block.iter().map(times).collect());
        }
        search.into_eigenvectors()
    }

    #[test]
    fn close_eigenvalues_are_told_apart_and_a_distinct_one_needs_few_steps() {
        let mut diagonal = Vec::from_iter((0..500).map(|index| 2.0 - f64::from(index) / 500.0));
        diagonal[0] = 3.0;
        let found = of_diagonal(&diagonal, 5, 200);
        assert_eq!(found.len(), 5);
        assert!(found.iter().enumerate().all(|(index, it)| it[index].abs() > 1.0 - 1e-8));
        assert!(of_diagonal(&diagonal, 5, 9)[0][0].abs() > 1.0 - 1e-8);
    }

    #[test]
    fn a_matrix_has_no_more_eigenvectors_than_its_rank() {
        for (rank, dimension) in [(0, 0), (0, 9), (1, 1), (3, 3), (3, 7), (3, 100)] {
            let diagonal = Vec::from_iter((0..dimension).map(|index| f64::from(index < rank)));
            assert_eq!(of_diagonal(&diagonal, 5, 50).len(), rank);
        }
    }
}
