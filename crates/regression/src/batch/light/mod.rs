//! Logistic fits from a few numbers per variant, in place of whole information matrices.
//!
//! At the null fit all variants share their weights, and the covariates' information is the
//! identity. So a variant's fit moves almost wholly along its own *direction*: its genotype less
//! what the covariates explain of it. The first round finds that direction. Each later round opens
//! the likelihood's shape along it, and a step ends the fit if its error bound allows.
//! `docs/light-rounds.md` has the derivation.

mod approach;
mod bound;
mod first;
mod shape;

use std::iter::{repeat, zip};

use cofit_core::{Outcome, Row, SecureSum};

use self::approach::{Approach, Progress};
use self::shape::{Grain, Layout, Round};
use super::IterationBudget;
use super::calls::Column;
use super::climb::Climb;
use super::rounds::{Rounds, tasks};
use super::surveys::BatchNullStats;
use crate::{Derivatives, Partials, Work, Workers};

/// Who has not arrived after so many probes is better served by full rounds.
const MOST_PROBES: usize = 5;

/// The variants that light rounds could not finish.
pub(crate) struct Unfinished {
    /// These may be collinear with the covariates.
    pub doubtful: Vec<Column>,
    pub climbs: Vec<Climb>,
}

pub(crate) async fn run(
    rounds: &mut Rounds<'_, impl SecureSum, impl Workers>,
    columns: Vec<Column>,
    surveys: Option<&BatchNullStats<'_>>,
    patience: IterationBudget,
    rows: &mut Vec<Row>,
) -> Unfinished {
    let model = rounds.model;
    let (approaches, doubtful) = first::round(rounds, columns, surveys).await;
    let (hopeful, mut astray): (Vec<_>, Vec<_>) =
        approaches.into_iter().partition(Approach::is_hopeful);
    let (mut common, mut going): (Vec<_>, Vec<_>) =
        hopeful.into_iter().partition(|approach| approach.suits_series(&model.null));
    common.iter_mut().for_each(Approach::trim);
    going.iter_mut().for_each(|approach| approach.anticipate(model));
    going = round(rounds, Grain::Coarse, common, going, rows, &mut astray).await;
    for _ in 1..MOST_PROBES {
        going = round(rounds, Grain::Fine, Vec::new(), going, rows, &mut astray).await;
    }
    // Those that went astray mostly end in Firth's fit, which takes many rounds.
    if patience == IterationBudget::UntilConverged {
        going.append(&mut astray);
    }
    Unfinished { doubtful, climbs: going.into_iter().map(|one| one.into_climb(model)).collect() }
}

/// A series for some and a probe for others, at once, so that a worker reads the chunk and the
/// design once for both. Returns those that need another round, in order.
async fn round(
    rounds: &mut Rounds<'_, impl SecureSum, impl Workers>,
    grain: Grain,
    expanded: Vec<Approach>,
    probed: Vec<Approach>,
    rows: &mut Vec<Row>,
    astray: &mut Vec<Approach>,
) -> Vec<Approach> {
    let (model, site_count) = (rounds.model, rounds.sum.site_count());
    let shapes = ask(rounds, &expanded, &probed).await;
    let [series, probe] =
        [Round::Series, Round::AtPoint].map(|kind| Layout::new(model, kind, grain, site_count));
    let all: Vec<_> = zip(repeat(&series), expanded).chain(zip(repeat(&probe), probed)).collect();
    let formats: Vec<_> = all.iter().map(|(layout, _)| &layout.format).collect();
    let mine = zip(&all, &shapes).map(|((layout, one), shape)| layout.numbers(shape, one.scale));
    let totals = rounds.add(&formats, mine.collect()).await;
    let mut going = Vec::new();
    for (((layout, mut approach), shape), totals) in zip(all, shapes).zip(totals) {
        let pooled = layout.open(&totals, &shape, approach.scale, &approach.cross_information);
        match pooled.map_or(Progress::Astray, |pooled| approach.advance(model, &pooled)) {
            Progress::Arrived(estimate) => {
                let Column { variant, calls, .. } = approach.column;
                rows.push(Row { variant, outcome: Outcome::Fitted(calls, estimate) });
            }
            Progress::Nearer => going.push(approach),
            Progress::Astray => astray.push(approach),
        }
    }
    going.sort_by_key(|approach| approach.column.variant);
    going
}

async fn ask(
    rounds: &mut Rounds<'_, impl SecureSum, impl Workers>,
    expanded: &[Approach],
    probed: &[Approach],
) -> Vec<Derivatives> {
    let directions = expanded.iter().map(|one| (one.column.variant, one.direction.clone()));
    let mut all = tasks(directions.collect(), Work::DerivativesAtNull);
    let probes = probed.iter().map(|one| (one.column.variant, one.probe(rounds.sum.site_count())));
    all.extend(tasks(probes.collect(), Work::DerivativesAt));
    rounds
        .run(all, |reply| if let Partials::Derivatives(all) = reply { Some(all) } else { None })
        .await
}
