//! One site's analysed samples, in the form that the null fit reads.

use cofit_core::{Columns, Family};

use super::own_columns::{OwnColumns, largest};
use super::segments::ChromosomeOffset;
use crate::linalg::{add_scaled, total};
use crate::logistic::BOTH_CLASSES;

/// The squared Newton decrement at which a fit of the own columns takes its last step. Derived:
/// that step leaves only rounding error.
const OWN_FIT_TOLERANCE: f64 = 1e-16;
/// A fit of the own columns starts from log odds of at most this size. Tuned: the weights then keep
/// enough digits for a first step.
const MAX_STARTING_LOG_ODDS: f64 = 10.0;

/// The larger class at a site is kept from lying wholly beyond these log odds. Derived: a million people there
/// have a loss of 1e-20.
const MAX_NEAREST_LOG_ODDS: f64 = 60.0;

/// Returns the analysed samples' outcomes in the null model, where a Cox model's events have [`BOTH_CLASSES`].
pub(super) fn null_outcome(columns: &Columns) -> Vec<f64> {
    let unit = if columns.has_times() { BOTH_CLASSES } else { 1.0 };
    columns.of_analysed(&columns.outcome).into_iter().map(|value| unit * value).collect()
}

/// The outcome and covariates of one site's analysed samples, on their original scales.
pub(crate) struct AnalysedData<'a> {
    /// The [`null_outcome`], less any offset of a quantitative trait.
    pub outcome: Vec<f64>,
    pub columns: &'a Columns,
    pub own: OwnColumns,
    /// The offset of the log odds. It is empty if there is none. A quantitative trait's offset is
    /// subtracted from the outcome instead.
    offset: Vec<f64>,
    pub site_intercepts: bool,
}

/// Returns the [`null_outcome`] less any offset of a quantitative trait, and any offset of the log odds.
pub(super) fn outcome_and_offset(
    columns: &Columns,
    offset: Option<ChromosomeOffset>,
) -> (Vec<f64>, Vec<f64>) {
    let (mut outcome, mut logits) = (null_outcome(columns), Vec::new());
    if let Some(ChromosomeOffset { chromosome, unit }) = offset
        && let Some(column) = columns.offsets.get(&chromosome)
    {
        let values = columns.of_analysed(&column.values);
        match columns.family {
            Family::Logistic => logits = values.iter().map(|value| unit * value).collect(),
            Family::Linear => add_scaled(&mut outcome, -unit, &values),
        }
    }
    (outcome, logits)
}

impl<'a> AnalysedData<'a> {
    pub(crate) fn of(columns: &'a Columns, offset: Option<ChromosomeOffset>) -> Self {
        let (outcome, offset) = outcome_and_offset(columns, offset);
        let (own, site_intercepts) = (OwnColumns::of(columns), columns.site_intercepts);
        Self { outcome, columns, own, offset, site_intercepts }
    }

    /// Returns the outcome that the variants are fitted to, in which an event is 1.
    pub(crate) fn observed(&self) -> Vec<f64> {
        match self.columns.has_times() {
            true => self.columns.of_analysed(&self.columns.outcome),
            false => self.outcome.clone(),
        }
    }

    /// Returns a copy of the shared covariate with this index. No copy is kept, because a gateway
    /// fits many null models at once.
    pub(crate) fn covariate(&self, place: usize) -> Vec<f64> {
        self.columns.of_analysed(&self.columns.covariates[place].values)
    }

    /// Iterates over copies of all the shared covariates.
    pub(crate) fn covariates(&self) -> impl Iterator<Item = Vec<f64>> {
        (0..self.columns.covariates.len()).map(|place| self.covariate(place))
    }

    /// Replaces each of `columns` by its least-squares residual on the own columns.
    pub(crate) fn remove_own_columns(&self, columns: &mut [Vec<f64>]) {
        self.own.unweighted().residualise_all(columns);
    }

    /// Returns a linear combination of `columns`.
    pub(crate) fn combine(&self, columns: &[Vec<f64>], coefficients: &[f64]) -> Vec<f64> {
        let mut values = vec![0.0; self.outcome.len()];
        columns.iter().zip(coefficients).for_each(|(c, &b)| add_scaled(&mut values, b, c));
        values
    }

    /// Returns each sample's linear predictor: the `shared` columns' part, the offset, and the
    /// combination of the own columns that fits best with those.
    ///
    /// One outlier can shift everybody's shared part so far that all weights vanish. So a large part
    /// is first halved several times, and the fit is then doubled back step by step (a continuation
    /// method).
    pub(crate) fn logistic_predictor(&self, mut shared: Vec<f64>) -> Vec<f64> {
        add_scaled(&mut shared, 1.0, &self.offset);
        if !self.site_intercepts {
            return shared;
        }
        let excess = libm::log2(largest(&shared) / MAX_STARTING_LOG_ODDS);
        let halvings = excess.ceil().clamp(0.0, 64.0) as i32;
        let cases = total(&self.outcome);
        let intercept = libm::log((cases + 0.5) / (self.outcome.len() as f64 - cases + 0.5));
        let mut predictor: Vec<f64> =
            shared.iter().map(|&part| libm::ldexp(part, -halvings) + intercept).collect();
        self.fit_own_columns(&mut predictor);
        for _ in 0..halvings {
            predictor.iter_mut().for_each(|value| *value *= 2.0);
            self.fit_own_columns(&mut predictor);
        }
        predictor
    }

    /// Adds the combination of the own columns to `predictor` that maximises the likelihood.
    pub(crate) fn fit_own_columns(&self, predictor: &mut [f64]) {
        if self.site_intercepts {
            self.keep_some_weight(predictor);
        }
        self.own.maximise(predictor, &self.outcome, OWN_FIT_TOLERANCE);
    }

    /// Moves the intercept if the cases and controls are so far apart that every weight could underflow.
    ///
    /// The likelihood is flat across that gap, so its edge is as good a maximum as its middle.
    fn keep_some_weight(&self, predictor: &mut [f64]) {
        let margins = || {
            predictor
                .iter()
                .zip(&self.outcome)
                .map(|(at, &status)| ((2.0 * status - 1.0) * at, status))
        };
        if margins().all(|(margin, _)| margin > MAX_NEAREST_LOG_ODDS) {
            let larger = f64::from(2.0 * total(&self.outcome) > self.outcome.len() as f64);
            let nearest = margins().filter(|it| it.1 == larger).fold(f64::MAX, |a, b| a.min(b.0));
            let shift = (2.0 * larger - 1.0) * (MAX_NEAREST_LOG_ODDS - nearest);
            predictor.iter_mut().for_each(|value| *value += shift);
        }
    }
}
