//! Answers [`SharedWork::Tally`](cofit_regression::SharedWork::Tally).

use cofit_core::VariantIndex;
use cofit_genotypes::Chunk;
use cofit_regression::{CarrierLimit, DosageCounts, Tally};

use super::TiledGroup;
use super::columns::ByteColumns;
use super::member::TiledMember;
use super::pass::multiply;
use super::planes::{Function, SQUARE_DENOMINATOR};
use super::product::{Row, RowBlock, Term, Terms};
use crate::{Scratch, limit_carriers};

/// Returns the reply, or `None` if a record does not decode.
pub(super) fn answer(
    group: &TiledGroup,
    chunk: &Chunk,
    variants: &[VariantIndex],
    enough: u32,
    scratch: &mut Scratch,
) -> Option<Tally> {
    let mut terms = Terms::default();
    let [leader_missing, leader_distance] = add_dosage_terms(&mut terms, &group.leader);
    let mut add_member = |member| {
        let carriers = [Function::AwayFromZero, Function::AwayFromTwo];
        let moments = MomentTerms::new(member, &mut terms);
        (moments, carriers.map(|function| terms.add(function, member.is_analysed())))
    };
    let member_terms: Vec<_> = group.members.iter().map(&mut add_member).collect();
    let blocks = multiply(group, group.samples, chunk, rows_of(variants), &terms, scratch)?;
    let prefix_bounds = bound_residual_squares(group, chunk, variants, scratch)?;

    let (members, columns) = (group.members.len(), group.leader.count());
    let mut tally = Tally {
        counts: vec![0.0; variants.len() * members * 3],
        leader_products: vec![0.0; variants.len() * 2 * columns],
        is_common: group.is_common.clone(),
    };
    for block in &blocks {
        for (at, open) in block.rows.iter().enumerate() {
            let Row { position, variant, .. } = open.row;
            let dosage = |called, distance| open.base * called + (1.0 - open.base) * distance;
            let products = &mut tally.leader_products[position * 2 * columns..];
            for (column, total) in group.leader_totals.iter().enumerate() {
                let called = total - block.sum(leader_missing, column, at);
                let distance = block.sum(leader_distance, column, at) / open.denominator();
                (products[column], products[columns + column]) = (dosage(called, distance), called);
            }
            for (index, (member, (moments, carriers))) in
                group.members.iter().zip(&member_terms).enumerate()
            {
                let row = position * members + index;
                let Moments { called, distance, centred_squares } =
                    moments.read(block, at, member.analysed);
                let [away_from_zero, away_from_two] = carriers.map(|t| block.sum(t, 0, at) as u32);
                let counts = DosageCounts {
                    called: called as u32,
                    dosage: dosage(called, distance),
                    away_from_zero,
                    away_from_two,
                    counted_carriers: 0,
                };
                let bound =
                    if member.prefix.is_some() { prefix_bounds[row] } else { centred_squares };
                let mut carriers = counts.carriers().min(enough);
                if CarrierLimit::count_for(bound) <= carriers {
                    carriers =
                        limit_carriers(&group.limits[index], chunk, variant, carriers).ok()?;
                }
                tally.counts.as_chunks_mut().0[row] = [called, counts.dosage, carriers.into()];
            }
        }
    }
    Some(tally)
}

/// Returns a lower bound on the residual sum of squares for each variant and then each member. It is
/// zero for a member without site covariates.
fn bound_residual_squares(
    group: &TiledGroup,
    chunk: &Chunk,
    variants: &[VariantIndex],
    scratch: &mut Scratch,
) -> Option<Vec<f64>> {
    let (mut terms, mut plans) = (Terms::default(), Vec::new());
    for (index, member) in group.members.iter().enumerate() {
        if let Some(basis) = &member.prefix {
            let moments = MomentTerms::new(member, &mut terms);
            plans.push((index, basis, moments, add_dosage_terms(&mut terms, &basis.columns)));
        }
    }
    let mut bounds = vec![0.0; variants.len() * group.members.len()];
    if plans.is_empty() {
        return Some(bounds);
    }
    for block in multiply(group, group.prefix_samples, chunk, rows_of(variants), &terms, scratch)? {
        for (at, open) in block.rows.iter().enumerate() {
            for (index, basis, moments, products) in &plans {
                let Moments { called, distance, centred_squares } =
                    moments.read(&block, at, basis.analysed);
                bounds[open.row.position * group.members.len() + index] = centred_squares
                    - basis.most_explained(&block, at, *products, distance / called);
            }
        }
    }
    Some(bounds)
}

fn rows_of(variants: &[VariantIndex]) -> impl Iterator<Item = Row<'static>> {
    let row = |(position, &variant)| Row { position, variant, coefficients: &[], fill: 0.0 };
    variants.iter().enumerate().map(row)
}

fn add_dosage_terms<'a>(terms: &mut Terms<'a>, columns: &'a ByteColumns) -> [Term; 2] {
    [Function::Missing, Function::Distance].map(|function| terms.add(function, columns))
}

/// The sums over a member's samples that have a dosage, in allele copies from the major homozygote.
struct Moments {
    called: f64,
    distance: f64,
    /// A lower bound on the sum of squares about the mean. It is NaN if no sample has a dosage.
    centred_squares: f64,
}

/// The terms that give a member's [`Moments`].
struct MomentTerms([Term; 3]);

impl MomentTerms {
    fn new<'a>(member: &'a TiledMember, terms: &mut Terms<'a>) -> Self {
        let functions = [Function::Missing, Function::Distance, Function::SquareFloor];
        Self(functions.map(|function| terms.add(function, member.is_analysed())))
    }

    fn read(&self, block: &RowBlock, at: usize, analysed: f64) -> Moments {
        let [missing, codes, squares] = self.0.map(|term| block.sum(term, 0, at));
        let (called, distance) = (analysed - missing, codes / block.rows[at].denominator());
        let centred_squares = squares / SQUARE_DENOMINATOR - distance * distance / called;
        Moments { called, distance, centred_squares }
    }
}
