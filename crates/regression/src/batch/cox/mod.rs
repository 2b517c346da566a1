//! Fits a Cox model's variants by Newton-Raphson rounds.
//!
//! A *light* round takes the covariates' information from the null fit, and so costs O(k) for k covariates.
//! Each round also regresses the genotype on the covariates once more, until its β and SE no longer depend
//! on that information. Effects beyond the bounds, and slow fits, take *full* rounds. `journal/cox.md` has the reasons.

mod fit;
mod system;

use cofit_core::{Row, SecureSum};

use self::fit::{CoxFit, Verdict};
use self::system::{LocalPart, System};
use super::IterationBudget;
use super::calls::GenotypeColumn;
use super::context::{BatchContext, BatchError};
use super::model::Model;
use super::projection::{self, Purpose};
use crate::{CoxNull, Partials, SiteModel, Work, Workers};

/// The most rounds of a first pass. Tuned for speed: nearly all fits without a penalty need fewer.
const MAX_FIRST_PASS_ROUNDS: usize = 8;

fn has_extremes(model: &SiteModel) -> bool {
    model.fit.cox().is_some_and(CoxNull::has_extremes)
}

impl Model for CoxNull {
    async fn fit_columns(
        &self,
        context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
        columns: Vec<GenotypeColumn>,
        budget: IterationBudget,
        rows: &mut Vec<Row>,
    ) -> Result<(), BatchError> {
        let (model, sites) = (context.model, context.sum.site_count());
        let columns =
            projection::independent_columns(context, columns, Purpose::BoundedFit, rows).await?;
        let mut fits = Vec::from_iter(columns.into_iter().map(|column| CoxFit::new(model, column)));
        let [light, full] = [false, true].map(|is_full| system::layout(model, sites, is_full));
        let max_rounds = match budget {
            IterationBudget::FirstPass => MAX_FIRST_PASS_ROUNDS,
            IterationBudget::NewtonRounds(max) => max as usize,
            IterationBudget::UntilConverged => usize::MAX,
        };
        for _ in 0..max_rounds {
            if fits.is_empty() {
                break;
            }
            let points = fits.iter().map(|fit| (fit.column.variant, fit.point())).collect();
            let unpack =
                |reply| if let Partials::Evaluations(all) = reply { Some(all) } else { None };
            let sums = context.ask(points, Work::EvaluateCox, unpack).await?.into_iter().zip(&fits);
            let (locals, mine): (Vec<_>, Vec<_>) =
                sums.map(|(sums, fit)| LocalPart::eliminate(model, sums, fit.is_full)).unzip();
            let layouts =
                Vec::from_iter(fits.iter().map(|it| if it.is_full { &full } else { &light }));
            let totals = context.add_if_in_range(&layouts, mine).await?;
            let pooled = fits.iter().zip(locals).zip(totals);
            let systems = Vec::from_iter(pooled.map(|((fit, local), totals)| {
                System::new(self, local, totals?, fit.penalty())
                    .filter(|system| fit.accepts(system))
            }));

            // Only a site knows whether its own covariates have settled. It votes, because a total of their
            // steps could be one site's own.
            let judged =
                || fits.iter().zip(&systems).filter_map(|(fit, it)| Some((fit, it.as_ref()?)));
            let verdicts = Vec::from_iter(judged().map(|(fit, it)| fit.judge(it, it.shared_rest)));
            let proposed =
                judged().zip(&verdicts).filter(|(_, verdict)| **verdict != Verdict::GoOn);
            let objects =
                proposed.map(|((fit, it), verdict)| fit.judge(it, it.rest(sites)) != *verdict);
            let objects = Vec::from_iter(objects);
            let mut objections = context.count_sites(objects).await?.into_iter();

            let (mut systems, mut verdicts) = (systems.into_iter(), verdicts.into_iter());
            fits.retain_mut(|fit| {
                let judged = systems.next().flatten().map(|system| {
                    let is_agreed =
                        |it: &Verdict| *it != Verdict::GoOn && objections.next() == Some(0);
                    (system, verdicts.next().filter(is_agreed).unwrap_or(Verdict::GoOn))
                });
                let outcome = fit.advance(model, judged);
                rows.extend(outcome.map(|outcome| Row { variant: fit.column.variant, outcome }));
                outcome.is_none()
            });
        }
        Ok(())
    }
}
