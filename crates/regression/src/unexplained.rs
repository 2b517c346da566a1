//! Counts the people whose dosages of one variant no combination of some other variants explains.
//!
//! Scans that condition on these variants can be added and subtracted. If a combination is zero for all
//! but a few people, the same combination of the scans' sums gives those people's genotypes. Finding the
//! sparsest combination is NP-hard, so a site takes the least-squares one, and counts people by their squared residuals.
//! No other combination leaves a smaller sum of squares, at this site or in the pooled data.
//!
//! The same holds for any subset of the people. The fit therefore starts with a few, and adds those whom
//! it predicts badly until it has counted enough.

use crate::MIN_INDEPENDENT_SHARE;
use crate::linalg::{PackedTriangle, add_scaled, dot};

/// A person counts for this many times their squared residual, but for at most one. A fit that splits one
/// allele between two people then counts one, and no fit makes more than 1.42 of it.
const PEOPLE_PER_SQUARED_ALLELE: f64 = 2.0;
/// Is added before the count is rounded down, so that an exact count survives rounding errors.
const ROUNDING_ALLOWANCE: f64 = 1e-6;
/// The least residual for which a person joins the fit. Anybody below it would count for under a fiftieth.
const MIN_RESIDUAL: f64 = 0.1;
/// The number of people in the first fit, and the most that a later one adds. It was not tuned.
const PEOPLE_PER_FIT: usize = 128;
/// The most fits for one count. Stopping early can only count too few.
const MAX_FITS: usize = 32;

/// A variant's dosages for everybody in a site's store.
#[derive(Clone, Copy)]
pub struct FilledDosages<'a> {
    /// The dosages, with NaN for a missing call.
    pub dosages: &'a [f64],
    /// The value that stands for a missing call.
    pub fill: f64,
}

impl FilledDosages<'_> {
    fn of(&self, person: usize) -> f64 {
        if self.dosages[person].is_nan() { self.fill } else { self.dosages[person] }
    }
}

/// Counts those of the `people` whose dosage of `variant` is far from its regression on the `others`
/// and a constant, up to `enough`.
///
/// # Panics
///
/// Panics if a variant has fewer dosages than `people` has entries.
pub fn unexplained_people(
    variant: FilledDosages,
    others: &[FilledDosages],
    people: &[bool],
    enough: u32,
) -> u32 {
    let mut is_outside = people.to_vec();
    let mut added = Vec::from_iter((0..people.len()).filter(|&it| people[it]).take(PEOPLE_PER_FIT));
    let mut gram = PackedTriangle::zeros(others.len() + 2);
    let (mut fitted, mut count) = (Vec::new(), 0);
    for _ in 0..MAX_FITS {
        if added.is_empty() {
            break;
        }
        let ones = vec![1.0; added.len()];
        let values = |it: &FilledDosages| added.iter().map(|&person| it.of(person)).collect();
        let mut columns = vec![ones.clone()];
        columns.extend(others.iter().chain([&variant]).map(values));
        add_scaled(gram.packed_mut(), 1.0, PackedTriangle::gram(&columns, &ones).packed());
        added.iter().for_each(|&person| is_outside[person] = false);
        fitted.append(&mut added);

        let coefficients = regress_last_column(&gram);
        let residual = |person: usize| {
            let terms = others.iter().zip(&coefficients[1..]).map(|(it, by)| by * it.of(person));
            (variant.of(person) - coefficients[0] - terms.sum::<f64>()).abs()
        };
        let weight =
            |&person: &usize| (PEOPLE_PER_SQUARED_ALLELE * residual(person).powi(2)).min(1.0);
        count = (fitted.iter().map(weight).sum::<f64>() + ROUNDING_ALLOWANCE) as u32;
        if count >= enough {
            return enough;
        }
        let misfits =
            (0..people.len()).filter(|&it| is_outside[it] && residual(it) >= MIN_RESIDUAL);
        added.extend(misfits.take(PEOPLE_PER_FIT));
    }
    count
}

/// Returns the least-squares coefficients of the last column on the others, from their `gram` matrix.
/// It uses Cholesky's factorisation, and gives a collinear column zero.
fn regress_last_column(gram: &PackedTriangle) -> Vec<f64> {
    // Each row of the factor ends in the reciprocal of its pivot, or in zero.
    let mut factor = Vec::<Vec<f64>>::new();
    for i in 0..gram.dimension() {
        let mut row = gram.row(i).to_vec();
        for (j, earlier) in factor.iter().enumerate() {
            row[j] = (row[j] - dot(&row[..j], &earlier[..j])) * earlier[j];
        }
        let rest = row[i] - dot(&row[..i], &row[..i]);
        row[i] = if rest > MIN_INDEPENDENT_SHARE * row[i] { rest.sqrt().recip() } else { 0.0 };
        factor.push(row);
    }
    let mut coefficients = factor.pop().unwrap_or_default();
    coefficients.pop();
    for (j, row) in factor.iter().enumerate().rev() {
        coefficients[j] *= row[j];
        let solved = coefficients[j];
        add_scaled(&mut coefficients[..j], -solved, row);
    }
    coefficients
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEOPLE: usize = 5000;

    fn count(variant: &[f64], others: &[Vec<f64>], people: &[bool]) -> u32 {
        let filled = |dosages| FilledDosages { dosages, fill: 0.0 };
        let others = Vec::from_iter(others.iter().map(|it| filled(&it[..])));
        unexplained_people(filled(variant), &others, people, 7)
    }

    #[test]
    fn a_combination_counts_only_the_people_who_depart_from_it() {
        let mut rng = fastrand::Rng::with_seed(1);
        for trial in 0..100 {
            let mut others = Vec::from_iter((0..rng.usize(1..12)).map(|_| {
                let frequency = 0.01 + 0.5 * rng.f64().powi(3);
                let mut allele = || f64::from(rng.f64() < frequency);
                Vec::from_iter((0..PEOPLE).map(|_| allele() + allele()))
            }));
            others.extend([others[0].clone(), vec![f64::NAN; PEOPLE]]);
            let mut variant = vec![2.0; PEOPLE];
            others[..others.len() - 1]
                .iter()
                .for_each(|it| add_scaled(&mut variant, rng.i8(-1..=1).into(), it));
            let departing = trial % 10;
            (0..departing).for_each(|it| variant[500 * it + rng.usize(..500)] += 1.0);
            for blocks in [3, 10] {
                let people = Vec::from_iter((0..PEOPLE).map(|it| it < 500 * blocks));
                let (found, truth) =
                    (count(&variant, &others, &people), departing.min(blocks) as u32);
                assert!((truth.min(7)..=truth * 142 / 100).contains(&found), "{found} for {truth}");
            }
        }
    }

    #[test]
    fn an_allele_that_the_fit_splits_between_two_people_counts_once() {
        let carried_by = |n| Vec::from_iter((0..PEOPLE).map(|it| f64::from(it + n >= PEOPLE)));
        assert_eq!(count(&carried_by(3), &[carried_by(6)], &[true; PEOPLE]), 3);
    }
}
