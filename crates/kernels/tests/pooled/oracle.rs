//! Computes the pooled fit independently: one matrix with a dummy for each site, Gram-Schmidt
//! instead of normal equations, and plain Fisher scoring in short steps.

use cofit_core::{Family, Firth, Method};

use crate::cohort::PooledCohort;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Expected {
    Withheld,
    Collinear,
    Fit { beta: f64, se: f64, chisq: f64, method: Method },
}

pub(crate) struct Oracle<'a> {
    cohort: &'a PooledCohort,
    pub samples: Vec<usize>,
    outcome: Vec<f64>,
    /// An orthonormal basis of the intercepts and the kept covariates.
    basis: Vec<Vec<f64>>,
    null_predictor: Vec<f64>,
}

fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

fn centred(mut values: Vec<f64>) -> Vec<f64> {
    for _ in 0..2 {
        let mean = values.iter().sum::<f64>() / values.len() as f64;
        values.iter_mut().for_each(|value| *value -= mean);
    }
    values
}

/// Returns the residual and the coefficients.
fn project(basis: &[Vec<f64>], mut column: Vec<f64>) -> (Vec<f64>, Vec<f64>) {
    let mut coefficients = vec![0.0; basis.len()];
    for (place, unit) in basis.iter().enumerate().chain(basis.iter().enumerate()) {
        let part = dot(unit, &column);
        coefficients[place] += part;
        column.iter_mut().zip(unit).for_each(|(value, unit)| *value -= part * unit);
    }
    (column, coefficients)
}

fn normalised(column: Vec<f64>) -> (Vec<f64>, f64) {
    let length = dot(&column, &column).sqrt();
    (column.iter().map(|value| value / length).collect(), length)
}

/// The residual, unless the column is collinear.
fn unexplained(basis: &[Vec<f64>], column: Vec<f64>) -> Option<Vec<f64>> {
    let varies = column.iter().any(|&value| value != column[0]);
    let column = centred(column);
    let variation = dot(&column, &column);
    let residual = project(basis, column).0;
    (varies && dot(&residual, &residual) >= 1e-10 * variation).then_some(residual)
}

impl<'a> Oracle<'a> {
    pub(crate) fn new(cohort: &'a PooledCohort) -> Self {
        let samples: Vec<usize> = (0..cohort.site.len()).filter(|&i| cohort.analysed[i]).collect();
        let pick = |all: &[f64]| samples.iter().map(|&i| all[i]).collect::<Vec<f64>>();
        let dummy = |site| samples.iter().map(|&i| f64::from(cohort.site[i] == site)).collect();
        let dummies = (0..cohort.sites).filter(|_| cohort.site_intercepts).map(dummy);
        let mut basis = vec![normalised(vec![1.0; samples.len()]).0];
        let mut own: Vec<Vec<f64>> = Vec::new();
        for site in 0..cohort.sites {
            let here = |value: &dyn Fn(usize) -> f64| {
                let value = |&i: &usize| if cohort.site[i] == site { value(i) } else { 0.0 };
                samples.iter().map(value).collect::<Vec<f64>>()
            };
            for levels in &cohort.site_levels {
                let all = 0..=*levels.iter().max().unwrap();
                own.extend(all.map(|level| here(&|i| f64::from(levels[i] == level))));
            }
            own.extend(cohort.site_covariates.iter().map(|all| here(&|i| all[i])));
        }
        own.retain(|column| column.iter().all(|value| !value.is_nan()));
        for column in dummies.chain(own).chain(cohort.covariates.iter().map(|all| pick(all))) {
            basis.extend(unexplained(&basis, column).map(|residual| normalised(residual).0));
        }
        let (outcome, mut null_predictor) = (pick(&cohort.outcome), vec![0.0; samples.len()]);
        if cohort.family == Family::Logistic {
            null_predictor =
                fisher_scoring(&basis, &outcome, null_predictor, Objective::Likelihood)
                    .expect("a null fit")
                    .0;
        }
        Self { cohort, samples, outcome, basis, null_predictor }
    }

    /// Returns the number of samples with a dosage, and their mean dosage.
    pub(crate) fn calls(&self, variant: usize) -> (usize, f64) {
        let dosages = self.samples.iter().map(|&i| self.cohort.variants[variant][i]);
        let called: Vec<f64> = dosages.filter(|dosage| !dosage.is_nan()).collect();
        (called.len(), called.iter().sum::<f64>() / called.len().max(1) as f64)
    }

