//! The shared-covariate test, which keeps a total from being one site's own sum.
//!
//! A variant's total with a shared column is a sum over the sites at which that column is not
//! aliased with their own columns. These are the column's *voters*. The test has three parts:
//!
//! 1. A column or an offset must have no voters, or at least [`MIN_VOTERS`].
//! 2. No site may hold nearly all the information on any combination of the shared columns, and
//!    no two sites on any combination of those and the trait (see `combinations.rs`).
//! 3. A variant is withheld unless [`MIN_VOTERS`] of each column's voters count in its gate, and as
//!    many of each set that [`further_votes`], [`Formulas`] and [`offset_voters`] give. That part is in `batch/voters.rs`.

use std::borrow::Cow;

use cofit_core::shares::{compare_weights, rounded};
use cofit_core::{Columns, Covariate, Digest, DisclosureThresholds, Family, SecureSum};

use super::basis::ColumnScale;
use super::combinations::{CountingShares, negative_direction, squares_about_mean};
use super::formulas::Formulas;
use super::own_columns::standardise;
use super::{AnalysedData, NullFitError, NullModel, add, fit_with};
use crate::MIN_INDEPENDENT_SHARE;
use crate::linalg::{PackedTriangle, add_scaled, dot, total};
use crate::shares::vote;

/// The fewest sites that a total may be a sum over. With two, each could subtract its own part.
pub(crate) const MIN_VOTERS: u32 = 3;
/// The largest share of the information on any combination of the shared columns that one site may
/// hold. The value is part of the disclosure rules.
pub(crate) const MAX_INFORMATION_SHARE: f64 = 0.99;
/// Differences below this share of a column's values are taken for rounding error. Derived: it is
/// a few thousand units in the last place.
const MIN_RELATIVE_VARIATION: f64 = 1e-12;
/// A site has a material part of a column if its variance there is this share of the pooled one. In a
/// unit that is 30 times too large it has not.
pub(super) const MIN_MATERIAL_VARIANCE: f64 = 1e-3;
/// From this place on, a set has the sites at which an offset's variance is above [`variance_limit`].
const FIRST_VARIANCE_PLACE: usize = 1 << 20;
/// The number of such limits on either side of one.
const VARIANCE_STEPS: f64 = 256.0;
/// From this place on, a set is that of a label of [`Formulas`].
const FIRST_FORMULA_PLACE: usize = 1 << 21;
/// The name by which messages refer to a categorical covariate's reference level.
const REFERENCE_LEVEL: &str = "(its first level)";

/// Is like [`fit_null`](super::fit_null), but also applies the shared-covariate test, and makes the model's batches
/// apply its last part.
///
/// # Errors
///
/// Returns [`NullFitError::NotShared`] if the test fails, and otherwise fails as `fit_null` does.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites, so it must not be used again.
pub async fn fit_null_if_shared(
    columns: &Columns,
    thresholds: &DisclosureThresholds,
    sum: &mut impl SecureSum,
) -> Result<NullModel, NullFitError> {
    let data = &AnalysedData::of(columns, None);
    let (mut voters, sites) = count_voters_of(data, sum).await?;
    let (mut null, at_site) = fit_with(data, None, sum).await?;
    let mut mine = vec![0.0; 1 + columns.covariates.len()];
    if let Some(direction) = dominated_direction(&at_site.information) {
        let named = null.basis.covariates_along(&direction);
        mine[0] = f64::from(named.is_empty());
        named.into_iter().for_each(|place| mine[1 + place] = 1.0);
    }
    let names = columns.covariates.iter().map(|column| column.name.clone());
    let dominated = add(sum, mine).await;
    refuse(names, dominated[1..].iter().map(|&sites| sites > 0.0))?;
    if dominated[0] > 0.0 {
        return Err(NullFitError::InterceptNotShared);
    }
    CountingShares::pool(&null, columns, sum).await.test(&null, at_site, data, sum).await?;

    let covariates = voters.len();
    let (further, formulas) = further_votes(&null, data);
    voters.extend(add(sum, further.into_iter().map(f64::from).collect()).await);
    null.partly_shared = places_to_count(&voters, covariates, sites, thresholds);
    let unpredicted = &voters[voters.len() - formulas.are_unpredicted.len()..];
    let labels = formulas.labels_to_count(unpredicted, sites, sum).await;
    null.partly_shared.extend(labels.into_iter().map(|label| FIRST_FORMULA_PLACE + label));
    Ok(null)
}

/// Applies the first part of the test, which opens only numbers of sites. It returns each shared column's
/// number of voters, and how many sites analyse anybody.
///
/// # Errors
///
/// Returns [`NullFitError::NotShared`] if a column has one or two voters.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites, so it must not be used again.
pub async fn count_voters(
    columns: &Columns,
    sum: &mut impl SecureSum,
) -> Result<(Vec<f64>, f64), NullFitError> {
    count_voters_of(&AnalysedData::of(columns, None), sum).await
}

