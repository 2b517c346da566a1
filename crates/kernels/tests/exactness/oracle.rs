//! The pooled fit, from the definitions in `docs/models.md`. It shares no arithmetic with the product.
//!
//! Least squares is in extended precision throughout. A logistic fit has its columns made orthonormal
//! in extended precision, after which float64 gives about 1e-13 of a standard error.

use std::ops::Range;

use cofit_core::{Family, Firth, Method};

use crate::cohort::{Scan, Variant};
use crate::extended::{Column, Extended};

/// A column is collinear if those before it leave less than this share of its variation.
const MIN_INDEPENDENT_SHARE: f64 = 1e-10;
/// A row is by maximum likelihood if its |BETA| and SE are at most this.
const ML_BOUND: f64 = 5.0;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Expected {
    Collinear,
    /// The variant is at the border between two outcomes, or the oracle's own climb did not end.
    Unknown,
    Fit(Fit),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Fit {
    pub beta: Extended,
    pub se: Extended,
    pub chisq: f64,
    pub method: Method,
}

pub(crate) struct Oracle<'a> {
    scan: &'a Scan,
    /// The analysed people. Columns number them from zero.
    people: Vec<usize>,
    /// The people who share an intercept, and so a fill.
    groups: Vec<Range<usize>>,
    ones: Vec<f64>,
    /// The model's columns, orthonormal without weights.
    basis: Vec<Column>,
    null: Null,
}

enum Null {
    /// What the model leaves of the trait.
    Linear(Column),
    /// The columns are orthonormal under the weights, unless the scan has plain ones.
    Logistic { outcome: Vec<f64>, predictor: Vec<f64>, weights: Vec<f64>, basis: Vec<Column> },
}

impl<'a> Oracle<'a> {
    /// Fits the null model to the `analysed` people.
    pub(crate) fn new(sites: &[Range<usize>], scan: &'a Scan, analysed: &[bool]) -> Self {
        let people = Vec::from_iter((0..analysed.len()).filter(|&i| analysed[i]));
        let (ones, everybody) = (vec![1.0; people.len()], 0..people.len());
        let of = |all: &[f64], some: &Range<usize>| Column::new(some.clone(), |i| all[people[i]]);
        let place = |person| people.partition_point(|&i| i < person);
        let mut groups = Vec::from_iter(sites.iter().map(|s| place(s.start)..place(s.end)));
        if !scan.site_intercepts {
            groups = vec![everybody.clone()];
        }
        let mut basis = Vec::new();
        let add = |basis: &mut Vec<Column>, column: Column| {
            let (left, share) = unexplained(column, basis, &ones);
            basis.extend((share >= MIN_INDEPENDENT_SHARE).then(|| left.normalised(&ones).0));
        };
        for here in groups.iter().filter(|here| !here.is_empty()) {
            basis.push(Column::new(here.clone(), |_| 1.0).normalised(&ones).0);
            if let Some(batches) = &scan.batches {
                let batch = |i: usize| batches[people[i]];
                for level in 0..here.clone().map(batch).max().unwrap() {
                    add(&mut basis, Column::new(here.clone(), |i| f64::from(batch(i) == level)));
                }
            }
            scan.site_covariates.iter().for_each(|all| add(&mut basis, of(all, here)));
        }
        scan.covariates.iter().for_each(|all| add(&mut basis, of(all, &everybody)));

        let outcome = of(&scan.outcome, &everybody);
        let offset = scan.offset.as_ref().map(|all| of(all, &everybody));
        let null = if scan.family == Family::Linear {
            let mut left = outcome.residual(&basis, &ones);
            if let Some(offset) = offset {
                let variance = left.dot(&left) / ((people.len() - basis.len()) as f64).into();
                left.subtract(variance.sqrt(), &offset.residual(&basis, &ones));
            }
            Null::Linear(left)
        } else if let Some(plain) = &scan.plain_site_covariates {
            let mut columns = Vec::new();
            for here in &groups {
                columns.push(Column::new(here.clone(), |_| 1.0));
                columns.extend(plain.iter().map(|all| of(all, here)));
            }
            columns.extend(scan.covariates.iter().map(|all| of(all, &everybody)));
            columns.retain(|column| column.high.iter().any(|&value| value != 0.0));
            plain_logistic_null(columns, outcome.high)
        } else {
            let start = offset.map_or_else(|| vec![0.0; people.len()], |it| it.high);
            logistic_null(&basis, outcome.high, start)
        };
        Self { scan, people, groups, ones, basis, null }
    }

