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
mod layout;
mod packing;
mod pooled;
mod site_sums;

use std::iter::{repeat, zip};

use cofit_core::{Digest, Outcome, Row, SecureSum};

use self::fit::{ProfileFit, StepResult};
use self::layout::{Planner, is_in_range};
use self::packing::{Dither, Upload};
use self::pooled::{ExpansionPoint, PooledDerivatives};
use self::site_sums::SCALARS;
use super::IterationBudget;
use super::calls::GenotypeColumn;
use super::context::{BatchContext, BatchError, tasks};
use super::newton::NewtonFit;
use super::null_stats::BatchNullStats;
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
    columns: Vec<GenotypeColumn>,
    null_stats: Option<&BatchNullStats<'_>>,
    budget: IterationBudget,
    rows: &mut Vec<Row>,
) -> Result<Unfinished, BatchError> {
    let model = context.model;
    let (fits, maybe_collinear) = first_round::run(context, columns, null_stats).await?;
    let (in_range, far): (Vec<_>, Vec<_>) = fits.into_iter().partition(ProfileFit::is_in_range);
    let mut fallbacks = Fallbacks { near: Vec::new(), far };
    let (mut common, mut active): (Vec<_>, Vec<_>) =
        in_range.into_iter().partition(|fit| fit.suits_null_expansion(&model.null));
    common.iter_mut().for_each(|fit| fit.trim(model));
    active.iter_mut().for_each(|fit| fit.warm_start(model));
    active = round(context, 0, common, active, rows, &mut fallbacks).await?;
    for index in 1..MAX_PROFILE_ROUNDS {
        active = round(context, index, Vec::new(), active, rows, &mut fallbacks).await?;
    }
    active.append(&mut fallbacks.near);
    if budget != IterationBudget::FirstPass {
        active.append(&mut fallbacks.far);
    }
    Ok(Unfinished {
        maybe_collinear,
        newton_fits: active.into_iter().map(|one| one.into_newton_fit(model)).collect(),
    })
}

/// The fits that have left the profile rounds early.
struct Fallbacks {
    /// These need one or two Newton-Raphson rounds.
    near: Vec<ProfileFit>,
    /// Most of these end in a penalised fit, so a first pass leaves them out.
    far: Vec<ProfileFit>,
}

/// Runs the round with this `index`, and returns the fits that need another, in the order of their variants.
///
/// The fits `at_null` use derivatives at the null fit, and the fits `at_point` use derivatives at
/// their current point. Both kinds share the round, so that a worker reads each chunk once.
async fn round(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    index: usize,
    at_null: Vec<ProfileFit>,
    at_point: Vec<ProfileFit>,
    rows: &mut Vec<Row>,
    fallbacks: &mut Fallbacks,
) -> Result<Vec<ProfileFit>, BatchError> {
    let (model, count) = (context.model, site_sums::count(context.model));
    let length = model.null.lengths.len();
    let all_derivatives = ask(context, &at_null, &at_point).await?;
    let fits = zip(repeat(ExpansionPoint::Null), at_null)
        .chain(zip(repeat(ExpansionPoint::Current), at_point));
    let fits: Vec<_> = fits.map(|(point, fit)| (fit.forecast(point), fit)).collect();
    let planner = Planner::new(model, context.sum.site_count(), index);
    let seed = Digest::of("cofit profile round", &(model.design().dither_key, index as u64));
    let mut dither = Dither::new(seed);

    let mut mine = vec![0.0; fits.len() * count];
    for (((forecast, _), derivatives), numbers) in
        zip(&fits, &all_derivatives).zip(mine.chunks_mut(count))
    {
        site_sums::write(model, derivatives, forecast.scale, numbers);
    }
    let in_range =
        context.in_range_everywhere(mine.chunks(count).map(is_in_range).collect()).await?;
    let layouts = zip(&fits, in_range).map(|(one, is)| is.then(|| planner.layout(one.0)));
    let layouts = Vec::from_iter(layouts);

    let mut upload = Upload::new(&mut dither);
    for (((_, fit), layout), numbers) in zip(&fits, &layouts).zip(mine.chunks(count)) {
        let Some(layout) = layout else { continue };
        upload.seek_dither(fit.column.variant, count);
        for (field, &number) in layout.fields(length).zip(numbers) {
            field.map_or(Ok(()), |field| upload.push(field, number))?;
        }
    }
    let mut totals = upload.add(context.sum).await?;

    let (mut active, mut numbers) = (Vec::new(), Vec::with_capacity(count));
    for (((forecast, mut fit), layout), derivatives) in zip(fits, layouts).zip(&all_derivatives) {
        let Some(layout) = layout else {
            fallbacks.far.push(fit);
            continue;
        };
        numbers.clear();
        numbers.extend(layout.fields(length).map(|field| field.map_or(0.0, |f| totals.take(f))));
        if forecast.expansion_point == ExpansionPoint::Null {
            let known = &fit.cross_information[model.own_columns()..];
            numbers[SCALARS + length..][..length].copy_from_slice(known);
        }
        let point = (forecast.expansion_point, forecast.scale);
        let pooled = PooledDerivatives::new(&model.null, point, (&planner, &layout), &numbers);
        match fit.advance(model, &pooled, derivatives) {
            StepResult::Converged(estimate) => {
                let GenotypeColumn { variant, calls, .. } = fit.column;
                rows.push(Row { variant, outcome: Outcome::Fitted(calls, estimate) });
            }
            StepResult::Continue => active.push(fit),
            StepResult::Unprovable => fallbacks.near.push(fit),
            StepResult::FallBack => fallbacks.far.push(fit),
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
    let points = at_point.iter().map(|one| (one.column.variant, one.point(context.model)));
    all.extend(tasks(points.collect(), Work::DerivativesAt));
    context
        .run(all, |reply| if let Partials::Derivatives(all) = reply { Some(all) } else { None })
        .await
}
