//! A reference fit on the pooled samples, for a model with an intercept, age and one variant.
//!
//! It shares no arithmetic with the code under test.

use std::array::from_fn;
use std::collections::BTreeMap;

use cofit_core::{Coding, VariantIndex};

#[derive(Clone)]
pub(crate) struct Sample {
    pub disease: f64,
    pub height: f64,
    pub age: f64,
    pub dosages: BTreeMap<VariantIndex, f64>,
}

type Vector = [f64; 3];
type Matrix = [Vector; 3];

/// Returns the variant's beta and standard error, or `None` if the fit does not converge.
///
/// A logistic fit that diverges or has an extreme estimate falls back to the log-F penalty, which is
/// half a case with a dosage of 1 and no intercept.
pub(crate) fn fit(
    samples: &[&Sample],
    variant: VariantIndex,
    coding: Coding,
    is_logistic: bool,
) -> Option<(f64, f64)> {
    let outcome = |sample: &Sample| if is_logistic { sample.disease } else { sample.height };
    let coded = |dosage: f64| match coding {
        Coding::Additive => dosage,
        Coding::Dominant => dosage.min(1.0),
        Coding::Recessive => (dosage - 1.0).max(0.0),
    };
    let rows: Vec<_> =
        samples.iter().map(|p| ([1.0, p.age, coded(p.dosages[&variant])], outcome(p))).collect();
    if !is_logistic {
        let covariance = inverse(weighted_gram(&rows, |_| 1.0));
        let beta = times(&covariance, &from_fn(|j| rows.iter().map(|(x, y)| x[j] * y).sum()));
        let squares: f64 = rows.iter().map(|(x, y)| (y - dot(x, &beta)).powi(2)).sum();
        return Some((beta[2], (squares / (rows.len() - 3) as f64 * covariance[2][2]).sqrt()));
    }
    let is_moderate = |&(beta, se): &(f64, f64)| beta.abs() <= 5.0 && se <= 5.0;
    let log_f = || fisher_scoring(&[&rows[..], &[([0.0, 0.0, 1.0], 0.5)]].concat(), false);
    fisher_scoring(&rows, false).filter(is_moderate).or_else(log_f)
}

/// Returns the variant's beta and standard error for the disease, with Firth's penalty.
pub(crate) fn firth(samples: &[&Sample], variant: VariantIndex) -> Option<(f64, f64)> {
    let rows = samples.iter().map(|it| ([1.0, it.age, it.dosages[&variant]], it.disease));
    fisher_scoring(&Vec::from_iter(rows), true)
}

/// Returns the score statistic for the hypothesis that the variant's effect on height is `beta`. It is
/// the share of the residual sum of squares that freeing the effect removes, times the degrees of freedom.
pub(crate) fn score_statistic(samples: &[&Sample], variant: VariantIndex, beta: f64) -> f64 {
    let (own, se) =
        fit(samples, variant, Coding::Additive, false).expect("least squares always has a fit");
    let (wald, people) = (((own - beta) / se).powi(2), samples.len() as f64);
    (people - 2.0) * wald / (people - 3.0 + wald)
}

/// Fits a logistic model by Fisher scoring with half steps.
fn fisher_scoring(rows: &[(Vector, f64)], is_firth: bool) -> Option<(f64, f64)> {
    let mut beta = [0.0; 3];
    for _ in 0..500 {
        let risk = |x: &Vector| 1.0 / (1.0 + (-dot(x, &beta)).exp());
        let weight = |x: &Vector| risk(x) * (1.0 - risk(x));
        let covariance = inverse(weighted_gram(rows, weight));
        let hat =
            |x: &Vector| if is_firth { weight(x) * dot(x, &times(&covariance, x)) } else { 0.0 };
        let residual = |(x, y): &(Vector, f64)| y - risk(x) + hat(x) * (0.5 - risk(x));
        let step =
            times(&covariance, &from_fn(|j| rows.iter().map(|row| row.0[j] * residual(row)).sum()));
        if step.iter().all(|change| change.abs() < 1e-11) {
            return Some((beta[2], covariance[2][2].sqrt()));
        }
        beta = from_fn(|j| beta[j] + 0.5 * step[j]);
    }
    None
}

fn weighted_gram(rows: &[(Vector, f64)], weight: impl Fn(&Vector) -> f64) -> Matrix {
    from_fn(|i| from_fn(|j| rows.iter().map(|(x, _)| weight(x) * x[i] * x[j]).sum()))
}

/// Inverts a symmetric 3×3 matrix by its cofactors.
fn inverse(m: Matrix) -> Matrix {
    let at = |i: usize, j: usize| m[i % 3][j % 3];
    let cofactors: Matrix = from_fn(|i| {
        from_fn(|j| at(i + 1, j + 1) * at(i + 2, j + 2) - at(i + 1, j + 2) * at(i + 2, j + 1))
    });
    let determinant = dot(&m[0], &cofactors[0]);
    cofactors.map(|row| row.map(|cofactor| cofactor / determinant))
}

fn times(matrix: &Matrix, vector: &Vector) -> Vector {
    matrix.map(|row| dot(&row, vector))
}

fn dot(a: &Vector, b: &Vector) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}
