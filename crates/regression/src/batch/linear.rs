//! Fits a quantitative trait's variants by ordinary least squares.

use cofit_core::{Outcome, Row, SecureSum};

use super::calls::GenotypeColumn;
use super::context::{BatchContext, BatchError};
use super::model::Model;
use super::projection::{self, Purpose};
use super::rounding::{self, Candidate};
use super::{IterationBudget, series};
use crate::Workers;

/// Linear regression. The exact projection finishes the rows that the shared pass leaves.
pub(super) struct Linear;

impl Model for Linear {
    async fn fit_columns(
        &self,
        context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
        columns: Vec<GenotypeColumn>,
        budget: IterationBudget,
        rows: &mut Vec<Row>,
    ) -> Result<(), BatchError> {
        let (null, mut candidates) = (&context.model.null, Vec::new());
        let columns = series::run(context, columns, budget, rows).await?.columns;
        for one in projection::project(context, columns, Purpose::LeastSquares, rows).await? {
            let GenotypeColumn { variant, calls, .. } = one.column;
            match one.least_squares(null) {
                Some((estimate, sensitivity)) => {
                    candidates.push(Candidate::new(null, &one.column, estimate, sensitivity))
                }
                None => rows.push(Row { variant, outcome: Outcome::NoConvergence(calls) }),
            }
        }
        rounding::publish(context, candidates, rows).await
    }
}
