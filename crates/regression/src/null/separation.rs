//! Leaves out the people whose fitted probability in the null model tends to 0 or 1.
//!
//! If covariates predict some people's case status exactly, the likelihood has no maximum (Albert
//! and Anderson 1984). Its supremum is the maximum for the other people, so that is the fit which
//! cofit reports. Newton-Raphson shows who is separated: once everybody else has converged, each
//! step still moves the nearest separated person's log odds by about 1.

use std::collections::BTreeMap;

use cofit_core::{Columns, Covariate, Family, SecureSum, SiteValues};
use serde::{Deserialize, Serialize};

use super::newton::Diverged;
use super::own_columns::OwnColumns;
use super::sharing::{covariate_of, with_reference_levels};
use super::{AnalysedData, NullFitError, NullModel, add};
use crate::logistic::LogisticTerms;

/// From this squared Newton decrement, a fit reaches an existing maximum in two steps. Under
/// separation the decrement only shrinks by a constant factor per step. See
/// `journal/fit-numerics.md`.
pub(super) const NEARLY_CONVERGED_SQUARED_DECREMENT: f64 = 1e-9;
/// A person counts as separated if a step from a nearly converged fit improves their log odds by
/// more than this. Derived: it is halfway between the two limits, 0 and 1.
const MIN_SEPARATED_STEP: f64 = 0.5;
/// A separated person's residual is also below this. Derived: at a nearly converged fit, the
/// separated residuals add up to about the squared decrement.
const MAX_SEPARATED_RESIDUAL: f64 = 1e-6;

/// A combination of shared covariates that predicts some people's case status exactly.
///
/// It holds only pooled quantities, and each site can find its separated people from it alone, also
/// after a restart.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Separation {
    /// The coefficients at a nearly converged fit: the intercept's, and then each covariate's on
    /// its own scale.
    coefficients: Vec<f64>,
    /// The Newton-Raphson step from there, in the same form.
    step: Vec<f64>,
    /// The covariates or levels that separate.
    pub(super) covariates: Vec<String>,
}

impl Separation {
    /// Leaves this site's separated people out of `columns`, which must be those whose null fit
    /// gave this separation.
    pub fn leave_out(&self, columns: &mut Columns) {
        let data = AnalysedData::of(columns, None);
        let combine = |coefficients: &[f64]| {
            let (intercept, slopes) = coefficients.split_first().unwrap_or((&0.0, &[]));
            let mut values = data.combine(&Vec::from_iter(data.covariates()), slopes);
            values.iter_mut().for_each(|value| *value += intercept);
            data.own.unweighted().residualise(&mut values);
            values
        };
        let predictor = data.logistic_predictor(combine(&self.coefficients));
        let mut change = combine(&self.step);
        let (_, _, weights) = LogisticTerms::of_all(&predictor, &data.outcome);
        data.own.weighted(weights).residualise(&mut change);
        let is_separated = separated(&predictor, &change, &data.outcome);
        remove(columns, is_separated);
        leave_out_separated(columns);
    }

    /// Returns the notice that tells the analyst of an admitted scan who was left out.
    pub fn notice(&self) -> String {
        format!(
            "people were left out because their case status follows exactly from {}, as in a level \
             with no cases or no controls. They add nothing to the fit, and are not counted in N",
            self.covariates.join(", ")
        )
    }
}

