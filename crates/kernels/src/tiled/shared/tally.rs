//! Answers [`SharedWork::Tally`](cofit_regression::SharedWork::Tally).

use cofit_core::VariantIndex;
use cofit_genotypes::Chunk;
use cofit_regression::{CarrierLimit, DosageCounts, Tally};

use super::TiledGroup;
use super::member::TiledMember;
use super::planes::{Function, SQUARE_DENOMINATOR};
use super::product::{Row, Terms, multiply};
use crate::{Scratch, limit_carriers};

/// The functions that are summed over each member's analysed samples.
const COUNTED: [Function; 5] = [
    Function::Missing,
    Function::Distance,
    Function::AwayFromZero,
    Function::AwayFromTwo,
    Function::SquareFloor,
];

/// Returns the reply, or `None` if a record does not decode.
pub(super) fn answer(
    group: &TiledGroup,
    chunk: &Chunk,
    variants: &[VariantIndex],
    enough: u32,
    scratch: &mut Scratch,
) -> Option<Tally> {
    let mut terms = Terms::default();
    let [leader_missing, leader_distance] =
        [Function::Missing, Function::Distance].map(|f| terms.add(f, &group.leader));
    let counted: Vec<_> = (group.members.iter())
        .map(|member| COUNTED.map(|f| terms.add(f, &member.columns[TiledMember::ANALYSED])))
        .collect();
    let row = |(position, &variant)| Row { position, variant, coefficients: &[], fill: 0.0 };
    let blocks = multiply(group, chunk, variants.iter().enumerate().map(row), &terms, scratch)?;

    let (members, columns) = (group.members.len(), group.leader.count());
    let mut tally = Tally {
        counts: vec![0.0; variants.len() * members * 3],
        leader_products: vec![0.0; variants.len() * 2 * columns],
        is_common: group.is_common.clone(),
    };
    for block in &blocks {
        for (at, open) in block.rows.iter().enumerate() {
            let Row { position, variant, .. } = open.row;
            let dosage = |called: f64, distance: f64| {
                open.base * called + (1.0 - open.base) * distance / open.denominator()
            };
            let products = &mut tally.leader_products[position * 2 * columns..];
            for (column, total) in group.leader_totals.iter().enumerate() {
                let called = total - block.sum(leader_missing, column, at);
                products[column] = dosage(called, block.sum(leader_distance, column, at));
                products[columns + column] = called;
            }
            let replies = tally.counts[position * members * 3..].as_chunks_mut().0;
            for ((member, terms), reply) in group.members.iter().zip(&counted).zip(replies) {
                let [missing, distance, away_from_zero, away_from_two, squares] =
                    terms.map(|term| block.sum(term, 0, at));
                let called = f64::from(member.analysed) - missing;
                let counts = DosageCounts {
                    called: called as u32,
                    dosage: dosage(called, distance),
                    away_from_zero: away_from_zero as u32,
                    away_from_two: away_from_two as u32,
                    counted_carriers: 0,
                };
                // Without site covariates, the sums bound the residual sum of squares from below.
                let explained = (distance / open.denominator()).powi(2) / called;
                let allowed = CarrierLimit::count_for(squares / SQUARE_DENOMINATOR - explained);
                let mut carriers = counts.carriers().min(enough);
                if member.has_site_covariates || allowed <= carriers {
                    carriers = limit_carriers(&member.limit, chunk, variant, carriers).ok()?;
                }
                *reply = [called, counts.dosage, carriers.into()];
            }
        }
    }
    Some(tally)
}
