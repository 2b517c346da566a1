//! Fits one site's own columns of a Cox model, given the coefficients of the shared ones.
//!
//! One extreme value can change a column's information by many orders of magnitude during a fit. So the
//! columns are whitened again at every step, and the normal equations are never ill-conditioned.

use cofit_core::{Columns, RiskSets};

use super::likelihood::{has_drowned_column, running_sums, sums};
use super::strata::site_covariates;
use super::{CoxDesign, MAX_LOSS_RISE, MAX_SQUARED_DECREMENT, MIN_LAST_LOG_DETERMINANT};
use crate::Evaluation;
use crate::elimination::Elimination;
use crate::linalg::{PackedTriangle, add_combination, add_scaled, dot, dots};
use crate::null::{largest, mix_columns};

/// The most steps of a fit, halved ones included. An ordinary fit takes six.
const MAX_STEPS: usize = 600;
/// A fit starts from log relative hazards of at most this size. Tuned: a first step then has enough digits.
const MAX_STARTING_PREDICTOR: f64 = 10.0;
/// The baseline hazard absorbs an own column if it and the columns before leave less than this share of its
/// squared length. Tuned to exceed the rounding error.
const MIN_UNABSORBED_SHARE: f64 = 1e-20;
/// The same holds for raw values with this share of what the baseline hazard leaves, in normal equations.
const MIN_VARYING_SHARE: f64 = 1e-12;
/// The largest root mean square of the terms that make up a whitened column. Derived: their rounding is then
/// below 1e-8.
const MAX_WHITENED_TERMS: f64 = 3e7;
/// Light rounds need every whitened value to be below this. Derived: a last step then changes nobody's log
/// hazard by more than 1. An ordinary value is about one over the root of the number of events.
const MAX_LIGHT_VALUE: f64 = 100.0;

/// One site's part of the null model.
pub(super) struct Profile {
    sets: RiskSets,
    outcome: Vec<f64>,
    /// The samples in each period that nobody's follow-up links to another.
    periods: Vec<Vec<usize>>,
    /// The number of the site's own columns, which come before the shared ones.
    pub own: usize,
    /// The root mean square of each column that the site was given.
    sizes: Vec<f64>,
    /// The point at which everybody has the same hazard.
    start: Point,
    /// The loss there, from which the losses of a fit are counted.
    pub starting_loss: f64,
}

/// A predictor, and the columns that suit it.
#[derive(Clone)]
pub(super) struct Point {
    predictor: Vec<f64>,
    columns: Vec<Vec<f64>>,
    /// Row i gives column i as a combination of those that the site was given.
    mix: PackedTriangle,
}

impl Point {
    /// Multiplies the columns by `whitener`.
    pub(super) fn remix(&mut self, whitener: &PackedTriangle) {
        mix_columns(whitener, &mut self.columns);
        self.mix = whitener.compose(&self.mix);
    }
}

impl Profile {
    /// Takes the limiting risk `sets` of `data`, and the `columns` of its logistic design, of which the last are
    /// `shared`.
    pub(super) fn new(
        data: &Columns,
        sets: RiskSets,
        mut columns: Vec<Vec<f64>>,
        shared: usize,
    ) -> Self {
        let (outcome, periods) = (data.of_analysed(&data.outcome), sets.periods());
        let (own, predictor) = (columns.len() - shared, vec![0.0; outcome.len()]);
        let squares = Vec::from_iter(columns.iter().map(|column| dot(column, column)));
        columns.iter_mut().for_each(|column| remove_means(&periods, column));
        let rows = orthonormalise(&mut columns[..own], &squares);
        let entry = |i: usize, j: usize| rows.get(i).map_or(f64::from(i == j), |row| row[j]);
        let mix = PackedTriangle::from_fn(columns.len(), entry);
        Self {
            sizes: squares.iter().map(|sum| (sum / outcome.len().max(1) as f64).sqrt()).collect(),
            starting_loss: sums(&sets, &[], &outcome, &predictor).loss,
            start: Point { predictor, columns, mix },
            sets,
            outcome,
            periods,
            own,
        }
    }

    /// Maximises the likelihood given the `shared` coefficients. Returns the maximum and its sums, in which
    /// the shared columns have been multiplied by `whitener`.
    ///
    /// A large predictor is first halved several times, and the fit is then doubled back step by step (a
    /// continuation method).
    pub(super) fn fit(
        &self,
        shared: &[f64],
        whitener: &PackedTriangle,
    ) -> Option<(Point, Evaluation)> {
        let (mut point, own) = (self.start.clone(), self.own);
        add_combination(&mut point.predictor, shared, &point.columns[own..]);
        let entry = |i, j| if j < own { f64::from(i == j) } else { whitener[(i - own, j - own)] };
        point.remix(&PackedTriangle::from_fn(point.columns.len(), entry));
        self.centre(&mut point);
        if self.rank() > 0 {
            let excess = libm::log2(largest(&point.predictor) / MAX_STARTING_PREDICTOR);
            let halvings = excess.ceil().clamp(0.0, 64.0) as i32;
            for power in [-halvings].into_iter().chain((0..halvings).map(|_| 1)) {
                point.predictor.iter_mut().for_each(|value| *value = libm::ldexp(*value, power));
                self.climb(&mut point)?;
                self.centre(&mut point);
            }
        }
        let sums = self.sums_at(&point);
        let is_finite = (sums.loss + sums.information.packed().iter().sum::<f64>()).is_finite();
        is_finite.then_some((point, Evaluation { loss: sums.loss - self.starting_loss, ..sums }))
    }

