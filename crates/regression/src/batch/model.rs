//! The seam between the stages that all models share and each model's own fit.

use cofit_core::{Row, SecureSum};

use super::IterationBudget;
use super::calls::GenotypeColumn;
use super::context::{BatchContext, BatchError};
use super::linear::Linear;
use super::logistic::Logistic;
use crate::{ModelFit, Workers};

/// One kind of regression, as a batch sees it.
pub(super) trait Model {
    /// Fits the `columns` as far as `budget` allows, and adds their rows in any order. The columns are in
    /// ascending order, and have passed all the disclosure filters.
    async fn fit_columns(
        &self,
        context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
        columns: Vec<GenotypeColumn>,
        budget: IterationBudget,
        rows: &mut Vec<Row>,
    ) -> Result<(), BatchError>;
}

impl Model for ModelFit {
    async fn fit_columns(
        &self,
        context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
        columns: Vec<GenotypeColumn>,
        budget: IterationBudget,
        rows: &mut Vec<Row>,
    ) -> Result<(), BatchError> {
        match self {
            Self::Linear => Linear.fit_columns(context, columns, budget, rows).await,
            Self::Logistic => Logistic.fit_columns(context, columns, budget, rows).await,
            Self::Cox(null) => null.fit_columns(context, columns, budget, rows).await,
        }
    }
}