    /// Returns the residual degrees of freedom of a variant's fit.
    pub(crate) fn freedom(&self) -> f64 {
        (self.people.len() - self.basis.len() - 1) as f64
    }

    /// Returns the number of analysed people with a dosage, and their mean dosage.
    pub(crate) fn calls(&self, variant: &Variant) -> (usize, Extended) {
        Self::calls_among(&self.people, variant)
    }

    fn calls_among(people: &[usize], variant: &Variant) -> (usize, Extended) {
        let called = || people.iter().map(|&i| variant.numerator(i)).filter(|g| !g.is_nan());
        let count = called().count();
        let divisor = count.max(1) as f64 * variant.denominator();
        (count, called().map(Extended::from).sum::<Extended>() / divisor.into())
    }

    /// Fits a variant. Firth's objective can have several maxima, so its climb starts at `near_beta`.
    /// The tests in `pooled` check which of them the product reaches.
    pub(crate) fn fit(&self, variant: &Variant, near_beta: f64) -> Expected {
        let mean = |group: &Range<usize>| Self::calls_among(&self.people[group.clone()], variant).1;
        let means = Vec::from_iter(self.groups.iter().map(mean));
        let step = Extended::from(1.0) / variant.denominator().into();
        let dosage = |i: usize| {
            let (person, numerator) = (self.people[i], variant.numerator(self.people[i]));
            let mean = means[self.groups.partition_point(|group| group.end <= i)];
            let filled = if numerator.is_nan() { mean } else { step * numerator.into() };
            self.scan
                .male
                .as_ref()
                .map_or(filled, |male| filled * (1.0 - 0.5 * male[person]).into())
        };
        let dosages = Column::new(0..self.people.len(), dosage);
        let (genotype, share) = unexplained(dosages, &self.basis, &self.ones);
        if share < 1.001 * MIN_INDEPENDENT_SHARE {
            let is_clear = share < 0.999 * MIN_INDEPENDENT_SHARE;
            return if is_clear { Expected::Collinear } else { Expected::Unknown };
        }
        match &self.null {
            Null::Linear(residual) => {
                let (squares, mut left) = (genotype.dot(&genotype), residual.clone());
                let beta = genotype.dot(residual) / squares;
                left.subtract(beta, &genotype);
                let se = (left.dot(&left) / self.freedom().into() / squares).sqrt();
                let chisq = (beta.0 / se.0).powi(2);
                Expected::Fit(Fit { beta, se, chisq, method: Method::LeastSquares })
            }
            Null::Logistic { outcome, predictor, weights, basis } => {
                let others =
                    if self.scan.plain_site_covariates.is_some() { &[] } else { &basis[..] };
                let (last, unit) = genotype.residual(others, weights).normalised(weights);
                let columns = basis.iter().chain([&last]).collect();
                let model = Logistic { columns, outcome, null: predictor, unit };
                model.fit(self.scan.firth, near_beta).map_or(Expected::Unknown, Expected::Fit)
            }
        }
    }
}

/// Returns what `basis` leaves of a column, and that as a share of the column's variation.
fn unexplained(column: Column, basis: &[Column], ones: &[f64]) -> (Column, f64) {
    let mean = (column.values().sum::<Extended>() / (column.high.len() as f64).into()).0;
    let variation: f64 = column.high.iter().map(|value| (value - mean).powi(2)).sum();
    let left = column.residual(basis, ones);
    let share = if variation > 0.0 { left.weighted_dot(&left, ones) / variation } else { 0.0 };
    (left, share)
}

