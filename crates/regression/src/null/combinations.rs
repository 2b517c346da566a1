//! The part of the shared-covariate test that looks at every combination of the shared columns and
//! the trait. None may be almost all two sites' own, since each could subtract its part and read the
//! other's.
//!
//! Let S be a site's share of the information on those columns, so that the sites' shares add up to
//! the identity I, and let c be the share from which a site counts. The site's vote is the matrix
//! S(S + cI)⁻¹, which is at most I and at most S/c. If the votes add up to [`MIN_VOTES`] times I, then
//! without any two sites 0.4c of every combination is left.

use cofit_core::{Columns, Family, MIN_SITE_SHARE, SecureSum};

use super::null_columns::NullColumns;
use super::sharing::MIN_VOTERS;
use super::{AnalysedData, NullFitError, NullModel, SiteFit, add, concentration};
use crate::linalg::{PackedTriangle, dot, total};

/// The votes that every combination needs. Two sites cannot give more than 2.
const MIN_VOTES: f64 = 2.4;
/// If three sites each give this much in every direction, no matrix is opened.
const AMPLE_VOTE: f64 = 0.85;
/// A matrix of votes is rounded to one part in this many, divided by the root of its dimension.
const VOTE_STEPS: f64 = 16.0;
/// People or a trait are *spread* if three sites have this share each, or more sites as much together.
const SPREAD_SHARE: f64 = 8.0 * MIN_SITE_SHARE;
/// Where they are not spread, a site counts from this part of its own share of them.
const MIN_PART_OF_OWN_SHARE: f64 = 0.1;
/// A smaller share than this is taken for none. Derived: its tenth is far above rounding error.
const MIN_RESOLVED_SHARE: f64 = 1e-7;

/// The shares from which this site counts. Each is `None` if fewer than three sites have any.
///
/// The admission has judged how the people and the trait are spread, and has obtained the consent of
/// any site that they expose. So where they are not spread, the test asks only that the model makes
/// that no worse.
#[derive(Clone, Copy)]
pub(super) struct CountingShares<'a> {
    /// The model without any offset.
    whole: &'a NullModel,
    /// The pooled squares of the standardised trait about each site's mean.
    within_sites: f64,
    by_people: Option<f64>,
    by_trait: Option<f64>,
}

impl<'a> CountingShares<'a> {
    /// Finds them in two rounds.
    pub(super) async fn pool(
        null: &'a NullModel,
        columns: &Columns,
        sum: &mut impl SecureSum,
    ) -> Self {
        let outcome = null.outcome_scale.apply(&columns.of_analysed(&columns.outcome));
        let squares = squares_about_mean(&outcome);
        // An exact total for a binary trait could be solved for each site's number of cases.
        let sent = if null.family.is_binary() { squares.round() } else { squares };
        let all_squares = add(sum, vec![sent]).await[0];
        let of_people = outcome.len() as f64 / f64::from(null.samples);
        let of_trait =
            if all_squares > 0.0 { of_people.min(squares / all_squares) } else { of_people };
        let votes = |share: f64| {
            [(share >= MIN_RESOLVED_SHARE).into(), (8.0 * (share / SPREAD_SHARE).min(1.0)) as i64]
        };
        let totals = sum.sum_i64([votes(of_people), votes(of_trait)].concat()).await;
        let counting = |share: f64, totals: &[i64]| {
            let own = MIN_PART_OF_OWN_SHARE * share.max(MIN_RESOLVED_SHARE);
            let is_spread = totals[1] >= 8 * i64::from(MIN_VOTERS);
            let counting = if is_spread { MIN_SITE_SHARE } else { MIN_SITE_SHARE.min(own) };
            (totals[0] >= MIN_VOTERS.into()).then_some(counting)
        };
        Self {
            whole: null,
            within_sites: all_squares,
            by_people: counting(of_people, &totals[..2]),
            by_trait: counting(of_trait, &totals[2..]),
        }
    }

