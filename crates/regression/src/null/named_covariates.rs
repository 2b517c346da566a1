//! Writes each of a scan's covariates as a combination of its design's columns.

use cofit_core::{Columns, SiteValues};

use super::NullModel;
use super::basis::ColumnScale;
use crate::design::{Design, NamedCovariate};
use crate::linalg::{dot, total};

/// Returns the intercept, the numeric site covariates and the shared covariates that were kept.
pub(super) fn list(null: &NullModel, columns: &Columns, design: &Design) -> Vec<NamedCovariate> {
    let weights = design.null_weights();
    let own = &design.columns[..design.own_column_count()];
    // The own columns are orthogonal to all others, and all but the constant have length 1.
    let on_own_columns = |mut values: Vec<f64>| {
        values.iter_mut().zip(&weights).for_each(|(value, weight)| *value *= weight);
        let mut terms: Vec<f64> = own.iter().map(|column| dot(column, &values)).collect();
        if let Some(first) = terms.first_mut() {
            *first *= design.constant_leverage(total(&weights));
        }
        terms
    };
    let named = |name: &str, is_own, scale: ColumnScale, mut coefficients: Vec<f64>| {
        coefficients.resize(design.columns.len(), 0.0);
        let ColumnScale { centre, spread } = scale;
        NamedCovariate { name: name.into(), is_own, centre, spread, coefficients }
    };
    let unscaled = ColumnScale { centre: 0.0, spread: 1.0 };
    let mut all =
        Vec::from_iter(null.site_intercepts.then(|| named("", true, unscaled, vec![1.0])));
    for covariate in &columns.site_covariates {
        let SiteValues::Numbers(values) = &covariate.values else { continue };
        let values = columns.of_analysed(values);
        let count = values.len() as f64;
        let centre = total(&values) / count;
        let spread = values.iter().map(|value| (value - centre).abs()).sum::<f64>() / count;
        if spread > 0.0 && null.site_intercepts {
            let scale = ColumnScale { centre, spread };
            all.push(named(&covariate.name, true, scale, on_own_columns(scale.apply(&values))));
        }
    }
    for (source, on_shared_columns) in null.basis.sources_as_combinations() {
        all.push(match source {
            None => named("", false, unscaled, on_shared_columns),
            Some((place, scale)) => {
                let covariate = &columns.covariates[place];
                let own = on_own_columns(scale.apply(&columns.of_analysed(&covariate.values)));
                named(&covariate.name, false, scale, [own, on_shared_columns].concat())
            }
        });
    }
    all
}
