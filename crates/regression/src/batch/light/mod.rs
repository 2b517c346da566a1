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

use cofit_study::{Outcome, Row, SecureSum};

use self::approach::{Approach, Progress};
use self::shape::{Grain, Layout, Round};
use super::Patience;
use super::calls::Column;
use super::climb::Climb;
use super::rounds::Rounds;
use super::surveys::Surveys;
use crate::{Partials, Shape, Work, Workers};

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
    surveys: Option<&Surveys<'_>>,
    patience: Patience,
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
    going.extend(round(rounds, Round::Series, Grain::Coarse, common, rows, &mut astray).await);
    going.sort_by_key(|approach| approach.column.variant);
    for probe in 0..MOST_PROBES {
        let grain = if probe == 0 { Grain::Coarse } else { Grain::Fine };
        going = round(rounds, Round::Probe, grain, going, rows, &mut astray).await;
    }
    // Those that went astray mostly end in Firth's fit, which takes many rounds.
    if patience == Patience::ToTheEnd {
        going.append(&mut astray);
    }
    Unfinished { doubtful, climbs: going.into_iter().map(|one| one.into_climb(model)).collect() }
}

/// Returns those that need another round.
async fn round(
    rounds: &mut Rounds<'_, impl SecureSum, impl Workers>,
    round: Round,
    grain: Grain,
    approaches: Vec<Approach>,
    rows: &mut Vec<Row>,
    astray: &mut Vec<Approach>,
) -> Vec<Approach> {
    let layout = Layout::new(rounds.model, round, grain, rounds.sum.seats());
    let shapes = ask(rounds, round, &approaches).await;
    let mine = approaches.iter().zip(&shapes).map(|(one, shape)| layout.numbers(shape, one.scale));
    let totals = rounds.add(&vec![&layout.format; shapes.len()], mine.collect()).await;
    let mut going = Vec::new();
    for ((mut approach, shape), totals) in approaches.into_iter().zip(shapes).zip(totals) {
        let pooled = layout.open(&totals, &shape, approach.scale, &approach.tilt);
        match pooled.map_or(Progress::Astray, |pooled| approach.advance(rounds.model, &pooled)) {
            Progress::Arrived(estimate) => {
                let Column { variant, calls, .. } = approach.column;
                rows.push(Row { variant, outcome: Outcome::Fitted(calls, estimate) });
            }
            Progress::Nearer => going.push(approach),
            Progress::Astray => astray.push(approach),
        }
    }
    going
}

async fn ask(
    rounds: &mut Rounds<'_, impl SecureSum, impl Workers>,
    round: Round,
    approaches: &[Approach],
) -> Vec<Shape> {
    let unpack = |reply| if let Partials::Shapes(all) = reply { Some(all) } else { None };
    let (each, seats) = (approaches.iter(), rounds.sum.seats());
    match round {
        Round::Series => {
            let requests = each.map(|one| (one.column.variant, one.direction.clone())).collect();
            rounds.ask(requests, Work::Expand, unpack).await
        }
        Round::Probe => {
            let requests = each.map(|one| (one.column.variant, one.probe(seats))).collect();
            rounds.ask(requests, Work::Probe, unpack).await
        }
    }
}
