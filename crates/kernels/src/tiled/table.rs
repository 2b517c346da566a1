//! A scan's design with one row per person, so that a rare variant's carriers are cheap to fetch.

use std::sync::OnceLock;

use cofit_core::Family;
use cofit_regression::Design;
use cofit_regression::linalg::total;
use cofit_regression::logistic::LogisticTerms;

use super::background::Background;
use super::rows::Rows;

/// The least size of a logistic residual, so that it keeps its sign in float32.
pub(super) const LEAST: f64 = 1e-25;

// A row. The covariates follow, and then, where males are halved, one for a male.
/// The null fit's residual. For a logistic trait, its size is the chance of the other outcome.
pub(super) const RESIDUAL: usize = 0;
/// Logistic: the null fit's predictor. Linear: 1 for who is analysed.
pub(super) const PREDICTOR: usize = 1;
pub(super) const COVARIATES: usize = 2;

pub(super) fn weight_of(residual: f64) -> f64 {
    residual.abs() * (1.0 - residual.abs())
}

pub(crate) struct Table {
    pub(super) family: Family,
    /// The design's columns, the constant included.
    pub(super) columns: usize,
    pub(super) constant: f64,
    /// The constant's part of a person's leverage (their squared length in whitened columns).
    pub(super) constant_leverage: f64,
    /// For everyone in the store. Who is not analysed has only zeros.
    pub(super) rows: Rows,
    pub(super) analysed: u32,
    /// Their pooled share, if their dosages are halved.
    pub(super) males: Option<f64>,
    /// Minus the null fit's log likelihood.
    pub(super) null_loss: f64,
    pub(super) background: OnceLock<Background>,
}

impl Table {
    /// `design` must be whole.
    pub fn new(design: &Design) -> Self {
        let (columns, people) = (design.columns.len(), design.analysed.len());
        let (males, logistic) = (design.males.as_ref(), design.family == Family::Logistic);
        let width = columns + 1 + usize::from(males.is_some());
        let constant = design.constant();
        let (mut rows, mut row) = (Rows::zeros(people, width), vec![0.0; width]);
        let mut weights = Vec::with_capacity(design.outcome.len());
        let mut losses = Vec::new();
        for (place, person) in (0..people).filter(|&person| design.analysed[person]).enumerate() {
            (row[RESIDUAL], row[PREDICTOR]) = (design.outcome[place], 1.0);
            if logistic {
                let terms = LogisticTerms::at(design.predictor[place], design.outcome[place]);
                row[RESIDUAL] = terms.residual.abs().max(LEAST).copysign(terms.residual);
                row[PREDICTOR] = design.predictor[place];
                losses.push(terms.loss());
            }
            weights.push(if logistic { weight_of(row[RESIDUAL]) } else { 1.0 });
            let others = design.columns[1..].iter().chain(males.map(|males| &males.indicator));
            row[COVARIATES..]
                .iter_mut()
                .zip(others)
                .for_each(|(value, column)| *value = column[place]);
            rows.set(person, &row);
        }
        Self {
            family: design.family,
            columns,
            constant,
            constant_leverage: design.constant_leverage(total(&weights)),
            rows,
            analysed: weights.len() as u32,
            males: males.map(|males| males.share),
            null_loss: total(&losses),
            background: OnceLock::new(),
        }
    }

    /// Those in the store, analysed or not.
    pub fn people(&self) -> usize {
        self.rows.people()
    }
}