async fn count_voters_of(
    data: &AnalysedData<'_>,
    sum: &mut impl SecureSum,
) -> Result<(Vec<f64>, f64), NullFitError> {
    let candidates = with_reference_levels(data.columns);
    let mut mine: Vec<f64> = votes(data, &candidates).into_iter().map(f64::from).collect();
    mine.push(f64::from(!data.outcome.is_empty()));
    let mut voters = add(sum, mine).await;
    let sites = voters.pop().unwrap_or(0.0);
    let too_few = voters.iter().copied().map(are_too_few);
    refuse(candidates.into_iter().map(|column| column.name.clone()), too_few)?;
    Ok((voters, sites))
}

/// Returns the places of the sets in which a variant's carrying sites must be counted. `voters` has the
/// size of each set, beginning with those of the `covariates`.
fn places_to_count(
    voters: &[f64],
    covariates: usize,
    sites: f64,
    thresholds: &DisclosureThresholds,
) -> Vec<usize> {
    // Where every site votes, the gate alone usually asks for carriers at enough of them.
    let gate_suffices = |place: usize| {
        voters[place] == sites && (thresholds.filter_needs_three_sites() || place >= covariates)
    };
    let needs_count = |&place: &usize| voters[place] >= MIN_VOTERS.into() && !gate_suffices(place);
    (0..voters.len()).filter(needs_count).collect()
}

/// Says whether this site is in each set of only some sites that supply the trait or a covariate.
///
/// A conditioning variant needs these sets before the null fit, which opens its totals. So a material part
/// is measured against a column's unweighted variance, and no model is fitted. It takes five or six rounds.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites, so it must not be used again.
pub async fn supplier_sets(
    columns: &Columns,
    thresholds: &DisclosureThresholds,
    sum: &mut impl SecureSum,
) -> Vec<bool> {
    let data = AnalysedData::of(columns, None);
    let mut votes = votes(&data, &with_reference_levels(columns));
    let (covariates, own) = (votes.len(), columns.analysed_count() as f64);
    let mine = votes.iter().copied().map(f64::from).chain([own.min(1.0), own]);
    let mut voters = add(sum, mine.collect()).await;
    let (sites, samples) = (voters[covariates], voters[covariates + 1]);
    voters.truncate(covariates);
    // The null fit refuses these before it opens any total.
    if samples < 1.0 || voters.iter().copied().any(are_too_few) {
        return Vec::new();
    }
    let all = [&columns.outcome].into_iter().chain(columns.covariates.iter().map(|it| &it.values));
    let scaled = all.zip(ColumnScale::pooled(&data, samples, sum).await).enumerate();
    let (mut varying, mut squares, regression) = (Vec::new(), Vec::new(), data.own.unweighted());
    for (place, (values, scale)) in scaled {
        let Some(scale) = scale else { continue };
        let mut left = scale.apply(&columns.of_analysed(values));
        regression.residualise(&mut left);
        let is_case_status = place == 0 && columns.family.is_binary();
        squares.push(if is_case_status { 0.0 } else { dot(&left, &left) });
        varying.push((&values[..], scale));
    }
    let varying = varying.into_iter().zip(add(sum, squares).await);
    let varying = varying.map(|((values, scale), squares)| (values, scale, squares / samples));
    let (further, formulas) = votes_at_scales(varying, None, &data);
    votes.extend(further);
    voters.extend(add(sum, votes[covariates..].iter().copied().map(f64::from).collect()).await);
    let unpredicted = &voters[voters.len() - formulas.are_unpredicted.len()..];
    let labels = formulas.labels_to_count(unpredicted, sites, sum).await;
    let places = places_to_count(&voters, covariates, sites, thresholds).into_iter();
    places.map(|it| votes[it]).chain(labels.into_iter().map(|it| formulas.vote(it))).collect()
}

