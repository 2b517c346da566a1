//! Cholesky's method on Gram matrices that may be singular.

use super::Matrix;

#[derive(Clone, Copy)]
pub(crate) enum Order {
    /// Tells which columns are explained by those before them.
    AsGiven,
    /// Finds the rank reliably.
    LargestFirst,
}

pub(crate) struct Elimination {
    /// Combinations of the columns that are orthonormal.
    pub basis: Matrix,
    /// `factor factor'` is the Gram matrix, less what was left over.
    pub factor: Matrix,
    /// The columns that each added a direction.
    pub pivots: Vec<usize>,
    /// Column `j` is the combination that is left of column `j` after the pivots before it.
    pub remainders: Matrix,
    /// Their squared lengths.
    pub leftovers: Vec<f64>,
}

/// Orthonormalises columns, passing over any with no more than `floor` of its `scale` left.
pub(crate) fn eliminate(gram: &Matrix, scale: &[f64], floor: f64, order: Order) -> Elimination {
    let size = gram.rows();
    let mut left = gram.clone();
    let mut remainders = Matrix::identity(size);
    let (mut basis, mut factor) = (Matrix::empty(size), Matrix::empty(size));
    let mut waiting: Vec<usize> = (0..size).collect();
    let mut pivots = Vec::new();
    loop {
        let part = |j: usize| left[(j, j)] / scale[j];
        let mut fit = waiting.iter().copied().filter(|&j| scale[j] > 0.0 && part(j) > floor);
        let next = match order {
            Order::AsGiven => fit.next(),
            Order::LargestFirst => fit.max_by(|&a, &b| part(a).total_cmp(&part(b))),
        };
        let Some(pivot) = next else { break };
        let length = left[(pivot, pivot)].sqrt();
        let mut along = vec![0.0; size];
        waiting.iter().for_each(|&j| along[j] = left[(j, pivot)] / length);
        let unit: Vec<f64> = remainders.column(pivot).iter().map(|c| c / length).collect();
        waiting.retain(|&j| j != pivot);
        for &j in &waiting {
            left.add_to_column(j, -along[j], &along);
            remainders.add_to_column(j, -along[j], &unit);
        }
        basis.push_column(&unit);
        factor.push_column(&along);
        pivots.push(pivot);
    }
    Elimination { basis, factor, pivots, remainders, leftovers: left.diagonal() }
}

/// Whether a symmetric matrix is positive definite.
pub(crate) fn is_positive(matrix: &Matrix) -> bool {
    let mut left = matrix.clone();
    (0..matrix.rows()).all(|k| {
        let column = left.column(k).to_vec();
        (k + 1..column.len()).for_each(|j| left.add_to_column(j, -column[j] / column[k], &column));
        column[k] > 0.0
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dependent_column_is_left_over_with_its_relation() {
        let columns = [[1.0, 1.0, 1.0], [0.0, 1.0, 5.0], [2.0, 1.0, -3.0], [0.0, 0.0, 1.0]];
        let gram = Matrix::identity(3).in_basis(&Matrix::from_fn(3, 4, |i, j| columns[j][i]));
        let found = eliminate(&gram, &gram.diagonal(), 1e-10, Order::AsGiven);
        assert_eq!(found.pivots, [0, 1, 3]);
        let mut relation = found.remainders.column(2).iter().zip([-2.0, 1.0, 1.0, 0.0]);
        assert!(relation.all(|(found, expected)| (found - expected).abs() < 1e-12));
        assert!(gram.in_basis(&found.basis).plus(-1.0, &Matrix::identity(3)).stretch() < 1e-20);
        assert!(is_positive(&gram.plus(1e-6, &Matrix::identity(4))));
        assert!(!is_positive(&gram.plus(-1e-6, &Matrix::identity(4))));
    }
}
