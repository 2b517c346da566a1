//! The fits of one batch of variants, in stages. Each stage finishes some variants and hands the
//! others on: the gate, the calls, light rounds, the projection on the covariates, and full Newton
//! rounds.

mod anchor;
mod calls;
mod climb;
mod fidelity;
mod full_rounds;
mod light;
mod projection;
mod rounds;
mod secant;
mod surveys;
mod system;

use cofit_study::{Family, Outcome, Row, Rules, SecureSum, VariantIndex};

use self::climb::Climb;
use self::light::Unfinished;
use self::rounds::Rounds;
use self::surveys::Surveys;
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
    let null = &model.null;
    let surveys =
        if null.shortcuts { Some(Surveys::take(&mut rounds, rules, variants).await) } else { None };
    let counts = match &surveys {
        Some(surveys) => surveys.counts(),
        None => calls::count(&mut rounds, variants).await,
    };
    let passed = calls::gate(&mut rounds, rules, variants, counts, &mut rows).await;
    let called = calls::pool(&mut rounds, passed).await;
    match null.family {
        Family::Linear => {
            let projected =
                projection::project(&mut rounds, called, surveys.as_ref(), &mut rows).await;
            rows.extend(projected.iter().map(|one| {
                let failed = Outcome::NoConvergence(one.column.calls);
                let outcome = one
                    .least_squares(null)
                    .map_or(failed, |e| Outcome::Fitted(one.column.calls, e));
                Row { variant: one.column.variant, outcome }
            }));
        }
        Family::Logistic => {
            let Unfinished { doubtful, mut climbs } = match &surveys {
                Some(surveys) => {
                    light::run(&mut rounds, called, surveys, patience, &mut rows).await
                }
                None => Unfinished { doubtful: called, climbs: Vec::new() },
            };
            let projected = projection::project(&mut rounds, doubtful, None, &mut rows).await;
            let null_fit = vec![0.0; model.design().columns.len() + 1];
            climbs.extend(
                projected.into_iter().map(|one| Climb::new(model, one.column, null_fit.clone())),
            );
            climbs.sort_by_key(|climb| climb.column.variant);
            full_rounds::run(&mut rounds, climbs, patience, &mut rows).await;
        }
    }
    rows.sort_by_key(|row| row.variant);
    rows
}
