//! Expresses the designs of all members of a shared task in one set of columns.
//!
//! Each member whitens its covariates in its own way. A kernel that multiplies by the unwhitened
//! covariates reads one row for all members, and converts each member's sums afterwards.

use super::columns::{DirectionColumns, MAX_VALUE_DIFFERENCE, named_by_all, places};
use crate::design::{Design, NamedCovariate};
use crate::linalg::{PackedTriangle, add_scaled, dot};

/// The largest error in the product of a conversion and its inverse. Derived: the sums that are
/// converted need about six digits.
const MAX_CONVERSION_ERROR: f64 = 1e-9;

/// The covariates that any member has: the [`DirectionColumns`], followed by `others`.
pub struct CovariateUnion {
    /// The covariates that only some members have, or on whose values the members disagree. Each has
    /// one value for each sample in the store.
    pub others: Vec<Vec<f64>>,
    /// For each member and each column of its design, the combination of the union's columns that
    /// equals it for the member's analysed samples. Trailing zeros may be left out.
    pub conversions: Vec<Vec<Vec<f64>>>,
}

impl CovariateUnion {
    /// Finds the union of the designs from which `direction` was made.
    ///
    /// Returns `None` if some design is not a combination of its named covariates, as when it has a
    /// categorical site covariate.
    pub fn new(designs: &[&Design], direction: &DirectionColumns) -> Option<Self> {
        let common = named_by_all(designs);
        let mut others: Vec<(&NamedCovariate, Vec<f64>)> = Vec::new();
        let mut conversions = Vec::new();
        for design in designs {
            let mut definitions = Vec::new();
            for covariate in &design.covariates {
                let is_namesake = |one: &NamedCovariate| {
                    (&one.name, one.is_own) == (&covariate.name, covariate.is_own)
                };
                let column = (common.iter().position(|one| is_namesake(one)))
                    .filter(|&column| direction.is_common[column]);
                if let Some(column) = column {
                    definitions.push((column, design.coefficients_of(common[column])));
                    continue;
                }
                let known = others
                    .iter_mut()
                    .position(|(one, values)| is_namesake(one) && merge(design, one, values));
                let place = known.unwrap_or_else(|| {
                    let mut values = vec![f64::NAN; design.analysed.len()];
                    merge(design, covariate, &mut values);
                    others.push((covariate, values));
                    others.len() - 1
                });
                definitions.push((common.len() + place, design.coefficients_of(others[place].0)));
            }
            conversions.push(invert(&definitions, common.len() + others.len())?);
        }
        let mut others: Vec<Vec<f64>> = others.into_iter().map(|(_, values)| values).collect();
        others.iter_mut().flatten().filter(|value| value.is_nan()).for_each(|value| *value = 0.0);
        Some(Self { others, conversions })
    }
}

/// Copies the design's values of `covariate` into `column`, where NaN stands for a value that is not
/// known yet. Returns false, and changes nothing, if they contradict a known value.
fn merge(design: &Design, covariate: &NamedCovariate, column: &mut [f64]) -> bool {
    let mut values = vec![0.0; design.outcome.len()];
    for (source, term) in design.columns.iter().zip(design.coefficients_of(covariate)) {
        add_scaled(&mut values, term, source);
    }
    let differs = |(at, sample): (usize, usize)| {
        (values[at] - column[sample]).abs() > MAX_VALUE_DIFFERENCE * (1.0 + values[at].abs())
    };
    let agrees = !places(design).any(differs);
    if agrees {
        places(design).for_each(|(at, sample)| column[sample] = values[at]);
    }
    agrees
}

/// Takes some of the union's columns as combinations of a design's, and returns the design's columns
/// as combinations of the union's. It uses the normal equations, since there may be more of the former.
fn invert(definitions: &[(usize, Vec<f64>)], union_columns: usize) -> Option<Vec<Vec<f64>>> {
    let rank = definitions.first()?.1.len();
    let gram = PackedTriangle::from_fn(rank, |i, j| {
        definitions.iter().map(|(_, terms)| terms[i] * terms[j]).sum()
    });
    let root = gram.cholesky()?.inverse();
    let mut inverse = vec![vec![0.0; union_columns]; rank];
    let mut products = vec![vec![0.0; rank]; rank];
    for (column, terms) in definitions {
        for (i, part) in root.squared_times(terms).into_iter().enumerate() {
            inverse[i][*column] += part;
            add_scaled(&mut products[i], part, terms);
        }
    }
    // The design's constant may be far from whitened, so errors are measured in each column's scale.
    let scales: Vec<f64> = (0..rank).map(|j| gram[(j, j)].sqrt()).collect();
    let is_exact = products.iter_mut().enumerate().all(|(i, row)| {
        row[i] -= 1.0;
        row.iter_mut().zip(&scales).for_each(|(error, scale)| *error *= scales[i] / scale);
        dot(row, row).sqrt() < MAX_CONVERSION_ERROR
    });
    is_exact.then_some(inverse)
}
