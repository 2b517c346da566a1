//! Newton rounds in which every site sends its whole score and information matrix.

use cofit_core::{Firth, Row, SecureSum};

use super::climb::Climb;
use super::rounds::Rounds;
use super::system::{Own, System};
use super::{IterationBudget, anchor};
use crate::Workers;
use crate::fixed::Format;

/// Ordinary variants need three or four.
const FEW_ROUNDS: usize = 6;
/// Where the analysis asks for Firth's fit, that is ordinary too, at two rounds a step.
const FEW_FIRTH_ROUNDS: usize = 30;

/// Takes the `climbs`, which are in the variants' order, as far as `patience` allows.
pub(crate) async fn run(
    rounds: &mut Rounds<'_, impl SecureSum, impl Workers>,
    mut climbs: Vec<Climb>,
    patience: IterationBudget,
    rows: &mut Vec<Row>,
) {
    let (model, site_count) = (rounds.model, rounds.sum.site_count());
    for round in 1.. {
        if patience == IterationBudget::FirstPass {
            climbs.retain(|climb| match climb.is_penalised() {
                true => round <= FEW_FIRTH_ROUNDS && model.null.firth != Firth::Fallback,
                false => round <= FEW_ROUNDS,
            });
        }
        if climbs.is_empty() {
            break;
        }
        let requests = climbs.iter_mut().map(Climb::request).collect();
        let mut evaluations = anchor::evaluate(rounds, requests).await;
        climbs
            .iter_mut()
            .zip(&mut evaluations)
            .for_each(|(climb, one)| climb.choose_information(one));
        let formats: Vec<Format> =
            climbs.iter().map(|climb| climb.format(&model.null, site_count)).collect();
        let (owns, mine): (Vec<Own>, Vec<Vec<f64>>) =
            evaluations.iter().map(|evaluation| Own::eliminate(model, evaluation)).unzip();
        let totals = rounds.add(&formats, mine).await;

        let mut opened = owns.into_iter().zip(totals).zip(&formats);
        climbs.retain_mut(|climb| {
            let ((own, totals), format) = opened.next().expect("one total per variant");
            let outcome = climb
                .advance(&model.null, System::open(&model.null, own, totals, format, site_count));
            rows.extend(outcome.map(|outcome| Row { variant: climb.column.variant, outcome }));
            outcome.is_none()
        });
    }
}
