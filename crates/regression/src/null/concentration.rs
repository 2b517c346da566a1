//! Tests whether a model concentrates the trait in one person or at one site.
//!
//! The admission's outlier and share checks see the trait itself, but a row is a sum over its residuals. If the
//! covariates nearly determine the trait, one mistyped value or one site's rounding can be most of those. What
//! the admission has allowed stays allowed, as long as the model does not make it much worse.

use cofit_core::shares::{MAX_ODDS, MAX_VARIANCE_SHARE, Share};
use cofit_core::{Columns, SecureSum};

use super::combinations::squares_about_mean;
use super::{NullFitError, NullModel, add};
use crate::linalg::{dot, total};

/// Beyond those checks' limits, a model may multiply a person's share or a site's odds by this. Chosen, so that
/// ordinary covariates do not tip a trait that is just within them.
const MAX_GROWTH: f64 = 1.5;
/// A logistic model is tested only if its weights add up to less than this. Derived: nobody fails unless the
/// squared residuals add up to under 4, and this is ten times the weight at which they are expected to.
const MAX_TESTED_WEIGHT: f64 = 40.0;
/// A site rounds those squares to a multiple of this. An exact total could be solved for its number of cases.
const SQUARES_STEP: f64 = 0.125;

/// Scales a logistic model's `residuals` for [`test()`], in one round. Returns `None` without a round if the
/// model explains too little of the trait to fail.
pub(super) async fn scale_logistic(
    mut residuals: Vec<f64>,
    null: &NullModel,
    sum: &mut impl SecureSum,
) -> Option<Vec<f64>> {
    if null.weight() >= MAX_TESTED_WEIGHT || null.trait_squares_per_residual() <= MAX_GROWTH {
        return None;
    }
    let mine = (dot(&residuals, &residuals) / SQUARES_STEP).round() * SQUARES_STEP;
    let length = add(sum, vec![mine]).await[0].max(SQUARES_STEP).sqrt();
    residuals.iter_mut().for_each(|residual| *residual /= length);
    Some(residuals)
}

/// Applies the test in one round, which counts the sites that fail it.
///
/// `residuals` have a pooled sum of squares of 1, or about 1 in a logistic model. `whole` is the model
/// without any offset, and `within_sites` the pooled squares of its standardised trait about each site's mean.
pub(super) async fn test(
    residuals: Vec<f64>,
    whole: &NullModel,
    within_sites: f64,
    columns: &Columns,
    sum: &mut impl SecureSum,
) -> Result<(), NullFitError> {
    let raw = whole.outcome_scale.apply(&columns.of_analysed(&columns.outcome));
    let (mean, variation) = match whole.site_intercepts {
        true => (total(&raw) / raw.len() as f64, within_sites),
        false => (0.0, whole.standardised_squares()),
    };
    let shows_person = residuals.iter().zip(&raw).any(|(residual, value)| {
        let before = (value - mean).powi(2) / variation;
        residual * residual > MAX_VARIANCE_SHARE.max(MAX_GROWTH * before)
    });
    let (before, now) = (squares_about_mean(&raw), dot(&residuals, &residuals));
    let others = within_sites - before;
    // Without an exact total, a logistic model's sites are left to the test of each variant's shares.
    let shows_site = whole.family.is_quantitative()
        && Share::of(before, others) != Share::Dominant
        && now > MAX_ODDS.max(MAX_GROWTH * before / others) * (1.0 - now);
    drop((raw, residuals));
    match sum.sum_i64(vec![(shows_person || shows_site).into()]).await[..] {
        [0] => Ok(()),
        _ => Err(NullFitError::TraitNotShared),
    }
}