/// Returns the error for a null fit that has not converged. It checks with the other sites whether
/// somebody but not everybody is separated, and which levels that empties.
pub(super) async fn explain(
    null: &NullModel,
    diverged: Diverged,
    columns: &Columns,
    sum: &mut impl SecureSum,
) -> NullFitError {
    let along = null.basis.covariates_along(&diverged.step).into_iter();
    let along: Vec<String> = along.map(|place| columns.covariates[place].name.clone()).collect();
    // Offsets change nobody's separation, so a fit with one can only have failed.
    if !diverged.is_at_supremum || null.offset.is_some() {
        return NullFitError::Separation { covariates: along };
    }
    let [coefficients, step] = [&null.coefficients, &diverged.step]
        .map(|combination| null.basis.on_raw_scales(combination, columns.covariates.len()));
    let separation = Separation { coefficients, step, covariates: Vec::new() };
    let mut rest = columns.clone();
    separation.leave_out(&mut rest);

    let (before, after) = (with_reference_levels(columns), with_reference_levels(&rest));
    let is_used = |column: &Covariate| f64::from(column.values.iter().any(|&value| value != 0.0));
    let remaining = rest.analysed_count();
    let mut mine = [remaining < columns.analysed_count(), remaining > 0].map(f64::from).to_vec();
    mine.extend(before.iter().zip(&after).flat_map(|(was, is)| [is_used(was), is_used(is)]));
    let totals = add(sum, mine).await;
    if totals[..2].contains(&0.0) {
        return NullFitError::Separation { covariates: along };
    }
    let levels = before.into_iter().zip(totals[2..].chunks(2));
    let emptied = levels.filter(|(_, sites)| sites[0] > 0.0 && sites[1] == 0.0);
    let mut covariates: Vec<String> = emptied.map(|(level, _)| level.name.clone()).collect();
    for name in along.iter().map(|name| covariate_of(name)) {
        if covariates.iter().all(|named| covariate_of(named) != name) {
            covariates.push(name.into());
        }
    }
    NullFitError::Separated(Separation { covariates, ..separation })
}

/// Leaves out the people whose case status follows exactly from this site's own columns, and sets
/// `columns.has_separated_people` if site covariates were the cause. It needs no other site.
pub fn leave_out_separated(columns: &mut Columns) {
    columns.restore_invariants();
    if columns.family != Family::Logistic || columns.site_covariates.is_empty() {
        return;
    }
    loop {
        let outcome = columns.of_analysed(&columns.outcome);
        let mut is_separated = in_level_of_one_class(columns, &outcome);
        if !is_separated.contains(&true) {
            let (own, mut predictor) = (OwnColumns::of(columns), vec![0.0; outcome.len()]);
            let change = own.maximise(&mut predictor, &outcome, NEARLY_CONVERGED_SQUARED_DECREMENT);
            is_separated = separated(&predictor, &change, &outcome);
        }
        if !is_separated.contains(&true) {
            return;
        }
        columns.has_separated_people = true;
        remove(columns, is_separated);
    }
}

/// Says for each analysed sample whether it is in a level, of a categorical or two-valued site
/// covariate, that has no cases or no controls. Counting is exact and costs less than a fit.
fn in_level_of_one_class(columns: &Columns, outcome: &[f64]) -> Vec<bool> {
    let mut is_separated = vec![false; outcome.len()];
    for covariate in &columns.site_covariates {
        let (values, max_levels) = match &covariate.values {
            SiteValues::Absent => continue,
            SiteValues::Levels(all) => (all.iter().copied().map(f64::from).collect(), usize::MAX),
            SiteValues::Numbers(all) => (all.clone(), 2),
        };
        // Adding zero turns -0 into 0, so that equal numbers have equal bits.
        let levels: Vec<u64> =
            columns.of_analysed(&values).iter().map(|value| (value + 0.0).to_bits()).collect();
        let mut classes = BTreeMap::<u64, [bool; 2]>::new();
        let is_categorical = levels.iter().zip(outcome).all(|(&level, &y)| {
            classes.entry(level).or_default()[usize::from(y == 1.0)] = true;
            classes.len() <= max_levels
        });
        for (is, level) in is_separated.iter_mut().zip(&levels).filter(|_| is_categorical) {
            *is |= classes[level] != [true; 2];
        }
    }
    is_separated
}

/// Says for each analysed sample whether it is separated, given a nearly converged fit and the
/// `change` that a Newton-Raphson step makes to its `predictor`.
fn separated(predictor: &[f64], change: &[f64], outcome: &[f64]) -> Vec<bool> {
    let is_separated = |((&predictor, change), &y): ((&f64, &f64), &f64)| {
        (2.0 * y - 1.0) * change > MIN_SEPARATED_STEP
            && LogisticTerms::at(predictor, y).residual.abs() < MAX_SEPARATED_RESIDUAL
    };
    predictor.iter().zip(change).zip(outcome).map(is_separated).collect()
}

fn remove(columns: &mut Columns, is_separated: Vec<bool>) {
    let analysed = columns.analysed.iter_mut().filter(|is| **is);
    analysed.zip(is_separated).for_each(|(is, is_separated)| *is = !is_separated);
    columns.restore_invariants();
}