    pub(crate) fn fit(&self, variant: usize, min_carriers: usize) -> Expected {
        let dosages = &self.cohort.variants[variant];
        let cap = min_carriers.div_ceil(3);
        let counts = (0..self.cohort.sites).map(|site| self.carriers(dosages, site));
        let (full, few): (Vec<_>, Vec<_>) = counts.filter(|&it| it > 0).partition(|&it| it >= cap);
        let rest =
            if few.len() < 3 { few.into_iter().fold(0, usize::max) } else { few.iter().sum() };
        if full.len() * cap + rest < min_carriers {
            return Expected::Withheld;
        }
        let Some(genotype) = self.genotype(variant) else {
            return Expected::Collinear;
        };
        if self.cohort.family == Family::Linear {
            let (unit, length) = normalised(genotype);
            let (residual, parts) =
                project(&[&self.basis[..], &[unit]].concat(), centred(self.outcome.clone()));
            let freedom = (self.samples.len() - parts.len()) as f64;
            let se = (dot(&residual, &residual) / freedom).sqrt() / length;
            let beta = parts[parts.len() - 1] / length;
            return Expected::Fit {
                beta,
                se,
                chisq: (beta / se).powi(2),
                method: Method::LeastSquares,
            };
        }
        let columns = [&self.basis[..], &[genotype]].concat();
        let fit = |objective| {
            fisher_scoring(&columns, &self.outcome, self.null_predictor.clone(), objective)
        };
        match fit(Objective::Likelihood) {
            Some((predictor, beta, se)) if beta.abs() <= 5.0 && se <= 5.0 => {
                let chisq = self.chisq(&columns, &predictor, false);
                Expected::Fit { beta, se, chisq, method: Method::MaximumLikelihood }
            }
            _ if self.cohort.firth == Firth::Off => self.log_f(columns),
            _ => {
                let (predictor, beta, se) =
                    fit(Objective::Penalised).expect("Firth's fit converges");
                let chisq = self.chisq(&columns, &predictor, true);
                Expected::Fit { beta, se, chisq, method: Method::Firth }
            }
        }
    }

    /// Fits by maximum likelihood with one more sample: half a case, who has a genotype of 1 and zero
    /// in every other column.
    fn log_f(&self, mut columns: Vec<Vec<f64>>) -> Expected {
        columns.iter_mut().rev().enumerate().for_each(|(j, column)| column.push(f64::from(j == 0)));
        let outcome = [&self.outcome[..], &[0.5]].concat();
        let null = [&self.null_predictor[..], &[0.0]].concat();
        let height = |at: &[f64]| score(&columns, &outcome, at, Objective::Likelihood).objective;
        let (predictor, beta, se) =
            fisher_scoring(&columns, &outcome, null.clone(), Objective::Likelihood).unwrap();
        let chisq = (2.0 * (height(&predictor) - height(&null))).max(0.0);
        Expected::Fit { beta, se, chisq, method: Method::LogF }
    }

    /// Computes Firth's fit in far shorter steps, which matters if its objective has several maxima.
    pub(crate) fn careful_firth(&self, variant: usize) -> Expected {
        let genotype = self.genotype(variant).unwrap();
        let columns = [&self.basis[..], &[genotype]].concat();
        let climb = |kind| {
            let (near, first) = creep(&columns, &self.outcome, self.null_predictor.clone(), kind);
            let (predictor, rest, se) =
                fisher_scoring(&columns, &self.outcome, near, kind).unwrap();
            (score(&columns, &self.outcome, &predictor, kind).objective, first + rest, se)
        };
        let (objective, beta, se) = climb(Objective::Penalised);
        let chisq = (2.0 * (objective - climb(Objective::PenalisedNull).0)).max(0.0);
        Expected::Fit { beta, se, chisq, method: Method::Firth }
    }

    /// Returns whether very short steps and the damped steps of `tests/oracle/firth.R` end at
    /// different maxima, in Firth's fit or in its null model.
    pub(crate) fn has_two_ends(&self, variant: usize) -> bool {
        let columns = [&self.basis[..], &[self.genotype(variant).unwrap()]].concat();
        let (outcome, null) = (&self.outcome, &self.null_predictor);
        [Objective::Penalised, Objective::PenalisedNull].into_iter().any(|kind| {
            let near = creep(&columns, outcome, null.clone(), kind).0;
            let end = fisher_scoring(&columns, outcome, near, kind).unwrap().0;
            let height = score(&columns, outcome, &end, kind).objective;
            let damped =
                |later| damped_height(&columns, outcome, null.clone(), kind, later, height);
            [0.7, 0.3, 0.1].into_iter().find_map(damped).is_some_and(|h| (h - height).abs() > 1e-6)
        })
    }

