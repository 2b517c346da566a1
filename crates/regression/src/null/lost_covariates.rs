//! Finds covariates that count as collinear only because of a code for missing values.
//!
//! If the same people have -9999 in two principal components, the code makes up nearly all of both
//! variances, and the second is dropped. Everybody else would then lack its adjustment. A column that
//! truly follows from the others does so in every subset of the people, so one that varies freely among
//! those without the code was dropped by mistake.

use cofit_core::{Columns, SecureSum, SiteValues};

use super::basis::Basis;
use super::codes::without_site_covariates;
use super::own_columns::{OwnColumns, largest, standardise};
use super::{AnalysedData, NullFitError, add};
use crate::linalg::{add_scaled, dot};

/// The size of the smallest code that is looked for. It keeps dosages, indicators and percentages out.
const MIN_CODE: f64 = 101.0;
/// A code is over this many times the size of the next smaller value. Derived: it takes some 300,000
/// standard deviations to make a column collinear.
const MIN_CODE_RATIO: f64 = 100.0;
/// A column varies freely if its 1 - R² is above this. The margin to the definition of collinearity is
/// for a total that was rounded apart from its terms.
const MIN_FREE_SHARE: f64 = 1e-4;
/// Differences below this share of a column's largest value are rounding error.
const MIN_RELATIVE_SPREAD: f64 = 1e-14;

/// Fails if a covariate was dropped, from `basis` or from a site's own columns, only because of a code.
///
/// It takes no round if the model has neither site covariates nor dropped ones, and a second round only
/// if a dropped shared covariate has what may be a code.
pub(super) async fn check(
    basis: &Basis,
    data: &AnalysedData<'_>,
    columns: &Columns,
    sum: &mut impl SecureSum,
) -> Result<(), NullFitError> {
    let kept = Vec::from_iter(basis.covariates());
    let shared = columns.covariates.iter().enumerate().filter(|(place, _)| !kept.contains(place));
    let shared = Vec::from_iter(shared.map(|(_, column)| column));
    if shared.is_empty() && columns.site_covariates.is_empty() {
        return Ok(());
    }
    let is_coded = |values: &[f64]| has_code(&columns.of_analysed(values));
    let is_own_lost = |place: usize| match &columns.site_covariates[place].values {
        SiteValues::Numbers(values) if data.own.dropped.contains(&place) => {
            is_coded(values) && is_free_below_a_code(values, &[], data, columns)
        }
        _ => false,
    };
    let mine = shared.iter().map(|column| is_coded(&column.values));
    let mine = mine.chain((0..columns.site_covariates.len()).map(is_own_lost));
    let mut sites = add(sum, mine.map(f64::from).collect()).await;
    // One site can have only the code in a shared covariate, and another the values.
    if sites[..shared.len()].iter().any(|&coded| coded > 0.0) {
        let mine = shared.iter().zip(&sites).map(|(column, &coded)| {
            f64::from(coded > 0.0 && is_free_below_a_code(&column.values, &kept, data, columns))
        });
        let free = add(sum, mine.collect()).await;
        sites[..shared.len()].copy_from_slice(&free);
    }
    let names = shared.iter().map(|column| &column.name);
    let names = names.chain(columns.site_covariates.iter().map(|column| &column.name));
    let lost = names.zip(sites).filter(|&(_, sites)| sites > 0.0);
    let covariates = Vec::from_iter(lost.map(|(name, _)| name.clone()));
    if covariates.is_empty() { Ok(()) } else { Err(NullFitError::LostToCode { covariates }) }
}

/// Returns the sizes of the values that may be codes, because they are far larger than the next smaller.
fn code_sizes(values: &[f64]) -> Vec<f64> {
    let mut sizes = Vec::from_iter(values.iter().map(|value| value.abs()));
    sizes.sort_unstable_by(f64::total_cmp);
    let gaps =
        sizes.windows(2).filter(|two| two[1] >= MIN_CODE && two[1] > MIN_CODE_RATIO * two[0]);
    gaps.map(|two| two[1]).collect()
}

/// Says whether some of `values` may be codes, or all of them the same one.
fn has_code(values: &[f64]) -> bool {
    let is_all = |first: &f64| first.abs() >= MIN_CODE && values.iter().all(|value| value == first);
    values.first().is_some_and(is_all) || !code_sizes(values).is_empty()
}

/// Says whether a column varies freely among all this site's people, or among those below a code, beside
/// the site's own columns and the shared covariates at the places `others`.
fn is_free_below_a_code(
    values: &[f64],
    others: &[usize],
    data: &AnalysedData<'_>,
    columns: &Columns,
) -> bool {
    let analysed = columns.of_analysed(values);
    let noise = MIN_RELATIVE_SPREAD * largest(&analysed);
    code_sizes(&analysed).into_iter().chain([f64::INFINITY]).any(|code| {
        let mut fewer = without_site_covariates(columns, &data.own.dropped);
        fewer.site_intercepts = true;
        fewer.analysed.iter_mut().zip(values).for_each(|(is, value)| *is &= value.abs() < code);
        let values = fewer.of_analysed(values);
        values.iter().any(|value| (value - values[0]).abs() > noise)
            && free_share(values, others, &fewer) > MIN_FREE_SHARE
    })
}

/// Returns the 1 - R² of the analysed people's `values` on the own columns and the shared `others`.
fn free_share(values: Vec<f64>, others: &[usize], columns: &Columns) -> f64 {
    let own = OwnColumns::of(columns);
    let own = own.unweighted();
    let others = others.iter().map(|&place| columns.of_analysed(&columns.covariates[place].values));
    let (mut orthonormal, mut share) = (Vec::<Vec<f64>>::new(), 0.0);
    for mut column in others.chain([values]) {
        let variation = standardise(&mut column);
        // The second pass removes the rounding error of the first.
        for _ in 0..2 {
            own.residualise(&mut column);
            for earlier in &orthonormal {
                let part = dot(earlier, &column);
                add_scaled(&mut column, -part, earlier);
            }
        }
        let left = dot(&column, &column);
        share = left / variation.max(f64::MIN_POSITIVE);
        if share > MIN_RELATIVE_SPREAD * MIN_RELATIVE_SPREAD {
            orthonormal.push(column.iter().map(|value| value / left.sqrt()).collect());
        }
    }
    share
}
