//! The fits of one batch of variants, in stages. Each stage finishes some variants and hands the
//! others on: the gate, the calls, light rounds, the projection on the covariates, and full Newton
//! rounds.

mod anchor;
mod calls;
mod climb;
mod fidelity;
mod full_rounds;
mod light;
mod options;
mod projection;
mod rounds;
mod secant;
mod surveys;
mod system;

use cofit_core::{DisclosureThresholds, Family, Firth, Outcome, Row, SecureSum, VariantIndex};

use self::calls::Column;
use self::climb::Climb;
use self::light::Unfinished;
use self::rounds::Rounds;
use self::surveys::BatchNullStats;
use crate::{SiteModel, Workers};

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum IterationBudget {
    /// Hard variants get no row, so that they do not hold up the others.
    FirstPass,
    UntilConverged,
}

/// Fits `variants`, which are ascending. A variant's row does not depend on its batch.
pub async fn fit_batch(
    model: &SiteModel,
    rules: &DisclosureThresholds,
    variants: &[VariantIndex],
    patience: IterationBudget,
    sum: &mut impl SecureSum,
    workers: &mut impl Workers,
) -> Vec<Row> {
    let mut rounds = Rounds { model, sum, workers };
    let mut rows = Vec::with_capacity(variants.len());
    let null = &model.null;
    let surveys = if null.leans_on_homozygotes() {
        Some(BatchNullStats::take(&mut rounds, rules, variants).await)
    } else {
        None
    };
    let counts = match &surveys {
        Some(surveys) => surveys.counts(),
        None => calls::count(&mut rounds, variants).await,
    };
    let passed = calls::gate(&mut rounds, rules, variants, counts, &mut rows).await;
    let passed = options::gate_each_sex(&mut rounds, rules, passed, &mut rows).await;
    let mut called = calls::pool(&mut rounds, passed).await;
    if null.info && null.male_share.is_none() {
        options::add_info(&mut rounds, &mut called).await;
    }
    let surveys = surveys.as_ref();
    match null.family {
        Family::Linear => fit_linear(&mut rounds, called, surveys, &mut rows).await,
        Family::Logistic => {
            if null.firth != Firth::All {
                fit_logistic(&mut rounds, called.clone(), surveys, patience, &mut rows).await;
                options::choose_for_firth(null.firth, &mut called, &mut rows);
            }
            options::fit_by_firth(&mut rounds, called, patience, &mut rows).await;
        }
    }
    rows.sort_by_key(|row| row.variant);
    rows
}

async fn fit_linear(
    rounds: &mut Rounds<'_, impl SecureSum, impl Workers>,
    columns: Vec<Column>,
    surveys: Option<&BatchNullStats<'_>>,
    rows: &mut Vec<Row>,
) {
    for one in projection::project(rounds, columns, surveys, rows).await {
        let (calls, estimate) = (one.column.calls, one.least_squares(&rounds.model.null));
        let outcome = estimate.map_or(Outcome::NoConvergence(calls), |e| Outcome::Fitted(calls, e));
        rows.push(Row { variant: one.column.variant, outcome });
    }
}

/// Maximum likelihood, and Firth's fit where that fails.
async fn fit_logistic(
    rounds: &mut Rounds<'_, impl SecureSum, impl Workers>,
    columns: Vec<Column>,
    surveys: Option<&BatchNullStats<'_>>,
    patience: IterationBudget,
    rows: &mut Vec<Row>,
) {
    let Unfinished { doubtful, mut climbs } = match rounds.model.null.shortcuts {
        true => light::run(rounds, columns, surveys, patience, rows).await,
        false => Unfinished { doubtful: columns, climbs: Vec::new() },
    };
    let (model, order) = (rounds.model, rounds.model.shape().columns + 1);
    let projected = projection::project(rounds, doubtful, None, rows).await;
    climbs.extend(projected.into_iter().map(|one| Climb::new(model, one.column, vec![0.0; order])));
    climbs.sort_by_key(|climb| climb.column.variant);
    full_rounds::run(rounds, climbs, patience, rows).await;
}
