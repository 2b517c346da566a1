//! Eliminates a site's own columns from a system of normal equations, by a Schur complement.
//!
//! A site's *own columns* are its intercept and its site covariates, which are zero at every other
//! site. So each site can eliminate them alone, and send a system in the shared columns whose shape
//! says nothing about them. The sum of these systems gives the shared coefficients of the pooled
//! fit, from which each site recovers its own.

use crate::linalg::{PackedTriangle, add_scaled, dot};

/// A pivot below this share of its diagonal entry is mostly rounding error. Derived: it leaves
/// three digits.
const MIN_PIVOT_SHARE: f64 = 1e-13;

/// A symmetric matrix whose first columns are a site's own, factored as far as those columns.
#[derive(Clone)]
pub(crate) struct Elimination {
    /// The first `own` columns are those of the Cholesky factor, and the others hold the Schur
    /// complement. A singular column has an infinite pivot, which fixes its coefficient at zero.
    factor: PackedTriangle,
    own: usize,
}

impl Elimination {
    /// Eliminates the first `own` columns of `matrix`.
    pub(crate) fn new(matrix: PackedTriangle, own: usize) -> Self {
        Self::with_min_pivot_share(matrix, own, MIN_PIVOT_SHARE)
    }

    /// Is like [`Self::new`], but a column is singular if the columns before it leave less than
    /// `min_share` of its diagonal entry.
    pub(crate) fn with_min_pivot_share(matrix: PackedTriangle, own: usize, min_share: f64) -> Self {
        Self::with_min_pivots(matrix, own, |_, entry| min_share * entry)
    }

    /// Is like [`Self::new`], but `min_pivot` gives each own column's limit, from its index and diagonal entry.
    pub(crate) fn with_min_pivots(
        matrix: PackedTriangle,
        own: usize,
        min_pivot: impl Fn(usize, f64) -> f64,
    ) -> Self {
        let mut factor = matrix;
        for i in 0..if own == 0 { 0 } else { factor.dimension() } {
            for j in 0..=i {
                let (entry, known) = (factor[(i, j)], j.min(own));
                let rest = entry - dot(&factor.row(i)[..known], &factor.row(j)[..known]);
                factor[(i, j)] = if j >= own {
                    rest
                } else if j < i {
                    rest / factor[(j, j)]
                } else if rest > min_pivot(i, entry).max(1e-200) {
                    rest.sqrt()
                } else {
                    f64::INFINITY
                };
            }
        }
        Self { factor, own }
    }

    /// Returns the number of own columns.
    pub(crate) fn own(&self) -> usize {
        self.own
    }

    /// Returns whether an own column is a combination of those before it.
    pub(crate) fn is_singular(&self, column: usize) -> bool {
        self.factor[(column, column)].is_infinite()
    }

    /// Returns the log determinant of the own columns' block. It is infinite if one is singular.
    pub(crate) fn log_determinant(&self) -> f64 {
        (0..self.own).map(|j| 2.0 * libm::log(self.factor[(j, j)])).sum()
    }

    /// Returns the log determinant of the block of those own columns that are not singular.
    pub(crate) fn log_pseudo_determinant(&self) -> f64 {
        let regular = (0..self.own).filter(|&j| !self.is_singular(j));
        regular.map(|j| 2.0 * libm::log(self.factor[(j, j)])).sum()
    }

    /// Returns the matrix of the shared columns after the own ones are regressed out of them.
    pub(crate) fn schur_complement(&self) -> PackedTriangle {
        let shared = self.factor.dimension() - self.own;
        PackedTriangle::from_fn(shared, |i, j| self.factor[(self.own + i, self.own + j)])
    }

    /// Splits a right-hand side, such as a score, by forward substitution.
    ///
    /// The first part is the own columns' entries, whitened, and stays at the site. The second is
    /// the right-hand side that goes with the Schur complement.
    pub(crate) fn split(&self, vector: &[f64]) -> (Vec<f64>, Vec<f64>) {
        let mut own = Vec::with_capacity(self.own);
        for (i, entry) in vector.iter().enumerate().take(self.own) {
            own.push((entry - dot(self.factor.row(i), &own)) / self.factor[(i, i)]);
        }
        let shared = vector.iter().enumerate().skip(self.own);
        let shared = shared.map(|(i, entry)| entry - dot(self.factor.row(i), &own)).collect();
        (own, shared)
    }

    /// Returns all of this site's coefficients, by back substitution from the shared ones.
    ///
    /// `own` is the first part that [`Self::split`] gave. Entries that either vector lacks are zero.
    pub(crate) fn solve(&self, own: &[f64], shared: &[f64]) -> Vec<f64> {
        let mut all = vec![0.0; self.factor.dimension()];
        all[..own.len()].copy_from_slice(own);
        all[self.own..][..shared.len()].copy_from_slice(shared);
        for i in (0..all.len()).rev() {
            if i < self.own {
                all[i] /= self.factor[(i, i)];
            }
            let coefficient = all[i];
            if coefficient != 0.0 {
                add_scaled(&mut all[..i.min(self.own)], -coefficient, self.factor.row(i));
            }
        }
        all
    }

    /// Returns this site's part of the inverse Cholesky factor of the whole pooled matrix, given
    /// the inverse factor of the summed Schur complements.
    pub(crate) fn inverse_factor(&self, shared: &PackedTriangle) -> PackedTriangle {
        let mut row = Vec::new();
        PackedTriangle::from_fn(self.factor.dimension(), |i, j| {
            if j == 0 && i < self.own {
                row = self.solve(&(0..=i).map(|k| f64::from(k == i)).collect::<Vec<_>>(), &[]);
            } else if j == 0 {
                row = self.solve(&[], shared.row(i - self.own));
            }
            row[j]
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eliminating_any_number_of_columns_gives_the_same_solution() {
        let matrix = PackedTriangle::try_from(vec![4.0, 2.0, 10.0, -2.0, 2.0, 6.0]).unwrap();
        let whole = matrix.cholesky().unwrap().inverse();
        let is_near = |a: &[f64], b: &[f64]| a.iter().zip(b).all(|(a, b)| (a - b).abs() < 1e-14);
        for own in 0..=3 {
            let elimination = Elimination::new(matrix.clone(), own);
            let root = elimination.schur_complement().cholesky().unwrap().inverse();
            let (mine, shared) = elimination.split(&[2.0, 28.0, 20.0]);
            let solution = elimination.solve(&mine, &root.squared_times(&shared));
            assert!(is_near(&solution, &[1.0, 2.0, 3.0]));
            assert!(is_near(elimination.inverse_factor(&root).packed(), whole.packed()));
        }
    }

    #[test]
    fn a_singular_column_gets_no_coefficient() {
        let elimination = Elimination::new(vec![1.0, 2.0, 4.0].try_into().unwrap(), 2);
        assert!(elimination.is_singular(1) && !elimination.is_singular(0));
        assert_eq!(elimination.solve(&elimination.split(&[3.0, 6.0]).0, &[]), [3.0, 0.0]);
    }
}
