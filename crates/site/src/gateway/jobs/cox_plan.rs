//! The part of the planning job that fits a Cox model's null, after the event's logistic one.

use cofit_core::{Columns, SecureSum};
use cofit_disclosure::checks::ColumnSource;
use cofit_protocol::Verdict;
use cofit_protocol::history::Recipe;
use cofit_regression::linalg::total;
use cofit_regression::{CoxError, CoxNull, NullModel};

use super::columns::SiteData;
use super::{DeclineReason, GatewayState};

const SEPARATED_EVENTS: &str = "the covariates predict some people's events exactly, as in a level in \
    which everybody has one, and --model cox cannot adjust for that. Merge rare levels, use fewer site \
    covariates, or leave out the sites with the fewest events";

/// Returns the null fit if the model is Cox's. The inner error is the verdict on a scan that cannot run.
pub(super) async fn fit(
    site: &GatewayState,
    data: &SiteData,
    recipe: &Recipe,
    logistic: &NullModel,
    columns: &Columns,
    sum: &mut impl SecureSum,
) -> Result<Result<Option<CoxNull>, Verdict>, DeclineReason> {
    if !recipe.model.analysis().is_cox() {
        return Ok(Ok(None));
    }
    // Separated people without an event add nothing to a partial likelihood either. Those with one do.
    let events = total(&data.complete_cases(recipe, data.withdrawn())?.outcome);
    if sum.sum_i64(vec![(events != total(&columns.outcome)).into()]).await != [0] {
        return Ok(Err(Verdict::Failed(SEPARATED_EVENTS.into())));
    }
    let must_be_shared = site.charter().rules.policy.has_checks();
    Ok(match CoxNull::fit(logistic, columns, must_be_shared, sum).await {
        Ok(null) => Ok(Some(null)),
        Err(error @ CoxError::NotShared) => Err(Verdict::Refused(error.to_string())),
        Err(error @ CoxError::NoMaximum) => Err(Verdict::Failed(error.to_string())),
    })
}
