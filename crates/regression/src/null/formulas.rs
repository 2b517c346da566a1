//! Finds the covariates that a site computes from others, and the sites that share a formula.
//!
//! If some sites have `derived = 2 * age`, a variant's total with `derived - 2 * age` is a sum over the other
//! sites alone. Three of those must carry the variant. The sites at which nothing predicts `derived` are among
//! them whatever the formula, so they are counted if there are three.
//!
//! Otherwise each formula has its own set. A site never shows its coefficients, but only adds one to the count
//! of their *label*, which is a short hash of their rounded values.
//!
//! A formula that holds about as well at the other sites removes no site from a total, and has no label. That is
//! so of age and its square within a decade.

use cofit_core::{Covariate, Digest, SecureSum};

use super::AnalysedData;
use super::combinations::squares_about_mean;
use super::sharing::{MIN_MATERIAL_VARIANCE, MIN_VOTERS};
use crate::linalg::{PackedTriangle, add_scaled, dot, total};

/// Is added to the diagonal of a matrix of correlations, so that it has an inverse.
const RIDGE: f64 = 1e-10;
/// Coefficients are rounded to powers of each of these. The first joins formulas whose results were rounded, and
/// the second parts exact ones that are close.
const GRID_RATIOS: [f64; 2] = [1.13, 1.0013];
/// A formula has no label if it leaves this share of the variance at its site that it leaves in the whole scan. The
/// value is part of the disclosure rules, and far stricter than [`MIN_MATERIAL_VARIANCE`].
const MIN_SUPPLIED_VARIANCE: f64 = 0.25;
/// The number of labels on each grid. Two formulas have the same one by chance once in so many times.
const LABELS_PER_GRID: usize = 256;
const LABELS_PER_COVARIATE: usize = GRID_RATIOS.len() * LABELS_PER_GRID;

/// What this site's other columns say about each of some covariates.
pub(super) struct Formulas {
    /// Whether the others, a constant and the site's own columns leave a material part of each one's variation.
    pub(super) are_unpredicted: Vec<bool>,
    /// The labels of the site's formulas, numbered through all covariates.
    labels: Vec<usize>,
}

impl Formulas {
    /// Finds this site's formulas. Any `pooled` vectors are one for each of the `covariates`, and their products
    /// are the covariances in the whole scan. Without them, every formula has a label.
    pub(super) fn of(
        covariates: &[&Covariate],
        pooled: Option<&[Vec<f64>]>,
        data: &AnalysedData,
    ) -> Self {
        let (columns, ones) = (data.columns, vec![1.0; data.outcome.len()]);
        let standardise = |covariate: &&Covariate| {
            let values = columns.of_analysed(&covariate.values);
            let (mean, squares) = (total(&values) / ones.len() as f64, squares_about_mean(&values));
            let factor = if squares > 0.0 { squares.sqrt().recip() } else { 0.0 };
            (Vec::from_iter(values.iter().map(|value| (value - mean) * factor)), factor)
        };
        let (mut left, factors): (Vec<_>, Vec<_>) = covariates.iter().map(standardise).unzip();
        data.remove_own_columns(&mut left);
        let (gram, count) = (PackedTriangle::gram(&left, &ones), covariates.len());
        let ridged =
            PackedTriangle::from_fn(count, |i, j| gram[(i, j)] + RIDGE * f64::from(i == j));
        let mut found = Self { are_unpredicted: vec![false; count], labels: Vec::new() };
        let Some(root) = ridged.cholesky().map(|factor| factor.inverse()) else { return found };
        let inverse = |j: usize, k: usize| {
            (j.max(k)..count).map(|i| root[(i, j)] * root[(i, k)]).sum::<f64>()
        };
        for j in 0..count {
            let variance_inflation = inverse(j, j);
            found.are_unpredicted[j] = variance_inflation * MIN_MATERIAL_VARIANCE < 1.0;
            let coefficients = (0..count).map(|k| inverse(j, k) / variance_inflation * factors[k]);
            let is_supplied = |pooled| {
                let own = 1.0 / (variance_inflation * ones.len() as f64);
                own > MIN_SUPPLIED_VARIANCE * variance_of(coefficients, pooled)
            };
            if pooled.is_some_and(is_supplied) {
                continue;
            }
            let others = (0..count).filter(|&k| k != j && !found.are_unpredicted[j]);
            let terms = others.map(|k| (k, inverse(j, k) / variance_inflation));
            let terms = terms.filter(|it| it.1.powi(2) > MIN_MATERIAL_VARIANCE);
            let terms = Vec::from_iter(terms.map(|(k, it)| (k, it * factors[k] / factors[j])));
            let grids = (0..GRID_RATIOS.len()).filter(|_| !terms.is_empty());
            found.labels.extend(grids.map(|grid| j * LABELS_PER_COVARIATE + label(&terms, grid)));
        }
        found
    }

    /// Returns whether this site is in the set of a `label`, which it is unless it has that formula.
    pub(super) fn vote(&self, label: usize) -> bool {
        !self.labels.contains(&label)
    }

    /// Returns the labels in whose sets a variant's carrying sites must be counted, in at most one round. Of
    /// these many `sites`, each covariate is `unpredicted` at so many.
    pub(super) async fn labels_to_count(
        &self,
        unpredicted: &[f64],
        sites: f64,
        sum: &mut impl SecureSum,
    ) -> Vec<usize> {
        let computed = (0..unpredicted.len()).filter(|&j| unpredicted[j] < MIN_VOTERS.into());
        let labels = Vec::from_iter(
            computed.flat_map(|j| j * LABELS_PER_COVARIATE..(j + 1) * LABELS_PER_COVARIATE),
        );
        if labels.is_empty() {
            return labels;
        }
        let totals =
            sum.sum_i64(labels.iter().map(|&it| i64::from(!self.vote(it))).collect()).await;
        let is_counted =
            |&(_, users): &(usize, i64)| users > 0 && sites - users as f64 >= MIN_VOTERS.into();
        labels.into_iter().zip(totals).filter(is_counted).map(|it| it.0).collect()
    }
}

/// Returns the variance of a combination of the covariates for which the `pooled` vectors stand.
fn variance_of(coefficients: impl Iterator<Item = f64>, pooled: &[Vec<f64>]) -> f64 {
    let mut sum = vec![0.0; pooled.iter().map(Vec::len).max().unwrap_or(0)];
    for (coefficient, vector) in coefficients.zip(pooled) {
        add_scaled(&mut sum[..vector.len()], coefficient, vector);
    }
    dot(&sum, &sum)
}

/// Returns the label of a formula on one `grid`. Its `terms` are places of covariates, with their coefficients.
fn label(terms: &[(usize, f64)], grid: usize) -> usize {
    let power = |x: f64| (libm::log(x.abs()) / libm::log(GRID_RATIOS[grid])).round() as i64;
    let rounded = Vec::from_iter(terms.iter().map(|&(place, x)| (place, x > 0.0, power(x))));
    grid * LABELS_PER_GRID + usize::from(Digest::of("cofit formula", &rounded).0[0])
}
