//! The fits of one batch of variants, in stages. Each stage finishes some variants and hands the
//! others on: the gate, the calls, the projection on the covariates, and full Newton rounds.

mod calls;
mod climb;
mod full_rounds;
mod projection;
mod rounds;
mod secant;
mod system;

use cofit_study::{Family, Outcome, Row, Rules, SecureSum, VariantIndex};

use self::climb::Climb;
use self::rounds::Rounds;
use crate::{SiteModel, Workers};

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Patience {
    /// Hard variants get no row, so that they do not hold up the others.
    FewRounds,
    ToTheEnd,
}

/// Fits `variants`, which are ascending. A variant's row does not depend on its batch.
pub async fn fit_batch(
    model: &SiteModel,
    rules: &Rules,
    variants: &[VariantIndex],
    patience: Patience,
    sum: &mut impl SecureSum,
    workers: &mut impl Workers,
) -> Vec<Row> {
    let mut rounds = Rounds { model, sum, workers };
    let mut rows = Vec::with_capacity(variants.len());
    let passed = calls::gate(&mut rounds, rules, variants, &mut rows).await;
    let called = calls::pool(&mut rounds, passed).await;
    let projected = projection::project(&mut rounds, called, &mut rows).await;
    match model.null.family {
        Family::Linear => rows.extend(projected.iter().map(|one| {
            let estimate = one.least_squares(&model.null);
            let failed = Outcome::NoConvergence(one.column.calls);
            let outcome = estimate.map_or(failed, |e| Outcome::Fitted(one.column.calls, e));
            Row { variant: one.column.variant, outcome }
        })),
        Family::Logistic => {
            let null_fit = vec![0.0; model.design().columns.len() + 1];
            let climbs = projected.into_iter().map(|one| Climb::new(one.column, null_fit.clone()));
            full_rounds::run(&mut rounds, climbs.collect(), patience, &mut rows).await;
        }
    }
    rows.sort_by_key(|row| row.variant);
    rows
}