fn logistic_null(basis: &[Column], outcome: Vec<f64>, mut predictor: Vec<f64>) -> Null {
    let (mut basis, mut weights) = (basis.to_vec(), Vec::new());
    // The first fit's weights make the second well conditioned.
    for tolerance in [1e-4, 1e-11] {
        let columns = basis.iter().collect();
        let model = Logistic { columns, outcome: &outcome, null: &predictor, unit: 0.0 };
        let end = model.climb(Objective::Likelihood, 0.0, tolerance).expect("a null fit");
        (predictor, weights) = (end.predictor, end.weights);
        for column in std::mem::take(&mut basis) {
            basis.push(column.residual(&basis, &weights).normalised(&weights).0);
        }
    }
    Null::Logistic { outcome, predictor, weights, basis }
}

fn plain_logistic_null(basis: Vec<Column>, outcome: Vec<f64>) -> Null {
    let (columns, null) = (basis.iter().collect(), &vec![0.0; outcome.len()]);
    let model = Logistic { columns, outcome: &outcome, null, unit: 0.0 };
    let end = model.climb(Objective::Likelihood, 0.0, 1e-11).expect("a null fit");
    Null::Logistic { outcome, predictor: end.predictor, weights: end.weights, basis }
}

#[derive(Clone, Copy, PartialEq)]
enum Objective {
    Likelihood,
    LogF,
    Firth,
    /// Firth's objective, with the last coefficient held.
    FirthNull,
}

struct Logistic<'a> {
    columns: Vec<&'a Column>,
    outcome: &'a [f64],
    /// The linear predictor at which all coefficients are zero.
    null: &'a [f64],
    /// BETA is this times the last coefficient.
    unit: f64,
}

/// A point of a climb, with the Fisher scoring step from it.
struct Point {
    predictor: Vec<f64>,
    weights: Vec<f64>,
    beta: f64,
    se: f64,
    /// The objective, less the log likelihood of the null fit.
    height: f64,
    step: Vec<f64>,
    decrement: f64,
}