    /// Tests a model that has been fitted to `data`.
    pub(super) async fn test(
        self,
        null: &NullModel,
        SiteFit { information, logistic }: SiteFit,
        data: &AnalysedData<'_>,
        sum: &mut impl SecureSum,
    ) -> Result<(), NullFitError> {
        let columns = data.columns;
        // The information of a logistic model is where the cases are.
        let counting = match null.family {
            Family::Logistic => self.by_trait.or(self.by_people),
            Family::Linear => self.by_people,
        };
        if let Some(counting) = counting
            && let Some(direction) = unshared_direction(&information, counting, sum).await
        {
            let named = null.basis.covariates_along(&direction).into_iter();
            let covariates = Vec::from_iter(named.map(|at| columns.covariates[at].name.clone()));
            return Err(match covariates.is_empty() {
                true => NullFitError::InterceptNotShared,
                false => NullFitError::NotShared { covariates },
            });
        }
        let Some(counting) = self.by_trait else { return Ok(()) };
        let (share, residuals) = share_with_trait(null, data, logistic);
        if unshared_direction(&share, counting, sum).await.is_some() {
            return Err(NullFitError::TraitNotShared);
        }
        let residuals = match (null.family, residuals) {
            (Family::Logistic, Some(all)) => concentration::scale_logistic(all, null, sum).await,
            (_, scaled) => scaled,
        };
        let Some(residuals) = residuals else { return Ok(()) };
        concentration::test(residuals, self.whole, self.within_sites, columns, sum).await
    }
}

/// Returns this site's share of what the offsets and its own columns leave of the trait. For a linear
/// model that comes with the shared columns, and for a logistic model it is the share of the weights.
/// Also returns the residuals, unless the variants are fitted by Cox regression.
fn share_with_trait(
    null: &NullModel,
    data: &AnalysedData,
    logistic: Option<(f64, Vec<f64>)>,
) -> (PackedTriangle, Option<Vec<f64>>) {
    if let Some((weight, residuals)) = logistic {
        let share = PackedTriangle::from_fn(1, |_, _| weight / null.weight());
        return (share, (!data.columns.has_times()).then_some(residuals));
    }
    let NullColumns { outcome, weights, columns: mut all, own, .. } = NullColumns::new(null, data);
    all.push(outcome);
    (PackedTriangle::gram(&all[own..], &weights), all.pop())
}

/// Returns the sum of squares of `values` about their mean, which is exactly zero for a constant.
pub(crate) fn squares_about_mean(values: &[f64]) -> f64 {
    let shifted = Vec::from_iter(values.iter().map(|value| value - values[0]));
    let mean = total(&shifted) / values.len().max(1) as f64;
    let centred = Vec::from_iter(shifted.iter().map(|value| value - mean));
    dot(&centred, &centred)
}

/// Returns a combination that has too few votes, if there is one. All sites get the same.
async fn unshared_direction(
    share: &PackedTriangle,
    counting: f64,
    sum: &mut impl SecureSum,
) -> Option<Vec<f64>> {
    let dimension = share.dimension();
    let shifted = |by: f64| {
        PackedTriangle::from_fn(dimension, |i, j| share[(i, j)] + by * f64::from(i == j)).cholesky()
    };
    let is_ample = shifted(-counting * AMPLE_VOTE / (1.0 - AMPLE_VOTE)).is_some();
    if dimension == 0 || sum.sum_i64(vec![is_ample.into()]).await[0] >= MIN_VOTERS.into() {
        return None;
    }
    // The vote equals I - c(S + cI)⁻¹. It is rounded, so that a small site's S does not show.
    let steps = VOTE_STEPS * libm::ceil(libm::sqrt(dimension as f64));
    let inverse = shifted(counting).map(|factor| factor.inverse());
    let vote = PackedTriangle::from_fn(dimension, |i, j| {
        let Some(inverse) = &inverse else { return 0.0 };
        let solved: f64 = (i..dimension).map(|k| inverse[(k, i)] * inverse[(k, j)]).sum();
        (f64::from(i == j) - counting * solved).clamp(-1.0, 1.0)
    });
    let mine = vote.packed().iter().map(|entry| (steps * entry).round() as i64);
    let mut votes = sum.sum_i64(mine.collect()).await.into_iter();
    negative_direction(&PackedTriangle::from_fn(dimension, |i, j| {
        votes.next().unwrap_or(0) as f64 / steps - MIN_VOTES * f64::from(i == j)
    }))
}

/// Returns a direction in which a symmetric matrix is not positive, if there is one. The row at which
/// Cholesky's factoring fails gives it.
pub(super) fn negative_direction(matrix: &PackedTriangle) -> Option<Vec<f64>> {
    let dimension = matrix.dimension();
    let mut factor = PackedTriangle::identity(dimension);
    let failed = (0..dimension).find(|&i| {
        let pivot = factor.eliminate_row(matrix, i);
        factor[(i, i)] = if pivot > 0.0 { pivot.sqrt() } else { 1.0 };
        pivot <= 0.0
    })?;
    let mut direction = factor.inverse().row(failed).to_vec();
    direction.resize(dimension, 0.0);
    Some(direction)
}
