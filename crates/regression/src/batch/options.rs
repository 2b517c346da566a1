//! The stages that only some analyses ask for.

use cofit_core::{DisclosureThresholds, Firth, Method, Outcome, Row, SecureSum, VariantIndex};

use super::calls::{self, Column};
use super::climb::Climb;
use super::rounds::Rounds;
use super::{IterationBudget, full_rounds, projection};
use crate::fixed::{Format, Width};
use crate::{DosageCounts, Partials, Work, Workers};

/// The two codings of X differ by the males' sums, so with males halved each sex passes the gate.
pub(super) async fn gate_each_sex(
    rounds: &mut Rounds<'_, impl SecureSum, impl Workers>,
    rules: &DisclosureThresholds,
    mut passed: Vec<(VariantIndex, DosageCounts)>,
    rows: &mut Vec<Row>,
) -> Vec<(VariantIndex, DosageCounts)> {
    if !rounds.model.null.male_share.is_some_and(|share| 0.0 < share && share < 1.0) {
        return passed;
    }
    let variants: Vec<VariantIndex> = passed.iter().map(|&(variant, _)| variant).collect();
    let requests = variants.iter().map(|&variant| (variant, ())).collect();
    let unpack = |reply| if let Partials::Counts(all) = reply { Some(all) } else { None };
    let males = rounds.ask(requests, |_| Work::CountMales, unpack).await;
    let females = passed.iter().zip(&males).map(|((_, all), males)| all.less(males)).collect();
    let mut withheld = Vec::new();
    for counts in [males, females] {
        calls::gate(rounds, rules, &variants, counts, &mut withheld).await;
    }
    let failed =
        passed.extract_if(.., |(variant, _)| withheld.iter().any(|row| row.variant == *variant));
    rows.extend(failed.map(|(variant, _)| Row { variant, outcome: Outcome::Withheld }));
    passed
}

/// The dosages' variance as a share of that of true genotypes in equilibrium, 2p(1 - p).
pub(super) async fn add_info(
    rounds: &mut Rounds<'_, impl SecureSum, impl Workers>,
    columns: &mut [Column],
) {
    let requests = columns.iter().map(|c| (c.variant, c.genotype.clone())).collect();
    let unpack = |reply| if let Partials::CrossProducts(all) = reply { Some(all) } else { None };
    let products = rounds.ask(requests, Work::CrossProducts, unpack).await;
    let format = |column: &Column| Format::new([column.length * column.length], Width::Narrow);
    let formats: Vec<Format> = columns.iter().map(format).collect();
    let squares =
        rounds.add(&formats, products.iter().map(|p| vec![p.with_itself]).collect()).await;
    for (Column { calls, .. }, squares) in columns.iter_mut().zip(squares) {
        let expected = 2.0 * calls.alt_frequency * (1.0 - calls.alt_frequency);
        calls.info =
            Some(squares[0] / (f64::from(calls.people) * expected)).filter(|i| i.is_finite());
    }
}

/// Takes out the rows that the analysis wants Firth's fit for, and keeps just their `columns`.
pub(super) fn choose_for_firth(firth: Firth, columns: &mut Vec<Column>, rows: &mut Vec<Row>) {
    let Firth::Below(p) = firth else { return columns.clear() };
    let is_below = |row: &mut Row| match row.outcome {
        Outcome::Fitted(_, fit) => {
            fit.method == Method::MaximumLikelihood && fit.log10p > -libm::log10(p)
        }
        _ => false,
    };
    let chosen: Vec<VariantIndex> = rows.extract_if(.., is_below).map(|row| row.variant).collect();
    columns.retain(|column| chosen.contains(&column.variant));
}

pub(super) async fn fit_by_firth(
    rounds: &mut Rounds<'_, impl SecureSum, impl Workers>,
    columns: Vec<Column>,
    patience: IterationBudget,
    rows: &mut Vec<Row>,
) {
    let (model, order) = (rounds.model, rounds.model.shape().columns + 1);
    let projected = projection::project(rounds, columns, None, rows).await;
    let climb = |one: projection::Projected| {
        let mut climb = Climb::new(model, one.column, vec![0.0; order]);
        climb.restart_penalised();
        climb
    };
    full_rounds::run(rounds, projected.into_iter().map(climb).collect(), patience, rows).await;
}