    /// Returns the likelihood-ratio statistic of the fit that has this linear predictor.
    fn chisq(&self, columns: &[Vec<f64>], predictor: &[f64], firth: bool) -> f64 {
        let mut null = self.null_predictor.clone();
        if firth {
            null =
                fisher_scoring(columns, &self.outcome, null, Objective::PenalisedNull).unwrap().0;
        }
        let kind = if firth { Objective::Penalised } else { Objective::Likelihood };
        let objective = |predictor| score(columns, &self.outcome, predictor, kind).objective;
        (2.0 * (objective(predictor) - objective(&null))).max(0.0)
    }

    fn genotype(&self, variant: usize) -> Option<Vec<f64>> {
        let PooledCohort { variants, site, site_intercepts, .. } = self.cohort;
        let group = |i: usize| if *site_intercepts { site[i] } else { 0 };
        let mut totals = vec![(0.0, 0.0); self.cohort.sites];
        for &i in self.samples.iter().filter(|&&i| !variants[variant][i].is_nan()) {
            let (sum, calls) = totals[group(i)];
            totals[group(i)] = (sum + variants[variant][i], calls + 1.0);
        }
        let dosage = |&i: &usize| {
            let mean = totals[group(i)].0 / f64::max(totals[group(i)].1, 1.0);
            let filled = Some(variants[variant][i]).filter(|d| !d.is_nan()).unwrap_or(mean);
            filled * self.cohort.male.as_ref().map_or(1.0, |male| 1.0 - 0.5 * male[i])
        };
        unexplained(&self.basis, self.samples.iter().map(dosage).collect())
    }

