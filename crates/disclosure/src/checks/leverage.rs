//! The part of the outlier check that takes a scan's numeric site covariates together.
//!
//! Scans with different ones among them differ by a sum over a combination of those. The largest
//! share that a person has of any combination's variance is their leverage: their entry on the diagonal
//! of the hat matrix. Twins and duplicates have one genome, so in a site's own components they count together.

use cofit_core::{MAX_SITE_PCS, site_pc_name};

use super::column::{Column, Role};
use super::distance::dot;
use super::outlier::MAX_VARIANCE_SHARE;

/// Each component after the first raises the limit by this many times its mean share for one person. A
/// small site's leverages would otherwise exceed it by chance. See `journal/closing-leaks.md`.
const ALLOWED_MEAN_SHARES: f64 = 2.5;
/// Two people are taken for twins if their squared distance in the components is below this share of
/// their leverage. It leaves room for errors of genotyping.
const MAX_DISTANCE_OF_TWINS: f64 = 0.01;

/// A component is left out if the earlier ones leave under this share of its squares.
const MIN_INDEPENDENT_SHARE: f64 = 1e-10;

/// Returns the places of those site covariates among a scan's `columns` that, together with the ones before
/// them, give somebody too much leverage.
pub(crate) fn marking_columns(columns: &[Column]) -> Vec<usize> {
    let of_everyone = (1..columns.len()).take_while(|&at| columns[at].role != Role::Analysed);
    let all = Vec::from_iter(of_everyone.filter(|&at| columns[at].role == Role::SiteCovariate));
    let place_of = |name| all.iter().copied().find(|&at| columns[at].name == name);
    let components = (0..MAX_SITE_PCS).map(site_pc_name).map_while(place_of).collect();
    [marking(columns, components, true), marking(columns, all, false)].concat()
}

fn marking(columns: &[Column], mut places: Vec<usize>, shows_twins: bool) -> Vec<usize> {
    if places.is_empty() {
        return places;
    }
    // Who is analysed serves as the intercept, since every column is zero for the others.
    let analysed = &columns[0].values;
    let step = ALLOWED_MEAN_SHARES / dot(analysed, analysed);
    let (mut basis, mut leverages) =
        (vec![normalised(analysed.clone())], vec![0.0; analysed.len()]);
    let (mut limit, mut is_exceeded) = (MAX_VARIANCE_SHARE, false);
    places.retain(|&place| {
        if let Some(part) = residual_on(columns[place].values.clone(), &basis).map(normalised) {
            leverages.iter_mut().zip(&part).for_each(|(sum, value)| *sum += value * value);
            basis.push(part);
            is_exceeded |= leverages.iter().enumerate().any(|(person, &leverage)| {
                leverage > limit
                    || shows_twins
                        && 2.0 * leverage > limit
                        && has_twin(person, &leverages, &basis[1..])
            });
            limit += step;
        }
        is_exceeded
    });
    places
}

/// Returns what an orthonormal `basis` leaves of a column, unless that is only rounding error.
fn residual_on(mut column: Vec<f64>, basis: &[Vec<f64>]) -> Option<Vec<f64>> {
    let before = dot(&column, &column);
    for earlier in basis {
        let coefficient = dot(&column, earlier);
        column.iter_mut().zip(earlier).for_each(|(value, x)| *value -= coefficient * x);
    }
    (dot(&column, &column) > MIN_INDEPENDENT_SHARE * before).then_some(column)
}

fn normalised(mut column: Vec<f64>) -> Vec<f64> {
    let factor = dot(&column, &column).max(f64::MIN_POSITIVE).sqrt().recip();
    column.iter_mut().for_each(|value| *value *= factor);
    column
}

/// Returns whether somebody else has nearly the values of `person` in the orthonormal `components`.
fn has_twin(person: usize, leverages: &[f64], components: &[Vec<f64>]) -> bool {
    (0..leverages.len()).filter(|&other| other != person).any(|other| {
        let distance: f64 = components.iter().map(|it| (it[person] - it[other]).powi(2)).sum();
        distance < MAX_DISTANCE_OF_TWINS * leverages[person]
    })
}
