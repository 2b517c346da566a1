//! Gives the members of a shared task their [`CarrierLimit`]s, with one copy of the site covariates
//! that they have in common.

use std::sync::Arc;

use super::columns::{DirectionColumns, named_by_all};
use crate::linalg::{PackedTriangle, dot};
use crate::{CarrierLimit, Design, NamedCovariate};

/// A member uses the common copy only if 1 - R² of each covariate on those before it is above this.
/// Derived: the regression on the unwhitened covariates then keeps about twelve digits.
const MIN_INDEPENDENT_SHARE: f64 = 1e-4;

impl DirectionColumns {
    /// Returns a limit for each of the designs from which these columns were made.
    pub fn carrier_limits(&self, designs: &[&Design]) -> Vec<CarrierLimit> {
        let all = named_by_all(designs).into_iter().zip(&self.columns).zip(&self.is_common).skip(1);
        let (covariates, columns): (Vec<&NamedCovariate>, Vec<&Vec<f64>>) = all
            .filter_map(|(pair, &is_common)| (is_common && pair.0.is_own).then_some(pair))
            .unzip();
        let row = |sample: usize| columns.iter().map(move |column| column[sample]);
        let rows: Arc<[f64]> = (0..self.columns[0].len()).flat_map(row).collect();
        let limit = |design: &&Design| match are_all_site_covariates(design, &covariates) {
            true => CarrierLimit::over(design.analysed.clone(), rows.clone(), columns.len()),
            false => CarrierLimit::new(&design.analysed, design.site_covariates()),
        };
        designs.iter().map(limit).collect()
    }
}

/// Returns whether `covariates` and the intercept span all of the design's own columns, and are far
/// from collinear.
fn are_all_site_covariates(design: &Design, covariates: &[&NamedCovariate]) -> bool {
    let count = design.site_covariate_count;
    if covariates.len() != count {
        return false;
    }
    let terms = Vec::from_iter(covariates.iter().map(|one| design.coefficients_of(one)));
    let gram =
        PackedTriangle::from_fn(count, |i, j| dot(&terms[i][1..=count], &terms[j][1..=count]));
    let size = |i: usize| gram[(i, i)] + terms[i][0].powi(2) * design.outcome.len() as f64;
    gram.cholesky().is_some_and(|factor| {
        (0..count).all(|i| factor[(i, i)].powi(2) > MIN_INDEPENDENT_SHARE * size(i))
    })
}
