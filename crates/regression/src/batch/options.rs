//! The stages that only some analyses ask for: INFO, and Firth's fit on request.

use cofit_core::{Estimate, Firth, Method, Outcome, Row, SecureSum, VariantIndex};

use super::calls::GenotypeColumn;
use super::context::{BatchContext, BatchError};
use super::newton::NewtonFit;
use super::{IterationBudget, newton, projection};
use crate::fixed_point::{FixedPointLayout, WordCount};
use crate::p_value::normal_log10p;
use crate::{GenotypeCoding, Partials, Work, Workers};

/// Sets each variant's INFO: the variance of its dosages divided by 2p(1 - p), the variance of true
/// genotypes in Hardy-Weinberg equilibrium.
pub(super) async fn add_info(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    columns: &mut [GenotypeColumn],
) -> Result<(), BatchError> {
    let requests = columns.iter().map(|c| (c.variant, GenotypeCoding::centred(c.mean))).collect();
    let unpack = |reply| if let Partials::CrossProducts(all) = reply { Some(all) } else { None };
    let products = context.ask(requests, Work::CrossProducts, unpack).await?;
    let layout = |column: &GenotypeColumn| {
        FixedPointLayout::new([column.length * column.length], WordCount::One)
    };
    let layouts: Vec<FixedPointLayout> = columns.iter().map(layout).collect();
    let squares =
        context.add(&layouts, products.iter().map(|p| vec![p.with_itself]).collect()).await?;
    for (GenotypeColumn { calls, .. }, squares) in columns.iter_mut().zip(squares) {
        let expected = 2.0 * calls.alt_frequency * (1.0 - calls.alt_frequency);
        calls.info =
            Some(squares[0] / (f64::from(calls.samples) * expected)).filter(|i| i.is_finite());
    }
    Ok(())
}

/// Removes the rows whose Wald p-value is low enough that the analysis wants Firth's fit instead, and
/// keeps only those variants in `columns`.
pub(super) fn choose_for_firth(
    firth: Firth,
    columns: &mut Vec<GenotypeColumn>,
    rows: &mut Vec<Row>,
) {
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
pub(super) async fn fit_by_firth(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    columns: Vec<GenotypeColumn>,
    budget: IterationBudget,
    rows: &mut Vec<Row>,
) -> Result<(), BatchError> {
    let model = context.model;
    let projected = projection::project(context, columns, rows).await?;
    let fit = |one: projection::Projected| {
        let mut fit = NewtonFit::from_null(model, one.into_column(&model.null));
        fit.restart_firth();
        fit
    };
    newton::run(context, projected.into_iter().map(fit).collect(), budget, rows).await?;
    Ok(())
}
