//! Fits a binary trait's variants by maximum likelihood, and with a penalty where that has no usable maximum or
//! the analysis asks for one.

use cofit_core::{Estimate, Firth, Method, Outcome, Row, SecureSum, VariantIndex};

use super::IterationBudget;
use super::calls::GenotypeColumn;
use super::context::{BatchContext, BatchError};
use super::model::Model;
use super::newton::{self, NewtonFit};
use super::projection::{self, Purpose};
use super::series::{self, Unfinished};
use crate::Workers;
use crate::p_value::normal_log10p;

/// Logistic regression. Newton-Raphson rounds finish the rows that the shared pass leaves.
pub(super) struct Logistic;

impl Model for Logistic {
    async fn fit_columns(
        &self,
        context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
        columns: Vec<GenotypeColumn>,
        budget: IterationBudget,
        rows: &mut Vec<Row>,
    ) -> Result<(), BatchError> {
        let (model, null) = (context.model, &context.model.null);
        if null.firth == Firth::All {
            return fit_by_firth(context, columns, budget, rows).await;
        }
        let for_firth = matches!(null.firth, Firth::Below(_)).then(|| columns.clone());
        let Unfinished { columns, mut newton_fits } =
            series::run(context, columns, budget, rows).await?;
        let purpose = if null.firth == Firth::Off { Purpose::BoundedFit } else { Purpose::Firth };
        let columns = projection::independent_columns(context, columns, purpose, rows).await?;
        newton_fits.extend(columns.into_iter().map(|column| NewtonFit::from_null(model, column)));
        newton_fits.sort_by_key(|fit| fit.column.variant);
        newton::run(context, newton_fits, budget, rows).await?;

        let Some(mut columns) = for_firth else { return Ok(()) };
        choose_for_firth(null.firth, &mut columns, rows);
        fit_by_firth(context, columns, budget, rows).await
    }
}

/// Removes the rows whose Wald p-value is low enough that the analysis wants Firth's fit instead, and
/// keeps only those variants in `columns`.
fn choose_for_firth(firth: Firth, columns: &mut Vec<GenotypeColumn>, rows: &mut Vec<Row>) {
    let is_below =
        |row: &mut Row| matches!(row.outcome, Outcome::Fitted(_, fit) if wants_firth(firth, &fit));
    let chosen: Vec<VariantIndex> = rows.extract_if(.., is_below).map(|row| row.variant).collect();
    columns.retain(|column| chosen.contains(&column.variant));
}

/// Returns whether the analysis wants Firth's fit in place of this estimate.
fn wants_firth(firth: Firth, fit: &Estimate) -> bool {
    let Firth::Below(p) = firth else { return false };
    fit.method == Method::MaximumLikelihood && normal_log10p(fit.beta / fit.se) > -libm::log10(p)
}

/// Fits the variants by Firth's method, without trying maximum likelihood first.
async fn fit_by_firth(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    columns: Vec<GenotypeColumn>,
    budget: IterationBudget,
    rows: &mut Vec<Row>,
) -> Result<(), BatchError> {
    let model = context.model;
    let columns = projection::independent_columns(context, columns, Purpose::Firth, rows).await?;
    let fit = |column| {
        let mut fit = NewtonFit::from_null(model, column);
        fit.restart_firth();
        fit
    };
    newton::run(context, columns.into_iter().map(fit).collect(), budget, rows).await?;
    Ok(())
}