impl Logistic<'_> {
    fn fit(&self, firth: Firth, near_beta: f64) -> Option<Fit> {
        let fit = |end: Point, null_height: f64, method| {
            let chisq = (2.0 * (end.height - null_height)).max(0.0);
            Some(Fit { beta: end.beta.into(), se: end.se.into(), chisq, method })
        };
        if let Some(end) = self.climb(Objective::Likelihood, 0.0, 1e-10) {
            let size = end.beta.abs().max(end.se);
            if (size - ML_BOUND).abs() < 1e-5 {
                return None;
            } else if size < ML_BOUND {
                return fit(end, 0.0, Method::MaximumLikelihood);
            }
        }
        if firth == Firth::Off {
            return fit(self.climb(Objective::LogF, 0.0, 1e-10)?, 0.0, Method::LogF);
        }
        let null_height = self.climb(Objective::FirthNull, 0.0, 1e-7)?.height;
        let tolerance = (1e-9 / self.unit).clamp(2e-14, 1e-10);
        fit(self.climb(Objective::Firth, near_beta, tolerance)?, null_height, Method::Firth)
    }

    /// Takes Fisher scoring steps, with step halving, until the decrement is below `tolerance`.
    fn climb(&self, objective: Objective, beta: f64, tolerance: f64) -> Option<Point> {
        let mut predictor = self.null.to_vec();
        if beta != 0.0 {
            let genotype = predictor.iter_mut().zip(&self.columns.last()?.high);
            genotype.for_each(|(eta, h)| *eta += beta / self.unit * h);
        }
        let mut here = self.evaluate(objective, predictor, beta);
        // Whole steps on Firth's objective can swing from side to side for ever.
        let is_firth = matches!(objective, Objective::Firth | Objective::FirthNull);
        let (longest, steps) = if is_firth { (0.5, 2000) } else { (1.0, 200) };
        let mut stride: f64 = longest;
        for _ in 0..steps {
            if here.decrement < tolerance {
                return Some(here);
            } else if objective == Objective::Likelihood && here.beta.abs() > 3.0 * ML_BOUND {
                return None;
            }
            let mut change = vec![0.0; self.null.len()];
            for (column, step) in self.columns.iter().zip(&here.step) {
                let terms = change[column.people.clone()].iter_mut().zip(&column.high);
                terms.for_each(|(change, x)| *change += step * x);
            }
            let moves = change.iter().zip(&here.predictor);
            let furthest =
                moves.map(|(by, at)| by.abs() / (1.0 + 0.3 * at.abs())).fold(1.0, f64::max);
            let length = stride / furthest;
            change.iter_mut().zip(&here.predictor).for_each(|(by, at)| *by = at + length * *by);
            let beta = here.beta + length * self.unit * here.step.last()?;
            let there = self.evaluate(objective, change, beta);
            if there.height >= here.height - 1e-9 * (1.0 + here.height.abs()) {
                (here, stride) = (there, longest.min(2.0 * stride));
            } else {
                stride /= 4.0;
            }
        }
        None
    }

    fn evaluate(&self, objective: Objective, predictor: Vec<f64>, beta: f64) -> Point {
        let (mut height, mut weights, mut residuals) = (0.0, Vec::new(), Vec::new());
        for ((&eta, &null), &y) in predictor.iter().zip(self.null).zip(self.outcome) {
            let (sign, tail) = (2.0 * y - 1.0, (-eta.abs()).exp());
            weights.push(tail / ((1.0 + tail) * (1.0 + tail)));
            residuals.push(sign * if sign * eta > 0.0 { tail } else { 1.0 } / (1.0 + tail));
            if eta != null {
                let odds = (1.0 + (-null.abs()).exp()) / (1.0 + tail);
                height += (sign * eta).min(0.0) - (sign * null).min(0.0) + odds.ln();
            }
        }
        let (columns, last) = (&self.columns, self.columns.len() - 1);
        let row =
            |j: usize| columns[..=j].iter().map(|x| x.weighted_dot(columns[j], &weights)).collect();
        let mut factor: Vec<Vec<f64>> = (0..=last).map(row).collect();
        let half_tanh = 0.5 * (beta / 2.0).tanh();
        if objective == Objective::LogF {
            factor[last][last] += (0.25 - half_tanh * half_tanh) * self.unit * self.unit;
            height -= (beta / 2.0).cosh().ln();
        }
        cholesky(&mut factor);
        if matches!(objective, Objective::Firth | Objective::FirthNull) {
            height += (0..=last).map(|j| factor[j][j].ln()).sum::<f64>();
            let mut x = vec![0.0; last + 1];
            for (i, residual) in residuals.iter_mut().enumerate() {
                let value = |it: &Column| it.high.get(i.wrapping_sub(it.people.start)).copied();
                x.iter_mut().zip(columns).for_each(|(x, it)| *x = value(it).unwrap_or(0.0));
                solve_lower(&factor, &mut x);
                *residual += weights[i] * dot(&x, &x) * (0.5 - self.outcome[i] + *residual);
            }
        }
        let score = |column: &&Column| dot(&column.high, &residuals[column.people.clone()]);
        let mut step = Vec::from_iter(columns.iter().map(score));
        step[last] -= if objective == Objective::LogF { half_tanh * self.unit } else { 0.0 };
        solve_lower(&factor, &mut step);
        step[last] *= f64::from(objective != Objective::FirthNull);
        let decrement = dot(&step, &step).sqrt();
        for j in (0..=last).rev() {
            let later: f64 = (j + 1..=last).map(|i| factor[i][j] * step[i]).sum();
            step[j] = (step[j] - later) / factor[j][j];
        }
        let se = self.unit / factor[last][last];
        Point { predictor, weights, beta, se, height, step, decrement }
    }
}

fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

/// Replaces the rows of a lower triangle by those of its Cholesky factor.
fn cholesky(rows: &mut [Vec<f64>]) {
    for j in 0..rows.len() {
        let (done, [row, ..]) = rows.split_at_mut(j) else { unreachable!() };
        solve_lower(done, &mut row[..j]);
        row[j] = (row[j] - dot(&row[..j], &row[..j]) + f64::MIN_POSITIVE).sqrt();
    }
}

fn solve_lower(factor: &[Vec<f64>], values: &mut [f64]) {
    for (j, row) in factor.iter().enumerate() {
        values[j] = (values[j] - dot(&row[..j], &values[..j])) / row[j];
    }
}