    fn carriers(&self, dosages: &[f64], site: usize) -> usize {
        let here = self.samples.iter().filter(|&&i| self.cohort.site[i] == site);
        let called: Vec<f64> = here.map(|&i| dosages[i]).filter(|d| !d.is_nan()).collect();
        let major = if called.iter().sum::<f64>() <= called.len() as f64 { 0.0 } else { 2.0 };
        let carriers = called.iter().filter(|&dosage| (dosage - major).abs() >= 0.5).count();
        let residual = centred(called);
        carriers.min((8.0 * dot(&residual, &residual) + 1e-6) as usize)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Objective {
    Likelihood,
    Penalised,
    /// The penalised likelihood, with the last column's coefficient held.
    PenalisedNull,
}

struct Scoring {
    objective: f64,
    step: Vec<f64>,
    se: f64,
    decrement: f64,
}

fn score(columns: &[Vec<f64>], outcome: &[f64], predictor: &[f64], kind: Objective) -> Scoring {
    let firth = kind != Objective::Likelihood;
    let chance = |eta: f64| 1.0 / (1.0 + (-eta).exp());
    let roots: Vec<f64> =
        predictor.iter().map(|&eta| (chance(eta) * chance(-eta)).sqrt()).collect();
    let (mut q, mut r) = (Vec::new(), Vec::new());
    for column in columns {
        let (residual, mut above) =
            project(&q, column.iter().zip(&roots).map(|(x, w)| x * w).collect());
        let (unit, length) = normalised(residual);
        above.push(length);
        q.push(unit);
        r.push(above);
    }
    let (mut objective, mut residuals) = (0.0, Vec::new());
    for (i, (&eta, &y)) in predictor.iter().zip(outcome).enumerate() {
        let hat: f64 = if firth { q.iter().map(|unit| unit[i] * unit[i]).sum() } else { 0.0 };
        residuals.push(y * chance(-eta) - (1.0 - y) * chance(eta) + hat * (0.5 - chance(eta)));
        objective += if y == 1.0 { chance(eta).ln() } else { chance(-eta).ln() + y * eta };
    }
    let k = columns.len();
    objective += f64::from(firth) * (0..k).map(|j| r[j][j].ln()).sum::<f64>();
    let mut step = vec![0.0; k];
    for j in 0..k {
        step[j] = (dot(&columns[j], &residuals) - dot(&r[j][..j], &step)) / r[j][j];
    }
    if kind == Objective::PenalisedNull {
        step[k - 1] = 0.0;
    }
    let decrement = dot(&step, &step).sqrt();
    for j in (0..k).rev() {
        step[j] = (step[j] - (j + 1..k).map(|i| r[i][j] * step[i]).sum::<f64>()) / r[j][j];
    }
    Scoring { objective, step, se: 1.0 / r[k - 1][k - 1], decrement }
}

/// Maximises the likelihood by Fisher scoring with step halving. Returns the linear predictor, and
/// the last column's coefficient and standard error.
fn fisher_scoring(
    columns: &[Vec<f64>],
    outcome: &[f64],
    mut predictor: Vec<f64>,
    kind: Objective,
) -> Option<(Vec<f64>, f64, f64)> {
    let firth = kind != Objective::Likelihood;
    let (mut beta, mut here) = (0.0, score(columns, outcome, &predictor, kind));
    // Fisher scoring of Firth's objective can bounce for ever, but not in half steps.
    let mut stride: f64 = if firth { 0.5 } else { 1.0 };
    for _ in 0..if firth { 20_000 } else { 200 } {
        if here.decrement < 1e-11 {
            return Some((predictor, beta, here.se));
        }
        let change = |i: usize| columns.iter().zip(&here.step).map(|(x, s)| x[i] * s).sum::<f64>();
        let changes: Vec<f64> = (0..outcome.len()).map(change).collect();
        let relative =
            changes.iter().zip(&predictor).map(|(c, eta)| c.abs() / (1.0 + 0.2 * eta.abs()));
        let length = stride.min(stride / relative.fold(0.0, f64::max));
        let trial: Vec<f64> =
            predictor.iter().zip(changes).map(|(eta, c)| eta + length * c).collect();
        let there = score(columns, outcome, &trial, kind);
        // Without covariates many terms are equal, so the objective's rounding errors add up.
        if there.objective >= here.objective - 1e-9 - 1e-11 * here.objective.abs() {
            beta += length * here.step[columns.len() - 1];
            (predictor, here) = (trial, there);
        } else {
            stride *= 0.5;
        }
    }
    None
}

/// Returns the objective at which Fisher scoring settles or passes `known_height`, if after its first
/// steps it takes the share `later` of each. It has none if it falls below its start.
fn damped_height(
    columns: &[Vec<f64>],
    outcome: &[f64],
    mut predictor: Vec<f64>,
    kind: Objective,
    later: f64,
    known_height: f64,
) -> Option<f64> {
    let lowest = score(columns, outcome, &predictor, kind).objective - 1e-6;
    for count in 0..(300.0 / later) as usize {
        let here = score(columns, outcome, &predictor, kind);
        let is_climb = here.decrement.is_finite() && here.objective >= lowest;
        if here.decrement < 1e-5 || here.objective > known_height + 1e-4 || !is_climb {
            return is_climb.then_some(here.objective);
        }
        let share = [0.01, 0.05, 0.25].get(count / 5).unwrap_or(&later);
        for (column, step) in columns.iter().zip(here.step) {
            predictor.iter_mut().zip(column).for_each(|(eta, x)| *eta += share * step * x);
        }
    }
    None
}

/// Follows Fisher scoring in very short steps, by the midpoint rule, until it has nearly stopped.
/// Returns the linear predictor and the last column's coefficient.
fn creep(
    columns: &[Vec<f64>],
    outcome: &[f64],
    mut predictor: Vec<f64>,
    kind: Objective,
) -> (Vec<f64>, f64) {
    let moved = |from: &[f64], step: &[f64], length: f64| {
        let change = |i: usize| columns.iter().zip(step).map(|(x, s)| x[i] * s).sum::<f64>();
        Vec::from_iter(from.iter().enumerate().map(|(i, eta)| eta + length * change(i)))
    };
    let mut beta = 0.0;
    for _ in 0..100_000 {
        let here = score(columns, outcome, &predictor, kind);
        if here.decrement < 1e-4 {
            break;
        }
        let whole = moved(&predictor, &here.step, 1.0);
        let relative = whole
            .iter()
            .zip(&predictor)
            .map(|(to, eta)| (to - eta).abs() / (1.0 + 0.1 * eta.abs()));
        let length = 0.04 / relative.fold(0.4, f64::max);
        let step = score(columns, outcome, &moved(&predictor, &here.step, 0.5 * length), kind).step;
        beta += length * step[columns.len() - 1];
        predictor = moved(&predictor, &step, length);
    }
    (predictor, beta)
}