    /// Fits the own columns by Newton-Raphson with step halving, and regresses them out of the shared ones.
    fn climb(&self, point: &mut Point) -> Option<()> {
        let unchanged = PackedTriangle::identity(point.columns.len() - self.own);
        let (mut best_loss, mut best, mut change) = (f64::INFINITY, Vec::new(), Vec::new());
        for _ in 0..MAX_STEPS {
            let Evaluation { loss, score, information } = self.sums_at(point);
            let own = Elimination::new(information, self.own);
            if loss <= best_loss + MAX_LOSS_RISE && !has_drowned_column(&own, &point.columns) {
                point.remix(&own.inverse_factor(&unchanged));
                let score = own.split(&score).0;
                if dot(&score, &score) <= MAX_SQUARED_DECREMENT {
                    let has_settled = own.log_pseudo_determinant() > MIN_LAST_LOG_DETERMINANT;
                    return (best.is_empty() || has_settled).then_some(());
                }
                (best_loss, best) = (loss, point.predictor.clone());
                change = vec![0.0; best.len()];
                add_combination(&mut change, &score, &point.columns);
            } else if best.is_empty() {
                return None;
            } else {
                change.iter_mut().for_each(|part| *part *= 0.5);
            }
            point.predictor.copy_from_slice(&best);
            add_scaled(&mut point.predictor, 1.0, &change);
        }
        None
    }

    fn sums_at(&self, point: &Point) -> Evaluation {
        sums(&self.sets, &point.columns, &self.outcome, &point.predictor)
    }

    fn centre(&self, Point { predictor, columns, .. }: &mut Point) {
        columns.iter_mut().chain([predictor]).for_each(|values| centre(&self.periods, values));
    }

    /// Returns the number of own columns that the baseline hazard does not absorb.
    fn rank(&self) -> usize {
        (0..self.own).filter(|&at| self.start.mix[(at, at)] != 0.0).count()
    }

    /// Returns whether the columns of the `whitened` fit have kept enough digits.
    ///
    /// Rounded columns cannot tell a covariate that is absorbed from one that an extreme value drowns. So the
    /// raw values in `data` say how many of them vary among people who are at risk together.
    pub(super) fn is_resolved(&self, data: &Columns, whitened: &Point) -> bool {
        let keeps_digits = |at: usize| {
            let mut terms = whitened.mix.row(at).iter().zip(&self.sizes);
            terms.all(|(part, size)| part.abs() * size <= MAX_WHITENED_TERMS)
        };
        let raw_rank = || {
            let mut raw = site_covariates(data);
            raw.iter_mut().for_each(|values| remove_means(&self.periods, values));
            let products = PackedTriangle::from_fn(raw.len(), |i, j| dot(&raw[i], &raw[j]));
            let factor = Elimination::with_min_pivot_share(products, raw.len(), MIN_VARYING_SHARE);
            (0..raw.len()).filter(|&at| !factor.is_singular(at)).count()
        };
        (0..self.sizes.len()).all(keeps_digits)
            && (self.rank() + 1 == self.own || raw_rank() <= self.rank())
    }

    /// Returns whether light rounds, which take running totals, can start from the `whitened` fit.
    pub(super) fn suits_light_rounds(&self, whitened: &Point) -> bool {
        let Point { predictor, columns, .. } = whitened;
        columns.iter().all(|column| largest(column) <= MAX_LIGHT_VALUE)
            && running_sums(&self.sets, columns, &self.outcome, predictor).is_some()
    }

    /// Returns the design that has its null fit at this point.
    pub(super) fn into_design(self, Point { predictor, columns, .. }: Point) -> CoxDesign {
        CoxDesign::new(self.sets, columns, self.outcome, predictor, self.own)
    }
}

/// Subtracts each period's median, which no extreme value moves. Whoever is in no period gets zero.
fn centre(periods: &[Vec<usize>], values: &mut Vec<f64>) {
    let mut centred = vec![0.0; values.len()];
    for samples in periods {
        let mut theirs = Vec::from_iter(samples.iter().map(|&sample| values[sample]));
        let median = *theirs.select_nth_unstable_by(samples.len() / 2, f64::total_cmp).1;
        samples.iter().for_each(|&sample| centred[sample] = values[sample] - median);
    }
    *values = centred;
}

/// Subtracts each period's mean. Unlike the median, that turns a constant combination of columns into zero.
fn remove_means(periods: &[Vec<usize>], values: &mut Vec<f64>) {
    // This leaves exactly zero of a constant column.
    centre(periods, values);
    for samples in periods {
        let sum: f64 = samples.iter().map(|&sample| values[sample]).sum();
        samples.iter().for_each(|&sample| values[sample] -= sum / samples.len() as f64);
    }
}

/// Makes the `columns` orthonormal by Gram-Schmidt, and zeroes any of whose original `squares` only rounding
/// error is left. Returns each new column as a combination of the old ones.
fn orthonormalise(columns: &mut [Vec<f64>], squares: &[f64]) -> Vec<Vec<f64>> {
    let (count, mut rows) = (columns.len(), Vec::new());
    for (at, square) in squares.iter().enumerate().take(count) {
        let (earlier, rest) = columns.split_at_mut(at);
        let (column, mut row) = (&mut rest[0], vec![0.0; count]);
        row[at] = 1.0;
        // The second sweep removes what rounding left of the first.
        for _ in 0..2 {
            let parts = Vec::from_iter(dots(earlier, column).into_iter().map(|part| -part));
            add_combination(column, &parts, earlier);
            add_combination(&mut row, &parts, &rows);
        }
        let left = dot(column, column);
        let scale = if left > MIN_UNABSORBED_SHARE * square { left.sqrt().recip() } else { 0.0 };
        column.iter_mut().chain(&mut row).for_each(|value| *value *= scale);
        rows.push(row);
    }
    rows
}
