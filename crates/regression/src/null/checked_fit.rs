//! Fits the logistic null model, and proves that the result is a maximum before any variant uses it.
//!
//! If one more Newton-Raphson step would change nobody's log odds by as much as 1, that step gives
//! the certificate of a maximum that [`search`] describes. No change exceeds the Newton decrement
//! times the length of the whitened columns, so nearly every fit proves itself. The others need the
//! search.

use std::borrow::Cow;

use cofit_core::{Columns, SecureSum};

use super::basis::Basis;
use super::codes::{FewestCodes, MAX_FITTED_RATIO, MIN_VAST_RATIO, vast_covariates};
use super::leverage::LeverageMoments;
use super::newton::{self, MAX_SQUARED_LENGTH, Steps};
use super::null_columns::NullColumns;
use super::search::{Effort, Finding, search};
use super::sharing::{are_too_few, votes};
use super::{AnalysedData, NullFitError, NullModel, SiteFit, add, separation};
use crate::linalg::{dot, total};
use crate::logistic::LogisticTerms;

/// The largest squared Newton decrement, for the shared columns and for each site's own, at the point
/// from which the variants' fits start. Derived: with [`MAX_SQUARED_LENGTH`], a step changes no log
/// odds by more than 0.02.
const MAX_SQUARED_DECREMENT: f64 = 1e-12;

/// Fits `null`, and returns what that leaves at this site.
pub(super) async fn fit_logistic(
    null: &mut NullModel,
    data: &AnalysedData<'_>,
    columns: &Columns,
    sum: &mut impl SecureSum,
) -> Result<SiteFit, NullFitError> {
    let unfitted = null.clone();
    if let Some(share) = fit_and_check(null, data, Steps::Whole, sum).await {
        return Ok(share);
    }
    *null = unfitted;
    let basis = null.basis.clone();
    let fitted = search_and_fit(null, data, columns, sum).await;
    let max_ratio = if fitted.is_ok() { MAX_FITTED_RATIO } else { MIN_VAST_RATIO };
    let covariates = vast_covariates(max_ratio, &basis, data, columns, sum).await;
    if covariates.is_empty() { fitted } else { Err(NullFitError::VastValue { covariates }) }
}

/// Fits `null` if a search proves that the likelihood has a maximum.
async fn search_and_fit(
    null: &mut NullModel,
    data: &AnalysedData<'_>,
    columns: &Columns,
    sum: &mut impl SecureSum,
) -> Result<SiteFit, NullFitError> {
    let (all, rate) = (null.basis.clone(), null.outcome_scale.centre);
    if null.offset.is_none()
        && let Some(explained) = separation_without_codes(&all, rate, data, columns, sum).await
    {
        return Err(explained);
    }
    // Whatever separates people without one of the covariates also does so with it. That helps if the
    // covariate has a code for missing values.
    let fewer = Vec::from_iter(all.covariates().map(|place| (Effort::Careful, Some(place))));
    for (effort, left_out) in [vec![(Effort::Usual, None), (Effort::Careful, None)], fewer].concat()
    {
        let basis = left_out.map_or_else(|| all.clone(), |place| all.without(&[place]));
        match search(data, basis, rate, effort, sum).await {
            Finding::Maximum if left_out.is_none() => {
                let share = fit_and_check(null, data, Steps::Limited, sum).await;
                return share.ok_or(NullFitError::Inaccurate);
            }
            // Offsets change nobody's separation, and the fit without them has found a maximum.
            Finding::Separated(_) if null.offset.is_some() => break,
            Finding::Separated(direction) => {
                match separation::explain(direction, columns, sum).await {
                    NullFitError::Inaccurate => {}
                    explained => return Err(explained),
                }
            }
            Finding::Maximum | Finding::Undecided => {}
        }
    }
    Err(NullFitError::Inaccurate)
}

