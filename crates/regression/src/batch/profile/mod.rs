//! Profile-likelihood rounds, which fit a logistic model from O(k) sums per variant for k
//! covariates.
//!
//! At the null fit, all variants share the same weights and the covariates' information matrix is
//! the identity. So once a genotype is residualised on the covariates, its fit changes their
//! coefficients very little. The first round finds that residualised genotype. Each later round
//! pools the [`Derivatives`] along it and solves a Taylor polynomial of the profile score. The fit
//! ends if a bound on the error of that solution is small enough.
//!
//! `docs/profile-rounds.md` has the derivation.

mod bound;
mod first_round;
mod fit;
mod pooled;

use std::iter::{repeat, zip};

use cofit_core::{Outcome, Row, SecureSum};

pub(crate) use self::first_round::is_clear_of_covariates;
pub(crate) use self::fit::{NullProjection, SeriesStart};
use self::fit::{ProfileFit, StepResult};
use self::pooled::{DerivativesLayout, ExpansionPoint, Precision};
use super::calls::GenotypeColumn;
use super::context::{BatchContext, BatchError, tasks};
use super::newton::NewtonFit;
use super::null_stats::BatchNullStats;
use super::{Called, IterationBudget};
use crate::{Derivatives, Partials, Work, Workers};

/// A variant that has not converged after this many rounds of derivatives falls back to
/// Newton-Raphson. Tuned for speed; it does not affect accuracy.
const MAX_PROFILE_ROUNDS: usize = 5;

/// The variants that profile rounds could not finish.
pub(crate) struct Unfinished {
    /// These variants may be collinear with the covariates, so they need the exact projection
    /// first.
    pub maybe_collinear: Vec<GenotypeColumn>,
    /// These variants continue with Newton-Raphson rounds.
    pub newton_fits: Vec<NewtonFit>,
}

/// Runs the profile rounds, and adds a row for each variant that converges.
pub(crate) async fn run(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    called: Vec<Called>,
    null_stats: Option<&BatchNullStats<'_>>,
    budget: IterationBudget,
    rows: &mut Vec<Row>,
) -> Result<Unfinished, BatchError> {
    let model = context.model;
    let (mut columns, mut resumed) = (Vec::new(), Vec::new());
    for Called { column, start } in called {
        match start {
            Some(start) => resumed.push(ProfileFit::resume(&model.null, column, start)),
            None => columns.push(column),
        }
    }
    let (fits, maybe_collinear) = first_round::run(context, columns, null_stats).await?;
    let (in_range, mut fallbacks): (Vec<_>, Vec<_>) =
        fits.into_iter().partition(ProfileFit::is_in_range);
    let (mut common, mut active): (Vec<_>, Vec<_>) =
        in_range.into_iter().partition(|fit| fit.suits_null_expansion(&model.null));
    common.iter_mut().for_each(|fit| fit.trim(model));
    active.iter_mut().for_each(|fit| fit.warm_start(model));
    fallbacks.extend(resumed.extract_if(.., |fit| !fit.is_in_range()));
    active.append(&mut resumed);
    active.sort_by_key(|fit| fit.column.variant);
    active = round(context, Precision::Coarse, common, active, rows, &mut fallbacks).await?;
    for _ in 1..MAX_PROFILE_ROUNDS {
        active = round(context, Precision::Fine, Vec::new(), active, rows, &mut fallbacks).await?;
    }
    // Most fallbacks end in Firth's fit, which takes many rounds, so a first pass leaves them out.
    if budget == IterationBudget::UntilConverged {
        active.append(&mut fallbacks);
    }
    Ok(Unfinished {
        maybe_collinear,
        newton_fits: active.into_iter().map(|one| one.into_newton_fit(model)).collect(),
    })
}

/// Runs one round, and returns the fits that need another, in the order of their variants.
///
/// The fits `at_null` use derivatives at the null fit, and the fits `at_point` use derivatives at
/// their current point. Both kinds share the round, so that a worker reads each chunk once.
async fn round(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    precision: Precision,
    at_null: Vec<ProfileFit>,
    at_point: Vec<ProfileFit>,
    rows: &mut Vec<Row>,
    fallbacks: &mut Vec<ProfileFit>,
) -> Result<Vec<ProfileFit>, BatchError> {
    let (model, site_count) = (context.model, context.sum.site_count());
    let all_derivatives = ask(context, &at_null, &at_point).await?;
    let [null_layout, point_layout] = [ExpansionPoint::Null, ExpansionPoint::Current]
        .map(|kind| DerivativesLayout::new(model, kind, precision, site_count));
    let all: Vec<_> =
        zip(repeat(&null_layout), at_null).chain(zip(repeat(&point_layout), at_point)).collect();
    let fixed_points: Vec<_> = all.iter().map(|(layout, _)| &layout.fixed_point).collect();
    let mine = zip(&all, &all_derivatives)
        .map(|((layout, one), derivatives)| layout.numbers(derivatives, one.scale));
    let totals = context.add_if_in_range(&fixed_points, mine.collect()).await?;
    let mut active = Vec::new();
    for (((layout, mut fit), derivatives), totals) in zip(all, all_derivatives).zip(totals) {
        let pooled = totals.and_then(|totals| {
            layout.pool(&totals, &derivatives, fit.scale, &fit.cross_information)
        });
        match pooled.map_or(StepResult::FallBack, |pooled| fit.advance(model, &pooled)) {
            StepResult::Converged(estimate) => {
                let GenotypeColumn { variant, calls, .. } = fit.column;
                rows.push(Row { variant, outcome: Outcome::Fitted(calls, estimate) });
            }
            StepResult::Continue => active.push(fit),
            StepResult::FallBack => fallbacks.push(fit),
        }
    }
    active.sort_by_key(|fit| fit.column.variant);
    Ok(active)
}

/// Returns this site's derivatives for the fits `at_null`, followed by those for the fits
/// `at_point`.
async fn ask(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    at_null: &[ProfileFit],
    at_point: &[ProfileFit],
) -> Result<Vec<Derivatives>, BatchError> {
    let genotypes = at_null.iter().map(|one| (one.column.variant, one.residualised.clone()));
    let mut all = tasks(genotypes.collect(), Work::DerivativesAtNull);
    let points =
        at_point.iter().map(|one| (one.column.variant, one.point(context.sum.site_count())));
    all.extend(tasks(points.collect(), Work::DerivativesAt));
    context
        .run(all, |reply| if let Partials::Derivatives(all) = reply { Some(all) } else { None })
        .await
}
