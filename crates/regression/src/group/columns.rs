//! The covariates that all members of a shared task have, as columns over all of a site's samples.
//!
//! Subtracting a combination of a scan's covariates from a genotype does not change its estimate. So
//! one residualised genotype serves every scan that has those covariates.

use super::task::{GroupShape, series};
use crate::design::{Design, NamedCovariate};
use crate::linalg::add_scaled;

/// Two members' values of a standardised covariate are the same if they differ by less than this
/// share of 1 + |value|. Derived: it is well below the rounding of a float32.
pub(super) const MAX_VALUE_DIFFERENCE: f64 = 1e-8;

/// The columns from which the residualised genotype of a [`SharedTask`](crate::SharedTask) is formed.
pub struct DirectionColumns {
    /// The constant 1, and then each covariate that all members name, on the leader's scale. A column
    /// has one value for each sample in the store, which is 0 for a covariate if no member analyses
    /// the sample.
    pub columns: Vec<Vec<f64>>,
    /// Says for each column whether the members agree on its values. They may not, for example if it
    /// holds ranks. A column on which they disagree always gets a coefficient of zero.
    pub is_common: Vec<bool>,
}

impl DirectionColumns {
    /// Recovers the columns from the members' designs, of which the first is the leader's.
    ///
    /// # Panics
    ///
    /// Panics if there are no designs, if one is not [whole](Design::is_whole), or if they have
    /// different numbers of samples.
    pub fn new(designs: &[&Design]) -> Self {
        let wanted = named_by_all(designs);
        let samples = designs[0].analysed.len();
        let mut columns = vec![vec![0.0; samples]; wanted.len()];
        columns[0].fill(1.0);
        let mut is_filled = vec![false; samples];
        for design in designs {
            let new: Vec<_> = places(design).filter(|&(_, sample)| !is_filled[sample]).collect();
            for (column, covariate) in columns.iter_mut().zip(&wanted).skip(1) {
                let terms = design.coefficients_of(covariate);
                for (values, term) in design.columns.iter().zip(terms).filter(|t| t.1 != 0.0) {
                    new.iter().for_each(|&(at, sample)| column[sample] += term * values[at]);
                }
            }
            new.iter().for_each(|&(_, sample)| is_filled[sample] = true);
        }
        // One combination of all columns usually shows at once that a member agrees on each.
        let mixture: Vec<f64> = (0..wanted.len()).map(|j| libm::cbrt(2.0 + j as f64)).collect();
        let mut mixed = vec![0.0; samples];
        columns.iter().zip(&mixture).for_each(|(c, &part)| add_scaled(&mut mixed, part, c));
        let mut is_common = vec![true; wanted.len()];
        for design in &designs[1..] {
            let terms: Vec<_> = wanted.iter().map(|one| design.coefficients_of(one)).collect();
            let mut all = vec![0.0; design.columns.len()];
            terms.iter().zip(&mixture).for_each(|(t, &part)| add_scaled(&mut all, part, t));
            if !gives(design, &all, &mixed) {
                for j in 1..wanted.len() {
                    is_common[j] = is_common[j] && gives(design, &terms[j], &columns[j]);
                }
            }
        }
        Self { columns, is_common }
    }
}

impl GroupShape {
    /// Returns the dimensions of these members, of which the first is the leader. It reads none of
    /// the designs' values.
    ///
    /// # Panics
    ///
    /// Panics if there are no designs.
    pub fn of(designs: &[&Design]) -> Self {
        let mut series_starts = vec![0];
        for (member, design) in designs.iter().enumerate() {
            let length = series::length(design.family, design.column_count());
            series_starts.push(series_starts[member] + length);
        }
        Self {
            leader_columns: designs[0].column_count(),
            direction_columns: named_by_all(designs).len(),
            series_starts,
        }
    }
}

/// Returns the leader's covariates that every member has, starting with the intercept.
pub(super) fn named_by_all<'a>(designs: &[&'a Design]) -> Vec<&'a NamedCovariate> {
    let (intercept, others) = designs[0].covariates.split_first().expect("there is an intercept");
    let all_have = |one: &&NamedCovariate| designs.iter().all(|d| d.namesake(one).is_some());
    [intercept].into_iter().chain(others.iter().filter(all_have)).collect()
}

/// Returns each analysed sample's index in the design, with its index in the store.
pub(super) fn places(design: &Design) -> impl Iterator<Item = (usize, usize)> {
    (0..design.analysed.len()).filter(|&sample| design.analysed[sample]).enumerate()
}

/// Returns whether a combination of the design's columns equals `expected` for all analysed samples.
fn gives(design: &Design, coefficients: &[f64], expected: &[f64]) -> bool {
    let mut values = vec![0.0; design.outcome.len()];
    design.columns.iter().zip(coefficients).for_each(|(c, &b)| add_scaled(&mut values, b, c));
    places(design).all(|(at, sample)| {
        (values[at] - expected[sample]).abs() <= MAX_VALUE_DIFFERENCE * (1.0 + values[at].abs())
    })
}