/// Returns a separation that does without some shared covariates that have extreme values, and without
/// as many as it can. Whoever else is separated is found by the next fit.
async fn separation_without_codes(
    all: &Basis,
    rate: f64,
    data: &AnalysedData<'_>,
    columns: &Columns,
    sum: &mut impl SecureSum,
) -> Option<NullFitError> {
    let mut fewest = FewestCodes::of_shared(all, data, sum).await;
    while let Some(left_out) = fewest.next_trial() {
        if let Some(explained) = explained(all.without(&left_out), rate, data, columns, sum).await {
            fewest.found(explained, left_out);
        }
    }
    let (mut best, mut left_out) = fewest.best()?;
    // The next fit is refused if this leaves a covariate to one or two sites, even if a coded one would
    // then separate everybody who has it. So coded covariates are put back. If they then vary at no site,
    // a trace of them has moved nobody who stays, and the direction is as sound as the first.
    let (places, mut put_back) = (Vec::from_iter(all.covariates()), Vec::new());
    'widen: while !left_out.is_empty() {
        let voters = places.iter().zip(voters_after(&best, &places, columns, sum).await);
        let mut few = Vec::from_iter(voters.filter(|it| are_too_few(it.1)).map(|it| *it.0));
        if few.is_empty() {
            break;
        }
        few.retain(|place| left_out.contains(place));
        let singly = left_out.iter().map(|&place| vec![place]);
        let trials = if few.is_empty() { singly.collect() } else { vec![few] };
        for trial in trials {
            let rest = Vec::from_iter(left_out.iter().copied().filter(|it| !trial.contains(it)));
            let back = [put_back.clone(), trial].concat();
            if let Some(wider @ NullFitError::Separated(_)) =
                explained(all.without(&rest), rate, data, columns, sum).await
                && voters_after(&wider, &back, columns, sum).await.iter().all(|&it| it == 0.0)
            {
                (best, left_out, put_back) = (wider, rest, back);
                continue 'widen;
            }
        }
        break;
    }
    Some(best)
}

/// Returns the separation that a careful search finds in `basis`, if every site confirms it.
async fn explained(
    basis: Basis,
    rate: f64,
    data: &AnalysedData<'_>,
    columns: &Columns,
    sum: &mut impl SecureSum,
) -> Option<NullFitError> {
    let Finding::Separated(direction) = search(data, basis, rate, Effort::Careful, sum).await
    else {
        return None;
    };
    Some(separation::explain(direction, columns, sum).await)
        .filter(|explained| *explained != NullFitError::Inaccurate)
}

/// Counts the voters of the covariates at `places`, among the people whom `explained` leaves. The list
/// is empty if it leaves nobody.
async fn voters_after(
    explained: &NullFitError,
    places: &[usize],
    columns: &Columns,
    sum: &mut impl SecureSum,
) -> Vec<f64> {
    let NullFitError::Separated(separation) = explained else { return Vec::new() };
    let mut rest = columns.clone();
    separation.leave_out(&mut rest);
    let covariates = places.iter().map(|&place| Cow::Borrowed(&rest.covariates[place]));
    let mine = votes(&AnalysedData::of(&rest, None), &Vec::from_iter(covariates));
    let mine = mine.into_iter().map(f64::from).collect();
    drop(rest);
    add(sum, mine).await
}

/// Fits `null`, and checks the design that each site computes from it. After [`Steps::Whole`], the
/// check includes that a maximum exists.
async fn fit_and_check(
    null: &mut NullModel,
    data: &AnalysedData<'_>,
    steps: Steps,
    sum: &mut impl SecureSum,
) -> Option<SiteFit> {
    if !newton::fit_logistic(null, data, steps, sum).await {
        return None;
    }
    let at_null = NullColumns::new(null, data);
    let residuals = LogisticTerms::of_all(&at_null.predictor, &data.outcome).1;
    let (own, shared) = at_null.columns.split_at(at_null.own);
    // The own intercept comes first, and is the only column that is not whitened.
    let (mut own_decrement, mut own_length) = (0.0, 0.0);
    for (place, column) in own.iter().enumerate().filter(|_| !residuals.is_empty()) {
        let weight = if place == 0 { total(&at_null.weights) } else { 1.0 };
        let score = dot(column, &residuals);
        own_decrement += score * score / weight;
        own_length += dot(column, column) / weight;
    }
    let is_own_proved = own_length <= MAX_SQUARED_LENGTH && own.len() >= data.own.rank();
    let is_own_sound =
        own_decrement <= MAX_SQUARED_DECREMENT && (is_own_proved || steps == Steps::Limited);
    let mut mine = vec![f64::from(!is_own_sound)];
    mine.extend(shared.iter().map(|column| dot(column, column)));
    mine.extend(shared.iter().map(|column| dot(column, &residuals)));
    let (leverages, share) = (LeverageMoments::contribution(&at_null), at_null.information_share());
    let logistic = Some((total(&at_null.weights), residuals));
    drop(at_null);

    let totals = add(sum, mine).await;
    let (squares, score) = totals[1..].split_at(null.coefficients.len());
    let is_proved = total(squares) <= MAX_SQUARED_LENGTH || steps == Steps::Limited;
    if !(totals[0] == 0.0 && dot(score, score) <= MAX_SQUARED_DECREMENT && is_proved) {
        return None;
    }
    null.lengths = squares.iter().map(|square| square.sqrt()).collect();
    null.leverage = LeverageMoments::pooled(leverages, sum).await;
    null.shortcuts = null.leverage.suits_shortcuts();
    Some(SiteFit { information: share, logistic })
}