/// Returns the places, among the votes of `null`, of the sets of only some sites that supply the offset
/// of `chromosome`. Batches must count the carrying sites in each, since the totals of a scan without
/// offsets could be subtracted. It takes four rounds, or more near a limit.
///
/// It fails if the offset varies at just one or two sites, or if so few have nearly all of its variation
/// and one of them has not consented to that. This site has if it `consents`.
pub(super) async fn offset_voters(
    null: &NullModel,
    chromosome: u8,
    columns: &Columns,
    consents: bool,
    sum: &mut impl SecureSum,
) -> Result<Vec<usize>, NullFitError> {
    let votes = offset_votes(Some(chromosome), columns);
    let mine = [columns.analysed_count() > 0].into_iter().chain(votes);
    let totals = sum.sum_i64(mine.map(i64::from).collect()).await;
    if totals[1..].iter().any(|voters| (1..MIN_VOTERS.into()).contains(voters)) {
        return Err(NullFitError::OffsetNotShared);
    }
    let offset = columns.of_analysed(&columns.offsets[&chromosome].values);
    // No other site knows these offsets, so their digest is a secret.
    let (weight, secret) = (rounded(squares_about_mean(&offset)), Digest::of_numbers(&offset));
    let (share, rough_total) = compare_weights(&[weight], secret, sum).await[0];
    if vote(vec![[share; 2]], consents, sum).await != Ok(vec![true]) {
        return Err(NullFitError::OffsetDominated);
    }
    let first = further_votes(null, &AnalysedData::of(columns, None)).0.len();
    let first = first + with_reference_levels(columns).len();
    let is_partly_shared = |voters: &i64| (MIN_VOTERS.into()..totals[0]).contains(voters);
    let material = MIN_MATERIAL_VARIANCE * rough_total / f64::from(null.samples);
    let step = libm::log2(material).ceil().clamp(-VARIANCE_STEPS, VARIANCE_STEPS) + VARIANCE_STEPS;
    let last = FIRST_VARIANCE_PLACE + step as usize;
    let has_material_part = offset_variance(Some(chromosome), columns) > variance_limit(last);
    let with_material_part = sum.sum_i64(vec![has_material_part.into()]).await;
    let places = (first..).zip(&totals[1..]).chain([(last, &with_material_part[0])]);
    Ok(places.filter(|(_, voters)| is_partly_shared(voters)).map(|(place, _)| place).collect())
}

/// Returns the power of two that a `place` stands for.
fn variance_limit(place: usize) -> f64 {
    libm::exp2((place - FIRST_VARIANCE_PLACE) as f64 - VARIANCE_STEPS)
}

/// Returns the variance of a chromosome's offset at this site.
fn offset_variance(chromosome: Option<u8>, columns: &Columns) -> f64 {
    let offset = chromosome.and_then(|it| columns.offsets.get(&it));
    let values = offset.map_or(Vec::new(), |it| columns.of_analysed(&it.values));
    squares_about_mean(&values) / values.len().max(1) as f64
}

/// Says whether this site's own columns leave some of a chromosome's offset, and whether it varies here.
pub(crate) fn offset_votes(chromosome: Option<u8>, columns: &Columns) -> [bool; 2] {
    let Some(offset) = chromosome.and_then(|it| columns.offsets.get(&it)) else {
        return [false; 2];
    };
    let varies = squares_about_mean(&columns.of_analysed(&offset.values)) > 0.0;
    [votes(&AnalysedData::of(columns, None), &[Cow::Borrowed(offset)])[0], varies]
}

/// Says whether a column with this many `voters` fails the first part of the test.
pub(super) fn are_too_few(voters: f64) -> bool {
    0.0 < voters && voters < f64::from(MIN_VOTERS)
}

fn refuse(
    names: impl Iterator<Item = String>,
    fails: impl Iterator<Item = bool>,
) -> Result<(), NullFitError> {
    let covariates: Vec<String> =
        names.zip(fails).filter_map(|(name, fails)| fails.then_some(name)).collect();
    if covariates.is_empty() { Ok(()) } else { Err(NullFitError::NotShared { covariates }) }
}

/// Returns this site's vote for each of the columns that only some sites vote for.
pub(super) fn votes_for_partly_shared(null: &NullModel, data: &AnalysedData) -> Vec<bool> {
    if null.partly_shared.is_empty() {
        return Vec::new();
    }
    let columns = data.columns;
    let mut votes = votes(data, &with_reference_levels(columns));
    if null.partly_shared.iter().all(|&place| place < votes.len()) {
        return null.partly_shared.iter().map(|&place| votes[place]).collect();
    }
    let ((further, formulas), chromosome) =
        (further_votes(null, data), null.offset.map(|it| it.chromosome));
    votes.extend(further.into_iter().chain(offset_votes(chromosome, columns)));
    let vote = |&place: &usize| match place {
        FIRST_FORMULA_PLACE.. => formulas.vote(place - FIRST_FORMULA_PLACE),
        FIRST_VARIANCE_PLACE.. => offset_variance(chromosome, columns) > variance_limit(place),
        _ => votes.get(place) == Some(&true),
    };
    null.partly_shared.iter().map(vote).collect()
}

