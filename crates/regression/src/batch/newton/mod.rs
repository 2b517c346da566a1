//! Newton-Raphson rounds, in which every site sends its whole score and information matrix.
//!
//! They cost O(k²) numbers per variant for k covariates. They fit the variants that the shared pass
//! cannot, and compute all fits with the log-F penalty or Firth's.

mod approximation;
mod concavity;
mod fit;
mod flow;
mod lbfgs;
mod likelihood_ratio;
mod limits;
mod log_f;
mod precision;
mod remainder;
mod system;
#[cfg(test)]
mod tests;

use cofit_core::{Estimate, Firth, Outcome, Row, SecureSum};

pub(super) use self::fit::NewtonFit;
pub(super) use self::limits::MAX_ML_BETA_OR_SE;
use self::limits::{CANCELLED_ROUNDINGS, MIN_DECREMENT};
pub(super) use self::log_f::{ExponentialProfile, LogFPenalty};
use self::system::{LocalPart, NewtonSystem};
use super::IterationBudget;
use super::context::{BatchContext, BatchError};
use super::rounding::{self, Candidate, Sensitivity};
use crate::fixed_point::FixedPointLayout;
use crate::{NullModel, Workers};

/// The most rounds that a first pass spends on maximum likelihood and the log-F penalty. Tuned for speed:
/// ordinary variants need three or four, and separated ones up to ten.
const MAX_FIRST_PASS_ROUNDS: usize = 12;
/// The most rounds that a first pass spends on Firth's fit, if the analysis asks for that fit. Each
/// step takes two rounds, and the penalised null model needs its own steps. Tuned for speed.
const MAX_FIRST_PASS_FIRTH_ROUNDS: usize = 46;

/// Advances the fits, which must be in the order of their variants, as far as `budget` allows. Adds
/// a row for each fit that ends.
pub(crate) async fn run(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    mut newton_fits: Vec<NewtonFit>,
    budget: IterationBudget,
    rows: &mut Vec<Row>,
) -> Result<(), BatchError> {
    let (model, site_count) = (context.model, context.sum.site_count());
    let may_need_firth = model.null.firth != Firth::Off && !newton_fits.is_empty();
    let is_concave = may_need_firth && concavity::holds_at_null(context).await?;
    let mut candidates = Vec::new();
    for round in 1.. {
        if budget == IterationBudget::FirstPass {
            newton_fits.retain(|fit| match fit.is_firth() {
                true if fit.is_traced() => false,
                true => round <= MAX_FIRST_PASS_FIRTH_ROUNDS && model.null.firth != Firth::Fallback,
                false => round <= MAX_FIRST_PASS_ROUNDS,
            });
        }
        let is_spent = matches!(budget, IterationBudget::NewtonRounds(max) if round > max as usize);
        if newton_fits.is_empty() || is_spent {
            break;
        }
        let requests = newton_fits.iter_mut().map(NewtonFit::request).collect();
        let mut evaluations = remainder::evaluate(context, requests).await?;
        newton_fits
            .iter_mut()
            .zip(&mut evaluations)
            .for_each(|(fit, one)| fit.choose_information(one, model.own_columns()));
        let layouts: Vec<FixedPointLayout> =
            newton_fits.iter().map(|fit| fit.layout(&model.null, site_count)).collect();
        let (locals, mine): (Vec<LocalPart>, Vec<Option<Vec<f64>>>) =
            evaluations.into_iter().map(|one| LocalPart::eliminate(model, one)).unzip();
        let totals = context.add_if_in_range(&layouts, mine).await?;

        let mut pooled = locals.into_iter().zip(totals).zip(&layouts);
        newton_fits.retain_mut(|fit| {
            let ((local, totals), layout) = pooled.next().expect("one total per variant");
            let penalty = fit.log_f_penalty();
            let outcome = fit.advance(
                &model.null,
                is_concave,
                totals.and_then(|totals| {
                    NewtonSystem::from_totals(
                        &model.null,
                        local,
                        totals,
                        penalty,
                        layout,
                        site_count,
                    )
                }),
            );
            match outcome {
                Some(Outcome::Fitted(_, estimate)) => {
                    candidates.push(candidate(&model.null, fit, estimate))
                }
                Some(outcome) => rows.push(Row { variant: fit.column.variant, outcome }),
                None => {}
            }
            outcome.is_none()
        });
    }
    rounding::publish(context, candidates, rows).await
}

/// Estimates the rounding error of a fit that has converged. It matters only to Firth's fits with an
/// SE in the thousands. An error in the score moves the estimate further where the penalty flattens
/// the objective.
fn candidate(null: &NullModel, fit: &NewtonFit, estimate: Estimate) -> Candidate {
    let (column, curvature) = (&fit.column, fit.curvature());
    let (Estimate { beta, se, .. }, all) = (estimate, &column.genotype.projection_coefficients);
    let of_shared = match all.len().checked_sub(null.lengths.len()) {
        Some(own) => 2.0 * null.basis.terms_along(&all[own..]),
        None => 0.0,
    };
    // The sites' own columns cancel too. Their terms are no totals, so the dosages' spread stands for them.
    let of_all = column.cancelled / f64::from(null.sample_count()).sqrt();
    let cancelled = of_all.max(of_shared);
    let allowed = of_shared.max(CANCELLED_ROUNDINGS * of_all);
    let magnified = se * se * allowed * null.max_residual_length() / curvature;
    let error = f64::EPSILON * (2.0 * beta.abs() + se + magnified) + 2.0 * MIN_DECREMENT * se;
    let sensitivity = Sensitivity { error, information: curvature / (se * se), cancelled };
    Candidate::new(null, column, estimate, sensitivity)
}