/// Says whether this site is in each further set of sites that a total can be a sum over.
///
/// The trait has voters like a covariate. Each of these columns is also almost only the sum of the
/// sites that have a material part of it. And without site intercepts, subtracting a constant removes
/// the sites at which the column has only that value, which is either above its mean or below.
///
/// A combination with a covariate is a sum over at least the sites at which the others do not predict it.
/// Those votes come last.
fn further_votes(null: &NullModel, data: &AnalysedData) -> (Vec<bool>, Formulas) {
    let columns = data.columns;
    let variance = match null.family {
        Family::Linear => null.loss / f64::from(null.samples),
        Family::Logistic => 0.0,
    };
    let (mut varying, mut pooled) =
        (vec![(&columns.outcome[..], null.outcome_scale, variance)], Vec::new());
    for (source, combination) in null.basis.sources_as_combinations() {
        let Some((place, scale)) = source else { continue };
        let variance = dot(&combination, &combination) / null.weight();
        varying.push((&columns.covariates[place].values[..], scale, variance));
        let unit = scale.spread / null.weight().sqrt();
        pooled.push(Vec::from_iter(combination.iter().map(|it| it * unit)));
    }
    votes_at_scales(varying.into_iter(), Some(&pooled), data)
}

/// Computes [`further_votes`] from the values, the scale and the pooled variance of each `varying` column.
/// [`Formulas::of`] says what the `pooled` vectors are.
fn votes_at_scales<'a>(
    varying: impl Iterator<Item = (&'a [f64], ColumnScale, f64)>,
    pooled: Option<&[Vec<f64>]>,
    data: &AnalysedData,
) -> (Vec<bool>, Formulas) {
    let columns = data.columns;
    let outcome = Covariate { name: String::new(), values: columns.outcome.clone() };
    let mut votes = votes(data, &[Cow::Owned(outcome)]);
    let mut covariates = Vec::new();
    for (values, scale, variance) in varying {
        covariates
            .extend(columns.covariates.iter().find(|it| std::ptr::eq(&it.values[..], values)));
        let values = scale.apply(&columns.of_analysed(values));
        let (squares, side) = (squares_about_mean(&values), total(&values));
        votes.push(squares > MIN_MATERIAL_VARIANCE * variance * values.len() as f64);
        if !columns.site_intercepts {
            votes.extend([squares > 0.0 || side > 0.0, squares > 0.0 || side < 0.0]);
        }
    }
    let formulas = Formulas::of(&covariates, pooled, data);
    votes.extend(&formulas.are_unpredicted);
    (votes, formulas)
}

/// Says for each of the `candidates` whether this site's own columns leave some of it.
pub(super) fn votes(data: &AnalysedData, candidates: &[Cow<Covariate>]) -> Vec<bool> {
    let (columns, own) = (data.columns, &data.own);
    let regression = own.unweighted();
    let vote = |candidate: &Cow<Covariate>| {
        let mut values = columns.of_analysed(&candidate.values);
        if own.rank() == 0 {
            return values.iter().any(|&value| value != 0.0);
        }
        let first = values[0];
        let differs = |value: &f64| (value - first).abs() > MIN_RELATIVE_VARIATION * first.abs();
        let varies = values.iter().any(differs);
        let variation = standardise(&mut values);
        regression.residualise(&mut values);
        varies && dot(&values, &values) > MIN_INDEPENDENT_SHARE * variation
    };
    candidates.iter().map(vote).collect()
}

/// Returns a combination of the shared columns on which this site holds too much of the pooled
/// information, if there is one.
///
/// The design is whitened, so the site's information matrix is its share.
fn dominated_direction(share: &PackedTriangle) -> Option<Vec<f64>> {
    let slack = |i, j| MAX_INFORMATION_SHARE * f64::from(i == j) - share[(i, j)];
    negative_direction(&PackedTriangle::from_fn(share.dimension(), slack))
}

/// Returns the shared covariates, followed by an indicator of each categorical one's reference
/// level. The model has no such column, but it follows from the intercept and the other levels.
pub(super) fn with_reference_levels(columns: &Columns) -> Vec<Cow<'_, Covariate>> {
    let mut all: Vec<_> = columns.covariates.iter().map(Cow::Borrowed).collect();
    let alike = |a: &Covariate, b: &Covariate| covariate_of(&a.name) == covariate_of(&b.name);
    for levels in columns.covariates.chunk_by(alike).filter(|levels| levels[0].name.contains('=')) {
        let mut values: Vec<f64> = columns.analysed.iter().copied().map(f64::from).collect();
        levels.iter().for_each(|level| add_scaled(&mut values, -1.0, &level.values));
        let name = format!("{}={REFERENCE_LEVEL}", covariate_of(&levels[0].name));
        all.push(Cow::Owned(Covariate { name, values }));
    }
    all
}

/// Returns the covariate that a column belongs to. A level's column is named `covariate=level`.
pub(super) fn covariate_of(column: &str) -> &str {
    column.split_once('=').map_or(column, |(covariate, _)| covariate)
}
